"""Checks the passes and refusals that follow from comparing a part with the calibration parts."""

from __future__ import annotations

import itertools
from collections.abc import Iterator, Sequence

import numpy as np

from refbank.station.calibration.part_model import fit_part_model, summarize_part
from refbank.testing.history.events import (
    HeldOutParts,
    Verdict,
    unpack_array,
)
from refbank.testing.history.model import PartTypeHistory, Violation
from refbank.testing.history.verdict_checks import describe_verdict
from refbank.vectors import Vectors

_MAX_OUTLIER_COUNT = 3  # calibration parts that a station may have set aside


def repeat_patches(parts: Vectors, patch_counts: Sequence[int]) -> list[Vectors]:
    pairs = zip(parts, patch_counts, strict=True)
    return [np.resize(part, (patch_count, parts.shape[-1])) for part, patch_count in pairs]


def _check_whole_parts(held_out: HeldOutParts, verdicts: Sequence[Verdict]) -> Iterator[Violation]:
    """Some set of outliers must explain each pass, and each refusal as unlike the calibration."""
    parts = repeat_patches(unpack_array(held_out.parts), held_out.patch_counts)
    models = [
        fit_part_model(included, exclude_outliers=True)
        for outlier_count in range(_MAX_OUTLIER_COUNT + 1)
        for included in itertools.combinations(
            map(summarize_part, parts), len(parts) - outlier_count
        )
    ]
    for verdict in verdicts:
        is_refused = verdict.is_unlike_calibration
        if verdict.score is not None and (is_refused or verdict.outcome == "pass"):
            summary = summarize_part(unpack_array(verdict.score.patches))
            if not any(bool(model.find_difference(summary)) == is_refused for model in models):
                yield Violation(
                    "P5" if is_refused else "whole part",
                    f"{describe_verdict(verdict)} has outcome={verdict.outcome} for a part that is "
                    f"{'like' if is_refused else 'unlike'} the calibration parts",
                )


def check_refusals(history: PartTypeHistory) -> Iterator[Violation]:
    """`history` is the whole one, across restores."""
    verdicts = history.list_events(Verdict)
    for held_out in history.list_events(HeldOutParts):
        if held_out.patch_counts:
            yield from _check_whole_parts(held_out, verdicts)
