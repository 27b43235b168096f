"""Maps Linux shared memory with huge pages, which it lacks by default and the search gains from."""

from __future__ import annotations

import ctypes
import mmap
import os
import sys
import weakref

import numpy as np

assert sys.platform == "linux"

HUGE_PAGE_BYTES = 2**21
_MAP_FIXED = 0x10
_MADV_COLLAPSE = 25  # since Linux 6.1

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_void_p
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def map_aligned(descriptor: int, size: int) -> memoryview:
    """Map `size` bytes read-only, at a multiple of the huge page size, as `mmap.mmap` cannot.

    A duplicate of `descriptor` stays open until the last view is gone.
    """
    reservation = mmap.mmap(-1, size + HUGE_PAGE_BYTES, mmap.MAP_PRIVATE, mmap.PROT_READ)
    start = np.frombuffer(reservation, np.uint8).ctypes.data
    offset, flags = -start % HUGE_PAGE_BYTES, mmap.MAP_SHARED | _MAP_FIXED
    if _libc.mmap(start + offset, size, mmap.PROT_READ, flags, descriptor, 0) != start + offset:
        raise OSError(ctypes.get_errno(), f"cannot map {size} bytes of shared memory")
    weakref.finalize(reservation, os.close, os.dup(descriptor)).atexit = False
    return memoryview(reservation)[offset : offset + size]


def allocate_huge_pages(descriptor: int, mapping: memoryview) -> None:
    """Back the still empty `mapping` of `descriptor` with huge pages, where the kernel has any."""
    start = np.frombuffer(mapping, np.uint8).ctypes.data
    for offset in range(0, len(mapping) - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES):
        os.pwrite(descriptor, b"\0", offset)  # The kernel skips a range without any page.
        _libc.madvise(start + offset, HUGE_PAGE_BYTES, _MADV_COLLAPSE)
