"""The cores that this process may use, and which of them a thread runs on."""

import contextlib
import ctypes
import math
import os
import sys
from collections.abc import Sequence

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


def spread_threads(native_ids: Sequence[int]) -> set[int] | None:
    """Restrict sleeping threads to disjoint sets of the cores that the caller does not run on.

    In a virtual machine, Linux takes halted cores for busy ones, and wakes many threads on few
    cores. Each thread must pass the result to `restore_affinity` once it runs.
    """
    if _libc is not None:
        with contextlib.suppress(AttributeError, OSError):
            allowed_cores = os.sched_getaffinity(0)
            other_cores = sorted(allowed_cores - {_libc.sched_getcpu()})
            for index, native_id in enumerate(native_ids[: len(other_cores)]):
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(native_id, other_cores[index :: len(native_ids)])
            return allowed_cores
    return None


def restore_affinity(allowed_cores: set[int] | None) -> None:
    if allowed_cores is not None:
        with contextlib.suppress(OSError):
            os.sched_setaffinity(0, allowed_cores)
