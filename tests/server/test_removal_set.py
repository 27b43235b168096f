"""How the removal set is stored, listed and taken over from the tables of release 0.5.0."""

import time

import pytest

from refbank.errors import (
    ContributionRejectedError,
    HeldForReviewError,
    InvalidInputError,
    OverloadedError,
    UnavailableError,
)
from refbank.protocol.ledger import ContributionQuery, Removal, Retraction, compute_contribution_id
from refbank.protocol.origins import Approval, ApprovalRows, Original, Origins
from refbank.protocol.removals import validate_removal
from refbank.server.cluster import keys
from refbank.server.ingest import removal_set, retractions, withdrawals
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.ingest.reviews import Reviews
from refbank.server.ledger.tail import Tail
from refbank.vectors import compute_vectors_digest

APPROVAL = Approval(batch_id=3, approved_at=1.0)
BATCH = ApprovalRows(approval=APPROVAL, row_indices=(4,), patch_indices=(0,))


def create_removal(kind="withdrawal", author="a", **target):
    return Removal(kind=kind, author=author, reason="r", created_at=2.0, **target)


@pytest.fixture
def compute_id(create_rows):
    """Return the contribution ID of `submit_rows(seed)`."""
    return lambda seed: compute_contribution_id(
        "p", "s", compute_vectors_digest(create_rows(5, seed))
    )


@pytest.fixture
def submit_batch(create_rows):
    async def submit_rows(node, seed, *originals):
        query = ContributionQuery(station_id="s", sequence=seed, skip_review=True)
        origins = Origins(approvals=(BATCH,), sent_at=1.0, originals=originals)
        return await node.ingest.submit_contribution(query, create_rows(5, seed), origins=origins)

    return submit_rows


async def read_records(node, *prefixes):
    return (await node.coordinator.transact(reads=prefixes)).records


async def test_the_first_version_takes_over_the_tables_of_release_0_5(
    nodes, compute_id, submit_batch
):
    node, retracted_id, withdrawn_id = nodes[0], compute_id(2), compute_id(3)
    withdrawal = (
        f'{{"type":"withdrawal","contribution_id":"{withdrawn_id}","row_indices":[%d],'
        '"approval":null,"withdrawn_by":"a","reason":"r","withdrawn_at":2.0}'
    )
    values = {
        f"catalog/unmatched-retractions/p/{retracted_id}": (
            f'{{"type":"retraction","contribution_id":"{retracted_id}","retracted_by":"a",'
            '"reason":"r","retracted_at":2.0}'
        ),
        f"reviews/withdrawals/p/{withdrawn_id}": f"[{withdrawal % 0}]",
        f"tail/p/staged/{withdrawn_id}/1": withdrawal % 1,
        "reviews/withdrawn-approvals/p/s/3-1.0": '{"batch_id":3,"approved_at":1.0}',
    }
    await node.coordinator.write_catalog({}, {key: text.encode() for key, text in values.items()})
    removals = (await RemovalSet(node.archive).list_removals(0)).removals
    await node.submit_rows(1)
    chunk = node.archive.store.read_ledger_chunk(await node.publish_version())
    assert (chunk.format_version, len(removals)) == (4, len(values))
    assert set(chunk.removals) == set(removals)
    assert not await read_records(node, keys.REVIEWS + "withdrawals/", keys.WITHDRAWN_APPROVALS)

    await node.submit_rows(2)
    await submit_batch(node, 3)
    chunk = node.archive.store.read_ledger_chunk(await node.publish_version())
    assert [item.contribution_id for item in chunk.retractions] == [retracted_id]
    assert sorted(item.row_indices for item in chunk.withdrawals) == [(0,), (1,), (4,)]
    assert chunk.removals == ()


