"""Decides whether a version is recent enough for a part to pass on it. No I/O."""

from __future__ import annotations

import dataclasses

from refbank.station.replica.status import MAX_POLL_FAILURE_SECONDS, ReplicaStatus
from refbank.station.results import Verdict


def check_freshness(
    verdict: Verdict,
    status: ReplicaStatus,
    now: float,
    max_seconds_since_confirmation: float | None,
) -> Verdict:
    """Turn "pass" on an outdated version into "not_inspected". A "fail" stands."""
    if verdict.outcome != "pass" or verdict.version is None:
        return verdict
    age_seconds, max_seconds = verdict.seconds_since_confirmation, max_seconds_since_confirmation
    if failure := status.describe_poll_failure(now, MAX_POLL_FAILURE_SECONDS):
        reason = f"version={verdict.version} may lack retractions, because {failure}"
    elif max_seconds is not None and (age_seconds is None or age_seconds > max_seconds):
        age = "at an unknown time" if age_seconds is None else f"{age_seconds:.0f} s ago"
        reason = (
            f"version={verdict.version} was last confirmed as current {age}; expected at most "
            f"max_seconds_since_confirmation={max_seconds:g}"
        )
    else:
        return verdict
    return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)
