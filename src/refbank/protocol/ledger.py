"""Ledger records: contributions and removals. Times are Unix seconds."""

from __future__ import annotations

import re
from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec
from blake3 import blake3
from msgspec import Meta

from refbank.protocol.limits import MAX_SEQUENCE, MAX_TEXT_LENGTH
from refbank.protocol.origins import MAX_ORIGINS_BYTES, Approval, Index, RowOrigin
from refbank.protocol.records import LedgerRecord
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS

LEDGER_FORMAT_VERSION = 1
WITHDRAWING_LEDGER_FORMAT_VERSION = 2  # of a chunk with withdrawals, which no reader may ignore
SPARSE_LEDGER_FORMAT_VERSION = 3  # of the chunks after a gap in the vector IDs
REMOVAL_SET_LEDGER_FORMAT_VERSION = 4  # of a chunk with `removals` or `records`
RECORD_VALUES_LEDGER_FORMAT_VERSION = 5  # of a chunk with a record that `needs_release_0_7`
# The `withdrawn_by` of the rows that one version removes for a split retraction. No name equals it.
PARTIAL_RETRACTION_AUTHOR = "(retraction)"
PARTIAL_WITHDRAWAL_PREFIX = "(withdrawal) "  # precedes the author in a split withdrawal's parts


def compute_contribution_id(part_type: str, station_id: str, digest: str) -> str:
    """One station's equal vectors are one contribution, whatever their sequence."""
    return blake3(f"{part_type}/{station_id}/{digest}".encode()).hexdigest(16)


def is_contribution_id(text: str) -> bool:
    return bool(re.fullmatch("[0-9a-f]{32}", text))


def format_station_target(station_id: str) -> str:
    """Return the `Removal.target` of the station's withdrawn batches."""
    return f"station/{station_id}"


def _compute_withdrawal_id(
    contribution_id: str, approval: Approval | None, row_indices: tuple[int, ...], suffix: bytes
) -> str:
    batch_id = approval.batch_id if approval else None
    content = msgspec.json.encode((contribution_id, batch_id, row_indices))
    return blake3(content + suffix).hexdigest(16)


class RetractionQuery(msgspec.Struct, frozen=True, kw_only=True):
    lost_digest: str | None = None  # of a station's lost upload whose retraction is unmatched


class ContributionQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The query parameters of an upload."""

    station_id: str
    sequence: Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)]
    residual_radius: Annotated[float, Meta(ge=0, le=UNKNOWN_RESIDUAL_RADIUS)] = (
        UNKNOWN_RESIDUAL_RADIUS
    )
    extractor_id: str | None = None
    part_type_id: str | None = None
    skip_review: bool = False
    reason: Annotated[str, Meta(min_length=1, max_length=MAX_TEXT_LENGTH)] | None = None  # for it
    receipt_signature: Annotated[str, Meta(max_length=256)] | None = None
    origins_bytes: Annotated[int, Meta(ge=1, le=MAX_ORIGINS_BYTES)] | None = None


class SequenceCancellation(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """From now on, an upload with `sequence` is a conflict, unless the cluster already has it."""

    sequence: Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)]


class Receipt(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, eq=False):
    """Proof of acknowledgement. Every resend of a contribution returns an equal receipt."""

    contribution_id: str
    part_type: str
    station_id: str
    sequence: int
    digest: str  # BLAKE3 of the little-endian float32 rows
    row_count: int
    acknowledged_at: float
    # Exempts a resend from screening if a restore or a recovery has lost the contribution.
    # Equality ignores it, because a receipt that release 0.2.0 stored lacks it.
    signature: str | None = None

    def _get_compared_fields(self) -> tuple[object, ...]:
        return msgspec.structs.astuple(msgspec.structs.replace(self, signature=None))

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, Receipt)
            and self._get_compared_fields() == other._get_compared_fields()
        )

    def __ne__(self, other: object) -> bool:  # The inherited one ignores __eq__.
        return not self == other

    def __hash__(self) -> int:
        return hash(self._get_compared_fields())


class Contribution(
    msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag="contribution"
):
    """An acknowledged contribution, as the ledger tail stores it."""

    receipt: Receipt
    blob: str
    residual_radius: float
    was_orphan: bool | None = None  # None if a release before 0.5.0 has handled the entry
    resent_at: float | None = None  # if the receipt has the time of a lost acknowledgement
    original_ids: tuple[str, ...] = ()  # of the `Origins.originals` in its blob, except its own


class Retraction(msgspec.Struct, frozen=True, kw_only=True, tag="retraction"):
    contribution_id: str
    retracted_by: str
    reason: str
    retracted_at: float


class Withdrawal(msgspec.Struct, frozen=True, kw_only=True, tag="withdrawal"):
    """Excludes some rows of a contribution, as a retraction excludes all of them."""

    contribution_id: str
    row_indices: tuple[int, ...]  # ascending; add the entry's `first_vector_id` for vector IDs
    approval: Approval | None = None
    withdrawn_by: str
    reason: str
    withdrawn_at: float

    @property
    def withdrawal_id(self) -> str:
        """Every repetition has the same ID."""
        suffix = b"/partial" if self.is_partial else b""
        return _compute_withdrawal_id(self.contribution_id, self.approval, self.row_indices, suffix)

    @property
    def is_partial(self) -> bool:
        """Whether a merger created it, as one version's part of a split removal."""
        return self.withdrawn_by.startswith((PARTIAL_RETRACTION_AUTHOR, PARTIAL_WITHDRAWAL_PREFIX))

    def get_requested_removal(self) -> Retraction | Withdrawal:
        """Return the largest removal that this entry proves to have been requested."""
        if self.withdrawn_by == PARTIAL_RETRACTION_AUTHOR:
            return Retraction(
                contribution_id=self.contribution_id,
                retracted_by=self.withdrawn_by,
                reason=self.reason,
                retracted_at=self.withdrawn_at,
            )
        author = self.withdrawn_by.removeprefix(PARTIAL_WITHDRAWAL_PREFIX)
        return msgspec.structs.replace(self, withdrawn_by=author)


