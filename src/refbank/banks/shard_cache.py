"""The shards of the one bank that this worker process used last."""

from __future__ import annotations

from collections.abc import Iterable, Sequence

from refbank.banks.shards import LoadedShard, load_shard
from refbank.protocol.manifests import ShardLayout
from refbank.search import ExactIndex
from refbank.search.cpu.runtime.threads import map_in_threads
from refbank.storage.blobs import BlobStore

cached_shards: dict[str, LoadedShard] = {}  # by base digest


def retain_shards(layouts: Iterable[ShardLayout]) -> None:
    """Drop the shards whose bases none of `layouts` has."""
    for digest in cached_shards.keys() - {layout.base for layout in layouts}:
        del cached_shards[digest]


def load_indexes(
    blobs: BlobStore, layouts: Sequence[ShardLayout], thread_count: int
) -> list[ExactIndex]:
    def load_index(layout: ShardLayout) -> ExactIndex:
        shard = load_shard(blobs, layout, cached_shards.get(layout.base), shard_thread_count)
        cached_shards[layout.base] = shard
        return shard.index

    retain_shards(layouts)
    shard_thread_count = max(thread_count // max(len(layouts), 1), 1)
    return map_in_threads(load_index, layouts, thread_count)
