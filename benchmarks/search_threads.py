"""CPU time and latency of one search on several threads, against a bank of two shards.

Usage: python benchmarks/search_threads.py [WORKLOAD ...] [--interval-seconds 0.5]
An interval between the parts leaves the caches and cores cold, as at a station.
"""

import argparse
import secrets
import time
from pathlib import Path

import numpy as np
from search_banks import load_shards
from search_workloads import check_answers, compute_half_norms, create_workload, scan_with_numpy
from threadpoolctl import threadpool_limits

from refbank.search import search_indexes
from refbank.simulation.mixture import PROFILES

WARM_UP_PART_COUNT = 32  # Shards measure their exclusion radii after about 20 parts.
CHECKED_PATCH_STRIDE = 50


def time_search(indexes, part, thread_count):
    """Return (result, CPU milliseconds, elapsed milliseconds)."""
    cpu_start, start = time.process_time(), time.perf_counter()
    result = search_indexes(indexes, part, thread_count=thread_count)
    return result, 1000 * (time.process_time() - cpu_start), 1000 * (time.perf_counter() - start)


def measure_workload(name, options):
    rows, parts = create_workload(
        name, options.row_count, options.part_count, options.seed, options.features_directory
    )
    indexes, thread_counts = load_shards(rows, [np.arange(len(rows))]), options.thread_counts
    for number in range(WARM_UP_PART_COUNT):
        search_indexes(indexes, parts[number % len(parts)], thread_count=max(thread_counts))
    expected = [search_indexes(indexes, part) for part in parts]
    patches = np.concatenate(parts)[::CHECKED_PATCH_STRIDE]
    sample = [
        np.concatenate(values)[::CHECKED_PATCH_STRIDE] for values in zip(*expected, strict=True)
    ]
    check_answers(rows, patches, sample, scan_with_numpy(rows, compute_half_norms(rows), patches))

    durations = np.empty((len(thread_counts), options.run_count, len(parts), 2))
    for run in range(options.run_count):
        for position, thread_count in enumerate(thread_counts):
            for number, part in enumerate(parts):
                time.sleep(options.interval_seconds)
                result, *durations[position, run, number] = time_search(indexes, part, thread_count)
                np.testing.assert_array_equal(result, expected[number])
    cpu_times = np.median(durations[..., 0].mean(axis=2), axis=1)
    cells = [
        f"{cpu:.1f} ({cpu / cpu_times[0]:.2f}x), {np.median(latencies):.1f}, {latencies.max():.1f}"
        for cpu, latencies in zip(cpu_times, durations[..., 1], strict=True)
    ]
    print(f"| {name} | {' | '.join(cells)} |", flush=True)


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", help="default: all; tile needs its features")
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--part-count", type=int, default=16)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--thread-counts", type=int, nargs="+", default=[1, 4, 8])
    parser.add_argument("--interval-seconds", type=float, default=0)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**31))
    parser.add_argument("--features-directory", type=Path, help="output of tile_features.py")
    options = parser.parse_args()
    threadpool_limits(1)
    print(
        f"seed {options.seed}; ms a part: mean CPU time (ratio), median latency, largest latency\n"
        f"| Threads | {' | '.join(map(str, options.thread_counts))} |\n"
        f"{'| --- ' * (1 + len(options.thread_counts))}|"
    )
    for name in options.workloads or [*PROFILES, *(["tile"] if options.features_directory else [])]:
        measure_workload(name, options)


if __name__ == "__main__":
    run_benchmark()
