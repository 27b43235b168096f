"""The SQLite files of a dead PC can be read although SQLite cannot write beside them."""

import contextlib
import shutil
import sqlite3

import pytest

from refbank.station.audit import store
from refbank.station.audit.records import VerdictRecord
from refbank.station.audit.sessions import VerdictNumberer
from refbank.station.database import DATABASE_FILE_NAME, Database, read_stored_properties


def test_properties_are_read_without_the_interrupted_transaction(tmp_path, monkeypatch):
    (directory := tmp_path / "running").mkdir()
    Database(directory / DATABASE_FILE_NAME, "door", "s1").close()
    with contextlib.closing(sqlite3.connect(directory / DATABASE_FILE_NAME)) as connection:
        connection.execute("PRAGMA cache_size = 1")  # The transaction spills into the file.
        connection.execute("UPDATE properties SET encoded = zeroblob(1000000)")
        path = shutil.copytree(directory, tmp_path / "crashed") / DATABASE_FILE_NAME

    def connect_without_writes(uri, /, *arguments, **options):
        """SQLite falls back to this mode on a read-only file system."""
        read_only_uri = uri.replace(f"{path.as_uri()}?mode=rw", f"{path.as_uri()}?mode=ro")
        return connect(read_only_uri, *arguments, **options)

    connect, content = sqlite3.connect, path.read_bytes()
    monkeypatch.setattr(sqlite3, "connect", connect_without_writes)
    assert read_stored_properties(path).station_id == "s1"
    assert path.read_bytes() == content


@pytest.mark.parametrize("has_crashed", [False, True])
def test_audit_trail_is_read_without_an_index_of_its_log(tmp_path, has_crashed):
    (directory := tmp_path / "running").mkdir()
    record = VerdictRecord(part_id="A-1", inspected_at=0, outcome="pass")
    writer = store.AuditWriter(directory / store.AUDIT_FILE_NAME, "door", store.MIN_BUDGET_BYTES)
    writer.append_records([VerdictNumberer(()).number_verdict(record)])
    if has_crashed:
        directory = shutil.copytree(directory, tmp_path / "crashed")
    writer.close()
    (index_path := directory / f"{store.AUDIT_FILE_NAME}-shm").unlink(missing_ok=True)
    index_path.symlink_to(tmp_path / "absent" / "index")  # It can be neither opened nor created.
    assert store.read_records(directory / store.AUDIT_FILE_NAME, "A-1", 1) == [record]
