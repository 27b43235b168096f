"""P1 (exactly once, with retraction and withdrawal) and P5 (published in time)."""

from __future__ import annotations

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from refbank.protocol.ledger import Receipt
from refbank.testing.history.events import (
    Acknowledgement,
    Publication,
    QuorumChange,
    RetractionCall,
    Snapshot,
    WithdrawalCall,
)
from refbank.testing.history.model import PartTypeHistory, Violation


def check_receipts(history: PartTypeHistory) -> Iterator[Violation]:
    """A receipt describes its upload, and every resend returns the same one."""
    by_content: dict[tuple[str, str], Receipt] = {}
    by_identity: dict[tuple[str, int], Receipt] = {}
    by_id: dict[str, Receipt] = {}
    for event in history.list_events(Acknowledgement):
        receipt = event.receipt
        sent = (event.part_type, event.station_id, event.digest)
        if (receipt.part_type, receipt.station_id, receipt.digest) != sent:
            yield Violation("P1", f"{receipt} was returned for the upload {sent}")
        earlier_receipts = {
            by_content.setdefault((receipt.station_id, receipt.digest), receipt),
            by_identity.setdefault((receipt.station_id, receipt.sequence), receipt),
            by_id.setdefault(receipt.contribution_id, receipt),
        }
        for earlier in earlier_receipts - {receipt}:
            yield Violation("P1", f"a resend returned {receipt}; the original is {earlier}")


def _list_requested_rows(history: PartTypeHistory) -> dict[str, set[int]]:
    """Return by contribution ID the row indices that any withdrawal may have selected."""
    rows: dict[str, set[int]] = defaultdict(set)
    for call in [*history.list_events(WithdrawalCall), *history.resolve_batch_withdrawals()]:
        rows[call.contribution_id].update(call.row_indices)
    return rows


def check_listings(history: PartTypeHistory) -> Iterator[Violation]:
    """No version lists a contribution twice, or drops or changes an earlier version's entry."""
    requested_ids = {call.contribution_id for call in history.list_events(RetractionCall)}
    requested_rows = _list_requested_rows(history)
    previous: Snapshot | None = None
    for snapshot in sorted(history.list_events(Snapshot), key=lambda s: s.manifest.version):
        version, entries = snapshot.manifest.version, snapshot.contributions
        keys = Counter([(e.station_id, e.digest) for e in entries])
        ids = Counter([entry.contribution_id for entry in entries])
        if duplicates := [key for key, count in (*keys.items(), *ids.items()) if count > 1]:
            yield Violation("P1", f"version={version} lists {duplicates[0]} more than once")
        if len(entries) != snapshot.manifest.contribution_count:
            yield Violation(
                "P1",
                f"version={version} lists {len(entries)} contributions; its manifest has "
                f"contribution_count={snapshot.manifest.contribution_count}",
            )
        current = {entry.contribution_id: entry for entry in entries}
        for old in previous.contributions if previous else []:
            new = current.get(old.contribution_id)
            kept_ids = set(old.withdrawn_ids)
            if new is not None and new.is_retracted:  # It omits the parts of a split retraction.
                kept_ids &= {old.first_vector_id + i for i in requested_rows[old.contribution_id]}
            if (
                new is None
                or (new.digest, new.first_vector_id) != (old.digest, old.first_vector_id)
                or (old.is_retracted and not new.is_retracted)
                or not kept_ids <= set(new.withdrawn_ids)
            ):
                yield Violation("P1", f"version={version} replaced the entry {old} with {new}")
        for entry in entries:
            if entry.is_retracted and entry.contribution_id not in requested_ids:
                yield Violation("P1", f"version={version} retracts {entry} without a request")
            rows = {vector_id - entry.first_vector_id for vector_id in entry.withdrawn_ids}
            retracted_versions = history.retracted_versions[entry.contribution_id]
            is_retracting = version < min(retracted_versions, default=0)
            if not (is_retracting or rows <= requested_rows[entry.contribution_id]):
                yield Violation("P1", f"version={version} withdraws {entry} without a request")
        previous = snapshot


