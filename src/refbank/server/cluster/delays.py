"""How slow this node's disk and link are, which its heartbeats report. No I/O.

A node is *slow* if its delay is several times that of a majority of its group. It then stays a full
member, but the others merge, lead etcd and answer clients. See journal/late-work.md.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Sequence

from refbank.quorum import compute_majority

MIN_DELAY_SECONDS = 0.125  # A version takes about 20 durable writes, and as many round trips.
_SLOW_FACTOR = 4
# A slow link shows only while it is congested, which ends once the node is avoided.
_MEMORY_SECONDS = 30.0


class DelayMonitor:
    """A delay counts once `sample_count` consecutive samples have shown it."""

    def __init__(self, sample_count: int) -> None:
        self._samples = deque([0.0] * sample_count, maxlen=sample_count)
        self._seen_at: dict[float, float] = {}  # by rounded delay

    def record_sample(self, seconds: float, now: float) -> None:
        self._samples.append(seconds)
        self.record_delay(min(self._samples), now)

    def record_delay(self, seconds: float, now: float) -> None:
        """Round down to a power of two, since each change of a node's state reaches all nodes."""
        if seconds >= MIN_DELAY_SECONDS:
            self._seen_at[2.0 ** math.floor(math.log2(seconds))] = now

    def get_delay_seconds(self, now: float) -> float:
        recent = (delay for delay, at in self._seen_at.items() if now - at < _MEMORY_SECONDS)
        return max(recent, default=0.0)


def compute_max_delay(delays: Sequence[float], group_size: int) -> float:
    """Return the delay below which a node is not slow, given those of the writable nodes."""
    if len(delays) < (majority_count := compute_majority(group_size)):
        return math.inf
    return max(_SLOW_FACTOR * sorted(delays)[majority_count - 1], MIN_DELAY_SECONDS)
