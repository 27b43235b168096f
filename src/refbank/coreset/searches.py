"""The bulk searches of a repair, described by vector IDs so that any process can run them.

A result is the exact nearest row, so it depends neither on the index nor on who built that.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol
from weakref import WeakKeyDictionary

import numpy as np

from refbank.compute.threads import map_in_threads
from refbank.coreset.sources import VectorSource
from refbank.coreset.state import find_positions
from refbank.search import Cancellation, ExactIndex, search_indexes
from refbank.search.cpu.indexing.clustering import MIN_PLANE_QUERIES
from refbank.vectors import Distances, VectorIds, Vectors

# Of the queries that one thread reads and searches at once. A search sorts them by position, so
# a larger batch shares more reads of the index. The allocator maps a much larger one anew.
MAX_BATCH_BYTES = 2**24
_MIN_BATCH_ROW_COUNT = 1024
# The cost of `update` follows the removed rows, but from a half on it trains the index again.
_MAX_UPDATED_SHARE = 0.25
_TYPICAL_DIMENSION = 256
_TRAINED_ROWS_PER_CORE = 150_000  # See journal/time-in-a-merge.md.
_BATCHES_PER_THREAD = 3  # The batches' durations differ.


@dataclass(frozen=True, eq=False)
class IndexedRows:
    """The rows that one index is built from. A searcher keeps the index as long as this exists."""

    vector_ids: VectorIds  # ascending
    query_count: float = np.inf  # expected; it selects how much the build trains
    index: ExactIndex | None = None  # if it exists already

    def build_index(
        self, source: VectorSource, thread_count: int, keeps_rows: bool, node_count: int
    ) -> ExactIndex:
        """Unless it `keeps_rows`, the index reads those that a search needs from `source`.

        The queries are divided over `node_count` nodes, each of which builds it.
        """
        vectors = source.read_vectors(self.vector_ids)
        # The training that many queries pay for grows faster with the dimension than a query.
        scaled_count = self.query_count * _TYPICAL_DIMENSION / vectors.shape[1]
        # It is serial, and its gain for a query follows the rows.
        scaled_count *= min(len(vectors) / (_TRAINED_ROWS_PER_CORE * node_count * thread_count), 1)
        index = ExactIndex.build(
            vectors,
            row_ids=self.vector_ids,
            thread_count=thread_count,
            expected_query_count=min(self.query_count, max(scaled_count, MIN_PLANE_QUERIES)),
        )
        if keeps_rows:
            return index
        return index.attach_source(_IndexSource(source)).change_residency("codes")


class _IndexSource(NamedTuple):
    source: VectorSource

    def read_rows(self, row_ids: VectorIds, _: Cancellation, /) -> Vectors:
        return self.source.read_vectors(row_ids)


class RowSet(NamedTuple):
    rows: IndexedRows
    removed_ids: VectorIds  # A later search of the same `rows` usually only appends to these.


class Search(NamedTuple):
    """For each of `vector_ids`, the nearest row of `row_sets` at a distance up to its bound."""

    row_sets: tuple[RowSet, ...]
    vector_ids: VectorIds  # ascending
    bounds: Distances
    excludes_self: bool = False

    def select(self, queries: slice) -> Search:
        return self._replace(vector_ids=self.vector_ids[queries], bounds=self.bounds[queries])


class Neighbors(NamedTuple):
    """(inf, -1) where no row is within the bound."""

    distances: Distances
    vector_ids: VectorIds

    @classmethod
    def concatenate(cls, parts: Sequence[Neighbors]) -> Neighbors:
        return cls(
            *map(np.concatenate, zip((np.empty(0), np.empty(0, np.int64)), *parts, strict=True))
        )


class Searcher(Protocol):
    def run_searches(self, searches: Sequence[Search], source: VectorSource) -> list[Neighbors]: ...


class _CachedIndex(NamedTuple):
    complete: ExactIndex
    removed_ids: VectorIds
    remaining: ExactIndex


class LocalSearcher:
    def __init__(self, thread_count: int, keeps_rows: bool = True, node_count: int = 1) -> None:
        self._thread_count, self.keeps_rows, self._node_count = thread_count, keeps_rows, node_count
        self._indexes: WeakKeyDictionary[IndexedRows, _CachedIndex] = WeakKeyDictionary()

    def _prepare_index(self, row_set: RowSet, source: VectorSource) -> ExactIndex:
        rows, removed_ids = row_set
        if (cached := self._indexes.get(rows)) is None:
            index = rows.index or rows.build_index(
                source, self._thread_count, self.keeps_rows, self._node_count
            )
            cached = _CachedIndex(index, removed_ids[:0], index)
        index, count = cached.remaining, len(cached.removed_ids)
        if not np.array_equal(removed_ids[:count], cached.removed_ids):
            index, count = cached.complete, 0
        if count < len(removed_ids) > _MAX_UPDATED_SHARE * cached.complete.row_count:
            excluded_ids = np.sort(removed_ids)
            index = index.exclude_rows(lambda ids: find_positions(excluded_ids, ids) >= 0)
        elif count < len(removed_ids):
            no_vectors = np.empty((0, index.dimension), np.float32)
            index = index.update(
                no_vectors, [], removed_ids[count:], thread_count=self._thread_count
            )
        self._indexes[rows] = _CachedIndex(cached.complete, removed_ids, index)
        return index

    def run_searches(self, searches: Sequence[Search], source: VectorSource) -> list[Neighbors]:
        return [self.run_search(search, source) for search in searches]

    def run_search(self, search: Search, source: VectorSource) -> Neighbors:
        indexes = [self._prepare_index(row_set, source) for row_set in search.row_sets]
        count, thread_count = len(search.vector_ids), self._thread_count
        if not (indexes and count):
            return Neighbors(np.full(count, np.inf), np.full(count, -1))

        def search_batch(batch: Search, thread_count: int = 1) -> Neighbors:
            return Neighbors._make(
                search_indexes(
                    indexes,
                    source.read_vectors(batch.vector_ids),
                    upper_bounds=batch.bounds,
                    excluded_row_ids=batch.vector_ids if batch.excludes_self else None,
                    thread_count=thread_count,
                )
            )

        max_size = MAX_BATCH_BYTES // (4 * indexes[0].dimension)
        size = max_size if thread_count == 1 else -(-count // (_BATCHES_PER_THREAD * thread_count))
        if size < _MIN_BATCH_ROW_COUNT and count <= max_size:
            return search_batch(search, thread_count)
        # Each thread also reads and sorts its batch, which would otherwise be serial.
        size = min(size, max_size)
        batches = [search.select(slice(start, start + size)) for start in range(0, count, size)]
        return Neighbors.concatenate(map_in_threads(search_batch, batches, thread_count))
