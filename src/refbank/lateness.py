"""The one rule for late merges, replications and downloads. No I/O.

Work is late once it has fallen GRACE_SECONDS behind half of its expected speed. Late work is not
cancelled: it starts again elsewhere, and the first result wins. See journal/late-work.md.
"""

from __future__ import annotations

GRACE_SECONDS = 3.0
MAX_SLOWDOWN = 2.0
EXPECTED_BYTES_PER_SECOND = 40e6  # of one transfer, if several share a link of 1 Gbit/s


class Deadline:
    """The time at which work becomes late, unless it progresses. Times are on a monotonic clock."""

    def __init__(self, now: float) -> None:
        self.late_at = now + GRACE_SECONDS

    def record_progress(self, expected_seconds: float, now: float) -> None:
        """Count finished work that takes `expected_seconds` on a healthy node.

        Neither a lead nor a lag exceeds GRACE_SECONDS, so a change of speed shows soon.
        """
        late_at = max(self.late_at, now - GRACE_SECONDS) + MAX_SLOWDOWN * expected_seconds
        self.late_at = min(late_at, now + GRACE_SECONDS)

    def start_step(self, expected_seconds: float, now: float) -> None:
        """Begin a step that reports no progress, and takes `expected_seconds` on a healthy node."""
        self.late_at = now + GRACE_SECONDS + MAX_SLOWDOWN * expected_seconds

    def is_late(self, now: float) -> bool:
        return now > self.late_at
