"""Decides which searches a node admits, merges, runs and joins. No I/O; the time is an argument.

Jobs run in order of rank: their arrival plus a delay. An *ordinary* job has none. A job is delayed
if it is background work, if its account's load exceeds the allowance, or if it takes far longer
than expected. Every delay is finite, so nothing starves. See journal/node-workers.md.
"""

from __future__ import annotations

import bisect
import math
import operator
import statistics
from collections.abc import Collection, Hashable
from dataclasses import dataclass, field
from typing import Generic, NamedTuple, TypeVar

from refbank.errors import OverloadedError
from refbank.protocol.call_options import Extension, Priority
from refbank.protocol.scores import PATCHES_PER_PART, ProbeReply

MAX_BACKLOG_SECONDS = 0.25  # the expected wait of a job
# A node that refuses this share of the ordinary jobs is *shedding*. No queue can absorb its excess,
# so its probes invite only enough jobs to keep it busy, and none is received in vain.
_SHEDDING_SHARE, _SHEDDING_BACKLOG_SECONDS = 0.2, 0.09
_DECISIONS_PER_WORKER = 100  # over which that share is averaged
_GRANT_BACKLOG_SECONDS = 0.12  # Beyond it, announced parts wait at their senders.
_MAX_GRANTED_BACKLOG_SECONDS = 1.0  # Granted bodies can arrive together, and late.
_ANNOUNCEMENT_SECONDS = 0.015  # from a probe until its part has arrived, or went elsewhere

# A load is in thread-seconds: the measured time, which decays, plus that of the open jobs.
_DECAY_SECONDS = 2.0
_ALLOWED_CORE_COUNT, _ALLOWED_RATIO_TO_MEDIAN = 0.25, 4.0
_ALLOWED_SECONDS = _ALLOWED_CORE_COUNT * _DECAY_SECONDS
# On a larger node, a load or a job is allowed until it would hold all workers for this long.
_ALLOWED_NODE_SECONDS = 0.125
_ALLOWED_JOB_COUNT = 12  # open at once, so a flood shows before it has used any time
_ROUNDING_SECONDS = 0.001  # exceeds the error of a sum of loads
_READ_SECONDS = 0.0005  # about what receiving a part takes
_DOUBLING_DELAY_SECONDS = 2.0  # for each doubling of an excess
_BACKGROUND_DELAY_SECONDS = 4.0
_DELAYED_SHARE = 0.1  # of one worker: the most that a delayed search keeps on an overloaded node
_MAX_DELAYED_DEPTH = 4  # The rest of a worker's stack is for jobs that start as ordinary ones.
_RANKING_INTERVAL_SECONDS = 0.25
_ACCOUNT_LIFETIME_SECONDS = 60.0

_INITIAL_SECONDS_PER_PATCH = 2e-5
_SAMPLE_WEIGHT = 0.25
_OVERRUN_RATIO, _OVERRUN_SECONDS = 4.0, 0.02  # to the estimate, and in addition

# Merging saves up to half of a search, and this much work leaves time for queueing in 100 ms.
# Several workers share a larger batch, which gains nothing beyond the second limit.
_MAX_MERGED_SECONDS, _MAX_SHARED_SECONDS = 0.045, 0.2
_MAX_MERGED_PATCH_COUNT = 10_240  # one batch of the kernel
_MERGE_SCAN_COUNT = 64
# A search gets a worker for this much of its time before later jobs start, and from idle workers.
# Each worker adds CPU time, but parts that take a large share of the latency target gain more from
# running one at a time. So the workers of a job longer than this grow with the cube of its time.
_SECONDS_PER_WORKER, _SECONDS_PER_IDLE_WORKER, _LONG_JOB_SECONDS = 0.025, 0.015, 0.05
_MAX_OTHER_BATCH_COUNT = 2  # whose tasks fill the waits of a worker
_ORDINARY_TRAFFIC_SECONDS = 10.0  # after an ordinary job, the next one is expected for this long

_Backlog = tuple[int, float]  # the jobs that precede another one, and its expected wait
AccountKey = tuple[str, Priority]  # a credential's ID first


def compute_allowance(core_counts: Collection[float]) -> float:
    """Return the most cores that an ordinary credential uses, given the use of each one."""
    return max(_ALLOWED_CORE_COUNT, _ALLOWED_RATIO_TO_MEDIAN * statistics.median_low(core_counts))


