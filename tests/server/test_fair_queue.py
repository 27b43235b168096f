"""The scheduling decisions, in simulated time."""

from collections import defaultdict
from dataclasses import dataclass

import pytest

from refbank.errors import OverloadedError
from refbank.protocol.call_options import Extension
from refbank.protocol.messages import Credential
from refbank.server.scoring.fair_queue import MAX_BACKLOG_SECONDS, FairQueue, Job
from refbank.server.scoring.statistics import ScoringStatistics

STEP_SECONDS, PART_SECONDS = 0.002, 0.004
HEALTHY, FAULTY = ("healthy", "live", "door"), ("faulty", "live", "door")


@dataclass(eq=False, kw_only=True)
class SimulatedJob(Job):
    flow: tuple
    seconds: float
    arrived_at: float


class SimulatedNode:
    """Its workers follow `ScoringWorkers`, with slices of one step. They merge no jobs."""

    def __init__(self, worker_count, efficiency=1.0):
        self.efficiency = efficiency
        self.queue, self.now = FairQueue(worker_count), 0.0
        self.stacks = [[] for _ in range(worker_count)]
        self.latencies, self.refusals = defaultdict(list), defaultdict(int)
        self.used_seconds = defaultdict(float)

    def submit_job(self, flow, seconds=PART_SECONDS, merge_key=None):
        job = SimulatedJob(
            account_key=flow[:2],
            workload=flow[2],
            patch_count=800,
            merge_key=merge_key,
            flow=flow,
            seconds=seconds,
            arrived_at=self.now,
        )
        try:
            self.queue.add_job(job, self.now)
        except OverloadedError:
            self.refusals[flow] += 1
        return job

    def run_slice(self, stack):
        if stack and (urgent := self.queue.claim_urgent_work(stack[-1])):
            stack.append(urgent)
        elif not stack and (work := self.queue.claim_work(0)):
            stack.append(work[0])
        if stack:
            job, seconds = stack[-1].jobs[0], STEP_SECONDS * self.efficiency
            self.queue.charge_batch(stack[-1], seconds, STEP_SECONDS, self.now)
            self.used_seconds[job.flow] += STEP_SECONDS
            if job.used_seconds >= job.seconds - 1e-9:
                self.queue.finish_batch(stack.pop(), is_complete=True)
                if stack:
                    stack[-1].worker_count += 1
                self.latencies[job.flow].append(self.now + STEP_SECONDS - job.arrived_at)

    def run(self, seconds, *sources):
        """Each source is an interval in seconds, then the arguments of `submit_job`."""
        for step in range(round(seconds / STEP_SECONDS)):
            for interval_seconds, *arguments in sources:
                if step % round(interval_seconds / STEP_SECONDS) == 0:
                    self.submit_job(*arguments)
            for stack in self.stacks:
                self.run_slice(stack)
            self.now += STEP_SECONDS


@pytest.mark.parametrize("worker_count", [1, 2, 4, 8])
@pytest.mark.parametrize(
    "fault",
    [
        (0.002, FAULTY, 0.02),
        (0.5, FAULTY, 15.0),
        (0.5, ("faulty", "live", "hood"), 15.0),
        (0.002, ("faulty", "background", "door"), 0.1),
        (0.002, ("healthy", "background", "door"), 0.1),
    ],
    ids=["flood", "unexpectedly slow", "slow", "bulk", "own bulk"],
)
def test_only_the_account_that_overloads_the_node_waits_and_is_refused(fault, worker_count):
    node = SimulatedNode(worker_count)
    node.run(1.0, fault)
    node.run(20.0, fault, (0.1, HEALTHY))
    assert node.refusals[HEALTHY] == 0 < node.refusals[fault[1]]
    assert len(node.latencies[HEALTHY]) == 200
    assert sorted(node.latencies[HEALTHY])[-3] < 1.5 * PART_SECONDS
    assert node.used_seconds[fault[1]] > 0.9 * 20 * worker_count


def test_far_part_of_a_healthy_credential_yields_to_its_other_parts():
    node = SimulatedNode(1)
    node.run(1.0, (0.1, HEALTHY))
    node.submit_job(("healthy", "live", "door"), 15.0)
    node.run(2.0, (0.1, HEALTHY))
    assert len(node.latencies[HEALTHY]) == 30 and max(node.latencies[HEALTHY]) < 0.05


def test_credential_does_not_get_a_share_for_each_of_its_part_types():
    node, single = SimulatedNode(2), ("a", "live", "door")
    flows = [("b", "live", f"type-{index}") for index in range(5)]
    node.run(30.0, (0.03, single, 0.02), *((0.004, flow, 0.02) for flow in flows))
    assert node.used_seconds[single] / 60 > 0.15


def test_flood_falls_behind_before_it_has_used_any_time():
    node = SimulatedNode(1)
    node.run(0.01, (1.0, HEALTHY))
    for _ in range(40):
        node.submit_job(FAULTY)
    assert node.queue.waiting.index(node.submit_job(HEALTHY)) <= 12


