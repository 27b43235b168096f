"""The scoring threads. They take whole searches and slices of searches in order of arrival."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from refbank.search.threads import redirect_threads

T = TypeVar("T")

_SPLIT_SEARCHES_PER_THREAD = 8  # each occupies a thread that waits for its slices


class SearchPool:
    def __init__(self, thread_count: int) -> None:
        self._threads = ThreadPoolExecutor(thread_count, "scoring")
        self._splitters = ThreadPoolExecutor(_SPLIT_SEARCHES_PER_THREAD * thread_count, "splitter")

    async def run_search(self, search: Callable[[], T], *, is_split: bool) -> tuple[T, float]:
        """Return the result of `search` and the thread-seconds that it took, without queueing."""
        durations: list[float] = []

        def call_timed(clock: Callable[[], float], function: Callable[..., T], *items: Any) -> T:
            started_at = clock()
            result = function(*items)
            durations.append(clock() - started_at)
            return result

        def map_slices(function: Callable[[Any], Any], items: Iterable[Any]) -> Iterable[Any]:
            return self._threads.map(
                lambda item: call_timed(time.perf_counter, function, item), items
            )

        def split_search() -> T:
            with redirect_threads(map_slices):
                return call_timed(time.thread_time, search)

        loop = asyncio.get_running_loop()
        result = await (
            loop.run_in_executor(self._splitters, split_search)
            if is_split
            else loop.run_in_executor(self._threads, call_timed, time.perf_counter, search)
        )
        return result, sum(durations)
