"""Pins each scoring worker to a core, while the node has its cores to itself.

The system otherwise wakes a worker on another one's core, which happens at each exchange of the
GIL. But a pinned worker cannot avoid another program, such as a second node on the same cores.
"""

from __future__ import annotations

import contextlib
import math
import os
import time
from collections.abc import Sequence
from pathlib import Path
from threading import Thread

# Of the workers' time in the run queue to that on a core. The node's other threads cause less.
_MAX_WAIT_RATIO = 0.3
_MIN_SAMPLE_SECONDS = 0.2
_RETRY_SECONDS = 600.0


class Pinning:
    """Decides whether the workers are pinned. No I/O."""

    def __init__(self) -> None:
        self._sampled_seconds, self._unpinned_until = (0.0, 0.0), -math.inf

    def select_cores(
        self,
        cores: set[int],
        worker_count: int,
        run_seconds: float,
        wait_seconds: float,
        now: float,
    ) -> list[set[int]]:
        """Return each worker's cores. The seconds are the workers' totals since their start."""
        previous_run_seconds, previous_wait_seconds = self._sampled_seconds
        if (seconds := run_seconds - previous_run_seconds) > _MIN_SAMPLE_SECONDS:
            self._sampled_seconds = run_seconds, wait_seconds
            if wait_seconds - previous_wait_seconds > _MAX_WAIT_RATIO * seconds:
                self._unpinned_until = now + _RETRY_SECONDS
        # With a CPU quota or a lower `scoring_thread_count`, no core is the node's own.
        if worker_count != len(cores) or now < self._unpinned_until:
            return worker_count * [cores]
        return [{core} for core in sorted(cores)]


def update_affinities(
    pinning: Pinning, workers: Sequence[Thread], dispatcher: Thread, readers: Sequence[Thread]
) -> None:
    """Call it periodically. It also frees the threads that inherited a worker's core."""
    worker_ids = [thread.native_id for thread in workers]
    with contextlib.suppress(AttributeError, OSError, ValueError):  # Pinning only gains speed.
        cores, run_seconds, wait_seconds = os.sched_getaffinity(os.getpid()), 0.0, 0.0
        for worker_id in worker_ids:
            run, wait, _ = Path(f"/proc/self/task/{worker_id}/schedstat").read_text().split()
            run_seconds, wait_seconds = run_seconds + int(run) / 1e9, wait_seconds + int(wait) / 1e9
        if run_seconds == 0:  # The kernel keeps no such statistics.
            return
        selected = pinning.select_cores(
            cores, len(worker_ids), run_seconds, wait_seconds, time.monotonic()
        )
        expected_cores = dict(zip(worker_ids, selected, strict=True))
        # The first worker is the last to get work. A part would displace the dispatcher's caches.
        expected_cores[dispatcher.native_id] = selected[0]
        expected_cores |= {thread.native_id: cores - selected[0] or cores for thread in readers}
        for thread_id in map(int, os.listdir("/proc/self/task")):
            with contextlib.suppress(ProcessLookupError):
                if os.sched_getaffinity(thread_id) != (
                    expected := expected_cores.get(thread_id, cores)
                ):
                    os.sched_setaffinity(thread_id, expected)
