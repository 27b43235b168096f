"""Finds overlapping components of low rank. The result affects speed, never results.

Components that overlap along the principal axes can still differ along the minor ones. After
whitening, the rows of such a component point in one direction, and all others are nearly
orthogonal to it.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.indexing.kmeans import label_connected_clusters, run_kmeans
from refbank.search.cpu.indexing.statistics import (
    PROBE_COUNT,
    Matrix,
    compute_squared_norms,
    group_rows,
    normalize_offsets,
)
from refbank.vectors import Vectors

COMPONENT_SAMPLE_ROWS = 65_536
MAX_WHITENED_DIMENSION = 2048
VARIANCE_FLOOR = 0.02  # of the mean variance; limits how much whitening amplifies an axis
ROBUST_RIDGE = 2  # in mean variances
SAMPLE_ROWS_PER_CLUSTER = 80
SEEDING_EXPONENT = 8  # Distances between directions vary little, so seeding amplifies them.
MIN_LINK_COSINE = 0.5
MIN_COMPONENT_SAMPLE_ROWS = 8
MIN_COMPONENT_COUNT = 8
# Components pay if COMPARED_RANK local axes leave this share of what as many global ones leave.
COMPARED_RANK, MAX_RESIDUAL_SHARE = 48, 0.18
MIN_SPREAD_SHARE = 0.12  # of the total variance; balls suffice for narrower components
NEIGHBOR_COUNT = 128
PURE_QUANTILE = 0.2


@dataclass(frozen=True)
class Components:
    """A row belongs to the component of its nearest site, which need not be its nearest mean."""

    sites: Vectors
    robust_sites: Vectors  # for defective patches, whose deviations the whitening amplifies
    means: Vectors


def find_components(sample: Vectors, thread_count: int) -> Components | None:
    """Return the components of `sample`, or None if one basis describes it nearly as well."""
    cluster_count = len(sample) // SAMPLE_ROWS_PER_CLUSTER
    if cluster_count < MIN_COMPONENT_COUNT:
        return None
    if not COMPARED_RANK < sample.shape[1] <= MAX_WHITENED_DIMENSION:
        return None
    origin = np.median(sample[:: 1 + len(sample) // 4096], axis=0)
    offsets, unit = normalize_offsets(sample, origin)
    variances, axes = np.linalg.eigh(
        _compute_moments(offsets[:: 1 + len(offsets) // (64 * sample.shape[1])])
    )
    floor = VARIANCE_FLOOR * variances.mean() + 1e-12
    whitening = (axes / np.sqrt(np.maximum(variances, floor))).astype(np.float32)
    if not _has_low_local_rank(offsets, whitening, variances):
        return None
    directions = _normalize_rows(offsets @ whitening)
    centers, _ = run_kmeans(directions, cluster_count, SEEDING_EXPONENT, thread_count)
    centers = _normalize_rows(centers)
    clusters, _ = CenterCodes.encode(centers).find_nearest(directions, thread_count)
    labels = label_connected_clusters(centers @ centers.T > MIN_LINK_COSINE)[clusters]
    members = [rows for rows in group_rows(labels)[1] if len(rows) >= MIN_COMPONENT_SAMPLE_ROWS]
    if len(members) < MIN_COMPONENT_COUNT:
        return None
    means = np.array([offsets[rows].mean(axis=0) for rows in members])
    # Among sites of equal norm, the nearest one has the largest product with the row.
    weights = np.array([directions[rows].mean(axis=0) for rows in members]) @ whitening.T
    robust_weights = means @ axes / (variances + ROBUST_RIDGE * variances.mean()) @ axes.T
    points = _normalize_rows(weights), _normalize_rows(robust_weights), means
    return Components(*(origin + unit * offsets for offsets in points))


def _normalize_rows(rows: Matrix) -> Vectors:
    norms = np.sqrt(np.maximum(compute_squared_norms(rows), 1e-30))
    return np.asarray(rows / norms[:, None], np.float32)


def _compute_moments(offsets: Matrix) -> Matrix:
    return (offsets.T @ offsets).astype(np.float64) / len(offsets)


def _has_low_local_rank(offsets: Matrix, whitening: Matrix, variances: Matrix) -> bool:
    """Return whether typical neighborhoods overlap, and vary along few axes. It is a quick test."""
    probes = offsets[np.linspace(0, len(offsets) - 1, PROBE_COUNT, dtype=np.int64)]
    products = probes @ whitening @ whitening.T @ offsets.T
    neighbors = offsets[np.argpartition(-products, NEIGHBOR_COUNT, axis=1)[:, :NEIGHBOR_COUNT]]
    neighbors -= neighbors.mean(axis=1, keepdims=True)
    sums = np.linalg.eigvalsh(neighbors @ neighbors.transpose(0, 2, 1))
    # The neighborhoods in rare components include foreign rows, so the low quantile counts.
    spread = np.quantile(sums.mean(axis=1), PURE_QUANTILE)
    residual = np.quantile(sums[:, :-COMPARED_RANK].mean(axis=1), PURE_QUANTILE)
    return bool(
        spread > MIN_SPREAD_SHARE * variances.sum()
        and residual < MAX_RESIDUAL_SHARE * variances[:-COMPARED_RANK].sum()
    )
