"""The lock of a cache whose content can take longer to prepare than a caller waits."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Coroutine
from typing import Any, TypeVar

from refbank.server.concurrency import start_background_task

T = TypeVar("T")


class CacheLock:
    """An update outlives its cancelled caller, so that the caller's retry finds the result."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._update: asyncio.Task[Any] | None = None

    @contextlib.asynccontextmanager
    async def acquire(self) -> AsyncIterator[None]:
        """Also wait for the update of a cancelled holder."""
        async with self._lock:
            if self._update is not None:
                await asyncio.wait([self._update])
                self._update = None
            yield

    async def run_update(self, update: Coroutine[Any, Any, T]) -> T:
        """Call it under the lock. `update` itself must store its result in the cache."""
        self._update = task = start_background_task(update, "preparing the screening of uploads")
        await asyncio.wait([task])
        self._update = None
        return task.result()
