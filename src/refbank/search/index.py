"""Exact search by a float64 matrix product filter and canonical verification."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from refbank.errors import InvalidInputError
from refbank.search.distances import compute_distances
from refbank.vectors import Distances, VectorIds, Vectors, convert_to_rows


class ExactIndex:
    """An immutable set of rows with ids."""

    def __init__(self, vectors: Vectors, row_ids: VectorIds) -> None:
        self._vectors, self._row_ids = vectors, row_ids
        self.row_count: int = vectors.shape[0]
        self.dimension: int = vectors.shape[1]

    @classmethod
    def build(
        cls, vectors: ArrayLike, *, row_ids: ArrayLike | None = None, thread_count: int = 1
    ) -> ExactIndex:
        rows = convert_to_rows(vectors, allow_empty=True)
        ids = np.arange(len(rows)) if row_ids is None else np.asarray(row_ids, np.int64)
        order = np.argsort(ids)
        return cls(rows[order], ids[order])

    @classmethod
    def from_arrays(cls, arrays: Mapping[str, NDArray[Any]]) -> ExactIndex:
        return cls(arrays["vectors"], arrays["row_ids"])

    def get_arrays(self) -> dict[str, NDArray[Any]]:
        return {"format": np.array([0]), "vectors": self._vectors, "row_ids": self._row_ids}

    def get_row_ids(self) -> VectorIds:
        return self._row_ids.copy()

    def get_vectors(self, row_ids: ArrayLike) -> Vectors:
        return self._vectors[np.searchsorted(self._row_ids, np.asarray(row_ids, np.int64))]

    def update(
        self,
        added_vectors: ArrayLike,
        added_row_ids: ArrayLike,
        removed_row_ids: ArrayLike,
        *,
        thread_count: int = 1,
    ) -> ExactIndex:
        kept = ~np.isin(self._row_ids, removed_row_ids)
        added = convert_to_rows(added_vectors, self.dimension, allow_empty=True)
        ids = np.concatenate([self._row_ids[kept], np.asarray(added_row_ids, np.int64)])
        return self.build(np.concatenate([self._vectors[kept], added]), row_ids=ids)

    def search(self, patches: ArrayLike) -> tuple[Vectors, VectorIds]:
        rows = convert_to_rows(patches, self.dimension, name="patches")
        if self.row_count == 0:
            raise InvalidInputError("the index is empty; expected at least one row")
        distances, row_ids = search_indexes([self], rows)
        return distances.astype(np.float32), row_ids


def search_indexes(
    indexes: Sequence[ExactIndex],
    patches: Vectors,
    *,
    upper_bounds: Distances | None = None,
    excluded_row_ids: VectorIds | None = None,
    top_count: int | None = None,
    thread_count: int = 1,
) -> tuple[Distances, VectorIds]:
    """Return each patch's exact nearest distance and row id over all `indexes`."""
    best, best_ids = np.full(len(patches), np.inf), np.full(len(patches), -1, np.int64)
    for index in indexes:
        for start in range(0, index.row_count, 8192):
            rows, ids = index._vectors[start : start + 8192], index._row_ids[start : start + 8192]
            wide = rows.astype(np.float64)
            norms = np.square(wide).sum(axis=1)
            for first in range(0, len(patches), 1024):
                queries = patches[first : first + 1024].astype(np.float64)
                scores = norms - 2 * queries @ wide.T
                if excluded_row_ids is not None:
                    scores[excluded_row_ids[first : first + 1024, None] == ids] = np.inf
                limits = scores.min(axis=1) + 4e-12 * (norms.max() + np.square(queries).sum(axis=1))
                patch, row = np.nonzero(scores <= np.minimum(limits, 1e300)[:, None])
                patch += first
                distances = compute_distances(patches[patch], rows[row])
                order = np.lexsort((ids[row], distances, patch))
                order = order[np.unique(patch[order], return_index=True)[1]]
                patch, distances, found = patch[order], distances[order], ids[row[order]]
                tied = (distances == best[patch]) & (found < best_ids[patch])
                better = (distances < best[patch]) | tied
                best[patch[better]], best_ids[patch[better]] = distances[better], found[better]
    if upper_bounds is not None:
        best_ids[best > upper_bounds] = -1
        best[best > upper_bounds] = np.inf
    if top_count is not None:
        dropped = np.argsort(-best, kind="stable")[top_count:]
        best[dropped], best_ids[dropped] = np.nan, -1
    return best, best_ids


def compile_kernels() -> None:
    """Compile every kernel, or load it from the cache."""
    ExactIndex.build(np.zeros((1, 1))).search(np.zeros((1, 1)))
