"""The float64 scan for large banks: only the tiles of rows that can hold a nearest row get it."""

from __future__ import annotations

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.simulation import brute_force
from refbank.system.cores import count_available_cores
from refbank.vectors import Vectors

TILE_ROW_COUNT = 1024
MIN_TILED_ROW_COUNT = 4 * TILE_ROW_COUNT
_BLOCK_QUERY_COUNT = 2048
_MAX_SQUARED_NORM = 1e30  # A float32 product of longer vectors may overflow.
_UNDERFLOW_MARGIN = 1e-30


def _compute_squared_norms(vectors: Vectors) -> NDArray[np.float64]:
    norms: NDArray[np.float64] = np.einsum("ij,ij->i", vectors, vectors, dtype=np.float64)
    return norms


def _select_own_indices(excluded: NDArray[Any], start: int) -> NDArray[Any]:
    """Return `excluded` relative to the tile at `start`, with -1 for the rows of other tiles."""
    return np.where((excluded >= start) & (excluded < start + TILE_ROW_COUNT), excluded - start, -1)


def _scan_block(
    queries: Vectors,
    excluded: NDArray[Any],
    max_distances: NDArray[np.float64],
    rows: Vectors,
    row_norms: NDArray[np.float64],
) -> NDArray[np.float64]:
    starts, scaled = range(0, len(rows), TILE_ROW_COUNT), -2 * queries
    minima = np.empty((len(starts), len(queries)))
    for index, start in enumerate(starts):
        estimates = rows[start : start + TILE_ROW_COUNT] @ scaled.T
        estimates += row_norms[start : start + TILE_ROW_COUNT, None].astype(np.float32)
        own = _select_own_indices(excluded, start)
        estimates[own[own >= 0], np.nonzero(own >= 0)[0]] = np.inf
        minima[index] = estimates.min(axis=0)
    query_norms = _compute_squared_norms(queries)
    # Twice the worst rounding error of an estimate, in any order of summation.
    norm_sums = np.maximum.reduceat(row_norms, starts)[:, None] + query_norms
    margins = (rows.shape[1] + 4) * 2.0**-23 * norm_sums + _UNDERFLOW_MARGIN
    candidates = minima - margins <= (minima + margins).min(axis=0)
    candidates &= minima - margins + query_norms <= max_distances**2
    nearest = np.full(len(queries), np.inf)
    for start, is_candidate in zip(starts, candidates, strict=True):
        if is_candidate.any():
            distances = brute_force.compute_nearest_distances(
                queries[is_candidate],
                rows[start : start + TILE_ROW_COUNT],
                excluded_indices=_select_own_indices(excluded[is_candidate], start),
            )
            nearest[is_candidate] = np.minimum(nearest[is_candidate], distances)
    return nearest


def compute_nearest_distances(
    queries: Vectors,
    rows: Vectors,
    *,
    excluded_indices: NDArray[Any] | None = None,
    max_distances: NDArray[np.float64] | None = None,
) -> NDArray[np.float64]:
    """Return the result of `brute_force.compute_nearest_distances`.

    A distance above its query's item of `max_distances` may be replaced by any larger one.
    """
    is_small = len(rows if max_distances is None else queries) < MIN_TILED_ROW_COUNT
    row_norms = _compute_squared_norms(rows)
    max_norm = max(row_norms.max(initial=0), _compute_squared_norms(queries).max(initial=0))
    if is_small or 0 in (len(queries), len(rows)) or max_norm > _MAX_SQUARED_NORM:
        return brute_force.compute_nearest_distances(
            queries, rows, excluded_indices=excluded_indices
        )
    excluded = np.full(len(queries), -1) if excluded_indices is None else excluded_indices
    limits = np.full(len(queries), np.inf) if max_distances is None else max_distances

    def scan_block(start: int) -> NDArray[np.float64]:
        block = slice(start, start + _BLOCK_QUERY_COUNT)
        return _scan_block(queries[block], excluded[block], limits[block], rows, row_norms)

    with ThreadPoolExecutor(count_available_cores()) as pool:
        return np.concatenate([*pool.map(scan_block, range(0, len(queries), _BLOCK_QUERY_COUNT))])
