"""Serves streams on the event loop. Unlike asyncio's own, this transport can detach its stream."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import socket
import time
from collections.abc import Callable, Iterator
from typing import Any

from refbank.server.network.handshakes import HandshakeQueue
from refbank.server.network.streams import Stream
from refbank.system.sockets import set_optional_option

_HIGH_WATER_BYTES, _LOW_WATER_BYTES = 2**16, 2**14
_ACCEPT_COUNT = 64  # in one iteration of the event loop
_ACCEPT_RETRY_SECONDS = 1.0
_LINGER_SECONDS = 30.0  # for the output of a closed transport
_BACKLOG_COUNT = 4096
_input = memoryview(bytearray(2**18))  # Only the event loop uses it.

logger = logging.getLogger(__name__)


class StreamTransport(asyncio.Transport):
    def __init__(
        self, stream: Stream, protocol: asyncio.Protocol, peer_address: object, accepted_at: float
    ) -> None:
        connection = stream.socket
        extra = {"socket": connection, "sockname": connection.getsockname()}
        super().__init__(extra | {"peername": peer_address, "accepted_at": accepted_at})
        self._loop, self._descriptor = asyncio.get_running_loop(), connection.fileno()
        self._stream: Stream | None = stream
        self._protocol = protocol
        self._is_reading = self._is_writing = self._is_writer_paused = False
        self._is_closing = self._is_lost = self._has_scheduled_read = False
        protocol.connection_made(self)
        self.resume_reading()

    def is_closing(self) -> bool:
        return self._is_closing

    def is_reading(self) -> bool:
        return self._is_reading

    def get_write_buffer_size(self) -> int:
        return self._stream.unsent_bytes if self._stream else 0

    def pause_reading(self) -> None:
        if self._is_reading:
            self._is_reading = False
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if self._stream and not (self._is_reading or self._is_closing):
            self._is_reading = True
            self._loop.add_reader(self._descriptor, self._read_input)
            self._schedule_read()

    def _schedule_read(self) -> None:
        """The stream may hold bytes that its socket no longer signals."""
        if not self._has_scheduled_read:
            self._has_scheduled_read = True
            self._loop.call_soon(self._run_scheduled_read)

    def _run_scheduled_read(self) -> None:
        self._has_scheduled_read = False
        self._read_input()

    def _read_input(self) -> None:
        if self._stream is None or not self._is_reading:
            return
        try:
            count = self._stream.read_into(_input)
            if count:
                self._protocol.data_received(bytes(_input[:count]))
        except Exception as error:
            self.abort()
            if not isinstance(error, OSError):
                raise
        else:
            if count == len(_input):
                self._schedule_read()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._stream and not self._is_closing:
            self._stream.add_output(data)
            if not self._is_writing:
                self._send_output()
            if self.get_write_buffer_size() > _HIGH_WATER_BYTES and not self._is_writer_paused:
                self._is_writer_paused = True
                self._protocol.pause_writing()

    def _watch_output(self, is_writing: bool) -> None:
        if is_writing and not self._is_writing:
            self._loop.add_writer(self._descriptor, self._send_output)
        elif self._is_writing and not is_writing:
            self._loop.remove_writer(self._descriptor)
        self._is_writing = is_writing

    def _send_output(self) -> None:
        if (stream := self._stream) is None:
            return
        try:
            stream.send_output()
        except OSError:
            self.abort()
            return
        self._watch_output(stream.unsent_bytes > 0)
        if self._is_writer_paused and stream.unsent_bytes <= _LOW_WATER_BYTES:
            self._is_writer_paused = False
            self._protocol.resume_writing()
        if self._is_closing and stream.unsent_bytes == 0:
            stream.end_output()
            self.abort()

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing = True
            self.pause_reading()
            self._send_output()
            if self._stream is None:
                self.abort()
            else:
                self._loop.call_later(_LINGER_SECONDS, self.abort)

    def abort(self) -> None:
        if self._stream is not None:
            self.detach_stream().close()
        if not self._is_lost:
            self._is_closing = self._is_lost = True
            self._loop.call_soon(self._protocol.connection_lost, None)

    def detach_stream(self) -> Stream:
        """Stop all I/O; the caller closes the stream. The protocol still learns of `abort`."""
        if (stream := self._stream) is None:
            raise ConnectionResetError("the connection is closed")
        self.pause_reading()
        self._watch_output(False)
        self._stream = None
        return stream


@contextlib.contextmanager
def accept_connections(
    listener: socket.socket,
    create_tls_stream: Callable[[socket.socket], Stream] | None,
    create_protocol: Callable[[], Any],
) -> Iterator[None]:
    """Connections that arrive after this context wait in the backlog of `listener`."""
    loop, descriptor = asyncio.get_running_loop(), listener.fileno()
    retry: asyncio.TimerHandle | None = None
    handshakes = HandshakeQueue(create_tls_stream) if create_tls_stream else None
    openings: set[asyncio.Task[None]] = set()

    async def open_transport(connection: socket.socket, address: object) -> None:
        stream, accepted_at = Stream(connection), time.monotonic()
        with contextlib.suppress(OSError):
            if handshakes is not None:
                stream = await handshakes.open_stream(connection, accepted_at)
            try:
                StreamTransport(stream, create_protocol(), address, accepted_at)
            except OSError:
                stream.close()

    def start_transport(connection: socket.socket, address: object) -> None:
        connection.setblocking(False)
        set_optional_option(connection, "TCP_NODELAY", 1)
        openings.add(opening := loop.create_task(open_transport(connection, address)))
        opening.add_done_callback(openings.discard)

    def accept_waiting_connections() -> None:
        nonlocal retry
        try:
            for _ in range(_ACCEPT_COUNT):
                start_transport(*listener.accept())
        except (BlockingIOError, ConnectionAbortedError):
            pass
        except OSError as error:  # The process has no free descriptor or memory.
            logger.warning("cannot accept a connection: %s", error)
            loop.remove_reader(descriptor)
            arguments = (descriptor, accept_waiting_connections)
            retry = loop.call_later(_ACCEPT_RETRY_SECONDS, loop.add_reader, *arguments)

    listener.setblocking(False)
    listener.listen(_BACKLOG_COUNT)
    loop.add_reader(descriptor, accept_waiting_connections)
    try:
        yield
    finally:
        loop.remove_reader(descriptor)
        if retry is not None:
            retry.cancel()
        for opening in openings:
            opening.cancel()
        if handshakes is not None:
            handshakes.close()
