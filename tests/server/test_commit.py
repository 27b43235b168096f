"""A merger commits only a replicated draft of the whole tail, and the first commit wins."""

import asyncio
import contextlib

import msgspec
import pytest

from refbank.concurrency import cancel_tasks
from refbank.errors import UnavailableError
from refbank.server.cluster import keys
from refbank.server.merging import leases
from refbank.server.merging.leases import Lease, MergeOutdatedError

HEAD_KEY, LEASE_KEY, HOLD_KEY = keys.HEADS + "p", keys.LEASES + "p", keys.HOLDS + "p"


def run_after_first_merge(node, action):
    async def run_action():
        if node.after_merge.await_count == 1:
            await action()

    node.after_merge.reset_mock()
    node.after_merge.side_effect = run_action


async def test_committed_version_is_on_a_majority_with_its_contributions(nodes):
    await nodes[0].submit_rows(1)
    nodes[1].is_up, nodes[2].is_up = False, True  # not the majority of the upload
    manifest = await nodes[0].publish_version()
    assert {*manifest.list_blobs(), nodes[0].write_rows(1)} == set(nodes[2].blobs.list_digests())


async def test_draft_is_not_committed_without_a_majority(nodes):
    await nodes[0].submit_rows(1)
    nodes[1].is_up = False
    with pytest.raises(UnavailableError, match="too few nodes"):
        await nodes[0].publish_version()
    assert await nodes[0].read_record(HEAD_KEY) is None


async def test_upload_that_is_acknowledged_during_the_merge_is_in_its_version(nodes):
    for seed in range(1, 10):  # The late upload is then too small to outdate the draft.
        await nodes[0].submit_rows(seed)
    run_after_first_merge(nodes[0], lambda: nodes[1].submit_rows(10))
    manifest = await nodes[0].publish_version()
    assert (manifest.version, manifest.vector_count) == (1, 50)


async def test_the_first_of_two_mergers_commits_even_without_the_lease(nodes):
    await nodes[0].submit_rows(1)
    leases = []

    async def take_over_and_lock():
        leases.append(await nodes[1].take_lease())
        assert (await leases[0].lock_tail([], may_take_lease=False)).succeeded

    run_after_first_merge(nodes[0], take_over_and_lock)
    assert (await nodes[0].publish_version()).version == 1
    assert not (await leases[0].lock_tail([], may_take_lease=True)).succeeded
    reads = [keys.TAILS, keys.LEASES, keys.HOLDS]
    assert (await nodes[0].coordinator.transact(reads=reads)).records == {}
    await leases[0].renew_until_outdated()


@pytest.mark.parametrize("step", ["merge", "replication"])
async def test_the_second_of_two_mergers_neither_commits_nor_locks(nodes, step):
    node, winner, _ = nodes
    await node.submit_rows(1)
    manifests, store_blobs = [], winner.archive.store_blobs

    async def publish_first():
        manifests.append(await winner.publish_version())
        await winner.submit_rows(2)

    async def publish_and_store(request):
        del winner.archive.store_blobs
        await publish_first()
        await store_blobs(request)

    if step == "merge":
        run_after_first_merge(node, publish_first)
    else:
        winner.archive.store_blobs = publish_and_store
    with pytest.raises(MergeOutdatedError):
        await node.publish_version()
    assert await node.read_record(HOLD_KEY) is None
    assert (await node.archive.read_head()).digest == manifests[0].digest
    await winner.publish_version()
    for _ in range(2):  # Both drafts have the same placeholders for blobs.
        await node.archive.collect_garbage()
    assert node.blobs.find_missing(manifests[0].list_blobs()) == []


async def test_a_merger_writes_nothing_to_a_store_that_has_lost_its_key(nodes):
    """A store on old disks can give another tail the same revision."""
    await nodes[0].submit_rows(1)

    async def delete_key_and_store(request):
        await nodes[1].coordinator.transact(deletes=[keys.format_merger_key("p", "0")])
        await store_blobs(request)

    store_blobs, nodes[1].archive.store_blobs = nodes[1].archive.store_blobs, delete_key_and_store
    with pytest.raises(MergeOutdatedError):
        await nodes[0].publish_version()
    assert await nodes[0].read_record(HEAD_KEY) is None


async def test_only_one_node_replaces_a_lease_and_it_unlocks_the_tail(nodes):
    first, second, third = (Lease(node.archive.coordinator, "p") for node in nodes)
    assert await first.acquire(None) and not await second.acquire(None)
    stale = await nodes[0].read_record(LEASE_KEY)
    await first.lock_tail([], may_take_lease=False)  # It also renews the lease.
    assert not await second.acquire(stale)
    assert await second.acquire(stale, is_late=True) and not await third.acquire(stale, True)
    assert await nodes[0].read_record(HOLD_KEY) is None


