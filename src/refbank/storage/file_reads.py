"""Reads many small ranges of a few files at once. It checks no content."""

from __future__ import annotations

import ctypes
import os
import sys
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numba import types
from numpy.typing import NDArray

from refbank.compute.compiler import compile_cached

PROGRESS, ABANDONED = range(2)  # indices of `ReadRequest.state`

_INT, _LONG, _ADDRESS = types.int32, types.int64, types.uintp
_open = types.ExternalFunction("open", _INT(_ADDRESS, _INT))
_close = types.ExternalFunction("close", _INT(_INT))
_advise = types.ExternalFunction("posix_fadvise", _INT(_INT, _LONG, _LONG, _INT))
_pread = types.ExternalFunction("pread", _LONG(_INT, _ADDRESS, _LONG, _LONG))
_preadv2 = types.ExternalFunction("preadv2", _LONG(_INT, _ADDRESS, _INT, _LONG, _INT))
# Linux's values, which do not depend on how Python was built.
_OPEN_FLAGS, _RANDOM, _WILLNEED, _NOWAIT = 0o2000000, 1, 3, 8
HAS_BATCHED_READS = sys.platform == "linux" and hasattr(ctypes.CDLL(None), "preadv2")


class ReadRequest(NamedTuple):
    """Range i is `buffer[bounds[i] : bounds[i + 1]]`, at `offsets[i]` of `paths[files[i]]`."""

    paths: Sequence[str]
    files: NDArray[np.int64]  # ascending
    offsets: NDArray[np.int64]
    bounds: NDArray[np.int64]
    buffer: NDArray[np.uint8]
    state: NDArray[np.int64]  # a counter of finished reads, and a flag that stops them

    @classmethod
    def create(
        cls, paths: Sequence[str], files: NDArray[np.int64], offsets: NDArray[np.int64], size: int
    ) -> ReadRequest:
        """Request `size` bytes at each of the sorted positions. Adjacent ones take one read."""
        is_adjacent = (np.diff(offsets, prepend=0) == size) & (np.diff(files, prepend=-1) == 0)
        starts, buffer = np.flatnonzero(~is_adjacent), np.empty(size * len(files), np.uint8)
        bounds = size * np.append(starts, len(files))
        return cls(paths, files[starts], offsets[starts], bounds, buffer, np.zeros(2, np.int64))


@compile_cached
def _read_in_two_passes(
    paths: NDArray[np.uint8],
    files: NDArray[np.int64],
    offsets: NDArray[np.int64],
    bounds: NDArray[np.int64],
    buffer: NDArray[np.uint8],
    state: NDArray[np.int64],
) -> int:
    """The first pass takes the cached ranges and queues the others, so the disk reads them in
    parallel. Nothing here needs the GIL."""
    is_done, io_vector = np.zeros(len(files), np.bool_), np.empty(2, np.int64)
    for may_wait in False, True:
        descriptor, open_file, failed_file = -1, -1, -1
        for index in range(len(files)):
            if is_done[index] or state[ABANDONED]:
                continue
            if files[index] != open_file:
                if descriptor >= 0:
                    _close(descriptor)
                open_file = files[index]
                descriptor = _open(paths[open_file].ctypes.data, _OPEN_FLAGS)
                _advise(descriptor, 0, 0, _RANDOM)
            address, offset = buffer[bounds[index] :].ctypes.data, offsets[index]
            size = bounds[index + 1] - bounds[index]
            if may_wait:
                if _pread(descriptor, address, size, offset) != size:
                    failed_file = open_file
                    break
            else:
                io_vector[0], io_vector[1] = address, size
                count = _preadv2(descriptor, io_vector.ctypes.data, 1, offset, _NOWAIT)
                is_done[index] = count == size
                if count != size:
                    _advise(descriptor, offset, size, _WILLNEED)
            state[PROGRESS] += 1
        if descriptor >= 0:
            _close(descriptor)
    return failed_file


def _read_portably(request: ReadRequest) -> int:
    paths, files, offsets, bounds, buffer, state = request
    view, starts = buffer.data, bounds.tolist()
    for file_index in np.unique(files).tolist():
        first, last = np.searchsorted(files, [file_index, file_index + 1]).tolist()
        try:
            with open(paths[file_index], "rb", buffering=0) as file:
                for index, offset in enumerate(offsets[first:last].tolist(), first):
                    if state[ABANDONED]:
                        return -1
                    target = view[starts[index] : starts[index + 1]]
                    file.seek(offset)
                    if file.readinto(target) != len(target):
                        return int(file_index)
                    state[PROGRESS] += 1
        except OSError:
            return int(file_index)
    return -1


def read_ranges(request: ReadRequest) -> int:
    """Fill the buffer. Return the index of a path that is absent, short or unreadable, or -1."""
    if not HAS_BATCHED_READS:
        return _read_portably(request)
    paths = np.array([os.fsencode(path) + b"\0" for path in request.paths])
    return int(_read_in_two_passes(paths.view(np.uint8).reshape(len(paths), -1), *request[1:]))


def prepare_reads() -> None:
    """Compile the kernel or load it from the cache, so that no read waits for that."""
    empty = np.zeros(0, np.int64)
    read_ranges(ReadRequest([""], empty, empty, empty, np.zeros(0, np.uint8), empty))
