"""Finds overlapping components of low rank. The result affects speed, never results.

Components that overlap along the principal axes can still differ along the minor ones. After
whitening, the rows of such a component point in one direction, and all others are nearly
orthogonal to it.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from refbank.search.centers import CenterCodes
from refbank.search.kmeans import label_connected_clusters, run_kmeans
from refbank.search.statistics import (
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
COMPARED_RANK, MAX_RESIDUAL_SHARE = 48, 0.25
MAX_SEPARATION = 3.5  # in radii; balls suffice for components that are farther apart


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
    variances, axes = np.linalg.eigh(_compute_moments(offsets))
    floor = VARIANCE_FLOOR * variances.mean() + 1e-12
    whitening = (axes / np.sqrt(np.maximum(variances, floor))).astype(np.float32)
    directions = _normalize_rows(offsets @ whitening)
    centers, _ = run_kmeans(directions, cluster_count, SEEDING_EXPONENT, thread_count)
    centers = _normalize_rows(centers)
    clusters, _ = CenterCodes.encode(centers).find_nearest(directions, thread_count)
    labels = label_connected_clusters(centers @ centers.T > MIN_LINK_COSINE)[clusters]
    members = [rows for rows in group_rows(labels)[1] if len(rows) >= MIN_COMPONENT_SAMPLE_ROWS]
    if len(members) < MIN_COMPONENT_COUNT:
        return None
    largest = sorted(members, key=len)[-MIN_COMPONENT_COUNT:]
    residuals = [_estimate_residual(offsets[rows]) for rows in largest]
    residual = np.average(residuals, weights=[len(rows) for rows in largest])
    if residual >= MAX_RESIDUAL_SHARE * variances[:-COMPARED_RANK].sum():
        return None
    means = np.array([offsets[rows].mean(axis=0) for rows in members])
    norms = compute_squared_norms(means)
    distances = norms[:, None] + norms - 2 * means @ means.T
    spreads = np.array([compute_squared_norms(offsets[rows]).mean() for rows in members]) - norms
    if np.median(distances) > MAX_SEPARATION**2 * np.median(spreads):
        return None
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


def _estimate_residual(rows: Matrix) -> float:
    """Return the variance outside `COMPARED_RANK` principal axes; infinity for too few `rows`."""
    if len(rows) < 2 * COMPARED_RANK:
        return np.inf
    variances = np.linalg.eigvalsh(_compute_moments(rows - rows.mean(axis=0)))
    return float(variances[:-COMPARED_RANK].sum() * len(rows) / (len(rows) - COMPARED_RANK))
