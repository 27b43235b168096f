"""Decides when this node starts to merge a part type: first, or beside a late merger."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections import Counter, deque
from collections.abc import Callable

from refbank.errors import RefbankError
from refbank.failpoints import trigger_failpoint
from refbank.lateness import GRACE_SECONDS
from refbank.protocol.ledger import MergeProgress
from refbank.protocol.messages import Member, PartType
from refbank.server.admission.backlog import Backlog
from refbank.server.admission.backlog_limits import sum_admitted_seconds
from refbank.server.admission.pending_work import POLL_INTERVAL_SECONDS, PendingWork
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.cluster.peers import rank_members
from refbank.server.cluster.witness_wait import WitnessWait
from refbank.server.concurrency import SingleFlight
from refbank.server.disk_monitor import DiskMonitor
from refbank.server.merging.backlog_view import compute_work_batch_end
from refbank.server.merging.decisions import (
    LeaseView,
    LockedRound,
    compute_batch_end,
    compute_scoring_limit,
    detect_flood,
    should_take_lease,
)
from refbank.server.merging.drafts import MergeServices
from refbank.server.merging.leases import Lease, MergeOutdatedError
from refbank.server.merging.publication import Publication
from refbank.server.workers.cpu_usage import IdleCores
from refbank.storage.blobs import MissingBlobError

_MIN_RETRY_SECONDS = 5.0
_MAX_RETRY_SECONDS = 120.0
_LOAD_STEP_SECONDS = 120.0  # A smaller difference does not justify loading a bank on another node.
# Small merges mostly wait for other nodes, so several run at once. Their size includes the bank.
_MAX_SMALL_MERGE_BYTES, _MAX_SMALL_MERGE_COUNT = 2**24, 6
_SMALL_MERGE_SECONDS = 10.0  # One that takes longer is stuck, and no longer counts.
_SLOW_DISK_SECONDS = 180.0  # that a node with a slow disk waits before it joins a late merge
_RANK_SECONDS = 30.0  # A part type that prefers another node counts as this much younger.
_IDLE_PART_TYPE_SECONDS = 0.5  # since its last version, after which a lone entry starts a merge
_MIN_POLL_SECONDS, _POLLED_PART_TYPES_PER_SECOND = 0.25, 1000  # while work is pending

logger = logging.getLogger(__name__)


class MergeScheduler:
    def __init__(
        self,
        services: MergeServices,
        archives: Archives,
        backlog: Backlog,
        disk: DiskMonitor,
        witness_wait: WitnessWait,
        limit_scoring: Callable[[float], None],
    ) -> None:
        """`limit_scoring` sets the share of this node's cores that its scoring may use."""
        self._disk, self._witness_wait, self._limit_scoring = disk, witness_wait, limit_scoring
        self._services, self._archives, self._backlog = services, archives, backlog
        self._catalog, self._peers = services.coordinator.catalog, services.coordinator.peers
        self._merges = SingleFlight()
        self._publications: dict[str, Publication] = {}  # the running ones, by part type
        self._locked_rounds: dict[str, LockedRound] = {}  # the last one of each part type
        self._lease_tokens: dict[str, bytes] = {}  # the last one of each part type
        self._idle_cores, self._is_flooded = IdleCores(), False
        self._queue: deque[tuple[str, PendingWork]] = deque()  # not considered since the last poll
        self._lacks_memory = False  # for a merge that was ahead in that queue
        self._loads: dict[str | None, float] = {}  # as of the last poll
        self._large_counts: Counter[str | None] = Counter()  # of the large merges, likewise
        self._small_starts: dict[str, float] = {}  # the times of the running ones, by part type
        self._large_started_at, self._append_count = -math.inf, 0
        self.late_merges: dict[str, bool] = {}  # see NodeState

    def get_progress(self, name: str) -> MergeProgress | None:
        """Return None unless this node is merging the part type."""
        return self._publications[name].tracker.progress if name in self._publications else None

    def list_progress(self) -> dict[str, MergeProgress]:
        return {name: item.tracker.progress for name, item in self._publications.items()}

    def find_other_merger(self, name: str) -> Member | None:
        if (work := self._backlog.pending.get(name)) is None or work.lease is None:
            return None
        node_id = work.merger_id
        group = self._catalog.list_group(self._catalog.part_types[name].group)
        return next((m for m in group if m.node_id == node_id and m != self._peers.member), None)

    def _is_holder_late(self, name: str, work: PendingWork) -> bool:
        """Return whether this node could be faster than the holder of the lease."""
        if (holder := self.find_other_merger(name)) is None or name in self._publications:
            return False
        if (state := self._peers.get_state(holder)) is None or not state.can_write:
            return self._peers.has_current_view
        if (is_starved := state.late_merges.get(name)) is None:
            return False
        return not is_starved or self._peers.is_slow(holder) or self._idle_cores.has_spare_capacity

    def _update_scoring_limit(self) -> None:
        required_share, is_at_risk = 0.0, False
        for name, publication in self._publications.items():
            work, part_type = self._backlog.pending.get(name), self._catalog.part_types.get(name)
            tracker = publication.tracker
            if work and part_type and publication.lease.is_held and tracker.is_computing:
                seconds = sum_admitted_seconds(self._backlog.estimate_seconds(part_type, work.tail))
                age_seconds = time.monotonic() - work.first_seen_at
                required_share += tracker.update_urgency(age_seconds, seconds)
                is_at_risk |= tracker.is_at_risk
        self._limit_scoring(compute_scoring_limit(required_share, is_at_risk))

    def _update_lateness(self) -> None:
        now = time.monotonic()
        self._idle_cores.update_share()
        # Its own merge would be slower still, and its lease would keep the holder from a lock.
        late_at = now + _SLOW_DISK_SECONDS * self._peers.has_slow_disk(self._peers.member)
        for name, work in self._backlog.pending.items():
            is_late = name in self._catalog.part_types and self._is_holder_late(name, work)
            work.late_since = min(work.late_since, late_at) if is_late else math.inf
        self._update_scoring_limit()
        trackers = {name: publication.tracker for name, publication in self._publications.items()}
        late_merges = {name: t.is_starved for name, t in trackers.items() if t.needs_second_merger}
        if late_merges != self.late_merges:
            self.late_merges = late_merges
            self._peers.own_state_changed.notify()

    def _get_steady_round(self, name: str, work: PendingWork) -> LockedRound | None:
        """Return the last version's round, if the part type has steady uploads."""
        last = self._locked_rounds.get(name)
        is_steady = last and last.has_steady_uploads(work.head_version, work.first_seen_at)
        return last if is_steady else None

    def _compute_batch_end(self, part_type: PartType, work: PendingWork) -> float:
        """An idle bank's lone entry, as from one approval, does not wait for further ones."""
        pending_bytes = 4 * part_type.dimension * work.tail.row_count
        head, is_read = self._catalog.heads.get(part_type.name), work.tail_revision == work.revision
        is_lone = is_read and len(work.entries) == 1 and pending_bytes <= _MAX_SMALL_MERGE_BYTES
        if work.predates_node or (
            is_lone and head and abs(time.time() - head.published_at) > _IDLE_PART_TYPE_SECONDS
        ):
            return work.first_seen_at
        if self._get_steady_round(part_type.name, work) and not work.is_import:
            # The uploads that have waited for the lock are no sign of a burst.
            return compute_batch_end(0, work.first_seen_at, work.changed_at, self._is_flooded)
        return compute_work_batch_end(part_type, work, self._is_flooded)

    def _should_start(self, name: str, work: PendingWork, loads: dict[str | None, float]) -> bool:
        part_type = self._catalog.part_types.get(name)
        if (
            part_type is None
            or name in self._catalog.rollbacks
            or not self._witness_wait.may_publish
        ):
            return False
        group = self._catalog.list_group(part_type.group)
        ranked = rank_members(self._peers.list_writable(group), name)
        preferred = self._peers.list_preferred(group)
        # Admission assumes that long merges are spread over the nodes.
        counts = self._large_counts if work.is_large else Counter()
        ranked.sort(
            key=lambda m: (
                m not in preferred,
                self._peers.has_slow_disk(m),
                counts[m.node_id],
                loads.get(m.node_id, 0.0) // _LOAD_STEP_SECONDS,
            )
        )
        view = LeaseView(
            node_id=self._peers.member.node_id,
            candidate_ids=[member.node_id for member in ranked],
            group_size=len(group),
            has_free_worker=not self._services.workers.is_full,
            retry_at=work.retry_at,
            failure_count=work.failure_count,
            batch_end_at=self._compute_batch_end(part_type, work),
            lease=work.lease,
            lease_changed_at=work.lease_changed_at,
            is_lease_known=bool(work.lease and work.lease.value == self._lease_tokens.get(name)),
            late_since=work.late_since,
        )
        return should_take_lease(view, time.monotonic())

    def _start_queued_merges(self) -> None:
        while self._queue and not self._services.workers.is_full:
            name, work = self._queue[0]
            part_type, head = self._catalog.part_types.get(name), self._catalog.heads.get(name)
            row_count = work.tail.row_count + (head.row_count if head else 0)
            is_small = part_type and 4 * part_type.dimension * row_count <= _MAX_SMALL_MERGE_BYTES
            now, key = time.monotonic(), f"merge of {name}"
            small_count = sum(now - at < _SMALL_MERGE_SECONDS for at in self._small_starts.values())
            if is_small and small_count >= _MAX_SMALL_MERGE_COUNT:
                return
            self._queue.popleft()
            # Large ones start singly, so that idle nodes get their share of a burst.
            if (
                (is_small or now - self._large_started_at >= POLL_INTERVAL_SECONDS)
                and key not in self._merges.tasks
                and work.head_version == (head.version if head else 0)
                and self._should_start(name, work, self._loads)
            ):
                if not self._services.workers.has_memory(name, is_reserved=self._lacks_memory):
                    self._lacks_memory = True
                    continue
                if is_small:
                    self._small_starts[name] = now
                else:
                    self._large_started_at = now
                task = self._merges.start_task(key, functools.partial(self._run_merge, name, work))
                task.add_done_callback(functools.partial(self._finish_merge, name))

    def _finish_merge(self, name: str, task: asyncio.Task[None]) -> None:
        self._small_starts.pop(name, None)
        if not self._publications:  # The next poll may be far off.
            self._limit_scoring(math.inf)
        if not task.cancelled():
            self._start_queued_merges()

    async def start_merges(self) -> None:
        """Call it every POLL_INTERVAL_SECONDS, and when `Archives.appended` is notified."""
        append_count, self._append_count = self._append_count, self._archives.appended.count
        self._backlog.poller.update_receiving()
        try:
            await self._backlog.poller.poll_backlog(expects_entry=append_count < self._append_count)
        finally:  # A node with a slow link may fail to poll.
            self._update_lateness()
        if self._backlog.poller.receiving and not self._services.workers.has_worker:
            self._merges.start_task("starting a merge worker", self._start_worker)
        if not (pending := self._backlog.pending):
            self._queue.clear()
            return
        own = self._peers.member
        members = {own, *self._peers.list_preferred(self._catalog.list_group(own.group))}

        def compute_turn(item: tuple[str, PendingWork]) -> float:
            return item[1].first_seen_at + _RANK_SECONDS * rank_members(members, item[0]).index(own)

        self._queue, self._lacks_memory = deque(sorted(pending.items(), key=compute_turn)), False
        self._loads = self._backlog.estimate_merger_loads() if len(pending) > 1 else {}
        self._large_counts = Counter(w.merger_id for w in pending.values() if w.is_large)
        now, part_types = time.monotonic(), self._catalog.part_types
        self._is_flooded = detect_flood(
            (
                len(work.tail.contributions),
                4 * part_types[name].dimension * work.tail.row_count,
                now - work.first_seen_at,
            )
            for name, work in pending.items()
            if name in part_types and len(work.tail.contributions) > 1
        )
        self._start_queued_merges()
        min_seconds = POLL_INTERVAL_SECONDS if self._is_flooded else _MIN_POLL_SECONDS
        await asyncio.sleep(max(min_seconds, len(pending) / _POLLED_PART_TYPES_PER_SECOND))
        if any(work.lease is None for work in pending.values()):
            self._archives.appended.notify()  # The next poll follows at once.

    async def _start_worker(self) -> None:
        """A new worker takes seconds to load its kernels, which it can do while uploads arrive."""
        await self._services.workers.run_function("", "refbank.banks.merging:load_kernels")

    async def _fetch_inputs(self, archive: Archive, work: PendingWork) -> None:
        """Without the lease, so that a node with a slow link does not hold up the others."""
        with contextlib.suppress(MissingBlobError):  # The merge recomputes or reports it.
            await archive.fetcher.fetch_blobs(work.tail.list_blobs())
            if (head := self._catalog.heads.get(archive.name)) is not None:
                manifest = await archive.read_manifest(head.digest)
                await archive.fetcher.fetch_blobs(manifest.list_blobs())

    async def _run_merge(self, name: str, work: PendingWork) -> None:
        replaced, is_late = work.lease, math.isfinite(work.late_since)
        workers = self._services.workers
        try:
            archive = await self._archives.open_archive(name)
            await self._fetch_inputs(archive, work)
        except Exception:  # Without a backoff, it would take the one start of every poll.
            _record_failure(work)
            raise
        # Another node may have published it meanwhile, or another merge have started here.
        if self._backlog.pending.get(name) is not work or not workers.has_memory(name):
            return
        if starting := self._merges.tasks.get("starting a merge worker"):
            await asyncio.wait([starting], timeout=GRACE_SECONDS)  # instead of starting another
        lease = Lease(archive.coordinator, name)
        self._lease_tokens[name] = lease.token
        if not await lease.acquire(replaced, is_late):
            return
        trigger_failpoint("publish-after-lease")
        publication = Publication(self._services, archive, lease, self._backlog)
        if is_late:
            publication.tracker.log_step("started a merge beside a late one")
        self._publications[name] = publication
        workers.supervisors[name] = publication.tracker
        merge = asyncio.create_task(publication.publish_version(self._get_steady_round(name, work)))
        renewal, has_failed = asyncio.create_task(lease.renew_until_outdated()), False
        try:
            # A thread that waits for a stalled disk would keep the part type's worker.
            await self._disk.watch_merge_step(
                asyncio.wait([merge, renewal], return_when=asyncio.FIRST_COMPLETED)
            )
            # The commit itself ends the renewal.
            await (merge if merge.done() or publication.is_committing else renewal)
        except MergeOutdatedError as error:
            logger.info("%s", error)
        except Exception:
            _record_failure(work)
            has_failed = True
            raise
        finally:
            del self._publications[name], workers.supervisors[name]
            if publication.locked_round is not None:
                self._locked_rounds[name] = publication.locked_round
            merge.cancel()
            renewal.cancel()
            self._services.space.release_space(name, "merge")
            head = self._catalog.heads.get(name)
            if head is None or head.version != publication.tracker.version:  # A commit ends it.
                await lease.release()
            if has_failed and not publication.is_committing:  # Otherwise it may have committed.
                await self._delete_drafts(archive)

    async def _delete_drafts(self, archive: Archive) -> None:
        """The next attempt writes its blobs again, and they would not fit beside these."""
        archive.collector.forget_own_draft()
        with contextlib.suppress(RefbankError, OSError):
            await self._disk.watch_request(archive.collect_garbage(deletes_drafts=True))


def _record_failure(work: PendingWork) -> None:
    work.failure_count += 1  # The fault may be local, so the other nodes go first.
    work.retry_seconds = min(2 * work.retry_seconds or _MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS)
    work.retry_at = time.monotonic() + work.retry_seconds
