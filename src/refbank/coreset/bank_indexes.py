"""The search indexes of a bank under repair. Each batch of insertions starts a new epoch."""

from __future__ import annotations

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.coreset.searches import IndexedRows, RowSet, Search, Searcher
from refbank.coreset.sources import VectorSource
from refbank.coreset.state import Assignments, find_positions
from refbank.search import ExactIndex
from refbank.vectors import VectorIds

SEGMENT_SIZE_RATIO = 4  # an added segment absorbs its successors until it is this much larger
# Absorbing costs a build, and a second search by each vector that has seen the absorbed rows. So a
# segment of this size stays as it is, unless there are many.
MIN_KEPT_ROW_COUNT, MAX_KEPT_SEGMENT_COUNT = 2**14, 8
MIN_SAVED_SEARCHES_PER_ROW = 4
MIN_LIVE_FRACTION = 0.25  # A search still scans the removed rows of an index.


@dataclass
class _Segment:
    """Some of the bank rows. The index is built and updated only when a search needs it."""

    member_ids: VectorIds  # ascending
    epoch: int  # of the latest insertion among the rows; 0 for rows of the initial bank
    row_set: RowSet | None = None
    is_given: bool = False  # by the caller, so it is never combined with others

    def get_row_set(self, query_count: int) -> RowSet:
        count = len(self.member_ids)
        if self.row_set is None or count < MIN_LIVE_FRACTION * len(self.row_set.rows.vector_ids):
            # Later rounds rescore about as many vectors as the segment has rows.
            rows = IndexedRows(self.member_ids, query_count + count)
            self.row_set = RowSet(rows, self.member_ids[:0])
        return self.row_set


class BankIndexes:
    def __init__(
        self,
        indexes: Sequence[ExactIndex],
        source: VectorSource,
        searcher: Searcher,
        max_row_count: float = np.inf,
    ) -> None:
        """No index of added rows has more than `max_row_count`."""
        self._source, self.searcher, self.max_row_count = source, searcher, max_row_count
        self.epoch = self.rescored_count = 0
        self.replace_indexes(indexes)

    def replace_indexes(self, indexes: Sequence[ExactIndex]) -> None:
        """`indexes` hold exactly the bank's rows, which all count as of the current epoch."""
        self._segments: list[_Segment] = []
        for index in indexes:
            ids = index.get_row_ids()
            row_set = RowSet(IndexedRows(ids, index=index), ids[:0])
            self._segments.append(_Segment(ids, self.epoch, row_set, is_given=True))

    def get_row_ids(self) -> VectorIds:
        """Return the ascending IDs of the rows."""
        ids = [segment.member_ids for segment in self._segments]
        return np.sort(np.concatenate([np.empty(0, np.int64), *ids]))

    def _list_added_sizes(self) -> list[int]:
        return [len(segment.member_ids) for segment in self._segments if not segment.is_given]

    def _may_absorb_last(self, added_count: int) -> bool:
        sizes = self._list_added_sizes()
        max_size = min(SEGMENT_SIZE_RATIO * added_count, self.max_row_count - added_count)
        if not sizes or sizes[-1] > max_size:
            return False
        return sizes[-1] < MIN_KEPT_ROW_COUNT or len(sizes) > MAX_KEPT_SEGMENT_COUNT

    def insert_rows(self, vector_ids: VectorIds, superset: IndexedRows | None = None) -> None:
        """The index of `superset`, which a search has built, serves for `vector_ids` too."""
        self.epoch += 1
        has_room = len(self._list_added_sizes()) <= 2 * MAX_KEPT_SEGMENT_COUNT
        if superset is not None and has_room and len(vector_ids) >= MIN_KEPT_ROW_COUNT:
            ids = np.sort(vector_ids)
            others = np.delete(superset.vector_ids, find_positions(superset.vector_ids, ids))
            self._segments.append(_Segment(ids, self.epoch, RowSet(superset, others)))
            return
        while self._may_absorb_last(len(vector_ids)):
            vector_ids = np.concatenate([self._segments.pop().member_ids, vector_ids])
        count = max(math.ceil(len(vector_ids) / self.max_row_count), 1)
        parts = np.array_split(np.sort(vector_ids), count)
        self._segments += [_Segment(ids, self.epoch) for ids in parts]

    def remove_rows(self, vector_ids: VectorIds) -> None:
        vector_ids = np.sort(vector_ids)
        for segment in self._segments:
            positions = find_positions(segment.member_ids, vector_ids)
            if len(positions := positions[positions >= 0]):
                if segment.row_set is not None:
                    rows, removed_ids = segment.row_set
                    removed_ids = np.append(removed_ids, segment.member_ids[positions])
                    segment.row_set = RowSet(rows, removed_ids)
                segment.member_ids = np.delete(segment.member_ids, positions)

    def _combine_added_segments(self, query_epochs: NDArray[np.int32]) -> None:
        """Each index costs a query about as much as a row costs a build, on each node that takes
        part. So many queries get one index of all added rows, which also frees the supersets."""
        added = [s for s in self._segments if not s.is_given and len(s.member_ids)]
        row_count = sum(len(segment.member_ids) for segment in added)
        saved_count = sum(np.count_nonzero(query_epochs < segment.epoch) for segment in added[:-1])
        if row_count < min(saved_count / MIN_SAVED_SEARCHES_PER_ROW, self.max_row_count):
            ids = np.sort(np.concatenate([segment.member_ids for segment in added]))
            initial = [segment for segment in self._segments if segment.is_given]
            self._segments = [*initial, _Segment(ids, added[-1].epoch)]

    def improve_assignments(
        self, assignments: Assignments, epochs: NDArray[np.int32], *, excludes_self: bool = False
    ) -> None:
        """Assign each of the ascending vectors to any nearer row after its epoch, in place."""
        ids, covering_ids, bounds = assignments
        self._combine_added_segments(epochs)
        segments = [segment for segment in self._segments if len(segment.member_ids)]
        firsts = np.searchsorted([segment.epoch for segment in segments], epochs, side="right")
        groups, searches = [], []
        for first in np.flatnonzero(np.bincount(firsts)[: len(segments)]).tolist():
            groups.append(group := np.flatnonzero(firsts == first))
            row_sets = tuple(segment.get_row_set(len(group)) for segment in segments[first:])
            searches.append(Search(row_sets, ids[group], bounds[group], excludes_self))
        for group, found in zip(
            groups, self.searcher.run_searches(searches, self._source), strict=True
        ):
            is_nearer = found.distances < bounds[group]
            bounds[group[is_nearer]] = found.distances[is_nearer]
            covering_ids[group[is_nearer]] = found.vector_ids[is_nearer]
        self.rescored_count += len(ids)
