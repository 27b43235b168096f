"""No guard is skipped and no calibration is lost by `close`, a damaged file or an odd argument."""

import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from refbank import errors
from refbank.station.calibration import calibrator
from refbank.station.components import Components
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.synchronizer import Synchronizer
from refbank.station.inspection.part_monitor import PartMonitor
from refbank.station.state_files import read_state_file, write_state_file


@pytest.fixture
def parts(line):
    return [line.sample_patches(100) for _ in range(19)]


@pytest.fixture
def station(line, parts):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(100))
    with line.open_station() as station:
        station.calibrate_threshold(parts, 0.05)
        yield station


def call_before_method(monkeypatch, owner, name, callback):
    method = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: (callback(), method(*arguments))[1])


def create_blank_frame(line):
    return np.tile(line.export_bank()[0], (100, 1))


def read_stored_calibration(line):
    with line.open_station() as reopened:
        return reopened.get_state().calibration


def test_close_waits_for_a_running_inspection_and_stores_its_verdict(line, station, monkeypatch):
    events, closer = [], threading.Thread(target=station.close)

    def start_closing():
        closer.start()
        line.wait_until(lambda: "is closed" in station.inspect_part(None).reason)
        closer.join(1)  # It ends within this time only if it does not wait.
        events.append("inspected")

    call_before_method(monkeypatch, PartMonitor, "check_part", start_closing)
    call_before_method(monkeypatch, Components, "close", lambda: events.append("closed"))
    verdict = station.inspect_part(create_blank_frame(line), part_id="A-1")
    closer.join()
    assert events == ["inspected", "closed"] and "unlike" in verdict.reason
    with line.open_station() as reopened:
        assert [record.outcome for record in reopened.list_verdicts("A-1")] == ["not_inspected"]


def test_close_from_a_signal_handler_skips_no_check(line, station, monkeypatch):
    call_before_method(monkeypatch, PartMonitor, "check_part", station.close)
    assert station.inspect_part(create_blank_frame(line)).outcome == "not_inspected"


def test_close_from_a_signal_handler_keeps_the_verdicts_record(line, station, monkeypatch):
    call_before_method(monkeypatch, PartMonitor, "check_part", station.close)
    assert station.inspect_part(line.export_bank(), part_id="A-1").outcome == "pass"
    with line.open_station() as reopened:
        assert [record.outcome for record in reopened.list_verdicts("A-1")] == ["pass"]


@pytest.mark.parametrize(
    ("owner", "method_name", "run_call"),
    [
        (ReferenceSet, "add_batch", lambda station, parts: station.add_approved_patches(parts[0])),
        (Synchronizer, "sync_contributions", lambda station, _: station.sync_contributions()),
        (
            calibrator.Calibrator,
            "calibrate_threshold",
            lambda station, parts: station.calibrate_threshold(parts, 0.1),
        ),
    ],
)
def test_close_from_a_signal_handler_follows_the_interrupted_call(
    station, parts, owner, method_name, run_call
):
    is_within_handler = False

    def handle_signal():
        nonlocal is_within_handler
        is_within_handler = True
        station.close()
        is_within_handler = False

    def prevent_deadlock():
        assert not is_within_handler

    with pytest.MonkeyPatch.context() as patch:
        call_before_method(patch, owner, method_name, handle_signal)
        call_before_method(patch, Components, "mark_closed", prevent_deadlock)
        run_call(station, parts)
    with pytest.raises(errors.InvalidInputError, match="closed"):
        station.get_state()


def test_close_at_the_start_of_a_calibration_keeps_the_previous_one(
    line, station, parts, monkeypatch
):
    expected = station.get_state().calibration

    def close_on_other_thread():
        threads.submit(station.close).result(60)

    call_before_method(
        monkeypatch, calibrator.Calibrator, "calibrate_threshold", close_on_other_thread
    )
    with ThreadPoolExecutor() as threads, pytest.raises(errors.UnavailableError, match="closed"):
        station.calibrate_threshold(parts[:9], 0.1)
    assert read_stored_calibration(line) == expected


def test_close_does_not_wait_for_the_camera_of_a_calibration(line, station, parts):
    expected = station.get_state().calibration

    def iterate_parts():
        yield parts[0]
        threads.submit(station.close).result(60)
        yield from parts

    with ThreadPoolExecutor() as threads, pytest.raises(errors.UnavailableError, match="closed"):
        station.calibrate_threshold(iterate_parts(), 0.1)
    assert read_stored_calibration(line) == expected


