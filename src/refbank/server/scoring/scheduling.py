"""Decides which searches are admitted and which run. No I/O; the time is an argument.

A search gets a virtual start time: its arrival, plus a delay that grows with the load that its
credential already puts on the node. Threads go to the earliest virtual start, and a search that is
much earlier than a running one pauses it. So stations with an ordinary load are served in order of
arrival, and a heavy credential gets the time that they leave. Every delay is finite, so nothing
starves. See journal/fair-scheduling.md.
"""

from __future__ import annotations

import bisect
import heapq
import math
import operator
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Generic, NamedTuple, TypeVar

from refbank.protocol.call_options import Priority
from refbank.server.scoring.congestion import CONGESTED_BACKLOG_SECONDS, CongestionMonitor

# A load is in thread-seconds: pending searches, plus finished ones, which decay.
_USAGE_DECAY_SECONDS = 2.0
_ORDINARY_LOAD_SECONDS = 0.25  # 2 parts a second of 50 ms each, and one more pending
ORDINARY_SEARCH_COUNT = 8  # of a credential at a time: the cameras of a line trigger together
# Each doubling of the excess load, in this unit, delays a search by 1 s. A search that has run for
# this long also falls behind, by 1 s for each further unit.
_LOAD_UNIT_SECONDS = 0.1
_BACKGROUND_DELAY_SECONDS = 4.0  # like a live flow that occupies one thread
_PREEMPTION_SECONDS = 0.25  # searches that are closer than this do not pause each other
_ACTIVITY_SECONDS = 2.0  # a thread is kept free for this long after a short live search
_MAX_STEP_SECONDS = 0.1  # a longer time between two updates is a stall of the node, and is free


class Flow(NamedTuple):
    """The searches that share one queue, in order of arrival."""

    credential_id: str
    priority: Priority
    part_type: str


@dataclass(eq=False)
class Search:
    """A search is one or more slices, each of which needs a thread."""

    flow: Flow
    estimated_seconds: float  # in total; raised when the search overruns it
    queued_count: int = 1  # slices that have no thread yet
    started_count: int = 0  # slices that have a thread, and are running or paused
    is_paused: bool = False
    used_seconds: float = 0.0
    virtual_start: float = 0.0
    is_excessive: bool = False  # its credential's load would crowd out an ordinary station

    @property
    def rank(self) -> float:
        """The search with the lowest rank is the most urgent."""
        return self.virtual_start + max(self.used_seconds / _LOAD_UNIT_SECONDS - 1, 0.0)

    @property
    def may_use_last_thread(self) -> bool:
        is_short = self.estimated_seconds <= _ORDINARY_LOAD_SECONDS
        return is_short and self.flow.priority == "live" and not self.is_excessive

    @property
    def blocking_seconds(self) -> float:
        """How long it can delay another flow's search, before it falls behind that one."""
        return min(self.estimated_seconds, _ORDINARY_LOAD_SECONDS)


S = TypeVar("S", bound=Search)
_get_start = operator.attrgetter("virtual_start")


@dataclass
class _Load:
    pending_seconds: float = 0.0
    search_count: int = 0
    used_seconds: float = 0.0
    used_at: float = -math.inf
    last_virtual_start: float = -math.inf  # of its pending searches

    def get_used_seconds(self, now: float) -> float:
        return self.used_seconds * math.exp((self.used_at - now) / _USAGE_DECAY_SECONDS)


class Forecast(NamedTuple):
    """What a new search would meet, counting only the searches that are ahead of it."""

    account_start: float  # without the delay for the flow's own queue
    virtual_start: float
    backlog_seconds: float  # for each thread
    is_saturated: bool  # enough searches are ahead to refuse it if the backlog is too long
    idle_thread_count: int
    reserves_thread: bool
    congestion: CongestionMonitor
    is_delayed: bool  # by its credential's load or by its priority
    is_excessive: bool

    def is_full(self, now: float, extra_seconds: float = 0.0) -> bool:
        self.congestion.record_backlog(self.backlog_seconds, now)
        limit_seconds = self.congestion.get_backlog_limit(now)
        return self.is_saturated and self.backlog_seconds + extra_seconds > limit_seconds


def compute_delay(load_seconds: float, ordinary_seconds: float) -> float:
    return math.log2(1 + max(load_seconds - ordinary_seconds, 0.0) / _LOAD_UNIT_SECONDS)


