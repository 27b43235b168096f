"""Lets a node with a congested link run its transfers one at a time.

Dozens of connections would overflow the link's queue, so that heartbeats, etcd's messages and
clients' requests are lost. The group does not wait for such a node, so no version gets later.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from refbank.server.concurrency import Signal

MAX_SMALL_BLOB_BYTES = 2**17  # Manifests and ledger chunks wait for no large blob.
_POLL_SECONDS = 0.5


class TransferTurns:
    """The transfers of one kind."""

    def __init__(self, is_congested: Callable[[], bool]) -> None:
        self.is_congested = is_congested
        self._queue, self._ended, self._running_count = asyncio.Lock(), Signal(), 0

    @contextlib.asynccontextmanager
    async def take_turn(self) -> AsyncIterator[None]:
        async with self._queue:
            while self._running_count and self.is_congested():
                await self._ended.wait_after(self._ended.count, _POLL_SECONDS)
            self._running_count += 1
        try:
            yield
        finally:
            self._running_count -= 1
            self._ended.notify()
