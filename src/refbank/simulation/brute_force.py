"""Brute-force geometry in float64. Shares no code with the product's kernels."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import NDArray

_BLOCK_ELEMENT_COUNT = 2**21
_CANDIDATE_MARGIN = 1e-11  # relative to squared norms; far above the rounding of a product


def compute_nearest_distances(
    queries: NDArray[Any], rows: NDArray[Any], *, excluded_indices: NDArray[Any] | None = None
) -> NDArray[np.float64]:
    """Return the distance from each query to its nearest row; infinity without rows.

    A matrix product shortlists the rows within rounding error of the minimum, and their distances
    are then computed from coordinate differences. Query i ignores the rows with the nonnegative
    indices in `excluded_indices[i]`.
    """
    queries, rows = queries.astype(np.float64), rows.astype(np.float64)
    nearest = np.full(len(queries), np.inf)
    if len(rows) == 0:
        return nearest
    row_norms = np.square(rows).sum(axis=1)
    block_size = max(1, _BLOCK_ELEMENT_COUNT // len(rows))
    for start in range(0, len(queries), block_size):
        block = queries[start : start + block_size]
        estimates = (-2 * block) @ rows.T
        estimates += row_norms
        if excluded_indices is not None:
            excluded = excluded_indices[start : start + block_size]
            estimates[np.nonzero(excluded >= 0)[0], excluded[excluded >= 0]] = np.inf
        margins = _CANDIDATE_MARGIN * (np.square(block).sum(axis=1) + row_norms.max())
        is_candidate = estimates <= (estimates.min(axis=1) + margins)[:, None]
        candidates = np.flatnonzero(is_candidate)
        candidates = candidates[np.isfinite(estimates.flat[candidates])]
        query_indices, row_indices = np.divmod(candidates, len(rows))
        distances = np.linalg.norm(block[query_indices] - rows[row_indices], axis=1)
        np.minimum.at(nearest, start + query_indices, distances)
    return nearest


def compute_coverage_radius(vectors: NDArray[Any], rows: NDArray[Any]) -> float:
    return float(compute_nearest_distances(vectors, rows).max(initial=0.0))


def compute_greedy_radius(vectors: NDArray[Any], count: int) -> float:
    """Return the coverage radius of `count` rows chosen farthest first, starting from row 0."""
    if len(vectors) <= count:
        return 0.0
    vectors = vectors.astype(np.float64)
    norms = np.square(vectors).sum(axis=1)
    squared_distances = np.full(len(vectors), np.inf)
    chosen = []
    for _ in range(count):
        index = int(squared_distances.argmax())
        chosen.append(index)
        candidates = norms - 2 * (vectors @ vectors[index]) + norms[index]
        np.minimum(squared_distances, candidates, out=squared_distances)
    return compute_coverage_radius(vectors, vectors[chosen])
