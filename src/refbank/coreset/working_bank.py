"""A bank under repair: its coverage state and the search indexes over its rows."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.coreset.sources import VectorSource, read_all_vectors, read_batches
from refbank.coreset.state import COVERED, MEMBER, RETRACTED, CoverageState
from refbank.errors import RefbankError
from refbank.search import ExactIndex, search_indexes
from refbank.vectors import Distances, VectorIds, Vectors

NEVER_SCORED = -1
SEGMENT_SIZE_RATIO = 4  # an added segment absorbs its successors until it is this much larger


@dataclass
class _Segment:
    """Some of the bank rows. The index is built and updated only when a search needs it."""

    member_ids: VectorIds  # ascending
    epoch: int  # of the latest insertion among the rows; 0 for rows of the initial bank
    index: ExactIndex | None
    removed_ids: VectorIds  # rows that `index` still holds


class WorkingBank:
    """Mutates `state`. Each batch of insertions starts a new epoch.

    A COVERED vector whose distance was exact at some epoch is rescored only against the segments
    of later epochs.
    """

    def __init__(
        self,
        state: CoverageState,
        first_new_id: int,
        indexes: Sequence[ExactIndex],
        source: VectorSource,
        thread_count: int,
    ) -> None:
        self.state, self.source, self.thread_count = state, source, thread_count
        self.rescored_count = 0
        self._epoch = 0
        self._scored_epochs = np.full(state.vector_count, NEVER_SCORED, np.int32)
        self._scored_epochs[first_new_id:] = 0
        self._segments = [
            _Segment(np.sort(index.get_row_ids()), 0, index, np.empty(0, np.int64))
            for index in indexes
        ]
        indexed_ids, member_ids = np.sort(self.get_member_ids()), state.get_member_ids()
        if not np.array_equal(indexed_ids, member_ids):
            raise RefbankError(
                f"bank_indexes hold {len(indexed_ids)} rows, which are not the "
                f"{len(member_ids)} members of the coverage state"
            )

    @property
    def member_count(self) -> int:
        return sum(len(segment.member_ids) for segment in self._segments)

    def get_member_ids(self) -> VectorIds:
        """Return the IDs of the bank rows, in no particular order."""
        return np.concatenate(
            [np.empty(0, np.int64), *(segment.member_ids for segment in self._segments)]
        )

    def find_stale(self, vector_ids: VectorIds) -> NDArray[np.bool_]:
        """Return which of the COVERED `vector_ids` may be nearer to the bank than recorded."""
        return self._scored_epochs[vector_ids] < self._epoch

    def find_members(self, vector_ids: VectorIds) -> NDArray[np.bool_]:
        """Return which of `vector_ids`, which may be out of range, are bank rows."""
        is_member: NDArray[np.bool_] = self.state.statuses.take(vector_ids, mode="clip") == MEMBER
        return is_member & (vector_ids >= 0) & (vector_ids < self.state.vector_count)

    def find_missing_covers(self, vector_ids: VectorIds | slice) -> NDArray[np.bool_]:
        """Return which of `vector_ids` record a covering row that has left the bank."""
        covering_ids = self.state.covering_ids[vector_ids]
        return ~self.find_members(covering_ids) & (covering_ids >= 0)

    def record_exact_distances(
        self, vector_ids: VectorIds, covering_ids: VectorIds, distances: Distances
    ) -> None:
        self.state.covering_ids[vector_ids] = covering_ids
        self.state.distances[vector_ids] = distances
        self._scored_epochs[vector_ids] = self._epoch

    def insert_members(
        self, vector_ids: VectorIds, covering_ids: VectorIds, distances: Distances
    ) -> None:
        """Insert vectors with their distances to the bank and to the vectors before them."""
        self._epoch += 1
        self.state.statuses[vector_ids] = MEMBER
        self.record_exact_distances(vector_ids, covering_ids, distances)
        while self._segments:
            last = self._segments[-1]
            if last.epoch == 0 or len(last.member_ids) > SEGMENT_SIZE_RATIO * len(vector_ids):
                break
            vector_ids = np.concatenate([self._segments.pop().member_ids, vector_ids])
        self._segments.append(
            _Segment(np.sort(vector_ids), self._epoch, None, np.empty(0, np.int64))
        )

    def insert_distinct(self, vector_ids: VectorIds) -> None:
        """Insert the first of each group of equal hashes among the ascending `vector_ids`.

        Their distances must be exact and positive. The others stay COVERED, so a hash collision
        only postpones an insertion.
        """
        batches = read_batches(self.source, vector_ids)
        hashes = np.concatenate([_hash_vectors(vectors) for _, vectors in batches])
        ids = vector_ids[np.sort(np.unique(hashes, return_index=True)[1])]
        self.insert_members(ids, self.state.covering_ids[ids], self.state.distances[ids])
        self._search_segments(ids, self._segments[-1:], excludes_self=True)

    def remove_vectors(self, vector_ids: VectorIds, status: int) -> None:
        """Give `vector_ids` a new `status`, and reset every distance that depended on them."""
        state = self.state
        state.statuses[vector_ids] = status
        state.covering_ids[vector_ids] = -1
        state.distances[vector_ids] = 0.0 if status == RETRACTED else np.inf
        self._scored_epochs[vector_ids] = NEVER_SCORED
        for segment in self._segments:
            is_removed = state.statuses[segment.member_ids] != MEMBER
            segment.removed_ids = np.append(segment.removed_ids, segment.member_ids[is_removed])
            segment.member_ids = segment.member_ids[~is_removed]
        orphans = np.flatnonzero(self.find_missing_covers(slice(None)))
        orphans = orphans[state.statuses[orphans] == COVERED]
        state.covering_ids[orphans], state.distances[orphans] = -1, np.inf
        self._scored_epochs[orphans] = NEVER_SCORED

    def rescore_covered(self, vector_ids: VectorIds) -> None:
        """Make the distances of the ascending COVERED `vector_ids` exact."""
        vector_ids = vector_ids[self.find_stale(vector_ids)]
        # Segments are ordered by epoch, so each vector needs a suffix of them.
        segment_epochs = [segment.epoch for segment in self._segments]
        starts = np.searchsorted(segment_epochs, self._scored_epochs[vector_ids], side="right")
        for start in np.unique(starts):
            self._search_segments(vector_ids[starts == start], self._segments[start:])
        self._scored_epochs[vector_ids] = self._epoch

    def rescore_members(self, vector_ids: VectorIds) -> None:
        """Record the nearest other member of each of the ascending member `vector_ids`."""
        self.state.covering_ids[vector_ids], self.state.distances[vector_ids] = -1, np.inf
        self._search_segments(vector_ids, self._segments, excludes_self=True)

    def _search_segments(
        self, vector_ids: VectorIds, segments: list[_Segment], *, excludes_self: bool = False
    ) -> None:
        for batch, vectors in read_batches(self.source, vector_ids):
            ids = vector_ids[batch]
            bounds = self.state.distances[ids]
            distances, nearest_ids = search_indexes(
                [self._prepare_index(segment) for segment in segments if len(segment.member_ids)],
                vectors,
                upper_bounds=bounds,
                excluded_row_ids=ids if excludes_self else None,
                thread_count=self.thread_count,
            )
            is_nearer = distances < bounds
            self.state.distances[ids[is_nearer]] = distances[is_nearer]
            self.state.covering_ids[ids[is_nearer]] = nearest_ids[is_nearer]
        self.rescored_count += len(vector_ids)

    def _prepare_index(self, segment: _Segment) -> ExactIndex:
        no_ids = np.empty(0, np.int64)
        if segment.index is None:
            segment.index = ExactIndex.build(
                read_all_vectors(self.source, segment.member_ids),
                row_ids=segment.member_ids,
                thread_count=self.thread_count,
            )
        elif len(segment.removed_ids):
            no_vectors = np.empty((0, segment.index.dimension), np.float32)
            segment.index = segment.index.update(no_vectors, no_ids, segment.removed_ids)
        segment.removed_ids = no_ids
        return segment.index


def _hash_vectors(vectors: Vectors) -> NDArray[np.uint64]:
    """Return equal hashes for rows at distance 0. Adding 0.0 turns -0.0 into 0.0."""
    weights = np.random.default_rng(0).integers(1 << 63, size=vectors.shape[1], dtype=np.uint64)
    hashes: NDArray[np.uint64] = np.einsum("ij,j->i", (vectors + 0.0).view(np.uint32), weights)
    return hashes
