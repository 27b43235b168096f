"""Filtering, budgets, rechecks and retraction, on a real cluster."""

import sqlite3
from contextlib import closing

import numpy as np
import pytest

from refbank import errors
from refbank.coreset import select_greedy
from refbank.station.contributions import summary
from refbank.vectors import compute_vectors_digest


def count_rows(receipts):
    return sum(receipt.row_count for receipt in receipts)


def test_all_distinct_patches_are_sent_once_until_the_bank_is_full(line, cluster):
    line.create_part_type(capacity=1000)
    patches = line.sample_patches(300)
    token = line.client.create_credential("station", "s1").token
    with (
        cluster.create_client(token) as client,
        line.open_station(client=client) as station,
    ):
        station.add_approved_patches(np.concatenate([patches, patches[:50]]))
        assert count_rows(line.sync_station(station)) == 300
        station.add_approved_patches(patches.astype(">f8").reshape(10, 30, -1))
        assert line.sync_station(station) == []
    assert line.compute_distances(patches).max() == 0


def test_the_upload_budget_sends_the_farthest_first_and_the_rest_waits(line):
    line.create_part_type(capacity=1000)
    patches = line.sample_patches(250)
    with line.open_station(upload_vectors_per_hour=100) as station:
        station.add_approved_patches(patches)
        (receipt,) = line.sync_station(station)
        assert receipt.digest == compute_vectors_digest(patches[select_greedy(patches, 100)])
        record = line.client.get_contribution(line.part_type, receipt.contribution_id)
        radius = line.compute_distances(patches).max()
        assert radius <= record.residual_radius <= radius * 1.00001
    with line.open_station(upload_vectors_per_hour=100) as station:
        assert station.sync_contributions() == []
        assert station.get_state().waiting_patch_count == 150
        line.now += 1800
        assert count_rows(station.sync_contributions()) == 50
        line.now += 10 * 3600
        assert count_rows(line.sync_station(station)) == 100
        assert station.get_state().waiting_patch_count == 0
    assert line.compute_distances(patches).max() == 0


def test_a_backlog_larger_than_the_pool_is_covered_in_passes(line, monkeypatch):
    monkeypatch.setattr(summary, "choose_pool_size", lambda *_: 640)
    line.create_part_type(capacity=1000)
    batches = [line.sample_patches(1000, offset) for offset in (0, 0, 50, 0)]
    batches[1][777] = 9.0
    patches = np.concatenate(batches)
    with line.open_station(upload_vectors_per_hour=200) as station:
        for batch in batches:
            station.add_approved_patches(batch)
        (receipt,) = line.sync_station(station)
    greedy = patches[select_greedy(patches, 200)]
    greedy_radius = np.linalg.norm(patches[:, None] - greedy, axis=2).min(axis=1).max()
    radius = line.compute_distances(patches).max()
    record = line.client.get_contribution(line.part_type, receipt.contribution_id)
    assert receipt.row_count == 200
    assert radius <= record.residual_radius <= 1.3 * greedy_radius


def test_wide_rows_beyond_the_smallest_pool_are_sent_farthest_first(line, monkeypatch):
    monkeypatch.setattr(summary, "POOL_BYTES", 640 * 4 * line.DIMENSION)
    line.create_part_type(capacity=1000)
    patches = line.sample_patches(4000)
    with line.open_station(upload_vectors_per_hour=200) as station:
        station.add_approved_patches(patches)
        (receipt,) = line.sync_station(station)
    assert receipt.digest == compute_vectors_digest(patches[select_greedy(patches, 200)])


@pytest.mark.parametrize(
    ("dimension", "available_mib", "expected_mib"),
    [(256, 64_000, 128), (1536, 64_000, 768), (1536, 1200, 300), (1536, 0, 128), (4096, 9e4, 1024)],
)
def test_pool_grows_for_wide_rows_only_within_the_memory(dimension, available_mib, expected_mib):
    size = summary.choose_pool_size(dimension, int(available_mib * 2**20))
    assert size == expected_mib * 2**20 // (4 * dimension)


@pytest.mark.usefixtures("line_on_each_path")
def test_patches_that_the_full_bank_covers_are_withheld(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000))
    patches = np.concatenate([line.sample_patches(2000), line.sample_patches(1, offset=5)])
    uncovered_count = (line.compute_distances(patches) > line.get_head().filter_threshold).sum()
    with line.open_station() as station:
        station.add_approved_patches(patches)
        assert 1 <= count_rows(line.sync_station(station)) <= 3 * uncovered_count < 200
    assert line.compute_distances(patches[-1:]) == 0


