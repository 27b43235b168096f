"""Checks a whole history against P1 to P5."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from refbank.testing.history import (
    channel_checks,
    geometry_checks,
    guard_checks,
    ledger_checks,
    outage_checks,
    refusal_checks,
    restore_checks,
    review_checks,
    verdict_checks,
    version_checks,
)
from refbank.testing.history.events import (
    Coverage,
    Event,
    Failure,
    Fault,
    PartTypeEvent,
    QuorumChange,
    Score,
    Verdict,
)
from refbank.testing.history.model import InconsistentSnapshotError, PartTypeHistory, Violation
from refbank.testing.history.neighbors import find_neighbors

PUBLICATION_LIMIT_SECONDS = 900.0
_GREEDY_SAMPLE_COUNT = 8  # the certificate, which implies the bound, is checked on every version
_MAX_GREEDY_OPERATION_COUNT = 4 * 10**9  # multiply-adds of one greedy selection


@dataclass
class Report:
    """The violations, and how much evidence the history held. What a restore keeps counts again."""

    violations: list[Violation] = field(default_factory=list)
    fault_counts: dict[str, int] = field(default_factory=dict)
    version_count: int = 0
    score_count: int = 0
    acknowledged_write_count: int = 0  # distinct contributions and retractions
    review_counts: dict[str, int] = field(default_factory=dict)  # held, approved and rejected
    verdict_counts: dict[str, int] = field(default_factory=dict)  # of the line PC
    max_greedy_ratio: float = 0.0
    max_publication_delay_seconds: float = 0.0
    max_scoring_outage_seconds: int = 0


def _check_banks(history: PartTypeHistory, report: Report) -> Iterator[Violation]:
    scores_by_version = defaultdict(list)
    for score in history.list_events(Score):
        scores_by_version[score.version].append(score)
    coverages, neighbors = history.list_events(Coverage), None
    greedy_stride = max(1, len(history.snapshots) // _GREEDY_SAMPLE_COUNT)
    for index, (version, snapshot) in enumerate(sorted(history.snapshots.items()), 1):
        try:
            bank = history.build_bank(snapshot)
        except InconsistentSnapshotError as error:
            yield Violation("P1", f"version={version} {error}")
            continue
        report.version_count += 1
        manifest, neighbors = snapshot.manifest, find_neighbors(bank, neighbors)
        yield from geometry_checks.check_certificate(manifest, neighbors)
        is_sampled = (len(history.snapshots) - index) % greedy_stride == 0
        if is_sampled and bank.inputs.size * manifest.capacity <= _MAX_GREEDY_OPERATION_COUNT:
            ratio = geometry_checks.measure_greedy_ratio(manifest, neighbors)
            report.max_greedy_ratio = max(report.max_greedy_ratio, ratio)
            if ratio > geometry_checks.STATED_FACTOR:
                yield Violation("P4", f"version={version} has {ratio} times the greedy radius")
        report.score_count += len(scores_by_version[version])
        yield from geometry_checks.check_scores(scores_by_version[version], bank)
        for coverage in coverages:
            if coverage.version == version:
                yield from geometry_checks.check_coverage(coverage, manifest, bank)


def _check_period(
    history: PartTypeHistory,
    quorum_changes: Sequence[QuorumChange],
    publication_limit_seconds: float,
    report: Report,
) -> Iterator[Violation]:
    yield from ledger_checks.check_receipts(history)
    yield from ledger_checks.check_listings(history)
    yield from ledger_checks.check_inclusion(history)
    for segment in history.split_at_recoveries():
        yield from review_checks.check_reviews(segment)
    for state, count in review_checks.count_reviews(history).items():
        report.review_counts[state] = report.review_counts.get(state, 0) + count
    yield from version_checks.check_immutability(history)
    yield from _check_banks(history, report)
    for name, delay in ledger_checks.measure_publication_delays(history, quorum_changes).items():
        report.acknowledged_write_count += 1
        report.max_publication_delay_seconds = max(report.max_publication_delay_seconds, delay)
        if delay > publication_limit_seconds:
            yield Violation("P5", f"{name} was unpublished for {delay:.0f} s despite a majority")


def _check_outages(events: Sequence[PartTypeEvent], report: Report) -> Iterator[Violation]:
    for session, seconds in outage_checks.measure_outages(events).items():
        report.max_scoring_outage_seconds = max(report.max_scoring_outage_seconds, seconds)
        if seconds > outage_checks.MAX_OUTAGE_SECONDS:
            yield Violation(
                "P5", f"{session} could not score for {seconds} s, while nodes answered"
            )


def check_history(
    events: Sequence[Event], publication_limit_seconds: float = PUBLICATION_LIMIT_SECONDS
) -> Report:
    """Check `events`, which are ordered by `recorded_at`.

    The history must hold every upload since the part types were created and a snapshot of every
    version, and must end after all acknowledged writes had time to be published.
    """
    report = Report()
    quorum_changes: list[QuorumChange] = []
    events_by_part_type: dict[str, list[PartTypeEvent]] = defaultdict(list)
    for event in events:
        if isinstance(event, QuorumChange):
            quorum_changes.append(event)
        elif isinstance(event, Fault):
            report.fault_counts[event.name] = report.fault_counts.get(event.name, 0) + 1
        elif isinstance(event, Failure):
            report.violations.append(Violation(event.promise, event.description))
        else:
            events_by_part_type[event.part_type].append(event)
    for part_type, part_type_events in events_by_part_type.items():
        history = PartTypeHistory(part_type_events)
        violations = [
            *version_checks.check_monotonicity(history),
            *restore_checks.check_restores(history),
            *verdict_checks.check_verdicts(history),
            *channel_checks.check_channels(history),
            *guard_checks.check_removal_guard(history, quorum_changes),
            *refusal_checks.check_refusals(history),
            *review_checks.check_false_holds(history),
            *_check_outages(part_type_events, report),
        ]
        for period in restore_checks.split_periods(part_type_events):
            violations += _check_period(period, quorum_changes, publication_limit_seconds, report)
        report.violations += [
            Violation(violation.promise, f"part_type={part_type}: {violation.description}")
            for violation in violations
        ]
    verdicts = [event for event in events if isinstance(event, Verdict)]
    report.verdict_counts = verdict_checks.count_verdicts(verdicts)
    if report.score_count == 0:
        report.violations.append(Violation("history", "the history has no score to check"))
    return report
