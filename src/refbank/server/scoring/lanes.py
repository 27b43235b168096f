"""The bodies in transit, in lanes that do not block each other. No I/O; the time is an argument."""

from __future__ import annotations

import math
from collections import deque

from refbank.server.scoring.link_window import TARGET_SECONDS, LinkWindow, RateMeter
from refbank.server.scoring.tickets import Demands, Sender, Ticket, TicketQueue

_IDLE_SECONDS, _STALL_SECONDS, _FULL_STALL_SECONDS = 0.06, 0.25, 1.0  # without progress
SLOW_RATIO = 4.0  # between the rates of two bodies that do not share their bottleneck
MIN_LIVE_SHARE = 0.5  # of the link, for which the live window is always large enough
_MAX_SLOW_SHARE = 1 / 3  # of a saturated link, which slow senders may take from the others
_UNHINDERED_SHARE = 0.7  # of a sender's best rate
_CONSTANT_RATE_SHARE = 0.02  # by which the rate of a sender's own link varies
_MIN_UNHINDERED_COUNT, _MAX_UNHINDERED_COUNT = 2, 4
_FAST_BODY_SECONDS = 5.0  # for which two fast bodies show that the link has room
_MIN_RATED_BYTES = 2**16  # A smaller body's time says nothing about its sender's rate.
_CONTENTION_SECONDS = 1.0  # after a refusal for the link's sake
_SHEDDING_SECONDS = 2.0  # after the last refusal
_SHEDDING_SHARE, _DECISION_COUNT = 0.2, 50  # of refusals, and over how many it is averaged
POLL_SECONDS = 0.05  # between two readings of the transfers' progress, while nobody waits


class Lane:
    """Bodies that wait for each other. A slow sender or a background call blocks no other lane."""

    def __init__(self, window: LinkWindow) -> None:
        self.window, self.waiting, self.demands = window, TicketQueue(), Demands()
        self.transfers: set[Ticket] = set()
        self.transfer_bytes = 0  # their full sizes
        self.flowing_count = 0  # of those whose first bytes have arrived
        self.few_ahead_at = -math.inf  # when a credential's only ticket last had few ahead of it
        self.overloaded_at = -math.inf  # when such a ticket was last refused for those ahead
        self.blocked_at = self.link_refused_at = -math.inf  # of a ticket, for the link's sake
        self.announced_at = -math.inf
        self.progressed_at = self.late_at = -math.inf  # when bytes arrived, and a body was late
        self.waiting_since, self.refused_at, self.refused_share = math.inf, -math.inf, 0.0

    @property
    def is_busy(self) -> bool:
        return bool(self.transfers or self.waiting.count)

    @property
    def is_shedding(self) -> bool:
        return self.refused_share > _SHEDDING_SHARE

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

    def has_room(self, ticket: Ticket, now: float) -> bool:
        """Unsolicited bodies could fill the whole window, so they leave half to announced ones."""
        blocking_bytes = self.count_blocking_bytes(ticket.byte_count, now)
        if not blocking_bytes or ticket.deliver_decision is None:
            return not blocking_bytes
        unsolicited_bytes = sum(
            min(other.byte_count - other.received_bytes, ticket.byte_count)
            for other in self.transfers
            if other.is_unsolicited and not other.is_stalled
        )
        return blocking_bytes - unsolicited_bytes < self.window.get_bytes(now) / 2

    def is_blocked(self, now: float) -> bool:
        """Return whether tickets wait for the link, as opposed to the workers."""
        return now < self.blocked_at + TARGET_SECONDS

    def is_contended(self, now: float) -> bool:
        is_waiting = self.waiting.count > 0 and self.is_blocked(now)
        return is_waiting or now < self.link_refused_at + _CONTENTION_SECONDS

    def record_decision(self, is_refused: bool, now: float) -> bool:
        """Return whether the lane is shedding."""
        # Decisions of an earlier overload do not count.
        if now > self.refused_at + _SHEDDING_SECONDS:
            self.refused_share = 0.0
        self.refused_share += (is_refused - self.refused_share) / _DECISION_COUNT
        if is_refused:
            self.refused_at = now
        return self.is_shedding


