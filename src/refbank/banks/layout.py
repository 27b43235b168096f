"""Turns a bank's next set of rows into shard layouts: deltas, a new base or a new router."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from refbank.banks.row_changes import subtract_ids
from refbank.banks.shards import LoadedShard, combine_deltas, write_base, write_delta
from refbank.coreset.state import find_positions
from refbank.protocol.manifests import Manifest, ShardLayout
from refbank.protocol.messages import PartType
from refbank.protocol.routing import Router
from refbank.search import ExactIndex
from refbank.search.training import train_partition
from refbank.storage.blobs import BlobStore
from refbank.vectors import VectorIds, Vectors

# Measured in journal/banks-compaction.md.
MAX_CHANGED_FRACTION = 0.25  # of a shard's base; above it, one shard per draft is indexed again
MAX_DELTA_COUNT = 32  # above it, a shard's deltas are combined into one
MAX_IMBALANCE = 1.5  # the largest shard's row count over the mean

_ASSIGNMENT_ROW_COUNT = 2**16
_SAMPLE_VALUE_COUNT = 2**27  # 524,288 rows of 256 dimensions


@dataclass(frozen=True)
class BankLayout:
    router: str
    router_row_count: int
    router_change_count: int
    shards: tuple[ShardLayout, ...]


def train_router(vectors: Vectors, shard_count: int, thread_count: int) -> Router:
    """Return a router that keeps each cluster that the search index finds in one shard.

    The fragments of a cut cluster are too small for an index to model, and every query scans them.
    """
    centers = None
    if shard_count > 1 and len(vectors):
        centers = train_partition(vectors, np.inf, thread_count)[0].centers[:, : vectors.shape[1]]
    return Router.train(vectors, shard_count, thread_count, centers)


class LayoutWriter:
    def __init__(
        self,
        blobs: BlobStore,
        part_type: PartType,
        read_vectors: Callable[[VectorIds], Vectors],
        thread_count: int,
    ) -> None:
        self._blobs, self._part_type = blobs, part_type
        self._read_vectors, self._thread_count = read_vectors, thread_count
        self.indexed_shards: list[LoadedShard] = []  # those that got a new base

    def _split_rows(self, router: Router, row_ids: VectorIds) -> list[VectorIds]:
        shards = np.empty(len(row_ids), np.int64)
        for start in range(0, len(row_ids), _ASSIGNMENT_ROW_COUNT):
            block = slice(start, start + _ASSIGNMENT_ROW_COUNT)
            shards[block] = router.assign_shards(
                self._read_vectors(row_ids[block]), self._thread_count
            )
        return [row_ids[shards == shard] for shard in range(router.shard_count)]

    def _index_shard(self, row_ids: VectorIds) -> ShardLayout:
        vectors = self._read_vectors(row_ids)
        index = ExactIndex.build(vectors, row_ids=row_ids, thread_count=self._thread_count)
        layout = write_base(self._blobs, index)
        self.indexed_shards.append(LoadedShard(layout, index))
        return layout

    def _append_delta(
        self, layout: ShardLayout, added_ids: VectorIds, removed_ids: VectorIds
    ) -> ShardLayout:
        if len(added_ids) + len(removed_ids) == 0:
            return layout
        if len(layout.deltas) >= MAX_DELTA_COUNT:
            count = layout.base_row_count
            base = ShardLayout(base=layout.base, row_count=count, base_row_count=count)
            layout = write_delta(self._blobs, base, *combine_deltas(self._blobs, layout.deltas))
        vectors = self._read_vectors(added_ids)
        return write_delta(self._blobs, layout, vectors, added_ids, removed_ids)

    def create_layout(self, row_ids: VectorIds) -> BankLayout:
        """Train a router on the rows and index every shard."""
        sample_size = _SAMPLE_VALUE_COUNT // max(self._part_type.dimension, 256)
        sample_ids = np.random.default_rng(0).permutation(row_ids)[:sample_size]
        router = train_router(
            self._read_vectors(np.sort(sample_ids)), self._part_type.shard_count, self._thread_count
        )
        shard_ids = self._split_rows(router, row_ids)
        shards = tuple(map(self._index_shard, shard_ids))
        return BankLayout(self._blobs.write(router.encode()), len(row_ids), 0, shards)

    def update_layout(
        self,
        base: Manifest,
        base_shard_ids: Sequence[VectorIds],
        row_ids: VectorIds,
        added_ids: VectorIds,
        removed_ids: VectorIds,
    ) -> BankLayout:
        """Return the layout of `row_ids`, given the rows of each shard of `base`, all ascending."""
        removed = [removed_ids[find_positions(ids, removed_ids) >= 0] for ids in base_shard_ids]
        change_count = base.router_change_count + len(added_ids) + len(removed_ids)
        if change_count > base.router_row_count:
            return self.create_layout(row_ids)
        added = self._split_rows(Router.decode(self._blobs.read(base.router)), added_ids)
        added_counts, removed_counts = (np.array([*map(len, ids)]) for ids in (added, removed))
        row_counts = [shard.row_count for shard in base.shards] + added_counts - removed_counts
        # The second condition bounds the cost when no router can balance the rows.
        if row_counts.max() > MAX_IMBALANCE * row_counts.mean() and change_count > len(row_ids) / 4:
            return self.create_layout(row_ids)

        changed_counts = [s.changed_row_count for s in base.shards] + added_counts + removed_counts
        fractions = changed_counts / [max(shard.base_row_count, 1) for shard in base.shards]
        # Shards age at the same rate. Indexing them in turn keeps each publication short.
        is_due = fractions > 4 * MAX_CHANGED_FRACTION
        is_due[fractions.argmax()] = fractions.max() > MAX_CHANGED_FRACTION
        shards = []
        for shard, layout in enumerate(base.shards):
            if is_due[shard]:
                kept_ids = subtract_ids(base_shard_ids[shard], removed[shard])
                shards.append(self._index_shard(np.sort(np.append(kept_ids, added[shard]))))
            else:
                shards.append(self._append_delta(layout, added[shard], removed[shard]))
        return BankLayout(base.router, base.router_row_count, change_count, tuple(shards))
