"""Ends a request whose body moves below the minimum rate, or whose caller's timeout passes."""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import Self

from refbank.errors import UnavailableError
from refbank.server.scoring.searches import CallAbandonedError

MIN_BYTES_PER_SECOND = 20_000
MAX_LAG_SECONDS = 15.0
_CHUNK_BYTES = 2**16


class SlowTransferError(UnavailableError):
    """The peer sends or reads below the minimum rate."""


def extend_deadline(expires_at: float, byte_count: int, now: float) -> float:
    """Return when the next bytes are due. A fast start earns no time for a later stall."""
    return min(expires_at + byte_count / MIN_BYTES_PER_SECOND, now + MAX_LAG_SECONDS)


class Deadline:
    """Like `asyncio.timeout`, but reusable, and moving it later costs no timer operation.

    Leaving the context clears the time; `close` frees the timer.
    """

    def __init__(self) -> None:
        task = asyncio.current_task()
        assert task is not None
        self._task, self._expires_at = task, math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf
        self._is_transfer = self._has_expired = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        has_expired, self._has_expired, self._expires_at = self._has_expired, False, math.inf
        if has_expired and self._task.uncancel() == 0 and error_type is asyncio.CancelledError:
            if self._is_transfer:
                raise SlowTransferError(
                    f"the body fell {MAX_LAG_SECONDS:g} s behind the minimum rate of "
                    f"{MIN_BYTES_PER_SECOND} bytes/s"
                ) from None
            raise CallAbandonedError from None

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def record_bytes(self, byte_count: int) -> None:
        """Enforce the minimum rate from now on, until `set_time`."""
        self.set_time(extend_deadline(self._expires_at, byte_count, time.monotonic()))
        self._is_transfer = True

    def set_time(self, expires_at: float | None) -> None:
        """`expires_at` is by `time.monotonic`; None is never."""
        self._expires_at = math.inf if expires_at is None else expires_at
        self._is_transfer = False
        if self._expires_at < self._timer_at:
            self._start_timer()

    def expire(self) -> None:
        """Call it from a callback, while the task waits inside the context."""
        if not self._has_expired:
            self._has_expired = True
            self._task.cancel()

    def _start_timer(self) -> None:
        self.close()
        self._timer_at, seconds = self._expires_at, self._expires_at - time.monotonic()
        self._timer = asyncio.get_running_loop().call_later(seconds, self._check_time)

    def _check_time(self) -> None:
        self._timer_at = math.inf
        if self._expires_at <= time.monotonic():
            self.expire()
        elif self._expires_at < math.inf:
            self._start_timer()


async def write_paced(
    write_chunk: Callable[[memoryview], Awaitable[None]], buffers: Iterable[bytes | memoryview]
) -> None:
    """`write_chunk` must wait while the connection's buffer is full."""
    with contextlib.closing(Deadline()) as deadline, deadline:
        for buffer in buffers:
            for start in range(0, len(buffer), _CHUNK_BYTES):
                deadline.record_bytes(_CHUNK_BYTES)
                await write_chunk(memoryview(buffer)[start : start + _CHUNK_BYTES])