def _list_withdrawing_versions(history: PartTypeHistory, call: WithdrawalCall) -> set[int]:
    return {
        version
        for version, snapshot in history.snapshots.items()
        for entry in snapshot.contributions
        if entry.contribution_id == call.contribution_id
        and (
            entry.is_retracted
            or {entry.first_vector_id + i for i in call.row_indices} <= set(entry.withdrawn_ids)
        )
    }


def _list_obligations(history: PartTypeHistory) -> list[tuple[str, float, set[int]]]:
    """Return each acknowledged write, its first acknowledgement, and the versions that hold it."""
    obligations: dict[str, tuple[str, float, set[int]]] = {}
    for event in history.list_events(Acknowledgement):
        name = f"contribution {event.receipt.contribution_id}"
        versions = history.listing_versions[event.receipt.contribution_id]
        obligations.setdefault(name, (name, event.recorded_at, versions))
    for call in history.list_events(RetractionCall):
        if call.is_acknowledged and not call.is_unmatched:
            name = f"the retraction of {call.contribution_id}"
            versions = history.retracted_versions[call.contribution_id]
            obligations.setdefault(name, (name, call.recorded_at, versions))
    for withdrawal in history.list_events(WithdrawalCall):
        name = f"the withdrawal of {withdrawal.row_indices} from {withdrawal.contribution_id}"
        if withdrawal.is_acknowledged and name not in obligations:
            versions = _list_withdrawing_versions(history, withdrawal)
            obligations[name] = (name, withdrawal.recorded_at, versions)
    return list(obligations.values())


def check_inclusion(history: PartTypeHistory) -> Iterator[Violation]:
    """Every version committed after an acknowledgement holds the write.

    If a head read that started after the acknowledgement returned version h, then every version
    above h was committed after the acknowledgement.
    """
    # A history that lacks the newest version is reported as incomplete instead.
    is_complete = all(read.version <= history.last_version for read in history.head_reads)
    for name, acknowledged_at, versions in _list_obligations(history):
        later_reads = history.list_head_reads_after(acknowledged_at)
        head = min((read.version for read in later_reads), default=history.last_version)
        if missing := sorted(v for v in history.snapshots.keys() - versions if v > head):
            yield Violation(
                "P1",
                f"{name} was acknowledged at {acknowledged_at:.3f}, with version={head} as the "
                f"head, but is missing from version={missing[0]}",
            )
        elif is_complete and history.last_version not in versions:
            yield Violation("P1", f"{name} is missing from the last version={history.last_version}")
    for key in {c.contribution_id for c in history.list_events(RetractionCall) if c.is_unmatched}:
        if versions := history.listing_versions[key] - history.retracted_versions[key]:
            yield Violation(
                "P1", f"version={min(versions)} ignores the unmatched retraction of {key}"
            )
    for event in history.list_events(Publication):
        first_version = min(history.listing_versions[event.contribution_id], default=None)
        if event.version in history.snapshots and first_version != event.version:
            yield Violation("P1", f"{event}, but the first version to list it is {first_version}")


def _list_quorum_periods(changes: Sequence[QuorumChange]) -> list[tuple[float, float]]:
    periods: list[tuple[float, float]] = []
    start: float | None = -math.inf
    for change in changes:
        if change.has_quorum and start is None:
            start = change.recorded_at
        elif not change.has_quorum and start is not None:
            periods.append((start, change.recorded_at))
            start = None
    return periods if start is None else [*periods, (start, math.inf)]


def measure_publication_delays(
    history: PartTypeHistory, changes: Sequence[QuorumChange]
) -> dict[str, float]:
    """Return for each write the longest time that it stayed unpublished despite a majority.

    The time ends with the last head read that lacks the write, so it is a proven lower bound.
    """
    periods, delays = _list_quorum_periods(changes), {}
    for name, acknowledged_at, versions in _list_obligations(history):
        reads = history.list_head_reads_after(acknowledged_at)
        first_version = min(versions, default=math.inf)
        unpublished_at = max(
            (read.started_at for read in reads if read.version < first_version),
            default=acknowledged_at,
        )
        overlaps = [
            min(end, unpublished_at) - max(start, acknowledged_at) for start, end in periods
        ]
        delays[name] = max([0.0, *overlaps])
    return delays
