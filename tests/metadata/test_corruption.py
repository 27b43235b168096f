"""A corrupt etcd member is replaced, and a healthy one never is."""

import asyncio
import contextlib
import errno
import functools
import re
import shutil
import time
from pathlib import Path

import pytest

from refbank.server.etcd import member as etcd_member
from refbank.server.etcd import process as etcd_process
from refbank.server.etcd.database import CorruptDatabaseError, check_page_sizes
from refbank.server.etcd.wal import LogScrubber
from refbank.server.rejoin.stores import open_metadata_store
from refbank.storage.metadata import Record


def flip_bit(path, offset, mask=1):
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ mask]))


def flip_occurrences(path, text):
    content, offset = path.read_bytes(), -1
    assert text in content
    while (offset := content.find(text, offset + 1)) >= 0:
        flip_bit(path, offset + len(text) - 1, 64)


def get_wal_path(node):
    return max(node.directory.glob("etcd/member/wal/*.wal"))


def get_database_path(node):
    return node.directory / "etcd/member/snap/db"


def truncate_wal(node):
    """etcd takes this for an interrupted write, and starts without the later entries."""
    offset = get_wal_path(node).read_bytes().index(b"value of committed number 10")
    with get_wal_path(node).open("r+b") as file:
        file.truncate(offset)


