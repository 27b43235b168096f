"""A calibration on a bank that lacks many kinds of normal patch is refused, or reported."""

import numpy as np
import pytest

from refbank import errors
from refbank.errors import InvalidInputError
from refbank.simulation.mixture import DIMENSION, Mixture
from refbank.station.state_files import read_state_file, write_state_file

KINDS = np.random.default_rng(0).normal(0, 1, (300, 32))


class Product:
    """Each part has 98 patches of 10 common kinds, and 2 patches of the 290 rare kinds."""

    def __init__(self, line, approved_count, capacity=100_000):
        self._line, self._rng = line, np.random.default_rng(1)
        line.client.create_part_type(line.part_type, dimension=32, capacity=capacity)
        line.publish_vectors(np.concatenate(self.sample_parts(approved_count)))

    def sample_patches(self, kinds):
        return (KINDS[kinds] + self._rng.normal(0, 0.1, (len(kinds), 32))).astype(np.float32)

    def sample_parts(self, count):
        rare_kinds = self._rng.integers(10, len(KINDS), (count, 2))
        return [self.sample_patches([*np.arange(98) % 10, *kinds]) for kinds in rare_kinds]

    def sample_defects(self, count):
        parts = self.sample_parts(count)
        for part in parts:
            part[0, 0] += 3
        return parts

    def approve_all_kinds(self):
        return self._line.publish_vectors(self.sample_patches(np.arange(1500) % len(KINDS)))


@pytest.mark.parametrize("approved_count", [1, 100, 350])
@pytest.mark.parametrize("exclude_outliers", [True, False])
def test_a_new_calibration_is_refused_until_the_bank_has_grown(
    line, approved_count, exclude_outliers
):
    product = Product(line, approved_count)
    parts = product.sample_parts(99)
    with line.open_station() as station:
        with pytest.raises(errors.InvalidInputError, match=r"Approve more.*allow_young_bank=True"):
            station.calibrate_threshold(parts, exclude_outliers=exclude_outliers)
        assert station.get_state().calibration is None
        product.approve_all_kinds()
        station.calibrate_threshold(parts, exclude_outliers=exclude_outliers)
        assert station.inspect_part(*product.sample_defects(1)).outcome == "fail"


def test_stained_parts_are_not_taken_for_a_young_bank(line):
    product = Product(line, 10)
    product.approve_all_kinds()
    with line.open_station() as station:
        parts = product.sample_defects(20) + product.sample_parts(80)
        assert station.calibrate_threshold(parts).outlier_indices[:20] == list(range(20))


def test_a_full_bank_with_one_row_of_each_kind_is_not_young(line):
    product = Product(line, 10, capacity=len(KINDS) + 50)
    product.approve_all_kinds()
    with line.open_station() as station:
        station.calibrate_threshold(product.sample_parts(99))
        assert station.inspect_part(*product.sample_defects(1)).outcome == "fail"


@pytest.mark.parametrize("row_count", [1, 2])
def test_a_bank_without_a_third_row_calibrates(line_on_each_path, row_count):
    line = line_on_each_path
    line.create_part_type()
    line.publish_vectors(line.sample_patches(row_count))
    with line.open_station() as station:
        station.wait_until_ready()
        assert station.calibrate_threshold(line.sample_parts(19), 0.05).threshold < 2


@pytest.mark.parametrize("origin", ["upgrade", "import"])
def test_a_stored_calibration_keeps_working_is_reported_and_recovers(line_on_each_path, origin):
    line = line_on_each_path
    product, export_path = Product(line, 350), line.directory / "saved.zip"
    with line.open_station() as station:
        station.wait_until_ready()
        calibration = station.calibrate_threshold(product.sample_parts(99), allow_young_bank=True)
        station.export_calibration(export_path)
    assert calibration.has_young_bank and calibration.expected_reject_rate > 0.1
    stored = read_state_file(path := line.directory / "s1" / "calibration", list)
    del stored[0]["has_young_bank"]  # as release 0.4.0 stores it
    write_state_file(path, stored)
    with line.open_station(directory_name={"upgrade": "s1", "import": "new"}[origin]) as station:
        station.wait_until_ready()
        if origin == "import":
            station.import_calibration(export_path)
        approved_part = line.export_bank()[:100]
        assert station.inspect_part(approved_part).outcome == "pass"
        line.wait_until(lambda: station.get_state().calibration.has_young_bank)
        line.wait_until(lambda: line.list_problem_kinds() == ["station_young_bank"])
        version = product.approve_all_kinds()
        line.wait_until(lambda: station.inspect_part(approved_part).calibration_version == version)
        calibration = station.get_state().calibration
        assert calibration.has_young_bank is False and calibration.expected_reject_rate <= 0.02
        line.wait_until(lambda: "station_young_bank" not in line.list_problem_kinds())


