"""What replaces the removal guard while a node of release 0.5.0 keeps the cluster from listing."""

import time
from dataclasses import dataclass
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from refbank.errors import OverloadedError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.heads import HeadStatement
from refbank.station.inspection import removal_tracker
from refbank.station.inspection.unlisted_retractions import check_unlisted_retraction
from refbank.station.results import Verdict

PASS = Verdict(outcome="pass", version=1, threshold=1.0, scoring="local")


@dataclass
class Bank:
    scorer: object = None
    timeout_seconds: float = 0.0

    def score_patches(self, part, version=None, top_count=None):
        return self.scorer(version)


def check_pass(score_part, failing_since=None):
    """Version 2 has the retraction, and the head is version 3."""
    status = SimpleNamespace(unlisted_version=2, head_version=3, failing_since=failing_since)
    paths = SimpleNamespace(get_status=lambda: status, cluster_scorer=score_part)
    options = CallOptions("live", time.monotonic() + 3600)
    return check_unlisted_retraction(PASS, np.zeros((1, 1)), Bank(), paths, options)


@pytest.mark.parametrize(
    ("error_type", "failing_since", "expected"),
    [
        pytest.param(OverloadedError, 0.0, "not_inspected", id="overloaded, failing replica"),
        pytest.param(OverloadedError, None, "pass", id="overloaded, loading replica"),
        pytest.param(UnavailableError, 0.0, "pass", id="outage"),
    ],
)
def test_an_overloaded_cluster_is_no_outage_for_a_failing_replica(
    error_type, failing_since, expected
):
    def refuse_part(_):
        raise error_type("refused")

    assert check_pass(refuse_part, failing_since).outcome == expected


@pytest.mark.parametrize("served_version", [1, 3], ids=["lagging node", "current node"])
def test_a_pass_is_checked_on_a_version_that_the_nodes_have_loaded(served_version):
    def score_part(version):
        if version not in (None, 3):
            raise UnavailableError(f"version={version} is loading")
        version = version or served_version
        return SimpleNamespace(version=version, distances=np.array([0.0 if version == 1 else 2.0]))

    assert "fails on version=3" in check_pass(score_part).reason


def open_tracker(directory):
    bank, binding = SimpleNamespace(part_type_id="p"), SimpleNamespace(identity=None)
    tracker = removal_tracker.RemovalTracker(directory, bank, binding, lambda head: None)
    tracker.trust_stored_list()
    return tracker


def create_head(version):
    part_type = SimpleNamespace(part_type_id="p")
    return HeadStatement(
        cluster=None, part_type=part_type, version=version, digest="", retracted_version=version
    )


def test_neither_a_later_retraction_nor_a_restart_extends_the_time_limit(tmp_path, monkeypatch):
    def list_refused_versions(seconds):
        clock.seconds = seconds
        return [version for version in (6, 5, 4) if tracker.describe_missing_list(version, 0.0)]

    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)
    clock.time = lambda: 1e9 + clock.seconds
    monkeypatch.setattr(removal_tracker, "time", clock)
    tracker = open_tracker(tmp_path)
    for clock.seconds, version in [(0.0, 5), (600.0, 6), (700.0, 4)]:  # The last node lags.
        tracker.describe_missing_list(4, 0.0)
        tracker.observe_head(create_head(version))
    assert list(map(list_refused_versions, (899.0, 900.0, 1500.0))) == [[], [4], [5, 4]]
    tracker.close()
    tracker = open_tracker(tmp_path)
    assert list_refused_versions(1500.0) == [5, 4]
    tracker.close()
    clock.seconds = 899.0
    tracker = open_tracker(tmp_path)
    assert list(map(list_refused_versions, (899.0, 900.0))) == [[], [4]]
    tracker.close()


def test_after_a_slow_opening_parts_wait_for_the_detection_of_an_outage(tmp_path, monkeypatch):
    clock = SimpleNamespace(seconds=1.0, monotonic=lambda: clock.seconds, time=lambda: 1e9)
    monkeypatch.setattr(removal_tracker, "time", clock)
    tracker = open_tracker(tmp_path)
    tracker.observe_head(replace(create_head(0), epoch="0", removal_revision=1))
    clock.seconds = 10.0
    tracker._bank.client = SimpleNamespace(submit_call=lambda call: None)
    tracker.start(lambda url, has_quorum: None)
    _, wait_end = tracker._find_missing_list(1)
    tracker.close()
    assert wait_end == 10.0 + removal_tracker._WAIT_SECONDS
