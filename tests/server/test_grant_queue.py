"""The grant queue on a simulated link, which the bodies in transit share equally."""

import math
from collections import Counter
from dataclasses import dataclass, field

import numpy as np
import pytest

from refbank.errors import OverloadedError
from refbank.server.scoring.grant_queue import TICK_SECONDS, GrantQueue
from refbank.server.scoring.tickets import Sender, Ticket

PART_BYTES, STEP_SECONDS = 819_200, 0.005


@dataclass(eq=False)
class Flow:
    parts_per_second: float
    sender_count: int = 24
    sender_rate: float = math.inf  # in bytes per second, which one sender's bodies share
    round_trip_seconds: float = 0.0
    timeout_seconds: float = 2.0
    part_type: str = "door"
    credential_id: str = "admin"
    has_shared_link: bool = False  # `sender_rate` is for all of its senders together.
    is_background: bool = False
    byte_count: int = PART_BYTES
    outcomes: Counter = field(default_factory=Counter)
    latencies: list = field(default_factory=list)

    def __post_init__(self):
        self.senders = [Sender(self.round_trip_seconds) for _ in range(self.sender_count)]


@dataclass(eq=False)
class Body:
    flow: Flow
    created_at: float
    starts_at: float = math.inf
    received_bytes: float = 0.0


class SimulatedLink:
    def __init__(self, parts_per_second):
        self.rate, self.now, self.has_search_room = parts_per_second * PART_BYTES, 100.0, True
        self.queue = GrantQueue(lambda *_: self.has_search_room)
        self.bodies, self.credit_ends, self.rng = {}, {}, np.random.default_rng(0)

    def send_part(self, flow):
        body, sender = Body(flow, self.now), flow.senders[self.rng.integers(flow.sender_count)]
        ticket = Ticket(
            sender=sender,
            byte_count=flow.byte_count,
            count_received_bytes=lambda _: int(body.received_bytes),
            is_background=flow.is_background,
            part_type=flow.part_type,
            credential_id=flow.credential_id,
            deadline=self.now + flow.timeout_seconds,
        )
        self.bodies[ticket] = body
        self.queue.credits.revoke_credit(sender)
        if self.credit_ends.pop(sender, 0) > self.now:
            self.queue.start_ungranted_transfer(ticket, may_refuse=False, now=self.now)
            body.starts_at = self.now
            return
        ticket.deliver_decision = self.deliver_decision
        flow.outcomes["announced"] += 1
        try:
            if self.queue.request_grant(ticket, may_wait=True, now=self.now):
                self.deliver_decision(ticket, None)
        except OverloadedError as error:
            self.deliver_decision(ticket, error)

    def deliver_decision(self, ticket, refusal):
        if refusal is None:
            self.bodies[ticket].starts_at = self.now + ticket.sender.round_trip_seconds
        else:
            self.bodies.pop(ticket).flow.outcomes["refused"] += 1

    def move_bytes(self):
        moving = {t: b for t, b in self.bodies.items() if b.starts_at <= self.now}
        paths = {t: b.flow if b.flow.has_shared_link else t.sender for t, b in moving.items()}
        counts, rate = Counter(paths.values()), self.rate
        limits = {t: b.flow.sender_rate / counts[paths[t]] for t, b in moving.items()}
        for index, ticket in enumerate(sorted(limits, key=limits.get)):
            rate -= (share := min(limits[ticket], rate / (len(limits) - index)))
            if share:
                self.queue.lanes.record_first_bytes(ticket, self.now)
            moving[ticket].received_bytes += share * STEP_SECONDS

    def finish_bodies(self):
        for ticket, body in list(self.bodies.items()):
            is_complete = body.received_bytes >= ticket.byte_count
            if ticket in self.bodies and (is_complete or self.now > ticket.deadline):
                self.bodies.pop(ticket).flow.outcomes["scored" if is_complete else "late"] += 1
                self.queue.finish_ticket(ticket, is_complete=is_complete, now=self.now)
                if is_complete:
                    body.flow.latencies.append(self.now - body.created_at)
                    sender = ticket.sender
                    seconds = self.queue.issue_credit(sender, sender, ticket.byte_count, self.now)
                    self.credit_ends[sender] = self.now + seconds

    def run_flows(self, seconds, *flows):
        for step in range(round(seconds / STEP_SECONDS)):
            for flow in flows:
                for _ in range(self.rng.poisson(flow.parts_per_second * STEP_SECONDS)):
                    self.send_part(flow)
            self.move_bytes()
            self.now += STEP_SECONDS
            self.finish_bodies()
            if self.queue.needs_ticks and step % round(TICK_SECONDS / STEP_SECONDS) == 0:
                self.queue.run_tick(self.now)


