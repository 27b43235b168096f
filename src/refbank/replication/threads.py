"""Threads for loading and indexing, which yield their core to scoring threads."""

from __future__ import annotations

import asyncio
import threading
from collections.abc import Callable
from typing import TypeVar

from refbank.system.priority import lower_thread_priority, yield_to_live_parts
from refbank.thread_pool import ThreadPool

T = TypeVar("T")


def create_low_priority_executor(name: str) -> ThreadPool:
    return ThreadPool(4, name, lower_thread_priority)


_LOADER_NAME = "loader"
_executor = create_low_priority_executor(_LOADER_NAME)


def is_loader_thread() -> bool:
    """No caller with a timeout waits for such a thread."""
    return threading.current_thread().name.startswith(_LOADER_NAME)


async def run_at_low_priority(function: Callable[[], T]) -> T:
    def run_after_live_parts() -> T:
        yield_to_live_parts()
        return function()

    return await asyncio.get_running_loop().run_in_executor(_executor, run_after_live_parts)
