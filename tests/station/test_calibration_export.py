import zipfile
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from refbank import errors
from refbank.protocol.limits import MAX_SHARED_CALIBRATION_COUNT
from refbank.station.calibration import version_history
from refbank.station.database import Properties
from refbank.station.inspection import calibration_export
from refbank.station.inspection.defect_files import DefectFiles, KnownDefect
from refbank.station.inspection.known_defects import MAX_DEFECT_COUNT
from refbank.testing import LocalCluster
from refbank.vectors import MAX_DIMENSION


@pytest.fixture
def export_path(line):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(400))
    with line.open_station() as station:
        with pytest.raises(errors.NotFoundError, match="no intact calibration"):
            station.export_calibration(line.directory / "saved.zip")
        assert not (line.directory / "saved.zip").exists()
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        station.export_calibration(line.directory / "saved.zip")
    return line.directory / "saved.zip"


def test_replacement_gives_the_same_verdicts(line_on_each_path, tmp_path):
    line, path = line_on_each_path, tmp_path / "saved.zip"
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(400))
    normal_parts = [line.sample_patches(20 + index % 3) for index in range(99)]
    normal_parts[7][0, 5] = 3
    parts = [*line.sample_parts(10), normal_parts[7], np.zeros((20, 8))]
    results = []
    for directory_name in ("old", "replacement"):
        with line.open_station(directory_name=directory_name) as station:
            station.wait_until_ready()
            if directory_name == "old":
                calibration = station.calibrate_threshold(normal_parts, 0.05)
                station.export_calibration(path)
            else:
                assert station.import_calibration(str(path)) == calibration
            verdicts = map(station.inspect_part, parts)
            results.append([(v.outcome, v.score, v.threshold, v.reason) for v in verdicts])
    assert results[0] == results[1] and 7 in calibration.outlier_indices
    assert path.stat().st_mode & 0o077 == 0


def test_import_does_not_lift_the_threshold_cap(line):
    line.create_part_type(capacity=1000)
    vectors, path = line.sample_patches(400), line.directory / "saved.zip"
    receipt = line.client.submit_contribution(line.part_type, vectors, station_id="x", sequence=1)
    line.publish_vectors(line.sample_patches(400, offset=2))
    with line.open_station() as station:
        threshold = station.calibrate_threshold(line.sample_parts(19), 0.05).threshold
        station.export_calibration(path)
    version = line.retract_contribution(receipt)
    with line.open_station(directory_name="replacement") as station:
        calibration = station.import_calibration(path)
    assert (calibration.version, calibration.needs_recalibration) == (version, True)
    assert calibration.threshold == pytest.approx(1.05 * threshold)


def test_import_finds_the_cap_before_the_first_part_of_a_split_retraction(
    clientless_line, tmp_path
):
    line, path = clientless_line, tmp_path / "saved.zip"
    environment = {"REFBANK_UNBOUNDED_MERGE_SECONDS": "0"}
    with LocalCluster(tmp_path / "cluster", 1, environment=environment) as cluster:
        line.client = cluster.create_client()
        line.create_part_type(capacity=300_000)
        line.publish_vectors(line.sample_patches(400))
        vectors = np.concatenate(
            [line.sample_patches(4000), line.sample_patches(260_000, offset=2)]
        )
        with line.open_station() as station:
            station.calibrate_threshold(parts := line.sample_parts(19), 0.05)
            station.export_calibration(path)
            version = line.publish_vectors(vectors)
            threshold = station.calibrate_threshold(parts, 0.05).threshold
        receipt = line.client.list_contributions(line.part_type)[-1].receipt
        assert line.retract_contribution(receipt) > version + 1
        with line.open_station(directory_name="replacement") as station:
            calibration = station.import_calibration(path)
    assert calibration.threshold == pytest.approx(1.05 * threshold)
    assert calibration.needs_recalibration


@pytest.mark.parametrize("page_size", [2, 100])
def test_import_finds_the_cap_while_stable_is_behind(line, export_path, monkeypatch, page_size):
    monkeypatch.setattr(version_history, "PAGE_SIZE", page_size)
    line.publish_vectors(line.sample_patches(600))
    with line.open_station() as station:
        lowest_threshold = station.import_calibration(export_path).threshold
    line.client.resize_part_type(line.part_type, capacity=100)
    line.wait_until(lambda: line.get_head().row_count == 100)
    line.client.set_promotion_policy(line.part_type, "manual")
    for _ in range(4):
        line.publish_vectors(line.sample_patches(5))
    with line.open_station(directory_name="replacement") as station:
        calibration = station.import_calibration(export_path)
    assert calibration.threshold == pytest.approx(1.05 * lowest_threshold)


def test_displacements_in_small_steps_add_up():
    radii = [1.0, 1.0, 0.9, 0.9, 0.904, 0.908, 0.912, 0.912]
    manifests = [SimpleNamespace(version=v, coverage_radius=r) for v, r in enumerate(radii)]
    assert version_history._find_displaced_versions(manifests) == {3, 5}


@pytest.mark.parametrize("is_unreadable", [False, True])
def test_a_copy_replaces_no_own_calibration(line, export_path, monkeypatch, is_unreadable):
    download_calibration, path = line.client.download_calibration, line.directory / "s2/calibration"
    stored = []

    def calibrate_then_download(*arguments, **options):
        station.calibrate_threshold(line.sample_parts(39), 0.05)
        stored.append(path.read_bytes())
        download_calibration(*arguments, **options)

    with line.open_station() as source:
        source.share_calibration()
    if is_unreadable:
        line.open_station("s2").close()
        path.write_bytes(b"corrupt")
        stored.append(b"corrupt")
    else:
        monkeypatch.setattr(line.client, "download_calibration", calibrate_then_download)
    with line.open_station("s2") as station:
        with pytest.raises(errors.ConflictError, match="already has a calibration"):
            station.copy_calibration("s1")
        assert [path.read_bytes()] == stored


