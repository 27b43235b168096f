"""No part passes on a version or a threshold on which a registered defect would."""

import contextlib
import errno
import shutil
from unittest.mock import Mock

import numpy as np
import pytest

from refbank import errors
from refbank.station.inspection import defect_files
from refbank.station.inspection.known_defects import KnownDefects
from refbank.station.part_type_client import PartTypeClient


class Scene:
    def __init__(self, line):
        line.create_part_type(capacity=2000)
        line.publish_vectors(line.sample_patches(300))
        self.line, self._first_rows = line, line.export_bank()
        self.normal = self._first_rows[:20]
        self.defect = self.create_defect(0.5)

    def create_defect(self, distance, patch_count=1):
        defect = self.line.sample_patches(20)
        defect[:patch_count, 2] = distance
        return defect

    def list_covered_parts(self):
        """Return nine different parts that score 0. The second is `normal`."""
        return list(np.roll(self._first_rows[:180], 20, axis=0).reshape(9, 20, -1))

    def open_station(self, **options):
        station = self.line.open_station(**options)
        station.wait_until_ready()
        return station

    def submit_vectors(self, station, vectors):
        line = self.line
        receipt = line.client.submit_contribution(
            line.part_type, vectors, station_id="x", sequence=len(vectors), skip_review=True
        )
        self.wait_for_version(station, line.client.wait_until_published(receipt))
        return receipt

    def wait_for_version(self, station, version):
        """The defect is inspected meanwhile, and must never pass."""

        def has_version():
            verdict = station.inspect_part(self.defect)
            assert verdict.outcome != "pass"
            return verdict.version == version

        self.line.wait_until(has_version)


@pytest.fixture
def scene(line_on_each_path, without_registration):
    return Scene(line_on_each_path)


@pytest.fixture
def station(scene, line):
    with scene.open_station() as station:
        station.calibrate_threshold(line.sample_parts(99))
        station.add_known_defect(scene.defect, defect_id="scratch-17")
        yield station


def test_nothing_passes_until_the_named_contribution_is_retracted(scene, line, station):
    scene.submit_vectors(station, line.sample_patches(50))
    assert station.inspect_part(scene.normal).outcome == "pass"
    receipt = scene.submit_vectors(station, scene.defect)
    station.close()
    with scene.open_station() as reopened:
        for options in ({}, {"above_threshold_only": True}, {"exact_above_share": 0.7}):
            verdict = reopened.inspect_part(scene.normal, **options)
            assert (verdict.outcome, verdict.version) == ("not_inspected", 3)
        assert "scratch-17" in verdict.reason
        assert reopened.inspect_part(scene.create_defect(-1)).outcome == "fail"

        def list_subjects():
            problems = line.client.get_status().problems
            # How often `wait_for_version` has inspected the defect decides on the second kind.
            ignored_kinds = {"station_not_inspecting", "reject_rate_jump"}
            problems = [p for p in problems if p.kind not in ignored_kinds]
            return {
                p.kind: p.subject for p in problems if p.subject.startswith(line.part_type + "/")
            }

        expected = {
            "known_defect_passes": f"{line.part_type}/s1",
            "contribution_covers_defect": f"{line.part_type}/{receipt.contribution_id}",
        }
        line.wait_until(lambda: list_subjects() == expected)
        state = reopened.get_state()
        assert state.blocking_defect_ids == ["scratch-17"]
        assert state.known_defects[0].contribution_ids == [receipt.contribution_id]

        scene.wait_for_version(reopened, line.retract_contribution(receipt))
        assert reopened.inspect_part(scene.normal).outcome == "pass"
        line.wait_until(lambda: list_subjects() == {})


