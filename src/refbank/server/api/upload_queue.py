"""Bounds the uploads that a node ingests at once, and tells the others when to return.

Thousands of concurrent uploads would share the node until all of them timed out. See
journal/upload-storms.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import heapq
import time
from collections import Counter, deque
from collections.abc import AsyncIterator

from refbank.errors import OverloadedError

_SLOT_COUNT = 96  # With fewer, batches are small and refusals take too much of the event loop.
_SLOT_SECONDS = 10.0  # An upload that then still waits, as for a commit, stops blocking others.
# Of the waiting uploads that are their credential's only one. More may wait if that is short: a
# client that waits for long probes the node, on another connection.
_MIN_FIRST_COUNT, _MAX_WAIT_SECONDS = 32, 0.75
_MAX_FURTHER_COUNT = 256  # other waiting uploads, which go after those
_RATE_WINDOW_SECONDS = 2.0
_MIN_UPLOADS_PER_SECOND = 40.0  # assumed, as at the start of a storm
_RETURN_RATIO = 2.0  # Refused uploads return this much faster than slots become free.
_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS = 1.0, 15.0  # The client adds jitter.


class UploadQueue:
    def __init__(self) -> None:
        self._free_count = _SLOT_COUNT
        self._first_waiters: deque[asyncio.Future[None]] = deque()
        self._further_waiters: deque[asyncio.Future[None]] = deque()
        self._upload_counts: Counter[str] = Counter()  # waiting or running, by credential ID
        self._release_times: deque[float] = deque()
        self._return_times: list[float] = []  # a heap; of the refused uploads

    def _measure_rate(self, now: float) -> float:
        """Return the slots that become free in a second."""
        while self._release_times and now - self._release_times[0] > _RATE_WINDOW_SECONDS:
            self._release_times.popleft()
        return max(len(self._release_times) / _RATE_WINDOW_SECONDS, _MIN_UPLOADS_PER_SECOND)

    def _schedule_return(self) -> float:
        now = time.monotonic()
        while self._return_times and self._return_times[0] < now:
            heapq.heappop(self._return_times)
        seconds = len(self._return_times) / (_RETURN_RATIO * self._measure_rate(now))
        seconds = min(max(seconds, _MIN_RETRY_SECONDS), _MAX_RETRY_SECONDS)
        heapq.heappush(self._return_times, now + seconds)
        return round(seconds, 2)

    def check_room(self, credential_id: str) -> None:
        """Raise OverloadedError, with the time to retry, if another upload could not wait."""
        if credential_id in self._upload_counts:
            is_full = len(self._further_waiters) >= _MAX_FURTHER_COUNT
        else:
            max_count = _MAX_WAIT_SECONDS * self._measure_rate(time.monotonic())
            is_full = len(self._first_waiters) >= max(max_count, _MIN_FIRST_COUNT)
        if is_full:
            seconds = self._schedule_return()
            raise OverloadedError(
                f"this node's queue of uploads is full; retry in {seconds:g} s",
                retry_seconds=seconds,
            )

    def _release_slot(self) -> None:
        self._measure_rate(now := time.monotonic())
        self._release_times.append(now)
        while waiters := self._first_waiters or self._further_waiters:
            if not (waiter := waiters.popleft()).cancelled():
                waiter.set_result(None)
                return
        self._free_count += 1

    async def _take_slot(self, is_first: bool) -> None:
        if self._free_count:
            self._free_count -= 1
            return
        waiters = self._first_waiters if is_first else self._further_waiters
        waiters.append(waiter := asyncio.get_running_loop().create_future())
        try:
            await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled():
                self._release_slot()
            elif waiter in waiters:
                waiters.remove(waiter)
            raise

    @contextlib.asynccontextmanager
    async def hold_slot(self, credential_id: str) -> AsyncIterator[None]:
        """Wait for a slot. The caller has passed `check_room` before it has read its body."""
        self._upload_counts[credential_id] += 1
        try:
            await self._take_slot(self._upload_counts[credential_id] == 1)
            with contextlib.ExitStack() as slot:
                slot.callback(self._release_slot)
                timer = asyncio.get_running_loop().call_later(_SLOT_SECONDS, slot.close)
                slot.callback(timer.cancel)
                yield
        finally:
            self._upload_counts[credential_id] -= 1
            if not self._upload_counts[credential_id]:
                del self._upload_counts[credential_id]
