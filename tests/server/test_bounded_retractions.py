"""A version applies a bounded subset of the retractions, and the others stay in the tail."""

from types import SimpleNamespace

import numpy as np
import pytest

from refbank import errors
from refbank.protocol.ledger import Retraction
from refbank.search import ExactIndex
from refbank.server.cluster import keys
from refbank.server.merging import publication
from refbank.server.merging.retraction_budget import INITIAL_BUDGET, RetractionBudget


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


def test_a_large_selection_takes_several_certified_versions(admin_client):
    client, rng, name = admin_client, np.random.default_rng(0), "large-retraction"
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


async def test_a_commit_that_defers_retractions_keeps_only_those_in_the_tail(nodes, monkeypatch):
    async def estimate_retractions(_, rows):
        return [10] * len(rows)

    monkeypatch.setattr(publication, "INITIAL_BUDGET", 10)
    monkeypatch.setattr(publication.Publication, "_estimate_retractions", estimate_retractions)
    node = nodes[0]
    receipts = [await node.submit_rows(seed) for seed in (1, 2)]
    await node.publish_version()
    await node.submit_rows(3)
    for receipt in receipts:
        await node.retract_contribution(receipt)
    await node.publish_version()
    records = (await node.coordinator.transact(reads=[keys.TAILS, keys.PENDING])).records
    retraction_keys = [keys.format_retraction_key("p", r.contribution_id) for r in receipts]
    assert records.keys() == {keys.PENDING + "p", *retraction_keys}
    assert node.catalog.heads["p"].deferred_retraction_count == 1
    await node.publish_version()
    assert (await node.coordinator.transact(reads=[keys.TAILS, keys.PENDING])).records == {}
    assert node.archive.store.history.get_table()["retracted_version"].tolist() == [3, 2, 0]
