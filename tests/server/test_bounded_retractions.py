"""A version applies all retractions if it can in time. Otherwise some stay in the tail."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np
import pytest

from refbank import errors
from refbank.protocol.ledger import PARTIAL_RETRACTION_AUTHOR, Retraction, Withdrawal
from refbank.protocol.signatures import SigningKey
from refbank.protocol.withdrawals import RowSelection, WithdrawalRequest
from refbank.replication.removed_row_list import RemovedRowList
from refbank.search import ExactIndex
from refbank.server.admission.pending_work import PendingWork
from refbank.server.cluster import keys
from refbank.server.cluster.part_types import update_part_type
from refbank.server.distribution.removed_rows_reader import read_removed_rows
from refbank.server.ingest.withdrawals import Withdrawals
from refbank.server.ledger.tail import Tail, format_entry_keys
from refbank.server.merging import decisions, removal_merge
from refbank.server.merging.removal_merge import RemovalMerge
from refbank.server.merging.retraction_budget import INITIAL_BUDGET, RetractionBudget
from refbank.testing import LocalCluster


async def select_ids(budget, times, vector_count=1000):
    """`times` has each retraction's time by ID. Contribution i costs 10 i; 0 is retracted."""
    table = np.zeros(10, [("cost", int), ("retracted_version", int)])
    table["cost"], table["retracted_version"][0] = 10 * np.arange(10), 1
    history = SimpleNamespace(
        get_table=lambda: table, find_indices=lambda ids: np.array(list(map(int, ids)))
    )
    retractions = [
        Retraction(contribution_id=str(i), retracted_by="a", reason="r", retracted_at=at)
        for i, at in times.items()
    ]

    async def estimate_costs(rows):
        return rows["cost"].tolist()

    selected = await budget.select_retractions(history, retractions, vector_count, estimate_costs)
    return [int(item.contribution_id) for item in selected]


async def test_the_newest_retractions_fill_the_budget_of_all_rounds():
    budget = RetractionBudget(100)
    assert await select_ids(budget, {0: 1.0, 3: 1.0, 4: 1.0, 5: 1.0, 1: 2.0}) == [1, 5, 4]
    assert await select_ids(budget, {2: 3.0, -1: 3.0}) == [-1]
    assert (budget.spent_count, budget.deferred_count) == (100, 2)
    assert await select_ids(RetractionBudget(5), {8: 1.0, 9: 1.0}) == [9]
    assert await select_ids(RetractionBudget(5), {8: 1.0, 9: 1.0}, vector_count=1) == [9, 8]


def test_the_budget_follows_the_duration_of_large_retractions():
    limits = [
        RetractionBudget(INITIAL_BUDGET, spent_count).compute_next_limit(seconds) / INITIAL_BUDGET
        for spent_count in (INITIAL_BUDGET, 10)
        for seconds in (1.0, 180.0, 1e6)
    ]
    assert limits == [2, 0.5, 0.125, 1, 1, 1]


async def test_a_single_retraction_overtakes_whatever_its_clock_and_the_spent_budget():
    budget = RetractionBudget(100)
    assert await select_ids(budget, {8: 5.0, 9: 5.0}) == [9]
    assert await select_ids(budget, {7: 1.0}) == [7]
    assert budget.deferred_count == 1


async def test_a_single_retraction_overtakes_a_newer_one_that_exceeds_the_budget():
    budget = RetractionBudget(50)
    assert await select_ids(budget, {1: 1.0, 9: 2.0}) == [1]
    assert budget.deferred_count == 1


@pytest.fixture
def deferring_client(tmp_path):
    with LocalCluster(tmp_path, environment={"REFBANK_UNBOUNDED_MERGE_SECONDS": "0"}) as cluster:
        yield cluster.create_client()


