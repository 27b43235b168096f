"""Adds to a part type's removal set, and lists it. Every removal is acknowledged here."""

from __future__ import annotations

import logging
import math
import time
from collections.abc import Mapping, Sequence

import msgspec

from refbank.errors import OverloadedError
from refbank.protocol.backups import Decision
from refbank.protocol.ledger import PendingRemovals, Removal, UnmatchedRetraction
from refbank.protocol.removals import (
    RemovalList,
    convert_to_stored,
    describe_target,
    select_retractions,
    select_withdrawals,
    split_removals,
    unite_removals,
)
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head
from refbank.server.cluster.pending_decisions import encode_pending_decision
from refbank.server.ingest.ledger import Ledger
from refbank.server.ledger import held_uploads
from refbank.server.ledger.held_uploads import HeldEntry
from refbank.server.ledger.removed_ids import list_removed_ids
from refbank.server.ledger.side_tables import encode_side_table_record, uses_side_tables
from refbank.server.ledger.snapshot import LedgerSnapshot, list_ledger_keys
from refbank.server.ledger.tail import MAX_IDLE_TAIL_BYTES, encode_entries

_TRANSACTION_REMOVAL_COUNT = 100  # The metadata store limits a transaction's operations.
_REPLICATED_REMOVAL_COUNT = 1000
_MAX_BATCH_BYTES = 1_200_000
_PAGE_VERSION_COUNT = 32  # Each costs the read of a ledger chunk.
_VERSION_WAIT_SECONDS = 15.0  # After it, the caller repeats its request.

logger = logging.getLogger(__name__)


def _encode_decision(name: str, removals: Sequence[Removal]) -> dict[str, bytes]:
    """One record stands for all `removals` of a transaction."""
    first, suffix = removals[0], f" and {len(removals) - 1} more" if removals[1:] else ""
    decision = Decision(
        kind=first.kind,
        subject=name,
        decision_id=first.removal_id,
        description=describe_target(first) + suffix,
        author=first.author,
        reason=first.reason,
        created_at=first.created_at,
    )
    return encode_pending_decision(decision)


def _count_tail_bytes(snapshot: LedgerSnapshot, prefix: str) -> int:
    return sum(len(r.value) for key, r in snapshot.records.items() if key.startswith(prefix))


