"""Length-prefixed frames on an upgraded HTTP connection, received without a copy.

A frame is the sizes of its header and body as two little-endian uint32, the body, and the header.
The two sides alternate: a request, then its reply. Closing the connection cancels a request.

The upgrade's response names the node's version of the protocol in `FRAME_VERSION_HEADER`. A node
accepts the frames of all earlier versions, and a caller sends none of a later one.

1. Release 0.2.0, which sends no such header.
2. A request's header may end with `EXTENSION_SEPARATOR` and an extension. The caller may cancel a
   request with a bare prefix; the request then still gets its one reply.
"""

from __future__ import annotations

import asyncio
import struct
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

UPGRADE_PROTOCOL = "tcp"  # the token for a raw byte stream, which aiohttp recognizes
FRAME_VERSION_HEADER = "Refbank-Frame-Version"
FRAME_VERSION = 2
EXTENSION_SEPARATOR = b"\0"  # JSON cannot contain it
MAX_FRAME_HEADER_BYTES = 2**16
MAX_FRAME_BODY_BYTES = 2**28 + 2**23  # the largest score request as float32, with its bounds
_PREFIX = struct.Struct("<II")
_CANCELLATION_SIZES = (2**32 - 1, 0)
_DISCARDED = memoryview(bytearray(2**18))


class Frame(NamedTuple):
    header: memoryview
    body: memoryview


def estimate_slack_bytes(buffer_bytes: int) -> int:
    """Return how much more memory than its written part an `np.empty` buffer can take.

    Its pages take memory only once they are written, but from 4 MiB NumPy asks for huge pages.
    """
    return 2**21 if buffer_bytes >= 2**22 else 0


def encode_frame(header: bytes, body: Sequence[bytes | memoryview]) -> list[bytes | memoryview]:
    return [_PREFIX.pack(len(header), sum(map(len, body))), *body, header]


class FrameStream(asyncio.BufferedProtocol):
    """Takes over `transport`. Its previous protocol still learns when the connection closes."""

    def __init__(self, transport: asyncio.Transport) -> None:
        self.transport, self._previous = transport, transport.get_protocol()
        self.is_cancelled = False  # the last request that was received
        self.on_cancellation: Callable[[], None] | None = None
        self._prefix = memoryview(bytearray(_PREFIX.size))
        self._waiter: asyncio.Future[Frame | None] | None = None
        self._may_continue: Callable[[int], bool] | None = None
        self._sizes: tuple[int, int] | None = None  # once the prefix is complete
        self._payload: memoryview | None = None  # None while a frame is discarded
        self._received_bytes = 0
        self._is_interrupted = False
        self._is_writable = asyncio.Event()
        self._is_writable.set()
        transport.set_protocol(self)

    @property
    def is_receiving_body(self) -> bool:
        """Whether the incomplete frame has a body. A probe has none."""
        return self._sizes is not None and self._sizes[1] > 0

    def _write_chunks(self, chunks: Sequence[bytes | memoryview]) -> None:
        if self.transport.is_closing():
            raise ConnectionResetError("the connection is closed")
        self.transport.writelines(chunks)

    def write_frame(self, header: bytes, body: Sequence[bytes | memoryview] = ()) -> None:
        self._write_chunks(encode_frame(header, body))

    def write_cancellation(self) -> None:
        self._write_chunks([_PREFIX.pack(*_CANCELLATION_SIZES)])

    async def write_chunk(self, chunk: memoryview) -> None:
        """Write a piece of an encoded frame, once the peer has read the earlier ones."""
        await self._is_writable.wait()
        self._write_chunks([chunk])

    def read_frame(
        self, may_continue: Callable[[int], bool] | None = None
    ) -> asyncio.Future[Frame | None]:
        """Return the next frame. `may_continue` gets the memory of each piece that has arrived.

        If it returns False for an incomplete frame, reading stops and the result is None. The
        next call continues with that frame.
        """
        self._waiter, self._may_continue = asyncio.get_running_loop().create_future(), may_continue
        if self._is_interrupted and not self.transport.is_closing():
            self._is_interrupted = False
            self.transport.resume_reading()
        return self._waiter

    def discard_frame(self) -> None:
        """Free the incomplete frame. `read_frame` skips its remainder, and returns it empty."""
        self._payload = None

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._sizes is None:
            return self._prefix[self._received_bytes :]
        if self._payload is None:
            return _DISCARDED[: sum(self._sizes) - self._received_bytes]
        return self._payload[self._received_bytes :]

    def buffer_updated(self, nbytes: int) -> None:
        self._received_bytes += nbytes
        if self._sizes is None:
            if self._received_bytes < _PREFIX.size:
                return
            header_bytes, body_bytes = sizes = _PREFIX.unpack(self._prefix)
            self._received_bytes = 0
            self.is_cancelled = sizes == _CANCELLATION_SIZES
            if self.is_cancelled:
                if self.on_cancellation is not None:  # It can cross the reply.
                    self.on_cancellation()
                return
            if header_bytes > MAX_FRAME_HEADER_BYTES or body_bytes > MAX_FRAME_BODY_BYTES:
                self.transport.abort()
                return
            nbytes += estimate_slack_bytes(header_bytes + body_bytes)
            self._sizes, self._payload = sizes, np.empty(header_bytes + body_bytes, np.uint8).data
        if self._waiter is None or self._waiter.done():  # The peer sent out of turn.
            self.transport.abort()
            return
        may_continue = self._may_continue is None or self._may_continue(nbytes)
        if self._received_bytes == sum(self._sizes):
            payload, size = self._payload or memoryview(b""), self._sizes[1]
            self._sizes, self._payload, self._received_bytes = None, None, 0
            self._finish_read(Frame(payload[size:], payload[:size]))
        elif not may_continue:
            self._is_interrupted = True
            self.transport.pause_reading()
            self._finish_read(None)

    def _finish_read(self, frame: Frame | None) -> None:
        assert self._waiter is not None
        self._waiter.set_result(frame)
        self._waiter = self._may_continue = None  # An idle stream must not keep the frame alive.

    def pause_writing(self) -> None:
        self._is_writable.clear()

    def resume_writing(self) -> None:
        self._is_writable.set()

    def connection_lost(self, exc: Any) -> None:
        self._previous.connection_lost(exc)
        self._payload = None
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_exception(ConnectionResetError("the connection was closed"))
