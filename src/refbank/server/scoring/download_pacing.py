"""Limits a node's downloads of shards while it scores.

An unlimited download takes the node's link and a whole core with the interpreter lock, so that
live parts wait for both.
"""

from __future__ import annotations

BYTES_PER_SECOND = 30e6  # the traffic of 37 parts/s; a bank of 2M x 256 arrives in 80 s
_BURST_SECONDS = 0.1


class DownloadPacer:
    """A token bucket for all of a node's downloads."""

    def __init__(self) -> None:
        self._due_at = -float("inf")

    def reserve_delay(self, byte_count: int, now: float) -> float:
        """Count `byte_count` received bytes, and return the seconds to wait before reading more."""
        self._due_at = max(self._due_at, now - _BURST_SECONDS) + byte_count / BYTES_PER_SECOND
        return max(self._due_at - now, 0.0)
