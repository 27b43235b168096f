"""An image passes only if its size, bit depth and appearance are those of the calibration."""

import functools
import subprocess
import sys

import numpy as np
import onnx
import pytest
from PIL import Image, ImageFilter
from stand_in_extractor import DIMENSION, create_model, create_pixels, encode_image

from refbank import errors
from refbank.images.measures import ImageMeasures
from refbank.protocol.extractors import compute_extractor_id
from refbank.station.calibration.image_limits import fit_image_limits
from refbank.station.state_files import read_state_file, write_state_file

GOOD = create_pixels(np.random.default_rng(2))  # the first approved image
FORK_PROGRAM = """
import gc, os, sys
from refbank import Client, Station

def load_extractor(station_id):
    with Client.from_config(sys.argv[1]) as client, Station(
        client, sys.argv[2], station_id=station_id, state_directory=station_id, scoring="cluster"
    ) as station:
        return station._components.images.wait_for_extractor(600)

extractor = load_extractor("parent")
if os.fork() == 0:
    inherited_id, extractor = id(extractor), None
    gc.collect()
    sys.exit(id(load_extractor("child")) == inherited_id)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def create_blind_model():
    """Its patches are constant, so only the checks of the image can tell a fault."""
    model = onnx.load_from_string(create_model(64))
    weights = model.graph.initializer[0]
    weights.raw_data = bytes(len(weights.raw_data))
    return model.SerializeToString()


def create_part_type(line, model):
    (path := line.directory / "model.onnx").write_bytes(model)
    line.client.create_part_type(
        line.part_type, DIMENSION, 10_000, extractor_id=compute_extractor_id(model)
    )
    line.client.store_extractor(line.part_type, path)


def create_images(count, seed, convert=lambda pixels: pixels):
    rng = np.random.default_rng(seed)
    return [encode_image(convert(create_pixels(rng))) for _ in range(count)]


def calibrate_station(station, images):
    return station.calibrate_threshold(images, 0.05, allow_young_bank=True)


def approve_images(line, station, images):
    batch_ids = [station.add_approved_patches(image) for image in images]
    line.sync_station(station)
    return batch_ids


@pytest.fixture
def station(line):
    create_part_type(line, create_blind_model())
    with line.open_station() as station:
        approve_images(line, station, create_images(2, seed=2))
        yield station


def blur_pixels(pixels):
    return np.asarray(Image.fromarray(pixels).filter(ImageFilter.GaussianBlur(3)))


FAULTS = {
    "height=112": GOOD[:112],
    "width=384": np.hstack([GOOD, GOOD]),
    "bit_depth=16; expected 8": GOOD.astype(np.uint16) * 257,
    "brightness": GOOD // 3,
    "sharpness": blur_pixels(GOOD),
}


def check_faults(station):
    assert station.inspect_part(encode_image(GOOD[:-1])).outcome == "pass"
    for cause, pixels in FAULTS.items():
        verdict = station.inspect_part(encode_image(pixels))
        assert verdict.outcome == "not_inspected" and cause in verdict.reason


def test_a_faulty_frame_is_neither_passed_nor_shared(line, station):
    calibrate_station(station, create_images(19, seed=3))
    check_faults(station)
    batch_ids = [station.add_approved_patches(encode_image(item)) for item in FAULTS.values()]
    station.add_approved_patches(encode_image(GOOD))
    assert station.get_state().unconfirmed_batch_ids == batch_ids


def test_the_limits_outlast_a_restart_an_export_and_a_copy(line, station):
    calibrate_station(station, create_images(19, seed=3))
    station.export_calibration(path := line.directory / "saved.zip")
    station.share_calibration()
    station.close()
    with (
        line.open_station() as restarted,
        line.open_station(directory_name="replacement") as replacement,
        line.open_station("s2") as other,
    ):
        replacement.import_calibration(path)
        other.copy_calibration("s1")
        for current in (restarted, replacement, other):
            current.wait_until_ready()
            check_faults(current)


def test_faulty_calibration_images_set_no_limit(station):
    images = [*map(encode_image, FAULTS.values()), *create_images(94, seed=3)]
    assert calibrate_station(station, images).outlier_indices == list(range(len(FAULTS)))
    check_faults(station)


def test_a_short_frame_of_a_defective_part_does_not_fail_either(line):
    create_part_type(line, create_model(64))
    defect = create_pixels(np.random.default_rng(1), has_defect=True)
    with line.open_station() as station:
        approve_images(line, station, create_images(20, seed=2))
        calibrate_station(station, create_images(19, seed=3))
        outcomes = [station.inspect_part(encode_image(defect[:n])).outcome for n in (128, 112, 90)]
    assert outcomes == ["fail", "not_inspected", "not_inspected"]


def test_a_calibration_without_sizes_keeps_judging_and_is_listed(line, station):
    calibrate_station(station, create_images(19, seed=3))
    station.close()
    stored = read_state_file(path := line.directory / "s1" / "calibration", list)
    del stored[1]["images"]  # as release 0.6.0 has stored it
    write_state_file(path, stored)
    with line.open_station() as station:
        station.wait_until_ready()
        assert station.inspect_part(encode_image(GOOD)).outcome == "pass"
        line.wait_until(lambda: "station_lacks_image_limits" in line.list_problem_kinds())
        calibrate_station(station, create_images(19, seed=3))
        line.wait_until(lambda: "station_lacks_image_limits" not in line.list_problem_kinds())


def test_a_calibration_on_unscaled_12_bit_values_is_refused(station):
    def scale_pixels(factor, pixels):
        return pixels.astype(np.uint16) * factor

    images = create_images(19, 3, functools.partial(scale_pixels, 16))
    with pytest.raises(errors.InvalidInputError, match="Scale the camera's values"):
        calibrate_station(station, images)
    assert station.get_state().calibration is None
    calibrate_station(station, create_images(19, 3, functools.partial(scale_pixels, 256)))


def test_the_first_calibration_lists_a_faulty_frame_that_is_already_in_the_bank(line, station):
    (batch_id,) = approve_images(line, station, [encode_image(FAULTS["sharpness"])])
    station.close()
    with line.open_station() as station:
        calibrate_station(station, create_images(19, seed=3))
        assert list(reasons := station.get_state().unconfirmed_reasons) == [batch_id]
        assert "may be in the bank" in reasons[batch_id]
        station.withdraw_batch(batch_id)
        assert station.get_state().unconfirmed_batch_ids == []


@pytest.mark.parametrize("cause", ["brightness", "sharpness"])
def test_an_uncalibrated_station_keeps_a_dark_or_blurred_frame(line, station, cause):
    images = [*create_images(20, seed=4), encode_image(FAULTS[cause]), encode_image(GOOD)]
    batch_ids = approve_images(line, station, images)
    assert station.get_state().unconfirmed_batch_ids == [batch_ids[-2]]


def test_sizes_that_vary_are_accepted():
    def create_measures(height):
        sharpness = {"horizontal_sharpness": 0.1, "vertical_sharpness": 0.1}
        return ImageMeasures(
            width=64, height=height, bit_depth=8, brightness=0.5, saturated_share=0, **sharpness
        )

    for heights in (range(300, 399), [200] * 12 + [400] * 87):
        limits = fit_image_limits(list(map(create_measures, heights)), exclude_outliers=True)
        assert not any(limits.find_difference(create_measures(h)) for h in [*heights, 420])
        assert limits.find_difference(create_measures(min(heights) // 2))


def test_the_cluster_stores_no_model_with_external_weights(line):
    model = onnx.load_from_string(create_model(64))
    onnx.save(model, path := line.directory / "split.onnx", save_as_external_data=True)
    with pytest.raises(errors.InvalidInputError, match="external data file"):
        create_part_type(line, path.read_bytes())


def test_a_forked_child_loads_its_own_extractor(line, cluster):
    create_part_type(line, create_model(64))
    command = [sys.executable, "-c", FORK_PROGRAM, cluster.client_config_path, line.part_type]
    subprocess.run(command, cwd=line.directory, check=True, timeout=900)
