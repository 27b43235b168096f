"""Merging on a local cluster: the first version, and incremental versions with their compactions.

    python -m benchmarks.merging.publication [--profile diffuse] [--increment-count 24]

With the defaults, it needs about 30 GB of disk.
"""

import argparse
import contextlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.cluster import (
    add_bank_options,
    create_scenario,
    measure_cpu_seconds,
    measure_merge,
    open_cluster,
)
from refbank.banks.compaction import needs_compaction, needs_new_router
from refbank.simulation.scenario import format_station_id
from refbank.simulation.workloads import load_workload

STATIONS_PER_PART_TYPE = 24


def list_file_sizes(directory):
    sizes = {}
    for path in (directory / "part-types").rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            sizes[path] = path.stat().st_size
    return sizes


def describe_compaction(previous, head):
    if head.router != previous.router:
        return "adopted a new router"
    if count := len({s.base for s in head.shards} - {s.base for s in previous.shards}):
        return f"adopted {count} new bases"
    if needs_new_router(previous):
        return "during a router's training"
    return "during a compaction" if needs_compaction(previous) else "no compaction"


def measure_increment(cluster, client, scenario):
    """Upload one hour's contributions into the full bank."""
    name, sequence = scenario.format_part_type(0), int(time.time())
    workload = load_workload(scenario, 0)
    uploads = [workload.create_upload(index, sequence) for index in range(STATIONS_PER_PART_TYPE)]
    directories = [cluster.get_data_directory(index) for index in range(cluster.node_count)]
    previous_sizes = [list_file_sizes(directory) for directory in directories]
    previous_ids, cpu_seconds = client.export_vector_ids(name), measure_cpu_seconds(client)
    previous_head, extractor_id = client.get_manifest(name), client.get_part_type(name).extractor_id

    def publish_upload(index):
        receipt = client.submit_contribution(
            name,
            uploads[index],
            station_id=format_station_id(index),
            sequence=sequence,
            extractor_id=extractor_id,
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
    print(
        f"version {version}: {seconds:.1f} s, {cpu_seconds:.0f} core-seconds; {changed_count} rows "
        f"added or removed; {written_bytes / 1e6:.1f} MB on a replica besides the contributions, "
        f"{written_bytes / max(changed_count * 4 * workload.dimension, 1):.2f} x the changed rows"
        f"; {describe_compaction(previous_head, client.get_manifest(name))}"
    )


def main():
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_bank_options(parser)
    parser.add_argument("--skip-greedy", action="store_true", help="omit the radius comparison")
    parser.add_argument("--increment-count", type=int, default=6)
    options = parser.parse_args()
    scenario = create_scenario(options)
    with open_cluster(options) as (cluster, config):
        client = cluster.create_client()
        figures, passed = measure_merge(client, config, scenario, options)
        print(*(f"{name}={value}" for name, value in figures.items()))
        for _ in range(options.increment_count):
            measure_increment(cluster, client, scenario)
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
