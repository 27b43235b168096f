"""Which stored patches a sync scores again, and which rows cover them."""

import threading

import numpy as np
import pytest

from refbank.errors import UnavailableError
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE, hold_failpoint
from refbank.search import ExactIndex, search_indexes
from refbank.station.contributions import background_threads, recheck, summary, working_set
from refbank.station.part_type_client import PartTypeClient
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

from .test_contributions import count_rows, create_points


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("rechecks")
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(directory)}
    with LocalCluster(directory / "cluster", 1, environment=environment) as cluster:
        cluster.failpoint_directory = directory
        yield cluster


@pytest.mark.usefixtures("line_on_each_path")
@pytest.mark.parametrize("is_scored_before", [False, True])
def test_a_removed_row_covers_nothing_before_a_version_applies_the_removal(
    line, cluster, is_scored_before
):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(50))
    rows = line.sample_patches(10)
    receipt = line.client.submit_contribution(line.part_type, rows, station_id="x", sequence=1)
    version = line.client.wait_until_published(receipt)
    with line.open_station() as station:
        station.add_approved_patches(rows)
        if is_scored_before:
            assert line.sync_station(station) == []
        with hold_failpoint(cluster.failpoint_directory, f"merge-{line.part_type}"):
            line.client.retract_contribution(line.part_type, receipt.contribution_id, reason="x")
            wait_until(lambda: station._components.removals.get_removed_ids(version))
            receipts = station.sync_contributions()
            state = station.get_state()
            assert line.get_head().version == version
        assert state.last_sync_error is None
        assert count_rows(receipts) == 10 or state.held_uploads
        line.settle_stations(station)
    np.testing.assert_array_equal(line.compute_distances(rows), 0)


@pytest.fixture
def scored_counts(monkeypatch):
    """Lists the patch count of each scoring request. A small backlog is deferred too."""
    counts, find_nearest_rows = [], recheck._find_nearest_rows

    def count_patches(bank, patches, *arguments):
        counts.append(len(patches))
        return find_nearest_rows(bank, patches, *arguments)

    monkeypatch.setattr(recheck, "_find_nearest_rows", count_patches)
    monkeypatch.setattr(working_set, "MIN_PATCH_COUNT", 1)
    return counts


def approve_batches(line, station, batch_count, offset=0.0):
    batches = [line.sample_patches(20, offset) for _ in range(batch_count)]
    for batch in batches:
        station.add_approved_patches(batch)
    return np.concatenate(batches)


def read_residual_radius(line, receipt):
    return line.client.get_contribution(line.part_type, receipt.contribution_id).residual_radius


@pytest.mark.usefixtures("line_on_each_path")
def test_a_growing_backlog_adds_no_work_to_a_sync_and_loses_no_patch(line, scored_counts):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(5))
    approved = np.empty((0, line.DIMENSION), np.float32)
    with line.open_station(upload_vectors_per_hour=60) as station:
        for hour in range(4):
            # The first hour's patches are far apart, so that they set the residual radius.
            patches = [line.sample_patches(20) * (1 if hour else 30) for _ in range(10)]
            for batch in patches:
                station.add_approved_patches(batch)
            approved = np.concatenate([approved, *patches])
            scored_counts.clear()
            (receipt,) = line.sync_station(station)
            assert receipt.row_count == 60 and 200 <= sum(scored_counts) <= 280
            assert station.get_state().waiting_patch_count == len(approved) - 60 * (hour + 1)
            assert line.compute_distances(approved).max() <= read_residual_radius(line, receipt)
    with line.open_station(upload_vectors_per_hour=200) as station:
        line.settle_stations(station)
        assert station.get_state().waiting_patch_count == 0
    assert line.compute_distances(approved).max() == 0


def test_the_waiting_batch_with_the_largest_radius_is_not_deferred(line, scored_counts):
    line.create_part_type(capacity=1000)
    with line.open_station(upload_vectors_per_hour=10) as station:
        line.publish_vectors(line.sample_patches(5))
        approve_batches(line, station, 10)
        station.add_approved_patches(far_patches := 1000 * line.sample_patches(20))
        line.sync_station(station)
        approve_batches(line, station, 2)
        line.sync_station(station)
    assert line.compute_distances(far_patches).max() == 0