def test_an_override_is_durable_and_ends_once_the_defect_fails(scene, line, station):
    receipt = scene.submit_vectors(station, scene.defect)
    station.override_known_defect("scratch-17")
    station.close()
    # Its sync may register the defect again, and the gate would then keep `stable` behind.
    with scene.open_station(channel="latest") as reopened:
        assert reopened.inspect_part(scene.normal).outcome == "pass"
        line.wait_until(lambda: line.list_problem_kinds() == ["known_defect_overridden"])
        line.retract_contribution(receipt)
        reopened.sync_contributions()
        line.wait_until(lambda: not reopened.get_state().known_defects[0].is_overridden)
        scene.submit_vectors(reopened, scene.defect[:5])
        assert reopened.inspect_part(scene.normal).outcome == "not_inspected"


def test_an_override_ends_on_an_idle_line(scene, line, station, monkeypatch):
    receipt = scene.submit_vectors(station, scene.defect)
    station.override_known_defect("scratch-17")
    station.close()
    monkeypatch.setattr("refbank.station.reports.REPORT_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr("refbank.station.calibration.calibrator._VERSION_CHECK_SECONDS", 0.5)
    with scene.open_station() as reopened:
        line.retract_contribution(receipt)
        line.wait_until(lambda: not reopened.get_state().known_defects[0].is_overridden)
        scene.submit_vectors(reopened, scene.defect[:5])


def test_a_looser_calibration_blocks_without_naming_a_contribution(scene, line, station):
    parts = [scene.create_defect(0.6) for _ in range(9)]
    station.calibrate_threshold(parts, 0.1, allow_young_bank=True)
    line.wait_until(lambda: station.get_state().blocking_defect_ids)  # on an idle line
    assert station.get_state().known_defects[0].contribution_ids == []
    assert "the calibration" in station.inspect_part(scene.create_defect(0.2)).reason
    station.remove_known_defect("scratch-17")
    assert station.inspect_part(scene.create_defect(0.2)).outcome == "pass"


def test_a_defect_fails_while_any_patch_does_and_is_scored_once(scene, station, monkeypatch):
    defect = scene.create_defect(-1, patch_count=9)
    defect[8, 2:4] = 0, 0.5  # not among its 8 farthest patches
    station.add_known_defect(defect, defect_id="large")
    scene.submit_vectors(station, defect[:8])
    monkeypatch.setattr(KnownDefects, "check_newest_version", lambda *_: None)
    assert station.inspect_part(scene.normal).outcome == "pass"
    score_patches, versions = PartTypeClient.score_patches, []

    def record_version(bank, patches, **options):
        if options.get("priority") != "background":
            versions.append(options.get("version"))
        return score_patches(bank, patches, **options)

    monkeypatch.setattr(PartTypeClient, "score_patches", record_version)
    assert station.inspect_part(scene.normal).outcome == "pass"
    assert versions == [None]


def test_registration_is_checked_and_a_corrupt_defect_blocks(scene, line, station):
    station.add_known_defect(scene.defect, defect_id="scratch-17")
    for patches, defect_id, error_type, message in [
        (scene.normal, "other", errors.InvalidInputError, "already passes"),
        (scene.defect, "../x", errors.InvalidInputError, "defect_id"),
        (scene.create_defect(1), "scratch-17", errors.ConflictError, "other patches"),
    ]:
        with pytest.raises(error_type, match=message):
            station.add_known_defect(patches, defect_id=defect_id)
    with line.open_station("s2") as other, pytest.raises(errors.InvalidInputError, match="calibr"):
        other.wait_until_ready()
        other.add_known_defect(scene.defect, defect_id="scratch-17")
    station.close()
    (path,) = (line.directory / "s1" / "known-defects").iterdir()
    path.write_bytes(path.read_bytes()[:-1])
    with scene.open_station() as reopened:
        assert "corrupt" in reopened.inspect_part(scene.normal).reason
        reopened.add_known_defect(scene.defect, defect_id="scratch-17")
        assert reopened.inspect_part(scene.normal).outcome == "pass"


def test_a_row_that_is_only_nearer_is_not_named_after_the_threshold_rose(scene, line, station):
    normal_patch = scene.defect[:1].copy()
    normal_patch[0, 2] = 0.01
    scene.submit_vectors(station, normal_patch)
    for distance in (0.495, 0.6):  # below and above the defect's score at its registration
        parts = scene.list_covered_parts()
        parts[0][0, 2] += distance
        station.calibrate_threshold(parts, 0.1, exclude_outliers=False)
        assert "review the recent contributions" in station.inspect_part(scene.normal).reason
        assert station.get_state().known_defects[0].contribution_ids == []


def test_an_override_ends_if_the_defect_failed_on_a_version_that_was_skipped(scene, line, station):
    receipt = scene.submit_vectors(station, scene.defect)
    station.override_known_defect("scratch-17")
    station.close()
    line.retract_contribution(receipt)
    line.publish_vectors(scene.defect)
    with scene.open_station() as reopened:
        assert reopened.inspect_part(scene.defect).outcome == "not_inspected"
        line.wait_until(lambda: reopened.get_state().blocking_defect_ids)
    with scene.open_station() as reopened:
        assert not reopened.get_state().known_defects[0].is_overridden


def test_an_override_after_a_risen_threshold_ends_on_a_skipped_version(scene, line, station):
    nearer_row = scene.defect[:1].copy()
    nearer_row[0, 2] = 0.2
    receipt = scene.submit_vectors(station, nearer_row)
    parts = scene.list_covered_parts()
    parts[0][0, 3] += 0.4  # The defect scores 0.3 with `nearer_row`, and 0.5 without it.
    station.calibrate_threshold(parts, 0.1, exclude_outliers=False)
    assert "review the recent contributions" in station.inspect_part(scene.normal).reason
    station.override_known_defect("scratch-17")
    assert station.inspect_part(scene.normal).outcome == "pass"
    station.close()
    line.retract_contribution(receipt)
    line.publish_vectors(nearer_row)
    with scene.open_station() as reopened:
        assert reopened.inspect_part(scene.normal).outcome == "not_inspected"
        line.wait_until(lambda: reopened.get_state().blocking_defect_ids)


def test_an_override_lasts_while_another_contribution_has_covered_the_defect(scene, line, station):
    receipt = scene.submit_vectors(station, scene.defect)
    station.override_known_defect("scratch-17")
    station.close()
    line.publish_vectors(scene.defect)
    line.retract_contribution(receipt)
    line.publish_vectors(line.sample_patches(1))
    with scene.open_station() as reopened:
        line.wait_until(lambda: reopened.inspect_part(scene.normal).outcome == "pass")
        assert reopened.get_state().known_defects[0].is_overridden


def test_an_override_lasts_while_a_more_distant_row_has_covered_the_defect(scene, line, station):
    receipt = scene.submit_vectors(station, scene.defect)
    station.override_known_defect("scratch-17")
    station.close()
    line.publish_vectors(scene.defect + np.float32(0.001))
    line.retract_contribution(receipt)
    line.publish_vectors(scene.defect)
    with line.open_station(scoring="auto") as reopened:
        reopened.wait_until_ready()
        line.wait_until(lambda: reopened.inspect_part(scene.normal).outcome == "pass")
        assert reopened.get_state().known_defects[0].is_overridden


def test_one_part_can_be_registered_twice_with_different_samples(scene, line, station):
    defect = scene.create_defect(-0.5, 2)
    defect[1, 2] = -1
    station.add_known_defect(defect, defect_id="first")
    scene.submit_vectors(station, defect[:1])
    station.add_known_defect(defect, defect_id="second")
    scene.submit_vectors(station, defect)
    assert "(2 defects in all)" in station.inspect_part(scene.normal).reason
    for defect_id in ("first", "second"):
        station.override_known_defect(defect_id)
    assert station.inspect_part(scene.normal).outcome == "pass"


def test_an_import_ends_the_override_of_a_registered_defect(scene, line, station):
    scene.submit_vectors(station, scene.defect)
    station.override_known_defect("scratch-17")
    station.export_calibration(path := line.directory / "saved.zip")
    station.import_calibration(path)
    assert station.inspect_part(scene.defect).outcome == "not_inspected"


@pytest.mark.parametrize("remedy", ["add", "remove"])
def test_a_lost_file_blocks_until_its_defect_is_added_or_removed(scene, line, station, remedy):
    station.close()
    shutil.rmtree(line.directory / "s1" / "known-defects")
    with scene.open_station() as reopened:
        assert reopened.get_state().blocking_defect_ids == ["scratch-17"]
        assert "missing" in reopened.inspect_part(scene.normal).reason
        if remedy == "add":
            reopened.add_known_defect(scene.defect, defect_id="scratch-17")
        else:
            reopened.remove_known_defect("scratch-17")
    with scene.open_station() as reopened:
        assert reopened.inspect_part(scene.normal).outcome == "pass"


def test_a_defect_is_removed_on_a_full_disk(scene, station, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(defect_files, "write_state_file", fail_write)
    station.remove_known_defect("scratch-17")
    assert station.get_state().known_defects == []
    station.close()
    with scene.open_station() as reopened:
        assert reopened.inspect_part(scene.normal).outcome == "pass"


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EIO])
def test_the_end_of_an_override_survives_a_failed_write(scene, line, station, error_number):
    """The disk stays full until the station has closed. The I/O errors end before that."""
    fail_write = Mock(side_effect=OSError(error_number, "the write failed"))
    receipt = scene.submit_vectors(station, scene.defect)
    station.override_known_defect("scratch-17")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(defect_files, "write_checked_file", fail_write)
        if error_number == errno.EIO:
            patch.setattr(defect_files.DefectFiles, "update_override", fail_write, raising=False)
        version = line.retract_contribution(receipt)
        line.wait_until(lambda: station.inspect_part(scene.normal).calibration_version == version)
        assert not station.get_state().known_defects[0].is_overridden
        station._components.known_defects._disk.run_operation(lambda: None, None)
        if error_number == errno.ENOSPC:
            station.close()
    station.close()
    with contextlib.closing(KnownDefects(line.directory / "s1", lambda: None)) as defects:
        assert not defects.list_states()[0].is_overridden


