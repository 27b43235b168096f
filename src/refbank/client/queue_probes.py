"""Asks two replicas for their backlog, so that a part goes to the shorter queue.

A probe costs a node a few percent of the cheapest search, so probes are sent only while requests
spend long on the nodes (journal/replica-choice.md).
"""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Sequence

import msgspec

from refbank.client.failover import NodeHealth
from refbank.concurrency import cancel_tasks
from refbank.errors import OverloadedError, RefbankError
from refbank.protocol.scores import SHARD_SCORES_PATH, ProbeReply
from refbank.protocol.transport import Transport

_MIN_NODE_SECONDS = 0.02  # faster requests gain too little from a probe
_MAX_WAIT_SECONDS = 0.05  # for the first reply
_SECOND_REPLY_SECONDS = 0.003  # waited at least, unless the first node is idle
_PROBE_TIMEOUT_SECONDS = 1.0


class QueueProber:
    """The probes of one part type."""

    def __init__(self, transport: Transport, health: NodeHealth) -> None:
        self._transport, self._health = transport, health
        self._gain_seconds = 0.0  # moving average; probes are sent while it is positive
        self._probes: dict[str, asyncio.Task[ProbeReply | None]] = {}

    @property
    def is_active(self) -> bool:
        return self._gain_seconds > 0

    def record_answer(self, latency_seconds: float, node_seconds: float) -> None:
        """A probe adds a round trip, so it also needs `node_seconds` above the network's time."""
        gain_seconds = node_seconds - max(latency_seconds - node_seconds, _MIN_NODE_SECONDS)
        self._gain_seconds += 0.25 * (gain_seconds - self._gain_seconds)

    def record_overload(self) -> None:
        self._gain_seconds = max(self._gain_seconds, _MIN_NODE_SECONDS)

    async def _request_backlog(self, url: str) -> ProbeReply | None:
        try:
            async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
                frame = await self._transport.exchange_frames(url, SHARD_SCORES_PATH, b"", ())
        except (RefbankError, TimeoutError):
            self._health.record_failure(url, unreachable=True)
            return None
        return msgspec.json.decode(frame.header, type=ProbeReply)

    def _start_probe(self, url: str) -> asyncio.Task[ProbeReply | None]:
        """A late probe keeps running, because cancelling it would close its connection."""
        if url not in self._probes or self._probes[url].done():
            self._probes[url] = asyncio.create_task(self._request_backlog(url))
        return self._probes[url]

    async def select_url(self, urls: Sequence[str]) -> str | None:
        """Return the less loaded of the first two `urls`, or None if no reply names one.

        Raises OverloadedError if both are full, which spares them from receiving the part.
        """
        pending = {self._start_probe(url): url for url in urls[:2]}
        best_url, best_seconds, full_count = None, math.inf, 0
        deadline = time.monotonic() + _MAX_WAIT_SECONDS
        while pending and best_seconds > 0:
            done, _ = await asyncio.wait(
                pending, timeout=deadline - time.monotonic(), return_when=asyncio.FIRST_COMPLETED
            )
            if not done:
                break
            for probe in done:
                url, reply = pending.pop(probe), probe.result()
                if reply is not None and reply.is_full:
                    full_count += 1
                    self._health.record_failure(url, unreachable=False)
                elif reply is not None and reply.backlog_seconds < best_seconds:
                    best_url, best_seconds = url, reply.backlog_seconds
            # A better reply can save at most `best_seconds`.
            deadline = min(deadline, time.monotonic() + _SECOND_REPLY_SECONDS + best_seconds / 8)
        if urls and full_count == len(urls[:2]):
            raise OverloadedError(f"the scoring queues of {', '.join(urls[:2])} are full")
        return best_url

    async def close(self) -> None:
        await cancel_tasks(self._probes.values())
