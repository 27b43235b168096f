"""Turns a bank's next set of rows into shard layouts: deltas, a new base or a new router."""

from __future__ import annotations

import functools
import math
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np

from refbank.banks.bases import BaseWriter
from refbank.banks.compaction import (
    MAX_DELTA_FRACTION,
    BankLayout,
    Compaction,
    needs_new_base,
    needs_new_router,
)
from refbank.banks.export import read_row_ids, read_vectors
from refbank.banks.row_changes import subtract_ids
from refbank.banks.shards import (
    combine_deltas,
    read_shard_ids,
    write_delta,
)
from refbank.banks.store import PartTypeStore
from refbank.compute.threads import map_in_threads
from refbank.coreset.state import find_positions
from refbank.failpoints import trigger_failpoint
from refbank.protocol.manifests import Manifest, ShardLayout
from refbank.protocol.messages import PartType
from refbank.protocol.routing import Router
from refbank.search import ExactIndex
from refbank.search.cpu.indexing.components import COMPONENT_SAMPLE_ROWS
from refbank.search.cpu.indexing.strata import select_largest_stratum
from refbank.search.cpu.indexing.training import train_partition
from refbank.storage.blobs import BlobStore
from refbank.vectors import VectorIds, Vectors

MAX_DELTA_COUNT = 32  # above it, a shard's deltas are combined into one

_ASSIGNMENT_ROW_COUNT = 2**13
_SAMPLE_VALUE_COUNT = 2**27  # 524,288 rows of 256 dimensions


def train_router(
    vectors: Vectors, shard_count: int, thread_count: int, sampled_share: float = 1.0
) -> Router:
    """Return a router that keeps each cluster that the search index finds in one shard.

    The fragments of a cut cluster are too small for an index to model, and every query scans them.
    `vectors` are a random `sampled_share` of the bank.
    """
    centers = None
    if shard_count > 1 and len(vectors):
        rows = select_largest_stratum(vectors)
        centers = train_partition(rows, np.inf, thread_count, None, sampled_share)[0].get_sites()
    return Router.train(vectors, shard_count, thread_count, centers)


