"""Orders `Station.close`, and the calls of signal handlers, after the calls that began before."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable, Iterator
from typing import TypeVar

from refbank.errors import InvalidInputError

T = TypeVar("T")


def check_not_reentrant(lock: threading.RLock) -> None:
    """Refuse a call that has interrupted one which holds `lock`."""
    if lock._is_owned():  # type: ignore[attr-defined]
        raise InvalidInputError(
            "this call has interrupted another call of the Station, as in a signal handler, and "
            "has stored nothing; repeat it after the handler has returned"
        )


class _ThreadState(threading.local):
    def __init__(self) -> None:
        # Held within `run_call`. Unlike a flag, no KeyboardInterrupt can leave it set.
        self.call_lock = threading.Lock()


class RunningCalls:
    """Thread-safe without a shared lock, which a forked child could inherit while it is held."""

    def __init__(self) -> None:
        self._thread_ids: dict[threading.Event, int] = {}  # by the event that ends the call
        self._deferred: dict[int, Callable[[], None]] = {}  # by thread ID
        self._thread_state = _ThreadState()

    def _is_within_call(self) -> bool:
        is_tracked = threading.get_ident() in self._thread_ids.copy().values()
        return is_tracked or self._thread_state.call_lock.locked()

    def _run_deferred_callback(self) -> None:
        if threading.get_ident() in self._deferred and not self._is_within_call():
            self._deferred.pop(threading.get_ident(), lambda: None)()

    def run_call(self, function: Callable[[], T]) -> T:
        """Run a call that `defer_callback` sees, but that `wait_for_calls` does not wait for."""
        if self._thread_state.call_lock.locked():
            return function()
        try:
            with self._thread_state.call_lock:
                return function()
        finally:
            self._run_deferred_callback()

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
            self._run_deferred_callback()

    def defer_callback(self, callback: Callable[[], None]) -> bool:
        """Return whether this thread is within a call. If so, that call ends with `callback`."""
        if is_within_call := self._is_within_call():
            self._deferred[threading.get_ident()] = callback
        return is_within_call

    def wait_for_calls(self) -> None:
        for finished in self._thread_ids.copy():
            finished.wait()
