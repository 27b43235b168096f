"""A node's SQLite connections are in a process that a pause of the node does not stop."""

import asyncio
import concurrent.futures
import contextlib
import fcntl
import itertools
import os
import sqlite3
import threading

import numpy as np
import psutil
import pytest

from refbank import Client
from refbank.errors import UnavailableError
from refbank.server.config import read_node_config
from refbank.server.rejoin.stores import open_metadata_store
from refbank.storage import sqlite_process, sqlite_store
from refbank.storage.sqlite_guard import RevisionMarks
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until


def is_locked(wal_path):
    with wal_path.open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def list_store_processes(path):
    processes = []
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if "refbank.storage.sqlite_process" in process.cmdline():
                processes += [process] * any(f.path == str(path) for f in process.open_files())
    return processes


def test_node_that_is_paused_within_a_write_blocks_no_other(tmp_path):
    wal_path, stop_event = tmp_path / "metadata.sqlite-wal", threading.Event()
    with (
        LocalCluster(tmp_path, 3) as cluster,
        Client(cluster.endpoints[:1], cluster.admin_token) as paused_client,
        Client(cluster.endpoints[1:], cluster.admin_token) as client,
        concurrent.futures.ThreadPoolExecutor() as executor,
        contextlib.ExitStack() as stack,
    ):

        def create_credentials():
            for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
                with contextlib.suppress(UnavailableError):
                    paused_client.create_credential("reader", f"r{index}", timeout_seconds=5)

        client.create_part_type("a", 4, 1000)
        executor.submit(create_credentials)
        stack.callback(stop_event.set)
        for sequence in range(1, 9):
            while not is_locked(wal_path):
                pass
            cluster.pause_node(0)
            # The lock may have been another node's, so also check that no holder is paused.
            statuses = [p.status() for p in list_store_processes(tmp_path / "metadata.sqlite")]
            assert len(statuses) >= 3 and psutil.STATUS_STOPPED not in statuses
            options = {"station_id": "s", "sequence": sequence, "skip_review": True}
            receipt = client.submit_contribution("a", np.full((1, 4), sequence), **options)
            if sequence == 8:
                client.wait_until_published(receipt, timeout_seconds=180)
            cluster.resume_node(0)
        assert client.get_manifest("a").row_count == 8
    wait_until(lambda: not list_store_processes(tmp_path / "metadata.sqlite"))


async def test_killed_process_fails_one_call_and_is_started_again(tmp_path):
    with contextlib.closing(LocalCluster(tmp_path, 1)) as cluster:
        store = open_metadata_store(read_node_config(cluster.get_config_path(0)), list)
    await store.transact(puts={"key": b"1"})
    (process,) = list_store_processes(tmp_path / "metadata.sqlite")
    process.kill()
    with pytest.raises(UnavailableError, match="the process for the metadata file"):
        await store.transact(puts={"key": b"2"})
    assert (await store.transact(reads=["key"])).records["key"].value == b"1"
    await store.close()
    assert not (tmp_path / "metadata.sqlite-wal").exists()


async def test_call_and_close_time_out_while_a_read_of_the_disk_hangs(tmp_path, monkeypatch):
    marks = RevisionMarks(tmp_path / "metadata.sqlite", "node", "cluster-id", "cluster")
    store = sqlite_process.DetachedSqliteStore(tmp_path / "metadata.sqlite", marks)
    await store.transact(puts={"key": b"1"})
    os.mkfifo(marks.directory / "other.writer")
    monkeypatch.setattr(sqlite_process, "CALL_TIMEOUT_SECONDS", 0.1)
    with pytest.raises(UnavailableError, match="did not answer"):
        await store.transact(reads=["key"])
    await store.close()
    await asyncio.to_thread(
        wait_until, lambda: not list_store_processes(tmp_path / "metadata.sqlite")
    )


async def test_store_process_that_is_frozen_within_a_write_blocks_no_other(tmp_path):
    with contextlib.closing(LocalCluster(tmp_path, 3)) as cluster:
        configs = [read_node_config(cluster.get_config_path(index)) for index in (0, 1)]
    frozen, other = (open_metadata_store(config, list) for config in configs)
    wal_path = tmp_path / "metadata.sqlite-wal"
    await frozen.transact()
    (process,) = list_store_processes(tmp_path / "metadata.sqlite")
    # Its write waits for SQLite's own lock while it holds that of the log.
    with contextlib.closing(sqlite3.connect(tmp_path / "metadata.sqlite")) as database:
        database.execute("BEGIN IMMEDIATE")
        writes = asyncio.gather(
            *(frozen.transact(puts={"key": b"1"}) for _ in range(2)), return_exceptions=True
        )
        await asyncio.to_thread(wait_until, lambda: is_locked(wal_path))
        process.suspend()
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
    try:
        await asyncio.to_thread(wait_until, lambda: not is_locked(wal_path))
        assert (await other.transact(puts={"key": b"2"})).succeeded
        assert all(isinstance(result, UnavailableError) for result in await writes)
        assert (await frozen.transact(reads=["key"])).records["key"].value == b"2"
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
        await asyncio.gather(writes, frozen.close(), other.close())


@pytest.mark.xfail(
    strict=True,
    raises=UnavailableError,
    reason="cgroup v1 defers SIGKILL until the thaw, and no process can take over SQLite's locks",
)
async def test_frozen_writer_that_cannot_be_killed_blocks_no_other(tmp_path, monkeypatch):
    frozen, other = (sqlite_store.SqliteStore(tmp_path / "metadata.sqlite") for _ in range(2))
    for store in frozen, other:
        await store.transact(puts={"key": b"0"})
    is_frozen, is_thawed = threading.Event(), threading.Event()

    def freeze_first_writer(_):
        if not is_frozen.is_set():
            is_frozen.set()
            is_thawed.wait()

    monkeypatch.setattr(sqlite_store, "create_total", freeze_first_writer)
    write = asyncio.create_task(frozen.transact(puts={"key": b"1"}))
    try:
        await asyncio.to_thread(wait_until, is_frozen.is_set)
        assert (await other.transact(puts={"key": b"2"})).succeeded
    finally:
        is_thawed.set()
        await asyncio.gather(write, frozen.close(), other.close())
