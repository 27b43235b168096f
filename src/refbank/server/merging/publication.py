"""The life of one version: merge the tail, replicate, stage on replicas, commit."""

from __future__ import annotations

import logging
import time
from dataclasses import dataclass

import msgspec

from refbank.banks.compaction import Compaction
from refbank.banks.tasks import plan_merge_tasks
from refbank.failpoints import trigger_failpoint
from refbank.protocol.manifests import Manifest
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Head, decode_first_version, decode_head
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger.archive import Archive
from refbank.server.ledger.tail import Tail
from refbank.server.merging.leases import Lease, LeaseLostError
from refbank.server.merging.tree_tasks import TreeRunner
from refbank.server.merging.workers import WorkerPool
from refbank.server.scoring.placement import Placement
from refbank.storage.blobs import MissingBlobError
from refbank.storage.metadata import TransactionResult

# Acknowledgements are held once the last round was short, or the version has taken too long.
_SHORT_ROUND_SECONDS = 5.0
_MAX_UNHELD_ROUND_COUNT = 3
_MAX_UNHELD_SECONDS = 150.0
_MIN_MEASURED_SECONDS = 20.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class MergeServices:
    coordinator: Coordinator
    placement: Placement
    workers: WorkerPool
    tree_runner: TreeRunner
    thread_count: int


