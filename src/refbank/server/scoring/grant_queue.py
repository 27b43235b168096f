"""Decides when the body of a score request may be sent. No I/O; the time is an argument.

A caller without a *credit* announces its body, and waits for a *grant*. It gets one while the bytes
in transit fit the link's window and the workers have room, and a refusal if that would take too
long. Replies carry credits while nobody waits for the link, since an overloaded CPU must not also
handle an announcement for each part. See journal/part-admission.md.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Hashable

from refbank.errors import OverloadedError
from refbank.server.scoring.credits import Credits
from refbank.server.scoring.fair_queue import DecayingSum
from refbank.server.scoring.lanes import (
    MIN_LIVE_SHARE,
    POLL_SECONDS,
    SLOW_RATIO,
    Lane,
    Lanes,
)
from refbank.server.scoring.link_window import TARGET_SECONDS
from refbank.server.scoring.tickets import Sender, Ticket

TICK_SECONDS = 0.02
_FIRST_KEEPALIVE_TICK, _KEEPALIVE_SECONDS = 8, 0.15  # of a ticket; between two to one sender
_MAX_STALLED_COUNT = 2  # of one sender's bodies
_ARRIVAL_SECONDS = 0.05  # after its grant, a body counts in the workers' backlog

# A queue that does not drain absorbs nothing, so in an overload it is short: some parts' time,
# within limits, or a small share of the timeout.
_WAIT_PART_COUNT, _MIN_WAIT_SECONDS, _MAX_WAIT_SECONDS, _TIMEOUT_SHARE = 6, 0.17, 0.5, 1 / 30
_OVERLOAD_SECONDS = 4.0  # after the refusal of a credential's only ticket
# Otherwise a burst may wait this long, if it arrives within this time from many senders.
_BURST_SECONDS, _MAX_SENDER_COUNT = 1.0, 8  # the tickets of one; each costs it a connection
# And this many may wait for the link, for half of their timeouts, as a program's threads do.
_MAX_LINK_COUNT = 128
_LONG_WAIT_SECONDS = 4.0  # of a background call, and of any ticket once the node is shedding
_COSTLY_REFUSAL_COUNT = 300  # in the last 2 s; they take a few percent of a core
# Bodies without a grant are stopped if there are this many, and the link needs this long for them.
# Beside announced ones, that time is halved. Otherwise it is this share of their timeout, if that
# is longer and none has been late.
_MAX_UNGRANTED_COUNT, _MAX_UNGRANTED_SECONDS, _UNGRANTED_TIMEOUT_SHARE = 4, 0.5, 0.25
# While the workers limit the rate, the link's is unknown, and callers probe before they send.
_CPU_LIMITED_FACTOR = 8.0
_CHALLENGE_SECONDS = 1.0  # between two challengers whose rates were unknown, for each live body


class GrantQueue:
    def __init__(self, has_search_room: Callable[[int, int], bool]) -> None:
        """`has_search_room` gets the numbers of live parts just begun, and of all in transit."""
        self._has_search_room, self.lanes, self.credits = has_search_room, Lanes(), Credits()
        self._challenged_at = self._workers_refused_at = -math.inf
        self._challenger: Ticket | None = None  # the last one whose sender's rate was known
        self._refusals, self.needs_ticks = DecayingSum(), False

    def count_refusal(self, now: float) -> bool:
        """Return whether refusals, by the workers too, are frequent enough to be costly."""
        self._refusals.add_value(1.0, now)
        if now > self.lanes.live.link_refused_at + _OVERLOAD_SECONDS:
            self._workers_refused_at = now
        return self._refusals.value > _COSTLY_REFUSAL_COUNT

    def issue_credit(
        self, holder: Hashable, sender: Sender, byte_count: int, now: float, *, is_new: bool = False
    ) -> float:
        """Return for how many seconds `holder` may send one body without a grant, or 0.

        With `is_new`, it has sent no part yet. Many such parts may come at once, so they wait.
        """
        self.credits.revoke_credit(holder)
        lane, live = self.lanes.select_lane(sender), self.lanes.live
        if lane.is_contended(now) or live.is_contended(now):
            return 0.0
        if is_new and (lane.waiting.count or not self._can_search(lane, now)):
            return 0.0
        if lane.window.is_saturated(now) and lane.count_blocking_bytes(byte_count, now):
            return 0.0
        favors_distant = not live.window.is_saturated(now)
        rate = max(self.lanes.meter.get_rate(), live.window.flow_meter.get_rate())
        if now < self._workers_refused_at + _OVERLOAD_SECONDS:
            rate *= _CPU_LIMITED_FACTOR
        return self.credits.add_credit(
            holder,
            sender,
            byte_count,
            rate,
            lane.transfer_bytes,
            now,
            favors_distant=favors_distant,
        )

    def start_ungranted_transfer(self, ticket: Ticket, *, may_refuse: bool, now: float) -> None:
        """Count a body that has begun. Raise OverloadedError if its sender should be stopped."""
        lane = self.lanes.select_lane(ticket.sender, ticket.is_background)
        self.lanes.poll_transfers(POLL_SECONDS, now)
        # On a collapsed link, many bodies stall, and so count in no window.
        own_count = ticket.sender.transfer_count if may_refuse else 0
        has_many = own_count >= 2 * _MAX_UNGRANTED_COUNT
        if has_many and 3 * self._count_stalled_bodies(ticket.sender) > own_count:
            lane.blocked_at = now
            raise self._refuse_ticket(ticket, lane, now)
        if blocking_bytes := lane.count_blocking_bytes(ticket.byte_count, now):
            self.needs_ticks = True
            seconds = _MAX_UNGRANTED_SECONDS
            if now < lane.announced_at + _OVERLOAD_SECONDS:
                seconds /= 2
            elif now > lane.late_at + _OVERLOAD_SECONDS:
                seconds = max(seconds, _UNGRANTED_TIMEOUT_SHARE * ticket.sender.timeout_seconds)
            max_bytes = max(lane.window.meter.get_rate() * seconds, 2 * lane.window.get_bytes(now))
            is_full = blocking_bytes > max_bytes and len(lane.transfers) >= _MAX_UNGRANTED_COUNT
            ticket.deadline = now + ticket.sender.timeout_seconds
            is_full = is_full and not self.lanes.has_own_bottleneck(ticket, now)
            if may_refuse and is_full and lane.window.is_saturated(now):
                lane.blocked_at = now
                raise self._refuse_ticket(ticket, lane, now)
        ticket.is_flowing, ticket.is_unsolicited = True, may_refuse
        self.lanes.start_transfer(ticket, lane, now)

    def finish_ticket(self, ticket: Ticket, *, is_complete: bool, now: float) -> None:
        """End its wait or its transfer, if it has one."""
        if (lane := self.lanes.by_ticket.get(ticket)) is None:
            return
        if ticket not in lane.transfers:
            self._remove_waiting_ticket(ticket, now)
            return
        self.lanes.finish_transfer(ticket, is_complete, now)
        if lane.waiting.count:
            self._grant_waiting_tickets(lane, now)

    def _count_stalled_bodies(self, sender: Sender) -> int:
        return sum(t.is_stalled and t.sender is sender for t in self.lanes.slow.transfers)

    def _has_room(self, ticket: Ticket, lane: Lane, now: float) -> bool:
        if not lane.has_room(ticket, now):
            lane.blocked_at = now
            return False
        return ticket.deliver_decision is None or self._can_search(lane, now)

    def _can_search(self, lane: Lane, now: float) -> bool:
        if lane is self.lanes.background:
            return True  # The workers delay such a job, or refuse its announcement.
        new_count = sum(ticket.started_at > now - _ARRIVAL_SECONDS for ticket in lane.transfers)
        return self._has_search_room(new_count, len(lane.transfers))

    def _may_pass_window(self, ticket: Ticket, lane: Lane, now: float) -> bool:
        ticket.is_unsolicited = (
            ticket.deliver_decision is not None
            and not ticket.is_background
            and lane.is_blocked(now)
            and self.lanes.has_own_bottleneck(ticket, now)
            and self._can_search(lane, now)
        )
        return ticket.is_unsolicited

    def _find_challenger(self, tickets: list[Ticket], now: float) -> Ticket | None:
        """Return one whose sender may be far faster than those that fill the live window.

        It passes the window, since only its rate can show that their bottleneck is not the link.
        """
        lane = self.lanes.live
        rates = [ticket.estimate_rate(TARGET_SECONDS, now) for ticket in lane.transfers]
        known_rate = max((rate for rate in rates if rate < math.inf), default=0.0)
        min_rate = max(SLOW_RATIO * known_rate, 1.5 * self.lanes.meter.get_rate())
        for ticket in tickets if rates else ():
            if ticket.sender.rate < math.inf:
                is_due = self._challenger not in lane.transfers
            else:
                is_due = now > self._challenged_at + _CHALLENGE_SECONDS * len(rates)
                is_due &= math.inf not in rates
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

    def _refuse_ticket(self, ticket: Ticket, lane: Lane, now: float) -> OverloadedError:
        if is_link := lane.is_blocked(now):
            lane.link_refused_at = now
            ticket.sender.forget_slow_rate(self.lanes.meter.get_rate(), now)
        return OverloadedError(
            f"this node's {'link' if is_link else 'scoring queue'} is full: {lane.waiting.count} "
            f"requests wait, and {len(lane.transfers)} are in transit",
            is_shedding=lane.record_decision(True, now) and not ticket.is_minor,
            was_announced=is_link,
        )

    def _predict_rate(self, lane: Lane) -> float:
        """Stalled senders lower the rate briefly, and the live lane regains its share at once."""
        meter = lane.window.meter
        link_rate = max(self.lanes.meter.get_long_rate(), self.lanes.meter.get_rate())
        share = MIN_LIVE_SHARE if lane is self.lanes.live else 0.0
        return max(meter.get_rate(), meter.get_long_rate(), share * link_rate, 1.0)

    def estimate_wait(self, ticket: Ticket) -> float:
        """Return the seconds until the grants of the tickets that would precede `ticket`."""
        lane = self.lanes.select_lane(ticket.sender, ticket.is_background)
        if not lane.waiting.count:
            return 0.0
        mean_bytes = lane.waiting.byte_count / lane.waiting.count
        return lane.waiting.count_tickets_ahead(ticket) * mean_bytes / self._predict_rate(lane)

    def estimate_backlog(self, ticket: Ticket) -> float:
        """Like `estimate_wait`, but with the bodies in transit, by which replicas also differ."""
        lane = self.lanes.select_lane(ticket.sender, ticket.is_background)
        if not (lane.transfers and (rate := lane.window.meter.get_rate())):
            return self.estimate_wait(ticket)
        byte_count = sum(
            t.byte_count - t.received_bytes for t in lane.transfers if not t.is_stalled
        )
        return self.estimate_wait(ticket) + min(byte_count / rate, _MAX_WAIT_SECONDS)

    def _compute_max_wait(self, ticket: Ticket, lane: Lane, now: float) -> float:
        """Return the longest wait that the load allows."""
        body_seconds = ticket.byte_count / self._predict_rate(lane)
        seconds = min(max(_WAIT_PART_COUNT * body_seconds, _MIN_WAIT_SECONDS), _MAX_WAIT_SECONDS)
        if ticket.deliver_decision is None:
            return seconds
        timeout_seconds = ticket.get_timeout(now)
        seconds = max(seconds, _TIMEOUT_SHARE * timeout_seconds)
        is_first = not lane.waiting.has_credential(ticket)
        if ticket.is_background:
            seconds = _LONG_WAIT_SECONDS
        is_overloaded = now < lane.overloaded_at + _OVERLOAD_SECONDS
        if not ticket.is_minor and (is_overloaded or (lane.is_shedding and not is_first)):
            return seconds
        # Another credential's flood does not end a burst.
        started_at = max(lane.waiting_since, lane.few_ahead_at if is_first else -math.inf)
        if now < started_at + _BURST_SECONDS and ticket.sender.waiting_count < _MAX_SENDER_COUNT:
            seconds = max(seconds, _BURST_SECONDS)
        if lane.is_blocked(now):
            seconds = max(seconds, min(timeout_seconds / 2, _MAX_LINK_COUNT * body_seconds))
        return seconds

    def _estimate_transfer(self, ticket: Ticket, lane: Lane, now: float) -> float:
        """It shares the link with a full window, which holds the remainders of other bodies."""
        rate = self._predict_rate(lane)
        shared_seconds = 1.5 * (ticket.byte_count + 2 * lane.window.get_bytes(now)) / rate
        shared_seconds = max(shared_seconds, 1.2 * ticket.byte_count / ticket.sender.rate)
        seconds = min(shared_seconds, 0.6 * ticket.get_timeout(now))
        if SLOW_RATIO * rate < ticket.sender.rate < math.inf:  # It may become a challenger.
            return seconds
        return max(seconds, 1.5 * ticket.byte_count / rate)

    def request_grant(self, ticket: Ticket, *, may_wait: bool, now: float) -> bool:
        """Return True for a grant, or False if `ticket` waits. Raise OverloadedError otherwise."""
        lane = self.lanes.select_lane(ticket.sender, ticket.is_background)
        self.lanes.poll_transfers(TICK_SECONDS, now)
        if ticket.deliver_decision is not None:
            lane.announced_at = now
        elif not ticket.is_background and self.lanes.has_own_bottleneck(ticket, now):
            return True
        is_next = not lane.waiting.count or not (ticket.deliver_decision or lane.is_blocked(now))
        if (is_next and self._has_room(ticket, lane, now)) or (
            lane is self.lanes.live and may_wait and self._find_challenger([ticket], now)
        ):
            if ticket.deliver_decision is not None:
                self.lanes.start_transfer(ticket, lane, now)
            return True
        if self._may_pass_window(ticket, lane, now):
            self.lanes.start_transfer(ticket, lane, now)
            return True
        if not may_wait:
            raise OverloadedError(
                "this node has no room for an optional request", was_announced=True
            )
        is_first = not lane.waiting.has_credential(ticket)
        if has_few_ahead := is_first and lane.waiting.count_tickets_ahead(ticket) <= 2:
            lane.few_ahead_at = now
        ticket.is_minor = lane.demands.record_ticket(ticket, now)
        ticket.queued_at, ticket.expires_at = now, now + ticket.get_timeout(now) / 2
        # Until then, the rate may be far below what the link carries.
        is_rate_known = lane.window.is_saturated(now) or not self._can_search(lane, now)
        if is_rate_known or lane.waiting.count >= _MAX_LINK_COUNT:
            max_seconds = self._compute_max_wait(ticket, lane, now)
            slack_seconds = ticket.deadline - now - self._estimate_transfer(ticket, lane, now)
            if self.estimate_wait(ticket) > min(max_seconds, slack_seconds):
                if is_first and not (has_few_ahead or ticket.is_minor):
                    lane.overloaded_at = now
                raise self._refuse_ticket(ticket, lane, now)
            ticket.expires_at = now + min(slack_seconds, 1.5 * max_seconds + _MAX_WAIT_SECONDS)
        self._add_waiting_ticket(ticket, lane, now)
        return ticket.deliver_decision is None

    def _add_waiting_ticket(self, ticket: Ticket, lane: Lane, now: float) -> None:
        self.lanes.by_ticket[ticket], self.needs_ticks = lane, True
        lane.waiting.add_ticket(ticket)
        lane.waiting_since = min(lane.waiting_since, now)
        self.lanes.update_meters(lane, 0, now)

    def _remove_waiting_ticket(self, ticket: Ticket, now: float, ends_turn: bool = False) -> None:
        lane = self.lanes.by_ticket.pop(ticket)
        lane.waiting.remove_ticket(ticket, ends_turn=ends_turn)
        if not lane.waiting.count:
            lane.waiting_since = math.inf
        self.lanes.update_meters(lane, 0, now)

    def _grant_ticket(self, ticket: Ticket, lane: Lane, now: float) -> None:
        self._remove_waiting_ticket(ticket, now, ends_turn=True)
        if ticket.deliver_decision is not None:
            self.lanes.start_transfer(ticket, lane, now)
            ticket.deliver_decision(ticket, None)

    def _grant_waiting_tickets(self, lane: Lane, now: float) -> None:
        while (ticket := next(iter(lane.waiting), None)) and self._has_room(ticket, lane, now):
            if self._count_stalled_bodies(ticket.sender) < _MAX_STALLED_COUNT:
                self._grant_ticket(ticket, lane, now)
            else:  # It would send all of them at once when it resumes.
                self._expire_ticket(ticket, lane, now)

    def _expire_ticket(self, ticket: Ticket, lane: Lane, now: float) -> None:
        self._remove_waiting_ticket(ticket, now)
        if ticket.deliver_decision is not None:
            ticket.deliver_decision(ticket, self._refuse_ticket(ticket, lane, now))

    def run_tick(self, now: float) -> None:
        """Call it every TICK_SECONDS while `needs_ticks` is set."""
        self.lanes.poll_transfers(0.0, now)
        for ticket in self.lanes.by_ticket:
            ticket.tick_count += 1
            is_due = ticket.tick_count > _FIRST_KEEPALIVE_TICK and now >= ticket.sender.keepalive_at
            if is_due and ticket.send_keepalive is not None:
                ticket.sender.keepalive_at = now + _KEEPALIVE_SECONDS
                ticket.send_keepalive()
        lanes = self.lanes
        if lanes.live.transfers and lanes.live.window.is_saturated(now):
            lanes.background.window.prevent_growth(now)
        for lane in lanes.all_lanes:
            self._check_waiting_tickets(lane, now)
        self.needs_ticks = sum(self._adjust_lane(lane, now) for lane in lanes.all_lanes) > 0

    def _check_waiting_tickets(self, lane: Lane, now: float) -> None:
        self.lanes.update_meters(lane, 0, now)
        min_queued_at = now - _LONG_WAIT_SECONDS if lane.is_shedding else -math.inf
        for ticket in list(lane.waiting):
            own_lane = self.lanes.select_lane(ticket.sender, ticket.is_background)
            if now > ticket.expires_at or ticket.queued_at < min_queued_at:
                self._expire_ticket(ticket, lane, now)
            elif own_lane is not lane:
                self._remove_waiting_ticket(ticket, now)
                self._add_waiting_ticket(ticket, own_lane, now)

    def _adjust_lane(self, lane: Lane, now: float) -> bool:
        """Return whether it needs further ticks."""
        self._grant_waiting_tickets(lane, now)
        next_bytes = next((ticket.byte_count for ticket in lane.waiting), 0)
        blocking_bytes = lane.count_blocking_bytes(next_bytes or math.inf, now)
        seconds = min((ticket.sender.round_trip_seconds for ticket in lane.transfers), default=0)
        lane.window.adjust(blocking_bytes, next_bytes, seconds, now)
        self._grant_waiting_tickets(lane, now)
        if lane is self.lanes.live and (challenger := self._find_challenger([*lane.waiting], now)):
            self._grant_ticket(challenger, lane, now)
        return bool(lane.waiting.count or blocking_bytes) or lane.window.has_trial
