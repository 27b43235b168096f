"""A station's audit entries are those of the decisions that have applied."""

import contextlib
import errno
import shutil
from unittest.mock import Mock

import pytest

from refbank.protocol.audit import StationAttribution
from refbank.station.audit.decision_outbox import DecisionOutbox
from refbank.station.state_files import write_state_file


def count_sent_entries(outbox):
    outbox.send_entries(bank := Mock(), "s1")
    return sum(len(call.args[2]) for call in bank.client.add_station_entries.call_args_list)


@pytest.mark.parametrize("is_applied", [False, True])
def test_a_crash_or_an_error_leaves_an_entry_only_if_the_decision_applied(tmp_path, is_applied):
    (directory := tmp_path / "running").mkdir()
    write_state_file(path := directory / "defect", "protected")
    outbox = DecisionOutbox(directory)
    with (
        contextlib.suppress(OSError),
        outbox.record_decision("override", "crack", StationAttribution(), path),
    ):
        if is_applied:
            write_state_file(path, "overridden")
        crashed_directory = shutil.copytree(directory, tmp_path / "crashed")
        raise OSError(errno.ENOSPC, "No space left on device")
    assert count_sent_entries(outbox) == is_applied
    assert count_sent_entries(DecisionOutbox(crashed_directory)) == is_applied
    assert count_sent_entries(DecisionOutbox(crashed_directory)) == 0


def test_a_calibration_without_an_operator_and_an_import_have_entries(line, tmp_path):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(500))
    with line.open_station() as station:
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        station.export_calibration(tmp_path / "export.zip")
        station.import_calibration(tmp_path / "export.zip")
        line.sync_station(station)
    entries = line.client.list_audit_entries(line.part_type, action="calibration")
    assert ["imported" in entry.description for entry in entries] == [False, True]
