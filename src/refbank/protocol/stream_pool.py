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
from typing import Any, TypeVar

import aiohttp

from refbank.concurrency import cancel_tasks
from refbank.protocol.frames import EXTENSION_SEPARATOR, FRAME_VERSION_HEADER, Frame, FrameStream

T = TypeVar("T")

IDLE_SECONDS = 60.0
_MAX_HANDSHAKE_COUNT = 2  # at a time
_OPEN_TIMEOUT_SECONDS = 10.0
_ABANDONED_REPLY_SECONDS = 2.0


@dataclass
class PooledStream:
    frames: FrameStream
    upgrade: aiohttp.ClientResponse  # owns the connection
    used_at: float = 0.0

    @property
    def frame_version(self) -> int:
        value = self.upgrade.headers.get(FRAME_VERSION_HEADER, "")
        return int(value) if value.isdecimal() else 1

    @property
    def has_extensions(self) -> bool:
        return self.frame_version >= 2

    def close(self) -> None:
        self.frames.transport.abort()
        self.upgrade.close()


class StreamPool:
    def __init__(self, open_stream: Callable[[], Coroutine[Any, Any, PooledStream]]) -> None:
        self._open_stream = open_stream
        self._idle: deque[PooledStream] = deque()
        self._openings: set[asyncio.Task[None]] = set()
        self._exchanges: set[asyncio.Task[Frame]] = set()

    async def exchange_frames(self, header: bytes, body: Sequence[bytes | memoryview]) -> Frame:
        stream = await self._take_stream()
        if not stream.has_extensions:
            header = header.partition(EXTENSION_SEPARATOR)[0]
        exchange = _start_task(self._exchanges, self._exchange_frames(stream, header, body))
        try:
            return await asyncio.shield(exchange)
        except asyncio.CancelledError:
            # The exchange was scheduled before this task could resume, so it has sent its frame.
            if stream.has_extensions and not exchange.done():
                with contextlib.suppress(ConnectionError):
                    stream.frames.write_cancellation()
            asyncio.get_running_loop().call_later(_ABANDONED_REPLY_SECONDS, exchange.cancel)
            raise

    async def _exchange_frames(
        self, stream: PooledStream, header: bytes, body: Sequence[bytes | memoryview]
    ) -> Frame:
        try:
            stream.frames.write_frame(header, body)
            reply = await stream.frames.read_frame()
            assert reply is not None
        except BaseException:
            stream.close()
            raise
        self._release_stream(stream)
        return reply

    async def _take_stream(self) -> PooledStream:
        # The newest stream stays open, so that the first part after a break needs no handshake.
        while len(self._idle) > 1 and time.monotonic() - self._idle[0].used_at > IDLE_SECONDS:
            self._idle.popleft().close()
        while True:
            while self._idle:
                if not (stream := self._idle.pop()).frames.transport.is_closing():
                    return stream
                stream.close()
            if len(self._openings) < _MAX_HANDSHAKE_COUNT:
                _start_task(self._openings, self._add_stream())
            done, _ = await asyncio.wait(self._openings, return_when=asyncio.FIRST_COMPLETED)
            if not self._idle:
                done.pop().result()

    async def _add_stream(self) -> None:
        async with asyncio.timeout(_OPEN_TIMEOUT_SECONDS):
            self._release_stream(await self._open_stream())

    def _release_stream(self, stream: PooledStream) -> None:
        stream.used_at = time.monotonic()
        self._idle.append(stream)

    async def close(self) -> None:
        await cancel_tasks([*self._openings, *self._exchanges])
        while self._idle:
            self._idle.pop().close()


def _start_task(tasks: set[asyncio.Task[T]], coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Keep the task in `tasks` while it runs. Its error is not logged if nobody awaits it."""

    def finish_task(task: asyncio.Task[T]) -> None:
        tasks.discard(task)
        with contextlib.suppress(asyncio.CancelledError):
            task.exception()

    task = asyncio.create_task(coroutine)
    tasks.add(task)
    task.add_done_callback(finish_task)
    return task
