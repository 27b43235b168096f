"""Ends a live call early while no node answers, instead of at its timeout."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Sequence

from refbank.concurrency import cancel_tasks
from refbank.errors import UnavailableError
from refbank.protocol.node_health import (
    OUTAGE_TIMEOUT_SECONDS,
    PROBE_INTERVAL_SECONDS,
    SILENCE_TIMEOUT_SECONDS,
    NodeHealth,
)

_RECOVERY_WAIT_SECONDS = 0.05  # of a call that begins during an outage


class OutageGuard:
    """A circuit breaker. Any answer counts, also a refusal: that node's own reason is better."""

    def __init__(self, health: NodeHealth, list_urls: Callable[[], Sequence[str]]) -> None:
        self._health, self._list_urls = health, list_urls
        self._outage_at: float | None = None
        self._late_calls: set[asyncio.Timeout] = set()
        self._watcher: asyncio.Task[None] | None = None

    def _is_outage(self) -> bool:
        return self._outage_at is not None and self._health.answered_at < self._outage_at

    async def _watch_nodes(self) -> None:
        health = self._health
        while self._late_calls or self._is_outage():
            await health.handshakes.wait_for_cooldown()
            now, urls = time.monotonic(), self._list_urls()
            first_urls = [health.select_last_answering_url(urls)]  # Others may cost handshakes.
            if not (
                await health.wait_for_answer(first_urls, now, SILENCE_TIMEOUT_SECONDS)
                or await health.wait_for_answer(urls, now, OUTAGE_TIMEOUT_SECONDS)
            ):
                self._outage_at = now
                while self._late_calls:
                    self._late_calls.pop().reschedule(0.0)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    def _add_late_call(self, timeout: asyncio.Timeout) -> None:
        self._late_calls.add(timeout)
        if self._watcher is None or self._watcher.done():
            self._watcher = asyncio.create_task(self._watch_nodes())

    @contextlib.asynccontextmanager
    async def guard_call(self) -> AsyncIterator[None]:
        """Raise UnavailableError, instead of the call or during it, if no node answers."""
        try:
            if self._is_outage() and not await self._health.wait_for_answer(
                self._list_urls(), time.monotonic(), _RECOVERY_WAIT_SECONDS
            ):
                raise TimeoutError
            async with asyncio.timeout(None) as timeout:
                loop = asyncio.get_running_loop()
                timer = loop.call_later(PROBE_INTERVAL_SECONDS, self._add_late_call, timeout)
                try:
                    yield
                finally:
                    timer.cancel()
                    self._late_calls.discard(timeout)
        except TimeoutError:
            urls = ", ".join(self._list_urls())
            raise UnavailableError(f"no node answered; tried {urls:.400}") from None

    async def close(self) -> None:
        await cancel_tasks([self._watcher] if self._watcher else [])
