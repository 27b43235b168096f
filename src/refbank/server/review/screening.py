"""Screens one part type's uploads against its accepted rows, before they are acknowledged.

It reads a sample of this node's own contribution blobs, so it works without a scoring node.
"""

from __future__ import annotations

import asyncio
import dataclasses
from dataclasses import dataclass

import msgspec
import numpy as np

from refbank.banks.contributions import ContributionTable
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.ledger.ingest_decision import Upload
from refbank.server.ledger.tail import Tail
from refbank.server.review.cache_lock import CacheLock
from refbank.server.review.copy_screen import CopyScreen, ScoreBank
from refbank.server.review.ledger_view import LedgerView, read_tail
from refbank.server.review.outliers import Reference
from refbank.server.review.screening_rule import (
    AcceptedRows,
    Assessment,
    ScreeningState,
    assess_upload,
    charge_upload,
)
from refbank.system.memory import release_free_memory
from refbank.vectors import Vectors

_CACHE_SECONDS = 3600.0  # A reference takes 8 MB, and reads thousands of blobs.
_MAX_REUSE_GROWTH = 1.01  # of the accepted rows, up to which an ordinary upload needs no new one
_NEWEST_COUNT = 8192  # contributions that are read in full; the older ones are sampled
_OLDER_ROW_COUNT = 4096


def sample_single_rows(table: ContributionTable, count: int) -> ContributionTable:
    """Return entries of one row each, for `count` evenly spaced rows of `table`."""
    if len(table) == 0:
        return table
    ends = table["row_count"].cumsum()
    positions = np.unique(((np.arange(count) + 0.5) * (ends[-1] / count)).astype(np.int64))
    owners = ends.searchsorted(positions, "right")
    sample: ContributionTable = table[owners]
    sample["first_vector_id"] += sample["row_count"] - (ends[owners] - positions)
    sample["row_count"] = 1
    return sample


@dataclass(frozen=True)
class _Snapshot:
    head: tuple[int, str] | None
    tail: Tail
    removal_state: tuple[int, int]  # the history's `retracted_version` and `discard_count`
    vector_count: int  # of the history
    view: LedgerView
    accepted: AcceptedRows
    reference: Reference | None


