"""The free space that keeps removals possible on a disk that is otherwise full.

Uploads stop first, so that the acknowledged ones, and removals, can still be merged. Large blobs
of any kind stop next. The rest is for the metadata store and for small files, such as the copies of
ledger entries. Against other programs, a preallocated file keeps a little space.
"""

from __future__ import annotations

import contextlib
import errno
import os
import shutil
from pathlib import Path

from refbank.errors import UnavailableError

# Each reserve is the smaller of a share of the disk and a size.
_UPLOAD_RESERVE = 0.08, 2 * 2**30
_BLOB_RESERVE = 0.03, 2**28  # etcd allocates its log in files of 64 MB.
_BALLAST_NAME, _BALLAST_BYTES = "disk-reserve", 2**24


def _describe_shortage(directory: Path, byte_count: int, reserve: tuple[float, int]) -> str | None:
    usage = shutil.disk_usage(directory)
    reserve_bytes = min(reserve[0] * usage.total, reserve[1])
    if byte_count + reserve_bytes <= usage.free:
        return None
    return (
        f"the disk has {usage.free / 1e6:,.0f} MB free, and keeps {reserve_bytes / 1e6:,.0f} MB "
        "for removals and metadata"
    )


def compute_upload_reserve(disk_bytes: int, removal_bytes: int) -> int:
    """Return the bytes that uploads leave free, if further versions take `removal_bytes`."""
    upload_bytes, blob_bytes = (
        int(min(share * disk_bytes, size)) for share, size in (_UPLOAD_RESERVE, _BLOB_RESERVE)
    )
    return max(upload_bytes, blob_bytes + removal_bytes)


def measure_upload_space(directory: Path, removal_bytes: int = 0) -> int:
    """Return the free bytes above the reserve that uploads leave."""
    usage = shutil.disk_usage(directory)
    return max(usage.free - compute_upload_reserve(usage.total, removal_bytes), 0)


def measure_directory_bytes(directory: Path) -> int:
    """Return the allocated bytes of all files below `directory`, which may be absent."""
    byte_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                byte_count += 512 * os.stat(os.path.join(parent, name)).st_blocks
    return byte_count


def update_ballast(directory: Path) -> None:
    """Delete the preallocated file once the disk is full, and create it when there is room."""
    path = directory / _BALLAST_NAME
    with contextlib.suppress(OSError):  # The node works without it.
        if shutil.disk_usage(directory).free < _BALLAST_BYTES // 4:
            path.unlink(missing_ok=True)
        elif (
            hasattr(os, "posix_fallocate")
            and not (path.exists() and path.stat().st_size == _BALLAST_BYTES)
            and _describe_shortage(directory, _BALLAST_BYTES, _UPLOAD_RESERVE) is None
        ):
            path.touch(0o600)
            with path.open("r+b") as file:
                os.posix_fallocate(file.fileno(), 0, _BALLAST_BYTES)


def check_upload_space(directory: Path, byte_count: int = 0) -> None:
    """Raise UnavailableError, and not OSError: a node whose write has failed starts no merge."""
    if shortage := _describe_shortage(directory, byte_count, _UPLOAD_RESERVE):
        raise UnavailableError(f"a storage node has no space for uploads: {shortage}")


def check_blob_space(directory: Path, byte_count: int) -> None:
    if shortage := _describe_shortage(directory, byte_count, _BLOB_RESERVE):
        raise OSError(errno.ENOSPC, f"No space left on device: {shortage}")
