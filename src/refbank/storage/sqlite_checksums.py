"""Checksums of the SQLite store's records, since SQLite returns a corrupt key or value as it is.

Earlier releases write none, so a record is checked only if its revision has any checksum.
"""

from __future__ import annotations

import sqlite3
import zlib
from collections.abc import Mapping

from refbank.storage.metadata import Record
from refbank.storage.sqlite_guard import has_table

_STATEMENTS = (
    """CREATE TABLE checksums (
        key BLOB PRIMARY KEY, revision INTEGER NOT NULL, checksum INTEGER NOT NULL
    ) WITHOUT ROWID""",
    "CREATE INDEX checksums_by_revision ON checksums (revision)",
    """CREATE TRIGGER delete_checksum AFTER DELETE ON records BEGIN
        DELETE FROM checksums WHERE key = OLD.key;
    END""",
)


def write_checksums(database: sqlite3.Connection, puts: Mapping[str, bytes], revision: int) -> None:
    if not has_table(database, "checksums"):
        for statement in _STATEMENTS:
            database.execute(statement)
    database.executemany(
        "INSERT OR REPLACE INTO checksums VALUES (?, ?, ?)",
        [(key.encode(), revision, zlib.crc32(value)) for key, value in puts.items()],
    )


def read_checked_range(
    database: sqlite3.Connection, key_range: tuple[bytes, bytes]
) -> dict[str, Record] | None:
    """Return the records in `key_range`, or None if one is corrupt."""
    has_checksums = has_table(database, "checksums")
    checksum = """coalesce(
        (SELECT checksum FROM checksums c WHERE c.key = r.key AND c.revision = r.revision),
        (SELECT -1 FROM checksums c WHERE c.revision = r.revision)
    )"""
    query = f"""
        SELECT key, value, revision, {checksum if has_checksums else "NULL"}
        FROM records r WHERE key >= ? AND key < ? ORDER BY key
    """
    records = {}
    for key, value, revision, expected in database.execute(query, key_range).fetchall():
        if expected is not None and expected != zlib.crc32(value):
            return None
        records[key.decode()] = Record(value, revision)
    # A corrupt key can leave the range, and can end SQLite's scan before the following records.
    query = "SELECT key FROM checksums WHERE key >= ? AND key < ?"
    expected_rows = database.execute(query, key_range).fetchall() if has_checksums else []
    return records if {(key.encode(),) for key in records}.issuperset(expected_rows) else None
