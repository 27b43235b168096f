"""Divides rows into cells. The choice affects speed, never results."""

from __future__ import annotations

import numpy as np

from refbank.search.centers import CenterCodes
from refbank.search.partition import Indices
from refbank.search.statistics import (
    PROBE_COUNT,
    Matrix,
    compute_mean,
    compute_squared_norms,
    get_quantile,
    group_rows,
    normalize_offsets,
)
from refbank.vectors import Vectors

MIN_ROWS_PER_CLUSTER = 256
SAMPLE_ROWS_PER_CLUSTER = 48
SEEDING_ROUND_COUNT = 12
LLOYD_ITERATION_COUNT = 3

# Two clusters share a cell if their centers are within this multiple of the smaller median radius.
LINK_RATIO = 1.6
MIN_RADIUS_SAMPLE_ROWS = 8
BALL_RATIO = 2.5  # A row farther than this many median radii from its cluster's center is a stray.
# A cluster is wide if its ball contains this share of the other components' clusters.
WIDE_FRACTION = 0.005
DOMINANT_FRACTION = 0.9  # A component with this share of the clusters absorbs all others.
REMAINDER_LABEL = 1

# Planes replace the upper levels of the k-d tree, which are better if more rows than this survive.
MAX_PLANE_SURVIVAL = 0.35
MIN_PLANE_QUERIES = 200_000  # Fewer queries do not repay building the planes.
# Smaller cells pad too many leaves, and the table of a larger one exceeds its memory budget.
MIN_PLANE_ROWS, MAX_PLANE_ROWS = 50_000, 2_500_000


def find_cells(vectors: Vectors, query_count: float, thread_count: int) -> tuple[Indices, Indices]:
    """Return the labels of `training.train_partition`. A cell is a component of linked clusters.

    A ball that spans several components must be visited by many queries. Such clusters, and the
    strays that would widen a ball, all go to one remainder cell.
    """
    centers, samples = _run_kmeans(vectors, thread_count)
    radii = np.full(len(centers), np.nan)
    for index, rows in enumerate(samples):
        if len(rows) >= MIN_RADIUS_SAMPLE_ROWS:
            median = get_quantile(compute_squared_norms(rows - centers[index]), 0.5)
            radii[index] = np.sqrt(median * len(rows) / (len(rows) - 1))
    offsets = centers.astype(np.float64) - np.median(centers, axis=0)
    norms = compute_squared_norms(offsets)
    distances = norms[:, None] + norms - 2 * offsets @ offsets.T
    components = _link_clusters(distances, radii)
    is_largest = components == np.bincount(components).argmax()
    is_largest |= is_largest.mean() > DOMINANT_FRACTION
    has_planes = (
        query_count > MIN_PLANE_QUERIES
        and MIN_PLANE_ROWS <= len(vectors) <= MAX_PLANE_ROWS
        and is_largest.mean() > 0.5
        and _estimate_plane_survival(centers, samples) < MAX_PLANE_SURVIVAL
    )
    if is_largest.all() and not has_planes:
        return np.zeros(len(vectors), np.int64), np.zeros(len(vectors), np.int64)
    clusters, scores = CenterCodes.encode(centers).find_nearest(vectors, thread_count)
    if is_largest.all():
        return np.zeros(len(vectors), np.int64), 1 + clusters
    radii[np.isnan(radii)] = np.median(radii[~np.isnan(radii)])
    is_foreign = components[:, None] != components
    is_contained = is_foreign & (distances <= np.square(LINK_RATIO * radii))
    is_wide = np.isin(components, components[is_contained.mean(axis=0) > WIDE_FRACTION])
    is_wide &= ~(is_largest & has_planes)
    is_remainder = is_wide[clusters] | (scores > np.square(BALL_RATIO * radii)[clusters])
    labels = np.where(is_remainder, REMAINDER_LABEL, 2 + components[clusters])
    return labels, (1 + clusters) * (has_planes & is_largest[clusters] & ~is_remainder)


