"""Confirmed records travel like the ledger's other entries, and their patches like its blobs."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from refbank.banks.store import PartTypeStore
from refbank.errors import InvalidInputError, UnavailableError
from refbank.protocol.limits import MAX_JSON_BYTES
from refbank.protocol.records import (
    MAX_CHANGE_COUNT,
    StoredDefect,
    StoredPart,
    StoredProtection,
    apply_records,
    create_audit_record,
    create_record,
)
from refbank.server.cluster import keys
from refbank.server.ingest import record_set
from refbank.server.ingest.orphaned_removals import OrphanedRemovals
from refbank.server.ingest.record_set import Change, RecordSet, Update
from refbank.server.ledger.tail import Tail
from refbank.storage.blobs import MissingBlobError

PART = StoredPart(part_id="a", label="good", patch_count=5, digest="")


def create_entry():
    return create_audit_record("promotion", author="ada", reason="validated", description="1")


async def store_part(node, patches, key="part/a"):
    """Without `patches`, delete the key."""
    record = msgspec.structs.replace(create_record("ada"), value=None if patches is None else PART)
    change = Change(key, lambda _: Update(record), patches)
    return (await RecordSet(node.archive).update_values([change]))[0]


async def list_records(node):
    return (await RecordSet(node.archive).list_records(0)).records


async def test_a_record_is_on_a_majority_with_its_patches_and_starts_no_version(nodes, create_rows):
    record = await store_part(nodes[0], create_rows(5, 1))
    for node in nodes[:2]:
        assert node.archive.copies.list_entries() == [record]
        assert record.blob in node.blobs
    assert await nodes[0].read_record(keys.PENDING + "p") is None
    tails = await nodes[0].coordinator.transact(reads=[keys.TAILS])  # as each status reads them
    assert list(tails.records) == [keys.format_removal_revision_key("p")]
    assert await RecordSet(nodes[1].archive).read_latest() == {"part/a": record}


async def test_an_added_record_waits_for_a_locked_round(nodes, monkeypatch):
    """A stream of them would otherwise fail every commit."""
    lease, is_waiting = await nodes[0].take_lease(), asyncio.Event()
    await lease.lock_tail([], may_take_lease=False)
    wait_until_unlocked = RecordSet._wait_until_unlocked

    async def report_wait(*arguments):
        is_waiting.set()
        await wait_until_unlocked(*arguments)

    monkeypatch.setattr(RecordSet, "_wait_until_unlocked", report_wait)
    addition = asyncio.create_task(RecordSet(nodes[1].archive).add_records([create_entry()]))
    waiting = asyncio.create_task(is_waiting.wait())
    await asyncio.wait([addition, waiting], return_when=asyncio.FIRST_COMPLETED)
    assert await list_records(nodes[0]) == []
    await lease.unlock_tail()
    await addition
    assert len(await list_records(nodes[0])) == 1


@pytest.mark.parametrize(("value", "wait_seconds"), [(keys.RESTORE_HOLD, 1e6), (b"1", 0.0)])
async def test_no_lock_keeps_a_record_out_for_good(nodes, monkeypatch, value, wait_seconds):
    monkeypatch.setattr("refbank.server.ingest.ledger._HOLD_WAIT_SECONDS", wait_seconds)
    await nodes[0].coordinator.transact(puts={keys.HOLDS + "p": value})
    await RecordSet(nodes[1].archive).add_records([create_entry()])
    assert len(await list_records(nodes[0])) == 1


async def test_a_record_without_a_majority_is_not_confirmed(nodes, create_rows):
    nodes[1].is_up = False
    assert isinstance(await store_part(nodes[0], create_rows(5, 1)), UnavailableError)
    assert await list_records(nodes[0]) == []
    with pytest.raises(UnavailableError):
        await RecordSet(nodes[0].archive).add_records([create_entry()])


async def test_the_next_version_lists_a_record_once_and_frees_its_copy(nodes):
    node, entry = nodes[0], create_entry()
    for seed in (1, 2):
        await RecordSet(node.archive).add_records([entry])
        await node.submit_rows(seed)
        await node.publish_version()
    history = PartTypeStore(node.archive.store.directory).history  # from its log
    assert [history.read_records(version) for version in (1, 2)] == [(entry,), ()]
    assert history.records.is_listed(entry.record_id, 1)
    await node.archive.reconcile_copies()
    assert node.archive.copies.list_entries() == []
    assert not (await node.coordinator.transact(reads=[keys.RECORDS])).records
    assert await list_records(nodes[1]) == [entry]
    assert (await RecordSet(node.archive).list_records(1)).records == []


async def test_a_commit_keeps_a_record_that_arrives_during_its_merge(nodes):
    entry = create_entry()

    async def add_entry():
        await RecordSet(nodes[1].archive).add_records([entry])

    await nodes[0].submit_rows(1)
    nodes[0].after_merge = add_entry
    head = await nodes[0].publish_version()
    assert nodes[0].archive.store.read_ledger_chunk(head).records == (entry,)


async def test_a_large_tail_starts_a_version_but_never_the_first(nodes, monkeypatch):
    node = nodes[0]
    monkeypatch.setattr(record_set, "MAX_IDLE_TAIL_BYTES", 1)
    for _ in range(2):
        await store_part(node, None)
    assert await node.read_record(keys.PENDING + "p") is None
    await node.submit_rows(1)
    await node.publish_version()
    for _ in range(2):
        await store_part(node, None)
    assert await node.read_record(keys.PENDING + "p") is not None


async def test_patches_are_kept_and_repaired_until_their_record_is_replaced(nodes, create_rows):
    node = nodes[0]
    kept = await store_part(node, create_rows(5, 11), "part/kept")
    removed = await store_part(node, create_rows(5, 12))
    for seed in range(1, 5):
        await node.submit_rows(seed)
        await node.publish_version()
        await node.archive.reconcile_copies()
        await node.archive.collect_garbage()
        if seed == 2:
            assert removed.blob in node.blobs
            await store_part(node, None)
    assert kept.blob in node.blobs and removed.blob not in node.blobs
    await nodes[2].archive.repair_blobs(is_complete=True)
    assert kept.blob in nodes[2].blobs and removed.blob not in nodes[2].blobs


async def test_a_repair_waits_for_a_stopped_node_that_may_have_the_last_patches(
    nodes, create_rows, monkeypatch
):
    async def call_peer(member, method, path, message):
        if member == stopped:
            raise UnavailableError("the node is switched off")
        return msgspec.json.encode(message)

    archive, stopped = nodes[0].archive, nodes[1].member
    record = await store_part(nodes[0], create_rows(5, 1))
    monkeypatch.setattr(archive, "fetch_record_blobs", AsyncMock(return_value=[record.blob]))
    monkeypatch.setattr(
        archive, "reconcile_copies", AsyncMock(return_value=Tail(records=(record,)))
    )
    monkeypatch.setattr(nodes[0], "call_peer", call_peer)
    with pytest.raises(MissingBlobError):
        await archive.repair_blobs(is_complete=True)
    stopped = None  # Every node confirms the loss.
    await archive.repair_blobs(is_complete=True)


async def test_of_concurrent_updates_of_one_key_each_sees_the_earlier_ones(nodes):
    def increment(latest):
        count = latest["count"].value.patch_count if "count" in latest else 0
        value = msgspec.structs.replace(PART, patch_count=count + 1)
        return Update(msgspec.structs.replace(create_record("ada"), value=value))

    await asyncio.gather(
        *(
            RecordSet(node.archive).update_values([Change("count", increment)])
            for node in nodes[:2] * 3
        )
    )
    assert (await RecordSet(nodes[0].archive).read_latest())["count"].value.patch_count == 6


async def test_changes_of_one_batch_see_each_other_and_fail_separately(nodes, create_rows):
    def create_change(defect_id):
        def decide(latest):
            if latest.count_other_defects(key, "s1") >= MAX_CHANGE_COUNT - 2:
                raise InvalidInputError("the limit is reached")
            return Update(msgspec.structs.replace(create_entry(), value=defect))

        key = f"defect/{defect_id}"
        defect = StoredDefect(station_id="s1", defect_id=str(defect_id), patch_count=2, digest="")
        return Change(key, decide, create_rows(2, defect_id), request_id="a")

    changes = list(map(create_change, range(MAX_CHANGE_COUNT)))
    *records, first_error, second_error = await RecordSet(nodes[0].archive).update_values(changes)
    assert {type(first_error), type(second_error)} == {InvalidInputError}
    assert await RecordSet(nodes[1].archive).update_values(changes[:-2]) == records
    assert set(await list_records(nodes[2])) == set(records)
    assert all(sum(record.blob in node.blobs for node in nodes) >= 2 for record in records)


async def test_a_node_repeats_the_records_that_the_cluster_has_lost(nodes, create_rows):
    node = nodes[0]
    record = await store_part(node, create_rows(5, 1))
    await node.coordinator.transact(deletes=[keys.format_record_tail_prefix("p")])
    await node.archive.reconcile_copies()
    assert (node.archive.orphans, await list_records(node)) == ([], [])
    archives = SimpleNamespace(list_with_orphans=lambda: [node.archive])
    await OrphanedRemovals(
        node.coordinator, archives, lambda archive, lost: RecordSet(archive).add_records(lost)
    ).repeat_all_removals()
    assert (node.archive.lost_records, await list_records(nodes[1])) == ([], [record])


async def test_the_latest_value_does_not_depend_on_the_order_or_the_clock(nodes, monkeypatch):
    records = []
    for now in (3000.0, 2000.0, 1000.0):
        monkeypatch.setattr("refbank.protocol.records.time", SimpleNamespace(time=lambda t=now: t))
        records.append(await store_part(nodes[0], None))
    for order in itertools.permutations(records):
        apply_records(latest := {}, order)
        assert latest == {"part/a": records[-1]}


async def test_large_records_take_several_transactions(nodes):
    value = StoredProtection(fingerprints=("f" * 32,) * 22_000, is_overridden=False)
    records = [
        msgspec.structs.replace(create_record("gate"), key=f"protection/{index}", value=value)
        for index in range(3)
    ]
    await RecordSet(nodes[0].archive).add_records(records)
    assert set(await list_records(nodes[0])) == set(records)


async def test_the_blobs_of_all_records_can_be_confirmed_missing(nodes):
    async def call_peer(member, method, path, message):
        body = msgspec.json.encode(message)
        assert len(body) < MAX_JSON_BYTES
        return body

    nodes[0].call_peer, digests = call_peer, [f"{index:064x}" for index in range(22_000)]
    assert await nodes[0].archive.confirm_missing_blobs([nodes[1].member], digests) == digests
