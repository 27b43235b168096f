"""Bounds the stations' requests that start in one iteration of the event loop.

Heartbeats, etcd's answers and accepted work take no turn, so they wait for a few requests at most,
however many stations call at once.
"""

from __future__ import annotations

import asyncio
from collections import deque

_TURN_COUNT = 32  # in each iteration; with fewer, refusals come so late that clients fail over


class RequestTurns:
    def __init__(self) -> None:
        self._waiters: deque[asyncio.Future[None]] = deque()
        self._used_count = 0

    async def wait_for_turn(self) -> None:
        loop = asyncio.get_running_loop()
        if self._used_count == 0:
            loop.call_soon(self._start_iteration)
        if self._used_count < _TURN_COUNT:
            self._used_count += 1
        else:
            self._waiters.append(waiter := loop.create_future())
            await waiter

    def _start_iteration(self) -> None:
        self._used_count = 0
        while self._waiters and self._used_count < _TURN_COUNT:
            if not (waiter := self._waiters.popleft()).cancelled():
                waiter.set_result(None)
                self._used_count += 1
        if self._used_count:
            asyncio.get_running_loop().call_soon(self._start_iteration)
