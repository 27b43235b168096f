"""The disk space that a compaction may take. This module does not import Numba."""

from __future__ import annotations

import shutil
from pathlib import Path

# Left for acknowledgements, the metadata store and the deltas that publish them.
_RESERVE_FRACTION = 0.2  # of a small disk
_MAX_RESERVE_BYTES = 6 * 2**30  # a full merge backlog and its delta
_MAX_DELTA_RESERVE_BYTES = 2 * 2**30  # on a scoring-only node


class InsufficientSpaceError(OSError):
    """A compaction would leave less than the reserve free. The disk itself is not full."""


def estimate_base_bytes(row_count: int, dimension: int) -> int:
    """Return the size of shard bases: the float32 rows, their codes and their IDs."""
    return row_count * (5 * dimension + 100)


def _compute_reserve_bytes(disk_bytes: int) -> int:
    return int(min(_RESERVE_FRACTION * disk_bytes, _MAX_RESERVE_BYTES))


def measure_spare_bytes(directory: Path) -> int:
    """Return the free bytes beyond the reserve."""
    usage = shutil.disk_usage(directory)
    return usage.free - _compute_reserve_bytes(usage.total)


def check_spare_space(directory: Path, byte_count: int, *, stores_uploads: bool = True) -> None:
    """Raise InsufficientSpaceError unless writing `byte_count` bytes leaves the reserve free."""
    usage = shutil.disk_usage(directory)
    reserve_bytes = _compute_reserve_bytes(usage.total)
    if not stores_uploads:
        reserve_bytes = min(reserve_bytes, _MAX_DELTA_RESERVE_BYTES)
    if byte_count + reserve_bytes > usage.free:
        raise InsufficientSpaceError(
            f"the disk has {usage.free / 1e6:,.0f} MB free; compaction needs "
            f"{byte_count / 1e6:,.0f} MB, and leaves {reserve_bytes / 1e6:,.0f} MB for new rows"
        )
