"""Every limit follows from the accepted calibration parts, and one array is one whole part."""

import numpy as np
import pytest

from refbank import errors
from refbank.station.calibration.calibrator import Calibrator
from refbank.station.calibration.part_model import (
    find_unlike_minority,
    fit_part_model,
    summarize_part,
)
from refbank.station.calibration.part_shapes import find_part_patch_count
from refbank.station.state_files import read_state_file, write_state_file

PATCH_COUNT = 400


def sample_parts(line, count):
    return [line.sample_patches(PATCH_COUNT) for _ in range(count)]


def sample_bank_rows(line, count):
    """Return patches with the score 0, which only a check of the whole part can refuse."""
    return np.resize(line.export_bank(), (count, line.DIMENSION))


@pytest.fixture
def station(line):
    line.create_part_type(capacity=5000)
    line.publish_vectors(line.sample_patches(PATCH_COUNT))
    with line.open_station() as station:
        yield station


def iterate_lifecycle(line, station):
    """Yield the calibrated station, then after a restart, and then its replacement PC."""
    yield station
    station.export_calibration(path := line.directory / "saved.zip")
    station.close()
    with line.open_station() as reopened:
        yield reopened
    with line.open_station(directory_name="replacement") as replacement:
        replacement.import_calibration(path)
        yield replacement


def test_blank_calibration_frames_do_not_let_a_wrong_product_pass(line, station):
    blank_frames = [1e-3 * part for part in sample_parts(line, 14)]
    calibration = station.calibrate_threshold(blank_frames + sample_parts(line, 106))
    assert calibration.outlier_indices == list(range(14))
    rows = line.export_bank()
    wrong_product = np.resize(rows[rows[:, 0] > 0.4], rows.shape)
    for current in iterate_lifecycle(line, station):
        assert "mean feature" in current.inspect_part(wrong_product).reason
        assert current.inspect_part(rows).outcome == "pass"
        batch_id = current.add_approved_patches(wrong_product)
        assert batch_id in current.get_state().unconfirmed_batch_ids


@pytest.mark.parametrize(("outlier_count", "live_count"), [(16, 200), (240, 240), (800, 800)])
def test_a_truncated_or_doubled_calibration_part_sets_no_patch_count(
    line, station, outlier_count, live_count
):
    parts = [line.sample_patches(outlier_count), *sample_parts(line, 99)]
    calibration = station.calibrate_threshold(parts)
    for current in iterate_lifecycle(line, station):
        verdict = current.inspect_part(sample_bank_rows(line, live_count))
        assert verdict.outcome == "not_inspected" and f"{live_count} rows" in verdict.reason
    assert calibration.outlier_indices == [0]


@pytest.mark.parametrize(
    "patch_counts",
    [
        range(50, 545, 5),
        [400] * 85 + [100] * 14,
        [400] * 98 + [330],
        [400] * 93 + [50, 52, 55, 800, 810, 850],
    ],
)
def test_varying_patch_counts_are_no_outliers(patch_counts):
    rng = np.random.default_rng(0)
    summaries = [summarize_part(rng.normal(size=(count, 16))) for count in patch_counts]
    model = fit_part_model(summaries, exclude_outliers=True)
    assert (model.min_patch_count, model.max_patch_count) == (min(patch_counts), max(patch_counts))