@pytest.mark.usefixtures("line_on_each_path")
def test_rechecks_keep_every_raw_patch_covered_while_rows_are_evicted(line):
    line.create_part_type()
    batches = []
    with line.open_station("s1") as first, line.open_station("s2") as second:
        for offset in (0, 0, 0, 0.3, 0.6):
            for station in (first, second):
                batches.append(line.sample_patches(1000, offset))
                station.add_approved_patches(batches[-1])
                line.sync_station(station)
        line.settle_stations(first, second)
    head = line.get_head()
    radius = line.compute_distances(np.concatenate(batches)).max()
    assert radius <= max(head.coverage_radius, head.filter_threshold) * 1.00001
    assert head.vector_count < 3000


def create_points(line, *points):
    return np.pad(np.array(points, np.float32), ((0, 0), (0, line.DIMENSION - 2)))


@pytest.mark.usefixtures("line_on_each_path")
def test_a_redundant_patch_stays_covered_when_its_row_is_evicted(line):
    line.create_part_type(capacity=5)
    line.publish_vectors(create_points(line, (0, 0), (10.5, 0), (100, 0), (110, 0), (200, 0)))
    # The limit is two, so the patch that only two evictions would uncover is not sent.
    at_risk = create_points(line, (-9, 0), (19.5, 0))
    # Between two rows, very near one row, and near an isolated row.
    safe = create_points(line, (5, 5), (-1, 0), (209.5, 0))
    required = create_points(line, (300, 0))
    with line.open_station() as station:
        station.add_approved_patches(np.concatenate([safe, at_risk]))
        assert line.sync_station(station) == []
        station.add_approved_patches(np.concatenate([required, *[safe] * 20]))
        (receipt,) = line.sync_station(station)
    assert receipt.digest == compute_vectors_digest(np.concatenate([required, at_risk]))
    line.publish_vectors(create_points(line, (400, 0)))
    assert 12 < line.compute_distances(at_risk).max() <= line.get_head().coverage_radius


def test_a_patch_without_a_third_row_nearby_is_sent(line):
    line.create_part_type(capacity=5)
    line.publish_vectors(create_points(line, (0, 0), (10, 0), (100, 0), (110, 0), (105, 14)))
    patches = create_points(line, (300, 0), (5, 5), *[(105, 5)] * 60)
    with line.open_station() as station:
        station.add_approved_patches(patches)
        (receipt,) = line.sync_station(station)
    assert receipt.digest == compute_vectors_digest(patches[:2])


@pytest.mark.parametrize(("upload_budget", "expected_count"), [(100, 3), (2, 2)])
def test_redundant_patches_are_limited_by_risk(line, upload_budget, expected_count):
    line.create_part_type(capacity=2)
    line.publish_vectors(create_points(line, (0, 0), (10, 0)))
    patches = create_points(line, (300, 0), (-9, 0), (-8, 0), (-7, 0), (-6, 0))
    with line.open_station(upload_vectors_per_hour=upload_budget) as station:
        station.add_approved_patches(patches)
        (receipt,) = line.sync_station(station)
    assert receipt.digest == compute_vectors_digest(patches[:expected_count])


def test_a_defect_supplies_no_redundant_patch_to_a_later_contribution(line):
    line.create_part_type(capacity=12)
    line.publish_vectors(create_points(line, *[(10 * index, 0) for index in range(12)]))
    defect = create_points(line, (0, 100), (10.5, 100), *[(x, 108) for x in range(-5, 2)])
    with line.open_station() as station:
        station.add_approved_patches(defect)
        assert count_rows(line.sync_station(station)) == 7
        station.add_approved_patches(create_points(line, (300, 0)))
        assert count_rows(line.sync_station(station)) == 1


@pytest.mark.usefixtures("line_on_each_path")
def test_patches_are_sent_after_the_retraction_of_another_stations_covering_rows(line):
    line.create_part_type()
    vectors = line.sample_patches(2000)
    receipt = line.client.submit_contribution(line.part_type, vectors, station_id="x", sequence=1)
    line.client.wait_until_published(receipt)
    patches = vectors[:60]
    with line.open_station() as station:
        station.add_approved_patches(patches)
        line.settle_stations(station)
        assert line.compute_distances(patches).max() > 0
        line.retract_contribution(receipt)
        line.settle_stations(station)
    assert line.compute_distances(patches).max() == 0


def test_patches_are_sent_when_the_threshold_falls_and_their_rows_stay(line):
    line.create_part_type(capacity=4)
    rows = np.zeros((4, line.DIMENSION), np.float32)
    rows[:, 0] = (0, 10, 20, 30)
    line.publish_vectors(rows[:3])
    receipt = line.client.submit_contribution(line.part_type, rows[3:], station_id="x", sequence=1)
    line.client.wait_until_published(receipt)
    with line.open_station() as station:
        station.add_approved_patches(rows[:1] + 1)
        assert line.sync_station(station) == []
        line.retract_contribution(receipt)
        assert count_rows(line.sync_station(station)) == 1


