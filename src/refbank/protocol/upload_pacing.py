"""Pauses a client's uploads while its live parts use the link (journal/upload-pacing.md)."""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence

from refbank.system.sockets import set_optional_option

_PIECE_BYTES = 2**16  # also the limit of each buffer on the way, which a pause cannot empty
_RECENT_SECONDS = 60.0  # a client without a live part for this long uploads at full speed
# An upload earns pauses by sending, so that it also finishes beside a saturated line.
_INITIAL_PAUSE_SECONDS = 0.25
_PAUSE_SECONDS_PER_SECOND = 3.0


class UploadPacer:
    def __init__(self) -> None:
        self._live_count, self._live_at = 0, -math.inf
        self._is_idle = asyncio.Event()

    @property
    def is_active(self) -> bool:
        return time.monotonic() - self._live_at < _RECENT_SECONDS

    @contextlib.contextmanager
    def enter_live(self) -> Iterator[None]:
        self._live_count, self._live_at = self._live_count + 1, time.monotonic()
        self._is_idle.clear()
        try:
            yield
        finally:
            self._live_count -= 1
            if self._live_count == 0:
                self._is_idle.set()

    async def write_chunks(
        self,
        transport: asyncio.Transport,
        chunks: Sequence[bytes | memoryview],
        write: Callable[[memoryview], Awaitable[None]],
    ) -> None:
        """`write` must wait while the write buffer of `transport` is full."""
        set_optional_option(transport.get_extra_info("socket"), "TCP_NOTSENT_LOWAT", _PIECE_BYTES)
        transport.set_write_buffer_limits(_PIECE_BYTES)
        allowed_seconds = _INITIAL_PAUSE_SECONDS
        for view in (memoryview(chunk) for chunk in chunks):
            for start in range(0, len(view), _PIECE_BYTES):
                if self._live_count and allowed_seconds > 0:
                    paused_at = time.monotonic()
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(allowed_seconds):
                            await self._is_idle.wait()
                    allowed_seconds -= time.monotonic() - paused_at
                started_at = time.monotonic()
                await asyncio.sleep(0)  # A live part may be waiting for the event loop.
                await write(view[start : start + _PIECE_BYTES])
                allowed_seconds += _PAUSE_SECONDS_PER_SECOND * (time.monotonic() - started_at)
