"""Chooses cells, bases and ranks from the data. These choices affect speed, never results."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.search.centers import CenterCodes
from refbank.search.layout import HEAD_AXES, MIN_FILTERED_RANK, PANEL_AXES, compute_width
from refbank.search.partition import CellModel, Indices, Partition, sort_labels
from refbank.search.threads import limit_blas_threads, map_in_threads
from refbank.vectors import Vectors

Matrix = NDArray[np.floating[Any]]

MIN_TRAINED_ROWS = 1024  # Fewer rows are scanned in full.
MIN_ROWS_PER_CLUSTER = 256
SAMPLE_ROWS_PER_CLUSTER = 48
SEEDING_ROUND_COUNT = 12
LLOYD_ITERATION_COUNT = 3
# Two clusters share a cell if their centers are within this multiple of the smaller median radius.
LINK_RATIO = 1.6
MIN_RADIUS_SAMPLE_ROWS = 8
BALL_RATIO = 2.5  # A row farther than this many median radii from its cluster's center is a stray.
# A cluster is wide if its ball contains this share of the other components' clusters.
WIDE_FRACTION = 0.03
REMAINDER_LABEL = 1
MAX_RANK = 256
PROBE_COUNT = 24
PROBE_NEIGHBOR = 8  # Queries are assumed to be as far from the bank as this neighbor in a sample.
TYPICAL_QUANTILE = 0.8
# The cost of refining one candidate, in units of scanning one code byte of one row.
REFINEMENT_COST = 8000
# The share of leaves that is assumed to pass the scan of the head axes.
HEAD_PASS_FRACTION = 0.1
# Without a basis, boxes prune so little that this many times as many leaves are scanned.
IDENTITY_COST_FACTOR = 3
# Build costs, in units of comparing one query with one row in full.
CLUSTERING_COST_PER_ROW = 6000
BASIS_COST = 4e6
BASIS_COST_PER_ROW = 3000


def train_partition(
    vectors: Vectors, query_count: float, thread_count: int
) -> tuple[Partition, Indices]:
    """Return a partition of at least one row for `query_count` queries, and each row's cell."""
    row_count, dimension = vectors.shape
    labels = np.zeros(row_count, np.int64)
    if row_count < MIN_TRAINED_ROWS or dimension <= PANEL_AXES:
        query_count = 0
    with limit_blas_threads():
        if query_count > CLUSTERING_COST_PER_ROW:
            labels = _find_cells(vectors, thread_count)
        is_remainder = labels == REMAINDER_LABEL
        labels, cells = _group_rows(labels)

        def fit_cell(rows: Indices) -> CellModel:
            # Every query visits the remainder cell, but only its share finds candidates there.
            share = len(rows) / row_count
            if is_remainder[rows[0]]:
                return _fit_cell(vectors, rows, query_count, REFINEMENT_COST * share**2)
            return _fit_cell(vectors, rows, query_count * share, REFINEMENT_COST)

        # Small cells spend their time in Python, where more threads only contend for the GIL.
        models = map_in_threads(fit_cell, cells, min(thread_count, 4))
        # A query that is not in its nearest cell's ball is most likely in one of the widest.
        order = np.argsort([-model.typical_radius for model in models])
        return Partition.encode([models[index] for index in order]), np.argsort(order)[labels]


def _group_rows(labels: Indices) -> tuple[Indices, list[Indices]]:
    """Return `labels` renumbered without gaps, and the row indices of each label."""
    sizes = np.bincount(labels)
    row_groups = np.split(sort_labels(labels), np.cumsum(sizes[sizes > 0])[:-1])
    return (np.cumsum(sizes > 0) - 1)[labels], row_groups


