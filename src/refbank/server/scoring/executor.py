"""The bounded queue and the threads that run exact searches."""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from refbank.errors import OverloadedError
from refbank.protocol.scores import ProbeReply
from refbank.search import ExactIndex, search_indexes
from refbank.vectors import Distances, VectorIds, Vectors

# Long enough for cameras that trigger together; a longer wait is worth less than a refusal.
MAX_QUEUE_SECONDS = 0.3
# Lower, so that a part that follows a probe is seldom refused after it has been sent.
_MAX_PROBED_QUEUE_SECONDS = 0.25
_LOOP_ITERATIONS_PER_REQUEST = 8
_THREAD_SLICE_SECONDS = 0.015  # a longer search is split over idle threads
_INITIAL_SECONDS_PER_PATCH = 2e-5
_UTILIZATION_WINDOW_SECONDS = 1.0


class ScoringExecutor:
    """Use it from the event loop only."""

    def __init__(self, thread_count: int) -> None:
        self.thread_count = thread_count
        self._threads = ThreadPoolExecutor(thread_count, "scoring")
        self._claimed_thread_count = 0  # by running and queued searches
        self._pending_seconds = 0.0
        self._seconds_per_patch: dict[object, float] = {}
        self._utilization, self._utilization_at = 0.0, time.monotonic()

    def get_utilization(self) -> float:
        """Return the recent share of thread time that searches used."""
        age_seconds = time.monotonic() - self._utilization_at
        return self._utilization * math.exp(-age_seconds / _UTILIZATION_WINDOW_SECONDS)

    @property
    def is_full(self) -> bool:
        return (
            self._claimed_thread_count >= 2 * self.thread_count
            and self._pending_seconds > MAX_QUEUE_SECONDS * self.thread_count
        )

    async def measure_backlog(self, request_count: int) -> ProbeReply:
        """`request_count` requests are being received or searched.

        With fast searches the event loop saturates first, and parts wait for it in the sockets.
        """
        started_at = time.perf_counter()
        await asyncio.sleep(0)
        loop_seconds = (time.perf_counter() - started_at) * _LOOP_ITERATIONS_PER_REQUEST
        seconds = self._pending_seconds / self.thread_count if self._claimed_thread_count else 0.0
        is_saturated = max(request_count, self._claimed_thread_count) >= 2 * self.thread_count
        seconds += loop_seconds * is_saturated
        return ProbeReply(
            backlog_seconds=seconds, is_full=is_saturated and seconds > _MAX_PROBED_QUEUE_SECONDS
        )

    async def search_patches(
        self,
        part_type: str,
        indexes: Sequence[ExactIndex],
        patches: Vectors,
        upper_bounds: Distances | None,
        top_count: int | None,
        excluded_ids: VectorIds | None = None,
    ) -> tuple[Distances, VectorIds, float]:
        """Return the distances, the vector IDs and the thread-seconds that the search took."""
        if self.is_full:
            raise OverloadedError(f"the scoring queue holds over {MAX_QUEUE_SECONDS} s of work")
        workload = (part_type, top_count is None, upper_bounds is None, len(patches).bit_length())
        seconds_per_patch = self._seconds_per_patch.get(workload, _INITIAL_SECONDS_PER_PATCH)
        estimated_seconds = seconds_per_patch * len(patches)
        idle_count = self.thread_count - self._claimed_thread_count
        thread_count = max(min(int(estimated_seconds / _THREAD_SLICE_SECONDS), idle_count), 1)

        def run_search() -> tuple[Distances, VectorIds, float]:
            started_at = time.perf_counter()
            distances, vector_ids = search_indexes(
                indexes,
                patches,
                upper_bounds=upper_bounds,
                excluded_row_ids=excluded_ids,
                top_count=top_count,
                thread_count=thread_count,
            )
            return distances, vector_ids, (time.perf_counter() - started_at) * thread_count

        self._claimed_thread_count += thread_count
        self._pending_seconds += estimated_seconds
        try:
            result = await asyncio.get_running_loop().run_in_executor(self._threads, run_search)
        finally:
            self._claimed_thread_count -= thread_count
            self._pending_seconds -= estimated_seconds
        seconds = result[2]
        step = 0.2 if workload in self._seconds_per_patch else 1.0
        self._seconds_per_patch[workload] = seconds_per_patch + step * (
            seconds / max(len(patches), 1) - seconds_per_patch
        )
        share = seconds / (self.thread_count * _UTILIZATION_WINDOW_SECONDS)
        self._utilization, self._utilization_at = self.get_utilization() + share, time.monotonic()
        return result