def _compute_delay(seconds: float, allowed_seconds: float) -> float:
    excess = seconds / allowed_seconds
    return _DOUBLING_DELAY_SECONDS * math.log2(excess) if excess > 1 else 0.0


@dataclass(slots=True)
class DecayingSum:
    value: float = 0.0
    updated_at: float = -math.inf

    def get_value(self, now: float) -> float:
        return self.value * math.exp(min(self.updated_at - now, 0.0) / _DECAY_SECONDS)

    def add_value(self, value: float, now: float) -> None:
        self.value, self.updated_at = self.get_value(now) + value, now


@dataclass(slots=True, eq=False)
class Account:
    base_delay_seconds: float
    usage: DecayingSum = field(default_factory=DecayingSum)
    open_seconds: float = 0.0
    last_job_seconds: float = 0.0  # estimated
    # By workload. They depend on the patches: a misconfigured camera's cost 1,000 times more.
    seconds_per_patch: dict[Hashable, float] = field(default_factory=dict)

    def get_load(self, now: float) -> float:
        return self.usage.get_value(now) + self.open_seconds


class _Announcement(NamedTuple):
    backlog_seconds: float
    expires_at: float


@dataclass(eq=False, kw_only=True)
class Job:
    account_key: AccountKey
    workload: Hashable = None  # equal for jobs whose patches take a similar time
    patch_count: int = 0
    merge_key: Hashable = None  # equal for jobs that one search can answer; None for no other
    was_granted: bool = False  # before its body was sent
    used_seconds: float = 0.0
    # Set by the queue.
    open_seconds: float = 0.0  # its part of its account's
    account: Account = field(init=False)
    estimated_seconds: float = field(init=False)
    allowed_seconds: float = field(init=False)  # more time than this delays the job
    queued_at: float = field(init=False)
    rank: float = field(init=False)
    is_delayed: bool = field(init=False)


J = TypeVar("J", bound=Job)
_get_rank = operator.attrgetter("rank")


@dataclass(eq=False)
class Batch(Generic[J]):
    """Jobs that one search answers. The first one gives its rank."""

    jobs: list[J]
    estimated_seconds: float
    used_seconds: float = 0.0
    worker_count: int = 1
    is_joinable: bool = False

    @property
    def has_overrun(self) -> bool:
        """For merged jobs: whether one of them is probably delaying the others."""
        return self.used_seconds > 2 * self.estimated_seconds + _OVERRUN_SECONDS

    @property
    def ordinary_seconds(self) -> float:
        """Return the time after which the batch is delayed."""
        first = self.jobs[0]
        seconds = (first.allowed_seconds - first.used_seconds) * len(self.jobs)
        return 0.0 if first.is_delayed else seconds

    def count_workers(self, seconds_per_worker: float) -> int:
        seconds = max(self.estimated_seconds, self.used_seconds)
        excess = max(seconds / len(self.jobs) / _LONG_JOB_SECONDS, 1.0)
        return math.ceil(seconds / seconds_per_worker * excess**2)

    @property
    def planned_worker_count(self) -> int:
        """Return how many workers it gets before later jobs start."""
        return 1 if self.jobs[0].is_delayed else self.count_workers(_SECONDS_PER_WORKER)

    def has_room(self, seconds_per_worker: float) -> bool:
        return self.is_joinable and self.worker_count < self.count_workers(seconds_per_worker)


