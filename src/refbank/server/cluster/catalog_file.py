"""A node's catalog file: a checked snapshot, and for a large one the later changes after it.

Each part is a line with its checksum and a line of JSON. A file with one part is a checked file,
which release 0.5.0 reads too.
"""

from __future__ import annotations

import os
from pathlib import Path

from blake3 import blake3

from refbank.system.files import read_unless_damaged, write_file_atomically

_MIN_APPENDED_SNAPSHOT_BYTES = 2**16  # Rewriting a smaller one costs no more than an append.


def _encode_part(content: bytes) -> bytes:
    return blake3(content).hexdigest().encode() + b"\n" + content


class CatalogFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        # Both are 0 unless this object's last write has succeeded.
        self._snapshot_bytes = self._total_bytes = 0

    def read_parts(self) -> list[bytes]:
        """Return the snapshot and the changes; nothing if the file is absent or corrupt.

        A crash can leave the last change incomplete. No caller was told that it is durable.
        """
        try:
            lines = (read_unless_damaged(self._path) or b"").split(b"\n")
        except FileNotFoundError:
            return []
        parts = lines[1::2]
        checksums = [blake3(part).hexdigest().encode() for part in parts]
        if checksums[:-1] != lines[::2][: len(parts) - 1] or not parts:
            return []
        return parts if checksums[-1] == lines[2 * len(parts) - 2] else parts[:-1]

    @property
    def can_append(self) -> bool:
        """False once the changes are as large as the snapshot, so that both stay bounded."""
        is_large = self._snapshot_bytes >= _MIN_APPENDED_SNAPSHOT_BYTES
        return is_large and self._total_bytes < 2 * self._snapshot_bytes

    def write_snapshot(self, content: bytes) -> None:
        self._snapshot_bytes = self._total_bytes = 0
        write_file_atomically(self._path, data := _encode_part(content))
        self._snapshot_bytes = self._total_bytes = len(data)

    def append_changes(self, content: bytes) -> bool:
        """Return False, and write nothing, if the file is not the one that this object wrote."""
        snapshot_bytes, self._snapshot_bytes = self._snapshot_bytes, 0
        try:
            file = self._path.open("r+b")
        except FileNotFoundError:
            return False
        with file:
            if file.seek(0, os.SEEK_END) != self._total_bytes:
                return False
            self._total_bytes += file.write(b"\n" + _encode_part(content))
            file.flush()
            os.fsync(file.fileno())
        self._snapshot_bytes = snapshot_bytes
        return True
