"""Atomic, durable file writes, readable by the owner alone."""

from __future__ import annotations

import contextlib
import errno
import os
import shutil
import sqlite3
import stat
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from blake3 import blake3

from refbank.errors import ConflictError, InvalidInputError
from refbank.forks import reset_after_forks

try:
    import fcntl
except ImportError:  # Windows
    fcntl = None  # type: ignore[assignment]

_IS_WINDOWS = sys.platform == "win32"
_O_OBTAIN_DIR = 0x2000  # lets the C runtime of Windows open a directory
_OPEN_FILE_RETRY_DELAYS_SECONDS = (0.01, 0.02, 0.05, 0.1, 0.3, 0.5)
# A bad sector; and a checksum or a structure that the file system finds corrupt (EUCLEAN).
_MEDIA_ERRNOS = (errno.EIO, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO))
# ERROR_CRC, _SECTOR_NOT_FOUND, _READ_FAULT, _DATA_CHECKSUM_ERROR, _DEVICE_HARDWARE_ERROR,
# _IO_DEVICE, _FILE_CORRUPT and _DISK_CORRUPT
_WINDOWS_MEDIA_ERRORS = (23, 27, 30, 323, 483, 1117, 1392, 1393)
LOCK_FILE_NAME = "lock"

_lock_descriptors: set[int] = set()


def is_media_error(error: BaseException) -> bool:
    """Return whether a read failed on the file's stored bytes, as on a bad sector.

    Any other error, such as EMFILE or a refused `open`, says nothing about the file's content.
    """
    if not isinstance(error, OSError):
        return False
    if (code := getattr(error, "winerror", None)) is not None:
        return code in _WINDOWS_MEDIA_ERRORS
    # The C runtime of Windows turns those codes into EACCES or EINVAL. Unlike the error of an
    # `open`, that of a read names no file.
    if _IS_WINDOWS and error.errno in (errno.EACCES, errno.EINVAL):
        return error.filename is None
    return error.errno in _MEDIA_ERRNOS