class FairQueue(Generic[J]):
    def __init__(self, worker_count: int) -> None:
        self._worker_count = worker_count
        shared_seconds = min(_SECONDS_PER_WORKER * worker_count, _MAX_SHARED_SECONDS)
        self._min_allowed_seconds = max(_ALLOWED_SECONDS, _ALLOWED_NODE_SECONDS * worker_count)
        self._max_merged_seconds = max(_MAX_MERGED_SECONDS, shared_seconds)
        self.waiting: list[J] = []  # in order of rank
        self.running: list[Batch[J]] = []  # in order of their start
        self._ordinary_count, self._ordinary_seconds = 0, 0.0  # of the waiting jobs
        self.inflow = 0, 0.0  # the requests that are being decrypted, and their longest wait
        self._refused_share = 0.0
        self._ordinary_job_seconds = PATCHES_PER_PART * _INITIAL_SECONDS_PER_PATCH  # estimated
        self._announcements: dict[Account, _Announcement] = {}
        self._accounts: dict[AccountKey, Account] = {}
        self._active_keys: set[AccountKey] = set()  # those that the allowance takes into account
        self._allowed_seconds, self._ranked_at = self._min_allowed_seconds, -math.inf
        self._ordinary_job_at = -math.inf
        self._seconds_per_patch: dict[Hashable, float] = {}  # of ordinary jobs, for new accounts
        self._ordinary_usage, self._usage = DecayingSum(), DecayingSum()
        self._busy_seconds = DecayingSum()  # also for the GIL, a disk or a core

    def get_utilization(self, now: float, *, is_ordinary: bool = False) -> float:
        """Return the recent share of the workers' time that all jobs, or ordinary ones, used."""
        usage = self._ordinary_usage if is_ordinary else self._usage
        return usage.get_value(now) / (_DECAY_SECONDS * self._worker_count)

    # Ranks

    def _open_account(self, key: AccountKey, now: float) -> Account:
        if (account := self._accounts.get(key)) is None:
            delay_seconds = _BACKGROUND_DELAY_SECONDS if key[1] == "background" else 0.0
            account = self._accounts[key] = Account(delay_seconds)
        # One more account can move the median only if there are few.
        moves_median = len(self._active_keys) < 3 and key not in self._active_keys
        if moves_median or now > self._ranked_at + _RANKING_INTERVAL_SECONDS:
            account.usage.add_value(0.0, now)
            self._rank_all_jobs(now)
        return account

    def _rank_all_jobs(self, now: float) -> None:
        loads = {}
        for key, account in list(self._accounts.items()):
            idle_seconds = 0.0 if account.open_seconds else now - account.usage.updated_at
            if idle_seconds > _ACCOUNT_LIFETIME_SECONDS:
                del self._accounts[key]
            elif idle_seconds < 2 * _DECAY_SECONDS:
                loads[key] = account.get_load(now) / _DECAY_SECONDS
        self._active_keys, self._ranked_at = set(loads), now
        live_loads = [load for key, load in loads.items() if key[1] == "live"]
        allowed_seconds = compute_allowance(live_loads or [0.0]) * _DECAY_SECONDS
        self._allowed_seconds = max(allowed_seconds, self._min_allowed_seconds)
        for batch in self.running:
            self._rank_job(batch.jobs[0], now)
        jobs, self.waiting, self._ordinary_count, self._ordinary_seconds = self.waiting, [], 0, 0.0
        for job in jobs:
            self._rank_job(job, now)
            self._insert_job(job)

    def _compute_account_delay(self, account: Account, now: float) -> float:
        load_seconds = account.get_load(now)
        return account.base_delay_seconds + _compute_delay(load_seconds, self._allowed_seconds)

    def _rank_job(self, job: J, now: float) -> None:
        own_delay = _compute_delay(
            max(job.estimated_seconds, job.used_seconds), job.allowed_seconds
        )
        delay_seconds = self._compute_account_delay(job.account, now) + own_delay
        job.rank, job.is_delayed = job.queued_at + delay_seconds, delay_seconds > 0

    # Admission

    def _measure_backlog(self, account: Account | None, is_delayed: bool, rank: float) -> _Backlog:
        if is_delayed:
            ahead = self.waiting[: bisect.bisect_right(self.waiting, rank, key=_get_rank)]
            count, seconds = len(ahead), sum(job.estimated_seconds for job in ahead)
        else:  # Delayed jobs yield to it, whatever their rank.
            count, seconds = self._ordinary_count, self._ordinary_seconds
        for batch in self.running:
            first = batch.jobs[0]
            if not first.is_delayed or (is_delayed and first.account is account):
                seconds += max(batch.estimated_seconds - batch.used_seconds, 0.0)
        usage = self._usage.value + _OVERRUN_SECONDS  # Both sums decay and are updated together.
        seconds *= (self._busy_seconds.value + _OVERRUN_SECONDS) / usage / self._worker_count
        return count, seconds + self.inflow[1]

    def _check_backlog(
        self, account: Account, rank: float, max_seconds: float, now: float
    ) -> tuple[float, bool]:
        """Return the expected wait of a job of `rank`, and whether that is too long."""
        count, seconds = self._measure_backlog(account, rank > now, rank)
        # Searches of any length may wait until each worker has a next one.
        has_next_jobs = count + self.inflow[0] >= self._worker_count
        return seconds, seconds > max_seconds and has_next_jobs

    @property
    def _is_shedding(self) -> bool:
        return self._refused_share > _SHEDDING_SHARE

    def _record_decision(self, *, is_refused: bool) -> None:
        count = _DECISIONS_PER_WORKER * self._worker_count
        self._refused_share += (is_refused - self._refused_share) / count

    def has_room(self, new_count: int, transit_count: int) -> bool:
        """Return whether one more ordinary part may be sent. See `GrantQueue` for the arguments."""
        count, seconds = self._measure_backlog(None, False, 0.0)
        seconds += new_count * self._ordinary_job_seconds / self._worker_count
        # Announcements that wait in their sockets must not leave the workers idle.
        count += max(new_count, min(self.inflow[0], transit_count)) // 2
        return seconds <= _GRANT_BACKLOG_SECONDS or count < self._worker_count

    def check_account(self, key: AccountKey, now: float) -> None:
        """Raise OverloadedError if the account's announced part should not wait for room."""
        is_delayed = self._compute_account_delay(self._open_account(key, now), now) > 0
        if (is_delayed or self._is_shedding) and self.answer_probe(key, now).is_full:
            raise _create_refusal(key, is_delayed, self._is_shedding)

    def _sum_announcements(self, now: float) -> float:
        self._announcements = {k: v for k, v in self._announcements.items() if v.expires_at > now}
        return sum(announcement.backlog_seconds for announcement in self._announcements.values())

    def answer_probe(
        self, key: AccountKey, now: float, extension: Extension | None = None
    ) -> ProbeReply:
        """Return the backlog that the account's next job would meet."""
        account = self._open_account(key, now)
        delay_seconds = self._compute_account_delay(account, now)
        max_seconds = _SHEDDING_BACKLOG_SECONDS if self._is_shedding else MAX_BACKLOG_SECONDS
        seconds, is_full = self._check_backlog(account, now + delay_seconds, max_seconds, now)
        if is_full and not delay_seconds:
            self._record_decision(is_refused=True)
        self._announcements.pop(account, None)
        seconds += self._sum_announcements(now)
        if extension and extension.announces_part and not (is_full or delay_seconds):
            # A part that moves here counts twice, since the other replica still counts it too.
            other_seconds = extension.other_backlog_seconds
            if weight := 1 if other_seconds is None else 2 * (seconds < other_seconds):
                added_seconds = weight * account.last_job_seconds / self._worker_count
                self._announcements[account] = _Announcement(
                    added_seconds, now + _ANNOUNCEMENT_SECONDS
                )
        return ProbeReply(backlog_seconds=seconds, is_full=is_full, is_shedding=self._is_shedding)

    def add_job(self, job: J, now: float) -> None:
        """Raise OverloadedError if the backlog is full. A job without patches always fits."""
        job.account = account = self._open_account(job.account_key, now)
        usual_cost = self._seconds_per_patch.get(job.workload)
        if (cost := account.seconds_per_patch.get(job.workload)) is None:
            job.merge_key, cost = None, usual_cost
        job.estimated_seconds = job.patch_count * (cost or _INITIAL_SECONDS_PER_PATCH)
        usual_seconds = job.patch_count * usual_cost if usual_cost else math.inf
        job.allowed_seconds = min(
            _OVERRUN_RATIO * usual_seconds + _OVERRUN_SECONDS, self._min_allowed_seconds
        )
        job.queued_at = now
        if job.patch_count:
            account.last_job_seconds = job.estimated_seconds
            self._announcements.pop(account, None)
            min_seconds = self._min_allowed_seconds / _ALLOWED_JOB_COUNT
            _set_open_seconds(job, max(job.estimated_seconds, min_seconds))
        self._rank_job(job, now)
        is_granted = job.was_granted and not job.is_delayed
        max_seconds = _MAX_GRANTED_BACKLOG_SECONDS if is_granted else MAX_BACKLOG_SECONDS
        is_full = (
            job.patch_count > 0 and self._check_backlog(account, job.rank, max_seconds, now)[1]
        )
        if not job.is_delayed:
            self._record_decision(is_refused=is_full)
            self._ordinary_job_at = now
            if job.patch_count:
                difference = job.estimated_seconds - self._ordinary_job_seconds
                self._ordinary_job_seconds += _SAMPLE_WEIGHT * difference
        if is_full:
            _set_open_seconds(job, 0.0)
            raise _create_refusal(job.account_key, job.is_delayed, self._is_shedding)
        self._insert_job(job)

    def _insert_job(self, job: J) -> None:
        bisect.insort_right(self.waiting, job, key=_get_rank)
        if not job.is_delayed:
            self._ordinary_count += 1
            self._ordinary_seconds += job.estimated_seconds

    def _remove_waiting_job(self, job: J) -> None:
        self.waiting.remove(job)
        if not job.is_delayed:
            self._ordinary_count -= 1
            seconds = self._ordinary_seconds - job.estimated_seconds
            self._ordinary_seconds = seconds if self._ordinary_count else 0.0

    def cancel_job(self, job: J) -> None:
        """Remove `job` if it is waiting."""
        if job in self.waiting:
            self._remove_waiting_job(job)
            _set_open_seconds(job, 0.0)

    # Work for the workers

    def _start_batch(self, first: J, idle_count: int) -> Batch[J]:
        batch, patch_count = Batch([first], first.estimated_seconds), first.patch_count
        if first.merge_key is not None and len(self.waiting) > 1:
            candidates = [
                job
                for job in self.waiting[:_MERGE_SCAN_COUNT]
                if job.merge_key == first.merge_key
                and job is not first
                and job.is_delayed == first.is_delayed
            ]
            if not first.is_delayed:  # The workers of delayed searches are about to yield.
                idle_count += sum(b.worker_count for b in self.running if b.jobs[0].is_delayed)
            for job in candidates[: len(candidates) // (idle_count + 1)]:
                seconds = batch.estimated_seconds + job.estimated_seconds
                patch_count += job.patch_count
                if seconds > self._max_merged_seconds or patch_count > _MAX_MERGED_PATCH_COUNT:
                    break
                batch.jobs.append(job)
                batch.estimated_seconds = seconds
        for job in batch.jobs:
            self._remove_waiting_job(job)
        self.running.append(batch)
        return batch

    def _find_joinable_batch(self, idle_count: int) -> Batch[J] | None:
        """`idle_count` other workers are idle. A delayed search leaves the last one idle."""
        selected = None
        for batch in self.running:
            if batch.jobs[0].is_delayed:
                if self.waiting or not (idle_count or batch.worker_count == 0):
                    continue
            elif batch.has_room(_SECONDS_PER_WORKER):
                return batch
            is_better = selected is None or selected.jobs[0].is_delayed
            if is_better and not self.waiting and batch.has_room(_SECONDS_PER_IDLE_WORKER):
                selected = batch
        return selected

    def has_work(self, idle_count: int) -> bool:
        """Return whether one of `idle_count` idle workers would get a batch."""
        return bool(self.waiting) or self._find_joinable_batch(idle_count - 1) is not None

    def _should_start_early(self) -> bool:
        """A search's first steps occupy few workers, so they overlap with the long one before."""
        if not self.waiting or self.waiting[0].is_delayed or self._worker_count <= 2:
            return False
        batches = [batch for batch in self.running if not batch.jobs[0].is_delayed]
        return len(batches) <= _MAX_OTHER_BATCH_COUNT and all(
            batch.planned_worker_count >= self._worker_count for batch in batches
        )

    def claim_work(self, idle_count: int) -> tuple[Batch[J], bool] | None:
        """Return a batch, and whether the worker starts it. Otherwise it joins for one slice."""
        if not self._should_start_early() and (batch := self._find_joinable_batch(idle_count)):
            batch.worker_count += 1
            return batch, False
        return (self._start_batch(self.waiting[0], idle_count), True) if self.waiting else None

    def claim_idle_workers(self, batch: Batch[J], max_count: int, idle_count: int) -> int:
        """Return how many of `idle_count` idle workers join `batch` for one slice."""
        count = 0
        while count < max_count and self._find_joinable_batch(idle_count - count - 1) is batch:
            batch.worker_count += 1
            count += 1
        return count

    def list_other_batches(self, batch: Batch[J]) -> list[Batch[J]]:
        """Return the batches on which a worker of `batch` works while that one has no task."""
        if batch.planned_worker_count <= 1:
            return []
        others = (b for b in self.running if b is not batch and b.planned_worker_count > 1)
        return [other for other in others if other.is_joinable][:_MAX_OTHER_BATCH_COUNT]

    def expects_ordinary_jobs(self, now: float) -> bool:
        return now < self._ordinary_job_at + _ORDINARY_TRAFFIC_SECONDS

    def claim_urgent_work(self, batch: Batch[J], delayed_depth: int = 0) -> Batch[J] | None:
        """Return the jobs that the worker of `batch` runs first.

        Those are ordinary jobs. A slow search also yields to another account's shorter delayed job.
        The worker's stack already has `delayed_depth` such jobs.
        """
        if (own := batch.jobs[0]).is_delayed:
            own_seconds = max(own.estimated_seconds, own.used_seconds)
            for job in self.waiting:
                if job.rank >= own.rank:
                    break
                if not job.is_delayed or (
                    job.account is not own.account
                    and own_seconds > max(own.allowed_seconds, 2 * job.estimated_seconds)
                    and (delayed_depth < _MAX_DELAYED_DEPTH or job.patch_count == 0)
                ):
                    batch.worker_count -= 1  # until the worker returns
                    return self._start_batch(job, 0)
        return None

    # Measured time

    def charge_read(self, key: AccountKey, now: float) -> bool:
        """Charge a long read of a socket. Return whether the account is delayed."""
        account = self._open_account(key, now)
        account.usage.add_value(_READ_SECONDS, now)
        return self._compute_account_delay(account, now) > 0

    def charge_batch(
        self, batch: Batch[J], seconds: float, busy_seconds: float, now: float
    ) -> None:
        """`seconds` is thread time; `busy_seconds` is all that the worker needed to provide it."""
        batch.used_seconds += seconds
        share = seconds / len(batch.jobs)
        for job in batch.jobs:
            job.used_seconds += share
            job.account.usage.add_value(share, now)
        self._usage.add_value(seconds, now)
        self._busy_seconds.add_value(min(busy_seconds, seconds + MAX_BACKLOG_SECONDS), now)
        if (first := batch.jobs[0]).is_delayed:
            # However long it has waited, it now falls behind the next ordinary job.
            next_rank = next((job.rank for job in self.waiting if not job.is_delayed), now)
            wait_seconds = max(next_rank - first.rank, 0.0) + seconds / _DELAYED_SHARE
            first.queued_at = min(first.queued_at + wait_seconds, now)
        else:
            self._ordinary_usage.add_value(seconds, now)
        if batch in self.running:  # After a split, a late worker finds `first` waiting.
            self._rank_job(first, now)
            allowed_seconds = self._min_allowed_seconds
            is_new_overrun = first.open_seconds < allowed_seconds and len(batch.jobs) == 1
            if is_new_overrun and first.used_seconds > first.allowed_seconds:
                # The account's other jobs are probably as slow. They need not each prove it.
                _set_open_seconds(first, allowed_seconds)
                if first.account.open_seconds > allowed_seconds + _ROUNDING_SECONDS:
                    self._rank_all_jobs(now)

    def split_batch(self, batch: Batch[J], jobs: Collection[J]) -> None:
        """Queue `jobs` again to run singly, and drop the batch's other ones."""
        self.running.remove(batch)
        for job in batch.jobs:
            if job in jobs:
                job.merge_key, job.used_seconds = None, 0.0
                self._insert_job(job)
            else:
                _set_open_seconds(job, 0.0)

    def finish_batch(self, batch: Batch[J], *, is_complete: bool) -> None:
        self.running.remove(batch)
        patch_count = sum(job.patch_count for job in batch.jobs)
        # The time of an incomplete search is a lower bound.
        has_sample = patch_count and (is_complete or batch.used_seconds > batch.estimated_seconds)
        for job in batch.jobs:
            _set_open_seconds(job, 0.0)
            if has_sample:
                sample = batch.used_seconds / patch_count
                _update_cost(job.account.seconds_per_patch, job.workload, sample)
                if is_complete and (not job.is_delayed or job.used_seconds > job.allowed_seconds):
                    # If every station's parts become slow, the usual cost follows in steps.
                    limit = 2 * self._seconds_per_patch.get(job.workload, sample)
                    usual_sample = min(sample, limit) if job.is_delayed else sample
                    _update_cost(self._seconds_per_patch, job.workload, usual_sample)


def _create_refusal(key: AccountKey, is_delayed: bool, is_shedding: bool) -> OverloadedError:
    return OverloadedError(
        f"this node's scoring queue is full for credential_id={key[0]!r} at priority={key[1]!r}"
        + ("; send fewer requests at a time" if is_delayed else ""),
        is_shedding=is_shedding,
    )


def _set_open_seconds(job: Job, seconds: float) -> None:
    total_seconds, job.open_seconds = job.account.open_seconds + seconds - job.open_seconds, seconds
    job.account.open_seconds = total_seconds if total_seconds > _ROUNDING_SECONDS else 0.0


def _update_cost(costs: dict[Hashable, float], workload: Hashable, sample: float) -> None:
    # The first search of a bank can be far slower than the rest, from page faults.
    cost = min(costs.get(workload, sample), _OVERRUN_RATIO * sample)
    costs[workload] = cost + _SAMPLE_WEIGHT * (sample - cost)
