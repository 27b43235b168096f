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
import msgspec

from refbank.concurrency import cancel_tasks
from refbank.protocol.frames import (
    CREDIT_HEADER,
    GRANT_FRAME_VERSION,
    MAX_UNANNOUNCED_BYTES,
    Credit,
    Frame,
    FrameStream,
    ReplyPermissions,
    encode_frame,
    parse_frame_version,
)
from refbank.protocol.handshakes import Handshakes
from refbank.protocol.link_pacing import read_tcp_info
from refbank.protocol.upload_pacing import UploadPacer
from refbank.system.sockets import discard_unsent_bytes

IDLE_SECONDS = 60.0
_MAX_HANDSHAKE_COUNT = 2  # at a time
OPEN_TIMEOUT_SECONDS = 15.0  # A node then closes a connection that has not authenticated.
_ABANDONED_REPLY_SECONDS = 2.0
# If more of an abandoned body is unsent after this time, a handshake costs the link less.
_ABANDONED_BODY_SECONDS, _MAX_ABANDONED_BYTES = 0.5, 2**16
_PERMISSIONS_DECODER = msgspec.json.Decoder(ReplyPermissions)


@dataclass
class PooledStream:
    frames: FrameStream
    upgrade: aiohttp.ClientResponse  # owns the connection
    used_at: float = 0.0
    uses_grants: bool = False
    credit_bytes: int = 0
    credit_expires_at: float = 0.0
    is_granted: bool = False  # by the last reply

    def read_upgrade_headers(self) -> None:
        self.uses_grants = parse_frame_version(self.upgrade.headers) >= GRANT_FRAME_VERSION
        if CREDIT_HEADER in self.upgrade.headers:
            with contextlib.suppress(msgspec.DecodeError):
                self._add_credit(
                    msgspec.json.decode(self.upgrade.headers[CREDIT_HEADER], type=Credit)
                )

    def _add_credit(self, credit: Credit) -> None:
        self.credit_bytes = credit.byte_count
        self.credit_expires_at = time.monotonic() + credit.seconds

    def record_reply(self, reply: Frame) -> None:
        if self.uses_grants:
            with contextlib.suppress(msgspec.DecodeError):  # The caller reports it.
                permissions = _PERMISSIONS_DECODER.decode(reply.header)
                self.is_granted = permissions.is_granted
                if permissions.credit is not None:
                    self._add_credit(permissions.credit)

    def take_permission(self, byte_count: int) -> bool:
        """Return whether a body may be sent unannounced. Any large one ends the credit."""
        if byte_count <= MAX_UNANNOUNCED_BYTES or not self.uses_grants:
            return True
        credit_bytes, self.credit_bytes = self.credit_bytes, 0
        return byte_count <= credit_bytes and time.monotonic() < self.credit_expires_at

    def close(self) -> None:
        # The kernel would otherwise keep sending an abandoned body. Closed TLS has no socket.
        if (connection := self.frames.transport.get_extra_info("socket")) is not None:
            discard_unsent_bytes(connection)
        self.frames.transport.abort()
        self.upgrade.close()


def _stop_unsent_body(stream: PooledStream, reply: asyncio.Future[Any]) -> None:
    transport = stream.frames.transport
    if not (reply.done() or transport.is_closing()):
        info = read_tcp_info(transport.get_extra_info("socket"))
        unsent_bytes = transport.get_write_buffer_size() + (info.unsent_bytes if info else 0)
        if unsent_bytes > _MAX_ABANDONED_BYTES:
            reply.cancel()


