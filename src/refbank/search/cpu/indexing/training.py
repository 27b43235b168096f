"""Chooses each cell's basis and rank from the data. The choices affect speed, never results."""

from __future__ import annotations

import functools
from dataclasses import replace

import numpy as np

from refbank.compute.threads import map_in_threads
from refbank.search.cpu.format.layout import HEAD_AXES, PANEL_AXES, compute_width, count_blocks
from refbank.search.cpu.format.partition import CellModel, Indices, Partition
from refbank.search.cpu.indexing.anchor_training import refit_basis, train_anchors
from refbank.search.cpu.indexing.clustering import MIN_PLANE_QUERIES, REMAINDER_LABEL, Clusters
from refbank.search.cpu.indexing.component_cells import train_components
from refbank.search.cpu.indexing.statistics import (
    PROBE_COUNT,
    TYPICAL_QUANTILE,
    Matrix,
    compute_mean,
    compute_squared_norms,
    find_principal_axes,
    get_quantile,
    group_rows,
    normalize_offsets,
    sample_rows,
)
from refbank.system.blas import limit_blas_threads
from refbank.vectors import Vectors

MIN_TRAINED_ROWS = 1024  # Fewer rows are scanned in full.
MAX_RANK = 256
MIN_ANCHORED_RANK = 3 * HEAD_AXES
MAX_NARROW_RESIDUAL = 0.3  # in typical radii
PLANE_BYTES_PER_ROW = 16
MIN_SPARE_BYTES = 40  # Even beyond the budget, this is less than the identity basis takes.
PROBE_NEIGHBOR = 8  # Queries are assumed to be as far from the bank as this neighbor in a sample.

# The cost of refining one candidate, in units of scanning one code byte of one row. It is above
# the measured cost, because defective patches have many more candidates than the probes.
REFINEMENT_COST = 8000
HEAD_PASS_FRACTION = 0.1  # The share of leaves that is assumed to pass the scan of the head axes.
# Without a basis, boxes prune so little that this many times as many leaves are scanned.
IDENTITY_COST_FACTOR = 3
# A basis of full rank needs no residual codes. Its stages pay only if a lower rank passes less
# than this fraction of the rows.
MAX_FULL_RANK_FRACTION = 0.5
MIN_ROWS_PER_FULL_AXIS = 64

# Build costs, in units of comparing one query with one row in full.
CLUSTERING_COST_PER_ROW = 6000
BASIS_COST = 4e6
BASIS_COST_PER_ROW = 3000


def train_partition(
    vectors: Vectors,
    query_count: float,
    thread_count: int,
    query_sample: Vectors | None = None,
    sampled_share: float = 1.0,
) -> tuple[Partition, Indices, Indices | None]:
    """Return a partition of at least one row for `query_count` queries, and each row's cell.

    If its only cell should get planes, the third result is each row's cluster, which no group may
    mix. `vectors` may be a random `sampled_share` of the rows that the cells are meant for.
    """
    row_count, dimension = vectors.shape
    labels, queries = (
        np.zeros(row_count, np.int64),
        vectors if query_sample is None else query_sample,
    )
    if row_count < MIN_TRAINED_ROWS or dimension <= PANEL_AXES:
        query_count = 0
    get_clusters = functools.cache(lambda: Clusters(vectors, query_count, thread_count))
    with limit_blas_threads():
        if query_count > MIN_PLANE_QUERIES:
            result = train_components(
                vectors,
                queries,
                thread_count,
                sampled_share,
                lambda: bool(get_clusters().cells.any()),
            )
            if result:
                return *result, None
        if query_count > CLUSTERING_COST_PER_ROW:
            if (clusters := get_clusters()).suit_anchors:
                rows = np.arange(row_count)
                model = _fit_cell(vectors, rows, query_count, REFINEMENT_COST, PLANE_BYTES_PER_ROW)
                is_narrow = MIN_ANCHORED_RANK <= dimension <= compute_width(1)
                if (
                    is_narrow
                    and model.typical_residual > MAX_NARROW_RESIDUAL * model.typical_radius
                ):
                    # The budget of such narrow rows has room for few axes besides residual codes.
                    basis = np.eye(dimension, count_blocks(dimension, PANEL_AXES) * PANEL_AXES)
                    model = replace(model, basis=basis, typical_residual=model.typical_radius)
                if model.basis is not None and model.basis.shape[1] >= MIN_ANCHORED_RANK:
                    model = refit_basis(model, vectors)
                    anchors = train_anchors(model, queries, row_count, thread_count)
                    return replace(Partition.encode([model]), anchors=anchors), labels, labels
                if clusters.suit_planes:
                    return Partition.encode([model]), labels, clusters.assign_rows()[0]
            labels = clusters.cells
        is_remainder = labels == REMAINDER_LABEL
        labels, cells = group_rows(labels)

        def fit_cell(rows: Indices) -> CellModel:
            # Every query visits the remainder cell, but only its share finds candidates there.
            share = len(rows) / row_count
            if is_remainder[rows[0]]:
                return _fit_cell(vectors, rows, query_count, REFINEMENT_COST * share, 0)
            return _fit_cell(vectors, rows, query_count * share, REFINEMENT_COST, 0)

        # Small cells spend their time in Python, where more threads only contend for the GIL.
        models = map_in_threads(fit_cell, cells, min(thread_count, 4))
        # A query that is not in its nearest cell's ball is most likely in one of the widest.
        order = np.argsort([-model.typical_radius for model in models])
        return Partition.encode([models[index] for index in order]), np.argsort(order)[labels], None