def corrupt_snapshots(node):
    paths = list(node.directory.glob("etcd/member/snap/*.snap"))
    assert paths
    for path in paths:
        flip_bit(path, path.stat().st_size // 2)


def corrupt_database_header(node):
    for page_offset in (0, 4096):
        flip_bit(get_database_path(node), page_offset + 16)


def enlarge_root_page(node):
    """etcd would allocate memory for 2**30 further pages."""
    path = get_database_path(node)
    for meta_offset in (0, 4096):
        root = int.from_bytes(path.read_bytes()[meta_offset + 32 : meta_offset + 40], "little")
        flip_bit(path, 4096 * root + 15, 64 >> (meta_offset > 0))
    with pytest.raises(CorruptDatabaseError):  # Without the check, etcd must not start here.
        check_page_sizes(node.directory / "etcd")


CORRUPTIONS = {
    "progress": lambda node: flip_bit(node.directory / "progress", 100),
    "wal-record": lambda node: flip_occurrences(get_wal_path(node), b"committed number 10"),
    "wal-length": lambda node: flip_bit(get_wal_path(node), 3),
    "wal-truncated": truncate_wal,
    "etcd-deleted": lambda node: shutil.rmtree(node.directory / "etcd"),
    "database-value": lambda node: flip_occurrences(get_database_path(node), b"number 10"),
    "database-key": lambda node: flip_occurrences(get_database_path(node), b"committed/10"),
    "database-header": corrupt_database_header,
    "database-page-size": enlarge_root_page,
    "database-deleted": lambda node: get_database_path(node).unlink(),
}


@pytest.fixture
def frequent_snapshots(monkeypatch):
    list_arguments = etcd_process._list_arguments
    monkeypatch.setattr(
        etcd_process,
        "_list_arguments",
        lambda *arguments: [*list_arguments(*arguments), "--snapshot-count=15"],
    )


@pytest.mark.parametrize("corruption", CORRUPTIONS)
async def test_corrupt_member_is_replaced_before_it_serves(
    create_cluster, frequent_snapshots, corruption
):
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node, other, _ = cluster.nodes
        values = await cluster.write_values(node, "committed", 40)
        await cluster.wait_for_progress(node)
        await cluster.kill(node)
        CORRUPTIONS[corruption](node)
        await node.start()
        while not node.rejoin.is_admitted:
            await cluster.check_values(values, node)
        assert node.repair_count == 1
        await cluster.check_all_vote(node)
        await cluster.kill(other)
        await cluster.check_values(values, node)


async def test_corrupt_snapshots_lose_nothing(create_cluster, frequent_snapshots):
    """etcd detects this itself, and either replays its log or exits."""
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node, other, _ = cluster.nodes
        values = await cluster.write_values(node, "committed", 40)
        await cluster.wait_for_progress(node)
        await cluster.kill(node)
        corrupt_snapshots(node)
        await cluster.start(node)
        await cluster.kill(other)
        await cluster.check_values(values, node)


async def test_corruption_of_a_running_member_is_detected(create_cluster, monkeypatch):
    monkeypatch.setattr(etcd_member, "VERIFICATION_INTERVAL_SECONDS", 1.0)
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node = cluster.nodes[0]
        values = await cluster.write_values(node, "committed")
        await cluster.wait_for_progress(node)
        flip_occurrences(get_database_path(node), b"number 10")
        async with asyncio.timeout(180):
            while not node.repair_count:
                await cluster.check_values(values, node)
        await cluster.wait_until_admitted(node)
        assert [node.repair_count for node in cluster.nodes] == [1, 0, 0]


async def test_corrupt_revision_of_a_running_member_is_never_served(create_cluster, monkeypatch):
    monkeypatch.setattr(etcd_member, "VERIFICATION_INTERVAL_SECONDS", 3600.0)
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node, other, _ = cluster.nodes
        revision = (await cluster.transact(other, puts={"head": b"1"})).revision
        # The key, its creation and its last change, as Protobuf fields.
        record = b"head" + bytes([0x10, revision, 0x18, revision])
        await cluster.wait_until(lambda: record in get_database_path(node).read_bytes())
        flip_occurrences(get_database_path(node), record)
        for conditions in ({}, {"head": revision ^ 64}):
            store = open_metadata_store(node.config, cluster.list_members)  # prefers that member
            options = {"conditions": conditions, "puts": dict.fromkeys(conditions, b"2")}
            result = await cluster.retry(
                functools.partial(store.transact, reads=["head"], **options)
            )
            await store.close()
            assert result.records == {"head": Record(b"1", revision)}


@pytest.mark.parametrize("name", ["progress", "wal"])
async def test_member_with_an_unreadable_file_is_replaced(create_cluster, monkeypatch, name):
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node = cluster.nodes[0]
        values = await cluster.write_values(node, "committed")
        await cluster.wait_for_progress(node)
        await cluster.kill(node)
        damaged_path, open_path = node.directory / "damaged", Path.open
        damaged_path.hardlink_to(get_wal_path(node) if name == "wal" else node.directory / name)

        def open_unless_damaged(path, *arguments, **options):
            with contextlib.suppress(FileNotFoundError):
                if path.samefile(damaged_path):
                    raise OSError(errno.EIO, "Input/output error")
            return open_path(path, *arguments, **options)

        monkeypatch.setattr(Path, "open", open_unless_damaged)
        await cluster.start(node)
        assert node.repair_count == 1
        await cluster.check_values(values, node)


async def test_latent_log_corruption_is_repaired_once_the_others_have_a_quorum(
    create_cluster, monkeypatch
):
    monkeypatch.setattr(etcd_member, "VERIFICATION_INTERVAL_SECONDS", 0.5)
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node, other, absent = cluster.nodes
        await cluster.kill(absent)
        values = await cluster.write_values(node, "committed", 40)
        await cluster.wait_for_progress(node)
        CORRUPTIONS["wal-record"](node)
        # Only a member that has found the corruption tries to leave, and only a refusal repeats.
        await cluster.wait_for_calls(node.rejoin._etcd_member._exchange, "exchange_with_all", 3)
        await cluster.check_values(values, other)
        assert node.rejoin.is_admitted and not node.repair_count
        await cluster.start(absent)
        await cluster.wait_until(lambda: node.repair_count and node.rejoin.is_admitted)
        await cluster.check_values(values, node)


@pytest.mark.parametrize("name", ["wal/1.wal", "snap/2.snap"])
def test_scrubber_detects_changes_to_closed_files_only(tmp_path, name):
    member_directory, scrubber = tmp_path / "member", LogScrubber(tmp_path)
    for path in ("wal/0.wal", "wal/1.wal", "wal/2.wal", "snap/1.snap", "snap/2.snap"):
        (member_directory / path).parent.mkdir(parents=True, exist_ok=True)
        (member_directory / path).write_bytes(b"content")
    assert scrubber.verify_files(None)
    (member_directory / "wal/0.wal").unlink()
    flip_bit(member_directory / "wal/2.wal", 0)
    assert scrubber.verify_files(None)
    flip_bit(member_directory / name, 0)
    assert not scrubber.verify_files(None)


async def test_disagreement_without_a_majority_discards_no_disk(create_cluster, monkeypatch):
    monkeypatch.setattr(etcd_member, "VERIFICATION_INTERVAL_SECONDS", 0.5)
    monkeypatch.setattr(etcd_member, "MAX_FAILURE_SECONDS", 2.0)
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        corrupt, healthy, absent = cluster.nodes
        values = await cluster.write_values(corrupt, "committed")
        await cluster.wait_for_progress(*cluster.nodes)
        await cluster.kill(corrupt, absent)
        flip_occurrences(get_database_path(corrupt), b"committed/10")
        await corrupt.start()
        await cluster.check_values(values, corrupt)
        # These checks are at least 0.3 s apart, so they outlast MAX_FAILURE_SECONDS twice.
        await cluster.wait_for_calls(corrupt.rejoin._etcd_member, "_is_failing_alone", 18)
        assert not corrupt.rejoin.is_admitted and not healthy.is_stale
        await cluster.start(absent)
        await cluster.wait_until_admitted(*cluster.nodes)
        assert corrupt.repair_count == 1
        await cluster.check_values(values, *cluster.nodes)


async def test_killed_etcd_restarts_without_a_rejoin(create_cluster):
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node = cluster.nodes[0]
        for _ in range(4):
            node.find_etcd().kill()
            await cluster.wait_until(lambda: not node.rejoin.is_admitted)
            await cluster.wait_until_admitted(node)
        assert node.repair_count == 0


async def test_long_pause_of_the_node_is_not_a_failure_of_etcd(create_cluster, monkeypatch):
    monkeypatch.setattr(etcd_member, "MAX_FAILURE_SECONDS", 1.5)
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        processes = [node.find_etcd() for node in cluster.nodes]
        time.sleep(2.5)  # blocks the event loop of all nodes
        await cluster.wait_for_progress(*cluster.nodes)
        assert [node.find_etcd() for node in cluster.nodes] == processes


async def test_unresponsive_etcd_restarts_with_its_directory(create_cluster, monkeypatch):
    monkeypatch.setattr(etcd_member, "VERIFICATION_INTERVAL_SECONDS", 0.5)
    monkeypatch.setattr(etcd_member, "MAX_FAILURE_SECONDS", 3.0)
    monkeypatch.setattr(etcd_member, "_MIN_FAILURE_COUNT", 2)
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node = cluster.nodes[0]
        values = await cluster.write_values(node, "committed")
        (process := node.find_etcd()).suspend()
        await cluster.wait_until(lambda: not node.rejoin.is_admitted)
        await cluster.wait_until_admitted(node)
        assert not process.is_running() and node.repair_count == 0
        await cluster.check_values(values, node)


async def test_member_that_skips_every_log_entry_is_replaced(create_cluster, monkeypatch):
    """With too large a consistent index, etcd runs and follows the log, but executes nothing."""
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node, other, _ = cluster.nodes
        values = await cluster.write_values(node, "committed")
        await cluster.wait_for_progress(node)
        await cluster.kill(node)
        for match in re.finditer(b"consistent_index", get_database_path(node).read_bytes()):
            flip_bit(get_database_path(node), match.end() + 3)
        monkeypatch.setattr(etcd_member, "MAX_FAILURE_SECONDS", 2.0)
        monkeypatch.setattr(etcd_member, "_MIN_FAILURE_COUNT", 2)
        await cluster.start(node)
        assert node.repair_count >= 1
        await cluster.kill(other)
        await cluster.check_values(values, node)
