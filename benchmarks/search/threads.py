"""CPU time and latency of one search on several threads, against a bank of two shards.

Usage: python -m benchmarks.search.threads [WORKLOAD ...] [--interval-seconds 0.5]
An interval between the parts leaves the caches and cores cold, as at a station. Separate searches
on as many threads show what shared cores and memory cost without any coordination.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.search.stored_banks import open_bank, parse_options
from benchmarks.search.workloads import (
    measure_call,
)
from refbank.search import search_indexes


def time_search(indexes, part, thread_count):
    """Return (result, CPU milliseconds, elapsed milliseconds)."""
    cpu_start, start = time.process_time(), time.perf_counter()
    result = search_indexes(indexes, part, thread_count=thread_count)
    return result, 1000 * (time.process_time() - cpu_start), 1000 * (time.perf_counter() - start)


def time_separate_searches(indexes, parts, thread_count):
    """Return the CPU milliseconds a part while each thread searches all parts on its own."""

    def search_parts(offset):
        for part in np.roll(parts, offset, axis=0):
            search_indexes(indexes, part)

    with ThreadPoolExecutor(thread_count) as executor:
        _, duration = measure_call(lambda: list(executor.map(search_parts, range(thread_count))))
    return duration / (thread_count * len(parts))


def measure_workload(name, options):
    (indexes, parts, expected), thread_counts = open_bank(name, options), options.thread_counts
    for part in parts[:4]:  # starts the threads and allocates their workspaces
        search_indexes(indexes, part, thread_count=max(thread_counts))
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
    if options.separate:
        for position, thread_count in enumerate(thread_counts):
            ratio = time_separate_searches(indexes, parts, thread_count) / cpu_times[0]
            cells[position] += f"; separate {ratio:.2f}x"
    print(f"| {name} | {' | '.join(cells)} |", flush=True)


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--thread-counts", type=int, nargs="+", default=[1, 4, 8])
    parser.add_argument("--interval-seconds", type=float, default=0)
    parser.add_argument("--separate", action="store_true", help="also time separate searches")
    options = parse_options(parser, part_count=16)
    print(
        f"seed {options.seed}; ms a part: mean CPU time (ratio), median latency, largest latency\n"
        f"| Threads | {' | '.join(map(str, options.thread_counts))} |\n"
        f"{'| --- ' * (1 + len(options.thread_counts))}|"
    )
    for name in options.workloads:
        measure_workload(name, options)


if __name__ == "__main__":
    run_benchmark()
