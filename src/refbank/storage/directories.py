"""The interface between stored files and their medium, and its implementation on a file system."""

from __future__ import annotations

import contextlib
import os
import shutil
from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Protocol

from refbank.errors import ConflictError
from refbank.storage.blob_files import BlobFile
from refbank.system import files


class LockLostError(ConflictError):
    """Another process has written, or has begun to read, under a lock that this one had held."""

    def __init__(self, message: str, owner: str) -> None:
        super().__init__(message)
        self.owner = owner  # the argument of `hold_lock`


class PendingFile(Protocol):
    """A file that no reader sees before `commit`. Always call `discard`."""

    def write(self, data: bytes | memoryview) -> None: ...

    def commit_as(self, name: str, *, syncs_directory: bool = True) -> None: ...

    def discard(self) -> None: ...


class Directory(Protocol):
    """Named files. Each write is atomic, and durable when it returns.

    An absent file raises FileNotFoundError, and a failure of the medium another OSError. A write
    that has raised may have taken effect.
    """

    @property
    def path(self) -> Path | None:
        """None unless the files are on a file system."""

    def __truediv__(self, name: str) -> Directory:
        """Return a subdirectory, which need not exist."""

    def resolve_address(self) -> str:
        """Return a text that differs for each copy of the directory."""

    def cache_listings(self) -> Directory:
        """Return a view that may miss other writers' changes after its first use."""

    def create_directory(self) -> None: ...

    def iterate_names(self) -> Iterator[str]: ...

    def measure_file(self, name: str) -> int: ...

    def open_file(self, name: str, pack_name: str | None = None) -> BlobFile: ...

    def create_file(self) -> PendingFile: ...

    def read_checked_file(self, name: str) -> bytes | None:
        """Return None if the file is absent or corrupt."""

    def write_checked_file(self, name: str, content: bytes) -> None: ...

    def move_file(self, name: str, target: Directory, target_name: str) -> None:
        """`target` is on the same medium. An interruption may leave both files."""

    def delete_file(self, name: str) -> None:
        """Do nothing if the file is absent."""

    def delete_directory(self) -> None: ...

    def hold_lock(self, owner: str, *, is_shared: bool = False) -> AbstractContextManager[None]:
        """Raises ConflictError, which names `owner`. A shared lock needs no write access."""

    def is_locked(self) -> bool:
        """Return whether the exclusive lock is held, or on S3 has not been released."""

    def open_local_copy(self, subdirectory: str) -> AbstractContextManager[Directory]:
        """Return a directory on a file system that has at least the same `subdirectory`."""


class LocalDirectory:
    def __init__(self, path: Path, description: str | None = None) -> None:
        self.path, self._prefix, self._description = path, f"{path}{os.sep}", description

    def __str__(self) -> str:
        return self._description or str(self.path)

    def __truediv__(self, name: str) -> LocalDirectory:
        return LocalDirectory(self.path / name, self._description and f"{self}/{name}")

    def resolve_address(self) -> str:
        return str(self.path.resolve())

    def cache_listings(self) -> LocalDirectory:
        return self

    def create_directory(self) -> None:
        files.create_directory(self.path)

    def iterate_names(self) -> Iterator[str]:
        with os.scandir(self.path) as entries:
            yield from (entry.name for entry in entries)

    def measure_file(self, name: str) -> int:
        return os.stat(self._prefix + name).st_size

    def open_file(self, name: str, pack_name: str | None = None) -> BlobFile:
        return BlobFile.open_file(self._prefix + name, pack_name)

    def create_file(self) -> PendingFile:
        return files.AtomicFile(self.path)

    def read_checked_file(self, name: str) -> bytes | None:
        return files.read_checked_file(self.path / name)

    def write_checked_file(self, name: str, content: bytes) -> None:
        files.write_checked_file(self.path / name, content)

    def move_file(self, name: str, target: Directory, target_name: str) -> None:
        assert target.path is not None
        files.replace_file(self.path / name, target.path / target_name)

    def delete_file(self, name: str) -> None:
        files.delete_unused_file(self.path / name)

    def delete_directory(self) -> None:
        if self.path.exists():
            shutil.rmtree(self.path)

    def hold_lock(self, owner: str, *, is_shared: bool = False) -> AbstractContextManager[None]:
        if not is_shared:
            return files.lock_directory(self.path, owner, uses_file=True)  # It is often on NFS.
        try:
            files.check_file_owner(self.path)
        except ConflictError:  # Its owner could not open a lock file that this user creates.
            if not os.path.exists(self.path / files.LOCK_FILE_NAME):
                return contextlib.nullcontext()
        return files.lock_directory_for_reading(self.path, owner)

    def is_locked(self) -> bool:
        if (self.path / files.LOCK_FILE_NAME).exists():
            try:
                with files.lock_directory_for_reading(self.path, "writer"):
                    pass
            except ConflictError:
                return True
        return False

    def open_local_copy(self, subdirectory: str) -> AbstractContextManager[Directory]:
        return contextlib.nullcontext(self)


def delete_partial_files(directory: Directory) -> None:
    """Remove what a crash left. No writer may be open."""
    for name in [n for n in directory.iterate_names() if n.endswith(files.AtomicFile.SUFFIX)]:
        directory.delete_file(name)
