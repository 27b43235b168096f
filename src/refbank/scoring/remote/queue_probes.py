"""Asks two replicas for their backlog, so that a part goes to the shorter queue.

A probe costs a node a few percent of the cheapest search, so probes are sent only while requests
spend long on the nodes (journal/replica-choice.md).
"""

from __future__ import annotations

import asyncio
import time
from collections.abc import Sequence

import msgspec

from refbank.concurrency import cancel_tasks
from refbank.errors import OverloadedError, RefbankError
from refbank.protocol.failover import NodeHealth
from refbank.protocol.scores import SHARD_SCORES_PATH, ProbeReply
from refbank.protocol.transport import NodeUnreachableError, Transport

_MIN_NODE_SECONDS = 0.02  # faster requests gain too little from a probe
_MAX_WAIT_SECONDS = 0.05  # for the first reply
_SECOND_REPLY_SECONDS = 0.003  # waited at least, unless the first node is idle
_SILENCE_SECONDS = 0.1  # a node whose probe takes longer is passed over until it answers
_PROBE_TIMEOUT_SECONDS = 10.0


class QueueProber:
    """The probes of one part type."""

    def __init__(self, transport: Transport, health: NodeHealth, header: bytes = b"") -> None:
        self._transport, self._health, self._header = transport, health, header
        self._gain_seconds = 0.0  # moving average; probes are sent while it is positive
        self._probes: dict[str, asyncio.Task[ProbeReply | RefbankError]] = {}
        self._probed_at: dict[str, float] = {}

    @property
    def is_active(self) -> bool:
        return self._gain_seconds > 0

    def record_answer(self, latency_seconds: float, node_seconds: float) -> None:
        """A probe adds a round trip, so it also needs `node_seconds` above the network's time."""
        gain_seconds = node_seconds - max(latency_seconds - node_seconds, _MIN_NODE_SECONDS)
        self._gain_seconds += 0.25 * (gain_seconds - self._gain_seconds)

    def start_probing(self) -> None:
        self._gain_seconds = max(self._gain_seconds, _MIN_NODE_SECONDS)

    async def _request_backlog(self, url: str) -> ProbeReply | RefbankError:
        try:
            async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
                frame = await self._transport.exchange_frames(
                    url, SHARD_SCORES_PATH, self._header, ()
                )
        except RefbankError as error:
            self._health.record_failure(url, unreachable=isinstance(error, NodeUnreachableError))
            return error
        except TimeoutError:
            self._health.record_failure(url, unreachable=True)
            return NodeUnreachableError(f"{url} did not answer a probe")
        self._health.record_connection(url)
        reply = msgspec.json.decode(frame.header, type=ProbeReply)
        return OverloadedError(f"the scoring queue of {url} is full") if reply.is_full else reply

    def start_probe(self, url: str) -> asyncio.Task[ProbeReply | RefbankError]:
        """A late probe keeps running, because cancelling it would close its connection."""
        if url not in self._probes or self._probes[url].done():
            self._probes[url] = asyncio.create_task(self._request_backlog(url))
            self._probed_at[url] = time.monotonic()
        return self._probes[url]

    def is_unresponsive(self, url: str) -> bool:
        return (
            url in self._probes
            and not self._probes[url].done()
            and time.monotonic() - self._probed_at[url] > _SILENCE_SECONDS
        )

    async def measure_backlog(self, url: str) -> float:
        """Return the backlog of `url` in seconds, or raise if its queue is full."""
        if isinstance(reply := await asyncio.shield(self.start_probe(url)), RefbankError):
            raise reply
        return reply.backlog_seconds

    async def select_url(self, urls: Sequence[str]) -> tuple[str | None, float]:
        """Return the less loaded of the first two `urls` and its backlog, or else (None, 0).

        Raises OverloadedError if both are full, which spares them from receiving the part.
        """
        pending = {self.start_probe(url): url for url in urls[:2]}
        backlogs: dict[str, float] = {}
        full_count, timeout_seconds = 0, _MAX_WAIT_SECONDS
        while pending and 0 not in backlogs.values():
            done, _ = await asyncio.wait(
                pending, timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED
            )
            if not done:
                break
            for probe in done:
                url, reply = pending.pop(probe), probe.result()
                if isinstance(reply, ProbeReply):
                    backlogs[url] = reply.backlog_seconds
                    # The other reply can save at most this backlog.
                    timeout_seconds = _SECOND_REPLY_SECONDS + reply.backlog_seconds / 8
                elif isinstance(reply, OverloadedError):
                    full_count += 1
                    if full_count == len(urls[:2]):
                        raise reply
        return min(backlogs.items(), key=lambda item: item[1]) if backlogs else (None, 0.0)

    async def close(self) -> None:
        await cancel_tasks(self._probes.values())
