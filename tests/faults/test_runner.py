"""The sequence of a campaign's faults, and what counts as a failure."""

from unittest.mock import Mock

import pytest

from refbank.testing.faults import channel_faults, runner, targets
from refbank.testing.faults.testbed import RunOptions
from refbank.testing.history import HistoryWriter, check_history, read_history


def test_failpoint_that_no_process_reaches_is_a_violation(tmp_path, monkeypatch):
    monkeypatch.setattr(targets, "_TRIGGER_TIMEOUT_SECONDS", 0.0)
    testbed = Mock(failpoint_directory=tmp_path, history=HistoryWriter(tmp_path, "testbed"))
    runner._inject_faults(testbed, RunOptions(seed=1), ["kill@station-after-send"])
    report = check_history(read_history(tmp_path))
    assert "no process reached the failpoint station-after-send" in report.violations[0].description
    assert report.fault_counts == {}


def test_membership_changes_between_the_drawn_faults():
    names = runner.draw_fault_names(RunOptions(seed=1), 90)
    assert len(names) == 90
    assert set(names[9::10]) == {"add_and_remove_voter", "replace_dead_node"}
    del names[9::10]
    assert len(set(names)) == len(names)


def test_an_aborted_fault_restores_the_policy():
    testbed = Mock()
    with (
        pytest.raises(targets.FailpointNotReachedError),
        channel_faults._use_manual_policy(testbed),
    ):
        raise targets.FailpointNotReachedError("promotion-after-layout")
    policies = dict(call.args for call in testbed.client.set_promotion_policy.call_args_list)
    assert set(policies.values()) == {"auto"}
