"""Small asyncio building blocks of the node."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, Generic, TypeVar

from refbank.errors import NotFoundError, UnavailableError

T = TypeVar("T")

logger = logging.getLogger(__name__)
_background_tasks: set[asyncio.Task[Any]] = set()


def log_failure(activity: str, error: BaseException) -> None:
    """Log an operating error in one line, and a programming error with its traceback."""
    if isinstance(error, UnavailableError | NotFoundError | OSError):
        logger.info("%s failed: %s", activity, error)
    else:
        logger.error("%s failed", activity, exc_info=error)


def start_background_task(coroutine: Coroutine[Any, Any, T], activity: str) -> asyncio.Task[T]:
    """Start a task that runs to its end even if nobody awaits it."""

    def finish_task(task: asyncio.Task[T]) -> None:
        _background_tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            log_failure(activity, error)

    task = asyncio.create_task(coroutine)
    _background_tasks.add(task)
    task.add_done_callback(finish_task)
    return task


class Signal:
    """Counts notifications, so that a waiter cannot miss one that arrives while it works."""

    def __init__(self) -> None:
        self.count = 0
        self._event = asyncio.Event()

    def notify(self) -> None:
        self.count += 1
        self._event.set()
        self._event = asyncio.Event()

    async def wait_after(self, count: int, timeout_seconds: float) -> None:
        """Return once `self.count` exceeds `count`, or after the timeout."""
        if self.count == count:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await self._event.wait()

    async def wait_until(self, condition: Callable[[], object], timeout_seconds: float) -> None:
        """Return once `condition`, checked at each notification, holds, or after the timeout."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not condition():
                    await self._event.wait()


class ChangeSet:
    """The names that have changed since their consumer last took them."""

    def __init__(self, names: Iterable[str] = ()) -> None:
        self._names = set(names)

    def add_names(self, names: Iterable[str]) -> None:
        self._names.update(names)

    def take_names(self) -> set[str]:
        names, self._names = self._names, set()
        return names


class Sweep:
    """Takes a bounded number of names at a time, in turn, so that its cost is constant."""

    def __init__(self, count: int) -> None:
        self._count, self._remaining = count, list[str]()

    def take_names(self, names: Iterable[str]) -> list[str]:
        """`names` is read at the start of each round, so a result may have a deleted name."""
        self._remaining = self._remaining or list(names)[::-1]
        taken = self._remaining[-self._count :]
        del self._remaining[-self._count :]
        return taken[::-1]


async def run_periodically(
    step: Callable[[], Awaitable[object]],
    interval_seconds: float,
    signal: Signal | None = None,
    min_interval_seconds: float = 0.0,
) -> None:
    """Run `step` forever: after each interval, and early when `signal` is notified.

    The notifications within `min_interval_seconds` of a start share the next run.
    """
    signal = signal or Signal()
    last_message = None
    while True:
        count, started_at = signal.count, time.monotonic()
        try:
            await step()
            last_message = None
        except Exception as error:
            if str(error) != last_message:
                log_failure(getattr(step, "__name__", "a periodic step"), error)
            last_message = str(error)
        await signal.wait_after(count, interval_seconds)
        if (pause_seconds := started_at + min_interval_seconds - time.monotonic()) > 0:
            await asyncio.sleep(pause_seconds)


class SingleFlight:
    """Runs at most one background task for each key; concurrent callers share it."""

    def __init__(self) -> None:
        self.tasks: dict[str, asyncio.Task[None]] = {}

    def start_task(
        self, key: str, create_coroutine: Callable[[], Coroutine[Any, Any, None]]
    ) -> asyncio.Task[None]:
        async def run_task() -> None:
            try:
                await create_coroutine()
            finally:
                del self.tasks[key]

        if key not in self.tasks:
            self.tasks[key] = start_background_task(run_task(), key)
        return self.tasks[key]


class SharedCall(Generic[T]):
    """Runs one call at a time. Those who arrive during a call share the next one."""

    def __init__(self) -> None:
        self._flight = SingleFlight()
        self._outcome: list[T] = []  # of the running call, once it has one

    async def run_call(self, call: Callable[[], Awaitable[T]]) -> T:
        async def store_outcome() -> None:
            outcome.append(await call())

        if earlier := self._flight.tasks.get("a shared call"):
            await asyncio.wait([earlier])
        if not self._flight.tasks:
            self._outcome = []
        outcome = self._outcome
        await asyncio.shield(self._flight.start_task("a shared call", store_outcome))
        return outcome[0]
