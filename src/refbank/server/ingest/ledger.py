"""Reads one part type's ledger from a quorum, and appends to its tail.

Each write is conditional on the head and on the keys that its decision saw. A request that races a
commit, an approval or a rejection therefore repeats the decision, instead of being counted twice.
"""

from __future__ import annotations

import asyncio
import functools
import time
from collections.abc import Mapping, Sequence
from weakref import WeakKeyDictionary

from refbank.errors import NotFoundError, OverloadedError, UnavailableError
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.ledger import ContributionRecord
from refbank.protocol.removal_notices import RemovalNotice, decode_notices, encode_notices
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7, decode_head
from refbank.server.ingest.gate_revisions import encode_gate_revision
from refbank.server.ingest.rollbacks import refuse_after_rollback
from refbank.server.ledger import held_uploads
from refbank.server.ledger.held_uploads import HeldEntry
from refbank.server.ledger.ingest_decision import create_rejection_error, create_review_error
from refbank.server.ledger.snapshot import LedgerSnapshot, list_removal_keys
from refbank.server.ledger.tail import ENTRY_DECODER
from refbank.storage.metadata import TransactionResult

_CHANNEL_ATTEMPT_COUNT = 8  # A key that the write cannot read may have changed too.
_HOLD_WAIT_SECONDS = 15.0

# Without them, N concurrent removals on one node would take N * N transactions.
_marker_locks = WeakKeyDictionary[Archive, asyncio.Lock]()


