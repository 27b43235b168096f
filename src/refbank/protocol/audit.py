"""The messages of the audit log. Times are Unix seconds."""

from __future__ import annotations

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from refbank.protocol.limits import MAX_SEQUENCE
from refbank.protocol.messages import Text
from refbank.protocol.origins import MAX_OPERATOR_LENGTH
from refbank.protocol.records import AuditAction, RecordId

MAX_STATION_ENTRY_COUNT = 100  # in one request

Operator = Annotated[str, Meta(min_length=1, max_length=MAX_OPERATOR_LENGTH)]
Time = Annotated[float, Meta(ge=0, le=2**36)]
StationAction = Literal["calibration", "defect_removal", "override"]


class AuditEntry(msgspec.Struct, frozen=True, kw_only=True):
    entry_id: str
    created_at: float
    action: AuditAction
    part_type: str | None  # None for a credential or a member
    description: str  # of what it affects
    author: str  # the subject of the credential
    operator: str | None = None  # the person whom a station has named
    reason: str | None = None


class AuditQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    since: Time | None = None
    until: Time | None = None  # exclusive
    action: AuditAction | None = None
    author: str | None = None  # also selects by operator
    offset: Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)] = 0

    def selects_entry(self, entry: AuditEntry) -> bool:
        return (
            (self.since is None or entry.created_at >= self.since)
            and (self.until is None or entry.created_at < self.until)
            and self.action in (None, entry.action)
            and (self.author is None or self.author in (entry.author, entry.operator))
        )


class ReasonQuery(msgspec.Struct, frozen=True):
    reason: Text | None = None  # for the audit log

    def __post_init__(self) -> None:
        (self.reason or "").encode()  # It refuses surrogates, which no request can carry.


class RequiredReasonQuery(ReasonQuery, frozen=True):
    reason: Text


class StationAttribution(ReasonQuery, frozen=True, kw_only=True):
    operator: Operator | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.operator is not None and not self.operator.isprintable():
            raise ValueError(f"operator={self.operator!r} has a line break or a control character")


class StationEntry(StationAttribution, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A decision that was taken at a station. One with a known `entry_id` has no effect."""

    entry_id: RecordId
    created_at: Time  # by the station's clock
    action: StationAction
    description: Text
