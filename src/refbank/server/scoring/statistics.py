"""Recent scoring load and latency, by part type."""

from __future__ import annotations

import time
from collections import defaultdict, deque
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from refbank.protocol.messages import Credential
from refbank.server.scoring.fair_queue import compute_allowance
from refbank.server.scoring.offered_load import StationAllowance
from refbank.server.scoring.searches import SearchJob

_WINDOW_SECONDS = 10.0
_MAX_SAMPLE_COUNT = 2000
# A node with this many parts in transit counts as fully busy. Behind a saturated link it has about
# 180, and searches so few that their time calls for no replica. Otherwise it has at most 4.
_SATURATING_TRANSIT_COUNT = 200


class ScoringLoad(msgspec.Struct, frozen=True, kw_only=True):
    parts_per_second: float  # live requests, whatever their number of patches
    core_count: float  # that calls for replicas
    latency_p99_seconds: float
    # A node of release 0.6.0 omits the following.
    background_core_count: float = 0.0  # of `core_count`
    faulty_core_count: float = 0.0  # of `core_count`, for stations beyond an allowance
    faulty_parts_per_second: float = 0.0  # of `parts_per_second`, those within their allowance
    excess_parts_per_second: float = 0.0  # and those beyond it


class _Sample(NamedTuple):
    finished_at: float
    caller: Credential
    part_count: float
    thread_seconds: float
    latency_seconds: float | None  # None for a background call, which waits by design


def compute_demand_seconds(job: SearchJob, thread_count: int) -> float:
    """Return the thread time that `job` counts as, on a node with `thread_count` workers."""
    return job.used_seconds + job.receive_seconds * thread_count / _SATURATING_TRANSIT_COUNT


def _summarize_samples(
    samples: Sequence[_Sample], seconds: float, rate_allowance: StationAllowance
) -> ScoringLoad:
    """A station beyond the allowance is faulty: it is no sign of demand, and waits by design."""
    core_counts: defaultdict[str, float] = defaultdict(float)
    station_rates: defaultdict[str, float] = defaultdict(float)
    for sample in samples:
        core_counts[sample.caller.credential_id] += sample.thread_seconds / seconds
        if sample.caller.role == "station":
            station_rates[sample.caller.credential_id] += sample.part_count / seconds
    allowance = compute_allowance(core_counts.values())
    delayed_ids = {key for key in station_rates if core_counts[key] > allowance}
    allowed_rate = rate_allowance.compute_allowed_rate(
        station_rates.values(), samples[-1].finished_at
    )
    faulty_ids = delayed_ids | {key for key, rate in station_rates.items() if rate > allowed_rate}
    ordinary = [s for s in samples if s.caller.credential_id not in delayed_ids]
    latencies = [s.latency_seconds for s in ordinary if s.latency_seconds is not None]
    background_seconds = sum(s.thread_seconds for s in ordinary if s.latency_seconds is None)
    return ScoringLoad(
        parts_per_second=sum(sample.part_count for sample in samples) / seconds,
        core_count=sum(allowance if key in delayed_ids else n for key, n in core_counts.items()),
        latency_p99_seconds=float(np.quantile(latencies, 0.99)) if latencies else 0.0,
        background_core_count=background_seconds / seconds,
        faulty_core_count=sum(min(core_counts[key], allowance) for key in faulty_ids),
        faulty_parts_per_second=sum(min(station_rates[key], allowed_rate) for key in faulty_ids),
        excess_parts_per_second=sum(max(station_rates[k] - allowed_rate, 0) for k in faulty_ids),
    )


class ScoringStatistics:
    """Any thread may record a request."""

    def __init__(self) -> None:
        self._samples: dict[str, deque[_Sample]] = {}
        self._allowance = StationAllowance()

    def record_request(
        self,
        part_type: str,
        caller: Credential,
        part_count: float,
        thread_seconds: float,
        latency_seconds: float | None,
    ) -> None:
        if (samples := self._samples.get(part_type)) is None:
            samples = self._samples.setdefault(part_type, deque(maxlen=_MAX_SAMPLE_COUNT))
        now = time.monotonic()
        self._allowance.record_caller(caller, now)
        samples.append(_Sample(now, caller, part_count, thread_seconds, latency_seconds))

    def summarize_loads(self) -> dict[str, ScoringLoad]:
        now, loads = time.monotonic(), {}
        for part_type, recorded in self._samples.copy().items():
            samples = [s for s in recorded.copy() if s.finished_at >= now - _WINDOW_SECONDS]
            if samples:
                is_truncated = len(samples) == _MAX_SAMPLE_COUNT
                seconds = now - samples[0].finished_at if is_truncated else _WINDOW_SECONDS
                loads[part_type] = _summarize_samples(samples, seconds, self._allowance)
        return loads
