"""A monotonic clock that counts a suspend, which `time.monotonic` omits on Linux and macOS."""

from __future__ import annotations

import contextlib
import sys
import time
from pathlib import Path


def read_uptime_seconds() -> float:
    """Return the seconds since an arbitrary point. Only differences have a meaning."""
    if sys.platform != "win32":
        with contextlib.suppress(OSError):
            return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))
    return time.monotonic()


def read_boot_id() -> str | None:
    """Return an ID of the origin of `read_uptime_seconds`, or None if the system has none."""
    with contextlib.suppress(OSError):
        return Path("/proc/sys/kernel/random/boot_id").read_text("ascii").strip()
    return None
