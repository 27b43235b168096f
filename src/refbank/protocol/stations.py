"""What a station reads about its own contributions, and reports about itself."""

from __future__ import annotations

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from refbank.protocol.channels import ChannelName
from refbank.protocol.limits import MAX_SEQUENCE
from refbank.protocol.verdicts import (
    MAX_REPORTED_SESSION_COUNT,
    StationQuery,
    TallyBatch,
    VerdictSession,
)

REPORT_INTERVAL_SECONDS = 60.0
MAX_REASON_LENGTH = 300
MAX_REPORTED_ID_COUNT = 20
MAX_REPORT_BYTES = 4096  # without tallies, and the limit of a node of release 0.5.0
MAX_TALLIED_REPORT_BYTES = 2**16
MIN_REPORTED_SYNC_FAILURE_COUNT = 2  # in a row, from which the status lists a problem
MAX_SESSION_COUNT = 8  # that a station and its collector remember
# The largest valid residual_radius, and the default. It says that nothing bounds the patches behind
# a contribution.
UNKNOWN_RESIDUAL_RADIUS = 1e30

_Version = Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)]
_Name = Annotated[str, Meta(pattern="^[A-Za-z0-9._-]{1,64}$")]
_SessionId = Annotated[str, Meta(pattern="^[0-9a-f]{1,32}$")]
_Share = Annotated[float, Meta(ge=0, le=1)]
_Option = Annotated[str, Meta(pattern=r"^[\w=]{1,64}$")]
_Reason = Annotated[str, Meta(max_length=MAX_REASON_LENGTH)]


def truncate_reason(text: str) -> str:
    """Limit the bytes, since a node refuses a whole report above MAX_REPORT_BYTES."""
    return text.encode(errors="replace")[:MAX_REASON_LENGTH].decode(errors="ignore")


class SyncStatus(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What keeps a station's approvals from the bank."""

    failure_count: Annotated[int, Meta(ge=0)] = 0  # of its last syncs, in a row
    error: _Reason | None = None  # of the last of them
    budget_notice: _Reason | None = None  # which budget is used up


class ReportedDefect(msgspec.Struct, frozen=True):
    """A known defect that would pass at the station, or that it cannot read."""

    defect_id: _Name
    contribution_ids: Annotated[tuple[_Name, ...], Meta(max_length=MAX_REPORTED_ID_COUNT)]
    is_overridden: bool


class StationReport(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A station's state. Nodes ignore unknown fields, so a later release can add some."""

    session_id: _SessionId  # random for each open Station
    # Of its state directory. Their last reports can arrive after this session's first.
    previous_session_ids: Annotated[tuple[_SessionId, ...], Meta(max_length=MAX_SESSION_COUNT)] = ()
    channel: ChannelName = "latest"
    version: _Version | None = None  # the station's floor
    part_type_id: Annotated[str, Meta(max_length=100)] | None = None
    needs_recalibration: bool = False
    has_young_bank: bool = False  # as its calibration parts show
    lacks_image_limits: bool = False  # It takes images, but its calibration has no image sizes.
    has_shared_id: bool = False  # the ledger shows another PC's uploads under its ID
    scoring: Literal["local", "cluster"] | None = None  # the path that its parts take now
    scoring_reason: _Reason | None = None
    loaded_version: _Version | None = None  # of its replica
    replica_stall: _Reason | None = None  # its cause
    # Its guard has every removal up to this `RemovalPosition`. The collector sets it for 0.6.0.
    epoch: _Name | None = None
    removal_revision: _Version | None = None
    has_site_node: bool = False  # set by the collector: a scoring-only node is at its `site`
    is_closed: bool = False  # this is the session's last report
    threshold: Annotated[float, Meta(ge=0)] | None = None  # None without a calibration
    recent_part_count: Annotated[int, Meta(ge=0)] = 0  # that the next two fields describe
    reject_rate: _Share | None = None  # of the parts that passed or failed
    uninspected_share: _Share | None = None
    guarded_share: _Share = 0.0  # of its recent parts: those that needed removed rows to pass
    has_shift: bool = False  # its recent parts differ from its calibration parts
    unconfirmed_batch_count: Annotated[int, Meta(ge=0)] = 0
    # The oldest of them.
    unconfirmed_batch_ids: Annotated[tuple[int, ...], Meta(max_length=MAX_REPORTED_ID_COUNT)] = ()
    # The batches whose evicted patches have lost their cover in the bank, and the oldest of them.
    uncovered_batch_count: Annotated[int, Meta(ge=0)] = 0
    uncovered_batch_ids: Annotated[tuple[int, ...], Meta(max_length=MAX_REPORTED_ID_COUNT)] = ()
    passing_defects: Annotated[
        tuple[ReportedDefect, ...], Meta(max_length=MAX_REPORTED_ID_COUNT)
    ] = ()
    # Its options that turn a protection off, such as "exclude_outliers=False".
    unsafe_options: Annotated[tuple[_Option, ...], Meta(max_length=8)] = ()
    sync: SyncStatus = SyncStatus()
    withdrawal_error: _Reason | None = None  # why the cluster lacks one of its withdrawals
    release: Annotated[str, Meta(max_length=64)] | None = None  # None up to release 0.5.0
    lists_itself: bool = False  # as a holder of copies; the collector lists a station of 0.6.0
    site: _Name | None = None  # of its client
    tallies: TallyBatch | None = None  # Nodes keep them apart from the report.
    # The newest, of which the last is open. Nodes keep them with the tallies.
    verdict_sessions: Annotated[
        tuple[VerdictSession, ...], Meta(max_length=MAX_REPORTED_SESSION_COUNT)
    ] = ()


def remove_counts(report: StationReport) -> StationReport:
    """Return the part of `report` to which MAX_REPORT_BYTES applies."""
    return msgspec.structs.replace(report, tallies=None, verdict_sessions=())


def get_site(station_id: str, report: StationReport) -> str:
    """Return the station's plant: its client's site, or else its ID up to the first hyphen."""
    return report.site or station_id.partition("-")[0]


class ReceivedReport(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The newest report of one session."""

    station_id: str
    report: StationReport
    received_at: float  # Unix seconds
    has_concurrent_session: bool  # several open Stations report under `station_id`
    # Only in the reply to the station: the `last_sequence` of its tallies that a majority has
    # stored, or None while a node of release 0.5.0 remains; and the queries that it should answer.
    confirmed_sequence: int | None = None
    queries: tuple[StationQuery, ...] = ()
    cluster_time: float | None = None  # of the reply, from release 0.7.0