@pytest.mark.parametrize(
    ("profile", "young_counts", "mature_count"),
    [("clustered", [60, 125], 250), ("isotropic", [1], 15)],
)
def test_the_public_workloads_calibrate_once_defects_are_detected(
    line, profile, young_counts, mature_count
):
    mixture, approved_count = Mixture(profile, 0, 74), 0
    parts = [mixture.sample_image(0, 1000 + index) for index in range(99)]
    line.client.create_part_type(line.part_type, dimension=DIMENSION, capacity=1_000_000)
    with line.open_station() as station:
        for count in [*young_counts, mature_count]:
            indices, approved_count = range(approved_count, count), count
            line.publish_vectors(np.concatenate([mixture.sample_image(0, i) for i in indices]))
            if count in young_counts:
                with pytest.raises(errors.InvalidInputError, match="too young"):
                    station.calibrate_threshold(parts, timeout_seconds=180)
        station.calibrate_threshold(parts, timeout_seconds=180)
        defects = (mixture.sample_image(0, 2000 + index, 5) for index in range(50))
        outcomes = [station.inspect_part(part, timeout_seconds=180).outcome for part in defects]
    line.client.delete_part_type(line.part_type)
    assert outcomes.count("fail") >= 20


@pytest.mark.parametrize(
    ("profile", "patch_count", "part_count"),
    [
        ("overlapping", 800, 99),
        ("overlapping", 1600, 99),
        ("diffuse", 2, 19),
        ("clustered", 1, 19),
        ("clustered", 100_000, 19),
    ],
)
def test_a_young_bank_without_a_gap_is_refused(line, profile, patch_count, part_count):
    check_refusal(line, Mixture(profile, 0, 71), patch_count, 1_000_000, part_count)


@pytest.mark.parametrize(("seed", "part_count"), [(1, 99), (71, 99), (71, 19), (71, 9)])
def test_a_young_bank_that_a_small_capacity_has_filled_is_refused(line, seed, part_count):
    check_refusal(line, Mixture("clustered", 0, seed), 48_000, 2000, part_count)


@pytest.mark.xfail(strict=True, reason="so few parts cover each other little better than the bank")
def test_nine_calibration_parts_show_a_bank_of_one_overlapping_part(line):
    check_refusal(line, Mixture("overlapping", 0, 71), 800, 1_000_000, 9)


def check_refusal(line, mixture, patch_count, capacity, part_count):
    line.client.create_part_type(line.part_type, dimension=DIMENSION, capacity=capacity)
    line.publish_vectors(mixture.sample_patches(patch_count, 0, 0))
    parts = [mixture.sample_image(0, 1000 + index) for index in range(part_count)]
    with line.open_station() as station, pytest.raises(errors.InvalidInputError, match="too young"):
        station.calibrate_threshold(parts, 1 / (part_count + 1), timeout_seconds=180)
    line.client.delete_part_type(line.part_type)


def sample_features(extractor_seed, part_count, gain=1.0):
    """Like real features, they vary in a few directions, and each extractor has its own."""
    directions = np.random.default_rng(extractor_seed).normal(size=(9, 64))
    values = np.random.default_rng(part_count).normal(size=(part_count, 100, 8))
    return gain * (values @ directions[1:] + 1.5 * directions[0])


NEAR_EXTRACTOR = pytest.mark.xfail(strict=True, reason="the bank covers these features too")


