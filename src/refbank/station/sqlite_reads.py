"""Reads a station's SQLite files from any process, also on a full or read-only disk."""

from __future__ import annotations

import contextlib
import shutil
import sqlite3
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Literal, TypeVar

from refbank.forks import run_sqlite_call

T = TypeVar("T")

_WRITE_REFUSAL_CODES = (sqlite3.SQLITE_READONLY, sqlite3.SQLITE_CANTOPEN)


def read_database(
    path: Path,
    mode: Literal["ro", "rw"],
    read: Callable[[sqlite3.Connection], T],
    busy_timeout_seconds: float = 5.0,
) -> T:
    """Return the result of `read`. With "rw", a crash's journal may be rolled back in place.

    Raises `sqlite3.Error` or OSError.
    """

    def read_file(file_path: Path, query: str) -> T:
        uri = f"{file_path.absolute().as_uri()}?{query}"
        connection = sqlite3.connect(uri, timeout=busy_timeout_seconds, uri=True)
        with contextlib.closing(connection):
            return read(connection)

    try:
        return run_sqlite_call(read_file, path, f"mode={mode}")
    except sqlite3.OperationalError as error:
        is_disk_full = error.sqlite_errorcode == sqlite3.SQLITE_IOERR_SHMSIZE
        if not is_disk_full and error.sqlite_errorcode & 0xFF not in _WRITE_REFUSAL_CODES:
            raise
    # SQLite must write to roll back a journal, and to index a write-ahead log.
    log_paths = [Path(f"{path}{suffix}") for suffix in ("-journal", "-wal")]
    if not (log_paths := [log for log in log_paths if log.exists() and log.stat().st_size]):
        return run_sqlite_call(read_file, path, "mode=ro&immutable=1")
    with tempfile.TemporaryDirectory() as directory:
        for source in (path, *log_paths):
            shutil.copyfile(source, Path(directory, source.name))
        return run_sqlite_call(read_file, Path(directory, path.name), "mode=rw")


def confirm_corruption(path: Path) -> bool:
    """Tell a corrupt file from a failed read, which SQLite reports with the same code.

    It releases this process's POSIX locks on `path`, so no write transaction may be open.
    """

    def check_integrity(connection: sqlite3.Connection) -> bool:
        return connection.execute("PRAGMA integrity_check(1)").fetchall() == [("ok",)]

    for _ in range(2):  # Read errors may end between the check and the plain read.
        try:
            try:
                if read_database(path, "ro", check_integrity):
                    return False
            except sqlite3.DatabaseError as error:
                if isinstance(error, sqlite3.OperationalError):
                    return False
            for file_path in filter(Path.exists, (path, Path(f"{path}-wal"))):
                with file_path.open("rb") as file:
                    while file.read(2**20):
                        pass
        except OSError:
            return False
    return True
