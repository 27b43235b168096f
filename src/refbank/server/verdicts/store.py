"""A storage node's verdict counts: one SQLite row for each part type and hour.

Every change is a union, so nodes that have received the same tallies have the same rows. See
journal/fleet-verdicts.md.
"""

from __future__ import annotations

import sqlite3
import zlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Literal

import msgspec

from refbank.protocol.verdict_gaps import unite_sessions
from refbank.protocol.verdicts import HOUR_SECONDS, RETENTION_HOURS, Tally, VerdictSession
from refbank.server.verdicts.table import CountTable, StationTallies, merge_tables

FILE_NAME = "verdict-counts-1.sqlite"  # 1 is the format version
BUDGET_BYTES = 4 * 2**30
HOUR_LIMIT = 2**25  # A row's ID is its part type's number times this, plus its hour.
_MAX_SESSION_COUNT = 2000  # of one station
_SESSION_DECODER = msgspec.json.Decoder(VerdictSession)
_MAX_UNSUMMARIZED_ROW_COUNT = 64  # A smaller table is its own summary.
_MAX_TRANSFER_BYTES = 2**23

Column = Literal["by_site", "by_version", "details"]

_SCHEMA = """
PRAGMA auto_vacuum = FULL;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA journal_size_limit = 16777216;
CREATE TABLE IF NOT EXISTS part_types (
    number INTEGER PRIMARY KEY, part_type_id TEXT UNIQUE NOT NULL, checksum INTEGER NOT NULL
);
CREATE TABLE IF NOT EXISTS hours (
    row_id INTEGER PRIMARY KEY, checksum INTEGER NOT NULL, part_count INTEGER NOT NULL,
    by_site BLOB, by_version BLOB, details BLOB
);
CREATE TABLE IF NOT EXISTS stations (
    number INTEGER, station_id TEXT, first_hour INTEGER NOT NULL, last_hour INTEGER NOT NULL,
    PRIMARY KEY (number, station_id)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS sessions (
    number INTEGER, station_id TEXT, session_id TEXT, last_hour INTEGER NOT NULL,
    checksum INTEGER NOT NULL, encoded BLOB NOT NULL, PRIMARY KEY (number, station_id, session_id)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS active_days (day INTEGER PRIMARY KEY);
"""


class StoredHour(msgspec.Struct, frozen=True, array_like=True):
    hour: int
    checksum: int  # of the details
    part_count: int
    by_site: bytes | None  # Both summaries are None for a small table.
    by_version: bytes | None
    details: bytes | None  # by series and version; None once the budget has removed them


class StationHistory(msgspec.Struct, frozen=True, array_like=True):
    first_hour: int  # with verdicts; HOUR_LIMIT without any
    last_hour: int  # in which it was active
    sessions: list[VerdictSession] = []  # oldest first; none before release 0.7.0


def _encode_hour(hour: int, table: CountTable) -> StoredHour:
    details, checksum = table.encode()
    by_site = by_version = None
    if len(table.versions) > _MAX_UNSUMMARIZED_ROW_COUNT:
        by_site, by_version = (table.sum_by([key]).encode()[0] for key in ("site", "version"))
    return StoredHour(hour, checksum, table.count_parts(), by_site, by_version, details)


