"""Control flow that the admission steps share."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from refbank.concurrency import retry_with_backoff
from refbank.errors import RefbankError
from refbank.server.concurrency import log_failure

T = TypeVar("T")

_MIN_RETRY_DELAY_SECONDS, _MAX_RETRY_DELAY_SECONDS = 0.1, 0.5


async def retry_until_available(activity: str, step: Callable[[], Awaitable[T]]) -> T:
    """Repeat `step` while it fails with an operating error, such as no quorum or a full disk."""
    last_message = None

    def select_delay(error: Exception, previous_seconds: float) -> float:
        nonlocal last_message
        if not isinstance(error, RefbankError | OSError):
            raise error
        if str(error) != last_message:
            log_failure(activity, error)
        last_message = str(error)
        return min(max(1.2 * previous_seconds, _MIN_RETRY_DELAY_SECONDS), _MAX_RETRY_DELAY_SECONDS)

    return await retry_with_backoff(step, select_delay)


async def run_until_first_ends(*coroutines: Coroutine[Any, Any, T]) -> T:
    """Return or raise like the first coroutine that ends, once the others have been cancelled."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
