"""Reads and verifies scattered rows of contribution blobs."""

from __future__ import annotations

import functools
import io
import itertools
import os
from contextlib import closing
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
from refbank.banks.tasks import Leaf
from refbank.compute.compiler import compile_cached
from refbank.compute.threads import run_in_ranges
from refbank.errors import InvalidInputError, NotFoundError
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.vectors import VectorIds, Vectors, compute_vectors_digest

_BUFFER_BYTES = 2**18
_MAX_GAP_BYTES = 4096  # reading across a smaller gap costs less than another system call
_MIN_THREAD_ROW_COUNT = 16_384
_MAX_LOCATION_COUNT = 2**16

# Called from the kernel, because Python threads that make short reads contend for the GIL.
_pread = types.ExternalFunction(
    "pread", types.intp(types.intc, types.uintp, types.uintp, types.int64)
)
_open = types.ExternalFunction("open", types.intc(types.uintp, types.intc))
_close = types.ExternalFunction("close", types.intc(types.intc))
_OPEN_FLAGS = os.O_RDONLY | os.O_CLOEXEC
_UNKNOWN_LOCATION = b"\0", 0


@compile_cached
def _copy_records(
    descriptor: int,
    records_offset: int,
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
        offset = records_offset + first_row * record_bytes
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


@compile_cached
def _copy_from_files(
    paths: NDArray[np.uint8],
    records_offsets: NDArray[np.int64],
    keys: NDArray[np.uint64],
    bounds: NDArray[np.int64],
    multipliers: NDArray[np.uint64],
    row_indices: VectorIds,
    buffer: NDArray[np.uint32],
    output: NDArray[np.uint32],
    positions: VectorIds,
) -> NDArray[np.bool_]:
    """Call `_copy_records` for the rows between each two `bounds`, and return its results."""
    is_copied = np.zeros(len(paths), np.bool_)
    for index in range(len(paths)):
        descriptor = _open(paths[index].ctypes.data, _OPEN_FLAGS)
        if descriptor >= 0:
            start, stop = bounds[index], bounds[index + 1]
            is_copied[index] = _copy_records(
                descriptor,
                records_offsets[index],
                keys[index],
                multipliers,
                row_indices[start:stop],
                buffer,
                output,
                positions[start:stop],
            )
            _close(descriptor)
    return is_copied


@functools.lru_cache(maxsize=4096)
def _encode_header(row_count: int, dimension: int) -> bytes:
    records = ("<u4", (row_count, dimension + 2))
    return encode_segment_header(CONTRIBUTION_KIND, {"records": records})


class VectorReader:
    """Reads acknowledged vectors by ID. It keeps no vectors in memory, and copies no table."""

    def __init__(
        self,
        blobs: BlobStore,
        table: ContributionTable,
        dimension: int,
        thread_count: int = 1,
        extension: ContributionTable | None = None,
    ) -> None:
        """`extension` continues `table`."""
        self._blobs, self.dimension, self._thread_count = blobs, dimension, thread_count
        self._tables = [item for item in (table, extension) if item is not None and len(item)]
        self._id_range = range(0)
        # By first vector ID: the file and the offset from which a blob's records were last read.
        self._locations: dict[int, tuple[bytes, int]] = {}
        if self._tables:
            first, last = self._tables[0][0], self._tables[-1][-1]
            stop = last["first_vector_id"] + last["row_count"]
            self._id_range = range(first["first_vector_id"], stop)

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
            sorted_ids = vector_ids[positions := order[start:stop]]
            bounds = sorted_ids.searchsorted(
                [table[0]["first_vector_id"] for table in self._tables]
            )
            parts = itertools.starmap(slice, itertools.pairwise([*bounds, len(sorted_ids)]))
            for table, part in zip(self._tables, parts, strict=True):
                self._read_rows(table, sorted_ids[part], vectors, positions[part])

        run_in_ranges(read_range, len(order), _MIN_THREAD_ROW_COUNT, self._thread_count)
        return vectors

    def list_leaves(self, vector_ids: VectorIds) -> list[Leaf]:
        """Return the contributions that hold the ascending `vector_ids`."""
        leaves: list[Leaf] = []
        for table in self._tables:
            first_ids = table["first_vector_id"]
            bounds = vector_ids.searchsorted([first_ids, first_ids + table["row_count"]])
            rows = table[bounds[0] < bounds[1]]
            columns = (rows[n].tolist() for n in ("first_vector_id", "row_count", "digest_key"))
            leaves += map(Leaf, (blob.tobytes().hex() for blob in rows["blob"]), *columns)
        return leaves

    def _read_rows(
        self, table: ContributionTable, vector_ids: VectorIds, output: Vectors, positions: VectorIds
    ) -> None:
        """Read the ascending `vector_ids` into `output[positions]`."""
        owners = np.searchsorted(table["first_vector_id"], vector_ids, side="right") - 1
        row_indices = vector_ids - table["first_vector_id"][owners]
        starts = np.flatnonzero(np.diff(owners, prepend=-1))
        word_count, words = self.dimension + 2, output.view(np.uint32)
        buffer = np.empty((_BUFFER_BYTES // (4 * word_count) + 1, word_count), np.uint32)
        digests, row_counts, keys = table["blob"], table["row_count"], table["digest_key"]
        bounds, first_ids = np.append(starts, len(owners)), table["first_vector_id"][owners[starts]]
        locations = [self._locations.get(first_id) for first_id in first_ids.tolist()]
        is_copied = np.zeros(len(starts), np.bool_)
        if any(locations):
            paths, offsets = zip(*(item or _UNKNOWN_LOCATION for item in locations), strict=True)
            is_copied = _copy_from_files(
                np.array(paths).view(np.uint8).reshape(len(paths), -1),
                np.array(offsets),
                keys[owners[starts]],
                bounds,
                *(CHECKSUM_MULTIPLIERS, row_indices, buffer, words, positions),
            )
        for index in np.flatnonzero(~is_copied).tolist():
            start, stop = bounds[index : index + 2]
            header = _encode_header(int(row_counts[owner := owners[start]]), self.dimension)
            with closing(self._blobs.open_blob(digests[owner].tobytes().hex())) as file:
                assert isinstance(file.file, io.FileIO)
                is_intact = file.read_range(0, len(header)) == header and _copy_records(
                    file.file.fileno(),
                    file.offset + len(header),
                    keys[owner],
                    CHECKSUM_MULTIPLIERS,
                    row_indices[start:stop],
                    buffer,
                    words,
                    positions[start:stop],
                )
            if not is_intact:
                self._reject_blob(table[owner])
            if len(self._locations) < _MAX_LOCATION_COUNT:
                path = os.fsencode(file.file.name) + b"\0"
                self._locations[int(first_ids[index])] = path, file.offset + len(header)

    def _reject_blob(self, entry: Any) -> NoReturn:
        """Raise MissingBlobError for a corrupt blob, and InvalidInputError for an intact one."""
        digest = entry["blob"].tobytes().hex()
        vectors = read_contribution(self._blobs, digest)
        key = compute_digest_key(compute_vectors_digest(vectors))
        if vectors.shape != (entry["row_count"], self.dimension) or key != entry["digest_key"]:
            raise InvalidInputError(f"blob {digest} does not hold the vectors of its receipt")
        raise MissingBlobError(digest)  # repaired since the failed read; the caller retries
