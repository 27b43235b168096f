"""Fits a cell and its separators to each component. The choices affect speed, never results."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from refbank.compute.threads import map_in_threads
from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.format.layout import PANEL_AXES
from refbank.search.cpu.format.partition import CellModel, Indices, Partition
from refbank.search.cpu.format.separators import Separators
from refbank.search.cpu.indexing.components import COMPONENT_SAMPLE_ROWS, find_components
from refbank.search.cpu.indexing.statistics import (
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
from refbank.vectors import Vectors

MIN_SEPARATED_ROWS = 50_000
MIN_COMPONENT_ROWS = 128
COMPONENT_BASIS_ROWS = 2048
MAX_COMPONENT_RANK = 64
MAX_PANEL_RESIDUAL_RATIO = 0.8  # A further panel must shrink the squared residual to this share.
NORMAL_RIDGE = 0.008  # Normals avoid the axes with a variance above this, in squared radii.
MAX_SEPARATORS_PER_ROW = 0.3  # Keeps the index within the memory budget.
MAX_OUTLIER_FRACTION = 0.1
# If separators leave a larger share of the cells, one cell with planes is faster.
MAX_SEPARATOR_SURVIVAL = 0.2
MAX_SURVIVAL_AGAINST_BALLS = 0.5  # Balls around overlapping components prune far less than planes.
SURVIVAL_PROBE_COUNT = 64
NEIGHBOR_SAMPLE_ROWS = 8192
SUPPORT_SAMPLE_ROWS = 256


def train_components(
    vectors: Vectors,
    queries: Vectors,
    thread_count: int,
    sampled_share: float,
    replaces_balls: Callable[[], bool],
) -> tuple[Partition, Indices] | None:
    """Return a partition with separators and the rows' cells, unless it would not pay.

    Each component of `queries` with enough rows gets a cell. Cell 0 takes all other rows. If
    `vectors` are the `sampled_share` of a bank, the limits are those for the whole bank.
    `replaces_balls` returns whether the alternative is several balls.
    """
    if len(vectors) < MIN_SEPARATED_ROWS:
        return None
    sample = sample_rows(queries, np.arange(len(queries)), COMPONENT_SAMPLE_ROWS)
    if not (components := find_components(sample, thread_count)):
        return None
    sites = CenterCodes.encode(components.sites)
    labels, _ = sites.find_nearest(vectors, thread_count)
    has_cell = np.bincount(labels, minlength=len(components.sites)) >= MIN_COMPONENT_ROWS
    cell_count = 1 + int(has_cell.sum())
    if len(has_cell) * cell_count > MAX_SEPARATORS_PER_ROW * len(vectors) / sampled_share:
        return None

    def fit_cell(rows: Indices) -> tuple[CellModel, Matrix]:
        return _fit_component(sample_rows(vectors, rows, COMPONENT_BASIS_ROWS))

    cells = [rows for rows in group_rows(labels)[1] if has_cell[labels[rows[0]]]]
    fits = map_in_threads(fit_cell, [np.arange(len(vectors)), *cells], min(thread_count, 4))
    differences = (components.means.astype(np.float64) - model.center for model, _ in fits)
    normals = (
        difference - difference @ axes @ axes.T
        for difference, (_, axes) in zip(differences, fits, strict=True)
    )
    separators = Separators.encode(
        sites,
        CenterCodes.encode(components.robust_sites),
        np.where(has_cell, np.cumsum(has_cell), 0),
        cell_count,
        normals,
    )
    partition = replace(Partition.encode([model for model, _ in fits]), separators=separators)
    labels, _ = partition.assign_rows(vectors, thread_count)
    if np.mean(labels == 0) > MAX_OUTLIER_FRACTION:
        return None
    # The nearest rows of a sample are farther; the exponent fits samples of a quarter.
    survival = _estimate_survival(vectors, labels, separators) * sampled_share**0.25
    if survival > MAX_SURVIVAL_AGAINST_BALLS:
        return None
    return (partition, labels) if survival <= MAX_SEPARATOR_SURVIVAL or replaces_balls() else None


def _fit_component(rows: Vectors) -> tuple[CellModel, Matrix]:
    """Return a cell, and its axes scaled by how much the normals of its separators avoid them.

    Most queries that are projected into the cell belong to other components, so the rank ends
    where a further panel of axes gains little.
    """
    center = compute_mean(rows)
    offsets, unit = normalize_offsets(rows, center)
    rank_limit = min(MAX_COMPONENT_RANK, rows.shape[1] // 2 & -PANEL_AXES)
    axes = find_principal_axes(offsets, rank_limit + 8)
    squares, norms = np.square(offsets @ axes), compute_squared_norms(offsets)
    rank, residual = 0, np.inf
    while rank < rank_limit:
        next_residuals = norms - squares[:, : rank + PANEL_AXES].sum(axis=1)
        next_residual = max(get_quantile(next_residuals, TYPICAL_QUANTILE), 1e-3)
        # Rows outside the sample have larger residuals than those that the axes were fitted to.
        next_residual /= (1 - (rank + PANEL_AXES) / len(rows)) ** 2
        if next_residual > MAX_PANEL_RESIDUAL_RATIO * residual:
            break
        rank, residual = rank + PANEL_AXES, next_residual
    basis, variances = np.linalg.qr(axes[:, :rank].astype(np.float64))[0], squares[:, :rank].mean(0)
    model = CellModel(center, basis, unit, np.sqrt(residual) * unit)
    return model, basis * np.sqrt(variances / (variances + NORMAL_RIDGE))


def _estimate_survival(vectors: Vectors, labels: Indices, separators: Separators) -> float:
    """Return the share of the cells that separators do not prune for rows of the bank."""
    numbers, cells = group_rows(labels)
    probes = np.linspace(0, len(vectors) - 1, SURVIVAL_PROBE_COUNT, dtype=np.int64)
    distances = np.empty(len(probes))
    for index, probe in enumerate(probes):
        rows = cells[numbers[probe]]
        offsets = sample_rows(vectors, rows[rows != probe], NEIGHBOR_SAMPLE_ROWS) - vectors[probe]
        distances[index] = np.sqrt(compute_squared_norms(offsets).min(initial=np.inf))
    components, _ = separators.center_codes.find_nearest(vectors[probes], 1)
    offsets = vectors[probes] - separators.robust_codes.origin[: vectors.shape[1]]
    shares = []
    for rows in cells:
        cell, sample = labels[rows[0]], sample_rows(vectors, rows, SUPPORT_SAMPLE_ROWS)
        heights = np.einsum("ij,ij->i", offsets, separators.decode_normals(cell)[components])
        supports = separators.measure_supports(cell, sample)[components]
        shares.append(np.mean(heights - supports <= distances))
    return float(np.mean(shares))
