"""The memory that this process may use: the machine's, within the limits of its control groups."""

import psutil

from refbank.cgroups import read_memory_limits


def read_total_memory_bytes() -> int:
    return int(min(psutil.virtual_memory().total, read_memory_limits()[0]))


def read_available_memory_bytes() -> int:
    return int(min(psutil.virtual_memory().available, read_memory_limits()[1]))
