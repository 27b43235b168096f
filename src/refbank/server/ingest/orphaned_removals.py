"""Repeats the retractions and withdrawals among this node's orphans, without an operator.

A contribution's ID determines its rows, so a removal names the same rows in every history.
"""

from __future__ import annotations

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Sequence

import msgspec

from refbank.protocol.ledger import PARTIAL_RETRACTION_AUTHOR, Contribution, Retraction, Withdrawal
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.archive.entry_copies import exclude_pending, exclude_published, find_absent_ids
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ingest.bulk_retractions import TRANSACTION_RETRACTION_COUNT
from refbank.server.ingest.ingest import Ingest, record_unmatched
from refbank.server.ingest.orphans import select_withdrawals
from refbank.server.ingest.withdrawals import MAX_PENDING_BYTES, create_deferral_error
from refbank.server.ledger.held_uploads import decode_deferred_withdrawals, list_review_keys
from refbank.server.ledger.tail import Entry, Tail, format_entry_keys, get_contribution_id
from refbank.storage.metadata import TransactionResult

_MAX_DEFERRED_BYTES = MAX_PENDING_BYTES // 2  # The rest is for the withdrawals of held uploads.

logger = logging.getLogger(__name__)


async def _append_removals(
    archive: Archive, ingest: Ingest, snapshot: TransactionResult, removals: Sequence[Entry]
) -> bool:
    """Append `removals`, whose contributions the ledger has. False if `snapshot` is outdated."""
    name, size = archive.name, TRANSACTION_RETRACTION_COUNT
    retractions = [item for item in removals if isinstance(item, Retraction)]
    retracting_ids = Tail.decode(snapshot.records, name).retracted_ids
    retracting_ids.update(map(get_contribution_id, retractions))
    # The parts of a split retraction follow its version, so that the merger can split it again.
    withdrawals = [
        item
        for item in removals
        if isinstance(item, Withdrawal)
        and (
            item.withdrawn_by != PARTIAL_RETRACTION_AUTHOR
            or item.contribution_id not in retracting_ids
        )
    ]
    withdrawals.sort(key=lambda item: item.withdrawn_at)
    batches: list[Sequence[Entry]] = []
    while withdrawals:
        batches.append(select_withdrawals(withdrawals, is_with_contribution=False))
        withdrawals = withdrawals[len(batches[-1]) :]
    batches += [retractions[i : i + size] for i in range(0, len(retractions), size)]
    for batch in batches:
        puts = {format_entry_keys(name, item)[0]: msgspec.json.encode(item) for item in batch}
        if not await ingest.append_to_tail(snapshot, puts):
            return False
        await archive.replicate_entries(batch)
        fields = {"part_type": name, "contribution_ids": list(map(get_contribution_id, batch))}
        logger.warning("repeated %d lost removals", len(batch), extra={"fields": fields})
    return True


async def defer_removals(
    coordinator: Coordinator,
    name: str,
    snapshot: TransactionResult,
    removals: Sequence[Entry],
    *,
    requires_all: bool,
) -> bool:
    """Make `removals` join the tail with their contributions. False if `snapshot` is outdated.

    Rows beyond the size limits are skipped, or raise InvalidInputError with `requires_all`.
    """
    by_contribution = defaultdict(list)
    for item in removals:
        if keys.format_unmatched_key(name, get_contribution_id(item)) in snapshot.records:
            continue
        if isinstance(item, Withdrawal):
            by_contribution[item.contribution_id].append(item)
        elif isinstance(item, Retraction) and not await record_unmatched(
            coordinator, name, snapshot, item
        ):
            return False
    for item in removals:
        if isinstance(item, Retraction):
            by_contribution.pop(item.contribution_id, None)
    prefix = keys.format_deferred_withdrawals_key(name, "")
    size = sum(len(r.value) for key, r in snapshot.records.items() if key.startswith(prefix))
    for contribution_id, withdrawals in by_contribution.items():
        deferred = decode_deferred_withdrawals(snapshot.records, name, contribution_id)
        deferred_rows = {index for item in deferred for index in item.row_indices}
        if new := [item for item in withdrawals if not deferred_rows.issuperset(item.row_indices)]:
            merged = select_withdrawals(deferred + new, is_with_contribution=True)
            batch = select_withdrawals(merged, is_with_contribution=False)
            size += len(value := msgspec.json.encode(batch))
            if requires_all and (batch != merged or size > _MAX_DEFERRED_BYTES):
                raise create_deferral_error(contribution_id)
            if size > _MAX_DEFERRED_BYTES or (deferred and batch != merged):
                continue  # They are appended once their contribution is in the ledger.
            key = prefix + contribution_id
            entry_key = keys.format_contribution_key(name, contribution_id)
            conditions = {k: snapshot.get_revision(k) for k in (key, entry_key, keys.HEADS + name)}
            result = await coordinator.transact(conditions=conditions, puts={key: value})
            if not result.succeeded:
                return False
            logger.warning("deferred lost withdrawals of contribution_id=%s", contribution_id)
    return True