class Ledger:
    def __init__(self, archive: Archive) -> None:
        self._archive, self._coordinator = archive, archive.coordinator
        self._name, self._history = archive.name, archive.store.history
        self._read_locally = archive.fetcher.read_locally
        self._head_key, self._lock_key = keys.HEADS + archive.name, keys.HOLDS + archive.name
        self._rollback_key = keys.ROLLBACKS + archive.name

    async def _read_records(self, tail_keys: Sequence[str]) -> TransactionResult:
        """Read tail keys from a quorum, and bring the history up to the head of that instant."""
        reads = [self._head_key, self._rollback_key, keys.DISK_RESETS, *tail_keys]
        result = await self._coordinator.transact(reads=reads)
        await self._archive.catch_up(decode_head(result.records, self._name))
        return result

    async def read_ledger(self, tail_keys: Sequence[str]) -> LedgerSnapshot:
        result = await self._read_records(tail_keys)
        return await asyncio.to_thread(LedgerSnapshot, self._archive.store, self._name, result)

    async def append_to_tail(
        self,
        snapshot: LedgerSnapshot,
        puts: Mapping[str, bytes],
        checked_keys: Sequence[str] = (),
        deletes: Sequence[str] = (),
        overwrites: Mapping[str, bytes] | None = None,
        *,
        needs_version: bool = True,
        removed_ids: IdRanges | None = None,
        has_defects: bool | None = None,
    ) -> bool:
        """Write the absent keys `puts` if the head and `checked_keys` are as in `snapshot`.

        With `removed_ids`, the signed head names a new removal position and those IDs. Pass
        `has_defects` if the gate reads the records, as for `encode_gate_revision`.
        """
        conditions = dict.fromkeys([*puts, self._lock_key, self._rollback_key], 0)
        conditions |= snapshot.get_revisions([self._head_key, *checked_keys])
        puts = {**puts, **(overwrites or {})}
        if needs_version:
            puts[keys.PENDING + self._name] = b"1"
        if removed_ids is not None:
            result = await self._write_with_notice(snapshot, conditions, puts, deletes, removed_ids)
        elif has_defects is not None:
            result = await self._write_with_gate_revision(snapshot, conditions, puts, has_defects)
        elif any(key.startswith(keys.CATALOG) for key in puts):
            result = await self._coordinator.write_catalog(
                conditions, puts, deletes, reads=[self._lock_key]
            )
        else:
            reads = [self._lock_key, self._rollback_key]
            result = await self._coordinator.transact(
                conditions=conditions, puts=puts, deletes=deletes, reads=reads
            )
        refuse_after_rollback(result.records, self._name)
        if lock := result.records.get(self._lock_key):
            if lock.value == keys.RESTORE_HOLD:
                raise UnavailableError(
                    f"part_type={self._name!r} accepts no change until `refbank restore` has "
                    "loaded it"
                )
            await self._wait_until_unlocked(snapshot)
        return result.succeeded

    async def _write_with_gate_revision(
        self,
        snapshot: LedgerSnapshot,
        conditions: Mapping[str, int],
        puts: Mapping[str, bytes],
        has_defects: bool,
    ) -> TransactionResult:
        """Every node's records change the channel, so that conflict repeats only this write."""
        channel_key, result = keys.CHANNELS + self._name, snapshot.result
        reads = [self._head_key, self._lock_key, self._rollback_key]
        for _ in range(_CHANNEL_ATTEMPT_COUNT):
            revision = result.get_revision(channel_key)
            channel_puts = encode_gate_revision(self._name, result.records, has_defects=has_defects)
            expected = {**conditions, channel_key: revision}
            if not channel_puts:
                return await self._coordinator.transact(conditions=expected, puts=puts, reads=reads)
            result = await self._coordinator.write_catalog(
                expected, {**puts, **channel_puts}, (), self._archive.list_group(), [self._lock_key]
            )
            is_outdated = any(result.get_revision(key) != conditions[key] for key in reads)
            if result.succeeded or is_outdated or result.get_revision(channel_key) == revision:
                break
        return result

    async def _write_with_notice(
        self,
        snapshot: LedgerSnapshot,
        conditions: Mapping[str, int],
        puts: Mapping[str, bytes],
        deletes: Sequence[str],
        removed_ids: IdRanges,
    ) -> TransactionResult:
        """Also write the removal marker. A concurrent removal repeats only this transaction."""
        catalog, key = self._coordinator.catalog, keys.REMOVAL_MARKERS + self._name
        write = functools.partial(self._coordinator.write_catalog, reads=[self._lock_key])
        if catalog.feature_level < FEATURE_LEVEL_0_7:
            return await write(conditions, {**puts, key: b"1"}, deletes)
        head, ranges = decode_head(snapshot.records, self._name), removed_ids.encode()
        async with _marker_locks.setdefault(self._archive, asyncio.Lock()):
            revision = catalog.get_removal_revision(self._name)
            notices = catalog.get_removal_notices(self._name)
            while True:
                notice = RemovalNotice(revision, (head and head.retracted_version) or 0, ranges)
                marker = encode_notices([*notices, notice], catalog.epoch)
                result = await write({**conditions, key: revision}, {**puts, key: marker}, deletes)
                if result.succeeded or result.get_revision(key) == revision:
                    return result
                revision, record = result.get_revision(key), result.records.get(key)
                notices = decode_notices(record.value, catalog.epoch) if record else ()

    async def _wait_until_unlocked(self, snapshot: LedgerSnapshot) -> None:
        head = decode_head(snapshot.records, self._name)
        deadline = time.monotonic() + _HOLD_WAIT_SECONDS
        while time.monotonic() < deadline:
            await self._archive.version_changed.wait_until(
                lambda: self._archive.version > (head.version if head else 0), 1.0
            )
            result = await self._coordinator.store.read_cached([self._lock_key, self._head_key])
            if (
                self._lock_key not in result.records
                or decode_head(result.records, self._name) != head
            ):
                return
        raise OverloadedError(f"part_type={self._name!r} is committing a version; retry shortly")

    async def replicate_tail_entry(self, snapshot: LedgerSnapshot, *tail_keys: str) -> None:
        """Finish the write of unpublished entries, whose first writer may have crashed."""
        if records := [snapshot.records[key] for key in tail_keys if key in snapshot.records]:
            await self._archive.replicate_entries([ENTRY_DECODER.decode(r.value) for r in records])

    async def read_state(
        self, contribution_id: str
    ) -> tuple[ContributionRecord | None, HeldEntry | None, LedgerSnapshot]:
        """Return the ledger's record and the review entry, from a quorum. At least one exists.

        Both can after a recovery from an old store. The ledger then prevails.
        """
        name = self._name
        reads = [
            keys.format_contribution_key(name, contribution_id),
            keys.format_radius_key(name, contribution_id),
            *held_uploads.list_review_keys(name, contribution_id),
        ]
        snapshot = await self.read_ledger([*reads, *list_removal_keys(name, contribution_id)])
        if any(entry.original_ids for entry in snapshot.tail.contributions):
            snapshot = await self.read_ledger([*reads, *list_removal_keys(name)])
        record = await self._read_locally(snapshot.find_record, contribution_id)
        held = held_uploads.find_review_entry(snapshot.records, name, contribution_id)
        if record is not None:
            return record, held, snapshot
        removals = await self._read_locally(snapshot.find_removals, [contribution_id])
        rejection = next((item for item in removals if item.kind == "rejection"), None)
        if held is not None:
            return None, held.reject(rejection) if rejection else held, snapshot
        if rejection is not None:
            raise create_rejection_error(name, contribution_id, rejection)
        message = f"part_type={name!r} has no contribution_id={contribution_id!r}"
        if any(item.kind == "retraction" for item in removals):
            message += "; its retraction is unmatched, and applies if it is resent"
        raise NotFoundError(message)

    async def read_contribution(self, contribution_id: str) -> ContributionRecord:
        record, held, _ = await self.read_state(contribution_id)
        if record is None:
            assert held is not None
            raise create_review_error(held.review)
        return record