class RemovalSet(Ledger):
    # Additions

    async def _write_removals(
        self,
        snapshot: LedgerSnapshot,
        removals: Sequence[Removal],
        *,
        removes_rows: bool,
        appended_bytes: int = 0,
        overwrites: Mapping[str, bytes] | None = None,
        checked_keys: Sequence[str] = (),
        deletes: Sequence[str] = (),
    ) -> bool:
        """Append `removals` in one transaction. Return False if `snapshot` is outdated.

        The caller has added `appended_bytes` to the tail since `snapshot`.
        """
        name, puts = self._name, encode_entries(self._name, *map(convert_to_stored, removals))
        tail_bytes = _count_tail_bytes(snapshot, keys.TAILS) + appended_bytes
        is_large = tail_bytes + sum(map(len, puts.values())) > MAX_IDLE_TAIL_BYTES
        overwrites = {**(overwrites or {}), **_encode_decision(name, removals)}
        overwrites[keys.format_removal_revision_key(name)] = b"1"
        removed_ids = None
        if removes_rows:
            removed_ids = await self._read_locally(
                list_removed_ids,
                self._history,
                select_retractions(removals),
                select_withdrawals(removals),
            )
            if (time_key := keys.format_removal_time_key(name)) not in snapshot.records:
                overwrites[time_key] = b"%r" % time.time()
        if not await self.append_to_tail(
            snapshot,
            puts,
            checked_keys,
            deletes,
            overwrites,
            needs_version=removes_rows or is_large,
            removed_ids=removed_ids,
        ):
            return False
        for item in removals:
            fields = msgspec.structs.replace(item, row_indices=item.row_indices[:100])
            logger.info("recorded a %s", item.kind, extra={"fields": fields})
        return True

    async def _write_side_table(self, snapshot: LedgerSnapshot, removal: Removal) -> None:
        name, target = self._name, removal.target
        puts = encode_side_table_record(name, removal, snapshot.list_pending(target))
        checked_keys = [keys.FEATURE_LEVEL, keys.format_contribution_key(name, target)]
        checked_keys += (key for key in puts if not key.startswith(keys.QUOTAS))
        puts |= _encode_decision(name, [removal])
        await self.append_to_tail(snapshot, {}, checked_keys, (), puts, needs_version=False)

    async def reject_held_upload(
        self, snapshot: LedgerSnapshot, held: HeldEntry, rejection: Removal
    ) -> bool:
        """End the upload's review, if it is still held as in `snapshot`."""
        name, contribution_id = self._name, held.review.contribution_id
        held_key, rejected_key = held_uploads.list_review_keys(name, contribution_id)
        checked_keys = [held_key, keys.format_contribution_key(name, contribution_id)]
        puts = {rejected_key: msgspec.json.encode(held.reject(rejection))}
        is_recorded = rejection in await self._read_locally(
            snapshot.find_removals, [contribution_id]
        )
        if is_recorded or uses_side_tables(snapshot.records):
            puts |= {} if is_recorded else _encode_decision(name, [rejection])
            return await self.append_to_tail(
                snapshot, {}, checked_keys, [held_key], puts, needs_version=False
            )
        return await self._write_removals(
            snapshot,
            [rejection],
            removes_rows=False,
            overwrites=puts,
            checked_keys=checked_keys,
            deletes=[held_key],
        )

    async def _wait_for_next_version(self, snapshot: LedgerSnapshot, waiting_count: int) -> None:
        archive, head = self._archive, decode_head(snapshot.records, self._name)
        version = head.version if head else 0
        await archive.version_changed.wait_until(
            lambda: archive.version > version, _VERSION_WAIT_SECONDS
        )
        if archive.version <= version:
            raise OverloadedError(
                f"part_type={self._name!r} records at least {waiting_count} further retractions "
                "once a version has applied the earlier ones; repeat the request to continue"
            )

    async def _write_missing(
        self,
        snapshot: LedgerSnapshot,
        removals: list[Removal],
        matched: list[Removal],
        max_retraction_bytes: float,
    ) -> bool:
        """Return whether the set now has all `removals`, of which `matched` name ledger rows."""
        records, matched_ids = snapshot.records, {item.removal_id for item in matched}
        rejections = {item.target: item for item in removals if item.kind == "rejection"}
        for held in held_uploads.decode_held_entries(records, self._name):
            if rejection := rejections.get(held.review.contribution_id):
                await self.reject_held_upload(snapshot, held, rejection)
                return False
        known = unite_removals(snapshot.tail.list_removals())
        if uses_side_tables(records):
            others = [*snapshot.pending, *held_uploads.decode_rejections(records, self._name)]
            other_ids = matched_ids.union(item.removal_id for item in others)
            if unmatched := next((r for r in removals if r.removal_id not in other_ids), None):
                await self._write_side_table(snapshot, unmatched)
                return False
            removals = matched
        known_ids = {item.removal_id for item in known}
        missing = [item for item in removals if item.removal_id not in known_ids]
        retraction_bytes = _count_tail_bytes(snapshot, keys.format_retraction_key(self._name, ""))
        appended_bytes, waiting_count = 0, len(missing)
        for batch in split_removals(missing, _TRANSACTION_REMOVAL_COUNT, _MAX_BATCH_BYTES):
            if retraction_bytes + appended_bytes >= max_retraction_bytes:
                await self._wait_for_next_version(snapshot, waiting_count)
                return False
            removes_rows = any(item.removal_id in matched_ids for item in batch)
            if not await self._write_removals(
                snapshot, batch, removes_rows=removes_rows, appended_bytes=appended_bytes
            ):
                return False
            appended_bytes += len(msgspec.json.encode(list(map(convert_to_stored, batch))))
            waiting_count -= len(batch)
        return True

    async def append_removals(
        self, removals: Sequence[Removal], max_retraction_bytes: float = math.inf
    ) -> tuple[list[Removal], list[Removal]]:
        """Commit `removals` to the metadata store, without making entry copies.

        Return their unpublished tail entries, and those of them that remove acknowledged rows.
        """
        if not removals:
            return [], []
        name, reads = self._name, list_ledger_keys(self._name)
        if any(item.kind == "rejection" for item in removals):
            reads += held_uploads.list_review_keys(name, "")
        while True:
            snapshot = await self.read_ledger(reads)
            matched, unrecorded = await self._read_locally(snapshot.plan_addition, removals)
            if await self._write_missing(snapshot, unrecorded, matched, max_retraction_bytes):
                return matched if uses_side_tables(snapshot.records) else unrecorded, matched

    async def add_removals(
        self, removals: Sequence[Removal], max_retraction_bytes: float = math.inf
    ) -> list[str]:
        """Unite the set with `removals`, and return once that is durable.

        Return the acknowledged contributions that a later version changes because of them. After
        an error some may be recorded, and a repetition adds the others.

        While the tail has `max_retraction_bytes` of retractions, the rest waits for a version. A
        restore sets no limit, since its first version must apply all of its removals.
        """
        entries, matched = await self.append_removals(removals, max_retraction_bytes)
        for batch in split_removals(entries, _REPLICATED_REMOVAL_COUNT, _MAX_BATCH_BYTES):
            await self._archive.replicate_entries(list(map(convert_to_stored, batch)))
        return list(dict.fromkeys(item.target for item in matched))

    # Queries

    async def list_removals(self, after_version: int) -> RemovalList:
        """Return a page of the removals that the versions up to `after_version` do not record."""
        name, history = self._name, self._history
        reads = [*list_ledger_keys(name), keys.format_rejected_key(name, "")]
        snapshot = await self.read_ledger(reads)

        def create_page() -> RemovalList:
            versions = history.list_removal_versions(after_version, self._archive.version)
            page = versions[:_PAGE_VERSION_COUNT]
            removals = [item for version in page for item in history.read_removals(version)]
            if page != versions:
                return RemovalList(removals=removals, next_after_version=page[-1])
            rejections = held_uploads.decode_rejections(snapshot.records, name)  # without stations
            pending, rejections = (
                history.exclude_recorded(items, after_version)
                for items in (list(snapshot.pending), rejections)
            )
            return RemovalList(removals=unite_removals([*pending, *removals, *rejections]))

        return await self._read_locally(create_page)

    async def read_pending_removals(self) -> PendingRemovals:
        """Include the withdrawals that await the approval or the resend of their contribution."""
        snapshot = await self.read_ledger(list_ledger_keys(self._name))
        tail = await self._read_locally(snapshot.resolve_tail)
        unmatched = select_withdrawals(await self._read_locally(snapshot.list_unmatched))
        return PendingRemovals(
            retractions=tail.retractions, withdrawals=tail.withdrawals + unmatched
        )

    async def list_unmatched_retractions(self) -> list[UnmatchedRetraction]:
        snapshot = await self.read_ledger(list_ledger_keys(self._name))
        return [
            UnmatchedRetraction(part_type=self._name, retraction=item, state="unmatched")
            for item in select_retractions(await self._read_locally(snapshot.list_unmatched))
        ]
