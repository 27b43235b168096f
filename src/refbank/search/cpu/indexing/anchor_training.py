"""Trains the anchors of a cell on typical patches. They affect speed, never results."""

from __future__ import annotations

import functools
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from refbank.search.cpu.format.anchors import (
    SPREAD_PENALTY,
    TILE_POINTS,
    encode_anchors,
    find_combinations,
)
from refbank.search.cpu.format.layout import HEAD_AXES, LEAF_ROWS, PANEL_AXES, PLANE_AXES
from refbank.search.cpu.format.partition import CellModel
from refbank.search.cpu.indexing.kmeans import run_kmeans
from refbank.search.cpu.indexing.statistics import (
    Matrix,
    compute_squared_norms,
    normalize_offsets,
    sample_rows,
)
from refbank.vectors import Vectors

ANCHOR_COUNT = 512  # Each costs a 32nd of a byte for each row.
MIN_ROWS_PER_ANCHOR = 128
SAMPLE_ROWS_PER_ANCHOR = 48
ITERATION_COUNT = 6
INITIAL_STRETCH = 1.3  # Convex combinations of cluster centers would not reach the outer points.
MAX_BASIS_ROWS = 32_768
MAX_NORM = 4  # in typical radii

_HADAMARD = functools.reduce(np.kron, [np.array([[1, 1], [1, -1]]) / np.sqrt(2)] * 4)


def refit_basis(model: CellModel, vectors: Vectors) -> CellModel:
    """Return `model` with the mean and the axes of the dense regions, where most of the work is."""
    assert model.basis is not None
    rank, sample_count = model.basis.shape[1], min(max(len(vectors) // 16, 4096), MAX_BASIS_ROWS)
    rows = sample_rows(vectors, np.arange(len(vectors)), sample_count)
    offsets, unit = normalize_offsets(rows, model.center)
    weights = _estimate_weights(offsets, model.basis[:, :HEAD_AXES].astype(np.float32))
    mean = weights @ offsets / len(offsets)
    offsets -= mean
    offsets *= np.sqrt(weights)[:, None]
    if offsets.shape[1] <= 2 * rank + HEAD_AXES:
        basis = np.linalg.eigh((offsets.T @ offsets).astype(np.float64))[1][:, ::-1][:, :rank]
    else:  # one more step of the subspace iteration
        axes = np.linalg.qr(offsets.T @ (offsets @ model.basis.astype(np.float32)))[0]
        coordinates = offsets @ axes
        axes = axes @ np.linalg.eigh(coordinates.T @ coordinates)[1][:, ::-1]
        basis = np.linalg.qr(axes.astype(np.float64))[0]
    center = (model.center + unit * mean).astype(np.float32)
    return replace(model, center=center, basis=np.pad(basis, [(0, 0), (0, rank - basis.shape[1])]))


def _estimate_weights(offsets: Matrix, axes: Matrix) -> Matrix:
    """Weight each row by the root of the share of the rows that pass its first stage."""
    heads, norms = offsets @ axes, compute_squared_norms(offsets)
    points = np.c_[heads, np.sqrt(np.maximum(norms - compute_squared_norms(heads), 0))]
    references = slice(None, None, 1 + len(points) // 256)
    bounds = norms[:, None] + norms[references] - 2 * points @ points[references].T
    weights = np.sqrt((bounds <= np.quantile(bounds[::16], 0.03)).mean(axis=1) + 0.002)
    return np.asarray(weights / weights.mean(), np.float32)


def train_anchors(
    model: CellModel, queries: Vectors, row_count: int, thread_count: int
) -> NDArray[np.float32]:
    """Return the anchors for a cell of `row_count` rows, in its balanced coordinates.

    They minimize the distance of the queries to their combinations, plus a share of the spread.
    """
    assert model.basis is not None
    count = min(ANCHOR_COUNT, max(row_count // MIN_ROWS_PER_ANCHOR & -LEAF_ROWS, LEAF_ROWS))
    sample = sample_rows(queries, np.arange(len(queries)), SAMPLE_ROWS_PER_ANCHOR * count)
    basis = model.basis[:, :PLANE_AXES].copy()
    basis[:, :PANEL_AXES] = basis[:, :PANEL_AXES] @ _HADAMARD
    points = (sample - model.center) @ basis.astype(np.float32) / np.float64(model.typical_radius)
    points = np.resize(
        _shorten_points(points), (max(len(points) & -TILE_POINTS, count), PLANE_AXES)
    )
    centers, _ = run_kmeans(points, count, 1, thread_count)
    anchors = _shorten_points(INITIAL_STRETCH * np.resize(centers, (count, PLANE_AXES)))
    for _ in range(ITERATION_COUNT):
        chosen, shares = find_combinations(encode_anchors(anchors, 1), points)
        pairs = (count * chosen[:, :, None] + chosen[:, None]).ravel()
        weights = (1 - SPREAD_PENALTY) * (shares[:, :, None] * shares[:, None]).ravel()
        matrix = np.bincount(pairs, weights, count * count).reshape(count, count)
        matrix += np.diag(1 + SPREAD_PENALTY * np.bincount(chosen.ravel(), shares.ravel(), count))
        sums = [np.bincount(chosen.ravel(), (shares * v[:, None]).ravel(), count) for v in points.T]
        anchors = _shorten_points(np.linalg.solve(matrix, anchors + np.transpose(sums)))
    return anchors * np.float32(model.typical_radius)


def _shorten_points(points: NDArray[np.floating]) -> NDArray[np.float32]:
    ratios = np.maximum(np.linalg.norm(points, axis=1, keepdims=True) / MAX_NORM, 1)
    return np.ascontiguousarray(points / ratios, np.float32)
