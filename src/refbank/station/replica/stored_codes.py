"""The codes and row checksums of a station's shards, so that a restart reads and encodes no row.

They are made from verified segments and stored by digest. Any damage only costs a slower restart.
"""

from __future__ import annotations

import contextlib
import logging
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import msgspec
from blake3 import blake3

from refbank.banks.segments import Arrays, encode_segment, read_segment
from refbank.banks.shard_loading import OpenShard
from refbank.banks.shard_rows import ShardRows
from refbank.errors import RefbankError
from refbank.protocol.manifests import ShardLayout
from refbank.replication.row_files import RowFiles
from refbank.search import ExactIndex
from refbank.station.state_files import read_state_file, write_state_file
from refbank.storage.blobs import BlobStore
from refbank.system.files import create_directory
from refbank.system.priority import yield_to_live_parts

MIN_SHARD_BYTES = 2**24  # of float32 rows; a smaller shard opens about as fast from its segments
_MAX_UNSTORED_VALUE_COUNT = 2**20  # A restart encodes these in about 0.2 s.
_MIN_ARRAY_BYTES = 2**19  # A larger array has a file of its own, which is written only once.
_BLOCK_BYTES = 2**20
_KIND, _INDEX_NAME, _ROWS_PREFIX = "shard-codes", "index-1", "rows:"

logger = logging.getLogger(__name__)


class _Entry(msgspec.Struct, frozen=True):
    layout: ShardLayout
    dimension: int
    digests: list[str]


def _split_blocks(chunks: Iterable[bytes | memoryview]) -> Iterator[memoryview]:
    for chunk in chunks:
        for start in range(0, len(chunk), _BLOCK_BYTES):
            yield_to_live_parts()
            yield memoryview(chunk)[start : start + _BLOCK_BYTES]


class StoredCodes:
    """All methods block."""

    def __init__(self, directory: Path) -> None:
        self._blobs, self._index_path = BlobStore(directory), directory / _INDEX_NAME
        self._entries = read_state_file(self._index_path, list[_Entry]) or []

    def _find_entry(self, layout: ShardLayout) -> _Entry | None:
        return next((entry for entry in self._entries if entry.layout.is_prefix_of(layout)), None)

    def read_shard(self, files: RowFiles, layout: ShardLayout) -> OpenShard | None:
        """Return a shard whose layout is a prefix of `layout`, if one is stored intact."""
        if (entry := self._find_entry(layout)) is None:
            return None
        try:
            arrays: Arrays = {}
            for digest in entry.digests:
                arrays |= read_segment(self._blobs, digest, _KIND)
            names = [name for name in arrays if name.startswith(_ROWS_PREFIX)]
            tables = {name.removeprefix(_ROWS_PREFIX): arrays.pop(name) for name in names}
            rows = ShardRows.from_arrays(files, entry.layout.list_blobs(), entry.dimension, tables)
            return OpenShard(entry.layout, ExactIndex.from_codes(arrays, rows), rows)
        except (RefbankError, OSError) as error:
            logger.warning("the stored codes are not usable: %s", error)
            self._entries = [other for other in self._entries if other is not entry]
            return None

    def is_outdated(self, shard: OpenShard) -> bool:
        """Does no I/O."""
        layout, dimension = shard.layout, shard.index.dimension
        if 4 * dimension * layout.row_count < MIN_SHARD_BYTES:
            return False
        if (entry := self._find_entry(layout)) is None:
            return True
        row_count = layout.changed_row_count - entry.layout.changed_row_count
        return row_count * dimension > _MAX_UNSTORED_VALUE_COUNT

    def _write_arrays(self, arrays: Arrays) -> str:
        chunks, hasher = encode_segment(_KIND, arrays), blake3()
        for block in _split_blocks(chunks):
            hasher.update(block)
        digest = hasher.hexdigest()
        return digest if digest in self._blobs else self._blobs.write(_split_blocks(chunks))

    def _write_entry(self, shard: OpenShard) -> _Entry:
        arrays = shard.change_residency("codes").index.get_codes()
        arrays |= {_ROWS_PREFIX + name: array for name, array in shard.rows.get_arrays().items()}
        large = [{name: a} for name, a in arrays.items() if a.nbytes >= _MIN_ARRAY_BYTES]
        small = {name: a for name, a in arrays.items() if a.nbytes < _MIN_ARRAY_BYTES}
        digests = list(map(self._write_arrays, [small, *large]))
        return _Entry(shard.layout, shard.index.dimension, digests)

    def write_shards(self, shards: Sequence[OpenShard]) -> None:
        """Store those of `shards` that are outdated, and delete the codes of all others."""
        create_directory(self._blobs.directory)
        entries = {i: self._find_entry(shard.layout) for i, shard in enumerate(shards)}
        self._entries = list(filter(None, entries.values()))
        self._delete_unused_files()
        try:
            for index, shard in enumerate(shards):
                if self.is_outdated(shard):
                    entries[index] = self._write_entry(shard)
            write_state_file(self._index_path, list(filter(None, entries.values())))
            self._entries = list(filter(None, entries.values()))
        finally:
            self._delete_unused_files()

    def delete_shards(self) -> None:
        self._entries = []
        self._delete_unused_files()

    def _delete_unused_files(self) -> None:
        kept = {name for entry in self._entries for name in (_INDEX_NAME, *entry.digests)}
        for path in self._blobs.directory.glob("*"):
            if path.name not in kept:
                with contextlib.suppress(OSError):
                    path.unlink()
