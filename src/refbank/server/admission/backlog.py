"""A storage node's polled view of pending work and leases, and admission control on it."""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field, replace

import msgspec

from refbank.banks.costs import estimate_version_seconds
from refbank.errors import InvalidInputError, OverloadedError, RefbankError, UnavailableError
from refbank.protocol.messages import PartType
from refbank.quorum import compute_majority
from refbank.server.admission.backlog_limits import (
    MAX_UPLOAD_SECONDS,
    REMOVAL_SECONDS,
    AdmissionDecision,
    MergeContext,
    PendingUpload,
    PendingUploads,
)
from refbank.server.admission.evictions import ScoreBank, select_sample_indices
from refbank.server.admission.merge_costs import MergeCosts, has_near_zero_rows
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.concurrency import SingleFlight, log_failure
from refbank.server.ledger.tail import Tail
from refbank.server.workers.pool import WorkerPool
from refbank.storage.metadata import Record
from refbank.timers import scale_timer
from refbank.vectors import Vectors

POLL_INTERVAL_SECONDS = scale_timer(0.5)
_IDLE_POLLS_PER_SECOND = 20.0  # of all storage nodes without pending work together
_MAX_POLLED_PART_TYPE_COUNT = 8  # with more, reading the two prefixes is cheaper
_STUCK_SECONDS = 900.0  # An older backlog that no node merges does not limit other part types.
_EMPTY_TAIL = Tail()


@dataclass
class PendingWork:
    """Times are those at which this node observed each state, on its monotonic clock."""

    head_version: int
    revision: int = 0
    first_seen_at: float = field(default_factory=time.monotonic)
    changed_at: float = field(default_factory=time.monotonic)
    waiting_since: float = field(default_factory=time.monotonic)  # of the oldest upload
    tail: Tail = field(default_factory=Tail)
    tail_revision: int = 0
    tail_read_at: float = 0.0
    retry_seconds: float = 0.0  # the delay after this node's last failed merge
    retry_at: float = 0.0
    failure_count: int = 0  # of this node's merges
    has_interrupted_removals: bool = False  # as in the head
    lease: Record | None = None
    lease_changed_at: float = field(default_factory=time.monotonic)
    late_since: float = math.inf  # of the lease's holder, while this node could be faster

    @property
    def merger_id(self) -> str | None:
        return self.lease.value.decode().partition("/")[0] if self.lease else None