def test_ordinary_stations_are_served_in_order_of_arrival():
    node, flows = SimulatedNode(1), [(f"s{index}", "live", "door") for index in range(12)]
    for index, flow in enumerate(flows):
        node.submit_job(flow, 0.016 - 0.001 * index)
    node.run(1.0)
    assert list(node.latencies) == flows


def test_lone_credential_is_served_in_order_of_arrival_at_any_load():
    node = SimulatedNode(2)
    node.run(5.0, (0.002, ("shared", "live", "door")), (0.5, ("shared", "live", "hood")))
    names = 30 * ["door"] + 5 * ["hood", "door"]
    jobs = [node.submit_job(("shared", "live", name)) for name in names]
    assert node.queue.waiting[-40:] == jobs and not any(job.is_delayed for job in jobs)


@pytest.mark.parametrize("priority", ["live", "background"])
def test_heavy_account_progresses_while_ordinary_stations_overload_the_node(priority):
    node, heavy = SimulatedNode(1), ("heavy", priority, "door")
    stations = [(0.5 + 0.002 * i, (f"s{i}", "live", "door"), 0.02) for i in range(30)]
    node.run(40.0, *stations, (0.1, heavy, 0.02))
    assert 0.01 < node.used_seconds[heavy] / 40 < 0.25
    assert max(node.latencies[heavy]) < 10


@pytest.mark.parametrize("efficiency", [1.0, 0.4])
def test_overload_bounds_the_latency_of_the_parts_that_are_served(efficiency):
    node = SimulatedNode(2, efficiency)
    sources = [(0.1 + 0.002 * i, (f"s{i}", "live", "door"), 0.02) for i in range(60)]
    node.run(2.0, *sources)
    node.latencies.clear()
    node.run(8.0, *sources)
    assert sum(node.used_seconds.values()) > 0.99 * 20 and node.refusals
    assert max(map(max, node.latencies.values())) < 1.6 * MAX_BACKLOG_SECONDS


def test_only_the_first_of_a_credentials_far_parts_delays_healthy_ones():
    node = SimulatedNode(1)
    node.run(1.0, *((0.1, (f"s{index}", "live", "door")) for index in range(3)))
    for _ in range(4):
        node.submit_job(FAULTY, 0.3)
    node.run(5.0, (0.02, HEALTHY), (2.5, FAULTY, 0.3))
    assert max(node.latencies[HEALTHY]) < 0.05


def test_usual_cost_follows_when_all_parts_become_slow():
    node, flows = SimulatedNode(2), [(f"s{index}", "live", "door") for index in range(6)]
    node.run(2.0, *((1.0, flow) for flow in flows))
    node.run(10.0, *((1.0, flow, 0.2) for flow in flows))
    assert not node.submit_job(flows[0]).is_delayed


@pytest.mark.parametrize(("credential_count", "is_shedding"), [(60, True), (1, False)])
def test_node_sheds_only_while_it_refuses_ordinary_stations(credential_count, is_shedding):
    node = SimulatedNode(2)
    flows = [(f"s{index % credential_count}", "live", "door") for index in range(60)]
    node.run(4.0, (0.1, HEALTHY), *((0.1 + 0.002 * i, flow, 0.02) for i, flow in enumerate(flows)))
    reply = node.queue.answer_probe(HEALTHY[:2], node.now)
    assert reply.is_shedding == reply.is_full == is_shedding
    node.run(8.0, *((1.0 + 0.02 * i, flow, 0.02) for i, flow in enumerate(flows)))
    assert not node.queue.answer_probe(HEALTHY[:2], node.now).is_shedding


def test_announced_parts_wait_only_for_a_long_backlog():
    node = SimulatedNode(2)
    node.run(2.0, (0.1, HEALTHY))
    assert node.queue.has_room(0, 0) and not node.queue.has_room(1000, 1000)
    node.queue.check_account(HEALTHY[:2], node.now)


def test_requests_that_wait_in_their_sockets_count_as_backlog():
    node = SimulatedNode(2)
    node.queue.inflow = 100, 2 * MAX_BACKLOG_SECONDS
    node.submit_job(HEALTHY)
    assert node.refusals[HEALTHY] == 1


def test_only_measured_jobs_of_one_version_are_merged_and_idle_workers_get_a_share():
    node, flows = SimulatedNode(2), [(f"s{index}", "live", "door") for index in range(7)]
    node.run(0.1, *((1.0, flow) for flow in flows))
    new = node.submit_job(("new", "live", "door"), merge_key="v1")
    jobs = [node.submit_job(flow, merge_key="v1") for flow in flows]
    other = node.submit_job(flows[0], merge_key="v2")
    batches = [node.queue.claim_work(idle_count)[0].jobs for idle_count in (0, 1, 0, 0)]
    assert batches == [[new], jobs[:4], jobs[4:], [other]]


@pytest.mark.parametrize(("seconds", "expected_counts"), [(0.004, (1, 1)), (0.048, (2, 4))])
def test_short_search_gets_workers_before_later_jobs_and_more_idle_ones(seconds, expected_counts):
    node = SimulatedNode(8)
    node.run(1.0, (1.0, HEALTHY, seconds))
    node.submit_job(HEALTHY)
    batch, _ = node.queue.claim_work(7)
    batch.is_joinable = True
    node.submit_job(("other", "live", "door"))
    while node.queue.claim_work(0)[0] is batch:
        pass
    assert batch.worker_count == expected_counts[0]
    while batch.worker_count < 8 and node.queue.claim_work(0):
        pass
    assert batch.worker_count == expected_counts[1]


