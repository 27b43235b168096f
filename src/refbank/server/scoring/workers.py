"""One worker for each core. They share one `FairQueue`.

A search runs in time slices. Between two of them, its worker may run more urgent jobs on top of
its stack. Any other worker can join the search for a slice. Long searches get all workers in their
order of arrival, and the next ones fill the waits between their steps.
"""

from __future__ import annotations

import functools
import logging
import math
import queue
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, cast

from refbank.compute.threads import Slice, redirect_threads
from refbank.errors import InvalidInputError, RefbankError
from refbank.interpreter import create_contended_lock, wait_for_item
from refbank.protocol.call_options import Extension
from refbank.protocol.scores import ProbeReply
from refbank.search import Cancellation, SearchCancelledError
from refbank.search.cpu.query.workspace import WORKSPACE_RESERVE
from refbank.server.concurrency import log_failure
from refbank.server.scoring.fair_queue import AccountKey, Batch, FairQueue, Job
from refbank.server.scoring.searches import CallAbandonedError, Scores, SearchJob, search_jobs
from refbank.system.cores import restore_affinity, spread_threads

# Each slice ends with about 0.1 ms of Python and an exchange of the GIL. A live part may have to
# wait for a slice of a joining worker, or of a delayed search.
_OWN_SLICE_SECONDS, _JOINED_SLICE_SECONDS, _DELAYED_SLICE_SECONDS = 0.025, 0.008, 0.003
# The workers of a long search return at different times, so one is free this often even if their
# slices are longer. A slice ends before its worker has finished all the searches that it knows.
_RETURN_INTERVAL_SECONDS, _SEARCHES_PER_SLICE = 0.0015, 1.5
_MAX_PAUSE_SECONDS = 0.5  # after one slice
_MAX_DEPTH = 16  # of searches on one worker's stack

logger = logging.getLogger(__name__)


@dataclass(eq=False, kw_only=True)
class _Read(Job):
    read: Callable[[], None]


@dataclass
class _Search:
    jobs: Sequence[SearchJob]
    cancellation: Cancellation = field(default_factory=Cancellation)
    run_slice: Slice | None = None  # of the latest kernel call
    charged_seconds: float = 0.0  # of that call's CPU time
    is_split: bool = False

    def take_kernel_seconds(self) -> float:
        previous = self.charged_seconds
        self.charged_seconds = self.run_slice.cpu_seconds if self.run_slice else 0.0
        return self.charged_seconds - previous

    def cancel_if_abandoned(self, now: float) -> None:
        for job in self.jobs:
            if not (job.is_cancelled or now > job.deadline):
                return
        self.cancellation.cancel()


class _Call(NamedTuple):
    """One slice of a search."""

    batch: Batch[Job]
    search: _Search
    job_slice: Slice | None
    run_slice: Callable[[], bool]


class _Inbox(queue.SimpleQueue[_Call | None]):
    """Wakes an idle worker. After None, the worker claims work itself."""

    native_id = 0
    allowed_cores: set[int] | None = None  # while the worker is restricted to fewer


class _WorkerState(threading.local):
    depth = 0
    delayed_depth = 0  # the nested jobs that were delayed when they started
    counted_seconds = 0.0  # the thread's time up to which everything is charged
    busy_since = 0.0  # without a batch having been charged for it

    def take_seconds(self) -> float:
        previous, self.counted_seconds = self.counted_seconds, time.thread_time()
        return self.counted_seconds - previous