class Screen:
    def __init__(self, archive: Archive, score_bank: ScoreBank) -> None:
        self._copy_screen = CopyScreen(archive, score_bank)
        self._archive, self._name, self._store = archive, archive.name, archive.store
        self._coordinator, self._fetcher = archive.coordinator, archive.fetcher
        self._snapshot: _Snapshot | None = None
        self._snapshot_lock = CacheLock()

    def _create_snapshot(self, tail: Tail) -> _Snapshot:
        head, removal_state = self._store.history.get_head(), self._get_removal_state()
        vector_count, view = self._store.history.vector_count, LedgerView(self._archive, tail)
        table, added = view.committed, view.added
        older, newest = table[:-_NEWEST_COUNT], np.concatenate([table[-_NEWEST_COUNT:], added])
        sample = sample_single_rows(older, _OLDER_ROW_COUNT)
        live_sample = view.exclude_retracted(sample)
        accepted = AcceptedRows(
            view.exclude_retracted(newest),
            view.reader.read_vectors,
            self._archive.part_type.capacity,
            live_sample,
            int(older["row_count"].sum()) * len(live_sample) // max(len(sample), 1),
            view.withdrawn_ids,
        )
        reference = accepted.fit_reference() if len(accepted.table) or len(live_sample) else None
        if len(older):  # The node's allocator would keep the memory of this work for good.
            release_free_memory()
        return _Snapshot(head, tail, removal_state, vector_count, view, accepted, reference)

    def _get_removal_state(self) -> tuple[int, int]:
        return self._store.history.retracted_version, self._store.history.discard_count

    def _is_recent(self, snapshot: _Snapshot) -> bool:
        """More accepted rows would hardly change its reference, and none has been removed."""
        return (
            snapshot.removal_state == self._get_removal_state()
            and self._store.history.vector_count <= _MAX_REUSE_GROWTH * snapshot.vector_count
        )

    def _sample_station(self, snapshot: _Snapshot, station_id: str) -> Vectors:
        _, indices = self._store.history.find_station_indices(station_id)
        indices = indices[: indices.searchsorted(len(snapshot.view.committed))][-_NEWEST_COUNT:]
        table = np.concatenate([snapshot.view.committed[indices], snapshot.view.added])
        own = dataclasses.replace(snapshot.accepted, table=snapshot.view.exclude_retracted(table))
        return own.sample_station(snapshot.view.station_indices[station_id])

    async def _replace_snapshot(self, tail: Tail) -> _Snapshot:
        self._snapshot = await self._fetcher.read_locally(self._create_snapshot, tail)
        return self._snapshot

    async def _update_snapshot(self, *, with_tail: bool) -> _Snapshot:
        """Return a recent snapshot, or `with_tail` one of the current head and tail."""
        async with self._snapshot_lock.acquire():
            snapshot, get_head = self._snapshot, self._store.history.get_head
            if snapshot and snapshot.reference and not with_tail and self._is_recent(snapshot):
                return snapshot
            tail = await read_tail(self._archive)
            if snapshot is None or (snapshot.head, snapshot.tail) != (get_head(), tail):
                snapshot = await self._snapshot_lock.run_update(self._replace_snapshot(tail))
            return snapshot

    async def _assess_upload(
        self, station_id: str, vectors: Vectors, state: ScreeningState
    ) -> tuple[Assessment, _Snapshot] | None:
        """Only an upload that has a cost is compared with the newest and the station's own rows."""
        for is_thorough in (False, True):
            snapshot, own_rows = await self._update_snapshot(with_tail=is_thorough), vectors[:0]
            if snapshot.reference is None:
                return None
            if is_thorough and station_id in snapshot.view.station_indices:
                own_rows = await self._fetcher.read_locally(
                    self._sample_station, snapshot, station_id
                )
            assessment = await asyncio.to_thread(
                assess_upload, snapshot.reference, vectors, own_rows, state
            )
            if assessment.cost <= 0:
                break
        return assessment, snapshot

    async def find_hold_reason(self, upload: Upload, vectors: Vectors) -> str | None:
        """Return the reason to hold the upload, or add its cost to the station's ScreeningState."""
        if upload.was_held:
            return (
                "it was held before a restore or a recovery, or its response was lost, and it "
                "may have been rejected"
            )
        if reason := await self._copy_screen.find_hold_reason(upload, vectors):
            return reason
        key = keys.format_screening_key(self._name, station_id := upload.station_id)
        stored, result = await self._coordinator.transact(reads=[key]), None
        while True:
            record = stored.records.get(key)
            state = (
                msgspec.json.decode(record.value, type=ScreeningState)
                if record
                else ScreeningState()
            )
            if not (result := result or await self._assess_upload(station_id, vectors, state)):
                return None
            assessment, snapshot = result
            if assessment.cost <= 0 and state.cost == 0:
                return None
            cost_limit = snapshot.accepted.cost_limit
            outcome = charge_upload(state, assessment, upload.digest, cost_limit)
            if isinstance(outcome, str):
                return outcome + _describe_sole_station(snapshot, station_id)
            stored = await self._coordinator.transact(
                conditions={key: stored.get_revision(key)},
                puts={key: msgspec.json.encode(outcome)},
                reads=[key],
            )
            if stored.succeeded:
                return None


class Screens:
    """A node's Screens, each of which is dropped `_CACHE_SECONDS` after its creation."""

    def __init__(self, score_bank: ScoreBank) -> None:
        self._score_bank = score_bank
        self._screens: dict[Archive, Screen] = {}

    def get_screen(self, archive: Archive) -> Screen:
        if archive not in self._screens:
            self._screens[archive] = Screen(archive, self._score_bank)
            asyncio.get_running_loop().call_later(_CACHE_SECONDS, self._screens.pop, archive)
        return self._screens[archive]


def encode_approval(upload: Upload) -> dict[str, bytes]:
    """Return the record to write with an upload that an administrator has approved."""
    key = keys.format_screening_key(upload.part_type, upload.station_id)
    return {key: msgspec.json.encode(ScreeningState(is_approved=True))}


def _describe_sole_station(snapshot: _Snapshot, station_id: str) -> str:
    """Nothing screens a part type's first contributor, so it may be the faulty one."""
    accepted = snapshot.accepted
    indices = np.union1d(accepted.table["station_index"], accepted.older_sample["station_index"])
    sole_id = snapshot.view.station_ids[indices[0]]
    if len(indices) > 1 or sole_id == station_id:
        return ""
    return f"; all accepted rows are from station {sole_id}, so check that one too"