class Publication:
    def __init__(self, services: MergeServices, archive: Archive, lease: Lease) -> None:
        self._services, self._archive, self._lease = services, archive, lease
        self._name = archive.name
        self._head_key, self._pending_key = keys.HEADS + self._name, keys.PENDING + self._name
        self._head: Head | None = None
        self._version = 0  # the number that it publishes
        self._merged = Tail()
        self._draft: Manifest | None = None  # the head's manifest until the first merge
        self._step_started_at = time.monotonic()
        self.is_committing = False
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
        result = await self._services.coordinator.transact(
            conditions=self._lease.condition,
            puts={keys.HOLDS + self._name: b"1"} if hold else None,
            reads=[
                self._head_key,
                self._pending_key,
                keys.FIRST_VERSION,
                keys.DISK_RESETS,
                keys.format_entry_prefix(self._name),
            ],
        )
        if not result.succeeded:
            raise LeaseLostError(f"the merge lease of part_type={self._name!r} was taken over")
        return result

    async def publish_version(self) -> None:
        """Commit one version that lists everything acknowledged before the commit."""
        started_at = time.monotonic()
        seen = await self._read_tail(hold=False)
        if self._pending_key not in seen.records:
            return
        self._head = decode_head(seen.records, self._name)
        self._version = (
            self._head.next_version if self._head else decode_first_version(seen.records)
        )
        await self._archive.catch_up(self._head)
        self._draft = await self._archive.read_manifest(self._head.digest) if self._head else None
        self.compaction = self._archive.compaction.get_stored(self._draft)
        round_count = 0
        while True:
            round_started_at, round_count = time.monotonic(), round_count + 1
            draft = await self._merge_tail(Tail.decode(seen.records, self._name))
            self._log_step("built a draft")
            trigger_failpoint("publish-after-merge")
            # Shipping a draft is wasted if much more input has already arrived.
            latest = Tail.decode((await self._read_tail(hold=False)).records, self._name)
            if latest.subtract(self._merged).row_count <= draft.row_count / 8:
                reset_keys = await self._distribute_draft(draft)
                if await self._commit_draft(draft, seen, reset_keys, time.monotonic() - started_at):
                    return
            now = time.monotonic()
            seen = await self._read_tail(
                hold=now - round_started_at < _SHORT_ROUND_SECONDS
                or now - started_at > _MAX_UNHELD_SECONDS
                or round_count >= _MAX_UNHELD_ROUND_COUNT
            )
            trigger_failpoint("publish-before-retry")
            if decode_head(seen.records, self._name) != self._head:
                raise LeaseLostError(f"the head of part_type={self._name!r} changed in the merge")

    async def _merge_tail(self, tail: Tail) -> Manifest:
        new = tail.subtract(self._merged)
        await self._archive.fetcher.fetch_blobs(new.list_blobs())
        try:
            draft = await self._build_draft(new, recompute=False)
        except MissingBlobError as error:
            if self.compaction is not None and error.digest in self.compaction.list_blobs():
                self._archive.compaction.discard_compaction(self.compaction)
                self.compaction = None
                return await self._merge_tail(tail)
            if self._draft is None or error.digest not in self._draft.list_recomputable_blobs():
                raise
            logger.warning("no reachable node has blob %s; recomputing the bank", error.digest)
            draft = await self._build_draft(new, recompute=True)
        await self._archive.collector.protect_blobs(draft.list_blobs(), self._head_version)
        self._draft, self._merged = draft, tail
        return draft

    async def _build_draft(self, new: Tail, *, recompute: bool) -> Manifest:
        archive, base, services = self._archive, self._draft, self._services
        task_outputs = []
        if not recompute:
            await archive.fetcher.fetch_blobs(base.list_blobs() if base else [])
            if tree := plan_merge_tasks(
                archive.part_type, base, new.contributions, new.retracted_ids
            ):
                segments = [d for shard in base.shards for d in shard.list_blobs()] if base else []
                bank_blobs = [base.digest, *segments] if base else []
                task_outputs = await services.tree_runner.run_tree(
                    archive, tree, bank_blobs, self._head_version
                )
        self._log_step("ran the merge tree", row_count=new.row_count)
        trigger_failpoint("publish-after-tree")
        draft: Manifest = await archive.fetcher.run_with_blobs(
            lambda: services.workers.run_function(
                self._name,
                "refbank.banks.merging:build_draft",
                archive.store.directory,
                archive.part_type,
                base,
                self._version,
                new.contributions,
                new.retractions,
                task_outputs,
                time.time(),
                services.thread_count,
                recompute=recompute,
                compaction=self.compaction,
            )
        )
        return draft

    async def _distribute_draft(self, draft: Manifest) -> list[str]:
        """Return the result of `Archive.replicate_blobs`."""
        digests = [*draft.list_blobs(), *self._merged.list_blobs()]
        reset_keys = await self._archive.replicate_blobs(
            digests, self._head_version, wait_for_all=True
        )
        self._log_step("replicated a draft")
        trigger_failpoint("publish-after-replication")
        await self._services.placement.stage_version(draft)
        self._log_step("staged a draft")
        trigger_failpoint("publish-after-staging")
        return reset_keys

    async def _commit_draft(
        self,
        draft: Manifest,
        seen: TransactionResult,
        reset_keys: list[str],
        elapsed_seconds: float,
    ) -> bool:
        """Swap the head if the lease, the head, the tail and `reset_keys` are as in `seen`."""
        rate = self._head.merge_rows_per_second if self._head else None
        measured_rate = self._merged.row_count / elapsed_seconds
        # A small merge is mostly fixed cost, so it can show only that the capacity is higher.
        if elapsed_seconds > _MIN_MEASURED_SECONDS and self._merged.row_count > 20_000:
            rate = measured_rate
        elif rate is not None:
            rate = max(rate, measured_rate)
        head = Head(
            version=draft.version,
            digest=draft.digest,
            next_version=draft.version + 1,
            row_count=draft.row_count,
            coverage_radius=draft.coverage_radius,
            published_at=time.time(),
            merge_rows_per_second=rate,
        )
        checked_keys = (self._head_key, self._pending_key, *reset_keys)
        revisions = {key: seen.get_revision(key) for key in checked_keys}
        self.is_committing = True
        result = await self._services.coordinator.write_catalog(
            {**self._lease.condition, **revisions},
            {self._head_key: msgspec.json.encode(head)},
            [keys.format_tail_prefix(self._name), self._pending_key, *self._lease.owned_keys],
            {*self._archive.list_group(), *self._services.placement.get_replicas(self._name)},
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
