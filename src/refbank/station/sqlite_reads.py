"""Reads a station's SQLite files from any process, also on a disk that is mounted read-only."""

from __future__ import annotations

import contextlib
import shutil
import sqlite3
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Literal, TypeVar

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
        with contextlib.closing(sqlite3.connect(uri, busy_timeout_seconds, uri=True)) as connection:
            return read(connection)

    try:
        return read_file(path, f"mode={mode}")
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode & 0xFF not in _WRITE_REFUSAL_CODES:
            raise
    # SQLite must write to roll back a journal, and to index a write-ahead log.
    log_paths = [Path(f"{path}{suffix}") for suffix in ("-journal", "-wal")]
    if not (log_paths := [log for log in log_paths if log.exists() and log.stat().st_size]):
        return read_file(path, "mode=ro&immutable=1")
    with tempfile.TemporaryDirectory() as directory:
        for source in (path, *log_paths):
            shutil.copyfile(source, Path(directory, source.name))
        return read_file(Path(directory, path.name), "mode=rw")
