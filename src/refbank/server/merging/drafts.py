"""Builds the drafts of one version: runs the merge tree, then repairs and certifies the bank."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Sequence
from dataclasses import dataclass

from refbank.banks.compaction import MAX_DELTA_FRACTION, Compaction
from refbank.banks.disk_space import InsufficientSpaceError
from refbank.banks.tasks import Leaf, create_leaves, plan_merge_tasks
from refbank.banks.version_numbers import compute_unused_vector_id
from refbank.failpoints import trigger_failpoint, wait_at_failpoint
from refbank.protocol.ledger import Contribution
from refbank.protocol.manifests import Manifest
from refbank.server.archive.archive import Archive
from refbank.server.cluster.catalog import Head
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.group_choice import measure_free_bytes
from refbank.server.ledger.tail import Tail
from refbank.server.merging.compaction_space import CompactionSpace
from refbank.server.merging.divided_merge import DividedMerge
from refbank.server.merging.progress import MergeTracker
from refbank.server.merging.tree_tasks import TreeRunner
from refbank.server.scoring.placement import Placement
from refbank.server.workers.pool import WorkerPool

# Of the group's space for uploads, which several merges share. Small deltas are always combined.
_COMBINATION_SHARE, _MIN_COMBINATION_BYTES = 1 / 8, 2**20


@dataclass(frozen=True)
class MergeServices:
    coordinator: Coordinator
    placement: Placement
    workers: WorkerPool
    tree_runner: TreeRunner
    space: CompactionSpace
    thread_count: int


class DraftBuilder:
    def __init__(
        self,
        services: MergeServices,
        archive: Archive,
        tracker: MergeTracker,
        head: Head | None,
        version: int,
    ) -> None:
        self.services, self.archive, self.tracker = services, archive, tracker
        self.head, self.version = head, version
        self.head_version = head.version if head else 0
        self.compaction: Compaction | None = None  # the one that this version adopts
        # These change with each round.
        self.part_type = archive.part_type
        self.draft: Manifest | None = None  # of the last round; before that, the head's manifest
        self.merged = Tail()  # what `draft` lists, and the removals that its budget has postponed
        self.duplicate_radius = 0.0  # the largest `residual_radius` of a duplicate upload
        self._head_next_vector_id = 0

    async def load_head(self) -> None:
        await self.archive.catch_up(self.head)
        self.draft = await self.archive.read_manifest(self.head.digest) if self.head else None
        self.compaction = self.archive.compaction.get_stored(self.draft)
        self._head_next_vector_id = self.draft.next_vector_id if self.draft else 0

    def list_leaves(self, added: Sequence[Contribution] = ()) -> list[Leaf]:
        """Return the unpublished contributions of `draft`, followed by `added`."""
        first_vector_id = max(self._head_next_vector_id, self._min_vector_id)
        return create_leaves([*self.merged.contributions, *added], first_vector_id)

    @property
    def _min_vector_id(self) -> int:
        """A version that skips the numbers of lost versions also skips their vector IDs."""
        is_next = self.version == self.head_version + 1
        return 0 if is_next else compute_unused_vector_id(self.version)

    async def _reserve_bases(self, new: Tail, has_slow_withdrawals: bool) -> bool:
        """Return whether the draft may write new bases: its change is large, and they fit."""
        base, capacity = self.draft, self.part_type.capacity
        if base is None or not (
            new.retractions
            or has_slow_withdrawals
            or capacity != base.capacity
            # Each new row can also evict one.
            or 2 * new.row_count > MAX_DELTA_FRACTION * base.row_count
        ):
            return False
        kept_count = base.vector_count if capacity > base.capacity else base.row_count
        row_count = min(kept_count + new.row_count, capacity)
        try:
            await self.services.space.reserve_bank(self.archive, "merge", row_count)
        except InsufficientSpaceError:  # The compactor reports it.
            return False
        return True

    def _compute_combination_limit(self) -> float:
        free_bytes = measure_free_bytes(self.services.coordinator, self.part_type.group) or 0
        free_bytes -= self.archive.space.count_pending_bytes(time.monotonic())
        return max(_COMBINATION_SHARE * free_bytes, _MIN_COMBINATION_BYTES)

    async def _run_tree(self, merge: DividedMerge, new: Tail, base: Manifest | None) -> list[str]:
        await self.archive.fetcher.fetch_blobs(base.list_blobs() if base else [])
        tree = plan_merge_tasks(
            self.part_type, base, new.contributions, new.retracted_ids, self._min_vector_id
        )
        return await merge.run_tree(tree) if tree else []

    async def build_draft(
        self,
        new: Tail,
        *,
        base: Manifest | None,
        has_slow_withdrawals: bool = False,
        recompute: bool = False,
    ) -> Manifest:
        """Return `base` with `new` applied. With `recompute`, the whole history is scored again."""
        archive, services = self.archive, self.services
        merge = DividedMerge(services.tree_runner, archive, base, self.head_version, self.tracker)
        merge.list_leaves = lambda: self.list_leaves(new.contributions)
        with contextlib.closing(merge):
            task_outputs = [] if recompute else await self._run_tree(merge, new, base)
            self.tracker.log_step("ran the merge tree", row_count=new.row_count)
            trigger_failpoint("publish-after-tree")
            self.tracker.start_step("certifying")
            may_compact = await self._reserve_bases(new, has_slow_withdrawals)
            draft: Manifest = await archive.fetcher.run_with_blobs(
                lambda: services.workers.run_function(
                    archive.name,
                    "refbank.banks.merging:build_draft",
                    archive.store.directory,
                    self.part_type,
                    base,
                    self.version,
                    new.contributions,
                    new.retractions,
                    task_outputs,
                    time.time(),
                    services.thread_count,
                    withdrawals=new.withdrawals,
                    removals=new.removals,
                    records=new.records,
                    recompute=recompute,
                    compaction=self.compaction,
                    may_compact=may_compact,
                    max_combined_bytes=self._compute_combination_limit(),
                    duplicate_radius=self.duplicate_radius,
                    min_vector_id=self._min_vector_id,
                    group=merge.create_worker_group(),
                    answer_request=merge.answer_worker,
                )
            )
        await wait_at_failpoint(f"draft-{archive.name}")
        await archive.collector.protect_blobs(draft.list_blobs(), self.head_version)
        return draft
