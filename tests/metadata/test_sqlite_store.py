import asyncio
import functools
import sqlite3
import subprocess
import sys
import threading

import pytest

from refbank.errors import RefbankError, UnavailableError
from refbank.storage import sqlite_store
from refbank.storage.sqlite_store import SqliteStore

INCREMENT_SCRIPT = """
import asyncio, contextlib, pathlib, sys
from refbank.errors import UnavailableError
from refbank.storage.sqlite_store import SqliteStore

async def increment_counter():
    store, success_count = SqliteStore(pathlib.Path(sys.argv[1])), 0
    while success_count < 50:
        with contextlib.suppress(UnavailableError):
            seen = await store.transact(reads=["n"])
            count = int(seen.records["n"].value) if seen.records else 0
            conditions, puts = {"n": seen.get_revision("n")}, {"n": b"%d" % (count + 1)}
            success_count += (await store.transact(conditions=conditions, puts=puts)).succeeded

asyncio.run(increment_counter())
"""


async def test_processes_create_and_share_one_private_file(tmp_path):
    path = tmp_path / "new" / "metadata.sqlite"
    processes = [subprocess.Popen([sys.executable, "-c", INCREMENT_SCRIPT, path]) for _ in range(4)]
    assert [process.wait() for process in processes] == [0] * 4
    store = SqliteStore(path)
    assert (await store.transact(reads=["n"])).records["n"].value == b"200"
    assert {file.stat().st_mode & 0o777 for file in path.parent.iterdir()} == {0o600}
    await store.close()


async def test_held_write_lock_blocks_neither_reads_nor_the_event_loop(tmp_path):
    store = SqliteStore(tmp_path / "metadata.sqlite")
    await store.transact(puts={"key": b"old"})
    holder = sqlite3.connect(tmp_path / "metadata.sqlite", isolation_level=None)
    holder.execute("BEGIN IMMEDIATE")
    writing = asyncio.create_task(store.transact(puts={"key": b"new"}))
    assert (await store.transact(reads=["key"])).records["key"].value == b"old"
    with pytest.raises(UnavailableError, match="locked"):
        await writing
    holder.close()
    assert (await store.transact(puts={"key": b"new"})).succeeded
    await store.close()


async def test_no_write_overlaps_the_checkpoint_after_a_commit(tmp_path, monkeypatch):
    has_committed, may_return = threading.Event(), threading.Event()

    class SlowCheckpointConnection(sqlite3.Connection):
        def __exit__(self, *arguments):
            super().__exit__(*arguments)  # releases SQLite's write lock, as before a checkpoint
            has_committed.set()
            may_return.wait()

    first, second = (SqliteStore(tmp_path / "metadata.sqlite") for _ in range(2))
    await second.transact(puts={"key": b"0"})
    connect = functools.partial(sqlite3.connect, factory=SlowCheckpointConnection)
    monkeypatch.setattr(sqlite3, "connect", connect)
    writing = asyncio.create_task(first.transact(puts={"key": b"1"}))
    await asyncio.to_thread(has_committed.wait)
    try:
        with pytest.raises(UnavailableError, match="locked"):
            await second.transact(puts={"key": b"2"})
    finally:
        may_return.set()
    await writing
    assert (await second.transact(conditions={"key": b"1"}, puts={"key": b"2"})).succeeded
    await first.close()
    await second.close()


async def test_no_store_returns_a_revision_before_it_is_synced(tmp_path, monkeypatch):
    writer, reader = (SqliteStore(tmp_path / "metadata.sqlite") for _ in range(2))

    def fail_sync(path):
        assert path.name == "metadata.sqlite-wal"
        raise OSError("the disk failed")

    await reader.transact()
    monkeypatch.setattr(sqlite_store, "sync_file", fail_sync)
    with pytest.raises(UnavailableError, match="the disk failed"):
        await writer.transact(puts={"key": b"1"})
    with pytest.raises(UnavailableError, match="the disk failed"):
        await reader.read_cached(["key"])
    await writer.close()
    await reader.close()


async def test_unknown_format_version_is_refused(tmp_path):
    database = sqlite3.connect(tmp_path / "metadata.sqlite")
    database.execute("PRAGMA user_version = 99")
    database.close()
    store = SqliteStore(tmp_path / "metadata.sqlite")
    with pytest.raises(RefbankError, match="99"):
        await store.transact()
    await store.close()
