"""An epoll instance that several threads share. Each event goes to one of them."""

from __future__ import annotations

import ctypes
import os
import platform
import select
import threading

from refbank.search.cpu.runtime.gil_lease import bind_function

# `struct epoll_event` is the flags and then the descriptor, with padding except on x86-64.
_DESCRIPTOR_INDEX = 1 if platform.machine() == "x86_64" else 2


class _EventBuffer(threading.local):
    def __init__(self) -> None:
        self.fields = (ctypes.c_int * 4)()


class Poller:
    """Every method is thread-safe."""

    def __init__(self) -> None:
        self._epoll, self._buffer = select.epoll(), _EventBuffer()
        self._wakeup = os.eventfd(0)  # Edge-triggered, so each write wakes one thread.
        self._epoll.register(self._wakeup, select.EPOLLIN | select.EPOLLET)
        self._wait_for_event = bind_function(ctypes.CDLL(None), "epoll_wait")
        self._write_event = bind_function(ctypes.CDLL(None), "eventfd_write")
        self.take_event(0)  # It would otherwise wait for the compilation of the search kernels.

    def add_socket(self, descriptor: int) -> None:
        """Its first event comes once it is writable."""
        self._epoll.register(descriptor, select.EPOLLOUT | select.EPOLLONESHOT)

    def watch_socket(self, descriptor: int, *, needs_write: bool) -> None:
        """Ask for the socket's next event."""
        events = select.EPOLLIN | (select.EPOLLOUT if needs_write else 0)
        self._epoll.modify(descriptor, events | select.EPOLLONESHOT)

    def remove_socket(self, descriptor: int) -> None:
        self._epoll.unregister(descriptor)

    def take_event(self, timeout_milliseconds: int) -> int | None:
        """Return a descriptor, which after a wake-up is no socket's. A timeout of -1 is endless."""
        fields = self._buffer.fields
        address = ctypes.addressof(fields)
        count = self._wait_for_event(self._epoll.fileno(), address, 1, timeout_milliseconds)
        return fields[_DESCRIPTOR_INDEX] if count == 1 else None

    def wake_thread(self) -> None:
        self._write_event(self._wakeup, 1)

    def wake_all_threads(self) -> None:
        """No `take_event` waits after this."""
        self._epoll.modify(self._wakeup, select.EPOLLOUT)
