"""Opens a shard from its segments, without holding their float32 rows in memory."""

from __future__ import annotations

import dataclasses
import math
import os
from dataclasses import dataclass
from typing import BinaryIO, get_args

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from refbank.banks.local_rows import HEADER_BYTES, ID_ARRAY_NAMES
from refbank.banks.segments import ArrayExtent, Arrays, decode_segment_header
from refbank.banks.shard_rows import (
    FILE_SHIFT,
    RowReader,
    RowTable,
    ShardRows,
    compute_checksums,
)
from refbank.banks.shards import BASE_KIND, DELTA_KIND, SAMPLE_IDS_NAME, compute_net_changes
from refbank.compute.structs import allocate_aligned
from refbank.errors import InvalidInputError
from refbank.forks import cached_property
from refbank.protocol.manifests import ShardLayout
from refbank.search import ExactIndex, Residency
from refbank.storage.blobs import CorruptBlobError, MissingBlobError

_CHUNK_BYTES = 2**22


@dataclass(frozen=True)
class OpenShard:
    layout: ShardLayout
    index: ExactIndex  # its row IDs are vector IDs
    rows: ShardRows

    @cached_property
    def byte_counts(self) -> dict[Residency, int]:
        """The memory that it would take with each residency."""
        table_bytes = sum(array.nbytes for array in self.rows.get_arrays().values())
        return {
            residency: table_bytes + self.index.count_bytes(residency)
            for residency in get_args(Residency)
        }

    def change_residency(self, residency: Residency, thread_count: int = 1) -> OpenShard:
        if residency == self.index.residency:
            return self
        index = self.index.change_residency(residency, thread_count=thread_count)
        return dataclasses.replace(self, index=index)


def _read_array(
    reader: RowReader, file: BinaryIO, hasher: blake3, array: NDArray[np.generic]
) -> None:
    view = array.reshape(-1).view(np.uint8).data
    for start in range(0, len(view), _CHUNK_BYTES):
        reader.yield_thread()
        file.readinto(chunk := view[start : start + _CHUNK_BYTES])  # type: ignore[attr-defined]
        hasher.update(chunk)


def _read_checksums(
    reader: RowReader, file: BinaryIO, hasher: blake3, extent: ArrayExtent
) -> NDArray[np.uint64]:
    row_count, dimension = extent.shape
    checksums = np.empty(row_count, np.uint64)
    buffer = np.empty((_CHUNK_BYTES // (4 * dimension) + 1, dimension), np.float32)
    for start in range(0, row_count, len(buffer)):
        _read_array(reader, file, hasher, rows := buffer[: row_count - start])
        checksums[start : start + len(rows)] = compute_checksums(rows)
    return checksums


def _stream_segment(
    reader: RowReader, file: BinaryIO, hasher: blake3, kind: str
) -> tuple[Arrays, ArrayExtent]:
    """Return the arrays, with checksums in place of the rows, and the extent of the rows."""
    stored_kind, extents, size = decode_segment_header(file.read(HEADER_BYTES))
    rows = extents.get("vectors")
    is_valid = rows is not None and len(rows.shape) == 2 and rows.shape[1] and rows.dtype == "<f4"
    if (
        rows is None
        or not is_valid
        or (stored_kind, size) != (kind, os.fstat(file.fileno()).st_size)
    ):
        raise InvalidInputError(f"the segment has kind={stored_kind!r:.80}; expected a {kind}")
    file.seek(0)
    arrays: Arrays = {}
    for name, extent in extents.items():
        hasher.update(file.read(extent.start - file.tell()))
        if extent is rows:
            arrays[name] = _read_checksums(reader, file, hasher, extent)
        else:
            array = allocate_aligned(math.prod(extent.shape), np.dtype(extent.dtype))
            _read_array(reader, file, hasher, array)
            arrays[name] = array.reshape(extent.shape)
    hasher.update(file.read())
    return arrays, rows


def read_row_file(
    reader: RowReader, digest: str, kind: str, file_index: int
) -> tuple[Arrays, RowTable, int]:
    """Verify a segment in one pass. Return its other arrays, its unsorted rows and their dimension.

    Raises MissingBlobError, also for a corrupt or unreadable file, which then counts as absent.
    """
    blobs, hasher = reader.blobs, blake3()
    try:
        with blobs.get_path(digest).open("rb") as file:
            arrays, extent = _stream_segment(reader, file, hasher, kind)
    except FileNotFoundError:
        raise MissingBlobError(digest) from None
    except (InvalidInputError, ValueError, OSError):
        blobs.check_blob(digest)  # The header may be corrupt, or the file unreadable.
        raise
    if hasher.hexdigest() != digest:
        blobs.check_blob(digest)
        raise CorruptBlobError(digest)
    row_count, dimension = extent.shape
    locations = (file_index << FILE_SHIFT) + extent.start + 4 * dimension * np.arange(row_count)
    ids = arrays.get(ID_ARRAY_NAMES[kind], locations[:0])  # An empty base has none.
    return arrays, RowTable(ids, locations, arrays.pop("vectors")), dimension


def _open_base(files: RowReader, layout: ShardLayout) -> OpenShard:
    arrays, table, dimension = read_row_file(files, layout.base, BASE_KIND, 0)
    arrays.pop(SAMPLE_IDS_NAME, None)
    rows = ShardRows(files, [layout.base], dimension, RowTable.merge([table]), RowTable.merge([]))
    index = ExactIndex.from_arrays(arrays, source=rows, dimension=dimension)
    count = index.row_count
    return OpenShard(
        ShardLayout(base=layout.base, row_count=count, base_row_count=count), index, rows
    )


def open_shard(
    files: RowReader, layout: ShardLayout, previous: OpenShard | None, thread_count: int = 1
) -> OpenShard:
    """If `previous` is a prefix of `layout`, read only the rest, and keep its residency."""
    if previous is None or not previous.layout.is_prefix_of(layout):
        previous = _open_base(files, layout)
    index, rows, digests = previous.index, previous.rows, layout.list_blobs()
    if deltas := [
        read_row_file(files, digests[file_index], DELTA_KIND, file_index)
        for file_index in range(len(rows.digests), len(digests))
    ]:
        table = RowTable.merge([rows.deltas, *(delta[1] for delta in deltas)])
        rows = dataclasses.replace(rows, digests=digests, deltas=table)
        added_ids, removed_ids, _ = compute_net_changes([delta[0] for delta in deltas])
        index = index.attach_source(rows).update(
            None, added_ids, removed_ids, thread_count=thread_count
        )
    if index.row_count != layout.row_count:
        raise InvalidInputError(
            f"the shard with base={layout.base} has {index.row_count} rows; "
            f"expected row_count={layout.row_count}"
        )
    return OpenShard(layout, index, rows)
