"""Runs file operations on another thread, so that a verdict can time out on a stalled disk."""

from __future__ import annotations

import concurrent.futures
import threading
import time
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from refbank.errors import UnavailableError
from refbank.thread_pool import ThreadPool

T = TypeVar("T")

_STALL_SECONDS = 2.0


class StalledDiskError(UnavailableError):
    """A file operation has not finished within its caller's timeout. It may still take effect."""


class _Operation(Generic[T]):
    """A signal handler's exception in the wait for a running Future can block its worker."""

    def __init__(self, function: Callable[[], T]) -> None:
        self._function, self._is_done, self._unfinished = function, False, threading.Lock()
        self._unfinished.acquire()
        self.future: concurrent.futures.Future[T] = concurrent.futures.Future()
        self.started_at = time.monotonic()

    def run_function(self) -> None:
        try:
            self.future.set_result(self._function())
        except BaseException as error:
            self.future.set_exception(error)
        self._is_done = True
        self._unfinished.release()

    def wait_until_done(self, deadline: float) -> bool:
        seconds = min(max(deadline - time.monotonic(), 0.0), threading.TIMEOUT_MAX)
        if not self._is_done and self._unfinished.acquire(timeout=seconds):
            self._unfinished.release()
        return self._is_done


class DiskWorker(ThreadPool):
    """Thread-safe. Operations run one at a time, in order. `shutdown` waits for them."""

    def __init__(self, description: str) -> None:
        """`description` names the operations in errors, such as "store the version floor"."""
        super().__init__(1, "refbank-disk")
        self._description = description
        self._overdue: _Operation[Any] | None = None

    def _wait_for_operation(self, operation: _Operation[Any], deadline: float) -> None:
        if not operation.wait_until_done(deadline):
            self._overdue = operation
            raise StalledDiskError(
                f"cannot {self._description}: the disk of state_directory has not answered for "
                f"{time.monotonic() - operation.started_at:.1f} s"
            )

    def run_operation(self, operation: Callable[[], T], timeout_seconds: float | None) -> T:
        """Return the result, or raise StalledDiskError.

        While an earlier operation stalls, calls fail at once, so that no queue builds up.
        """
        if timeout_seconds is None:
            return self.submit(operation).result()
        pending = _Operation(operation)
        deadline = pending.started_at + timeout_seconds
        if (overdue := self._overdue) is not None:
            self._wait_for_operation(overdue, min(deadline, overdue.started_at + _STALL_SECONDS))
        self.submit(pending.run_function)
        self._wait_for_operation(pending, deadline)
        return pending.future.result()
