"""Contribution blobs, whose rows can be read and verified one at a time.

A record is one float32 row, as uint32 words w, followed by the 64-bit checksum
`key + m[0] * row_index + sum(m[1:] * w)` modulo 2**64. The multipliers m are fixed, odd and
pseudorandom, so any change of one word is detected. The key is the start of the rows' digest,
which the ledger holds, so a record of another blob or another offset fails too.
"""

from __future__ import annotations

import functools
import os
from typing import Any, NoReturn

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from refbank.banks.segments import encode_segment_header, read_segment, write_segment
from refbank.errors import InvalidInputError, NotFoundError
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.vectors import MAX_DIMENSION, VectorIds, Vectors, compute_vectors_digest

# A contribution table has this dtype and one element per contribution, in ledger order.
CONTRIBUTION_DTYPE = np.dtype(
    [
        ("first_vector_id", "<i8"),
        ("row_count", "<i8"),
        ("version", "<i8"),
        ("retracted_version", "<i8"),  # 0 if it is not retracted
        ("sequence", "<i8"),
        ("acknowledged_at", "<f8"),
        ("residual_radius", "<f8"),
        ("id_key", "S16"),
        ("digest_key", "<u8"),
        ("station_index", "<i8"),
        ("blob", "V32"),
    ]
)
ContributionTable = NDArray[np.void]

_KIND = "contribution"
_MULTIPLIERS = np.frombuffer(blake3(b"refbank rows").digest(8 * (MAX_DIMENSION + 1)), "<u8") | 1
_CACHED_FILE_COUNT = 2**14
_BATCH_BYTES = 4 * 2**20
_MAX_GAP_BYTES = 8192  # reading across a smaller gap costs less than another system call


def compute_digest_key(digest: str) -> int:
    return int(digest[:16], 16)


def _compute_checksums(
    words: NDArray[np.uint32], row_indices: VectorIds, keys: NDArray[np.uint64] | np.uint64
) -> NDArray[np.uint64]:
    sums: NDArray[np.uint64] = np.einsum("ij,j->i", words, _MULTIPLIERS[1 : 1 + words.shape[1]])
    sums += row_indices.astype(np.uint64) * _MULTIPLIERS[0] + keys
    return sums


def write_contribution(blobs: BlobStore, vectors: Vectors) -> str:
    key = np.uint64(compute_digest_key(compute_vectors_digest(vectors)))
    records = np.empty((len(vectors), vectors.shape[1] + 2), np.uint32)
    records[:, :-2] = vectors.view(np.uint32)
    checksums = _compute_checksums(records[:, :-2], np.arange(len(vectors)), key)
    records[:, -2:] = checksums.view(np.uint32).reshape(-1, 2)
    return write_segment(blobs, _KIND, records=records)


def read_contribution(blobs: BlobStore, digest: str) -> Vectors:
    """Return all rows as a strided view."""
    return read_segment(blobs, digest, _KIND)["records"][:, :-2].view(np.float32)