@pytest.mark.parametrize(("seed", "gain"), [(1, 1.0), pytest.param(0, 0.8, marks=NEAR_EXTRACTOR)])
def test_a_bank_of_another_extractor_is_refused(line, seed, gain):
    line.client.create_part_type(line.part_type, dimension=64, capacity=1000)
    line.publish_vectors(np.concatenate(sample_features(0, 20)))
    with line.open_station() as station:
        station.calibrate_threshold(sample_features(0, 19), 0.05)
        with pytest.raises(errors.InvalidInputError, match="this extractor's features"):
            station.calibrate_threshold(sample_features(seed, 19, gain), 0.05)


@pytest.mark.parametrize("covered_count", [0, 30])
def test_a_bank_that_lacks_most_patches_of_every_part_is_refused(line, covered_count):
    product = Product(line, 30)
    parts = [product.sample_patches(np.arange(100) % 10) for _ in range(99)]
    for part in parts:
        part[covered_count:] *= -1
    with line.open_station() as station, pytest.raises(errors.InvalidInputError, match="too young"):
        station.calibrate_threshold(parts)


@pytest.mark.parametrize(
    ("part_count", "variant_count", "missing_count"), [(19, 5, 4), (99, 70, 100), (19, 19, 100)]
)
def test_a_bank_that_lacks_a_variant_is_refused(line, part_count, variant_count, missing_count):
    product = Product(line, 30)
    parts = [product.sample_patches(np.arange(100) % 10) for _ in range(part_count)]
    for part in parts[:variant_count]:  # Each position has its own kind, as with a fixed camera.
        part[:missing_count] = -product.sample_patches(np.arange(missing_count))
    with line.open_station() as station, pytest.raises(errors.InvalidInputError, match="too young"):
        station.calibrate_threshold(parts, 0.05)


def test_a_bank_that_lacks_most_patches_is_refused_in_two_dimensions(line):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(500))
    parts = [np.concatenate([line.sample_patches(30, i) for i in (0, 5, 10)]) for _ in range(19)]
    with line.open_station() as station, pytest.raises(errors.InvalidInputError, match="too young"):
        station.calibrate_threshold(parts, 0.05)


NEAR_BANK = pytest.mark.xfail(strict=True, reason="the distances resemble those of a drifted line")


@pytest.mark.parametrize("offset", [5, pytest.param(2, marks=NEAR_BANK)])
def test_a_bank_that_lacks_every_patch_is_refused_in_two_dimensions(line, offset):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(500, offset))
    with line.open_station() as station, pytest.raises(errors.InvalidInputError, match="too young"):
        station.calibrate_threshold(line.sample_parts(99))


@pytest.mark.parametrize("noise", [0, 0.003])
@pytest.mark.parametrize(("distinct_count", "background_count"), [(5, 0), (99, 80)])
def test_repeated_parts_and_uniform_backgrounds_calibrate(
    line, noise, distinct_count, background_count
):
    rng = np.random.default_rng(0)
    parts = rng.standard_t(4, (20 + distinct_count, 100, 16))
    parts[:, :background_count] = 0
    parts = parts[[*range(20), *(20 + np.arange(99) % distinct_count)]]
    parts += rng.normal(0, noise, parts.shape)
    line.client.create_part_type(line.part_type, dimension=16, capacity=100_000)
    line.publish_vectors(np.concatenate(parts[:20]))
    with line.open_station() as station:
        station.calibrate_threshold(parts[20:])
        parts[0, 0] += 20
        assert station.inspect_part(parts[0]).outcome == "fail"


@pytest.mark.parametrize("noise", [0, 0.001])
@pytest.mark.parametrize("blank_count", [50, 70, 99])
def test_blank_frames_that_would_set_the_threshold_are_refused(line, blank_count, noise):
    product = Product(line, 10)
    product.approve_all_kinds()
    blank_parts = np.random.default_rng(0).normal(0, noise, (blank_count, 100, 32))
    parts = [*product.sample_parts(99 - blank_count), *blank_parts]
    with line.open_station() as station, pytest.raises(errors.InvalidInputError, match="too young"):
        station.calibrate_threshold(parts)


