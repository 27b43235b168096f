"""Uploads that screening has held for an administrator's review. Times are Unix seconds."""

from __future__ import annotations

import re
from collections.abc import Iterable
from typing import Annotated

import msgspec

from refbank.errors import InvalidInputError
from refbank.protocol.audit import ReasonQuery
from refbank.protocol.ledger import ContributionRecord, Withdrawal
from refbank.protocol.messages import Text
from refbank.protocol.origins import Approval
from refbank.protocol.records import RecordId

BATCH_IDS_HEADER = "Refbank-Batch-Ids"  # A header, since older nodes refuse unknown parameters.
MAX_BATCH_ID_COUNT = 256
WAS_HELD_HEADER = "Refbank-Was-Held"
# Accepted uploads of a station count as recent from this long before one of its uploads was held.
RECENT_UPLOAD_SECONDS = 86_400.0


def parse_batch_ids(text: str) -> tuple[int, ...]:
    items = [item.strip() for item in text.split(",")] if text else []
    if len(items) > MAX_BATCH_ID_COUNT or not all(re.fullmatch("[0-9]{1,18}", i) for i in items):
        raise InvalidInputError(
            f"batch_ids={text!r:.80}; expected at most {MAX_BATCH_ID_COUNT} non-negative integers"
        )
    return tuple(map(int, items))


def format_batch_ids(batch_ids: Iterable[int]) -> str:
    """Keep the highest MAX_BATCH_ID_COUNT IDs, which are the newest batches."""
    valid_ids = {i for batch_id in batch_ids for i in parse_batch_ids(str(batch_id))}
    return ",".join(map(str, sorted(valid_ids)[-MAX_BATCH_ID_COUNT:]))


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
    batch_ids: tuple[int, ...] = ()  # the station's newest approval batches behind the rows
    # The station's recent acknowledged contributions that are not retracted, oldest first. They
    # may have the same fault. Computed for each answer, and not stored.
    recent_contribution_ids: tuple[str, ...] = ()
    # The first and last `approved_at` of its batches, if the upload named all of them.
    approval_time_range: tuple[float, float] | None = None
    approval_checksums: tuple[int, ...] = ()  # of the approvals of `batch_ids`, likewise
    head_version: int | None = None  # at the hold; None if release 0.6.0 has stored it


class ReviewedUpload(msgspec.Struct, frozen=True, kw_only=True):
    review: HeldContribution
    withdrawals: list[Withdrawal]  # They apply if the upload is approved.


class StationReviews(msgspec.Struct, frozen=True, kw_only=True):
    """The cluster's state of a station's uploads that are not in the ledger."""

    uploads: list[ReviewedUpload] = []  # held or rejected
    max_reserved_sequence: int = 0  # by those uploads, or by a cancellation
    withdrawn_approvals: list[Approval] = []  # the newest that it has recorded, uploaded or not
    unmatched_retraction_ids: list[str] = []  # the contribution IDs of the whole part type
    lost_withdrawals: list[Withdrawal] = []  # from the upload with the query's `lost_digest`
    # Changes with each recovery. None while a rollback refuses all uploads, and before 0.5.0.
    recovery_epoch: int | None = None


class StationReviewQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    lost_digest: str | None = None  # of an upload that a restore or a recovery has lost


class NoveltyQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    limit: Annotated[int, msgspec.Meta(ge=1, le=100)] = 10


class NovelContribution(msgspec.Struct, frozen=True, kw_only=True):
    contribution: ContributionRecord
    ratio: float  # of its largest distance to the bank that it joined, and `typical_distance`
    typical_distance: float  # of a row of the ordinary contributions around it


class NoveltyRanking(msgspec.Struct, frozen=True, kw_only=True):
    """The recent contributions that are not retracted, by descending `ratio`."""

    contributions: list[NovelContribution]
    # They rank among `contributions`, but their farthest rows may be the withdrawn ones.
    partly_withdrawn: list[NovelContribution]
    ranked_count: int
    unranked_count: int  # They joined an empty bank, so they have no distances.


class NearCopy(msgspec.Struct, frozen=True, kw_only=True):
    """A live row that a station contributed before the removal of a row very like it."""

    vector_id: int
    contribution_id: str
    row_index: int  # in that contribution
    station_id: str
    removed_vector_id: int
    removed_station_id: str
    distance: float  # between the two rows


class ApprovalQuery(ReasonQuery, frozen=True):
    request_id: RecordId | None = None  # A repetition does not count as a second approval.


class KeepRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    vector_ids: list[int]  # of the listed copies that the reviewer has seen


class RejectionRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    reason: Text | None = None
