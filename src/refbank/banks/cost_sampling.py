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
from refbank.protocol.manifests import Manifest
from refbank.search import ExactIndex, compile_kernels, search_indexes
from refbank.vectors import VectorIds, Vectors

_INDEX_VALUE_COUNT = 2**24  # 65,536 rows of 256 dimensions
_MAX_INDEX_ROW_COUNT = 2**17
_QUERY_COUNT = 512  # of each upload; fewer share too little work to resemble a merge's batches
_MAX_UNINDEXED_FRACTION = 1 / 8  # of the sampled rows; with more new rows, the sample is redrawn


@dataclass(frozen=True)
class _Sample:
    key: tuple[Path, str | None]  # the part type's directory and the digest of its head
    index: ExactIndex
    population_count: int
    first_ids: dict[str, int]  # by blob: the index's ID of the first row of each upload in it


_cached_samples: list[_Sample] = []  # at most one


def _open_uploads(
    directory: Path, dimension: int, uploads: Sequence[Leaf]
) -> tuple[VectorReader, list[int]]:
    """Return a reader of the concatenated `uploads`, and each one's first ID, with the end."""
    first_ids = np.cumsum([0, *(upload.row_count for upload in uploads)])
    table = create_leaf_table(uploads)
    table["first_vector_id"] = first_ids[:-1]
    return VectorReader(open_blob_store(directory), table, dimension), first_ids.tolist()


def _draw_sample(
    directory: Path, dimension: int, head: Manifest | None, uploads: Sequence[Leaf]
) -> _Sample:
    reader, first_ids = _open_uploads(directory, dimension, uploads)
    population_count = first_ids[-1] + (head.row_count if head else 0)
    count = min(population_count, _INDEX_VALUE_COUNT // dimension, _MAX_INDEX_ROW_COUNT)
    ids = np.sort(np.random.default_rng(0).choice(population_count, count, replace=False))
    vectors = reader.read_vectors(ids[ids < first_ids[-1]])
    if head is not None:
        store = PartTypeStore(directory)
        store.extend_history(head)
        bank_ids = read_row_ids(store, head)[ids[len(vectors) :] - first_ids[-1]]
        bank_reader = VectorReader(store.blobs, store.history.get_table(), dimension)
        vectors = np.concatenate([vectors, bank_reader.read_vectors(bank_ids)])
    compile_kernels()  # outside the timed searches
    index = ExactIndex.build(vectors, row_ids=ids)
    blobs = [upload.blob for upload in uploads]
    key = (directory, head.digest if head else None)
    return _Sample(key, index, population_count, dict(zip(blobs, first_ids, strict=False)))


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


def _time_pairs(indexes: Sequence[ExactIndex], queries: Vectors, own_ids: VectorIds | None) -> float:
    """`own_ids` are the queries' row IDs: a row that found itself would prune all others."""
    started_at = time.thread_time()
    search_indexes(indexes, queries, excluded_row_ids=own_ids)
    pair_count = len(queries) * sum(index.row_count for index in indexes)
    return (time.thread_time() - started_at) / pair_count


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
        pair_seconds.append(_time_pairs([sample.index], queries, own_ids))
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
    sampled_fraction = (sample.index.row_count + 1) / (sample.population_count + 1)
    rows = shuffled_rows[: math.ceil(sampled_fraction * row_count)]
    ids = sample.population_count + np.arange(len(shuffled_rows))
    indexes = [sample.index, ExactIndex.build(rows, row_ids=ids[: len(rows)])]
    return [_time_pairs(indexes, shuffled_rows[:_QUERY_COUNT], ids[:_QUERY_COUNT])]
