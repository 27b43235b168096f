"""Decides what happens to an upload. No I/O.

    unknown ──> acknowledged
       └──> held ──> acknowledged
              └──> rejected

Acknowledged and rejected are final. An upload is screened only while it is unknown. While one
upload of a station is held, its later ones are held too.
"""

from __future__ import annotations

import enum
import functools
from collections.abc import Sequence
from dataclasses import dataclass

from refbank.errors import (
    ConflictError,
    ContributionRejectedError,
    HeldForReviewError,
    ReviewError,
    ReviewQuotaError,
)
from refbank.protocol.ledger import Receipt, Removal, compute_contribution_id
from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES
from refbank.protocol.origins import Origins
from refbank.protocol.records import LedgerRecord
from refbank.protocol.removals import UploadRows
from refbank.protocol.reviews import HeldContribution

# A station's quota holds four days of hourly syncs, or one upload of the largest size.
MAX_HELD_COUNT_PER_STATION = 100
MAX_HELD_BYTES_PER_STATION = MAX_CONTRIBUTION_BYTES
MAX_HELD_COUNT_PER_PART_TYPE = 2000
MAX_HELD_BYTES_PER_PART_TYPE = 16 * MAX_HELD_BYTES_PER_STATION


@dataclass(frozen=True, kw_only=True)
class Upload:
    part_type: str
    station_id: str
    sequence: int
    digest: str
    row_count: int
    residual_radius: float
    batch_ids: tuple[int, ...] = ()
    origins: Origins | None = None
    is_approved: bool = False  # by an administrator
    approval_request_id: str | None = None
    signature: str | None = None  # verified, from its receipt before a restore
    was_held: bool = False  # by a cluster that has lost its review, as its station says
    audit_record: LedgerRecord | None = None  # It joins the tail together with the upload.

    @property
    def is_exempt(self) -> bool:
        """Neither screening nor the station's open reviews apply to it."""
        return self.is_approved or self.signature is not None

    @functools.cached_property
    def contribution_id(self) -> str:
        return compute_contribution_id(self.part_type, self.station_id, self.digest)

    @property
    def rows(self) -> UploadRows:
        return UploadRows(
            self.contribution_id, self.row_count, self.part_type, self.station_id, self.origins
        )


@dataclass(frozen=True, kw_only=True)
class KnownUploads:
    """What the cluster holds under an upload's contribution ID or sequence, at one instant."""

    receipts: Sequence[Receipt] = ()  # the station's, with the upload's sequence or digest
    review: HeldContribution | None = None  # held or rejected, with its contribution ID
    reserving_id: str | None = None  # the held or rejected upload that reserves its sequence
    oldest_held_id: str | None = None  # of the station's uploads that await a review
    rejection: Removal | None = None  # A restore keeps it, but not `review`.


@dataclass(frozen=True)
class Screening:
    hold_reason: str | None  # None: the upload has passed
    removed_ids: frozenset[int] = frozenset()  # as in `Copies`


class Step(enum.Enum):
    SCREEN = enum.auto()
    HOLD = enum.auto()
    ACKNOWLEDGE = enum.auto()


def create_review_error(review: HeldContribution) -> ReviewError:
    subject = f"contribution_id={review.contribution_id} of part_type={review.part_type!r}"
    if (rejection := review.rejection) is not None:
        reason = rejection.reason or review.reason
        message = f"{subject} was rejected by {rejection.rejected_by}: {reason}"
        return ContributionRejectedError(message, review.contribution_id, reason)
    message = (
        f"{subject} is held for review: {review.reason}. It is not acknowledged until a "
        "reviewer approves it with `refbank review approve`"
    )
    return HeldForReviewError(message, review.contribution_id, review.reason)


def create_rejection_error(part_type: str, contribution_id: str, rejection: Removal) -> ReviewError:
    reason = rejection.reason or "no reason was given"
    message = (
        f"contribution_id={contribution_id} of part_type={part_type!r} was rejected by "
        f"{rejection.author}: {reason}"
    )
    return ContributionRejectedError(message, contribution_id, reason)


def get_hold_reason(known: KnownUploads, screening: Screening) -> str | None:
    """Screening misses most uploads of some faulty cameras, so one finding holds all of them."""
    if screening.hold_reason is None and known.oldest_held_id is not None:
        return f"the station's earlier upload {known.oldest_held_id} was awaiting a review"
    return screening.hold_reason


def decide_upload(
    upload: Upload, known: KnownUploads, screening: Screening | None
) -> Receipt | Step:
    """Return the original receipt of a resend, or the next step.

    `screening` is None until the caller has performed Step.SCREEN. Raises ConflictError if other
    vectors have the sequence, and ReviewError for a resend of a held or rejected upload.
    """
    originals = [receipt for receipt in known.receipts if receipt.digest == upload.digest]
    # A recovered entry can share its sequence with a later one.
    for receipt in originals:
        if receipt.sequence == upload.sequence:
            return receipt
    is_reserved = known.reserving_id not in (None, upload.contribution_id)
    if is_reserved or len(originals) < len(known.receipts):
        raise ConflictError(
            f"station_id={upload.station_id!r} already sent other vectors as "
            f"sequence={upload.sequence} of part_type={upload.part_type!r}"
        )
    if originals:
        return originals[0]
    if known.rejection is not None and not (known.review and known.review.rejection):
        raise create_rejection_error(upload.part_type, upload.contribution_id, known.rejection)
    if known.review is not None and (known.review.rejection is not None or not upload.is_exempt):
        raise create_review_error(known.review)
    if upload.is_exempt:
        return Step.ACKNOWLEDGE
    if screening is None:
        return Step.SCREEN
    return Step.ACKNOWLEDGE if get_hold_reason(known, screening) is None else Step.HOLD


def _find_exceeded_limit(
    candidate: HeldContribution,
    held: Sequence[HeldContribution],
    row_bytes: int,
    spare_disk_bytes: int,
) -> str | None:
    own = [item for item in held if item.station_id == candidate.station_id]
    for owner, items, max_count, max_bytes in (
        ("station", own, MAX_HELD_COUNT_PER_STATION, MAX_HELD_BYTES_PER_STATION),
        ("part type", held, MAX_HELD_COUNT_PER_PART_TYPE, MAX_HELD_BYTES_PER_PART_TYPE),
    ):
        held_bytes = row_bytes * sum(item.row_count for item in items)
        if len(items) >= max_count or held_bytes + row_bytes * candidate.row_count > max_bytes:
            return (
                f"the {owner} already has {len(items)} held uploads of {held_bytes} bytes "
                f"(limits: {max_count} uploads, {max_bytes} bytes)"
            )
    if row_bytes * candidate.row_count > spare_disk_bytes:
        return "the data disk's remaining space is reserved for acknowledgements"
    return None


def check_quota(
    candidate: HeldContribution,
    held: Sequence[HeldContribution],
    dimension: int,
    spare_disk_bytes: int,
) -> None:
    """Raise ReviewQuotaError unless `candidate` fits beside the part type's `held` uploads."""
    if limit := _find_exceeded_limit(candidate, held, 4 * dimension, spare_disk_bytes):
        raise ReviewQuotaError(
            f"contribution_id={candidate.contribution_id} of part_type={candidate.part_type!r} "
            f"needs a review: {candidate.reason}. It was not stored, because {limit}; send it "
            "again after a reviewer has decided on the held uploads",
            candidate.contribution_id,
            candidate.reason,
        )
