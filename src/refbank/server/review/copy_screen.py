"""Screens one part type's uploads for copies of its withdrawn and retracted rows."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import numpy as np

from refbank.errors import NotFoundError, RefbankError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.messages import Credential, PartType
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.scoring.scorer import create_node_query
from refbank.server.archive.archive import Archive
from refbank.server.ledger.ingest_decision import Upload
from refbank.server.ledger.near_copies import CopyRecords
from refbank.server.ledger.tail import Tail
from refbank.server.review.cache_lock import CacheLock
from refbank.server.review.copy_rule import MIN_SAMPLE_COUNT
from refbank.server.review.ledger_view import LedgerView, read_tail
from refbank.server.review.removed_outliers import list_removed_outliers
from refbank.server.review.removed_rows import Copies, RemovedContribution, RemovedRows
from refbank.system.memory import release_free_memory
from refbank.vectors import VectorIds, Vectors

_SAMPLE_ROW_COUNT = 4096
_MAX_NEWEST_BYTES = 32 * 2**20
_SEARCH_ROW_COUNT, _SEARCH_TIMEOUT_SECONDS = 4096, 10.0
_LISTING_TIMEOUT_SECONDS = 15.0
SEARCH_OPTIONS = CallOptions(
    "background", caller=Credential(credential_id="screening", role="node", subject="screening")
)

ScoreBank = Callable[
    [PartType, ScoreQuery, Vectors, VectorIds | None, CallOptions], Awaitable[ScoreResult]
]
ListCopies = Callable[[Archive], Awaitable[object]]  # stores the earlier copies


class CopyView:
    """A LedgerView in which no unreviewed near copy is live: it would make a defect look normal."""

    def __init__(self, archive: Archive, tail: Tail) -> None:
        """`tail` has the unpublished records."""
        self.ledger, self._store = LedgerView(archive, tail), archive.store
        self.records = CopyRecords(archive.store.history, tail.records)
        self.guarded_ids = self.records.resolve_guarded_ids()

    @classmethod
    async def read_from_quorum(cls, archive: Archive) -> CopyView:
        tail = await read_tail(archive, with_records=True)
        return await archive.fetcher.read_locally(cls, archive, tail)

    def select_live_ids(self, vector_ids: VectorIds) -> VectorIds:
        return self.ledger.select_live_ids(vector_ids[~self.guarded_ids.contains_ids(vector_ids)])

    def read_live_rows(self, vector_ids: VectorIds) -> Vectors:
        return self.ledger.reader.read_vectors(self.select_live_ids(vector_ids))

    def read_outliers(self) -> tuple[list[RemovedContribution], VectorIds, Vectors]:
        """Return `list_removed_outliers`, and the IDs and rows of the live sample."""
        sample_ids = self.select_live_ids(self.ledger.sample_live_ids(_SAMPLE_ROW_COUNT))
        sample = self.ledger.reader.read_vectors(sample_ids)
        return list_removed_outliers(self.ledger, self._store, sample), sample_ids, sample


class CopyScreen:
    def __init__(
        self, archive: Archive, score_bank: ScoreBank, list_copies: ListCopies | None
    ) -> None:
        self._list_copies = list_copies
        self._archive, self._store, self._score_bank = archive, archive.store, score_bank
        self._cache: tuple[object, RemovedRows | None] = (None, None)
        self._cache_lock = CacheLock()

    def _read_removed_rows(self, view: CopyView) -> tuple[RemovedRows | None, bool]:
        """Also return whether there were enough live rows for the result to last."""
        removals, _, sample = view.read_outliers()
        read_vectors = view.ledger.reader.read_vectors
        removed = RemovedRows(removals, read_vectors, sample) if removals else None
        release_free_memory()
        return removed, removed.has_rule if removed else len(sample) >= MIN_SAMPLE_COUNT

    async def _replace_cache(self, state: object) -> RemovedRows | None:
        view, fetcher = await CopyView.read_from_quorum(self._archive), self._archive.fetcher
        removed, is_lasting = await fetcher.read_locally(self._read_removed_rows, view)
        self._cache = (state if is_lasting else None, removed)
        return removed

    async def _update_removed_rows(self, tail: Tail) -> RemovedRows | None:
        """Read them again after each removal, and whenever the ledger's rows have doubled."""
        history, pending = self._store.history, (tail.retractions, tail.withdrawals)
        if not history.retracted_version and not any(pending):
            return None
        revision = self._archive.coordinator.catalog.get_removal_revision(self._archive.name)
        magnitude = history.vector_count.bit_length()
        state = (pending, revision, history.retracted_version, history.discard_count, magnitude)
        async with self._cache_lock.acquire():
            cached_state, removed = self._cache
            if state != cached_state:
                removed = await self._cache_lock.run_update(self._replace_cache(state))
            return removed

    async def _search_bank(self, rows: Vectors) -> VectorIds:
        """Return the IDs of the nearest bank rows, as far as a replica answers."""
        part_type, vector_ids = self._archive.part_type, [np.empty(0, np.int64)]
        query = create_node_query(part_type, without_removed_rows=True)
        with contextlib.suppress(NotFoundError, UnavailableError, TimeoutError):
            async with asyncio.timeout(_SEARCH_TIMEOUT_SECONDS):
                for start in range(0, len(rows), _SEARCH_ROW_COUNT):
                    part = rows[start : start + _SEARCH_ROW_COUNT]
                    call = self._score_bank(part_type, query, part, None, SEARCH_OPTIONS)
                    vector_ids.append((await call).vector_ids)
        return np.concatenate(vector_ids)

    async def find_copies(self, upload: Upload, vectors: Vectors, tail: Tail) -> Copies:
        """`tail` has all unpublished removals, and the history the head of that instant."""
        if (removed := await self._update_removed_rows(tail)) is None:
            return Copies(vectors[:0], None)
        read_locally = self._archive.fetcher.read_locally
        copies = await read_locally(removed.find_copies, upload, vectors, vectors[:0])
        if copies.has_near_rows and self._list_copies is not None:
            # An earlier copy that is not listed yet would count as an accepted row.
            with contextlib.suppress(RefbankError, TimeoutError):
                async with asyncio.timeout(_LISTING_TIMEOUT_SECONDS):
                    await self._list_copies(self._archive)
            if (current := await self._update_removed_rows(tail)) not in (None, removed):
                removed = current or removed
                copies = await read_locally(removed.find_copies, upload, vectors, vectors[:0])
        if copies.reason is None:
            return copies
        # The sample lacks most live rows, such as a copy that an administrator has approved.
        nearest_ids = await self._search_bank(copies.rows)
        view = await CopyView.read_from_quorum(self._archive)
        newest_ids = view.ledger.list_newest_ids(_MAX_NEWEST_BYTES // vectors[0].nbytes)
        # An earlier row that the bank lacks may be a copy which no search has found.
        newest_ids = newest_ids[
            newest_ids >= view.ledger.find_first_id(self._store.history.retracted_version + 1)
        ]
        live_rows = await read_locally(view.read_live_rows, np.union1d(nearest_ids, newest_ids))
        return await read_locally(removed.find_copies, upload, copies.rows, live_rows)
