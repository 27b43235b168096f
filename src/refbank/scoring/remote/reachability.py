"""Detects that no node is reachable, so that live parts fail at once instead of timing out."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence

from refbank.concurrency import cancel_tasks
from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.transport import NodeUnreachableError

_SUSPICION_SECONDS = 0.3  # a call that is unanswered this long starts probes
_SILENCE_SECONDS = 2.0  # without an answer to any probe, which may need a handshake over a WAN
_FIRST_NODE_SECONDS = 0.3  # before the other nodes are probed too, at one handshake each
_PROBE_INTERVAL_SECONDS = 0.5
_RECOVERY_WAIT_SECONDS = 0.05


class Reachability:
    """A circuit breaker. Any answer counts, also a refusal: that node's own reason is better."""

    def __init__(
        self, list_urls: Callable[[], Sequence[str]], probe_url: Callable[[str], Awaitable[object]]
    ) -> None:
        """`list_urls` returns the node that most likely answers first."""
        self._list_urls, self._probe_url = list_urls, probe_url
        self._is_reachable = asyncio.Event()
        self._is_reachable.set()
        self._is_probe_requested = asyncio.Event()
        self._late_calls: set[asyncio.Timeout] = set()
        self._answered_at = -float("inf")
        self._probing: asyncio.Task[None] | None = None

    async def _check_url(self, url: str) -> bool:
        try:
            await self._probe_url(url)
        except RefbankError as error:
            return type(error) is not NodeUnreachableError
        return True

    async def _probe_nodes(self) -> bool:
        first_url, *other_urls = self._list_urls()
        probes = [asyncio.create_task(self._check_url(first_url))]
        try:
            async with asyncio.timeout(_SILENCE_SECONDS):
                await asyncio.wait(probes, timeout=_FIRST_NODE_SECONDS)
                if not (probes[0].done() and probes[0].result()):
                    probes += [asyncio.create_task(self._check_url(url)) for url in other_urls]
                pending = set(probes)
                while pending:
                    done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                    if any(probe.result() for probe in done):
                        return True
        except TimeoutError:
            pass
        finally:
            await cancel_tasks(probes)
        return False

    async def _probe_while_needed(self) -> None:
        while self._late_calls or not self._is_reachable.is_set():
            started_at = time.monotonic()
            # On a saturated link, calls can succeed while probes time out.
            if await self._probe_nodes() or self._answered_at > started_at:
                self._is_reachable.set()
            else:
                self._is_reachable.clear()
                while self._late_calls:
                    if not (timeout := self._late_calls.pop()).expired():
                        timeout.reschedule(0.0)
            self._is_probe_requested.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_PROBE_INTERVAL_SECONDS):
                    await self._is_probe_requested.wait()

    def _add_late_call(self, timeout: asyncio.Timeout) -> None:
        self._late_calls.add(timeout)
        if self._probing is None or self._probing.done():
            self._probing = asyncio.create_task(self._probe_while_needed())

    @contextlib.asynccontextmanager
    async def guard_call(self) -> AsyncIterator[None]:
        """Raise UnavailableError, instead of the call or during it, if no node answers."""
        try:
            if not self._is_reachable.is_set():
                self._is_probe_requested.set()
                async with asyncio.timeout(_RECOVERY_WAIT_SECONDS):
                    await self._is_reachable.wait()
            async with asyncio.timeout(None) as timeout:
                loop = asyncio.get_running_loop()
                timer = loop.call_later(_SUSPICION_SECONDS, self._add_late_call, timeout)
                try:
                    yield
                finally:
                    timer.cancel()
                    self._late_calls.discard(timeout)
        except TimeoutError:
            urls = ", ".join(self._list_urls())
            raise UnavailableError(f"no node answered; tried {urls:.400}") from None
        self._answered_at = time.monotonic()

    async def close(self) -> None:
        await cancel_tasks([self._probing] if self._probing else [])
