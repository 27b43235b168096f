"""The audit trail's SQLite file. Other processes can read it while a station writes."""

from __future__ import annotations

import sqlite3
from collections.abc import Sequence
from pathlib import Path

import msgspec

from refbank.errors import InvalidInputError, UnavailableError
from refbank.formats import check_format_version
from refbank.station.audit.records import VerdictRecord
from refbank.station.sqlite_reads import confirm_corruption, read_database

AUDIT_FILE_NAME = "audit.sqlite"
AUDIT_FORMAT_VERSION = 1
MIN_BUDGET_BYTES = 2**20
_MAX_LOG_BYTES = 2**22  # of the write-ahead log, and at most 1/8 of the budget
_PAGE_BYTES = 4096
_EVICTION_ROW_COUNT = 64

_SCHEMA = f"""
BEGIN;
CREATE TABLE properties (part_type TEXT NOT NULL);
CREATE TABLE verdicts (record_id INTEGER PRIMARY KEY, part_id TEXT, record TEXT NOT NULL);
CREATE INDEX verdicts_by_part_id ON verdicts (part_id) WHERE part_id IS NOT NULL;
PRAGMA user_version = {AUDIT_FORMAT_VERSION};
"""


def _read_pragma(connection: sqlite3.Connection, name: str) -> int:
    return int(connection.execute(f"PRAGMA {name}").fetchone()[0])


class AuditWriter:
    """Not thread-safe. Its methods raise `sqlite3.Error`."""

    def __init__(self, path: Path, part_type: str, budget_bytes: int) -> None:
        log_bytes = min(budget_bytes // 8, _MAX_LOG_BYTES)
        # The rest is for the log, which the last transaction before a checkpoint overfills.
        self._max_page_count = (budget_bytes - 3 * log_bytes) // _PAGE_BYTES
        path.touch(mode=0o600)
        self._connection = connection = sqlite3.connect(path, check_same_thread=False)
        try:
            connection.executescript(
                f"PRAGMA page_size = {_PAGE_BYTES}; PRAGMA auto_vacuum = FULL; "
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; "
                f"PRAGMA journal_size_limit = {log_bytes}; "
                f"PRAGMA wal_autocheckpoint = {log_bytes // _PAGE_BYTES}"
            )
            if _read_pragma(connection, "user_version") == 0:
                with connection:
                    connection.executescript(_SCHEMA)
                    connection.execute("INSERT INTO properties VALUES (?)", (part_type,))
            found_version = _read_pragma(connection, "user_version")
            check_format_version(found_version, AUDIT_FORMAT_VERSION, str(path))
        except BaseException:
            connection.close()
            raise

    def close(self) -> None:
        self._connection.close()

    def _count_used_pages(self) -> int:
        page_count = _read_pragma(self._connection, "page_count")
        return page_count - _read_pragma(self._connection, "freelist_count")

    def append_records(self, records: Sequence[VerdictRecord]) -> None:
        """Store `records` durably, and evict the oldest ones beyond the budget."""
        rows = [(record.part_id, msgspec.json.encode(record).decode()) for record in records]
        with self._connection as connection:
            connection.executemany("INSERT INTO verdicts VALUES (NULL, ?, ?)", rows)
            statement = (
                "DELETE FROM verdicts WHERE record_id < (SELECT min(record_id) FROM verdicts) + ?"
            )
            while self._count_used_pages() > self._max_page_count:
                if connection.execute(statement, (_EVICTION_ROW_COUNT,)).rowcount == 0:
                    break


def _run_query(path: Path, statement: str, *parameters: object) -> list[str]:
    """Return the first column; nothing if no station has created the file yet."""

    def read_rows(connection: sqlite3.Connection) -> list[str]:
        if (found_version := _read_pragma(connection, "user_version")) == 0:
            return []
        check_format_version(found_version, AUDIT_FORMAT_VERSION, str(path))
        return [row[0] for row in connection.execute(statement, parameters)]

    try:
        return read_database(path, "ro", read_rows) if path.exists() else []
    except sqlite3.DatabaseError as error:
        if isinstance(error, sqlite3.OperationalError) or not confirm_corruption(path):
            raise UnavailableError(f"cannot read {path}: {error}") from error
        raise InvalidInputError(f"{path} is corrupt: {error}") from error


def read_records(
    path: Path, part_id: str | None, limit: int, *, newest_first: bool = True
) -> list[VerdictRecord]:
    """Return up to `limit` records of `part_id`, or of all parts if it is None."""
    condition, parameters = ("", ()) if part_id is None else ("WHERE part_id = ?", (part_id,))
    order = "DESC" if newest_first else "ASC"
    statement = f"SELECT record FROM verdicts {condition} ORDER BY record_id {order} LIMIT ?"
    rows = _run_query(path, statement, *parameters, min(limit, 2**63 - 1))
    return [msgspec.json.decode(row, type=VerdictRecord) for row in rows]


def read_part_type(path: Path) -> str | None:
    return next(iter(_run_query(path, "SELECT part_type FROM properties")), None)
