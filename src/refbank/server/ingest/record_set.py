"""Adds to a part type's confirmed records, and reads them from a quorum."""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import functools
import math
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass
from weakref import WeakKeyDictionary

import msgspec
from blake3 import blake3

from refbank.banks.contributions import encode_contribution
from refbank.banks.disk_space import measure_spare_bytes
from refbank.concurrency import gather_or_cancel
from refbank.errors import ConflictError, OverloadedError, RefbankError, UnavailableError
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.records import (
    KeptCopies,
    LatestRecords,
    LedgerRecord,
    RecordList,
    StoredCopies,
    apply_records,
    compute_next_sequence,
    has_defects,
    is_gate_key,
    list_live_blobs,
    unite_records,
)
from refbank.protocol.removals import split_removals
from refbank.server.archive.archive import Archive
from refbank.server.archive.store_requests import MAX_SMALL_UPLOAD_BYTES
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_first_version, decode_head
from refbank.server.concurrency import SharedCall
from refbank.server.ingest.gate_revisions import confirm_state, encode_gate_revision
from refbank.server.ingest.ledger import Ledger
from refbank.server.ledger.records import encode_record_puts
from refbank.server.ledger.snapshot import LedgerSnapshot
from refbank.server.ledger.tail import MAX_IDLE_TAIL_BYTES
from refbank.vectors import Vectors, compute_vectors_digest

_TRANSACTION_RECORD_COUNT, _TRANSACTION_BYTES = 100, 1_000_000  # The metadata store limits both.
_PAGE_VERSION_COUNT = 32  # Each costs the read of a ledger chunk.
_LATEST_READS = WeakKeyDictionary[Archive, SharedCall[dict[str, LedgerRecord]]]()


@dataclass(frozen=True)
class Update:
    """A new value of one key."""

    record: LedgerRecord
    # Whether it also conflicts with concurrent records of other keys, as it must near a limit.
    is_exclusive: bool = False
    is_routine: bool = False  # Even if the gate reads the key, a running promotion may commit.


@dataclass(frozen=True)
class Change:
    """A request to update one key.

    `decide` gets the latest record of every key, and returns None to change nothing. It runs again
    if the key changes meanwhile. `patches` become the record's blob, and a repetition stores them
    again. A `request_id` applies once, so an attempt that a paused node continues cannot undo a
    later change.
    """

    key: str
    decide: Callable[[LatestRecords], Update | None]
    patches: Vectors | memoryview | None = None  # A memoryview is stored as it is.
    request_id: str | None = None


Outcome = LedgerRecord | RefbankError | None


def _encode_patches(patches: Vectors | memoryview) -> tuple[list[bytes | memoryview], str]:
    """Return the chunks of the blob, and its digest."""
    chunks: list[bytes | memoryview] = (
        [patches]
        if isinstance(patches, memoryview)
        else encode_contribution(patches, compute_vectors_digest(patches), None)
    )
    hasher = blake3()
    for chunk in chunks:
        hasher.update(chunk)
    return chunks, hasher.hexdigest()


