"""Builds, stores and checks the bases of shards."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from refbank.banks.disk_space import check_spare_space
from refbank.banks.shards import LoadedShard, build_base, find_corrupt_rows, load_shard, write_base
from refbank.compute.threads import map_in_threads
from refbank.errors import RefbankError
from refbank.protocol.manifests import ShardLayout
from refbank.storage.blobs import BlobStore
from refbank.thread_pool import ThreadPool
from refbank.vectors import VectorIds, Vectors

_CHECKED_VALUE_COUNT = 2**22  # of one batch
# Much of a build is serial, so several run at once. Each takes 2.3 times its rows in memory.
_MAX_CONCURRENT_VALUE_COUNT = 5 * 2**26


@dataclass(frozen=True)
class BaseWriter:
    blobs: BlobStore
    dimension: int
    read_vectors: Callable[[VectorIds], Vectors]
    thread_count: int
    receive_shard: Callable[[LoadedShard], None] | None = None  # gets each base, loaded
    keeps_disk_reserve: bool = False  # A base that does not fit the spare space raises an OSError.
    report_base: Callable[[str], None] | None = None  # gets each digest, before the base's check

    def write_bases(
        self, shard_ids: Sequence[VectorIds], sample_ids: VectorIds
    ) -> list[ShardLayout]:
        """Index each of the ascending `shard_ids`, for queries like the rows `sample_ids`."""
        value_count = self.dimension * max(map(len, shard_ids), default=0)
        limit = 1 if self.keeps_disk_reserve else _MAX_CONCURRENT_VALUE_COUNT // (value_count + 1)
        count = max(min(limit, len(shard_ids), self.thread_count), 1)
        thread_count = self.thread_count // count
        if count == 1:
            return [self._write_base(ids, sample_ids, thread_count) for ids in shard_ids]
        with ThreadPool(count, "refbank-bases") as threads:
            return list(
                threads.map(lambda i: self._write_base(i, sample_ids, thread_count), shard_ids)
            )

    def _write_base(
        self, row_ids: VectorIds, sample_ids: VectorIds, thread_count: int
    ) -> ShardLayout:
        index = build_base(self.read_vectors, row_ids, sample_ids, thread_count)
        if self.keeps_disk_reserve:
            byte_count = sum(array.nbytes for array in index.get_arrays().values())
            check_spare_space(self.blobs.directory, byte_count)
        layout = write_base(self.blobs, index, sample_ids)
        del index  # so that it is not in memory beside its stored copy
        if self.report_base is not None:
            self.report_base(layout.base)
        shard = load_shard(self.blobs, layout)
        self._check_base(shard, row_ids, thread_count)
        if self.receive_shard is not None:
            self.receive_shard(shard)
        return layout

    def _check_base(self, shard: LoadedShard, row_ids: VectorIds, thread_count: int) -> None:
        """A digest cannot expose values that were corrupted before it was computed."""

        def is_corrupt(ids: VectorIds) -> bool:
            return bool(find_corrupt_rows(shard.index, ids, self.read_vectors(ids), 1).any())

        size = _CHECKED_VALUE_COUNT // self.dimension
        batches = [row_ids[start : start + size] for start in range(0, len(row_ids), size)]
        if not np.array_equal(shard.index.get_row_ids(), row_ids) or any(
            map_in_threads(is_corrupt, batches, thread_count)
        ):
            raise RefbankError(
                f"the new index with base={shard.layout.base} does not find all of its "
                f"{len(row_ids)} rows; test this node's memory"
            )
