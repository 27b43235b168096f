"""Array helpers for choosing cells and bases."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.search.cpu.format.partition import Indices, sort_labels
from refbank.vectors import Vectors

Matrix = NDArray[np.floating[Any]]

TYPICAL_QUANTILE = 0.8
PROBE_COUNT = 24  # Rows that stand in for queries in a cost estimate.


def group_rows(labels: Indices) -> tuple[Indices, list[Indices]]:
    """Return `labels` renumbered without gaps, and the row indices of each label."""
    sizes = np.bincount(labels)
    row_groups = np.split(sort_labels(labels), np.cumsum(sizes[sizes > 0])[:-1])
    return (np.cumsum(sizes > 0) - 1)[labels], row_groups


def sample_rows(vectors: Vectors, row_indices: Indices, limit: int) -> Vectors:
    """Return at most `limit` random rows of `vectors[row_indices]`."""
    if len(row_indices) > limit:
        row_indices = np.random.default_rng(0).choice(row_indices, limit, replace=False)
    return vectors[row_indices]


def compute_mean(rows: Vectors) -> Vectors:
    mean: Vectors = rows[0] + (rows - rows[0]).mean(axis=0)
    return mean


def compute_squared_norms(rows: Matrix) -> Matrix:
    squared_norms: Matrix = np.einsum("ij,ij->i", rows, rows)
    return squared_norms


def get_quantile(values: Matrix, quantile: float) -> float:
    index = int(quantile * len(values))
    return float(np.partition(values, index)[index])


def normalize_offsets(rows: Vectors, center: Vectors) -> tuple[Matrix, float]:
    """Return `(rows - center) / unit` with far outliers shortened, and the typical norm `unit`."""
    offsets = rows - center
    norms = np.sqrt(compute_squared_norms(offsets))
    unit = max(get_quantile(norms, TYPICAL_QUANTILE), 1e-18)
    offsets /= np.maximum(norms / 4, unit)[:, None]
    return offsets, unit


def find_principal_axes(offsets: Matrix, rank: int) -> Matrix:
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
