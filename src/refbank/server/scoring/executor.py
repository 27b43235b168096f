"""Admits, splits and runs exact searches."""

from __future__ import annotations

import asyncio
import functools
import math
import time
from collections.abc import Sequence

from refbank.errors import OverloadedError
from refbank.protocol.scores import ProbeReply
from refbank.search import CPU_BACKEND, ExactIndex, SearchBackend
from refbank.server.scoring.costs import CostEstimates
from refbank.server.scoring.scheduling import Flow, Forecast
from refbank.server.scoring.search_pool import PooledSearch, SearchPool
from refbank.vectors import Distances, VectorIds, Vectors

# A probe reports a full queue early, so that a part is seldom refused after it has been sent.
_PROBE_MARGIN_SECONDS = 0.05
_LOOP_ITERATIONS_PER_REQUEST = 8
_MAX_UNSPLIT_SECONDS = 0.03
_SLICE_SECONDS = 0.04  # the shortest of more than two slices
# A caller that resends at once would otherwise keep the event loop busy with receiving its parts.
_REFUSAL_DELAY_SECONDS = 0.1
_UTILIZATION_WINDOW_SECONDS = 1.0


class Utilization:
    """The recent share of thread time that some searches used."""

    def __init__(self, thread_count: int) -> None:
        self._thread_count, self._share, self._updated_at = thread_count, 0.0, -math.inf

    def get_share(self) -> float:
        age_seconds = time.monotonic() - self._updated_at
        return self._share * math.exp(-age_seconds / _UTILIZATION_WINDOW_SECONDS)

    def record_search(self, thread_seconds: float) -> None:
        share = thread_seconds / (self._thread_count * _UTILIZATION_WINDOW_SECONDS)
        self._share, self._updated_at = self.get_share() + share, time.monotonic()


class ScoringExecutor:
    """Use it from the event loop only."""

    def __init__(self, thread_count: int, backend: SearchBackend = CPU_BACKEND) -> None:
        self.thread_count, self._backend = thread_count, backend
        self._pool, self._costs = SearchPool(thread_count), CostEstimates()
        self._last_estimates: dict[Flow, float] = {}  # a probe does not describe its search
        # Clients choose replicas by the first. Excessive searches yield to a part, and counting
        # them would send every station to whichever node a flood loads least.
        self.ordinary_utilization = Utilization(thread_count)
        self._excessive_utilization = Utilization(thread_count)

    def get_utilization(self) -> float:
        """Return the recent share of thread time that all searches used."""
        return self.ordinary_utilization.get_share() + self._excessive_utilization.get_share()

    async def measure_backlog(self, flow: Flow, request_count: int) -> ProbeReply:
        """Return what the next search of `flow` would meet.

        `request_count` requests are being received or searched. With fast searches the event loop
        saturates first, and parts wait for it in the sockets.
        """
        started_at = time.perf_counter()
        await asyncio.sleep(0)
        loop_seconds = (time.perf_counter() - started_at) * _LOOP_ITERATIONS_PER_REQUEST
        forecast = self._pool.create_forecast(flow, self._last_estimates.get(flow, 0.0))
        if forecast.is_saturated or request_count >= 2 * self.thread_count:
            seconds = forecast.backlog_seconds + loop_seconds
            forecast = forecast._replace(backlog_seconds=seconds, is_saturated=True)
        is_full = forecast.is_full(time.monotonic(), _PROBE_MARGIN_SECONDS)
        return ProbeReply(backlog_seconds=forecast.backlog_seconds, is_full=is_full)

    def _count_slices(self, search: PooledSearch, forecast: Forecast, top_count: int | None) -> int:
        """Each slice adds CPU time, so a search that must queue gets at most two.

        The verdict mode would queue again for each of its phases.
        """
        is_short = search.estimated_seconds <= _MAX_UNSPLIT_SECONDS
        if is_short or forecast.congestion.is_overloaded(time.monotonic()):
            return 1
        if search.may_use_last_thread:
            limit = max(forecast.idle_thread_count, 2 if top_count is None else 1)
        else:
            limit = max(forecast.idle_thread_count - forecast.reserves_thread, 1)
        return min(max(int(search.estimated_seconds / _SLICE_SECONDS), 2), limit, self.thread_count)

    async def search_patches(
        self,
        flow: Flow,
        indexes: Sequence[ExactIndex],
        patches: Vectors,
        upper_bounds: Distances | None,
        top_count: int | None,
        excluded_ids: VectorIds | None = None,
        sufficient_distance: float = 0.0,
    ) -> tuple[Distances, VectorIds, float]:
        """Return the distances, the vector IDs and the thread-seconds that the search took.

        Cancelling the call stops the search.
        """
        count, credential_id = len(patches), flow.credential_id
        mode = (top_count is None, sufficient_distance == 0)
        workload = (flow.part_type, mode, upper_bounds is None, count.bit_length())
        estimated_seconds = count * self._costs.get_seconds_per_patch(workload, credential_id)
        self._last_estimates[flow] = estimated_seconds
        forecast = self._pool.create_forecast(flow, estimated_seconds)
        if forecast.is_full(time.monotonic()):
            if not forecast.is_delayed:
                raise OverloadedError("this node's scoring queue is full")
            await asyncio.sleep(_REFUSAL_DELAY_SECONDS)
            raise OverloadedError(
                f"this node's scoring queue is full for credential_id={credential_id!r} at "
                f"priority={flow.priority!r}; send fewer requests at a time"
            )
        search = PooledSearch(flow, estimated_seconds, is_excessive=forecast.is_excessive)
        slice_count = self._count_slices(search, forecast, top_count)
        function = functools.partial(
            self._backend.search_indexes,
            indexes,
            patches,
            upper_bounds=upper_bounds,
            excluded_row_ids=excluded_ids,
            top_count=top_count,
            sufficient_distance=sufficient_distance,
            thread_count=slice_count,
            cancellation=search.cancellation,
        )
        is_complete = False
        try:
            distances, vector_ids = await self._pool.run_search(
                search, forecast, function, is_split=slice_count > 1
            )
            is_complete = True
        finally:
            seconds = search.used_seconds
            # The time of a cancelled search is a lower bound.
            if count and seconds > (0.0 if is_complete else estimated_seconds):
                self._costs.record_sample(workload, credential_id, seconds / count)
            if search.is_excessive:
                self._excessive_utilization.record_search(seconds)
            else:
                self.ordinary_utilization.record_search(seconds)
        return distances, vector_ids, seconds
