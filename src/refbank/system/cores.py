"""The cores that this process may use, and a thread's priority on them."""

import contextlib
import ctypes
import math
import os
import sys

from refbank.system.cgroups import read_core_limit

# Mild, because such a thread sometimes holds the GIL, and then scoring waits for it.
_NICENESS = 5
_WINDOWS_BELOW_NORMAL_PRIORITY = -1


def count_available_cores() -> int:
    """Round a CPU quota down: with more threads, the kernel pauses all of them in each period."""
    try:
        core_count = len(os.sched_getaffinity(0))
    except (AttributeError, OSError):
        core_count = os.cpu_count() or 1
    return max(math.floor(min(core_count, read_core_limit())), 1)


def lower_thread_priority() -> None:
    """Make the calling thread yield its core to scoring threads, if the system permits that."""
    if sys.platform == "win32":
        kernel32 = ctypes.windll.kernel32
        thread = ctypes.c_void_p(kernel32.GetCurrentThread())
        kernel32.SetThreadPriority(thread, _WINDOWS_BELOW_NORMAL_PRIORITY)
    elif sys.platform == "linux":  # Elsewhere the priority belongs to the whole process.
        with contextlib.suppress(AttributeError, OSError):
            os.nice(_NICENESS)
