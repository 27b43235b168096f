"""Pauses a client's uploads while its live parts use the link (journal/upload-pacing.md)."""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator

from refbank.system.sockets import set_optional_option

_MIN_PIECE_BYTES = 2**14  # also the limit of each buffer on the way, which a pause cannot empty
_PIECE_SECONDS = 0.001  # on a fast link, where small pieces would only cost CPU time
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

    async def _wait_until_idle(self, timeout_seconds: float) -> float:
        """Return the seconds that it waited."""
        started_at = time.monotonic()
        if self._live_count and timeout_seconds > 0:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await self._is_idle.wait()
        return time.monotonic() - started_at

    async def write_chunks(
        self,
        transport: asyncio.Transport,
        chunks: Iterable[bytes | memoryview],
        write: Callable[[memoryview], Awaitable[None]],
    ) -> None:
        """`write` must wait while the write buffer of `transport` is full."""
        connection = transport.get_extra_info("socket")
        set_optional_option(connection, "TCP_NOTSENT_LOWAT", _MIN_PIECE_BYTES)
        transport.set_write_buffer_limits(_MIN_PIECE_BYTES)
        # The first pieces only fill buffers, so the rate starts from a time without bytes.
        sent_bytes, sending_seconds, paused_seconds = 0, 5 * _PIECE_SECONDS, 0.0
        for chunk in chunks:
            view = memoryview(chunk)
            while view:
                earned_seconds = (
                    _INITIAL_PAUSE_SECONDS + _PAUSE_SECONDS_PER_SECOND * sending_seconds
                )
                paused_seconds += await self._wait_until_idle(earned_seconds - paused_seconds)
                size = max(int(_PIECE_SECONDS * sent_bytes / sending_seconds), _MIN_PIECE_BYTES)
                started_at, piece, view = time.monotonic(), view[:size], view[size:]
                await asyncio.sleep(0)  # A live part may be waiting for the event loop.
                await write(piece)
                sent_bytes += len(piece)
                sending_seconds += time.monotonic() - started_at
