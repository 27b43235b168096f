"""Screening on a running cluster: every node sees the same accepted rows and costs."""

import asyncio
import itertools
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from refbank.errors import HeldForReviewError
from refbank.protocol.ledger import ContributionQuery, compute_contribution_id
from refbank.protocol.signatures import SigningKey
from refbank.protocol.withdrawals import RowSelection
from refbank.server.cluster import keys
from refbank.server.ingest.ingest import list_upload_keys
from refbank.server.ledger.ingest_decision import Upload
from refbank.server.review import screening
from refbank.server.review.screening_rule import ScreeningState
from refbank.vectors import compute_vectors_digest


@pytest.fixture
def upload_rows(admin_client, empty_part_type, create_rows):
    sequences = itertools.count(1)

    def upload_rows(station_id, row_count, gain=1, **options):
        sequence = next(sequences)
        vectors = gain * create_rows(row_count, sequence)
        return admin_client.submit_contribution(
            empty_part_type, vectors, station_id=station_id, sequence=sequence, **options
        )

    return upload_rows


def test_unpublished_rows_are_a_reference_and_approval_extends_to_later_uploads(
    admin_client, empty_part_type, upload_rows
):
    upload_rows("first", 500)
    with pytest.raises(
        HeldForReviewError, match="all accepted rows are from station first"
    ) as info:
        upload_rows("bright", 500, 20)
    admin_client.approve_contribution(empty_part_type, info.value.contribution_id)
    upload_rows("bright", 500, 20)
    with pytest.raises(HeldForReviewError):
        upload_rows("other", 500, 20)


def test_blank_uploads_pass_after_the_approval_of_one(admin_client, empty_part_type, upload_rows):
    def upload_zeros(station_id, row_count):
        zeros = np.zeros((row_count, 16), np.float32)
        admin_client.submit_contribution(
            empty_part_type, zeros, station_id=station_id, sequence=row_count
        )

    upload_rows("first", 500)
    upload_rows("padded", 500, skip_review=True)
    with pytest.raises(HeldForReviewError, match="near zero") as info:
        upload_zeros("padded", 200)
    admin_client.approve_contribution(empty_part_type, info.value.contribution_id)
    upload_zeros("padded", 300)
    with pytest.raises(HeldForReviewError, match="near zero"):
        upload_zeros("other", 300)


def test_retracted_rows_are_no_reference(admin_client, empty_part_type, upload_rows):
    receipt = upload_rows("faulty", 500, 1000)
    admin_client.wait_until_published(receipt)
    with pytest.raises(HeldForReviewError, match="near zero"):
        upload_rows("early", 500)
    admin_client.retract_contribution(empty_part_type, receipt.contribution_id, reason="gain")
    admin_client.wait_until_published(upload_rows("healthy", 500))
    with pytest.raises(HeldForReviewError):
        upload_rows("faulty", 500, 1000)


@pytest.mark.parametrize("is_published", [False, True])
def test_withdrawn_rows_are_no_reference(admin_client, empty_part_type, upload_rows, is_published):
    upload_rows("healthy", 500)
    receipt = upload_rows("faulty", 500, 255, skip_review=True)
    admin_client.wait_until_published(receipt)
    rows = RowSelection(contribution_id=receipt.contribution_id, row_indices=tuple(range(500)))
    admin_client.withdraw_rows(empty_part_type, [rows], reason="not divided by 255")
    if is_published:
        admin_client.wait_until_retracted(empty_part_type, receipt.contribution_id)
    with pytest.raises(HeldForReviewError):
        upload_rows("faulty", 500, 255)


def test_concurrent_small_uploads_share_one_limit(admin_client, upload_rows):
    admin_client.wait_until_published(upload_rows("first", 500))

    def is_acknowledged(_):
        try:
            return bool(upload_rows("faulty", 8, 1000))
        except HeldForReviewError:
            return False

    with ThreadPoolExecutor(12) as threads:
        assert sum(threads.map(is_acknowledged, range(24))) <= 4
    # A hold also stops the concurrent uploads that had passed, so only serial ones reach the limit.
    for _ in range(4):
        upload_rows("other", 8, 1000)
    with pytest.raises(HeldForReviewError, match="earlier uploads"):
        upload_rows("other", 8, 1000)


