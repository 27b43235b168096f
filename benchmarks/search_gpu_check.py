"""Compares the search with a float64 brute-force scan on a GPU, which shares no code with it.

Usage: python benchmarks/search_gpu_check.py (needs PyTorch with CUDA and 16 GB of GPU memory)
"""

import os
import secrets

import numpy as np
import torch
from search_workloads import create_workload

from refbank.search import ExactIndex, search_indexes
from refbank.search.compiler import INSTRUCTION_SET
from refbank.testing.mixture import PROFILES

ROW_COUNT = 2_000_000
PART_COUNT = 64
THREAD_COUNT = len(os.sched_getaffinity(0))


def scan_on_gpu(rows, patches):
    rows, distances = torch.from_numpy(rows).cuda().double(), []
    half_norms = rows.square().sum(dim=1) / 2
    for block in torch.from_numpy(patches).cuda().double().split(256):
        nearest = torch.addmm(half_norms, block, rows.T, alpha=-1).argmin(dim=1)
        distances.append((rows[nearest] - block).norm(dim=1))
    return torch.cat(distances).cpu().numpy()


def build_updated_shard(rows, row_ids, patches):
    """Add a tenth of the rows in an update, which also removes copies of some `patches`."""
    added_ids, base_ids = np.split(row_ids, [len(row_ids) // 10])
    removed_ids = len(rows) + np.arange(len(patches))
    index = ExactIndex.build(
        np.concatenate([rows[base_ids], patches]),
        row_ids=np.append(base_ids, removed_ids),
        thread_count=THREAD_COUNT,
    )
    return index.update(rows[added_ids], added_ids, removed_ids, thread_count=THREAD_COUNT)


def check_workload(name, seed):
    rows, parts = create_workload(name, ROW_COUNT, PART_COUNT, seed)
    patches = np.concatenate(parts)
    expected = scan_on_gpu(rows, patches)
    halves = np.flatnonzero(rows[:, 0] < 0), np.flatnonzero(rows[:, 0] >= 0)
    layouts = {
        "one index": [ExactIndex.build(rows, thread_count=THREAD_COUNT)],
        "2 updated shards": [build_updated_shard(rows, ids, patches[::4]) for ids in halves],
    }
    for layout, indexes in layouts.items():
        distances, _ = search_indexes(indexes, patches, thread_count=THREAD_COUNT)
        error = np.abs(distances / expected - 1).max()
        print(f"{name}, {layout}: {len(patches)} patches, relative error {error:.1e}", flush=True)
        np.testing.assert_allclose(distances, expected, rtol=1e-12)


if __name__ == "__main__":
    seed = secrets.randbelow(2**31)
    print(f"seed {seed}, {INSTRUCTION_SET}")
    for name in *PROFILES, "unprunable":
        check_workload(name, seed)
