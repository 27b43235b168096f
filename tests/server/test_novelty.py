"""The ranking of contributions by novelty."""

import time

import msgspec
import numpy as np
import pytest

from refbank.protocol.ledger import ContributionQuery, Novelty
from refbank.server.review import novelty
from refbank.server.review.novelty import NoveltyRanker, compute_typical_distances


@pytest.mark.parametrize(
    "medians",
    [
        [2.0, 2.0, 18, 21, 24, 27],
        [18, 21, 24, 27, 2.0, 2.0],
        [2.0] * 30 + [20] * 170,
        [0, 0, 2.0, 0, 20],
        [2.0] * 5000 + [20] + [2.0] * 5000,
    ],
)
def test_faulty_and_repeated_rows_do_not_set_the_typical_distance(medians):
    medians = np.array(medians, np.float64)
    assert (compute_typical_distances(medians, medians + 1) == 2.0).all()


def test_the_longer_distances_of_a_young_bank_are_typical_for_their_time():
    medians = 3.0 * np.arange(1, 3001) ** -0.1
    assert (medians / compute_typical_distances(medians, medians)).max() < 1.25


async def test_an_outlier_leads_until_it_is_retracted_or_old(nodes, create_rows, monkeypatch):
    async def submit_rows(station_id, rows):
        query = ContributionQuery(station_id=station_id, sequence=1, skip_review=True)
        return await node.ingest.submit_contribution(query, rows)

    def add_novelty(record):
        """These nodes' merges search nothing."""
        max_distance = 20.0 if record.receipt.station_id == "two-defects" else 2.4
        item = Novelty(median_distance=2, max_distance=max_distance, uncovered_fraction=1)
        return msgspec.structs.replace(record, novelty=item) if record.version > 1 else record

    def list_station_ids(age_seconds=0.0):
        ranking = ranker.rank_contributions(history, 3, time.time() + age_seconds)
        return [item.contribution.receipt.station_id for item in ranking.contributions]

    node, ranker, history = nodes[0], NoveltyRanker(), nodes[0].archive.store.history
    list_records = history.list_contributions
    history.list_contributions = lambda *query: list(map(add_novelty, list_records(*query)))
    await submit_rows("seed", create_rows(200, 0))
    await node.publish_version()
    assert ranker.rank_contributions(history, 3, time.time()).unranked_count == 1
    receipt = await submit_rows("two-defects", create_rows(52, 1))
    await node.publish_version()
    (item,) = ranker.rank_contributions(history, 3, time.time()).contributions
    assert item.ratio == 10
    for index in range(60):
        await submit_rows(f"s{index}", create_rows(5, 10 + index))
    await node.publish_version()
    assert list_station_ids()[0] == "two-defects"
    with monkeypatch.context() as patch:
        patch.setattr(novelty, "_MIN_RECENT_COUNT", 10)
        assert set(list_station_ids(2 * novelty.RECENT_SECONDS)) <= {f"s{i}" for i in range(60)}
        assert list_station_ids()[0] == "two-defects"
    await node.retract_contribution(receipt)
    await node.publish_version()
    assert len(list_station_ids()) == 3 and "two-defects" not in list_station_ids()
