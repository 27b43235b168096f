"""Merging on a local cluster: the first version, an incremental version, and fairness.

    python benchmarks/cluster_merging.py [--profile diffuse] [--flood-seconds 0]

For fairness, 720 stations upload their full hourly budget to a second part type while the first
one is scored and receives uploads. With the defaults, it needs about 60 GB of disk.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
from cluster import (
    CONTRIBUTION_COUNT,
    DEFAULT_RATES,
    add_bank_options,
    create_scenario,
    get_workload_name,
    measure_cpu_seconds,
    measure_merge,
    open_cluster,
)

from refbank.testing.fleet.report import create_report
from refbank.testing.fleet.scenario import format_station_id, override_scenario
from refbank.testing.fleet.simulation import simulate_fleet
from refbank.testing.fleet.workloads import load_workload

STATIONS_PER_PART_TYPE = 24
UPLOAD_BUDGET_ROW_COUNT = 16_384


def list_file_sizes(directory):
    sizes = {}
    for path in (directory / "part-types").rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            sizes[path] = path.stat().st_size
    return sizes


def measure_increment(cluster, client, scenario):
    """Upload one hour's contributions into the full bank."""
    name, sequence = scenario.format_part_type(0), int(time.time())
    workload = load_workload(scenario, 0)
    uploads = [workload.create_upload(index, sequence) for index in range(STATIONS_PER_PART_TYPE)]
    directories = [cluster.get_data_directory(index) for index in range(cluster.node_count)]
    previous_sizes = [list_file_sizes(directory) for directory in directories]
    previous_ids, cpu_seconds = client.export_vector_ids(name), measure_cpu_seconds(client)
    previous_bases = {shard.base for shard in client.get_manifest(name).shards}

    def publish_upload(index):
        receipt = client.submit_contribution(
            name, uploads[index], station_id=format_station_id(index), sequence=sequence
        )
        return client.wait_until_published(receipt)

    started_at = time.monotonic()
    with ThreadPoolExecutor(len(uploads)) as threads:
        version = max(threads.map(publish_upload, range(len(uploads))))
    seconds, cpu_seconds = time.monotonic() - started_at, measure_cpu_seconds(client) - cpu_seconds
    written_bytes = max(
        sum(
            max(size - previous.get(path, 0), 0)
            for path, size in list_file_sizes(directory).items()
        )
        for directory, previous in zip(directories, previous_sizes, strict=True)
    ) - sum(vectors.nbytes for vectors in uploads)
    changed_count = len(np.setxor1d(previous_ids, client.export_vector_ids(name, version)))
    new_bases = {shard.base for shard in client.get_manifest(name).shards} - previous_bases
    print(
        f"version {version}: {seconds:.1f} s, {cpu_seconds:.0f} core-seconds; {changed_count} rows "
        f"added or removed; {written_bytes / 1e6:.1f} MB on a replica besides the contributions, "
        f"{written_bytes / max(changed_count * 4 * workload.dimension, 1):.2f} x the changed rows"
        f"; {len(new_bases)} shards compacted"
    )


def print_bystander(label, scenario, config):
    report = create_report(simulate_fleet(scenario, config, process_count=6))
    print(
        f"{label}: {report.served_parts_per_second:.0f} parts/s, {report.refused_count} refused, "
        f"p99 {report.latency_ms.p99:.0f} worst 10 s {report.worst_window_p99_ms:.0f} ms; "
        f"{report.upload_count} uploads published within {report.freshness_seconds.max:.0f} s; "
        f"{report.violation_count} violations"
    )


def measure_fairness(cluster, client, config, scenario, flood_seconds):
    print_bystander("alone", override_scenario(scenario, duration_seconds=30), config)
    flood = override_scenario(
        scenario,
        name_prefix="flood",
        fill_contribution_count=CONTRIBUTION_COUNT,
        fill_row_count=min(UPLOAD_BUDGET_ROW_COUNT, scenario.capacity // 100),
    )
    fields = {k: v for k, v in msgspec.structs.asdict(flood).items() if v is not None}
    path = cluster.directory.path / "flood.toml"
    path.write_bytes(msgspec.toml.encode(fields))
    # Real stations do not compete with the nodes for cores.
    command = ["nice", "-n", "12", sys.executable, "-m", "refbank", "simulate", "--fill-only"]
    command += ["--process-count", "8", "--scenario", path, "--config", cluster.client_config_path]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            print_bystander(
                "flooded", override_scenario(scenario, duration_seconds=flood_seconds), config
            )
        finally:
            os.killpg(process.pid, signal.SIGKILL)
    name = flood.format_part_type(0)
    status = next(p for p in client.get_status().part_types if p.part_type.name == name)
    records = client.list_contributions(name) if status.version else []
    times = {manifest.version: manifest.created_at for manifest in client.list_manifests(name)}
    waits = [times[record.version] - record.receipt.acknowledged_at for record in records]
    print(
        f"the flood: {len(records)} of {CONTRIBUTION_COUNT} published in {status.version} "
        f"versions, drafted within {max(waits, default=0):.0f} s of their acknowledgement; "
        f"{status.pending_count} pending for up to "
        f"{time.time() - (status.oldest_pending_at or time.time()):.0f} s"
    )


def main():
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_bank_options(parser)
    parser.add_argument("--skip-greedy", action="store_true", help="omit the radius comparison")
    parser.add_argument("--increment-count", type=int, default=6)
    parser.add_argument("--flood-seconds", type=float, default=420, help="0: omit the flood")
    options = parser.parse_args()
    scenario = create_scenario(
        options,
        station_count=DEFAULT_RATES[get_workload_name(options)] // 2,
        first_upload_seconds=0.0,
        upload_period_seconds=40.0,
        upload_station_count=1,
        checked_patch_count=256,
    )
    with open_cluster(options) as (cluster, config):
        client = cluster.create_client()
        figures, passed = measure_merge(client, config, scenario, options)
        print(*(f"{name}={value}" for name, value in figures.items()))
        for _ in range(options.increment_count):
            measure_increment(cluster, client, scenario)
        if options.flood_seconds:
            measure_fairness(cluster, client, config, scenario, options.flood_seconds)
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
