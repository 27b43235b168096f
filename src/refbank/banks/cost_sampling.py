"""Times the search for a few rows of an upload, in a sample of all rows that its merge compares."""

from __future__ import annotations

import math
import time
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from refbank.banks.costs import estimate_unpruned_pair_seconds
from refbank.banks.export import read_row_ids
from refbank.banks.store import PartTypeStore, open_blob_store
from refbank.banks.tasks import Leaf, create_leaf_table
from refbank.banks.vector_reader import VectorReader
from refbank.coreset.repair import hash_vectors
from refbank.protocol.manifests import Manifest
from refbank.search import ExactIndex, compile_kernels, prepare_indexes, search_indexes
from refbank.search.cpu.indexing.strata import compute_norms
from refbank.search.cpu.scaling import MAX_TINY_PATCH_NORM
from refbank.thread_pool import ThreadPool
from refbank.vectors import VectorIds, Vectors

_SAMPLE_VALUE_COUNT = 2**25  # 131,072 rows of 256 dimensions
_MAX_SAMPLE_ROW_COUNT = 2**17
_COARSE_DIVISOR = 4  # of the rows of a coarse sample, which is as much faster to index
_CACHED_PART_TYPE_COUNTS = {True: 8, False: 2}  # by whether coarse; about 45 and 180 MB each
_READER_COUNT = 16
_MAX_GROWTH = 2.0  # A sample that later uploads enlarge this much is drawn again.
# Of each search. Fewer queries share too little work to resemble a merge's batches.
_MIN_QUERY_COUNT, _ROWS_PER_QUERY = 512, 64
# Uploads with this many rows in total share one search, unless that turns out to be slow.
_POOL_ROW_COUNT, _MAX_POOL_UPLOAD_COUNT = 131_072, 64
_MIN_GROWING_SHARE = 1 / 2  # of a query's time, whatever the noise in the two samples' times
_MAX_POOL_SLOWDOWN = 2.0  # over a search that prunes nothing


@dataclass(frozen=True)
class _Sample:
    """The same fraction of the bank and of each upload."""

    key: tuple[Path, str | None]  # the part type's directory and the digest of its head
    fraction: float
    # They are searched apart, as in a merge: a neighbor among the uploads does not prune the bank.
    bank_index: ExactIndex
    upload_index: ExactIndex
    row_count: int  # of both, including the duplicates that `upload_index` omits
    id_ranges: dict[str, tuple[int, int]]  # by blob, in `upload_index`

    def count_rows(self, row_count: int) -> int:
        return math.ceil(self.fraction * row_count)

    def add_uploads(self, shuffled_rows: dict[str, Vectors]) -> _Sample:
        """A merge indexes one copy of a row, and so never refines a tie between all copies."""
        if not shuffled_rows:
            return self
        ranges, end = dict(self.id_ranges), self.row_count
        for blob, rows in shuffled_rows.items():
            ranges[blob] = end, (end := end + len(rows))
        rows = np.concatenate(list(shuffled_rows.values()))
        distinct = np.unique(hash_vectors(rows), return_index=True)[1]
        index = self.upload_index.update(rows[distinct], self.row_count + distinct, [])
        return replace(self, upload_index=index, row_count=end, id_ranges=ranges)

    def time_query(self, rows_by_blob: dict[str, Vectors]) -> float:
        """The leading rows of each blob are in the sample, and must not find themselves there."""
        shuffled_rows, parts = np.concatenate(list(rows_by_blob.values())), []
        for blob, rows in rows_by_blob.items():
            start, end = self.id_ranges[blob]
            parts.append(np.where((ids := start + np.arange(len(rows))) < end, ids, -1))
        own_ids = np.concatenate(parts)
        # The first search for a tiny row builds scaled indexes, which a merge amortizes.
        if compute_norms(shuffled_rows).min() < MAX_TINY_PATCH_NORM:
            prepare_indexes([self.bank_index])
            prepare_indexes([self.upload_index])
        started_at = time.thread_time()
        search_indexes([self.bank_index], shuffled_rows)
        search_indexes([self.upload_index], shuffled_rows, excluded_row_ids=own_ids)
        return (time.thread_time() - started_at) / len(shuffled_rows)


# By whether they are coarse and by directory, the least recently used first.
_cached_samples: dict[bool, dict[Path, _Sample]] = {True: {}, False: {}}


def _time_pair(samples: Sequence[_Sample], rows_by_blob: dict[str, Vectors]) -> float:
    """Extend the line through the query times in a coarse and any precise sample to all rows.

    A larger index prunes a larger share of its rows, so the line stays above the true time.
    """
    counts = [0, *(sample.row_count for sample in samples)]
    seconds = [0.0, *(sample.time_query(rows_by_blob) for sample in samples)]
    slope = max(
        (seconds[-1] - seconds[-2]) / max(counts[-1] - counts[-2], 1),
        _MIN_GROWING_SHARE * seconds[-1] / counts[-1],
    )
    mean, fraction = seconds[-1] / counts[-1], samples[-1].fraction
    return fraction * mean + (1 - fraction) * min(slope, mean)


def _read_shuffled_rows(directory: Path, dimension: int, upload: Leaf, count: int) -> Vectors:
    """Return the first `count` rows of an order that depends only on the upload."""
    reader = VectorReader(open_blob_store(directory), create_leaf_table([upload]), dimension)
    indices = np.random.default_rng(upload.digest_key).permutation(upload.row_count)[:count]
    return reader.read_vectors(upload.first_vector_id + indices)


