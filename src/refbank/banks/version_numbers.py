"""Chooses the first version number after a restore or a recovery. No I/O."""

from __future__ import annotations

_MIN_ELAPSED_SECONDS = 1.0


def compute_unused_version(version: int, published_at: float, now: float) -> int:
    """Return a number above those that may have followed `version`. Times are Unix seconds.

    A version takes more than a millisecond, so with right clocks the result is `now` in
    milliseconds. The other terms hold for a clock that is behind the one that numbered `version`.
    """
    elapsed_seconds = max(now - published_at, _MIN_ELAPSED_SECONDS)
    return max(int(1000 * max(now, published_at)), version + int(1000 * elapsed_seconds))
