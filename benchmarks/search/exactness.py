"""Compares the search with a float64 brute-force scan, which shares no code with it.

Usage: python -m benchmarks.search.exactness
"""

import os
import secrets

import numpy as np

from benchmarks.search.workloads import create_workload, scan_with_numpy
from refbank.compute.compiler import INSTRUCTION_SET
from refbank.search import ExactIndex, search_indexes
from refbank.simulation.mixture import PROFILES

ROW_COUNT = 2_000_000
PART_COUNT = 4
WARM_UP_COUNT = 50_000  # Enough patches for shards to measure their exclusion radii.
THREAD_COUNT = len(os.sched_getaffinity(0))


def scan_in_float64(rows, patches):
    patches = patches.astype(np.float64)
    half_norms = np.einsum("ij,ij->i", rows, rows, dtype=np.float64) / 2
    return np.linalg.norm(rows[scan_with_numpy(rows, half_norms, patches)] - patches, axis=1)


def build_updated_shard(rows, row_ids, patches):
    """Add a tenth of the rows in an update, which also removes copies of some `patches`."""
    added_ids, base_ids = np.split(row_ids, [len(row_ids) // 10])
    removed_ids = len(rows) + np.arange(len(patches))
    index = ExactIndex.build(
        np.concatenate([rows[base_ids], patches]),
        row_ids=np.append(base_ids, removed_ids),
        thread_count=THREAD_COUNT,
        query_sample=rows[::32],
    )
    return index.update(rows[added_ids], added_ids, removed_ids, thread_count=THREAD_COUNT)


def check_workload(name, seed):
    rows, parts = create_workload(name, ROW_COUNT, PART_COUNT, seed)
    patches = np.concatenate(parts)
    expected = scan_in_float64(rows, patches)
    halves = np.flatnonzero(rows[:, 0] < 0), np.flatnonzero(rows[:, 0] >= 0)
    layouts = {
        "one index": [ExactIndex.build(rows, thread_count=THREAD_COUNT)],
        "2 updated shards": [build_updated_shard(rows, ids, patches[::4]) for ids in halves],
    }
    for layout, indexes in layouts.items():
        zeros = np.zeros(WARM_UP_COUNT)
        distances, _ = search_indexes(
            indexes, rows[:WARM_UP_COUNT], upper_bounds=zeros, thread_count=THREAD_COUNT
        )
        np.testing.assert_array_equal(distances, zeros)
        distances, _ = search_indexes(indexes, patches, thread_count=THREAD_COUNT)
        error = np.abs(distances / expected - 1).max()
        print(f"{name}, {layout}: {len(patches)} patches, relative error {error:.1e}", flush=True)
        np.testing.assert_allclose(distances, expected, rtol=1e-12)


if __name__ == "__main__":
    seed = secrets.randbelow(2**31)
    print(f"seed {seed}, {INSTRUCTION_SET}")
    for name in *PROFILES, "unprunable":
        check_workload(name, seed)
