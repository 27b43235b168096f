"""Every writer of a node's disk counts what the others have been promised."""

import contextlib
import errno
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from refbank.banks.segments import write_segment
from refbank.banks.shards import DELTA_KIND
from refbank.errors import ConflictError, OverloadedError, UnavailableError
from refbank.protocol.messages import Member
from refbank.protocol.moves import Move
from refbank.protocol.records import create_record
from refbank.server.archive import disk_account
from refbank.server.archive.archive import StoreRequest
from refbank.server.archive.disk_account import DiskAccount, SpaceRequest
from refbank.server.cluster import keys, move_space
from refbank.server.cluster.move_space import DiskUsage, check_move_space
from refbank.server.ingest.record_set import Change, RecordSet, Update
from refbank.server.ledger.tail import Tail, get_tail_revision, list_tail_revision_keys
from refbank.server.merging.compaction_space import CompactionSpace

MB = 10**6
RESERVE_BYTES = 80 * MB  # that uploads leave on a disk of 1 GB


@pytest.fixture
def usage(monkeypatch):
    usage = SimpleNamespace(total=1000 * MB, free=RESERVE_BYTES + 100 * MB)
    monkeypatch.setattr("shutil.disk_usage", lambda _: usage)
    monkeypatch.setattr(disk_account, "_REFRESH_SECONDS", -1.0)
    return usage


@pytest.fixture
def catalog():
    part_types = {
        name: SimpleNamespace(
            name=name, part_type_id=name, group="main", dimension=256, capacity=10**6
        )
        for name in ("door", "hood")
    }
    return SimpleNamespace(part_types=part_types, heads={}, moves={})


def create_account(directory, catalog, group="main"):
    member = Member(node_id="n", url="http://n", group=group, voting=False)
    coordinator = SimpleNamespace(catalog=catalog, peers=SimpleNamespace(member=member))
    return DiskAccount(directory, coordinator)


@pytest.fixture
def account(tmp_path, catalog, usage):
    return create_account(tmp_path, catalog)


def create_tail(row_count, blob="b"):
    return Tail((SimpleNamespace(receipt=SimpleNamespace(row_count=row_count), blob=blob),))


@pytest.mark.parametrize(
    ("pending_row_count", "capacity", "is_admitted"),
    [(45_000, 10**6, True), (48_000, 10**6, False), (48_000, 20_000, True)],
)
def test_uploads_leave_the_space_for_all_merges(
    account, catalog, pending_row_count, capacity, is_admitted
):
    catalog.part_types["hood"].capacity = capacity
    account.list_tails = lambda: {"hood": create_tail(pending_row_count)}
    with (
        contextlib.nullcontext() if is_admitted else pytest.raises(OverloadedError, match="100 MB")
    ):
        account.check_space(catalog.part_types["door"], MB, 1000)


def test_four_imports_fit_a_disk_that_holds_them_and_one_spare_draft(account, catalog, usage):
    """A bank of 2M rows has 2.07 GB of uploads, and its first version writes 2.62 GB."""
    door, row_count = catalog.part_types["door"], 2_000_000
    catalog.part_types = {
        name: SimpleNamespace(**vars(door) | {"name": name, "capacity": row_count})
        for name in "abcd"
    }
    usage.total, usage.free = 25_000 * MB, 25_000 * MB - 4 * 2070 * MB
    tails = {name: create_tail(row_count) for name in "abc"}
    account.list_tails = lambda: tails | {"d": create_tail(row_count - 16_000)}
    for name in "abc":  # Their drafts are stored, and not committed yet.
        account.check_space(catalog.part_types["d"], 16 * MB, 16_000)
        usage.free -= 2620 * MB
        account.record_draft(name, 0, 2430 * MB)
    account.check_space(catalog.part_types["d"], 16 * MB, 16_000)
    usage.free -= 1000 * MB
    with pytest.raises(OverloadedError):
        account.check_space(catalog.part_types["d"], 16 * MB, 16_000)


def test_a_stored_draft_counts_only_until_the_next_version(account, catalog):
    account.list_tails = lambda: {"door": create_tail(10_000)}
    merge_bytes = account.count_pending_bytes(0)
    account.record_draft("door", 0, 10 * MB)
    account.record_draft("door", 0, 9 * MB)  # another merger's
    assert account.count_pending_bytes(0) == merge_bytes - 10 * MB
    catalog.heads["door"] = SimpleNamespace(version=1)  # Its successor needs only deltas.
    assert 10_000 * (4 * 256 + 200) < account.count_pending_bytes(0) < merge_bytes


