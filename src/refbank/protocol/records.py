"""Confirmed records: audit entries, evaluation parts and stations' defects. No I/O.

Like the removal set, a set of records only grows, so every recovery is a set union. A record with a
`key` replaces the value of the earlier records with that key. Times are Unix seconds.
"""

from __future__ import annotations

import secrets
import time
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Annotated, Literal

import msgspec
from blake3 import blake3
from msgspec import Meta

from refbank.protocol.limits import MAX_SEQUENCE

MAX_CHANGE_COUNT = 32  # of one transaction, in which each takes up to three operations
_MAX_CONCURRENT_COUNT = 8 * MAX_CHANGE_COUNT  # updates of one part type, on all nodes of its group
_SEQUENCES_PER_VERSION = 2048  # The first versions of two epochs differ by thousands.

RecordId = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}$", max_length=32)]
BlobDigest = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$", max_length=64)]
Label = Literal["good", "defective"]
AuditAction = Literal[
    "approval",
    "calibration",
    "configuration",
    "credential",
    "defect_removal",
    "deletion",
    "dismissal",
    "enrollment",
    "evaluation_part_removal",
    "kept_copies",
    "membership",
    "move",
    "orphan_discard",
    "override",
    "promotion",
    "promotion_policy",
    "reactivation",
    "recovery",
    "rejection",
    "resize",
    "retirement",
    "retraction",
    "revert",
    "revocation",
    "skipped_review",
    "withdrawal",
]


class AuditedAction(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    action: AuditAction
    description: str  # of what it affects, for people
    operator: str | None = None  # the person whom a station has named
    # The ID of a deleted part type and its Removal as JSON, if a backup lacked removals of it.
    kept_removal: tuple[str, str] | None = None


class StoredPart(
    msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag="evaluation_part"
):
    part_id: str
    label: Label
    defect_class: str | None = None
    patch_count: int
    digest: str  # BLAKE3 of the little-endian float32 patches


class StoredDefect(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag="defect"):
    station_id: str
    defect_id: str
    patch_count: int
    digest: str  # of the registered patches
    is_dismissed: bool = False


class StoredThreshold(msgspec.Struct, frozen=True, kw_only=True, tag="threshold"):
    station_id: str
    threshold: float
    threshold_cap: float
    credential_id: str  # that has reported it


class StoredProtection(msgspec.Struct, frozen=True, kw_only=True, tag="protection"):
    """Defects that have failed on `stable`, or that a person has accepted in a promotion.

    Each record has its own key. Of those that name a defect, the highest `sequence` applies.
    """

    fingerprints: tuple[str, ...]  # see server/quality/protections.py
    is_overridden: bool


class StoredExtractor(msgspec.Struct, frozen=True, kw_only=True, tag="extractor"):
    byte_count: int  # of the ONNX model in the record's blob


class StoredCalibration(msgspec.Struct, frozen=True, kw_only=True, tag="calibration"):
    digest: str  # of a station's calibration export, which is the record's blob


class StoredCopy(msgspec.Struct, frozen=True, array_like=True):
    row_index: int
    removed_vector_id: int
    removed_station_id: str
    distance: float


class StoredCopies(msgspec.Struct, frozen=True, kw_only=True, tag="near_copies"):
    """Rows that resemble removed rows. The removal guard ignores them until they are kept."""

    contribution_id: str
    copies: tuple[StoredCopy, ...]


class KeptCopies(msgspec.Struct, frozen=True, kw_only=True, tag="kept_copies"):
    contribution_id: str
    row_indices: tuple[int, ...]


class StoredHolder(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag="holder"):
    """A station that may hold copies of removals; see copy_waits.py."""

    station_id: str
    # In which it has last presented them, or empty. None if only a backup or a list has named it.
    presented_epoch_id: str | None = None


class StoredSelection(msgspec.Struct, frozen=True, kw_only=True, tag="retracted_selection"):
    """See retracted_selections.py."""

    station_pattern: str | None
    since: float | None
    until: float | None
    first_version: int  # of the epoch in which it was retracted


class LedgerRecord(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, tag="record"):
    record_id: RecordId
    author: str
    reason: str | None = None
    created_at: float
    audit: AuditedAction | None = None  # With it, the record is an entry of the audit log.
    key: str | None = None
    sequence: Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)] = 0  # orders the records of one key
    # None deletes the key.
    value: (
        StoredPart
        | StoredDefect
        | StoredThreshold
        | StoredProtection
        | StoredExtractor
        | StoredCalibration
        | StoredCopies
        | KeptCopies
        | StoredHolder
        | StoredSelection
        | None
    ) = None
    blob: BlobDigest | None = None  # patches, which are kept until the record is replaced


def format_holder_key(station_id: str) -> str:
    return f"holder/{station_id}"


def create_inferred_holder(station_id: str) -> LedgerRecord:
    """Its `sequence` is 0, so it replaces no presentation and no waiver."""
    key = format_holder_key(station_id)
    return LedgerRecord(
        record_id=blake3(key.encode()).hexdigest(16),
        author=station_id,
        created_at=0.0,
        key=key,
        value=StoredHolder(station_id=station_id),
    )


