"""The cores that this process may use, and which of them a thread runs on."""

import contextlib
import ctypes
import math
import os
import sys

from refbank.system.cgroups import read_core_limit

_libc = ctypes.PyDLL(None) if sys.platform == "linux" else None  # Its calls keep the GIL.


def count_available_cores() -> int:
    """Round a CPU quota down: with more threads, the kernel pauses all of them in each period."""
    try:
        core_count = len(os.sched_getaffinity(0))
    except (AttributeError, OSError):
        core_count = os.cpu_count() or 1
    return max(math.floor(min(core_count, read_core_limit())), 1)


def claim_core(used_cores: set[int]) -> None:
    """Add the calling thread's core to `used_cores`. If it is among them, first move to another.

    Linux may wake a thread on its waker's core if the others are busy at that moment, and then
    leaves both there for tens of milliseconds. The thread's affinity is the same afterwards.
    """
    if _libc is None:
        return
    if _libc.sched_getcpu() in used_cores:
        with contextlib.suppress(AttributeError, OSError):  # The latter if no core is left.
            allowed_cores = os.sched_getaffinity(0)
            os.sched_setaffinity(0, allowed_cores - used_cores.copy())
            os.sched_setaffinity(0, allowed_cores)
    used_cores.add(_libc.sched_getcpu())
