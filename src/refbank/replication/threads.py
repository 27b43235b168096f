"""Threads for loading and indexing, which yield their core to scoring threads."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from typing import TypeVar

from refbank.system.cores import lower_thread_priority
from refbank.thread_pool import ThreadPool

T = TypeVar("T")


def create_low_priority_executor(name: str) -> ThreadPool:
    return ThreadPool(4, name, lower_thread_priority)


_executor = create_low_priority_executor("loader")


async def run_at_low_priority(function: Callable[[], T]) -> T:
    return await asyncio.get_running_loop().run_in_executor(_executor, function)
