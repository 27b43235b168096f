"""A station's two BankScorers, on its replica and on the cluster, and the choice between them."""

from __future__ import annotations

import dataclasses
import math
import time
from collections.abc import Callable
from typing import TypeVar

import msgspec

from refbank.client.sync_client import Client
from refbank.errors import NotFoundError, OverloadedError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.channels import ChannelName
from refbank.protocol.manifests import Manifest
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.scoring.scorer import BankScorer
from refbank.station.floor import VersionFloor
from refbank.station.part_type_client import PartTypeClient
from refbank.station.replica.replica import StationReplica
from refbank.station.replica.status import (
    PathChoice,
    ReplicaStatus,
    ScoringMode,
    ScoringPath,
    select_paths,
)
from refbank.vectors import VectorIds, Vectors

T = TypeVar("T")

# A call waits for a load from the disk or for a small update, but not for a long download.
MAX_LAG_SECONDS = 10.0
_CLUSTER_ATTEMPT_SECONDS = 2.0  # for a live part that a usable replica can judge instead


def _apply_floor(query: ScoreQuery, *floors: tuple[int, str] | None) -> ScoreQuery:
    version, digest = max([(0, ""), *filter(None, floors)])
    if query.version is not None or version <= (query.min_version or 0):
        return query
    return msgspec.structs.replace(query, min_version=version, digest=digest)


class ClusterScorer:
    """Scores on the cluster's nodes. A live part fails at once if none is reachable."""

    def __init__(
        self, client: Client, part_type: str, floor: VersionFloor, channel: ChannelName = "latest"
    ) -> None:
        self._client, self._part_type, self._floor = client, part_type, floor
        self._channel, self._client_floor_version = channel, 0

    def update_client_floor(self) -> None:
        """Like `raise_client_floor`, but only if that has given the client a floor before."""
        if self._client_floor_version > 0:
            self.raise_client_floor()

    def raise_client_floor(self) -> None:
        if (value := self._floor.value) is not None and value[0] > self._client_floor_version:
            is_stored = self._client_floor_version == 0
            self._client.raise_floor(self._part_type, *value, is_stored=is_stored)
            self._client_floor_version = value[0]

    def score_patches(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
        channel: ChannelName | None = None,
    ) -> ScoreResult:
        """The floor may be above `stable`, so it binds only this station's calls on that one."""
        self.raise_client_floor()
        timeout_seconds, channel = options.timeout_seconds, channel or self._channel
        return self._client.score_patches(
            self._part_type,
            patches,
            version=query.version,
            channel=channel,
            own_floor=self._floor.value if channel == "stable" and self._floor.version else None,
            top_count=query.top_count,
            threshold=query.threshold,
            with_upper_bounds=query.with_upper_bounds,
            excluded_vector_ids=excluded_ids,
            priority=options.priority,
            extractor_id=query.extractor_id,
            part_type_id=query.part_type_id,
            timeout_seconds=None if timeout_seconds is None else round(timeout_seconds, 3),
            fail_fast=options.priority == "live",
            without_removed_rows=query.without_removed_rows,
        )


