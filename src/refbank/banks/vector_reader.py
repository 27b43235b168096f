"""Reads and verifies scattered rows of contribution blobs."""

from __future__ import annotations

import functools
import itertools
import os
from typing import Any, NoReturn

import numpy as np
from numba import types
from numpy.typing import NDArray

from refbank.banks.contributions import (
    CHECKSUM_MULTIPLIERS,
    CONTRIBUTION_KIND,
    ContributionTable,
    compute_digest_key,
    read_contribution,
)
from refbank.banks.segments import encode_segment_header
from refbank.errors import InvalidInputError, NotFoundError
from refbank.search.cpu.runtime.compiler import compile_cached
from refbank.search.cpu.runtime.threads import run_in_ranges
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.vectors import VectorIds, Vectors, compute_vectors_digest

_CACHED_FILE_COUNT = 2**14
_BUFFER_BYTES = 2**18
_MAX_GAP_BYTES = 4096  # reading across a smaller gap costs less than another system call
_MIN_THREAD_ROW_COUNT = 16_384

# Called from the kernel, because Python threads that make short reads contend for the GIL.
_pread = types.ExternalFunction(
    "pread", types.intp(types.intc, types.uintp, types.uintp, types.int64)
)


@compile_cached
def _copy_records(
    descriptor: int,
    header_bytes: int,
    key: np.uint64,
    multipliers: NDArray[np.uint64],
    row_indices: VectorIds,
    buffer: NDArray[np.uint32],
    output: NDArray[np.uint32],
    positions: VectorIds,
) -> bool:
    """Copy the ascending `row_indices` of a blob to `output[positions]`; False if it is corrupt."""
    dimension, record_bytes = output.shape[1], 4 * buffer.shape[1]
    start = 0
    while start < len(row_indices):
        first_row, stop = row_indices[start], start + 1
        while (
            stop < len(row_indices)
            and row_indices[stop] - first_row < len(buffer)
            and (row_indices[stop] - row_indices[stop - 1] - 1) * record_bytes <= _MAX_GAP_BYTES
        ):
            stop += 1
        size = (row_indices[stop - 1] + 1 - first_row) * record_bytes
        offset = header_bytes + first_row * record_bytes
        if _pread(descriptor, buffer.ctypes.data, size, offset) != size:
            return False
        for index in range(start, stop):
            record, row = buffer[row_indices[index] - first_row], output[positions[index]]
            checksum = key + multipliers[0] * np.uint64(row_indices[index])
            for column in range(dimension):
                checksum += multipliers[1 + column] * np.uint64(record[column])
                row[column] = record[column]
            high_word = np.uint64(record[dimension + 1]) << np.uint64(32)
            if checksum != high_word + np.uint64(record[dimension]):
                return False
        start = stop
    return True


class VectorReader:
    """Reads acknowledged vectors by ID. It keeps no vectors in memory."""

    def __init__(
        self, blobs: BlobStore, table: ContributionTable, dimension: int, thread_count: int = 1
    ) -> None:
        self._thread_count = thread_count
        self._blobs, self._table, self.dimension = blobs, table, dimension
        self._first_ids = np.ascontiguousarray(table["first_vector_id"])
        self._id_range = range(0)
        if len(table):
            self._id_range = range(self._first_ids[0], self._first_ids[-1] + table["row_count"][-1])
        self._get_file = functools.lru_cache(_CACHED_FILE_COUNT)(self._describe_file)

    def _describe_file(self, owner: int) -> tuple[str, bytes]:
        """Return the path and the expected header of the blob of contribution `owner`."""
        entry = self._table[owner]
        shape = (int(entry["row_count"]), self.dimension + 2)
        path = self._blobs.get_path(entry["blob"].tobytes().hex())
        return str(path), encode_segment_header(CONTRIBUTION_KIND, {"records": ("<u4", shape)})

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

        def read_range(start: int, stop: int) -> None:
            self._read_rows(vector_ids[order[start:stop]], vectors, order[start:stop])

        run_in_ranges(read_range, len(order), _MIN_THREAD_ROW_COUNT, self._thread_count)
        return vectors

    def _read_rows(self, vector_ids: VectorIds, output: Vectors, positions: VectorIds) -> None:
        """Read the ascending `vector_ids` into `output[positions]`."""
        owners = np.searchsorted(self._first_ids, vector_ids, side="right") - 1
        row_indices = vector_ids - self._first_ids[owners]
        starts = np.flatnonzero(np.diff(owners, prepend=-1)).tolist()
        word_count, words = self.dimension + 2, output.view(np.uint32)
        buffer = np.empty((_BUFFER_BYTES // (4 * word_count) + 1, word_count), np.uint32)
        keys = self._table["digest_key"]
        for start, stop in itertools.pairwise([*starts, len(owners)]):
            path, header = self._get_file(owner := int(owners[start]))
            try:
                descriptor = os.open(path, os.O_RDONLY)
            except FileNotFoundError:
                self._reject_blob(self._table[owner])
            try:
                is_intact = os.pread(descriptor, len(header), 0) == header and _copy_records(
                    descriptor,
                    len(header),
                    keys[owner],
                    CHECKSUM_MULTIPLIERS,
                    row_indices[start:stop],
                    buffer,
                    words,
                    positions[start:stop],
                )
            finally:
                os.close(descriptor)
            if not is_intact:
                self._reject_blob(self._table[owner])

    def _reject_blob(self, entry: Any) -> NoReturn:
        """Raise MissingBlobError for a corrupt blob, and InvalidInputError for an intact one."""
        digest = entry["blob"].tobytes().hex()
        vectors = read_contribution(self._blobs, digest)
        key = compute_digest_key(compute_vectors_digest(vectors))
        if vectors.shape != (entry["row_count"], self.dimension) or key != entry["digest_key"]:
            raise InvalidInputError(f"blob {digest} does not hold the vectors of its receipt")
        raise MissingBlobError(digest)  # repaired since the failed read; the caller retries
