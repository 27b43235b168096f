"""Stations' verdicts, on either scoring path: P2, P3, their thresholds, and none lost."""

from __future__ import annotations

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from refbank.testing.history import geometry_checks, version_checks
from refbank.testing.history.channel_checks import create_stable_timeline
from refbank.testing.history.events import (
    HeldOutParts,
    ManifestRead,
    ReplicaLoss,
    Score,
    Verdict,
    unpack_array,
)
from refbank.testing.history.model import (
    RELATIVE_TOLERANCE,
    Bank,
    InconsistentSnapshotError,
    PartTypeHistory,
    Timeline,
    Violation,
)
from refbank.testing.history.tiled_scan import compute_nearest_distances

# A confirmation's age omits the time that it spent in transit, and in queues on a loaded machine.
_CONFIRMATION_TRANSIT_SECONDS = 5.0
# Above the median, in distances from it to the upper quartile. No lower score may be set aside.
_MIN_OUTLIER_EXCESS = 5.5


def describe_verdict(verdict: Verdict) -> str:
    return f"station_id={verdict.station_id} at {verdict.recorded_at:.3f}"


def _score_normal_parts(held_out: HeldOutParts, bank: Bank) -> NDArray[np.float64]:
    parts = np.delete(unpack_array(held_out.parts), held_out.defective_indices, axis=0)
    distances = compute_nearest_distances(parts.reshape(-1, parts.shape[-1]), bank.rows)
    return np.asarray(distances.reshape(len(parts), -1).max(axis=1))


def _compute_thresholds(
    held_out: HeldOutParts, scores_by_version: dict[int, NDArray[np.float64]]
) -> dict[int, set[float]]:
    """Return each version's threshold for every set of parts that a station may have set aside.

    A station finds outliers on the version of its calibration, and may readmit some of them later.
    """
    outlier_sets: set[tuple[int, ...]] = {()}
    for scores in scores_by_version.values() if held_out.defective_indices else ():
        median, quartile = np.quantile(scores, [0.5, 0.75])
        indices = np.flatnonzero(scores > median + _MIN_OUTLIER_EXCESS * (quartile - median))
        for count in range(len(indices)):
            outlier_sets.update(itertools.combinations(indices.tolist(), count + 1))
    return {
        version: {float(np.sort(np.delete(scores, i))[-held_out.rank]) for i in outlier_sets}
        for version, scores in scores_by_version.items()
    }


def _check_judgment(
    verdict: Verdict, exact: set[float], caps: Sequence[float]
) -> Iterator[Violation]:
    """`exact` has the threshold on the verdict's version. Only one of `caps` may replace it."""
    assert verdict.score is not None
    if verdict.outcome == "not_inspected":
        return
    prefix = f"{describe_verdict(verdict)} on version={verdict.score.version}"
    threshold = math.nan if verdict.threshold is None else verdict.threshold
    allowed = [*exact, *(cap for cap in caps if cap < max(exact))]
    if not np.isclose(threshold, allowed, rtol=RELATIVE_TOLERANCE, atol=0.0).any():
        yield Violation("P2", f"{prefix} has threshold={threshold}; expected {exact}")
    score = float(np.nanmax(unpack_array(verdict.score.distances)))
    if verdict.outcome != ("pass" if score <= threshold else "fail"):
        yield Violation(
            "P3", f"{prefix} has outcome={verdict.outcome} for score={score} and {threshold=}"
        )


def _check_results(history: PartTypeHistory, verdicts: Sequence[Verdict]) -> Iterator[Violation]:
    """A replica that is cut off may use a version that a restore has lost, so that counts too."""
    by_version = defaultdict(list)
    for verdict in verdicts:
        if verdict.score is not None:
            by_version[verdict.score.version].append(verdict)
    if missing := by_version.keys() - history.snapshots.keys():
        yield Violation("history", f"verdicts name the versions {missing}, which have no snapshot")
    (held_out,), part_scores = history.list_events(HeldOutParts), {}
    for version, snapshot in history.snapshots.items():
        try:
            bank = history.build_bank(snapshot)
        except InconsistentSnapshotError:  # The checks of P1 report it.
            continue
        part_scores[version] = _score_normal_parts(held_out, bank)
        scores = [verdict.score for verdict in by_version[version] if verdict.score]
        yield from geometry_checks.check_scores(scores, bank)
    thresholds = _compute_thresholds(held_out, part_scores)
    caps = [(1 + held_out.max_increase) * value for value in set().union(*thresholds.values())]
    for version, exact in thresholds.items():
        for verdict in by_version[version]:
            yield from _check_judgment(verdict, exact, caps)


def _check_confirmations(
    history: PartTypeHistory, verdicts: Sequence[Verdict]
) -> Iterator[Violation]:
    """No verdict claims that its version was its channel's after anyone had seen a later one."""
    reads: list[Score | ManifestRead] = [
        *history.list_events(Score),
        *history.list_events(ManifestRead),
    ]
    timelines = {
        "latest": Timeline((read.recorded_at, read.version) for read in reads),
        "stable": create_stable_timeline(history),
    }
    for verdict in verdicts:
        if verdict.score is not None and (age := verdict.seconds_since_confirmation) is not None:
            confirmed_at, observed = verdict.started_at - age, timelines[verdict.score.channel]
            head = observed.get_version_before(confirmed_at - _CONFIRMATION_TRANSIT_SECONDS)
            if head > verdict.score.version:
                yield Violation(
                    "staleness",
                    f"{describe_verdict(verdict)} says that version={verdict.score.version} was "
                    f"the head at {confirmed_at:.3f}, long after version={head} was read",
                )


def _check_availability(
    verdicts: Sequence[Verdict], losses: Sequence[ReplicaLoss]
) -> Iterator[Violation]:
    """A process whose last judgment used its replica judges every part, until a `ReplicaLoss`."""
    paths: dict[tuple[str, int], str | None] = {}
    for verdict in verdicts:
        key = verdict.station_id, verdict.process_id
        # Other checks justify these two.
        is_rejected = verdict.is_unlike_calibration or verdict.needs_removed_rows
        if verdict.outcome != "not_inspected" or (is_rejected and verdict.score):
            paths[key] = verdict.scoring
        elif paths.get(key) == "local" and not any(
            loss.station_id == verdict.station_id
            and loss.started_at <= verdict.recorded_at
            and verdict.started_at <= loss.recorded_at
            for loss in losses
        ):
            yield Violation("P5", f"{describe_verdict(verdict)} lost a part: {verdict.reason}")


def check_verdicts(history: PartTypeHistory) -> Iterator[Violation]:
    """`history` is the whole one, across restores."""
    if verdicts := history.list_events(Verdict):
        scores = [verdict.score for verdict in verdicts if verdict.score is not None]
        yield from version_checks.check_monotonicity(PartTypeHistory(scores))
        yield from _check_results(history, verdicts)
        yield from _check_confirmations(history, verdicts)
        yield from _check_availability(verdicts, history.list_events(ReplicaLoss))


def count_verdicts(verdicts: Sequence[Verdict]) -> dict[str, int]:
    """Count by scoring path, and the parts without a judgment apart."""
    return dict(
        Counter(v.outcome if v.outcome == "not_inspected" else str(v.scoring) for v in verdicts)
    )
