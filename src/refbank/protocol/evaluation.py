"""The messages and limits of evaluation sets and registered defects. Times are Unix seconds."""

from __future__ import annotations

from typing import Annotated

import msgspec
from msgspec import Meta

from refbank.errors import InvalidInputError
from refbank.protocol.audit import RequiredReasonQuery
from refbank.protocol.messages import Text
from refbank.protocol.origins import MAX_PART_ID_LENGTH
from refbank.protocol.records import Label, RecordId
from refbank.protocol.scores import Version

MAX_EVALUATION_PART_COUNT = 2000
MAX_EVALUATION_SET_BYTES = 4 * 2**30  # of float32 patches, as is the next limit
MAX_EVALUATION_PART_BYTES = 32 * 2**20
MAX_DEFECT_CLASS_LENGTH = 64
MAX_STATION_DEFECT_COUNT = 200
MAX_PART_TYPE_DEFECT_COUNT = 20_000
MAX_DEFECT_PATCH_COUNT = 64
MAX_DISTANCE = 1e30
DEFAULT_FALSE_REJECT_RATE = 0.01

PartId = Annotated[str, Meta(min_length=1, max_length=MAX_PART_ID_LENGTH)]
DefectClass = Annotated[str, Meta(min_length=1, max_length=MAX_DEFECT_CLASS_LENGTH)]
Distance = Annotated[float, Meta(ge=0, le=MAX_DISTANCE)]


def check_printable(**values: str | None) -> None:
    for name, value in values.items():
        if value is not None and not value.isprintable():
            raise ValueError(f"{name}={value!r:.300} has a line break or a control character")


def check_part_size(byte_count: int) -> None:
    if byte_count > MAX_EVALUATION_PART_BYTES:
        raise InvalidInputError(
            f"patches has {byte_count} bytes as float32; an evaluation part has at most "
            f"{MAX_EVALUATION_PART_BYTES} bytes"
        )


class ChangeQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    request_id: RecordId | None = None  # The attempts of one call share it, and apply only once.


class PatchQuery(ChangeQuery, frozen=True, kw_only=True):
    extractor_id: str | None = None
    part_type_id: str | None = None


class EvaluationPartQuery(PatchQuery, frozen=True, kw_only=True):
    part_id: PartId
    label: Label
    defect_class: DefectClass | None = None

    def __post_init__(self) -> None:
        check_printable(part_id=self.part_id, defect_class=self.defect_class)
        if self.label == "good" and self.defect_class is not None:
            raise ValueError(f"defect_class={self.defect_class!r} needs label='defective'")


class PartRemovalQuery(RequiredReasonQuery, frozen=True, kw_only=True, forbid_unknown_fields=True):
    part_id: PartId
    request_id: RecordId | None = None  # as in ChangeQuery

    def __post_init__(self) -> None:
        super().__post_init__()
        check_printable(part_id=self.part_id)  # Without its surrogates, it may name another part.


class EvaluationPart(msgspec.Struct, frozen=True, kw_only=True):
    part_id: str
    label: Label
    defect_class: str | None
    patch_count: int
    digest: str  # BLAKE3 of the little-endian float32 patches
    added_by: str
    added_at: float


class EvaluationQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    version: Version | None = None  # None: the head
    false_reject_rate: Annotated[float, Meta(gt=0, lt=1)] = DEFAULT_FALSE_REJECT_RATE
    threshold: Distance | None = None  # replaces the one that `false_reject_rate` gives
    baseline_version: Version | None = None


class PartResult(msgspec.Struct, frozen=True, kw_only=True):
    part_id: str
    label: Label
    defect_class: str | None
    score: float  # the largest distance of its patches
    is_rejected: bool  # Its score exceeds the threshold.


class ClassRecall(msgspec.Struct, frozen=True, kw_only=True):
    defect_class: str | None  # None for the defective parts without one
    part_count: int
    detected_count: int
    recall: float


class PartChange(msgspec.Struct, frozen=True, kw_only=True):
    """A part whose verdict differs from that on the baseline, each at its own threshold."""

    part_id: str
    label: Label
    defect_class: str | None
    baseline_score: float
    score: float
    is_rejected: bool


class EvaluationReport(msgspec.Struct, frozen=True, kw_only=True):
    """A figure is None if the set lacks the parts that it needs."""

    part_type: str
    version: int
    digest: str
    auroc: float | None  # the share of pairs whose defective part scores higher; a tie is half
    threshold: float
    target_false_reject_rate: float | None  # None if the caller has given the threshold
    good_count: int
    false_reject_count: int
    false_reject_rate: float | None
    defective_count: int
    detected_count: int
    recall: float | None
    classes: list[ClassRecall]
    missed_part_ids: list[str]
    false_reject_part_ids: list[str]
    parts: list[PartResult]
    notes: list[str] = []  # what limits these figures, for people
    baseline: EvaluationReport | None = None
    changed_parts: list[PartChange] = []

    @property
    def recall_by_class(self) -> dict[str | None, float]:
        return {item.defect_class: item.recall for item in self.classes}


class DefectThreshold(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A station's current threshold, and the highest that it can reach without a calibration."""

    threshold: Distance
    threshold_cap: Distance

    def __post_init__(self) -> None:
        if self.threshold > self.threshold_cap:
            raise ValueError(
                f"threshold={self.threshold} exceeds threshold_cap={self.threshold_cap}"
            )


class DefectListQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    station_id: str | None = None


class DismissalRequest(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    reason: Text
    request_id: RecordId | None = None  # as in ChangeQuery


class RegisteredDefect(msgspec.Struct, frozen=True, kw_only=True):
    """A station's known defect. Unless it is dismissed, the gate protects it."""

    station_id: str
    defect_id: str
    patch_count: int
    digest: str  # of the registered patches
    threshold: float
    threshold_cap: float
    credential_id: str  # that has last renewed the threshold
    updated_at: float  # the time of its registration, or of its dismissal
    dismissed_by: str | None = None
    dismissal_reason: str | None = None

    @property
    def is_active(self) -> bool:
        return self.dismissed_by is None
