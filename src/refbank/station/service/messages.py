"""Queries and responses of the station's HTTP API."""

from __future__ import annotations

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS
from refbank.protocol.ledger import Receipt
from refbank.protocol.limits import MAX_SEQUENCE
from refbank.protocol.verdicts import Outcome, Time, Version
from refbank.station.service.bodies import ArrayQuery
from refbank.station.station import DEFAULT_WITHDRAWAL_REASON, INSPECTION_TIMEOUT_SECONDS

Timeout = Annotated[float, Meta(ge=0, le=3600)]


class Query(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """No parameters."""


class TimeoutQuery(Query, frozen=True, kw_only=True):
    timeout_seconds: Timeout = DEFAULT_TIMEOUT_SECONDS


class ReadinessQuery(Query, frozen=True, kw_only=True):
    timeout_seconds: Timeout = 0.0


class InspectionQuery(ArrayQuery, frozen=True, kw_only=True):
    part_id: str | None = None
    top_count: int | None = None
    above_threshold_only: bool = False
    exact_above_share: float | None = None
    include_distances: bool = False
    include_heat_map: bool = False
    timeout_seconds: Timeout = INSPECTION_TIMEOUT_SECONDS


class ApprovalQuery(ArrayQuery, frozen=True, kw_only=True):
    """The parameters of `Station.add_approved_patches`."""

    part_id: str | None = None
    operator: str | None = None
    image_url: str | None = None


class CalibrationQuery(ArrayQuery, frozen=True, kw_only=True):
    false_reject_rate: float = 0.01
    exclude_outliers: bool = True
    allow_young_bank: bool = False
    operator: str | None = None
    timeout_seconds: Timeout = DEFAULT_TIMEOUT_SECONDS


class BatchQuery(Query, frozen=True, kw_only=True):
    batch_id: int


class DefectQuery(Query, frozen=True, kw_only=True):
    defect_id: str
    operator: str | None = None
    reason: str | None = None


class DefectPatchesQuery(ArrayQuery, frozen=True, kw_only=True):
    defect_id: str
    timeout_seconds: Timeout = DEFAULT_TIMEOUT_SECONDS


class ImportQuery(TimeoutQuery, frozen=True, kw_only=True):
    allow_other_station: bool = False


class CopyQuery(TimeoutQuery, frozen=True, kw_only=True):
    station_id: str


class WithdrawalQuery(TimeoutQuery, frozen=True, kw_only=True):
    batch_id: int
    reason: str = DEFAULT_WITHDRAWAL_REASON


class AuditQuery(Query, frozen=True, kw_only=True):
    part_id: str | None = None
    since: Time | None = None
    until: Time | None = None
    outcome: Outcome | None = None
    version: Version | None = None
    limit: Annotated[int, Meta(ge=1, le=10_000)] = 100
    cursor: Annotated[int, Meta(ge=1, le=MAX_SEQUENCE)] | None = None
    format: Literal["json", "csv"] = "json"


class Approval(msgspec.Struct, frozen=True):
    batch_id: int


class Withdrawal(msgspec.Struct, frozen=True, omit_defaults=True):
    contribution_ids: list[str]  # that lose rows in the next version
    is_backed_up: bool | None = None  # absent if the cluster has never had a backup


class SyncResult(msgspec.Struct, frozen=True):
    receipts: list[Receipt]
    error: str | None  # why the sync is incomplete; the next one resumes it
    failed_sync_count: int  # in a row, this one included
    waiting_patch_count: int  # approved, and left to later syncs
    budget_notice: str | None  # which budget is used up


class Done(msgspec.Struct, frozen=True):
    """An empty object."""
