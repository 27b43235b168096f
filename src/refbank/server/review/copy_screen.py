"""Screens one part type's uploads for copies of its withdrawn and retracted rows."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import numpy as np

from refbank.banks.origins import read_origins
from refbank.banks.store import PartTypeStore
from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.messages import Credential, PartType
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS
from refbank.scoring.scorer import create_node_query
from refbank.server.archive.archive import Archive
from refbank.server.ledger.ingest_decision import Upload
from refbank.server.ledger.tail import Tail
from refbank.server.review.cache_lock import CacheLock
from refbank.server.review.ledger_view import LedgerView, read_tail
from refbank.server.review.removed_rows import MAX_REMOVAL_COUNT, RemovedContribution, RemovedRows
from refbank.system.memory import release_free_memory
from refbank.vectors import VectorIds, Vectors

SAMPLE_ROW_COUNT = 4096
_MAX_NEWEST_BYTES = 32 * 2**20
_SEARCH_ROW_COUNT, _SEARCH_TIMEOUT_SECONDS = 4096, 10.0
SEARCH_OPTIONS = CallOptions(
    "background", caller=Credential(credential_id="screening", role="node", subject="screening")
)

ScoreBank = Callable[
    [PartType, ScoreQuery, Vectors, VectorIds | None, CallOptions], Awaitable[ScoreResult]
]


def list_removed_contributions(view: LedgerView, store: PartTypeStore) -> list[RemovedContribution]:
    removals = []
    for row in view.list_retracted(MAX_REMOVAL_COUNT):
        vector_ids = range(row["first_vector_id"], row["first_vector_id"] + row["row_count"])
        station_id, version = view.station_ids[row["station_index"]], int(row["retracted_version"])
        removals.append(RemovedContribution(station_id, vector_ids, True, version=version or None))
    for row, withdrawn_ids in view.list_withdrawn(MAX_REMOVAL_COUNT):
        has_withheld_patches = (
            0 < row["residual_radius"] < UNKNOWN_RESIDUAL_RADIUS
            and read_origins(store.blobs, bytes(row["blob"]).hex()) is None
        )
        record = store.history.trace_vector(withdrawn_ids[0])
        removals.append(
            RemovedContribution(
                view.station_ids[row["station_index"]],
                withdrawn_ids,
                False,
                has_withheld_patches,
                record.withdrawn_version if record else None,
            )
        )
    return removals


class CopyScreen:
    def __init__(self, archive: Archive, score_bank: ScoreBank) -> None:
        self._archive, self._store, self._score_bank = archive, archive.store, score_bank
        self._cache: tuple[object, RemovedRows | None] = (None, None)
        self._cache_lock = CacheLock()

    async def _read_view(self) -> LedgerView:
        archive = self._archive
        return await archive.fetcher.read_locally(LedgerView, archive, await read_tail(archive))

    def _read_removed_rows(self, view: LedgerView) -> RemovedRows | None:
        if not (removals := list_removed_contributions(view, self._store)):
            return None
        sample = view.reader.read_vectors(view.sample_live_ids(SAMPLE_ROW_COUNT))
        removed = RemovedRows(removals, view.reader.read_vectors, sample)
        release_free_memory()
        return removed

    async def _replace_cache(self, state: object) -> RemovedRows | None:
        view = await self._read_view()
        removed = await self._archive.fetcher.read_locally(self._read_removed_rows, view)
        self._cache = (state, removed)
        return removed

    async def _update_removed_rows(self, tail: Tail) -> RemovedRows | None:
        """Read them again after each removal, and whenever the ledger's rows have doubled."""
        history, pending = self._store.history, (tail.retractions, tail.withdrawals)
        if not history.retracted_version and not any(pending):
            return None
        magnitude = history.vector_count.bit_length()
        state = (pending, history.retracted_version, history.discard_count, magnitude)
        async with self._cache_lock.acquire():
            cached_state, removed = self._cache
            if state != cached_state or removed is None or not removed.has_rule:
                removed = await self._cache_lock.run_update(self._replace_cache(state))
            return removed

    async def _search_bank(self, rows: Vectors) -> VectorIds:
        """Return the IDs of the nearest bank rows, as far as a replica answers."""
        part_type, vector_ids = self._archive.part_type, [np.empty(0, np.int64)]
        query = create_node_query(part_type)
        with contextlib.suppress(NotFoundError, UnavailableError, TimeoutError):
            async with asyncio.timeout(_SEARCH_TIMEOUT_SECONDS):
                for start in range(0, len(rows), _SEARCH_ROW_COUNT):
                    part = rows[start : start + _SEARCH_ROW_COUNT]
                    call = self._score_bank(part_type, query, part, None, SEARCH_OPTIONS)
                    vector_ids.append((await call).vector_ids)
        return np.concatenate(vector_ids)

    async def find_hold_reason(self, upload: Upload, vectors: Vectors, tail: Tail) -> str | None:
        """`tail` has all unpublished removals, and the history the head of that instant."""
        if (removed := await self._update_removed_rows(tail)) is None:
            return None
        copies = await asyncio.to_thread(removed.find_copies, upload, vectors, vectors[:0])
        if copies.reason is None:
            return None
        # The sample lacks most live rows, such as a copy that an administrator has approved.
        nearest_ids, view = await self._search_bank(copies.rows), await self._read_view()
        newest_ids = view.list_newest_ids(_MAX_NEWEST_BYTES // vectors[0].nbytes)
        live_rows = await self._archive.fetcher.read_locally(
            view.read_live_rows, np.union1d(nearest_ids, newest_ids)
        )
        return (await asyncio.to_thread(removed.find_copies, upload, copies.rows, live_rows)).reason
