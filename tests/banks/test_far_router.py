"""Far rows do not make the router cut the clusters of the normal rows."""

import numpy as np

from refbank.banks.layout import train_router


def test_far_rows_leave_each_normal_cluster_in_one_shard():
    rng = np.random.default_rng(0)
    labels = rng.integers(32, size=24_000)
    rows = rng.standard_normal((32, 64))[labels] + 0.1 * rng.standard_normal((len(labels), 64))
    far_rows = 1000 * rng.standard_normal((2000, 64))
    vectors = np.concatenate([rows, far_rows], dtype=np.float32)
    shards = train_router(vectors, 4, 1).assign_shards(vectors[: len(rows)])
    assert all(len(set(shards[labels == label])) == 1 for label in range(32))
    assert np.bincount(shards, minlength=4).max() < 0.35 * len(rows)