def test_a_slow_calibration_does_not_replace_a_later_one(line, export_path):
    def iterate_slowly():
        yield from line.sample_parts(99)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(station.calibrate_threshold, line.sample_parts(39), 0.05).result()

    with line.open_station() as station:
        with pytest.raises(errors.ConflictError, match="started after this one"):
            station.calibrate_threshold(iterate_slowly())
        assert station.get_state().calibration.part_count == 39


def test_an_export_with_the_most_and_widest_defects_can_be_read(line, export_path, monkeypatch):
    patches = np.ones((8, MAX_DIMENSION), np.float32)
    defect = KnownDefect(
        dimension=MAX_DIMENSION, digest="0", sample_data=patches.tobytes(), sample_distances=[1] * 8
    )
    defect_ids = [f"d-{index}" for index in range(MAX_DEFECT_COUNT)]
    monkeypatch.setattr(DefectFiles, "list_defect_ids", lambda _: defect_ids)
    monkeypatch.setattr(DefectFiles, "read_defect", lambda *_: (defect, patches))
    properties = Properties(part_type=line.part_type, station_id="s1")
    calibration_export.export_to_file(line.directory / "s1", properties, export_path)
    with calibration_export.open_export(export_path) as export:
        assert [item[0] for item in export.read_defects()] == defect_ids


@pytest.mark.usefixtures("without_registration")
def test_known_defect_that_passes_by_now_still_stops_passes(line, export_path):
    part, defect = line.export_bank()[:20], line.sample_patches(20)
    defect[0, 5] = 1
    with line.open_station() as station:
        station.add_known_defect(defect, defect_id="scratch")
        station.override_known_defect("scratch")
        station.export_calibration(export_path)
        assert station.inspect_part(part).outcome == "pass"
    line.publish_vectors(defect)
    with line.open_station(directory_name="replacement") as station:
        for _ in range(2):
            station.import_calibration(export_path)
            assert "scratch" in station.inspect_part(part).reason


def test_calibration_of_another_camera_extractor_or_part_type_is_refused(line, export_path):
    with line.open_station("s2") as station:
        with pytest.raises(errors.ConflictError, match="allow_other_station"):
            station.import_calibration(export_path)
        assert station.import_calibration(export_path, allow_other_station=True).part_count == 19
    with (
        line.open_station(directory_name="v2", extractor_id="v2") as station,
        pytest.raises(errors.ConflictError, match="extractor_id"),
    ):
        station.import_calibration(export_path)
    line.client.delete_part_type(line.part_type)
    line.create_part_type()
    with (
        line.open_station(directory_name="next") as station,
        pytest.raises(errors.ConflictError, match="part_type_id"),
    ):
        station.import_calibration(export_path)


def test_damaged_file_leaves_the_calibration_as_it_was(line, export_path):
    content = export_path.read_bytes()
    with zipfile.ZipFile(other_path := line.directory / "other.zip", "w") as archive:
        archive.writestr("notes.txt", "")
    flipped = content[:500] + bytes([content[500] ^ 1]) + content[501:]
    with line.open_station() as station:
        calibration = station.calibrate_threshold(line.sample_parts(39), 0.05)
        for damaged in (b"", content[:-40], flipped, other_path.read_bytes()):
            export_path.write_bytes(damaged)
            with pytest.raises(errors.InvalidInputError, match="no intact calibration export"):
                station.import_calibration(export_path)
        assert station.get_state().calibration == calibration


def test_a_new_station_copies_the_calibration_that_another_has_shared(cluster, line, monkeypatch):
    def open_station(station_id, may_replicate=True):
        token = line.client.create_credential("station", station_id, may_replicate=may_replicate)
        return line.open_station(station_id, client=cluster.create_client(token.token))

    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(400))
    parts = [*line.sample_parts(10), line.sample_patches(20, 5)]
    with open_station("old") as old, open_station("new") as new:
        old.calibrate_threshold(line.sample_parts(19), 0.4)
        with pytest.raises(errors.NotFoundError, match="share_calibration"):
            new.copy_calibration("old")
        old.share_calibration()
        old.calibrate_threshold(line.sample_parts(19), 0.05)
        old.add_known_defect(parts[-1], defect_id="crack")
        old.share_calibration()
        line.publish_vectors(line.sample_patches(50))
        with open_station("limited", False) as limited, pytest.raises(errors.AuthenticationError):
            limited.copy_calibration("old")
        assert new.copy_calibration("old").false_reject_rate == 0.05
        for part in parts:
            expected, verdict = old.inspect_part(part), new.inspect_part(part)
            assert (verdict.outcome, verdict.threshold) == (expected.outcome, expected.threshold)
        assert new.get_state().known_defects == []
        with pytest.raises(errors.ConflictError, match="already has a calibration"):
            new.copy_calibration("old")
        monkeypatch.setattr(calibration_export, "MAX_SHARED_CALIBRATION_BYTES", 2**20)
        with pytest.raises(errors.InvalidInputError, match="export_calibration"):
            new.share_calibration()
    for index in range(MAX_SHARED_CALIBRATION_COUNT - 1):
        line.client.share_calibration(line.part_type, f"s{index}", b"%d" % index)
    with pytest.raises(errors.InvalidInputError, match="unshare_calibration"):
        line.client.share_calibration(line.part_type, "another", b"export")
    line.client.unshare_calibration(line.part_type, "old")
    line.client.share_calibration(line.part_type, "another", b"export")
