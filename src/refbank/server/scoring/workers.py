"""One worker for each core, which receives parts, searches them and replies. No event loop is
involved: the workers share one epoll instance and one `FairQueue`.

A search runs in time slices. Between two of them, its worker serves the sockets and may run more
urgent jobs on top of its stack. Any other worker can join the search for a slice.
"""

from __future__ import annotations

import functools
import logging
import os
import select
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Protocol, cast

from refbank.errors import RefbankError
from refbank.search import Cancellation, SearchCancelledError
from refbank.search.cpu.runtime.threads import Slice, redirect_threads
from refbank.server.concurrency import log_failure
from refbank.server.scoring.fair_queue import AccountKey, Batch, FairQueue, Job
from refbank.server.scoring.pinning import Pinning, update_affinities
from refbank.server.scoring.searches import CallAbandonedError, Scores, SearchJob, search_jobs

# Each slice ends with about 0.1 ms of Python and two exchanges of the GIL. The long one is for the
# worker of an ordinary search, which yields to no other job.
_SLICE_SECONDS, _LONG_SLICE_SECONDS = 0.008, 0.025
_MAX_DEPTH = 16  # of searches on one worker's stack
# Bounds the events between two slices, so that receiving cannot stop all searches.
_MAX_EVENT_COUNT, _EVENTS_PER_POLL = 32, 4
_RECEIVER_SHARE = 0.35  # of the workers, while jobs wait

logger = logging.getLogger(__name__)


class Channel(Protocol):
    """A socket that the workers serve."""

    account_key: AccountKey  # pays for that time

    def serve_socket(self) -> None:
        """Do what is possible without blocking, and call `watch_socket` for the next event."""

    def close_if_stalled(self) -> None: ...


@dataclass(eq=False, kw_only=True)
class _SocketJob(Job):
    """The event of an account beyond its allowance, which waits like the account's searches."""

    channel: Channel


@dataclass
class _Search:
    jobs: Sequence[SearchJob]
    cancellation: Cancellation = field(default_factory=Cancellation)
    run_slice: Slice | None = None
    is_split: bool = False

    def cancel_if_abandoned(self, now: float) -> None:
        for job in self.jobs:
            if not (job.is_cancelled or now > job.deadline):
                return
        self.cancellation.cancel()


class _WorkerState(threading.local):
    is_worker, depth = False, 0
    counted_seconds = 0.0  # the thread's time up to which everything is charged
    busy_since = 0.0  # without a batch having been charged for it

    def take_seconds(self) -> float:
        previous, self.counted_seconds = self.counted_seconds, time.thread_time()
        return self.counted_seconds - previous


