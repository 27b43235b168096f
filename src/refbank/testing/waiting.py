"""Waits for a condition instead of a fixed time."""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

_POLL_INTERVAL_SECONDS = 0.05


def wait_until(condition: Callable[[], T | None], timeout_seconds: float = 180.0) -> T:
    """Poll `condition`, and return its first true result. Raises TimeoutError."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition returns {result!r} after {timeout_seconds=:g}")
        time.sleep(_POLL_INTERVAL_SECONDS)
    return result
