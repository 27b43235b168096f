"""Repeats an unanswered request at the same URL, where a load balancer may pick another node.

See journal/load-balancers.md.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from refbank.protocol.transport import NodeUnreachableError

T = TypeVar("T")


def discard_result(task: asyncio.Task[Any]) -> None:
    if not task.cancelled():
        task.exception()


async def repeat_until_answered(
    send_request: Callable[[], Coroutine[Any, Any, T]],
    wait_until_due: Callable[[], Coroutine[Any, Any, None]],
    watch_overtaken: Callable[[asyncio.Task[T]], None] | None = None,
) -> T:
    """Return the first answer or refusal. Another attempt starts when `wait_until_due` returns.

    A connection failure is raised only once no attempt remains. Unanswered attempts are cancelled,
    but `watch_overtaken` gets the oldest one if it began before the answered one, and must end it.
    """
    attempts = [asyncio.create_task(send_request())]  # oldest first
    timer = asyncio.create_task(wait_until_due())
    try:
        while True:
            await asyncio.wait([*attempts, timer], return_when=asyncio.FIRST_COMPLETED)
            for attempt in [task for task in attempts if task.done()]:
                is_oldest = attempt is attempts[0]
                attempts.remove(attempt)
                if attempts and type(attempt.exception()) is NodeUnreachableError:
                    continue
                if watch_overtaken is not None and not is_oldest:
                    watch_overtaken(attempts.pop(0))
                return attempt.result()
            if timer.done():
                timer.result()
                attempts.append(asyncio.create_task(send_request()))
                timer = asyncio.create_task(wait_until_due())
    finally:
        for task in (*attempts, timer):
            task.cancel()
            task.add_done_callback(discard_result)