def test_an_upload_counts_once_from_its_write_until_its_version(account, catalog):
    door = catalog.part_types["door"]
    account.record_upload(door, "b", 10_000, head_version=0)
    merge_bytes = account.count_pending_bytes(0)
    assert merge_bytes > 10_000 * 4 * 256
    account.record_upload(door, "b", 10_000, head_version=0)  # a repetition
    assert account.count_pending_bytes(0) == merge_bytes
    account.list_tails = lambda: {"door": create_tail(10_000)}
    assert account.count_pending_bytes(0) == merge_bytes
    account.record_upload(door, "c", 10_000, head_version=0)
    assert account.count_pending_bytes(0) == 2 * merge_bytes
    account.list_tails, catalog.heads = dict, {"door": SimpleNamespace(version=1)}
    assert account.count_pending_bytes(0) == 0


def test_concurrent_writes_cannot_share_the_last_space(account, catalog):
    door = catalog.part_types["door"]
    with account.claim_space(door, 60 * MB), pytest.raises(OverloadedError):
        account.check_space(door, 60 * MB)
    account.check_space(door, 60 * MB)


def test_uploads_leave_the_space_for_replacing_a_whole_bank(account, catalog):
    catalog.heads["hood"] = SimpleNamespace(version=1, row_count=100_000, vector_count=400_000)
    free_bytes = account.measure_reported_bytes()
    assert 0 < free_bytes < 180 * MB - 100_000 * 4 * 256 - 30 * MB
    with pytest.raises(UnavailableError, match="no space for uploads"):
        account.check_space(catalog.part_types["door"], free_bytes)


def test_the_status_shows_a_refusal_until_the_upload_fits(account, catalog, usage):
    with pytest.raises(UnavailableError):
        account.check_space(catalog.part_types["door"], 101 * MB)
    assert account.measure_reported_bytes() == 0
    usage.free += 2 * MB
    assert account.measure_reported_bytes() == 102 * MB


def test_a_move_keeps_the_space_that_it_has_yet_to_fill(account, catalog, tmp_path):
    move = Move(source="other", target="main", state="copying", byte_count=70 * MB)
    catalog.moves = {"door": move, "hood": move}
    assert account.has_room_for_move("door") and not account.has_room_for_move("hood")
    assert account.measure_free_bytes() == 30 * MB
    (tmp_path / "door").mkdir()
    (tmp_path / "door" / "blob").write_bytes(np.random.default_rng(0).bytes(2**20))
    assert account.measure_reported_bytes() >= 30 * MB + 2**20


def test_reservations_add_up_until_they_are_released_or_expire(account, catalog, usage):
    def try_reserve(name, byte_count, now=0.0):
        request = SpaceRequest(writer="compaction", byte_count=byte_count * MB)
        return account.reserve_bytes(name, request, now) == ""

    usage.free = 500 * MB
    assert not try_reserve("door", 301)  # A fifth of the disk is left for uploads.
    assert try_reserve("door", 300) and try_reserve("door", 200)
    assert not try_reserve("hood", 101)
    assert try_reserve("door", 0) and try_reserve("hood", 300)
    assert not try_reserve("door", 1, now=60) and try_reserve("door", 300, now=3600)
    account.record_upload(catalog.part_types["hood"], "b", 1000, head_version=0)
    assert not try_reserve("door", 300, now=3600)


@pytest.mark.parametrize("group", [None, "main"])
def test_only_a_storage_node_leaves_room_for_uploads(tmp_path, catalog, usage, group):
    usage.total, usage.free = 2**40, 2**32
    account = create_account(tmp_path, catalog, group)
    assert account.count_kept_bytes(0) == (2**31 if group else 0)
    refusal = account.reserve_bytes("door", SpaceRequest(writer="merge", byte_count=2**30), 0)
    assert bool(refusal) == bool(group)


@pytest.mark.parametrize(("free_bytes", "is_refused"), [(MB, True), (100 * MB, False)])
async def test_a_node_that_does_not_answer_grants_only_what_it_has_reported(free_bytes, is_refused):
    peers = SimpleNamespace(
        member=None,
        call_peer=AsyncMock(side_effect=UnavailableError("timeout")),
        get_state=lambda _: SimpleNamespace(upload_space_bytes=free_bytes),
    )
    request = SpaceRequest(writer="compaction", byte_count=10 * MB)
    refusal = await CompactionSpace(peers, None, None)._request_space("peer", "door", request)
    assert bool(refusal) == is_refused


