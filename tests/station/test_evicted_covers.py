"""An evicted patch reaches the bank when its cover is removed, or its batch is reported."""

import numpy as np
import pytest

from refbank.station.contributions import evicted_covers

pytestmark = pytest.mark.timeout(600)

BUDGET_BYTES = 2**21
ONE_BATCH_PER_COVER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the last batch of a cover is recorded"
)


def evict_batch(line, station, batch_id):
    reference_set = station._components.reference_set
    (array_id,) = reference_set.list_array_ids([batch_id])
    while array_id in reference_set.list_array_ids():
        station.add_approved_patches(line.sample_patches(4000))
        line.sync_station(station)


def evict_covered_part(line, station):
    """Return a part, its batch ID, and the receipt of the rows that cover its last patch."""
    part = line.sample_patches(1000)
    part[-1] = line.sample_patches(1, offset=5)
    rows = np.concatenate([part[-1:], line.sample_patches(50, offset=5)])
    receipt = line.client.submit_contribution(
        line.part_type, rows, station_id="other", sequence=1, skip_review=True
    )
    line.client.wait_until_published(receipt, 300)
    batch_id = station.add_approved_patches(part, part_id="A-1")
    line.sync_station(station)
    evict_batch(line, station, batch_id)
    return part, batch_id, receipt


@pytest.fixture
def station(line):
    line.create_part_type(capacity=100)
    line.publish_vectors(line.sample_patches(2000))
    with line.open_station(disk_budget_bytes=BUDGET_BYTES) as station:
        yield station


def test_an_evicted_patch_is_sent_with_its_origin_when_its_cover_is_retracted(line, station):
    part, batch_id, receipt = evict_covered_part(line, station)
    assert station.get_state().used_disk_bytes <= BUDGET_BYTES
    line.retract_contribution(receipt)
    assert line.compute_distances(part[-1:])[0] > 3
    line.settle_stations(station)
    result = line.client.score_patches(line.part_type, part[-1:])
    origin = line.client.trace_vector(line.part_type, int(result.vector_ids[0])).origin
    assert (result.distances[0], origin.batch_id, origin.patch_index) == (0, batch_id, 999)
    assert station.get_state().incomplete_batch_ids == []


@pytest.mark.parametrize(
    "later_count",
    [1, pytest.param(2, marks=ONE_BATCH_PER_COVER)],
)
def test_later_batches_are_listed_if_their_covers_thinned_patch_is_withdrawn(
    line, station, later_count
):
    part, first_id, receipt = evict_covered_part(line, station)
    later_ids = [
        station.add_approved_patches(np.concatenate([line.sample_patches(999), part[-1:]]))
        for _ in range(later_count)
    ]
    line.sync_station(station)
    evict_batch(line, station, later_ids[-1])
    station.withdraw_batch(first_id)
    line.sync_station(station)
    line.retract_contribution(receipt)
    line.settle_stations(station)
    assert line.compute_distances(part[-1:])[0] > 3
    assert set(later_ids) <= set(station.get_state().incomplete_batch_ids)


@pytest.mark.parametrize("remedy", ["approval", "dismissal"])
def test_without_space_for_the_patch_its_batch_is_a_problem(line, station, monkeypatch, remedy):
    monkeypatch.setattr(evicted_covers, "_MAX_THINNED_COUNT", 0)
    part, batch_id, receipt = evict_covered_part(line, station)
    line.retract_contribution(receipt)
    line.settle_stations(station)
    assert station.get_state().incomplete_batch_ids == [batch_id]
    line.wait_until(lambda: "station_incomplete_batches" in line.list_problem_kinds())
    if remedy == "approval":
        station.add_approved_patches(part)
    else:
        station.confirm_batch(batch_id)
    line.settle_stations(station)
    assert station.get_state().incomplete_batch_ids == []
    line.wait_until(lambda: "station_incomplete_batches" not in line.list_problem_kinds())
