"""Estimates the time of a search. Each credential has its own estimates, since the time depends on
its patches: those of a misconfigured camera can cost a thousand times more."""

from __future__ import annotations

import statistics
from collections import defaultdict
from collections.abc import Hashable

_INITIAL_SECONDS_PER_PATCH = 2e-5
_MAX_SAMPLE_RATIO = 3.0  # to the estimate; a slower search was probably stalled
_SAMPLE_WEIGHT = 0.2


class CostEstimates:
    def __init__(self) -> None:
        self._seconds_per_patch: defaultdict[Hashable, dict[str, float]] = defaultdict(dict)

    def get_seconds_per_patch(self, workload: Hashable, credential_id: str) -> float:
        """A new credential starts from the median, which no single other one can move."""
        estimates = self._seconds_per_patch[workload]
        if credential_id in estimates:
            return estimates[credential_id]
        return statistics.median([*estimates.values(), *[_INITIAL_SECONDS_PER_PATCH] * 2])

    def record_sample(self, workload: Hashable, credential_id: str, sample: float) -> None:
        # The first search of a bank can be far slower than the rest, from page faults.
        estimate = self.get_seconds_per_patch(workload, credential_id)
        estimate = min(estimate, _MAX_SAMPLE_RATIO * sample)
        step = min(sample, _MAX_SAMPLE_RATIO * estimate) - estimate
        self._seconds_per_patch[workload][credential_id] = estimate + _SAMPLE_WEIGHT * step
