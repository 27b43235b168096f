"""A request's body from its announcement to its last byte, and the order of those that wait."""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass

from refbank.errors import OverloadedError
from refbank.server.scoring.fair_queue import DecayingSum

_MIN_PROGRESS_BYTES = 2**12
_MIN_POLLED_SECONDS = 0.04  # Each poll releases the GIL, and a fast link needs none.
_DEFAULT_TIMEOUT_SECONDS = 30.0
_MEASUREMENT_SECONDS = 3.0
# A part type or a credential is minor beside one with this many times its tickets, and this many.
_MINOR_RATIO, _MIN_MAJOR_COUNT = 4.0, 20.0
_PART_BYTES = 800 * 1024  # A larger body counts as several.
_LATE_SHARE = 0.6  # of the time from its announcement to its deadline
_ABANDONED_SECONDS = 1.5  # A hedge ends a transfer earlier.


@dataclass(eq=False, slots=True)
class Sender:
    """One client. All of its connections share its path to this node."""

    round_trip_seconds: float = math.inf  # the least one seen
    rate: float = math.inf  # of its last bodies, in bytes per second
    is_slow: bool = False  # A body is stalled, or a far faster one has overtaken its last.
    timeout_seconds: float = 2.0  # of its last request that named one
    keepalive_at: float = 0.0  # of the next one
    measured_at: float = 0.0  # when a body last showed those two
    best_rate: float = 0.0  # 1 once it has begun a body
    unhindered_count: int = 0  # of its recent bodies; they had about `best_rate` beside others
    transfer_count: int = 0
    credit_count: int = 0
    waiting_count: int = 0  # of its tickets

    def forget_slow_rate(self, link_rate: float, now: float) -> None:
        """Call it at a refusal. Only a body can show that the sender is fast again."""
        if now > self.measured_at + _MEASUREMENT_SECONDS and (
            self.is_slow or self.rate < link_rate
        ):
            self.rate, self.is_slow = math.inf, False


@dataclass(eq=False, slots=True, kw_only=True)
class Ticket:
    sender: Sender
    byte_count: int
    # It gets its previous result, at first None. Any thread may call it.
    count_received_bytes: Callable[[int | None], int]
    is_background: bool = False
    # Of one that may wait:
    part_type: str = ""
    credential_id: str = ""
    deadline: float = math.inf  # by `time.monotonic`
    # It gets None for a grant, on any thread and under a lock. If it is None, the body is sent at
    # once, and the ticket only occupies its position in the queue.
    deliver_decision: Callable[[Ticket, OverloadedError | None], None] | None = None
    send_keepalive: Callable[[], None] | None = None  # Any thread may call it.
    # Set by the GrantQueue.
    tick_count: int = 0
    queued_at: float = math.inf
    expires_at: float = math.inf  # of its wait
    started_at: float = math.inf
    received_bytes: int = 0
    is_flowing: bool = False  # Its first bytes have arrived.
    is_polled: bool = False
    progressed_at: float = math.inf
    progressed_bytes: int = 0  # `received_bytes` at that time
    is_stalled: bool = False
    is_unsolicited: bool = False  # It has no credit, and has not waited for room in the window.
    is_alone: bool = True  # among its sender's bodies
    has_stalled: bool = False
    was_sender_slow: bool = False  # at its start
    is_minor: bool = False  # see Demands
    overtaking_rate: float = 0.0  # of the fastest body that began and ended during this one

    def get_timeout(self, now: float) -> float:
        """Return its remaining seconds, but at most the default."""
        return min(self.deadline - now, _DEFAULT_TIMEOUT_SECONDS)

    def poll_progress(self, now: float) -> int:
        """Return the bytes that have arrived since the last call."""
        if now < self.started_at + _MIN_POLLED_SECONDS:
            return 0
        previous_bytes = self.received_bytes
        byte_count = self.count_received_bytes(previous_bytes if self.is_polled else None)
        self.received_bytes, self.is_polled = min(byte_count, self.byte_count), True
        if self.received_bytes >= self.progressed_bytes + _MIN_PROGRESS_BYTES:
            self.progressed_at, self.progressed_bytes = now, self.received_bytes
        return self.received_bytes - previous_bytes

    def estimate_rate(self, min_seconds: float, now: float) -> float:
        """Until it has run for `min_seconds`, return that of the sender's last body."""
        seconds = now - self.started_at
        return self.received_bytes / seconds if seconds > min_seconds else self.sender.rate

    def is_late(self, now: float) -> bool:
        """Return whether its transfer, which has ended, took most of its time or was given up."""
        seconds, announced_at = now - self.started_at, min(self.queued_at, self.started_at)
        is_abandoned = self.received_bytes < self.byte_count and seconds > _ABANDONED_SECONDS
        is_late = is_abandoned or seconds > _LATE_SHARE * (self.deadline - announced_at)
        return is_late and not self.is_stalled


