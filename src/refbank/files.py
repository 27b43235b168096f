"""Atomic, durable file writes, readable by the owner alone."""

from __future__ import annotations

import contextlib
import fcntl
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3

from refbank.errors import ConflictError, InvalidInputError


def sync_file(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_directory(directory: Path) -> None:
    sync_file(directory)


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing parents so that they survive a power loss."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)


@contextlib.contextmanager
def lock_directory(directory: Path, owner: str) -> Iterator[None]:
    """Create `directory` and hold its exclusive lock. `owner` names the user in the error."""
    create_directory(directory)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConflictError(f"another {owner} is using {directory}") from None
        yield
    finally:
        # A forked child shares the lock, and closing the descriptor alone would not release it.
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


class AtomicFile:
    """A temporary file in `directory` that `commit` publishes and `discard` removes."""

    SUFFIX = ".partial"

    def __init__(self, directory: Path) -> None:
        descriptor, name = tempfile.mkstemp(dir=directory, suffix=self.SUFFIX)
        self._path = Path(name)
        self._file = os.fdopen(descriptor, "wb", buffering=0)

    def write(self, data: bytes | memoryview) -> None:
        remaining = memoryview(data)
        while remaining:
            remaining = remaining[self._file.write(remaining) :]

    def commit(self, path: Path) -> None:
        os.fsync(self._file.fileno())
        self._path.replace(path)
        sync_directory(path.parent)

    def discard(self) -> None:
        """Release the file. After `commit`, the published file stays."""
        self._file.close()
        self._path.unlink(missing_ok=True)


def write_file_atomically(path: Path, data: bytes) -> None:
    file = AtomicFile(path.parent)
    try:
        file.write(data)
        file.commit(path)
    finally:
        file.discard()


def write_checked_file(path: Path, content: bytes) -> None:
    """Write `content` atomically, preceded by a line with its checksum."""
    write_file_atomically(path, blake3(content).hexdigest().encode() + b"\n" + content)


def read_checked_file(path: Path) -> bytes | None:
    """Return what `write_checked_file` wrote, or None if the file is absent or corrupt."""
    try:
        checksum, _, content = path.read_bytes().partition(b"\n")
    except FileNotFoundError:
        return None
    return content if checksum == blake3(content).hexdigest().encode() else None


def check_suffix(path: Path, expected_suffix: str) -> None:
    """Refuse an output `path` that names another format. A number or a date is no format."""
    if path.suffix[1:2].isalpha() and path.suffix.lower() != expected_suffix:
        raise InvalidInputError(
            f"{path} has the suffix {path.suffix}, but the output is in the {expected_suffix} "
            f"format; name it {path.with_suffix(expected_suffix)}"
        )
