"""Screens one part type's uploads against its accepted rows, before they are acknowledged.

It reads a sample of this node's own contribution blobs, so it needs no index and no scoring node,
and its cost does not depend on the data.
"""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import msgspec
import numpy as np

from refbank.banks.history import compute_id_key
from refbank.banks.store import PartTypeStore
from refbank.banks.vector_reader import VectorReader
from refbank.protocol.ledger import LedgerEntry
from refbank.server.archive.transfers import BlobFetcher
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Head, decode_head
from refbank.server.cluster.coordinator import Coordinator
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
from refbank.vectors import Vectors

_CACHE_SECONDS = 120.0  # Uploads come in bursts, and a reference takes 8 MB.


@dataclass(frozen=True)
class _Snapshot:
    head: tuple[int, str] | None
    tail: Tail
    station_indices: dict[str, int]
    accepted: AcceptedRows
    reference: Reference | None


class Screen:
    def __init__(
        self,
        name: str,
        store: PartTypeStore,
        coordinator: Coordinator,
        fetcher: BlobFetcher,
        catch_up: Callable[[Head | None], Awaitable[None]],
    ) -> None:
        self._name, self._store = name, store
        self._coordinator, self._fetcher, self._catch_up = coordinator, fetcher, catch_up
        self._snapshot: _Snapshot | None = None
        self._snapshot_lock = asyncio.Lock()

    def _create_snapshot(self, tail: Tail) -> _Snapshot:
        history, part_type = self._store.history, self._coordinator.catalog.part_types[self._name]
        head, table = history.get_head(), history.get_table()
        entries, vector_id = [], int(table["row_count"].sum())
        for contribution in tail.contributions:
            entries.append(LedgerEntry(contribution=contribution, first_vector_id=vector_id))
            vector_id += contribution.receipt.row_count
        known_ids = history.list_station_ids()
        added, new_ids = history.create_extension(entries, 0)
        table = np.concatenate([table, added])
        reader = VectorReader(self._store.blobs, table, part_type.dimension)
        retracted_keys = [compute_id_key(item.contribution_id) for item in tail.retractions]
        is_retracted = np.isin(table["id_key"], np.array(retracted_keys, table["id_key"].dtype))
        table = table[~is_retracted & (table["retracted_version"] == 0)]
        accepted = AcceptedRows(table, reader.read_vectors, part_type.capacity)
        indices = {station_id: index for index, station_id in enumerate(known_ids + new_ids)}
        reference = accepted.fit_reference() if len(table) else None
        return _Snapshot(head, tail, indices, accepted, reference)

    async def _update_snapshot(self, *, with_tail: bool) -> _Snapshot:
        """Return a snapshot of the head, and of the current tail if that is needed."""
        async with self._snapshot_lock:
            snapshot, get_head = self._snapshot, self._store.history.get_head
            if snapshot and snapshot.reference and snapshot.head == get_head() and not with_tail:
                return snapshot
            reads = [keys.HEADS + self._name, keys.format_entry_prefix(self._name)]
            result = await self._coordinator.transact(reads=reads)
            await self._catch_up(decode_head(result.records, self._name))
            tail = Tail.decode(result.records, self._name)
            if snapshot is None or (snapshot.head, snapshot.tail) != (get_head(), tail):
                if self._snapshot is None:
                    asyncio.get_running_loop().call_later(_CACHE_SECONDS, self._drop_snapshot)
                snapshot = await self._fetcher.read_locally(self._create_snapshot, tail)
                self._snapshot = snapshot
            return snapshot

    def _drop_snapshot(self) -> None:
        self._snapshot = None

    async def _assess_upload(
        self, station_id: str, vectors: Vectors, influence: ScreeningState
    ) -> tuple[Assessment, _Snapshot] | None:
        """Only an upload that has a cost is compared with the newest and the station's own rows."""
        for is_thorough in (False, True):
            snapshot, own_rows = await self._update_snapshot(with_tail=is_thorough), vectors[:0]
            if snapshot.reference is None:
                return None
            if is_thorough and (index := snapshot.station_indices.get(station_id)) is not None:
                own_rows = await self._fetcher.read_locally(snapshot.accepted.sample_station, index)
            assessment = await asyncio.to_thread(
                assess_upload, snapshot.reference, vectors, own_rows, influence
            )
            if assessment.cost <= 0:
                break
        return assessment, snapshot

    async def find_hold_reason(self, upload: Upload, vectors: Vectors) -> str | None:
        """Return the reason to hold the upload, or add its cost to the station's influence."""
        key = keys.format_influence_key(self._name, station_id := upload.station_id)
        seen, result = await self._coordinator.transact(reads=[key]), None
        while True:
            record = seen.records.get(key)
            influence = (
                msgspec.json.decode(record.value, type=ScreeningState)
                if record
                else ScreeningState()
            )
            if not (result := result or await self._assess_upload(station_id, vectors, influence)):
                return None
            assessment, snapshot = result
            if assessment.cost <= 0 and influence.cost == 0:
                return None
            cost_limit = snapshot.accepted.cost_limit
            outcome = charge_upload(influence, assessment, upload.digest, cost_limit)
            if isinstance(outcome, str):
                return outcome + _describe_sole_station(snapshot, station_id)
            seen = await self._coordinator.transact(
                conditions={key: seen.get_revision(key)},
                puts={key: msgspec.json.encode(outcome)},
                reads=[key],
            )
            if seen.succeeded:
                return None


def encode_approval(upload: Upload) -> dict[str, bytes]:
    """Return the record to write with an upload that an administrator has approved."""
    key = keys.format_influence_key(upload.part_type, upload.station_id)
    return {key: msgspec.json.encode(ScreeningState(is_approved=True))}


def _describe_sole_station(snapshot: _Snapshot, station_id: str) -> str:
    """Nothing screens a part type's first contributor, so it may be the faulty one."""
    indices = np.unique(snapshot.accepted.table["station_index"])
    station_ids = [name for name, index in snapshot.station_indices.items() if index == indices[0]]
    if len(indices) > 1 or station_ids == [station_id]:
        return ""
    return f"; all accepted rows are from station {station_ids[0]}, so check that one too"
