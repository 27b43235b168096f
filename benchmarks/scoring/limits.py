"""The scoring path of a local cluster at its limits: peak, publication, failures and overload.

    python -m benchmarks.scoring.limits [--profile overlapping] [--part-type-count 1]

Three storage nodes and two scoring-only nodes are each pinned to their own cores; the load runs on
the remaining ones. With the defaults, it needs about 45 GB of disk and 45 GB of memory.
"""

import argparse
import math
import os
import sys
import time

import numpy as np

from benchmarks.cluster import CORE_COUNT, add_bank_options, create_scenario, open_cluster
from refbank.search import ExactIndex
from refbank.simulation.report import compute_latencies_ms, compute_percentiles, create_report
from refbank.simulation.scenario import override_scenario
from refbank.simulation.simulation import simulate_fleet
from refbank.simulation.uploading import fill_part_types
from refbank.simulation.workloads import load_workload

CLUSTER_SIZE = 5
LOAD_FRACTION = 0.7
PHASE_NAMES = ("publication", "overload", "failures")
MAX_INITIAL_CORE_RATE = 120  # beyond it, the search is no longer most of the cost
RATE_STEP = 1.15
SWAP_SECONDS = 2.0  # counted as part of a publication, after its commit


def measure_search_rate(client, scenario):
    """Return the parts per second of one thread on the first bank, without a cluster."""
    vectors = client.export_vectors(scenario.format_part_type(0))
    index, workload = ExactIndex.build(vectors, thread_count=CORE_COUNT), load_workload(scenario, 0)
    parts = [workload.create_part(number // 2, number) for number in range(41)]
    index.search(parts.pop())
    started_at = time.thread_time()
    for part in parts:
        index.search(part)
    return len(parts) / (time.thread_time() - started_at)


class Phases:
    def __init__(self, cluster, config, scenario, process_count):
        self.cluster, self.config, self.scenario = cluster, config, scenario
        self.process_count = process_count
        self.violation_count = 0

    def run_load(self, label, rate, duration_seconds, fault=None, **fields):
        """Offer `rate` parts per second, and call `fault` after a third of the duration."""
        line_count = max(
            round(rate / 2 / self.scenario.line_size), 2 * self.scenario.part_type_count
        )
        station_count = line_count * self.scenario.line_size
        scenario = override_scenario(
            self.scenario,
            station_count=station_count,
            station_parts_per_second=rate / station_count,
            duration_seconds=duration_seconds,
            **fields,
        )
        faults = [fault] if fault else []

        def inject_fault(seconds):
            if faults and seconds > duration_seconds / 3:
                faults.pop()()

        recording = simulate_fleet(
            scenario, self.config, process_count=self.process_count, report_seconds=inject_fault
        )
        report = create_report(recording)
        self.violation_count += report.violation_count
        print(
            f"{label}: {report.served_parts_per_second:.0f} of "
            f"{report.offered_parts_per_second:.0f} parts/s, {report.refused_count} refused, "
            f"p50 {report.latency_ms.p50:.0f} p99 {report.latency_ms.p99:.0f} worst 10 s "
            f"{report.worst_window_p99_ms:.0f} ms, {report.parts_per_core_second:.1f} per "
            f"core-second",
            *report.violations,
        )
        return recording, report

    def find_peak(self, estimated_rate):
        """Raise the offered rate until it is no longer served; return the highest served rate."""
        rate, peak_rate = estimated_rate, 0.0
        while True:
            _, report = self.run_load("ramp", rate, 8)
            peak_rate = max(peak_rate, report.served_parts_per_second)
            if report.refused_count > 0.01 * report.part_count:
                return peak_rate
            rate *= RATE_STEP

    def measure_publication(self, rate, quiet):
        recording, report = self.run_load(
            "merging", rate, 60, upload_station_count=1, checked_patch_count=2048
        )
        times = recording.parts["scheduled_seconds"]
        is_publishing = np.zeros(len(times), bool)
        for upload in recording.uploads:
            end = upload.scheduled_seconds + (upload.freshness_seconds or math.inf) + SWAP_SECONDS
            is_publishing |= (times >= upload.scheduled_seconds) & (times < end)
        p99 = compute_percentiles(compute_latencies_ms(recording.parts[is_publishing])).p99
        print(
            f"publishing: p99 {p99:.0f} ms, {p99 / quiet.latency_ms.p99:.2f} x quiet; freshness "
            f"up to {report.freshness_seconds.max:.0f} s; {report.checked_patch_count} checked"
        )

    def measure_memory(self):
        status = self.cluster.create_client().get_status()
        shard_bytes = {
            p.part_type.name: 4 * p.row_count * p.part_type.dimension / p.part_type.shard_count
            for p in status.part_types
        }
        ratios = [
            node.resident_bytes
            / sum(shard_bytes[n] * len(s) for n, s in node.loaded_shards.items())
            for node in status.nodes
            if node.member.group is None and node.loaded_shards
        ]
        print("scoring node's resident bytes / float32 bytes:", *np.round(ratios, 2))

    def measure_overload(self, peak_rate):
        recording, report = self.run_load("overload", 2 * peak_rate, 20)
        gigabytes = [sum(sample.resident_bytes.values()) / 1e9 for sample in recording.usage]
        print(
            f"overload: {report.served_parts_per_second / peak_rate:.0%} of peak served; "
            f"{report.overloaded_count} OverloadedError after p50 "
            f"{report.refusal_latency_ms.p50:.0f} p99 {report.refusal_latency_ms.p99:.0f} ms; "
            f"simulator's delay p99 {report.send_delay_ms.p99:.0f} ms; GB",
            *np.round(gigabytes, 1),
        )

    def measure_failures(self, rate):
        cluster, index = self.cluster, CLUSTER_SIZE - 1
        self.run_load("paused", rate, 24, lambda: cluster.pause_node(index))
        cluster.resume_node(index)
        self.run_load(
            "killed",
            rate,
            24,
            lambda: cluster.kill_node(index - 1),
            warmup_seconds=15,
            checked_patch_count=512,
        )


def main():
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_bank_options(parser)
    parser.add_argument("--part-type-count", type=int, default=2)
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--phases", nargs="*", choices=PHASE_NAMES, default=PHASE_NAMES)
    options = parser.parse_args()
    cores, size = sorted(os.sched_getaffinity(0)), options.cores_per_node
    server_core_count = CLUSTER_SIZE * size
    if server_core_count >= len(cores):
        parser.error(f"the nodes need {server_core_count} of the {len(cores)} available cores")
    scenario = create_scenario(
        options,
        part_type_count=options.part_type_count,
        warmup_seconds=3.0,
        first_upload_seconds=0.0,
        upload_period_seconds=20.0,
        upload_station_count=0,
        checked_patch_count=0,
    )

    def pin_node(index):
        return ["taskset", "-c", ",".join(map(str, cores[index * size : (index + 1) * size]))]

    with open_cluster(options, scoring_node_count=CLUSTER_SIZE - 3) as (cluster, config):
        for index in range(scenario.part_type_count):
            fill_part_types(scenario, config, [index], min(CORE_COUNT, 8))
        search_rate = measure_search_rate(cluster.create_client(), scenario)
        print(f"one-core search: {search_rate:.1f} parts/s; server cores: {server_core_count}")
        cluster.close()
        options.directory = cluster.directory.path
        with open_cluster(options, command_prefix=pin_node) as (cluster, config):
            os.sched_setaffinity(0, cores[server_core_count:])
            process_count = min(max((len(cores) - server_core_count) // 2, 1), 10)
            phases = Phases(cluster, config, scenario, process_count)
            rate = 0.4 * min(search_rate, MAX_INITIAL_CORE_RATE) * server_core_count
            _, report = phases.run_load("placement", rate, 10, warmup_seconds=30)
            peak_rate = phases.find_peak(0.9 * report.parts_per_core_second * server_core_count)
            print(f"peak: {peak_rate:.0f} parts/s")
            _, quiet = phases.run_load("quiet", LOAD_FRACTION * peak_rate, 20)
            if "publication" in options.phases:
                phases.measure_publication(LOAD_FRACTION * peak_rate, quiet)
                phases.measure_memory()
            if "overload" in options.phases:
                phases.measure_overload(peak_rate)
            if "failures" in options.phases:
                phases.measure_failures(LOAD_FRACTION * peak_rate)
    sys.exit(1 if phases.violation_count else 0)


if __name__ == "__main__":
    main()