def test_patches_that_lose_their_rows_take_turns_until_an_idle_sync(line, scored_counts):
    line.create_part_type(capacity=50)
    line.publish_vectors(line.sample_patches(2000))
    with line.open_station() as station:
        approved = approve_batches(line, station, 30)
        line.settle_stations(station)
        line.publish_vectors(line.sample_patches(200, offset=1.0))  # It evicts half of the rows.
        approve_batches(line, station, 2, offset=5.0)
        scored_counts.clear()
        assert line.sync_station(station)
        assert 40 < sum(scored_counts) <= 90
        line.sync_station(station)
        assert sum(scored_counts) > 300
        line.settle_stations(station)
    head = line.get_head()
    radius = max(head.coverage_radius, head.filter_threshold)
    assert line.compute_distances(approved).max() <= radius * 1.00001


def test_a_sync_that_would_send_nothing_defers_nothing(line, scored_counts):
    line.create_part_type(capacity=1000)
    line.publish_vectors(bank_rows := line.sample_patches(200))
    with line.open_station(upload_vectors_per_hour=5) as station:
        line.sync_station(station)
        station.add_approved_patches(far_patches := 1000 * line.sample_patches(100))
        station.add_approved_patches(line.sample_patches(5))
        line.sync_station(station)
        line.publish_vectors(far_patches)
        station.add_approved_patches(bank_rows[:20])
        assert count_rows(line.sync_station(station)) == 5
        assert station.get_state().waiting_patch_count == 0


def test_patches_of_a_retracted_cover_are_never_deferred(line, scored_counts):
    line.create_part_type(capacity=100)
    line.publish_vectors(line.sample_patches(2000))
    rows = line.sample_patches(3, offset=3.0)
    receipt = line.client.submit_contribution(
        line.part_type, rows, station_id="x", sequence=1, skip_review=True
    )
    version = line.client.wait_until_published(receipt)
    with line.open_station() as station:
        approve_batches(line, station, 10)
        for row in rows:
            station.add_approved_patches(row[None])
        line.settle_stations(station)
        line.retract_contribution(receipt)
        line.publish_vectors(line.sample_patches(200, offset=1.0))
        wait_until(lambda: station._components.removals.get_removed_ids(version))
        approve_batches(line, station, 1, offset=-5.0)
        line.sync_station(station)
    assert line.compute_distances(rows).max() <= line.get_head().coverage_radius


def test_a_deferred_recheck_is_due_once_its_evicted_cover_is_retracted(line, scored_counts):
    line.create_part_type(capacity=20)
    line.publish_vectors(create_points(line, *[(10 * index, 0) for index in range(30)]))
    rows = create_points(line, *[(0, 1000 * index) for index in range(1, 7)])
    receipt = line.client.submit_contribution(
        line.part_type, rows, station_id="x", sequence=1, skip_review=True
    )
    line.client.wait_until_published(receipt)
    with line.open_station() as station:
        for row in rows:
            station.add_approved_patches(row[None])
        line.settle_stations(station)
        evicting = line.client.submit_contribution(
            line.part_type,
            create_points(line, *[(-(10**5) * index, 0) for index in range(1, 21)]),
            station_id="x",
            sequence=2,
            skip_review=True,
        )
        line.client.wait_until_published(evicting)
        station.add_approved_patches(create_points(line, (10**7, 0)))
        scored_counts.clear()
        line.sync_station(station)
        assert sum(scored_counts) == 2  # Five rechecks are deferred.
        version = line.get_head().version
        line.retract_contribution(receipt)
        wait_until(lambda: station._components.removals.get_removed_ids(version))
        station.add_approved_patches(create_points(line, (0, -(10**7))))
        scored_counts.clear()
        station.sync_contributions()
        assert sum(scored_counts) >= 6


def test_no_radius_is_reused_that_rests_on_an_unacknowledged_upload(
    line, scored_counts, monkeypatch
):
    def refuse_upload(*_, **__):
        raise UnavailableError("the upload is lost")

    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(5))
    with line.open_station(upload_vectors_per_hour=2) as station:
        # Its patch is the first of the summary, and the nearest one to the next batches.
        batch_id = station.add_approved_patches(line.sample_patches(1, offset=101.0))
        for offset in (100.0, -50.0):
            approve_batches(line, station, 3, offset)
        with monkeypatch.context() as context:
            context.setattr(line.client, "submit_contribution", refuse_upload)
            assert station.sync_contributions() == []
        station.withdraw_batch(batch_id)
        approve_batches(line, station, 1)
        scored_counts.clear()
        line.publish_vectors(line.sample_patches(1))
        assert line.sync_station(station)
        assert sum(scored_counts) >= station.get_state().waiting_patch_count > 60


