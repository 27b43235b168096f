"""Length-prefixed frames on an upgraded HTTP connection, received without a copy.

A frame is the sizes of its header and body as two little-endian uint32, the body, and the header.
The two sides alternate: a request, then its reply. Closing the connection cancels a request.
"""

from __future__ import annotations

import asyncio
import struct
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

UPGRADE_PROTOCOL = "tcp"  # the token for a raw byte stream, which aiohttp recognizes
MAX_FRAME_HEADER_BYTES = 2**16
_PREFIX = struct.Struct("<II")
_DISCARDED = memoryview(bytearray(2**18))


class Frame(NamedTuple):
    header: memoryview
    body: memoryview


class FrameStream(asyncio.BufferedProtocol):
    """Takes over `transport`. Its previous protocol still learns when the connection closes."""

    def __init__(self, transport: asyncio.Transport) -> None:
        self.transport, self._previous = transport, transport.get_protocol()
        self._prefix = memoryview(bytearray(_PREFIX.size))
        self._waiter: asyncio.Future[Frame | None] | None = None
        self._accept_body: Callable[[int], bool] | None = None
        self._sizes: tuple[int, int] | None = None  # once the prefix is complete
        self._payload: memoryview | None = None  # None while a refused frame is discarded
        self._received_bytes = 0
        transport.set_protocol(self)

    def write_frame(self, header: bytes, body: Sequence[bytes | memoryview] = ()) -> None:
        if self.transport.is_closing():
            raise ConnectionResetError("the connection is closed")
        self.transport.writelines([_PREFIX.pack(len(header), sum(map(len, body))), *body, header])

    def read_frame(
        self, accept_body: Callable[[int], bool] | None = None
    ) -> asyncio.Future[Frame | None]:
        """Return the next frame, or discard it and return None if `accept_body(size)` is false."""
        self._waiter, self._accept_body = asyncio.get_running_loop().create_future(), accept_body
        return self._waiter

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._sizes is None:
            return self._prefix[self._received_bytes :]
        if self._payload is None:
            return _DISCARDED[: sum(self._sizes) - self._received_bytes]
        return self._payload[self._received_bytes :]

    def buffer_updated(self, nbytes: int) -> None:
        if self._waiter is None or self._waiter.done():  # The peer sent out of turn.
            self.transport.abort()
            return
        self._received_bytes += nbytes
        if self._sizes is None:
            if self._received_bytes < _PREFIX.size:
                return
            header_bytes, body_bytes = self._sizes = _PREFIX.unpack(self._prefix)
            self._received_bytes = 0
            if header_bytes <= MAX_FRAME_HEADER_BYTES and (
                self._accept_body is None or self._accept_body(body_bytes)
            ):
                self._payload = np.empty(header_bytes + body_bytes, np.uint8).data
        if self._received_bytes == sum(self._sizes):
            payload, size = self._payload, self._sizes[1]
            self._sizes, self._payload, self._received_bytes = None, None, 0
            self._waiter.set_result(
                None if payload is None else Frame(payload[size:], payload[:size])
            )

    def connection_lost(self, exc: Any) -> None:
        self._previous.connection_lost(exc)
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_exception(ConnectionResetError("the connection was closed"))