class ScoringWorkers:
    """Every method is thread-safe."""

    def __init__(self, thread_count: int) -> None:
        self.thread_count = thread_count
        self._lock, self._queue = threading.Lock(), FairQueue[Job](thread_count)
        self._searches: dict[Batch[Job], _Search] = {}
        self._idle_count, self._is_stopped, self._state = 0, False, _WorkerState()
        self._channels: dict[int, Channel] = {}
        self._poller = select.epoll()
        self._wakeup = os.eventfd(0)  # Edge-triggered, so each write wakes one worker.
        self._poller.register(self._wakeup, select.EPOLLIN | select.EPOLLET)
        self._threads: list[threading.Thread] = []
        self._pinning, self._polling_count = Pinning(), 0

    def start(self) -> None:
        for index in range(self.thread_count):
            thread = threading.Thread(target=self._run_worker, name=f"scoring-{index}", daemon=True)
            self._threads.append(thread)
            thread.start()

    def stop(self) -> None:
        with self._lock:
            self._is_stopped = True
            for search in self._searches.values():
                search.cancellation.cancel()
        self._poller.modify(self._wakeup, select.EPOLLOUT)  # always ready, for every worker
        for thread in self._threads:
            thread.join(1.0)

    def get_utilization(self, *, is_ordinary: bool = False) -> float:
        return self._queue.get_utilization(time.monotonic(), is_ordinary=is_ordinary)

    def measure_backlog(self, key: AccountKey) -> tuple[float, bool]:
        with self._lock:
            return self._queue.measure_backlog(key, time.monotonic())

    def submit_job(self, job: SearchJob) -> None:
        """Raise OverloadedError if the queue is full."""
        with self._lock:
            self._queue.add_job(job, time.monotonic())
        if not self._state.is_worker:  # A worker looks for work next.
            self._wake_worker()

    def cancel_job(self, job: SearchJob) -> None:
        with self._lock:
            job.is_cancelled = True
            self._queue.cancel_job(job)
        self._cancel_abandoned_searches()

    def _cancel_abandoned_searches(self) -> None:
        with self._lock:
            for search in self._searches.values():
                search.cancel_if_abandoned(time.monotonic())

    async def check_timeouts(self) -> None:
        """Call it periodically. Workers that wait for a hung disk notice no deadline."""
        self._cancel_abandoned_searches()
        for channel in self._channels.copy().values():
            channel.close_if_stalled()

    async def update_pinning(self) -> None:
        update_affinities(self._pinning, [thread.native_id or 0 for thread in self._threads])

    # Sockets

    def add_channel(self, descriptor: int, channel: Channel) -> None:
        self._channels[descriptor] = channel
        self._poller.register(descriptor, select.EPOLLOUT | select.EPOLLONESHOT)

    def watch_socket(self, descriptor: int, *, needs_write: bool) -> None:
        """Give the socket's next event to one worker."""
        events = select.EPOLLIN | (select.EPOLLOUT if needs_write else 0)
        self._poller.modify(descriptor, events | select.EPOLLONESHOT)

    def remove_channel(self, descriptor: int) -> None:
        del self._channels[descriptor]
        self._poller.unregister(descriptor)

    def _serve_channel(self, channel: Channel) -> None:
        channel.serve_socket()
        with self._lock:
            seconds = self._state.take_seconds()
            self._queue.charge_account(channel.account_key, seconds, time.monotonic())

    def _handle_event(self, descriptor: int) -> None:
        if (channel := self._channels.get(descriptor)) is None:
            return
        with self._lock:
            key, now = channel.account_key, time.monotonic()
            if self._queue.waiting and self._queue.is_delayed(key, now):
                self._queue.add_job(_SocketJob(account_key=key, channel=channel), now)
                return
        self._serve_channel(channel)

    def _poll_sockets(self, max_count: int = _MAX_EVENT_COUNT) -> None:
        """An idle worker gets each event at once, so only a busy node has any left."""
        with self._lock:
            # More receivers would only wait for each other's GIL, while jobs wait for them.
            has_enough = self._polling_count >= _RECEIVER_SHARE * self.thread_count
            if self._idle_count or (has_enough and self._queue.waiting):
                return
            self._polling_count += 1
        try:
            while max_count > 0 and not self._idle_count:
                events = self._poller.poll(0, count := min(max_count, _EVENTS_PER_POLL))
                for descriptor, _ in events:
                    self._handle_event(descriptor)
                max_count = max_count - count if len(events) == count else 0
        finally:
            with self._lock:
                self._polling_count -= 1

    # The workers

    def _wake_worker(self) -> None:
        """Each worker that finds work wakes the next one."""
        if self._idle_count:
            with self._lock:
                has_work = self._queue.has_work(self._idle_count)
            if has_work:
                os.eventfd_write(self._wakeup, 1)

    def _run_worker(self) -> None:
        self._state.is_worker, self._state.busy_since = True, time.monotonic()
        while not self._is_stopped:
            try:
                self._run_next_step()
            except Exception:
                logger.exception("a scoring worker failed")

    def _run_next_step(self) -> None:
        self._poll_sockets()
        with self._lock:
            if (work := self._queue.claim_work(self._idle_count)) is None:
                self._idle_count += 1
            elif not work[1]:
                search = self._searches[work[0]]
                run_slice = search.run_slice
        if work is None:
            events = self._poller.poll(-1, 1)
            self._state.busy_since = time.monotonic()
            with self._lock:
                self._idle_count -= 1
            self._handle_event(events[0][0])
            return
        self._wake_worker()
        if work[1]:
            self._run_batch(work[0])
            return
        try:
            self._run_slice(work[0], search, cast(Slice, run_slice), _SLICE_SECONDS)
        finally:
            with self._lock:
                work[0].worker_count -= 1

    def _charge_batch(self, batch: Batch[Job]) -> float:
        """Call it under the lock. Return the time."""
        state, now = self._state, time.monotonic()
        self._queue.charge_batch(batch, state.take_seconds(), now - state.busy_since, now)
        state.busy_since = now
        return now

    def _run_slice(
        self, batch: Batch[Job], search: _Search, run_slice: Slice, seconds: float
    ) -> bool:
        is_finished = run_slice(seconds)
        with self._lock:
            now = self._charge_batch(batch)
            if is_finished:
                batch.is_joinable &= search.run_slice is not run_slice
            elif len(batch.jobs) > 1 and batch.has_overrun:
                search.is_split = True
                search.cancellation.cancel()
            else:
                search.cancel_if_abandoned(now)
        return is_finished

    def _run_job(self, batch: Batch[Job], search: _Search, run_slice: Slice) -> None:
        """Complete one of the search's kernel calls."""
        with self._lock:
            search.run_slice, batch.is_joinable = run_slice, True
        self._wake_worker()
        while True:
            seconds = _SLICE_SECONDS if batch.jobs[0].is_delayed else _LONG_SLICE_SECONDS
            if self._run_slice(batch, search, run_slice, seconds):
                return
            self._poll_sockets(_MAX_EVENT_COUNT if batch.jobs[0].is_delayed else _EVENTS_PER_POLL)
            self._run_urgent_jobs(batch)
            self._wake_worker()

    def _run_urgent_jobs(self, batch: Batch[Job]) -> None:
        while batch.jobs[0].is_delayed and self._state.depth < _MAX_DEPTH and not self._is_stopped:
            with self._lock:
                if (urgent := self._queue.claim_urgent_work(batch)) is None:
                    return
                batch.worker_count -= 1
            self._wake_worker()
            self._run_batch(urgent)
            with self._lock:
                batch.worker_count += 1
            self._poll_sockets()

    def _run_batch(self, batch: Batch[Job]) -> None:
        if isinstance(first := batch.jobs[0], _SocketJob):
            with self._lock:
                self._queue.finish_batch(batch, is_complete=True)
            self._serve_channel(first.channel)
            return
        search, now = _Search(cast(list[SearchJob], batch.jobs)), time.monotonic()
        with self._lock:
            self._searches[batch] = search
            search.cancel_if_abandoned(now)
        outcomes: Sequence[Scores | RefbankError]
        self._state.depth += 1
        try:
            with redirect_threads(map, functools.partial(self._run_job, batch, search)):
                outcomes = search_jobs(search.jobs, search.cancellation)
        except SearchCancelledError:
            outcomes = [CallAbandonedError()] * len(search.jobs)
        except Exception as error:
            log_failure("a search", error)
            is_typed = isinstance(error, RefbankError)
            failure = error if is_typed else RefbankError("internal error; see the node's log")
            outcomes = [cast(RefbankError, failure.with_traceback(None))] * len(search.jobs)
        self._state.depth -= 1
        is_complete = not isinstance(outcomes[0], Exception)
        with self._lock:
            del self._searches[batch]
            self._charge_batch(batch)
            if search.is_split and not is_complete:
                self._queue.split_batch(batch, [j for j in search.jobs if not j.is_cancelled])
                return
            self._queue.finish_batch(batch, is_complete=is_complete)
        for index, job in enumerate(search.jobs):
            if not job.is_cancelled:
                job.deliver_outcome(job, outcomes[index])
