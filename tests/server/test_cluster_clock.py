"""One wrong clock moves no ledger entry's time, and the status lists it."""

import time

import numpy as np
import pytest

from refbank import Client
from refbank.cluster_clock import ClusterClock, compute_correction
from refbank.server.problems import list_clock_problems
from refbank.testing import LocalCluster
from refbank.testing.faults.startup_code import install_startup_code
from refbank.testing.waiting import wait_until

SLOW_CLOCK = "import time\nread_time = time.time\ntime.time = lambda: read_time() - 7200\n"


@pytest.mark.parametrize(
    ("offsets", "expected_correction", "has_problem"),
    [
        ([], 0, False),
        ([0.5, -0.5], 0, False),
        ([7200, 0.1], 0, False),
        ([7200, 7201], 7200, True),
        ([-7200, -7201, 0, -7200], -7200, True),
        ([7200], 0, True),  # Neither clock has a majority.
        ([7200, 7200, 0], 0, True),
    ],
)
def test_a_majority_of_clocks_corrects_the_own_one(offsets, expected_correction, has_problem):
    assert compute_correction(offsets) == expected_correction
    assert bool(list(list_clock_problems("n", offsets))) == has_problem


@pytest.mark.parametrize(("is_agreed", "expected_time"), [(False, 4400.0), (True, 5000.0)])
def test_a_peer_that_knows_a_majority_settles_a_tie(monkeypatch, is_agreed, expected_time):
    clock = ClusterClock()
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    monkeypatch.setattr(time, "time", lambda: 4400.0)
    clock.record_sample("peer", 5000.0, 100.0, is_agreed)
    assert (clock.get_time(), clock.is_agreed()) == (expected_time, False)


def test_a_step_of_the_own_clock_shows_before_the_next_heartbeat(monkeypatch):
    clock = ClusterClock()
    monkeypatch.setattr(time, "monotonic", lambda: 100.0)
    clock.record_sample("peer", 5000.0, 100.0)
    clock.record_sample("late", 5000.0, 90.0)
    monkeypatch.setattr(time, "time", lambda: 4400.0)
    assert clock.list_offsets() == [600.0]
    clock.keep_nodes(["other"])
    assert clock.list_offsets() == []


def test_a_selection_by_time_finds_the_uploads_of_a_node_whose_clock_is_behind(tmp_path):
    environments = [{}, install_startup_code(tmp_path / "clock", SLOW_CLOCK), {}]
    with LocalCluster(tmp_path / "cluster", 3, environment=environments.__getitem__) as cluster:
        client = cluster.create_client()
        client.create_part_type("p", 4, 100)

        def list_wrong_clocks():
            problems = client.get_status().problems
            return [(p.subject, p.message) for p in problems if p.kind == "clock_offset"]

        wait_until(lambda: [s for s, m in list_wrong_clocks() if "2 of 2" in m] == ["node-1"])
        since = time.time() - 60
        for index, endpoint in enumerate(cluster.endpoints):
            with Client([endpoint], cluster.admin_token) as node_client:
                rows = np.full((1, 4), index, np.float32)
                node_client.submit_contribution("p", rows, station_id=f"s{index}", sequence=1)
        assert len(client.find_contributions("p", since=since)) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other clock shows the error")
def test_a_selection_by_time_finds_the_uploads_of_a_sole_node_whose_clock_is_behind(tmp_path):
    environment = install_startup_code(tmp_path / "clock", SLOW_CLOCK)
    with LocalCluster(tmp_path / "cluster", 1, environment=environment) as cluster:
        client, since = cluster.create_client(), time.time() - 60
        client.create_part_type("p", 4, 100)
        client.submit_contribution("p", np.ones((1, 4), np.float32), station_id="s", sequence=1)
        assert client.find_contributions("p", since=since)
