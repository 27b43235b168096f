"""One core's time per part in the threshold mode, against a bank of two shards.

Usage: taskset -c 0 python -m benchmarks.search.threshold [WORKLOAD ...]
The threshold is the 95th percentile of the normal parts' largest distances.
"""

import argparse

import numpy as np

from benchmarks.search.stored_banks import open_bank, parse_options
from benchmarks.search.workloads import time_parts


def measure_workload(name, options):
    indexes, parts, expected = open_bank(name, options)
    threshold, runs = np.quantile(expected[::2, 0].max(axis=1), 0.95), []
    is_above = expected[:, 0] >= threshold
    for _ in range(options.run_count):
        results, durations = time_parts(indexes, parts, sufficient_distance=threshold)
        distances = np.array([distances for distances, _ in results])
        np.testing.assert_array_equal(distances >= threshold, is_above)
        np.testing.assert_array_equal(distances[is_above], expected[:, 0][is_above])
        runs.append(durations)
    normal, defective = np.median(runs, axis=0).reshape(-1, 2).T
    print(
        f"| {name} | {np.median(normal):.1f} | {normal.mean():.1f} | {normal.max():.1f} "
        f"| {defective.mean():.1f} |",
        flush=True,
    )


def run_benchmark():
    options = parse_options(argparse.ArgumentParser(description=__doc__), part_count=48)
    if options.part_count % 2:
        raise SystemExit(f"--part-count is {options.part_count}; expected an even number")
    print(
        f"seed {options.seed}; CPU ms a part\n"
        "| Bank | Normal, median | Normal, mean | Normal, largest | Defective, mean |\n"
        f"{'| --- ' * 5}|"
    )
    for name in options.workloads:
        measure_workload(name, options)


if __name__ == "__main__":
    run_benchmark()
