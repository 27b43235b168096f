"""A signal handler runs on the thread of the call that it interrupts."""

import contextlib
import functools
import itertools
import queue
import sys
import threading

import pytest

from refbank import errors
from refbank.protocol.verdicts import VerdictFilter
from refbank.station import running_calls
from refbank.station.audit.listing import read_page
from refbank.station.audit.records import create_record
from refbank.station.audit.trail import AuditTrail
from refbank.station.calibration.calibrator import Calibrator
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.synchronizer import Synchronizer
from refbank.station.results import Verdict

WRITES = {
    "approve": lambda station, _, patches: station.add_approved_patches(patches),
    "confirm": lambda station, batch_id, _: station.confirm_batch(batch_id),
    "withdraw": lambda station, batch_id, _: station.withdraw_batch(batch_id),
    "sync": lambda station, *_: station.sync_contributions(),
}


@pytest.fixture
def station(line):
    line.create_part_type(capacity=1000)
    with line.open_station() as station:
        yield station


def interrupt_call(run_call, owner, method_name, handle_signal):
    """Run `handle_signal` once `run_call` reaches the method, and then exit like a handler."""

    def run_handler(*_):
        patch.undo()
        handle_signal()
        raise SystemExit

    with pytest.MonkeyPatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(owner, method_name, run_handler)
        run_call()


@pytest.mark.parametrize(
    ("interrupted", "write"),
    [*(("approve", write) for write in WRITES), ("sync", "withdraw"), ("sync", "sync")],
)
def test_a_write_that_would_be_rolled_back_or_deadlock_is_refused(
    line, station, interrupted, write
):
    patches = line.sample_patches(20)
    arguments = station, station.add_approved_patches(patches), patches

    def handle_signal():
        with pytest.raises(errors.InvalidInputError, match="signal handler"):
            WRITES[write](*arguments)
        assert station.get_state().withdrawn_batch_ids == []

    methods = {"approve": (ReferenceSet, "add_batch"), "sync": (Synchronizer, "sync_contributions")}
    interrupt_call(lambda: WRITES[interrupted](*arguments), *methods[interrupted], handle_signal)
    assert station.get_state().patch_count == 20
    WRITES[write](*arguments)


def test_an_approval_between_the_transactions_of_a_sync_is_stored(line, station):
    interrupt_call(
        station.sync_contributions,
        Synchronizer,
        "sync_contributions",
        lambda: station.add_approved_patches(line.sample_patches(20)),
    )
    station.close()
    with line.open_station() as reopened:
        assert reopened.get_state().patch_count == 20


@pytest.mark.parametrize("interrupted", ["calibrate", "import"])
@pytest.mark.parametrize("write", ["calibrate", "import"])
def test_a_calibration_within_a_calibration_is_refused(line, station, interrupted, write):
    line.publish_vectors(line.sample_patches(500))
    parts, path = line.sample_parts(19), line.directory / "calibration.zip"
    calls = {
        "calibrate": lambda: station.calibrate_threshold(parts, 0.05),
        "import": lambda: station.import_calibration(path),
    }
    calibration = calls["calibrate"]()
    station.export_calibration(path)

    def handle_signal():
        with pytest.raises(errors.InvalidInputError, match="signal handler"):
            calls[write]()

    interrupt_call(calls[interrupted], Calibrator, "_delete_unused_files", handle_signal)
    assert calls[write]().threshold == calibration.threshold


@pytest.mark.parametrize("method_name", ["inspect_part", "remove_known_defect"])
def test_a_close_within_the_tracking_of_a_call_releases_the_directory(line, method_name):
    def handle_signal(signal_index, frame, event, _):
        """Python runs a signal handler when a function starts, and after a C function."""
        file_names = [f.f_code.co_filename for f in (frame, frame.f_back)]
        is_tracking = running_calls.__file__ in file_names
        if is_tracking and event in ("call", "c_return") and next(event_indices) == signal_index:
            station.close()
            raise SystemExit

    line.create_part_type()
    argument = line.sample_patches(20) if method_name == "inspect_part" else "scratch"
    for signal_index in itertools.count():
        station, event_indices = line.open_station(scoring="cluster"), itertools.count()
        try:
            with contextlib.suppress(errors.NotFoundError):
                sys.setprofile(functools.partial(handle_signal, signal_index))
                getattr(station, method_name)(argument)
        except SystemExit:
            line.open_station(scoring="cluster").close()
        else:
            break
        finally:
            sys.setprofile(None)
            station.close()
    assert signal_index > 0


def test_an_interrupted_audit_record_affects_no_later_one(tmp_path):
    def handle_signal(signal_index, event_indices, _, event, __):
        if event in ("call", "c_return") and next(event_indices) == signal_index:
            raise KeyboardInterrupt

    def add_records():
        for signal_index in itertools.count():
            trail.add_record(create_record(verdict, "complete", signal_index, None))
            record = create_record(verdict, "interrupted", signal_index, None)
            try:
                sys.setprofile(functools.partial(handle_signal, signal_index, itertools.count()))
                trail.add_record(record)
                sys.setprofile(None)
            except KeyboardInterrupt:
                continue
            trail.close()
            record_counts.put(signal_index + 1)
            return

    trail, record_counts = AuditTrail(tmp_path, "door", 2**30), queue.SimpleQueue()
    verdict = Verdict(outcome="not_inspected", reason="no node answered")
    threading.Thread(target=add_records, daemon=True).start()
    record_count = record_counts.get(timeout=60)
    assert record_count == len(read_page(tmp_path, VerdictFilter(part_id="complete"), 1000)) > 1
