"""Uploads that screening has held for an administrator's review. Times are Unix seconds."""

from __future__ import annotations

import msgspec

from refbank.protocol.messages import Text


class Rejection(msgspec.Struct, frozen=True, kw_only=True):
    rejected_by: str
    reason: str | None
    rejected_at: float


class HeldContribution(msgspec.Struct, frozen=True, kw_only=True):
    """An upload that is not acknowledged. If it is approved, its receipt has the same ID."""

    contribution_id: str
    part_type: str
    station_id: str
    sequence: int
    digest: str  # BLAKE3 of the little-endian float32 rows
    row_count: int
    residual_radius: float
    held_at: float
    reason: str  # why screening found it suspicious
    rejection: Rejection | None = None


class RejectionRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    reason: Text | None = None
