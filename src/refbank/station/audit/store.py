"""The audit trail's SQLite file. Other processes can read it while a station writes."""

from __future__ import annotations

import sqlite3
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import msgspec

from refbank.errors import InvalidInputError, UnavailableError
from refbank.formats import check_format_version
from refbank.protocol.verdicts import (
    MAX_TALLY_COUNT,
    Tally,
    TallyBatch,
    TrailExtent,
    VerdictFilter,
    VerdictRange,
    unite_tallies,
)
from refbank.station.audit.records import VerdictRecord
from refbank.station.audit.sessions import NumberedVerdict, extend_ranges
from refbank.station.sqlite_reads import confirm_corruption, read_database

AUDIT_FILE_NAME = "audit.sqlite"
AUDIT_FORMAT_VERSION = 1
MIN_BUDGET_BYTES = 2**20
_MAX_LOG_BYTES = 2**22  # of the write-ahead log, and at most 1/8 of the budget
_PAGE_BYTES = 4096
_EVICTION_ROW_COUNT = 64
_BUDGET_BYTES_PER_TALLY = 2048  # Unconfirmed tallies take at most about a twentieth of the budget.
_TIME_MARGIN_SECONDS = 0.001  # SQLite may round a time differently.

NumberedRecord = tuple[int, VerdictRecord]  # with its ID, which rises in the order of storing

_SCHEMA = f"""
BEGIN;
CREATE TABLE properties (part_type TEXT NOT NULL);
CREATE TABLE verdicts (record_id INTEGER PRIMARY KEY, part_id TEXT, record TEXT NOT NULL);
CREATE INDEX verdicts_by_part_id ON verdicts (part_id) WHERE part_id IS NOT NULL;
PRAGMA user_version = {AUDIT_FORMAT_VERSION};
"""
# The tallies that the cluster may lack, and the stored verdicts of each session.
_ADDED_SCHEMA = """
CREATE TABLE IF NOT EXISTS tallies (sequence INTEGER PRIMARY KEY, tally BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS ranges (
    session_id TEXT PRIMARY KEY, last_record_id INTEGER NOT NULL, encoded BLOB NOT NULL
) WITHOUT ROWID;
"""
_MAX_RANGE_COUNT = 20_000  # that an answer has


def _read_pragma(connection: sqlite3.Connection, name: str) -> int:
    return int(connection.execute(f"PRAGMA {name}").fetchone()[0])


def _decode_ranges(rows: Iterable[tuple[str, bytes]]) -> dict[str, VerdictRange]:
    return {key: msgspec.json.decode(encoded, type=VerdictRange) for key, encoded in rows}


class AuditWriter:
    """Not thread-safe. Its methods raise `sqlite3.Error`."""

    def __init__(
        self, path: Path, part_type: str, budget_bytes: int, last_sequence: int = 0
    ) -> None:
        """Its tallies get sequences above `last_sequence`."""
        self._max_tally_count = budget_bytes // _BUDGET_BYTES_PER_TALLY
        self._newest_key: tuple[int, int, int] | None = None  # of the tally with `last_sequence`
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
            connection.executescript(_ADDED_SCHEMA)
            statement = "SELECT count(*), coalesce(max(sequence), 0) FROM tallies"
            self._tally_count, stored_sequence = connection.execute(statement).fetchone()
            self.last_sequence: int = max(last_sequence, stored_sequence)
        except BaseException:
            connection.close()
            raise

    def close(self) -> None:
        self._connection.close()

    def _count_used_pages(self) -> int:
        page_count = _read_pragma(self._connection, "page_count")
        return page_count - _read_pragma(self._connection, "freelist_count")

    def _delete_tallies(self, condition: str, *parameters: int) -> None:
        statement = f"DELETE FROM tallies WHERE {condition}"
        self._tally_count -= self._connection.execute(statement, parameters).rowcount

    def _store_tally(self, tally: Tally) -> None:
        """It supersedes the previous one if both have one key, as most do."""
        if (key := (tally.hour, tally.series_id, tally.version)) == self._newest_key:
            self._delete_tallies("sequence = ?", self.last_sequence)
        self._newest_key, self.last_sequence = key, self.last_sequence + 1
        row = (self.last_sequence, msgspec.msgpack.encode(tally))
        self._tally_count += self._connection.execute(
            "INSERT INTO tallies VALUES (?, ?)", row
        ).rowcount
        if self._tally_count > self._max_tally_count:
            self._delete_tallies("sequence = (SELECT min(sequence) FROM tallies)")

    def _read_ranges(self, session_ids: set[str]) -> dict[str, VerdictRange]:
        statement = "SELECT session_id, encoded FROM ranges WHERE session_id = ?"
        return _decode_ranges(
            row for key in session_ids for row in self._connection.execute(statement, (key,))
        )

    def _evict_records(self) -> None:
        oldest = "(SELECT min(record_id) FROM verdicts)"
        while self._count_used_pages() > self._max_page_count:
            statement = f"DELETE FROM verdicts WHERE record_id < {oldest} + ?"
            if self._connection.execute(statement, (_EVICTION_ROW_COUNT,)).rowcount == 0:
                break
            self._connection.execute(f"DELETE FROM ranges WHERE last_record_id < {oldest}")

    def append_records(
        self, verdicts: Sequence[NumberedVerdict], confirmed_sequence: int = 0
    ) -> None:
        """Store the new `verdicts` durably, and evict the oldest ones beyond the budget.

        After an error, the writer must be closed.
        """
        with self._connection as connection:
            ranges = self._read_ranges({verdict.session_id for verdict in verdicts})
            verdicts = [
                item
                for item in verdicts
                if item.session_id not in ranges
                or item.number > ranges[item.session_id].last_number
            ]
            rows = [(v.record.part_id, msgspec.json.encode(v.record).decode()) for v in verdicts]
            connection.executemany("INSERT INTO verdicts VALUES (NULL, ?, ?)", rows)
            connection.executemany(
                "REPLACE INTO ranges SELECT ?, max(record_id), ? FROM verdicts",
                [(k, msgspec.json.encode(r)) for k, r in extend_ranges(ranges, verdicts).items()],
            )
            self._delete_tallies("sequence <= ?", confirmed_sequence)
            for tally in unite_tallies(item.tally for item in verdicts if item.tally):
                self._store_tally(tally)
            self._evict_records()


