"""Decides which chunks a receiver requests from which source. No I/O."""

from __future__ import annotations

import heapq
import random
import statistics
from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

from refbank.lateness import MAX_SLOWDOWN

ABSENT = 255  # the send count of a chunk that a source lacks
MAX_BATCH_COUNT = 16  # of the chunks of one request

_INITIAL_SECONDS = 0.5  # assumed for a request until some have ended
_MIN_LATE_SECONDS = 0.1
_SAMPLE_COUNT = 15
# A connection idles for two round trips between requests.
_MIN_BATCH_SECONDS, _BATCH_ROUND_TRIP_COUNT = 0.05, 16


class _Claim(NamedTuple):
    claimed_at: float
    source_count: int  # that have been asked for the chunk


def compute_batch_count(count: int, seconds: float, round_trip_seconds: float) -> int:
    """Return the chunks of a source's next request, after `count` have taken `seconds`."""
    target_seconds = max(_MIN_BATCH_SECONDS, _BATCH_ROUND_TRIP_COUNT * round_trip_seconds)
    affordable_count = int(count * target_seconds / max(seconds, 1e-6))
    return max(min(affordable_count, 2 * count, MAX_BATCH_COUNT), 1)


class ChunkSchedule:
    """Each missing chunk is *claimed* for one source, and for another once that claim is late."""

    def __init__(self, chunk_count: int, rng: random.Random | None = None) -> None:
        # The random order breaks ties, so that receivers get different chunks to exchange.
        order = (rng or random.Random()).sample(range(chunk_count), chunk_count)
        self._unclaimed, self._missing = dict.fromkeys(order), set(order)
        self._claims: dict[int, _Claim] = {}
        self._request_seconds = deque([_INITIAL_SECONDS], _SAMPLE_COUNT)

    @property
    def is_complete(self) -> bool:
        """Unlike the methods, it needs no lock."""
        return not self._missing

    def _list_late_chunks(self, now: float) -> list[int]:
        """The timeout doubles with each source, since the receiver's link may be the slow one."""
        seconds = max(MAX_SLOWDOWN * statistics.median(self._request_seconds), _MIN_LATE_SECONDS)
        return [
            index
            for index, claim in self._claims.items()
            if now - claim.claimed_at > seconds * 2 ** (claim.source_count - 1)
        ]

    def claim_chunks(self, send_counts: bytes, max_count: int, now: float) -> list[int]:
        """Return the chunks to request from a source: those that it has sent least often."""
        candidates = [index for index in self._unclaimed if send_counts[index] != ABSENT] or [
            index for index in self._list_late_chunks(now) if send_counts[index] != ABSENT
        ]
        indices = heapq.nsmallest(max_count, candidates, key=send_counts.__getitem__)
        for index in indices:
            self._unclaimed.pop(index, None)
            earlier_count = self._claims[index].source_count if index in self._claims else 0
            self._claims[index] = _Claim(now, earlier_count + 1)
        return indices

    def record_chunk(self, index: int) -> None:
        """Call it once the chunk is verified and written."""
        self._unclaimed.pop(index, None)
        self._claims.pop(index, None)
        self._missing.discard(index)

    def record_request(self, seconds: float) -> None:
        self._request_seconds.append(seconds)

    def release_chunks(self, indices: Iterable[int]) -> None:
        """Offer the missing chunks of a failed request to the other sources at once."""
        for index in indices:
            if self._claims.pop(index, None) is not None:
                self._unclaimed[index] = None
