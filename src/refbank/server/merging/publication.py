"""The life of one version: merge the tail, replicate, stage on replicas, commit."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import itertools
import logging
import os
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import msgspec
import numpy as np

from refbank.banks.compaction import MAX_DELTA_FRACTION, Compaction
from refbank.banks.contributions import ContributionTable
from refbank.banks.disk_space import InsufficientSpaceError
from refbank.banks.tasks import plan_merge_tasks
from refbank.banks.version_numbers import compute_unused_vector_id
from refbank.errors import UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import (
    PARTIAL_RETRACTION_AUTHOR,
    MergeProgress,
    Receipt,
    Retraction,
    Withdrawal,
)
from refbank.protocol.manifests import Manifest
from refbank.protocol.withdrawals import MAX_SMALL_WITHDRAWAL_ROW_COUNT
from refbank.server.admission.backlog import Backlog
from refbank.server.admission.backlog_limits import sum_admitted_seconds
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import (
    SPLIT_REMOVAL_FEATURE_LEVEL,
    Head,
    decode_first_version,
    decode_head,
    decode_part_type,
)
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.features import FeatureLevel
from refbank.server.ingest.rollbacks import refuse_after_rollback
from refbank.server.ledger.tail import Tail, decode_priorities
from refbank.server.merging import decisions
from refbank.server.merging.compaction_space import CompactionSpace
from refbank.server.merging.leases import Lease, LeaseLostError
from refbank.server.merging.progress import create_progress, create_tree_progress
from refbank.server.merging.removal_deadline import (
    BUDGETED_MERGE_SECONDS,
    UNBOUNDED_MERGE_SECONDS,
    UNBOUNDED_MERGE_SECONDS_VARIABLE,
    RemovalDeadline,
    has_urgent_removal,
)
from refbank.server.merging.retraction_budget import INITIAL_BUDGET, RetractionBudget
from refbank.server.merging.tree_tasks import TreeRunner
from refbank.server.merging.withdrawal_budget import count_rows, group_requests, select_withdrawals
from refbank.server.scoring.placement import Placement
from refbank.server.workers.pool import WorkerPool
from refbank.storage.blobs import MissingBlobError
from refbank.storage.metadata import TransactionResult

_RETRACTION_POLL_SECONDS = 1.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class MergeServices:
    coordinator: Coordinator
    placement: Placement
    workers: WorkerPool
    tree_runner: TreeRunner
    space: CompactionSpace
    thread_count: int


class Publication:
    def __init__(
        self, services: MergeServices, archive: Archive, lease: Lease, backlog: Backlog
    ) -> None:
        self._services, self._archive, self._lease = services, archive, lease
        self._name, self._backlog = archive.name, backlog
        self._head_key, self._pending_key = keys.HEADS + self._name, keys.PENDING + self._name
        self._part_type = archive.part_type
        self._head: Head | None = None
        self._version = 0  # the number that it publishes
        self._merged = Tail()  # with the retractions that `_budget` has deferred
        self._budget = RetractionBudget(INITIAL_BUDGET)
        self._is_resize_postponed = self._is_held = False
        self._removal_seconds = 0.0  # of all merges of removals, which no estimate includes
        self._is_resized = False
        self._release_count = 0  # of holds, by slow merges of removals
        self._min_vector_id = 0  # equal in all rounds, since one version's new IDs have no gap
        self._resize_step: int | None = None  # rows that this version may still add or evict
        self._next_resize_step: int | None = None
        self._target_capacity = self._part_type.capacity
        self._priorities: dict[str, int] = {}
        self._timed_out_ids: set[str] = set()  # of the nodes that could not replicate this version
        self._duplicate_radius = 0.0  # the largest `residual_radius` of a duplicate upload
        self._unbounded_seconds = 0.0  # If positive, a round first ignores `_budget`.
        self._draft: Manifest | None = None  # the head's manifest until the first merge
        self._step_started_at = time.monotonic()
        self.is_committing, self.merge_progress = False, MergeProgress()
        self.compaction: Compaction | None = None  # the one that this version adopts

    def _log_step(self, step: str, **details: int) -> None:
        now = time.monotonic()
        seconds, self._step_started_at = round(now - self._step_started_at, 3), now
        fields = {"part_type": self._name, "version": self._version, "seconds": seconds, **details}
        logger.info(step, extra={"fields": fields})

    @property
    def _head_version(self) -> int:
        return self._head.version if self._head else 0

    async def _read_tail(self, *, hold: bool) -> TransactionResult:
        result = await self._archive.coordinator.transact(
            conditions=self._lease.condition,
            puts={keys.HOLDS + self._name: b"1"} if hold else None,
            reads=[
                self._head_key,
                self._pending_key,
                keys.PART_TYPES + self._name,
                keys.FIRST_VERSION,
                keys.ROLLBACKS + self._name,
                keys.DISK_RESETS,
                keys.format_entry_prefix(self._name),
                keys.format_staged_prefix(self._name),
                keys.format_priority_key(self._name, ""),
                keys.format_radius_key(self._name, ""),
                keys.format_replication_timeout_key(self._name, ""),
            ],
        )
        if not result.succeeded:
            raise LeaseLostError(f"the merge lease of part_type={self._name!r} was taken over")
        refuse_after_rollback(result.records, self._name)
        return result

    async def publish_version(self) -> None:
        """Commit one version that lists every contribution acknowledged before the commit."""
        started_at = time.monotonic()
        snapshot = await self._read_tail(hold=False)
        if self._pending_key not in snapshot.records:
            return
        self._head = decode_head(snapshot.records, self._name)
        part_type = decode_part_type(snapshot.records, self._name) or self._part_type
        first_version = max(decode_first_version(snapshot.records), part_type.first_version)
        self._version = self._head.next_version if self._head else first_version
        self._min_vector_id = self._select_min_vector_id()
        prefix = keys.format_replication_timeout_key(self._name, "")
        self._timed_out_ids = {
            key.removeprefix(prefix)
            for key, record in snapshot.records.items()
            if key.startswith(prefix) and int(record.value) == self._version
        }
        self._budget.limit = (self._head and self._head.retraction_budget) or INITIAL_BUDGET
        self._resize_step = self._next_resize_step = self._head.resize_step if self._head else None
        if not (self._head and self._head.deferred_retraction_count):
            seconds = os.environ.get(UNBOUNDED_MERGE_SECONDS_VARIABLE, UNBOUNDED_MERGE_SECONDS)
            self._unbounded_seconds = float(seconds)
        await self._archive.catch_up(self._head)
        self._draft = await self._archive.read_manifest(self._head.digest) if self._head else None
        self.compaction = self._archive.compaction.get_stored(self._draft)
        progress = decisions.Progress(started_at, started_at)
        while True:
            # The commit is conditional on `snapshot`, whereas the catalog may lack a new capacity.
            self._part_type = decode_part_type(snapshot.records, self._name) or self._part_type
            self._is_resize_postponed, self._target_capacity = False, self._part_type.capacity
            self._priorities = decode_priorities(snapshot.records, self._name)
            prefix = keys.format_radius_key(self._name, "")
            radii = [float(r.value) for k, r in snapshot.records.items() if k.startswith(prefix)]
            self._duplicate_radius = max(radii, default=0.0)
            progress, hold = replace(progress, round_started_at=time.monotonic()), False
            draft = await self._run_round(Tail.decode(snapshot.records, self._name), progress)
            if draft is None:
                progress = replace(progress, restart_count=progress.restart_count + 1)
            else:
                self._log_step("built a draft")
                trigger_failpoint("publish-after-merge")
                unmerged = await self._read_unmerged()
                if decisions.should_distribute(draft.row_count, unmerged.row_count):
                    reset_keys = await self._distribute_draft(draft, time.monotonic() - started_at)
                    elapsed_seconds = time.monotonic() - started_at
                    if await self._commit_draft(draft, snapshot, reset_keys, elapsed_seconds):
                        return
                    unmerged = await self._read_unmerged()
                progress = replace(progress, round_count=progress.round_count + 1)
                station_seconds = self._estimate_largest_station(unmerged)
                hold = decisions.should_hold(progress, station_seconds, time.monotonic())
            snapshot = await self._read_tail(hold=hold)
            self._is_held |= hold
            trigger_failpoint("publish-before-retry")
            if decode_head(snapshot.records, self._name) != self._head:
                raise LeaseLostError(f"the head of part_type={self._name!r} changed in the merge")

    async def _read_unmerged(self) -> Tail:
        records = (await self._read_tail(hold=False)).records
        return Tail.decode(records, self._name).subtract(self._merged)

    def _estimate_seconds(self, tail: Tail) -> list[tuple[Receipt, float]]:
        """Return the estimated merge time of each contribution that `tail` does not retract."""
        estimates = self._backlog.estimate_seconds(self._part_type, tail)
        retracted_ids = tail.retracted_ids
        return [
            (contribution.receipt, seconds)
            for contribution, seconds in zip(tail.contributions, estimates, strict=True)
            if contribution.receipt.contribution_id not in retracted_ids
        ]

    def _estimate_largest_station(self, tail: Tail) -> float:
        station_seconds: defaultdict[str, float] = defaultdict(float)
        for receipt, seconds in self._estimate_seconds(tail):
            station_seconds[receipt.station_id] += seconds
        return max(station_seconds.values(), default=0.0)

    def _limit_resize(self, new: Tail) -> int:
        """Choose this round's capacity, and return how many rows that adds or evicts."""
        if (base := self._draft) is None:
            return 0
        count = base.vector_count + new.row_count
        capacity = decisions.select_capacity(
            base.capacity, self._target_capacity, count, self._resize_step
        )
        self._part_type = msgspec.structs.replace(self._part_type, capacity=capacity)
        return abs(min(capacity, count) - min(base.capacity, count))

    async def _release_hold(self) -> None:
        with contextlib.suppress(UnavailableError):  # The next poll repeats it.
            await self._archive.coordinator.transact(
                conditions=self._lease.condition, deletes=[keys.HOLDS + self._name]
            )
            self._is_held = False

    def _is_blocking_other_part_type(self, now: float) -> bool:
        """Return whether another part type needs one of this node's workers, which are all busy."""
        others = [work for name, work in self._backlog.pending.items() if name != self._name]
        if not (others and self._services.workers.is_full):
            return False
        return self._services.workers.has_waiting_part_type or any(
            now - work.lease_changed_at > decisions.LEASE_SECONDS for work in others
        )

    async def _run_round(self, tail: Tail, progress: decisions.Progress) -> Manifest | None:
        """Return a draft that lists `tail`, or None if the merge is outdated or too slow."""
        new, retracted_ids = tail.subtract(self._merged), set[str]()
        resized_count = self._limit_resize(new)
        self._is_resized |= resized_count > 0
        merge = asyncio.create_task(self._merge_tail(tail))
        try:
            while not (await asyncio.wait([merge], timeout=_RETRACTION_POLL_SECONDS))[0]:
                work, previous_ids = self._backlog.pending.get(self._name), retracted_ids
                retracted_ids = {c.receipt.contribution_id for c in new.contributions}
                retracted_ids &= work.tail.retracted_ids if work else set()
                # A burst of retractions causes one restart, after its end.
                if retracted_ids and retracted_ids == previous_ids:
                    estimates = self._estimate_seconds(new)
                    saved = sum(s for r, s in estimates if r.contribution_id in retracted_ids)
                    kept = sum(s for r, s in estimates if r.contribution_id not in retracted_ids)
                    if decisions.should_restart(progress, saved, kept, time.monotonic()):
                        self._log_step("cancelled a merge of retracted contributions")
                        return None
                now, has_entries = time.monotonic(), (work.tail if work else tail) != Tail()
                if self._is_held and decisions.should_release_hold(progress, now):
                    await self._release_hold()
                is_resizing = resized_count and not self._is_resize_postponed
                if is_resizing and decisions.should_interrupt_resize(
                    progress,
                    self._is_held,
                    has_entries or self._is_blocking_other_part_type(now),
                    now,
                ):
                    self._log_step("interrupted a resize")
                    self._resize_step = 0
                    self._next_resize_step = decisions.compute_resize_step(resized_count, None)
                    return None
            if resized_count and self._resize_step:
                seconds, self._resize_step = time.monotonic() - progress.round_started_at, 0
                self._next_resize_step = decisions.compute_resize_step(resized_count, seconds)
            return merge.result()
        finally:
            merge.cancel()  # kills its workers, also those on other nodes

    async def _merge_tail(self, tail: Tail) -> Manifest:
        new = tail.subtract(self._merged)
        await self._archive.fetcher.fetch_blobs(new.list_blobs())
        await self._postpone_growth(new)
        try:
            draft, budget = await self._build_bounded_draft(new)
        except MissingBlobError as error:
            if self.compaction is not None and error.digest in self.compaction.list_blobs():
                self._archive.compaction.discard_compaction(self.compaction)
                self.compaction = None
                return await self._merge_tail(tail)
            if self._draft is None or error.digest not in self._draft.list_recomputable_blobs():
                raise
            logger.warning("no reachable node has blob %s; recomputing the bank", error.digest)
            budget = self._budget  # This rescores the whole history anyway.
            draft = await self._build_draft(new, base=self._draft, recompute=True)
        self._draft, self._merged, self._budget = draft, tail, budget
        return draft

    async def _run_cost_function(self, function_name: str, *arguments: object) -> Any:
        return await self._archive.fetcher.run_with_blobs(
            functools.partial(
                self._services.workers.run_function,
                self._name,
                f"refbank.banks.retraction_costs:{function_name}",
                *(self._archive.store.directory, self._draft, *arguments),
            )
        )

    async def _estimate_retractions(self, rows: ContributionTable) -> list[int]:
        costs: list[int] = await self._run_cost_function("estimate_retraction_costs", rows)
        return costs

    def _may_split_removals(self) -> bool:
        """A node of 0.4.0 lists a part as a withdrawal, which a station extends to its batches."""
        level = FeatureLevel(self._services.coordinator).compute_common_level()
        return level >= SPLIT_REMOVAL_FEATURE_LEVEL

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
        if (base := self._draft) is None or not new.withdrawals:
            return new
        requests = group_requests(list(self._find_published_rows(new.withdrawals)))
        slow, cost = set[Withdrawal](), 0
        for request in sorted(requests, key=count_rows):
            cost += 2 * count_rows(request) * base.vector_count // max(base.row_count, 1)
            slow.update(() if self._budget.is_negligible(cost) else request)
        kept = tuple(item for item in new.withdrawals if item not in slow)
        return replace(new, withdrawals=kept) if slow else new

    @property
    def _repeats_withdrawals(self) -> bool:
        return bool(self._head and self._head.has_deferred_withdrawals)

    async def _limit_withdrawals(self, new: Tail, budget: RetractionBudget) -> Tail:
        """After a merge that was too slow, keep only the withdrawals that `budget` allows."""
        rows = self._find_published_rows(new.withdrawals) if self._repeats_withdrawals else {}
        if not (rows and self._may_split_removals()):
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

    async def _build_bounded_draft(self, new: Tail) -> tuple[Manifest, RetractionBudget]:
        """Apply all removals if that finishes in time, else those within the budget, else none."""
        budget = replace(self._budget)  # A cancelled or failed round spends nothing.
        limited = await self._limit_tail(await self._limit_withdrawals(new, budget), budget)
        base, negligible = self._draft, self._exclude_slow_withdrawals(new)
        should_try_all = bool(budget.deferred and self._unbounded_seconds)
        if (
            not should_try_all
            and budget.is_negligible(budget.spent_count - self._budget.spent_count)
            and negligible is new
        ):
            return await self._build_draft(limited, base=base), budget

        # The uploads are merged first, so that no interruption discards their work.
        fallback_budget = replace(self._budget)
        fallback_budget.record_interruption()
        fallback_budget.has_deferred_withdrawals |= negligible is not new
        urgent = await self._limit_tail(negligible, fallback_budget)
        if new.contributions or self._budget.is_interrupted:
            base = await self._build_draft(urgent, base=base)
        if should_try_all and (draft := await self._try_all_removals(new, base)):
            return draft, self._budget
        deadline = RemovalDeadline(BUDGETED_MERGE_SECONDS)
        if not self._budget.is_interrupted and (
            draft := await self._build_removals(limited, base, deadline)
        ):
            return draft, budget
        self._unbounded_seconds = 0.0
        if base is None or base is self._draft:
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
        merged_count = len(self._merged.contributions) + len(new.contributions)
        requested = [item for item in new.withdrawals if not item.is_partial]
        withdrawal_count = len(self._merged.withdrawals) + len(requested)
        is_large = count_rows(requested) > MAX_SMALL_WITHDRAWAL_ROW_COUNT
        is_splittable, started_at = is_large and not self._repeats_withdrawals, time.monotonic()
        try:
            while not (await asyncio.wait([merge], timeout=_RETRACTION_POLL_SECONDS))[0]:
                work, now = self._backlog.pending.get(self._name), time.monotonic()
                if self._is_held and decisions.should_release_for_removals(
                    now - started_at, self._release_count
                ):
                    await self._release_hold()
                    self._release_count += not self._is_held
                tail, publication_seconds = work.tail if work else new, 0.0
                if is_delaying := bool(merged_count or tail.contributions):
                    unmerged = replace(tail, contributions=tail.contributions[merged_count:])
                    estimates = [seconds for _, seconds in self._estimate_seconds(unmerged)]
                    publication_seconds = sum_admitted_seconds(estimates)
                    publication_seconds += now - work.waiting_since if work else 0.0
                elif yields_to_removals:
                    is_delaying = has_urgent_removal(tail, await self._poll_priorities())
                elif is_splittable:
                    is_delaying = len(tail.withdrawals) > withdrawal_count
                # A repeated budgeted attempt must end, however busy the node is.
                if yields_to_removals or not (self._head and self._head.has_interrupted_removals):
                    is_delaying |= self._is_blocking_other_part_type(now)
                if deadline.is_exceeded(is_delaying or self._is_held, publication_seconds, now):
                    self._log_step("interrupted a merge of removals")
                    return None
            return merge.result()
        finally:
            merge.cancel()
            self._removal_seconds += time.monotonic() - started_at

    async def _poll_priorities(self) -> dict[str, int]:
        with contextlib.suppress(UnavailableError):  # The next poll repeats it.
            prefix = keys.format_priority_key(self._name, "")
            result = await self._archive.coordinator.store.read_cached([prefix])
            return decode_priorities(result.records, self._name)
        return self._priorities

    async def _limit_tail(self, new: Tail, budget: RetractionBudget) -> Tail:
        """Return `new` with the retractions that `budget` selects."""
        if self._draft is None or not (new.retractions or budget.deferred):
            return new
        retractions = await budget.select_retractions(
            self._archive.store.history,
            new.retractions,
            self._draft.vector_count,
            self._estimate_retractions,
            self._priorities,
            self._split_retraction if self._may_split_removals() else None,
        )
        return Tail(new.contributions, tuple(retractions), new.withdrawals + budget.parts)

    async def _postpone_growth(self, new: Tail) -> None:
        """Keep the base's capacity if a larger bank would fill a disk."""
        if (base := self._draft) is None:
            return
        row_count = min(base.vector_count + new.row_count, self._part_type.capacity)
        if row_count > base.capacity:
            try:
                await self._services.space.reserve_bank(self._archive, "merge", row_count)
            except InsufficientSpaceError as error:
                logger.warning("postponed the resize of part_type=%s: %s", self._name, error)
                self._part_type = msgspec.structs.replace(self._part_type, capacity=base.capacity)
                self._is_resize_postponed = True

    async def _reserve_bases(self, new: Tail) -> bool:
        """Return whether the draft may write new bases: its change is large, and they fit."""
        base = self._draft
        # Each new row can also evict one.
        capacity = self._part_type.capacity
        if base is None or not (
            new.retractions
            or self._exclude_slow_withdrawals(new) is not new
            or capacity != base.capacity
            or 2 * new.row_count > MAX_DELTA_FRACTION * base.row_count
        ):
            return False
        kept_count = base.vector_count if capacity > base.capacity else base.row_count
        row_count = min(kept_count + new.row_count, capacity)
        try:
            await self._services.space.reserve_bank(self._archive, "merge", row_count)
        except InsufficientSpaceError:  # The compactor reports it.
            return False
        return True

    def _select_min_vector_id(self) -> int:
        """A version that skips the numbers of lost versions also skips their vector IDs."""
        if self._version == self._head_version + 1:
            return 0
        coordinator, group = self._archive.coordinator, self._part_type.group
        members = (member for member in coordinator.catalog.list_members() if member.group == group)
        states = map(coordinator.peers.get_state, members)
        if any(state and state.members_revision == -1 for state in states):
            return 0  # A release before 0.5.0 cannot read a ledger with a gap.
        return compute_unused_vector_id(self._version)

    async def _build_draft(
        self, new: Tail, *, base: Manifest | None, recompute: bool = False
    ) -> Manifest:
        archive, services = self._archive, self._services
        task_outputs, min_vector_id = [], self._min_vector_id
        if not recompute:
            await archive.fetcher.fetch_blobs(base.list_blobs() if base else [])
            if tree := plan_merge_tasks(
                self._part_type, base, new.contributions, new.retracted_ids, min_vector_id
            ):
                segments = [d for shard in base.shards for d in shard.list_blobs()] if base else []
                bank_blobs = [base.digest, *segments] if base else []
                finished_counts, task_count = itertools.count(), tree.count_tasks()

                def advance_progress() -> None:
                    self.merge_progress = create_tree_progress(next(finished_counts), task_count)

                advance_progress()
                task_outputs = await services.tree_runner.run_tree(
                    archive, tree, bank_blobs, self._head_version, advance_progress
                )
        self._log_step("ran the merge tree", row_count=new.row_count)
        trigger_failpoint("publish-after-tree")
        self.merge_progress = create_progress("certifying")
        may_compact = await self._reserve_bases(new)
        draft: Manifest = await archive.fetcher.run_with_blobs(
            lambda: services.workers.run_function(
                self._name,
                "refbank.banks.merging:build_draft",
                archive.store.directory,
                self._part_type,
                base,
                self._version,
                new.contributions,
                new.retractions,
                task_outputs,
                time.time(),
                services.thread_count,
                withdrawals=new.withdrawals,
                recompute=recompute,
                compaction=self.compaction,
                may_compact=may_compact,
                duplicate_radius=self._duplicate_radius,
                min_vector_id=min_vector_id,
            )
        )
        await archive.collector.protect_blobs(draft.list_blobs(), self._head_version)
        return draft

    async def _wait_for_replication_timeout(self, merge_seconds: float) -> None:
        """Return once the other nodes should merge the version instead."""
        peers = self._archive.coordinator.peers
        await asyncio.sleep(decisions.compute_replication_timeout(merge_seconds))
        while True:
            group = self._archive.list_group()
            writable_ids = {member.node_id for member in peers.list_writable(group)}
            if decisions.should_discard_draft(
                peers.member.node_id, writable_ids, self._timed_out_ids, len(group)
            ):
                return
            await asyncio.sleep(decisions.LEASE_SECONDS)

    async def _distribute_draft(self, draft: Manifest, merge_seconds: float) -> list[str]:
        """Return the result of `Archive.replicate_blobs`."""
        self.merge_progress = create_progress("replicating")
        digests = [*draft.list_blobs(), *self._merged.list_blobs()]
        timeout = asyncio.create_task(self._wait_for_replication_timeout(merge_seconds))
        try:
            reset_keys = await self._archive.replicate_blobs(
                digests, self._head_version, wait_for_all=True, timeout=timeout
            )
        except UnavailableError:
            if timeout.done():
                node_id = self._archive.coordinator.peers.member.node_id
                key = keys.format_replication_timeout_key(self._name, node_id)
                await self._archive.coordinator.transact(
                    conditions=self._lease.condition, puts={key: b"%d" % self._version}
                )
            raise
        finally:
            timeout.cancel()
        self._log_step("replicated a draft")
        trigger_failpoint("publish-after-replication")
        self.merge_progress = create_progress("loading")
        await self._services.placement.stage_version(draft)
        self._log_step("staged a draft")
        trigger_failpoint("publish-after-staging")
        return reset_keys

    def _find_retracted_version(self) -> int:
        """Return the newest version that applies a retraction, the draft included."""
        if self._merged.retractions or self._merged.withdrawals:
            return self._version
        if self._head is not None and self._head.retracted_version is not None:
            return self._head.retracted_version
        return self._archive.store.history.retracted_version

    async def _commit_draft(
        self,
        draft: Manifest,
        snapshot: TransactionResult,
        reset_keys: list[str],
        elapsed_seconds: float,
    ) -> bool:
        estimates = self._backlog.estimate_seconds(self._part_type, self._merged)
        slowdown = self._head.merge_slowdown if self._head else 1.0
        if estimates and not self._is_resized:  # Only the uploads have an estimate.
            upload_seconds = elapsed_seconds - self._removal_seconds
            slowdown = decisions.compute_slowdown(slowdown, upload_seconds, sum(estimates))
        # Uploads are refused only if the withdrawals are too slow within a budget as well.
        starts_split = self._budget.has_deferred_withdrawals and not self._repeats_withdrawals
        is_resizing = draft.capacity != self._target_capacity and not self._is_resize_postponed
        head = Head(
            version=draft.version,
            digest=draft.digest,
            next_version=draft.version + 1,
            row_count=draft.row_count,
            coverage_radius=draft.coverage_radius,
            published_at=time.time(),
            merge_slowdown=slowdown,
            retracted_version=self._find_retracted_version(),
            retraction_budget=self._budget.compute_next_limit(elapsed_seconds),
            deferred_retraction_count=self._budget.deferred_count,
            has_deferred_withdrawals=self._budget.has_deferred_withdrawals,
            has_interrupted_removals=self._budget.is_interrupted and not starts_split,
            resize_step=self._next_resize_step if is_resizing else None,
            is_resize_postponed=self._is_resize_postponed,
        )
        transaction = decisions.create_commit_transaction(
            self._name, head, self._lease.token, snapshot, reset_keys
        )
        replicas = self._services.placement.get_replicas(self._name)
        self.is_committing = True
        result = await self._archive.coordinator.write_catalog(
            **vars(transaction), recipients={*self._archive.list_group(), *replicas}
        )
        self.is_committing = False
        if result.succeeded:
            fields = {
                "part_type": self._name,
                "version": draft.version,
                "digest": draft.digest,
                "merge_seconds": round(elapsed_seconds, 3),
                "contribution_ids": [c.receipt.contribution_id for c in self._merged.contributions],
            }
            logger.info("committed a version", extra={"fields": fields})
        return result.succeeded