def count_losses(flow):
    return flow.outcomes["refused"] + flow.outcomes["late"]


@pytest.mark.parametrize("factor", [1.5, 10])
@pytest.mark.parametrize(
    ("link_rate", "options"),
    [
        (3, {}),
        (15, {}),
        (150, {}),
        (15, {"sender_count": 1}),
        (15, {"sender_count": 3000}),
        (15, {"round_trip_seconds": 0.15}),
        (15, {"sender_rate": 2 * PART_BYTES, "sender_count": 200}),
    ],
)
def test_overloaded_link_stays_full_and_recovers(link_rate, options, factor):
    link, flow = SimulatedLink(link_rate), Flow(link_rate / 3, **options)
    link.run_flows(5, flow)
    flow.parts_per_second, flow.outcomes = factor * link_rate, Counter()
    link.run_flows(20, flow)
    assert flow.outcomes["scored"] > 0.85 * 20 * link_rate
    assert link.queue.lanes.get_link_rate() == pytest.approx(link.rate, rel=0.25)
    flow.parts_per_second = 0
    link.run_flows(3, flow)
    assert not (link.bodies or link.queue.lanes.by_ticket or link.queue.needs_ticks)


@pytest.mark.parametrize(("sender_count", "round_trip_seconds"), [(50, 0.0), (8, 0.1)])
def test_node_below_its_capacity_needs_few_announcements(sender_count, round_trip_seconds):
    link = SimulatedLink(150)
    flow = Flow(sender_count / 2, sender_count, round_trip_seconds=round_trip_seconds)
    link.run_flows(20, flow)
    assert count_losses(flow) == 0
    assert flow.outcomes["announced"] < sender_count + 0.05 * flow.outcomes["scored"]


def test_credits_are_for_what_the_link_carries_in_a_second():
    link = SimulatedLink(15)
    link.run_flows(5, Flow(3, 1))
    seconds = [link.queue.issue_credit(i, Sender(0.0), PART_BYTES, link.now) for i in range(1000)]
    assert 10 <= np.count_nonzero(seconds) <= 15


def test_window_follows_a_download_that_takes_part_of_the_link():
    link, flow = SimulatedLink(30), Flow(100)
    for link_rate in 30, 8, 30:
        link.rate, flow.outcomes = link_rate * PART_BYTES, Counter()
        link.run_flows(15, flow)
        assert flow.outcomes["scored"] > 0.85 * 15 * link_rate


@pytest.mark.parametrize("sender_rate", [0, 20_000, PART_BYTES])
@pytest.mark.parametrize("sender_count", [1, 20])
def test_dead_or_slow_senders_cost_the_others_no_part(sender_rate, sender_count):
    link, flow = SimulatedLink(15), Flow(4)
    link.run_flows(30, flow, Flow(5, sender_count, sender_rate))
    assert flow.outcomes["scored"] > 100 and count_losses(flow) == 0


def test_sender_is_served_again_after_a_pause_beside_slow_senders():
    link, flow = SimulatedLink(1500), Flow(4, 1, timeout_seconds=0.5)
    slow_flow = Flow(2, 4, PART_BYTES / 4, timeout_seconds=10)
    for sender_rate, seconds in (math.inf, 10), (0, 1), (math.inf, 1), (math.inf, 15):
        flow.sender_rate, flow.outcomes = sender_rate, Counter()
        link.run_flows(seconds, flow, slow_flow)
    assert flow.outcomes["scored"] > 40 and count_losses(flow) == 0


@pytest.mark.parametrize("local_parts_per_second", [0, 8])
@pytest.mark.parametrize("plant_rate", [1.5, 15])
def test_saturated_uplink_of_one_plant_costs_other_plants_no_part(
    plant_rate, local_parts_per_second
):
    link, local_flow = SimulatedLink(1500), Flow(local_parts_per_second, 4)
    flows = [
        Flow(2, 1, n * PART_BYTES, timeout_seconds=10, credential_id=str(n)) for n in (4, 5, 8)
    ]
    link.run_flows(10, local_flow, *flows)
    plant = Flow(36, 18, plant_rate * PART_BYTES, timeout_seconds=10, has_shared_link=True)
    link.run_flows(30, local_flow, plant, *flows)
    assert sum(map(count_losses, [local_flow, *flows])) == 0


