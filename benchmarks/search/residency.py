"""Memory, rows read and time of a search in each residency, against a bank of two shards.

Usage: python -m benchmarks.search.residency [WORKLOAD ...] [--thread-count 4]
The row source is an array, so the times leave out the disk and the check of each row.
"""

import argparse
import time

import numpy as np

from benchmarks.search.stored_banks import open_bank, parse_options
from refbank.search import prepare_indexes, search_indexes


class ArraySource:
    def __init__(self, indexes):
        self.rows = np.empty((sum(i.row_count for i in indexes), indexes[0].dimension), np.float32)
        for index in indexes:
            self.rows[index.get_row_ids()] = index.get_vectors(index.get_row_ids())
        self.read_counts = []

    def read_rows(self, row_ids, cancellation):
        self.read_counts.append(len(row_ids))
        return self.rows[row_ids]


def measure_workload(name, options):
    indexes, parts, expected = open_bank(name, options)
    source = ArraySource(indexes)
    indexes = [index.attach_source(source) for index in indexes]
    for residency in "codes", "quantized", "rows":
        start = time.perf_counter()
        indexes = [index.change_residency(residency) for index in indexes]
        changed_at = time.perf_counter()
        prepare_indexes(indexes)
        seconds = changed_at - start, time.perf_counter() - changed_at
        durations, read_counts = np.empty((options.run_count, len(parts))), np.empty(len(parts))
        for run, number in np.ndindex(durations.shape):
            source.read_counts, start = [], time.perf_counter()
            result = search_indexes(indexes, parts[number], thread_count=options.thread_count)
            durations[run, number] = 1000 * (time.perf_counter() - start)
            read_counts[number] = sum(source.read_counts)
            np.testing.assert_array_equal(result, expected[number])
        ratio = sum(index.count_bytes() for index in indexes) / source.rows.nbytes
        print(
            f"| {name} | {residency} | {ratio:.2f} | {read_counts.mean():.0f}, "
            f"{read_counts.max():.0f} | {np.median(durations, axis=0).mean():.1f} | "
            f"{seconds[0]:.1f}, {seconds[1]:.2f} |",
            flush=True,
        )


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--thread-count", type=int, default=1)
    options = parse_options(parser, part_count=16)
    print(
        f"seed {options.seed}\n| Bank | Residency | Memory / float32 rows | Rows read: mean, most "
        f"| ms a part | Seconds to change, to prepare |\n{'| --- ' * 6}|"
    )
    for name in options.workloads:
        measure_workload(name, options)


if __name__ == "__main__":
    run_benchmark()
