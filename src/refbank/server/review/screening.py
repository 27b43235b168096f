"""Screens one part type's uploads against its accepted rows, before they are acknowledged.

It reads a sample of this node's own contribution blobs, so it works without a scoring node.
"""

from __future__ import annotations

import asyncio
import dataclasses
import functools
import time
from dataclasses import dataclass

import msgspec
import numpy as np

from refbank.banks.contributions import ContributionTable
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.ledger.ingest_decision import Screening, Upload
from refbank.server.ledger.snapshot import LedgerSnapshot
from refbank.server.ledger.tail import Tail
from refbank.server.review.cache_lock import CacheLock
from refbank.server.review.copy_screen import CopyScreen, ListCopies, ScoreBank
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
_MAX_BUSY_REUSE_GROWTH = 2.0  # likewise, while the node has used up its time for references
_FITTING_SHARE, _MAX_SAVED_SECONDS = 0.25, 10.0  # That time accrues at this share of a core.
_MAX_CACHED_BYTES = 2**30  # of all references
_MAX_INLINE_VALUE_COUNT = 2**15  # A thread would take longer to exchange the GIL than to screen it.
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


class _FittingBudget:
    """A storm, or many busy part types, would otherwise keep the node fitting references."""

    def __init__(self) -> None:
        self._full_at = 0.0  # when `_MAX_SAVED_SECONDS` will have accrued again

    @property
    def is_used_up(self) -> bool:
        return _FITTING_SHARE * (self._full_at - time.monotonic()) > _MAX_SAVED_SECONDS

    def record_use(self, seconds: float) -> None:
        if not self.is_used_up:  # A first reference is fitted anyway, and must not cause a debt.
            self._full_at = max(self._full_at, time.monotonic()) + seconds / _FITTING_SHARE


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
    def __init__(
        self,
        archive: Archive,
        score_bank: ScoreBank,
        budget: _FittingBudget,
        list_copies: ListCopies | None = None,
    ) -> None:
        self._budget, self._copy_screen = budget, CopyScreen(archive, score_bank, list_copies)
        self._archive, self._name, self._store = archive, archive.name, archive.store
        self._coordinator, self._fetcher = archive.coordinator, archive.fetcher
        self._snapshot: _Snapshot | None = None
        self._snapshot_lock = CacheLock()
        self._current_at = 0.0  # The snapshot has all that was acknowledged before this time.

    @property
    def reference_bytes(self) -> int:
        reference = self._snapshot and self._snapshot.reference
        return reference.rows.nbytes + reference.whitening.matrix.nbytes if reference else 0

    def _create_snapshot(self, tail: Tail) -> _Snapshot:
        started_at = time.thread_time()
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
        self._budget.record_use(time.thread_time() - started_at)
        return _Snapshot(head, tail, removal_state, vector_count, view, accepted, reference)

    def _get_removal_state(self) -> tuple[int, int]:
        return self._store.history.retracted_version, self._store.history.discard_count

    def _get_recent_snapshot(self) -> _Snapshot | None:
        """Return it if more accepted rows would hardly change its reference, and none has left."""
        if not ((snapshot := self._snapshot) and snapshot.reference):
            return None
        growth = _MAX_BUSY_REUSE_GROWTH if self._budget.is_used_up else _MAX_REUSE_GROWTH
        is_small_change = self._store.history.vector_count <= growth * snapshot.vector_count
        has_no_removal = snapshot.removal_state == self._get_removal_state()
        return snapshot if is_small_change and has_no_removal else None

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
        if not with_tail and (snapshot := self._get_recent_snapshot()):
            return snapshot
        called_at = time.monotonic()
        async with self._snapshot_lock.acquire():
            if not with_tail and (snapshot := self._get_recent_snapshot()):
                return snapshot
            snapshot, get_head = self._snapshot, self._store.history.get_head
            if snapshot and self._current_at > called_at:  # Concurrent calls share one update.
                return snapshot
            read_at, tail = time.monotonic(), await read_tail(self._archive)
            if snapshot is None or (snapshot.head, snapshot.tail) != (get_head(), tail):
                snapshot = await self._snapshot_lock.run_update(self._replace_snapshot(tail))
            self._current_at = read_at
            return snapshot

    async def _assess_upload(
        self, station_id: str, vectors: Vectors, state: ScreeningState, may_omit_tail: bool
    ) -> tuple[Assessment, _Snapshot] | None:
        """Only an upload that has a cost is compared with the newest and the station's own rows."""
        for is_thorough in (False, True):
            snapshot = await self._update_snapshot(with_tail=is_thorough and not may_omit_tail)
            if snapshot.reference is None:
                return None
            own_rows = vectors[:0]
            if is_thorough and station_id in snapshot.view.station_indices:
                own_rows = await self._fetcher.read_locally(
                    self._sample_station, snapshot, station_id
                )
            assess = functools.partial(assess_upload, snapshot.reference, vectors, own_rows, state)
            is_small = vectors.size <= _MAX_INLINE_VALUE_COUNT and not is_thorough
            assessment = assess() if is_small else await asyncio.to_thread(assess)
            if assessment.cost <= 0:
                break
        return assessment, snapshot

    async def screen_upload(
        self, upload: Upload, vectors: Vectors, ledger: LedgerSnapshot
    ) -> Screening:
        """`ledger` has all unpublished removals. An approved upload is only searched for copies."""
        if not upload.was_held:
            copies = await self._copy_screen.find_copies(upload, vectors, ledger.tail)
            if copies.reason or upload.is_approved:
                return Screening(copies.reason, copies.removed_ids)
        return Screening(await self.find_hold_reason(upload, vectors, ledger))

    async def find_hold_reason(
        self, upload: Upload, vectors: Vectors, ledger: LedgerSnapshot
    ) -> str | None:
        """Return the reason to hold the upload, or add its cost to the station's ScreeningState.

        `ledger` has that state.
        """
        if upload.was_held:
            return (
                "it was held before a restore or a recovery, or its response was lost, and it "
                "may have been rejected"
            )
        key = keys.format_screening_key(self._name, station_id := upload.station_id)
        stored, result, may_omit_tail = ledger.result, None, self._budget.is_used_up
        while True:
            record = stored.records.get(key)
            state = (
                msgspec.json.decode(record.value, type=ScreeningState)
                if record
                else ScreeningState()
            )
            result = result or await self._assess_upload(station_id, vectors, state, may_omit_tail)
            if result is None:
                return None
            assessment, snapshot = result
            if assessment.cost <= 0 and state.cost == 0:
                return None
            cost_limit = snapshot.accepted.cost_limit
            outcome = charge_upload(state, assessment, upload.digest, cost_limit)
            if isinstance(outcome, str) and may_omit_tail:  # A hold needs the current rows.
                result, may_omit_tail = None, False
                continue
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
    """A node's Screens. Each is dropped `_CACHE_SECONDS` after its creation, or to save memory."""

    def __init__(self, score_bank: ScoreBank, list_copies: ListCopies | None = None) -> None:
        self._list_copies = list_copies
        self._score_bank, self._budget = score_bank, _FittingBudget()
        self._screens: dict[Archive, Screen] = {}  # the least recently used first

    def get_screen(self, archive: Archive) -> Screen:
        if (screen := self._screens.pop(archive, None)) is None:
            cached_bytes = sum(item.reference_bytes for item in self._screens.values())
            while cached_bytes > _MAX_CACHED_BYTES:
                cached_bytes -= self._screens.pop(next(iter(self._screens))).reference_bytes
            screen = Screen(archive, self._score_bank, self._budget, self._list_copies)
            asyncio.get_running_loop().call_later(_CACHE_SECONDS, self._screens.pop, archive, None)
        self._screens[archive] = screen
        return screen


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
