"""A station of a part type with a stored extractor takes images, and no other features."""

import base64
import contextlib
import functools
import io
import subprocess
import sys

import numpy as np
import pytest
from PIL import Image
from stand_in_extractor import create_model, create_pixels, encode_image

from refbank import errors
from refbank.deployment.ports import PortReservations
from refbank.images.extractor import Extractor
from refbank.station.results import PixelBox
from refbank.testing import LocalCluster
from refbank.vectors import compute_vectors_digest

from .conftest import Line
from .test_service import Service

DEFECT = encode_image(create_pixels(np.random.default_rng(1), has_defect=True))


def run_command(cluster, *arguments):
    command = [sys.executable, "-m", "refbank", *map(str, arguments)]
    subprocess.run([*command, "--config", cluster.client_config_path], check=True)


def create_part_type(line, cluster):
    (path := line.directory / "model.onnx").write_bytes(create_model(64))
    run_command(cluster, "part-type", "create", line.part_type, "--extractor", path)
    return Extractor.from_file(path)


def create_images(count, seed):
    rng = np.random.default_rng(seed)
    return [encode_image(create_pixels(rng)) for _ in range(count)]


def prepare_station(line, station):
    for image in create_images(20, seed=2):
        station.add_approved_patches(image)
    line.sync_station(station)
    station.wait_until_ready()
    station.calibrate_threshold(iter(create_images(19, seed=3)), 0.05, allow_young_bank=True)


@pytest.mark.parametrize("scoring", ["cluster", "local"])
def test_an_image_gets_a_verdict_a_position_and_a_heat_map(line, cluster, scoring):
    extractor, line.scoring = create_part_type(line, cluster), scoring
    token = line.client.create_credential("station", "s1", may_replicate=scoring == "local").token
    with cluster.create_client(token) as client, line.open_station(client=client) as station:
        prepare_station(line, station)
        verdict = station.inspect_part(DEFECT, include_heat_map=True)
        assert (verdict.outcome, verdict.scoring) == ("fail", scoring)
        assert verdict.defect_box == PixelBox(left=24, top=96, right=48, bottom=112)
        patches = extractor.extract_patches(DEFECT).reshape(64, -1)
        np.testing.assert_allclose(verdict.distances, line.compute_distances(patches), rtol=1e-5)
        overlay = np.asarray(Image.open(io.BytesIO(verdict.heat_map)), int)
        is_red = overlay[..., 0] > overlay[..., 1] + 80
        assert overlay.shape == (128, 192, 3) and is_red[100, 30] and not is_red[:64].any()
        assert station.inspect_part(DEFECT, top_count=1).defect_box == verdict.defect_box

        approved = Image.open(io.BytesIO(create_images(1, seed=2)[0]))
        verdict = station.inspect_part(approved, above_threshold_only=True, include_heat_map=True)
        assert (verdict.outcome, verdict.defect_box) == ("pass", None) and verdict.heat_map
        station.add_known_defect(DEFECT, defect_id="spot")
        line.sync_station(station)
        assert line.client.list_registered_defects(line.part_type)[0].defect_id == "spot"
        verdict = station.inspect_part(DEFECT[:-100], part_id="cut")
        assert verdict.outcome == station.list_verdicts("cut")[0].outcome == "not_inspected"


def test_an_evaluation_part_is_extracted_where_its_image_is(line, cluster):
    extractor, path = create_part_type(line, cluster), line.directory / "A-1042.png"
    path.write_bytes(DEFECT)
    run_command(cluster, "evaluation-set", "add", line.part_type, path, "--label", "defective")
    (part,) = line.client.list_evaluation_parts(line.part_type)
    patches = extractor.extract_patches(DEFECT).reshape(64, -1)
    assert (part.part_id, part.digest) == ("A-1042", compute_vectors_digest(patches))


def test_no_station_uses_other_features_by_mistake(line, cluster):
    extractor = create_part_type(line, cluster)
    patches = extractor.extract_patches(DEFECT).reshape(64, -1)
    with line.open_station() as station:
        prepare_station(line, station)
        assert "so pass an image" in station.inspect_part(patches).reason
        with pytest.raises(errors.InvalidInputError, match="so pass an image"):
            station.add_approved_patches(patches)
        with pytest.raises(errors.InvalidInputError, match="expected a list"):
            station.calibrate_threshold("images/calibration")
    with line.open_station(extractor_id=extractor.extractor_id) as station:
        assert station.inspect_part(patches).score == station.inspect_part(DEFECT).score > 0
    (path := line.directory / "other.onnx").write_bytes(create_model(64, seed=1))
    with pytest.raises(errors.InvalidInputError, match="needs a new part type"):
        line.client.store_extractor(line.part_type, path)


