"""Metrics of where the time of live parts goes, separately for fast and slow parts."""

from __future__ import annotations

import bisect
import functools
import math

from prometheus_client import Counter

from refbank.server.scoring.searches import SearchJob

_BUCKET_SECONDS = (0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, math.inf)
_PARTS = Counter(
    "refbank_scored_parts",
    "Live searches. bucket bounds their seconds in the node, and is not cumulative. A delayed one "
    "ran behind those of other stations.",
    ["bucket", "delayed"],
)
_SECONDS = Counter(
    "refbank_scored_part_seconds",
    "The time of live searches to receive, queue, search and reply, and their cpu time.",
    ["bucket", "phase"],
)
_PHASES = "receive", "queue", "search", "reply", "cpu"


@functools.cache
def _get_series(bucket_index: int, is_delayed: bool) -> tuple[Counter, list[Counter]]:
    bucket = str(_BUCKET_SECONDS[bucket_index])
    parts = _PARTS.labels(bucket, str(is_delayed).lower())
    return parts, [_SECONDS.labels(bucket, phase) for phase in _PHASES]


def record_phases(job: SearchJob, now: float) -> None:
    """Call it when the reply to `job` is sent. `now` is monotonic."""
    seconds = (
        job.receive_seconds,
        job.started_at - job.created_at,
        job.finished_at - job.started_at,
        now - job.finished_at,
    )
    parts, phases = _get_series(bisect.bisect_left(_BUCKET_SECONDS, sum(seconds)), job.is_delayed)
    parts.inc()
    for counter, value in zip(phases, (*seconds, job.used_seconds), strict=True):
        counter.inc(value)