class StreamPool:
    def __init__(
        self, open_stream: Callable[[], Coroutine[Any, Any, PooledStream]], handshakes: Handshakes
    ) -> None:
        self._open_stream, self._handshakes = open_stream, handshakes
        # Of the callers without a stream, oldest first. A result is the failure of a handshake.
        self._waiters: dict[asyncio.Future[BaseException | None], None] = {}
        self._cooldown_timer: asyncio.TimerHandle | None = None
        self._idle: deque[PooledStream] = deque()
        self._openings: set[asyncio.Task[None]] = set()
        self._exchanges: dict[asyncio.Future[Any], PooledStream] = {}  # by the awaited reply

    async def exchange_frames(
        self, header: bytes, body: Sequence[bytes | memoryview], pacer: UploadPacer | None = None
    ) -> Frame:
        """Return the reply, which may be the refusal of an announcement."""
        stream = await self._take_stream()
        if not stream.take_permission(sum(map(len, body))):
            reply = await self._send_request(stream, header, (), None)
            if not stream.is_granted:
                self._release_stream(stream)
                return reply
        reply = await self._send_request(stream, header, body, pacer)
        self._release_stream(stream)
        return reply

    async def _send_request(
        self,
        stream: PooledStream,
        header: bytes,
        body: Sequence[bytes | memoryview],
        pacer: UploadPacer | None,
    ) -> Frame:
        """If it raises, it closes or releases `stream`, now or later."""
        frames, stream.is_granted = stream.frames, False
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
        try:
            frame = cast(Frame, await asyncio.shield(reply))
        except BaseException:
            with contextlib.suppress(ConnectionError):
                frames.write_cancellation()  # It also returns a grant.
            loop = asyncio.get_running_loop()
            loop.call_later(_ABANDONED_REPLY_SECONDS, reply.cancel)
            if body:
                loop.call_later(_ABANDONED_BODY_SECONDS, _stop_unsent_body, stream, reply)
            reply.add_done_callback(self._finish_abandoned_exchange)
            raise
        del self._exchanges[reply]
        stream.record_reply(frame)
        return frame

    def _finish_abandoned_exchange(self, reply: asyncio.Future[Any]) -> None:
        stream = self._exchanges.pop(reply)
        if reply.cancelled() or reply.exception() is not None:
            stream.close()
            self._serve_waiters()
        else:
            stream.record_reply(reply.result())
            self._release_stream(stream)

    def _serve_waiters(self) -> None:
        """Wake one caller for an idle stream, or open more. Waking all takes quadratic time."""
        if self._idle and self._waiters:
            del self._waiters[waiter := next(iter(self._waiters))]
            if not waiter.done():
                waiter.set_result(None)
        elif len(self._openings) < min(len(self._waiters), _MAX_HANDSHAKE_COUNT):
            has_stream = self._openings or self._exchanges
            if not (seconds := self._handshakes.get_cooldown_seconds() if has_stream else 0.0):
                self._openings.add(opening := asyncio.create_task(self._add_stream()))
                opening.add_done_callback(self._finish_opening)
            elif self._cooldown_timer is None:
                loop = asyncio.get_running_loop()
                self._cooldown_timer = loop.call_later(seconds, self._end_cooldown)

    def _end_cooldown(self) -> None:
        self._cooldown_timer = None
        self._serve_waiters()

    async def _take_stream(self) -> PooledStream:
        # The newest stream stays open, so that the first part after a break needs no handshake.
        while len(self._idle) > 1 and time.monotonic() - self._idle[0].used_at > IDLE_SECONDS:
            self._idle.popleft().close()
        while True:
            while self._idle:
                if not (stream := self._idle.pop()).frames.transport.is_closing():
                    return stream
                stream.close()
            self._waiters[waiter := asyncio.get_running_loop().create_future()] = None
            self._serve_waiters()
            try:
                error = await waiter
            except asyncio.CancelledError:
                self._waiters.pop(waiter, None)
                self._serve_waiters()  # It may have been woken for a stream.
                raise
            if error is not None and not self._idle:
                raise error

    async def _add_stream(self) -> None:
        async with asyncio.timeout(OPEN_TIMEOUT_SECONDS):
            self._release_stream(await self._open_stream())

    def _finish_opening(self, opening: asyncio.Task[None]) -> None:
        self._openings.discard(opening)
        error = ConnectionAbortedError() if opening.cancelled() else opening.exception()
        if error is not None:
            waiters, self._waiters = self._waiters, {}
            for waiter in waiters:
                if not waiter.done():
                    waiter.set_result(error)
        self._serve_waiters()

    def _release_stream(self, stream: PooledStream) -> None:
        stream.used_at = time.monotonic()
        self._idle.append(stream)
        self._serve_waiters()

    async def close(self) -> None:
        for waiter in self._waiters:
            waiter.cancel()
        self._waiters.clear()
        streams = list(self._exchanges.values())
        await cancel_tasks([*self._openings, *self._exchanges])
        for stream in streams:
            stream.close()
        while self._idle:
            self._idle.pop().close()