def test_a_large_selection_takes_several_certified_versions(deferring_client):
    client, rng, name = deferring_client, np.random.default_rng(0), "large-retraction"
    client.create_part_type(name, 2, 200)
    vectors = (
        rng.random((8, 100_000, 2), np.float32) + np.arange(8, dtype=np.float32)[:, None, None]
    )

    def submit_rows(rows, sequence):
        return client.submit_contribution(
            name, rows, station_id="s", sequence=sequence, skip_review=True
        )

    receipts = [submit_rows(rows, sequence) for sequence, rows in enumerate(vectors)]
    first_version = client.wait_until_published(receipts[-1])
    ids, counts = [receipt.contribution_id for receipt in receipts[1:]], []
    results = client.retract_contributions(name, ids, reason="defects")
    assert [item.retraction.contribution_id for item in results] == ids
    late = submit_rows(vectors[0, :5] / 2, 8)
    version = client.wait_until_retracted(name, ids, on_progress=lambda *item: counts.append(item))
    assert counts == [(count, 7) for count in range(1, 8)]
    assert client.wait_until_published(late) < version

    versions = [client.get_contribution(name, item).retracted_version for item in ids]
    assert versions == sorted(versions, reverse=True) and versions[0] == version
    for number in range(first_version + 1, version + 1):
        live = vectors[[0, *(i for i, v in enumerate(versions, 1) if v > number)]].reshape(-1, 2)
        distances, _ = ExactIndex.build(client.export_vectors(name, number)).search(live)
        manifest = client.get_manifest(name, number)
        assert distances.max() == pytest.approx(manifest.coverage_radius, rel=1e-5)
        assert manifest.certified_factor <= 2.05
    assert client.export_vectors(name).max() <= 1
    (status,) = (item for item in client.get_status().part_types if item.part_type.name == name)
    assert (status.oldest_pending_at, status.deferred_retraction_count) == (None, 0)
    assert len(client.list_contribution_ids(name)) == 9


def test_one_large_retraction_takes_several_certified_versions(deferring_client):
    client, name = deferring_client, "import"
    client.create_part_type(name, 2, 200)
    vectors = np.random.default_rng(0).random((400_100, 2), np.float32)
    vectors[:400_000] += np.linspace(1, 9, 400_000, dtype=np.float32)[:, None]
    receipts = [
        client.submit_contribution(name, rows, station_id="s", sequence=index, skip_review=True)
        for index, rows in enumerate(np.split(vectors, [400_000]))
    ]
    first_version, retracted_id = (
        client.wait_until_published(receipts[1]),
        receipts[0].contribution_id,
    )
    client.retract_contribution(name, retracted_id, reason="a faulty camera")
    version = client.wait_until_retracted(name, [retracted_id])
    assert version > first_version + 1
    for number in range(first_version + 1, version):
        record = client.list_contributions(name, number)[0]
        assert record.withdrawn_vector_ids and not record.withdrawals
        live = np.delete(vectors, record.withdrawn_vector_ids, axis=0)
        bank = client.export_vectors(name, number)
        assert ExactIndex.build(live).search(bank)[0].max() == 0
        radius = ExactIndex.build(bank).search(live)[0].max()
        assert radius == pytest.approx(client.get_manifest(name, number).coverage_radius, rel=1e-5)
    record = client.get_contribution(name, retracted_id)
    assert (record.withdrawals, record.withdrawn_vector_ids) == ((), ())
    assert np.array_equal(client.export_vectors(name), vectors[400_000:])


def test_the_next_version_applies_a_withdrawal_from_a_deferred_contribution(deferring_client):
    client, name = deferring_client, "door"
    client.create_part_type(name, 2, 200)
    vectors = np.random.default_rng(0).random((8, 100_000, 2), np.float32)
    vectors[0, 0] = 100
    for sequence, rows in enumerate(vectors):
        receipt = client.submit_contribution(
            name, rows + sequence, station_id="s", sequence=sequence, skip_review=True
        )
    client.wait_until_published(receipt)
    ids = client.list_contribution_ids(name)[:-1]
    client.retract_contributions(name, ids, reason="a faulty camera")
    selection = RowSelection(contribution_id=ids[0], row_indices=(0,))
    client.withdraw_rows(name, [selection], reason="a scratch")
    version = client.get_manifest(name).version + 1
    version = min(version, client.wait_until_retracted(name, ids))
    assert client.export_vectors(name, version).max() < 100


def test_one_call_records_published_and_unpublished_contributions_once(
    admin_client, empty_part_type, create_rows
):
    client, name = admin_client, empty_part_type

    def submit_row(sequence):
        rows = create_rows(1, sequence)
        return client.submit_contribution(name, rows, station_id="s", sequence=sequence)

    receipts = [submit_row(sequence) for sequence in range(50)]
    client.wait_until_published(receipts[-1])
    ids = [receipt.contribution_id for receipt in [*receipts, submit_row(50), receipts[3]]]
    client.retract_contribution(name, ids[0], reason="first")
    with pytest.raises(errors.NotFoundError, match="unknown"):
        client.retract_contributions(name, ["unknown"], reason="second")
    results = client.retract_contributions(name, ids, reason="second")
    assert [item.retraction.reason for item in results] == ["first"] + ["second"] * 51
    assert client.get_manifest(name, client.wait_until_retracted(name, ids)).row_count == 0


