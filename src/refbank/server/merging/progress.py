"""How far one node's merge of a version is, and whether it is late or needs more CPU time."""

from __future__ import annotations

import contextlib
import logging
import math
import time
from collections.abc import Iterator

from msgspec.structs import replace

from refbank.banks.subtasks import DraftProgress
from refbank.lateness import GRACE_SECONDS, Deadline
from refbank.protocol.ledger import MergeProgress
from refbank.server.merging.decisions import (
    compute_required_share,
    could_lose_race,
    is_deadline_at_risk,
)
from refbank.server.workers.cpu_usage import CpuSample

# The fraction at which each step starts.
_STARTS = {
    "reducing": 0.05,
    "certifying": 0.2,
    "indexing": 0.75,
    "replicating": 0.9,
    "loading": 0.95,
}
_MIN_LOGGED_SECONDS = 1.0  # of a repair; a shorter one counts toward the whole draft
_SPEED_WINDOW_SECONDS = 5.0
_SAMPLE_LIFETIME_SECONDS = 2.0  # A running call is sampled each second.
# Raising the priority restarts the call, so a short lack of CPU time must not do it to a long one.
_MAX_DISCARDED_PER_STARVED_SECOND = 4.0
# Requests and refusals take an unknown share. So scoring yields this much more for each second in
# which a merge at risk stays starved, and gets it back above the given speed.
_SHARE_PER_STARVED_SECOND, _SUFFICIENT_SPEED = 0.05, 0.65
# By then scoring has had its minimum for 10 s. Only other programs keep a merge this slow.
_MAX_YIELDED_SHARE, _MIN_YIELDED_SPEED = 0.85, 0.3
_MIN_PROTECTED_SHARE = 0.5  # of its node, for a merge at risk
_MIN_COMPUTING_SECONDS = 0.5  # of a sample
_MIN_PROGRESSING_SPEED = 0.1
# A worker gets no CPU time while it reads or syncs a base. The disk's probe detects a stall.
_DISK_BYTES_PER_SECOND, _MAX_DISK_SECONDS = 1e8, 15.0

logger = logging.getLogger(__name__)


def _interpolate_steps(step: str, next_step: str, share: float) -> float:
    return _STARTS[step] + share * (_STARTS[next_step] - _STARTS[step])


