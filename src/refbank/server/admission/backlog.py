"""Admission control on the pending work of a storage group."""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable
from dataclasses import replace

from refbank.banks.costs import (
    estimate_merge_bytes,
    estimate_mixed_version_seconds,
    estimate_version_seconds,
)
from refbank.errors import InvalidInputError, OverloadedError, RefbankError
from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES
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
from refbank.server.admission.pending_work import PendingPoller, PendingWork
from refbank.server.archive.archive import Archive
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.concurrency import SingleFlight
from refbank.server.ledger.tail import Tail
from refbank.server.workers.pool import WorkerPool
from refbank.vectors import Vectors

_STUCK_SECONDS = 900.0  # An older backlog that no node merges does not limit other part types.
# With more backlogs than this, those of the other part types are estimated at this interval.
_MAX_FRESH_ESTIMATE_COUNT, _ESTIMATE_INTERVAL_SECONDS = 32, 1.0
_MAX_TAIL_SAMPLING_COUNT = 4  # for which an upload waits, before it is measured by itself
_EMPTY_TAIL = Tail()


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
        self.poller = PendingPoller(coordinator)
        self._thread_count = merge_thread_count
        self._costs: dict[str, MergeCosts] = {}
        self._catalog.add_removal_listener(lambda name: self._costs.pop(name, None))
        self._samplings = SingleFlight()
        self._backlogs: dict[str, tuple[float, float]] = {}  # see _estimate_backlogs
        self._estimated_at = -math.inf
        self.workers = WorkerPool()  # not that of the merges, which would delay admission

    @property
    def pending(self) -> dict[str, PendingWork]:
        return self.poller.pending

    def list_tails(self) -> dict[str, Tail]:
        return {name: work.tail for name in self.pending if (work := self._get_work(name))}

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

    def _count_machines(self, part_type: PartType) -> int:
        """The deadline must hold with a bare majority. Nodes on one host share its cores."""
        if self._is_single_host:
            return 1
        return compute_majority(len(self._catalog.list_group(part_type.group)))

    def _create_context(self, part_type: PartType) -> MergeContext:
        head, work = self._catalog.heads.get(part_type.name), self._get_work(part_type.name)
        removal_seconds = 0.0
        if work and (work.tail.retractions or work.tail.withdrawals):  # Most take a few seconds.
            removal_seconds = min(time.monotonic() - work.first_seen_at, REMOVAL_SECONDS)
        is_upgraded = self._catalog.feature_level >= FEATURE_LEVEL_0_6
        return MergeContext(
            part_type,
            head.row_count if head else 0,
            self._thread_count,
            head.merge_slowdown if head else 1.0,
            time.monotonic() - work.waiting_since if work else 0.0,
            removal_seconds,
            bool(work and work.has_interrupted_removals),
            vector_count=head.vector_count if head else 0,
            version_seconds=estimate_version_seconds(head.row_count if head else 0)
            if is_upgraded
            else estimate_mixed_version_seconds(len(self._catalog.part_types)),
        )

    def _estimate_backlogs(self) -> dict[str, tuple[float, float]]:
        """Return the least and the largest duration of the next merge of the group's part types."""
        now, count = time.monotonic(), max(len(self._costs), len(self.pending))
        is_recent = now - self._estimated_at < _ESTIMATE_INTERVAL_SECONDS
        if not is_recent or count <= _MAX_FRESH_ESTIMATE_COUNT:
            self._backlogs, self._estimated_at = {}, now
            for name in {*self._costs, *self.pending}:
                self._update_estimate(name)
        return self._backlogs

    def _update_estimate(self, name: str) -> None:
        """Also drop the costs of a part type that has no backlog."""
        costs = self._costs.get(name)
        part_type = self._catalog.part_types.get(name, costs.part_type if costs else None)
        if part_type is None:
            return
        context = self._create_context(part_type)
        if context.age_seconds < _STUCK_SECONDS or self.pending[name].lease:
            self._backlogs[name] = self._get_costs(part_type).get_uploads().estimate_range(context)
            is_in_use = name in self.pending or self.poller.waiting_counts[name]
            if not (is_in_use or any(self._backlogs[name])):
                del self._backlogs[name], self._costs[name]

    def estimate_merger_loads(self) -> dict[str | None, float]:
        """Return the estimated duration of the running merges, by the ID of their node."""
        loads: dict[str | None, float] = {}
        for name, (_, seconds) in self._estimate_backlogs().items():
            if work := self._get_work(name):
                loads[work.merger_id] = loads.get(work.merger_id, 0.0) + seconds
        return loads

    def _create_group_context(self, part_type: PartType) -> MergeContext:
        backlogs = self._estimate_backlogs()
        others = [item for name, item in backlogs.items() if name != part_type.name]
        return replace(
            self._create_context(part_type),
            node_count=self._count_machines(part_type),
            least_other_seconds=sum(least for least, _ in others),
            other_seconds=sum(largest for _, largest in others),
            import_seconds=self.poller.import_seconds,
        )

    def estimate_seconds(self, part_type: PartType, tail: Tail) -> list[float]:
        """Return the share of each of `tail`'s contributions in the duration of their merge."""
        uploads = PendingUploads(self._get_costs(part_type).list_tail_uploads(tail))
        seconds: list[float] = uploads.estimate_seconds(self._create_context(part_type)).tolist()
        return seconds

    def estimate_worker_bytes(self, name: str) -> int:
        """Return the peak memory of a worker that merges the part type's backlog."""
        if (part_type := self._catalog.part_types.get(name)) is None:
            return 0
        head, work = self._catalog.heads.get(name), self.pending.get(name)
        row_counts = head.row_count if head else 0, work.tail.row_count if work else 0
        return estimate_merge_bytes(part_type, *row_counts)

    def _decide_admission(self, archive: Archive, upload: PendingUpload) -> AdmissionDecision:
        if archive.name not in self.pending:
            self.poller.expect_work()
        context, costs = (
            self._create_group_context(archive.part_type),
            self._get_costs(archive.part_type),
        )
        verdict = costs.get_uploads().decide_admission(upload, context)
        costs.is_coarse &= not verdict.is_near_limit
        if verdict.should_sample or verdict.needs_sample or costs.has_outdated_samples:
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
                other = await self._open_archive(name)
                self._get_costs(other.part_type).is_coarse = False
                await asyncio.wait([self._start_sampling(other)])

    async def _sample_upload(
        self, archive: Archive, upload: PendingUpload, vectors: Vectors
    ) -> PendingUpload:
        """Wait for the tail's sample, and measure `upload` too if the verdict depends on it."""
        for _ in range(_MAX_TAIL_SAMPLING_COUNT):
            await asyncio.shield(self._start_sampling(archive))
            if not self._decide_admission(archive, upload).needs_sample:
                return upload
            if not self._get_costs(archive.part_type).has_unsampled_tail:
                break
        await self._sample_other_tails(archive, upload)
        if not self._decide_admission(archive, upload).needs_sample:
            return upload
        costs = self._get_costs(archive.part_type)
        return await costs.sample_candidate(archive, self.workers, upload, vectors)

    def _create_refusal(self, name: str, verdict: AdmissionDecision) -> OverloadedError:
        """A running sample may lift the refusal, which is then no pause that starts the merge."""
        if sampling := self._samplings.tasks.get(f"sampling of {name}"):
            self.poller.waiting_counts[name] += 1
            sampling.add_done_callback(lambda _: self.poller.waiting_counts.subtract([name]))
        return OverloadedError(
            f"the merge backlog of part_type={name!r} would have {verdict.refusal}; retry later"
        )

    def check_admission(self, archive: Archive, station_id: str, row_count: int) -> None:
        """Raise OverloadedError if sending the vectors of such an upload would be in vain."""
        _check_space(archive, row_count)
        if self._get_costs(archive.part_type).has_allowance(row_count, time.monotonic()):
            return
        verdict = self._decide_admission(archive, PendingUpload(station_id, row_count))
        if verdict.refusal and not verdict.needs_sample:
            raise self._create_refusal(archive.name, verdict)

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
        _check_space(archive, len(vectors))
        is_screened = is_screened and not has_near_zero_rows(vectors)  # Screening passes those.
        name, upload = archive.name, PendingUpload(station_id, len(vectors), math.nan, is_screened)
        costs, now = self._get_costs(archive.part_type), time.monotonic()
        costs.release_upload(contribution_id)  # of a failed attempt
        if is_screened and costs.has_allowance(len(vectors), now):
            costs.use_allowance(len(vectors))
            costs.reserve_upload(contribution_id, upload, now)
            return
        if self._create_context(archive.part_type).may_rescore_much(len(vectors)):
            sample = vectors[select_sample_indices(len(vectors))]
            share = await costs.measure_share(archive, sample, len(vectors))
            upload = replace(upload, entering_share=share)
        if (verdict := self._decide_admission(archive, upload)).needs_sample:
            self.poller.waiting_counts[name] += 1
            try:
                upload = await self._sample_upload(archive, upload, vectors)
            finally:
                self.poller.waiting_counts[name] -= 1
            verdict = self._decide_admission(archive, upload)
        if verdict.own_seconds > MAX_UPLOAD_SECONDS and not math.isnan(upload.pair_seconds):
            raise InvalidInputError(
                f"merging the {len(vectors)} rows of vectors into part_type={name!r} would take "
                f"about {verdict.own_seconds:.0f} s; the limit of one contribution is "
                f"{MAX_UPLOAD_SECONDS:.0f} s, so check the features or split it"
            )
        if verdict.refusal:
            raise self._create_refusal(name, verdict)
        costs, now = self._get_costs(archive.part_type), time.monotonic()
        costs.reserve_upload(contribution_id, upload, now)
        costs.renew_allowance(len(vectors), self._create_group_context(archive.part_type), now)
        self._update_estimate(name)


def _check_space(archive: Archive, row_count: int) -> None:
    part_type = archive.part_type
    # A query for an impossible upload must not make the node report a full disk.
    row_count = min(row_count, MAX_CONTRIBUTION_BYTES // (4 * part_type.dimension))
    archive.space.check_space(part_type, 4 * part_type.dimension * row_count, row_count)
