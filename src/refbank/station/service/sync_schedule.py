"""When the service syncs: periodically, and on request."""

from __future__ import annotations

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

T = TypeVar("T")

_MAX_FIRST_DELAY_SECONDS = 60.0  # A PC that restarts more often than the interval still syncs.
_MAX_RETRY_DELAY_SECONDS = 300.0

logger = logging.getLogger(__name__)


class SyncQueue(Generic[T]):
    """Requests share the next sync. A running one may miss their approvals, so none joins that."""

    def __init__(self) -> None:
        self._lock, self._timeout_seconds = asyncio.Lock(), 0.0
        self._queued: asyncio.Task[T] | None = None

    async def request_sync(
        self, run_sync: Callable[[float], Awaitable[T]], timeout_seconds: float
    ) -> T:
        """`run_sync` gets the longest timeout of the requests that share it."""

        async def run_queued_sync() -> T:
            async with self._lock:
                seconds, self._timeout_seconds, self._queued = self._timeout_seconds, 0.0, None
                return await run_sync(seconds)

        self._timeout_seconds = max(self._timeout_seconds, timeout_seconds)
        self._queued = self._queued or asyncio.create_task(run_queued_sync())
        return await asyncio.shield(self._queued)


def select_sync_delay(interval_seconds: float, has_succeeded: bool | None, jitter: float) -> float:
    """`has_succeeded` is None before the first sync. `jitter`, from 0 to 1, spreads a fleet."""
    if has_succeeded is None:
        return jitter * min(interval_seconds, _MAX_FIRST_DELAY_SECONDS)
    seconds = interval_seconds if has_succeeded else min(interval_seconds, _MAX_RETRY_DELAY_SECONDS)
    return (0.9 + 0.2 * jitter) * seconds


async def run_syncs(try_sync: Callable[[], Awaitable[bool]], interval_seconds: float) -> None:
    """Call `try_sync`, which returns whether the sync was complete, until cancellation."""
    has_succeeded: bool | None = None
    while True:
        await asyncio.sleep(select_sync_delay(interval_seconds, has_succeeded, random.random()))
        try:
            has_succeeded = await try_sync()
        except Exception as error:  # The schedule must outlive any failure of one sync.
            logger.error("the sync failed: %r", error)
            has_succeeded = False
