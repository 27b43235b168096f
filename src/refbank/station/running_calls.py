"""Lets `Station.close` wait for the calls that began before it."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable, Iterator


class RunningCalls:
    """Thread-safe without a shared lock, which a forked child could inherit while it is held."""

    def __init__(self) -> None:
        self._thread_ids: dict[threading.Event, int] = {}  # by the event that ends the call
        self._deferred: dict[int, Callable[[], None]] = {}  # by thread ID

    @contextlib.contextmanager
    def track_call(self) -> Iterator[None]:
        """The caller checks within this block that the Station is open."""
        finished = threading.Event()
        try:
            self._thread_ids[finished] = threading.get_ident()
            yield
        finally:
            finished.set()
            self._thread_ids.pop(finished, None)
            if callback := self._deferred.pop(threading.get_ident(), None):
                callback()

    def defer_callback(self, callback: Callable[[], None]) -> bool:
        """Return whether this thread is within a call. If so, that call ends with `callback`."""
        if is_within_call := threading.get_ident() in self._thread_ids.copy().values():
            self._deferred[threading.get_ident()] = callback
        return is_within_call

    def wait_for_calls(self) -> None:
        for finished in self._thread_ids.copy():
            finished.wait()
