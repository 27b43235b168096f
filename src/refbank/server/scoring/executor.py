"""The bounded queue of exact searches."""

from __future__ import annotations

import asyncio
import functools
import math
import time
from collections.abc import Sequence

from refbank.errors import OverloadedError
from refbank.protocol.scores import ProbeReply
from refbank.search import ExactIndex, search_indexes
from refbank.server.scoring.congestion import CongestionMonitor
from refbank.server.scoring.search_pool import SearchPool
from refbank.vectors import Distances, VectorIds, Vectors

# A probe reports a full queue early, so that a part is seldom refused after it has been sent.
_PROBE_MARGIN_SECONDS = 0.05
_LOOP_ITERATIONS_PER_REQUEST = 8
_MAX_UNSPLIT_SECONDS = 0.03
_SLICE_SECONDS = 0.04  # the shortest of more than two slices
_MAX_SAMPLE_RATIO = 3.0  # to the estimate; a slower search was probably stalled
_INITIAL_SECONDS_PER_PATCH = 2e-5
_UTILIZATION_WINDOW_SECONDS = 1.0


class ScoringExecutor:
    """Use it from the event loop only."""

    def __init__(self, thread_count: int) -> None:
        self.thread_count = thread_count
        self._pool, self._congestion = SearchPool(thread_count), CongestionMonitor()
        self._search_count = self._slice_count = 0  # running and queued
        self._pending_seconds = 0.0
        self._seconds_per_patch: dict[object, float] = {}
        self._utilization, self._utilization_at = 0.0, time.monotonic()

    def get_utilization(self) -> float:
        """Return the recent share of thread time that searches used."""
        age_seconds = time.monotonic() - self._utilization_at
        return self._utilization * math.exp(-age_seconds / _UTILIZATION_WINDOW_SECONDS)

    def _get_backlog_seconds(self) -> float:
        return self._pending_seconds / self.thread_count if self._slice_count else 0.0

    def _exceeds_limit(self, backlog_seconds: float, margin_seconds: float = 0.0) -> bool:
        now = time.monotonic()
        self._congestion.record_backlog(backlog_seconds, now)
        return backlog_seconds + margin_seconds > self._congestion.get_backlog_limit(now)

    @property
    def is_full(self) -> bool:
        is_saturated = self._search_count >= 2 * self.thread_count
        return is_saturated and self._exceeds_limit(self._get_backlog_seconds())

    async def measure_backlog(self, request_count: int) -> ProbeReply:
        """`request_count` requests are being received or searched.

        With fast searches the event loop saturates first, and parts wait for it in the sockets.
        """
        started_at = time.perf_counter()
        await asyncio.sleep(0)
        loop_seconds = (time.perf_counter() - started_at) * _LOOP_ITERATIONS_PER_REQUEST
        is_saturated = max(request_count, self._search_count) >= 2 * self.thread_count
        seconds = self._get_backlog_seconds() + loop_seconds * is_saturated
        is_full = is_saturated and self._exceeds_limit(seconds, _PROBE_MARGIN_SECONDS)
        return ProbeReply(backlog_seconds=seconds, is_full=is_full)

    def _count_slices(self, estimated_seconds: float, top_count: int | None) -> int:
        """Each slice adds CPU time, so a search that must queue gets at most two.

        The verdict mode would queue again for each of its phases.
        """
        is_overloaded = self._congestion.is_overloaded(time.monotonic())
        if is_overloaded or estimated_seconds <= _MAX_UNSPLIT_SECONDS:
            return 1
        idle_count = self.thread_count - self._slice_count
        limit = min(max(idle_count, 2 if top_count is None else 1), self.thread_count)
        return min(max(int(estimated_seconds / _SLICE_SECONDS), 2), limit)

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
            raise OverloadedError("this node's scoring queue is full")
        workload = (part_type, top_count is None, upper_bounds is None, len(patches).bit_length())
        seconds_per_patch = self._seconds_per_patch.get(workload, _INITIAL_SECONDS_PER_PATCH)
        estimated_seconds = seconds_per_patch * len(patches)
        slice_count = self._count_slices(estimated_seconds, top_count)
        search = functools.partial(
            search_indexes,
            indexes,
            patches,
            upper_bounds=upper_bounds,
            excluded_row_ids=excluded_ids,
            top_count=top_count,
            thread_count=slice_count,
        )
        self._search_count += 1
        self._slice_count += slice_count
        self._pending_seconds += estimated_seconds
        try:
            result, seconds = await self._pool.run_search(search, is_split=slice_count > 1)
        finally:
            self._search_count -= 1
            self._slice_count -= slice_count
            self._pending_seconds -= estimated_seconds
        sample = seconds / max(len(patches), 1)
        if (estimate := self._seconds_per_patch.get(workload)) is not None:
            # The first search of a bank can be far slower than the rest, from page faults.
            estimate = min(estimate, _MAX_SAMPLE_RATIO * sample)
            sample = estimate + 0.2 * (min(sample, _MAX_SAMPLE_RATIO * estimate) - estimate)
        self._seconds_per_patch[workload] = sample
        share = seconds / (self.thread_count * _UTILIZATION_WINDOW_SECONDS)
        self._utilization, self._utilization_at = self.get_utilization() + share, time.monotonic()
        return *result, seconds