async def retract_beyond_budget(node, monkeypatch, unbounded_seconds, has_upload=True):
    """Retract two published contributions, of which the budget has room for one."""

    async def estimate_retractions(_, rows):
        return [10] * len(rows)

    monkeypatch.setattr(removal_merge, "INITIAL_BUDGET", 10)
    monkeypatch.setattr(RemovalMerge, "_estimate_retractions", estimate_retractions)
    monkeypatch.setenv("REFBANK_UNBOUNDED_MERGE_SECONDS", str(unbounded_seconds))
    receipts = [await node.submit_rows(seed) for seed in (1, 2)]
    await node.publish_version()
    if has_upload:
        await node.submit_rows(3)
    for receipt in receipts:
        await node.retract_contribution(receipt)
    return receipts


def list_retracted_versions(node):
    return node.archive.store.history.get_table()["retracted_version"].tolist()


async def test_the_next_version_applies_all_retractions_if_it_finishes_in_time(nodes, monkeypatch):
    await retract_beyond_budget(nodes[0], monkeypatch, 900)
    await nodes[0].publish_version()
    assert list_retracted_versions(nodes[0]) == [2, 2, 0]
    assert await nodes[0].read_record(keys.PENDING + "p") is None


async def publish_after_failed_attempt(node, monkeypatch, failure):
    await retract_beyond_budget(node, monkeypatch, 900 if failure == "error" else 1)
    build_draft = RemovalMerge._build_draft

    async def build_small_draft(self, new, **options):
        if len(new.retractions) > 1:
            if failure == "error":
                raise MemoryError
            await asyncio.Event().wait()
        return await build_draft(self, new, **options)

    monkeypatch.setattr(RemovalMerge, "_build_draft", build_small_draft)
    await node.publish_version()


@pytest.mark.parametrize("failure", ["timeout", "error"])
async def test_uploads_are_published_if_applying_all_retractions_fails(nodes, monkeypatch, failure):
    await publish_after_failed_attempt(nodes[0], monkeypatch, failure)
    assert list_retracted_versions(nodes[0]) == [0, 2, 0]


async def test_the_guard_covers_a_slow_bulk_retraction_that_spans_versions(nodes, monkeypatch):
    await publish_after_failed_attempt(nodes[0], monkeypatch, "timeout")
    statement, ranges = await read_removed_rows(
        nodes[0].archive, RemovedRowList(), SigningKey("secret")
    )
    assert (ranges.bounds.tolist(), statement.clean_version) == ([0, 10], None)


async def test_a_slow_retraction_that_delays_no_entry_takes_one_version(nodes, monkeypatch):
    node, build_draft = nodes[0], RemovalMerge._build_draft
    await retract_beyond_budget(node, monkeypatch, 0.001, has_upload=False)
    polls, read_cached = asyncio.Queue(), node.archive.coordinator.store.read_cached

    async def record_poll(reads):
        polls.put_nowait(reads)
        return await read_cached(reads)

    async def build_slow_draft(self, new, **options):
        for _ in range(3 if len(new.retractions) > 1 else 0):
            await polls.get()
        return await build_draft(self, new, **options)

    monkeypatch.setattr(node.archive.coordinator.store, "read_cached", record_poll)
    monkeypatch.setattr(RemovalMerge, "_build_draft", build_slow_draft)
    await node.publish_version()
    assert list_retracted_versions(node) == [2, 2]