def _run_kmeans(vectors: Vectors, thread_count: int) -> tuple[Vectors, Matrix]:
    """Return the centers and median radii of a sample's clusters; a radius is NaN if it is unknown.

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
        clusters = [sample[rows] for rows in _group_rows(labels)[1]]
        centers = np.array([_compute_mean(rows) for rows in clusters])
    squared_radii = [
        _get_quantile(_compute_squared_norms(rows - center), 0.5) * len(rows) / (len(rows) - 1)
        if len(rows) >= MIN_RADIUS_SAMPLE_ROWS
        else np.nan
        for rows, center in zip(clusters, centers, strict=True)
    ]
    return centers, np.sqrt(squared_radii)


def _find_cells(vectors: Vectors, thread_count: int) -> Indices:
    """Return each row's cell: a component of linked clusters, or the remainder cell.

    A ball that spans several components must be visited by many queries. Such clusters, and the
    strays that would widen a ball, all go to the one remainder cell.
    """
    centers, radii = _run_kmeans(vectors, thread_count)
    offsets = centers.astype(np.float64) - np.median(centers, axis=0)
    norms = _compute_squared_norms(offsets)
    distances = norms[:, None] + norms - 2 * offsets @ offsets.T
    components = _link_clusters(distances, radii)
    if not components.any():
        return np.zeros(len(vectors), np.int64)
    radii[np.isnan(radii)] = np.nanmedian(radii)
    is_contained = (distances <= np.square(LINK_RATIO * radii)) & (
        components[:, None] != components
    )
    wide_components = components[is_contained.mean(axis=0) > WIDE_FRACTION]
    clusters, scores = CenterCodes.encode(centers).find_nearest(vectors, thread_count)
    is_stray = scores > np.square(BALL_RATIO * radii)[clusters]
    is_remainder = is_stray | np.isin(components, wide_components)[clusters]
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
    components = np.full(len(radii), -1)
    for cluster in range(len(radii)):
        frontier = np.array([cluster] if components[cluster] < 0 else [], np.int64)
        while len(frontier):
            components[frontier] = cluster
            frontier = np.flatnonzero(links[frontier].any(axis=0) & (components < 0))
    return components


def _compute_mean(rows: Vectors) -> Vectors:
    mean: Vectors = rows[0] + (rows - rows[0]).mean(axis=0)
    return mean


def _sample_rows(vectors: Vectors, row_indices: Indices, limit: int) -> Vectors:
    if len(row_indices) > limit:
        row_indices = np.random.default_rng(0).choice(row_indices, limit, replace=False)
    return vectors[row_indices]


def _compute_squared_norms(rows: Matrix) -> Matrix:
    squared_norms: Matrix = np.einsum("ij,ij->i", rows, rows)
    return squared_norms


def _get_quantile(values: Matrix, quantile: float) -> float:
    index = int(quantile * len(values))
    return float(np.partition(values, index)[index])


def _normalize_offsets(rows: Vectors, center: Vectors) -> tuple[Matrix, float]:
    """Return `(rows - center) / unit` with far outliers shortened, and the typical norm `unit`."""
    offsets = rows - center
    norms = np.sqrt(_compute_squared_norms(offsets))
    unit = max(_get_quantile(norms, TYPICAL_QUANTILE), 1e-18)
    offsets /= np.maximum(norms / 4, unit)[:, None]
    return offsets, unit


def _find_principal_axes(offsets: Matrix, rank: int) -> Matrix:
    """Return `rank` nearly orthonormal principal axes as columns, by subspace iteration."""
    axes = np.random.default_rng(0).standard_normal((offsets.shape[1], rank), np.float32)
    for _ in range(2):
        # The shift keeps the columns independent if the offsets span fewer dimensions.
        product = (offsets.T @ (offsets @ axes) + 1e-4 * len(offsets) * axes).astype(np.float64)
        factor = np.linalg.cholesky(product.T @ product)
        axes = (product @ np.linalg.inv(factor).T).astype(np.float32)
    coordinates = offsets @ axes
    principal_axes: Matrix = axes @ np.linalg.eigh(coordinates.T @ coordinates)[1][:, ::-1]
    return principal_axes


def _fit_cell(
    vectors: Vectors, row_indices: Indices, query_count: float, refinement_cost: float
) -> CellModel:
    """Return the cell with the lowest estimated search cost within the memory budget."""
    row_count, dimension = len(row_indices), vectors.shape[1]
    # Bytes per row: 30% of the float32 row, less ids, norms, boxes and residual codes.
    width = compute_width(dimension)
    spare_bytes = 1.2 * width - 44 - width / 2
    rank_cost = 1 + 2 * width / row_count
    rank_limit = min(spare_bytes / rank_cost, dimension - 1, MAX_RANK, row_count // 2)
    ranks = np.arange(PANEL_AXES, rank_limit + 1, PANEL_AXES, dtype=np.int64)
    has_basis = len(ranks) and query_count > BASIS_COST / row_count + BASIS_COST_PER_ROW
    sample_count = max(1024, min(row_count // 16, 32768)) if has_basis else 64
    rows = _sample_rows(vectors, row_indices, sample_count)
    center = _compute_mean(rows)
    offsets, unit = _normalize_offsets(rows, center)
    if not has_basis:
        return CellModel(center, None, unit, 0)

    filtered_costs = HEAD_AXES + PANEL_AXES / 2 + HEAD_PASS_FRACTION * ranks
    scan_costs = (
        np.where(ranks < MIN_FILTERED_RANK, ranks, filtered_costs) + (rank_cost - 1) * ranks
    )
    for count in min(2, len(ranks)), len(ranks):
        axes = _find_principal_axes(offsets, min(ranks[count - 1] + 8, dimension))
        fractions = _estimate_candidate_fractions(offsets, axes, ranks[:count])
        costs = scan_costs[:count] + refinement_cost * fractions
        if costs.min() <= scan_costs[count:].min(initial=np.inf):
            break
    if costs.min() >= IDENTITY_COST_FACTOR * dimension:
        return CellModel(center, None, unit, 0)
    axes = axes[:, : ranks[costs.argmin()]]
    residuals = _compute_squared_norms(offsets) - _compute_squared_norms(offsets @ axes)
    residual = np.sqrt(max(_get_quantile(residuals, TYPICAL_QUANTILE), 1e-3))
    return CellModel(center, np.linalg.qr(axes.astype(np.float64))[0], unit, residual * unit)


def _estimate_candidate_fractions(offsets: Matrix, axes: Matrix, ranks: Indices) -> Matrix:
    """Return for each rank the fraction of rows that pass its bound but not the exact distance."""
    probes = np.linspace(0, len(offsets) - 1, PROBE_COUNT, dtype=np.int64)
    norms, coordinates = _compute_squared_norms(offsets), offsets @ axes
    # A score is half of a squared distance, less a constant per probe.
    scores = norms / 2 - offsets[probes] @ offsets.T
    limits = np.partition(scores, PROBE_NEIGHBOR, axis=1)[:, PROBE_NEIGHBOR, None]
    counts = []
    for rank in ranks:
        prefixes = coordinates[:, :rank]
        residuals = np.sqrt(np.maximum(norms - _compute_squared_norms(prefixes), 0))
        bounds = norms / 2 - prefixes[probes] @ prefixes.T - residuals[probes, None] * residuals
        counts.append(np.count_nonzero((bounds <= limits) & (scores > limits)))
    return np.array(counts) / scores.size
