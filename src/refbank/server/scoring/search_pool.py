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
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any, TypeVar

from refbank.search import Cancellation
from refbank.search.threads import redirect_threads
from refbank.server.scoring.scheduling import Flow, Forecast, Search, SearchQueue

T = TypeVar("T")

_MAX_THREAD_COUNT = 4096  # created on demand; admission keeps the need far below this
_UPDATE_INTERVAL_SECONDS = 0.02  # at which a search that overruns its estimate is noticed


@dataclass(eq=False)
class PooledSearch(Search):
    cancellation: Cancellation = field(default_factory=Cancellation)
    slices: deque[Callable[[], None]] = field(default_factory=deque)  # the queued ones
    is_removed: bool = False


class SearchPool:
    """Call its public methods from the event loop."""

    def __init__(self, thread_count: int) -> None:
        self._queue = SearchQueue[PooledSearch](thread_count)
        self._threads = ThreadPoolExecutor(_MAX_THREAD_COUNT, "scoring")
        self._lock = threading.Lock()
        self._successor = threading.local()  # the slice that a scoring thread runs next
        self._timer: asyncio.TimerHandle | None = None
        self._search_count = 0

    def create_forecast(self, flow: Flow, estimated_seconds: float) -> Forecast:
        with self._lock:
            return self._queue.create_forecast(flow, estimated_seconds, time.monotonic())

    @contextmanager
    def _change_queue(self, *, frees_thread: bool = False) -> Iterator[float]:
        """Yield the time; then pause, resume and start slices as the queue decides."""
        with self._lock:
            self._queue.advance_time(now := time.monotonic())
            yield now
            states = [(search, search.is_paused) for search in self._queue.started]
            slices = [search.slices.popleft() for search in self._queue.schedule_slices(now)]
            for search, was_paused in states:
                if search.is_paused and not was_paused:
                    search.cancellation.pause()
                elif was_paused and not search.is_paused:
                    search.cancellation.resume()
        if frees_thread and slices:
            self._successor.function = slices.pop()
        for function in slices:
            self._threads.submit(self._run_slices, function)

    def _run_slices(self, function: Callable[[], None] | None) -> None:
        while function is not None:
            self._successor.function = None
            function()
            function = self._successor.function

    def _remove_search(self, search: PooledSearch, now: float) -> None:
        if not search.is_removed:
            search.is_removed = True
            self._queue.remove_search(search, now)

    def _update_periodically(self) -> None:
        with self._change_queue():
            pass
        self._start_timer()

    def _start_timer(self) -> None:
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(_UPDATE_INTERVAL_SECONDS, self._update_periodically)

    def _map_slices(
        self, search: PooledSearch, function: Callable[[Any], T], items: Iterable[Any]
    ) -> list[T]:
        """Exchange the calling thread's turn for one turn for each item, and wait for them."""
        futures: list[tuple[Any, Future[T]]] = [(item, Future()) for item in items]

        def run_slice(item: Any, future: Future[T]) -> None:
            _resolve_future(future, functools.partial(function, item))
            with self._change_queue(frees_thread=True):
                if search.started_count + search.queued_count > 1:
                    search.started_count -= 1
                else:
                    is_finished.set()  # The calling thread inherits the last slice's turn.

        is_finished = threading.Event()
        with self._change_queue():
            search.cancellation.raise_if_cancelled()
            search.slices.extend(functools.partial(run_slice, *pair) for pair in futures)
            search.started_count, search.queued_count = 0, len(futures)
        is_finished.wait()
        return [future.result() for _, future in futures]

    async def run_search(
        self, search: PooledSearch, forecast: Forecast, function: Callable[[], T]
    ) -> T:
        """Run `function` in its turn. Cancelling this call stops it through its cancellation."""
        future: Future[T] = Future()

        def run_and_remove() -> T:
            try:
                with redirect_threads(functools.partial(self._map_slices, search)):
                    return function()
            finally:
                with self._change_queue(frees_thread=True) as now:
                    self._remove_search(search, now)

        search.slices.append(functools.partial(_resolve_future, future, run_and_remove))
        with self._change_queue() as now:
            self._queue.add_search(search, forecast, now)
        self._search_count += 1
        if self._search_count == 1:
            self._start_timer()
        try:
            return await asyncio.wrap_future(future)
        except asyncio.CancelledError:
            self._cancel_search(search)
            raise
        finally:
            self._search_count -= 1
            if self._search_count == 0 and self._timer is not None:
                self._timer.cancel()

    def _cancel_search(self, search: PooledSearch) -> None:
        with self._change_queue() as now:
            search.cancellation.cancel()
            if search in self._queue.started:  # Its thread waits for these, which return at once.
                search.started_count += search.queued_count
                search.queued_count = 0
                for function in search.slices:
                    self._threads.submit(self._run_slices, function)
            search.slices.clear()
            self._remove_search(search, now)


def _resolve_future(future: Future[T], function: Callable[[], T]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)
