"""Lets `Station.close` wait for the calls that began before it."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Iterator


class RunningCalls:
    """Thread-safe without a shared lock, which a forked child could inherit while it is held."""

    def __init__(self) -> None:
        self._thread_ids: dict[threading.Event, int] = {}  # by the event that ends the call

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

    def wait_for_other_threads(self) -> None:
        """A signal handler may close the Station within a call, and cannot wait for that one."""
        for finished, thread_id in self._thread_ids.copy().items():
            if thread_id != threading.get_ident():
                finished.wait()
