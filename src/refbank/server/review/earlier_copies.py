"""Finds the near copies of removed rows that other stations had contributed before the removal.

Screening holds only later uploads. An earlier copy stays in the bank, where it lets the same defect
pass, so it is listed until an administrator removes or keeps it. The search reads only committed
versions, so it is the same after any restart or restore.
"""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from weakref import WeakKeyDictionary

import msgspec
import numpy as np

from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.messages import Problem
from refbank.protocol.reviews import NearCopy
from refbank.scoring.scorer import create_node_query
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.cluster import keys
from refbank.server.ledger.tail import Tail
from refbank.server.review.cache_lock import CacheLock
from refbank.server.review.copy_screen import (
    SAMPLE_ROW_COUNT,
    SEARCH_OPTIONS,
    ScoreBank,
    list_removed_contributions,
)
from refbank.server.review.ledger_view import LedgerView
from refbank.server.review.removed_rows import RemovedRows
from refbank.storage.metadata import TransactionResult
from refbank.system.memory import release_free_memory
from refbank.vectors import VectorIds, Vectors

COPY_CHECK_SECONDS = 3.0
# A version without a removal rarely matters: its repair may bring an evicted copy back.
_MAX_RESULT_AGE_SECONDS = 3600.0
_NEIGHBOR_COUNT = 3  # A search excludes at most two rows. Removing these reveals any others.
_MAX_NAMED_COUNT = 5  # of contributions in a problem's message


@dataclass(frozen=True)
class _Result:
    removal_state: tuple[int, int]  # the history's `retracted_version` and `discard_count`
    version: int
    created_at: float  # monotonic
    copies: list[NearCopy]


def _read_removed_rows(archive: Archive) -> tuple[LedgerView, RemovedRows, VectorIds] | None:
    """Also return the IDs of the sampled live rows that may be copies."""
    view = LedgerView(archive, Tail())
    if not (removals := list_removed_contributions(view, archive.store)):
        return None
    sample_ids = view.sample_live_ids(SAMPLE_ROW_COUNT)
    sample = view.reader.read_vectors(sample_ids)
    removed = RemovedRows(removals, view.reader.read_vectors, sample, may_have_copies=True)
    release_free_memory()
    return view, removed, sample_ids[removed.is_suspect]


def _match_rows(
    archive: Archive, view: LedgerView, removed: RemovedRows, vector_ids: VectorIds
) -> list[NearCopy]:
    """Return those of the ascending `vector_ids` that are live copies, and precede the removal."""
    vector_ids, copies = view.select_live_ids(vector_ids), []
    rows = view.reader.read_vectors(vector_ids)
    indices = np.array(sorted(removed.find_earlier_copies(rows)), np.intp)
    owners = view.committed["first_vector_id"].searchsorted(vector_ids[indices], "right")
    for owner in np.unique(owners):
        own_indices = indices[owners == owner]
        record = archive.store.history.trace_vector(int(vector_ids[own_indices[0]]))
        if record is None or record.first_vector_id is None:  # A recovery has discarded it.
            continue
        receipt = record.receipt
        matches = removed.find_earlier_copies(rows[own_indices], receipt.station_id, record.version)
        for index, match in sorted(matches.items()):
            vector_id = int(vector_ids[own_indices[index]])
            copies.append(
                NearCopy(
                    vector_id=vector_id,
                    contribution_id=receipt.contribution_id,
                    row_index=vector_id - record.first_vector_id,
                    station_id=receipt.station_id,
                    removed_vector_id=match.vector_id,
                    removed_station_id=match.station_id,
                    distance=match.distance,
                )
            )
    return copies


def _decode_kept_rows(stored: TransactionResult, key: str) -> set[int]:
    record = stored.records.get(key)
    return msgspec.json.decode(record.value, type=set[int]) if record else set()


class _Search:
    """The last search of one part type."""

    def __init__(self) -> None:
        self.lock, self.result = CacheLock(), _Result((0, 0), 0, 0.0, [])
        self.kept_rows: dict[str, set[int]] = {}  # by contribution ID
        self.unreviewed: list[NearCopy] = []