def assign_threads(
    started: Sequence[S], waiting: Iterable[S], thread_count: int, *, reserves_thread: bool
) -> dict[S, int]:
    """Return how many slices of each search may run. Started searches that are omitted must pause.

    `waiting` is in order of rank. With `reserves_thread`, long, background and excessive searches
    leave one thread to the event loop and to the next live part. Excessive searches leave it in
    addition to the threads of the more urgent searches.
    """
    claims = [
        (s.rank - (0.0 if s.is_paused else _PREEMPTION_SECONDS), False, s)
        for s in started
        if s.started_count
    ]
    claims += [(s.rank, True, s) for s in started if s.queued_count]
    claims.sort(key=lambda claim: claim[:2])
    new_claims = ((s.rank, True, s) for s in waiting)
    free_count, shared_count = thread_count, max(thread_count - reserves_thread, 1)
    assigned: dict[S, int] = {}
    for _, is_queued, search in heapq.merge(claims, new_claims, key=lambda claim: claim[0]):
        limit = free_count if search.may_use_last_thread else min(free_count, shared_count)
        if search.is_excessive and assigned:
            limit = min(limit, free_count - reserves_thread)
        if is_queued:
            is_paused = search.started_count and search not in assigned
            count = 0 if is_paused else min(search.queued_count, limit)
        else:
            # Its slices pause together, so one that started on every thread needs them all.
            fits = (
                search.started_count <= limit or search.started_count == free_count == thread_count
            )
            count = search.started_count if fits else 0
        if count > 0:
            assigned[search] = assigned.get(search, 0) + count
            free_count -= count
            shared_count -= 0 if search.may_use_last_thread else count
            if free_count == 0:
                break
    return assigned


