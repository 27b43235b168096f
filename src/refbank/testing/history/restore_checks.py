"""Splits a history at its restores, and checks what must hold across them.

A restore may lose the versions and writes that its backup lacks, and nothing else. Each period
between two restores must therefore keep every promise, starting from the backup's versions.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from refbank.testing.history.events import (
    Acknowledgement,
    BatchWithdrawalCall,
    ManifestRead,
    PartTypeEvent,
    Recovery,
    ResizeCall,
    Restore,
    RetractionCall,
    ReviewCall,
    Score,
    Snapshot,
    Submission,
    WithdrawalCall,
)
from refbank.testing.history.model import PartTypeHistory, Violation


def _list_surviving_events(
    events: Sequence[PartTypeEvent], restore: Restore
) -> list[PartTypeEvent]:
    """Return the events that still bind the restored cluster."""
    version = restore.backup_version
    snapshots = [e for e in events if isinstance(e, Snapshot) and e.manifest.version <= version]
    listed_ids = {listed.contribution_id for s in snapshots for listed in s.contributions}

    def is_surviving(event: PartTypeEvent) -> bool:
        match event:
            case Snapshot():
                return event.manifest.version <= version
            case Acknowledgement():
                return event.receipt.contribution_id in listed_ids
            case RetractionCall() | WithdrawalCall():  # A station may repeat a lost one.
                return not event.is_acknowledged
            case ReviewCall():
                return restore.keeps_reviews and event.decision == "reject"
            case Restore() | Recovery():
                return event.first_version <= version
        return isinstance(event, Submission | ResizeCall | BatchWithdrawalCall)

    # The backup's unpublished writes bind the restored cluster from its start.
    writes: list[PartTypeEvent] = []
    for event in (e for e in events if e.recorded_at < restore.backup_started_at):
        match event:
            case RetractionCall(is_acknowledged=True):
                is_unmatched = event.contribution_id not in listed_ids
                writes.append(replace(event, is_unmatched=is_unmatched))
            case WithdrawalCall(is_acknowledged=True) if event.contribution_id in listed_ids:
                writes.append(event)
            case Acknowledgement() if restore.keeps_reviews and not is_surviving(event):
                writes.append(event)
    return [
        *filter(is_surviving, events),
        *(replace(event, recorded_at=restore.recorded_at) for event in writes),
    ]


def split_periods(events: Sequence[PartTypeEvent]) -> list[PartTypeHistory]:
    """Return one history for each cluster that held the part type, oldest first."""
    periods: list[list[PartTypeEvent]] = [[]]
    for event in events:
        if isinstance(event, Restore):
            periods.append(_list_surviving_events(periods[-1], event))
        periods[-1].append(event)
    return [PartTypeHistory(period) for period in periods]


def check_restores(history: PartTypeHistory) -> Iterator[Violation]:
    """`history` is the whole one. No number is reused, and no lost version is served again."""
    events: list[Score | ManifestRead] = [
        *history.list_events(Score),
        *history.list_events(ManifestRead),
    ]
    observations = [(e.recorded_at, e.version, e.digest) for e in events] + [
        (s.recorded_at, s.manifest.version, s.manifest.digest)
        for s in history.list_events(Snapshot)
    ]
    for restore in history.list_events(Restore):
        prefix = f"the restore at {restore.recorded_at:.3f}"
        if restore.backup_version < restore.version_before_backup:
            yield Violation(
                "P1",
                f"{prefix} kept version={restore.backup_version}, but the head was "
                f"version={restore.version_before_backup} before the backup started",
            )
        digests: defaultdict[int, set[str | None]] = defaultdict(set)
        for recorded_at, version, digest in observations:
            digests[version].add(digest)
            if recorded_at < restore.recorded_at and version >= restore.first_version:
                yield Violation("P2", f"{prefix} reissued the earlier version={version}")
        if len(kept := digests[restore.backup_version] - {None}) > 1:
            yield Violation("P2", f"{prefix} changed the backup's version: {kept}")
        for event in events:
            is_lost = restore.backup_version < event.version < restore.first_version
            if is_lost and event.started_at > restore.recorded_at:
                yield Violation(
                    "P2", f"{prefix} lost version={event.version}, which answered afterwards"
                )
