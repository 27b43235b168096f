"""k-means on a sample, and the connected components of its clusters."""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.format.partition import Indices
from refbank.search.cpu.indexing.statistics import compute_mean, group_rows
from refbank.vectors import Vectors

SEEDING_ROUND_COUNT = 12
LLOYD_ITERATION_COUNT = 3


def run_kmeans(
    sample: Vectors, cluster_count: int, seeding_exponent: int, thread_count: int
) -> tuple[Vectors, list[Vectors]]:
    """Return the centers and the rows of at most `cluster_count` clusters of `sample`.

    The centers are seeded in rounds, so that rare components get one too. A row's weight is its
    squared distance to the earlier seeds, to the power of `seeding_exponent`.
    """
    rng, weights, seeds = np.random.default_rng(0), np.full(len(sample), np.inf), []
    for batch in np.array_split(np.arange(cluster_count), min(cluster_count, SEEDING_ROUND_COUNT)):
        keys = rng.exponential(size=len(sample)) ** (1 / seeding_exponent)
        keys /= np.clip(weights, 1e-60, 1e60)
        seeds.append(sample[np.argpartition(keys, len(batch) - 1)[: len(batch)]])
        _, scores = CenterCodes.encode(seeds[-1]).find_nearest(sample, thread_count)
        weights = np.minimum(weights, scores)
    centers = np.concatenate(seeds)
    for _ in range(LLOYD_ITERATION_COUNT):
        labels, _ = CenterCodes.encode(centers).find_nearest(sample, thread_count)
        clusters = [sample[rows] for rows in group_rows(labels)[1]]
        centers = np.array([compute_mean(rows) for rows in clusters])
    return centers, clusters


def label_connected_clusters(links: NDArray[np.bool_]) -> Indices:
    """Return each cluster's connected component in the symmetric adjacency matrix `links`."""
    components = np.full(len(links), -1)
    for cluster in range(len(links)):
        frontier = np.array([cluster] if components[cluster] < 0 else [], np.int64)
        while len(frontier):
            components[frontier] = cluster
            frontier = np.flatnonzero(links[frontier].any(axis=0) & (components < 0))
    return components
