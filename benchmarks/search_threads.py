"""CPU time and latency of one search on several threads, against a bank of two shards.

Usage: python benchmarks/search_threads.py [WORKLOAD ...] [--interval-seconds 0.5]
An interval between the parts leaves the caches and cores cold, as at a station. Separate searches
on as many threads show what shared cores and memory cost without any coordination.
"""

import argparse
import secrets
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from search_banks import load_shards
from search_workloads import (
    check_answers,
    compute_half_norms,
    create_workload,
    measure_call,
    scan_with_numpy,
)
from threadpoolctl import threadpool_limits

from refbank.search import ExactIndex, search_indexes
from refbank.simulation.mixture import PROFILES

WARM_UP_PART_COUNT = 32  # Shards measure their exclusion radii after about 20 parts.
CHECKED_PATCH_STRIDE = 50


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


def store_bank(name, options, directory):
    """Write each shard's arrays, the parts, and their results after a check against a flat scan."""
    rows, parts = create_workload(
        name, options.row_count, options.part_count, options.seed, options.features_directory
    )
    indexes = load_shards(rows, [np.arange(len(rows))])
    results = [search_indexes(indexes, part) for part in parts]
    patches, *sample = (
        np.concatenate(values)[::CHECKED_PATCH_STRIDE]
        for values in (parts, *zip(*results, strict=True))
    )
    check_answers(rows, patches, sample, scan_with_numpy(rows, compute_half_norms(rows), patches))
    for number, index in enumerate(indexes):
        (directory / str(number)).mkdir(parents=True, exist_ok=True)
        for key, array in index.get_arrays().items():
            np.save(directory / str(number) / key, array)
    np.savez(directory / "parts", parts=parts, results=results)


def measure_workload(name, options):
    key = f"{name}-{options.row_count}-{options.part_count}-{options.seed}"
    directory, thread_counts = options.cache_directory / key, options.thread_counts
    if not (directory / "parts.npz").exists():
        store_bank(name, options, directory)
    parts, expected = np.load(directory / "parts.npz").values()
    indexes = [
        ExactIndex.from_arrays({path.stem: np.load(path, "r") for path in shard.iterdir()})
        for shard in sorted(directory.glob("[0-9]"))
    ]
    for number in range(max(WARM_UP_PART_COUNT, len(parts))):
        search_indexes(indexes, parts[number % len(parts)], thread_count=max(thread_counts))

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
    temporary_directory = tempfile.TemporaryDirectory()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", help="default: all; tile needs its features")
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--part-count", type=int, default=16)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--thread-counts", type=int, nargs="+", default=[1, 4, 8])
    parser.add_argument("--interval-seconds", type=float, default=0)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**31))
    parser.add_argument("--features-directory", type=Path, help="output of tile_features.py")
    parser.add_argument(
        "--cache-directory", type=Path, default=temporary_directory.name, help="keeps the banks"
    )
    parser.add_argument("--separate", action="store_true", help="also time separate searches")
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