def sync_file(path: Path) -> None:
    descriptor = os.open(path, os.O_RDWR | _O_OBTAIN_DIR if _IS_WINDOWS else os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_directory(directory: Path) -> None:
    try:
        sync_file(directory)
    except OSError:
        # Windows syncs only directories that the user may write, and not on every file system.
        if not _IS_WINDOWS:
            raise


def _rename_file(source: Path, target: Path) -> None:
    """Windows refuses while a reader or a virus scanner has either file open."""
    for delay_seconds in _OPEN_FILE_RETRY_DELAYS_SECONDS if _IS_WINDOWS else ():
        try:
            source.replace(target)
            break
        except PermissionError:
            time.sleep(delay_seconds)
    else:
        source.replace(target)


def replace_file(source: Path, target: Path) -> None:
    """Rename durably."""
    _rename_file(source, target)
    sync_directory(target.parent)


def delete_unused_file(path: Path) -> None:
    """Windows cannot delete an open or mapped file, which then stays until the next cleanup."""
    try:
        path.unlink(missing_ok=True)
    except PermissionError:
        if not _IS_WINDOWS:
            raise


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing parents so that they survive a power loss."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)


def list_directory(directory: Path) -> list[Path]:
    """Return the entries, without a mount point's `lost+found`; none if `directory` is absent."""
    paths = directory.iterdir() if directory.exists() else ()
    return [path for path in paths if path.name != "lost+found"]


def clear_directory(directory: Path) -> None:
    """Delete only the contents, since `directory` may be a mount point or a symbolic link."""
    for path in list_directory(directory):
        if path.is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink()


def _acquire_lock(
    stack: contextlib.ExitStack, directory: Path, uses_file: bool, is_shared: bool = False
) -> bool:
    if fcntl is None:  # SQLite has the operating system's file locks on every platform.
        connection = sqlite3.connect(directory / LOCK_FILE_NAME, 0, check_same_thread=False)
        stack.callback(connection.close)
        statement = "BEGIN; SELECT * FROM sqlite_master" if is_shared else "BEGIN EXCLUSIVE"
        try:
            connection.executescript(f"PRAGMA journal_mode = OFF; {statement}")
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_BUSY:
                raise
            return False
        return True
    if uses_file:
        access_mode = os.O_RDONLY if is_shared else os.O_WRONLY
        descriptor = os.open(directory / LOCK_FILE_NAME, access_mode | os.O_CREAT, 0o600)
    else:
        descriptor = os.open(directory, os.O_RDONLY)
    _lock_descriptors.add(descriptor)
    stack.callback(_release_lock, descriptor, os.getpid())
    try:
        fcntl.flock(descriptor, (fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _release_lock(descriptor: int, process_id: int) -> None:
    if os.getpid() == process_id:
        _lock_descriptors.remove(descriptor)
        with contextlib.suppress(OSError):  # The file system may have no locks.
            fcntl.flock(descriptor, fcntl.LOCK_UN)  # A child that was just forked still shares it.
        os.close(descriptor)


def _close_inherited_locks() -> None:
    """Otherwise a worker that outlives its killed parent would lock out the parent's successor."""
    while _lock_descriptors:
        os.close(_lock_descriptors.pop())


reset_after_forks(_close_inherited_locks)


@contextlib.contextmanager
def lock_directory(directory: Path, owner: str, *, uses_file: bool = False) -> Iterator[None]:
    """Create `directory` and hold its exclusive lock. `owner` names the user in the error.

    With `uses_file`, and always on Windows, the lock is on a file in it. NFS needs that.
    """
    create_directory(directory)
    with contextlib.ExitStack() as stack:
        if not _acquire_lock(stack, directory, uses_file):
            raise ConflictError(f"another {owner} is using {directory}")
        yield


@contextlib.contextmanager
def lock_directory_for_reading(directory: Path, owner: str) -> Iterator[None]:
    """Hold a shared lock, which excludes `lock_directory` with `uses_file`.

    No lock is held if none is available, as on a read-only medium that lacks the lock file.
    """
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError, sqlite3.OperationalError):
            if not _acquire_lock(stack, directory, uses_file=True, is_shared=True):
                raise ConflictError(f"another {owner} is using {directory}")
        yield


class AtomicFile:
    """A temporary file in `directory` that `commit` publishes and `discard` removes."""

    SUFFIX = ".partial"

    def __init__(self, directory: Path) -> None:
        descriptor, name = tempfile.mkstemp(dir=directory, suffix=self.SUFFIX)
        self._directory, self.path = directory, Path(name)
        self._file = os.fdopen(descriptor, "wb", buffering=0)
        self._is_renamed = False

    def write(self, data: bytes | memoryview) -> None:
        remaining = memoryview(data)
        while remaining:
            remaining = remaining[self._file.write(remaining) :]

    def commit(self, path: Path, *, syncs_directory: bool = True) -> None:
        """Without `syncs_directory`, the name is durable only after the caller's sync."""
        os.fsync(self._file.fileno())
        self._file.close()
        _rename_file(self.path, path)
        self._is_renamed = True
        if syncs_directory:
            sync_directory(path.parent)

    def commit_as(self, name: str, *, syncs_directory: bool = True) -> None:
        self.commit(self._directory / name, syncs_directory=syncs_directory)

    def discard(self) -> None:
        """Release the file. After `commit`, the published file stays."""
        self._file.close()
        if not self._is_renamed:
            delete_unused_file(self.path)


def write_file_atomically(path: Path, data: bytes, *, syncs_directory: bool = True) -> None:
    file = AtomicFile(path.parent)
    try:
        file.write(data)
        file.commit(path, syncs_directory=syncs_directory)
    finally:
        file.discard()


def _is_replaceable(path: Path) -> bool:
    target = path.resolve()
    is_descriptor = path.as_posix().startswith(("/dev/std", "/dev/fd/", "/proc/"))
    if is_descriptor or not os.access(target.parent, os.R_OK | os.W_OK):
        return False
    is_plain_file = target.is_file() and not os.path.ismount(target)
    return not target.exists() or (is_plain_file and os.access(target, os.W_OK))


def is_overwritten_in_place(path: Path) -> bool:
    """Return whether opening `path` with `open_private_file` truncates an existing file."""
    return not _is_replaceable(path) and path.is_file() and os.access(path, os.W_OK)


@contextlib.contextmanager
def _open_in_place(path: Path) -> Iterator[BinaryIO]:
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        if stat.S_ISREG(os.fstat(file.fileno()).st_mode):  # An existing file keeps its mode.
            with contextlib.suppress(PermissionError):  # FAT and some network shares have none.
                path.chmod(0o600)
        yield file


@contextlib.contextmanager
def open_private_file(path: Path, *, is_spooled: bool = False) -> Iterator[BinaryIO]:
    """Open an output `path`, which may be a pipe or a device, for its owner alone.

    A regular file is replaced only if the block succeeds, unless it cannot be renamed.
    With `is_spooled`, the block gets a seekable file, and its failure changes no kind of output.
    """
    if _is_replaceable(path):
        target = path.resolve()
        descriptor, name = tempfile.mkstemp(dir=target.parent, suffix=AtomicFile.SUFFIX)
        try:
            with open(descriptor, "wb") as file:
                yield file
                file.flush()
                os.fsync(descriptor)
            try:
                replace_file(Path(name), target)
            except OSError as error:
                if error.errno != errno.EBUSY:
                    raise
                # `ismount` misses a bind mount from the parent directory's file system.
                with open(name, "rb") as source, _open_in_place(target) as output:
                    shutil.copyfileobj(source, output)
        finally:
            delete_unused_file(Path(name))
        return
    if is_spooled:
        with tempfile.TemporaryFile() as spool:
            yield spool
            spool.seek(0)
            with open_private_file(path) as output:
                shutil.copyfileobj(spool, output)
        return
    with _open_in_place(path) as file:
        yield file


def check_file_owner(path: Path) -> None:
    """Refuse another user than the owner of `path`, who could not read this process's files."""
    if not _IS_WINDOWS and path.exists() and (user_id := path.stat().st_uid) != os.geteuid():
        raise ConflictError(
            f"{path} belongs to uid={user_id}, but this process has uid={os.geteuid()}; run the "
            "command as that user, such as with `runuser -u refbank --`"
        )


def add_checksum(content: bytes) -> bytes:
    return blake3(content).hexdigest().encode() + b"\n" + content


def remove_checksum(data: bytes) -> bytes | None:
    """Return the argument of `add_checksum`, or None if `data` is corrupt."""
    checksum, _, content = data.partition(b"\n")
    return content if checksum == blake3(content).hexdigest().encode() else None


def write_checked_file(path: Path, content: bytes, *, syncs_directory: bool = True) -> None:
    """Write `content` atomically, preceded by a line with its checksum."""
    write_file_atomically(path, add_checksum(content), syncs_directory=syncs_directory)


def read_unless_damaged(path: Path) -> bytes | None:
    """Return the file's content, or None if two reads fail with a media error."""
    for _ in range(2):
        try:
            return path.read_bytes()
        except OSError as error:
            if not is_media_error(error):
                raise
    return None


def read_checked_file(path: Path) -> bytes | None:
    """Return what `write_checked_file` wrote, or None if the file is absent or corrupt."""
    try:
        return remove_checksum(read_unless_damaged(path) or b"")
    except FileNotFoundError:
        return None


def check_suffix(path: Path, expected_suffix: str) -> None:
    """Refuse an output `path` that names another format. A number or a date is no format."""
    if path.suffix[1:2].isalpha() and path.suffix.lower() != expected_suffix:
        raise InvalidInputError(
            f"{path} has the suffix {path.suffix}, but the output is in the {expected_suffix} "
            f"format; name it {path.with_suffix(expected_suffix)}"
        )