FRAME_FAULTS = {
    "obstructed": lambda part: np.resize(part[part[:, 0] > 0.4], part.shape),
    "low_contrast": lambda part: part.mean(axis=0) + 0.6 * (part - part.mean(axis=0)),
    "truncated": lambda part: part[: PATCH_COUNT // 2],
}


@pytest.mark.parametrize(
    ("fault", "faulty_count"),
    [
        ("obstructed", 9),
        *(
            pytest.param(
                fault,
                count,
                marks=pytest.mark.xfail(strict=True, reason="so many count as a good variant"),
            )
            for fault, count in [("obstructed", 12), *((name, 20) for name in FRAME_FAULTS)]
        ),
        ("low_contrast", 1),
        ("low_contrast", 9),
        ("truncated", 3),
        ("truncated", 9),
    ],
)
def test_faulty_frames_set_no_limit(line, station, fault, faulty_count):
    parts, add_fault = sample_parts(line, 99), FRAME_FAULTS[fault]
    parts[:faulty_count] = map(add_fault, parts[:faulty_count])
    calibration = station.calibrate_threshold(parts)
    for current in iterate_lifecycle(line, station):
        assert current.inspect_part(add_fault(line.export_bank())).outcome == "not_inspected"
        assert current.inspect_part(line.export_bank()).outcome == "pass"
    with line.open_station("s2") as other:
        good_indices = other.calibrate_threshold(parts[faulty_count:], 0.05).outlier_indices
    expected = [*range(faulty_count), *(faulty_count + index for index in good_indices)]
    assert calibration.outlier_indices == expected and len(good_indices) <= 1
    assert find_unlike_minority([*map(summarize_part, parts)]).sum() == faulty_count


def test_a_slightly_truncated_frame_sets_no_limit(line, station):
    station.calibrate_threshold([line.sample_patches(330), *sample_parts(line, 98)])
    assert station.inspect_part(sample_bank_rows(line, 330)).outcome == "not_inspected"


@pytest.mark.parametrize("variant_counts", [[99], [88, 11], [75, 24], [50, 49], [33] * 3, [15, 4]])
def test_variants_of_over_a_tenth_are_no_minority(variant_counts):
    rng = np.random.default_rng(0)
    summaries = [
        summarize_part(rng.normal(index, 0.7**index, (PATCH_COUNT >> index, 16)))
        for index in np.repeat(range(len(variant_counts)), variant_counts)
    ]
    assert not find_unlike_minority(summaries).any()


def store_calibration_of_release_0_4(line, station, parts):
    station.calibrate_threshold(parts, exclude_outliers=False)
    station.close()
    stored = read_state_file(path := line.directory / "s1" / "calibration", list)
    del stored[0]["has_young_bank"]
    write_state_file(path, [stored[0] | {"exclude_outliers": True}, *stored[1:]])


@pytest.mark.parametrize("is_upgrade", [True, False])
def test_rare_variants_with_other_patch_counts_pass(line, station, is_upgrade):
    parts = [line.sample_patches(count) for count in [200] * 8 + [800] * 8 + [400] * 100]
    if is_upgrade:
        store_calibration_of_release_0_4(line, station, parts)
    else:
        assert station.calibrate_threshold(parts).outlier_indices == list(range(16))
        station.calibrate_threshold(parts, exclude_outliers=False)
        station.close()
    with line.open_station() as reopened:
        for current in iterate_lifecycle(line, reopened):
            for count, expected in [(150, "not_inspected"), (200, "pass"), (800, "pass")]:
                assert current.inspect_part(sample_bank_rows(line, count)).outcome == expected


@pytest.mark.parametrize(("patch_count", "is_variant"), [(800, False), (1200, False), (700, True)])
def test_recurring_arrays_of_several_parts_set_no_limit(line, station, patch_count, is_variant):
    parts = [*(line.sample_patches(patch_count) for _ in range(3)), *sample_parts(line, 96)]
    outlier_indices = station.calibrate_threshold(parts, 0.05).outlier_indices
    outcome = station.inspect_part(sample_bank_rows(line, patch_count)).outcome
    assert outcome == ("pass" if is_variant else "not_inspected")
    assert outlier_indices == ([] if is_variant else [0, 1, 2])


def test_an_upgrade_lists_the_truncated_part_that_sets_no_limit(line, station):
    parts = [line.sample_patches(200), *sample_parts(line, 99)]
    store_calibration_of_release_0_4(line, station, parts)
    with line.open_station() as reopened:
        assert reopened.inspect_part(sample_bank_rows(line, 200)).outcome == "not_inspected"
        line.wait_until(lambda: reopened.get_state().calibration.has_young_bank is False)
        assert reopened.get_state().calibration.outlier_indices == [0]


def test_a_variant_that_a_recalibration_set_aside_returns_with_its_rows(line, station):
    line.publish_vectors(line.sample_patches(1000))
    variants = [line.sample_patches(350) for _ in range(4)]
    for variant in variants:
        variant[0] = [0.5, 0.5, 0.3, 0, 0, 0, 0, 0]
    live_variant = np.concatenate([variants[0][:1], sample_bank_rows(line, 349)])
    receipt = line.client.submit_contribution(
        line.part_type, variants[0][:1], station_id="x", sequence=1, skip_review=True
    )
    line.client.wait_until_published(receipt)
    expected = station.calibrate_threshold(variants + sample_parts(line, 115), 0.05)
    version = line.retract_contribution(receipt)
    line.wait_until(lambda: station.inspect_part(live_variant).calibration_version == version)
    assert station.get_state().calibration.outlier_indices[:4] == [0, 1, 2, 3]
    station.close()
    version = line.publish_vectors(variants[0][:1])
    with line.open_station() as reopened:
        line.wait_until(lambda: reopened.inspect_part(live_variant).calibration_version == version)
        assert reopened.inspect_part(live_variant).outcome == "pass"
        calibration = reopened.get_state().calibration
    assert calibration.outlier_indices == expected.outlier_indices
    assert calibration.threshold == expected.threshold and not calibration.needs_recalibration


def test_a_late_outlier_stays_aside_while_the_threshold_is_capped(line):
    def wait_for_calibration(version):
        line.wait_until(lambda: station.inspect_part(parts[1]).calibration_version == version)
        return station.get_state().calibration

    line.create_part_type(capacity=5000)
    offset = np.float32([0, 0, 0.3, 0, 0, 0, 0, 0])
    line.publish_vectors(line.sample_patches(PATCH_COUNT) + offset)  # from another camera
    parts, rows = sample_parts(line, 99), line.sample_patches(1000)
    parts[0][0] = line.export_bank()[0] + offset
    with line.open_station() as station:
        assert 0 not in station.calibrate_threshold(parts, allow_young_bank=True).outlier_indices
        receipt = line.client.submit_contribution(
            line.part_type, rows, station_id="x", sequence=1, skip_review=True
        )
        expected = wait_for_calibration(line.client.wait_until_published(receipt))
        assert expected.late_outlier_indices == [0]
        assert wait_for_calibration(line.retract_contribution(receipt)).needs_recalibration
        recovered = wait_for_calibration(line.publish_vectors(rows))
    assert recovered.threshold == expected.threshold and not recovered.needs_recalibration


@pytest.mark.parametrize("min_patch_count", [None, 20, 380])
def test_several_parts_in_one_array_never_pass(line, station, min_patch_count):
    station.calibrate_threshold(np.stack(sample_parts(line, 19)), 0.05)
    station.close()
    with line.open_station(min_patch_count=min_patch_count) as reopened:
        for shape in [(800, 8), (2, 400, 8), (40, 20, 8), (16, 390, 8)]:
            batch = sample_bank_rows(line, np.prod(shape[:-1])).reshape(shape)
            verdict = reopened.inspect_part(batch)
            assert verdict.outcome == "not_inspected" and "not a batch" in verdict.reason
        for part in (line.export_bank().reshape(20, 20, 8), sample_bank_rows(line, 500)):
            assert reopened.inspect_part(part).outcome == "pass"


def test_a_calibration_on_the_rows_of_one_grid_passes_no_truncated_part(line, station):
    station.calibrate_threshold(line.sample_patches(PATCH_COUNT).reshape(20, 20, 8), 0.05)
    verdict = station.inspect_part(sample_bank_rows(line, 100))
    assert verdict.outcome == "not_inspected" and "normal_parts" in verdict.reason


def test_batches_are_no_calibration_parts_with_a_lower_min_patch_count(line, station):
    with (
        line.open_station("s2", min_patch_count=380) as other,
        pytest.raises(errors.InvalidInputError, match="3 parts of 400 patches"),
    ):
        other.calibrate_threshold([np.stack(sample_parts(line, 3)) for _ in range(9)], 0.1)


def test_an_approved_grid_is_one_part_although_min_patch_count_admits_its_rows():
    assert find_part_patch_count((28, 28, 8), 100, 784) == 784


def test_a_stained_part_is_set_aside_once_the_bank_has_grown(line, station, monkeypatch):
    parts, defect = sample_parts(line, 99), line.export_bank()
    parts[7][0] = defect[0]
    parts[7][0, 2], defect[0, 2] = 0.075, 0.06
    assert station.calibrate_threshold(parts).outlier_indices == []
    assert station.inspect_part(defect).outcome == "pass"
    with monkeypatch.context() as patch:
        patch.setattr(Calibrator, "request_version", lambda *_: None)
        version = line.publish_vectors(line.sample_patches(4000))
        early_verdict = station.inspect_part(defect)
    assert (early_verdict.outcome, early_verdict.calibration_version) == ("fail", 1)
    line.wait_until(lambda: station.inspect_part(defect).calibration_version == version)
    for current in iterate_lifecycle(line, station):
        assert current.get_state().calibration.outlier_indices == [7]
        verdict = current.inspect_part(defect)
        assert verdict.outcome == "fail" and verdict.threshold >= early_verdict.threshold


@pytest.mark.parametrize("removal", ["retraction", "displacement"])
def test_an_import_keeps_the_cap_that_was_reached_after_the_export(line_on_each_path, removal):
    line, path = line_on_each_path, line_on_each_path.directory / "saved.zip"
    line.create_part_type(capacity=500)
    line.publish_vectors(line.sample_patches(100))

    def wait_for_calibration(station, version):
        part = line.sample_patches(PATCH_COUNT)
        line.wait_until(lambda: station.inspect_part(part).calibration_version == version)

    with line.open_station() as station:
        station.wait_until_ready()
        station.calibrate_threshold(sample_parts(line, 19), 0.05)
        station.export_calibration(path)
        receipt = line.client.submit_contribution(
            line.part_type, line.sample_patches(400), station_id="x", sequence=1, skip_review=True
        )
        wait_for_calibration(station, line.client.wait_until_published(receipt))
        if removal == "retraction":
            line.retract_contribution(receipt)
        else:
            line.publish_vectors(5 * line.sample_patches(2000, offset=1))
        for _ in range(3):  # The nodes keep the indexes of three versions.
            version = line.publish_vectors(line.sample_patches(1))
        wait_for_calibration(station, version)
        expected = station.get_state().calibration
    with line.open_station(directory_name="replacement") as station:
        station.wait_until_ready()
        assert station.import_calibration(path) == expected
    assert expected.needs_recalibration


def test_an_import_finds_the_cap_before_a_small_and_early_retraction(line, station):
    def retract_vectors(vectors, sequence):
        receipt = line.client.submit_contribution(
            line.part_type, vectors, station_id="x", sequence=sequence, skip_review=True
        )
        line.client.wait_until_published(receipt)
        line.retract_contribution(receipt)

    exported = station.calibrate_threshold(sample_parts(line, 19), 0.05)
    station.export_calibration(path := line.directory / "saved.zip")
    station.close()
    retract_vectors(line.sample_patches(1000), 1)
    for sequence in range(2, 6):
        retract_vectors(line.sample_patches(1100, offset=5), sequence)
    with line.open_station(directory_name="replacement") as replacement:
        imported = replacement.import_calibration(path)
    assert imported.needs_recalibration and imported.threshold < exported.threshold
