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
from refbank.server.ingest.ingest import Ingest
from refbank.server.ingest.orphans import select_withdrawals
from refbank.server.ingest.withdrawals import MAX_PENDING_BYTES
from refbank.server.ledger.held_uploads import decode_deferred_withdrawals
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


async def _defer_removals(
    archive: Archive, ingest: Ingest, snapshot: TransactionResult, removals: Sequence[Entry]
) -> bool:
    """Make `removals` join the tail with their contributions. False if `snapshot` is outdated."""
    name, by_contribution = archive.name, defaultdict(list)
    for item in removals:
        if isinstance(item, Withdrawal):
            by_contribution[item.contribution_id].append(item)
        elif isinstance(item, Retraction) and not await ingest.record_unmatched(snapshot, item):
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
            value = msgspec.json.encode(select_withdrawals(merged, is_with_contribution=False))
            if (size := size + len(value)) > _MAX_DEFERRED_BYTES:
                break  # The others are appended once their contributions are in the ledger.
            key = prefix + contribution_id
            entry_key = keys.format_contribution_key(name, contribution_id)
            conditions = {k: snapshot.get_revision(k) for k in (key, entry_key, keys.HEADS + name)}
            result = await archive.coordinator.transact(conditions=conditions, puts={key: value})
            if not result.succeeded:
                return False
            logger.warning("deferred lost withdrawals of contribution_id=%s", contribution_id)
    return True


async def repeat_removals(archive: Archive, ingest: Ingest) -> None:
    """Record each removal among `archive.orphans` that the ledger still lacks."""
    name, history = archive.name, archive.store.history
    removals = [entry for entry in archive.orphans if not isinstance(entry, Contribution)]
    prefixes = [
        keys.format_entry_prefix(name),
        keys.format_unmatched_key(name, ""),
        keys.format_deferred_withdrawals_key(name, ""),
    ]
    while True:
        snapshot = await ingest.read_ledger(prefixes)
        tail = Tail.decode(snapshot.records, name)
        due = await asyncio.to_thread(
            exclude_published, exclude_pending(removals, tail), history, archive.version
        )
        absent_ids = await asyncio.to_thread(find_absent_ids, due, history, tail)
        matched = [item for item in due if get_contribution_id(item) not in absent_ids]
        unmatched = [item for item in due if get_contribution_id(item) in absent_ids]
        is_current = await _append_removals(archive, ingest, snapshot, matched)
        if is_current and await _defer_removals(archive, ingest, snapshot, unmatched):
            break
    await archive.reconcile_copies()


class OrphanedRemovals:
    def __init__(
        self,
        coordinator: Coordinator,
        archives: Archives,
        create_ingest: Callable[[Archive], Ingest],
    ) -> None:
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._archives, self._create_ingest = archives, create_ingest
        # By part type ID: the epoch, the version and the removals of the last complete pass.
        self._completed: dict[str, tuple[int, int, Sequence[Entry]]] = {}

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
