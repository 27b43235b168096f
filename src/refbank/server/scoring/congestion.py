"""Tells a burst, which a node queues, from an overload, which it refuses.

See journal/scoring-queue.md.
"""

from __future__ import annotations

# Backlogs, in seconds of work for each scoring thread.
CONGESTED_BACKLOG_SECONDS = 0.15
_OVERLOAD_BACKLOG_SECONDS = 0.3
_BURST_BACKLOG_SECONDS = 0.8

_MAX_BURST_SECONDS = 1.5  # longer congestion is an overload
_SAMPLE_SECONDS = 0.1  # the most congestion that one measured backlog stands for
_RECOVERY_RATE = 0.2  # seconds of congestion forgotten in a second


class CongestionMonitor:
    def __init__(self) -> None:
        self._congested_seconds, self._congested_at = 0.0, -float("inf")

    def _get_congested_seconds(self, now: float) -> float:
        return max(self._congested_seconds - _RECOVERY_RATE * (now - self._congested_at), 0.0)

    def record_backlog(self, backlog_seconds: float, now: float) -> None:
        if backlog_seconds > CONGESTED_BACKLOG_SECONDS:
            added_seconds = min(now - self._congested_at, _SAMPLE_SECONDS)
            seconds = self._get_congested_seconds(now) + added_seconds
            self._congested_seconds, self._congested_at = min(seconds, 2 * _MAX_BURST_SECONDS), now

    def is_overloaded(self, now: float) -> bool:
        return self._get_congested_seconds(now) > _MAX_BURST_SECONDS

    def get_backlog_limit(self, now: float) -> float:
        return _OVERLOAD_BACKLOG_SECONDS if self.is_overloaded(now) else _BURST_BACKLOG_SECONDS