class VectorReader:
    """Reads acknowledged vectors by ID. It keeps no vectors in memory."""

    def __init__(self, blobs: BlobStore, table: ContributionTable, dimension: int) -> None:
        self._blobs, self._table, self.dimension = blobs, table, dimension
        self._first_ids = np.ascontiguousarray(table["first_vector_id"])
        first_id = int(self._first_ids[0]) if len(table) else 0
        self._id_range = range(first_id, first_id + int(table["row_count"].sum()))
        self._record_bytes = 4 * (dimension + 2)
        self._get_file = functools.lru_cache(_CACHED_FILE_COUNT)(self._describe_file)

    def _describe_file(self, owner: int) -> tuple[str, bytes]:
        """Return the path and the expected header of the blob of contribution `owner`."""
        entry = self._table[owner]
        shape = (int(entry["row_count"]), self.dimension + 2)
        path = self._blobs.get_path(entry["blob"].tobytes().hex())
        return str(path), encode_segment_header(_KIND, {"records": ("<u4", shape)})

    def read_vectors(self, vector_ids: VectorIds) -> Vectors:
        """Return the verified rows of `vector_ids`, which may be in any order."""
        start, stop = self._id_range.start, self._id_range.stop
        if len(vector_ids) and not start <= vector_ids.min() <= vector_ids.max() < stop:
            raise NotFoundError(
                f"vector_ids range from {vector_ids.min()} to {vector_ids.max()}; "
                f"expected {start} to {stop - 1}"
            )
        vectors = np.empty((len(vector_ids), self.dimension), np.float32)
        order = np.argsort(vector_ids, kind="stable")
        batch_size = _BATCH_BYTES // self._record_bytes
        # One thread: with several, the short reads contend for the GIL and take 5 times longer.
        for offset in range(0, len(order), batch_size):
            positions = order[offset : offset + batch_size]
            vectors[positions] = self._read_batch(vector_ids[positions])
        return vectors

    def _read_batch(self, vector_ids: VectorIds) -> Vectors:
        """Read ascending `vector_ids` as runs of nearby records, one system call for each."""
        owners = np.searchsorted(self._first_ids, vector_ids, side="right") - 1
        row_indices = vector_ids - self._first_ids[owners]
        is_start = np.diff(owners, prepend=-1) > 0
        is_start[1:] |= np.diff(vector_ids) * self._record_bytes > _MAX_GAP_BYTES
        starts, runs = np.flatnonzero(is_start), np.cumsum(is_start) - 1
        first_rows = row_indices[starts]
        lengths = np.maximum.reduceat(row_indices, starts) + 1 - first_rows
        offsets = np.cumsum(lengths) - lengths
        buffer = np.empty((lengths.sum(), self.dimension + 2), np.uint32)
        runs_by_owner: dict[int, list[list[int]]] = {}
        byte_ranges = np.column_stack([first_rows, offsets, offsets + lengths]) * self._record_bytes
        for owner, byte_range in zip(owners[starts].tolist(), byte_ranges.tolist(), strict=True):
            runs_by_owner.setdefault(owner, []).append(byte_range)
        for owner, owner_runs in runs_by_owner.items():
            self._read_runs(owner, owner_runs, buffer.data.cast("B"))

        records: NDArray[np.uint32] = buffer[offsets[runs] + row_indices - first_rows[runs]]
        keys = self._table["digest_key"][owners]
        checksums = _compute_checksums(records[:, :-2], row_indices, keys)
        is_corrupt = checksums != np.ascontiguousarray(records[:, -2:]).view(np.uint64)[:, 0]
        if is_corrupt.any():
            self._reject_blob(self._table[owners[is_corrupt.argmax()]])
        return records[:, :-2].view(np.float32)

    def _read_runs(self, owner: int, runs: list[list[int]], buffer: memoryview) -> None:
        path, header = self._get_file(owner)
        try:
            descriptor = os.open(path, os.O_RDONLY)
        except FileNotFoundError:
            self._reject_blob(self._table[owner])
        try:
            is_complete = os.pread(descriptor, len(header), 0) == header and all(
                os.preadv(descriptor, [buffer[start:end]], len(header) + offset) == end - start
                for offset, start, end in runs
            )
        finally:
            os.close(descriptor)
        if not is_complete:
            self._reject_blob(self._table[owner])

    def _reject_blob(self, entry: Any) -> NoReturn:
        """Raise MissingBlobError for a corrupt blob, and InvalidInputError for an intact one."""
        digest = entry["blob"].tobytes().hex()
        vectors = read_contribution(self._blobs, digest)
        key = compute_digest_key(compute_vectors_digest(vectors))
        if vectors.shape != (entry["row_count"], self.dimension) or key != entry["digest_key"]:
            raise InvalidInputError(f"blob {digest} does not hold the vectors of its receipt")
        raise MissingBlobError(digest)  # repaired since the failed read; the caller retries