class ScoringWorkers:
    """Every method is thread-safe."""

    def __init__(self, thread_count: int) -> None:
        self.thread_count, self.leaves_core_free = thread_count, False
        self._lock, self._queue = create_contended_lock(), FairQueue[Job](thread_count)
        self._searches: dict[Batch[Job], _Search] = {}
        self._is_stopped, self._state, self._max_utilization = False, _WorkerState(), math.inf
        self._inboxes = [_Inbox() for _ in range(thread_count)]
        self._idle_inboxes: list[_Inbox] = []  # The last one's worker has the warmest caches.
        self._is_waking = False
        self._threads = [
            threading.Thread(
                target=self._run_worker, args=[inbox], name=f"scoring-{index}", daemon=True
            )
            for index, inbox in enumerate(self._inboxes)
        ]

    def start(self) -> None:
        # A search whose worker also serves others keeps a second workspace.
        WORKSPACE_RESERVE.count = self.thread_count + min(self.thread_count, 4)
        for thread in self._threads:
            thread.start()

    def stop(self) -> None:
        with self._lock:
            self._is_stopped, WORKSPACE_RESERVE.count = True, 0
            for search in self._searches.values():
                search.cancellation.cancel()
        for inbox in self._inboxes:
            inbox.put(None)
        for thread in self._threads:
            thread.join(1.0)

    def get_utilization(self, *, is_ordinary: bool = False) -> float:
        return self._queue.get_utilization(time.monotonic(), is_ordinary=is_ordinary)

    def limit_utilization(self, max_utilization: float) -> None:
        """Above it, workers pause after each slice. The queue counts the pauses as busy time."""
        self._max_utilization = max_utilization

    def answer_probe(self, key: AccountKey, extension: Extension | None = None) -> ProbeReply:
        with self._lock:
            return self._queue.answer_probe(key, time.monotonic(), extension)

    def has_room(self, new_count: int, transit_count: int) -> bool:
        with self._lock:
            return self._queue.has_room(new_count, transit_count)

    def check_account(self, key: AccountKey) -> None:
        with self._lock:
            self._queue.check_account(key, time.monotonic())

    def submit_job(self, job: SearchJob) -> None:
        """Raise OverloadedError if the queue is full."""
        with self._lock:
            self._queue.add_job(job, time.monotonic())
            self._wake_worker()

    def record_inflow(self, request_count: int, wait_seconds: float) -> None:
        self._queue.inflow = request_count, wait_seconds

    def delay_read(self, key: AccountKey, read: Callable[[], None]) -> bool:
        """Return whether the account is delayed. A worker then calls `read` in its turn."""
        with self._lock:
            if is_delayed := self._queue.charge_read(key, now := time.monotonic()):
                self._queue.add_job(_Read(account_key=key, read=read), now)
                self._wake_worker()
        return is_delayed

    def cancel_job(self, job: SearchJob) -> None:
        with self._lock:
            job.is_cancelled = True
            self._queue.cancel_job(job)
        self.cancel_abandoned_searches()

    def cancel_abandoned_searches(self) -> None:
        with self._lock:
            for search in self._searches.values():
                search.cancel_if_abandoned(time.monotonic())

    # The workers

    def _count_idle_workers(self) -> int:
        return len(self._idle_inboxes) + self._is_waking - self.leaves_core_free

    def _wake_worker(self) -> None:
        """Call it under the lock. Each worker that finds work wakes the next one."""
        count = self._count_idle_workers()
        if count > 0 and not self._is_waking and self._queue.has_work(count):
            self._is_waking = True
            self._idle_inboxes.pop().put(None)

    def _start_idle_workers(self, batch: Batch[Job]) -> None:
        """Call it under the lock. Workers that woke each other would start 0.5 ms apart."""
        idle_count = self._count_idle_workers()
        count = self._queue.claim_idle_workers(batch, idle_count - self._is_waking, idle_count)
        if count == 0:
            return
        seconds, allowed_cores = self._compute_joined_seconds(batch), None
        # They must not all return at once, and then wait for the GIL.
        calls = [self._create_call(batch, seconds * (1 - i / count), True) for i in range(count)]
        inboxes = [self._idle_inboxes.pop() for _ in calls]
        if 2 * count >= self.thread_count:  # Otherwise, other workers may have most of the cores.
            allowed_cores = spread_threads([inbox.native_id for inbox in inboxes])
        for inbox, call in zip(inboxes, calls, strict=True):
            inbox.allowed_cores = allowed_cores
            inbox.put(call)

    def _run_worker(self, inbox: _Inbox) -> None:
        self._state.busy_since, inbox.native_id = time.monotonic(), threading.get_native_id()
        while not self._is_stopped:
            try:
                self._run_next_step(inbox)
            except Exception:
                logger.exception("a scoring worker failed")

    def _run_next_step(self, inbox: _Inbox) -> None:
        call = None
        with self._lock:
            idle_count = self._count_idle_workers()
            if (work := self._queue.claim_work(idle_count) if idle_count >= 0 else None) is None:
                self._idle_inboxes.append(inbox)
            else:
                self._wake_worker()
                if not work[1]:
                    call = self._create_call(work[0], self._compute_joined_seconds(work[0]))
        if work is None:
            if (call := wait_for_item(inbox)) is not None:
                restore_affinity(inbox.allowed_cores)
            self._state.busy_since = time.monotonic()
        if call is not None:
            try:
                self._run_slice(call)
            finally:
                with self._lock:
                    call.batch.worker_count -= 1
        elif work is not None:
            self._run_batch(work[0])
        else:
            with self._lock:
                self._is_waking = False

    def _charge_batch(self, batch: Batch[Job], seconds: float) -> float:
        """Call it under the lock. Return the time."""
        state, now = self._state, time.monotonic()
        self._queue.charge_batch(batch, seconds, now - state.busy_since, now)
        state.busy_since = now
        return now

    def _compute_joined_seconds(self, batch: Batch[Job]) -> float:
        seconds = _SEARCHES_PER_SLICE * batch.estimated_seconds / self.thread_count
        max_seconds = _RETURN_INTERVAL_SECONDS * min(batch.worker_count, self.thread_count)
        return max(min(seconds, max_seconds), _JOINED_SLICE_SECONDS)

    def _create_call(self, batch: Batch[Job], seconds: float, is_prepared: bool = False) -> _Call:
        """Call it under the lock."""
        if self._queue.expects_ordinary_jobs(time.monotonic()):
            seconds = min(seconds, max(batch.ordinary_seconds, _DELAYED_SLICE_SECONDS))
        batches = batch, *self._queue.list_other_batches(batch)
        job_slice, *others = (cast(Slice, self._searches[b].run_slice) for b in batches)
        run_slice = (
            job_slice.prepare_call(seconds, others)
            if is_prepared
            else functools.partial(job_slice, seconds, others)
        )
        return _Call(batch, self._searches[batch], job_slice, run_slice)

    def _run_slice(self, call: _Call) -> bool:
        batch, search, job_slice, run_slice = call
        seconds, is_finished = self._state.take_seconds(), run_slice()
        # The kernel counts its own time, since it serves several searches.
        slice_seconds, limit = seconds + self._state.take_seconds(), self._max_utilization
        if limit < 1 and self.get_utilization() > limit:
            time.sleep(min(slice_seconds * (1 / limit - 1), _MAX_PAUSE_SECONDS))
        with self._lock:
            now = self._charge_batch(batch, seconds + search.take_kernel_seconds())
            if is_finished:
                batch.is_joinable &= search.run_slice is not job_slice
            elif len(batch.jobs) > 1 and batch.has_overrun:
                search.is_split = True
                search.cancellation.cancel()
            else:
                search.cancel_if_abandoned(now)
                self._wake_worker()
        return is_finished

    def _run_job(self, batch: Batch[Job], search: _Search, job_slice: Slice) -> None:
        """Complete one of the search's kernel calls."""
        job_slice.thread_count = max(min(batch.planned_worker_count, self.thread_count), 1)
        with self._lock:
            search.run_slice, search.charged_seconds, batch.is_joinable = job_slice, 0.0, True
            self._start_idle_workers(batch)
            self._wake_worker()
            call = self._create_call(batch, _OWN_SLICE_SECONDS)
        while not self._run_slice(call):
            self._run_urgent_jobs(batch)
            with self._lock:
                call = self._create_call(batch, _OWN_SLICE_SECONDS)

    def _end_slice(self, batch: Batch[Job], search: _Search) -> None:
        """Treat the search's work outside a kernel call like one of its slices."""
        self._run_slice(_Call(batch, search, None, lambda: False))
        self._run_urgent_jobs(batch)

    def _run_urgent_jobs(self, batch: Batch[Job]) -> None:
        while batch.jobs[0].is_delayed and self._state.depth < _MAX_DEPTH and not self._is_stopped:
            with self._lock:
                depth = self._state.delayed_depth
                if (urgent := self._queue.claim_urgent_work(batch, depth)) is None:
                    return
                self._state.delayed_depth += urgent.jobs[0].is_delayed
                self._wake_worker()
            try:
                self._run_batch(urgent)
            finally:
                self._state.delayed_depth = depth
            with self._lock:
                batch.worker_count += 1

    def _run_batch(self, batch: Batch[Job]) -> None:
        if isinstance(first := batch.jobs[0], _Read):
            with self._lock:
                self._queue.finish_batch(batch, is_complete=True)
            first.read()
            self._state.take_seconds()  # The account has paid, and the next search must not.
            self._state.busy_since = time.monotonic()
            return
        search, now = _Search(cast(list[SearchJob], batch.jobs)), time.monotonic()
        with self._lock:
            self._searches[batch] = search
            search.cancel_if_abandoned(now)
        outcomes: Sequence[Scores | RefbankError]
        self._state.depth += 1
        try:
            with redirect_threads(
                map,
                functools.partial(self._run_job, batch, search),
                functools.partial(self._end_slice, batch, search),
            ):
                outcomes = search_jobs(search.jobs, search.cancellation)
        except SearchCancelledError:
            outcomes = [CallAbandonedError()] * len(search.jobs)
        except InvalidInputError as error:
            search.is_split = len(search.jobs) > 1  # Only one of them may be invalid.
            outcomes = [error.with_traceback(None)] * len(search.jobs)
        except Exception as error:
            log_failure("a search", error)
            is_typed = isinstance(error, RefbankError)
            failure = error if is_typed else RefbankError("internal error; see the node's log")
            outcomes = [cast(RefbankError, failure.with_traceback(None))] * len(search.jobs)
        self._state.depth -= 1
        is_complete = not isinstance(outcomes[0], Exception)
        with self._lock:
            del self._searches[batch]
            finished_at = self._charge_batch(batch, self._state.take_seconds())
            if search.is_split and not is_complete:
                self._queue.split_batch(batch, [j for j in search.jobs if not j.is_cancelled])
                return
            self._queue.finish_batch(batch, is_complete=is_complete)
        for index, job in enumerate(search.jobs):
            job.started_at, job.finished_at = now, finished_at
            if not job.is_cancelled:
                job.deliver_outcome(job, outcomes[index])
