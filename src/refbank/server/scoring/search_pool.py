"""The scoring threads, which carry out the decisions of a `SearchQueue`.

A paused search keeps its thread, so there can be more threads than running slices. The thread that
finishes a slice starts the next one itself, so a busy event loop leaves no core idle.
"""

from __future__ import annotations

import asyncio
import functools
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any, TypeVar

from refbank.search import Cancellation
from refbank.search.cpu.runtime.threads import redirect_threads
from refbank.server.scoring.scheduling import Flow, Forecast, Search, SearchQueue

T = TypeVar("T")
Slice = Callable[[], "Slice | None"]  # returns the next one for its thread

_MAX_THREAD_COUNT = 4096  # created on demand; admission keeps the need far below this
_UPDATE_INTERVAL_SECONDS = 0.02  # at which a search that overruns its estimate is noticed


@dataclass(eq=False)
class PooledSearch(Search):
    cancellation: Cancellation = field(default_factory=Cancellation)
    slices: deque[Slice] = field(default_factory=deque)  # the queued ones
    was_paused: bool = False  # the state of `cancellation`
    is_removed: bool = False


class SearchPool:
    """Call its public methods from the event loop."""

    def __init__(self, thread_count: int) -> None:
        self._queue = SearchQueue[PooledSearch](thread_count)
        # An executor rotates over all its idle threads. With more of them than cores, each search
        # would start on a thread that last ran on any core, so the extra ones are kept apart.
        self._threads = ThreadPoolExecutor(thread_count, "scoring")
        self._extra_threads = ThreadPoolExecutor(_MAX_THREAD_COUNT, "scoring-extra")
        self._idle_thread_count = thread_count  # of `_threads`
        self._lock = threading.Lock()
        self._timer: asyncio.TimerHandle | None = None

    def create_forecast(self, flow: Flow, estimated_seconds: float) -> Forecast:
        with self._lock:
            return self._queue.create_forecast(flow, estimated_seconds, time.monotonic())

    def _start_slice(self, function: Slice) -> None:
        """Call it under the lock."""
        if self._idle_thread_count:
            self._idle_thread_count -= 1
            self._threads.submit(self._run_counted_slices, function)
        else:
            self._extra_threads.submit(_run_slices, function)

    def _run_counted_slices(self, function: Slice) -> None:
        try:
            _run_slices(function)
        finally:
            with self._lock:
                self._idle_thread_count += 1

    def _apply_schedule(self, now: float, *, has_free_thread: bool = False) -> Slice | None:
        """Pause, resume and start slices, under the lock. Return the one for the free thread."""
        slices = [search.slices.popleft() for search in self._queue.schedule_slices(now)]
        for search in self._queue.started:
            if search.is_paused != search.was_paused:
                search.was_paused = search.is_paused
                (search.cancellation.pause if search.is_paused else search.cancellation.resume)()
        successor = slices.pop() if has_free_thread and slices else None
        for function in slices:
            self._start_slice(function)
        return successor

    def _remove_search(self, search: PooledSearch, *, has_free_thread: bool) -> Slice | None:
        self._queue.advance_time(now := time.monotonic())
        if not search.is_removed:
            search.is_removed = True
            self._queue.remove_search(search, now)
        return self._apply_schedule(now, has_free_thread=has_free_thread)

    def _update_periodically(self) -> None:
        with self._lock:
            self._queue.advance_time(now := time.monotonic())
            self._apply_schedule(now)
            is_idle = not (self._queue.started or self._queue.waiting)
        self._timer = None if is_idle else self._start_timer()

    def _start_timer(self) -> asyncio.TimerHandle:
        loop = asyncio.get_running_loop()
        return loop.call_later(_UPDATE_INTERVAL_SECONDS, self._update_periodically)

    def _map_slices(
        self, search: PooledSearch, function: Callable[[Any], T], items: Iterable[Any]
    ) -> list[T]:
        """Exchange the calling thread's turn for one turn for each item, and wait for them."""
        futures: list[tuple[Any, Future[T]]] = [(item, Future()) for item in items]
        is_finished = threading.Event()

        def run_slice(item: Any, future: Future[T]) -> Slice | None:
            try:
                future.set_result(function(item))
            except Exception as error:
                future.set_exception(error)
            with self._lock:
                if search.started_count + search.queued_count == 1:
                    is_finished.set()  # The calling thread inherits the last slice's turn.
                    return None
                self._queue.advance_time(now := time.monotonic())
                search.started_count -= 1
                return self._apply_schedule(now, has_free_thread=True)

        with self._lock:
            search.cancellation.raise_if_cancelled()
            self._queue.advance_time(now := time.monotonic())
            search.slices.extend(functools.partial(run_slice, *pair) for pair in futures)
            search.started_count, search.queued_count = 0, len(futures)
            self._apply_schedule(now)
        is_finished.wait()
        return [future.result() for _, future in futures]

    async def run_search(
        self, search: PooledSearch, forecast: Forecast, function: Callable[[], T], *, is_split: bool
    ) -> T:
        """Run `function` in its turn. Cancelling this call stops it through its cancellation."""
        loop = asyncio.get_running_loop()
        future: asyncio.Future[T] = loop.create_future()

        def run_function() -> Slice | None:
            result, error = None, None
            try:
                if is_split:
                    with redirect_threads(functools.partial(self._map_slices, search)):
                        result = function()
                else:
                    result = function()
            except Exception as exception:
                error = exception
            with self._lock:
                is_cancelled = search.is_removed
                successor = self._remove_search(search, has_free_thread=True)
            if not is_cancelled:
                loop.call_soon_threadsafe(_resolve_future, future, result, error)
            del error  # Its traceback refers to this frame, and would keep the patches alive.
            return successor

        search.slices.append(run_function)
        with self._lock:
            self._queue.advance_time(now := time.monotonic())
            self._queue.add_search(search, forecast, now)
            self._apply_schedule(now)
        self._timer = self._timer or self._start_timer()
        try:
            return await future
        except asyncio.CancelledError:
            self._cancel_search(search)
            raise

    def _cancel_search(self, search: PooledSearch) -> None:
        with self._lock:
            search.cancellation.cancel()
            has_started = search in self._queue.started
            self._remove_search(search, has_free_thread=False)
            if has_started:  # Its thread waits for the queued slices, which return at once.
                search.started_count += search.queued_count
                search.queued_count = 0
                for function in search.slices:
                    self._start_slice(function)
            search.slices.clear()


def _run_slices(function: Slice | None) -> None:
    while function is not None:
        function = function()


def _resolve_future(future: asyncio.Future[Any], result: Any, error: Exception | None) -> None:
    if future.cancelled():
        return
    if error is None:
        future.set_result(result)
    else:
        future.set_exception(error)