class Removal(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag="removal"):
    """One element of a part type's removal set. Its target need not exist.

    A retraction or a rejection names a contribution. A withdrawal names `row_indices` of one, or
    else the batch `approval` in all uploads of `station_id`.
    """

    kind: Literal["retraction", "withdrawal", "rejection"]
    contribution_id: str | None = None
    row_indices: tuple[Index, ...] = ()
    station_id: str | None = None
    approval: Approval | None = None
    author: str
    reason: str
    created_at: float
    rejected_station_id: str | None = None  # for the audit log; unknown before release 0.7.0

    @property
    def target(self) -> str:
        """The key by which an upload finds this removal."""
        return self.contribution_id or format_station_target(self.station_id or "")

    @property
    def removal_id(self) -> str:
        """Every repetition has the same ID, whatever its author, reason and time."""
        if self.kind == "withdrawal" and self.contribution_id is not None:
            return _compute_withdrawal_id(
                self.contribution_id, self.approval, self.row_indices, b""
            )
        batch = self.approval.identity if self.approval else None
        return blake3(msgspec.json.encode((self.kind, self.target, batch))).hexdigest(16)


class UnmatchedRetraction(msgspec.Struct, frozen=True, kw_only=True):
    """A retraction of an ID that the ledger lacks. It applies if the contribution is resent."""

    part_type: str
    retraction: Retraction
    state: Literal["unmatched"]


class PendingRemovals(msgspec.Struct, frozen=True, kw_only=True):
    """What is acknowledged but unpublished. A version may already apply some `retractions`."""

    retractions: tuple[Retraction, ...] = ()
    withdrawals: tuple[Withdrawal, ...] = ()


class Novelty(msgspec.Struct, frozen=True, kw_only=True):
    """Distances from a contribution's vectors to the bank that it was merged into."""

    median_distance: float
    max_distance: float
    uncovered_fraction: float  # share of the vectors beyond that bank's coverage radius


class LedgerEntry(msgspec.Struct, frozen=True, kw_only=True):
    """A merged contribution. Its row i has the vector ID `first_vector_id + i`."""

    contribution: Contribution
    first_vector_id: int
    novelty: Novelty | None = None  # None if the bank was empty


class LedgerChunk(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What one version adds to the ledger; stored as JSON."""

    format_version: int
    entries: tuple[LedgerEntry, ...]
    retractions: tuple[Retraction, ...]
    withdrawals: tuple[Withdrawal, ...] = ()
    # The new removals besides those two lists: rejections, withdrawn batches, and any whose
    # contribution the ledger lacks. They also apply to the contributions of all later versions.
    removals: tuple[Removal, ...] = ()
    records: tuple[LedgerRecord, ...] = ()


class ContributionRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The answer to a ledger query."""

    receipt: Receipt
    residual_radius: float
    version: int | None = None  # first version that lists it; None while unpublished
    first_vector_id: int | None = None
    novelty: Novelty | None = None
    retraction: Retraction | None = None
    retracted_version: int | None = None  # first version without its vectors
    withdrawals: tuple[Withdrawal, ...] = ()  # published or not
    withdrawn_vector_ids: tuple[int, ...] = ()  # published, also by an unfinished removal
    withdrawn_version: int | None = None  # first version that has applied all `withdrawals`
    origin: RowOrigin | None = None  # of the traced row, if the upload named it

    def get_event_version(self, event: Literal["published", "retracted"]) -> int | None:
        if event == "published":
            return self.version
        return self.retracted_version if self.retraction else self.withdrawn_version

    def list_withdrawn_rows(self) -> list[int]:
        """Return the ascending row indices of all `withdrawals`."""
        return sorted({index for item in self.withdrawals for index in item.row_indices})

    def add_pending(
        self, retraction: Retraction | None, withdrawals: Iterable[Withdrawal]
    ) -> ContributionRecord:
        """Return the record with entries of the tail, which it may already have."""
        known_ids = {item.withdrawal_id for item in self.withdrawals}
        new = [item for item in withdrawals if item.withdrawal_id not in known_ids]
        return msgspec.structs.replace(
            self,
            retraction=self.retraction or retraction,
            withdrawals=(*self.withdrawals, *new),
            withdrawn_version=None if new else self.withdrawn_version,
        )


class MergeProgress(msgspec.Struct, frozen=True, kw_only=True):
    """Of the running merge. It starts again if contributions arrive meanwhile."""

    step: str = "waiting"  # for people; also if no merge runs
    fraction: float = 0.0  # of the work, not of the time
    row_count: int | None = None  # of the draft so far
    inserted_count: int | None = None  # of those rows, by this merge
    radius: float | None = None  # at which rows now enter; it falls to the coverage radius

    def describe(self) -> str:
        rows = "" if self.row_count is None else f", {self.row_count:,} rows"
        return self.step + rows + (f", radius {self.radius:.4g}" if self.radius else "")
