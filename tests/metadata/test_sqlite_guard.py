"""No node reads or writes a SQLite file that is older than any node has seen."""

import asyncio
import contextlib
import shutil
import sqlite3

import pytest

from refbank.storage.sqlite_guard import OutdatedFileError, RevisionMarks
from refbank.storage.sqlite_process import DetachedSqliteStore
from refbank.storage.sqlite_store import SqliteStore


def open_store(path, node_id, cluster_id="own"):
    return SqliteStore(path, RevisionMarks(path, node_id, "cluster-id", cluster_id))


def copy_database(source_path, target_path):
    with (
        contextlib.closing(sqlite3.connect(source_path)) as source,
        contextlib.closing(sqlite3.connect(target_path)) as target,
    ):
        source.backup(target)


def restore_database(backup_path, path):
    for suffix in ("", "-wal", "-shm"):
        path.with_name(path.name + suffix).unlink(missing_ok=True)
    shutil.copy(backup_path, path)


async def check_refusal(store, message):
    for arguments in ({"reads": ["head"]}, {"puts": {"head": b"again"}}):
        with pytest.raises(OutdatedFileError, match=f"{message}.*cluster recover"):
            await store.transact(**arguments)
    await store.close()


@pytest.fixture
def path(tmp_path):
    return tmp_path / "metadata.sqlite"


@pytest.mark.parametrize("is_running", [True, False])
async def test_node_that_missed_the_last_commit_refuses_the_old_file(path, is_running):
    lagging, current = open_store(path, "lagging"), open_store(path, "current")
    await lagging.transact(puts={"head": b"1"})
    copy_database(path, path.with_name("backup"))
    await current.transact(puts={"head": b"2"})
    await current.close()
    if is_running:
        copy_database(path.with_name("backup"), path)
    else:
        await lagging.close()
        restore_database(path.with_name("backup"), path)
        lagging = open_store(path, "lagging")
    await check_refusal(lagging, "has revision=2, but a node has seen revision=3")


async def test_deleted_file_serves_running_nodes_and_is_not_created_again(path):
    running = open_store(path, "running")
    await running.transact(puts={"head": b"1"})
    await running.transact()
    path.unlink()
    await check_refusal(open_store(path, "restarted"), "does not exist")
    assert not path.exists()
    assert (await running.transact(conditions={"head": b"1"}, puts={"head": b"2"})).succeeded
    await running.close()


async def test_current_copy_cannot_fork_from_the_open_file(path):
    running = open_store(path, "running")
    await running.transact(puts={"head": b"1"})
    await running.transact()
    copy_database(path, path.with_name("backup"))
    path.with_name("backup").replace(path)
    await check_refusal(running, "was replaced")


async def test_old_main_file_beside_the_current_log_is_refused(path, tmp_path):
    store = open_store(path, "node")
    # The filler puts `head` and `probe` on different pages.
    await store.transact(puts={"head": b"1", **{f"item/{i}": bytes(500) for i in range(90)}})
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        old_content = path.read_bytes()
        await store.transact(puts={"head": b"2"})
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        await store.transact(puts={"probe": b""})
        log_content = (tmp_path / "metadata.sqlite-wal").read_bytes()
    await store.close()
    path.write_bytes(old_content)
    (tmp_path / "metadata.sqlite-wal").write_bytes(log_content)
    await check_refusal(open_store(path, "node"), "is older than its write-ahead log")


async def test_files_of_other_clusters_and_the_marks_do_not_affect_each_other(path):
    own = open_store(path, "node")
    await own.transact(puts={"cluster-id": b"own"})
    await own.close()
    path.rename(path.with_name("backup"))
    other = open_store(path, "node", "other")  # a new cluster in the same directory
    for _ in range(3):
        await other.transact(puts={"cluster-id": b"other"})
    await other.close()
    own = open_store(path, "node")
    assert (await own.transact()).revision == 4
    await own.close()
    restore_database(path.with_name("backup"), path)
    own = open_store(path, "node")
    assert (await own.transact()).revision == 2
    await own.close()


@pytest.mark.parametrize("column", ["key", "value"])
async def test_a_corrupt_record_is_refused(path, column):
    store = open_store(path, "node")
    await store.transact(puts={"catalog/a": b"catalog/a"})
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute(f"UPDATE records SET {column} = ?", (b"catalog/c",))
    with pytest.raises(OutdatedFileError, match="corrupt record"):
        await store.transact(reads=["catalog/"])
    with pytest.raises(OutdatedFileError, match="corrupt record"):
        await store.read_cached([])  # The status reports the result of this call.
    await store.close()


@pytest.mark.parametrize("key", ["catalog/", "catalog/a"])
async def test_a_key_that_corruption_moves_out_of_the_read_range_is_refused(path, key):
    store = open_store(path, "node")
    await store.transact(puts={"catalog/a": b"1", "catalog/b": b"2"})
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("UPDATE records SET key = ? WHERE key = ?", (b"gatalog/a", b"catalog/a"))
    with pytest.raises(OutdatedFileError, match="corrupt record"):
        await store.transact(reads=[key])
    await store.close()


async def test_writes_of_an_earlier_release_keep_the_file_valid(path):
    store = open_store(path, "node")
    await store.transact(puts={"a": b"1", "b": b"1"})
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("UPDATE store SET revision = 3")
        database.execute("DELETE FROM records WHERE key = ?", (b"a",))
        database.execute("INSERT OR REPLACE INTO records VALUES (?, ?, 3)", (b"b", b"2"))
    assert (await store.transact(conditions={"a": 0, "b": b"2"}, puts={"c": b""})).succeeded
    await store.close()


@pytest.mark.parametrize("deletes_marks", [False, True])
@pytest.mark.parametrize("current_starts", [False, True])
async def test_empty_and_lagging_nodes_form_no_majority_on_an_old_file(
    create_cluster, tmp_path, deletes_marks, current_starts
):
    async with create_cluster(3, "sqlite") as cluster:
        current, empty, lagging = cluster.nodes
        path = current.config.sqlite_file
        await cluster.start(*cluster.nodes)
        await cluster.kill(lagging)
        copy_database(path, tmp_path / "backup")
        await cluster.write_values(current, "committed", 1)
        await cluster.wait_for_progress(current, empty)
        await cluster.kill(*cluster.nodes)
        restore_database(tmp_path / "backup", path)
        empty.wipe_disk()
        if deletes_marks:
            shutil.rmtree(path.with_name("metadata-revisions"))

        started = cluster.nodes if current_starts else [empty, lagging]
        for node in started:
            await node.start()
        await cluster.wait_until(
            lambda: all(n.rejoin.is_admitted or n.rejoin.list_sqlite_problems() for n in started)
        )
        assert not any(node.rejoin.is_admitted for node in started)
        assert {p.kind for n in started for p in n.rejoin.list_sqlite_problems()} == {
            "metadata_outdated"
        }
        assert lagging.rejoin.can_score and empty.repair_count == 0


async def test_a_cancellation_that_coincides_with_the_reply_is_not_lost(path):
    store = DetachedSqliteStore(path)
    call = asyncio.create_task(store.transact())
    await asyncio.sleep(0)
    (reply,) = store._replies.values()
    reply.set_result(OutdatedFileError("old"))
    call.cancel()
    await asyncio.wait([call])
    await store.close()
    assert call.cancelled()