def test_features_from_before_the_first_connection_are_never_shared(line, cluster, monkeypatch):
    def refuse_request(*_, **__):
        raise errors.UnavailableError("no response")

    create_part_type(line, cluster)
    with monkeypatch.context() as patch:
        patch.setattr(line.client, "get_part_type", refuse_request)
        with line.open_station() as station:
            station.add_approved_patches(line.sample_patches(20))
    with line.open_station() as station:
        assert "no stored extractor" in station.inspect_part(DEFECT).reason
        with pytest.raises(errors.RefbankError, match="extractor_id is missing"):
            station.sync_contributions()


def test_an_image_needs_a_stored_extractor(line):
    line.create_part_type()
    with line.open_station() as station:
        assert "--extractor" in station.inspect_part(DEFECT).reason


def test_the_extractor_outlasts_a_corrupt_copy_an_outage_and_a_restore(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        line = Line(cluster.create_client(), tmp_path)
        line.scoring = "local"
        extractor = create_part_type(line, cluster)
        with line.open_station() as station:
            prepare_station(line, station)
            score = station.inspect_part(DEFECT).score
        (tmp_path / "s1" / "extractor.onnx").write_bytes(create_model(64, seed=1))
        with line.open_station() as station:
            station.wait_until_ready()
            assert station.inspect_part(DEFECT).score == score
        run_command(cluster, "backup", tmp_path / "backup")
        cluster.kill_node(0)
        with line.open_station(trust_stored_version=True) as station:
            line.wait_until(lambda: station.inspect_part(DEFECT).score == score)
    with LocalCluster(tmp_path / "restored", 1) as cluster:
        run_command(cluster, "restore", tmp_path / "backup")
        (image_path := tmp_path / "defect.png").write_bytes(DEFECT)
        output_path = tmp_path / "patches.npy"
        run_command(
            cluster, "extractor", "run", line.part_type, image_path, "--output", output_path
        )
    np.testing.assert_array_equal(np.load(output_path), [extractor.extract_patches(DEFECT)])


def test_one_service_inspects_images_of_several_part_types(line, cluster):
    other = Line(line.client, line.directory)
    other.create_part_type()
    create_part_type(line, cluster)
    fields = (
        b'--b\r\nContent-Disposition: form-data; name="f"\r\n\r\n%s\r\n' % image
        for image in create_images(19, seed=3)
    )
    with contextlib.closing(PortReservations()) as ports:
        service = Service(line, cluster, ports.choose_port())
        with service.run_process(f'other_part_types = ["{other.part_type}"]'):
            assert service.send_request("GET", "/health", None, {"Authorization": ""})[0] == 200
            assert other.part_type in service.call("/v1/inspect", DEFECT, status=400)["message"]
            call = functools.partial(service.call, part_type=line.part_type)
            for image in create_images(20, seed=2):
                call("/v1/approve", image)
            call("/v1/sync")
            line.wait_until(lambda: call("/v1/inspect", DEFECT)["version"])
            call(
                "/v1/calibrate",
                b"".join(fields) + b"--b--\r\n",
                headers={"Content-Type": "multipart/form-data; boundary=b"},
                false_reject_rate=0.05,
                allow_young_bank="true",
            )
            verdict = call("/v1/inspect", DEFECT, include_heat_map="true")
            assert verdict["defect_box"] == {"left": 24, "top": 96, "right": 48, "bottom": 112}
            assert Image.open(io.BytesIO(base64.b64decode(verdict["heat_map"]))).size == (192, 128)
            assert call("/v1/inspect", DEFECT[:-100])["outcome"] == "not_inspected"
            assert "TIFF or BMP" in call("/v1/inspect", b"GIF89a")["reason"]
            call("/v1/approve", line.sample_patches(20).tobytes(), shape="20,8", status=400)
            call = functools.partial(service.call, part_type=other.part_type)
            call("/v1/approve", line.sample_patches(20).tobytes(), shape="20,8")
            assert call("/v1/state")["patch_count"] == 20
