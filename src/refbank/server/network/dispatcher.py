"""A thread that runs the Python code of scoring connections.

It releases the GIL only to poll, once for several requests. Threads that took turns with that code
spent more time exchanging the GIL than holding it. See journal/node-dispatcher.md.
"""

from __future__ import annotations

import itertools
import logging
import os
import select
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any, Protocol

from refbank.server.network.libc import LIBC
from refbank.server.network.readers import Readers

_MAX_EVENT_COUNT = 16  # between two releases of the GIL
_INCREMENT = (1).to_bytes(8, sys.byteorder)

logger = logging.getLogger(__name__)


class Channel(Protocol):
    def serve_socket(self) -> None:
        """Do what is possible without blocking. Only a change of the socket causes a next call."""

    def close_if_stalled(self) -> None: ...


class Dispatcher:
    """Other threads use its channels and `readers` only through `call_soon`."""

    def __init__(self, reader_count: int) -> None:
        self.readers, self._poller = Readers(reader_count), select.epoll()
        self.thread = threading.Thread(target=self._run_loop, name="dispatcher", daemon=True)
        self._channels: dict[int, Channel] = {}
        self._ready_times: dict[Channel, float] = {}  # oldest first
        self.core_share, self._times = 0.0, (0.0, 0.0)  # recently used; thread time and clock
        self._calls: deque[tuple[Callable[..., None], tuple[Any, ...]]] = deque()
        self._wakeup, self._is_stopped = os.eventfd(0), False
        self._is_polling, self._polling_lock = False, threading.Lock()
        self._poller.register(self._wakeup, select.EPOLLIN | select.EPOLLET)
        self._poller.register(self.readers.descriptor, select.EPOLLIN)

    def start(self) -> None:
        for thread in self.thread, *self.readers.threads:
            thread.start()

    def stop(self) -> None:
        self.call_soon(setattr, self, "_is_stopped", True)
        self.thread.join(1.0)

    def call_soon(self, function: Callable[..., None], *arguments: object) -> None:
        with self._polling_lock:
            self._calls.append((function, arguments))
            was_polling, self._is_polling = self._is_polling, False
        if was_polling:
            LIBC.write(self._wakeup, _INCREMENT, len(_INCREMENT))

    def supervise_channels(self) -> None:
        """Call it periodically."""
        previous, self._times = self._times, (time.thread_time(), time.monotonic())
        self.core_share = (self._times[0] - previous[0]) / (self._times[1] - previous[1])
        for channel in list(self._channels.values()):
            channel.close_if_stalled()

    def add_channel(self, descriptor: int, channel: Channel) -> None:
        self._channels[descriptor] = channel
        self._poller.register(descriptor, select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)

    def remove_channel(self, descriptor: int) -> None:
        del self._channels[descriptor]
        self._poller.unregister(descriptor)

    def measure_backlog(self) -> tuple[int, float]:
        """Return how many sockets wait for this thread or a reader, and for how long."""
        count, seconds = self.readers.measure_backlog()
        for ready_at in self._ready_times.values():
            return count + len(self._ready_times), seconds + time.monotonic() - ready_at
        return count, seconds

    def _poll_sockets(self) -> None:
        """Take every event, since nobody could measure a backlog that stays in the kernel."""
        with self._polling_lock:
            self._is_polling = is_idle = not (self._calls or self._ready_times)
        events = self._poller.poll(-1 if is_idle else 0)
        self._is_polling, now = False, time.monotonic()
        for descriptor, _ in events:
            if descriptor == self.readers.descriptor:
                self._calls.append((self.readers.deliver_results, ()))
            elif (channel := self._channels.get(descriptor)) is not None:
                self._ready_times.setdefault(channel, now)

    def _run_loop(self) -> None:
        while not self._is_stopped:
            self._poll_sockets()
            for channel in list(itertools.islice(self._ready_times, _MAX_EVENT_COUNT)):
                del self._ready_times[channel]
                self._calls.append((channel.serve_socket, ()))
            for _ in range(len(self._calls)):
                self._run_next_call()
            self.readers.send_requests()
        self.readers.stop()

    def _run_next_call(self) -> None:
        function, arguments = self._calls.popleft()
        try:
            function(*arguments)
        except Exception:
            logger.exception("a call of the dispatcher failed")
