"""Waits until a station's chosen scoring path can score."""

from __future__ import annotations

import dataclasses
import time
from collections.abc import Callable

import numpy as np

from refbank.errors import InvalidInputError, NotFoundError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.scores import ScoreResult
from refbank.scoring.scorer import BankScorer
from refbank.station.inspection.opening_check import OpeningCheck
from refbank.station.inspection.removal_tracker import RemovalTracker
from refbank.station.inspection.scoring_paths import ScoringPaths
from refbank.station.part_type_client import PartTypeClient
from refbank.station.replica.status import ReplicaStatus, ScoringMode, ScoringPath

_POLL_SECONDS = 0.25
_PROBE_TIMEOUT_SECONDS = 5.0
_MAX_REPLICA_ERROR_SECONDS = 5.0  # "auto" then accepts the cluster.


def _should_wait_for_replica(
    mode: ScoringMode, status: ReplicaStatus, error_seconds: float
) -> bool:
    """Decide for a replica that lacks the newest version that the station knows."""
    if status.error is None:
        return True
    is_recent = error_seconds < _MAX_REPLICA_ERROR_SECONDS
    return mode == "auto" and status.version == 0 and not status.is_blocked and is_recent


def wait_until_ready(
    paths: ScoringPaths,
    bank: PartTypeClient,
    opening_check: OpeningCheck,
    removals: RemovalTracker,
    get_dimension: Callable[[float], int],
    timeout_seconds: float,
) -> None:
    def score_probe(_: ScoringPath, scorer: BankScorer[ScoreResult], options: CallOptions) -> None:
        path_bank = dataclasses.replace(bank, scorer=scorer).limit_timeout(options)
        result = path_bank.score_patches(patch)
        paths.floor.check_storable(result.version, options.timeout_seconds)
        if reason := removals.describe_missing_list(result.version, options.timeout_seconds or 0.0):
            raise UnavailableError(reason)

    if not timeout_seconds >= 0:
        raise InvalidInputError(f"timeout_seconds={timeout_seconds}; expected at least 0")
    healthy_at = time.monotonic()
    deadline = healthy_at + timeout_seconds
    while True:
        now, status = time.monotonic(), paths.get_status()
        healthy_at = now if status.error is None else healthy_at
        floor = bank.client.get_floor(bank.part_type, bank.channel)
        version = max(floor[0] if floor else 0, paths.floor.version, status.head_version or 0, 1)
        may_wait = now < deadline and _should_wait_for_replica(paths.mode, status, now - healthy_at)
        if paths.replica is not None and status.version < version and may_wait:
            paths.replica.wait_for_version(version, min(deadline, now + _POLL_SECONDS))
            continue
        has_no_path = paths.mode == "local" and not paths.has_usable_replica()
        if has_no_path and status.is_blocked and status.error is not None:
            raise status.error
        try:
            seconds = min(max(deadline - now, 1.0), _PROBE_TIMEOUT_SECONDS)
            opening_check.require_completion(seconds)
            if paths.mode == "local" and not paths.has_usable_replica():
                raise UnavailableError(status.describe_lag(version))
            patch = np.zeros((1, get_dimension(seconds)), np.float32)
            paths.run_on_paths(score_probe, CallOptions("live", time.monotonic() + seconds))
            return
        except (UnavailableError, NotFoundError, OSError) as error:
            if time.monotonic() >= deadline:
                raise UnavailableError(
                    f"the station cannot score: {error} (timeout_seconds={timeout_seconds:g})"
                ) from error
        time.sleep(_POLL_SECONDS)
