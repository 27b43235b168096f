"""Chooses cells, bases and ranks from the data. These choices affect speed, never results."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.search.centers import CenterCodes
from refbank.search.layout import PANEL_AXES, compute_width
from refbank.search.partition import CellModel, Indices, Partition, sort_labels
from refbank.search.threads import limit_blas_threads, map_in_threads
from refbank.vectors import Vectors

Matrix = NDArray[np.floating[Any]]

MIN_TRAINED_ROWS = 2048  # Scanning fewer rows in full costs less than training saves.
MIN_ROWS_PER_CLUSTER = 256
SAMPLE_ROWS_PER_CLUSTER = 48
SEEDING_ROUND_COUNT = 12
LLOYD_ITERATION_COUNT = 3
MERGE_RANK = 32
# A cluster joins a leader if its center's squared distance from the leader's subspace is at most
# this fraction of that of the leader's own rows.
MERGE_TOLERANCE = 0.6
MAX_RANK = 256
PROBE_COUNT = 24
# The cost of refining one candidate, in units of scanning one code byte of one row.
REFINEMENT_COST = 3000
TYPICAL_QUANTILE = 0.8


def train_partition(vectors: Vectors, thread_count: int) -> tuple[Partition, Indices]:
    """Return a partition for at least one row, and each row's cell."""
    row_count, dimension = vectors.shape
    if row_count < MIN_TRAINED_ROWS or dimension <= PANEL_AXES:
        center = np.median(vectors[:: max(1, row_count // 16)], axis=0)
        return Partition.encode([CellModel(center, None, 0, 0)]), np.zeros(row_count, np.int64)
    with limit_blas_threads():
        centers = _run_kmeans(vectors, thread_count)
        labels = CenterCodes.encode(centers).find_nearest(vectors, 1, thread_count)[0].ravel()
        labels, clusters = _group_rows(labels)
        labels, cells = _group_rows(_merge_clusters(vectors, clusters)[labels])
        models = map_in_threads(lambda rows: _fit_cell(vectors, rows), cells, thread_count)
        partition = Partition.encode(models)
    return partition, partition.reassign_outliers(vectors, labels, thread_count)[0]


def _group_rows(labels: Indices) -> tuple[Indices, list[Indices]]:
    """Return `labels` renumbered without gaps, and the row indices of each label."""
    sizes = np.bincount(labels)
    row_groups = np.split(sort_labels(labels), np.cumsum(sizes[sizes > 0])[:-1])
    return (np.cumsum(sizes > 0) - 1)[labels], row_groups


def _run_kmeans(vectors: Vectors, thread_count: int) -> Vectors:
    """Return k-means centers of a sample, seeded in rounds by squared distance."""
    row_count = len(vectors)
    cluster_count = min(row_count // MIN_ROWS_PER_CLUSTER, int(2 * row_count**0.5))
    rng = np.random.default_rng(0)
    sample_count = cluster_count * SAMPLE_ROWS_PER_CLUSTER
    sample = vectors[np.sort(rng.choice(row_count, sample_count, replace=False))]
    weights, seeds = np.full(sample_count, np.inf), []
    for batch in np.array_split(np.arange(cluster_count), min(cluster_count, SEEDING_ROUND_COUNT)):
        keys = rng.exponential(size=sample_count) / np.clip(weights, 1e-60, 1e60)
        seeds.append(sample[np.argpartition(keys, len(batch))[: len(batch)]])
        _, scores = CenterCodes.encode(seeds[-1]).find_nearest(sample, 1, thread_count)
        weights = np.minimum(weights, scores.ravel())
    centers = np.concatenate(seeds)
    for _ in range(LLOYD_ITERATION_COUNT):
        labels, _ = CenterCodes.encode(centers).find_nearest(sample, 1, thread_count)
        centers = np.array([_compute_mean(sample[rows]) for rows in _group_rows(labels.ravel())[1]])
    return centers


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
    for _ in range(3):
        # The shift keeps the columns independent if the offsets span fewer dimensions.
        product = (offsets.T @ (offsets @ axes) + 1e-4 * len(offsets) * axes).astype(np.float64)
        factor = np.linalg.cholesky(product.T @ product)
        axes = (product @ np.linalg.inv(factor).T).astype(np.float32)
    coordinates = offsets @ axes
    principal_axes: Matrix = axes @ np.linalg.eigh(coordinates.T @ coordinates)[1][:, ::-1]
    return principal_axes


def _merge_clusters(vectors: Vectors, clusters: list[Indices]) -> Indices:
    """Return each cluster's leader: clusters near one affine subspace share a cell.

    One cell costs a query one projection, and its leaves prune better than small cells do.
    The most compact clusters lead first, because they are least likely to mix subspaces.
    """
    centers, spreads = np.empty((len(clusters), vectors.shape[1]), np.float32), []
    for index, row_indices in enumerate(clusters):
        rows = _sample_rows(vectors, row_indices, 256)
        centers[index] = _compute_mean(rows)
        spread = _compute_squared_norms(rows - centers[index]).mean(dtype=np.float64)
        spreads.append(spread if len(rows) >= 4 * MERGE_RANK else np.inf)
    rank = min(MERGE_RANK, vectors.shape[1] // 2)
    leaders = np.full(len(clusters), -1)
    for leader in np.argsort(spreads):
        if leaders[leader] >= 0:
            continue
        leaders[leader] = leader
        rows = _sample_rows(vectors, clusters[leader], 512)
        offsets, unit = _normalize_offsets(rows, centers[leader])
        axes = _find_principal_axes(offsets, rank)
        residuals = _compute_squared_norms(offsets) - _compute_squared_norms(offsets @ axes)
        tolerance = MERGE_TOLERANCE * _get_quantile(residuals, 0.5) * unit**2
        others = np.flatnonzero(leaders < 0)
        shifts = centers[others] - centers[leader]
        distances = 0.999 * _compute_squared_norms(shifts) - _compute_squared_norms(shifts @ axes)
        leaders[others[distances <= tolerance]] = leader
    return leaders


def _fit_cell(vectors: Vectors, row_indices: Indices) -> CellModel:
    """Return the cell with the lowest estimated search cost within the memory budget."""
    row_count, dimension = len(row_indices), vectors.shape[1]
    rows = _sample_rows(vectors, row_indices, max(2048, min(row_count // 8, 32768)))
    center = _compute_mean(rows)
    offsets, unit = _normalize_offsets(rows, center)
    # Bytes per row: 30% of the float32 row, less ids, norms, boxes and residual codes.
    width = compute_width(dimension)
    spare_bytes = 1.2 * width - 40 - width / 2
    rank_cost = 1 + 2 * width / row_count
    rank_limit = min(spare_bytes / rank_cost, dimension - 1, MAX_RANK, len(rows) // 2)
    ranks = np.arange(PANEL_AXES, rank_limit + 1, PANEL_AXES, dtype=np.int64)
    if len(ranks) == 0:
        return CellModel(center, None, unit, 0)

    probes = offsets[:: max(1, len(rows) // PROBE_COUNT)][:PROBE_COUNT]
    limits = _estimate_nearest_distances(probes, offsets, row_count)
    for trial_ranks in ranks[:3], ranks:
        axes = _find_principal_axes(offsets, min(trial_ranks[-1] + 8, dimension))
        fractions = _estimate_candidate_fractions(probes, limits, offsets, axes, trial_ranks)
        costs = rank_cost * trial_ranks + REFINEMENT_COST * fractions
        if len(trial_ranks) == len(ranks) or costs.min() <= rank_cost * ranks[len(trial_ranks)]:
            break
    if costs.min() >= dimension + REFINEMENT_COST / row_count:
        return CellModel(center, None, unit, 0)
    axes = axes[:, : trial_ranks[costs.argmin()]]
    residuals = _compute_squared_norms(offsets) - _compute_squared_norms(offsets @ axes)
    residual = np.sqrt(max(_get_quantile(residuals, TYPICAL_QUANTILE), 1e-3))
    return CellModel(center, np.linalg.qr(axes.astype(np.float64))[0], unit, residual * unit)


def _estimate_nearest_distances(probes: Matrix, offsets: Matrix, row_count: int) -> Matrix:
    """Return each probe's squared distance to its nearest other row among `row_count` rows.

    `offsets` is a sample, so the distance is extrapolated from the growth of the 16 nearest.
    """
    distances = _compute_squared_norms(offsets) - 2 * probes @ offsets.T
    distances = np.sort(np.partition(distances, 16, axis=1)[:, :17], axis=1)
    distances = np.maximum(distances + _compute_squared_norms(probes)[:, None], 1e-6)
    exponent = np.log(distances[:, 16] / distances[:, 2]).mean() / np.log(8)
    limits: Matrix = distances[:, 2] * (len(offsets) / (2 * row_count)) ** exponent
    return limits


def _estimate_candidate_fractions(
    probes: Matrix, limits: Matrix, offsets: Matrix, axes: Matrix, ranks: Indices
) -> Matrix:
    """Return for each rank the fraction of rows whose lower bound is within the probes' limits."""
    probe_coordinates, coordinates = probes @ axes, offsets @ axes
    probe_norms, norms = _compute_squared_norms(probes), _compute_squared_norms(offsets)
    half_excess = (probe_norms[:, None] + norms - limits[:, None].astype(np.float32)) / 2
    fractions = []
    for rank in ranks:
        probe_prefix, prefix = probe_coordinates[:, :rank], coordinates[:, :rank]
        probe_residuals = np.sqrt(np.maximum(probe_norms - _compute_squared_norms(probe_prefix), 0))
        residuals = np.sqrt(np.maximum(norms - _compute_squared_norms(prefix), 0))
        products = probe_prefix @ prefix.T + probe_residuals[:, None] * residuals
        # Each probe is one of the rows.
        candidate_count = np.count_nonzero(products >= half_excess) - len(probes)
        fractions.append(candidate_count / products.size)
    return np.array(fractions)
