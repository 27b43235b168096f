"""Failover between nodes, one hedge, and retries."""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, TypeVar

from refbank.concurrency import retry_with_backoff
from refbank.errors import (
    AuthenticationError,
    ForeignClusterError,
    InvalidInputError,
    OverloadedError,
    RefbankError,
    UnavailableError,
)
from refbank.protocol.node_health import (
    PROBE_INTERVAL_SECONDS,
    SILENCE_TIMEOUT_SECONDS,
    Channel,
    NodeHealth,
)
from refbank.protocol.repetition import discard_result
from refbank.protocol.transport import EndpointError, ForeignKeyError, NodeUnreachableError

T = TypeVar("T")

_MAX_OVERLOADED_COUNT = 2  # Each refusal costs an overloaded node the time to answer it.
_MIN_DEFERRED_ATTEMPT_COUNT = 4  # of a call, whatever retry time a node names


def _get_retry_seconds(error: Exception) -> float | None:
    """A node could name any time, also NaN."""
    seconds = error.retry_seconds if isinstance(error, OverloadedError) else None
    return seconds if seconds is not None and seconds > 0 else None


def select_error(errors: Sequence[RefbankError]) -> RefbankError:
    """Prefer a node's stated reason to a connection failure, and the latest of equals."""
    return max(
        reversed(errors),
        key=lambda error: (
            isinstance(error, OverloadedError),
            not isinstance(error, NodeUnreachableError),
            isinstance(error, ForeignClusterError | ForeignKeyError),
            not isinstance(error, EndpointError),
        ),
    )


async def race_nodes(
    health: NodeHealth,
    channel: Channel,
    list_urls: Callable[[], Sequence[str]],
    attempt: Callable[[str], Awaitable[T]],
    *,
    hedge_seconds: float = math.inf,
    silence_timeout_seconds: float = SILENCE_TIMEOUT_SECONDS,
    probe_delay_seconds: float = 0.0,
    wait_until_stalled: Callable[[str], Coroutine[Any, Any, None]] | None = None,
) -> T:
    """Return the first answer of `attempt`, which must be idempotent, from any node.

    The next node of `list_urls()` is tried when an attempt is unavailable or its node is silent.
    A node also counts as silent once `wait_until_stalled` returns for its URL.
    An attempt's node is not probed during the first `probe_delay_seconds`.
    After `hedge_seconds`, two responsive nodes work at once. Raises once every node has failed.
    """

    async def track_attempt(url: str) -> T:
        with health.track_request(url, channel):
            return await attempt(url)

    async def watch_attempt(url: str) -> None:
        if wait_until_stalled is None:
            return await health.wait_until_silent(url, channel, silence_timeout_seconds)
        tasks = [
            asyncio.create_task(health.wait_until_silent(url, channel, silence_timeout_seconds)),
            asyncio.create_task(wait_until_stalled(url)),
        ]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()

    running: dict[str, asyncio.Task[T]] = {}  # oldest first
    watchers: dict[str, asyncio.Task[None]] = {}  # Each is done once its node is silent.
    failures: dict[str, UnavailableError] = {}
    hedge_at = watch_at = math.inf
    try:
        while True:
            now, retry_at = time.monotonic(), math.inf
            if now >= watch_at:
                for url in running.keys() - watchers.keys():
                    watchers[url] = asyncio.create_task(watch_attempt(url))
                watch_at = math.inf
            active_count = sum(url not in watchers or not watchers[url].done() for url in running)
            if active_count < (2 if now >= hedge_at else 1):
                urls = list_urls()
                overloaded_count = sum(type(e) is OverloadedError for e in failures.values())
                untried = [url for url in urls if url not in failures and url not in running]
                if active_count > 0:
                    untried = [u for u in untried if health.accepts_optional_request(u, channel)]
                # Every node stores each upload, so another one has no more room for it.
                is_deferred = any(map(_get_retry_seconds, failures.values()))
                if untried and overloaded_count < _MAX_OVERLOADED_COUNT and not is_deferred:
                    if active_count == 0:  # A hedge during a handshake would only cause another.
                        hedge_at = now + hedge_seconds
                        if not health.is_connected(untried[0], channel):
                            hedge_at += SILENCE_TIMEOUT_SECONDS
                    running[untried[0]] = asyncio.create_task(track_attempt(untried[0]))
                    watch_at = min(watch_at, now + PROBE_INTERVAL_SECONDS + probe_delay_seconds)
                elif running.keys().isdisjoint(urls):
                    errors = [*failures.values()] or [NodeUnreachableError("no node answered")]
                    raise select_error(errors)
                else:
                    retry_at = now + PROBE_INTERVAL_SECONDS
            wake_at = min(retry_at, watch_at, hedge_at if hedge_at > now else math.inf)
            done, _ = await asyncio.wait(
                [*running.values(), *(task for task in watchers.values() if not task.done())],
                timeout=None if wake_at == math.inf else wake_at - now,
                return_when=asyncio.FIRST_COMPLETED,
            )
            if not done and wake_at == retry_at:
                failures.clear()  # A silent node must not keep the others from being retried.
            for url in [url for url, task in running.items() if task.done()]:
                older_urls = list(running)[: list(running).index(url)]
                if url in watchers:
                    watchers.pop(url).cancel()
                try:
                    result = running.pop(url).result()
                except UnavailableError as error:
                    failures[url] = error
                    continue
                for older_url in older_urls:
                    health.record_lost_race(older_url)
                return result
    finally:
        for remaining in (*running.values(), *watchers.values()):
            remaining.cancel()
            remaining.add_done_callback(discard_result)


async def retry_until_timeout(
    operation: Callable[[], Awaitable[T]],
    timeout_seconds: float,
    may_retry_overload: Callable[[OverloadedError, float], bool] = lambda error, seconds: True,
    timeout: asyncio.Timeout | None = None,
) -> T:
    """Repeat `operation` with backoff while it is unavailable.

    A caller that reschedules the timeout passes its own `timeout`.
    """
    started_at, last_error = time.monotonic(), UnavailableError("no node answered")

    def select_delay(error: Exception, previous_seconds: float) -> float:
        nonlocal last_error
        if isinstance(error, ForeignKeyError):
            raise AuthenticationError(str(error)) from None
        if isinstance(error, EndpointError):  # from every endpoint that was tried
            raise InvalidInputError(str(error)) if error.status == 413 else error
        is_overloaded = isinstance(error, OverloadedError)
        if not isinstance(error, UnavailableError) or (
            isinstance(error, OverloadedError)
            and not may_retry_overload(error, time.monotonic() - started_at)
        ):
            raise error
        last_error = error
        if (retry_seconds := _get_retry_seconds(error)) is not None:
            return min(retry_seconds, timeout_seconds / _MIN_DEFERRED_ATTEMPT_COUNT)
        return min(max(2 * previous_seconds, 0.2 if is_overloaded else 0.02), 1.0)

    try:
        async with timeout or asyncio.timeout(timeout_seconds):
            return await retry_with_backoff(operation, select_delay)
    except TimeoutError:
        error_types = (OverloadedError, ForeignClusterError, UnavailableError)
        error_type = next(t for t in error_types if isinstance(last_error, t))
        raise error_type(f"{last_error} (timeout_seconds={timeout_seconds:g})") from None
