"""One part type's events, and the banks that follow from what the clients sent."""

from __future__ import annotations

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from refbank.protocol.ledger import compute_contribution_id
from refbank.protocol.origins import Origins
from refbank.testing.history.events import (
    BatchWithdrawalCall,
    HeldListing,
    ManifestRead,
    PartTypeEvent,
    Recovery,
    Restore,
    ReviewState,
    Snapshot,
    Submission,
    WithdrawalCall,
    compute_rows_digest,
    unpack_array,
)
from refbank.vectors import VectorIds, Vectors

E = TypeVar("E", bound=PartTypeEvent)

RELATIVE_TOLERANCE = 1e-6


@dataclass(frozen=True)
class Violation:
    promise: str  # "P1" to "P5", or "history" if the record is too incomplete to check
    description: str


class InconsistentSnapshotError(Exception):
    """A snapshot has rows or contributions that no client sent."""


@dataclass(frozen=True)
class Bank:
    """One version, rebuilt from the submitted vectors."""

    inputs: Vectors  # the vectors of all listed contributions that are not retracted or withdrawn
    input_ids: VectorIds  # ascending
    vector_ids: VectorIds  # of the rows; ascending
    rows: Vectors

    def find_row_indices(self, vector_ids: VectorIds) -> VectorIds:
        """Return the index of each of `vector_ids` in `rows`, or -1."""
        indices = np.searchsorted(self.vector_ids, vector_ids)
        is_row = np.searchsorted(self.vector_ids, vector_ids, "right") > indices
        return np.where(is_row, indices, -1)


