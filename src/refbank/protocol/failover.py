"""Retries, hedged requests, and what a client has learned about each node."""

from __future__ import annotations

import asyncio
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from typing import Any, TypeVar

from refbank.concurrency import retry_with_backoff
from refbank.errors import ForeignClusterError, OverloadedError, RefbankError, UnavailableError
from refbank.protocol.transport import NodeUnreachableError

T = TypeVar("T")

_PENALTY_SECONDS = 0.5
_MAX_PENALTY_DOUBLINGS = 5
_UTILIZATION_LIFETIME_SECONDS = 5.0
# A first request costs a TLS handshake. Stations that start together spread theirs over minutes.
_UNUSED_NODE_WEIGHT = 0.01
_RETRY_INTERVAL_SECONDS = 0.25
_MAX_OVERLOADED_COUNT = 2


class NodeHealth:
    """Orders nodes: responsive before penalized, and the less utilized more often first."""

    def __init__(self) -> None:
        self._penalty_ends: dict[str, float] = {}
        self._silence_counts: Counter[str] = Counter()  # consecutive penalties without an answer
        self._utilizations: dict[str, tuple[float, float]] = {}

    def record_failure(self, url: str, *, unreachable: bool) -> None:
        """Avoid `url` briefly. Repeated silence doubles the time; one slow answer must not
        move a busy client's whole load to the other replicas for long."""
        now = time.monotonic()
        if not unreachable:
            del self._silence_counts[url]
        elif self._penalty_ends.get(url, 0.0) <= now or not self._silence_counts[url]:
            self._silence_counts[url] += 1
        doublings = min(self._silence_counts[url], _MAX_PENALTY_DOUBLINGS)
        self._penalty_ends[url] = now + _PENALTY_SECONDS * 2**doublings

    def record_success(self, url: str) -> None:
        self._penalty_ends.pop(url, None)
        del self._silence_counts[url]

    def record_utilization(self, url: str, utilization: float) -> None:
        self._utilizations[url] = (utilization, time.monotonic())

    def record_connection(self, url: str) -> None:
        self._utilizations.setdefault(url, (0.0, -float("inf")))

    def has_answered(self, url: str) -> bool:
        return url in self._utilizations

    def is_unreachable(self, url: str) -> bool:
        return self._silence_counts[url] > 0 and self._penalty_ends[url] > time.monotonic()

    def sort_urls(self, urls: Iterable[str]) -> list[str]:
        now = time.monotonic()

        def compute_key(url: str) -> tuple[float, float]:
            utilization, measured_at = self._utilizations.get(url, (0.0, 0.0))
            if now - measured_at > _UTILIZATION_LIFETIME_SECONDS:
                utilization = 0.3
            weight = max(1.0 - utilization, 0.1) ** 3
            if not self.has_answered(url):
                weight *= _UNUSED_NODE_WEIGHT
            return max(self._penalty_ends.get(url, 0.0), now), random.expovariate(weight)

        return sorted(urls, key=compute_key)


def select_error(errors: Sequence[RefbankError]) -> RefbankError:
    """Prefer a node's stated reason to a connection failure, and the latest of equals."""
    return max(
        reversed(errors),
        key=lambda error: (
            isinstance(error, OverloadedError),
            not isinstance(error, NodeUnreachableError),
            isinstance(error, ForeignClusterError),
        ),
    )


def _discard_result(task: asyncio.Task[Any]) -> None:
    if not task.cancelled():
        task.exception()


async def race_nodes(
    health: NodeHealth,
    list_urls: Callable[[], Sequence[str]],
    attempt: Callable[[str], Coroutine[Any, Any, T]],
    wait_until_late: Callable[[str], Coroutine[Any, Any, None]],
) -> T:
    """Return the first answer of `attempt`, which must be idempotent, from any node.

    The next node of `list_urls()` is tried when an attempt is unavailable, or in parallel when
    `wait_until_late` returns. Raises once every node has failed.
    """
    running: dict[asyncio.Task[T], str] = {}
    failures: dict[str, UnavailableError] = {}
    late_urls: set[str] = set()
    timer: asyncio.Task[None] | None = None
    try:
        while True:
            urls = list_urls()
            # Each refusal costs an overloaded node the time to receive the request.
            if sum(type(e) is OverloadedError for e in failures.values()) >= _MAX_OVERLOADED_COUNT:
                urls = [url for url in urls if url in running.values()]
            url = next((u for u in urls if u not in failures and u not in running.values()), None)
            if url is not None:
                running[asyncio.create_task(attempt(url))] = url
                timer = asyncio.create_task(wait_until_late(url))
            elif set(urls).isdisjoint(running.values()):
                raise select_error([NodeUnreachableError("no node answered"), *failures.values()])
            else:
                timer = asyncio.create_task(asyncio.sleep(_RETRY_INTERVAL_SECONDS))
            done, _ = await asyncio.wait([*running, timer], return_when=asyncio.FIRST_COMPLETED)
            timer.cancel()
            if timer in done and url is not None:
                late_urls.add(url)
            elif timer in done:
                failures.clear()  # A silent node must not keep the others from being retried.
            for task in [task for task in running if task.done()]:
                finished_url = running.pop(task)
                try:
                    result = task.result()
                except UnavailableError as error:
                    failures[finished_url] = error
                    unreachable = isinstance(error, NodeUnreachableError)
                    health.record_failure(finished_url, unreachable=unreachable)
                    continue
                health.record_success(finished_url)
                for late_url in late_urls.intersection(running.values()):
                    health.record_failure(late_url, unreachable=True)
                return result
    finally:
        for remaining in (*running, timer):
            if remaining is not None:
                remaining.cancel()
                remaining.add_done_callback(_discard_result)


async def retry_until_timeout(
    operation: Callable[[], Awaitable[T]],
    timeout_seconds: float,
    may_retry_overload: Callable[[float], bool] = lambda elapsed_seconds: True,
) -> T:
    """Repeat `operation` with backoff while it is unavailable."""
    started_at, last_error = time.monotonic(), UnavailableError("no node answered")

    def select_delay(error: Exception, previous_seconds: float) -> float:
        nonlocal last_error
        is_overloaded = isinstance(error, OverloadedError)
        if not isinstance(error, UnavailableError) or (
            is_overloaded and not may_retry_overload(time.monotonic() - started_at)
        ):
            raise error
        last_error = error
        return min(max(2 * previous_seconds, 0.2 if is_overloaded else 0.02), 1.0)

    try:
        async with asyncio.timeout(timeout_seconds):
            return await retry_with_backoff(operation, select_delay)
    except TimeoutError:
        error_types = (OverloadedError, ForeignClusterError, UnavailableError)
        error_type = next(t for t in error_types if isinstance(last_error, t))
        raise error_type(f"{last_error} (timeout_seconds={timeout_seconds:g})") from None
