"""Recent scoring load and latency, by part type."""

from __future__ import annotations

import time
from collections import defaultdict, deque

import msgspec
import numpy as np

_WINDOW_SECONDS = 10.0
_MAX_SAMPLE_COUNT = 2000


class ScoringLoad(msgspec.Struct, frozen=True, kw_only=True):
    parts_per_second: float
    core_count: float
    latency_p99_seconds: float


class ScoringStatistics:
    def __init__(self) -> None:
        self._samples: defaultdict[str, deque[tuple[float, float, float, float]]] = defaultdict(
            lambda: deque(maxlen=_MAX_SAMPLE_COUNT)
        )

    def record_request(
        self, part_type: str, part_count: float, thread_seconds: float, latency_seconds: float
    ) -> None:
        sample = (time.monotonic(), part_count, thread_seconds, latency_seconds)
        self._samples[part_type].append(sample)

    def summarize_loads(self) -> dict[str, ScoringLoad]:
        now, loads = time.monotonic(), {}
        for part_type, samples in self._samples.items():
            while samples and samples[0][0] < now - _WINDOW_SECONDS:
                samples.popleft()
            if samples:
                times, part_counts, thread_seconds, latencies = np.array(samples).T
                is_truncated = len(samples) == _MAX_SAMPLE_COUNT
                seconds = now - times[0] if is_truncated else _WINDOW_SECONDS
                loads[part_type] = ScoringLoad(
                    parts_per_second=float(part_counts.sum() / seconds),
                    core_count=float(thread_seconds.sum() / seconds),
                    latency_p99_seconds=float(np.quantile(latencies, 0.99)),
                )
        return loads
