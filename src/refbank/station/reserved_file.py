"""A state file that is overwritten in its own, preallocated blocks, so that a full disk takes it.

A power loss can tear it, and a copy-on-write file system can refuse it. So it only adds to a file
that is replaced atomically.
"""

from __future__ import annotations

import errno
import os
from pathlib import Path

from refbank.system.files import add_checksum, read_unless_damaged, remove_checksum

_MIN_FREE_BYTES = 2**16  # The content may grow while the disk is full.


def write_reserved_file(path: Path, content: bytes) -> None:
    """`content` has no null byte. Raises OSError if it does not fit, or cannot be stored."""
    data = add_checksum(content) + b"\0"
    with open(
        os.open(path, os.O_RDWR | os.O_CREAT | getattr(os, "O_BINARY", 0), 0o600), "r+b", 0
    ) as file:
        size = os.fstat(file.fileno()).st_size
        if size < len(data) * 3 // 2 + _MIN_FREE_BYTES:
            file.seek(size)
            try:
                file.write(bytes(2 * (len(data) + _MIN_FREE_BYTES) - size))
            except OSError:
                if size < len(data):
                    raise
            file.seek(0)
        if file.write(data) < len(data):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))
        os.fsync(file.fileno())


def read_reserved_file(path: Path) -> bytes | None:
    """Return None if the file is absent or torn."""
    try:
        return remove_checksum((read_unless_damaged(path) or b"").partition(b"\0")[0])
    except FileNotFoundError:
        return None
