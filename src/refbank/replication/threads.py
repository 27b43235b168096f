"""Threads for loading and indexing, which yield their core to scoring threads."""

from __future__ import annotations

import asyncio
import threading
from collections.abc import Callable
from typing import TypeVar

from refbank.system.cores import lower_thread_priority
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
    return await asyncio.get_running_loop().run_in_executor(_executor, function)
