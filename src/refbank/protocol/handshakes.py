"""A client's TLS handshakes. After a slow one, it opens only the connections that it must.

A node that many stations reach at once answers late. Each probe, hedge and spare connection would
then cost it another handshake, until it did nothing else (journal/node-health.md).
"""

from __future__ import annotations

import asyncio
import math
import random
import time
from typing import Any

import aiohttp

NODE_PROTOCOL = "refbank-node"  # A node offers it by ALPN, to pass the stations' handshakes.
_FAST_SECONDS = 0.1  # also over a WAN
_COOLDOWN_FACTOR = 10.0  # times the excess over that; a fleet's handshakes then use a node in part
_MAX_COOLDOWN_SECONDS = 5.0  # It also delays the detection of a silent node.


class Handshakes:
    def __init__(self) -> None:
        self._running: dict[int, tuple[str, float]] = {}  # each request's URL and start
        self._cooldown_end = -math.inf
        self.last_seconds, self.last_ended_at = 0.0, -math.inf

    def get_cooldown_seconds(self) -> float:
        """Return the time until a connection that no request needs may be opened."""
        return max(self._cooldown_end - time.monotonic(), 0.0)

    async def wait_for_cooldown(self) -> None:
        while seconds := self.get_cooldown_seconds():
            await asyncio.sleep(seconds)

    def get_start_time(self, url: str) -> float:
        """Return when the oldest unfinished handshake with `url` began, or infinity."""
        return min((start for u, start in self._running.values() if u == url), default=math.inf)

    def record_duration(self, seconds: float) -> None:
        self.last_seconds, self.last_ended_at = seconds, time.monotonic()
        cooldown_seconds = min(_COOLDOWN_FACTOR * (seconds - _FAST_SECONDS), _MAX_COOLDOWN_SECONDS)
        end = time.monotonic() + cooldown_seconds * random.uniform(0.5, 1.0)
        self._cooldown_end = max(self._cooldown_end, end)

    def create_trace_config(self) -> aiohttp.TraceConfig:
        """Each request must pass {"url": the node's URL} as `trace_request_ctx`."""

        async def record_start(_: object, context: Any, __: object) -> None:
            self._running[id(context)] = (context.trace_request_ctx["url"], time.monotonic())

        async def record_end(_: object, context: Any, __: object) -> None:
            self.record_duration(time.monotonic() - self._running.pop(id(context))[1])

        async def record_failure(_: object, context: Any, __: object) -> None:
            self._running.pop(id(context), None)

        config = aiohttp.TraceConfig()
        config.on_connection_create_start.append(record_start)
        config.on_connection_create_end.append(record_end)
        config.on_request_exception.append(record_failure)
        return config