@pytest.mark.parametrize(("blank_count", "is_approved"), [(30, False), (49, False), (70, True)])
def test_blank_frames_that_are_outliers_or_approved_calibrate(line, blank_count, is_approved):
    product = Product(line, 10)
    product.approve_all_kinds()
    if is_approved:
        line.publish_vectors(np.full((1, 32), 0.001))
    parts = [*product.sample_parts(99 - blank_count), *np.zeros((blank_count, 100, 32))]
    with line.open_station() as station:
        station.calibrate_threshold(parts)
        assert station.inspect_part(*product.sample_defects(1)).outcome == "fail"


def test_uniform_parts_that_differ_from_each_other_calibrate(line):
    rng = np.random.default_rng(0)
    parts = rng.normal(0, 1, (599, 1, 16)) + rng.normal(0, 0.01, (599, 20, 16))
    line.client.create_part_type(line.part_type, dimension=16, capacity=100_000)
    line.publish_vectors(np.concatenate(parts[99:]))
    with line.open_station() as station:
        assert station.calibrate_threshold(parts[:99]).has_young_bank is False


def test_parts_of_tiny_spread_calibrate_once_the_bank_resolves_them(line):
    product, rng = Product(line, 30), np.random.default_rng(0)
    parts = product.sample_patches([0]) + rng.normal(0, 0.001, (103, 100, 32))
    (defect := parts[102])[0, 0] += 0.05
    with line.open_station() as station:
        with pytest.raises(errors.InvalidInputError, match="too young"):
            station.calibrate_threshold(parts[:99])
        assert station.calibrate_threshold(parts[:99], allow_young_bank=True).threshold > 0.3
        line.publish_vectors(np.concatenate(parts[99:102]))
        station.calibrate_threshold(parts[:99])
        assert station.inspect_part(defect).outcome == "fail"


def test_copies_of_one_part_that_the_bank_lacks_are_refused(line):
    parts = [-Product(line, 30).sample_patches(np.arange(100) % 10)] * 99
    with line.open_station() as station, pytest.raises(errors.InvalidInputError, match="too young"):
        station.calibrate_threshold(parts)


@pytest.mark.parametrize("noise", [0, 0.001, 0.04])
@pytest.mark.parametrize(("image_count", "other_count"), [(1, 0), (2, 0), (1, 3)])
def test_the_images_of_a_frozen_camera_are_refused(line, noise, image_count, other_count):
    """Distinct parts have the noise 0.1. The others are blank, so they are set aside."""
    product, rng = Product(line, 10), np.random.default_rng(0)
    product.approve_all_kinds()
    parts = np.array(product.sample_parts(image_count))[np.arange(99) % image_count]
    parts = parts + rng.normal(0, noise, parts.shape)
    parts[:other_count] = rng.normal(0, 0.001, (other_count, 100, 32))
    with line.open_station() as station:
        with pytest.raises(errors.InvalidInputError, match=r"copies of one or two images.*frozen"):
            station.calibrate_threshold(parts)
        assert station.get_state().calibration is None
        assert station.calibrate_threshold(parts, allow_young_bank=True).has_young_bank


@pytest.mark.parametrize(("noise", "camera_offset"), [(0.1, 0), (0.1, 0.1), (0.001, 0)])
def test_a_repeatable_line_calibrates(line, noise, camera_offset):
    """Each position has its own kind of patch, and the bank may be another camera's."""
    rng = np.random.default_rng(0)
    parts = KINDS[:100] + rng.normal(0, noise, (119, 100, 32))
    line.client.create_part_type(line.part_type, dimension=32, capacity=100_000)
    line.publish_vectors(np.concatenate(parts[99:]))
    with line.open_station() as station:
        assert station.calibrate_threshold(parts[:99] + camera_offset).has_young_bank is False


def test_shuffled_patches_refuse_no_calibration_of_many_parts_on_a_growing_bank(line, monkeypatch):
    monkeypatch.setattr(
        "refbank.station.calibration.held_out_parts.is_threshold_insensitive", lambda *_: True
    )
    line.create_part_type(capacity=10_000)
    line.publish_vectors(line.sample_patches(3000))
    with line.open_station() as station:
        with pytest.raises(InvalidInputError, match="too young"):
            station.calibrate_threshold(line.sample_parts(19), 0.05)
        assert station.calibrate_threshold(line.sample_parts(99)).threshold > 0
