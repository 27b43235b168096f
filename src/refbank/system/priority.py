"""Keeps the background work of a station's process off the cores while a live part needs them.

A low priority alone is not enough. The scheduler then puts two of a search's threads on one core
and leaves another to the background thread, which also keeps taking the GIL. So background work
runs in short blocks, and pauses between two. See journal/time-in-a-station.md.
"""

from __future__ import annotations

import contextlib
import ctypes
import math
import os
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Protocol, TypeVar

from refbank.forks import reset_after_forks

T = TypeVar("T")

# Mild, because such a thread sometimes holds the GIL, and then scoring waits for it.
_NICENESS = 5
_WINDOWS_BELOW_NORMAL_PRIORITY = -1
_POLL_SECONDS = 0.004
_TAIL_SECONDS = 0.003  # for the steps of a verdict that follow its search
# Live parts spend a credit, which idle time refills this many times as fast. Without credit, the
# line is saturated, and background work runs beside it so that the station still gets updates.
_REFILL_RATIO, _MIN_CREDIT_SECONDS, _MAX_CREDIT_SECONDS = 4, -0.25, 1.0
_SATURATED_PERIOD_SECONDS, _SATURATED_RUN_SECONDS = 0.025, 0.01
_BLOCK_ITEM_COUNT = 256


class Pausable(Protocol):
    def pause(self) -> None: ...

    def resume(self) -> None: ...


class PriorityGate:
    """Thread-safe."""

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._clock, self._lock = clock, threading.Lock()
        self._live_count, self._updated_at, self._ended_at = 0, clock(), -math.inf
        self._credit_seconds = _MAX_CREDIT_SECONDS
        self._searches: set[Pausable] = set()

    def _compute_credit(self, now: float) -> float:
        """A tail spends credit too, since background work pauses for it."""
        idle_at = now if self._live_count else min(now, self._ended_at + _TAIL_SECONDS)
        idle_at = max(idle_at, self._updated_at)
        credit = max(self._credit_seconds - (idle_at - self._updated_at), _MIN_CREDIT_SECONDS)
        return min(credit + (now - idle_at) * _REFILL_RATIO, _MAX_CREDIT_SECONDS)

    def _update_state(self, live_change: int) -> None:
        now = self._clock()
        self._credit_seconds, self._updated_at = self._compute_credit(now), now
        self._ended_at = now if live_change < 0 else self._ended_at
        self._live_count += live_change
        for search in self._searches:
            (search.pause if self._live_count and self._credit_seconds > 0 else search.resume)()

    def should_pause(self) -> bool:
        """Return whether a block of background work has to wait. It takes no lock."""
        now = self._clock()
        if not self._live_count and now > self._ended_at + _TAIL_SECONDS:
            return False
        has_credit = self._compute_credit(now) > 0
        return has_credit or now % _SATURATED_PERIOD_SECONDS > _SATURATED_RUN_SECONDS

    @contextlib.contextmanager
    def enter_live(self) -> Iterator[None]:
        """The caller must not wait for background work meanwhile."""
        with self._lock:
            self._update_state(1)
        try:
            yield
        finally:
            with self._lock:
                self._update_state(-1)

    @contextlib.contextmanager
    def enter_background(self, search: Pausable) -> Iterator[None]:
        """For work that is not divided into blocks."""
        with self._lock:
            self._searches.add(search)
            self._update_state(0)
        try:
            yield
        finally:
            with self._lock:
                self._searches.remove(search)


_gate, _thread = PriorityGate(), threading.local()


def get_gate() -> PriorityGate:
    return _gate


def _replace_gate() -> None:
    global _gate
    _gate = PriorityGate()


reset_after_forks(_replace_gate)


def lower_thread_priority(niceness: int = _NICENESS) -> None:
    """Make the calling thread yield its core to scoring threads, if the system permits that."""
    _thread.has_low_priority = True
    if sys.platform == "win32":
        kernel32 = ctypes.windll.kernel32
        thread = ctypes.c_void_p(kernel32.GetCurrentThread())
        kernel32.SetThreadPriority(thread, _WINDOWS_BELOW_NORMAL_PRIORITY)
    elif sys.platform == "linux":  # Elsewhere the priority belongs to the whole process.
        with contextlib.suppress(AttributeError, OSError):
            os.nice(niceness)


def yield_to_live_parts() -> None:
    """Call it between two blocks of background work."""
    while _gate.should_pause():
        time.sleep(_POLL_SECONDS)


def yield_low_priority_thread() -> None:
    """Like `yield_to_live_parts`, for code that live parts run too."""
    if getattr(_thread, "has_low_priority", False):
        yield_to_live_parts()


def iterate_between_live_parts(items: Iterable[T]) -> Iterator[T]:
    """For a long Python loop, which otherwise holds the GIL for 5 ms at each step of a search."""
    for index, item in enumerate(items, 1):
        if index % _BLOCK_ITEM_COUNT == 0:
            time.sleep(0)  # A part that has not reached its search yet needs the GIL too.
            yield_to_live_parts()
        yield item
