"""A monotonic clock that counts a suspend, which `time.monotonic` omits on Linux and macOS."""

from __future__ import annotations

import contextlib
import sys
import time


def read_uptime_seconds() -> float:
    """Return the seconds since an arbitrary point. Only differences have a meaning."""
    if sys.platform != "win32":
        with contextlib.suppress(OSError):
            return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))
    return time.monotonic()
