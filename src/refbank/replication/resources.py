"""Decides whether a station has the disk space and memory for a version. No I/O."""

from __future__ import annotations

import errno
from collections.abc import Collection

from refbank.errors import UnavailableError
from refbank.protocol.manifests import Manifest

_INDEX_FACTOR = 1.25  # a base's size over that of its float32 rows
# Left for the station's own state, above all its version floor.
_MAX_DISK_RESERVE_BYTES = 256 * 2**20
_DISK_RESERVE_SHARE = 0.05


class ResourceError(UnavailableError):
    """This PC lacks the disk space or the memory for a replica."""


class DiskReserveError(ResourceError):
    """The disk lacks even the space that is left for the station's own state."""


def is_disk_full(error: Exception | None) -> bool:
    if isinstance(error, OSError):
        return error.errno in (errno.ENOSPC, errno.EDQUOT)
    return isinstance(error, DiskReserveError)


def estimate_download_bytes(manifest: Manifest, missing_digests: Collection[str]) -> int:
    row_count = 0.0
    for shard in manifest.shards:
        row_count += _INDEX_FACTOR * shard.base_row_count * (shard.base in missing_digests)
        missing_count = sum(digest in missing_digests for digest in shard.deltas)
        row_count += shard.changed_row_count * missing_count / max(len(shard.deltas), 1)
    return int(4 * manifest.dimension * row_count)


def check_disk_space(download_bytes: int, free_bytes: int, total_bytes: int) -> None:
    reserve_bytes = min(_MAX_DISK_RESERVE_BYTES, int(_DISK_RESERVE_SHARE * total_bytes))
    if download_bytes > 0 and download_bytes + reserve_bytes > free_bytes:
        error_type = DiskReserveError if free_bytes < reserve_bytes else ResourceError
        raise error_type(
            f"the replica needs {download_bytes + reserve_bytes:,} bytes of free disk space in "
            f"state_directory, which has {free_bytes:,}"
        )


def check_memory(code_bytes: int, available_bytes: int) -> None:
    """Rows can stay on the disk, but codes cannot."""
    if code_bytes > available_bytes:
        raise ResourceError(
            f"the replica needs {code_bytes:,} bytes of memory for its codes, and "
            f"{available_bytes:,} are available"
        )
