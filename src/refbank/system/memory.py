"""The memory that this process may use: the machine's, within the limits of its control groups."""

import contextlib
import ctypes
import os
import platform
import sys
from pathlib import Path

import psutil

from refbank.system.cgroups import read_memory_limits

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_MAX_REUSED_BYTES = 24 * 2**20  # A part of 3,136 x 1,536 has 19 MB.


def _read_machine_memory() -> tuple[int, int]:
    """Return the total and the available bytes."""
    try:
        memory = psutil.virtual_memory()
    except OSError:  # systemd's ProcSubset=pid hides /proc/meminfo.
        total_bytes = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
        return total_bytes, total_bytes // 2
    return memory.total, memory.available


def read_total_memory_bytes() -> int:
    return int(min(_read_machine_memory()[0], read_memory_limits()[0]))


def read_available_memory_bytes() -> int:
    return int(min(_read_machine_memory()[1], read_memory_limits()[1]))


def prefer_as_oom_victim() -> None:
    """Ask Linux to kill this process before others when the memory is exhausted."""
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")


def reuse_request_buffers() -> None:
    """Have glibc keep freed buffers, instead of mapping and zeroing new ones for each request."""
    if platform.libc_ver()[0] == "glibc":
        libc = ctypes.CDLL(None)
        libc.mallopt(_M_MMAP_THRESHOLD, _MAX_REUSED_BYTES)
        libc.mallopt(_M_TRIM_THRESHOLD, 2 * _MAX_REUSED_BYTES)


def release_free_memory() -> None:
    """Return freed memory to the system. glibc otherwise keeps much of what an update has used."""
    if sys.platform == "linux":
        with contextlib.suppress(AttributeError):  # another C library
            ctypes.CDLL(None).malloc_trim(0)