async def publish_during_endless_removal(node):
    build_draft = RemovalMerge._build_draft

    async def build_draft_of_uploads(self, new, **options):
        if new.retractions or new.withdrawals:
            await asyncio.Event().wait()
        return await build_draft(self, new, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(RemovalMerge, "_build_draft", build_draft_of_uploads)
        return await node.publish_version()


@pytest.mark.timeout(120)
@pytest.mark.parametrize("limit", ["delay", "age"])
async def test_an_upload_is_published_however_slow_one_retraction_is(nodes, monkeypatch, limit):
    await retract_beyond_budget(node := nodes[0], monkeypatch, 900 if limit == "age" else 0)
    if limit == "age":
        node._backlog.pending["p"] = PendingWork(1, waiting_since=time.monotonic() - 800)
    else:
        monkeypatch.setattr(removal_merge, "BUDGETED_MERGE_SECONDS", 0.0, raising=False)
    await publish_during_endless_removal(node)
    assert list_retracted_versions(node) == [0, 0, 0]
    assert node.catalog.heads["p"].has_interrupted_removals
    await node.publish_version()
    assert list_retracted_versions(node) == [0, 3, 0]
    assert not node.catalog.heads["p"].has_interrupted_removals


@pytest.mark.timeout(120)
async def test_an_upload_is_published_before_a_slow_withdrawal_which_stays(nodes, monkeypatch):
    monkeypatch.setattr(removal_merge, "INITIAL_BUDGET", 10)
    monkeypatch.setattr(removal_merge, "BUDGETED_MERGE_SECONDS", 0.0, raising=False)
    receipt = await (node := nodes[0]).submit_rows(1)
    await node.publish_version()
    await node.submit_rows(2)
    await withdraw_row(node, receipt.contribution_id)
    assert (await publish_during_endless_removal(node)).vector_count == 10
    records = (await node.coordinator.transact(reads=[keys.TAILS, keys.PENDING])).records
    assert keys.PENDING + "p" in records
    (entry,) = Tail.decode(records, "p").list_entries()
    assert entry.row_indices == (2,)
    costs = AsyncMock(return_value=np.ones(1, np.int64))
    monkeypatch.setattr(removal_merge.RemovalMerge, "_run_cost_function", costs)
    await node.publish_version()
    assert (await node.coordinator.transact(reads=[keys.TAILS, keys.PENDING])).records == {}


@pytest.mark.timeout(120)
async def test_no_upload_interrupts_removals_a_second_time(nodes, monkeypatch):
    await retract_beyond_budget(nodes[0], monkeypatch, 0)
    monkeypatch.setattr(removal_merge, "BUDGETED_MERGE_SECONDS", 0.0)
    await publish_during_endless_removal(nodes[0])
    with pytest.raises(errors.OverloadedError, match="slow retraction"):
        await nodes[1].submit_rows(4)  # This node has not polled the new head.
    await nodes[1].submit_rows(3)  # a resend
    await nodes[0].publish_version()
    await nodes[1].submit_rows(4)


@pytest.mark.timeout(120)
async def test_uploads_are_accepted_during_a_slow_withdrawal(nodes, monkeypatch):
    monkeypatch.setattr(removal_merge, "INITIAL_BUDGET", 10)
    monkeypatch.setattr(removal_merge, "BUDGETED_MERGE_SECONDS", 0.0)
    receipt = await (node := nodes[0]).submit_rows(1)
    await node.publish_version()
    await node.submit_rows(2)
    await withdraw_row(node, receipt.contribution_id)
    await publish_during_endless_removal(node)
    await node.submit_rows(3)


@pytest.mark.timeout(120)
async def test_a_slow_merge_of_removals_ends_a_mandatory_hold(nodes, monkeypatch):
    monkeypatch.setattr(removal_merge, "INITIAL_BUDGET", 10)
    monkeypatch.setattr(decisions, "_MAX_UNLOCKED_SECONDS", 0.0)
    monkeypatch.setattr(decisions, "_MAX_OPTIONAL_LOCK_SECONDS", 0.0)
    node, other, _ = nodes
    await update_part_type(node.coordinator, node.archive.part_type, capacity=1)  # as its drafts
    receipts = [await node.submit_rows(seed) for seed in (1, 2, 3)]
    await node.publish_version()
    await withdraw_row(node, receipts[0].contribution_id)
    calls = [
        lambda: withdraw_row(other, receipts[1].contribution_id),
        lambda: other.retract_contribution(receipts[2]),
    ]

    async def run_next_call():
        if calls:
            await calls.pop(0)()

    monkeypatch.setattr(RemovalMerge, "_estimate_retractions", AsyncMock(return_value=[1]))
    node.after_merge = run_next_call
    await node.publish_version()
    assert list_retracted_versions(node) == [0, 0, 2]


@pytest.mark.timeout(120)
@pytest.mark.parametrize("has_lease", [False, True])
async def test_all_retractions_yield_to_a_part_type_without_a_worker(nodes, monkeypatch, has_lease):
    node, build_draft = nodes[0], RemovalMerge._build_draft
    await retract_beyond_budget(node, monkeypatch, 0.001, has_upload=False)
    node.workers.is_full, node.workers.has_waiting_part_type = True, has_lease
    node._backlog.pending["q"] = PendingWork(1, lease_changed_at=np.inf if has_lease else -np.inf)

    async def build_budgeted_draft(self, new, **options):
        if len(new.retractions) > 1:
            await asyncio.Event().wait()
        return await build_draft(self, new, **options)

    monkeypatch.setattr(RemovalMerge, "_build_draft", build_budgeted_draft)
    await node.publish_version()
    assert list_retracted_versions(node) == [0, 2]


@pytest.mark.timeout(120)
async def test_budgeted_removals_yield_to_a_part_type_without_a_worker(nodes, monkeypatch):
    await retract_beyond_budget(node := nodes[0], monkeypatch, 0, has_upload=False)
    monkeypatch.setattr(removal_merge, "BUDGETED_MERGE_SECONDS", 0.0)
    node.workers.is_full = node.workers.has_waiting_part_type = True
    node._backlog.pending["q"] = PendingWork(1)
    await publish_during_endless_removal(node)
    assert list_retracted_versions(node) == [0, 0]
    await node.publish_version()
    assert list_retracted_versions(node) == [0, 3]


async def test_repeating_a_pending_retraction_alone_gives_it_priority(nodes, monkeypatch):
    receipts = await retract_beyond_budget(nodes[0], monkeypatch, 0)
    await nodes[1].retract_contribution(receipts[0])
    await nodes[0].publish_version()
    assert list_retracted_versions(nodes[0]) == [2, 0, 0]
    await nodes[0].publish_version()
    assert (await nodes[0].coordinator.transact(reads=[keys.TAILS])).records == {}


async def withdraw_row(node, contribution_id):
    selection = RowSelection(contribution_id=contribution_id, row_indices=(2,))
    await Withdrawals(node.archive).withdraw_rows(
        WithdrawalRequest(reason="a scratch", contributions=(selection,)),
        SimpleNamespace(role="admin", subject="a"),
    )


async def test_a_withdrawal_is_recorded_while_the_retraction_is_pending(nodes, monkeypatch):
    node = nodes[0]
    contribution_id = (await retract_beyond_budget(node, monkeypatch, 0))[0].contribution_id
    await withdraw_row(node, contribution_id)
    (withdrawal,) = (await node.ingest.read_contribution(contribution_id)).withdrawals
    assert withdrawal.row_indices == (2,)
    build_draft, tails = RemovalMerge._build_draft, {}

    async def record_tail(self, new, **options):
        draft = await build_draft(self, new, **options)
        tails[draft.digest] = new
        return draft

    monkeypatch.setattr(RemovalMerge, "_build_draft", record_tail)
    head = await node.publish_version()
    assert list_retracted_versions(node) == [0, 2, 0]
    assert withdrawal in tails[head.digest].withdrawals


async def test_a_commit_that_defers_retractions_keeps_only_those_in_the_tail(nodes, monkeypatch):
    receipts = await retract_beyond_budget(node := nodes[0], monkeypatch, 0)
    await node.publish_version()
    records = (await node.coordinator.transact(reads=[keys.TAILS, keys.PENDING])).records
    retraction_keys = [keys.format_retraction_key("p", r.contribution_id) for r in receipts]
    markers = [keys.format_removal_revision_key("p"), keys.format_removal_time_key("p")]
    assert records.keys() == {keys.PENDING + "p", *markers, *retraction_keys}
    assert node.catalog.heads["p"].deferred_retraction_count == 1
    await node.publish_version()
    assert (await node.coordinator.transact(reads=[keys.TAILS, keys.PENDING])).records == {}
    assert node.archive.store.history.get_table()["retracted_version"].tolist() == [3, 2, 0]


async def test_a_retraction_that_exceeds_the_budget_is_split(nodes, monkeypatch):
    await retract_beyond_budget(node := nodes[0], monkeypatch, 0)
    monkeypatch.setattr(RemovalMerge, "_estimate_retractions", AsyncMock(return_value=[11, 11]))
    monkeypatch.setattr(RemovalMerge, "_run_cost_function", AsyncMock(return_value=([0], 10)))
    await node.publish_version()
    assert list_retracted_versions(node) == [0, 0, 0]
    assert node.catalog.heads["p"].deferred_retraction_count == 2


async def test_a_recovered_part_of_a_retraction_is_not_listed_as_a_withdrawal(nodes):
    contribution_id = (await nodes[0].submit_rows(1)).contribution_id
    part = Withdrawal(
        contribution_id=contribution_id,
        row_indices=(2,),
        withdrawn_by=PARTIAL_RETRACTION_AUTHOR,
        reason="r",
        withdrawn_at=0.0,
    )
    (key,) = format_entry_keys("p", part)
    await nodes[0].coordinator.transact(puts={key: msgspec.json.encode(part)})
    assert (await nodes[0].ingest.read_contribution(contribution_id)).withdrawals == ()
    await withdraw_row(nodes[0], contribution_id)  # The same row is another ledger entry.
    (listed,) = (await nodes[0].ingest.read_contribution(contribution_id)).withdrawals
    assert listed.withdrawal_id != part.withdrawal_id
