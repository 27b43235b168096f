"""The calls to the shared bank that verdicts, the sync and the calibration have in common."""

from __future__ import annotations

import time
from dataclasses import dataclass, replace

from numpy.typing import ArrayLike

from refbank.client.calls.base import create_message
from refbank.client.sync_client import Client
from refbank.errors import NotFoundError, RefbankError, UnavailableError
from refbank.protocol.backups import BACKUP_WAIT_SECONDS
from refbank.protocol.call_options import CallOptions, Priority
from refbank.protocol.channels import Channel, ChannelName
from refbank.protocol.ledger import ContributionRecord
from refbank.protocol.manifests import Manifest
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.scoring.scorer import BankScorer
from refbank.station.part_type_binding import PartTypeBinding
from refbank.vectors import VectorIds, Vectors, reshape_to_rows

# Background requests are as small as two parts, so that a live part never queues for long.
REQUEST_PATCH_COUNT = 1600


@dataclass(frozen=True)
class PartTypeClient:
    client: Client
    part_type: str
    part_type_binding: PartTypeBinding
    extractor_id: str | None
    scorer: BankScorer[ScoreResult]  # on the replica or the cluster; all else asks the cluster
    timeout_seconds: float  # of each call
    channel: ChannelName = "latest"  # of the station's verdicts
    ignores_removed_rows: bool = False  # in `score_background_patches`

    @property
    def part_type_id(self) -> str | None:
        return self.part_type_binding.part_type_id

    def get_extractor_id(self) -> str | None:
        return self.extractor_id or self.part_type_binding.stored_extractor_id

    def limit_timeout(self, options: CallOptions) -> PartTypeClient:
        """Return this bank with the time that is left until the deadline as its timeout."""
        seconds = options.timeout_seconds
        return self if seconds is None else replace(self, timeout_seconds=round(seconds, 3))

    def read_head(self) -> Manifest | None:
        """Return the head from a quorum, or None before the first version."""
        try:
            return self.client.get_manifest(self.part_type, timeout_seconds=self.timeout_seconds)
        except NotFoundError:
            self.client.get_part_type(self.part_type, timeout_seconds=self.timeout_seconds)
            return None

    def read_channel(self) -> Channel:
        """Return the station's channel from a quorum. No floor rises."""
        return self.client.get_channel(
            self.part_type, self.channel, raises_floor=False, timeout_seconds=self.timeout_seconds
        )

    def has_version(self, version: int, digest: str) -> bool:
        """Return False if a restore from a backup has dropped the version from the history."""
        try:
            manifest = self.client.get_manifest(
                self.part_type, version, timeout_seconds=self.timeout_seconds
            )
        except NotFoundError:
            return False
        return manifest.digest == digest

    def wait_until_backed_up(self) -> bool | None:
        """Like the client's call, but an error does not hide that a withdrawal has succeeded."""
        seconds = min(self.timeout_seconds, 2 * BACKUP_WAIT_SECONDS)
        try:
            return self.client.wait_until_backed_up(self.part_type, timeout_seconds=seconds)
        except NotFoundError:  # The part type does not exist, or the node runs release 0.5.0.
            return None
        except RefbankError:
            return False

    def list_contributions(
        self, station_id: str, head: Manifest | None
    ) -> list[ContributionRecord]:
        if head is None:
            return []
        return self.client.list_contributions(
            self.part_type,
            head.version,
            station_id=station_id,
            timeout_seconds=self.timeout_seconds,
        )

    def list_changes(self, station_id: str, after_version: int) -> list[ContributionRecord]:
        try:
            return self.client.list_station_changes(
                self.part_type,
                station_id,
                after_version=after_version,
                timeout_seconds=self.timeout_seconds,
            )
        except NotFoundError as error:  # A restore has not yet created the part type.
            raise UnavailableError(f"cannot list the station's retractions: {error}") from error

    def list_removed_ids(self, after_version: int, version: int) -> VectorIds:
        return self.client.list_removed_vector_ids(
            self.part_type,
            after_version=after_version,
            version=version,
            restart_timeout_on_progress=True,
            timeout_seconds=self.timeout_seconds,
        )

    def score_patches(
        self,
        patches: ArrayLike,
        *,
        version: int | None = None,
        top_count: int | None = None,
        threshold: float | None = None,
        excluded_ids: VectorIds | None = None,
        priority: Priority = "live",
        without_removed_rows: bool = False,
        with_upper_bounds: bool = False,
    ) -> ScoreResult:
        query = create_message(
            ScoreQuery,
            version=version,
            top_count=top_count,
            threshold=threshold,
            extractor_id=self.get_extractor_id(),
            part_type_id=self.part_type_id,
            without_removed_rows=without_removed_rows,
            with_upper_bounds=with_upper_bounds,
        )
        rows = reshape_to_rows(patches, name="patches")  # The scorer checks the values, once.
        options = CallOptions(priority, time.monotonic() + self.timeout_seconds)
        return self.scorer.score_patches(rows, query, excluded_ids, options)

    def score_background_patches(
        self,
        patches: Vectors,
        version: int | None = None,
        excluded_ids: VectorIds | None = None,
        distance_floor: float | None = None,
    ) -> ScoreResult:
        """Score in the background: under overload, yield to live parts until the timeout.

        A distance of at most `distance_floor` is that of some row, not always the nearest.
        """
        return self.score_patches(
            patches,
            version=version,
            threshold=distance_floor,
            excluded_ids=excluded_ids,
            priority="background",
            without_removed_rows=self.ignores_removed_rows,
            with_upper_bounds=distance_floor is not None,
        )
