"""Divides a draft's bulk searches and index builds into subtasks for the storage group.

Every node that takes part indexes all rows of a search, and takes a share of its queries.
journal/divided-merges.md compares this with a partition of the rows.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace
from weakref import WeakKeyDictionary

import msgspec
import numpy as np

from refbank.banks.bases import BaseWriter
from refbank.banks.segments import write_segment
from refbank.banks.subtasks import (
    ID_LIST_KIND,
    Group,
    IndexSubtask,
    NewBase,
    SearchSubtask,
    StoredRows,
    Subtask,
    VectorList,
)
from refbank.banks.vector_reader import VectorReader
from refbank.coreset.searches import IndexedRows, LocalSearcher, Neighbors, Search
from refbank.coreset.sources import VectorSource
from refbank.protocol.manifests import ShardLayout
from refbank.protocol.messages import PartType
from refbank.search import ExactIndex
from refbank.storage.blobs import BlobStore
from refbank.vectors import VectorIds

# A subtask's messages and fetches take about 10 ms, and a query 10 to 200 microseconds.
MIN_QUERIES_PER_THREAD, MAX_QUERIES_PER_THREAD = 2**10, 2**15
MIN_SUBTASK_COUNT = 4  # Searches with fewer are not divided.
MIN_BASE_VALUE_COUNT = 2**22  # of the largest shard; about 0.3 s of indexing
_MAX_QUERY_COUNT = 2**19  # bounds a request
_MAX_BASE_ROW_COUNT = 2**22  # likewise


def split_queries(
    counts: Sequence[int], node_count: int, thread_count: int
) -> list[tuple[int, slice]]:
    """Return ranges of the searches that have `counts` queries, each with its search's index.

    They get smaller towards the end, so that all nodes finish together.
    """
    min_size = MIN_QUERIES_PER_THREAD * thread_count
    max_size = min(MAX_QUERIES_PER_THREAD * thread_count, _MAX_QUERY_COUNT)
    ranges, remaining_count = [], sum(counts)
    for index, count in enumerate(counts):
        start = 0
        while start < count:
            size = min(max(remaining_count // (2 * node_count), min_size), max_size, count - start)
            ranges.append((index, slice(start, start + size)))
            start, remaining_count = start + size, remaining_count - size
    return ranges


def _list_vectors(reader: VectorReader, vector_ids: VectorIds) -> VectorList:
    return VectorList(vector_ids.astype("<i8").tobytes(), reader.list_leaves(vector_ids))


class DividedSearcher:
    """Implements `Searcher`. `indexes` are those of `shards`, which every node has stored."""

    def __init__(
        self,
        group: Group,
        blobs: BlobStore,
        part_type: PartType,
        reader: VectorReader,
        shards: Sequence[ShardLayout],
        indexes: Sequence[ExactIndex],
        thread_count: int,
        *,
        keeps_rows: bool,
    ) -> None:
        self._group, self._blobs, self._part_type, self._reader = group, blobs, part_type, reader
        self._shards, self._indexes = tuple(shards), indexes[: len(shards)]
        self._thread_count, self._new_blobs = thread_count, list[str]()
        self._local = LocalSearcher(thread_count, keeps_rows, group.node_count)
        self._stored_rows: WeakKeyDictionary[IndexedRows, StoredRows] = WeakKeyDictionary()

    def use_shards(self, shards: Sequence[ShardLayout], indexes: Sequence[ExactIndex]) -> None:
        """Replace the shards by new ones, which other nodes fetch before they search them."""
        self._shards, self._indexes = tuple(shards), list(indexes)
        self._new_blobs = [digest for shard in shards for digest in shard.list_blobs()]

    def run_searches(self, searches: Sequence[Search], source: VectorSource) -> list[Neighbors]:
        counts, node_count = [len(s.vector_ids) for s in searches], self._group.node_count
        min_count = MIN_SUBTASK_COUNT * MIN_QUERIES_PER_THREAD * self._thread_count
        if node_count == 1 or sum(counts) < min_count:
            return self._local.run_searches(searches, source)
        ranges = split_queries(counts, node_count, self._thread_count)
        ranges.sort(
            key=lambda item: item[1].start - item[1].stop
        )  # A search's ranges keep their order.
        templates = list(map(self._describe_search, searches))
        parts = [searches[index].select(queries) for index, queries in ranges]
        results: dict[int, Neighbors] = {}

        def run_locally(number: int) -> None:
            results[number] = self._local.run_search(parts[number], source)

        subtasks = [
            self._create_subtask(templates[index], part)
            for (index, _), part in zip(ranges, parts, strict=True)
        ]
        for number, body in self._group.run_subtasks(subtasks, run_locally).items():
            distances, nearest_ids = np.frombuffer(body, "<i8").reshape(2, -1)
            results[number] = Neighbors(distances.view("<f8"), nearest_ids)
        return [
            Neighbors.concatenate([results[n] for n, (i, _) in enumerate(ranges) if i == index])
            for index in range(len(searches))
        ]

    def _store_rows(self, rows: IndexedRows) -> int | StoredRows:
        if rows.index in self._indexes:
            return self._indexes.index(rows.index)
        if rows not in self._stored_rows:
            content = msgspec.msgpack.encode(_list_vectors(self._reader, rows.vector_ids))
            blob = write_segment(
                self._blobs, ID_LIST_KIND, vector_list=np.frombuffer(content, "u1")
            )
            self._stored_rows[rows] = StoredRows(blob, rows.query_count)
        return self._stored_rows[rows]

    def _describe_search(self, search: Search) -> SearchSubtask:
        """Return a subtask without queries."""
        removed_ids = {str(i): row_set.removed_ids for i, row_set in enumerate(search.row_sets)}
        return SearchSubtask(
            dimension=self._part_type.dimension,
            keeps_rows=self._local.keeps_rows,
            node_count=self._group.node_count,
            shards=self._shards,
            row_sets=[self._store_rows(row_set.rows) for row_set in search.row_sets],
            removed_ids=write_segment(self._blobs, ID_LIST_KIND, **removed_ids),
            retained_blobs=[],
            queries=VectorList(b"", []),
            bounds=b"",
            excludes_self=search.excludes_self,
        )

    def _create_subtask(self, template: SearchSubtask, part: Search) -> Subtask:
        body = msgspec.structs.replace(
            template,
            retained_blobs=[rows.blob for rows in self._stored_rows.values()],
            queries=_list_vectors(self._reader, part.vector_ids),
            bounds=part.bounds.astype("<f8").tobytes(),
        )
        blobs = [body.removed_ids, *(r.blob for r in body.row_sets if isinstance(r, StoredRows))]
        return Subtask([*blobs, *self._new_blobs], msgspec.msgpack.encode(body))


def write_divided_bases(
    group: Group,
    writer: BaseWriter,
    reader: VectorReader,
    shard_ids: Sequence[VectorIds],
    sample_ids: VectorIds,
) -> list[ShardLayout]:
    """Like `writer.write_bases`. Bases that other nodes build are stored here too."""
    row_count = max(map(len, shard_ids), default=0)
    is_large = writer.dimension * row_count >= MIN_BASE_VALUE_COUNT
    if is_large and group.node_count > 1:
        writer = replace(writer, report_base=lambda digest: group.report_progress(NewBase(digest)))
    if min(group.node_count, len(shard_ids)) <= 1 or not is_large:
        return writer.write_bases(shard_ids, sample_ids)
    size = min(-(-len(shard_ids) // group.node_count), max(_MAX_BASE_ROW_COUNT // row_count, 1))
    batches = [shard_ids[start : start + size] for start in range(0, len(shard_ids), size)]
    sample, layouts = _list_vectors(reader, sample_ids), dict[int, list[ShardLayout]]()

    def create_subtask(batch: Sequence[VectorIds]) -> Subtask:
        rows = [_list_vectors(reader, ids) for ids in batch]
        body = IndexSubtask(dimension=writer.dimension, shard_rows=rows, sample=sample)
        return Subtask([], msgspec.msgpack.encode(body))

    def run_locally(number: int) -> None:
        layouts[number] = writer.write_bases(batches[number], sample_ids)

    for number, body in group.run_subtasks(list(map(create_subtask, batches)), run_locally).items():
        layouts[number] = msgspec.msgpack.decode(body, type=list[ShardLayout])
    return [layout for number in range(len(batches)) for layout in layouts[number]]
