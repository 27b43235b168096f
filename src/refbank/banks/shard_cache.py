"""The shards of the one bank that this worker process used last."""

from __future__ import annotations

from collections.abc import Iterable, Sequence

from refbank.banks.shard_loading import OpenShard, open_shard
from refbank.banks.shard_rows import RowReader
from refbank.banks.shards import LoadedShard, load_shard
from refbank.compute.threads import map_in_threads
from refbank.protocol.manifests import ShardLayout
from refbank.search import ExactIndex
from refbank.storage.blobs import BlobStore, MissingBlobError

# Of a larger bank, a worker holds only the codes, and reads the rows that a search needs.
MAX_RESIDENT_VALUE_COUNT = 5 * 2**27  # 2.6 million rows of 256 dimensions

_shards: dict[str, LoadedShard | OpenShard] = {}  # by base digest


class _MergeRowReader(RowReader):
    def report_damage(self, digest: str) -> MissingBlobError:
        """The node then fetches the blob if it is corrupt, and repeats the call."""
        _shards.clear()
        self.blobs.verify(digest)
        return MissingBlobError(digest)


def fits_memory(row_count: int, dimension: int) -> bool:
    return row_count * dimension <= MAX_RESIDENT_VALUE_COUNT


def cache_shard(shard: LoadedShard) -> None:
    _shards[shard.layout.base] = shard


def retain_shards(layouts: Iterable[ShardLayout]) -> None:
    """Drop the shards whose bases none of `layouts` has."""
    for digest in _shards.keys() - {layout.base for layout in layouts}:
        del _shards[digest]


def load_indexes(
    blobs: BlobStore, layouts: Sequence[ShardLayout], dimension: int, thread_count: int
) -> list[ExactIndex]:
    is_resident = fits_memory(sum(layout.row_count for layout in layouts), dimension)
    shard_thread_count = max(thread_count // max(len(layouts), 1), 1)

    def load_index(layout: ShardLayout) -> ExactIndex:
        shard = _shards.get(layout.base)
        if is_resident:
            loaded = shard if isinstance(shard, LoadedShard) else None
            shard = load_shard(blobs, layout, loaded, shard_thread_count)
        else:
            opened = shard if isinstance(shard, OpenShard) else None
            if opened and opened.rows.files.blobs.directory != blobs.directory:
                opened = None  # Another part type has the same base, but not the same deltas.
            shard = open_shard(_MergeRowReader(blobs), layout, opened, shard_thread_count)
        _shards[layout.base] = shard
        return shard.index

    retain_shards(layouts)
    return map_in_threads(load_index, layouts, thread_count)
