"""Decides when the body of a score request may be sent. No I/O; the time is an argument.

A caller without a *credit* announces its body, and waits for a *grant*. It gets one while the bytes
in transit fit the link's window and the workers have room, and a refusal if that would take too
long. Replies carry credits while nobody waits. See journal/part-admission.md.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Hashable
from typing import NamedTuple

from refbank.errors import OverloadedError
from refbank.server.scoring.fair_queue import DecayingSum
from refbank.server.scoring.link_window import TARGET_SECONDS, LinkWindow, RateMeter
from refbank.server.scoring.tickets import Sender, Ticket, TicketQueue

TICK_SECONDS = 0.02
_FIRST_KEEPALIVE_TICK, _KEEPALIVE_SECONDS = 8, 0.15  # of a ticket; between two to one sender
_POLL_SECONDS = 0.05  # between two readings of the transfers' progress, while nobody waits
_IDLE_SECONDS, _STALL_SECONDS, _FULL_STALL_SECONDS = 0.06, 0.25, 1.0  # without progress
_MAX_STALLED_COUNT = 2  # of one sender's bodies
_SLOW_RATIO = 4.0  # between the rates of two bodies that do not share their bottleneck
_MIN_LIVE_SHARE = 0.5  # of the link, for which the live window is always large enough
_MAX_SLOW_SHARE = 1 / 3  # of a saturated link, which slow senders may take from the others
_MIN_RATED_BYTES = 2**16  # A smaller body's time says nothing about its sender's rate.
_ARRIVAL_SECONDS = 0.05  # after its grant, a body counts in the workers' backlog

# A burst may wait. A queue that does not drain absorbs nothing, so it is then kept short.
_BURST_SECONDS = 1.0  # from the first wait; also the longest wait for the workers
_MAX_LINK_WAIT_SECONDS, _MAX_BACKGROUND_WAIT_SECONDS = 2.0, 4.0
_OVERLOAD_SECONDS = 4.0  # without bursts, after the refusal of a credential's only ticket
_MAX_BURST_COUNT = 8  # of one sender's live parts; each costs it a connection
_MIN_WAIT_SECONDS, _MAX_WAIT_SECONDS, _WAIT_PART_COUNT = 0.1, 0.5, 6
_SHEDDING_SHARE, _DECISION_COUNT = 0.2, 50  # of refusals, and over how many it is averaged
_COSTLY_REFUSAL_COUNT = 300  # in the last 2 s; they take a few percent of a core
# Bodies without a grant are stopped if there are this many, and the link needs this long for them.
_MAX_UNGRANTED_COUNT, _MAX_UNGRANTED_SECONDS = 4, 0.5

# All credits together are for what arrives in this time, or for this many bodies.
_CREDIT_BUDGET_SECONDS, _MIN_CREDIT_COUNT = 1.0, 4
# The second applies once half of that budget is taken, so that idle callers do not keep it all.
_CREDIT_SECONDS, _SHORT_CREDIT_SECONDS = 60.0, 2.0
_REFUSAL_SECONDS = 1.0  # without new credits
# A distant sender gains most from a credit, and its rate understates the link's. So it gets one
# beyond the budget while there are few, unless the link has recently been saturated.
_DISTANT_SECONDS, _MAX_DISTANT_COUNT = 0.005, 16
_CHALLENGE_SECONDS = 1.0  # between two challengers whose rates were unknown, for each live body


class _Credit(NamedTuple):
    sender: Sender
    byte_count: int
    expires_at: float


class _Lane:
    """Bodies that wait for each other. A slow sender or a background call blocks no other lane."""

    def __init__(self, window: LinkWindow) -> None:
        self.window, self.waiting = window, TicketQueue()
        self.transfers: set[Ticket] = set()
        self.transfer_bytes = 0  # their full sizes
        self.flowing_count = 0  # of those whose first bytes have arrived
        self.few_ahead_at = -math.inf  # when a credential's only ticket last had few ahead of it
        self.overloaded_at = -math.inf  # when such a ticket was last refused for those ahead
        self.progressed_at = -math.inf  # when bytes last arrived
        self.waiting_since, self.refused_at, self.refused_share = math.inf, -math.inf, 0.0

    @property
    def is_busy(self) -> bool:
        return bool(self.transfers or self.waiting.count)

    def count_blocking_bytes(self, byte_count: float, now: float) -> float:
        """Return the bytes that would share the link with a new body, or 0 if it has room."""
        window_bytes = self.window.get_bytes(now)
        if self.transfer_bytes < window_bytes:
            return 0
        blocking_bytes = sum(
            min(ticket.byte_count - ticket.received_bytes, byte_count)
            for ticket in self.transfers
            if not ticket.is_stalled
        )
        return blocking_bytes if blocking_bytes >= window_bytes else 0

    def record_decision(self, is_refused: bool, now: float) -> bool:
        """Return whether the lane is shedding."""
        self.refused_share += (is_refused - self.refused_share) / _DECISION_COUNT
        if is_refused:
            self.refused_at = now
        return self.refused_share > _SHEDDING_SHARE


class GrantQueue:
    def __init__(self, has_search_room: Callable[[int, int], bool]) -> None:
        """`has_search_room` gets the numbers of live parts just begun, and of all in transit."""
        self._has_search_room, self._meter = has_search_room, RateMeter()
        self._live = _Lane(LinkWindow(self._meter, min_share=_MIN_LIVE_SHARE))
        self._slow = _Lane(LinkWindow(self._meter, claimed_share=_MAX_SLOW_SHARE))
        self._background = _Lane(LinkWindow(None))  # To the others, it is like a download.
        self._all_lanes = self._live, self._slow, self._background
        self._lanes: dict[Ticket, _Lane] = {}  # of those that wait or are in transit
        self._polled_at = self._challenged_at = -math.inf
        self._challenger: Ticket | None = None  # the last one whose sender's rate was known
        self._credits: dict[Hashable, _Credit] = {}  # by connection
        self._credit_bytes, self._credits_checked_at = 0, -math.inf
        self._refusals, self.needs_ticks = DecayingSum(), False

    def get_link_rate(self) -> float | None:
        return self._live.window.saturated_rate

    def _select_lane(self, sender: Sender, is_background: bool = False) -> _Lane:
        return self._background if is_background else self._slow if sender.is_slow else self._live

    def is_contended(self, sender: Sender, now: float) -> bool:
        lane = self._select_lane(sender)
        return lane.waiting.count > 0 or now < lane.refused_at + _REFUSAL_SECONDS

    def record_search(self, is_refused: bool, now: float) -> bool:
        """Count the workers' decision on a live part. Return whether the node is shedding."""
        return self._live.record_decision(is_refused, now)

    # Credits

    def issue_credit(self, holder: Hashable, sender: Sender, byte_count: int, now: float) -> float:
        """Return for how many seconds `holder` may send one body without a grant, or 0."""
        self.revoke_credit(holder)
        lane = self._select_lane(sender)
        if self.is_contended(sender, now) or self._live.waiting.count:
            return 0.0
        if lane.window.is_saturated(now) and lane.count_blocking_bytes(byte_count, now):
            return 0.0
        if now > self._credits_checked_at + TARGET_SECONDS + 1e-5 * len(self._credits):
            for other in [k for k, credit in self._credits.items() if credit.expires_at < now]:
                self.revoke_credit(other)
            self._credits_checked_at = now
        used_bytes = self._credit_bytes + lane.transfer_bytes + byte_count
        budget_bytes = max(
            self._meter.get_rate() * _CREDIT_BUDGET_SECONDS, _MIN_CREDIT_COUNT * byte_count
        )
        seconds = _CREDIT_SECONDS if 2 * used_bytes <= budget_bytes else _SHORT_CREDIT_SECONDS
        if (
            sender.round_trip_seconds > _DISTANT_SECONDS
            and not (sender.credit_count or self._live.window.is_saturated(now))
            and len(self._credits) + len(self._lanes) < _MAX_DISTANT_COUNT
        ):
            seconds = _CREDIT_SECONDS
        elif used_bytes > budget_bytes:
            return 0.0
        self._credits[holder] = _Credit(sender, byte_count, now + seconds)
        self._credit_bytes += byte_count
        sender.credit_count += 1
        return seconds

    def revoke_credit(self, holder: Hashable) -> None:
        if (credit := self._credits.pop(holder, None)) is not None:
            self._credit_bytes -= credit.byte_count
            credit.sender.credit_count -= 1

    # Transfers

    def _update_meters(self, lane: _Lane, byte_count: int, now: float) -> None:
        count, lane.progressed_at = len(lane.transfers), now if byte_count else lane.progressed_at
        lane.window.meter.update(byte_count, count, lane.is_busy, now)
        lane.window.flow_meter.update(byte_count, 0, lane.flowing_count > 0, now)
        if lane is not self._background:
            self._meter.update(byte_count, 0, self._live.is_busy or self._slow.is_busy, now)

    def _add_transfer(self, ticket: Ticket, lane: _Lane, now: float) -> None:
        self._lanes[ticket] = lane
        lane.transfers.add(ticket)
        lane.transfer_bytes += ticket.byte_count
        lane.flowing_count += ticket.is_flowing
        self._update_meters(lane, 0, now)

    def _remove_transfer(self, ticket: Ticket, byte_count: int, now: float) -> _Lane:
        lane = self._lanes.pop(ticket)
        lane.transfers.remove(ticket)
        lane.transfer_bytes -= ticket.byte_count
        lane.flowing_count -= ticket.is_flowing
        self._update_meters(lane, byte_count, now)
        return lane

    def _start_transfer(self, ticket: Ticket, lane: _Lane, now: float) -> None:
        ticket.started_at = ticket.progressed_at = now
        self._add_transfer(ticket, lane, now)

    def _mark_slow(self, ticket: Ticket, now: float) -> None:
        ticket.sender.is_slow = True
        if self._lanes[ticket] is self._live:
            self._remove_transfer(ticket, 0, now)
            self._add_transfer(ticket, self._slow, now)
            self._slow.window.cancel_trial()  # Its rate would count as the trial's gain.

    def _poll_transfers(self, max_age_seconds: float, now: float) -> None:
        if now < self._polled_at + max_age_seconds:
            return
        self._polled_at = now
        for lane in self._all_lanes:
            if lane.transfers:
                self._update_meters(lane, sum(t.poll_progress(now) for t in lane.transfers), now)
                for ticket in list(lane.transfers):
                    ticket.is_stalled = self._is_stalled(ticket, lane, now)
                    if ticket.is_stalled:
                        self._mark_slow(ticket, now)

    def _is_stalled(self, ticket: Ticket, lane: _Lane, now: float) -> bool:
        seconds = now - ticket.progressed_at - 2 * ticket.sender.round_trip_seconds
        if seconds < _IDLE_SECONDS or ticket.received_bytes == ticket.byte_count:
            return False
        if ticket.is_stalled:
            return True
        if ticket.received_bytes == 0 and now > lane.progressed_at + _IDLE_SECONDS:
            # The lane waits for this sender alone. A mistake costs the link's time for one body.
            body_seconds = ticket.byte_count / (self.get_link_rate() or math.inf)
            return seconds > min(body_seconds / 2, _STALL_SECONDS)
        # On a full link, TCP's own unfairness stalls some bodies, and a dead sender costs nothing.
        return seconds > (_FULL_STALL_SECONDS if self._live.window.is_full(now) else _STALL_SECONDS)

    def record_first_bytes(self, ticket: Ticket, now: float) -> None:
        lane = self._lanes.get(ticket)
        if lane is not None and ticket in lane.transfers and not ticket.is_flowing:
            ticket.is_flowing = True
            lane.flowing_count += 1
            self._update_meters(lane, 0, now)

    def start_ungranted_transfer(self, ticket: Ticket, *, may_refuse: bool, now: float) -> None:
        """Count a body that has begun. Raise OverloadedError if its sender should be stopped."""
        lane = self._select_lane(ticket.sender, ticket.is_background)
        self._poll_transfers(_POLL_SECONDS, now)
        if blocking_bytes := lane.count_blocking_bytes(ticket.byte_count, now):
            self.needs_ticks = True
            max_bytes = max(
                self._meter.get_rate() * _MAX_UNGRANTED_SECONDS, 2 * lane.window.get_bytes(now)
            )
            is_full = blocking_bytes > max_bytes and len(lane.transfers) >= _MAX_UNGRANTED_COUNT
            if may_refuse and is_full and lane.window.is_saturated(now):
                raise self._refuse_ticket(ticket, lane, now)
        ticket.is_flowing = True
        self._start_transfer(ticket, lane, now)

    def _compare_rates(self, ticket: Ticket, now: float) -> None:
        """Record the rate of the body that has ended, and mark those that it has overtaken."""
        ticket.sender.rate = rate = ticket.estimate_rate(0.0, now + 1e-4)
        window, link_rate = self._live.window, self._meter.get_rate()
        transfers = *self._live.transfers, *self._slow.transfers
        fair_rate = link_rate / (len(transfers) + 1) if ticket.sender.is_slow else 0.0
        is_long = now > ticket.started_at + TARGET_SECONDS
        other_rate = max(ticket.overtaking_rate, fair_rate)
        ticket.sender.is_slow = is_long and _SLOW_RATIO * rate < other_rate
        # TCP shares a full link unevenly. Only a body that found it nearly free shows slow senders.
        min_rate = link_rate * (1.5 if window.is_full(now) else 0.75)
        is_timed = ticket.deliver_decision is not None  # Without a grant, its start is uncertain.
        if is_timed and ticket.received_bytes == ticket.byte_count and rate > min_rate:
            for other in transfers:
                if other.started_at <= ticket.started_at:
                    other.overtaking_rate = max(other.overtaking_rate, rate)
                    is_long = now > other.started_at + TARGET_SECONDS
                    if is_long and _SLOW_RATIO * other.estimate_rate(0.0, now) < rate:
                        self._mark_slow(other, now)

    def finish_ticket(self, ticket: Ticket, *, is_complete: bool, now: float) -> None:
        """End its wait or its transfer, if it has one."""
        if (lane := self._lanes.get(ticket)) is None:
            return
        if ticket not in lane.transfers:
            self._remove_waiting_ticket(ticket, now)
            return
        new_bytes = ticket.byte_count - ticket.received_bytes if is_complete else 0
        ticket.received_bytes += new_bytes
        self._remove_transfer(ticket, new_bytes, now)
        self._poll_transfers(_POLL_SECONDS, now)
        if ticket.byte_count >= _MIN_RATED_BYTES and (is_complete or ticket.received_bytes):
            self._compare_rates(ticket, now)
        if ticket.is_late(now):
            lane.window.record_late_body(now)
        if lane.waiting.count:
            self._grant_waiting_tickets(lane, now)

    # Grants

    def _has_room(self, ticket: Ticket, lane: _Lane, now: float) -> bool:
        return not lane.count_blocking_bytes(ticket.byte_count, now) and self._can_search(lane, now)

    def _can_search(self, lane: _Lane, now: float) -> bool:
        if lane is self._background:  # The workers delay such a job, or refuse its announcement.
            return True
        new_count = sum(ticket.started_at > now - _ARRIVAL_SECONDS for ticket in lane.transfers)
        return self._has_search_room(new_count, len(lane.transfers))

    def _find_challenger(self, tickets: list[Ticket], now: float) -> Ticket | None:
        """Return one whose sender may be far faster than those that fill the live window.

        It passes the window, since only its rate can show that their bottleneck is not the link.
        """
        lane = self._live
        rates = [ticket.estimate_rate(TARGET_SECONDS, now) for ticket in lane.transfers]
        min_rate = max(_SLOW_RATIO * max(rates, default=math.inf), 1.5 * self._meter.get_rate())
        for ticket in tickets:
            if ticket.sender.rate < math.inf:
                is_due = self._challenger not in lane.transfers
            else:
                is_due = now > self._challenged_at + _CHALLENGE_SECONDS * len(rates)
            if (
                is_due
                and ticket.sender.rate > min_rate
                and ticket.deliver_decision is not None
                and all(other.sender is not ticket.sender for other in lane.transfers)
            ):
                if not self._can_search(lane, now):
                    break
                if ticket.sender.rate < math.inf:
                    self._challenger = ticket
                else:
                    self._challenged_at = now
                return ticket
        return None

    def _refuse_ticket(self, ticket: Ticket, lane: _Lane, now: float) -> OverloadedError:
        is_link = lane.count_blocking_bytes(ticket.byte_count, now)
        self._refusals.add_value(1.0, now)
        return OverloadedError(
            f"this node's {'link' if is_link else 'scoring queue'} is full: {lane.waiting.count} "
            f"requests wait, and {len(lane.transfers)} are in transit",
            is_shedding=lane.record_decision(True, now),
            is_costly=self._refusals.value > _COSTLY_REFUSAL_COUNT,
        )

    def _predict_rate(self, lane: _Lane) -> float:
        """Stalled senders lower the rate briefly, and the live lane regains its share at once."""
        meter = lane.window.meter
        link_rate = max(self._meter.get_long_rate(), self._meter.get_rate())
        share = _MIN_LIVE_SHARE if lane is self._live else 0.0
        return max(meter.get_rate(), meter.get_long_rate(), share * link_rate, 1.0)

    def estimate_wait(self, ticket: Ticket) -> float:
        """Return the seconds until the grants of the tickets that would precede `ticket`."""
        lane = self._select_lane(ticket.sender, ticket.is_background)
        if not lane.waiting.count:
            return 0.0
        mean_bytes = lane.waiting.byte_count / lane.waiting.count
        return lane.waiting.count_tickets_ahead(ticket) * mean_bytes / self._predict_rate(lane)

    def estimate_backlog(self, ticket: Ticket) -> float:
        """Like `estimate_wait`, but with the bodies in transit, by which replicas also differ."""
        lane = self._select_lane(ticket.sender, ticket.is_background)
        if not (lane.transfers and (rate := lane.window.meter.get_rate())):
            return self.estimate_wait(ticket)
        byte_count = sum(
            t.byte_count - t.received_bytes for t in lane.transfers if not t.is_stalled
        )
        return self.estimate_wait(ticket) + min(byte_count / rate, _MAX_WAIT_SECONDS)

    def _compute_max_wait(self, ticket: Ticket, lane: _Lane, now: float) -> tuple[float, float]:
        """Return the longest wait that the queue's length allows, and that the deadline allows."""
        rate, timeout_seconds = self._predict_rate(lane), ticket.deadline - now
        body_seconds = ticket.byte_count / rate
        max_seconds = min(
            max(_WAIT_PART_COUNT * body_seconds, _MIN_WAIT_SECONDS), _MAX_WAIT_SECONDS
        )
        is_burst = now < lane.waiting_since + _BURST_SECONDS
        if not lane.waiting.has_credential(ticket):  # Another one's flood does not count.
            is_burst |= now < lane.few_ahead_at + _BURST_SECONDS
        elif lane.refused_share > _SHEDDING_SHARE:
            is_burst = False
        is_burst &= now > lane.overloaded_at + _OVERLOAD_SECONDS
        is_burst &= ticket.sender.waiting_count < _MAX_BURST_COUNT
        if ticket.deliver_decision is not None and ticket.is_background:
            max_seconds = _MAX_BACKGROUND_WAIT_SECONDS
        elif ticket.deliver_decision is not None and is_burst:
            max_seconds = _MAX_LINK_WAIT_SECONDS if self._can_search(lane, now) else _BURST_SECONDS
        # It shares the link with a full window, which holds the remainders of the other bodies.
        shared_seconds = 1.5 * (body_seconds + 2 * lane.window.get_bytes(now) / rate)
        transfer_seconds = max(min(shared_seconds, timeout_seconds / 2), 1.5 * body_seconds)
        return max_seconds, timeout_seconds - transfer_seconds

    def request_grant(self, ticket: Ticket, *, may_wait: bool, now: float) -> bool:
        """Return True for a grant, or False if `ticket` waits. Raise OverloadedError otherwise."""
        lane = self._select_lane(ticket.sender, ticket.is_background)
        self._poll_transfers(TICK_SECONDS, now)
        if (not lane.waiting.count and self._has_room(ticket, lane, now)) or (
            lane is self._live and may_wait and self._find_challenger([ticket], now)
        ):
            if ticket.deliver_decision is not None:
                self._start_transfer(ticket, lane, now)
            return True
        if not may_wait:
            raise OverloadedError("this node has no room for an optional request")
        if (
            not lane.waiting.has_credential(ticket)
            and lane.waiting.count_tickets_ahead(ticket) <= 2
        ):
            lane.few_ahead_at = now
        max_seconds = (
            _MAX_BACKGROUND_WAIT_SECONDS if ticket.is_background else _MAX_LINK_WAIT_SECONDS
        )
        ticket.expires_at = min(now + max_seconds, (now + ticket.deadline) / 2)
        # Until then, the rate may be far below what the link carries.
        is_flooding = ticket.sender.waiting_count >= _MAX_BURST_COUNT and not ticket.is_background
        if is_flooding or lane.window.is_saturated(now) or not self._can_search(lane, now):
            max_seconds, deadline_seconds = self._compute_max_wait(ticket, lane, now)
            if self.estimate_wait(ticket) > min(max_seconds, deadline_seconds):
                if not lane.waiting.has_credential(ticket) and lane.few_ahead_at < now:
                    lane.overloaded_at = now
                raise self._refuse_ticket(ticket, lane, now)
            ticket.expires_at = now + min(deadline_seconds, max_seconds + _MAX_WAIT_SECONDS)
        self._add_waiting_ticket(ticket, lane, now)
        return ticket.deliver_decision is None

    def _add_waiting_ticket(self, ticket: Ticket, lane: _Lane, now: float) -> None:
        self._lanes[ticket], self.needs_ticks = lane, True
        lane.waiting.add_ticket(ticket)
        lane.waiting_since = min(lane.waiting_since, now)
        self._update_meters(lane, 0, now)

    def _remove_waiting_ticket(self, ticket: Ticket, now: float, ends_turn: bool = False) -> None:
        lane = self._lanes.pop(ticket)
        lane.waiting.remove_ticket(ticket, ends_turn=ends_turn)
        if not lane.waiting.count:
            lane.waiting_since = math.inf
        self._update_meters(lane, 0, now)

    def _grant_ticket(self, ticket: Ticket, lane: _Lane, now: float) -> None:
        self._remove_waiting_ticket(ticket, now, ends_turn=True)
        if ticket.deliver_decision is not None:
            self._start_transfer(ticket, lane, now)
            ticket.deliver_decision(ticket, None)

    def _grant_waiting_tickets(self, lane: _Lane, now: float) -> None:
        while (ticket := next(iter(lane.waiting), None)) and self._has_room(ticket, lane, now):
            stalled = (
                t for t in self._slow.transfers if t.is_stalled and t.sender is ticket.sender
            )
            if len(list(stalled)) < _MAX_STALLED_COUNT:
                self._grant_ticket(ticket, lane, now)
            else:  # It would send all of them at once when it resumes.
                self._expire_ticket(ticket, lane, now)

    def _expire_ticket(self, ticket: Ticket, lane: _Lane, now: float) -> None:
        self._remove_waiting_ticket(ticket, now)
        if ticket.deliver_decision is not None:
            ticket.deliver_decision(ticket, self._refuse_ticket(ticket, lane, now))

    def run_tick(self, now: float) -> None:
        """Call it every TICK_SECONDS while `needs_ticks` is set."""
        self._poll_transfers(0.0, now)
        for ticket in self._lanes:
            ticket.tick_count += 1
            is_due = ticket.tick_count > _FIRST_KEEPALIVE_TICK and now >= ticket.sender.keepalive_at
            if is_due and ticket.send_keepalive is not None:
                ticket.sender.keepalive_at = now + _KEEPALIVE_SECONDS
                ticket.send_keepalive()
        for lane in self._all_lanes:
            self._update_meters(lane, 0, now)
            for ticket in list(lane.waiting):
                if now > ticket.expires_at:
                    self._expire_ticket(ticket, lane, now)
                elif (other := self._select_lane(ticket.sender, ticket.is_background)) is not lane:
                    self._remove_waiting_ticket(ticket, now)
                    self._add_waiting_ticket(ticket, other, now)
        needs_ticks = False
        if self._live.transfers and self._live.window.is_saturated(now):
            self._background.window.prevent_growth(now)
        for lane in self._all_lanes:
            self._grant_waiting_tickets(lane, now)
            first = next(iter(lane.waiting), None)
            blocking_bytes = lane.count_blocking_bytes(first.byte_count if first else math.inf, now)
            round_trip_seconds = min(
                (t.sender.round_trip_seconds for t in lane.transfers), default=0
            )
            lane.window.adjust(
                blocking_bytes, first.byte_count if first else 0, round_trip_seconds, now
            )
            self._grant_waiting_tickets(lane, now)
            if lane is self._live and (challenger := self._find_challenger([*lane.waiting], now)):
                self._grant_ticket(challenger, lane, now)
            needs_ticks |= bool(lane.waiting.count or blocking_bytes) or lane.window.has_trial
        self.needs_ticks = needs_ticks