@dataclass
class SearchQueue(Generic[S]):
    """The admitted searches of one node, and the load of each credential and flow."""

    thread_count: int
    started: list[S] = field(default_factory=list)
    waiting: list[S] = field(default_factory=list)  # in order of rank

    def __post_init__(self) -> None:
        self._loads: defaultdict[tuple[str, ...], _Load] = defaultdict(_Load)
        # Congestion that a heavy or background flow causes must not shorten the others' queue.
        self._congestions: defaultdict[tuple[Priority, bool], CongestionMonitor] = defaultdict(
            CongestionMonitor
        )
        self._waiting_seconds = 0.0  # the sum of their `blocking_seconds`
        self._updated_at = self._reserved_until = -math.inf
        self._burst_count = max(ORDINARY_SEARCH_COUNT, 2 * self.thread_count)
        # The credential and arrival of the last undelayed search, and the last of another one.
        self._undelayed_id, self._undelayed_at, self._other_undelayed_at = "", -math.inf, -math.inf

    def _list_loads(self, flow: Flow) -> tuple[_Load, _Load]:
        """Return the load of the flow's credential at that priority, and the flow's own."""
        return self._loads[flow[:2]], self._loads[flow]

    def _compute_account_delay(self, flow: Flow, estimated_seconds: float, now: float) -> float:
        account = self._loads[flow[:2]]
        load_seconds = account.get_used_seconds(now) + account.pending_seconds + estimated_seconds
        # A flood shows in its number of searches before it shows in their time.
        burst_seconds = self._burst_count * estimated_seconds
        counted_seconds = (account.search_count + 1) * estimated_seconds
        return (
            compute_delay(load_seconds, _ORDINARY_LOAD_SECONDS)
            + compute_delay(counted_seconds, min(burst_seconds, _ORDINARY_LOAD_SECONDS))
            + (_BACKGROUND_DELAY_SECONDS if flow.priority == "background" else 0.0)
        )

    def create_forecast(self, flow: Flow, estimated_seconds: float, now: float) -> Forecast:
        account, own = self._list_loads(flow)
        delay_seconds = self._compute_account_delay(flow, estimated_seconds, now)
        account_start = max(now + delay_seconds, account.last_virtual_start)
        # The part types of one credential stay in order of arrival, until one congests the node.
        flow_delay_seconds = compute_delay(
            own.pending_seconds + estimated_seconds, CONGESTED_BACKLOG_SECONDS * self.thread_count
        )
        start = max(account_start + flow_delay_seconds, own.last_virtual_start)

        search_count = slice_count = 0
        seconds = 0.0
        if self.waiting and self.waiting[0].virtual_start <= start:
            search_count = slice_count = bisect.bisect_right(self.waiting, start, key=_get_start)
            later_seconds = sum(s.blocking_seconds for s in self.waiting[search_count:])
            seconds = self._waiting_seconds - later_seconds
        for search in self.started:
            if search.rank <= start + _PREEMPTION_SECONDS:
                search_count += 1
                slice_count += search.started_count + search.queued_count
                seconds += search.blocking_seconds
        is_saturated = max(search_count, own.search_count) >= 2 * self.thread_count
        # Long searches need no queue to keep the threads busy.
        is_long = own.pending_seconds > own.search_count * _ORDINARY_LOAD_SECONDS
        is_saturated |= is_long and own.search_count >= self.thread_count
        # Alone on a node, a credential may use every thread.
        is_last = self._undelayed_id == flow.credential_id
        neighbor_at = self._other_undelayed_at if is_last else self._undelayed_at
        is_excessive = now < neighbor_at + _ACTIVITY_SECONDS and (
            delay_seconds >= _BACKGROUND_DELAY_SECONDS or account.search_count >= self._burst_count
        )
        is_delayed = start > now + _PREEMPTION_SECONDS
        return Forecast(
            account_start=account_start,
            virtual_start=start,
            backlog_seconds=max(seconds, own.pending_seconds) / self.thread_count,
            is_saturated=is_saturated,
            idle_thread_count=self.thread_count - slice_count,
            reserves_thread=now < self._reserved_until,
            congestion=self._congestions[flow.priority, is_delayed],
            is_delayed=is_delayed,
            is_excessive=is_excessive,
        )

    def add_search(self, search: S, forecast: Forecast, now: float) -> None:
        search.virtual_start, search.is_excessive = forecast.virtual_start, forecast.is_excessive
        if not forecast.is_delayed:
            if self._undelayed_id != search.flow.credential_id:
                self._other_undelayed_at = self._undelayed_at
            self._undelayed_id, self._undelayed_at = search.flow.credential_id, now
        account, own = self._list_loads(search.flow)
        account.last_virtual_start = forecast.account_start
        own.last_virtual_start = forecast.virtual_start
        for load in (account, own):
            load.pending_seconds += search.estimated_seconds
            load.search_count += 1
        if search.may_use_last_thread:
            self._reserved_until = now + _ACTIVITY_SECONDS
        bisect.insort_right(self.waiting, search, key=_get_start)
        self._waiting_seconds += search.blocking_seconds

    def _remove_waiting(self, search: S) -> None:
        self.waiting.remove(search)
        remaining_seconds = self._waiting_seconds - search.blocking_seconds
        self._waiting_seconds = remaining_seconds if self.waiting else 0.0

    def remove_search(self, search: S, now: float) -> None:
        """Remove a finished or cancelled search. Its credential pays for the time that it ran."""
        if search in self.started:
            self.started.remove(search)
        else:
            self._remove_waiting(search)
        for load in self._list_loads(search.flow):
            load.used_seconds, load.used_at = load.get_used_seconds(now) + search.used_seconds, now
            load.pending_seconds -= search.estimated_seconds
            load.search_count -= 1
            if load.search_count == 0:
                load.pending_seconds, load.last_virtual_start = 0.0, -math.inf

    def advance_time(self, now: float) -> None:
        """Charge the running searches. Call it before each change, and often while any runs."""
        step_seconds, self._updated_at = min(now - self._updated_at, _MAX_STEP_SECONDS), now
        for search in self.started:
            if not search.is_paused:
                search.used_seconds += step_seconds * search.started_count
                if (overrun_seconds := search.used_seconds - search.estimated_seconds) > 0:
                    search.estimated_seconds = search.used_seconds
                    for load in self._list_loads(search.flow):
                        load.pending_seconds += overrun_seconds

    def _list_plain_starts(self) -> list[S] | None:
        """Return what `assign_threads` would start, if it would split, pause and reserve nothing.

        That is the usual case, and the general one takes several times as long.
        """
        latest_rank = self.waiting[0].virtual_start if self.waiting else math.inf
        for search in self.started:
            is_running_whole = search.started_count == 1 and not search.queued_count
            if search.is_paused or not (is_running_whole and search.may_use_last_thread):
                return None
            if search.rank - _PREEMPTION_SECONDS > latest_rank:
                return None
        starts = self.waiting[: self.thread_count - len(self.started)]
        for search in starts:
            if not search.may_use_last_thread:
                return None
        return starts

    def schedule_slices(self, now: float) -> list[S]:
        """Update `is_paused` of the started searches; return a search for each slice to start."""
        if (starts := self._list_plain_starts()) is not None:
            for search in starts:
                self._remove_waiting(search)
                search.started_count, search.queued_count = 1, 0
            self.started += starts
            return starts
        assigned = assign_threads(
            self.started,
            self.waiting,
            self.thread_count,
            reserves_thread=now < self._reserved_until,
        )
        for search in self.started:
            search.is_paused = search not in assigned
        starts = []
        for search, count in assigned.items():
            if search not in self.started:
                self._remove_waiting(search)
                self.started.append(search)
            new_count = count - search.started_count
            search.started_count, search.queued_count = count, search.queued_count - new_count
            starts += [search] * new_count
        return starts
