"""Runs batches of one merge's tasks on the merger and on the other nodes of its storage group.

Each node takes the next task when it is free. The merger runs tasks until none is left, and then
repeats those that are late elsewhere. Tasks are deterministic, so either result will do. A late
task is not cancelled: its node may only be loading the bank, and takes another when it is done.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from refbank.errors import OverloadedError, RefbankError
from refbank.lateness import MAX_SLOWDOWN
from refbank.protocol.messages import Member

T = TypeVar("T")

_POLL_SECONDS = 0.5
_RETRY_SECONDS, _MAX_RETRY_SECONDS = 5.0, 40.0  # It doubles with each failure of a node.
_BUSY_RETRY_SECONDS = 2.0  # A node whose own merge has ended can take a waiting task.

logger = logging.getLogger(__name__)


@dataclass
class _Attempt:
    """A task on another node."""

    started_at: float
    own_number: int  # of the merger's task that started last before it, and takes about as long


@dataclass
class Batch(Generic[T]):
    run_remotely: Callable[[Member, int], Awaitable[T]] | None  # None keeps all on the merger
    queued: deque[int]
    results: dict[int, T] = field(default_factory=dict)  # of the tasks that the merger has not run
    attempts: dict[int, _Attempt] = field(default_factory=dict)  # whose results are still needed
    own_durations: list[float] = field(default_factory=list)
    own_started_at: float | None = None

    def find_late_task(self) -> tuple[float, int]:
        """Return the first time at which an attempt is late, and its task."""
        durations = self.own_durations
        return min(
            (attempt.started_at + MAX_SLOWDOWN * durations[attempt.own_number], index)
            for index, attempt in self.attempts.items()
        )


class TaskGroup:
    def __init__(
        self,
        list_helpers: Callable[[], list[Member]],
        min_divided_seconds: float,
        record_wait: Callable[[float], None],
    ) -> None:
        """Other nodes join once the merger alone would need over `min_divided_seconds` for the
        tasks so far. `record_wait` gets each time that it waits for tasks that are not late."""
        self.list_helpers, self._record_wait = list_helpers, record_wait
        self._remaining_local_seconds = min_divided_seconds
        self._batch: Batch[Any] = Batch(None, deque())
        self._running: dict[Member, asyncio.Task[None]] = {}
        self._failure_counts: Counter[Member] = Counter()
        self._retry_timers: dict[Member, asyncio.TimerHandle] = {}
        self._changed = asyncio.Event()
        self.task_counts: Counter[str] = Counter()  # of used results of other nodes, by node ID

    def close(self) -> None:
        """Cancel the tasks on other nodes, which kills their workers."""
        self._batch = Batch(None, deque())
        for task in self._running.values():
            task.cancel()
        for timer in self._retry_timers.values():
            timer.cancel()

    def start_batch(
        self, task_count: int, run_remotely: Callable[[Member, int], Awaitable[T]] | None
    ) -> Batch[T]:
        """Replace the last batch. Then call `take_task` until it returns None."""
        self._batch = batch = Batch(run_remotely, deque(range(task_count)))
        return batch

    async def take_task(self) -> int | None:
        """End the merger's last task, and return its next; None once all have a result."""
        batch = self._batch
        if batch.own_started_at is not None:
            batch.own_durations.append(seconds := time.monotonic() - batch.own_started_at)
            batch.own_started_at = None
            self._remaining_local_seconds -= seconds
            if seconds * len(batch.queued) > self._remaining_local_seconds:
                self._remaining_local_seconds = 0.0
        while batch.attempts and not batch.queued:
            (late_at, index), now = batch.find_late_task(), time.monotonic()
            if late_at <= now:
                del batch.attempts[index]
                batch.queued.append(index)
                break
            self._changed.clear()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._changed.wait(), min(late_at - now, _POLL_SECONDS))
            self._record_wait(time.monotonic() - now)
        if not batch.queued:
            return None
        index, batch.own_started_at = batch.queued.popleft(), time.monotonic()
        self._start_remote_tasks()
        return index

    def _start_remote_tasks(self) -> None:
        batch, now = self._batch, time.monotonic()
        if batch.run_remotely is None or batch.own_started_at is None:
            return
        for member in self.list_helpers() if self._remaining_local_seconds <= 0 else ():
            is_free = member not in self._running and member not in self._retry_timers
            if is_free and batch.queued:
                index = batch.queued.popleft()
                batch.attempts[index] = _Attempt(now, len(batch.own_durations))
                self._running[member] = asyncio.create_task(self._run_attempt(batch, member, index))

    def _postpone_helper(self, member: Member, delay_seconds: float) -> None:
        def resume_helper() -> None:
            del self._retry_timers[member]
            self._start_remote_tasks()

        loop = asyncio.get_running_loop()
        self._retry_timers[member] = loop.call_later(delay_seconds, resume_helper)

    async def _run_attempt(self, batch: Batch[T], member: Member, index: int) -> None:
        assert batch.run_remotely is not None
        try:
            result = await batch.run_remotely(member, index)
            if batch.attempts.pop(index, None):
                batch.results[index] = result
                self.task_counts[member.node_id] += 1
        except OverloadedError:
            self._postpone_helper(member, _BUSY_RETRY_SECONDS)
        except (RefbankError, OSError) as error:
            logger.info("reassigning a merge task of node %s: %s", member.node_id, error)
            delay_seconds = min(
                _RETRY_SECONDS * 2 ** self._failure_counts[member], _MAX_RETRY_SECONDS
            )
            self._postpone_helper(member, delay_seconds)
            self._failure_counts[member] += 1
        finally:
            if batch.attempts.pop(index, None):
                batch.queued.appendleft(index)
            del self._running[member]
            self._changed.set()
        self._start_remote_tasks()
