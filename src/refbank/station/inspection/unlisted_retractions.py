"""Stands in for the removal guard while a node of release 0.5.0 keeps the cluster from listing the
removed rows: the nodes check a part that passes on a replica from before a retraction."""

from __future__ import annotations

import dataclasses
from typing import Any

from numpy.typing import NDArray

from refbank.errors import OverloadedError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.station.inspection.scoring_paths import ScoringPaths
from refbank.station.part_type_client import PartTypeClient
from refbank.station.results import Verdict

_CHECK_SECONDS = 2.0


def check_unlisted_retraction(
    verdict: Verdict,
    part: NDArray[Any],
    bank: PartTypeClient,
    paths: ScoringPaths,
    options: CallOptions,
) -> Verdict:
    """Refuse a replica's "pass" that the cluster contradicts. In an outage, it stands."""
    status = paths.get_status()
    if verdict.scoring != "local" or (verdict.version or 0) >= status.unlisted_version:
        return verdict
    seconds = min(_CHECK_SECONDS, (options.timeout_seconds or 0.0) / 2)
    bank = dataclasses.replace(bank, scorer=paths.cluster_scorer, timeout_seconds=seconds)
    try:  # A version that is named may be superseded, and then takes long to load.
        result = bank.score_patches(part, top_count=1)
        if result.version < status.unlisted_version:
            version = max(status.head_version or 0, status.unlisted_version)
            result = bank.score_patches(part, version=version, top_count=1)
        if not (result.distances > (verdict.threshold or 0.0)).any():
            return verdict
        cause = f"the part fails on version={result.version}"
    except UnavailableError as error:
        if not isinstance(error, OverloadedError) or status.failing_since is None:
            return verdict
        cause = "the cluster is overloaded"
    reason = (
        f"{cause}, and the replica lacks the retraction of version={status.unlisted_version}; see "
        "get_state().replica_error"
    )
    return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)
