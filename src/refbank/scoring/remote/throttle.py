"""Drops live parts in the client while nodes shed load. No I/O; the time is an argument.

Each refusal costs a node some of its remaining time. A pause would also end the refusals, but it
leaves the node idle if this client is its only one.
"""

from __future__ import annotations

import math
import random
from typing import NamedTuple

from refbank.protocol.call_options import MAX_OFFERED_COUNT

_DECAY_SECONDS = 1.0


class _Limits(NamedTuple):
    refusals_per_answer: float  # are allowed, so that the nodes always have a next part
    free_refusal_count: float  # With some, a station drops nothing, so none after the overload.
    drop_seconds: float  # after a refusal


_CHEAP_LIMITS, _COSTLY_LIMITS = _Limits(2.0, 3.0, 0.75), _Limits(0.3, 0.0, 1.5)


class Throttle:
    def __init__(self) -> None:
        self._answer_count = self._refusal_count = 0.0  # The second includes the dropped parts.
        self._updated_at = self._refused_at = -math.inf
        self._dropped_count, self._limits = 0, _CHEAP_LIMITS

    def _decay_counts(self, now: float) -> None:
        factor, self._updated_at = math.exp(min(self._updated_at - now, 0) / _DECAY_SECONDS), now
        self._answer_count *= factor
        self._refusal_count *= factor

    def offer_part(self, now: float) -> int:
        """Return 0 to drop the part. Otherwise return it and the parts dropped since the last."""
        self._decay_counts(now)
        per_answer_count, free_count, drop_seconds = self._limits
        excess_count = self._refusal_count - per_answer_count * self._answer_count - free_count
        total_count = self._refusal_count + self._answer_count + 0.3
        is_recent = now < self._refused_at + drop_seconds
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
        self._limits, self._refused_at = _COSTLY_LIMITS if is_costly else _CHEAP_LIMITS, now
        self._decay_counts(now)
        self._refusal_count += 1