class MergeTracker:
    """Implements `CallSupervisor` for the merge's worker calls."""

    def __init__(self, part_type: str) -> None:
        self._part_type, self.version = part_type, 0
        self.progress = MergeProgress()
        self._started_at = self._step_started_at = time.monotonic()
        self._deadline = Deadline(self._step_started_at)
        self._blocking_deadline = Deadline(self._step_started_at)  # Waits for a core count as work.
        self._starved_at = -math.inf  # of the last sample, if that was starved
        self._computed_at = -math.inf  # of the last sample with much work
        self._progressed_at = -math.inf  # of the last one with some
        self._disk_busy_until = -math.inf  # with the worker's bytes so far
        self.is_at_risk = False  # A lack of CPU time has endangered its deadline.
        self._yielded_share = 0.0  # beyond the minimum
        self.is_urgent = False
        self._speed = 1.0  # the recent share of the CPU time that its worker asks for
        self._work_seconds = 0.0
        self._step_work_seconds = self._step_starved_seconds = 0.0  # of the step or tree task

    @property
    def is_late(self) -> bool:
        """A lag from a lack of CPU time counts only while that lack continues."""
        deadline = self._deadline if self.is_starved else self._blocking_deadline
        return deadline.is_late(time.monotonic())

    @property
    def needs_second_merger(self) -> bool:
        """A second merger starts from the beginning, so it cannot overtake every late one."""
        running_seconds = (now := time.monotonic()) - self._started_at
        if now < self._disk_busy_until and not self.is_starved:
            return False
        is_slow = self.is_starved or now - self._progressed_at < _SAMPLE_LIFETIME_SECONDS
        return self.is_late and (
            not is_slow or could_lose_race(self._speed, self.progress.fraction, running_seconds)
        )

    @property
    def is_starved(self) -> bool:
        """Whether its worker is waiting for cores. Between calls, something else delays it."""
        return time.monotonic() - self._starved_at < _SAMPLE_LIFETIME_SECONDS

    @property
    def is_computing(self) -> bool:
        """Whether its worker uses or awaits cores, so that it gains if scoring yields."""
        return time.monotonic() - self._computed_at < _SAMPLE_LIFETIME_SECONDS

    def log_step(self, step: str, **details: int) -> None:
        now = time.monotonic()
        seconds, self._step_started_at = round(now - self._step_started_at, 3), now
        fields = {"part_type": self._part_type, "version": self.version, "seconds": seconds}
        logger.info(step, extra={"fields": fields | details})

    def start_step(self, step: str, expected_seconds: float | None = None) -> None:
        """`expected_seconds` is for a step that no worker runs."""
        self.progress = replace(self.progress, step=step, fraction=_STARTS[step])
        self._step_work_seconds = self._step_starved_seconds = 0.0
        if expected_seconds is not None:
            self._starved_at = -math.inf
            for deadline in self._deadline, self._blocking_deadline:
                deadline.start_step(expected_seconds, time.monotonic())

    def record_remote_work(self, seconds: float) -> None:
        """Count a wait for another node's task that is not late."""
        for deadline in self._deadline, self._blocking_deadline:
            deadline.record_progress(seconds, time.monotonic())

    @contextlib.contextmanager
    def suspend_deadline(self) -> Iterator[None]:
        """The time inside the block counts neither as progress nor as a delay."""
        leads = {d: d.late_at - time.monotonic() for d in (self._deadline, self._blocking_deadline)}
        for deadline in leads:
            deadline.late_at = math.inf
        try:
            yield
        finally:
            for deadline, lead_seconds in leads.items():
                deadline.late_at = time.monotonic() + min(lead_seconds, GRACE_SECONDS)

    def record_tree(self, finished_count: int, task_count: int) -> None:
        """Call it before each of the tree's tasks on this node."""
        self._step_work_seconds = self._step_starved_seconds = 0.0
        self.progress = MergeProgress(
            step=f"reducing, {finished_count} of {task_count} tasks done",
            fraction=_interpolate_steps("reducing", "certifying", finished_count / task_count),
        )

    def record_draft(self, draft: DraftProgress, capacity: int) -> None:
        if draft.is_certified and time.monotonic() - self._step_started_at > _MIN_LOGGED_SECONDS:
            self.log_step("repaired the bank")
        share = 1.0 if draft.is_certified else min(draft.inserted_count / capacity, 1.0)
        self.progress = MergeProgress(
            step="indexing" if draft.is_certified else "certifying",
            fraction=_interpolate_steps("certifying", "indexing", share),
            row_count=draft.row_count,
            inserted_count=draft.inserted_count,
            radius=draft.radius if math.isfinite(draft.radius) else None,
        )

    def record_sample(self, sample: CpuSample) -> None:
        self._work_seconds += sample.unshared_work_seconds
        if sample.runnable_seconds >= _MIN_COMPUTING_SECONDS:
            self._computed_at = time.monotonic()
        if disk_seconds := sample.disk_bytes / _DISK_BYTES_PER_SECOND:
            end = max(self._disk_busy_until, now := time.monotonic()) + disk_seconds
            self._disk_busy_until = min(end, now + _MAX_DISK_SECONDS)
        if sample.speed >= _MIN_PROGRESSING_SPEED:
            self._progressed_at = time.monotonic()
        self._step_work_seconds += sample.work_seconds
        if sample.is_starved:
            self._step_starved_seconds += sample.elapsed_seconds
        weight = 1 - math.exp(-sample.elapsed_seconds / _SPEED_WINDOW_SECONDS)
        self._speed += weight * (sample.speed - self._speed)
        self._starved_at = time.monotonic() if sample.is_starved else -math.inf
        if self.is_at_risk and (sample.is_starved or sample.speed > _SUFFICIENT_SPEED):
            change = _SHARE_PER_STARVED_SECOND * (1 if sample.is_starved else -0.5)
            share = self._yielded_share + change * sample.elapsed_seconds
            self._yielded_share = min(max(share, 0.0), _MAX_YIELDED_SHARE)
        # At the normal priority, another busy node would be no faster.
        is_sharing = self.is_urgent and sample.is_starved
        seconds = sample.elapsed_seconds if is_sharing else sample.work_seconds
        self._deadline.record_progress(seconds, time.monotonic())
        self._blocking_deadline.record_progress(sample.runnable_seconds, time.monotonic())

    def update_urgency(self, age_seconds: float, estimated_seconds: float) -> float:
        """Return the share of the node that it needs. `age_seconds` is that of its oldest entry.

        A starved merge first takes time from its node's scoring, which loses no work. If other
        programs still starve it, it turns urgent, and stays so.
        """
        remaining_seconds = max(estimated_seconds - self._work_seconds, 0.0)
        if self.is_starved and self.is_late and not self.is_urgent:
            max_discarded_seconds = _MAX_DISCARDED_PER_STARVED_SECOND * self._step_starved_seconds
            if not self.is_at_risk:
                if is_deadline_at_risk(age_seconds, remaining_seconds, self._speed):
                    self.is_at_risk = True
                    self.log_step("limited scoring for a late merge")
            elif (
                self._yielded_share >= _MAX_YIELDED_SHARE
                and self._speed < _MIN_YIELDED_SPEED
                and self._step_work_seconds <= max_discarded_seconds
            ):
                self.is_urgent = True
                self.log_step("raised the priority of a late merge")
        min_share = self.is_at_risk * (_MIN_PROTECTED_SHARE + self._yielded_share)
        return max(compute_required_share(age_seconds, remaining_seconds), min_share)
