"""What a Station returns: verdicts and its state."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Annotated, Any, Literal

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from refbank.protocol.channels import ChannelName
from refbank.search import Residency
from refbank.station.calibration.threshold_rule import Calibration
from refbank.station.replica.status import ScoringPath
from refbank.vectors import VectorIds

Flags = Annotated[NDArray[np.bool_], Meta(extra_json_schema={"items": {"type": "boolean"}})]


@dataclass(frozen=True, kw_only=True)
class PixelBox:
    """A rectangle in an upright image. `right` and `bottom` are exclusive."""

    left: int
    top: int
    right: int
    bottom: int


@dataclass(frozen=True, kw_only=True)
class Verdict:
    """The judgment of one part. Fields that are unknown for "not_inspected" are None."""

    outcome: Literal["pass", "fail", "not_inspected"]
    reason: str | None = None  # why the part was not inspected
    score: float | None = None  # the largest of `distances`; None if all of them are NaN
    threshold: float | None = None
    version: int | None = None  # that all of `distances` come from
    # Below `version` while a recalibration runs; `threshold` is then a lower bound on its result.
    calibration_version: int | None = None
    distances: NDArray[np.floating[Any]] | None = None  # float32, one for each patch
    vector_ids: VectorIds | None = None  # each patch's nearest row
    # With `exact_above_share`: the distances that only bound the exact ones. `score` is exact.
    is_upper_bound: Flags | None = None
    # `threshold` is capped, so normal parts may fail too often until `calibrate_threshold`. Also
    # true if both copies of the calibration parts are corrupt; a restart then loses them.
    needs_recalibration: bool = False
    scoring: ScoringPath | None = None  # where the search ran
    # Since a quorum last had `version` in the channel; None if the station has no record of that.
    seconds_since_confirmation: float | None = None
    defect_box: PixelBox | None = None  # the worst patch of an image that fails
    heat_map: bytes | None = field(default=None, repr=False)  # a PNG, with `include_heat_map`


@dataclass(frozen=True, kw_only=True)
class HeldUpload:
    """A summary that screening found suspicious, and that awaits a review."""

    contribution_id: str
    batch_ids: list[int]
    reason: str | None
    is_stored: bool  # False while the cluster's quota of held uploads is full


@dataclass(frozen=True, kw_only=True)
class KnownDefectState:
    """A registered defect, on the newest version that the station has checked."""

    defect_id: str
    version: int | None  # None before the first check since the station was opened
    would_pass: bool
    contribution_ids: list[str]  # whose rows cover its worst patches; none if the threshold rose
    is_overridden: bool
    is_corrupt: bool  # Its file is corrupt or missing, so it cannot be checked.

    def blocks_passes(self) -> bool:
        return self.is_corrupt or (self.would_pass and not self.is_overridden)


@dataclass(frozen=True, kw_only=True)
class StationState:
    """What a station holds locally."""

    patch_count: int
    waiting_patch_count: int  # not yet summarized, or held back by the upload budget
    discarded_patch_count: int  # evicted by a release up to 0.4.0 while they were waiting
    unsent_contribution_count: int
    used_disk_bytes: int
    quarantined_batch_ids: list[int]  # behind a retracted or rejected upload, so never sent again
    withdrawn_batch_ids: list[int]
    # Other batches with patches that will never be sent or resent: quarantined, corrupt or lost,
    # or evicted before the row that covered them was removed.
    incomplete_batch_ids: list[int]
    # Unlike the calibration parts, so they stay at the station until `confirm_batch`.
    unconfirmed_batch_ids: list[int]
    unconfirmed_reasons: dict[int, str]  # by batch ID
    held_uploads: list[HeldUpload]
    rejected_contribution_ids: list[str]
    # Acknowledged or held, and not retracted, although they hold quarantined patches, or near
    # copies of a withdrawn batch.
    suspect_contribution_ids: list[str]
    suspect_batch_ids: list[int]  # of those patches, as far as known; `withdraw_batch` removes one
    channel: ChannelName
    floor_version: int | None
    calibration: Calibration | None
    needs_recalibration: bool
    known_defects: list[KnownDefectState]
    blocking_defect_ids: list[str]  # While there is one, no part passes.
    has_shift: bool  # the recent parts differ from the calibration parts in one direction
    recent_part_count: int  # the newest verdicts since the station was opened; at most 1,000
    reject_rate: float | None  # among those that were inspected
    uninspected_share: float | None
    has_shared_id: bool  # another PC uses this station ID
    cluster_id: str | None  # of the cluster that the state directory belongs to
    last_sync_error: str | None
    failed_sync_count: int  # in a row, up to the last sync
    budget_notice: str | None  # why approved patches wait, or approvals are refused
    audit_error: str | None  # why verdicts wait in memory instead of being stored
    unaudited_verdict_count: int  # dropped since the start, because too many were waiting
    scoring: ScoringPath  # where the next part is scored
    scoring_reason: str
    replica_version: int | None  # the loaded one
    # What the replica holds in memory besides its codes: the rows, an int8 copy, or nothing.
    replica_residency: Residency | None
    replica_bytes: int  # of memory
    replica_error: str | None  # why the replica does not follow the head
