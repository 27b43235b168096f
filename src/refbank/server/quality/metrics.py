"""Detection figures from the scores of labelled parts. No I/O."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from fractions import Fraction

import numpy as np
from msgspec.structs import replace

from refbank.errors import InvalidInputError
from refbank.protocol.evaluation import (
    ClassRecall,
    EvaluationQuery,
    EvaluationReport,
    PartChange,
    PartResult,
)
from refbank.protocol.manifests import Manifest
from refbank.protocol.outlier_rule import find_high_scores
from refbank.protocol.records import StoredPart

_NAMED_PART_COUNT = 3


def compute_threshold(good_scores: Sequence[float], false_reject_rate: float) -> float:
    """Apply the rule of a station's calibration, except that too few parts give their maximum."""
    scores = np.array(good_scores)
    scores = np.sort(scores[~find_high_scores(scores)])
    return float(scores[-max(1, math.floor(Fraction(str(false_reject_rate)) * (len(scores) + 1)))])


def compute_auroc(good_scores: Sequence[float], defective_scores: Sequence[float]) -> float:
    """Return the share of (good, defective) pairs in the right order. A tie counts as half."""
    ordered = np.sort(good_scores)
    lower_counts = ordered.searchsorted(defective_scores, "left")
    counts = lower_counts + ordered.searchsorted(defective_scores, "right")
    return float(counts.sum() / (2 * len(good_scores) * len(defective_scores)))


def check_evaluation_set(name: str, parts: Sequence[StoredPart], query: EvaluationQuery) -> None:
    if not parts:
        raise InvalidInputError(
            f"the evaluation set of part_type={name!r} is empty; add parts with "
            "add_evaluation_part or `refbank evaluation-set add`"
        )
    if query.threshold is None and not any(part.label == "good" for part in parts):
        raise InvalidInputError(
            f"the evaluation set of part_type={name!r} has no good part, so false_reject_rate "
            "gives no threshold; add good parts, or pass threshold"
        )


def _list_class_recalls(defective: Sequence[PartResult]) -> list[ClassRecall]:
    outcomes = defaultdict(list)
    for part in sorted(
        defective, key=lambda part: (not part.defect_class, part.defect_class or "")
    ):
        outcomes[part.defect_class].append(part.is_rejected)
    return [
        ClassRecall(
            defect_class=name,
            part_count=len(flags),
            detected_count=sum(flags),
            recall=sum(flags) / len(flags),
        )
        for name, flags in outcomes.items()
    ]


def _list_approved_parts(
    results: Sequence[PartResult], equal_rows: Mapping[str, set[int]]
) -> list[str]:
    """A full bank keeps only some patches of an approved part, so that its score is not 0.

    A row that equals a patch of several parts is a constant background, and does not count.
    """
    part_counts = Counter(vector_id for rows in equal_rows.values() for vector_id in rows)
    return [
        part.part_id
        for part in results
        if part.label == "good"
        and (part.score == 0 or any(part_counts[key] == 1 for key in equal_rows[part.part_id]))
    ]


def _list_notes(
    good_scores: Sequence[float], target_rate: float | None, approved_ids: Sequence[str]
) -> list[str]:
    notes = []
    if target_rate is not None:
        required_count = math.ceil(1 / Fraction(str(target_rate))) - 1
        if len(good_scores) < required_count:
            notes.append(
                f"false_reject_rate={target_rate} needs {required_count} good parts, but the set "
                f"has {len(good_scores)}; the threshold is their highest score, which about "
                f"{1 / (len(good_scores) + 1):.1%} of new good parts exceed"
            )
        if outlier_count := int(find_high_scores(np.array(good_scores)).sum()):
            notes.append(
                f"{outlier_count} good parts score far above the others, so the threshold sets "
                "them aside, as a station does; check the labels of the false rejects"
            )
    if approved_ids:
        notes.append(
            f"{len(approved_ids)} good parts are in the bank, wholly or in part, so the figures "
            "are too optimistic; remove approved parts from the set, such as "
            f"{', '.join(approved_ids[:_NAMED_PART_COUNT])}"
        )
    return notes


def create_report(
    manifest: Manifest,
    parts: Sequence[StoredPart],
    scores: Sequence[float],
    equal_rows: Mapping[str, set[int]],
    query: EvaluationQuery,
) -> EvaluationReport:
    """`parts` have passed `check_evaluation_set`. `equal_rows` is by a good part's ID."""
    pairs = list(zip(parts, scores, strict=True))
    good_scores = [score for part, score in pairs if part.label == "good"]
    threshold, target_rate = query.threshold, None
    if threshold is None:
        target_rate = query.false_reject_rate
        threshold = compute_threshold(good_scores, target_rate)
    results = [
        PartResult(
            part_id=part.part_id,
            label=part.label,
            defect_class=part.defect_class,
            score=score,
            is_rejected=score > threshold,
        )
        for part, score in pairs
    ]
    defective = [part for part in results if part.label == "defective"]
    missed_ids = [part.part_id for part in defective if not part.is_rejected]
    rejected_ids = [part.part_id for part in results if part.label == "good" and part.is_rejected]
    detected_count, has_both = len(defective) - len(missed_ids), good_scores and defective
    return EvaluationReport(
        part_type=manifest.part_type,
        version=manifest.version,
        digest=manifest.digest,
        auroc=compute_auroc(good_scores, [part.score for part in defective]) if has_both else None,
        threshold=threshold,
        target_false_reject_rate=target_rate,
        good_count=len(good_scores),
        false_reject_count=len(rejected_ids),
        false_reject_rate=len(rejected_ids) / len(good_scores) if good_scores else None,
        defective_count=len(defective),
        detected_count=detected_count,
        recall=detected_count / len(defective) if defective else None,
        classes=_list_class_recalls(defective),
        missed_part_ids=missed_ids,
        false_reject_part_ids=rejected_ids,
        parts=results,
        notes=_list_notes(good_scores, target_rate, _list_approved_parts(results, equal_rows)),
    )


def compare_reports(report: EvaluationReport, baseline: EvaluationReport) -> EvaluationReport:
    """Return `report` with its differences from `baseline`, which has the same parts."""
    changes = [
        PartChange(
            part_id=part.part_id,
            label=part.label,
            defect_class=part.defect_class,
            baseline_score=earlier.score,
            score=part.score,
            is_rejected=part.is_rejected,
        )
        for part, earlier in zip(report.parts, baseline.parts, strict=True)
        if part.is_rejected != earlier.is_rejected
    ]
    return replace(report, baseline=baseline, changed_parts=changes)
