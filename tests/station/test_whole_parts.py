"""Outlying calibration parts, the whole-part check, shifts and unconfirmed batches."""

import threading

import numpy as np
import pytest

from refbank import errors
from refbank.protocol.outlier_rule import find_high_scores
from refbank.station.calibration.calibrator import Calibrator
from refbank.station.calibration.held_out_parts import HeldOutParts
from refbank.station.calibration.part_model import fit_part_model, summarize_part
from refbank.station.calibration.part_shapes import find_part_patch_count
from refbank.station.state_files import read_state_file, write_state_file

PATCH_COUNT = 400


def sample_parts(line, count):
    return [line.sample_patches(PATCH_COUNT) for _ in range(count)]


def create_blank_part(line):
    """Every patch is near one bank row, as those of a covered lens are near a dark corner."""
    rows = line.export_bank()
    center = rows[np.linalg.norm(rows[:, :2] - 0.5, axis=1).argmin()]
    return center + 1e-3 * line.sample_patches(PATCH_COUNT)


def create_shifted_part(line, offset=0.083):
    """Its mean is off by less than the limit for a single part."""
    part = line.sample_patches(PATCH_COUNT)
    part[:, :2] += 0.5 - part[:, :2].mean(axis=0) + [offset, 0]
    return part


def create_stained_part(line, distance=1.0):
    part = line.sample_patches(PATCH_COUNT)
    part[0, 2] = distance
    return part


def remove_outlier_fields(line):
    """Leave the calibration as release 0.3.0 stores it."""
    stored = read_state_file(path := line.directory / "s1" / "calibration", list)
    for name in ("outlier_indices", "expected_reject_rate", "exclude_outliers"):
        del stored[0][name]
    write_state_file(path, stored)


@pytest.fixture
def station(line):
    line.create_part_type(capacity=2000)
    line.publish_vectors(line.sample_patches(150))
    with line.open_station() as station:
        station.calibrate_threshold(sample_parts(line, 99))
        yield station


def test_outliers_stay_aside_across_versions_and_restarts(line, station, caplog):
    parts, defect = sample_parts(line, 99), create_stained_part(line, 0.5)
    parts[7], parts[40] = create_stained_part(line), create_blank_part(line)
    calibration = station.calibrate_threshold(parts)
    assert calibration.outlier_indices == [7, 40]
    assert (calibration.part_count, calibration.expected_reject_rate) == (99, 0.03)
    assert station.inspect_part(defect).outcome == "fail"
    station.close()
    with line.open_station(max_threshold_increase=1) as reopened:
        version = line.publish_vectors(line.sample_patches(50))
        verdict = reopened.inspect_part(defect)
        line.wait_until(lambda: reopened.get_state().calibration.version == version)
        calibration = reopened.get_state().calibration
        expected = line.compute_distances(np.concatenate(np.delete(parts, 7, axis=0))).max()
        assert verdict.threshold <= calibration.uncapped_threshold == pytest.approx(expected)
        assert calibration.outlier_indices == [7, 40]

        caplog.clear()
        calibration = reopened.calibrate_threshold(parts, exclude_outliers=False)
        assert f"to {calibration.threshold:.4g}, and defects that score in between" in caplog.text
        assert (calibration.outlier_indices, calibration.expected_reject_rate) == ([], 0.01)
        assert [reopened.inspect_part(p).outcome for p in (defect, parts[40])] == ["pass"] * 2


@pytest.mark.parametrize("outlier_count", [0, 1, 6, 20])
def test_up_to_a_fifth_of_the_scores_can_be_outliers(outlier_count):
    scores = np.random.default_rng(0).uniform(1, 1.5, 99)
    scores[:outlier_count] += 3
    assert np.flatnonzero(find_high_scores(scores)).tolist() == list(range(outlier_count))