def test_an_interrupt_after_the_write_leaves_an_intact_calibration(
    line, station, parts, monkeypatch
):
    def write_and_interrupt(path, state):
        write_state_file(path, state)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(calibrator, "write_state_file", write_and_interrupt)
        station.calibrate_threshold(parts[:9], 0.1)
    station.close()
    assert read_stored_calibration(line).part_count == 9


DAMAGES = {
    "truncated": lambda path: os.truncate(path, 0),
    "overwritten": lambda path: os.truncate(path, 0) or os.truncate(path, 19 * 100 * 8 * 4),
    "deleted": os.unlink,
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_damaged_parts_file_is_repaired(line, station, parts, damage):
    (path,) = (line.directory / "s1").glob("*.parts")
    DAMAGES[damage](path)
    version = line.publish_vectors(line.sample_patches(100))
    line.wait_until(lambda: station.inspect_part(parts[0]).calibration_version == version)
    calibration = station.get_state().calibration
    expected = line.compute_distances(np.concatenate(parts)).max()
    assert calibration.uncapped_threshold == pytest.approx(expected)
    station.close()
    DAMAGES[damage](path)
    assert read_stored_calibration(line) == calibration


def test_a_read_error_at_one_start_loses_no_calibration(line, station, monkeypatch):
    def read_with_error(path):
        if path.name == calibrator.CALIBRATION_FILE_NAME:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(path)

    calibration, read_bytes = station.get_state().calibration, Path.read_bytes
    station.close()
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", read_with_error)
        assert read_stored_calibration(line) is None
    assert read_stored_calibration(line) == calibration


def test_without_an_intact_copy_the_station_judges_and_asks_for_a_calibration(line, station, parts):
    (path,) = (line.directory / "s1").glob("*.parts")
    for copy_path in path.parent.glob(f"{path.stem}.*"):
        os.truncate(copy_path, 100)
    line.publish_vectors(part := line.sample_patches(100))
    line.wait_until(lambda: station.inspect_part(line.sample_patches(100)).needs_recalibration)
    assert station.inspect_part(part).outcome == "pass"
    assert station.inspect_part(create_blank_frame(line)).outcome == "not_inspected"
    line.wait_until(lambda: line.list_problem_kinds() == ["station_needs_recalibration"])
    station.calibrate_threshold(parts, 0.05)
    assert not station.get_state().needs_recalibration


@pytest.mark.parametrize("value", [1, 0, None, "false"])
def test_a_flag_that_is_no_boolean_is_refused_and_a_stored_one_opens(line, station, parts, value):
    for name in ("exclude_outliers", "allow_young_bank"):
        with pytest.raises(errors.InvalidInputError, match=name):
            station.calibrate_threshold(parts, 0.05, **{name: value})
    station.close()
    stored = read_state_file(path := line.directory / "s1" / "calibration", list)
    write_state_file(path, [stored[0] | {"exclude_outliers": value}, *stored[1:]])
    assert read_stored_calibration(line).exclude_outliers is bool(value)


def test_numpy_scalars_and_a_memoryview_are_accepted(line, station, parts):
    options = {"exclude_outliers": np.True_, "timeout_seconds": np.int64(60)}
    assert station.calibrate_threshold(parts, np.float64(0.05), **options).exclude_outliers is True
    for timeout_seconds in (np.float32(60), float("inf")):
        verdict = station.inspect_part(memoryview(parts[0]), timeout_seconds=timeout_seconds)
        assert verdict.outcome == "pass"


@pytest.mark.parametrize("value", [None, float("nan"), "10"])
def test_an_invalid_timeout_is_named_in_the_reason(station, parts, value):
    reason = station.inspect_part(parts[0], timeout_seconds=value).reason
    assert reason == f"InvalidInputError: timeout_seconds={value!r}; expected a number"


def test_a_text_does_not_allow_another_station(line, station):
    station.export_calibration(path := line.directory / "saved.zip")
    with line.open_station("s2") as other, pytest.raises(errors.InvalidInputError, match="True or"):
        other.import_calibration(path, allow_other_station="false")
