"""Lists the near copies of removed rows that stations had contributed before the removal.

Screening holds only later uploads. An earlier copy stays in the bank, where it would let the same
defect pass. So a record lists it, and the removal guard ignores it, until a reviewer removes or
keeps it. The search only adds to those records.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import itertools
import time
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from weakref import WeakKeyDictionary

import msgspec
import numpy as np

from refbank.errors import ConflictError, NotFoundError, UnavailableError
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.messages import Problem
from refbank.protocol.records import (
    KeptCopies,
    LedgerRecord,
    StoredCopies,
    StoredCopy,
    create_audit_record,
    create_record,
)
from refbank.protocol.reviews import NearCopy
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7
from refbank.server.cluster.features import FeatureLevel
from refbank.server.concurrency import SingleFlight
from refbank.server.ledger.near_copies import attach_value
from refbank.server.review.cache_lock import CacheLock
from refbank.server.review.copy_screen import CopyView, ScoreBank
from refbank.server.review.copy_search import search_copies
from refbank.server.review.removed_rows import (
    RemovedContribution,
    count_block_rows,
    split_removals,
)
from refbank.system.memory import release_free_memory

COPY_CHECK_SECONDS, _RETRY_SECONDS = 0.5, 3.0
# A version without a removal rarely matters: its repair may bring an evicted copy back.
_MAX_RESULT_AGE_SECONDS = 3600.0
_MAX_REPETITION_SHARE = 0.25  # of the time, for searches on such versions while a copy is listed
_SEARCH_ROW_COUNT = 4096  # removed rows, after whose search the copies are stored
_RECORD_COPY_COUNT = 128
_MAX_REPETITION_COUNT = 8  # of the search, for one request
_CONCURRENT_SEARCH_COUNT = 2  # in the background
_MAX_NAMED_COUNT = 5  # of contributions in a problem's message

AddRecords = Callable[[Archive, Sequence[LedgerRecord]], Awaitable[None]]


def _create_records(copies: Sequence[NearCopy]) -> Iterator[LedgerRecord]:
    record = create_record("screening")
    for contribution_id, group in itertools.groupby(copies, lambda copy: copy.contribution_id):
        stored = [
            StoredCopy(c.row_index, c.removed_vector_id, c.removed_station_id, c.distance)
            for c in group
        ]
        for start in range(0, len(stored), _RECORD_COPY_COUNT):
            part = tuple(stored[start : start + _RECORD_COPY_COUNT])
            yield attach_value(record, StoredCopies(contribution_id=contribution_id, copies=part))


def _list_stored_copies(archive: Archive, view: CopyView) -> list[NearCopy]:
    """Return those that are neither kept nor removed."""
    copies = []
    for contribution_id, first_id in view.records.find_first_ids(view.records.listed).items():
        listed, kept = view.records.listed[contribution_id], view.records.kept[contribution_id]
        vector_ids = first_id + np.array(sorted(listed.keys() - kept), np.int64)
        live_ids = view.ledger.select_live_ids(vector_ids).tolist()
        if live_ids and (record := archive.store.history.trace_vector(first_id)):
            copies += [
                NearCopy(
                    vector_id=vector_id,
                    contribution_id=contribution_id,
                    station_id=record.receipt.station_id,
                    **msgspec.structs.asdict(listed[vector_id - first_id]),
                )
                for vector_id in live_ids
            ]
    return sorted(copies, key=lambda copy: copy.vector_id)


async def _exclude_kept(archive: Archive, view: CopyView, copies: list[NearCopy]) -> list[NearCopy]:
    """Release 0.6.0 has stored its decisions outside the ledger."""
    if not copies:
        return []
    prefix, kept = keys.format_kept_copies_key(archive.name, ""), view.records.kept
    for key, record in (await archive.coordinator.transact(reads=[prefix])).records.items():
        kept[key.removeprefix(prefix)] |= msgspec.json.decode(record.value, type=set[int])
    return [copy for copy in copies if copy.row_index not in kept[copy.contribution_id]]


class _Search:
    """One part type's progress on this node."""

    def __init__(self) -> None:
        self.lock = CacheLock()
        self.state: object = None  # the `_get_state` at which nothing was left to search
        self.version, self.started_at = 0, 0.0  # of the last search of all outliers; monotonic
        self.searched = IdRanges()  # the outliers of published removals that have no further copy
        self.unreviewed: list[NearCopy] = []
        self.repeatable_at = 0.0  # monotonic


