"""Divides rows into cells. The choice affects speed, never results."""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from refbank.forks import cached_property
from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.format.partition import Indices
from refbank.search.cpu.indexing.kmeans import label_connected_clusters, run_kmeans
from refbank.search.cpu.indexing.statistics import (
    Matrix,
    compute_squared_norms,
    get_quantile,
    normalize_offsets,
    sample_rows,
)
from refbank.vectors import Vectors

MIN_ROWS_PER_CLUSTER = 256
SAMPLE_ROWS_PER_CLUSTER = 48

# Two clusters share a cell if their centers are within this multiple of the smaller median radius.
LINK_RATIO = 1.6
MIN_RADIUS_SAMPLE_ROWS = 8
BALL_RATIO = (
    2.5  # A row farther than this many median radii from its cluster's center is an outlier.
)
# A cluster is wide if its ball contains this share of the other components' clusters.
WIDE_FRACTION = 0.005
DOMINANT_FRACTION = 0.9  # A component with this share of the clusters absorbs all others.
REMAINDER_LABEL = 1

# Planes replace the upper levels of the k-d tree, which are better if more rows than this survive.
MAX_PLANE_SURVIVAL = 0.35
# Leaf planes pay up to this many times as many, as in the densest shard of a bank of real features.
ANCHOR_SURVIVAL_RATIO = 1.3
# The estimate is higher in a small cell, whose sample is smaller. So that limit grows below this
# size, with this exponent. See journal/search-leaf-planes.md.
SMALL_CELL_ROWS, SMALL_CELL_EXPONENT = 500_000, 0.15
SURVIVAL_PROBE_COUNT = 128
MIN_PLANE_QUERIES = 200_000  # Fewer queries do not amortize building the planes.
# Smaller cells pad too many leaves, and the table of a larger one exceeds its memory budget.
MIN_PLANE_ROWS, MAX_PLANE_ROWS = 50_000, 2_500_000


class Clusters:
    """The k-means clusters of a sample of `vectors`, and their components."""

    def __init__(self, vectors: Vectors, query_count: float, thread_count: int) -> None:
        self._vectors, self._thread_count = vectors, thread_count
        count = min(len(vectors) // MIN_ROWS_PER_CLUSTER, int(2 * len(vectors) ** 0.5))
        sample = sample_rows(vectors, np.arange(len(vectors)), count * SAMPLE_ROWS_PER_CLUSTER)
        centers, samples = run_kmeans(sample, count, 1, thread_count)
        self._centers, self._radii = centers, np.full(len(centers), np.nan)
        for index, rows in enumerate(samples):
            if len(rows) >= MIN_RADIUS_SAMPLE_ROWS:
                median = get_quantile(compute_squared_norms(rows - centers[index]), 0.5)
                self._radii[index] = np.sqrt(median * len(rows) / (len(rows) - 1))
        offsets = centers.astype(np.float64) - np.median(centers, axis=0)
        norms = compute_squared_norms(offsets)
        self._distances = norms[:, None] + norms - 2 * offsets @ offsets.T
        self._components = _link_clusters(self._distances, self._radii)
        self._largest_share = np.bincount(self._components).max() / len(centers)
        survival = np.inf
        if (
            query_count > MIN_PLANE_QUERIES
            and MIN_PLANE_ROWS <= len(vectors) <= MAX_PLANE_ROWS
            and self._largest_share > 0.5
        ):
            survival = _estimate_plane_survival(centers, samples)
        # Whether one cell of all rows would pay, with planes alone or with leaf planes too.
        self.suit_planes = survival < MAX_PLANE_SURVIVAL
        factor = max(SMALL_CELL_ROWS / len(vectors), 1) ** SMALL_CELL_EXPONENT
        self.suit_anchors = survival < factor * ANCHOR_SURVIVAL_RATIO * MAX_PLANE_SURVIVAL

    def assign_rows(self) -> tuple[Indices, NDArray[np.float32]]:
        """Return each row's cluster, and its squared distance to that center."""
        return CenterCodes.encode(self._centers).find_nearest(self._vectors, self._thread_count)

    @cached_property
    def cells(self) -> Indices:
        """Each row's cell, which is a component of linked clusters.

        A ball that spans several components must be visited by many queries. Such clusters, and
        the outliers that would widen a ball, all go to one remainder cell.
        """
        if self.suit_planes or self._largest_share > DOMINANT_FRACTION:
            return np.zeros(len(self._vectors), np.int64)
        (clusters, scores), components = self.assign_rows(), self._components
        radii = np.where(np.isnan(self._radii), np.nanmedian(self._radii), self._radii)
        is_foreign = components[:, None] != components
        is_contained = is_foreign & (self._distances <= np.square(LINK_RATIO * radii))
        is_wide = np.isin(components, components[is_contained.mean(axis=0) > WIDE_FRACTION])
        is_remainder = is_wide[clusters] | (scores > np.square(BALL_RATIO * radii)[clusters])
        return np.where(is_remainder, REMAINDER_LABEL, 2 + components[clusters])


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
    return label_connected_clusters(links)


def _estimate_plane_survival(centers: Vectors, samples: list[Vectors]) -> float:
    """Return the share of the sample that supporting hyperplanes do not prune for its own rows."""
    origin, sizes = np.median(centers, axis=0), np.array([len(rows) for rows in samples])
    rows, _ = normalize_offsets(np.concatenate(samples), origin)
    labels, starts = np.repeat(np.arange(len(sizes)), sizes), np.cumsum(sizes) - sizes
    means = np.add.reduceat(rows, starts) / sizes[:, None].astype(np.float32)
    probes = np.linspace(0, len(rows) - 1, SURVIVAL_PROBE_COUNT, dtype=np.int64)
    norms, anchors = compute_squared_norms(rows), means[labels[probes]]
    distances = np.partition(norms - 2 * rows[probes] @ rows.T, 1, axis=1)[:, 1] + norms[probes]
    heights = rows @ anchors.T - np.einsum("ij,ij->i", rows, means[labels])[:, None]
    probe_heights = np.einsum("ij,ij->i", rows[probes], anchors) - means @ rows[probes].T
    separations = np.stack([np.linalg.norm(means - anchor, axis=1) for anchor in anchors], 1)
    gaps = probe_heights - np.maximum.reduceat(heights, starts)
    survives = gaps <= np.sqrt(np.maximum(distances, 0)) * separations
    return float(np.average(survives.mean(axis=1), weights=sizes))
