"""Orders `Station.close`, and the calls of signal handlers, after the calls that began before."""

from __future__ import annotations

import threading
from collections.abc import Callable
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


def wait_until_unlocked(lock: threading.RLock, timeout_seconds: float) -> bool:
    """Return whether `lock`, which this thread does not hold, was free within the timeout."""
    try:
        return lock.acquire(timeout=min(timeout_seconds, threading.TIMEOUT_MAX))
    finally:
        if lock._is_owned():  # type: ignore[attr-defined]
            lock.release()


class _ThreadState(threading.local):
    def __init__(self) -> None:
        # Held within `run_call`. Unlike a flag, no KeyboardInterrupt can leave it set.
        self.call_lock = threading.Lock()


class RunningCalls:
    """Thread-safe without a shared lock, which a forked child could inherit while it is held."""

    def __init__(self) -> None:
        self._call_locks: set[threading.Lock] = set()  # Each is held during one tracked call.
        self._deferred: dict[int, Callable[[], None]] = {}  # by thread ID
        self._thread_state = _ThreadState()

    def run_call(self, function: Callable[[], T]) -> T:
        """Run a call that `defer_callback` sees, but that `wait_for_calls` does not wait for."""
        if self._thread_state.call_lock.locked():
            return function()
        try:
            with self._thread_state.call_lock:
                return function()
        finally:
            self._deferred.pop(threading.get_ident(), lambda: None)()

    def run_tracked_call(self, function: Callable[[], T]) -> T:
        """Run a call that `wait_for_calls` waits for. `function` checks that the Station is open.

        A signal handler's exception can skip the cleanup of a generator, but not of a lock.
        """
        lock = threading.Lock()

        def run_with_lock() -> T:
            try:
                with lock:
                    self._call_locks.add(lock)
                    return function()
            finally:
                self._call_locks.discard(lock)

        return self.run_call(run_with_lock)

    def defer_callback(self, callback: Callable[[], None]) -> bool:
        """Return whether this thread is within a call. If so, that call ends with `callback`."""
        if is_within_call := self._thread_state.call_lock.locked():
            self._deferred[threading.get_ident()] = callback
        return is_within_call

    def wait_for_calls(self) -> None:
        for lock in self._call_locks.copy():
            with lock:
                pass