@pytest.mark.parametrize(("stored_bytes", "fits"), [(200 * MB, False), (100 * MB, True)])
async def test_a_move_needs_room_for_all_files_of_its_source(
    catalog, monkeypatch, stored_bytes, fits
):
    async def request_usage(_, member, name, timeout_seconds):
        return DiskUsage(stored_bytes if member == "main" else 0, 150 * MB)

    monkeypatch.setattr(move_space, "_request_usage", request_usage)
    catalog.list_group = lambda group: [group] * 3
    catalog.heads["door"] = SimpleNamespace(row_count=20, vector_count=200)
    with contextlib.nullcontext() if fits else pytest.raises(ConflictError, match="needs 200 MB"):
        coordinator, door = SimpleNamespace(catalog=catalog), catalog.part_types["door"]
        assert await check_move_space(coordinator, door, "second") == stored_bytes


async def write_values(node, **patches_by_key):
    changes = [
        Change(key, lambda _: Update(create_record("a")), patches)
        for key, patches in patches_by_key.items()
    ]
    return await RecordSet(node.archive).update_values(changes)


async def test_a_full_disk_refuses_only_the_records_with_new_blobs(nodes, usage, create_rows):
    await nodes[0].submit_rows(1)
    await write_values(nodes[0], renewed=create_rows(5, 2), removed=create_rows(5, 3))
    await nodes[0].publish_version()
    usage.free = RESERVE_BYTES
    refused, renewed = await write_values(
        nodes[0], new=create_rows(5, 4), renewed=create_rows(5, 2)
    )
    assert isinstance(refused, UnavailableError) and renewed.blob
    assert set(await RecordSet(nodes[0].archive).read_latest()) == {"renewed", "removed"}
    assert await nodes[0].read_record(keys.PENDING + "p") is None
    await write_values(nodes[0], removed=None)
    assert await nodes[0].read_record(keys.PENDING + "p")  # Its version frees the blob.


async def test_a_replica_without_space_does_not_count_toward_a_majority(nodes, create_rows):
    nodes[1].archive.space.measure_free_bytes = lambda: 1000  # for the rows, but not their merge
    with pytest.raises(UnavailableError, match=r"too few nodes.*no space for uploads"):
        await nodes[0].submit_rows(1)
    assert nodes[1].blobs.list_digests() == []


async def test_a_failed_merge_frees_only_its_own_recomputable_blobs(nodes):
    node, archive = nodes[0], nodes[0].archive
    await node.submit_rows(1)
    await node.publish_version()
    upload = node.write_rows(2)  # Its transaction is still to come.
    own, shared = (write_segment(node.blobs, DELTA_KIND, added=np.arange(n)) for n in (1, 2))
    await archive.store_blobs(
        StoreRequest(digests=[shared], source_id="1", head_version=archive.version)
    )
    await archive.collect_garbage()
    digests = set(node.blobs.list_digests())
    assert {upload, own, shared} <= digests
    await archive.collect_garbage(deletes_drafts=True)
    assert set(node.blobs.list_digests()) == digests - {own}


@pytest.mark.parametrize("is_prefetch", [False, True])
async def test_a_full_node_deletes_only_the_drafts_that_cannot_commit(nodes, is_prefetch):
    """Each merger that has died leaves a draft, and no version comes to collect it."""
    node, archive = nodes[0], nodes[0].archive

    async def store_draft(number, source_id, store=node.blobs, **fields):
        digest = write_segment(store, DELTA_KIND, added=np.arange(number))
        result = await node.coordinator.transact(reads=list_tail_revision_keys("p"))
        fields = {"tail_revision": get_tail_revision(result, "p")} | fields
        await archive.store_blobs(
            StoreRequest(digests=[digest], source_id=source_id, head_version=0, **fields)
        )
        return digest

    await node.submit_rows(1)
    await archive.collect_garbage(deletes_drafts=True)  # A process's first one fails all drafts.
    outdated = {await store_draft(1, "1"), await store_draft(2, "0"), await store_draft(3, "1")}
    kept = {await store_draft(4, "1", tail_revision=None)}  # from release 0.6.0
    await node.submit_rows(2)
    kept |= {await store_draft(3, "2"), await store_draft(5, "0")}
    outdated -= kept
    fetch_blobs = archive.fetcher.fetch_blobs

    async def fetch_if_freed(*arguments):
        if outdated & set(node.blobs.list_digests()):
            raise OSError(errno.ENOSPC, "No space left on device")
        await fetch_blobs(*arguments)

    archive.fetcher.fetch_blobs = fetch_if_freed
    with pytest.raises(UnavailableError) if is_prefetch else contextlib.nullcontext():
        kept.add(await store_draft(6, "1", nodes[1].blobs, is_prefetch=is_prefetch))
    assert kept <= set(node.blobs.list_digests())
    assert outdated.isdisjoint(node.blobs.list_digests()) != is_prefetch


