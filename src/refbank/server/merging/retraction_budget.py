"""Chooses the retractions that one version applies, so that new contributions do not wait long.

A retraction rescores the vectors that its bank rows covered, so its cost grows with the history.
A version first tries to apply all. If that delays other entries too long, those beyond its budget
stay in the tail, and their vectors in the certified input. One that exceeds the budget by itself
is applied in parts, each of which the version records as a withdrawal.
"""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass

from refbank.banks.contributions import ContributionTable
from refbank.banks.history import History
from refbank.protocol.ledger import Retraction, Withdrawal
from refbank.server.admission.backlog_limits import REMOVAL_SECONDS

# In vectors to read and score. journal/bounded-retractions.md has the measurements.
INITIAL_BUDGET = 500_000
_MIN_BUDGET = INITIAL_BUDGET // 8
_INTERRUPTED_BUDGET_DIVISOR = 4
_NEGLIGIBLE_BUDGET_FRACTION = 1 / 8

# Given a retraction and the largest cost, returns its next part (None for all the rest) and cost.
SplitRetraction = Callable[[Retraction, int], Awaitable[tuple[Withdrawal | None, int]]]


@dataclass
class RetractionBudget:
    """The budget of one version, over all of its rounds."""

    limit: int
    spent_count: int = 0
    single_count: int = 0  # the part of `spent_count` that single retractions have spent
    deferred: tuple[Retraction, ...] = ()
    request_times: tuple[float, ...] = ()  # each retraction's; those of one request are equal
    parts: tuple[Withdrawal, ...] = ()  # of `deferred`, which the last selection applies
    is_interrupted: bool = False  # The version applies only negligible removals from now on.
    withdrawal_cost: int = 0  # of the large requests; see withdrawal_budget.py
    has_deferred_withdrawals: bool = False

    @property
    def deferred_count(self) -> int:
        return len(self.deferred)

    def is_negligible(self, cost: int) -> bool:
        """Return whether removals of this cost need no merge of their own."""
        return cost < _NEGLIGIBLE_BUDGET_FRACTION * self.limit

    def record_interruption(self) -> None:
        """The estimate was far too low, so the next version gets less."""
        if not self.is_interrupted and self.limit > _MIN_BUDGET:
            self.limit = max(self.limit // _INTERRUPTED_BUDGET_DIVISOR, _MIN_BUDGET)
        self.is_interrupted = True

    def compute_next_limit(self, merge_seconds: float) -> int:
        """Follow the speed of this data on these nodes. A small retraction does not show it."""
        spent_count = self.spent_count + self.withdrawal_cost
        if self.is_interrupted or 4 * spent_count < self.limit:
            return self.limit
        affordable_count = spent_count * REMOVAL_SECONDS / max(merge_seconds, 1e-3)
        return max(int(min(affordable_count, 2 * self.limit)), _MIN_BUDGET)

    async def select_retractions(
        self,
        history: History,
        retractions: Sequence[Retraction],
        vector_count: int,
        estimate_costs: Callable[[ContributionTable], Awaitable[Sequence[int]]],
        priorities: Mapping[str, int] | None = None,
        split_retraction: SplitRetraction | None = None,
    ) -> list[Retraction]:
        """Return those of the new and the deferred retractions to apply now.

        Single ones come first, and have a budget of their own, so that they overtake a large
        selection. They are those in `priorities`, and those with a `retracted_at` of their own.
        The first of a budget is split if it exceeds it. That of an unpublished contribution is
        always applied. `vector_count` is that of the version's base.
        """
        self.request_times += tuple(item.retracted_at for item in retractions)
        retractions, self.deferred, self.parts = [*self.deferred, *retractions], (), ()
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
        queue = sorted(  # A split single retraction would block the others for many versions.
            ((item, cost) for (item, _), cost in zip(pending, costs, strict=True)),
            key=lambda pair: pair[0].contribution_id not in ranks or pair[1] > self.limit,
        )
        for position, (item, cost) in enumerate(queue):
            is_single = item.contribution_id in ranks
            spent_count = self.single_count if is_single else self.spent_count
            total = spent_count + cost
            if self.is_interrupted:
                is_affordable = is_single and self.is_negligible(total)
            else:
                is_affordable = spent_count == 0 or total <= self.limit
            if not is_affordable:
                self.deferred += tuple(item for item, _ in queue[position:])
                break
            part, applied_cost = None, cost
            if cost > self.limit and split_retraction is not None:
                part, applied_cost = await split_retraction(item, self.limit)
            if part is None:
                selected.append(item)
            else:
                self.parts, self.deferred = (*self.parts, part), (*self.deferred, item)
            self.spent_count += applied_cost
            self.single_count += applied_cost * is_single
        return selected
