"""Decides whether a version is recent enough for a part to pass on it. No I/O."""

from __future__ import annotations

import dataclasses

from refbank.protocol.scores import ScoreResult
from refbank.station.replica.retractions import MAX_RETRACTION_LAG_SECONDS
from refbank.station.replica.status import MAX_POLL_FAILURE_SECONDS, ReplicaStatus
from refbank.station.results import Verdict


def check_newer_failure(verdict: Verdict, result: ScoreResult, status: ReplicaStatus) -> Verdict:
    """Refuse a pass that needs removed rows. `result` has the part's distances on the cluster."""
    is_uncovered = (result.distances > (verdict.threshold or 0.0)).any()
    lacks_retraction = (verdict.version or 0) < min(status.retracted_version, result.version)
    if verdict.outcome != "pass" or not (is_uncovered and lacks_retraction):
        return verdict
    reason = (
        f"the part fails on version={result.version}, and the replica lacks the retraction of "
        f"version={status.retracted_version}; see get_state().replica_error, and check the disk of "
        "state_directory"
    )
    return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)


def check_overloaded_pass(verdict: Verdict, status: ReplicaStatus) -> Verdict:
    """Refuse a pass that an overloaded cluster could not check, if the replica's updates fail.

    A replica that is still loading the retraction keeps judging, as in an outage.
    """
    lacks_retraction = (verdict.version or 0) < status.retracted_version
    if verdict.outcome != "pass" or not lacks_retraction or status.failing_since is None:
        return verdict
    reason = (
        f"the replica cannot load the retraction of version={status.retracted_version}, and the "
        "cluster is overloaded; inspect the part again, and see get_state().replica_error"
    )
    return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)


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
    if verdict.version < (required_version := status.required_version):
        reason = (
            f"version={verdict.version} holds rows that version={required_version} retracts, and "
            f"the replica has not loaded that version within {MAX_RETRACTION_LAG_SECONDS:.0f} s; "
            "see get_state().replica_error"
        )
    elif failure := status.describe_poll_failure(now, MAX_POLL_FAILURE_SECONDS):
        reason = f"version={verdict.version} may lack retractions, because {failure}"
    elif max_seconds is not None and (age_seconds is None or age_seconds > max_seconds):
        age = "at an unknown time" if age_seconds is None else f"{age_seconds:.0f} s ago"
        reason = (
            f"version={verdict.version} was last confirmed as the head {age}; expected at most "
            f"max_seconds_since_confirmation={max_seconds:g}"
        )
    else:
        return verdict
    return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)