def _get_state(archive: Archive) -> object:
    history, catalog = archive.store.history, archive.coordinator.catalog
    revision, level = catalog.get_removal_revision(archive.name), catalog.feature_level
    capacity = catalog.part_types.get(archive.name, archive.part_type).capacity
    return revision, level, capacity, history.retracted_version, history.discard_count


def _is_outdated(archive: Archive, search: _Search, max_age_seconds: float) -> bool:
    """A result counts for `max_age_seconds` on later versions that remove nothing.

    But a listed copy may cover evicted ones, which any version can bring back.
    """
    is_old = time.monotonic() - search.started_at >= max_age_seconds
    is_old |= bool(search.unreviewed) and time.monotonic() >= search.repeatable_at
    return search.state != _get_state(archive) or (is_old and search.version != archive.version)


def _has_removals(archive: Archive) -> bool:
    revision = archive.coordinator.catalog.get_removal_revision(archive.name)
    return bool(archive.version and (revision or archive.store.history.retracted_version))


def _convert_to_ranges(removals: Sequence[RemovedContribution]) -> IdRanges:
    return IdRanges.from_ids([i for item in removals for i in item.vector_ids])


class EarlierCopies:
    """Any node of a storage group searches on request, and the part type's collector by itself."""

    def __init__(
        self,
        archives: Archives,
        score_bank: ScoreBank,
        is_collector: Callable[[str], bool],
        add_records: AddRecords,
    ) -> None:
        self._archives, self._score_bank = archives, score_bank
        self._is_collector, self._add_records = is_collector, add_records
        self._searches: WeakKeyDictionary[Archive, _Search] = WeakKeyDictionary()
        self._tasks, self._slots = SingleFlight(), asyncio.Semaphore(_CONCURRENT_SEARCH_COUNT)

    async def _search_outliers(self, archive: Archive, search: _Search) -> None:
        state, version, started_at = _get_state(archive), archive.version, time.monotonic()
        view, read_locally = await CopyView.read_from_quorum(archive), archive.fetcher.read_locally
        stored, unstored = await read_locally(_list_stored_copies, archive, view), list[NearCopy]()
        can_store = archive.coordinator.catalog.feature_level >= FEATURE_LEVEL_0_7
        search.unreviewed = stored if can_store else search.unreviewed
        removals, sample_ids, sample = await read_locally(view.read_outliers)
        row_count = min(_SEARCH_ROW_COUNT, count_block_rows(archive.part_type.dimension))
        is_small = sum(len(item.vector_ids) for item in removals) <= row_count
        is_old = time.monotonic() - search.started_at >= _MAX_RESULT_AGE_SECONDS
        if is_small or is_old or not can_store or (stored and search.version != version):
            search.searched, search.started_at = IdRanges(), time.monotonic()
        is_searched = search.searched.contains_ids
        unsearched = [r for r in removals if not is_searched(np.array(r.vector_ids)).all()]
        for block in split_removals(unsearched, row_count):
            copies, is_lagging = await search_copies(
                archive, self._score_bank, view, block, sample_ids, sample
            )
            if not can_store:
                unstored += await _exclude_kept(archive, view, copies)
            elif copies := await _exclude_kept(archive, view, copies):
                await self._add_records(archive, list(_create_records(copies)))
                view.guarded_ids |= IdRanges.from_ids([copy.vector_id for copy in copies])
                search.unreviewed, state = search.unreviewed + copies, None
            elif is_lagging:
                state = None
            else:
                search.searched |= _convert_to_ranges([item for item in block if item.version])
        if not can_store:
            search.unreviewed = list({copy.vector_id: copy for copy in unstored}.values())
        search.state, search.version = state, version
        search.repeatable_at = started_at + (time.monotonic() - started_at) / _MAX_REPETITION_SHARE
        release_free_memory()

    async def _update_search(self, archive: Archive, max_age_seconds: float) -> _Search:
        search = self._searches.setdefault(archive, _Search())
        async with search.lock.acquire():
            if _is_outdated(archive, search, max_age_seconds):
                await search.lock.run_update(self._search_outliers(archive, search))
        return search

    async def list_copies(
        self, archive: Archive, max_age_seconds: float = _MAX_RESULT_AGE_SECONDS
    ) -> list[NearCopy]:
        """Return the copies that no reviewer has kept or removed, as of a quorum's state."""
        await archive.coordinator.read_with_catalog()
        await archive.read_head()
        part_type = archive.coordinator.catalog.part_types.get(archive.name, archive.part_type)
        if not _has_removals(archive):
            return []
        if part_type.is_retired:
            raise ConflictError(
                f"part_type={archive.name!r} is retired, so no node can search it for near copies; "
                "reactivate it first"
            )
        for _ in range(_MAX_REPETITION_COUNT):
            search = await self._update_search(archive, max_age_seconds)
            # Another node may have listed a copy meanwhile, which the bank's search then omitted.
            await archive.coordinator.read_with_catalog()
            if search.state == _get_state(archive):
                break
        else:  # Removals keep arriving.
            view = await CopyView.read_from_quorum(archive)
            if archive.coordinator.catalog.feature_level >= FEATURE_LEVEL_0_7:
                return await archive.fetcher.read_locally(_list_stored_copies, archive, view)
        return sorted(search.unreviewed, key=lambda copy: copy.vector_id)

    async def keep_copies(
        self,
        archive: Archive,
        contribution_id: str,
        vector_ids: Collection[int] | None,
        author: str,
        reason: str | None,
    ) -> list[NearCopy]:
        """Record that the contribution's listed `vector_ids` are normal, and return them.

        None stands for all, if one search has listed them, so that each listing had all or none,
        and if the call does not repeat an earlier one.
        """
        await FeatureLevel(archive.coordinator).require_level(FEATURE_LEVEL_0_7, "keep near copies")
        view = await CopyView.read_from_quorum(archive)
        if not view.records.find_first_ids([contribution_id]):
            raise NotFoundError(
                f"no version of part_type={archive.name!r} lists {contribution_id=}"
            )
        stored = await archive.fetcher.read_locally(_list_stored_copies, archive, view)
        copies = [copy for copy in stored if copy.contribution_id == contribution_id]
        if vector_ids is not None:
            copies = [copy for copy in copies if copy.vector_id in vector_ids]
        elif copies and (
            len({view.records.listed_at[contribution_id][copy.row_index] for copy in copies}) > 1
            or (author, reason) in view.records.decisions[contribution_id]
        ):
            raise ConflictError(
                f"the list of near copies in {contribution_id=} has grown, so you may not have "
                f"seen all {len(copies)}; list them again, and name the vector IDs to keep"
            )
        if copies:
            description = f"{len(copies)} rows of contribution_id={contribution_id}"
            record = create_audit_record(
                "kept_copies", author=author, reason=reason, description=description
            )
            rows = tuple(copy.row_index for copy in copies)
            kept = KeptCopies(contribution_id=contribution_id, row_indices=rows)
            await self._add_records(archive, [attach_value(record, kept)])
        return copies

    def _list_collected_archives(self) -> list[Archive]:
        return [
            archive
            for archive in self._archives.list_opened()
            if _has_removals(archive)
            and (part_type := archive.coordinator.catalog.part_types.get(archive.name))
            and not part_type.is_retired
            and self._is_collector(archive.name)
        ]

    async def _search_in_background(self, archive: Archive) -> None:
        async with self._slots:
            with contextlib.suppress(UnavailableError, NotFoundError):
                await self._update_search(archive, _MAX_RESULT_AGE_SECONDS)
                return
        await asyncio.sleep(_RETRY_SECONDS)

    async def start_searches(self) -> None:
        """Call it periodically. A part type that cannot be searched now keeps its listed copies."""
        for archive in self._list_collected_archives():
            search = self._searches.get(archive)
            if search is None or _is_outdated(archive, search, _MAX_RESULT_AGE_SECONDS):
                self._tasks.start_task(
                    f"searching for near copies in {archive.part_type_id}",
                    functools.partial(self._search_in_background, archive),
                )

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
        "near copies of removed rows await a review, and parts that need them are not inspected: "
        f"in contribution {', '.join(names[:_MAX_NAMED_COUNT])}{more}; see "
        f"`refbank review copies {part_type}`"
    )
