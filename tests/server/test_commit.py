"""A merger commits only a replicated draft of the whole tail, and only under its lease."""

import asyncio

import msgspec
import pytest

from refbank.errors import UnavailableError
from refbank.server.cluster import keys
from refbank.server.merging import leases
from refbank.server.merging.leases import LeaseLostError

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


async def test_merger_that_lost_its_lease_neither_commits_nor_holds(nodes):
    await nodes[0].submit_rows(1)

    async def take_over_merge():
        assert nodes[0].after_merge.await_count == 1, "the merger started another round"
        await nodes[1].take_lease()
        await nodes[1].submit_rows(2)

    nodes[0].after_merge.side_effect = take_over_merge
    with pytest.raises(LeaseLostError):
        await nodes[0].publish_version()
    assert [await nodes[0].read_record(key) for key in (HEAD_KEY, HOLD_KEY)] == [None, None]


async def test_lost_lease_is_neither_renewed_nor_released(nodes, monkeypatch):
    monkeypatch.setattr(leases, "_RENEWAL_INTERVAL_SECONDS", 0.0)
    lost, current = await nodes[0].take_lease(), await nodes[1].take_lease()
    await lost.release()
    record = await nodes[0].read_record(LEASE_KEY)
    assert record and record.value == current.token
    renewal = asyncio.create_task(lost.renew_until_lost())
    while not renewal.done():
        assert await nodes[0].read_record(LEASE_KEY) == record
    assert await nodes[0].read_record(LEASE_KEY) == record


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
    with pytest.raises(LeaseLostError, match="changed in the merge"):
        await nodes[0].publish_version()
    assert (await nodes[0].archive.read_head()).version == 1


async def test_draft_is_replicated_again_after_the_reset_of_a_counted_disk(nodes):
    await nodes[0].submit_rows(1)
    nodes[1].reset_disk_after_next_write()
    manifest = await nodes[0].publish_version()
    assert {*manifest.list_blobs(), nodes[0].write_rows(1)} == set(nodes[1].blobs.list_digests())