class Timeline:
    """The highest version that any client had observed, as a function of time."""

    def __init__(self, observations: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(observations)
        self._times = [observed_at for observed_at, _ in ordered]
        self._versions = [0, *itertools.accumulate((version for _, version in ordered), max)]

    def get_version_before(self, moment: float) -> int:
        return self._versions[bisect.bisect_left(self._times, moment)]


def list_versions(head_version: int, restores: Iterable[Restore | Recovery]) -> list[int]:
    """Return the versions up to the head. A restore or a recovery skips some numbers."""
    versions: list[int] = []
    start = 1
    for restore in restores:
        versions += range(start, min(restore.last_version, head_version) + 1)
        start = restore.first_version
    return [*versions, *range(start, head_version + 1)]


class PartTypeHistory:
    def __init__(self, events: Sequence[PartTypeEvent]) -> None:
        """`events` are those of one part type, oldest first."""
        self._events = events
        self.snapshots = {s.manifest.version: s for s in self.list_events(Snapshot)}
        self.last_version = max(self.snapshots, default=0)
        self.head_reads = sorted(
            (read for read in self.list_events(ManifestRead) if read.is_head),
            key=lambda read: read.started_at,
        )
        self._vectors: dict[tuple[str, str], Vectors] = {}  # by (station ID, digest)
        for submission in self.list_events(Submission):
            vectors = unpack_array(submission.vectors)
            self._vectors[submission.station_id, compute_rows_digest(vectors)] = vectors
        self.listing_versions: dict[str, set[int]] = defaultdict(set)  # by contribution ID
        self.retracted_versions: dict[str, set[int]] = defaultdict(set)
        for version, snapshot in self.snapshots.items():
            for listed in snapshot.contributions:
                self.listing_versions[listed.contribution_id].add(version)
                if listed.is_retracted:
                    self.retracted_versions[listed.contribution_id].add(version)

    def list_events(self, event_type: type[E]) -> list[E]:
        return [event for event in self._events if isinstance(event, event_type)]

    def resolve_batch_withdrawals(self) -> list[WithdrawalCall]:
        """Return a call for the rows of each withdrawn approval in each submission of its station.

        None counts as acknowledged, since the submission may never be.
        """
        calls = [call for call in self.list_events(WithdrawalCall) if call.approval is not None]
        batches = self.list_events(BatchWithdrawalCall)
        station_ids: dict[str, str] = {}  # by contribution ID
        origins: dict[str, list[Origins]] = defaultdict(list)
        for event in self.list_events(Submission) if calls or batches else ():
            digest = compute_rows_digest(unpack_array(event.vectors))
            identifier = compute_contribution_id(event.part_type, event.station_id, digest)
            station_ids[identifier] = event.station_id
            origins[identifier] += [event.origins] if event.origins else []
        requests: dict[str | None, list[WithdrawalCall | BatchWithdrawalCall]] = defaultdict(list)
        for call in calls:
            requests[station_ids.get(call.contribution_id)].append(call)
        for batch in batches:
            requests[batch.station_id].append(batch)
        resolved: list[WithdrawalCall] = []
        for identifier, station_id in station_ids.items():
            for item, request in itertools.product(origins[identifier], requests[station_id]):
                assert request.approval is not None
                is_named = getattr(request, "contribution_id", None) == identifier
                select_rows = item.list_rows if is_named else item.find_batch_rows
                if indices := select_rows(request.approval):
                    resolved.append(
                        WithdrawalCall(
                            part_type=request.part_type,
                            recorded_at=request.recorded_at,
                            contribution_id=identifier,
                            row_indices=tuple(indices),
                            approval=None,
                            is_acknowledged=False,
                        )
                    )
        return resolved

    def list_version_skips(self) -> list[Restore | Recovery]:
        return [event for event in self._events if isinstance(event, Restore | Recovery)]

    def split_at_recoveries(self) -> list[PartTypeHistory]:
        """Return the history up to each recovery and the end, without earlier review states."""
        histories: list[PartTypeHistory] = []
        events: list[PartTypeEvent] = []
        for event in self._events:
            if isinstance(event, Recovery):
                histories.append(PartTypeHistory(events))
                events = [e for e in events if not isinstance(e, ReviewState | HeldListing)]
            events.append(event)
        return [*histories, PartTypeHistory(events)] if histories else [self]

    def list_head_reads_after(self, moment: float) -> list[ManifestRead]:
        start = bisect.bisect_right(self.head_reads, moment, key=lambda read: read.started_at)
        return self.head_reads[start:]

    def build_bank(self, snapshot: Snapshot) -> Bank:
        """Return the snapshot's bank, or raise InconsistentSnapshotError."""
        blocks = [np.empty((0, snapshot.manifest.dimension), np.float32)]
        id_blocks = [np.empty(0, np.int64)]
        for listed in snapshot.contributions:
            vectors = self._vectors.get((listed.station_id, listed.digest))
            if vectors is None:
                raise InconsistentSnapshotError(f"lists {listed}, which no client submitted")
            if not listed.is_retracted:
                ids = listed.first_vector_id + np.arange(len(vectors))
                is_kept = (
                    ~np.isin(ids, listed.withdrawn_ids) if listed.withdrawn_ids else slice(None)
                )
                blocks.append(vectors[is_kept])
                id_blocks.append(ids[is_kept])
        inputs, input_ids = np.concatenate(blocks), np.concatenate(id_blocks)
        vector_ids = unpack_array(snapshot.vector_ids)
        if (np.diff(input_ids) <= 0).any() or (np.diff(vector_ids) <= 0).any():
            raise InconsistentSnapshotError("has vector IDs that are not strictly ascending")
        if len(unknown_ids := np.setdiff1d(vector_ids, input_ids)):
            raise InconsistentSnapshotError(
                f"has rows {unknown_ids[:5]} that are withdrawn, retracted or unlisted"
            )
        rows = inputs[np.searchsorted(input_ids, vector_ids)]
        if compute_rows_digest(rows) != snapshot.vectors_digest:
            raise InconsistentSnapshotError("exports rows that differ from the submitted vectors")
        return Bank(inputs, input_ids, vector_ids, rows)