class RecordSet(Ledger):
    async def _read_snapshot(self, *further_keys: str) -> LedgerSnapshot:
        name = self._name
        reads = [keys.format_record_prefix(name), keys.format_removal_revision_key(name)]
        return await self.read_ledger([*reads, *further_keys])

    def _compute_latest(self, snapshot: LedgerSnapshot) -> dict[str, LedgerRecord]:
        return self._history.records.compute_latest(snapshot.tail.records)

    # Additions

    async def _replicate_blobs(self, snapshot: LedgerSnapshot, digests: list[str]) -> list[str]:
        """Return the keys on which the append that refers to `digests` must be conditional."""
        if not digests:
            return []
        head = decode_head(snapshot.records, self._name)
        version = head.version if head else 0
        return await self._archive.replicate_blobs(digests, version, wait_for_all=False)

    def _needs_version(self, snapshot: LedgerSnapshot, *, frees_blobs: bool = False) -> bool:
        """Records wait for the next version. They never start a first one, which would be empty.

        Only a version frees a replaced record's blob, and on full disks no upload brings one.
        """
        values = (r.value for key, r in snapshot.records.items() if key.startswith(keys.RECORDS))
        return self._head_key in snapshot.records and (
            sum(map(len, values)) > MAX_IDLE_TAIL_BYTES
            or (frees_blobs and measure_spare_bytes(self._archive.store.directory) < 0)
        )

    async def _store_blob(
        self, snapshot: LedgerSnapshot, patches: Vectors | memoryview, earlier: LedgerRecord | None
    ) -> tuple[str, list[str]]:
        """Store the patches on a majority, which keeps them at least until the next version.

        Return their digest, and the keys on which the append that refers to it must be conditional.
        A full disk refuses them, unless the key's `earlier` record has the same ones.
        """
        archive, head = self._archive, decode_head(snapshot.records, self._name)
        encode = functools.partial(_encode_patches, patches)
        is_small = patches.nbytes <= MAX_SMALL_UPLOAD_BYTES
        chunks, digest = encode() if is_small else await asyncio.to_thread(encode)
        is_repeated = earlier is not None and earlier.blob == digest
        _, content = await archive.write_new_blob(chunks, is_repeated=is_repeated)
        await archive.collector.protect_blobs([digest], archive.version)
        return digest, await archive.replicate_new_blob(
            digest, head.version if head else 0, content, is_repeated=is_repeated
        )

    def _decide_change(
        self, change: Change, latest: LatestRecords, tail_ids: Collection[str], first_version: int
    ) -> Update | None:
        key, request_id = change.key, change.request_id
        record_id = request_id and blake3(f"{key}/{request_id}".encode()).hexdigest(16)
        if record_id and (
            record_id in tail_ids or self._history.records.is_listed(record_id, math.inf)
        ):
            if latest[key].record_id != record_id:
                raise ConflictError(f"a later change has superseded {request_id=}")
            return None
        if (update := change.decide(latest)) is None:
            return None
        record = msgspec.structs.replace(
            update.record,
            record_id=record_id or update.record.record_id,
            key=key,
            sequence=compute_next_sequence(
                latest.get(key), update.record.created_at, first_version
            ),
        )
        return dataclasses.replace(update, record=record)

    def _decide_changes(
        self, snapshot: LedgerSnapshot, changes: Sequence[Change]
    ) -> tuple[list[Update | Outcome], list[LedgerRecord | None]]:
        """Return for each change its update, its error, or else the latest record of its key.

        The second list has each key's record before the changes.
        """
        latest, decisions = LatestRecords(self._compute_latest(snapshot)), list[Update | Outcome]()
        earlier = [latest.get(change.key) for change in changes]
        tail_ids = {record.record_id for record in snapshot.tail.records}
        first_version = decode_first_version(snapshot.records)
        for change in changes:
            try:
                if update := self._decide_change(change, latest, tail_ids, first_version):
                    latest.replace_record(change.key, update.record)
                decisions.append(update or latest.get(change.key))
            except RefbankError as error:
                decisions.append(error)
        return decisions, earlier

    async def _store_patches(
        self,
        snapshot: LedgerSnapshot,
        change: Change,
        decision: Update | Outcome,
        earlier: LedgerRecord | None,
    ) -> tuple[Update | Outcome, str | None, list[str]]:
        """A change whose blob is refused gets that error, and does not fail the others."""
        has_blob = isinstance(decision, LedgerRecord) and decision.blob is not None
        if change.patches is not None and (has_blob or isinstance(decision, Update)):
            try:
                return decision, *await self._store_blob(snapshot, change.patches, earlier)
            except UnavailableError as error:
                return error, None, []
        return decision, None, []

    def _has_defects(self, snapshot: LedgerSnapshot, added: Sequence[LedgerRecord]) -> bool:
        latest = dict(self._compute_latest(snapshot))
        apply_records(latest, added)
        return has_defects(latest.values())

    async def _confirm_gate_revision(self, record_keys: Iterable[str | None]) -> None:
        channel = self._coordinator.catalog.channels.get(self._name)
        if channel and channel.stable and any(map(is_gate_key, record_keys)):
            await confirm_state(self._archive)

    async def update_values(self, changes: Sequence[Change]) -> list[Outcome]:
        """Return each change's error, or the latest record of its key once that is confirmed.

        Up to MAX_CHANGE_COUNT changes, whose keys differ, share each read, write and replication.
        """
        name, channel_key = self._name, keys.CHANNELS + self._name
        marker_keys = [keys.format_record_marker_key(name, change.key) for change in changes]
        while True:
            snapshot = await self._read_snapshot(keys.FIRST_VERSION, channel_key, *marker_keys)
            decisions, earlier = await asyncio.to_thread(self._decide_changes, snapshot, changes)
            store_patches = functools.partial(self._store_patches, snapshot)
            stored = await gather_or_cancel(map(store_patches, changes, decisions, earlier))
            decisions = [decision for decision, _, _ in stored]
            checked_keys = [key for _, _, reset_keys in stored for key in reset_keys]
            outcomes, entries, puts = list[Outcome](), list[LedgerRecord](), dict[str, bytes]()
            for (decision, blob, _), marker_key in zip(stored, marker_keys, strict=True):
                if isinstance(decision, Update):
                    if decision.is_exclusive:
                        checked_keys.append(keys.format_removal_revision_key(name))
                    entries.append(decision := msgspec.structs.replace(decision.record, blob=blob))
                    puts |= encode_record_puts(name, decision) | {marker_key: b""}
                    checked_keys.append(marker_key)
                elif isinstance(decision, LedgerRecord) and decision in snapshot.tail.records:
                    entries.append(decision)  # Its writer may have crashed.
                outcomes.append(decision)
            updates = [item for item in decisions if isinstance(item, Update)]
            is_protected = None
            if any(is_gate_key(item.record.key) and not item.is_routine for item in updates):
                is_protected = self._has_defects(snapshot, [item.record for item in updates])
            replaced = (
                record
                for record, (decision, blob, _) in zip(earlier, stored, strict=True)
                if isinstance(decision, Update) and record and record.blob not in (None, blob)
            )
            if not puts or await self.append_to_tail(
                snapshot,
                {},
                checked_keys,
                overwrites=puts,
                has_defects=is_protected,
                needs_version=self._needs_version(snapshot, frees_blobs=any(replaced)),
            ):
                if entries:
                    await self._archive.replicate_entries(entries)
                    await self._confirm_gate_revision(entry.key for entry in entries)
                return outcomes

    async def _add_batch(self, records: Sequence[LedgerRecord]) -> None:
        archive, name, channel_key = self._archive, self._name, keys.CHANNELS + self._name
        has_waited = False
        while True:
            snapshot = await self._read_snapshot(channel_key, self._lock_key)
            version = archive.version
            unlisted = [
                r for r in records if not self._history.records.is_listed(r.record_id, version)
            ]
            stored = {record.record_id: record for record in snapshot.tail.records}
            if not (missing := [r for r in unlisted if r.record_id not in stored]):
                break
            # A restore adds the records before the head. A merger's lock can outlast a disaster,
            # after which no merge starts without these records, so the wait for it is bounded.
            lock = snapshot.records.get(self._lock_key)
            if lock and lock.value != keys.RESTORE_HOLD and not has_waited:
                has_waited = True
                with contextlib.suppress(OverloadedError):
                    await self._wait_until_unlocked(snapshot)
                continue
            digests = [record.blob for record in missing if record.blob]
            absent = await archive.fetch_record_blobs(digests)
            reset_keys = await self._replicate_blobs(snapshot, list(set(digests) - set(absent)))
            puts = encode_record_puts(name, *missing)
            if self._needs_version(snapshot):
                puts[keys.PENDING + name] = b"1"
            conditions = snapshot.get_revisions([self._head_key, self._lock_key, *reset_keys])
            if any(is_gate_key(record.key) for record in missing):
                is_protected = self._has_defects(snapshot, missing)
                puts |= encode_gate_revision(name, snapshot.records, has_defects=is_protected)
                conditions |= snapshot.get_revisions([channel_key])
            changes_guard = any(isinstance(r.value, StoredCopies | KeptCopies) for r in missing)
            if changes_guard and self._head_key in snapshot.records:  # A new list must follow.
                result = await self._write_with_notice(snapshot, conditions, puts, (), IdRanges())
            elif any(key.startswith(keys.CATALOG) for key in puts):
                result = await self._coordinator.write_catalog(conditions, puts)
            else:
                result = await self._coordinator.transact(conditions=conditions, puts=puts)
            if result.succeeded:
                break
        if unlisted:
            await archive.replicate_entries([stored.get(r.record_id, r) for r in unlisted])
            await self._confirm_gate_revision(record.key for record in unlisted)

    async def add_records(self, records: Sequence[LedgerRecord]) -> None:
        """Unite the set with `records`, and return once that is durable. A known ID stands."""
        records = unite_records(records)
        for batch in split_removals(records, _TRANSACTION_RECORD_COUNT, _TRANSACTION_BYTES):
            await self._add_batch(batch)

    # Queries

    async def read_latest(self) -> dict[str, LedgerRecord]:
        """Return the latest record of each key, which the caller must not change.

        Concurrent calls share one read of the tail, which starts after all of them.
        """

        async def read_records() -> dict[str, LedgerRecord]:
            return self._compute_latest(await self._read_snapshot())

        return await _LATEST_READS.setdefault(self._archive, SharedCall()).run_call(read_records)

    async def list_records(self, after_version: int, *, audit_only: bool = False) -> RecordList:
        """Return a page of the records that the versions up to `after_version` do not list."""
        snapshot, history = await self._read_snapshot(), self._history

        def create_page() -> RecordList:
            versions = history.records.list_versions(
                after_version, self._archive.version, with_audit_entries=audit_only
            )
            page = versions[:_PAGE_VERSION_COUNT]
            records = [record for version in page for record in history.read_records(version)]
            if page != versions:
                return RecordList(records=records, next_after_version=page[-1])
            records += (
                r
                for r in snapshot.tail.records
                if not history.records.is_listed(r.record_id, after_version)
            )
            blobs = list_live_blobs(self._compute_latest(snapshot))
            return RecordList(records=unite_records(records), blobs=blobs)

        return await self._read_locally(create_page)
