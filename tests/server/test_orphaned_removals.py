"""A lost removal is recorded whatever the state of its contribution and its part type."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from refbank.protocol.ledger import Retraction, Withdrawal
from refbank.protocol.removals import unite_removals
from refbank.server.cluster import keys
from refbank.server.ingest.orphaned_removals import OrphanedRemovals, repeat_removals
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.ledger.held_uploads import list_review_keys

CONTRIBUTION_ID = "0" * 32


def create_retraction(contribution_id=CONTRIBUTION_ID):
    return Retraction(
        contribution_id=contribution_id, retracted_by="a", reason="r", retracted_at=0.0
    )


def create_withdrawal(row_indices, contribution_id=CONTRIBUTION_ID):
    fields = {"withdrawn_by": "a", "reason": "r", "withdrawn_at": 0.0}
    return Withdrawal(contribution_id=contribution_id, row_indices=tuple(row_indices), **fields)


def create_removals(node):
    archives = SimpleNamespace(open_archive=AsyncMock(return_value=node.archive))
    return OrphanedRemovals(node.coordinator, archives, AsyncMock())


@pytest.mark.parametrize("feature_level", [2, 3])
@pytest.mark.parametrize("review_key", list_review_keys("p", CONTRIBUTION_ID))
async def test_a_lost_retraction_of_a_held_or_rejected_upload_is_recorded(
    create_group, tmp_path, review_key, feature_level
):
    node = (await create_group(tmp_path, feature_level))[0]
    await node.coordinator.transact(puts={review_key: b"{}"})
    node.archive.copies.write_entries([create_retraction()])
    await node.archive.reconcile_copies()
    await repeat_removals(node.archive)
    (unmatched,) = await RemovalSet(node.archive).list_unmatched_retractions()
    assert unmatched.retraction == create_retraction()


async def test_recorded_removals_of_published_contributions_join_the_tail(nodes):
    node = nodes[0]
    ids = [(await node.submit_rows(seed)).contribution_id for seed in (1, 2)]
    await node.publish_version()
    retraction, withdrawal = create_retraction(ids[0]), create_withdrawal([1], ids[1])
    # A discard can coincide with the background pass.
    removals = unite_removals([retraction, withdrawal])
    await asyncio.gather(*(create_removals(node).record_removals("p", removals) for _ in range(2)))
    pending = await RemovalSet(node.archive).read_pending_removals()
    assert (pending.retractions, pending.withdrawals) == ((retraction,), (withdrawal,))


async def test_any_number_of_withdrawn_rows_is_recorded_without_their_contribution(nodes):
    withdrawals = [create_withdrawal(range(i, 300_000, 3)) for i in range(3)]
    await create_removals(nodes[0]).record_removals("p", unite_removals(withdrawals))
    pending = await RemovalSet(nodes[1].archive).read_pending_removals()
    assert set(pending.withdrawals) == set(withdrawals)


async def test_a_removal_of_a_lost_part_type_applies_to_the_next_one_with_its_name(nodes):
    node, key = nodes[0], keys.PART_TYPES + "p"
    part_type = await node.read_record(key)
    await node.coordinator.transact(deletes=[key])
    await create_removals(node).record_removals("p", unite_removals([create_retraction()]))
    await node.coordinator.transact(puts={key: part_type.value})
    (unmatched,) = await RemovalSet(node.archive).list_unmatched_retractions()
    assert unmatched.retraction == create_retraction()