def _fit_cell(
    vectors: Vectors,
    row_indices: Indices,
    query_count: float,
    refinement_cost: float,
    reserved_bytes: int,
) -> CellModel:
    """Return the cell with the lowest estimated search cost within the memory budget."""
    row_count, dimension = len(row_indices), vectors.shape[1]
    # Bytes per row: 30% of the float32 row, less ids, norms, boxes and residual codes.
    width = compute_width(dimension)
    residual_bytes = width / 2 + 12
    spare_bytes = max(1.2 * width - 36 - residual_bytes - reserved_bytes, MIN_SPARE_BYTES)
    rank_cost = 1 + 2 * width / row_count
    rank_limit = min(spare_bytes / rank_cost, dimension - 1, MAX_RANK, row_count // 2)
    ranks = np.arange(PANEL_AXES, rank_limit + 1, PANEL_AXES, dtype=np.int64)
    has_basis = len(ranks) and query_count > BASIS_COST / row_count + BASIS_COST_PER_ROW
    sample_count = max(1024, min(row_count // 16, 32768)) if has_basis else 64
    rows = sample_rows(vectors, row_indices, sample_count)
    center = compute_mean(rows)
    offsets, unit = normalize_offsets(rows, center)
    if not has_basis:
        return CellModel(center, None, unit, 0)

    scan_costs = _estimate_scan_costs(ranks, rank_cost)
    for count in min(2, len(ranks)), len(ranks):
        axes = find_principal_axes(offsets, min(ranks[count - 1] + 8, dimension))
        fractions = _estimate_candidate_fractions(offsets, axes, ranks[:count])
        costs = scan_costs[:count] + refinement_cost * fractions
        if costs.min() <= scan_costs[count:].min(initial=np.inf):
            break
    prefers_identity = costs.min() >= IDENTITY_COST_FACTOR * dimension
    full_rank = count_blocks(dimension, PANEL_AXES) * PANEL_AXES
    if (
        full_rank <= min(MAX_RANK, row_count // MIN_ROWS_PER_FULL_AXIS)
        and (
            prefers_identity
            or full_rank * rank_cost <= spare_bytes + reserved_bytes + residual_bytes
        )
        and fractions[-1] < MAX_FULL_RANK_FRACTION
        and _estimate_scan_costs(np.array(full_rank), rank_cost) < costs.min()
    ):
        basis = np.linalg.eigh((offsets.T @ offsets).astype(np.float64))[1][:, ::-1]
        return CellModel(center, np.pad(basis, [(0, 0), (0, full_rank - dimension)]), unit, unit)
    if prefers_identity:
        return CellModel(center, None, unit, 0)
    axes = axes[:, : ranks[costs.argmin()]]
    residuals = compute_squared_norms(offsets) - compute_squared_norms(offsets @ axes)
    residual = np.sqrt(max(get_quantile(residuals, TYPICAL_QUANTILE), 1e-3))
    return CellModel(center, np.linalg.qr(axes.astype(np.float64))[0], unit, residual * unit)


def _estimate_scan_costs(ranks: Indices, rank_cost: float) -> Matrix:
    """Return the cost of scanning one row at each rank, including its share of the basis."""
    staged_costs = HEAD_AXES + PANEL_AXES / 2 + HEAD_PASS_FRACTION * ranks
    costs: Matrix = np.where(ranks < 2 * HEAD_AXES, ranks, staged_costs) + (rank_cost - 1) * ranks
    return costs


def _estimate_candidate_fractions(offsets: Matrix, axes: Matrix, ranks: Indices) -> Matrix:
    """Return for each rank the fraction of rows that pass its bound but not the exact distance."""
    probes = np.linspace(0, len(offsets) - 1, PROBE_COUNT, dtype=np.int64)
    norms, coordinates = compute_squared_norms(offsets), offsets @ axes
    # A score is half of a squared distance, less a constant per probe.
    scores = norms / 2 - offsets[probes] @ offsets.T
    limits = np.partition(scores, PROBE_NEIGHBOR, axis=1)[:, PROBE_NEIGHBOR, None]
    counts = []
    for rank in ranks:
        prefixes = coordinates[:, :rank]
        residuals = np.sqrt(np.maximum(norms - compute_squared_norms(prefixes), 0))
        bounds = norms / 2 - prefixes[probes] @ prefixes.T - residuals[probes, None] * residuals
        counts.append(np.count_nonzero((bounds <= limits) & (scores > limits)))
    return np.array(counts) / scores.size