class EarlierCopies:
    """Any node of a storage group can list them. The part type's collector keeps the status."""

    def __init__(
        self, archives: Archives, score_bank: ScoreBank, is_collector: Callable[[str], bool]
    ) -> None:
        self._archives, self._score_bank = archives, score_bank
        self._is_collector = is_collector
        self._searches: WeakKeyDictionary[Archive, _Search] = WeakKeyDictionary()

    async def _search_bank(self, archive: Archive, rows: Vectors, version: int) -> VectorIds:
        """Return the IDs of each row's nearest bank rows."""
        query, found = create_node_query(archive.part_type, min_version=version), list[VectorIds]()
        with contextlib.suppress(NotFoundError):  # The bank is empty.
            for _ in range(_NEIGHBOR_COUNT if len(rows) else 0):
                excluded_ids = np.stack(found, axis=1) if found else None
                call = self._score_bank(
                    archive.part_type, query, rows, excluded_ids, SEARCH_OPTIONS
                )
                found.append((await call).vector_ids)
        return np.concatenate([np.empty(0, np.int64), *found])

    async def _replace_result(self, archive: Archive, search: _Search) -> None:
        history, version, copies = archive.store.history, archive.version, []
        removal_state = (history.retracted_version, history.discard_count)
        if found := await archive.fetcher.read_locally(_read_removed_rows, archive):
            view, removed, suspect_ids = found
            vector_ids = np.union1d(
                suspect_ids, await self._search_bank(archive, removed.rows, version)
            )
            copies = await archive.fetcher.read_locally(
                _match_rows, archive, view, removed, vector_ids
            )
        search.result = _Result(removal_state, version, time.monotonic(), copies)

    async def _update_search(self, archive: Archive, max_age_seconds: float) -> list[NearCopy]:
        """A result counts for `max_age_seconds` on later versions that remove nothing."""
        search, history = self._searches.setdefault(archive, _Search()), archive.store.history
        async with search.lock.acquire():
            result = search.result
            is_old = time.monotonic() - result.created_at >= max_age_seconds
            if result.removal_state != (history.retracted_version, history.discard_count) or (
                is_old and history.retracted_version and result.version != archive.version
            ):
                await search.lock.run_update(self._replace_result(archive, search))
            try:
                if ids := {copy.contribution_id for copy in search.result.copies}:
                    prefix = keys.format_kept_copies_key(archive.name, "")
                    stored = await archive.coordinator.transact(reads=[prefix])
                    search.kept_rows = {key: _decode_kept_rows(stored, prefix + key) for key in ids}
            finally:  # Without a quorum, the status rather lists a kept copy than hides another.
                search.unreviewed = [
                    copy
                    for copy in search.result.copies
                    if copy.row_index not in search.kept_rows.get(copy.contribution_id, ())
                ]
            return search.unreviewed

    async def list_copies(self, archive: Archive) -> list[NearCopy]:
        """Return the copies in the quorum's head that no administrator has kept."""
        await archive.read_head()
        if archive.coordinator.catalog.part_types.get(archive.name, archive.part_type).is_retired:
            return []  # No part is scored on it, and no node could search it.
        return await self._update_search(archive, 0.0)

    async def keep_copies(self, archive: Archive, contribution_id: str) -> list[NearCopy]:
        """Record that the contribution's listed rows are normal, and return them."""
        copies = [
            c for c in await self.list_copies(archive) if c.contribution_id == contribution_id
        ]
        if archive.store.history.find_indices([contribution_id])[0] < 0:
            raise NotFoundError(
                f"no version of part_type={archive.name!r} lists {contribution_id=}"
            )
        key = keys.format_kept_copies_key(archive.name, contribution_id)
        stored = await archive.coordinator.transact(reads=[key])
        while not (kept := _decode_kept_rows(stored, key)).issuperset(c.row_index for c in copies):
            stored = await archive.coordinator.transact(
                conditions={key: stored.get_revision(key)},
                puts={key: msgspec.json.encode(sorted(kept.union(c.row_index for c in copies)))},
                reads=[key],
            )
        return copies

    def _list_collected_archives(self) -> list[Archive]:
        return [
            archive
            for archive in self._archives.list_opened()
            if archive.store.history.retracted_version
            and (part_type := archive.coordinator.catalog.part_types.get(archive.name))
            and not part_type.is_retired
            and self._is_collector(archive.name)
        ]

    async def update_problems(self) -> None:
        """Call it periodically. A part type that cannot be searched now keeps its last result."""
        for archive in self._list_collected_archives():
            with contextlib.suppress(UnavailableError, NotFoundError):
                await self._update_search(archive, _MAX_RESULT_AGE_SECONDS)

    def list_problems(self) -> Iterator[Problem]:
        for archive in self._list_collected_archives():
            if (search := self._searches.get(archive)) and search.unreviewed:
                yield Problem(
                    "near_copies_in_bank",
                    archive.name,
                    _describe_copies(archive.name, search.unreviewed),
                )


def _describe_copies(part_type: str, copies: Sequence[NearCopy]) -> str:
    names = list(dict.fromkeys(f"{c.contribution_id} of station {c.station_id}" for c in copies))
    more = f" and {len(names) - _MAX_NAMED_COUNT} more" if names[_MAX_NAMED_COUNT:] else ""
    return (
        "near copies of removed rows remain, so the same defect may pass: in contribution "
        f"{', '.join(names[:_MAX_NAMED_COUNT])}{more}; see `refbank review copies {part_type}`"
    )
