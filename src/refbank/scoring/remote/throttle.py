"""Drops live parts in the client while nodes shed load. No I/O; the time is an argument.

Each refusal costs a node some of its remaining time. A pause would also end the refusals, but it
leaves the node idle if this client is its only one.
"""

from __future__ import annotations

import math
import random

from refbank.protocol.call_options import MAX_OFFERED_COUNT

_DECAY_SECONDS = 1.0
_REFUSALS_PER_ANSWER = 2.0  # are allowed, so that the nodes always have a next part
_FREE_REFUSAL_COUNT = 3.0  # So a station drops nothing, and notices at once that the overload ends.


class Throttle:
    def __init__(self) -> None:
        self._answer_count = self._refusal_count = 0.0  # The second includes the dropped parts.
        self._updated_at, self._dropped_count = -math.inf, 0

    def _decay_counts(self, now: float) -> None:
        factor, self._updated_at = math.exp(min(self._updated_at - now, 0) / _DECAY_SECONDS), now
        self._answer_count *= factor
        self._refusal_count *= factor

    def offer_part(self, now: float, *, is_refusal_costly: bool = False) -> int:
        """Return 0 to drop the part. Otherwise return it and the parts dropped since the last."""
        self._decay_counts(now)
        allowed_count = _REFUSALS_PER_ANSWER * self._answer_count + _FREE_REFUSAL_COUNT
        excess_count = self._refusal_count - allowed_count / (3 if is_refusal_costly else 1)
        total_count = self._refusal_count + self._answer_count + 1
        if excess_count > 0 and random.random() < excess_count / total_count:
            self._refusal_count += 1
            self._dropped_count += 1
            return 0
        count, self._dropped_count = min(self._dropped_count + 1, MAX_OFFERED_COUNT), 0
        return count

    def record_answer(self, now: float) -> None:
        self._decay_counts(now)
        self._answer_count += 1

    def record_refusal(self, now: float) -> None:
        self._decay_counts(now)
        self._refusal_count += 1