def _read_scattered_rows(reader: VectorReader, vector_ids: VectorIds) -> Vectors:
    """Each row can cost a disk access, and uploads wait for the sample."""
    rows = np.empty((len(vector_ids), reader.dimension), np.float32)

    def read_part(indices: VectorIds) -> None:
        rows[indices] = reader.read_vectors(vector_ids[indices])

    with ThreadPool(_READER_COUNT, "refbank-sample") as threads:
        list(threads.map(read_part, np.array_split(np.argsort(vector_ids), _READER_COUNT)))
    return rows


def _sample_bank(
    directory: Path, dimension: int, head: Manifest | None, fraction: float
) -> _Sample:
    compile_kernels()  # outside the timed searches
    rows = no_rows = np.empty((0, dimension), np.float32)
    if head is not None:
        store = PartTypeStore(directory)
        store.extend_history(head)
        row_ids = np.random.default_rng(0).permutation(read_row_ids(store, head))
        reader = VectorReader(store.blobs, store.history.get_table(), dimension)
        rows = _read_scattered_rows(reader, row_ids[: math.ceil(fraction * len(row_ids))])
    key = (directory, head.digest if head else None)
    return _Sample(key, fraction, ExactIndex.build(rows), ExactIndex.build(no_rows), len(rows), {})


def _get_sample(
    directory: Path,
    dimension: int,
    head: Manifest | None,
    uploads: Sequence[Leaf],
    is_coarse: bool,
    unstored_row_count: int = 0,
) -> _Sample:
    """Return a sample that has all `uploads`, and keep it for the next call."""
    row_count = unstored_row_count + sum(upload.row_count for upload in uploads)
    row_count += head.row_count if head else 0
    sample_count = min(_SAMPLE_VALUE_COUNT // dimension, _MAX_SAMPLE_ROW_COUNT)
    fraction = min(sample_count / (_COARSE_DIVISOR if is_coarse else 1) / row_count, 1.0)
    sample = (cached := _cached_samples[is_coarse]).pop(directory, None)
    if (
        sample is None
        or sample.key != (directory, head.digest if head else None)
        or not fraction / _MAX_GROWTH <= sample.fraction <= fraction * _MAX_GROWTH
    ):
        sample = _sample_bank(directory, dimension, head, fraction)
    sample = sample.add_uploads(
        {
            u.blob: _read_shuffled_rows(directory, dimension, u, sample.count_rows(u.row_count))
            for u in uploads
            if u.blob not in sample.id_ranges
        }
    )
    cached[directory] = sample
    if len(cached) > _CACHED_PART_TYPE_COUNTS[is_coarse]:
        del cached[next(iter(cached))]
    return sample


def _get_samples(
    directory: Path,
    dimension: int,
    head: Manifest | None,
    uploads: Sequence[Leaf],
    is_coarse: bool,
    unstored_row_count: int = 0,
) -> list[_Sample]:
    """Return the coarse sample. Unless it suffices or has all rows, the precise one follows."""
    samples = [_get_sample(directory, dimension, head, uploads, True, unstored_row_count)]
    if is_coarse or samples[0].fraction == 1:
        _cached_samples[False].pop(directory, None)
        return samples
    return [*samples, _get_sample(directory, dimension, head, uploads, False, unstored_row_count)]


def _split_into_pools(uploads: Iterable[Leaf]) -> Iterator[list[Leaf]]:
    pool: list[Leaf] = []
    for upload in uploads:
        row_count = upload.row_count + sum(item.row_count for item in pool)
        if pool and (row_count > _POOL_ROW_COUNT or len(pool) == _MAX_POOL_UPLOAD_COUNT):
            yield pool
            pool = []
        pool.append(upload)
    if pool:
        yield pool


def measure_stored_uploads(
    directory: Path,
    dimension: int,
    head: Manifest | None,
    uploads: Sequence[Leaf],
    blob_groups: Sequence[Sequence[str]],
    *,
    is_coarse: bool = False,
) -> list[float]:
    """Return, for each blob of `blob_groups`, the CPU time of one row against one other row.

    `uploads` are all that await a merge into `head`, and include those blobs. Those of one group
    may get their mean. The result overestimates data that can be pruned, and more so with
    `is_coarse`.
    """
    samples = _get_samples(directory, dimension, head, uploads, is_coarse)
    by_blob = {upload.blob: upload for upload in uploads}

    def measure_pool(pool: list[Leaf]) -> list[float]:
        share = max(_MIN_QUERY_COUNT / sum(u.row_count for u in pool), 1 / _ROWS_PER_QUERY)
        rows_by_blob = {
            u.blob: _read_shuffled_rows(directory, dimension, u, math.ceil(share * u.row_count))
            for u in pool
        }
        seconds = _time_pair(samples, rows_by_blob)
        if len(pool) == 1 or seconds <= _MAX_POOL_SLOWDOWN * estimate_unpruned_pair_seconds(
            dimension
        ):
            return [seconds] * len(pool)
        return [measure_pool([upload])[0] for upload in pool]

    pools = (p for group in blob_groups for p in _split_into_pools(by_blob[b] for b in group))
    return [seconds for pool in pools for seconds in measure_pool(pool)]


def measure_new_upload(
    directory: Path,
    dimension: int,
    head: Manifest | None,
    uploads: Sequence[Leaf],
    shuffled_rows: Vectors,
    row_count: int,
    *,
    is_coarse: bool = False,
) -> list[float]:
    """Like `measure_stored_uploads`, for some of the `row_count` rows of one more upload."""
    samples = [
        sample.add_uploads({"new": shuffled_rows[: sample.count_rows(row_count)]})
        for sample in _get_samples(directory, dimension, head, uploads, is_coarse, row_count)
    ]
    return [_time_pair(samples, {"new": shuffled_rows[:_MIN_QUERY_COUNT]})]