class LayoutWriter:
    def __init__(
        self,
        blobs: BlobStore,
        part_type: PartType,
        read_vectors: Callable[[VectorIds], Vectors],
        thread_count: int,
        write_bases: Callable[[Sequence[VectorIds], VectorIds], list[ShardLayout]] | None = None,
        *,
        may_compact: bool = True,
        keeps_disk_reserve: bool = False,
        max_combined_bytes: float = math.inf,
    ) -> None:
        """`write_bases` replaces that of a `BaseWriter` with `keeps_disk_reserve`.

        Without `may_compact`, changes of any size are written as deltas. Of all shards together,
        at most `max_combined_bytes` of earlier deltas are written again.
        """
        self._max_combined_shard_bytes = max_combined_bytes / part_type.shard_count
        self._blobs, self._part_type, self._may_compact = blobs, part_type, may_compact
        self._read_vectors, self._thread_count = read_vectors, thread_count
        bases = BaseWriter(
            blobs, part_type.dimension, read_vectors, thread_count, None, keeps_disk_reserve
        )
        self._write_bases = write_bases or bases.write_bases

    def _split_rows(self, router: Router, row_ids: VectorIds) -> list[VectorIds]:
        shards, size = np.empty(len(row_ids), np.int64), _ASSIGNMENT_ROW_COUNT

        def assign_block(start: int) -> None:
            block = slice(start, start + size)
            shards[block] = router.assign_shards(self._read_vectors(row_ids[block]))

        map_in_threads(assign_block, range(0, len(row_ids), size), self._thread_count)
        return [row_ids[shards == shard] for shard in range(router.shard_count)]

    def _sample_ids(self, row_ids: VectorIds, limit: int) -> VectorIds:
        limit = min(limit, _SAMPLE_VALUE_COUNT // max(self._part_type.dimension, 256))
        return np.sort(np.random.default_rng(0).permutation(row_ids)[:limit])

    def index_shards(
        self, shard_ids: Mapping[int, VectorIds], bank_row_ids: VectorIds
    ) -> dict[int, ShardLayout]:
        """Return a new base for each shard of `shard_ids`."""
        if not shard_ids:
            return {}
        sample_ids = self._sample_ids(bank_row_ids, COMPONENT_SAMPLE_ROWS)
        layouts = self._write_bases(list(shard_ids.values()), sample_ids)
        return dict(zip(shard_ids, layouts, strict=True))

    def _combine_newest_deltas(self, layout: ShardLayout) -> ShardLayout:
        sizes = np.cumsum([self._blobs.measure_blob(digest) for digest in layout.deltas[::-1]])
        count = int((sizes <= self._max_combined_shard_bytes).sum())
        if 2 * count < MAX_DELTA_COUNT:  # Each combination makes the replicas load the shard again.
            return layout
        vectors, added_ids, removed_ids = combine_deltas(self._blobs, layout.deltas[-count:])
        kept, changed_count = layout.deltas[:-count], len(added_ids) + len(removed_ids)
        earlier = msgspec.structs.replace(
            layout,
            deltas=kept,
            row_count=layout.row_count - len(added_ids) + len(removed_ids),
            changed_row_count=layout.changed_row_count - changed_count if kept else 0,
        )
        return write_delta(self._blobs, earlier, vectors, added_ids, removed_ids)

    def _append_delta(
        self, layout: ShardLayout, added_ids: VectorIds, removed_ids: VectorIds
    ) -> ShardLayout:
        if len(added_ids) + len(removed_ids) == 0:
            return layout
        if len(layout.deltas) >= MAX_DELTA_COUNT:
            layout = self._combine_newest_deltas(layout)
        vectors = self._read_vectors(added_ids)
        return write_delta(self._blobs, layout, vectors, added_ids, removed_ids)

    def create_layout(self, row_ids: VectorIds) -> BankLayout:
        """Train a router on the rows and index every shard."""
        sample_ids = self._sample_ids(row_ids, len(row_ids))
        router = train_router(
            self._read_vectors(sample_ids),
            self._part_type.shard_count,
            self._thread_count,
            len(sample_ids) / max(len(row_ids), 1),
        )
        shard_ids = dict(enumerate(self._split_rows(router, row_ids)))
        shards = tuple(self.index_shards(shard_ids, row_ids).values())
        return BankLayout(self._blobs.write(router.encode()), len(row_ids), 0, shards)

    def replaces_layout(
        self, base: BankLayout | Manifest, changed_count: int, row_count: int
    ) -> bool:
        """Return whether so many changes to `base` get a new router, whatever their shards."""
        is_outdated = base.router_change_count + changed_count > base.router_row_count
        return is_outdated and self._compacts(changed_count, row_count)

    def _compacts(self, changed_count: int, row_count: int) -> bool:
        """Every replica would take about as long to index such deltas as new bases take here."""
        return self._may_compact and changed_count > MAX_DELTA_FRACTION * row_count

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
        return self._apply_changes(base, base_shard_ids, row_ids, added_ids, removed)

    def adopt_compaction(
        self,
        base: Manifest,
        compaction: Compaction,
        load_indexes: Callable[[Sequence[ShardLayout]], Sequence[ExactIndex]],
        row_ids: VectorIds,
    ) -> BankLayout:
        """Return the layout of `row_ids`: each new base gets the changes since it as one delta."""
        shards = tuple(compaction.shards.get(i, shard) for i, shard in enumerate(base.shards))
        if compaction.router is None:
            layout = BankLayout(
                base.router, base.router_row_count, base.router_change_count, shards
            )
        else:
            layout = BankLayout(compaction.router, compaction.source.row_count, 0, shards)
        shard_ids = [index.get_row_ids() for index in load_indexes(shards)]
        # A row on a boundary can leave one shard and return to another. The first one keeps it.
        added_ids, removed = row_ids, []
        for ids in shard_ids:
            removed.append(subtract_ids(ids, added_ids))
            added_ids = subtract_ids(added_ids, ids)
        return self._apply_changes(layout, shard_ids, row_ids, added_ids, removed)

    def _apply_changes(
        self,
        base: BankLayout | Manifest,
        base_shard_ids: Sequence[VectorIds],
        row_ids: VectorIds,
        added_ids: VectorIds,
        removed: Sequence[VectorIds],
    ) -> BankLayout:
        changed_count = len(added_ids) + sum(map(len, removed))
        change_count = base.router_change_count + changed_count
        compacts = self._compacts(changed_count, len(row_ids))
        if self.replaces_layout(base, changed_count, len(row_ids)):
            return self.create_layout(row_ids)
        added = self._split_rows(Router.decode(self._blobs.read(base.router)), added_ids)
        counted = tuple(
            msgspec.structs.replace(
                layout,
                row_count=layout.row_count + len(added[i]) - len(removed[i]),
                changed_row_count=layout.changed_row_count + len(added[i]) + len(removed[i]),
            )
            for i, layout in enumerate(base.shards)
        )
        if compacts and needs_new_router(
            BankLayout(base.router, base.router_row_count, change_count, counted)
        ):
            return self.create_layout(row_ids)
        shard_ids = {
            shard: np.sort(np.append(subtract_ids(ids, removed[shard]), added[shard]))
            for shard, ids in enumerate(base_shard_ids)
            if compacts and needs_new_base(counted[shard])
        }
        bases = self.index_shards(shard_ids, row_ids)
        shards = [
            bases.get(shard) or self._append_delta(layout, added[shard], removed[shard])
            for shard, layout in enumerate(base.shards)
        ]
        return BankLayout(base.router, base.router_row_count, change_count, tuple(shards))


def prepare_compaction(
    directory: Path, part_type: PartType, source: Manifest, thread_count: int
) -> Compaction:
    """Write the bases and the router that the committed version `source` needs."""
    store = PartTypeStore(directory)
    store.extend_history(source)
    read_rows = functools.partial(read_vectors, store)
    writer = LayoutWriter(store.blobs, part_type, read_rows, thread_count, keeps_disk_reserve=True)
    row_ids = read_row_ids(store, source)
    if needs_new_router(source):
        layout = writer.create_layout(row_ids)
        router, shards = layout.router, dict(enumerate(layout.shards))
    else:
        router = None
        shard_ids = {
            shard: read_shard_ids(store.blobs, shard_layout)
            for shard, shard_layout in enumerate(source.shards)
            if needs_new_base(shard_layout)
        }
        shards = writer.index_shards(shard_ids, row_ids)
    trigger_failpoint("compaction-after-bases")
    return Compaction(source=source, router=router, shards=shards)
