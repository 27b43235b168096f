"""Settles patches to which all rows of a stratum have the same canonical distance.

That happens if the rows are zero, or so small that they vanish in each float64 difference. No
filter separates such rows, and the smallest id wins. Every step of the canonical distance is
monotonic, so no row is nearer than the nearest point of the rows' bounding box, bit for bit.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.search.cpu.format.partition import Indices
from refbank.search.cpu.format.segment import Segment
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.search.cpu.runtime.distances import compute_distances
from refbank.vectors import Vectors

# Rows can tie only if their norms are at most this fraction of the patch's norm.
MAX_TIED_NORM_RATIO = 2.0**-48
_CANDIDATE_COUNT = 3  # A query excludes at most two.


class TiedRows:
    """The bounding box of some segments' live rows, and those with the smallest ids."""

    def __init__(self, segments: Sequence[Segment], cancellation: Cancellation) -> None:
        self._low = np.full(segments[0].vectors.shape[1], np.inf, np.float32)
        self._high = -self._low
        for segment in segments:
            segment.map_live_rows(self._widen_box, 1, cancellation)
        row_ids, vectors = [], []
        for segment in segments:
            live = segment.get_live_positions()
            first = live[np.argsort(segment.row_ids[live])[:_CANDIDATE_COUNT]]
            row_ids.append(segment.row_ids[first])
            vectors.append(segment.read_vectors(first, cancellation))
        order = np.argsort(np.concatenate(row_ids))[:_CANDIDATE_COUNT]
        self._row_ids, self._vectors = (
            np.concatenate(row_ids)[order],
            np.concatenate(vectors)[order],
        )

    def _widen_box(self, _: Indices, vectors: Vectors) -> None:
        np.minimum(self._low, vectors.min(axis=0), out=self._low)
        np.maximum(self._high, vectors.max(axis=0), out=self._high)

    def settle_queries(
        self, patches: Vectors, queries: NDArray[Any], selection: Indices
    ) -> Indices:
        """Update the selected `queries` whose nearest row is certain, and return the others."""
        patches, selected = patches[selection], queries[selection]
        is_allowed = (self._row_ids != selected["excluded_row_id"][:, None]) & (
            self._row_ids != selected["smaller_excluded_row_id"][:, None]
        )
        choices = is_allowed.argmax(axis=1)
        row_ids, distances = (
            self._row_ids[choices],
            compute_distances(patches, self._vectors[choices]),
        )
        bounds = compute_distances(patches, np.clip(patches, self._low, self._high))
        is_settled = is_allowed.any(axis=1) & (distances == bounds)
        wins_tie = (selected["row_id"] < 0) | (row_ids < selected["row_id"])
        is_nearer = is_settled & np.where(
            distances == selected["distance"], wins_tie, distances < selected["distance"]
        )
        queries["distance"][selection[is_nearer]] = distances[is_nearer]
        queries["row_id"][selection[is_nearer]] = row_ids[is_nearer]
        return np.compress(~is_settled, selection)
