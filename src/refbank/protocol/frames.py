"""Length-prefixed frames on an upgraded HTTP connection, received without a copy.

A frame is the sizes of its header and body as two little-endian uint32, the body, and the header.
The two sides alternate: a request, then its reply. Closing the connection cancels a request.

A request's header may end with `EXTENSION_SEPARATOR` and an extension. The caller may cancel a
request with a bare prefix; the request then still gets its one reply. The upgrade and its response
name each side's version of this protocol in `FRAME_VERSION_HEADER`.

From `GRANT_FRAME_VERSION`, a large body needs a `Credit` or a grant. A caller without a credit
*announces* the request by sending its header alone, and the reply grants or refuses the body.
While a request waits or is in transit on a busy link, the node sends bare prefixes as *keepalives*.
"""

from __future__ import annotations

import asyncio
import struct
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np

UPGRADE_PROTOCOL = "tcp"  # the token for a raw byte stream, which aiohttp recognizes
FRAME_VERSION_HEADER = "Refbank-Frame-Version"
FRAME_VERSION = GRANT_FRAME_VERSION = 3
SENDER_HEADER = "Refbank-Sender"  # of an upgrade: the same text for all connections of one client
CREDIT_HEADER = "Refbank-Credit"  # of its response: the first Credit, as JSON
MAX_UNANNOUNCED_BYTES = 2**14  # of a body; it fits in the initial window of TCP
EXTENSION_SEPARATOR = b"\0"  # JSON cannot contain it
MAX_FRAME_HEADER_BYTES = 2**16
MAX_FRAME_BODY_BYTES = 2**28 + 2**23  # the largest score request as float32, with its bounds
_PREFIX = struct.Struct("<II")
_CANCELLATION_SIZES = (2**32 - 1, 0)
BARE_PREFIX = _PREFIX.pack(*_CANCELLATION_SIZES)
_DISCARDED = memoryview(bytearray(2**18))


class Frame(NamedTuple):
    header: memoryview
    body: memoryview


class Credit(msgspec.Struct, frozen=True):
    """Within `seconds`, its connection may send one body of up to `byte_count` unannounced."""

    byte_count: int
    seconds: float


class ReplyPermissions(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The fields of any reply's header that concern the connection."""

    credit: Credit | None = None
    is_granted: bool = False  # Send the announced request now, or cancel it.


def parse_frame_version(headers: Mapping[str, str]) -> int:
    text = headers.get(FRAME_VERSION_HEADER, "")
    return int(text) if text.isdecimal() and len(text) < 10 else 1


def estimate_slack_bytes(buffer_bytes: int) -> int:
    """Return how much more memory than its written part an `np.empty` buffer can take.

    Its pages take memory only once they are written, but from 4 MiB NumPy asks for huge pages.
    """
    return 2**21 if buffer_bytes >= 2**22 else 0


def encode_frame(header: bytes, body: Sequence[bytes | memoryview]) -> list[bytes | memoryview]:
    return [_PREFIX.pack(len(header), sum(map(len, body))), *body, header]


CANCELLATION = Frame(memoryview(b""), memoryview(b""))  # compare by identity


class FrameParser:
    """Assembles frames from pieces of any size. No I/O."""

    def __init__(self) -> None:
        self.missing_bytes = 0  # of a frame whose prefix is complete
        self._prefix, self._prefix_bytes = memoryview(bytearray(_PREFIX.size)), 0
        self._payload: memoryview | None = None  # None while a frame is discarded
        self.body_bytes = self._frame_bytes = 0

    def get_buffer(self) -> memoryview:
        """Return where the next bytes go. It never extends beyond the current frame."""
        if not self.missing_bytes:
            return self._prefix[self._prefix_bytes :]
        if self._payload is None:
            return _DISCARDED[: self.missing_bytes]
        return self._payload[-self.missing_bytes :]

    def record_bytes(self, count: int) -> Frame | None:
        """Return the frame that `count` new bytes complete. An oversized one raises OSError."""
        if self.missing_bytes:
            self.missing_bytes -= count
        else:
            self._prefix_bytes = (self._prefix_bytes + count) % _PREFIX.size
            if self._prefix_bytes:
                return None
            header_bytes, self.body_bytes = sizes = _PREFIX.unpack(self._prefix)
            if sizes == _CANCELLATION_SIZES:
                return CANCELLATION
            if header_bytes > MAX_FRAME_HEADER_BYTES or self.body_bytes > MAX_FRAME_BODY_BYTES:
                raise ConnectionAbortedError(f"a frame's header and body have {sizes} bytes")
            self.missing_bytes = self._frame_bytes = header_bytes + self.body_bytes
            self._payload = np.empty(self.missing_bytes, np.uint8).data
        if self.missing_bytes:
            return None
        payload, self._payload = self._payload or memoryview(b""), None
        return Frame(payload[self.body_bytes :], payload[: self.body_bytes])

    def count_received_bytes(self) -> int:
        """Return those of the incomplete frame, without its prefix."""
        return self._frame_bytes - self.missing_bytes

    def count_new_memory(self, count: int) -> int:
        """Return the memory that the `count` bytes of the last `record_bytes` have taken."""
        is_new = self._payload is not None and len(self._payload) == self.missing_bytes
        return estimate_slack_bytes(self.missing_bytes) if is_new else count

    def discard_frame(self) -> None:
        """Free the incomplete frame. Its remainder is skipped, and it is returned empty."""
        self._payload = None


class FrameStream(asyncio.BufferedProtocol):
    """A caller's end. It takes over `transport`, whose previous protocol still learns its end."""

    def __init__(self, transport: asyncio.Transport) -> None:
        self.transport, self._previous = transport, transport.get_protocol()
        self._parser = FrameParser()
        self.record_keepalive: Callable[[], None] = lambda: None
        self._waiter: asyncio.Future[Frame] | None = None
        self._is_writable = asyncio.Event()
        self._is_writable.set()
        transport.set_protocol(self)

    def _write_chunks(self, chunks: Sequence[bytes | memoryview]) -> None:
        if self.transport.is_closing():
            raise ConnectionResetError("the connection is closed")
        self.transport.writelines(chunks)

    def write_frame(self, header: bytes, body: Sequence[bytes | memoryview] = ()) -> None:
        self._write_chunks(encode_frame(header, body))

    def write_cancellation(self) -> None:
        self._write_chunks([BARE_PREFIX])

    async def write_chunk(self, chunk: memoryview) -> None:
        """Write a piece of an encoded frame, once the peer has read the earlier ones."""
        await self._is_writable.wait()
        self._write_chunks([chunk])

    def read_frame(self) -> asyncio.Future[Frame]:
        self._waiter = asyncio.get_running_loop().create_future()
        return self._waiter

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._parser.get_buffer()

    def buffer_updated(self, nbytes: int) -> None:
        try:
            frame = self._parser.record_bytes(nbytes)
        except OSError:
            self.transport.abort()
            return
        if frame is CANCELLATION:
            self.record_keepalive()
        elif self._waiter is None or self._waiter.done():
            self.transport.abort()  # The peer sent out of turn.
        elif frame is not None:
            self._waiter.set_result(frame)
            self._waiter = None  # An idle stream must not keep the frame alive.

    def pause_writing(self) -> None:
        self._is_writable.clear()

    def resume_writing(self) -> None:
        self._is_writable.set()

    def connection_lost(self, exc: Any) -> None:
        self._previous.connection_lost(exc)
        self._parser.discard_frame()
        self._is_writable.set()
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_exception(ConnectionResetError("the connection was closed"))
