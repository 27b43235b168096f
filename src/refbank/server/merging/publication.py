"""The life of one version: merge the tail, replicate, stage on replicas, commit.

Several nodes may run this for one version. The first commit wins; see leases.py.
"""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from dataclasses import replace

from refbank.concurrency import retry_while_unavailable
from refbank.failpoints import trigger_failpoint, wait_at_failpoint
from refbank.lateness import EXPECTED_BYTES_PER_SECOND
from refbank.protocol.manifests import Manifest
from refbank.server.admission.backlog import Backlog
from refbank.server.archive.archive import Archive
from refbank.server.archive.assembly import MIN_ASSEMBLED_BYTES
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Head, decode_first_version, decode_head, decode_part_type
from refbank.server.concurrency import start_background_task
from refbank.server.ingest.rollbacks import refuse_after_rollback
from refbank.server.ledger.snapshot import LedgerSnapshot, list_ledger_keys
from refbank.server.ledger.tail import Tail, decode_priorities, get_tail_revision
from refbank.server.merging import decisions
from refbank.server.merging.backlog_view import POLL_SECONDS, BacklogView, compute_work_batch_end
from refbank.server.merging.drafts import DraftBuilder, MergeServices
from refbank.server.merging.leases import Lease, MergeOutdatedError
from refbank.server.merging.progress import MergeTracker
from refbank.server.merging.removal_merge import RemovalMerge
from refbank.server.merging.resizing import Resize
from refbank.storage.blobs import MissingBlobError
from refbank.storage.metadata import TransactionResult

_TRANSACTION_TIMEOUT_SECONDS = 30.0

logger = logging.getLogger(__name__)


async def _retry_transaction(
    transact: Callable[[], Awaitable[TransactionResult]],
) -> TransactionResult:
    """An election or a slow etcd member must not cost a draft that took minutes."""
    return await retry_while_unavailable(transact, _TRANSACTION_TIMEOUT_SECONDS)


