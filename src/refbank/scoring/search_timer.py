"""Cancels searches at their deadlines. A `threading.Timer` would start a thread for each part."""

from __future__ import annotations

import contextlib
import math
import threading
import time
from collections.abc import Iterator

from refbank.search import Cancellation
from refbank.system.conditions import InterruptibleCondition

_MAX_SLEEP_SECONDS = 60.0


class SearchTimer:
    """Thread-safe. Its thread wakes only at a deadline, and ends once no search is running."""

    def __init__(self) -> None:
        self._changed = InterruptibleCondition()
        self._deadlines: dict[Cancellation, float] = {}
        self._wakes_at: float | None = None  # None without a thread

    @contextlib.contextmanager
    def limit_search(self, search: Cancellation, timeout_seconds: float) -> Iterator[None]:
        deadline = time.monotonic() + timeout_seconds
        with self._changed:
            if self._wakes_at is None:
                threading.Thread(target=self._run_loop, name="refbank-timer", daemon=True).start()
                self._wakes_at = -math.inf
            elif deadline < self._wakes_at:
                self._changed.notify()
            self._deadlines[search] = deadline
        try:
            yield
        finally:
            with self._changed:
                self._deadlines.pop(search, None)

    def _run_loop(self) -> None:
        with self._changed:
            while True:
                now = time.monotonic()
                for search in [s for s, deadline in self._deadlines.items() if deadline <= now]:
                    search.cancel()
                    del self._deadlines[search]
                if not self._deadlines:
                    self._wakes_at = None
                    return
                self._wakes_at = min(now + _MAX_SLEEP_SECONDS, *self._deadlines.values())
                self._changed.wait(self._wakes_at - now)
