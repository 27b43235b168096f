"""Decides when this node starts to merge a part type."""

from __future__ import annotations

import asyncio
import functools
import time

from refbank.failpoints import trigger_failpoint
from refbank.protocol.messages import PartType
from refbank.server.cluster.peers import rank_members
from refbank.server.concurrency import SingleFlight
from refbank.server.disk_monitor import DiskMonitor
from refbank.server.ledger.archives import Archives
from refbank.server.ledger.backlog import Backlog, PendingWork
from refbank.server.merging.leases import LEASE_SECONDS, Lease, get_holder_id
from refbank.server.merging.publication import MergeServices, Publication

_BATCH_BYTES_PER_SECOND = 4 * 2**20
_MAX_BATCH_SECONDS = 60.0
_RANK_DELAY_SECONDS = 2.0
_MIN_RETRY_SECONDS = 5.0
_MAX_RETRY_SECONDS = 120.0


def compute_start_time(work: PendingWork, part_type: PartType) -> float:
    """Return when to merge: after a pause in the uploads, or a wait that grows with their size."""
    pending_bytes = 4 * part_type.dimension * work.tail.row_count
    batch_seconds = min(1.0 + pending_bytes / _BATCH_BYTES_PER_SECOND, _MAX_BATCH_SECONDS)
    quiet_seconds = min(batch_seconds / 4, 3.0)
    return min(work.first_seen_at + batch_seconds, work.changed_at + quiet_seconds)


class MergeScheduler:
    def __init__(
        self, services: MergeServices, archives: Archives, backlog: Backlog, disk: DiskMonitor
    ) -> None:
        self._disk = disk
        self._services, self._archives, self._backlog = services, archives, backlog
        self._catalog, self._peers = services.coordinator.catalog, services.coordinator.peers
        self._merges = SingleFlight()

    def _should_start(self, name: str, work: PendingWork) -> bool:
        """The preferred node starts first, since its worker has the bank cached."""
        own, part_type = self._peers.member, self._catalog.part_types[name]
        group = self._catalog.list_group(part_type.group)
        candidates = rank_members(self._peers.list_writable(group), name)
        has_majority = 2 * len(candidates) > len(group)
        if own not in candidates or not has_majority or self._services.workers.is_full:
            return False
        if time.monotonic() < work.retry_at:
            return False
        delay_seconds = _RANK_DELAY_SECONDS * candidates.index(own)
        if work.lease is None:
            start_at = max(compute_start_time(work, part_type), work.lease_changed_at)
        elif get_holder_id(work.lease) == own.node_id:
            return True  # left by a merge of this node that has ended
        else:
            start_at = work.lease_changed_at + LEASE_SECONDS
        return time.monotonic() >= start_at + delay_seconds

    async def start_merges(self) -> None:
        await self._backlog.poll_backlog()
        pending = sorted(self._backlog.pending.items(), key=lambda item: item[1].first_seen_at)
        for name, work in pending:
            key = f"merge of {name}"
            if key not in self._merges.tasks and self._should_start(name, work):
                self._merges.start_task(key, functools.partial(self._run_merge, name, work))
                break  # One for each poll, so that idle nodes get their share of a burst.

    async def _run_merge(self, name: str, work: PendingWork) -> None:
        archive = await self._archives.open_archive(name)
        lease = Lease(self._services.coordinator, name)
        if not await lease.acquire(work.lease):
            return
        trigger_failpoint("publish-after-lease")
        publication = Publication(self._services, archive, lease)
        merge = asyncio.create_task(publication.publish_version())
        renewal = asyncio.create_task(lease.renew_until_lost())
        try:
            # The lease is renewed through other nodes' etcd, so it would outlive a stalled disk.
            await self._disk.watch_merge_step(
                asyncio.wait([merge, renewal], return_when=asyncio.FIRST_COMPLETED)
            )
            # The commit itself deletes the lease.
            if merge.done() or publication.is_committing:
                await merge
        finally:
            has_failed = merge.done() and not merge.cancelled() and merge.exception() is not None
            merge.cancel()
            renewal.cancel()
            # One attempt, so that a compaction that fails a publication cannot fail the next one.
            archive.compaction.discard_compaction(publication.compaction)
            await lease.release()
            if has_failed:
                # The fault may be local. The delay grows until it leaves every other node a turn.
                work.retry_seconds = min(
                    2 * work.retry_seconds or _MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS
                )
                work.retry_at = time.monotonic() + work.retry_seconds