class ReplicaScorer:
    """Scores on the station's replica, at or above the station's floor."""

    def __init__(self, replica: StationReplica, floor: VersionFloor, *, has_fallback: bool) -> None:
        self._replica, self._floor, self._has_fallback = replica, floor, has_fallback

    def score_patches(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        replica, query = self._replica, _apply_floor(query, self._floor.value)
        version = query.version or query.min_version
        if version is None and replica.get_status().head_version == 0:
            raise NotFoundError("the part type has an empty bank: no version yet")
        has_lag_limit = self._has_fallback or options.priority == "live"
        deadline = math.inf if options.deadline is None else options.deadline
        is_loaded = replica.wait_for_version(
            version or 1, deadline, MAX_LAG_SECONDS if has_lag_limit else None
        )
        if not is_loaded or (scorer := replica.get_scorer()) is None:
            status = replica.get_status()
            # A sync then waits for the bank, instead of summarizing without it as when offline.
            is_busy = status.error is None and options.priority == "background"
            error_type = OverloadedError if is_busy else UnavailableError
            raise error_type(f"no usable replica: {status.describe_lag(version or 1)}")
        return scorer.score_patches(patches, query, excluded_ids, options)


class ScoringPaths:
    """Thread-safe."""

    def __init__(
        self,
        mode: ScoringMode,
        cluster_reason: str,
        floor: VersionFloor,
        cluster_scorer: ClusterScorer,
        replica: StationReplica | None,
    ) -> None:
        """`replica` is None exactly if `mode` is "cluster", for `cluster_reason`."""
        self.mode, self.replica, self.floor = mode, replica, floor
        self.cluster_scorer, self._cluster_reason = cluster_scorer, cluster_reason
        self._scorers: dict[ScoringPath, BankScorer[ScoreResult]] = {"cluster": cluster_scorer}
        if replica is not None:
            self._scorers["local"] = ReplicaScorer(replica, floor, has_fallback=mode == "auto")

    def close(self) -> None:
        if self.replica is not None:
            self.replica.close()

    def get_status(self) -> ReplicaStatus:
        return self.replica.get_status() if self.replica else ReplicaStatus()

    def select_paths(self) -> PathChoice:
        if self.replica is None:
            return PathChoice(("cluster",), self._cluster_reason)
        return select_paths(self.mode, self.get_status(), self.floor.version, time.monotonic())

    def has_usable_replica(self) -> bool:
        return self.get_status().version >= max(self.floor.version, 1)

    def get_local_manifest(self) -> Manifest | None:
        """Return the version that the next part is scored on, if that is on the replica."""
        is_local = self.has_usable_replica() and self.select_paths().paths[0] == "local"
        return self.replica.get_manifest() if self.replica and is_local else None

    def run_on_paths(
        self,
        operation: Callable[[ScoringPath, BankScorer[ScoreResult], CallOptions], T],
        options: CallOptions,
        paths: tuple[ScoringPath, ...] | None = None,
    ) -> T:
        """Return the result of the first path that is available, or raise the first one's error."""
        first, *others = paths or self.select_paths().paths
        first_options, seconds = options, options.timeout_seconds
        if others == ["local"] and seconds is not None and self.has_usable_replica():
            limit = _CLUSTER_ATTEMPT_SECONDS if options.priority == "live" else math.inf
            deadline = time.monotonic() + min(seconds / 2, limit)
            first_options = dataclasses.replace(options, deadline=deadline)
        try:
            return operation(first, self._scorers[first], first_options)
        except (UnavailableError, OSError) as error:  # A full disk keeps the floor from rising.
            if not others or (others == ["local"] and not self._may_use_replica()):
                raise
            try:
                return operation(others[0], self._scorers[others[0]], options)
            except (UnavailableError, NotFoundError):
                raise error from None

    def _may_use_replica(self) -> bool:
        """After the cluster has failed, only a replica on this disk is worth a wait."""
        is_loading = self.replica is not None and self.replica.is_loading_from_disk
        return is_loading or self.has_usable_replica()

    def may_hold_removed_rows(self, version: int) -> bool:
        """Look at the replica's rows. Raises UnavailableError."""
        scorer = self.replica.get_scorer() if self.replica else None
        return scorer is None or scorer.holds_removed_rows(version)

    def wait_for_known_version(self, version: int, timeout_seconds: float) -> None:
        """Give a replica that is in use a moment for a version that the caller has waited for."""
        if self.replica and (self.mode == "local" or self.has_usable_replica()):
            deadline = time.monotonic() + timeout_seconds
            self.replica.wait_for_version(version, deadline, MAX_LAG_SECONDS)

    def score_patches(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        """Implements `BankScorer`, on the path that a live part would take."""
        return self.run_on_paths(
            lambda _, scorer, call: scorer.score_patches(patches, query, excluded_ids, call),
            options,
        )


class SyncScorer:
    """Scores for a sync, which keeps its own floor in the client: the head that it has read.

    That floor binds no verdict on the replica or on `stable`. While the station's channel is below
    it, the sync scores on the cluster in every mode.
    """

    def __init__(self, paths: ScoringPaths, bank: PartTypeClient) -> None:
        self._paths, self._bank = paths, bank
        self._client, self._part_type = bank.client, bank.part_type
        self._channel_version = self._head_version = 0  # as last read

    def _is_in_channel(self, version: int) -> bool:
        """Return whether the replica has reached `version`, or is about to."""
        if self._bank.channel == "latest" or version <= self._paths.get_status().version:
            return True
        if version > self._head_version:
            channel = self._bank.read_channel()
            self._channel_version, self._head_version = channel.version, channel.head_version
        return version <= self._channel_version

    def score_patches(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        def score_on_path(
            path: ScoringPath, scorer: BankScorer[ScoreResult], call: CallOptions
        ) -> ScoreResult:
            if path == "cluster":
                cluster_scorer = self._paths.cluster_scorer
                return cluster_scorer.score_patches(patches, query, excluded_ids, call, "latest")
            result = scorer.score_patches(patches, floor_query, excluded_ids, call)
            self._client.raise_floor(self._part_type, result.version, result.digest)
            return result

        floor_query = _apply_floor(query, self._client.get_floor(self._part_type))
        paths = self._paths.select_paths().paths
        if paths[0] == "cluster" or not self._is_in_channel(
            floor_query.version or floor_query.min_version or 0
        ):
            paths = ("cluster",)
        elif self._paths.mode == "auto":
            paths = ("local", "cluster")
        return self._paths.run_on_paths(score_on_path, options, paths)