class Demands:
    """Counts the recent tickets that found no room, so that refusals fall on those with most."""

    def __init__(self) -> None:
        self._counts: dict[Hashable, DecayingSum] = {}
        self._peaks, self._pruned_at = (DecayingSum(), DecayingSum()), -math.inf

    def record_ticket(self, ticket: Ticket, now: float) -> bool:
        """Return whether its part type or its credential is minor."""
        if now > self._pruned_at + _MEASUREMENT_SECONDS:
            self._counts = {k: v for k, v in self._counts.items() if v.get_value(now) > 0.1}
            self._pruned_at = now
        weight = max(ticket.byte_count / _PART_BYTES, 1.0)
        is_minor, keys = False, (ticket.part_type, (ticket.part_type, ticket.credential_id))
        for key, peak in zip(keys, self._peaks, strict=True):
            (count := self._counts.setdefault(key, DecayingSum())).add_value(weight, now)
            peak.add_value(max(count.value - peak.get_value(now), 0.0), now)
            is_minor |= peak.value > max(_MINOR_RATIO * count.value, _MIN_MAJOR_COUNT)
        return is_minor


class TicketQueue:
    """Part types take turns, and so do the credentials within one part type."""

    def __init__(self) -> None:
        self._queues: dict[str, dict[str, deque[Ticket]]] = {}  # each in the order of the turns
        self._counts: dict[str, int] = {}
        self.count = self.byte_count = 0

    def __iter__(self) -> Iterator[Ticket]:
        for queues in self._queues.values():
            for queue in queues.values():
                yield from queue

    def has_credential(self, ticket: Ticket) -> bool:
        return ticket.credential_id in self._queues.get(ticket.part_type, ())

    def count_tickets_ahead(self, ticket: Ticket) -> int:
        """Return how many of the present tickets would precede a new `ticket`."""
        queues = self._queues.get(ticket.part_type, {})
        turn_count = len(queues.get(ticket.credential_id, ())) + 1
        own_count = len(queues)
        if turn_count > 1:
            own_count = sum(min(len(queue), turn_count) for queue in queues.values())
        return own_count + sum(
            min(count, own_count + 1)
            for part_type, count in self._counts.items()
            if part_type != ticket.part_type
        )

    def add_ticket(self, ticket: Ticket) -> None:
        queues = self._queues.setdefault(ticket.part_type, {})
        queues.setdefault(ticket.credential_id, deque()).append(ticket)
        self._counts[ticket.part_type] = self._counts.get(ticket.part_type, 0) + 1
        self.count, self.byte_count = self.count + 1, self.byte_count + ticket.byte_count
        ticket.sender.waiting_count += 1

    def remove_ticket(self, ticket: Ticket, *, ends_turn: bool = False) -> None:
        part_type, credential_id = ticket.part_type, ticket.credential_id
        queues = self._queues[part_type]
        queues[credential_id].remove(ticket)
        self._counts[part_type] -= 1
        self.count, self.byte_count = self.count - 1, self.byte_count - ticket.byte_count
        ticket.sender.waiting_count -= 1
        if ends_turn:
            queues[credential_id] = queues.pop(credential_id)
            self._queues[part_type] = self._queues.pop(part_type)
        if not queues[credential_id]:
            del queues[credential_id]
        if not queues:
            del self._queues[part_type], self._counts[part_type]