def _run_kmeans(vectors: Vectors, thread_count: int) -> tuple[Vectors, list[Vectors]]:
    """Return the centers and the rows of the clusters of a sample.

    The centers are seeded in rounds by squared distance, so that rare components get one too.
    """
    row_count = len(vectors)
    cluster_count = min(row_count // MIN_ROWS_PER_CLUSTER, int(2 * row_count**0.5))
    rng = np.random.default_rng(0)
    sample_count = cluster_count * SAMPLE_ROWS_PER_CLUSTER
    sample = vectors[np.sort(rng.choice(row_count, sample_count, replace=False))]
    weights, seeds = np.full(sample_count, np.inf), []
    for batch in np.array_split(np.arange(cluster_count), min(cluster_count, SEEDING_ROUND_COUNT)):
        keys = rng.exponential(size=sample_count) / np.clip(weights, 1e-60, 1e60)
        seeds.append(sample[np.argpartition(keys, len(batch))[: len(batch)]])
        _, scores = CenterCodes.encode(seeds[-1]).find_nearest(sample, thread_count)
        weights = np.minimum(weights, scores)
    centers = np.concatenate(seeds)
    for _ in range(LLOYD_ITERATION_COUNT):
        labels, _ = CenterCodes.encode(centers).find_nearest(sample, thread_count)
        clusters = [sample[rows] for rows in group_rows(labels)[1]]
        centers = np.array([compute_mean(rows) for rows in clusters])
    return centers, clusters


def _link_clusters(distances: Matrix, radii: Matrix) -> Indices:
    """Return each cluster's connected component in the graph of overlapping clusters.

    Ball bounds cannot separate overlapping clusters. As one cell they cost a query one
    projection, and the k-d tree of its leaves does the pruning. `distances` are squared.
    """
    links = distances <= np.square(LINK_RATIO * np.minimum(radii[:, None], radii))
    # A cluster too small to have a radius usually holds the outermost rows of its neighbor.
    small = np.flatnonzero(np.isnan(radii))
    neighbors = np.where(np.isnan(radii), np.inf, distances[small]).argmin(axis=1)
    is_near = distances[small, neighbors] <= np.square(2 * LINK_RATIO * radii[neighbors])
    links[small, neighbors] = links[neighbors, small] = is_near
    components = np.full(len(radii), -1)
    for cluster in range(len(radii)):
        frontier = np.array([cluster] if components[cluster] < 0 else [], np.int64)
        while len(frontier):
            components[frontier] = cluster
            frontier = np.flatnonzero(links[frontier].any(axis=0) & (components < 0))
    return components


def _estimate_plane_survival(centers: Vectors, samples: list[Vectors]) -> float:
    """Return the share of the sample that supporting hyperplanes do not prune for its own rows."""
    origin, sizes = np.median(centers, axis=0), np.array([len(rows) for rows in samples])
    rows, _ = normalize_offsets(np.concatenate(samples), origin)
    labels, starts = np.repeat(np.arange(len(sizes)), sizes), np.cumsum(sizes) - sizes
    means = np.add.reduceat(rows, starts) / sizes[:, None].astype(np.float32)
    probes = np.linspace(0, len(rows) - 1, PROBE_COUNT, dtype=np.int64)
    norms, anchors = compute_squared_norms(rows), means[labels[probes]]
    distances = np.partition(norms - 2 * rows[probes] @ rows.T, 1, axis=1)[:, 1] + norms[probes]
    heights = rows @ anchors.T - np.einsum("ij,ij->i", rows, means[labels])[:, None]
    probe_heights = np.einsum("ij,ij->i", rows[probes], anchors) - means @ rows[probes].T
    separations = np.linalg.norm(means[:, None] - anchors, axis=2)
    gaps = probe_heights - np.maximum.reduceat(heights, starts)
    survives = gaps <= np.sqrt(np.maximum(distances, 0)) * separations
    return float(np.average(survives.mean(axis=1), weights=sizes))
