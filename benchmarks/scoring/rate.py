"""The main number: the highest open-loop rate with p99 <= 100 ms and no refusal, for each core.

    python -m benchmarks.scoring.rate [--profile overlapping] [--node-count 1] [--cores-per-node 8]
    python -m benchmarks.scoring.rate --bank-directory DIR --cores-per-node 16

The nodes are pinned to their cores and use TLS; the load runs on the remaining cores. Each station
has its own credential and client, lines of 6 cameras trigger at random times, the part types are
unevenly busy, and merges run throughout. Every answer is compared with the other answers for that
part and version, and a sample with a float64 scan. With `--directory`, later runs reuse the banks.
`--bank-directory` has real features, from benchmarks/real_bank.py.

To measure another release, run this file with that release's `src` directory as PYTHONPATH.
"""

import argparse
import contextlib
import functools
import heapq
import itertools
import math
import os
import sys
import tempfile
import threading
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil
from threadpoolctl import threadpool_limits

from benchmarks.cluster import add_bank_options, create_scenario, open_cluster
from benchmarks.scoring.phases import format_phases, read_phases
from benchmarks.scoring.rate_banks import Banks
from benchmarks.scoring.rate_faults import FAULT_NAMES, FaultTrials
from benchmarks.scoring.rate_load import LINE_SIZE, OpenLoad, schedule_lines
from refbank.search import ExactIndex
from refbank.simulation.exactness import check_answers
from refbank.simulation.report import compute_percentiles
from refbank.testing.waiting import wait_until

MAX_P99_MS = 100.0
RATE_STEP, RATE_RESOLUTION = 1.3, 1.05
OVERLOAD_RATIO = 4
MAX_WARM_UP_SECONDS = 12.0


