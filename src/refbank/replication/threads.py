"""Threads for loading and indexing, which yield their core to scoring threads."""

from __future__ import annotations

import asyncio
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from refbank.forks import reset_after_forks
from refbank.system.cores import lower_thread_priority
from refbank.thread_pool import ThreadPool

T = TypeVar("T")


def create_low_priority_executor(name: str) -> ThreadPool:
    return ThreadPool(4, name, lower_thread_priority)


_LOADER_NAME = "loader"
_PAUSE_SECONDS, _MAX_PAUSE_COUNT = 0.004, 5  # On a saturated line, a block then takes 20 ms more.
_BLOCK_ITEM_COUNT = 256
_live_search_count = 0
_executor = create_low_priority_executor(_LOADER_NAME)


def is_loader_thread() -> bool:
    """No caller with a timeout waits for such a thread."""
    return threading.current_thread().name.startswith(_LOADER_NAME)


def set_live_search_count(count: int) -> None:
    global _live_search_count
    _live_search_count = count


def yield_to_live_searches() -> None:
    """Pause a loader between two blocks. A low priority alone does not make it release the GIL."""
    for _ in range(_MAX_PAUSE_COUNT):
        if not _live_search_count:
            return
        time.sleep(_PAUSE_SECONDS)


def iterate_between_live_searches(items: Iterable[T]) -> Iterator[T]:
    """For a long Python loop, which otherwise holds the GIL for 5 ms at each step of a search."""
    for index, item in enumerate(items, 1):
        if index % _BLOCK_ITEM_COUNT == 0:
            time.sleep(0)  # A part that has not reached its search yet needs the GIL too.
            yield_to_live_searches()
        yield item


reset_after_forks(lambda: set_live_search_count(0))


async def run_at_low_priority(function: Callable[[], T]) -> T:
    def run_after_live_searches() -> T:
        yield_to_live_searches()
        return function()

    return await asyncio.get_running_loop().run_in_executor(_executor, run_after_live_searches)
