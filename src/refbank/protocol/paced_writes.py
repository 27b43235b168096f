"""Divides the bodies for a slow link into small writes, since the kernel would send bursts."""

from __future__ import annotations

import asyncio
import math
import threading
import time
from collections.abc import Awaitable, Callable, Iterator

from refbank.protocol.link_rate import MIN_INTERVAL_SECONDS, MIN_KERNEL_RATE, LinkRate

_MIN_PIECE_BYTES, _MAX_PIECE_BYTES = 2**14, 2**20  # on a link that is not known to be slow
_FRAMING_BYTES = 64  # of TLS and HTTP, for each piece
_MAX_WAIT_SECONDS = 0.05  # after which a writer sees a new rate


class WriteQueue:
    """The pieces for one link, in the order of their reservations. Thread-safe."""

    def __init__(self, rate: LinkRate, segment_bytes: int) -> None:
        self._rate, self.segment_bytes, self._lock = rate, segment_bytes, threading.Lock()
        self._reserved_bytes = 0  # Each piece has a position in this count.
        self._released_bytes, self._released_at = 0.0, time.monotonic()
        self._write_ahead_seconds, self._is_kernel_full = 0.0, False

    def _get_piece_bytes(self, rate: float) -> int:
        if rate >= MIN_KERNEL_RATE:  # The link may yet prove slow, so the first pieces are small.
            return min(max(self._reserved_bytes // 8, _MIN_PIECE_BYTES), _MAX_PIECE_BYTES)
        # A receiver acknowledges each second segment at once.
        pair_count = math.ceil(rate * MIN_INTERVAL_SECONDS / 2 / (2 * self.segment_bytes))
        return max(2 * pair_count * self.segment_bytes - _FRAMING_BYTES, 1)

    def _release_bytes(self, rate: float) -> None:
        now = time.monotonic()
        if rate >= MIN_KERNEL_RATE:
            self._released_bytes = self._reserved_bytes
        elif not self._is_kernel_full:
            released_bytes = self._released_bytes + rate * (now - self._released_at)
            # A timer is up to an interval late, which must not lower the rate.
            limit = self._reserved_bytes + rate * MIN_INTERVAL_SECONDS / 2
            self._released_bytes = min(released_bytes, limit)
        self._released_at = now

    def reserve_piece(self, max_bytes: int) -> tuple[int, int]:
        """Return the position and the size of the next write."""
        with self._lock:
            self._release_bytes(rate := self._rate.bytes_per_second)
            position, size = self._reserved_bytes, min(self._get_piece_bytes(rate), max_bytes)
            self._reserved_bytes += size + _FRAMING_BYTES
            return position, size

    def compute_wait_seconds(self, position: int) -> float:
        """Return 0 once the piece at `position` may be written."""
        with self._lock:
            self._release_bytes(rate := self._rate.bytes_per_second)
            seconds = (position - self._released_bytes) / rate - self._write_ahead_seconds
            if self._is_kernel_full and rate < MIN_KERNEL_RATE:
                seconds = max(seconds, MIN_INTERVAL_SECONDS / 2)
        return min(seconds, _MAX_WAIT_SECONDS) if seconds > 0.001 else 0.0

    def has_waiters(self) -> bool:
        with self._lock:
            self._release_bytes(self._rate.bytes_per_second)
            return self._released_bytes < self._reserved_bytes

    def record_unsent_bytes(self, byte_count: int, write_ahead_seconds: float) -> None:
        """The kernel has `byte_count` to send, and should have enough for `write_ahead_seconds`."""
        with self._lock:
            self._release_bytes(rate := self._rate.bytes_per_second)
            self._write_ahead_seconds = write_ahead_seconds
            max_bytes = rate * (write_ahead_seconds + 2 * MIN_INTERVAL_SECONDS)
            self._is_kernel_full = byte_count > max_bytes + self._get_piece_bytes(rate)


class PacedWriter:
    """Without a `queue`, it writes at once."""

    def __init__(self, queue: WriteQueue | None = None) -> None:
        self._queue = queue

    def _list_steps(self, content: bytes | memoryview) -> Iterator[memoryview | float]:
        """Yield the pieces of `content`, each after the seconds to wait for it."""
        view = memoryview(content)
        while view:
            size = len(view)
            if self._queue is not None:
                position, size = self._queue.reserve_piece(size)
                while seconds := self._queue.compute_wait_seconds(position):
                    yield seconds
            yield view[:size]
            view = view[size:]

    async def write_content(
        self, write: Callable[[memoryview], Awaitable[None]], content: bytes | memoryview
    ) -> None:
        for step in self._list_steps(content):
            await (write(step) if isinstance(step, memoryview) else asyncio.sleep(step))

    def write_blocking(self, write: Callable[[memoryview], None], content: bytes) -> None:
        for step in self._list_steps(content):
            if isinstance(step, memoryview):
                write(step)
            else:
                time.sleep(step)