def test_second_rows_are_searched_only_once_the_backlog_leaves_a_budget(line, monkeypatch):
    searched_counts, score_patches = [], PartTypeClient.score_background_patches

    def count_second_searches(bank, patches, version=None, excluded_ids=None, *arguments):
        searched_counts.append(len(patches) * (np.ndim(excluded_ids) == 1))
        return score_patches(bank, patches, version, excluded_ids, *arguments)

    monkeypatch.setattr(PartTypeClient, "score_background_patches", count_second_searches)
    line.create_part_type(capacity=20)
    line.publish_vectors(create_points(line, *[(10 * index, 0) for index in range(20)]))
    with line.open_station(upload_vectors_per_hour=1) as station:
        station.add_approved_patches(create_points(line, (1000, 0), (0, 900), (0, -500)))
        line.sync_station(station)
        station.add_approved_patches(line.export_bank()[:10] + 1)
        line.sync_station(station)
        assert station.get_state().waiting_patch_count == 1 and sum(searched_counts) == 0
    with line.open_station(upload_vectors_per_hour=100) as station:
        station.add_approved_patches(create_points(line, (-9000, 0)))
        line.sync_station(station)
    assert sum(searched_counts) >= 10


def test_a_pass_goes_on_while_its_order_is_exact(line, monkeypatch):
    pool_sizes, select_from_pool = [], summary.Candidates._select_from_pool

    def count_passes(candidates, pool, *arguments):
        pool_sizes.append(len(pool))
        return select_from_pool(candidates, pool, *arguments)

    monkeypatch.setattr(summary, "choose_pool_size", lambda *_: 320)
    monkeypatch.setattr(summary.Candidates, "_select_from_pool", count_passes)
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(1))
    far_patches = np.random.default_rng(0).normal(0, 100, (100, line.DIMENSION)).astype(np.float32)
    with line.open_station(upload_vectors_per_hour=100) as station:
        station.add_approved_patches(np.concatenate([line.sample_patches(2000), far_patches]))
        line.sync_station(station)
    assert len(pool_sizes) == 1 and pool_sizes[0] <= 320
    assert line.compute_distances(far_patches).max() == 0


def test_a_summary_searches_in_slices_that_yield_to_live_parts(monkeypatch):
    yield_threads = []
    monkeypatch.setattr(
        background_threads,
        "yield_to_live_parts",
        lambda: yield_threads.append(threading.current_thread().name),
    )
    monkeypatch.setattr(background_threads, "_SLICE_SECONDS", 1e-6)
    rows = np.random.default_rng(0).normal(size=(6000, 64)).astype(np.float32)
    index = ExactIndex.build(rows[500:])
    with background_threads.use_background_threads(2):
        distances, _ = search_indexes([index], rows[:500], thread_count=2)
    np.testing.assert_array_equal(distances, search_indexes([index], rows[:500])[0])
    assert len(yield_threads) > 2
    assert all(name.startswith("refbank-summary") for name in yield_threads)


@pytest.mark.parametrize("has_copies", [False, True])
def test_a_large_selection_is_divided_into_groups_of_batches(line, monkeypatch, has_copies):
    monkeypatch.setattr(working_set, "MAX_UNDIVIDED_COUNT", 100)
    monkeypatch.setattr(working_set, "GROUP_VECTOR_COUNT", 30)
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(1))
    # The second of the three groups has the largest radius.
    batches = [line.sample_patches(20) * (9 if index % 3 == 1 else 1) for index in range(24)]
    batches = batches[:1] * 24 if has_copies else batches
    with line.open_station(upload_vectors_per_hour=90) as station:
        for batch in batches:
            station.add_approved_patches(batch)
        receipts = line.sync_station(station)
        waiting_count = station.get_state().waiting_patch_count
    expected = ([20], 0) if has_copies else ([30, 30, 30], 390)
    assert ([receipt.row_count for receipt in receipts], waiting_count) == expected
    radius = line.compute_distances(np.concatenate(batches)).max()
    assert radius <= read_residual_radius(line, receipts[-1])
