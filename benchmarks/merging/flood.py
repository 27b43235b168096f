"""Fairness: 720 stations upload their full hourly budget to one part type, until all is published.

    python -m benchmarks.merging.flood [--config client.toml]

Meanwhile another part type is scored and receives uploads. With the defaults, each storage node
needs about 28 GB of disk. Without `--config`, three nodes run on this machine.
"""

import argparse
import contextlib
import itertools
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from benchmarks.cluster import (
    DEFAULT_RATES,
    add_bank_options,
    create_scenario,
    get_workload_name,
    open_cluster,
)
from refbank import Client
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.simulation.processes import create_process_pool
from refbank.simulation.report import create_report
from refbank.simulation.scenario import override_scenario
from refbank.simulation.simulation import simulate_fleet
from refbank.simulation.uploading import fill_part_types

UPLOAD_BUDGET_ROW_COUNT = 16_384
MAX_PUBLICATION_SECONDS = 900


def measure_bystander(label, scenario, config):
    """Print one window of the other part type's load, and return whether it kept its promises."""
    report = create_report(simulate_fleet(scenario, config, process_count=4))
    print(
        f"{label}: {report.served_parts_per_second:.0f} parts/s, {report.refused_count} refused, "
        f"p99 {report.latency_ms.p99:.0f} worst 10 s {report.worst_window_p99_ms:.0f} ms; "
        f"{report.upload_count} uploads published within {report.freshness_seconds.max:.0f} s; "
        f"{report.violation_count} violations"
    )
    return report.violation_count == report.failed_upload_count == 0


def upload_flood(flood, config, uploader_count):
    os.nice(12)  # Real stations do not compete with the nodes or the other stations for cores.
    return fill_part_types(flood, config, [0], uploader_count)


def record_commit_times(client, name, upload):
    """Return the Unix time at which each version was first seen, until `upload` is done."""
    times, is_done = {}, False
    while not is_done:
        is_done = upload.done()
        for status in client.get_status().part_types:
            if status.part_type.name == name:
                times = dict.fromkeys(range(1, status.version + 1), time.time()) | times
        time.sleep(2.0)
    return times


def measure_flood(client, config, scenario, options):
    flood = override_scenario(
        scenario,
        name_prefix="flood",
        fill_row_count=min(UPLOAD_BUDGET_ROW_COUNT, scenario.capacity // 100),
    )
    name, passed = flood.format_part_type(0), measure_bystander("alone", scenario, config)
    with create_process_pool(1) as processes, ThreadPoolExecutor(1) as threads:
        upload = processes.submit(upload_flood, flood, config, options.uploader_count)
        commit_times = threads.submit(record_commit_times, client, name, upload)
        while not upload.done():
            passed &= measure_bystander("flooded", scenario, config)
    print(f"the flood was published {upload.result():.0f} s after its first upload")
    for version, records in itertools.groupby(client.list_contributions(name), lambda r: r.version):
        times = [record.receipt.acknowledged_at for record in records]
        seconds = commit_times.result()[version] - min(times)
        print(
            f"version {version}: {len(times)} contributions, acknowledged up to {seconds:.0f} s ago"
        )
        passed &= seconds <= MAX_PUBLICATION_SECONDS
    return passed


def main():
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_bank_options(parser)
    parser.add_argument("--config", type=Path, help="an administrator's, of a cluster without data")
    parser.add_argument("--uploader-count", type=int, default=8, help="concurrent processes")
    parser.add_argument("--window-seconds", type=float, default=120, help="of each scoring report")
    options = parser.parse_args()
    scenario = create_scenario(
        options,
        station_count=DEFAULT_RATES[get_workload_name(options)] // 2,
        duration_seconds=options.window_seconds,
        first_upload_seconds=0.0,
        upload_period_seconds=40.0,
        upload_station_count=1,
        checked_patch_count=0,  # The comparison would leave long gaps between the windows.
    )
    with contextlib.ExitStack() as stack:
        if options.config:
            config = read_config_file(options.config, ClientConfig)
        else:
            _, config = stack.enter_context(open_cluster(options))
        client = stack.enter_context(Client(**msgspec.structs.asdict(config)))
        seconds = fill_part_types(scenario, config, [0], 8)
        print(f"the other part type was published {seconds or 0:.0f} s after its first upload")
        passed = measure_flood(client, config, scenario, options)
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