def test_no_part_passes_on_an_earlier_releases_outliers(line, station, monkeypatch):
    parts = [create_stained_part(line), *sample_parts(line, 98)]
    station.calibrate_threshold(parts, exclude_outliers=False)
    station.close()
    remove_outlier_fields(line)
    released, find_outliers = threading.Event(), HeldOutParts._find_outliers
    monkeypatch.setattr(
        HeldOutParts, "_find_outliers", lambda self: released.wait(120) and find_outliers(self)
    )
    monkeypatch.setattr(Calibrator, "request_version", lambda *_: None)
    defect = create_stained_part(line, 0.5)
    with line.open_station() as reopened:
        verdict = reopened.inspect_part(defect, timeout_seconds=1)
        released.set()
        assert verdict.outcome == "not_inspected"
        assert reopened.inspect_part(defect, timeout_seconds=120).outcome == "fail"
        assert reopened.get_state().calibration.outlier_indices == [0]
        assert reopened.inspect_part(create_blank_part(line)).outcome == "not_inspected"


@pytest.mark.parametrize(
    "options", [{}, {"top_count": 1}, {"above_threshold_only": True}, {"exact_above_share": 0.7}]
)
def test_a_part_unlike_the_calibration_parts_can_fail_but_never_passes(line, station, options):
    one_sided = line.sample_patches(PATCH_COUNT)
    one_sided[:, 0] **= 2
    for part, cause in [(create_blank_part(line), "vary by"), (one_sided, "mean feature")]:
        verdict = station.inspect_part(part, **options)
        assert (verdict.outcome, len(verdict.distances)) == ("not_inspected", PATCH_COUNT)
        assert "unlike the calibration parts" in verdict.reason and cause in verdict.reason
        part[0, 2] = 1
        assert station.inspect_part(part, **options).outcome == "fail"
    state = station.get_state()
    assert (state.recent_part_count, state.reject_rate, state.uninspected_share) == (4, 1, 0.5)


@pytest.mark.parametrize("origin", [0, 1e4])
@pytest.mark.parametrize(("part_count", "patch_count"), [(9, 4), (19, 50), (99, 400)])
def test_healthy_parts_are_like_the_calibration_parts(part_count, patch_count, origin):
    parts = np.random.default_rng(0).normal(origin, 1, (part_count + 500, patch_count, 16))
    summaries = [summarize_part(part.astype(np.float32)) for part in parts]
    assert summaries[0].spread == pytest.approx(np.sqrt(parts[0].var(axis=0).mean()), rel=1e-3)
    model = fit_part_model(summaries[:part_count], exclude_outliers=True)
    assert not any(map(model.find_difference, summaries))


@pytest.mark.parametrize("patch_count", [1, 50])
def test_identical_calibration_parts_give_a_usable_model(patch_count):
    part = np.random.default_rng(0).normal(0, 1, (patch_count, 16))
    model = fit_part_model([summarize_part(part)] * 9, exclude_outliers=True)
    assert model.find_difference(summarize_part(part + 0.01)) is None


@pytest.mark.parametrize(
    ("shape", "counts", "expected"),
    [
        ((784, 8), (784, 784), 784),
        ((28, 28, 8), (784, 784), 784),
        ((3, 784, 8), (784, 784), 784),
        ((3, 28, 28, 8), (784, 784), 784),
        ((3 * 784, 8), (784, 784), 784),
        ((1000, 8), (784, 784), None),
        ((690, 8), (700, 800), 690),
        ((1400, 8), (700, 800), None),
    ],
)
def test_whole_parts_are_found_by_their_patch_count(shape, counts, expected):
    assert find_part_patch_count(shape, *counts) == expected


def test_an_unlike_batch_stays_at_the_station_until_it_is_confirmed(line, station):
    blank, normal = create_blank_part(line), line.sample_patches(PATCH_COUNT)
    batch_ids = [station.add_approved_patches(batch) for batch in (blank, [normal + 0, blank])]
    station.add_approved_patches(line.sample_patches(PATCH_COUNT))
    station.close()
    with line.open_station() as reopened:
        line.settle_stations(reopened)
        state = reopened.get_state()
        assert state.unconfirmed_batch_ids == batch_ids
        assert state.unconfirmed_reasons[batch_ids[1]].startswith("part 1 is unlike")
        assert line.get_head().row_count == 150 + PATCH_COUNT
        line.wait_until(lambda: line.list_problem_kinds() == ["station_unconfirmed_batches"])
        for batch_id in (*batch_ids, batch_ids[0]):
            reopened.confirm_batch(batch_id)
        with pytest.raises(errors.NotFoundError, match="batch_id=99"):
            reopened.confirm_batch(99)
        line.settle_stations(reopened)
        assert line.compute_distances(np.concatenate([blank, normal])).max() == 0
        line.wait_until(lambda: line.list_problem_kinds() == [])


