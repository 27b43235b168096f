"""The removal guard: no part passes because of a removed row, and no other part is refused."""

from __future__ import annotations

import functools
import math
from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from refbank.protocol.id_ranges import IdRanges
from refbank.testing.history.events import (
    LineOutage,
    QuorumChange,
    ReplicaLoss,
    Restore,
    RetractionCall,
    Snapshot,
    Verdict,
    WithdrawalCall,
    unpack_array,
)
from refbank.testing.history.model import (
    RELATIVE_TOLERANCE,
    Bank,
    InconsistentSnapshotError,
    PartTypeHistory,
    Violation,
)
from refbank.testing.history.tiled_scan import compute_nearest_distances
from refbank.testing.history.verdict_checks import describe_verdict

MAX_GUARD_SECONDS = 5.0  # from a removal's acknowledgement
_RECONNECTION_SECONDS = 10.0  # after an outage: an election, and the timeouts of open requests

RemovalCall = RetractionCall | WithdrawalCall
Interval = tuple[float, float]


def _list_outages(
    history: PartTypeHistory, quorum_changes: Sequence[QuorumChange], station_id: str
) -> list[Interval]:
    losses = [loss for loss in history.list_events(ReplicaLoss) if loss.station_id == station_id]
    events: list[LineOutage | ReplicaLoss] = [*history.list_events(LineOutage), *losses]
    outages = [(event.started_at, event.recorded_at) for event in events]
    for index, change in enumerate(quorum_changes):
        if not change.has_quorum:
            ends = (later.recorded_at for later in quorum_changes[index:] if later.has_quorum)
            outages.append((change.recorded_at, next(ends, math.inf)))
    return [(start, end + _RECONNECTION_SECONDS) for start, end in outages]


def _find_due_time(
    verdict: Verdict, outages: Sequence[Interval], process_due_times: dict[tuple[str, int], float]
) -> float:
    """Return up to when the station of a "pass" must know all acknowledged removals.

    An outage excuses only later ones: the station keeps what it knew at its process's last pass
    before the outage, and at its version's confirmation. Call it for each pass in turn.
    """
    due_at = verdict.started_at - MAX_GUARD_SECONDS
    process = verdict.station_id, verdict.process_id
    earlier_due_at = process_due_times.get(process, -math.inf)
    if not any(start <= verdict.recorded_at and due_at <= end for start, end in outages):
        process_due_times[process] = max(due_at, earlier_due_at)
        return due_at
    age_seconds = verdict.seconds_since_confirmation
    return min(
        due_at, max(earlier_due_at, -math.inf if age_seconds is None else due_at - age_seconds)
    )


def _score_without_rows(
    verdict: Verdict, snapshot: Snapshot, bank: Bank, calls: Iterable[RemovalCall]
) -> float | None:
    """Return None if the bank holds no row that `calls` remove, and no near copy of one."""
    assert verdict.score is not None
    first_ids = [listed.first_vector_id for listed in snapshot.contributions]
    indices = {listed.contribution_id: i for i, listed in enumerate(snapshot.contributions)}
    owners = np.searchsorted(first_ids, bank.vector_ids, "right") - 1
    is_removed = np.zeros(len(owners), np.bool_)
    is_copy = IdRanges(verdict.copy_bounds).contains_ids(bank.vector_ids)
    for call in calls:
        is_removed |= is_copy  # Only a removal has copies.
        if (index := indices.get(call.contribution_id)) is None:
            continue
        if isinstance(call, RetractionCall):
            is_removed |= owners == index
        else:
            is_removed |= np.isin(bank.vector_ids - first_ids[index], call.row_indices)
    if not is_removed.any():
        return None
    if is_removed.all():
        return math.inf
    patches = unpack_array(verdict.score.patches)
    return float(compute_nearest_distances(patches, bank.rows[~is_removed]).max())


def check_removal_guard(
    history: PartTypeHistory, quorum_changes: Sequence[QuorumChange]
) -> Iterator[Violation]:
    """`history` is the whole one, across restores."""
    calls: list[RemovalCall] = [
        *history.list_events(RetractionCall),
        *history.list_events(WithdrawalCall),
        *history.resolve_batch_withdrawals(),
    ]
    restore_times = [restore.recorded_at for restore in history.list_events(Restore)]
    list_outages = functools.cache(functools.partial(_list_outages, history, quorum_changes))
    build_bank = functools.lru_cache(4)(lambda v: history.build_bank(history.snapshots[v]))
    process_due_times: dict[tuple[str, int], float] = {}
    for verdict in history.list_events(Verdict):
        if verdict.score is None or (version := verdict.score.version) not in history.snapshots:
            continue
        prefix, threshold = f"{describe_verdict(verdict)} on {version=}", verdict.threshold or 0.0
        ended_at = verdict.recorded_at
        try:
            score_part = functools.partial(
                _score_without_rows, verdict, history.snapshots[version], build_bank(version)
            )
        except InconsistentSnapshotError:  # The checks of P1 report it.
            continue
        if verdict.needs_removed_rows:
            score = score_part(c for c in calls if c.recorded_at <= ended_at)
            if score is None or score * (1 + RELATIVE_TOLERANCE) <= threshold:
                yield Violation("P5", f"{prefix} lost a part that needs no removed row")
        elif verdict.outcome == "pass":
            due_at = _find_due_time(verdict, list_outages(verdict.station_id), process_due_times)
            restored_at = max((at for at in restore_times if at <= ended_at), default=-math.inf)
            score = score_part(
                c for c in calls if c.is_acknowledged and restored_at < c.recorded_at <= due_at
            )
            if score is not None and score > threshold * (1 + RELATIVE_TOLERANCE):
                yield Violation(
                    "removal guard",
                    f"{prefix} passed a part because of a row that was removed over "
                    f"{MAX_GUARD_SECONDS:g} s earlier",
                )
