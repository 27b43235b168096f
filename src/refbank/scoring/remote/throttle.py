"""Drops live parts in the client while nodes shed load. No I/O; the time is an argument.

Each refusal costs a node some of its remaining time. A pause would also end the refusals, but it
leaves the node idle if this client is its only one.
"""

from __future__ import annotations

import math
import random

from refbank.protocol.call_options import MAX_OFFERED_COUNT

_DECAY_SECONDS = 1.0
_MAX_DROP_SECONDS = 0.75  # after a refusal
# The allowed refusals: some for each answer, so that the nodes always have a next part, and a few
# more, so that a station drops nothing and notices at once that the overload has ended.
_REFUSALS_PER_ANSWER, _FREE_REFUSAL_COUNT = 2.0, 3.0
_COSTLY_SHARE = 0.15  # of those, while refusals are costly


class Throttle:
    def __init__(self) -> None:
        self._answer_count = self._refusal_count = 0.0  # The second includes the dropped parts.
        self._updated_at = self._refused_at = -math.inf
        self._dropped_count, self._allowed_share = 0, 1.0

    def _decay_counts(self, now: float) -> None:
        factor, self._updated_at = math.exp(min(self._updated_at - now, 0) / _DECAY_SECONDS), now
        self._answer_count *= factor
        self._refusal_count *= factor

    def offer_part(self, now: float) -> int:
        """Return 0 to drop the part. Otherwise return it and the parts dropped since the last."""
        self._decay_counts(now)
        allowed_count = _REFUSALS_PER_ANSWER * self._answer_count + _FREE_REFUSAL_COUNT
        excess_count = self._refusal_count - allowed_count * self._allowed_share
        total_count = self._refusal_count + self._answer_count + 1
        is_recent = now < self._refused_at + _MAX_DROP_SECONDS
        if is_recent and excess_count > 0 and random.random() < excess_count / total_count:
            self._refusal_count += 1
            self._dropped_count += 1
            return 0
        count, self._dropped_count = min(self._dropped_count + 1, MAX_OFFERED_COUNT), 0
        return count

    def record_answer(self, now: float) -> None:
        self._decay_counts(now)
        self._answer_count += 1

    def record_refusal(self, now: float, *, is_costly: bool = False) -> None:
        self._allowed_share, self._refused_at = _COSTLY_SHARE if is_costly else 1.0, now
        self._decay_counts(now)
        self._refusal_count += 1
