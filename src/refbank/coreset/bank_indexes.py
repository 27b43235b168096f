"""The search indexes of a bank under repair. Each batch of insertions starts a new epoch."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from refbank.coreset.sources import VectorSource, read_batches
from refbank.coreset.state import Assignments, find_positions
from refbank.search import ExactIndex, search_indexes
from refbank.vectors import VectorIds

SEGMENT_SIZE_RATIO = 4  # an added segment absorbs its successors until it is this much larger


@dataclass
class _Segment:
    """Some of the bank rows. The index is built and updated only when a search needs it."""

    member_ids: VectorIds  # ascending
    epoch: int  # of the latest insertion among the rows; 0 for rows of the initial bank
    index: ExactIndex | None = None
    removed_ids: list[VectorIds] = field(default_factory=list)  # rows that `index` still holds


class BankIndexes:
    def __init__(
        self, indexes: Sequence[ExactIndex], source: VectorSource, thread_count: int
    ) -> None:
        self._source, self._thread_count = source, thread_count
        self._segments = [_Segment(index.get_row_ids(), 0, index) for index in indexes]
        self.epoch = self.rescored_count = 0

    def get_row_ids(self) -> VectorIds:
        """Return the ascending IDs of the rows."""
        ids = [segment.member_ids for segment in self._segments]
        return np.sort(np.concatenate([np.empty(0, np.int64), *ids]))

    def insert_rows(self, vector_ids: VectorIds) -> None:
        self.epoch += 1
        while self._segments:
            last = self._segments[-1]
            if last.epoch == 0 or len(last.member_ids) > SEGMENT_SIZE_RATIO * len(vector_ids):
                break
            vector_ids = np.concatenate([self._segments.pop().member_ids, vector_ids])
        self._segments.append(_Segment(np.sort(vector_ids), self.epoch))

    def remove_rows(self, vector_ids: VectorIds) -> None:
        vector_ids = np.sort(vector_ids)
        for segment in self._segments:
            positions = find_positions(segment.member_ids, vector_ids)
            if len(positions := positions[positions >= 0]):
                segment.removed_ids.append(segment.member_ids[positions])
                segment.member_ids = np.delete(segment.member_ids, positions)

    def improve_assignments(
        self, assignments: Assignments, after_epoch: int, *, excludes_self: bool = False
    ) -> None:
        """Assign each of the ascending vectors to any nearer row of a later epoch, in place."""
        segments = [s for s in self._segments if s.epoch > after_epoch and len(s.member_ids)]
        for batch, vectors in read_batches(self._source, assignments.vector_ids):
            ids, covering_ids, bounds = assignments.select(batch)
            distances, nearest_ids = search_indexes(
                [self._prepare_index(segment, len(assignments.vector_ids)) for segment in segments],
                vectors,
                upper_bounds=bounds,
                excluded_row_ids=ids if excludes_self else None,
                thread_count=self._thread_count,
            )
            is_nearer = distances < bounds
            bounds[is_nearer], covering_ids[is_nearer] = (
                distances[is_nearer],
                nearest_ids[is_nearer],
            )
        self.rescored_count += len(assignments.vector_ids)

    def _prepare_index(self, segment: _Segment, query_count: int) -> ExactIndex:
        if segment.index is None:
            segment.index = ExactIndex.build(
                self._source.read_vectors(segment.member_ids),
                row_ids=segment.member_ids,
                thread_count=self._thread_count,
                # Later rounds rescore about as many vectors as the segment has rows.
                expected_query_count=query_count + len(segment.member_ids),
            )
        elif segment.removed_ids:
            no_vectors = np.empty((0, segment.index.dimension), np.float32)
            segment.index = segment.index.update(
                no_vectors, [], np.concatenate(segment.removed_ids), thread_count=self._thread_count
            )
        segment.removed_ids.clear()
        return segment.index
