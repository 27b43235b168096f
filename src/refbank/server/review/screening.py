"""Screens one part type's uploads against its accepted rows, before they are acknowledged.

It reads a sample of this node's own contribution blobs, so it needs no index and no scoring node,
and its cost does not depend on the data.
"""

from __future__ import annotations

import asyncio
import dataclasses
from dataclasses import dataclass

import msgspec
import numpy as np

from refbank.banks.contributions import ContributionTable
from refbank.banks.history import compute_id_key
from refbank.banks.vector_reader import VectorReader
from refbank.protocol.ledger import LedgerEntry
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head
from refbank.server.ledger.ingest_decision import Upload
from refbank.server.ledger.tail import Tail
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
    """Return entries of one row each, for `count` evenly spaced rows of the gapless `table`."""
    if len(table) == 0:
        return table
    vector_count = _count_vectors(table)
    vector_ids = np.unique(((np.arange(count) + 0.5) * (vector_count / count)).astype(np.int64))
    sample: ContributionTable = table[
        table["first_vector_id"].searchsorted(vector_ids, "right") - 1
    ]
    sample["first_vector_id"], sample["row_count"] = vector_ids, 1
    return sample


def _count_vectors(table: ContributionTable) -> int:
    return int(table[-1]["first_vector_id"] + table[-1]["row_count"]) if len(table) else 0


def _exclude_retracted(rows: ContributionTable, tail: Tail) -> ContributionTable:
    keys = np.array([compute_id_key(item.contribution_id) for item in tail.retractions], "S16")
    live: ContributionTable = rows[
        (rows["retracted_version"] == 0) & ~np.isin(rows["id_key"], keys)
    ]
    return live


@dataclass(frozen=True)
class _Snapshot:
    head: tuple[int, str] | None
    tail: Tail
    removal_state: tuple[int, int]  # the history's `retracted_version` and `discard_count`
    committed: ContributionTable
    added: ContributionTable  # by `tail`
    station_indices: dict[str, int]
    accepted: AcceptedRows
    reference: Reference | None


class Screen:
    def __init__(self, archive: Archive) -> None:
        self._archive, self._name, self._store = archive, archive.name, archive.store
        self._coordinator, self._fetcher = archive.coordinator, archive.fetcher
        self._snapshot: _Snapshot | None = None
        self._snapshot_lock = asyncio.Lock()

    def _create_snapshot(self, tail: Tail) -> _Snapshot:
        history, part_type = self._store.history, self._archive.part_type
        head, removal_state, table = (
            history.get_head(),
            self._get_removal_state(),
            history.get_table(),
        )
        entries, vector_id = [], _count_vectors(table)
        for contribution in tail.contributions:
            entries.append(LedgerEntry(contribution=contribution, first_vector_id=vector_id))
            vector_id += contribution.receipt.row_count
        known_ids = history.list_station_ids()
        added, new_ids = history.create_extension(entries, 0)
        reader = VectorReader(self._store.blobs, table, part_type.dimension, extension=added)
        older, newest = table[:-_NEWEST_COUNT], np.concatenate([table[-_NEWEST_COUNT:], added])
        sample = sample_single_rows(older, _OLDER_ROW_COUNT)
        live_sample = _exclude_retracted(sample, tail)
        withdrawn_ids = history.list_withdrawn_ids(history.retracted_version)
        contribution_ids = [item.contribution_id for item in tail.withdrawals]
        owners = history.find_draft_indices(contribution_ids, len(table), added)
        for owner, item in zip(owners, tail.withdrawals, strict=True):
            row = table[owner] if owner < len(table) else added[owner - len(table)]
            withdrawn_ids += (row["first_vector_id"] + np.array(item.row_indices)).tolist()
        accepted = AcceptedRows(
            _exclude_retracted(newest, tail),
            reader.read_vectors,
            part_type.capacity,
            live_sample,
            _count_vectors(older) * len(live_sample) // max(len(sample), 1),
            withdrawn_ids,
        )
        indices = {station_id: index for index, station_id in enumerate(known_ids + new_ids)}
        reference = accepted.fit_reference() if len(accepted.table) or len(live_sample) else None
        if len(older):  # The node's allocator would keep the memory of this work for good.
            release_free_memory()
        return _Snapshot(head, tail, removal_state, table, added, indices, accepted, reference)

    def _get_removal_state(self) -> tuple[int, int]:
        return self._store.history.retracted_version, self._store.history.discard_count

    def _is_recent(self, snapshot: _Snapshot) -> bool:
        """More accepted rows would hardly change its reference, and none has been removed."""
        vector_count = _count_vectors(self._store.history.get_table())
        return (
            snapshot.removal_state == self._get_removal_state()
            and vector_count <= _MAX_REUSE_GROWTH * _count_vectors(snapshot.committed)
        )

    def _sample_station(self, snapshot: _Snapshot, station_id: str) -> Vectors:
        _, indices = self._store.history.find_station_indices(station_id)
        indices = indices[: indices.searchsorted(len(snapshot.committed))][-_NEWEST_COUNT:]
        table = np.concatenate([snapshot.committed[indices], snapshot.added])
        own = dataclasses.replace(snapshot.accepted, table=_exclude_retracted(table, snapshot.tail))
        return own.sample_station(snapshot.station_indices[station_id])

    async def _update_snapshot(self, *, with_tail: bool) -> _Snapshot:
        """Return a recent snapshot, or `with_tail` one of the current head and tail."""
        async with self._snapshot_lock:
            snapshot, get_head = self._snapshot, self._store.history.get_head
            if snapshot and snapshot.reference and not with_tail and self._is_recent(snapshot):
                return snapshot
            reads = [keys.HEADS + self._name, keys.format_entry_prefix(self._name)]
            result = await self._coordinator.transact(reads=reads)
            await self._archive.catch_up(decode_head(result.records, self._name))
            tail = Tail.decode(result.records, self._name)
            if snapshot is None or (snapshot.head, snapshot.tail) != (get_head(), tail):
                snapshot = await self._fetcher.read_locally(self._create_snapshot, tail)
                self._snapshot = snapshot
            return snapshot

    async def _assess_upload(
        self, station_id: str, vectors: Vectors, state: ScreeningState
    ) -> tuple[Assessment, _Snapshot] | None:
        """Only an upload that has a cost is compared with the newest and the station's own rows."""
        for is_thorough in (False, True):
            snapshot, own_rows = await self._update_snapshot(with_tail=is_thorough), vectors[:0]
            if snapshot.reference is None:
                return None
            if is_thorough and station_id in snapshot.station_indices:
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

    def __init__(self) -> None:
        self._screens: dict[Archive, Screen] = {}

    def get_screen(self, archive: Archive) -> Screen:
        if archive not in self._screens:
            self._screens[archive] = Screen(archive)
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
    station_ids = [name for name, index in snapshot.station_indices.items() if index == indices[0]]
    if len(indices) > 1 or station_ids == [station_id]:
        return ""
    return f"; all accepted rows are from station {station_ids[0]}, so check that one too"