@pytest.mark.xfail(strict=True, reason="Each of the plant's stations is granted a first body.")
def test_plant_far_beyond_its_uplink_still_gets_parts_scored():
    link, local_flow = SimulatedLink(1500), Flow(8, 4)
    link.run_flows(10, local_flow)
    plant = Flow(36, 18, 1.5 * PART_BYTES, timeout_seconds=10, has_shared_link=True)
    link.run_flows(30, local_flow, plant)
    assert plant.outcomes["scored"] > 0.5 * 30 * 1.5


@pytest.mark.xfail(strict=True, reason="A new sender's first bodies must show its bottleneck.")
def test_line_that_starts_beside_a_saturated_plant_loses_no_part():
    link = SimulatedLink(1500)
    plant = Flow(36, 18, 15 * PART_BYTES, timeout_seconds=10, has_shared_link=True)
    flows = [Flow(2, 1, n * PART_BYTES, timeout_seconds=10) for n in (3, 4, 7)]
    link.run_flows(10, plant)
    link.run_flows(20, plant, *flows)
    assert sum(map(count_losses, flows)) == 0


def test_several_quiet_part_types_lose_no_part_beside_a_flood():
    link, flows = SimulatedLink(15), [Flow(1.2, 1, part_type=name) for name in "abcd"]
    link.run_flows(30, *flows, Flow(45))
    assert sum(map(count_losses, flows)) == 0


def test_only_new_connections_lack_credits_while_the_workers_are_the_limit():
    link = SimulatedLink(150)
    link.has_search_room = False
    link.run_flows(3, Flow(500, 10_000))
    assert link.queue.issue_credit(1, Sender(0.0), PART_BYTES, link.now) > 0
    assert link.queue.issue_credit(2, Sender(0.0), PART_BYTES, link.now, is_new=True) == 0


def test_slow_senders_fill_a_fast_link_together():
    link, flow = SimulatedLink(150), Flow(60, 2000, PART_BYTES, timeout_seconds=5)
    link.run_flows(20, flow)
    assert flow.outcomes["scored"] > 1000 and count_losses(flow) == 0


@pytest.mark.parametrize("options", [{"part_type": "hood"}, {"credential_id": "station"}])
def test_quiet_part_type_or_credential_loses_no_part_beside_a_flood(options):
    link, flow = SimulatedLink(15), Flow(1.5, 2, **options)
    link.run_flows(30, flow, Flow(150))
    assert flow.outcomes["scored"] > 30 and count_losses(flow) == 0


def test_background_calls_advance_and_cost_live_parts_nothing():
    link, flow = SimulatedLink(15), Flow(4)
    bulk = Flow(3, 4, timeout_seconds=30, is_background=True, byte_count=2**23)
    link.run_flows(30, flow, bulk)
    assert count_losses(flow) == 0 and bulk.outcomes["scored"] > 20


@pytest.mark.parametrize("sender_count", [1, 100])
def test_burst_that_fits_its_timeout_is_not_refused(sender_count):
    link, flow = SimulatedLink(15), Flow(0, sender_count, timeout_seconds=30)
    for _ in range(2):  # The second one meets a link that is known to be saturated.
        for _ in range(100):
            link.send_part(flow)
        link.run_flows(7.5)
    assert flow.outcomes["scored"] == 200


def test_parts_wait_for_the_workers_and_are_refused_before_their_timeout():
    link, flow = SimulatedLink(150), Flow(50, 10_000)  # They have no credits.
    link.run_flows(2, flow)
    for seconds, expects_refusal in (0.3, False), (3, True):
        link.has_search_room = False
        link.run_flows(seconds, flow)
        link.has_search_room = True
        link.run_flows(1, flow)
        assert (flow.outcomes["refused"] > 0, flow.outcomes["late"]) == (expects_refusal, 0)


@pytest.mark.parametrize(("timeout_seconds", "is_stopped"), [(2.0, True), (30.0, False)])
def test_bodies_without_grants_are_stopped_only_if_they_would_be_late(timeout_seconds, is_stopped):
    link, flow = SimulatedLink(15), Flow(100)
    link.run_flows(3, flow)
    link.run_flows(2)
    link.queue.lanes.live.announced_at = -math.inf  # Only such callers remain.
    sender, refusal_count = Sender(0.0, timeout_seconds=timeout_seconds), 0
    for _ in range(40):
        ticket = Ticket(sender=sender, byte_count=PART_BYTES, count_received_bytes=lambda _: 0)
        try:
            link.queue.start_ungranted_transfer(ticket, may_refuse=True, now=link.now)
        except OverloadedError:
            refusal_count += 1
    assert (refusal_count > 25) if is_stopped else (refusal_count == 0)