def test_adding_a_defect_again_rewrites_its_lost_file(scene, line, station):
    shutil.rmtree(line.directory / "s1" / "known-defects")
    station.add_known_defect(scene.defect, defect_id="scratch-17")
    station.close()
    with scene.open_station() as reopened:
        assert [state.is_corrupt for state in reopened.get_state().known_defects] == [False]


def test_the_status_shows_a_line_that_many_defects_have_stopped(scene, line, station):
    defect = scene.create_defect(-1, patch_count=5)
    for index in range(25):
        station.add_known_defect(defect, defect_id=f"{index:064}")
    receipts = [
        line.client.submit_contribution(
            line.part_type, defect[[index]], station_id="x", sequence=index, skip_review=True
        )
        for index in range(5)
    ]
    scene.wait_for_version(station, max(map(line.client.wait_until_published, receipts)))
    names = ["s1", *(receipt.contribution_id for receipt in receipts)]
    expected = {f"{line.part_type}/{name}" for name in names}
    line.wait_until(lambda: {p.subject for p in line.client.get_status().problems} >= expected)
    assert line.list_problem_kinds() == ["known_defect_passes"]


def test_the_status_shows_a_stopped_line_whose_arguments_are_numpy_scalars(scene, line):
    with line.open_station(np.str_("s1"), max_threshold_increase=np.float64(0.05)) as station:
        station.wait_until_ready()
        station.calibrate_threshold(line.sample_parts(99))
        station.add_known_defect(scene.defect, defect_id=np.str_("scratch-17"))
        scene.submit_vectors(station, scene.defect)
        line.wait_until(lambda: line.list_problem_kinds() == ["known_defect_passes"])
