"""Decides when a merge of retractions and withdrawals yields to other ledger entries. No I/O.

Unless its removals are small, a version merges its uploads first. It then attempts all removals,
and after that attempt's deadline those within the budget. If that is cancelled too, the uploads are
published alone, and the next version has a smaller budget.
"""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass

from refbank.server.ledger.tail import Tail

# How long the attempt to apply all retractions may delay another entry.
UNBOUNDED_MERGE_SECONDS = 150.0
# Tests lower it, so that short histories have deferred retractions too. 0 skips the attempt.
UNBOUNDED_MERGE_SECONDS_VARIABLE = "REFBANK_UNBOUNDED_MERGE_SECONDS"
# How long the budgeted merge may then delay an upload. The sum is below MAX_BACKLOG_AGE_SECONDS.
BUDGETED_MERGE_SECONDS = 240.0
# The rest of the 15 minutes is for replication, staging and errors of the estimate.
MAX_PUBLICATION_SECONDS = 720.0


def has_urgent_removal(tail: Tail, priorities: Mapping[str, int]) -> bool:
    """Return whether `tail` has a removal that should overtake its other retractions."""
    request_sizes = Counter(item.retracted_at for item in tail.retractions)
    is_single = bool(priorities) or 1 in request_sizes.values()
    return bool(tail.withdrawals) or (is_single and len(tail.retractions) > 1)


@dataclass
class RemovalDeadline:
    """The deadline of one attempt. An attempt that delays no entry has none."""

    max_delay_seconds: float
    delaying_since: float = math.inf

    def is_exceeded(self, is_delaying: bool, publication_seconds: float, now: float) -> bool:
        """`publication_seconds` is the oldest upload's expected latency if the attempt ends now."""
        self.delaying_since = min(self.delaying_since, now) if is_delaying else math.inf
        return (
            now - self.delaying_since >= self.max_delay_seconds
            or publication_seconds > MAX_PUBLICATION_SECONDS
        )
