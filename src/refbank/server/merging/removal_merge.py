"""Decides which of a tail's retractions and withdrawals one version applies, and applies them."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import os
import time
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from refbank.banks.contributions import ContributionTable
from refbank.errors import UnavailableError
from refbank.protocol.ledger import PARTIAL_RETRACTION_AUTHOR, Retraction, Withdrawal
from refbank.protocol.manifests import Manifest
from refbank.protocol.withdrawals import MAX_SMALL_WITHDRAWAL_ROW_COUNT
from refbank.server.admission.backlog_limits import sum_admitted_seconds
from refbank.server.cluster import keys
from refbank.server.ledger.tail import Tail, decode_priorities
from refbank.server.merging import decisions
from refbank.server.merging.backlog_view import POLL_SECONDS, BacklogView
from refbank.server.merging.drafts import DraftBuilder
from refbank.server.merging.leases import Lease
from refbank.server.merging.removal_deadline import (
    BUDGETED_MERGE_SECONDS,
    UNBOUNDED_MERGE_SECONDS,
    UNBOUNDED_MERGE_SECONDS_VARIABLE,
    RemovalDeadline,
    has_urgent_removal,
)
from refbank.server.merging.retraction_budget import INITIAL_BUDGET, RetractionBudget
from refbank.server.merging.withdrawal_budget import count_rows, group_requests, select_withdrawals
from refbank.storage.blobs import MissingBlobError

logger = logging.getLogger(__name__)


class RemovalMerge:
    """The removals of one version, over all of its rounds."""

    def __init__(self, builder: DraftBuilder, backlog: BacklogView, lease: Lease) -> None:
        self._builder, self._backlog, self._lease = builder, backlog, lease
        self._archive, self._name, self._head = builder.archive, builder.archive.name, builder.head
        head = builder.head
        self.budget = RetractionBudget((head and head.retraction_budget) or INITIAL_BUDGET)
        self.priorities: dict[str, int] = {}
        self.elapsed_seconds = 0.0  # of all merges of removals, which no estimate includes
        self._unlock_count = 0  # of the tail, by slow merges of removals
        self._unbounded_seconds = 0.0  # If positive, a round first ignores `budget`.
        if not (head and head.deferred_retraction_count):
            seconds = os.environ.get(UNBOUNDED_MERGE_SECONDS_VARIABLE, UNBOUNDED_MERGE_SECONDS)
            self._unbounded_seconds = float(seconds)

    @property
    def refuses_uploads(self) -> bool:
        """Uploads are refused only if the withdrawals are too slow within a budget as well."""
        starts_split = self.budget.has_deferred_withdrawals and not self._repeats_withdrawals
        return self.budget.is_interrupted and not starts_split

    async def _build_draft(self, new: Tail, *, base: Manifest | None) -> Manifest:
        is_slow = self._exclude_slow_withdrawals(new) is not new
        return await self._builder.build_draft(new, base=base, has_slow_withdrawals=is_slow)

    async def _run_cost_function(self, function_name: str, *arguments: object) -> Any:
        return await self._archive.fetcher.run_with_blobs(
            functools.partial(
                self._builder.services.workers.run_function,
                self._name,
                f"refbank.banks.retraction_costs:{function_name}",
                *(self._archive.store.directory, self._builder.draft, *arguments),
            )
        )

    async def _estimate_retractions(self, rows: ContributionTable) -> list[int]:
        costs: list[int] = await self._run_cost_function("estimate_retraction_costs", rows)
        return costs

    async def _split_retraction(
        self, retraction: Retraction, max_cost: int
    ) -> tuple[Withdrawal | None, int]:
        history = self._archive.store.history
        row = history.get_table()[history.find_indices([retraction.contribution_id])[0]]
        row_indices, cost = await self._run_cost_function(
            "select_partial_retraction",
            int(row["first_vector_id"]),
            int(row["row_count"]),
            max_cost,
        )
        part = Withdrawal(
            contribution_id=retraction.contribution_id,
            row_indices=tuple(row_indices),
            withdrawn_by=PARTIAL_RETRACTION_AUTHOR,
            reason=retraction.reason,
            withdrawn_at=retraction.retracted_at,
        )
        return part if row_indices else None, cost

    def _find_published_rows(self, withdrawals: Sequence[Withdrawal]) -> dict[Withdrawal, int]:
        """Return the unapplied withdrawals of published rows, with their `first_vector_id`."""
        history = self._archive.store.history
        pending = [item for item in withdrawals if not history.get_withdrawal_version(item)]
        indices = history.find_indices([item.contribution_id for item in pending]).tolist()
        first_ids = history.get_table()["first_vector_id"]
        return {w: int(first_ids[i]) for w, i in zip(pending, indices, strict=True) if i >= 0}

    def _exclude_slow_withdrawals(self, new: Tail) -> Tail:
        """Return `new`, without its withdrawals of published rows beyond a negligible cost."""
        if (base := self._builder.draft) is None or not new.withdrawals:
            return new
        requests = group_requests(list(self._find_published_rows(new.withdrawals)))
        slow, cost = set[Withdrawal](), 0
        for request in sorted(requests, key=count_rows):
            cost += 2 * count_rows(request) * base.vector_count // max(base.row_count, 1)
            slow.update(() if self.budget.is_negligible(cost) else request)
        kept = tuple(item for item in new.withdrawals if item not in slow)
        return replace(new, withdrawals=kept) if slow else new

    @property
    def _repeats_withdrawals(self) -> bool:
        return bool(self._head and self._head.has_deferred_withdrawals)

    async def _limit_withdrawals(self, new: Tail, budget: RetractionBudget) -> Tail:
        """After a merge that was too slow, keep only the withdrawals that `budget` allows."""
        rows = self._find_published_rows(new.withdrawals) if self._repeats_withdrawals else {}
        if not rows:
            return new
        ids = [first_id + np.array(item.row_indices, np.int64) for item, first_id in rows.items()]
        costs = await self._run_cost_function("estimate_row_costs", np.concatenate(ids))
        selected = select_withdrawals(
            dict(zip(rows, np.split(costs, np.cumsum([*map(len, ids)])[:-1]), strict=True)),
            budget,
            limits_small_requests=bool(self._head and self._head.has_interrupted_removals),
        )
        deferred = rows.keys() - selected
        kept = [item for item in new.withdrawals if item not in deferred]
        return replace(new, withdrawals=(*kept, *(item for item in selected if item not in rows)))

    async def build_bounded_draft(self, new: Tail) -> tuple[Manifest, RetractionBudget]:
        """Apply all removals if that finishes in time, else those within the budget, else none."""
        budget = replace(self.budget)  # A cancelled or failed round spends nothing.
        limited = await self._limit_tail(await self._limit_withdrawals(new, budget), budget)
        base, negligible = self._builder.draft, self._exclude_slow_withdrawals(new)
        should_try_all = bool(budget.deferred and self._unbounded_seconds)
        if (
            not should_try_all
            and budget.is_negligible(budget.spent_count - self.budget.spent_count)
            and negligible is new
        ):
            return await self._build_draft(limited, base=base), budget

        # The uploads are merged first, so that no interruption discards their work.
        fallback_budget = replace(self.budget)
        fallback_budget.record_interruption()
        fallback_budget.has_deferred_withdrawals |= negligible is not new
        urgent = await self._limit_tail(negligible, fallback_budget)
        if new.contributions or self.budget.is_interrupted:
            base = await self._build_draft(urgent, base=base)
        if should_try_all and (draft := await self._try_all_removals(new, base)):
            return draft, self.budget
        deadline = RemovalDeadline(BUDGETED_MERGE_SECONDS)
        if not self.budget.is_interrupted and (
            draft := await self._build_removals(limited, base, deadline)
        ):
            return draft, budget
        self._unbounded_seconds = 0.0
        if base is None or base is self._builder.draft:
            base = await self._build_draft(urgent, base=base)
        return base, fallback_budget

    async def _try_all_removals(self, new: Tail, base: Manifest | None) -> Manifest | None:
        try:
            deadline = RemovalDeadline(self._unbounded_seconds)
            if draft := await self._build_removals(new, base, deadline, yields_to_removals=True):
                return draft
        except MissingBlobError:
            raise
        except Exception as error:  # A smaller merge may also fit in memory or on the disk.
            logger.warning("deferring retractions of part_type=%s: %r", self._name, error)
        self._unbounded_seconds = 0.0
        return None

    async def _build_removals(
        self,
        new: Tail,
        base: Manifest | None,
        deadline: RemovalDeadline,
        *,
        yields_to_removals: bool = False,
    ) -> Manifest | None:
        """Apply the removals of `new` to `base`, which has its uploads. None after `deadline`."""
        merge = asyncio.create_task(self._build_draft(replace(new, contributions=()), base=base))
        merged_count = len(self._builder.merged.contributions) + len(new.contributions)
        requested = [item for item in new.withdrawals if not item.is_partial]
        withdrawal_count = len(self._builder.merged.withdrawals) + len(requested)
        is_large = count_rows(requested) > MAX_SMALL_WITHDRAWAL_ROW_COUNT
        is_splittable, started_at = is_large and not self._repeats_withdrawals, time.monotonic()
        try:
            while not (await asyncio.wait([merge], timeout=POLL_SECONDS))[0]:
                work, now = self._backlog.work, time.monotonic()
                if self._lease.is_tail_locked and decisions.should_unlock_for_removals(
                    now - started_at, self._unlock_count
                ):
                    await self._lease.unlock_tail()
                    self._unlock_count += not self._lease.is_tail_locked
                tail, publication_seconds = work.tail if work else new, 0.0
                if is_delaying := bool(merged_count or tail.contributions):
                    unmerged = replace(tail, contributions=tail.contributions[merged_count:])
                    estimates = [seconds for _, seconds in self._backlog.estimate_seconds(unmerged)]
                    publication_seconds = sum_admitted_seconds(estimates)
                    publication_seconds += now - work.waiting_since if work else 0.0
                elif yields_to_removals:
                    is_delaying = has_urgent_removal(tail, await self._poll_priorities())
                elif is_splittable:
                    is_delaying = len(tail.withdrawals) > withdrawal_count
                # A repeated budgeted attempt must end, however busy the node is.
                if yields_to_removals or not (self._head and self._head.has_interrupted_removals):
                    is_delaying |= self._backlog.is_blocking_other_part_type(now)
                if deadline.is_exceeded(
                    is_delaying or self._lease.is_tail_locked, publication_seconds, now
                ):
                    self._builder.tracker.log_step("interrupted a merge of removals")
                    return None
            return merge.result()
        finally:
            merge.cancel()
            self.elapsed_seconds += time.monotonic() - started_at

    async def _poll_priorities(self) -> dict[str, int]:
        with contextlib.suppress(UnavailableError):  # The next poll repeats it.
            prefix = keys.format_priority_key(self._name, "")
            result = await self._archive.coordinator.store.read_cached([prefix])
            return decode_priorities(result.records, self._name)
        return self.priorities

    async def _limit_tail(self, new: Tail, budget: RetractionBudget) -> Tail:
        """Return `new` with the retractions that `budget` selects."""
        if self._builder.draft is None or not (new.retractions or budget.deferred):
            return new
        retractions = await budget.select_retractions(
            self._archive.store.history,
            new.retractions,
            self._builder.draft.vector_count,
            self._estimate_retractions,
            self.priorities,
            self._split_retraction,
        )
        return replace(
            new, retractions=tuple(retractions), withdrawals=new.withdrawals + budget.parts
        )
