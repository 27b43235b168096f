"""The scheduling decisions, in simulated time."""

from collections import defaultdict
from dataclasses import dataclass

import pytest

from refbank.protocol.messages import Credential
from refbank.server.scoring.scheduling import (
    ORDINARY_SEARCH_COUNT,
    Flow,
    Search,
    SearchQueue,
    assign_threads,
)
from refbank.server.scoring.statistics import ScoringStatistics

STEP_SECONDS = 0.002
PART_SECONDS = 0.004
HEALTHY = Flow("healthy", "live", "door")


@dataclass(eq=False)
class SimulatedSearch(Search):
    actual_seconds: float = 0.0
    arrived_at: float = 0.0


class SimulatedNode:
    def __init__(self, thread_count):
        self.queue, self.now = SearchQueue(thread_count), 0.0
        self.latencies, self.refusals = defaultdict(list), defaultdict(int)
        self.used_seconds = defaultdict(float)

    def submit_search(self, flow, seconds=PART_SECONDS, estimated_seconds=None):
        search = SimulatedSearch(
            flow, estimated_seconds or seconds, actual_seconds=seconds, arrived_at=self.now
        )
        forecast = self.queue.create_forecast(flow, search.estimated_seconds, self.now)
        if forecast.is_full(self.now):
            self.refusals[flow] += 1
        else:
            self.queue.add_search(search, forecast, self.now)

    def run(self, seconds, *sources):
        """Each source is an interval in seconds, then the arguments of `submit_search`."""
        for step in range(round(seconds / STEP_SECONDS)):
            self.queue.advance_time(self.now)
            for search in list(self.queue.started):
                if search.used_seconds >= search.actual_seconds - 1e-9:
                    self.queue.remove_search(search, self.now)
                    self.latencies[search.flow].append(self.now - search.arrived_at)
            for interval_seconds, *arguments in sources:
                if step % round(interval_seconds / STEP_SECONDS) == 0:
                    self.submit_search(*arguments)
            expected = assign_threads(
                self.queue.started,
                self.queue.waiting,
                self.queue.thread_count,
                reserves_thread=self.queue.create_forecast(HEALTHY, 0.0, self.now).reserves_thread,
            )
            self.queue.schedule_slices(self.now)
            running = [search for search in self.queue.started if not search.is_paused]
            assert set(running) == set(expected)
            assert len(running) <= self.queue.thread_count
            for search in running:
                self.used_seconds[search.flow] += STEP_SECONDS
            self.now += STEP_SECONDS


@pytest.mark.parametrize("thread_count", [1, 2, 4])
@pytest.mark.parametrize(
    "fault",
    [
        (0.002, Flow("faulty", "live", "door"), 0.02),
        (0.5, Flow("faulty", "live", "door"), 15.0, PART_SECONDS),
        (0.5, Flow("faulty", "live", "hood"), 15.0),
        (0.002, Flow("faulty", "background", "door"), 0.1),
        (0.002, Flow("healthy", "background", "door"), 0.1),
        (0.002, Flow("healthy", "live", "hood"), 0.02),
        (0.5, Flow("healthy", "live", "hood"), 15.0),
    ],
    ids=[
        "flood",
        "unexpectedly slow",
        "slow",
        "bulk",
        "own bulk",
        "flood of a shared credential",
        "slow part type of a shared credential",
    ],
)
def test_only_the_flow_that_overloads_the_node_waits_and_is_refused(fault, thread_count):
    node = SimulatedNode(thread_count)
    node.run(1.0, fault)
    node.run(20.0, fault, (0.1, HEALTHY))
    assert node.refusals[HEALTHY] == 0 < node.refusals[fault[1]]
    assert len(node.latencies[HEALTHY]) == 200
    assert sorted(node.latencies[HEALTHY])[-3] < 1.5 * PART_SECONDS
    assert node.used_seconds[fault[1]] > 0.9 * 20 * max(thread_count - 1, 1)


def test_credential_does_not_get_a_share_for_each_of_its_part_types():
    node, single = SimulatedNode(2), Flow("a", "live", "door")
    flows = [single, *(Flow("b", "live", f"type-{index}") for index in range(5))]
    node.run(30.0, *((0.004, flow, 0.02) for flow in flows))
    assert 0.3 < node.used_seconds[single] / 60 <= 0.5


@pytest.mark.parametrize(("neighbor_id", "expected_count"), [("healthy", 1), ("heavy", 2)])
def test_heavy_credential_leaves_a_thread_only_to_another_credential(neighbor_id, expected_count):
    node, heavy = SimulatedNode(2), Flow("heavy", "live", "door")
    node.run(20.0, (0.004, heavy, 0.02), (0.5, Flow(neighbor_id, "live", "hood")))
    assert node.used_seconds[heavy] / 20 == pytest.approx(expected_count, rel=0.1)


