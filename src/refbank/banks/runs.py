"""A run of assignments as a blob, from which single blocks can be read and verified.

The array `index` has the first covering ID and the checksum of each block of `entries`. The
checkpoint holds the digest of all bytes before `entries`, so every read is tied to the manifest.
"""

from __future__ import annotations

import os
from dataclasses import dataclass
from typing import NoReturn

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from refbank.banks.segments import encode_segment, read_segment
from refbank.coreset.state import Assignments, MemoryRun
from refbank.storage.blobs import ALIGNMENT_BYTES, BlobStore, MissingBlobError
from refbank.system.files import is_media_error
from refbank.vectors import VectorIds

BLOCK_ENTRY_COUNT = 128

_KIND = "assignment-run"
_ENTRY_BYTES = 24  # vector ID, covering ID and the bits of the distance, each an int64
_CHECKSUM_BYTES = 8


def _decode_entries(entries: NDArray[np.int64]) -> Assignments:
    return Assignments(entries[:, 0], entries[:, 1], entries[:, 2].view(np.float64))


@dataclass(frozen=True)
class StoredRun:
    blobs: BlobStore
    digest: str
    index_digest: str
    entries_offset: int
    entry_count: int

    @classmethod
    def write(cls, blobs: BlobStore, assignments: Assignments) -> StoredRun:
        entries = np.column_stack([column.view(np.int64) for column in assignments])
        content, block_bytes = entries.data.cast("B"), BLOCK_ENTRY_COUNT * _ENTRY_BYTES
        checksums = b"".join(
            blake3(content[start : start + block_bytes]).digest(_CHECKSUM_BYTES)
            for start in range(0, len(content), block_bytes)
        )
        first_ids = assignments.covering_ids[::BLOCK_ENTRY_COUNT]
        index = np.stack([first_ids, np.frombuffer(checksums, np.int64)])
        chunks = encode_segment(_KIND, {"index": index, "entries": entries})
        prefix = b"".join(chunks[:-2])
        digest = blobs.write(chunks)
        return cls(blobs, digest, blake3(prefix).hexdigest(), len(prefix), len(entries))

    def read_assignments(self, covering_ids: VectorIds | None) -> Assignments:
        if covering_ids is None:
            return _decode_entries(read_segment(self.blobs, self.digest, _KIND)["entries"])
        try:
            with self.blobs.get_path(self.digest).open("rb", buffering=0) as file:
                content = self._read_blocks(file.fileno(), covering_ids)
        except FileNotFoundError:
            raise MissingBlobError(self.digest) from None
        except OSError as error:
            if not is_media_error(error):
                raise
            self._reject_blob()
        entries = np.frombuffer(content, np.int64).reshape(-1, 3)
        return MemoryRun(_decode_entries(entries)).read_assignments(covering_ids)

    def _read_blocks(self, descriptor: int, covering_ids: VectorIds) -> bytearray:
        """Return the verified blocks that can hold assignments to `covering_ids`."""
        prefix = os.pread(descriptor, self.entries_offset, 0)
        if blake3(prefix).hexdigest() != self.index_digest:
            self._reject_blob()
        block_count = -(-self.entry_count // BLOCK_ENTRY_COUNT)
        index_offset = (len(prefix) - 16 * block_count) // ALIGNMENT_BYTES * ALIGNMENT_BYTES
        first_ids = np.frombuffer(prefix, np.int64, block_count, index_offset)
        checksums = np.frombuffer(prefix, "V8", block_count, index_offset + first_ids.nbytes)
        # The entries of one ID can start in the last block whose first ID is smaller.
        starts = np.maximum(first_ids.searchsorted(covering_ids) - 1, 0)
        stops = first_ids.searchsorted(covering_ids, "right")
        start_counts, stop_counts = (
            np.bincount(bounds, minlength=block_count + 1) for bounds in (starts, stops)
        )
        blocks = np.flatnonzero(np.cumsum(start_counts - stop_counts))

        content, block_bytes = bytearray(), BLOCK_ENTRY_COUNT * _ENTRY_BYTES
        offsets = (blocks * block_bytes).tolist()
        for offset, checksum in zip(offsets, checksums[blocks].tolist(), strict=True):
            size = min(block_bytes, self.entry_count * _ENTRY_BYTES - offset)
            block = os.pread(descriptor, size, self.entries_offset + offset)
            if blake3(block).digest(_CHECKSUM_BYTES) != checksum:
                self._reject_blob()
            content += block
        return content

    def _reject_blob(self) -> NoReturn:
        self.blobs.verify(self.digest)  # deletes it, unless it was repaired since the failed read
        raise MissingBlobError(self.digest)
