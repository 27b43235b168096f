"""Process-wide state that a forked child must not inherit.

A child has only the thread that forked, so the locks and tasks of all others never end there.
"""

from __future__ import annotations

import math
import os
import sys
import threading
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, ParamSpec, TypeVar

from refbank.errors import UnavailableError

__all__ = ["cached_property", "hold_during_forks", "reset_after_forks", "run_sqlite_call"]

_CALL_TIMEOUT_SECONDS = 10.0  # A fork does not wait for an older SQLite call.
_PAUSE_SECONDS = 2.0
_POLL_SECONDS = 0.001

P = ParamSpec("P")
T = TypeVar("T")

if TYPE_CHECKING or sys.version_info >= (3, 12):
    from functools import cached_property
else:

    class cached_property:
        """`functools.cached_property` without Python 3.11's lock, which all instances share."""

        def __init__(self, compute):
            self._compute, self.__doc__ = compute, compute.__doc__

        def __get__(self, instance, owner=None):
            if instance is None:
                return self
            return vars(instance).setdefault(self._compute.__name__, self._compute(instance))


def reset_after_forks(reset: Callable[[], object]) -> None:
    """Call `reset` in each forked child."""
    if hasattr(os, "register_at_fork"):  # Windows does not fork.
        os.register_at_fork(after_in_child=reset)


def hold_during_forks(lock: AbstractContextManager[Any]) -> None:
    """Make each fork wait for `lock`, so that the child inherits consistent state."""

    def release_lock() -> None:
        lock.__exit__(None, None, None)

    if hasattr(os, "register_at_fork"):
        os.register_at_fork(
            before=lock.__enter__, after_in_parent=release_lock, after_in_child=release_lock
        )


def _is_in_page_fault(thread_id: int) -> bool:
    """Return whether Linux has blocked the thread outside of any system call."""
    for thread in threading.enumerate():
        if thread.ident == thread_id:
            with suppress(OSError):
                return (
                    Path(f"/proc/self/task/{thread.native_id}/syscall").read_bytes()[:3] == b"-1 "
                )
    return False


class _SqliteCalls:
    """Keeps forks apart from SQLite calls, which hold process-wide mutexes without the GIL.

    A fork pauses new calls until a deadline, not with a lock: a signal handler may interrupt the
    fork and wait for one of those calls, as `Station.close` does.
    """

    def __init__(self) -> None:
        self._start_times: dict[int, float] = {}  # by thread ID; set before the check for a pause
        self._running_thread_ids: set[int] = set()  # added after that check
        self._pause_deadlines: dict[int, float] = {}  # by the ID of the forking thread
        self._is_unusable = False

    def _is_paused(self) -> bool:
        return time.monotonic() < max(self._pause_deadlines.copy().values(), default=-math.inf)

    def run_call(self, function: Callable[P, T], /, *arguments: P.args, **options: P.kwargs) -> T:
        """Call `function`, which uses SQLite and waits for no other thread, between forks."""
        if self._is_unusable:
            raise UnavailableError(
                "this process was forked during an SQLite call that had run for over "
                f"{_CALL_TIMEOUT_SECONDS:g} s, so SQLite could deadlock here; check the parent's "
                'disk and start a new process, or use the start method "spawn"'
            )
        if (thread_id := threading.get_ident()) in self._running_thread_ids:
            return function(*arguments, **options)
        while True:
            try:
                self._start_times[thread_id] = time.monotonic()
                if not self._is_paused():
                    self._running_thread_ids.add(thread_id)
                    return function(*arguments, **options)
            finally:
                try:  # A KeyboardInterrupt must not skip the second step.
                    self._running_thread_ids.discard(thread_id)
                finally:
                    self._start_times.pop(thread_id, None)
            while self._is_paused():
                time.sleep(_POLL_SECONDS)

    def pause_calls(self) -> None:
        while True:
            now = time.monotonic()
            self._pause_deadlines[threading.get_ident()] = now + _PAUSE_SECONDS
            start_times = self._start_times.copy()
            start_times.pop(threading.get_ident(), None)  # It is in Python code, not in SQLite.
            are_stalled = all(now - start > _CALL_TIMEOUT_SECONDS for start in start_times.values())
            # A write to SQLite's mapped file on a frozen disk blocks the fork in the kernel anyway,
            # and with the GIL, so that no other thread would return a verdict.
            if are_stalled and not any(map(_is_in_page_fault, start_times)):
                return
            time.sleep(_POLL_SECONDS)

    def resume_calls(self) -> None:
        self._pause_deadlines.pop(threading.get_ident(), None)

    def reset_in_child(self) -> None:
        self._is_unusable |= bool(self._running_thread_ids - {threading.get_ident()})
        self._running_thread_ids.clear()
        self._start_times.clear()
        self._pause_deadlines.clear()


_sqlite_calls = _SqliteCalls()
run_sqlite_call = _sqlite_calls.run_call

# Registered first, so that a fork pauses the calls after its waits for `hold_during_forks`.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_sqlite_calls.pause_calls,
        after_in_parent=_sqlite_calls.resume_calls,
        after_in_child=_sqlite_calls.reset_in_child,
    )
