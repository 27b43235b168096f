"""A lost removal is recorded whatever the state of its contribution and its part type."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from refbank.errors import InvalidInputError
from refbank.protocol.ledger import Retraction, Withdrawal
from refbank.server.cluster import keys
from refbank.server.ingest.orphaned_removals import OrphanedRemovals, repeat_removals
from refbank.server.ingest.withdrawals import Withdrawals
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
    return OrphanedRemovals(node.coordinator, archives, lambda _: node.ingest)


@pytest.mark.parametrize("review_key", list_review_keys("p", CONTRIBUTION_ID))
async def test_a_lost_retraction_of_a_held_or_rejected_upload_is_recorded(nodes, review_key):
    node, write_catalog = nodes[0], nodes[0].archive.coordinator.write_catalog

    async def write_without_conflict(*arguments):
        result = await write_catalog(*arguments)
        assert result.succeeded, "without a concurrent writer, every retry would fail too"
        return result

    node.archive.coordinator.write_catalog = write_without_conflict
    await node.coordinator.transact(puts={review_key: b"{}"})
    node.archive.copies.write_entries([create_retraction()])
    await node.archive.reconcile_copies()
    await repeat_removals(node.archive, node.ingest)
    (unmatched,) = await node.ingest.list_unmatched_retractions()
    assert unmatched.retraction == create_retraction()


async def test_recorded_removals_of_published_contributions_join_the_tail(nodes):
    node = nodes[0]
    ids = [(await node.submit_rows(seed)).contribution_id for seed in (1, 2)]
    await node.publish_version()
    retraction, withdrawal = create_retraction(ids[0]), create_withdrawal([1], ids[1])
    # A discard can coincide with the background pass.
    await asyncio.gather(
        *(create_removals(node).record_removals("p", [retraction, withdrawal]) for _ in range(2))
    )
    pending = await Withdrawals(node.archive, node.ingest).read_pending_removals()
    assert (pending.retractions, pending.withdrawals) == ((retraction,), (withdrawal,))


async def test_too_many_withdrawn_rows_are_refused_until_their_contribution_is_retracted(nodes):
    node, removals = nodes[0], create_removals(nodes[0])
    withdrawals = Withdrawals(node.archive, node.ingest)
    await withdrawals.repeat_withdrawal(create_withdrawal([100_000]))
    record = await node.read_record(
        key := keys.format_deferred_withdrawals_key("p", CONTRIBUTION_ID)
    )
    node.archive.orphans = [large := create_withdrawal(range(100_000))]
    await repeat_removals(node.archive, node.ingest)
    for call in (removals.record_removals("p", [large]), withdrawals.repeat_withdrawal(large)):
        with pytest.raises(InvalidInputError, match="retract it"):
            await call
    assert await node.read_record(key) == record
    await removals.record_removals("p", [create_retraction()])
    await removals.record_removals("p", [large])
    await withdrawals.repeat_withdrawal(large)