async def test_a_draft_that_commits_during_a_collection_is_kept(nodes):
    archive, delete_unreferenced = nodes[0].archive, nodes[0].archive.collector.delete_unreferenced
    await nodes[0].submit_rows(1)
    base = write_segment(nodes[0].blobs, DELTA_KIND, added=np.arange(1))  # stands for its draft's

    async def commit_meanwhile(*arguments):
        await delete_unreferenced(*arguments)
        await nodes[1].publish_version()
        await nodes[1].submit_rows(2)

    archive.collector.delete_unreferenced = commit_meanwhile
    await archive.collect_garbage(deletes_drafts=True)
    assert base in nodes[0].blobs


async def test_a_restarted_node_fails_a_drafts_commit_before_it_deletes_it(nodes):
    await nodes[0].submit_rows(1)
    revisions = [(await nodes[0].read_record(keys.PENDING + "p")).revision]
    for _ in range(2):
        base = write_segment(nodes[0].blobs, DELTA_KIND, added=np.arange(1))
        await nodes[0].archive.collect_garbage(deletes_drafts=True)
        assert base not in nodes[0].blobs
        revisions.append((await nodes[0].read_record(keys.PENDING + "p")).revision)
    assert revisions[0] < revisions[1] == revisions[2]


async def confirm_draft(node, digest, revision_offset=0):
    result = await node.coordinator.transact(reads=list_tail_revision_keys("p"))
    revision = get_tail_revision(result, "p") + revision_offset
    await node.archive.store_blobs(
        StoreRequest(digests=[digest], source_id="1", head_version=0, tail_revision=revision)
    )


@pytest.mark.parametrize("collects_again", [False, True])
async def test_a_draft_that_commits_after_the_revision_was_read_is_kept(nodes, collects_again):
    node, archive = nodes[0], nodes[0].archive
    await node.submit_rows(1)
    await archive.collect_garbage(deletes_drafts=True)  # A process's first one fails all drafts.
    base = write_segment(node.blobs, DELTA_KIND, added=np.arange(1))
    await confirm_draft(node, base)
    delete_draft_blobs = archive.collector.delete_draft_blobs
    list_retained_blobs = archive._list_retained_blobs

    async def list_with_base():  # Version 1 references `base`.
        return await list_retained_blobs() | {base}

    async def commit_meanwhile(*arguments):  # The metadata store's reply is delayed.
        await nodes[1].publish_version()
        archive._list_retained_blobs = list_with_base
        await archive.read_head()
        if collects_again:
            await archive.collect_garbage()
        assert base in node.blobs, "the periodic collection deleted it"
        await delete_draft_blobs(*arguments)

    archive.collector.delete_draft_blobs = commit_meanwhile
    await archive.collect_garbage(deletes_drafts=True)
    assert base in node.blobs


@pytest.mark.parametrize("has_stale_request", [False, True])
async def test_a_stale_confirmation_does_not_replace_one_that_a_restart_has_lost(
    nodes, has_stale_request
):
    node = nodes[0]
    await node.submit_rows(1)
    base = write_segment(node.blobs, DELTA_KIND, added=np.arange(1))  # confirmed before the restart
    revision = (await node.read_record(keys.PENDING + "p")).revision
    if has_stale_request:
        await confirm_draft(node, base, -1)
    await node.archive.collect_garbage(deletes_drafts=True)
    assert base in node.blobs or (await node.read_record(keys.PENDING + "p")).revision > revision


@pytest.mark.parametrize("is_concurrent", [False, True])
async def test_a_read_before_another_collections_fence_deletes_nothing(nodes, is_concurrent):
    node, archive = nodes[0], nodes[0].archive
    await node.submit_rows(1)
    base = write_segment(node.blobs, DELTA_KIND, added=np.arange(1))  # confirmed before the restart
    transact = archive.coordinator.transact

    async def delay_reply(**arguments):
        archive.coordinator.transact = transact
        result = await transact(**arguments)
        await nodes[1].publish_version()
        if is_concurrent:
            await archive._delete_drafts({base}, None)
        return result

    archive.coordinator.transact = delay_reply
    await archive._delete_drafts({base}, None)
    assert base in node.blobs
