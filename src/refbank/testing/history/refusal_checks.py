"""The causes for which a station with a score may refuse to pass a part."""

from __future__ import annotations

import itertools
from collections.abc import Iterator, Sequence

import numpy as np

from refbank.station.calibration.part_model import fit_part_model, summarize_part
from refbank.testing.history.events import (
    HeldOutParts,
    LineDiskFault,
    Snapshot,
    Verdict,
    unpack_array,
)
from refbank.testing.history.model import PartTypeHistory, Violation
from refbank.testing.history.verdict_checks import describe_verdict
from refbank.vectors import Vectors

_MAX_OUTLIER_COUNT = 3  # calibration parts that a station may have set aside
# The machine's own disk can stall too. One verdict then waits 2 s, and later ones do not wait.
_SLOW_VERDICT_SECONDS, _MAX_STALL_SECONDS = 1.5, 180.0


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


def _list_removals(snapshot: Snapshot) -> set[tuple[str, bool, tuple[int, ...]]]:
    return {
        (item.contribution_id, item.is_retracted, item.withdrawn_ids)
        for item in snapshot.contributions
        if item.is_retracted or item.withdrawn_ids
    }


def _has_later_removal(history: PartTypeHistory, version: int) -> bool:
    removals = _list_removals(history.snapshots[version])
    return any(_list_removals(s) - removals for v, s in history.snapshots.items() if v > version)


def _check_unstored_versions(
    history: PartTypeHistory, verdicts: Sequence[Verdict]
) -> Iterator[Violation]:
    """A refusal for a newer version needs a removal that the station's disk could not store."""
    intervals = [(f.started_at, f.recorded_at) for f in history.list_events(LineDiskFault)] + [
        (verdict.started_at, verdict.recorded_at + _MAX_STALL_SECONDS)
        for verdict in verdicts
        if verdict.recorded_at - verdict.started_at > _SLOW_VERDICT_SECONDS
    ]
    for verdict in verdicts:
        if verdict.failing_version is None or verdict.score is None:
            continue
        prefix = f"{describe_verdict(verdict)} lost a part for version={verdict.failing_version}"
        version = verdict.score.version
        if version in history.snapshots and not _has_later_removal(history, version):
            yield Violation("P5", f"{prefix} on {version=}, but no later version removes rows")
        if not any(
            start <= verdict.recorded_at and verdict.started_at <= end for start, end in intervals
        ):
            yield Violation("P5", f"{prefix}, although its disk worked")


def check_refusals(history: PartTypeHistory) -> Iterator[Violation]:
    """`history` is the whole one, across restores."""
    verdicts = history.list_events(Verdict)
    for held_out in history.list_events(HeldOutParts):
        if held_out.patch_counts:
            yield from _check_whole_parts(held_out, verdicts)
    yield from _check_unstored_versions(history, verdicts)