def _list_prefixes(name: str) -> list[str]:
    """Return the keys that a snapshot needs, besides those of `Ingest.read_ledger`."""
    return [
        keys.format_entry_prefix(name),
        keys.format_unmatched_key(name, ""),
        keys.format_deferred_withdrawals_key(name, ""),
        *list_review_keys(name, ""),
    ]


async def _record_removals(
    archive: Archive, ingest: Ingest, removals: Sequence[Entry], *, requires_all: bool
) -> None:
    name, history = archive.name, archive.store.history
    while True:
        snapshot = await ingest.read_ledger(_list_prefixes(name))
        tail = Tail.decode(snapshot.records, name)
        due = await asyncio.to_thread(
            exclude_published, exclude_pending(removals, tail), history, archive.version
        )
        absent_ids = await asyncio.to_thread(find_absent_ids, due, history, tail)
        matched = [item for item in due if get_contribution_id(item) not in absent_ids]
        unmatched = [item for item in due if get_contribution_id(item) in absent_ids]
        is_current = await _append_removals(archive, ingest, snapshot, matched)
        if is_current and await defer_removals(
            archive.coordinator, name, snapshot, unmatched, requires_all=requires_all
        ):
            return


async def repeat_removals(archive: Archive, ingest: Ingest) -> None:
    """Record each removal among `archive.orphans` that the ledger still lacks."""
    removals = [entry for entry in archive.orphans if not isinstance(entry, Contribution)]
    await _record_removals(archive, ingest, removals, requires_all=False)
    await archive.reconcile_copies()


class OrphanedRemovals:
    def __init__(
        self,
        coordinator: Coordinator,
        archives: Archives,
        create_ingest: Callable[[Archive], Ingest],
    ) -> None:
        self._coordinator = coordinator
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._archives, self._create_ingest = archives, create_ingest
        # By part type ID: the epoch, the version and the removals of the last complete pass.
        self._completed: dict[str, tuple[int, int, Sequence[Entry]]] = {}

    async def record_removals(self, name: str, removals: Sequence[Entry]) -> None:
        """Return once `removals` no longer need this node's copies.

        If no part type has `name`, they apply to the next one that does.
        """
        named_keys = [prefix + name for prefix in (keys.PART_TYPES, keys.HEADS, keys.ROLLBACKS)]
        while True:
            snapshot = await self._coordinator.transact(reads=[*named_keys, *_list_prefixes(name)])
            if keys.PART_TYPES + name in snapshot.records:
                break
            if await defer_removals(self._coordinator, name, snapshot, removals, requires_all=True):
                return
        archive = await self._archives.open_archive(name)
        await _record_removals(archive, self._create_ingest(archive), removals, requires_all=True)

    async def _repeat_if_changed(self, archive: Archive) -> None:
        removals = [entry for entry in archive.orphans if not isinstance(entry, Contribution)]
        state = (self._catalog.position[0], archive.version, removals)
        if removals and self._completed.get(archive.part_type_id) != state:
            await repeat_removals(archive, self._create_ingest(archive))
            self._completed[archive.part_type_id] = state

    async def repeat_all_removals(self) -> None:
        """One part type's failure delays no other."""
        if not self._peers.list_admitted([self._peers.member]):
            return
        existing = {(p.name, p.part_type_id) for p in self._catalog.part_types.values()}
        archives = [a for a in self._archives.list_opened() if (a.name, a.part_type_id) in existing]
        passes = [self._repeat_if_changed(archive) for archive in archives if archive.orphans]
        for error in filter(None, await asyncio.gather(*passes, return_exceptions=True)):
            raise error
