"""How far one node's merge of a version is, and whether it is late or needs more CPU time."""

from __future__ import annotations

import contextlib
import logging
import math
import time
from collections.abc import Callable, Iterator

from refbank.lateness import GRACE_SECONDS, Deadline
from refbank.protocol.ledger import MergeProgress
from refbank.server.merging.decisions import should_raise_priority
from refbank.server.workers.cpu_usage import CpuSample

# The fraction at which each step starts; an import spends most of its time in the first two.
_STARTS = {"reducing": 0.05, "certifying": 0.6, "replicating": 0.9, "loading": 0.95}
_SPEED_WINDOW_SECONDS = 5.0
_SAMPLE_LIFETIME_SECONDS = 2.0  # A running call is sampled each second.

logger = logging.getLogger(__name__)


class MergeTracker:
    """Implements `CallSupervisor` for the merge's worker calls."""

    def __init__(self, part_type: str) -> None:
        self._part_type, self.version = part_type, 0
        self.progress = MergeProgress()
        self._step_started_at = time.monotonic()
        self.deadline = Deadline(self._step_started_at)
        self._starved_at = -math.inf  # of the last sample, if that was starved
        self.is_urgent = False
        self._speed = 1.0  # the recent share of the CPU time that its worker asks for
        self._work_seconds = 0.0

    @property
    def is_late(self) -> bool:
        return self.deadline.is_late(time.monotonic())

    @property
    def is_starved(self) -> bool:
        """Whether its worker is waiting for cores. Between calls, something else delays it."""
        return time.monotonic() - self._starved_at < _SAMPLE_LIFETIME_SECONDS

    def log_step(self, step: str, **details: int) -> None:
        now = time.monotonic()
        seconds, self._step_started_at = round(now - self._step_started_at, 3), now
        fields = {"part_type": self._part_type, "version": self.version, "seconds": seconds}
        logger.info(step, extra={"fields": fields | details})

    def start_step(self, step: str, expected_seconds: float | None = None) -> None:
        """`expected_seconds` is for a step that no worker runs."""
        self.progress = MergeProgress(step=step, fraction=_STARTS[step])
        if expected_seconds is not None:
            self._starved_at = -math.inf
            self.deadline.start_step(expected_seconds, time.monotonic())

    @contextlib.contextmanager
    def suspend_deadline(self) -> Iterator[None]:
        """The time inside the block counts neither as progress nor as a delay."""
        lead_seconds, self.deadline.late_at = self.deadline.late_at - time.monotonic(), math.inf
        try:
            yield
        finally:
            self.deadline.late_at = time.monotonic() + min(lead_seconds, GRACE_SECONDS)

    def start_tree(self, task_count: int) -> Callable[[], None]:
        """Return the function to call after each of the tree's tasks."""
        finished_count, start, end = -1, _STARTS["reducing"], _STARTS["certifying"]

        def record_task() -> None:
            nonlocal finished_count
            finished_count += 1
            self.progress = MergeProgress(
                step=f"reducing, {finished_count} of {task_count} tasks done",
                fraction=start + (end - start) * finished_count / task_count,
            )

        record_task()
        return record_task

    def record_sample(self, sample: CpuSample) -> None:
        self._work_seconds += sample.work_seconds
        weight = 1 - math.exp(-sample.elapsed_seconds / _SPEED_WINDOW_SECONDS)
        self._speed += weight * (sample.speed - self._speed)
        self._starved_at = time.monotonic() if sample.is_starved else -math.inf
        # At the normal priority, another busy node would be no faster.
        is_sharing = self.is_urgent and sample.is_starved
        seconds = sample.elapsed_seconds if is_sharing else sample.work_seconds
        self.deadline.record_progress(seconds, time.monotonic())

    def update_urgency(self, age_seconds: float, estimated_seconds: float) -> None:
        """Once urgent, the merge stays so. `age_seconds` is that of its oldest entry."""
        remaining_seconds = max(estimated_seconds - self._work_seconds, 0.0)
        if (
            not self.is_urgent
            and self.is_starved
            and self.is_late
            and should_raise_priority(age_seconds, remaining_seconds, self._speed)
        ):
            self.is_urgent = True
            self.log_step("raised the priority of a late merge")