async def test_below_level_3_the_store_has_only_what_release_0_5_reads(
    create_group, tmp_path, compute_id, submit_batch
):
    node = (await create_group(tmp_path, feature_level=2))[0]
    await RemovalSet(node.archive).add_removals(
        [
            create_removal("retraction", contribution_id=compute_id(1)),
            create_removal(contribution_id=compute_id(2), row_indices=(1,)),
            create_removal(station_id="s", approval=APPROVAL),
        ]
    )
    assert not await read_records(node, keys.TAILS, keys.PENDING)
    assert await node.read_record(keys.format_quota_key("p", "s"))  # It enables the batch's table.
    await node.submit_rows(1)
    await submit_batch(node, 2)
    tail = Tail.decode(await read_records(node, keys.TAILS), "p")
    assert (tail.retracted_ids, tail.removals) == ({compute_id(1)}, ())
    assert sorted(item.row_indices for item in tail.withdrawals) == [(1,), (4,)]
    assert node.archive.store.read_ledger_chunk(await node.publish_version()).format_version == 2
    with pytest.raises(UnavailableError, match="before every node runs"):
        await submit_batch(node, 3, Original(digest="1" * 64))


async def test_a_removal_that_changes_no_row_waits_for_the_next_version(nodes, compute_id):
    node, rejection = nodes[0], create_removal("rejection", contribution_id=compute_id(2))
    await RemovalSet(node.archive).add_removals([rejection])
    records = await read_records(node, keys.TAILS, keys.PENDING)
    assert keys.PENDING + "p" not in records
    assert Tail.decode(records, "p").oldest_entry_at is None
    await node.submit_rows(1)
    assert node.archive.store.read_ledger_chunk(await node.publish_version()).removals == (
        rejection,
    )
    with pytest.raises(ContributionRejectedError, match="rejected by a: r"):
        await nodes[1].submit_rows(2)


async def test_many_removals_that_change_no_row_start_a_version(nodes):
    removal = create_removal(contribution_id="c", row_indices=tuple(range(100_000)))
    await RemovalSet(nodes[0].archive).add_removals([removal])
    assert await nodes[0].read_record(keys.PENDING + "p")


async def test_a_commit_does_not_drop_a_removal_that_arrives_during_the_merge(nodes):
    node, removal = nodes[0], create_removal("retraction", contribution_id="c")

    async def add_removal():
        await RemovalSet(nodes[1].archive).add_removals([removal])

    await node.submit_rows(1)
    node.after_merge = add_removal
    assert node.archive.store.read_ledger_chunk(await node.publish_version()).removals == (removal,)


async def test_a_repeated_removal_keeps_its_time_but_is_no_old_backlog(nodes):
    node, receipt = nodes[0], await nodes[0].submit_rows(1)
    await node.publish_version()
    removal, added_at = (
        create_removal("retraction", contribution_id=receipt.contribution_id),
        time.time(),
    )
    assert await RemovalSet(node.archive).add_removals([removal]) == [receipt.contribution_id]
    assert Tail.decode(await read_records(node, keys.TAILS), "p").oldest_entry_at >= added_at
    record = await node.ingest.read_contribution(receipt.contribution_id)
    assert record.retraction.retracted_at == removal.created_at


async def test_the_pages_of_a_listing_have_every_removal_after_a_version(nodes, monkeypatch):
    monkeypatch.setattr(removal_set, "_PAGE_VERSION_COUNT", 1)
    node, removals = nodes[0], [create_removal("retraction", contribution_id=c) for c in "abcd"]
    for seed, removal in enumerate(removals, 1):
        await RemovalSet(node.archive).add_removals([removal])
        if removal != removals[-1]:
            await node.submit_rows(seed)
            await node.publish_version()
    first = await RemovalSet(nodes[1].archive).list_removals(1)
    last = await RemovalSet(nodes[1].archive).list_removals(first.next_after_version)
    assert first.removals == [removals[1]]
    assert (set(last.removals), last.next_after_version) == (set(removals[2:]), None)


