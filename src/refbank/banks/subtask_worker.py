"""Runs a subtask of another node's draft, in a worker process. It only adds blobs."""

from __future__ import annotations

import functools
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from refbank.banks.bases import BaseWriter
from refbank.banks.segments import read_segment
from refbank.banks.shard_cache import load_indexes, retain_shards
from refbank.banks.store import open_blob_store
from refbank.banks.subtasks import (
    ID_LIST_KIND,
    IndexSubtask,
    SearchSubtask,
    StoredRows,
    SubtaskResult,
    VectorList,
)
from refbank.banks.tasks import create_leaf_table
from refbank.banks.vector_reader import VectorReader
from refbank.coreset.searches import IndexedRows, LocalSearcher, RowSet, Search
from refbank.protocol.manifests import ShardLayout
from refbank.storage.blobs import BlobStore
from refbank.vectors import VectorIds

# The indexes that later subtasks of the same draft use again, by ID list or by shard.
_cached_rows: dict[str | ShardLayout, IndexedRows] = {}
_get_searcher = functools.lru_cache(maxsize=1)(LocalSearcher)
_open_blob_store = functools.lru_cache(maxsize=1)(open_blob_store)


def drop_temporary_indexes() -> None:
    _cached_rows.clear()


def _open_vectors(
    blobs: BlobStore, lists: Sequence[VectorList], dimension: int, thread_count: int
) -> tuple[VectorReader, list[VectorIds]]:
    leaves = sorted(
        {leaf for item in lists for leaf in item.leaves}, key=lambda x: x.first_vector_id
    )
    reader = VectorReader(blobs, create_leaf_table(leaves), dimension, thread_count)
    return reader, [np.frombuffer(item.vector_ids, "<i8").copy() for item in lists]


def _open_rows(
    blobs: BlobStore, subtask: SearchSubtask, rows: int | StoredRows, thread_count: int
) -> IndexedRows:
    if isinstance(rows, int):
        if (layout := subtask.shards[rows]) not in _cached_rows:
            index = load_indexes(blobs, subtask.shards, subtask.dimension, thread_count)[rows]
            _cached_rows[layout] = IndexedRows(np.empty(0, np.int64), index=index)
        return _cached_rows[layout]
    if rows.blob not in _cached_rows:
        content = read_segment(blobs, rows.blob, ID_LIST_KIND)["vector_list"].data
        vector_list = msgspec.msgpack.decode(content, type=VectorList)
        reader, [ids] = _open_vectors(blobs, [vector_list], subtask.dimension, thread_count)
        index = IndexedRows(ids, rows.query_count).build_index(
            reader, thread_count, subtask.keeps_rows, subtask.node_count
        )
        _cached_rows[rows.blob] = IndexedRows(ids, index=index)
    return _cached_rows[rows.blob]


def _run_search(blobs: BlobStore, subtask: SearchSubtask, thread_count: int) -> bytes:
    for key in _cached_rows.keys() - {*subtask.retained_blobs, *subtask.shards}:
        del _cached_rows[key]
    retain_shards(subtask.shards)
    removed_ids = read_segment(blobs, subtask.removed_ids, ID_LIST_KIND)
    row_sets = tuple(
        RowSet(_open_rows(blobs, subtask, rows, thread_count), removed_ids[str(index)])
        for index, rows in enumerate(subtask.row_sets)
    )
    reader, [ids] = _open_vectors(blobs, [subtask.queries], subtask.dimension, thread_count)
    search = Search(row_sets, ids, np.frombuffer(subtask.bounds, "<f8"), subtask.excludes_self)
    distances, nearest_ids = _get_searcher(thread_count).run_search(search, reader)
    return distances.astype("<f8").tobytes() + nearest_ids.astype("<i8").tobytes()


def _write_bases(blobs: BlobStore, subtask: IndexSubtask, thread_count: int) -> list[ShardLayout]:
    drop_temporary_indexes()
    retain_shards([])
    lists = [subtask.sample, *subtask.shard_rows]
    reader, (sample_ids, *shard_ids) = _open_vectors(blobs, lists, subtask.dimension, thread_count)
    writer = BaseWriter(blobs, subtask.dimension, reader.read_vectors, thread_count)
    return writer.write_bases(shard_ids, sample_ids)


def run_subtask(directory: Path, body: bytes, thread_count: int) -> SubtaskResult:
    blobs = _open_blob_store(directory)
    subtask = msgspec.msgpack.decode(body, type=SearchSubtask | IndexSubtask)
    if isinstance(subtask, SearchSubtask):
        return SubtaskResult.create(body, _run_search(blobs, subtask, thread_count))
    layouts = _write_bases(blobs, subtask, thread_count)
    return SubtaskResult.create(body, msgspec.msgpack.encode(layouts), [x.base for x in layouts])