def _run_query(path: Path, statement: str, *parameters: object) -> list[Any]:
    """Return the rows; none if no station has created the file yet."""

    def read_rows(connection: sqlite3.Connection) -> list[Any]:
        if (found_version := _read_pragma(connection, "user_version")) == 0:
            return []
        check_format_version(found_version, AUDIT_FORMAT_VERSION, str(path))
        return connection.execute(statement, parameters).fetchall()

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
    return [msgspec.json.decode(row[0], type=VerdictRecord) for row in rows]


def read_id_range(path: Path) -> range:
    statement = (
        "SELECT (SELECT min(record_id) FROM verdicts), (SELECT max(record_id) FROM verdicts)"
    )
    first, last = next(iter(_run_query(path, statement)), (None, None))
    return range(first or 1, (last or 0) + 1)


def _has_table(path: Path, name: str) -> bool:
    return bool(_run_query(path, "SELECT name FROM sqlite_master WHERE name = ?", name))


def read_ranges(path: Path) -> dict[str, VerdictRange]:
    """Return by session ID what was stored, of the sessions that are not wholly evicted."""
    statement = "SELECT session_id, encoded FROM ranges ORDER BY last_record_id DESC LIMIT ?"
    has_table = _has_table(path, "ranges")
    return _decode_ranges(_run_query(path, statement, _MAX_RANGE_COUNT) if has_table else ())


def read_extent(path: Path) -> TrailExtent:
    statement = (
        "SELECT json_extract(record, '$.version') AS version FROM verdicts "
        "WHERE version IS NOT NULL ORDER BY record_id LIMIT 1"
    )
    oldest = read_records(path, None, 1, newest_first=False)
    return TrailExtent(
        oldest_at=oldest[0].inspected_at if oldest else None,
        oldest_version=next((row[0] for row in _run_query(path, statement)), None),
        has_evicted=read_id_range(path).start > 1,
    )


def _create_condition(selection: VerdictFilter, id_range: range) -> tuple[str, list[object]]:
    since, until = selection.since, selection.until
    conditions = {
        "record_id >= ?": id_range.start,
        "record_id < ?": id_range.stop,
        "part_id = ?": selection.part_id,
        "json_extract(record, '$.version') = ?": selection.version,
        "json_extract(record, '$.outcome') = ?": selection.outcome,
        "json_extract(record, '$.inspected_at') >= ?": since and since - _TIME_MARGIN_SECONDS,
        "json_extract(record, '$.inspected_at') < ?": until and until + _TIME_MARGIN_SECONDS,
    }
    used = {condition: value for condition, value in conditions.items() if value is not None}
    return " AND ".join(used), list(used.values())


def count_matching_records(path: Path, selection: VerdictFilter, id_range: range) -> int:
    condition, values = _create_condition(selection, id_range)
    return int(_run_query(path, f"SELECT count(*) FROM verdicts WHERE {condition}", *values)[0][0])


def read_matching_records(
    path: Path, selection: VerdictFilter, id_range: range, limit: int
) -> list[NumberedRecord]:
    """Return up to `limit` records, newest first. Some may be just outside the time range."""
    condition, values = _create_condition(selection, id_range)
    statement = (
        f"SELECT record_id, record FROM verdicts WHERE {condition} ORDER BY record_id DESC LIMIT ?"
    )
    rows = _run_query(path, statement, *values, limit)
    return [(number, msgspec.json.decode(text, type=VerdictRecord)) for number, text in rows]


def read_tallies(path: Path, after_sequence: int) -> TallyBatch | None:
    if not _has_table(path, "tallies"):
        return None
    statement = "SELECT sequence, tally FROM tallies WHERE sequence > ? ORDER BY sequence LIMIT ?"
    rows = _run_query(path, statement, after_sequence, MAX_TALLY_COUNT)
    tallies = tuple(msgspec.msgpack.decode(blob, type=Tally) for _, blob in rows)
    return TallyBatch(rows[-1][0], tallies) if rows else None


def read_part_type(path: Path) -> str | None:
    return next((row[0] for row in _run_query(path, "SELECT part_type FROM properties")), None)
