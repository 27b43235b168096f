"""The upgraded connections to one endpoint.

A cancelled caller wastes no TLS handshake. Otherwise every hedge and timeout causes another one,
and a node that many stations reach at once does nothing else (journal/fleet-bottlenecks.md).
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass
from typing import Any, cast

import aiohttp

from refbank.concurrency import cancel_tasks
from refbank.protocol.frames import Frame, FrameStream, encode_frame
from refbank.protocol.handshakes import Handshakes
from refbank.protocol.upload_pacing import UploadPacer

IDLE_SECONDS = 60.0
_MAX_HANDSHAKE_COUNT = 2  # at a time
OPEN_TIMEOUT_SECONDS = 15.0  # A node then closes a connection that has not authenticated.
_ABANDONED_REPLY_SECONDS = 2.0


@dataclass
class PooledStream:
    frames: FrameStream
    upgrade: aiohttp.ClientResponse  # owns the connection
    used_at: float = 0.0

    def close(self) -> None:
        self.frames.transport.abort()
        self.upgrade.close()


class StreamPool:
    def __init__(
        self, open_stream: Callable[[], Coroutine[Any, Any, PooledStream]], handshakes: Handshakes
    ) -> None:
        self._open_stream, self._handshakes = open_stream, handshakes
        self._released: asyncio.Future[None] | None = None  # wakes the callers without a stream
        self._idle: deque[PooledStream] = deque()
        self._openings: set[asyncio.Task[None]] = set()
        self._exchanges: dict[asyncio.Future[Any], PooledStream] = {}  # by the awaited reply

    async def exchange_frames(
        self, header: bytes, body: Sequence[bytes | memoryview], pacer: UploadPacer | None = None
    ) -> Frame:
        stream = await self._take_stream()
        frames = stream.frames
        try:
            if pacer is None:
                frames.write_frame(header, body)
            else:
                chunks = encode_frame(header, body)
                await pacer.write_chunks(frames.transport, chunks, frames.write_chunk)
        except BaseException:
            stream.close()  # A partial frame makes the connection unusable.
            raise
        reply = asyncio.ensure_future(frames.read_frame())
        self._exchanges[reply] = stream
        reply.add_done_callback(self._finish_exchange)
        try:
            return cast(Frame, await asyncio.shield(reply))
        except asyncio.CancelledError:
            if not reply.done():
                with contextlib.suppress(ConnectionError):
                    frames.write_cancellation()
                asyncio.get_running_loop().call_later(_ABANDONED_REPLY_SECONDS, reply.cancel)
            raise

    def _finish_exchange(self, reply: asyncio.Future[Any]) -> None:
        stream = self._exchanges.pop(reply)
        if reply.cancelled() or reply.exception() is not None:
            stream.close()
            self._wake_callers()
        else:
            self._release_stream(stream)

    def _wake_callers(self) -> None:
        if self._released is not None:
            self._released.set_result(None)
            self._released = None

    async def _take_stream(self) -> PooledStream:
        # The newest stream stays open, so that the first part after a break needs no handshake.
        while len(self._idle) > 1 and time.monotonic() - self._idle[0].used_at > IDLE_SECONDS:
            self._idle.popleft().close()
        while True:
            while self._idle:
                if not (stream := self._idle.pop()).frames.transport.is_closing():
                    return stream
                stream.close()
            has_stream = self._openings or self._exchanges
            cooldown_seconds = self._handshakes.get_cooldown_seconds() if has_stream else 0.0
            if len(self._openings) < _MAX_HANDSHAKE_COUNT and not cooldown_seconds:
                self._openings.add(opening := asyncio.create_task(self._add_stream()))
                opening.add_done_callback(self._finish_opening)
            openings = set(self._openings)
            self._released = self._released or asyncio.get_running_loop().create_future()
            done, _ = await asyncio.wait(
                [*openings, self._released],
                timeout=cooldown_seconds or None,
                return_when=asyncio.FIRST_COMPLETED,
            )
            if not self._idle:
                for opening in openings & done:
                    opening.result()

    async def _add_stream(self) -> None:
        async with asyncio.timeout(OPEN_TIMEOUT_SECONDS):
            self._release_stream(await self._open_stream())

    def _finish_opening(self, opening: asyncio.Task[None]) -> None:
        self._openings.discard(opening)
        if not opening.cancelled():
            opening.exception()  # It is not logged if every caller has left.

    def _release_stream(self, stream: PooledStream) -> None:
        stream.used_at = time.monotonic()
        self._idle.append(stream)
        self._wake_callers()

    async def close(self) -> None:
        await cancel_tasks([*self._openings, *self._exchanges])
        while self._idle:
            self._idle.pop().close()
