"""A random sample of rows, which settles most patches of a search with a `sufficient_distance`.

Any row that is near enough settles a patch. The sample stays in the CPU's cache, whereas the
cascade reads several leaves from memory for each patch. See journal/search-threshold.md.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.format.layout import LEAF_ROWS
from refbank.search.cpu.format.partition import Indices
from refbank.search.cpu.format.segment import Segment
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.search.cpu.runtime.distances import compute_distances
from refbank.vectors import Vectors

# Only the patches that one sample leaves are compared with the next.
SAMPLE_SIZES = 256, 2048
MIN_ROWS_PER_SAMPLED_ROW = 32  # limits the samples' share of the memory


class RowSample:
    """Copies of at least one live row."""

    def __init__(self, vectors: Vectors, row_ids: NDArray[np.int64]) -> None:
        self._vectors, self._row_ids, self._codes = vectors, row_ids, CenterCodes.encode(vectors)

    def settle_queries(
        self, patches: Vectors, queries: NDArray[Any], selection: Indices, distance_limit: float
    ) -> Indices:
        """Record a row below `distance_limit` for some of `selection`, and return the others."""
        vectors, records = patches[selection], queries[selection]
        nearest, _ = self._codes.find_nearest(vectors, 1)
        distances, row_ids = (
            compute_distances(vectors, self._vectors[nearest]),
            self._row_ids[nearest],
        )
        is_settled = (distances < distance_limit) & (distances <= records["distance"])
        is_settled &= row_ids != records["excluded_row_id"]
        is_settled &= row_ids != records["smaller_excluded_row_id"]
        settled = selection[is_settled]
        queries["distance"][settled] = distances[is_settled]
        queries["row_id"][settled] = row_ids[is_settled]
        return selection[~is_settled]


def draw_samples(segments: Sequence[Segment], cancellation: Cancellation) -> list[RowSample]:
    """Return the samples that `segments` are large enough for, without reading other rows."""
    rng, row_count = np.random.default_rng(0), sum(segment.live_count for segment in segments)
    samples = []
    for size in SAMPLE_SIZES:
        if row_count < MIN_ROWS_PER_SAMPLED_ROW * size:
            break
        vectors, row_ids = [], []
        for segment in (segment for segment in segments if segment.live_count):
            lane_count = len(segment.leaves) * LEAF_ROWS
            draws = rng.integers(lane_count, size=size * lane_count // row_count)
            leaves, lanes = np.divmod(draws, LEAF_ROWS)
            is_live = ((segment.live_masks[leaves] >> lanes) & 1) == 1
            positions = (segment.leaves["row_start"][leaves] + lanes)[is_live]
            vectors.append(segment.read_vectors(positions.astype(np.int64), cancellation))
            row_ids.append(segment.row_ids[positions])
        order = rng.permutation(sum(map(len, row_ids)))[:size]
        if len(order):
            samples.append(
                RowSample(np.concatenate(vectors)[order], np.concatenate(row_ids)[order])
            )
    return samples
