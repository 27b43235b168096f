"""Decides when this node starts to merge a part type."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import time
from typing import NoReturn

from refbank.errors import RefbankError, UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import MergeProgress
from refbank.protocol.messages import Member
from refbank.server.admission.backlog import Backlog, PendingWork
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.cluster.peers import rank_members
from refbank.server.cluster.witness_wait import WitnessWait
from refbank.server.concurrency import SingleFlight
from refbank.server.disk_monitor import DiskMonitor
from refbank.server.merging.decisions import LeaseView, compute_batch_end, should_take_lease
from refbank.server.merging.leases import Lease
from refbank.server.merging.publication import MergeServices, Publication
from refbank.storage.blobs import MissingBlobError

_MIN_RETRY_SECONDS = 5.0
_MAX_RETRY_SECONDS = 120.0
_FETCH_INTERVAL_SECONDS = 5.0
_MIN_FETCH_TIMEOUT_SECONDS = 60.0
_LOAD_STEP_SECONDS = 120.0  # A smaller difference does not justify loading a bank on another node.


class MergeScheduler:
    def __init__(
        self,
        services: MergeServices,
        archives: Archives,
        backlog: Backlog,
        disk: DiskMonitor,
        witness_wait: WitnessWait,
    ) -> None:
        self._disk, self._witness_wait = disk, witness_wait
        self._services, self._archives, self._backlog = services, archives, backlog
        self._catalog, self._peers = services.coordinator.catalog, services.coordinator.peers
        self._merges = SingleFlight()
        self._publications: dict[str, Publication] = {}  # the running ones, by part type
        self._lease_tokens: dict[str, bytes] = {}  # the last one of each part type

    def get_progress(self, name: str) -> MergeProgress | None:
        """Return None unless this node is merging the part type."""
        return self._publications[name].merge_progress if name in self._publications else None

    def find_other_merger(self, name: str) -> Member | None:
        if (work := self._backlog.pending.get(name)) is None or work.lease is None:
            return None
        node_id = work.merger_id
        group = self._catalog.list_group(self._catalog.part_types[name].group)
        return next((m for m in group if m.node_id == node_id and m != self._peers.member), None)

    def _should_start(self, name: str, work: PendingWork, loads: dict[str | None, float]) -> bool:
        part_type = self._catalog.part_types.get(name)
        if (
            part_type is None
            or name in self._catalog.rollbacks
            or not self._witness_wait.may_publish
        ):
            return False
        group = self._catalog.list_group(part_type.group)
        pending_bytes = 4 * part_type.dimension * work.tail.row_count
        ranked_ids = [m.node_id for m in rank_members(self._peers.list_writable(group), name)]
        # Admission assumes that long merges are spread over the nodes.
        ranked_ids.sort(key=lambda node_id: loads.get(node_id, 0.0) // _LOAD_STEP_SECONDS)
        view = LeaseView(
            node_id=self._peers.member.node_id,
            candidate_ids=ranked_ids,
            group_size=len(group),
            has_free_worker=not self._services.workers.is_full,
            retry_at=work.retry_at,
            failure_count=work.failure_count,
            batch_end_at=compute_batch_end(pending_bytes, work.first_seen_at, work.changed_at),
            lease=work.lease,
            lease_changed_at=work.lease_changed_at,
            is_lease_known=bool(work.lease and work.lease.value == self._lease_tokens.get(name)),
        )
        return should_take_lease(view, time.monotonic())

    async def start_merges(self) -> None:
        await self._backlog.poll_backlog()
        pending = sorted(self._backlog.pending.items(), key=lambda item: item[1].first_seen_at)
        loads = self._backlog.estimate_merger_loads() if len(pending) > 1 else {}
        for name, work in pending:
            key = f"merge of {name}"
            if key not in self._merges.tasks and self._should_start(name, work, loads):
                self._merges.start_task(key, functools.partial(self._run_merge, name, work))
                break  # One for each poll, so that idle nodes get their share of a burst.

    async def _fetch_inputs(self, archive: Archive, work: PendingWork) -> None:
        """Without the lease, so that a node with a slow link does not hold up the others."""
        with contextlib.suppress(MissingBlobError):  # The merge recomputes or reports it.
            await archive.fetcher.fetch_blobs(work.tail.list_blobs())
            if (head := self._catalog.heads.get(archive.name)) is not None:
                manifest = await archive.read_manifest(head.digest)
                await archive.fetcher.fetch_blobs(manifest.list_blobs())

    async def _raise_when_lagging(self, archive: Archive, work: PendingWork) -> NoReturn:
        """A commit needs the uploads that arrive during its merge, which a majority has already."""
        started_at = time.monotonic()
        while True:
            await asyncio.sleep(_FETCH_INTERVAL_SECONDS)
            # Another node must repeat the merge, so a long one gets a longer timeout.
            timeout_seconds = max(_MIN_FETCH_TIMEOUT_SECONDS, time.monotonic() - started_at)
            try:
                async with asyncio.timeout(timeout_seconds):
                    with contextlib.suppress(RefbankError, OSError):  # The merge reports it.
                        await archive.fetcher.fetch_blobs(work.tail.list_blobs())
            except TimeoutError:
                work.has_fetch_timed_out = True
                raise UnavailableError(
                    f"fetching the uploads of part_type={archive.name!r} took over "
                    f"{timeout_seconds:.0f} s"
                ) from None

    async def _run_merge(self, name: str, work: PendingWork) -> None:
        replaced = work.lease
        try:
            archive = await self._archives.open_archive(name)
            await self._fetch_inputs(archive, work)
        except Exception:  # Without a backoff, it would take the one start of every poll.
            _record_failure(work)
            raise
        if self._backlog.pending.get(name) is not work:  # Another node has published it.
            return
        lease = Lease(archive.coordinator, name)
        self._lease_tokens[name] = lease.token
        if not await lease.acquire(replaced):
            return
        trigger_failpoint("publish-after-lease")
        publication = Publication(self._services, archive, lease, self._backlog)
        self._publications[name] = publication
        merge = asyncio.create_task(publication.publish_version())
        renewal = asyncio.create_task(lease.renew_until_lost())
        tasks: list[asyncio.Task[None]] = [merge, renewal]
        if not work.has_fetch_timed_out:  # Otherwise the other nodes have had their turn.
            tasks.append(asyncio.create_task(self._raise_when_lagging(archive, work)))
        try:
            # The lease is renewed through other nodes' etcd, so it would outlive a stalled disk.
            finished, _ = await self._disk.watch_merge_step(
                asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            )
            # The commit itself deletes the lease.
            if merge.done() or publication.is_committing:
                await merge
            else:
                finished.pop().result()
        finally:
            has_failed = any(t.done() and not t.cancelled() and t.exception() for t in tasks)
            del self._publications[name]
            for task in tasks:
                task.cancel()
            # One attempt, so that a compaction that fails a publication cannot fail the next one.
            archive.compaction.discard_compaction(publication.compaction)
            self._services.space.release_space(name, "merge")
            await lease.release()
            if has_failed:
                _record_failure(work)


def _record_failure(work: PendingWork) -> None:
    work.failure_count += 1  # The fault may be local, so the other nodes go first.
    work.retry_seconds = min(2 * work.retry_seconds or _MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS)
    work.retry_at = time.monotonic() + work.retry_seconds
