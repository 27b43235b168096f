"""Lets a merge worker use only idle cores, unless it then starves.

A scoring worker that wakes, as it does for the GIL, preempts an idle-priority thread at once, but
waits some milliseconds for one with a high niceness. See journal/node-workers.md.
"""

from __future__ import annotations

import contextlib
import functools
import os
from concurrent.futures import ThreadPoolExecutor

# Scoring threads get most of a core, and a short merge still ends on a saturated machine.
NICENESS = 12
_MIN_CORE_COUNT = 0.5  # about what that niceness gets on 8 saturated cores
_RETRY_SAMPLE_COUNT = 5
# Of the scoring workers. Below it few parts would gain, and above it the call would starve.
_MIN_UTILIZATION, _MAX_UTILIZATION = 0.05, 0.8


@functools.cache
def can_leave_idle_priority() -> bool:
    """That needs root, or an RLIMIT_NICE of 20 - NICENESS. A temporary thread tries it."""

    def try_round_trip() -> bool:
        try:
            os.nice(NICENESS)
            for policy in os.SCHED_IDLE, os.SCHED_OTHER:
                os.sched_setscheduler(0, policy, os.sched_param(0))
        except (AttributeError, OSError):
            return False
        return True

    with ThreadPoolExecutor(1) as executor:
        return executor.submit(try_round_trip).result()


def restore_priority(process_id: int) -> bool:
    """Give a worker this process's niceness. Return False without root or such an RLIMIT_NICE."""
    try:
        niceness = os.getpriority(os.PRIO_PROCESS, 0)
        for _ in range(2):  # A thread that starts during the first pass inherits the old value.
            for thread_id in os.listdir(f"/proc/{process_id}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.setpriority(os.PRIO_PROCESS, int(thread_id), niceness)
    except (AttributeError, OSError):
        return False
    return True


def should_start_idle(scoring_utilization: float) -> bool:
    """Return whether a call has idle priority before its first sample, which short ones lack."""
    return _MIN_UTILIZATION < scoring_utilization < _MAX_UTILIZATION


class IdlePriority:
    """The priority of one process during one call."""

    def __init__(self, process_id: int) -> None:
        self._process_id, self.is_idle, self._remaining_count = process_id, False, 0

    def record_sample(self, core_count: float) -> None:
        """`core_count` is what the process has used since the last sample."""
        is_starving = core_count < _MIN_CORE_COUNT
        self._remaining_count = _RETRY_SAMPLE_COUNT if is_starving else self._remaining_count - 1
        self.set_idle(self._remaining_count <= 0 and can_leave_idle_priority())

    def set_idle(self, is_idle: bool) -> None:
        if not (is_idle or self.is_idle):
            return
        self.is_idle, policy = is_idle, os.SCHED_IDLE if is_idle else os.SCHED_OTHER
        for _ in range(2):  # A thread that starts during the first pass inherits the old policy.
            with contextlib.suppress(OSError):
                for thread_id in os.listdir(f"/proc/{self._process_id}/task"):
                    with contextlib.suppress(OSError):
                        os.sched_setscheduler(int(thread_id), policy, os.sched_param(0))
