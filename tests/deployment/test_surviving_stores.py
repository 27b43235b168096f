"""Merging the survivors' metadata for a recovery."""

import msgspec
import pytest

from refbank.deployment.surviving_stores import merge_snapshots
from refbank.protocol.ledger import Retraction, Withdrawal
from refbank.protocol.origins import Approval
from refbank.protocol.reviews import HeldContribution
from refbank.server.cluster import keys
from refbank.server.ledger.held_uploads import HeldEntry
from refbank.server.ledger.snapshot import decode_removals
from refbank.storage.metadata import Record, TransactionResult

HELD_KEY = keys.format_held_prefix("p") + "c"


def create_snapshot(epoch, revision, values):
    values = {keys.EPOCH: epoch, **values}
    records = {key: Record(msgspec.json.encode(value), revision) for key, value in values.items()}
    return TransactionResult(True, revision, records)


@pytest.mark.parametrize("position", [(0, 10), (1, 2)])
def test_a_key_that_the_newest_store_has_deleted_stays_deleted(position):
    snapshots = [create_snapshot(0, 9, {HELD_KEY: 1}), create_snapshot(*position, {})]
    for ordered in (snapshots, snapshots[::-1]):
        assert HELD_KEY not in merge_snapshots(ordered, [])


def test_decisions_that_only_an_older_epoch_has_are_kept():
    review = HeldContribution(
        contribution_id="c",
        part_type="p",
        station_id="s",
        sequence=1,
        digest="d",
        row_count=5,
        residual_radius=0.0,
        held_at=0.0,
        reason="r",
    )
    values = {
        keys.format_rejected_key("p", "c"): HeldEntry(review=review, blob="b"),
        keys.format_reservation_key("p", "s", 1): "c",
        keys.format_unmatched_key("p", "other"): Retraction(
            contribution_id="other", retracted_by="a", reason="r", retracted_at=0.0
        ),
        keys.format_withdrawn_approvals_prefix("p", "s") + "1": Approval(
            batch_id=1, approved_at=1.0
        ),
        keys.format_quota_key("p", "s"): 1,
        keys.CREDENTIALS + "id": 1,
    }
    snapshots = [create_snapshot(0, 9, values), create_snapshot(1, 2, {HELD_KEY: 1})]
    assert merge_snapshots(snapshots, []).keys() == {keys.EPOCH, *values}


def test_a_held_upload_has_the_withdrawals_of_every_store():
    key = keys.format_deferred_withdrawals_key("p", "c")
    fields = {"contribution_id": "c", "withdrawn_by": "a", "reason": "r", "withdrawn_at": 0.0}
    shared, older, newer = (Withdrawal(row_indices=(index,), **fields) for index in range(3))
    snapshots = [
        create_snapshot(epoch, 2, {HELD_KEY: 1, key: [shared, withdrawal]})
        for epoch, withdrawal in enumerate((older, newer))
    ]
    records = merge_snapshots(snapshots, [])
    assert {item.row_indices for item in decode_removals(records)["p"]} == {(0,), (1,), (2,)}


def test_a_removal_in_the_tail_of_an_older_store_is_kept():
    retraction = Retraction(contribution_id="c", retracted_by="a", reason="r", retracted_at=0.0)
    key = keys.format_retraction_key("p", "c")
    snapshots = [create_snapshot(0, 9, {key: retraction}), create_snapshot(1, 2, {})]
    assert merge_snapshots(snapshots, [])[key].value == msgspec.json.encode(retraction)
