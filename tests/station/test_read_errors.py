"""A failed read loses no intact file. SQLite reports EIO as SQLITE_CORRUPT."""

import contextlib
import errno
import sqlite3
from pathlib import Path
from unittest.mock import Mock

import pytest

from refbank.errors import InvalidInputError, UnavailableError
from refbank.protocol.verdicts import VerdictFilter
from refbank.station.audit import store, trail
from refbank.station.audit.records import VerdictRecord
from refbank.station.database import Database
from refbank.testing.waiting import wait_until


def raise_sqlite_corrupt(*_):
    error = sqlite3.DatabaseError("database disk image is malformed")
    error.sqlite_errorcode = sqlite3.SQLITE_CORRUPT
    raise error


def test_an_intact_database_is_usable_after_a_read_error(tmp_path):
    with contextlib.closing(Database(tmp_path / "station.sqlite", "door", "s1")) as database:
        with pytest.raises(UnavailableError, match="check the disk"), database.open_transaction():
            database.run_query("DELETE FROM properties")
            raise_sqlite_corrupt()
        assert database.read_properties().station_id == "s1"


def test_a_database_is_corrupt_only_if_its_file_is_readable(tmp_path, monkeypatch):
    (path := tmp_path / "station.sqlite").write_bytes(b"x" * 8192)
    with pytest.raises(InvalidInputError, match="is corrupt"):
        Database(path, "door", "s1")
    monkeypatch.setattr(Path, "open", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    with pytest.raises(UnavailableError, match="check the disk"):
        Database(path, "door", "s1")


def test_an_intact_audit_file_is_not_renamed_after_a_read_error(tmp_path, monkeypatch):
    record = VerdictRecord(part_id="1", inspected_at=0, outcome="pass")
    with contextlib.closing(trail.AuditTrail(tmp_path, "door", store.MIN_BUDGET_BYTES)) as audit:
        monkeypatch.setattr(store.AuditWriter, "append_records", raise_sqlite_corrupt)
        audit.add_record(record)
        wait_until(lambda: audit.error)
    assert not list(tmp_path.glob("audit-corrupt-*"))


def test_stored_and_queued_verdicts_are_listed_on_a_full_disk(tmp_path, monkeypatch):
    def connect_without_space(database, *arguments, **options):
        if "immutable" in str(database):
            return connect(database, *arguments, **options)
        error = sqlite3.OperationalError("disk I/O error")
        error.sqlite_errorcode = sqlite3.SQLITE_IOERR_SHMSIZE
        raise error

    stored, queued = (VerdictRecord(part_id=key, inspected_at=0, outcome="pass") for key in "ab")
    with contextlib.closing(trail.AuditTrail(tmp_path, "door", store.MIN_BUDGET_BYTES)) as audit:
        audit.add_record(stored)
    connect = sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", connect_without_space)
    monkeypatch.setattr(trail.CrashLog, "append_record", Mock(side_effect=OSError(errno.ENOSPC)))
    with contextlib.closing(trail.AuditTrail(tmp_path, "door", store.MIN_BUDGET_BYTES)) as audit:
        audit.add_record(queued)
        assert audit.list_records(VerdictFilter(), 9) == [queued, stored]
        assert audit.list_records(VerdictFilter(part_id="a"), 9) == [stored]
