"""Lets concurrent calls share one round trip or one sync. See journal/group-commit.md."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

T = TypeVar("T")
R = TypeVar("R")

# After a batch of several calls, the next one starts this much later. No call waits longer, so a
# batch that hangs delays only its own calls.
_WINDOW_SECONDS = 0.025


@dataclass(frozen=True)
class Call(Generic[T, R]):
    argument: T
    future: asyncio.Future[R]

    def finish(self, outcome: R | Exception) -> None:
        """Do nothing if the call has an outcome, or its caller was cancelled."""
        if self.future.done():
            return
        if isinstance(outcome, Exception):
            self.future.set_exception(outcome)
        else:
            self.future.set_result(outcome)


class Batcher(Generic[T, R]):
    """A batch starts after all of its calls have. A lone call starts without a delay."""

    def __init__(self, run_batch: Callable[[list[Call[T, R]]], Awaitable[None]]) -> None:
        """`run_batch` finishes each call, or raises the error of those that remain."""
        self._run_batch = run_batch
        self._waiting: list[Call[T, R]] = []
        self._tasks: set[asyncio.Task[None]] = set()
        self._last_task: asyncio.Task[None] | None = None
        self._due_at = 0.0

    async def submit(self, argument: T) -> R:
        """A call that is cancelled before its batch starts has no effect."""
        if not self._waiting:
            self._last_task = asyncio.create_task(self._run_waiting(self._last_task))
            self._tasks.add(self._last_task)
            self._last_task.add_done_callback(self._tasks.discard)
        future: asyncio.Future[R] = asyncio.get_running_loop().create_future()
        self._waiting.append(Call(argument, future))
        return await future

    async def _run_waiting(self, previous: asyncio.Task[None] | None) -> None:
        calls = self._waiting
        try:
            if (delay_seconds := self._due_at - time.monotonic()) > 0:
                await asyncio.sleep(delay_seconds)
            elif previous is not None and not previous.done():
                await asyncio.wait([previous], timeout=_WINDOW_SECONDS)
            self._waiting, calls = [], [call for call in calls if not call.future.done()]
            self._due_at = time.monotonic() + _WINDOW_SECONDS * (len(calls) > 1)
            if calls:
                await self._run_batch(calls)
        except Exception as error:
            for call in calls:
                call.finish(error)
        finally:
            if self._waiting is calls:  # The event loop is closing.
                self._waiting = []
            for call in calls:
                call.future.cancel()


class ThreadBatcher:
    """Runs short blocking functions in turn, so that their threads do not compete for the GIL."""

    def __init__(self) -> None:
        self._batcher = Batcher(self._run_batch)

    async def run_function(self, function: Callable[[], R]) -> R:
        result: R = await self._batcher.submit(function)
        return result

    @staticmethod
    async def _run_batch(calls: list[Call[Callable[[], Any], Any]]) -> None:
        def get_outcome(call: Call[Callable[[], Any], Any]) -> Any:
            try:
                return call.argument()
            except Exception as error:
                return error

        outcomes = await asyncio.to_thread(lambda: list(map(get_outcome, calls)))
        for call, outcome in zip(calls, outcomes, strict=True):
            call.finish(outcome)