def test_a_signed_resend_neither_approves_its_station_nor_resets_its_sum(nodes, create_rows):
    async def resend_and_read_state():
        node, rows = nodes[0], create_rows(5, 1)
        key, state = keys.format_screening_key("p", "s"), ScreeningState(cost=20.0, digest="a")
        await node.coordinator.transact(puts={key: msgspec.json.encode(state)})
        contribution_id = compute_contribution_id("p", "s", compute_vectors_digest(rows))
        signature = SigningKey("secret").sign_message("receipt", contribution_id.encode())
        query = ContributionQuery(station_id="s", sequence=1, receipt_signature=signature)
        assert (await node.ingest.submit_contribution(query, rows)).signature == signature
        assert (await node.read_record(key)).value == msgspec.json.encode(state)

    asyncio.run(resend_and_read_state())


async def test_a_long_history_is_sampled_and_its_reference_reused_until_a_retraction(
    nodes, create_rows, monkeypatch
):
    monkeypatch.setattr(screening, "_NEWEST_COUNT", 1)
    node, screen, receipts = nodes[0], nodes[0].ingest._screens.get_screen(nodes[0].archive), []

    async def publish_rows(row_count):
        query = ContributionQuery(station_id="s", sequence=len(receipts), skip_review=True)
        rows = create_rows(row_count, len(receipts))
        receipts.append(await node.ingest.submit_contribution(query, rows))
        await node.publish_version()
        return await screen._update_snapshot(with_tail=False)

    for row_count in (300, 700):
        await publish_rows(row_count)
    snapshot = await publish_rows(100)
    assert (len(snapshot.accepted.table), snapshot.accepted.older_row_count) == (1, 1000)
    assert await publish_rows(5) is snapshot
    await node.retract_contribution(receipts[0])
    accepted = (await publish_rows(1)).accepted
    assert (accepted.older_row_count, accepted.older_sample["first_vector_id"].min()) == (805, 300)
    upload = Upload(
        part_type="p", station_id="other", sequence=1, digest="a", row_count=200, residual_radius=0
    )
    ledger = await node.ingest.read_ledger(list_upload_keys(upload))
    assert await screen.find_hold_reason(upload, create_rows(200, 9), ledger) is None
    assert "unlike" in await screen.find_hold_reason(upload, 1000 * create_rows(200, 9), ledger)


async def test_a_node_without_time_for_references_reuses_one_but_not_for_a_hold(nodes, create_rows):
    async def submit_rows(station_id, rows, **options):
        query = ContributionQuery(station_id=station_id, sequence=1, **options)
        return await node.ingest.submit_contribution(query, rows)

    screen = (node := nodes[0]).ingest._screens.get_screen(node.archive)
    await submit_rows("a", create_rows(500, 1), skip_review=True)
    await node.publish_version()
    snapshot = await screen._update_snapshot(with_tail=False)
    screen._budget.record_use(10**6)
    await submit_rows("b", create_rows(100, 2))
    await node.publish_version()
    await submit_rows("c", create_rows(100, 3))
    assert screen._snapshot is snapshot
    with pytest.raises(HeldForReviewError):
        await submit_rows("d", 1000 * create_rows(100, 4))
    assert (screen._snapshot.vector_count, screen._snapshot.tail.row_count) == (600, 100)


async def test_the_least_recently_used_references_are_dropped(nodes, create_rows, monkeypatch):
    await nodes[0].ingest.submit_contribution(
        ContributionQuery(station_id="a", sequence=1), create_rows(500, 1)
    )
    screens = screening.Screens(None)
    first, second = (screens.get_screen(node.archive) for node in nodes[:2])
    for screen in first, second:
        await screen._update_snapshot(with_tail=True)
    monkeypatch.setattr(screening, "_MAX_CACHED_BYTES", first.reference_bytes)
    screens.get_screen(nodes[0].archive)
    screens.get_screen(nodes[2].archive)
    assert screens.get_screen(nodes[0].archive) is first
    assert screens.get_screen(nodes[1].archive) is not second
