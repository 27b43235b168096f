"""The disk space that versions and compactions take. This module does not import Numba."""

from __future__ import annotations

import shutil
from pathlib import Path

from refbank.protocol.messages import PartType
from refbank.storage.disk_reserve import compute_upload_reserve

# Left for acknowledgements, the metadata store and the deltas that publish them.
_RESERVE_FRACTION = 0.2  # of a small disk
_MAX_RESERVE_BYTES = 6 * 2**30  # a full merge backlog and its delta
_MAX_DELTA_RESERVE_BYTES = 2 * 2**30  # on a scoring-only node
# Of each new row: the tasks' scores and summaries, its assignment, its slot and its row change.
_MERGED_ROW_BYTES = 200
_DELTA_ID_BYTES = 16  # of an added row and of the one that it evicts
_ASSIGNMENT_BYTES, _SLOT_BYTES = 25, 64  # A checkpoint can rewrite all of them.


class InsufficientSpaceError(OSError):
    """A compaction would leave less than the reserve free. The disk itself is not full."""


def estimate_base_bytes(row_count: int, dimension: int) -> int:
    """Return the size of shard bases: the float32 rows, their codes and their IDs."""
    return row_count * (5 * dimension + 100)


def estimate_merge_disk_bytes(part_type: PartType, row_count: int, *, has_head: bool) -> int:
    """Return what one draft with `row_count` new rows writes, apart from optional rewrites.

    With a head, it writes deltas unless it has reserved the space for new bases.
    """
    entering_count, dimension = min(row_count, part_type.capacity), part_type.dimension
    shard_bytes = estimate_base_bytes(entering_count, dimension)
    if has_head:
        shard_bytes = entering_count * (4 * dimension + _DELTA_ID_BYTES)
    return shard_bytes + _MERGED_ROW_BYTES * row_count


def estimate_removal_disk_bytes(dimension: int, row_count: int, vector_count: int) -> int:
    """Return the most that a version writes for removals, without new bases.

    Each removed row of the bank can be replaced by one of the history's other vectors.
    """
    delta_bytes = 4 * dimension * max(min(row_count, vector_count - row_count), 0)
    return delta_bytes + 2 * _SLOT_BYTES * row_count + _ASSIGNMENT_BYTES * vector_count


def _compute_reserve_bytes(disk_bytes: int) -> int:
    return int(min(_RESERVE_FRACTION * disk_bytes, _MAX_RESERVE_BYTES))


def measure_spare_bytes(directory: Path) -> int:
    """Return the free bytes beyond the reserve."""
    usage = shutil.disk_usage(directory)
    return usage.free - _compute_reserve_bytes(usage.total)


def check_spare_space(
    directory: Path,
    byte_count: int,
    claimed_bytes: int = 0,
    removal_bytes: int = 0,
    *,
    stores_uploads: bool = True,
) -> None:
    """Raise InsufficientSpaceError unless writing `byte_count` bytes leaves the reserve free.

    Others are about to write `claimed_bytes`, and a version with removals takes `removal_bytes`.
    """
    usage = shutil.disk_usage(directory)
    reserve_bytes = _compute_reserve_bytes(usage.total)
    if not stores_uploads:
        reserve_bytes = min(reserve_bytes, _MAX_DELTA_RESERVE_BYTES)
    reserve_bytes = max(reserve_bytes, compute_upload_reserve(usage.total, removal_bytes))
    reserve_bytes += claimed_bytes
    if byte_count + reserve_bytes > usage.free:
        raise InsufficientSpaceError(
            f"the disk has {usage.free / 1e6:,.0f} MB free; compaction needs "
            f"{byte_count / 1e6:,.0f} MB, and leaves {reserve_bytes / 1e6:,.0f} MB for new rows"
        )
