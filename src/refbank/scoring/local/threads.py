"""Threads for loading and indexing, which yield their core to scoring threads."""

from __future__ import annotations

import asyncio
import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

# Mild, because such a thread sometimes holds the GIL, and then scoring waits for it.
_NICENESS = 5


def _lower_priority() -> None:
    if sys.platform == "linux":  # Elsewhere the priority belongs to the whole process.
        os.nice(_NICENESS)


def create_low_priority_executor(name: str) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(4, name, _lower_priority)


_executor = create_low_priority_executor("loader")


async def run_at_low_priority(function: Callable[[], T]) -> T:
    return await asyncio.get_running_loop().run_in_executor(_executor, function)
