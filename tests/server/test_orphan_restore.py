"""Restoring an orphan when a peer or the metadata store fails."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from refbank.deployment.recovered_tails import TailRecovery
from refbank.errors import ConflictError, UnavailableError
from refbank.protocol.ledger import (
    Contribution,
    Receipt,
    Removal,
    Retraction,
    Withdrawal,
    compute_contribution_id,
)
from refbank.protocol.origins import Approval, ApprovalRows, Origins
from refbank.protocol.orphans import OrphanRequest
from refbank.server.archive.archives import Archives
from refbank.server.archive.entry_copies import EntryCopies
from refbank.server.cluster import keys
from refbank.server.ingest.orphans import Orphans, combine_entries

CONTRIBUTION_ID = compute_contribution_id("p", "s", "1" * 64)
APPROVAL = Approval(batch_id=1, approved_at=1.0)


def create_contribution(blob, row_count):
    receipt = Receipt(
        contribution_id=CONTRIBUTION_ID,
        part_type="p",
        station_id="s",
        sequence=0,
        digest="1" * 64,
        row_count=row_count,
        acknowledged_at=0.0,
    )
    return Contribution(receipt=receipt, blob=blob, residual_radius=0.0)


async def restore_entries(node, entries, part_type_id=None):
    """Restore `entries` on `node`, as orphans that node 1 reports."""
    orphans = Orphans(node.coordinator, None, AsyncMock())
    items = combine_entries({"1": {part_type_id or "p": entries}})
    orphans._gather_orphans = AsyncMock(return_value=items)
    request = OrphanRequest(contribution_ids=[CONTRIBUTION_ID], part_type_id=part_type_id)
    return await orphans.restore_orphans(node.archive, node.ingest, request)


@pytest.mark.parametrize("part_type_id", [None, "p@2-01234567"])
def test_a_failed_transfer_is_not_reported_as_missing_vectors(nodes, tmp_path, part_type_id):
    node, contribution = nodes[0], create_contribution("2" * 64, 5)
    node.list_writable = list
    node.archive.fetcher._download = AsyncMock(side_effect=UnavailableError("no blob"))
    node.watch_call = lambda _, call: call
    node.call_peer = AsyncMock(side_effect=UnavailableError("connection reset"))
    with pytest.raises(UnavailableError, match="connection reset"):
        asyncio.run(restore_entries(node, [contribution], part_type_id))

    holder = Orphans(nodes[1].coordinator, Archives(tmp_path, nodes[1].coordinator, None), None)
    node.call_peer = lambda *_: holder.read_own_blob(part_type_id or "p", contribution.blob)
    with pytest.raises(ConflictError, match="no intact vectors"):
        asyncio.run(restore_entries(node, [contribution], part_type_id))


@pytest.mark.parametrize("has_concurrent_commit", [False, True])
def test_the_first_merge_of_an_orphan_has_all_of_its_withdrawn_rows(nodes, has_concurrent_commit):
    node, row_count = nodes[0], 300_000
    blob = node.archive.store.write_contribution(np.zeros((row_count, 16), np.float32))
    fields = {"withdrawn_by": "admin", "reason": "r", "withdrawn_at": 0.0}
    entries = [create_contribution(blob, row_count)] + [
        Withdrawal(
            contribution_id=CONTRIBUTION_ID, row_indices=tuple(range(start, row_count, 4)), **fields
        )
        for start in range(3)
    ]
    append_to_tail = node.ingest.append_to_tail

    async def append_and_fail(*arguments):
        if has_concurrent_commit and not nodes[1].archive.version:
            await nodes[1].submit_rows(1)
            await nodes[1].publish_version()
        if await append_to_tail(*arguments):
            raise UnavailableError("the node crashed after the first append")
        return False

    async def run_scenario():
        with pytest.raises(UnavailableError, match="crashed"):
            await restore_entries(node, entries)
        return node.archive.store.read_ledger_chunk(await node.publish_version())

    node.ingest.append_to_tail = append_and_fail
    chunk = asyncio.run(run_scenario())
    assert [entry.contribution.receipt.row_count for entry in chunk.entries] == [row_count]
    np.testing.assert_array_equal(
        np.unique(np.concatenate([item.row_indices for item in chunk.withdrawals])),
        np.flatnonzero(np.arange(row_count) % 4 != 3),
    )


@pytest.mark.parametrize("step", ["replicate_new_blob", "append_to_tail", "replicate_entries"])
async def test_an_interrupted_restore_completes_when_it_is_repeated(nodes, monkeypatch, step):
    node, contribution = nodes[0], create_contribution(nodes[0].write_rows(1), 5)
    owner = node.ingest if step == "append_to_tail" else node.archive
    run_step = getattr(owner, step)

    async def run_and_fail(*arguments, **options):
        await run_step(*arguments, **options)
        raise UnavailableError("interrupted")

    with monkeypatch.context() as context, pytest.raises(UnavailableError, match="interrupted"):
        context.setattr(owner, step, run_and_fail)
        await restore_entries(node, [contribution])
    await restore_entries(node, [contribution])
    chunk = node.archive.store.read_ledger_chunk(await node.publish_version())
    assert [entry.contribution.receipt for entry in chunk.entries] == [contribution.receipt]


async def test_a_rejected_orphan_is_not_restored(nodes):
    node, contribution = nodes[0], create_contribution(nodes[0].write_rows(1), 5)
    await node.coordinator.transact(puts={keys.format_rejected_key("p", CONTRIBUTION_ID): b"{}"})
    with pytest.raises(ConflictError, match="was rejected"):
        await restore_entries(node, [contribution])
    assert not (await node.coordinator.transact(reads=[keys.format_entry_prefix("p")])).records


async def recover_orphan(node, records):
    """Return the tail of a recovery on `node`, which already reports one orphan."""
    batch = ApprovalRows(approval=APPROVAL, row_indices=(3,), patch_indices=(0,))
    origins = Origins(approvals=(batch,), sent_at=2.0)
    blob = node.archive.store.write_contribution(np.zeros((5, 16), np.float32), origins)
    node.archive.copies.write_entries([create_contribution(blob, 5)])
    await node.archive.reconcile_copies()
    await node.coordinator.write_catalog({}, records)
    archives = SimpleNamespace(open_archive=AsyncMock(return_value=node.archive))
    data_directory = node.archive.store.directory.parent / "data"
    (data_directory / "part-types").mkdir(parents=True)
    (data_directory / "part-types/p").symlink_to(node.archive.store.directory)
    directories = dict.fromkeys(node.catalog.members, data_directory)
    recovery = TailRecovery(node.catalog, node, archives, directories, {})
    old_records = (await node.coordinator.transact(reads=[keys.REVIEWS])).records
    tails = await recovery.recover_tails(old_records, may_have_old_disks=False)
    return tails.entries.get("p", [])


async def test_a_second_recovery_keeps_the_recorded_removals_of_an_orphan(nodes):
    fields = {"contribution_id": CONTRIBUTION_ID, "reason": "r"}
    retraction = Retraction(retracted_by="a", retracted_at=0.0, **fields)
    withdrawal = Withdrawal(row_indices=(1,), withdrawn_by="a", withdrawn_at=0.0, **fields)
    values = {
        keys.format_unmatched_key("p", CONTRIBUTION_ID): retraction,
        keys.format_deferred_withdrawals_key("p", CONTRIBUTION_ID): [withdrawal],
        keys.format_withdrawn_approvals_prefix("p", "s") + "1": APPROVAL,
    }
    entries = await recover_orphan(nodes[0], {k: msgspec.json.encode(v) for k, v in values.items()})
    assert retraction in entries
    assert [e.row_indices for e in entries if isinstance(e, Withdrawal)] == [(1,), (3,)]


async def test_a_second_recovery_leaves_an_undecided_orphan_out_of_the_ledger(nodes):
    await nodes[0].coordinator.write_catalog({}, {keys.EPOCH: b"5"})  # of the first recovery
    assert not await recover_orphan(nodes[0], {}), "restored without a decision"


async def test_a_recovery_keeps_a_commit_that_a_store_of_the_same_epoch_has_lost(nodes):
    (entry,) = await recover_orphan(nodes[0], {})
    assert entry.receipt.contribution_id == CONTRIBUTION_ID


async def test_a_former_archive_is_no_cache_before_its_search_for_orphans(nodes, tmp_path):
    node, directory = nodes[0], tmp_path / "part-types"
    archives, copies = Archives(directory, node.coordinator, None), EntryCopies(directory / "p")
    copies.mark_initialized(0)
    recreated = msgspec.structs.replace(node.archive.part_type, group="other")
    puts = {keys.EPOCH: b"5", keys.PART_TYPES + "p": msgspec.json.encode(recreated)}
    await node.coordinator.write_catalog({}, puts)
    assert archives.list_cached_names() == []
    copies.mark_initialized(5)
    assert archives.list_cached_names() == ["p"]


async def test_a_second_recovery_leaves_an_orphan_with_a_rejected_key_out_of_the_ledger(nodes):
    """The node has not searched its disk since the first recovery."""
    assert not await recover_orphan(
        nodes[0], {keys.format_rejected_key("p", CONTRIBUTION_ID): b"{}"}
    )


async def test_a_second_recovery_leaves_a_rejected_orphan_out_of_the_ledger(nodes):
    rejection = Removal(
        kind="rejection", contribution_id=CONTRIBUTION_ID, author="a", reason="r", created_at=0.0
    )
    nodes[0].archive.copies.write_entries([rejection])
    assert await recover_orphan(nodes[0], {}) == [rejection]