class Publication:
    # These exist once `publish_version` has read the head.
    _builder: DraftBuilder
    _view: BacklogView
    _removals: RemovalMerge
    _resize: Resize

    def __init__(
        self, services: MergeServices, archive: Archive, lease: Lease, backlog: Backlog
    ) -> None:
        self._services, self._archive, self.lease = services, archive, lease
        self._name, self._backlog = archive.name, backlog
        self.tracker = MergeTracker(self._name)
        self.is_committing = False
        self.locked_round: decisions.LockedRound | None = None  # that has committed the version
        self._started_at = time.monotonic()
        self._progress = decisions.Progress(self._started_at, self._started_at)
        self._replicated_digests: set[str] = set()

    # The metadata store

    def _list_read_keys(self) -> list[str]:
        return [
            keys.HEADS + self._name,
            keys.CHANNELS + self._name,
            keys.PENDING + self._name,
            keys.PART_TYPES + self._name,
            keys.FIRST_VERSION,
            keys.ROLLBACKS + self._name,
            keys.DISK_RESETS,
            *list_ledger_keys(self._name),
            keys.format_record_prefix(self._name),
            keys.format_priority_key(self._name, ""),
            keys.format_radius_key(self._name, ""),
            self.lease.merger_key,
        ]

    def _decode_next_version(self, snapshot: TransactionResult) -> tuple[Head | None, int]:
        if head := decode_head(snapshot.records, self._name):
            return head, head.next_version
        part_type = decode_part_type(snapshot.records, self._name) or self._archive.part_type
        return None, max(decode_first_version(snapshot.records), part_type.first_version)

    async def _read_snapshot(self, *, should_lock: bool = False) -> TransactionResult:
        reads, version = self._list_read_keys(), self.tracker.version
        snapshot = await _retry_transaction(
            lambda: (
                self.lease.lock_tail(reads, may_take_lease=not self.tracker.is_late)
                if should_lock
                else self._archive.coordinator.transact(reads=reads)
            )
        )
        is_renumbered = version not in (0, self._decode_next_version(snapshot)[1])
        if is_renumbered or not self.lease.is_merger(snapshot):
            raise MergeOutdatedError(f"the head of part_type={self._name!r} changed in the merge")
        refuse_after_rollback(snapshot.records, self._name)
        return snapshot

    async def _read_unmerged(self) -> Tail:
        records = (await self._read_snapshot()).records
        return Tail.decode(records, self._name).subtract(self._builder.merged)

    # The rounds

    async def publish_version(self, last_round: decisions.LockedRound | None = None) -> None:
        """Commit one version that lists every contribution acknowledged before the commit.

        `last_round` is the previous version's, if the part type has steady uploads.
        """
        await wait_at_failpoint(f"merge-{self._name}")
        snapshot = await self._read_snapshot()
        if keys.PENDING + self._name not in snapshot.records:
            return
        head, self.tracker.version = self._decode_next_version(snapshot)
        self._builder = builder = DraftBuilder(
            self._services, self._archive, self.tracker, head, self.tracker.version
        )
        self._view, self._resize = BacklogView(self._backlog, builder), Resize(builder)
        self._removals = RemovalMerge(builder, self._view, self.lease)
        unlocking = asyncio.create_task(self._unlock_slow_rounds())
        try:
            await builder.load_head()
            self._replicated_digests.update(builder.draft.list_blobs() if builder.draft else ())
            work = self._view.work
            if work and await self._wait_for_burst_end(work.first_seen_at):
                snapshot = await self._read_snapshot()
            elif last_round is not None and self._should_lock_first_round(snapshot, last_round):
                snapshot = await self._read_snapshot(should_lock=True)
            await self._run_rounds(snapshot)
        finally:
            unlocking.cancel()
            # One attempt, so that a compaction that fails a publication cannot fail the next one.
            self._archive.compaction.discard_compaction(builder.compaction)

    def _should_lock_first_round(
        self, snapshot: TransactionResult, last: decisions.LockedRound
    ) -> bool:
        tail = Tail.decode(snapshot.records, self._name)
        return not tail.list_removals() and decisions.should_lock_first_round(last, tail.row_count)

    def _record_locked_round(self, row_count: int) -> None:
        now = time.monotonic()
        self.locked_round = decisions.LockedRound(
            self._builder.version, row_count, now - self._progress.round_started_at, now
        )

    async def _unlock_slow_rounds(self) -> None:
        """This covers the replication too, whose duration no estimate includes."""
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if self.lease.is_tail_locked and decisions.should_unlock_tail(
                self._progress, self.tracker.is_late, time.monotonic()
            ):
                await self.lease.unlock_tail()

    def _yield_to_import(self, merged: Tail) -> None:
        """End a merge that began in a pause of an import. A later one starts on any node."""
        work = self._view.work
        if (
            work
            and work.is_import
            and not work.predates_node
            and work.tail.row_count > 2 * merged.row_count
            and not self.lease.is_tail_locked
            and time.monotonic() < compute_work_batch_end(self._builder.part_type, work)
        ):
            raise MergeOutdatedError(f"the import of part_type={self._name!r} has continued")

    async def _wait_for_burst_end(self, started_at: float) -> bool:
        """Return whether it has waited. The unmerged uploads have arrived since `started_at`."""
        has_waited, called_at = False, time.monotonic()
        while not self.lease.is_tail_locked:
            self._yield_to_import(self._builder.merged)
            inflow = self._view.measure_inflow(self._builder.merged, started_at)
            if inflow is None or not inflow.is_burst(time.monotonic()):
                break
            with self.tracker.suspend_deadline():
                await asyncio.sleep(POLL_SECONDS / 4)
            has_waited = True
        if has_waited:
            self._started_at += time.monotonic() - called_at  # The merge was not slow.
            self.tracker.log_step("waited for the end of a burst")
        return has_waited

    async def _run_rounds(self, snapshot: TransactionResult) -> None:
        while True:
            self._progress = progress = replace(self._progress, round_started_at=time.monotonic())
            merged_count, is_locked = self._builder.merged.row_count, self.lease.is_tail_locked
            if (draft := await self._run_round(snapshot)) is None:
                self._progress = replace(progress, restart_count=progress.restart_count + 1)
                await self._wait_for_burst_end(progress.round_started_at)
                if not (self.lease.is_held or self._progress.round_count):  # It has no lead.
                    raise MergeOutdatedError(f"another node merges part_type={self._name!r}")
                should_lock = False
            else:
                self.tracker.log_step("built a draft")
                trigger_failpoint("publish-after-merge")
                unmerged = await self._read_unmerged()
                if decisions.should_distribute(draft.row_count, unmerged.row_count):
                    reset_keys = await self._distribute_draft(draft, snapshot)
                    if await self._commit_draft(draft, snapshot, reset_keys):
                        if is_locked:
                            self._record_locked_round(self._builder.merged.row_count - merged_count)
                        return
                    unmerged = await self._read_unmerged()
                self._progress = progress = replace(progress, round_count=progress.round_count + 1)
                await self._wait_for_burst_end(progress.round_started_at)
                station_seconds = self._view.estimate_largest_station(unmerged)
                row_ratio = unmerged.row_count / max(
                    self._builder.merged.row_count - merged_count, 1
                )
                should_lock = decisions.should_lock_tail(
                    progress,
                    station_seconds,
                    time.monotonic(),
                    1.0 if unmerged.list_removals() or self._resize.has_changed_rows else row_ratio,
                )
            snapshot = await self._read_snapshot(should_lock=should_lock)
            trigger_failpoint("publish-before-retry")

    async def _run_round(self, snapshot: TransactionResult) -> Manifest | None:
        """Return a draft that lists the tail, or None if the merge is outdated or too slow."""
        builder, records, progress = self._builder, snapshot.records, self._progress
        tail = await self._archive.fetcher.read_locally(
            lambda: LedgerSnapshot(self._archive.store, self._name, snapshot).resolve_tail()
        )
        new, retracted_ids = tail.subtract(builder.merged), set[str]()
        # The commit is conditional on `snapshot`, whereas the catalog may lack a new capacity.
        self._resize.start_round(decode_part_type(records, self._name) or builder.part_type, new)
        self._removals.priorities = decode_priorities(records, self._name)
        prefix = keys.format_radius_key(self._name, "")
        radii = [float(record.value) for key, record in records.items() if key.startswith(prefix)]
        builder.duplicate_radius = max(radii, default=0.0)
        merge = asyncio.create_task(self._merge_tail(tail))
        try:
            while not (await asyncio.wait([merge], timeout=POLL_SECONDS))[0]:
                work, previous_ids, now = self._view.work, retracted_ids, time.monotonic()
                retracted_ids = {c.receipt.contribution_id for c in new.contributions}
                retracted_ids &= work.tail.retracted_ids if work else set()
                # A burst of retractions causes one restart, after its end.
                if retracted_ids and retracted_ids == previous_ids:
                    estimates = self._view.estimate_seconds(new)
                    saved = sum(s for r, s in estimates if r.contribution_id in retracted_ids)
                    kept = sum(s for r, s in estimates if r.contribution_id not in retracted_ids)
                    if decisions.should_restart(progress, saved, kept, now):
                        self.tracker.log_step("cancelled a merge of retracted contributions")
                        return None
                self._yield_to_import(tail)
                inflow = self._view.measure_inflow(tail, progress.round_started_at)
                if inflow and inflow.should_cancel_round(now) and not self._resize.is_running:
                    self.tracker.log_step("cancelled a round that began before the end of a burst")
                    return None
                if self._resize.is_running and decisions.should_interrupt_resize(
                    progress,
                    self.lease.is_tail_locked,
                    (work.tail if work else tail) != Tail()
                    or self._view.is_blocking_other_part_type(now),
                    now,
                ):
                    self.tracker.log_step("interrupted a resize")
                    self._resize.end_round(None)
                    return None
            self._resize.end_round(time.monotonic() - progress.round_started_at)
            return merge.result()
        finally:
            merge.cancel()  # kills its workers, also those on other nodes

    async def _merge_tail(self, tail: Tail) -> Manifest:
        builder, removals = self._builder, self._removals
        new = tail.subtract(builder.merged)
        await self._archive.fetcher.fetch_blobs(new.list_blobs())
        await self._resize.reserve_space(new)
        try:
            draft, removals.budget = await removals.build_bounded_draft(new)
        except MissingBlobError as error:
            if builder.compaction is not None and error.digest in builder.compaction.list_blobs():
                self._archive.compaction.discard_compaction(builder.compaction)
                builder.compaction = None
                return await self._merge_tail(tail)
            if builder.draft is None or error.digest not in builder.draft.list_recomputable_blobs():
                raise
            logger.warning("no reachable node has blob %s; recomputing the bank", error.digest)
            # This rescores the whole history, so it needs no budget.
            draft = await builder.build_draft(new, base=builder.draft, recompute=True)
        builder.draft, builder.merged = draft, tail
        return draft

    # The commit

    async def _distribute_draft(self, draft: Manifest, snapshot: TransactionResult) -> list[str]:
        """Return the result of `Archive.replicate_blobs`."""
        builder, tracker, blobs = self._builder, self.tracker, self._archive.store.blobs
        self._replicated_digests.update(
            builder.compaction.list_blobs() if builder.compaction else ()
        )
        new_digests = set(draft.list_blobs()) - self._replicated_digests
        sizes = await asyncio.to_thread(
            lambda: {digest: blobs.measure_loose_blob(digest) or 0 for digest in new_digests}
        )
        shard_blobs = (digest for shard in draft.shards for digest in shard.list_blobs())
        segments = [digest for digest in shard_blobs if sizes.get(digest, 0) >= MIN_ASSEMBLED_BYTES]
        tracker.start_step("replicating", sum(sizes.values()) / EXPECTED_BYTES_PER_SECOND)
        placement, staging = self._services.placement, None
        # A replica in the group would download what its node is about to assemble.
        if segments and placement.get_replicas(self._name, draft).keys().isdisjoint(
            self._archive.list_group()
        ):
            staging = start_background_task(placement.stage_version(draft), "staging")
        try:
            reset_keys = await self._archive.replicate_blobs(
                [*draft.list_blobs(), *builder.merged.list_blobs()],
                builder.head_version,
                wait_for_all=True,
                segments=segments,
                leaves=builder.list_leaves() if segments else (),
                tail_revision=get_tail_revision(snapshot, self._name),
            )
            self._replicated_digests |= new_digests
            tracker.log_step("replicated a draft")
            trigger_failpoint("publish-after-replication")
            # Another merger would wait for the same replicas, which download from any node.
            tracker.start_step("loading")
            with tracker.suspend_deadline():
                if staging is not None:
                    await asyncio.wait([staging])
                if staging is None or staging.exception():  # Its only source may have failed.
                    await placement.stage_version(draft)
        finally:
            if staging is not None:
                staging.cancel()
        tracker.log_step("staged a draft")
        trigger_failpoint("publish-after-staging")
        return reset_keys

    def _find_retracted_version(self) -> int:
        """Return the newest version that records a removal, the draft included."""
        head, merged = self._builder.head, self._builder.merged
        if merged.list_removals():
            return self._builder.version
        if head is not None and head.retracted_version is not None:
            return head.retracted_version
        return self._archive.store.history.retracted_version

    def _create_head(self, draft: Manifest, elapsed_seconds: float) -> Head:
        builder, budget = self._builder, self._removals.budget
        estimates = self._backlog.estimate_seconds(builder.part_type, builder.merged)
        slowdown = builder.head.merge_slowdown if builder.head else 1.0
        if estimates and not self._resize.has_changed_rows:  # Only the uploads have an estimate.
            upload_seconds = elapsed_seconds - self._removals.elapsed_seconds
            slowdown = decisions.compute_slowdown(slowdown, upload_seconds, sum(estimates))
        return Head(
            version=draft.version,
            digest=draft.digest,
            next_version=draft.version + 1,
            row_count=draft.row_count,
            vector_count=draft.vector_count,
            coverage_radius=draft.coverage_radius,
            published_at=time.time(),
            merge_slowdown=slowdown,
            retracted_version=self._find_retracted_version(),
            retraction_budget=budget.compute_next_limit(elapsed_seconds),
            deferred_retraction_count=budget.deferred_count,
            has_deferred_withdrawals=budget.has_deferred_withdrawals,
            has_interrupted_removals=self._removals.refuses_uploads,
            resize_step=self._resize.get_next_step(draft),
            is_resize_postponed=self._resize.is_postponed,
        )

    async def _commit_draft(
        self, draft: Manifest, snapshot: TransactionResult, reset_keys: list[str]
    ) -> bool:
        elapsed_seconds = time.monotonic() - self._started_at
        head = self._create_head(draft, elapsed_seconds)
        transaction = decisions.create_commit_transaction(
            self._name, head, snapshot, {self.lease.merger_key: self.lease.token}, reset_keys
        )
        replicas = self._services.placement.get_replicas(self._name)
        self.is_committing = True
        result = (
            await _retry_transaction(  # A repetition of a successful commit fails its conditions.
                lambda: self._archive.coordinator.write_catalog(
                    **vars(transaction), recipients={*self._archive.list_group(), *replicas}
                )
            )
        )
        self.is_committing = False
        if result.succeeded:
            contributions = self._builder.merged.contributions
            fields = {
                "part_type": self._name,
                "version": draft.version,
                "digest": draft.digest,
                "merge_seconds": round(elapsed_seconds, 3),
                "contribution_ids": [c.receipt.contribution_id for c in contributions],
            }
            logger.info("committed a version", extra={"fields": fields})
        return result.succeeded