def test_flood_leaves_a_thread_from_its_onset():
    node, flood = SimulatedNode(2), Flow("faulty", "live", "door")
    node.run(0.01, (1.0, HEALTHY))
    for _ in range(40):
        node.submit_search(flood)
    node.run(0.1)
    burst_seconds = ORDINARY_SEARCH_COUNT * PART_SECONDS
    assert node.used_seconds[flood] == pytest.approx(0.1 + burst_seconds / 2)


@pytest.mark.parametrize(("thread_count", "expected_count"), [(1, 0), (2, 0), (4, 2)])
def test_flood_leaves_a_thread_to_the_event_loop_beside_an_ordinary_search(
    thread_count, expected_count
):
    flow = Flow("faulty", "live", "door")
    flood = [Search(flow, PART_SECONDS, virtual_start=4.0, is_excessive=True) for _ in range(8)]
    ordinary = Search(HEALTHY, PART_SECONDS)
    assigned = assign_threads([], [ordinary, *flood], thread_count, reserves_thread=True)
    assert list(assigned) == [ordinary, *flood[:expected_count]]


def test_ordinary_stations_are_served_in_order_of_arrival():
    node, flows = SimulatedNode(1), [Flow(f"s{index}", "live", "door") for index in range(12)]
    for index, flow in enumerate(flows):
        node.submit_search(flow, 0.05 - 0.004 * index)
    node.run(1.0)
    assert list(node.latencies) == flows


def test_busy_part_types_of_one_credential_are_served_in_order_of_arrival():
    node = SimulatedNode(2)
    node.run(5.0, (0.004, Flow("shared", "live", "door")))
    flows = [Flow("shared", "live", name) for name in 30 * ["door"] + 5 * ["hood", "door"]]
    for flow in flows:
        node.submit_search(flow)
    assert [search.flow for search in node.queue.waiting] == flows


@pytest.mark.parametrize("priority", ["live", "background"])
def test_heavy_flow_progresses_while_ordinary_stations_overload_the_node(priority):
    node, heavy = SimulatedNode(1), Flow("heavy", priority, "door")
    stations = [(0.5 + 0.002 * i, Flow(f"s{i}", "live", "door"), 0.02) for i in range(30)]
    node.run(40.0, *stations, (0.1, heavy, 0.02))
    assert 0.01 < node.used_seconds[heavy] / 40 < 0.25
    assert max(node.latencies[heavy]) < 10


def test_burst_is_queued_beside_a_flood_that_has_shortened_its_own_queue():
    node, flood = SimulatedNode(1), (0.002, Flow("faulty", "live", "door"), 0.02)
    node.run(5.0, flood)
    for index in range(30):
        node.submit_search(Flow(f"s{index}", "live", "door"), 0.02)
    assert list(node.refusals) == [flood[1]]


@pytest.mark.parametrize(("reserves_thread", "expected_count"), [(False, 4), (True, 3)])
@pytest.mark.parametrize(("priority", "seconds"), [("live", 15.0), ("background", 0.01)])
def test_slow_and_background_searches_leave_a_thread(
    priority, seconds, reserves_thread, expected_count
):
    waiting = [Search(Flow("faulty", priority, "door"), seconds) for _ in range(8)]
    assigned = assign_threads([], waiting, 4, reserves_thread=reserves_thread)
    assert list(assigned) == waiting[:expected_count]


def test_stall_of_the_node_is_not_charged_to_the_running_search():
    node = SimulatedNode(1)
    node.run(0.002, (1.0, HEALTHY))
    node.now += 5.0
    node.run(0.01)
    assert not node.queue.create_forecast(HEALTHY, PART_SECONDS, node.now).is_delayed


@pytest.mark.parametrize(("role", "expected_core_count"), [("station", 0.35), ("admin", 4.1)])
def test_faulty_station_adds_little_demand_and_no_latency(role, expected_core_count):
    statistics = ScoringStatistics()
    for index in range(10):
        healthy = Credential(credential_id=f"s{index}", role="station", subject="s")
        statistics.record_request("door", healthy, "live", 1, 0.1, 0.01)
        heavy = Credential(credential_id="heavy", role=role, subject="s")
        statistics.record_request("door", heavy, "live", 1, 4.0, 5.0)
    load = statistics.summarize_loads()["door"]
    assert load.core_count == pytest.approx(expected_core_count)
    assert (load.latency_p99_seconds == 0.01) == (role == "station")
