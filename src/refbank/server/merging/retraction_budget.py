"""Chooses the retractions that one version applies, so that new contributions do not wait long.

A retraction rescores the vectors that its bank rows covered, so its cost grows with the history.
Those beyond a version's budget stay in the tail, and their vectors in the certified input.
"""

from __future__ import annotations

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from refbank.banks.contributions import ContributionTable
from refbank.banks.history import History
from refbank.protocol.ledger import Retraction

# In vectors to read and score. journal/bounded-retractions.md has the measurements.
INITIAL_BUDGET = 500_000
_MIN_BUDGET = INITIAL_BUDGET // 8
_TARGET_SECONDS = 90.0  # An upload waits for at most the rest of one such merge, and its own.


@dataclass
class RetractionBudget:
    """The budget of one version, over all of its rounds."""

    limit: int
    spent_count: int = 0
    deferred_count: int = 0  # of retractions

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
    ) -> list[Retraction]:
        """Return those to apply now. `vector_count` is that of the version's base.

        The newest come first, so that an urgent one overtakes a large selection. The version's
        first is applied whatever its cost, as is that of an unpublished contribution.
        """
        indices = history.find_indices([item.contribution_id for item in retractions]).tolist()
        table, pairs = history.get_table(), list(zip(retractions, indices, strict=True))
        selected = [item for item, index in pairs if index < 0]
        pending = [(item, i) for item, i in pairs if i >= 0 and not table["retracted_version"][i]]
        pending.sort(key=lambda pair: (pair[0].retracted_at, pair[1]), reverse=True)
        if not pending or 3 * vector_count <= self.limit:  # the cost of retracting everything
            return selected + [item for item, _ in pending]
        costs = await estimate_costs(table[[index for _, index in pending]])
        for position, ((item, _), cost) in enumerate(zip(pending, costs, strict=True)):
            if self.spent_count and self.spent_count + cost > self.limit:
                self.deferred_count += len(pending) - position
                break
            selected.append(item)
            self.spent_count += cost
        return selected
