"""The connections that may send their next body unannounced. No I/O; the time is an argument."""

from __future__ import annotations

import math
from collections.abc import Hashable
from typing import NamedTuple

from refbank.server.scoring.tickets import Sender

# All credits together are for what arrives in this time, or for this many bodies.
_CREDIT_BUDGET_SECONDS, _MIN_CREDIT_COUNT = 1.0, 4
# The second applies once half of that budget is taken, so that idle callers do not keep it all.
_CREDIT_SECONDS, _SHORT_CREDIT_SECONDS = 60.0, 2.0
# A distant sender gains most from a credit, and its rate understates the link's. So it gets one
# beyond the budget while there are few, unless the link has recently been saturated.
_DISTANT_SECONDS, _MAX_DISTANT_COUNT = 0.005, 16
_CHECK_SECONDS = 0.1  # between two searches for expired credits


class _Credit(NamedTuple):
    sender: Sender
    byte_count: int
    expires_at: float


class Credits:
    """They are bounded, since all of their holders may send at once."""

    def __init__(self) -> None:
        self._credits: dict[Hashable, _Credit] = {}  # by connection
        self._byte_count, self._checked_at = 0, -math.inf

    def add_credit(
        self,
        holder: Hashable,
        sender: Sender,
        byte_count: int,
        link_rate: float,
        transit_bytes: int,
        now: float,
        *,
        favors_distant: bool,
    ) -> float:
        """Return its lifetime in seconds, or 0 if the budget is taken. `holder` must have none."""
        if now > self._checked_at + _CHECK_SECONDS:
            for other in [k for k, credit in self._credits.items() if credit.expires_at < now]:
                self.revoke_credit(other)
            self._checked_at = now
        used_bytes = self._byte_count + transit_bytes + byte_count
        budget_bytes = max(link_rate * _CREDIT_BUDGET_SECONDS, _MIN_CREDIT_COUNT * byte_count)
        seconds = _CREDIT_SECONDS if 2 * used_bytes <= budget_bytes else _SHORT_CREDIT_SECONDS
        is_distant = sender.round_trip_seconds > _DISTANT_SECONDS and not sender.credit_count
        if favors_distant and is_distant and used_bytes <= _MAX_DISTANT_COUNT * byte_count:
            seconds = _CREDIT_SECONDS
        elif used_bytes > budget_bytes:
            return 0.0
        self._credits[holder] = _Credit(sender, byte_count, now + seconds)
        self._byte_count += byte_count
        sender.credit_count += 1
        return seconds

    def revoke_credit(self, holder: Hashable) -> None:
        if (credit := self._credits.pop(holder, None)) is not None:
            self._byte_count -= credit.byte_count
            credit.sender.credit_count -= 1
