"""asyncio helpers that the client and the server share."""

from __future__ import annotations

import asyncio
import atexit
import contextlib
import random
import socket
import sys
import threading
import time
import weakref
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable
from typing import Any, TypeVar, cast

from refbank.errors import UnavailableError
from refbank.forks import reset_after_forks
from refbank.thread_pool import ThreadPool

T = TypeVar("T")
_IO_THREAD_COUNT = 32
_EXIT_TIMEOUT_SECONDS = 10.0

_stop_requests: weakref.WeakKeyDictionary[threading.Thread, Callable[[], object]]
_stop_requests = weakref.WeakKeyDictionary()


def stop_at_exit(thread: threading.Thread, request_stop: Callable[[], object]) -> None:
    """End the event loop's `thread` when the program exits. `request_stop` must not refer to it.

    A callback of uvloop causes a segmentation fault once the interpreter is finalized.
    """
    _stop_requests[thread] = request_stop


@atexit.register
def _stop_loop_threads() -> None:
    for thread, request_stop in reversed(list(_stop_requests.items())):  # A replica uses a client.
        if thread.is_alive():  # A forked child has none of its parent's threads.
            request_stop()
            thread.join(_EXIT_TIMEOUT_SECONDS)


def _restart_libuv_threads() -> None:
    """At exit, libuv joins its pool's threads, which crashes a forked child that lacks them.

    The child's first request to the pool starts new threads. This one needs no name server.
    """
    if uvloop := sys.modules.get("uvloop"):
        with contextlib.closing(uvloop.new_event_loop()) as loop:
            flags = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV
            loop.run_until_complete(loop.getnameinfo(("127.0.0.1", 0), flags))


reset_after_forks(lambda: atexit.register(_restart_libuv_threads))


def create_event_loop() -> asyncio.AbstractEventLoop:
    """Return uvloop's loop, or the standard one where uvloop is not available, as on Windows.

    Its `asyncio.to_thread` also works after the program's main thread has returned.
    """
    # On the main thread, Windows' loop would replace the program's signal wakeup descriptor.
    with ThreadPool(1, "refbank-loop") as creator:
        return creator.submit(_create_loop_with_pool).result()


def _create_loop_with_pool() -> asyncio.AbstractEventLoop:
    pool = ThreadPool(_IO_THREAD_COUNT, "refbank-io")
    loop: Any
    try:
        import uvloop
    except (ImportError, RuntimeError):  # It cannot be imported once the main thread has returned.
        loop = asyncio.new_event_loop()
        loop._default_executor = pool  # The setter accepts only a ThreadPoolExecutor.
    else:
        loop = uvloop.new_event_loop()
        loop.set_default_executor(pool)
    return cast(asyncio.AbstractEventLoop, loop)


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        return runner.run(coroutine)


async def gather_or_cancel(awaitables: Iterable[Awaitable[T]]) -> list[T]:
    """Like `asyncio.gather`, but the first error cancels the rest."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def cancel_tasks(tasks: Collection[asyncio.Future[Any]]) -> None:
    """Cancel `tasks` and wait until they have ended."""
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def retry_with_backoff(
    operation: Callable[[], Awaitable[T]], select_delay: Callable[[Exception, float], float]
) -> T:
    """Repeat `operation` until it succeeds. The one retry loop; callers supply the policy.

    `select_delay` gets the error and the previous delay, at first 0. It returns the next delay in
    seconds, to which jitter is applied, or raises to end the retries.
    """
    delay_seconds = 0.0
    while True:
        try:
            return await operation()
        except Exception as error:
            delay_seconds = select_delay(error, delay_seconds)
        await asyncio.sleep(delay_seconds * random.uniform(0.5, 1.5))


async def retry_while_unavailable(
    operation: Callable[[], Awaitable[T]], timeout_seconds: float, delay_seconds: float = 0.3
) -> T:
    """Repeat `operation` after each UnavailableError that it raises within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds

    def select_delay(error: Exception, _: float) -> float:
        if not isinstance(error, UnavailableError) or time.monotonic() > deadline:
            raise error
        return delay_seconds

    return await retry_with_backoff(operation, select_delay)


def log_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Omit uvloop's error for a TLS read that was scheduled before its peer disconnected."""
    is_tls_error = context["message"] == "Fatal error on SSL protocol"
    is_closed = is_tls_error and str(context.get("exception")).endswith("the handler is closed")
    # Python 3.14 reports a shared task's error again for each caller that has stopped waiting.
    if not (is_closed or context["message"].endswith("exception in shielded future")):
        loop.default_exception_handler(context)
