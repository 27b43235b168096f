"""Times the search for a few rows of an upload, in a sample of all rows that its merge compares."""

from __future__ import annotations

import math
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from refbank.banks.export import read_row_ids
from refbank.banks.store import PartTypeStore, open_blob_store
from refbank.banks.tasks import Leaf, create_leaf_table
from refbank.banks.vector_reader import VectorReader
from refbank.coreset.repair import hash_vectors
from refbank.protocol.manifests import Manifest
from refbank.search import ExactIndex, compile_kernels, search_indexes
from refbank.vectors import VectorIds, Vectors

_INDEX_VALUE_COUNT = 2**25  # 131,072 rows of 256 dimensions
_MAX_INDEX_ROW_COUNT = 2**17
_QUERY_COUNT = 512  # of each upload; fewer share too little work to resemble a merge's batches
_MAX_UNINDEXED_FRACTION = 1 / 8  # of the sampled rows; with more new rows, the sample is redrawn


@dataclass(frozen=True)
class _Sample:
    key: tuple[Path, str | None]  # the part type's directory and the digest of its head
    # They are searched apart, as in a merge: a neighbor among the uploads does not prune the bank.
    bank_index: ExactIndex
    upload_index: ExactIndex
    row_count: int  # of both, including the duplicates that `upload_index` omits
    population_count: int
    first_ids: dict[str, int]  # by blob: `upload_index`'s ID of the first row of each upload in it


_cached_samples: list[_Sample] = []  # at most one


def _open_uploads(
    directory: Path, dimension: int, uploads: Sequence[Leaf]
) -> tuple[VectorReader, list[int]]:
    """Return a reader of the concatenated `uploads`, and each one's first ID, with the end."""
    first_ids = np.cumsum([0, *(upload.row_count for upload in uploads)])
    table = create_leaf_table(uploads)
    table["first_vector_id"] = first_ids[:-1]
    return VectorReader(open_blob_store(directory), table, dimension), first_ids.tolist()


def _index_distinct_rows(rows: Vectors, row_ids: VectorIds) -> ExactIndex:
    """A merge indexes one copy of a row, and so never refines a tie between all copies."""
    distinct = np.unique(hash_vectors(rows), return_index=True)[1]
    return ExactIndex.build(rows[distinct], row_ids=row_ids[distinct])


def _draw_sample(
    directory: Path, dimension: int, head: Manifest | None, uploads: Sequence[Leaf]
) -> _Sample:
    reader, first_ids = _open_uploads(directory, dimension, uploads)
    population_count = first_ids[-1] + (head.row_count if head else 0)
    count = min(population_count, _INDEX_VALUE_COUNT // dimension, _MAX_INDEX_ROW_COUNT)
    ids = np.sort(np.random.default_rng(0).choice(population_count, count, replace=False))
    upload_ids, positions = ids[ids < first_ids[-1]], ids[ids >= first_ids[-1]] - first_ids[-1]
    upload_index = _index_distinct_rows(reader.read_vectors(upload_ids), upload_ids)
    bank_rows = np.empty((0, dimension), np.float32)
    if head is not None:
        store = PartTypeStore(directory)
        store.extend_history(head)
        bank_reader = VectorReader(store.blobs, store.history.get_table(), dimension)
        bank_rows = bank_reader.read_vectors(read_row_ids(store, head)[positions])
    compile_kernels()  # outside the timed searches
    blobs = [upload.blob for upload in uploads]
    key = (directory, head.digest if head else None)
    first_ids_by_blob = dict(zip(blobs, first_ids, strict=False))
    return _Sample(
        key, ExactIndex.build(bank_rows), upload_index, count, population_count, first_ids_by_blob
    )


def _get_sample(
    directory: Path, dimension: int, head: Manifest | None, uploads: Sequence[Leaf]
) -> _Sample:
    for sample in _cached_samples:
        unindexed_count = sum(u.row_count for u in uploads if u.blob not in sample.first_ids)
        is_same_bank = sample.key == (directory, head.digest if head else None)
        if is_same_bank and unindexed_count <= _MAX_UNINDEXED_FRACTION * sample.population_count:
            return sample
    _cached_samples[:] = [_draw_sample(directory, dimension, head, uploads)]
    return _cached_samples[0]


def _time_query(
    sample: _Sample, queries: Vectors, own_ids: VectorIds | None, *new_indexes: ExactIndex
) -> float:
    """`own_ids` are the queries' row IDs: a row that found itself would prune all others."""
    started_at = time.thread_time()
    search_indexes([sample.bank_index], queries)
    search_indexes([sample.upload_index, *new_indexes], queries, excluded_row_ids=own_ids)
    return (time.thread_time() - started_at) / len(queries)


def measure_stored_uploads(
    directory: Path,
    dimension: int,
    head: Manifest | None,
    uploads: Sequence[Leaf],
    measured_blobs: Sequence[str],
) -> list[float]:
    """Return, for each of `measured_blobs`, the CPU time of one row against one other row.

    `uploads` are all that await a merge into `head`, and include `measured_blobs`. A larger index
    prunes a larger share of its rows, so the result overestimates data that can be pruned.
    """
    sample, pair_seconds = _get_sample(directory, dimension, head, uploads), []
    uploads_by_blob = {upload.blob: upload for upload in uploads}
    for blob in measured_blobs:
        upload = uploads_by_blob[blob]
        rows = np.random.default_rng().permutation(upload.row_count)[:_QUERY_COUNT]
        queries = _open_uploads(directory, dimension, [upload])[0].read_vectors(rows)
        own_ids = rows + sample.first_ids[blob] if blob in sample.first_ids else None
        pair_seconds.append(_time_query(sample, queries, own_ids) / sample.row_count)
    return pair_seconds


def measure_new_upload(
    directory: Path,
    dimension: int,
    head: Manifest | None,
    uploads: Sequence[Leaf],
    shuffled_rows: Vectors,
    row_count: int,
) -> list[float]:
    """Like `measure_stored_uploads`, for some of the `row_count` rows of one more upload."""
    sample = _get_sample(directory, dimension, head, uploads)
    sampled_fraction = (sample.row_count + 1) / (sample.population_count + 1)
    rows = shuffled_rows[: math.ceil(sampled_fraction * row_count)]
    ids = sample.population_count + np.arange(len(shuffled_rows))
    index = _index_distinct_rows(rows, ids[: len(rows)])
    seconds = _time_query(sample, shuffled_rows[:_QUERY_COUNT], ids[:_QUERY_COUNT], index)
    return [seconds / (sample.row_count + len(rows))]
