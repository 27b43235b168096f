"""Calibration, verdicts and version order."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from refbank import errors
from refbank.station.calibration.calibrator import Calibrator
from refbank.station.calibration.threshold_rule import compute_threshold_rank
from refbank.station.part_type_client import PartTypeClient
from refbank.testing.waiting import wait_until


def wait_until_calibrated(station, version):
    wait_until(lambda: station.get_state().calibration.version >= version)
    return station.get_state().calibration


def compute_scores(line, parts):
    distances = line.compute_distances(np.concatenate(parts))
    return np.sort(distances.reshape(len(parts), -1).max(axis=1))


@pytest.fixture
def station(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(80))
    with line.open_station() as station:
        yield station


@pytest.mark.parametrize(("part_count", "rate"), [(99, 0.01), (150, 0.01), (19, 0.05), (99, 0.29)])
def test_the_expected_false_reject_rate_is_at_most_the_target(part_count, rate):
    rank = compute_threshold_rank(part_count, rate)
    scores = np.sort(np.random.default_rng(0).random((20_000, part_count)), axis=1)
    reject_rates = 1 - scores.mean(axis=0)  # of each possible threshold, for uniform scores
    assert reject_rates[-rank] <= rate * 1.02
    assert reject_rates[-rank - 1] > rate * 1.02


def test_a_refused_calibration_leaves_the_previous_one(line, station):
    calibration = station.calibrate_threshold(np.stack(line.sample_parts(19)), 0.05)
    for parts, rate, message in [
        (line.sample_parts(98), 0.01, "too few parts: 98.*at least 99"),
        ([], 0.01, "too few parts: 0"),
        (line.sample_parts(20), 0.0, "false_reject_rate"),
        (line.sample_parts(20), float("nan"), "false_reject_rate"),
        ([*line.sample_parts(20), np.full((3, 8), np.nan)], 0.1, r"normal_parts\[20\]"),
        (line.sample_patches(200), 0.1, "shape"),
    ]:
        with pytest.raises(errors.InvalidInputError, match=message):
            station.calibrate_threshold(parts, rate)
    assert station.get_state().calibration == calibration
    assert len(list((line.directory / "s1").glob("*.part*"))) == 1


def test_a_verdict_compares_the_largest_exact_distance_with_the_threshold(line, station):
    parts = line.sample_parts(59)
    calibration = station.calibrate_threshold(iter(parts), false_reject_rate=0.05)
    assert calibration.threshold == pytest.approx(compute_scores(line, parts)[-3], rel=1e-6)
    assert [station.inspect_part(part).outcome for part in parts].count("fail") == 2
    part = np.concatenate([line.sample_patches(19), line.sample_patches(1, offset=2)])
    verdict, fast_verdict = station.inspect_part(part), station.inspect_part(part, top_count=1)
    np.testing.assert_allclose(verdict.distances, line.compute_distances(part), rtol=1e-6)
    assert (verdict.outcome, verdict.version, verdict.reason) == ("fail", 1, None)
    assert (verdict.score, verdict.threshold) == (verdict.distances[-1], calibration.threshold)
    assert (fast_verdict.outcome, fast_verdict.score) == ("fail", verdict.score)
    assert np.isnan(fast_verdict.distances[:-1]).all()


def test_a_calibration_on_approved_parts_logs_a_warning(line, station, caplog):
    station.calibrate_threshold(parts := line.sample_parts(19), 0.05)
    assert not [r for r in caplog.records if r.name.startswith("refbank.station.calibration")]
    station.calibrate_threshold([*parts, line.export_bank()[:20]], 0.05)
    assert "1 of normal_parts contain bank rows" in caplog.text


def test_bad_input_or_a_missing_calibration_never_passes(line):
    line.create_part_type()
    with line.open_station() as station:
        assert "NotFoundError" in station.inspect_part(line.sample_patches(5)).reason
        line.publish_vectors(part := line.sample_patches(80))
        verdict = station.inspect_part(part)
        assert (verdict.outcome, verdict.score, verdict.threshold) == ("not_inspected", 0, None)
        assert "calibrate_threshold" in verdict.reason
        station.calibrate_threshold([line.sample_patches(80) for _ in range(99)])
        assert station.inspect_part(part).outcome == "pass"
        with_nan = part.copy()
        with_nan[7, 1] = np.nan
        batch = part.reshape(2, 5, 8, -1)
        for patches in (with_nan, batch, part[:0], part[:, :3], part[0], "text", None):
            verdict = station.inspect_part(patches)
            assert verdict.outcome == "not_inspected"
            assert verdict.reason.startswith("InvalidInputError")
    assert station.inspect_part(part).outcome == "not_inspected"


def test_a_truncated_part_can_fail_but_never_passes(line, station):
    station.calibrate_threshold([*line.sample_parts(97), *map(line.sample_patches, (18, 18))])
    part = line.export_bank()[:18]
    assert station.inspect_part(part).outcome == "pass"
    assert station.inspect_part(line.sample_patches(1, offset=2)).outcome == "fail"
    station.close()
    with line.open_station() as reopened:
        for top_count in (None, 1):
            verdict = reopened.inspect_part(part[:17], top_count=top_count)
            assert (verdict.outcome, verdict.score) == ("not_inspected", 0)
            assert "17 rows; expected at least min_patch_count=18" in verdict.reason
    with line.open_station(min_patch_count=5) as reopened:
        assert reopened.inspect_part(part[:5]).outcome == "pass"
        assert reopened.inspect_part(part[:4]).outcome == "not_inspected"


def test_the_calibration_is_durable_unless_its_parts_are_corrupt(line, station):
    calibration = station.calibrate_threshold(line.sample_parts(99))
    station.close()
    part = line.export_bank()[:20]
    with line.open_station() as reopened:
        assert reopened.inspect_part(part).threshold == calibration.threshold
    (path,) = (line.directory / "s1").glob("*.parts")
    for copy_path in path.parent.glob(f"{path.stem}.*"):
        copy_path.write_bytes(copy_path.read_bytes()[:-4] + b"\xff" * 4)
    with line.open_station() as reopened:
        assert reopened.inspect_part(part).outcome == "not_inspected"


def test_each_version_gets_the_exact_threshold_from_few_rescored_patches(
    line, station, monkeypatch
):
    parts = line.sample_parts(399)
    station.calibrate_threshold(parts)
    patch_counts, score_patches = [], PartTypeClient.score_background_patches

    def count_patches(bank, patches, *arguments):
        patch_counts.append(len(patches))
        return score_patches(bank, patches, *arguments)

    monkeypatch.setattr(PartTypeClient, "score_background_patches", count_patches)
    # Rows are added, then evicted: the threshold falls, then rises.
    for count, offset in [(5, 0), (500, 0), (500, 1.5), (500, 3)]:
        version = line.publish_vectors(line.sample_patches(count, offset))
        assert station.inspect_part(parts[0]).version == version
        calibration = wait_until_calibrated(station, version)
        expected = compute_scores(line, parts)[-4]
        assert calibration.uncapped_threshold == pytest.approx(expected, rel=1e-6)
        assert station.inspect_part(parts[0]).threshold == calibration.threshold
        if count == 5:
            assert sum(patch_counts) < 0.1 * 399 * 20


def test_a_blocked_sync_and_recalibration_do_not_block_inspection(line, station, monkeypatch):
    calibration = station.calibrate_threshold(line.sample_parts(99))
    version = line.publish_vectors(rows := line.sample_patches(10))
    part = np.tile(rows, (2, 1))
    station.add_approved_patches(line.sample_patches(10))
    blocked, released = threading.Semaphore(0), threading.Event()
    score_patches = PartTypeClient.score_background_patches

    def block_scoring(*arguments):
        blocked.release()
        assert released.wait(120)
        return score_patches(*arguments)

    monkeypatch.setattr(PartTypeClient, "score_background_patches", block_scoring)
    with ThreadPoolExecutor() as threads:
        sync = threads.submit(station.sync_contributions)
        station.inspect_part(part)
        assert blocked.acquire(timeout=120) and blocked.acquire(timeout=120)
        station.add_approved_patches(line.sample_patches(10))
        verdict = station.inspect_part(part)
        released.set()
        assert len(sync.result()) == 1
    assert (verdict.outcome, verdict.version, verdict.calibration_version) == ("pass", version, 1)
    assert 0 < verdict.threshold <= calibration.threshold


@pytest.mark.parametrize("restarts", [False, True])
def test_no_part_passes_on_the_previous_versions_threshold(line, station, monkeypatch, restarts):
    parts = line.sample_parts(99)
    parts[0][5] = new_mode = line.sample_patches(1, offset=3)
    previous_threshold = station.calibrate_threshold(parts, exclude_outliers=False).threshold
    monkeypatch.setattr(Calibrator, "request_version", lambda *_: None)
    line.publish_vectors(new_mode)
    if restarts:
        station.close()
        station = line.open_station()
    with station:
        verdict = station.inspect_part(new_mode + 0.3)
    assert verdict.score < previous_threshold
    assert (verdict.outcome, verdict.version, verdict.calibration_version) == ("fail", 2, 1)
    assert verdict.threshold == pytest.approx(compute_scores(line, parts)[-1], rel=1e-6)


def test_concurrent_inspections_never_go_back_a_version(line, station):
    station.calibrate_threshold(line.sample_parts(99))
    part, stopping = line.sample_patches(20), threading.Event()
    returned = [station.inspect_part(part)]

    def inspect_repeatedly():
        while not stopping.is_set():
            floor = max(verdict.version for verdict in returned[-50:])
            returned.append(verdict := station.inspect_part(part, timeout_seconds=120))
            assert station.get_state().floor_version >= verdict.version >= floor

    with ThreadPoolExecutor() as threads:
        futures = [threads.submit(inspect_repeatedly) for _ in range(3)]
        try:
            for _ in range(3):
                line.publish_vectors(line.sample_patches(50))
        finally:
            stopping.set()
        for future in futures:
            future.result()
    expected = {version: line.compute_distances(part, version) for version in range(1, 5)}
    for verdict in returned:
        np.testing.assert_allclose(verdict.distances, expected[verdict.version], rtol=1e-6)
