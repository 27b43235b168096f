"""Recent scoring load and latency, by part type."""

from __future__ import annotations

import statistics
import time
from collections import defaultdict, deque
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
import numpy as np

from refbank.protocol.call_options import Priority
from refbank.protocol.messages import Credential

_WINDOW_SECONDS = 10.0
_MAX_SAMPLE_COUNT = 2000
# A station that uses more than both of these on one node is faulty, not a sign of more demand.
_STATION_CORE_COUNT = 0.25
_MAX_RATIO_TO_MEDIAN = 4.0


class ScoringLoad(msgspec.Struct, frozen=True, kw_only=True):
    parts_per_second: float
    core_count: float
    latency_p99_seconds: float


class _Sample(NamedTuple):
    finished_at: float
    caller: Credential
    is_live: bool
    part_count: float
    thread_seconds: float
    latency_seconds: float


def compute_weights(core_counts: Mapping[Credential, float]) -> dict[Credential, float]:
    """Return the share of each caller's load that counts as demand for replicas."""
    median = statistics.median_low(core_counts.values()) if len(core_counts) > 1 else 0.0
    limit = max(_STATION_CORE_COUNT, _MAX_RATIO_TO_MEDIAN * median)
    return {
        caller: limit / count if caller.role == "station" and count > limit else 1.0
        for caller, count in core_counts.items()
    }


def _summarize_samples(samples: deque[_Sample], seconds: float) -> ScoringLoad:
    core_counts: defaultdict[Credential, float] = defaultdict(float)
    for sample in samples:
        core_counts[sample.caller] += sample.thread_seconds / seconds
    weights = compute_weights(core_counts)
    # Background calls and faulty stations wait by design, which must not raise the latency alert.
    latencies = [s.latency_seconds for s in samples if s.is_live and weights[s.caller] == 1]
    return ScoringLoad(
        parts_per_second=sum(s.part_count * weights[s.caller] for s in samples) / seconds,
        core_count=sum(count * weights[caller] for caller, count in core_counts.items()),
        latency_p99_seconds=float(np.quantile(latencies, 0.99)) if latencies else 0.0,
    )


class ScoringStatistics:
    def __init__(self) -> None:
        self._samples: defaultdict[str, deque[_Sample]] = defaultdict(
            lambda: deque(maxlen=_MAX_SAMPLE_COUNT)
        )

    def record_request(
        self,
        part_type: str,
        caller: Credential,
        priority: Priority,
        part_count: float,
        thread_seconds: float,
        latency_seconds: float,
    ) -> None:
        now, is_live = time.monotonic(), priority == "live"
        sample = _Sample(now, caller, is_live, part_count, thread_seconds, latency_seconds)
        self._samples[part_type].append(sample)

    def summarize_loads(self) -> dict[str, ScoringLoad]:
        now, loads = time.monotonic(), {}
        for part_type, samples in self._samples.items():
            while samples and samples[0].finished_at < now - _WINDOW_SECONDS:
                samples.popleft()
            if samples:
                is_truncated = len(samples) == _MAX_SAMPLE_COUNT
                seconds = now - samples[0].finished_at if is_truncated else _WINDOW_SECONDS
                loads[part_type] = _summarize_samples(samples, seconds)
        return loads
