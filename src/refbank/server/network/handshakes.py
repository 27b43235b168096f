"""Runs TLS handshakes on their own threads, a bounded number at a time.

On the event loop, the handshakes of a whole fleet delayed heartbeats and etcd's answers by seconds.
See journal/upload-storms.md.
"""

from __future__ import annotations

import asyncio
import select
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from weakref import WeakValueDictionary

from refbank.protocol.handshakes import NODE_PROTOCOL
from refbank.server.network.streams import Stream

AUTHENTICATION_SECONDS = 15.0  # for the TLS handshake and the first authenticated request's headers
_MAX_QUEUE_SECONDS = 10.0  # The rest of that time would not be worth the handshake.
_THREAD_COUNT = 2
_MAX_STARTED_COUNT = 16  # It also bounds the first requests in one iteration of the event loop.
_HELLO_BYTES = 4096
_POLLRDHUP = getattr(select, "POLLRDHUP", 0x2000)


async def _wait_until_readable(descriptor: int) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(descriptor)


def _has_peer_closed(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, _POLLRDHUP)
    return bool(poller.poll(0))


class HandshakeQueue:
    def __init__(self, create_stream: Callable[[socket.socket], Stream]) -> None:
        self._create_stream = create_stream
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "handshake")
        # Any caller can claim to be a node, so those have only a queue of their own.
        self._client_slots = asyncio.Semaphore(_MAX_STARTED_COUNT)
        self._node_slots = asyncio.Semaphore(_MAX_STARTED_COUNT)
        # They bound one address's share of each queue, so that its flood delays mainly itself.
        self._address_slots = WeakValueDictionary[tuple[bool, object], asyncio.Semaphore]()

    def close(self) -> None:
        self._executor.shutdown(wait=False)

    async def open_stream(self, connection: socket.socket, accepted_at: float) -> Stream:
        """Return the established stream, or close `connection` and raise OSError."""
        stream, step = None, None
        loop, descriptor = asyncio.get_running_loop(), connection.fileno()
        try:
            async with asyncio.timeout(accepted_at + AUTHENTICATION_SECONDS - time.monotonic()):
                await _wait_until_readable(descriptor)
                is_node = NODE_PROTOCOL.encode() in connection.recv(_HELLO_BYTES, socket.MSG_PEEK)
                queued_at = time.monotonic()
                address_slots = self._address_slots.setdefault(
                    (is_node, connection.getpeername()[:1]), asyncio.Semaphore(_MAX_STARTED_COUNT)
                )
                async with address_slots, self._node_slots if is_node else self._client_slots:
                    is_late = time.monotonic() - queued_at > _MAX_QUEUE_SECONDS
                    if is_late or _has_peer_closed(connection):  # It has found another node.
                        raise ConnectionAbortedError("the handshake has waited too long")
                    stream = self._create_stream(connection)
                    step = loop.run_in_executor(self._executor, stream.continue_handshake)
                    await asyncio.shield(step)
                while not step.result():  # A slot never waits for the peer.
                    await _wait_until_readable(descriptor)
                    step = loop.run_in_executor(self._executor, stream.continue_handshake)
                    await asyncio.shield(step)
                return stream
        except BaseException:
            close = (stream or connection).close
            if step is None or step.done():
                close()
            else:  # A thread still uses the stream.
                step.add_done_callback(lambda done: (done.cancelled() or done.exception(), close()))
            raise
