"""Chooses the retractions that one version applies, so that new contributions do not wait long.

A retraction rescores the vectors that its bank rows covered, so its cost grows with the history.
A version first tries to apply all. If that takes too long, those beyond its budget stay in the
tail, and their vectors in the certified input.
"""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass

from refbank.banks.contributions import ContributionTable
from refbank.banks.history import History
from refbank.protocol.ledger import Retraction

# In vectors to read and score. journal/bounded-retractions.md has the measurements.
INITIAL_BUDGET = 500_000
_MIN_BUDGET = INITIAL_BUDGET // 8
_TARGET_SECONDS = 90.0  # An upload waits for at most the rest of one such merge, and its own.
# For the attempt to apply all. With the budget's merge and the longest upload, it is below 900 s.
UNBOUNDED_MERGE_SECONDS = 150.0
# Tests lower it, so that short histories have deferred retractions too.
UNBOUNDED_MERGE_SECONDS_VARIABLE = "REFBANK_UNBOUNDED_MERGE_SECONDS"


@dataclass
class RetractionBudget:
    """The budget of one version, over all of its rounds."""

    limit: int
    spent_count: int = 0
    single_count: int = 0  # the part of `spent_count` that single retractions have spent
    deferred: tuple[Retraction, ...] = ()
    request_times: tuple[float, ...] = ()  # each retraction's; those of one request are equal

    @property
    def deferred_count(self) -> int:
        return len(self.deferred)

    def compute_next_limit(self, merge_seconds: float) -> int:
        """Follow the speed of this data on these nodes. A small retraction does not show it."""
        if 4 * self.spent_count < self.limit:
            return self.limit
        affordable_count = self.spent_count * _TARGET_SECONDS / max(merge_seconds, 1e-3)
        return max(int(min(affordable_count, 2 * self.limit)), _MIN_BUDGET)

    async def select_retractions(
        self,
        history: History,
        retractions: Sequence[Retraction],
        vector_count: int,
        estimate_costs: Callable[[ContributionTable], Awaitable[Sequence[int]]],
        priorities: Mapping[str, int] | None = None,
    ) -> list[Retraction]:
        """Return those of the new and the deferred retractions to apply now.

        Single ones come first, and have a budget of their own, so that they overtake a large
        selection. They are those in `priorities`, and those with a `retracted_at` of their own.
        The first of a budget is applied whatever its cost, as is that of an unpublished
        contribution. `vector_count` is that of the version's base.
        """
        self.request_times += tuple(item.retracted_at for item in retractions)
        retractions, self.deferred = [*self.deferred, *retractions], ()
        request_sizes = Counter(self.request_times)
        ranks: dict[str, float] = dict(priorities or {}) | {
            r.contribution_id: math.inf for r in retractions if request_sizes[r.retracted_at] == 1
        }
        indices = history.find_indices([item.contribution_id for item in retractions]).tolist()
        table, pairs = history.get_table(), list(zip(retractions, indices, strict=True))
        selected = [item for item, index in pairs if index < 0]
        pending = [(item, i) for item, i in pairs if i >= 0 and not table["retracted_version"][i]]
        pending.sort(
            key=lambda pair: (ranks.get(pair[0].contribution_id, 0), pair[0].retracted_at, pair[1]),
            reverse=True,
        )
        if not pending or 3 * vector_count <= self.limit:  # the cost of retracting everything
            return selected + [item for item, _ in pending]
        costs = await estimate_costs(table[[index for _, index in pending]])
        for position, ((item, _), cost) in enumerate(zip(pending, costs, strict=True)):
            is_single = item.contribution_id in ranks
            spent_count = self.single_count if is_single else self.spent_count
            if spent_count and spent_count + cost > self.limit:
                self.deferred = tuple(item for item, _ in pending[position:])
                break
            selected.append(item)
            self.spent_count += cost
            self.single_count += cost * is_single
        return selected