@pytest.mark.parametrize(
    "fields",
    [
        {"kind": "retraction"},
        {"kind": "retraction", "contribution_id": "../c"},
        {"kind": "retraction", "contribution_id": "c", "row_indices": (1,)},
        {"kind": "retraction", "contribution_id": "c", "approval": APPROVAL},
        {"kind": "rejection", "contribution_id": "c", "approval": APPROVAL},
        {"kind": "rejection", "station_id": "s", "approval": APPROVAL},
        {"contribution_id": "c"},
        {"contribution_id": "c", "row_indices": (2, 1)},
        {"contribution_id": "c", "row_indices": (1,), "station_id": "s"},
        {"contribution_id": "c", "row_indices": (1,), "author": "(retraction)"},
        {"station_id": "s", "approval": Approval(batch_id=3)},
    ],
)
def test_a_record_without_exactly_one_target_is_refused(fields):
    with pytest.raises(InvalidInputError):
        validate_removal(create_removal(**fields))


async def test_a_station_cannot_fill_the_ledger_with_withdrawn_batches(nodes, monkeypatch):
    monkeypatch.setattr(withdrawals, "MAX_HOURLY_BATCH_COUNT", 2)
    ledger = withdrawals.Withdrawals(nodes[0].archive)
    await ledger.add_removals([create_removal(station_id="s", approval=APPROVAL)])  # an old one
    for batch_id in range(2):
        await ledger.withdraw_batch("s", Approval(batch_id=batch_id, approved_at=1.0), "s")
    with pytest.raises(OverloadedError, match="within an hour"):
        await ledger.withdraw_batch("s", Approval(batch_id=2, approved_at=1.0), "s")
    await ledger.withdraw_batch("other", APPROVAL, "other")


async def test_a_held_resend_of_a_rejected_original_is_approved_as_retracted(nodes, create_rows):
    node, origins = (
        nodes[0],
        Origins(approvals=(), sent_at=1.0, originals=(Original(digest="1" * 64),)),
    )
    query = ContributionQuery(station_id="s", sequence=1)
    with pytest.raises(HeldForReviewError) as held:
        await node.ingest.submit_contribution(
            query, create_rows(5, 1), origins=origins, was_held=True
        )
    original_id = compute_contribution_id("p", "s", "1" * 64)
    await RemovalSet(node.archive).add_removals(
        [create_removal("rejection", contribution_id=original_id)]
    )
    reviews = Reviews(node.archive, node.archive.coordinator, node.ingest)
    await reviews.approve_contribution(held.value.contribution_id, "a")
    assert (await node.ingest.read_contribution(held.value.contribution_id)).retraction


async def test_a_bulk_retraction_waits_for_a_version_but_a_single_one_does_not(nodes, monkeypatch):
    monkeypatch.setattr(retractions, "MAX_BULK_RETRACTION_BYTES", 200)
    monkeypatch.setattr(retractions, "_MAX_SMALL_REQUEST_COUNT", 2)
    monkeypatch.setattr(removal_set, "_TRANSACTION_REMOVAL_COUNT", 2)
    monkeypatch.setattr(removal_set, "_VERSION_WAIT_SECONDS", 0.0)
    node = nodes[0]
    receipts = [await node.submit_rows(seed) for seed in range(1, 6)]
    await node.publish_version()
    unpublished = await node.submit_rows(6)
    bulk = [
        Retraction(contribution_id=r.contribution_id, retracted_by="a", reason="r", retracted_at=1)
        for r in [*receipts[1:], unpublished]
    ]

    async def read_retracted_ids():
        return Tail.decode(await read_records(node, keys.TAILS), "p").retracted_ids

    with pytest.raises(OverloadedError, match="at least 3 further retractions"):
        await retractions.Retractions(node.archive).retract_contributions(bulk)
    assert await read_retracted_ids() == {unpublished.contribution_id, bulk[0].contribution_id}
    await retractions.Retractions(node.archive).retract_contributions(bulk[1:3])  # a small one
    await node.retract_contribution(receipts[0])
    assert len(await read_retracted_ids()) == 5

    async def publish_version(*_):
        await node.publish_version()

    monkeypatch.setattr(RemovalSet, "_wait_for_next_version", publish_version)
    records = await retractions.Retractions(node.archive).retract_contributions(bulk)
    assert [record.retraction for record in records] == bulk