def test_oldest_long_search_gets_all_workers_but_those_that_start_the_next_two():
    node, flows = SimulatedNode(16), [(f"s{index}", "live", "door") for index in range(6)]
    node.run(1.0, *((1.0, flow, 0.12) for flow in flows))
    jobs = [node.submit_job(flow, merge_key="v1") for flow in flows]
    for _ in range(16):
        node.queue.claim_work(0)[0].is_joinable = True
    first, *others = node.queue.running
    assert [batch.jobs for batch in node.queue.running] == [[job] for job in jobs[:3]]
    assert [batch.worker_count for batch in node.queue.running] == [14, 1, 1]
    assert node.queue.list_other_batches(first) == others


@pytest.mark.parametrize(
    ("seconds", "priority", "expected_count"),
    [(0.004, "live", 0), (0.048, "live", 3), (0.2, "live", 7), (0.2, "background", 6)],
)
def test_idle_workers_join_a_search_at_once(seconds, priority, expected_count):
    node, flow = SimulatedNode(8), ("s", priority, "door")
    node.run(1.0, (1.0, flow, seconds))
    node.submit_job(flow)
    batch, _ = node.queue.claim_work(7)
    batch.is_joinable = True
    assert node.queue.claim_idle_workers(batch, 7, 7) == expected_count == batch.worker_count - 1
    assert not node.queue.has_work(7 - expected_count) or expected_count == 7


@pytest.mark.parametrize(("worker_count", "is_delayed"), [(16, False), (4, True)])
def test_station_of_a_heavy_part_type_is_ordinary_on_a_large_node(worker_count, is_delayed):
    node, heavy = SimulatedNode(worker_count), ("heavy", "live", "hood")
    stations = [(0.5, (f"s{index}", "live", "door")) for index in range(6)]
    node.run(10.0, *stations, (2.0, heavy, 0.64))
    assert node.submit_job(heavy).is_delayed == is_delayed


@pytest.mark.parametrize("first_count", [3, 5, 6])
def test_announced_parts_of_a_line_spread_evenly_over_two_nodes(first_count):
    nodes, flows = (
        [SimulatedNode(2), SimulatedNode(2)],
        [(f"s{i}", "live", "door") for i in range(6)],
    )
    for node in nodes:
        node.run(1.0, *((1.0, flow) for flow in flows))

    def probe_node(index, flow, other_seconds=None):
        extension = Extension(announces_part=True, other_backlog_seconds=other_seconds)
        return (
            nodes[index].queue.answer_probe(flow[:2], nodes[index].now, extension).backlog_seconds
        )

    indices = [int(position >= first_count) for position in range(6)]
    # In a tie, a part stays with its first node, whatever the rounding.
    backlogs = [0.999 * probe_node(*pair) for pair in zip(indices, flows, strict=True)]
    choices = [
        1 - index if probe_node(1 - index, flow, backlog) < backlog else index
        for index, flow, backlog in zip(indices, flows, backlogs, strict=True)
    ]
    assert sum(choices) == 3
    nodes[0].run(0.1)
    assert probe_node(0, HEALTHY) == 0


def record_requests(statistics, credential_id, role, thread_seconds, latency_seconds):
    credential = Credential(credential_id=credential_id, role=role, subject="s")
    for _ in range(10):
        statistics.record_request("door", credential, 1, thread_seconds, latency_seconds)


@pytest.mark.parametrize(("role", "expected_core_count"), [("station", 0.35), ("admin", 4.1)])
def test_faulty_station_adds_little_demand_and_no_latency(role, expected_core_count):
    statistics = ScoringStatistics()
    for index in range(10):
        record_requests(statistics, f"s{index}", "station", 0.01, 0.01)
    record_requests(statistics, "heavy", role, 4.0, 5.0)
    load = statistics.summarize_loads()["door"]
    assert load.core_count == pytest.approx(expected_core_count)
    assert (load.latency_p99_seconds == 0.01) == (role == "station")


def test_lone_station_credential_counts_in_full():
    statistics = ScoringStatistics()
    record_requests(statistics, "shared", "station", 4.0, 0.3)
    load = statistics.summarize_loads()["door"]
    assert (load.core_count, load.latency_p99_seconds) == pytest.approx((4.0, 0.3))
    assert load.parts_per_second == 1


@pytest.mark.parametrize("worker_count", [1, 2])
def test_slow_searches_yield_to_background_jobs_of_another_credential(worker_count):
    node, bulk = SimulatedNode(worker_count), ("healthy", "background", "door")
    node.run(1.0, (0.1, HEALTHY))
    node.run(5.0, (0.5, FAULTY, 60.0))
    node.submit_job(bulk)
    node.run(5.0, (0.5, FAULTY, 60.0))
    assert len(node.latencies[bulk]) == 1