def list_holders(latest: Mapping[str, LedgerRecord]) -> list[StoredHolder]:
    return [record.value for record in latest.values() if isinstance(record.value, StoredHolder)]


def needs_release_0_7(record: LedgerRecord) -> bool:
    """Return whether release 0.6.0 cannot decode the record's value."""
    earlier = StoredPart, StoredDefect, StoredThreshold, StoredExtractor, StoredCalibration
    return record.value is not None and not isinstance(record.value, earlier)


def is_gate_key(key: str | None) -> bool:
    """Return whether the promotion gate reads the records with `key`."""
    return key is not None and key.startswith(("part/", "defect/", "threshold/", "protection/"))


def has_defects(records: Iterable[LedgerRecord]) -> bool:
    """Return whether one of `records` is a defective evaluation part or an undismissed defect."""
    return any(
        (isinstance(value := record.value, StoredPart) and value.label == "defective")
        or (isinstance(value, StoredDefect) and not value.is_dismissed)
        for record in records
    )


def _list_counted_ids(record: LedgerRecord | None) -> tuple[str | None, ...]:
    if record is None or not isinstance(defect := record.value, StoredDefect):
        return ()
    return (defect.station_id,) if defect.is_dismissed else (defect.station_id, None)


class LatestRecords(dict[str, LedgerRecord]):
    """The latest record of each key, while one batch of changes is decided."""

    _counts: Counter[str | None] | None = None

    def count_other_defects(self, key: str, station_id: str | None) -> int:
        """Return the station's defects besides that of `key`, or with None all undismissed ones."""
        if self._counts is None:
            self._counts = Counter(i for record in self.values() for i in _list_counted_ids(record))
        return self._counts[station_id] - _list_counted_ids(self.get(key)).count(station_id)

    def replace_record(self, key: str, record: LedgerRecord) -> None:
        if self._counts is not None:
            self._counts.subtract(_list_counted_ids(self.get(key)))
            self._counts.update(_list_counted_ids(record))
        self[key] = record


class RecordList(msgspec.Struct, frozen=True, kw_only=True):
    """One page. The last one includes the records that no version lists yet."""

    records: list[LedgerRecord]
    next_after_version: int | None = None  # of the next query; None on the last page
    blobs: list[str] = []  # on the last page: those of all records that are not replaced


def create_record(author: str, reason: str | None = None) -> LedgerRecord:
    return LedgerRecord(
        record_id=secrets.token_hex(16), author=author, reason=reason, created_at=time.time()
    )


def create_audit_record(
    action: AuditAction,
    *,
    author: str,
    reason: str | None,
    description: str,
) -> LedgerRecord:
    audit = AuditedAction(action=action, description=description)
    return msgspec.structs.replace(create_record(author, reason), audit=audit)


def compute_first_sequence(first_version: int) -> int:
    """Return a sequence above those of all earlier epochs, whose lost changes may return.

    Each restore and recovery raises `first_version` from 1. The result stays below 2**53.
    """
    return (first_version - 1) * _SEQUENCES_PER_VERSION


def compute_next_sequence(previous: LedgerRecord | None, now: float, first_version: int) -> int:
    """`now` only counts in the first epoch, in which release 0.6.0 has numbered by it too."""
    return max(
        previous.sequence + 1 if previous else 0,
        compute_first_sequence(first_version) or int(now * 1000),
    )


def is_near_limit(value: int, limit: int, increment: int = 1) -> bool:
    """Return whether concurrent additions of `increment` might together exceed `limit`."""
    return value > limit - _MAX_CONCURRENT_COUNT * increment


def has_deletion_record(records: Iterable[LedgerRecord], part_type_id: str) -> bool:
    """Return whether the audit log lists the deletion. It still does after `--undelete`."""
    expected = AuditedAction(action="deletion", description=f"part_type_id={part_type_id}")
    return any(record.audit == expected for record in records)


def unite_records(records: Iterable[LedgerRecord]) -> list[LedgerRecord]:
    return list({record.record_id: record for record in records}.values())


def apply_records(latest: dict[str, LedgerRecord], records: Iterable[LedgerRecord]) -> None:
    """Update the latest record of each key. The result does not depend on the order."""
    for record in records:
        if record.key is not None:
            pair = (record, latest.get(record.key, record))
            latest[record.key] = max(pair, key=lambda item: (item.sequence, item.record_id))


def list_blob_records(records: Iterable[LedgerRecord]) -> list[LedgerRecord]:
    """Return the records that have a blob, and that no other one replaces."""
    apply_records(latest := dict[str, LedgerRecord](), records)
    return [record for record in latest.values() if record.blob]


def list_live_blobs(latest: Mapping[str, LedgerRecord]) -> list[str]:
    return list(dict.fromkeys(record.blob for record in latest.values() if record.blob))
