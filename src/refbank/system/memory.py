"""The memory that this process may use: the machine's, within the limits of its control groups."""

import contextlib
import ctypes
import sys

import psutil

from refbank.system.cgroups import read_memory_limits


def read_total_memory_bytes() -> int:
    return int(min(psutil.virtual_memory().total, read_memory_limits()[0]))


def read_available_memory_bytes() -> int:
    return int(min(psutil.virtual_memory().available, read_memory_limits()[1]))


def release_free_memory() -> None:
    """Return freed memory to the system. glibc otherwise keeps much of what an update has used."""
    if sys.platform == "linux":
        with contextlib.suppress(AttributeError):  # another C library
            ctypes.CDLL(None).malloc_trim(0)