class Backlog:
    def __init__(
        self,
        coordinator: Coordinator,
        merge_thread_count: int,
        open_archive: Callable[[str], Awaitable[Archive]] | None = None,
        *,
        is_single_host: bool = True,
        score_bank: ScoreBank | None = None,
    ) -> None:
        """Without `open_archive`, an upload starts no sampling of other part types.

        Without `score_bank`, every new row counts as evicting one.
        """
        self._score_bank = score_bank
        self._open_archive, self._is_single_host = open_archive, is_single_host
        self._coordinator, self._catalog = coordinator, coordinator.catalog
        self.pending: dict[str, PendingWork] = {}
        self._idle_poll_due_at = 0.0
        self._thread_count = merge_thread_count
        self._costs: dict[str, MergeCosts] = {}
        self._catalog.add_removal_listener(lambda name: self._costs.pop(name, None))
        self._samplings = SingleFlight()
        self._waiting_counts: Counter[str] = Counter()
        self.workers = WorkerPool()  # not that of the merges, which would delay admission

    async def poll_backlog(self) -> None:
        store, now, own = self._coordinator.store, time.monotonic(), self._coordinator.peers.member
        if not self.pending and now < self._idle_poll_due_at:
            return
        storage_count = sum(member.group is not None for member in self._catalog.list_members())
        self._idle_poll_due_at = now + storage_count / _IDLE_POLLS_PER_SECOND
        names = [name for name, p in self._catalog.part_types.items() if p.group == own.group]
        polled_keys = [keys.PENDING, keys.LEASES]
        if len(names) <= _MAX_POLLED_PART_TYPE_COUNT:
            polled_keys = [prefix + name for prefix in polled_keys for name in names]
        result = await store.read_cached([keys.CATALOG_CHANGED, *polled_keys])
        if own.voting:  # Heartbeats carry the catalog to the other nodes.
            await self._coordinator.poll_catalog(result.get_revision(keys.CATALOG_CHANGED))
        pending = {}
        for name in names:
            if not (revision := result.get_revision(keys.PENDING + name)):
                continue
            head, work = self._catalog.heads.get(name), self.pending.get(name)
            if work is None or work.head_version != (head.version if head else 0):
                work = PendingWork(head.version if head else 0)
            # Uploads that wait for a sample are not a pause, after which a merge would start.
            if work.revision != revision or self._waiting_counts[name]:
                work.revision, work.changed_at = revision, now
            if work.lease != (lease := result.records.get(keys.LEASES + name)):
                work.lease, work.lease_changed_at = lease, now
            # A long tail is reread less often, so that the cost stays linear in its length.
            is_due = now - work.tail_read_at > len(work.tail.contributions) / 300
            if work.tail_revision != revision and is_due:
                try:
                    records = (await store.read_cached([keys.format_entry_prefix(name)])).records
                    work.tail = Tail.decode(records, name)
                    work.tail_revision, work.tail_read_at = revision, now
                except (UnavailableError, msgspec.DecodeError) as error:  # The others still merge.
                    log_failure(f"reading the tail of {name}", error)
            if work.tail_revision == revision and not work.tail.contributions:
                # Removals and resizes yield to an upload, however long they have run.
                work.waiting_since = now
            work.has_interrupted_removals = bool(head and head.has_interrupted_removals)
            pending[name] = work
        self.pending = pending

    def _get_costs(self, part_type: PartType) -> MergeCosts:
        name = part_type.name
        head, costs, work = (
            self._catalog.heads.get(name),
            self._costs.get(name),
            self._get_work(name),
        )
        if costs is None or costs.head != head:
            costs = self._costs[name] = MergeCosts(part_type, head, self._score_bank)
        costs.update_tail(work.tail if work else _EMPTY_TAIL, time.monotonic())
        return costs

    def _get_work(self, name: str) -> PendingWork | None:
        """Return the pending work, unless a commit has ended it since the last poll."""
        head, work = self._catalog.heads.get(name), self.pending.get(name)
        return work if work and work.head_version == (head.version if head else 0) else None

    def _create_context(self, part_type: PartType) -> MergeContext:
        head, work = self._catalog.heads.get(part_type.name), self._get_work(part_type.name)
        removal_seconds = 0.0
        if work and (work.tail.retractions or work.tail.withdrawals):  # Most take a few seconds.
            removal_seconds = min(time.monotonic() - work.first_seen_at, REMOVAL_SECONDS)
        return MergeContext(
            part_type,
            head.row_count if head else 0,
            self._thread_count,
            head.merge_slowdown if head else 1.0,
            time.monotonic() - work.waiting_since if work else 0.0,
            removal_seconds,
            bool(work and work.has_interrupted_removals),
            vector_count=head.vector_count if head else 0,
            version_seconds=estimate_version_seconds(len(self._catalog.part_types)),
        )

    def _estimate_backlogs(self) -> dict[str, tuple[float, float]]:
        """Return the least and the largest duration of the next merge of the group's part types."""
        part_types = {name: costs.part_type for name, costs in self._costs.items()}
        part_types |= {n: p for n in self.pending if (p := self._catalog.part_types.get(n))}
        backlogs = {}
        for name, part_type in part_types.items():
            context = self._create_context(part_type)
            if context.age_seconds < _STUCK_SECONDS or self.pending[name].lease:
                backlogs[name] = self._get_costs(part_type).get_uploads().estimate_range(context)
        return backlogs

    def estimate_merger_loads(self) -> dict[str | None, float]:
        """Return the estimated duration of the running merges, by the ID of their node."""
        loads: dict[str | None, float] = {}
        for name, (_, seconds) in self._estimate_backlogs().items():
            if work := self._get_work(name):
                loads[work.merger_id] = loads.get(work.merger_id, 0.0) + seconds
        return loads

    def _create_group_context(self, part_type: PartType) -> MergeContext:
        """The deadline must hold with a bare majority. Nodes on one host share its cores."""
        others = [
            item for name, item in self._estimate_backlogs().items() if name != part_type.name
        ]
        group_size = 1 if self._is_single_host else len(self._catalog.list_group(part_type.group))
        return replace(
            self._create_context(part_type),
            node_count=compute_majority(group_size),
            least_other_seconds=sum(least for least, _ in others),
            other_seconds=sum(largest for _, largest in others),
        )

    def estimate_seconds(self, part_type: PartType, tail: Tail) -> list[float]:
        """Return the share of each of `tail`'s contributions in the duration of their merge."""
        uploads = PendingUploads(self._get_costs(part_type).list_tail_uploads(tail))
        seconds: list[float] = uploads.estimate_seconds(self._create_context(part_type)).tolist()
        return seconds

    def _decide_admission(self, archive: Archive, upload: PendingUpload) -> AdmissionDecision:
        if archive.name not in self.pending:
            self._idle_poll_due_at = 0.0
        uploads = self._get_costs(archive.part_type).get_uploads()
        verdict = uploads.decide_admission(upload, self._create_group_context(archive.part_type))
        if verdict.should_sample or verdict.needs_sample:
            self._start_sampling(archive)
        return verdict

    def _start_sampling(self, archive: Archive) -> asyncio.Task[None]:
        return self._samplings.start_task(
            f"sampling of {archive.name}",
            lambda: self._get_costs(archive.part_type).sample_tail(
                archive, self.workers, self._create_context(archive.part_type)
            ),
        )

    async def _sample_other_tails(self, archive: Archive, upload: PendingUpload) -> None:
        """Sample the least certain backlogs, until they leave room for `upload`."""
        backlogs = self._estimate_backlogs().items()
        gains = {n: high - low for n, (low, high) in backlogs if high > low and n in self.pending}
        for name in sorted(gains, key=gains.__getitem__, reverse=True):
            if self._open_archive is None or not self._decide_admission(archive, upload).refusal:
                return
            with contextlib.suppress(RefbankError):  # It then counts at its worst case.
                await asyncio.wait([self._start_sampling(await self._open_archive(name))])

    async def _sample_upload(
        self, archive: Archive, upload: PendingUpload, vectors: Vectors
    ) -> PendingUpload:
        """Wait for the tail's sample, and measure `upload` too if the verdict depends on it."""
        await asyncio.shield(self._start_sampling(archive))
        if not self._decide_admission(archive, upload).needs_sample:
            return upload
        await self._sample_other_tails(archive, upload)
        if not self._decide_admission(archive, upload).needs_sample:
            return upload
        costs = self._get_costs(archive.part_type)
        return await costs.sample_candidate(archive, self.workers, upload, vectors)

    def check_admission(self, archive: Archive, station_id: str, row_count: int) -> None:
        """Raise OverloadedError if sending the vectors of such an upload would be in vain."""
        verdict = self._decide_admission(archive, PendingUpload(station_id, row_count))
        if verdict.refusal and not verdict.needs_sample:
            raise _create_refusal(archive.name, verdict)

    async def admit_upload(
        self,
        archive: Archive,
        station_id: str,
        contribution_id: str,
        vectors: Vectors,
        *,
        is_screened: bool = True,
    ) -> None:
        """Count an upload toward the backlog, or raise if a publication could miss its deadline."""
        is_screened = is_screened and not has_near_zero_rows(vectors)  # Screening passes those.
        name, upload = archive.name, PendingUpload(station_id, len(vectors), math.nan, is_screened)
        self._get_costs(archive.part_type).release_upload(contribution_id)  # of a failed attempt
        if self._create_context(archive.part_type).may_rescore_much(len(vectors)):
            costs, sample = (
                self._get_costs(archive.part_type),
                vectors[select_sample_indices(len(vectors))],
            )
            share = await costs.measure_share(archive, sample, len(vectors))
            upload = replace(upload, entering_share=share)
        if (verdict := self._decide_admission(archive, upload)).needs_sample:
            self._waiting_counts[name] += 1
            try:
                upload = await self._sample_upload(archive, upload, vectors)
            finally:
                self._waiting_counts[name] -= 1
            verdict = self._decide_admission(archive, upload)
        if verdict.own_seconds > MAX_UPLOAD_SECONDS and not math.isnan(upload.pair_seconds):
            raise InvalidInputError(
                f"merging the {len(vectors)} rows of vectors into part_type={name!r} would take "
                f"about {verdict.own_seconds:.0f} s; the limit of one contribution is "
                f"{MAX_UPLOAD_SECONDS:.0f} s, so check the features or split it"
            )
        if verdict.refusal:
            raise _create_refusal(name, verdict)
        self._get_costs(archive.part_type).reserve_upload(contribution_id, upload, time.monotonic())


def _create_refusal(name: str, verdict: AdmissionDecision) -> OverloadedError:
    return OverloadedError(
        f"the merge backlog of part_type={name!r} would have {verdict.refusal}; retry later"
    )