def test_a_retracted_defect_is_flagged_again_and_never_resent(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000))
    defect = line.sample_patches(1, offset=3)
    defect_patches = defect + np.linspace(0, 0.001, 5, dtype=np.float32)[:, None]
    defective_part = np.concatenate([line.sample_patches(15), defect_patches])
    with line.open_station() as station:
        station.calibrate_threshold(line.sample_parts(99))
        assert station.inspect_part(defective_part).outcome == "fail"
        station.confirm_batch(batch_id := station.add_approved_patches(defective_part))
        (receipt,) = line.sync_station(station)
        station.add_approved_patches(defect + 0.002)  # a second image, which is withheld
        assert line.sync_station(station) == []
        verdict = station.inspect_part(np.tile(defect_patches, (4, 1)))
        assert verdict.score <= verdict.threshold

        line.retract_contribution(receipt)
        new_mode = line.sample_patches(1, offset=-3)
        station.add_approved_patches(new_mode)
        line.settle_stations(station)
        assert station.get_state().quarantined_batch_ids == [batch_id]
    with line.open_station() as station:
        line.settle_stations(station)
        assert station.inspect_part(defective_part).outcome == "fail"
    assert line.compute_distances(defect) > 2
    assert line.compute_distances(new_mode) == 0


def test_the_backlog_of_a_batch_is_not_sent_once_a_retraction_is_recorded(line):
    line.create_part_type(capacity=1000)
    with line.open_station(upload_vectors_per_hour=20) as station:
        station.add_approved_patches(line.sample_patches(100))
        (first,), (second,) = line.sync_station(station), line.sync_station(station)
        line.client.retract_contribution(line.part_type, first.contribution_id, reason="a defect")
        assert line.sync_station(station) == line.sync_station(station) == []
        state = station.get_state()
    assert state.suspect_contribution_ids == [second.contribution_id]
    assert (state.waiting_patch_count, state.unsent_contribution_count) == (0, 0)


def test_the_disk_budget_evicts_only_summarized_patches(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000))
    budget_bytes = 2**20
    with line.open_station(disk_budget_bytes=budget_bytes) as station:
        with pytest.raises(errors.InvalidInputError, match="disk_budget_bytes"):
            station.add_approved_patches(line.sample_patches(30_000))
        for _ in range(4):
            station.add_approved_patches(line.sample_patches(3900))
        with pytest.raises(errors.OverloadedError, match="sync_contributions"):
            station.add_approved_patches(line.sample_patches(3900))
        assert station.get_state().patch_count == 15_600
        for _ in range(6):
            line.sync_station(station)
            station.add_approved_patches(line.sample_patches(3900))
            assert station.get_state().used_disk_bytes <= budget_bytes
        assert station.get_state().discarded_patch_count == 0
    assert (line.directory / "s1" / "station.sqlite").stat().st_size <= budget_bytes


def test_a_bad_batch_stores_nothing(line):
    line.create_part_type()
    late_nan = line.sample_patches(140_000)
    late_nan[-1, 3] = np.nan
    with line.open_station() as station:
        for patches in (late_nan, np.ones((5, 3)), np.ones((0, 8)), np.ones(8), "text", None):
            with pytest.raises(errors.InvalidInputError, match="patches"):
                station.add_approved_patches(patches)
        assert station.get_state().patch_count == 0
        assert line.sync_station(station) == []


def test_corrupt_patches_are_never_sent(line):
    line.create_part_type()
    corrupt, intact = line.sample_patches(10), line.sample_patches(20)
    with line.open_station() as station:
        station.add_approved_patches(corrupt)
        station.add_approved_patches(intact)
    path = line.directory / "s1" / "station.sqlite"
    content = bytearray(path.read_bytes())
    content[content.index(corrupt.tobytes()) + 3] ^= 0x40
    path.write_bytes(content)
    with line.open_station() as station:
        line.settle_stations(station)
    assert line.get_head().row_count == 20


def test_the_state_directory_is_exclusive_and_checked(line):
    with pytest.raises(errors.NotFoundError):
        line.open_station()
    line.create_part_type()
    with pytest.raises(errors.InvalidInputError, match="station_id"):
        line.open_station("../x")
    with line.open_station() as station, pytest.raises(errors.ConflictError, match="another"):
        line.open_station()
    with pytest.raises(errors.InvalidInputError, match="closed"):
        station.sync_contributions()
    with pytest.raises(errors.ConflictError, match="belongs to"):
        line.open_station("s2", directory_name="s1")
    path = line.directory / "s1" / "station.sqlite"
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 99")
    with pytest.raises(errors.InvalidInputError, match="format_version=99"):
        line.open_station()
    path.write_bytes(b"x" * 8192)
    with pytest.raises(errors.InvalidInputError, match="corrupt"):
        line.open_station()