async def test_a_former_holder_locks_the_tail_only_if_it_is_no_longer_late(nodes):
    former, _ = await nodes[0].take_lease(), await nodes[1].take_lease()
    assert not (await former.lock_tail([], may_take_lease=False)).succeeded
    assert await nodes[0].read_record(HOLD_KEY) is None
    assert (await former.lock_tail([], may_take_lease=True)).succeeded
    assert (await nodes[0].read_record(LEASE_KEY)).value == former.token
    await former.release()
    assert await nodes[0].read_record(HOLD_KEY) is None


@pytest.mark.timeout(60)
@pytest.mark.parametrize("is_released", [False, True], ids=["crashed", "failed"])
async def test_a_former_holder_replaces_a_successor_that_has_gone(nodes, monkeypatch, is_released):
    monkeypatch.setattr(leases, "_RENEWAL_INTERVAL_SECONDS", 0.0)
    monkeypatch.setattr(leases, "LEASE_SECONDS", 3600.0 if is_released else 0.0)
    former, successor = await nodes[0].take_lease(), await nodes[1].take_lease()
    await successor.lock_tail([], may_take_lease=False)
    if is_released:
        await successor.release()
    renewal = asyncio.create_task(former.renew_until_outdated())
    while not (record := await nodes[0].read_record(LEASE_KEY)) or record.value != former.token:
        pass
    assert await nodes[0].read_record(HOLD_KEY) is None
    await cancel_tasks([renewal])


async def test_lost_lease_is_neither_renewed_nor_released(nodes, monkeypatch):
    monkeypatch.setattr(leases, "_RENEWAL_INTERVAL_SECONDS", 0.0)
    monkeypatch.setattr(leases, "LEASE_SECONDS", 3600.0)
    lost, current = await nodes[0].take_lease(), await nodes[1].take_lease()
    await lost.release()
    record = await nodes[0].read_record(LEASE_KEY)
    assert record and record.value == current.token
    renewal = asyncio.create_task(lost.renew_until_outdated())
    while lost.is_held:
        assert await nodes[0].read_record(LEASE_KEY) == record
    assert await nodes[0].read_record(LEASE_KEY) == record
    await cancel_tasks([renewal])


@pytest.mark.parametrize("has_committed", [False, True])
async def test_a_timeout_of_the_store_costs_no_draft(nodes, has_committed):
    await (node := nodes[0]).submit_rows(1)
    coordinator, failed_kinds = node.archive.coordinator, set()
    transact = coordinator.transact

    async def time_out_once(**arguments):
        is_commit = HEAD_KEY in (arguments.get("puts") or ())
        if node.after_merge.await_count == 0 or is_commit in failed_kinds:
            return await transact(**arguments)
        failed_kinds.add(is_commit)
        if has_committed:
            await transact(**arguments)
        raise UnavailableError("timeout")

    coordinator.transact = time_out_once
    with contextlib.suppress(MergeOutdatedError):
        await node.publish_version()
    assert (await node.archive.read_head()).version == node.after_merge.await_count == 1
    assert failed_kinds == {False, True}


async def write_next_version(node, next_version):
    head = msgspec.structs.replace(node.catalog.heads["p"], next_version=next_version)
    await node.coordinator.write_catalog({}, {HEAD_KEY: msgspec.json.encode(head)})


async def test_version_numbers_continue_where_a_restore_or_a_recovery_says(nodes):
    await nodes[0].coordinator.transact(puts={keys.FIRST_VERSION: b"100"})
    await nodes[0].submit_rows(1)
    assert (await nodes[0].publish_version()).version == 100
    await write_next_version(nodes[0], 200)
    await nodes[0].submit_rows(2)
    assert (await nodes[0].publish_version()).version == 200


async def test_draft_is_abandoned_when_the_head_changes_under_its_lease(nodes):
    await nodes[0].submit_rows(1)
    await nodes[0].publish_version()
    await nodes[0].submit_rows(2)
    run_after_first_merge(nodes[0], lambda: write_next_version(nodes[0], 200))
    with pytest.raises(MergeOutdatedError, match="changed in the merge"):
        await nodes[0].publish_version()
    assert (await nodes[0].archive.read_head()).version == 1


async def test_draft_is_replicated_again_after_the_reset_of_a_counted_disk(nodes):
    await nodes[0].submit_rows(1)
    nodes[1].reset_disk_after_next_write()
    manifest = await nodes[0].publish_version()
    assert {*manifest.list_blobs(), nodes[0].write_rows(1)} == set(nodes[1].blobs.list_digests())