def test_a_shift_is_reported_survives_a_restart_and_keeps_approvals(line, station):
    verdicts = [station.inspect_part(create_shifted_part(line)) for _ in range(50)]
    assert not any(verdict.reason for verdict in verdicts)
    line.wait_until(lambda: line.list_problem_kinds() == ["station_shift"])
    station.close()
    with line.open_station() as reopened:
        reopened.inspect_part(line.sample_patches(PATCH_COUNT))
        batch_id = reopened.add_approved_patches(line.sample_patches(PATCH_COUNT))
        assert line.sync_station(reopened) == []
        for part in sample_parts(line, 50):
            reopened.inspect_part(part)
        reopened.add_approved_patches(line.sample_patches(PATCH_COUNT))
        state = reopened.get_state()
        assert (state.has_shift, state.unconfirmed_batch_ids) == (False, [batch_id])


def test_a_new_calibration_ends_a_shift(line, station):
    for _ in range(50):
        station.inspect_part(create_shifted_part(line))
    assert station.get_state().has_shift
    station.calibrate_threshold([create_shifted_part(line) for _ in range(19)], 0.05)
    assert not station.get_state().has_shift


def test_a_run_of_shifted_approvals_stays_although_none_was_inspected(line, station):
    station.add_approved_patches(create_shifted_part(line, 0))
    batch_ids = [station.add_approved_patches(create_shifted_part(line)) for _ in range(5)]
    assert station.get_state().unconfirmed_batch_ids == []
    batch_ids += [station.add_approved_patches(create_shifted_part(line)) for _ in range(45)]
    station.add_approved_patches(create_shifted_part(line, 0))
    assert station.get_state().unconfirmed_batch_ids == batch_ids


def test_a_withdrawn_batch_needs_no_confirmation_and_cannot_get_one(line, station):
    batch_id = station.add_approved_patches(create_blank_part(line))
    assert station.withdraw_batch(batch_id) == []
    assert station.get_state().unconfirmed_batch_ids == []
    with pytest.raises(errors.InvalidInputError, match=f"batch_id={batch_id}"):
        station.confirm_batch(batch_id)
    assert line.sync_station(station) == []


def test_a_blank_batch_stays_without_a_calibration_or_whole_parts(line, station):
    station.add_approved_patches(line.sample_patches(500))
    batch_id = station.add_approved_patches(np.resize(create_blank_part(line), (500, 8)))
    assert station.get_state().unconfirmed_batch_ids == [batch_id]
    with line.open_station("s2") as uncalibrated:
        for part in [*sample_parts(line, 9), line.sample_patches(PATCH_COUNT, offset=5)]:
            uncalibrated.add_approved_patches(part)
        batch_ids = [uncalibrated.add_approved_patches(create_blank_part(line)) for _ in range(12)]
        assert uncalibrated.get_state().unconfirmed_batch_ids == batch_ids


@pytest.mark.xfail(strict=True, reason="without a calibration, a fault looks like a new variant")
def test_an_uncalibrated_station_keeps_a_dark_frame_whose_features_still_vary(line, station):
    with line.open_station("s2") as uncalibrated:
        for part in sample_parts(line, 20):
            uncalibrated.add_approved_patches(part)
        batch_id = uncalibrated.add_approved_patches(0.65 * line.sample_patches(PATCH_COUNT))
        assert uncalibrated.get_state().unconfirmed_batch_ids == [batch_id]


@pytest.mark.xfail(strict=True, reason="the stain scores within the range of good parts")
def test_a_faintly_stained_calibration_part_is_set_aside(line, station):
    parts, stained = sample_parts(line, 99), np.resize(line.export_bank(), (PATCH_COUNT, 8))
    stained[0, 2] += 1.02 * station.calibrate_threshold(parts).threshold
    assert station.calibrate_threshold([stained, *parts]).outlier_indices == [0]


@pytest.mark.xfail(strict=True, reason="its features are within the range of good parts")
def test_a_slightly_blurred_frame_does_not_pass(line, station):
    part = np.resize(line.export_bank(), (PATCH_COUNT, 8))
    blurred = 0.97 * part + 0.03 * np.roll(part, 1, axis=0)
    assert station.inspect_part(blurred).outcome != "pass"