class Lanes:
    """Live parts begin in `live`. A sender moves to `slow` once it stalls or is overtaken."""

    def __init__(self) -> None:
        self.meter, self._polled_at = RateMeter(), -math.inf  # It measures all live parts.
        self.live = Lane(LinkWindow(self.meter, min_share=MIN_LIVE_SHARE))
        self.slow = Lane(LinkWindow(self.meter, claimed_share=_MAX_SLOW_SHARE))
        self.background = Lane(LinkWindow(None))  # To the others, it is like a download.
        self._fast_bodies = deque(2 * [(-math.inf, 0.0)], 2)  # their ends and rates
        self.all_lanes = self.live, self.slow, self.background
        self.by_ticket: dict[Ticket, Lane] = {}  # of those that wait or are in transit

    def get_link_rate(self) -> float | None:
        return self.live.window.saturated_rate

    def select_lane(self, sender: Sender, is_background: bool = False) -> Lane:
        return self.background if is_background else self.slow if sender.is_slow else self.live

    def update_meters(self, lane: Lane, byte_count: int, now: float) -> None:
        count, lane.progressed_at = len(lane.transfers), now if byte_count else lane.progressed_at
        lane.window.meter.update(byte_count, count, lane.is_busy, now)
        lane.window.flow_meter.update(byte_count, 0, lane.flowing_count > 0, now)
        if lane is not self.background:
            self.meter.update(byte_count, 0, self.live.is_busy or self.slow.is_busy, now)

    def _add_transfer(self, ticket: Ticket, lane: Lane, now: float) -> None:
        self.by_ticket[ticket] = lane
        lane.transfers.add(ticket)
        lane.transfer_bytes += ticket.byte_count
        lane.flowing_count += ticket.is_flowing
        self.update_meters(lane, 0, now)

    def _remove_transfer(self, ticket: Ticket, byte_count: int, now: float) -> Lane:
        lane = self.by_ticket.pop(ticket)
        lane.transfers.remove(ticket)
        lane.transfer_bytes -= ticket.byte_count
        lane.flowing_count -= ticket.is_flowing
        self.update_meters(lane, byte_count, now)
        return lane

    def start_transfer(self, ticket: Ticket, lane: Lane, now: float) -> None:
        ticket.started_at = ticket.progressed_at = now
        ticket.was_sender_slow = (
            ticket.sender.is_slow and ticket.sender.rate < self.meter.get_rate()
        )
        ticket.is_alone = ticket.sender.transfer_count == 0
        ticket.sender.transfer_count += 1
        ticket.sender.best_rate = max(ticket.sender.best_rate, 1.0)
        self._add_transfer(ticket, lane, now)

    def has_own_bottleneck(self, ticket: Ticket, now: float) -> bool:
        """Return whether this node's link would not delay it, and its own path is fast enough.

        A window would then make it wait for the saturated link of other senders.
        """
        sender, link_rate = ticket.sender, self.meter.get_rate()
        is_unhindered = sender.unhindered_count >= _MIN_UNHINDERED_COUNT
        has_room = all(
            now < ended_at + _FAST_BODY_SECONDS and rate > SLOW_RATIO * link_rate
            for ended_at, rate in self._fast_bodies
        )
        has_room &= sender.rate < math.inf or not sender.best_rate  # One body may go unmeasured.
        if not (is_unhindered or has_room):
            return False
        own_bytes, delayed_count, punctual_count = ticket.byte_count, 0, 0
        for other in *self.live.transfers, *self.slow.transfers:
            if other.sender is sender:
                own_bytes += other.byte_count - other.received_bytes
            if now < other.started_at + TARGET_SECONDS or other.sender.rate == math.inf:
                continue
            # The evidence is outdated if the bodies of such senders have become slow.
            rate = other.estimate_rate(0.0, now) * other.sender.transfer_count
            if other.sender.rate > SLOW_RATIO * max(link_rate, rate):
                has_room = False
            if other.sender.unhindered_count >= _MIN_UNHINDERED_COUNT:
                is_delayed = 2 * rate < other.sender.best_rate
                delayed_count += is_delayed
                punctual_count += not is_delayed
        is_unhindered &= delayed_count <= punctual_count + 1
        rate = sender.best_rate if is_unhindered else sender.rate
        return (is_unhindered or has_room) and own_bytes < rate * ticket.get_timeout(now) / 2

    def _record_rate(self, ticket: Ticket, rate: float, now: float) -> None:
        sender, link_rate = ticket.sender, self.meter.get_rate()
        if rate > SLOW_RATIO * link_rate:
            self._fast_bodies.append((now, rate))
        # On a full link, a newcomer's best rate is only its share. But that varies, and is common.
        is_calm = not (self.live.is_contended(now) or self.slow.is_contended(now))
        if not is_calm and abs(rate - sender.best_rate) < _CONSTANT_RATE_SHARE * rate:
            rates = [other.estimate_rate(TARGET_SECONDS, now) for other in self.live.transfers]
            is_calm = 2 * sum(abs(other - rate) < rate / 4 for other in rates) <= len(rates) - 1
        if ticket.is_alone and sender.transfer_count == 0:
            if rate < _UNHINDERED_SHARE * sender.best_rate:
                sender.unhindered_count //= 2
            elif is_calm and sender.best_rate > 1 and rate < _UNHINDERED_SHARE * link_rate:
                sender.unhindered_count = min(sender.unhindered_count + 1, _MAX_UNHINDERED_COUNT)
        elif rate * (sender.transfer_count + 2) < sender.best_rate / 2:
            sender.unhindered_count //= 2
        sender.best_rate = max(sender.best_rate, rate)

    def _mark_slow(self, ticket: Ticket, now: float) -> None:
        ticket.sender.is_slow, ticket.sender.measured_at = True, now
        if self.by_ticket[ticket] is self.live:
            self._remove_transfer(ticket, 0, now)
            self._add_transfer(ticket, self.slow, now)
            self.slow.window.cancel_trial()  # Its rate would count as the trial's gain.

    def poll_transfers(self, max_age_seconds: float, now: float) -> None:
        if now < self._polled_at + max_age_seconds:
            return
        self._polled_at = now
        for lane in self.all_lanes:
            if lane.transfers:
                self.update_meters(lane, sum(t.poll_progress(now) for t in lane.transfers), now)
                for ticket in list(lane.transfers):
                    ticket.is_stalled = self._is_stalled(ticket, lane, now)
                    if ticket.is_stalled:
                        ticket.has_stalled = True
                        self._mark_slow(ticket, now)

    def _is_stalled(self, ticket: Ticket, lane: Lane, now: float) -> bool:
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
        return seconds > (_FULL_STALL_SECONDS if self.live.window.is_full(now) else _STALL_SECONDS)

    def record_first_bytes(self, ticket: Ticket, now: float) -> None:
        lane = self.by_ticket.get(ticket)
        if lane is not None and ticket in lane.transfers and not ticket.is_flowing:
            ticket.is_flowing = True
            lane.flowing_count += 1
            self.update_meters(lane, 0, now)

    def _compare_rates(self, ticket: Ticket, now: float) -> None:
        """Record the rate of the body that has ended, and mark those that it has overtaken."""
        sender, rate = ticket.sender, ticket.estimate_rate(0.0, now + 1e-4)
        # One slow body, as after a lost packet, does not make a fast sender slow.
        sender.rate = rate if sender.rate == math.inf else max(rate, sender.rate / SLOW_RATIO)
        sender.measured_at = now
        self._record_rate(ticket, rate, now)
        window, link_rate = self.live.window, self.meter.get_rate()
        transfers = *self.live.transfers, *self.slow.transfers
        fair_rate = link_rate / (len(transfers) + 1) if ticket.sender.is_slow else 0.0
        is_long = now > ticket.started_at + TARGET_SECONDS
        other_rate = max(ticket.overtaking_rate, fair_rate)
        sender.is_slow = is_long and SLOW_RATIO * sender.rate < other_rate
        # TCP shares a full link unevenly. Only a body that found it nearly free shows slow senders.
        min_rate = link_rate * (1.5 if window.is_full(now) else 0.75)
        is_timed = ticket.deliver_decision is not None  # Without a grant, its start is uncertain.
        if is_timed and ticket.received_bytes == ticket.byte_count and rate > min_rate:
            for other in transfers:
                if other.started_at <= ticket.started_at:
                    other.overtaking_rate = max(other.overtaking_rate, rate)
                    is_long = now > other.started_at + TARGET_SECONDS
                    if is_long and SLOW_RATIO * other.estimate_rate(0.0, now) < rate:
                        self._mark_slow(other, now)

    def finish_transfer(self, ticket: Ticket, is_complete: bool, now: float) -> None:
        new_bytes = ticket.byte_count - ticket.received_bytes if is_complete else 0
        ticket.received_bytes += new_bytes
        ticket.sender.transfer_count -= 1
        lane = self._remove_transfer(ticket, new_bytes, now)
        self.poll_transfers(POLL_SECONDS, now)
        if ticket.has_stalled:  # A pause says nothing about its next body.
            ticket.sender.is_slow = ticket.was_sender_slow
        elif ticket.byte_count >= _MIN_RATED_BYTES and (is_complete or ticket.received_bytes):
            self._compare_rates(ticket, now)
        if is_complete:
            lane.record_decision(False, now)
        if ticket.is_late(now):
            lane.late_at = now
            lane.window.record_late_body(now)
