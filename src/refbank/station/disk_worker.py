"""Runs file operations on another thread, so that a verdict can time out on a stalled disk."""

from __future__ import annotations

import concurrent.futures
import time
from collections.abc import Callable
from typing import Any, TypeVar

from refbank.errors import UnavailableError
from refbank.thread_pool import ThreadPool

T = TypeVar("T")

_STALL_SECONDS = 2.0


class StalledDiskError(UnavailableError):
    """A file operation has not finished within its caller's timeout. It may still take effect."""


class DiskWorker(ThreadPool):
    """Thread-safe. Operations run one at a time, in order. `shutdown` waits for them."""

    def __init__(self, description: str) -> None:
        """`description` names the operations in errors, such as "store the version floor"."""
        super().__init__(1, "refbank-disk")
        self._description = description
        self._overdue: tuple[concurrent.futures.Future[Any], float] | None = None  # with its start

    def _wait_for_operation(
        self, future: concurrent.futures.Future[Any], started_at: float, deadline: float
    ) -> None:
        if not concurrent.futures.wait([future], deadline - time.monotonic()).done:
            self._overdue = future, started_at
            raise StalledDiskError(
                f"cannot {self._description}: the disk of state_directory has not answered for "
                f"{time.monotonic() - started_at:.1f} s"
            )

    def run_operation(self, operation: Callable[[], T], timeout_seconds: float | None) -> T:
        """Return the result, or raise StalledDiskError.

        While an earlier operation stalls, calls fail at once, so that no queue builds up.
        """
        if timeout_seconds is None:
            return self.submit(operation).result()
        started_at = time.monotonic()
        deadline = started_at + timeout_seconds
        if (overdue := self._overdue) is not None:
            self._wait_for_operation(*overdue, min(deadline, overdue[1] + _STALL_SECONDS))
        future = self.submit(operation)
        self._wait_for_operation(future, started_at, deadline)
        return future.result()