def measure_search_seconds(client, banks, thread_count):
    """Return the thread time of each of 100 parts on the first bank, without a cluster."""
    vectors = client.export_vectors(banks.scenario.format_part_type(0))
    index = ExactIndex.build(vectors, thread_count=thread_count)
    workload, seconds = banks.load_workload(0), []
    for part in [workload.create_part(number // 2, number) for number in range(110)]:
        started_at = time.thread_time()
        index.search(part)
        seconds.append(time.thread_time() - started_at)
    return np.array(seconds[10:])


def find_highest_rate(is_sustained, initial_rate):
    """Return 0 if even a tenth of `initial_rate` is too high."""
    low, high, rate = 0.0, math.inf, initial_rate
    while high > RATE_RESOLUTION * low and high > initial_rate / 10:
        low, high = (rate, high) if is_sustained(rate) else (low, rate)
        if math.isinf(high):
            rate = low * RATE_STEP
        else:
            rate = math.sqrt(low * high) if low else high / RATE_STEP
    return low


def simulate_queue_limit(search_seconds, core_count):
    """Return the highest rate of one queue whose cores each search one part at a time."""

    def is_sustained(rate):
        rng = np.random.default_rng(0)
        arrivals = np.sort(np.concatenate(schedule_lines(rate, 60.0, rng))).repeat(LINE_SIZE)
        free_times, latencies = [0.0] * core_count, []
        for arrival, seconds in zip(arrivals, rng.choice(search_seconds, len(arrivals))):  # noqa: B905
            heapq.heapreplace(free_times, end := max(free_times[0], arrival) + seconds)
            latencies.append(1000 * (end - arrival))
        return compute_percentiles(latencies).p99 <= MAX_P99_MS

    return find_highest_rate(is_sustained, 0.7 * core_count / search_seconds.mean())


@contextlib.contextmanager
def run_merges(client, banks):
    """Upload to each part type in turn. Yield the list of published versions."""
    is_stopped, versions, scenario = threading.Event(), [], banks.scenario

    def publish_contributions():
        for number in itertools.count():
            index, sequence = number % scenario.part_type_count, time.time_ns() // 10**6
            workload = banks.load_workload(index)
            receipt = client.submit_contribution(
                scenario.format_part_type(index),
                workload.create_upload(number, sequence),
                station_id=f"uploader-{number}",
                sequence=sequence,
                extractor_id=workload.extractor_id,
                skip_review=True,
            )
            versions.append(client.wait_until_published(receipt))
            if is_stopped.wait(scenario.upload_period_seconds):
                return

    thread = threading.Thread(target=publish_contributions)
    thread.start()
    try:
        yield versions
    finally:
        is_stopped.set()
        thread.join()


class Trials:
    def __init__(self, load, config, process_ids, options):
        self.load, self.config, self.duration_seconds = load, config, options.trial_seconds
        self.recovery_seconds = options.recovery_seconds
        self.processes = list(map(psutil.Process, process_ids))
        self.results = {}  # by rate

    def read_cpu_seconds(self):
        """Of the node processes alone: merge workers use the time that scoring leaves."""
        return sum(sum(process.cpu_times()[:2]) for process in self.processes)

    def read_runnable_seconds(self):
        """Return how long the nodes' threads have waited for a core."""
        seconds = 0.0
        for process in self.processes:
            for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
                with contextlib.suppress(OSError):
                    seconds += int(path.read_text().split()[1]) / 1e9
        return seconds

    def run_trial(self, rate, label="trial", max_seconds=math.inf):
        """Return whether `rate` is sustained."""
        duration_seconds = min(self.duration_seconds, max_seconds)
        self.load.connect_stations(rate)
        if self.recovery_seconds and self.results and [*self.results.values()][-1]["refused"]:
            self.load.send_parts(0.2 * rate, self.recovery_seconds)
        phases, cpu_seconds = read_phases(self.config), self.read_cpu_seconds()
        runnable_seconds = self.read_runnable_seconds()
        _, latencies, client_seconds = self.load.send_parts(rate, duration_seconds)
        served = latencies[np.isfinite(latencies)]
        percentiles, count = compute_percentiles(served), max(len(served), 1)
        self.results[rate] = result = {
            "served": len(served) / duration_seconds,
            "refused": len(latencies) - len(served),
            "p50_ms": percentiles.p50,
            "p99_ms": percentiles.p99,
            "mean_ms": served.sum() / count,
            "node_cpu_ms": 1000 * (self.read_cpu_seconds() - cpu_seconds) / count,
            "runnable_ms": 1000 * (self.read_runnable_seconds() - runnable_seconds) / count,
            "client_cpu_ms": 1000 * client_seconds / len(latencies),
        }
        print(f"{label} {rate:.0f}/s:", *(f"{key}={value:.4g}" for key, value in result.items()))
        print(format_phases(read_phases(self.config) - phases))
        return result["refused"] == 0 and result["p99_ms"] <= MAX_P99_MS

    def measure_overload(self, sustained_rate):
        """Return the share of the peak that is served at four times the peak, and its p99."""
        rate, peak_rate = sustained_rate, 0.0
        while peak_rate == 0 or self.results[rate]["refused"] == 0:
            self.run_trial(rate := rate * 1.2, "ramp")
            peak_rate = max(peak_rate, self.results[rate]["served"])
        self.run_trial(rate := OVERLOAD_RATIO * peak_rate, "overload")
        return self.results[rate]["served"] / peak_rate, self.results[rate]["p99_ms"]


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_bank_options(parser)
    parser.add_argument("--bank-directory", type=Path, help="real features replace the profile")
    parser.add_argument("--part-type-count", type=int, help="default: 2, or 1 of real features")
    parser.add_argument("--node-count", type=int, default=1)
    parser.add_argument("--cores-per-node", type=int, default=8)
    parser.add_argument("--trial-seconds", type=float, default=12)
    parser.add_argument("--recovery-seconds", type=float, default=3, help="after a refusal")
    parser.add_argument("--upload-period-seconds", type=float, default=5, help="after a version")
    parser.add_argument("--initial-rate", type=float, help="default: 30%% of the bare search's")
    parser.add_argument("--rates", type=float, nargs="+", help="try only these rates")
    parser.add_argument("--overload", action="store_true", help="also offer 4 times the peak")
    parser.add_argument(
        "--faults", nargs="+", choices=FAULT_NAMES, default=[], help="at 70%% of the sustained rate"
    )
    parser.add_argument("--fill-only", action="store_true", help="build the banks, and exit")
    parser.add_argument("--skip-scan", action="store_true", help="omit the float64 scan")
    parser.set_defaults(tls=True)
    options = parser.parse_args()
    if options.node_count * options.cores_per_node >= len(os.sched_getaffinity(0)):
        parser.error("the nodes leave no core for the load")
    return options


def fill_banks(options, banks, thread_count):
    """Build the banks on all cores, once. Return the times of the bare search."""
    path = options.directory / "search-seconds.npy"
    if not path.exists():
        storage_count = min(options.node_count, 3) | 1
        scoring_count = max(options.node_count - storage_count, 0)
        with open_cluster(options, storage_count, scoring_node_count=scoring_count) as opened:
            client = opened[0].create_client()
            for index in range(banks.scenario.part_type_count):
                banks.fill_part_type(client, opened[1], index, min(thread_count, 8))
            np.save(path, measure_search_seconds(client, banks, thread_count))
    return np.load(path)


def replicate_everywhere(client, node_count):
    """Replicas would follow the demand, but only after several trials."""
    for part_type in client.list_part_types():
        settings = msgspec.structs.replace(part_type.settings, replica_count=max(node_count, 2))
        client.configure_part_type(part_type.name, settings)
    wait_until(
        lambda: all(p.live_replica_count == node_count for p in client.get_status().part_types), 600
    )


def measure_rate(options, banks, search_seconds, cores):
    """Return the figures, and a message for each wrong answer."""
    size, core_count = options.cores_per_node, options.node_count * options.cores_per_node

    def pin_node(index):
        return ["taskset", "-c", ",".join(map(str, cores[index * size : (index + 1) * size]))]

    with open_cluster(options, command_prefix=pin_node) as (cluster, config):
        os.sched_setaffinity(0, cores[core_count:])
        # The BLAS threads keep their affinity, so sampling an upload would take the nodes' cores.
        threadpool_limits(1)
        for index in range(banks.scenario.part_type_count):
            banks.load_workload(index)
        admin, figures = cluster.create_client(), {}
        initial_rate = options.initial_rate or 0.3 * core_count / search_seconds.mean()
        with OpenLoad(admin, config, banks, cores[core_count:]) as load:
            process_ids = map(cluster.get_process_id, range(cluster.node_count))
            trials = Trials(load, config, process_ids, options)
            replicate_everywhere(admin, cluster.node_count)
            trials.run_trial(0.8 * initial_rate, "warm-up", MAX_WARM_UP_SECONDS)
            with run_merges(admin, banks) as versions:
                if options.rates:
                    rate = max([0.0, *filter(trials.run_trial, options.rates)])
                else:
                    rate = find_highest_rate(trials.run_trial, initial_rate)
                if options.overload:
                    share, p99_ms = trials.measure_overload(rate or initial_rate)
                    figures = {"overload_share": share, "overload_p99_ms": p99_ms}
                version_count = len(versions)
            for name in options.faults:
                fault_trials = FaultTrials(cluster, load, banks, rate or max(trials.results))
                figures |= fault_trials.measure_fault(name, functools.partial(run_merges, admin))
        violations = load.violations
        for name, answers in () if options.skip_scan else load.answers.items():
            violations += check_answers(admin, name, answers, len(cores) - core_count)
    return violations, figures | {
        "search_ms": 1000 * search_seconds.mean(),
        "queue_limit": simulate_queue_limit(search_seconds, core_count),
        "node_cpu_ms": trials.results[rate]["node_cpu_ms"] if rate else math.nan,
        "versions": version_count,
        "wrong": len(violations),
        "rate": rate,
        "rate_per_core": rate / core_count,
    }


def main():
    sys.stdout.reconfigure(line_buffering=True)
    options, cores = parse_options(), sorted(os.sched_getaffinity(0))
    scenario = create_scenario(
        options,
        part_type_count=options.part_type_count or (1 if options.bank_directory else 2),
        upload_period_seconds=options.upload_period_seconds,
    )
    banks = Banks(scenario, options.bank_directory)
    with tempfile.TemporaryDirectory(prefix="refbank-benchmark-") as directory:
        options.directory = options.directory or Path(directory)
        search_seconds = fill_banks(options, banks, len(cores))
        if options.fill_only:
            return
        violations, figures = measure_rate(options, banks, search_seconds, cores)
    print(*violations[:5], sep="\n")
    print("RESULT", *(f"{name}={value:.4g}" for name, value in figures.items()))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