class CountStore:
    """Not thread-safe. Its methods raise `sqlite3.Error`."""

    def __init__(self, path: Path, budget_bytes: int = BUDGET_BYTES) -> None:
        self._budget_bytes = budget_bytes
        path.touch(mode=0o600)
        self._connection = sqlite3.connect(path)
        self._execute = self._connection.execute
        try:
            self._connection.executescript(_SCHEMA)
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self._connection.close()

    def _get_number(self, part_type_id: str) -> int:
        """Return 0, which has no rows, for an unknown part type."""
        statement = "SELECT number FROM part_types WHERE part_type_id = ?"
        return int((self._execute(statement, (part_type_id,)).fetchone() or (0,))[0])

    def _add_part_type(self, part_type_id: str) -> int:
        self._execute("INSERT OR IGNORE INTO part_types VALUES (NULL, ?, 0)", (part_type_id,))
        return self._get_number(part_type_id)

    def _select_hours(
        self, columns: str, number: int, hours: range, order: str = ""
    ) -> sqlite3.Cursor:
        start, stop = (number * HOUR_LIMIT + hour for hour in (hours.start, hours.stop))
        return self._execute(
            f"SELECT row_id % {HOUR_LIMIT}, {columns} FROM hours WHERE row_id >= ? AND row_id < ? "
            f"ORDER BY row_id {order}",
            (start, stop),
        )

    def _read_hour(self, number: int, hour: int) -> StoredHour | None:
        columns = ", ".join(StoredHour.__struct_fields__[1:])
        rows = self._select_hours(columns, number, range(hour, hour + 1)).fetchall()
        return StoredHour(*rows[0]) if rows else None

    def _toggle_checksums(self, number: int, checksums: Iterable[int]) -> None:
        """A part type's checksum is the exclusive or of those of its hours."""
        self._connection.executemany(
            "UPDATE part_types SET checksum = (checksum | :bits) - (checksum & :bits) "
            "WHERE number = :number",
            ({"bits": bits, "number": number} for bits in checksums),
        )

    def _write_hour(self, number: int, new: StoredHour, old: StoredHour | None) -> None:
        if old is None or new.checksum != old.checksum:
            values = (number * HOUR_LIMIT + new.hour, *msgspec.structs.astuple(new)[1:])
            self._execute("REPLACE INTO hours VALUES (?, ?, ?, ?, ?, ?)", values)
            self._toggle_checksums(number, [new.checksum ^ (old.checksum if old else 0)])

    def _merge_table(self, number: int, hour: int, table: CountTable) -> None:
        """An hour without its details cannot tell new tallies from repeated ones, and stays."""
        old = self._read_hour(number, hour)
        if old is None or old.details is not None:
            tables = [CountTable.decode(old.details)] if old and old.details else []
            self._write_hour(number, _encode_hour(hour, merge_tables([*tables, table])), old)

    def _add_stations(
        self, number: int, station_ids: Iterable[str], first_hour: int, last_hour: int
    ) -> None:
        self._connection.executemany(
            "INSERT INTO stations VALUES (?, ?, ?, ?) ON CONFLICT (number, station_id) DO UPDATE "
            "SET first_hour = min(first_hour, excluded.first_hour), "
            "last_hour = max(last_hour, excluded.last_hour) "
            "WHERE excluded.first_hour < first_hour OR excluded.last_hour > last_hour",
            ((number, station_id, first_hour, last_hour) for station_id in station_ids),
        )

    def _read_sessions(self, number: int, station_id: str) -> list[VerdictSession]:
        statement = "SELECT encoded FROM sessions WHERE number = ? AND station_id = ?"
        rows = self._execute(statement, (number, station_id))
        return unite_sessions(_SESSION_DECODER.decode(encoded) for (encoded,) in rows)

    def _add_sessions(
        self, number: int, station_id: str, sessions: Iterable[VerdictSession]
    ) -> None:
        statement = (
            "SELECT encoded FROM sessions WHERE (number, station_id, session_id) = (?, ?, ?)"
        )
        for session in sessions:
            key = (number, station_id, session.session_id)
            old = [_SESSION_DECODER.decode(row[0]) for row in self._execute(statement, key)]
            if (new := unite_sessions([*old, session])) != old:
                encoded, hour = msgspec.json.encode(new[0]), new[0].reported_at // HOUR_SECONDS
                values = (*key, int(hour), zlib.crc32(encoded), encoded)
                self._execute("REPLACE INTO sessions VALUES (?, ?, ?, ?, ?, ?)", values)

    def find_first_hour(self, current_hour: int) -> int:
        """Return the first retained hour. Whole days expire, so that the nodes seldom disagree.

        It is also before the last 90 days on which stations have reported, so that a wrong clock
        deletes one day's counts at most.
        """
        statement = "SELECT day FROM active_days ORDER BY day DESC LIMIT 1 OFFSET ?"
        (day,) = self._execute(statement, (RETENTION_HOURS // 24,)).fetchone() or (0,)
        return 24 * max(min(int(day), (current_hour - RETENTION_HOURS) // 24), 0)

    def add_tallies(self, items: Iterable[StationTallies], current_hour: int) -> None:
        """Also record each station as active in `current_hour`."""
        groups = defaultdict[tuple[int, int], list[tuple[StationTallies, Tally]]](list)
        with self._connection:
            self._execute("INSERT OR IGNORE INTO active_days VALUES (?)", (current_hour // 24,))
            retained_hours = range(self.find_first_hour(current_hour), HOUR_LIMIT)
            for item in items:
                number = self._add_part_type(item.part_type_id)
                first_hour = HOUR_LIMIT
                for tally in item.tallies:
                    if tally.hour in retained_hours:
                        groups[number, tally.hour].append((item, tally))
                        first_hour = min(first_hour, tally.hour)
                self._add_stations(number, [item.station_id], first_hour, current_hour)
                self._add_sessions(number, item.station_id, item.sessions)
            for (number, hour), tallies in groups.items():
                self._merge_table(number, hour, CountTable.from_tallies(tallies))

    def add_hours(self, part_type_id: str, copies: Iterable[StoredHour]) -> None:
        """Unite another node's hours with this one's. Without details, the larger count wins."""
        with self._connection:
            number = self._add_part_type(part_type_id)
            for new in copies:
                old = self._read_hour(number, new.hour)
                if new.details is not None and (old is None or old.details is not None):
                    self._merge_table(number, new.hour, table := CountTable.decode(new.details))
                    station_ids = {source[0] for source in table.sources}
                    self._add_stations(number, station_ids, new.hour, new.hour)
                elif old is None or (new.part_count, new.checksum) > (old.part_count, old.checksum):
                    self._write_hour(number, new, old)

    def read_part_type_checksums(self) -> dict[str, int]:
        return dict(self._execute("SELECT part_type_id, checksum FROM part_types"))

    def read_checksums(self, part_type_id: str, hours: range) -> dict[int, int]:
        return dict(self._select_hours("checksum", self._get_number(part_type_id), hours))

    def read_other_hours(
        self, part_type_id: str, hours: range, known_checksums: Mapping[int, int]
    ) -> list[StoredHour]:
        """Return the first few megabytes of the hours that differ from `known_checksums`."""
        number, result, byte_count = self._get_number(part_type_id), [], 0
        for hour, checksum in self.read_checksums(part_type_id, hours).items():
            if known_checksums.get(hour) != checksum and (stored := self._read_hour(number, hour)):
                result.append(stored)
                if (byte_count := byte_count + len(stored.details or b"")) > _MAX_TRANSFER_BYTES:
                    break
        return result

    def read_blobs(
        self, part_type_id: str, hours: range, column: Column
    ) -> Iterator[tuple[int, bytes | None]]:
        """Yield each hour, newest first, with its table in `column`."""
        number = self._get_number(part_type_id)
        yield from self._select_hours(f"coalesce({column}, details)", number, hours, "DESC")

    def read_station_checksums(self, part_type_id: str) -> dict[str, int]:
        rows = self._execute(
            "SELECT station_id, first_hour, stations.last_hour, sum(checksum) FROM stations "
            "LEFT JOIN sessions USING (number, station_id) WHERE number = ? GROUP BY station_id",
            (self._get_number(part_type_id),),
        )
        return {row[0]: zlib.crc32(msgspec.json.encode(row)) for row in rows}

    def summarize_station_checksums(self) -> dict[str, int]:
        """Return one for each part type ID."""
        keys = self.read_part_type_checksums()
        return {key: sum(self.read_station_checksums(key).values()) for key in keys}

    def read_stations(
        self, part_type_id: str, known_checksums: Mapping[str, int] | None = None
    ) -> dict[str, StationHistory]:
        """Return those that differ from `known_checksums`."""
        number, checksums = (
            self._get_number(part_type_id),
            self.read_station_checksums(part_type_id),
        )
        statement = "SELECT station_id, first_hour, last_hour FROM stations WHERE number = ?"
        return {
            key: StationHistory(first_hour, last_hour, self._read_sessions(number, key))
            for key, first_hour, last_hour in self._execute(statement, (number,)).fetchall()
            if checksums[key] != (known_checksums or {}).get(key)
        }

    def add_stations(self, part_type_id: str, copies: Mapping[str, StationHistory]) -> None:
        """Unite another node's stations with this one's."""
        with self._connection:
            number = self._add_part_type(part_type_id)
            for station_id, history in copies.items():
                self._add_stations(number, [station_id], history.first_hour, history.last_hour)
                self._add_sessions(number, station_id, history.sessions)

    def _delete_hours(self, number: int, stop_hour: int) -> None:
        rows = self._select_hours("checksum", number, range(stop_hour)).fetchall()
        self._toggle_checksums(number, (checksum for _, checksum in rows))
        row_ids = ((number * HOUR_LIMIT + hour,) for hour, _ in rows)
        self._connection.executemany("DELETE FROM hours WHERE row_id = ?", row_ids)

    def _delete_details(self, number: int, hours: range) -> None:
        """SQLite frees pages when rows are deleted, but not when they shrink."""
        columns = "row_id, checksum, part_count, by_site, by_version, length(details)"
        selected = self._select_hours(columns, number, hours)
        rows = [row[1:-1] for row in selected if row[-1] and row[-2]]
        self._connection.executemany("DELETE FROM hours WHERE row_id = ?", (r[:1] for r in rows))
        self._connection.executemany("INSERT INTO hours VALUES (?, ?, ?, ?, ?, NULL)", rows)

    def _delete_excess_sessions(self) -> None:
        statement = "SELECT number, station_id FROM sessions GROUP BY 1, 2 HAVING count(*) > ?"
        self._connection.executemany(
            "DELETE FROM sessions WHERE (number, station_id, session_id) IN (SELECT number, "
            "station_id, session_id FROM sessions WHERE (number, station_id) = (?, ?) "
            f"ORDER BY last_hour DESC, session_id LIMIT -1 OFFSET {_MAX_SESSION_COUNT})",
            self._execute(statement, (_MAX_SESSION_COUNT,)).fetchall(),
        )

    def count_used_bytes(self) -> int:
        statement = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
        return int(self._execute(statement).fetchone()[0])

    def delete_expired(self, current_hour: int, deleted_ids: Collection[str]) -> None:
        """Above the budget, the oldest days lose their details, and then their summaries."""
        numbers = dict(self._execute("SELECT part_type_id, number FROM part_types"))
        first_hour = self.find_first_hour(current_hour)
        with self._connection:
            for part_type_id, number in numbers.items():
                is_deleted = part_type_id in deleted_ids
                stop_hour = HOUR_LIMIT if is_deleted else first_hour
                self._delete_hours(number, stop_hour)
                for table in ("stations", "sessions"):
                    statement = f"DELETE FROM {table} WHERE number = ? AND last_hour < ?"
                    self._execute(statement, (number, stop_hour))
                if is_deleted:
                    self._execute("DELETE FROM part_types WHERE number = ?", (number,))
            self._delete_excess_sessions()
        if self.count_used_bytes() <= self._budget_bytes:
            return
        statement = f"SELECT DISTINCT row_id % {HOUR_LIMIT} / 24 * 24 FROM hours ORDER BY 1"
        days = [start for (start,) in self._execute(statement) if start + 48 <= current_hour]
        for deletes_summaries, start in ((flag, day) for flag in (False, True) for day in days):
            if self.count_used_bytes() <= self._budget_bytes:
                return
            with self._connection:
                for number in numbers.values():
                    if deletes_summaries:
                        self._delete_hours(number, start + 24)
                    else:
                        self._delete_details(number, range(start, start + 24))
