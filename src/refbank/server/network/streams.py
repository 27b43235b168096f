"""Byte streams on a socket, plain or with TLS. One thread at a time may use one.

A stream is non-blocking until `start_blocking`. Only `read_exactly` and `send_all` then do I/O.
"""

from __future__ import annotations

import contextlib
import socket
import ssl
import struct
from collections import deque
from typing import NamedTuple, cast

_WRITE_BYTES, _RECORD_BYTES = 2**18, 2**14


class NativeRead(NamedTuple):
    """The C call `function(handle, address, size)`, followed by `cleanup()` on the same thread."""

    function: int
    handle: int
    address: int
    size: int
    cleanup: int


class Stream:
    """A plain stream. Every method but `close` raises OSError once the connection has failed."""

    def __init__(self, connection: socket.socket) -> None:
        self.socket, self.unsent_bytes = connection, 0
        self._output: deque[bytes] = deque()

    def continue_handshake(self) -> bool:
        """Return whether it is complete. If not, wait for the socket before the next call."""
        return True

    def read_into(self, buffer: memoryview) -> int:
        """Return the number of bytes read. Raise ConnectionError at the end of the stream.

        Unless they fill `buffer`, wait for the socket before the next call. If they do, the stream
        may hold more bytes although the socket is not readable.
        """
        try:
            if count := self.socket.recv_into(buffer):
                return count
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return 0
        raise ConnectionResetError("the peer closed the connection")

    def prepare_read(self, buffer: memoryview) -> NativeRead | None:
        """Return `read_into` as a C call if it is one. Its result goes to `finish_read`."""
        return None

    def finish_read(self, buffer: memoryview, result: int) -> int | None:
        """Return the number of bytes read, or None if the connection has failed."""
        raise NotImplementedError

    def _send_bytes(self, data: bytes) -> int:
        """After a result of 0, the next call must have the same `data`."""
        try:
            return self.socket.send(data)
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return 0

    def add_output(self, data: bytes | bytearray | memoryview) -> None:
        view = memoryview(data).cast("B")
        self.unsent_bytes += len(view)
        for start in range(0, len(view), _WRITE_BYTES):
            self._output.append(bytes(view[start : start + _WRITE_BYTES]))

    def send_output(self) -> None:
        """Send as much as the socket accepts."""
        while self._output and (count := self._send_bytes(self._output[0])):
            self.unsent_bytes -= count
            if remainder := self._output.popleft()[count:]:
                self._output.appendleft(remainder)

    def start_blocking(self, timeout_seconds: int) -> None:
        """A read or a write then fails if no byte moves for `timeout_seconds`."""
        self.socket.setblocking(True)
        for option in socket.SO_RCVTIMEO, socket.SO_SNDTIMEO:
            self.socket.setsockopt(socket.SOL_SOCKET, option, struct.pack("ll", timeout_seconds, 0))

    def _read_blocking(self, buffer: memoryview) -> int:
        return self.socket.recv_into(buffer, 0, socket.MSG_WAITALL)

    def read_exactly(self, buffer: memoryview) -> None:
        while buffer:
            if (count := self._read_blocking(buffer)) <= 0:
                raise ConnectionResetError("the connection has ended or timed out")
            buffer = buffer[count:]

    def send_all(self, data: bytes | memoryview) -> None:
        self.socket.sendall(data)

    def end_output(self) -> None:
        """Tell a TLS peer that the following close is no truncation."""

    def close(self) -> None:
        self._output.clear()
        self.socket.close()


class PythonTlsStream(Stream):
    """TLS through `ssl`, which releases the GIL for each record of 16 kB. See openssl.py."""

    def __init__(
        self, context: ssl.SSLContext, connection: socket.socket, host: str | None = None
    ) -> None:
        """With `host`, it is the client of that server."""
        super().__init__(
            context.wrap_socket(
                connection, host is None, do_handshake_on_connect=False, server_hostname=host
            )
        )

    def start_blocking(self, timeout_seconds: int) -> None:
        self.socket.settimeout(timeout_seconds)

    def _read_blocking(self, buffer: memoryview) -> int:
        return self.socket.recv_into(buffer)

    def send_all(self, data: bytes | memoryview) -> None:
        for start in range(0, len(data), _RECORD_BYTES):  # The timeout covers a whole call.
            self.socket.sendall(data[start : start + _RECORD_BYTES])

    def continue_handshake(self) -> bool:
        try:
            cast(ssl.SSLSocket, self.socket).do_handshake()
        except ssl.SSLWantReadError:
            return False
        return True

    def read_into(self, buffer: memoryview) -> int:
        size = count = super().read_into(buffer)
        while count and size < len(buffer):
            try:
                size += (count := super().read_into(buffer[size:]))
            except ConnectionResetError:  # The next call reports it.
                break
        return size

    def end_output(self) -> None:
        with contextlib.suppress(OSError):
            cast(ssl.SSLSocket, self.socket).unwrap()
