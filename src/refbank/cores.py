"""The number of cores that this process may use."""

import math
import os

from refbank.cgroups import read_core_limit


def count_available_cores() -> int:
    """Round a CPU quota down: with more threads, the kernel pauses all of them in each period."""
    if hasattr(os, "sched_getaffinity"):
        core_count = len(os.sched_getaffinity(0))
    else:
        core_count = os.cpu_count() or 1
    return max(math.floor(min(core_count, read_core_limit())), 1)
