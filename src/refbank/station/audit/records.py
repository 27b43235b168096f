"""What the audit trail stores of a verdict."""

from __future__ import annotations

from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from refbank.errors import InvalidInputError
from refbank.protocol.origins import MAX_PART_ID_LENGTH
from refbank.station.replica.status import ScoringPath
from refbank.station.results import Verdict

_MAX_REASON_LENGTH = 1000
_UNUSUAL_PATCH_COUNT = 4  # by each of two measures; see journal/bugs/explain-names-good-part.md


class VerdictRecord(msgspec.Struct, frozen=True, kw_only=True):
    """A stored verdict. The fields that it shares with `Verdict` mean the same."""

    part_id: str | None = None
    inspected_at: float  # Unix seconds, by the station's clock
    outcome: Literal["pass", "fail", "not_inspected"]
    reason: str | None = None
    score: float | None = None
    threshold: float | None = None
    version: int | None = None
    calibration_version: int | None = None
    needs_recalibration: bool = False
    scoring: ScoringPath | None = None
    seconds_since_confirmation: float | None = None
    patch_count: int | None = None
    worst_patch_index: int | None = None  # row-major; its distance is `score`
    nearest_vector_id: int | None = None  # the bank row that is nearest to that patch
    cluster_id: str | None = None  # that numbered `version`
    # Of a pass: the nearest rows of its most unusual patches, as far as the search has named them.
    # Empty before release 0.7.0.
    covering_vector_ids: tuple[int, ...] = ()


def validate_part_id(part_id: object) -> str | None:
    is_text = isinstance(part_id, str) and 1 <= len(part_id) <= MAX_PART_ID_LENGTH
    if part_id is not None and not (is_text and str(part_id).isprintable()):
        raise InvalidInputError(
            f"part_id={part_id!r:.300}; expected a str of 1 to {MAX_PART_ID_LENGTH} printable "
            "characters, without a line break"
        )
    return None if part_id is None else str(part_id)


def _select_covering_rows(verdict: Verdict, part: NDArray[Any] | None) -> tuple[int, ...]:
    """A defect that an approved one covers is often not the worst patch, but unlike the others."""
    distances, vector_ids = verdict.distances, verdict.vector_ids
    if verdict.outcome != "pass" or part is None or distances is None or vector_ids is None:
        return ()
    if len(known := np.flatnonzero(~np.isnan(distances))) == 0:
        return ()
    rows = np.asarray(part, np.float32).reshape(len(distances), -1)
    # The squared distances from the mean, less a constant. One large BLAS call would use threads.
    deviations = np.vecdot(rows, rows) - np.vecdot(rows, np.einsum("ij->j", rows) * (2 / len(rows)))
    if verdict.is_upper_bound is not None:
        distances = np.where(verdict.is_upper_bound, 0, distances)
    orders = [np.argsort(-key[known])[:_UNUSUAL_PATCH_COUNT] for key in (deviations, distances)]
    return tuple(dict.fromkeys(vector_ids[known[np.concatenate(orders)]].tolist()))


def create_record(
    verdict: Verdict,
    part_id: str | None,
    inspected_at: float,
    cluster_id: str | None,
    part: NDArray[Any] | None = None,
) -> VerdictRecord:
    distances, index, vector_id = verdict.distances, None, None
    if distances is not None and verdict.vector_ids is not None and verdict.score is not None:
        is_worst = distances == verdict.score
        if verdict.is_upper_bound is not None:
            is_worst &= ~verdict.is_upper_bound
        index = int(np.argmax(is_worst))
        vector_id = int(verdict.vector_ids[index])
    return VerdictRecord(
        part_id=part_id,
        inspected_at=float(inspected_at),
        outcome=verdict.outcome,
        # A quoted path may hold surrogates, which JSON cannot encode.
        reason=verdict.reason
        and verdict.reason[:_MAX_REASON_LENGTH].encode(errors="replace").decode(),
        score=verdict.score,
        threshold=verdict.threshold,
        version=verdict.version,
        calibration_version=verdict.calibration_version,
        needs_recalibration=verdict.needs_recalibration,
        scoring=verdict.scoring,
        seconds_since_confirmation=verdict.seconds_since_confirmation,
        patch_count=None if distances is None else len(distances),
        worst_patch_index=index,
        nearest_vector_id=vector_id,
        cluster_id=cluster_id,
        covering_vector_ids=_select_covering_rows(verdict, part),
    )
