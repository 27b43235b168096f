"""Adds to a part type's confirmed records, and reads them from a quorum."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec
from blake3 import blake3

from refbank.errors import ConflictError
from refbank.protocol.records import (
    LedgerRecord,
    RecordList,
    compute_next_sequence,
    list_live_blobs,
    unite_records,
)
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head
from refbank.server.ingest.ledger import Ledger
from refbank.server.ledger.records import encode_record_puts
from refbank.server.ledger.snapshot import LedgerSnapshot
from refbank.server.ledger.tail import MAX_IDLE_TAIL_BYTES
from refbank.vectors import Vectors

_TRANSACTION_RECORD_COUNT = 100  # The metadata store limits a transaction's operations.
_PAGE_VERSION_COUNT = 32  # Each costs the read of a ledger chunk.


@dataclass(frozen=True)
class Update:
    """A new value of one key."""

    record: LedgerRecord
    # Whether it also conflicts with concurrent records of other keys, as it must near a limit.
    is_exclusive: bool = False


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

    def _needs_version(self, snapshot: LedgerSnapshot) -> bool:
        """Records wait for the next version. They never start a first one, which would be empty."""
        values = (r.value for key, r in snapshot.records.items() if key.startswith(keys.RECORDS))
        return self._head_key in snapshot.records and sum(map(len, values)) > MAX_IDLE_TAIL_BYTES

    async def write_patches(self, patches: Vectors) -> str:
        """Store a blob on this node. It is kept at least until the next version."""
        digest = await asyncio.to_thread(self._archive.store.write_contribution, patches)
        await self._archive.collector.protect_blobs([digest], self._archive.version)
        return digest

    def _is_applied(self, snapshot: LedgerSnapshot, record_id: str) -> bool:
        return self._history.records.is_listed(record_id, math.inf) or any(
            record.record_id == record_id for record in snapshot.tail.records
        )

    async def update_value(
        self,
        key: str,
        decide: Callable[[dict[str, LedgerRecord]], Update | None],
        patches: Vectors | None = None,
        request_id: str | None = None,
    ) -> LedgerRecord | None:
        """Return the latest record of `key` once it is confirmed.

        `decide` gets the latest record of every key, and returns None to change nothing. It runs
        again if the key changes meanwhile. `patches` become the record's blob, and a repetition
        stores them again. A `request_id` applies once, so an attempt that a paused node continues
        cannot undo a later change.
        """
        record_id = request_id and blake3(f"{key}/{request_id}".encode()).hexdigest(16)
        name, marker_key = self._name, keys.format_record_marker_key(self._name, key)
        while True:
            snapshot = await self._read_snapshot(marker_key)
            is_applied = record_id is not None and self._is_applied(snapshot, record_id)
            latest = self._compute_latest(snapshot)
            if not is_applied:
                update = await asyncio.to_thread(decide, latest)
            elif latest[key].record_id == record_id:
                update = None
            else:
                raise ConflictError(f"a later change has superseded {request_id=}")
            if update is None:
                record = latest.get(key)
                if record is not None and record.blob is not None and patches is not None:
                    await self._replicate_blobs(snapshot, [await self.write_patches(patches)])
                if record is not None and record in snapshot.tail.records:
                    await self._archive.replicate_entries([record])  # Its writer may have crashed.
                return record
            record = msgspec.structs.replace(
                update.record,
                record_id=record_id or update.record.record_id,
                key=key,
                sequence=compute_next_sequence(latest.get(key), update.record.created_at),
                blob=None if patches is None else await self.write_patches(patches),
            )
            checked_keys = await self._replicate_blobs(snapshot, list_live_blobs({key: record}))
            if update.is_exclusive:
                checked_keys.append(keys.format_removal_revision_key(name))
            puts = encode_record_puts(name, record) | {marker_key: b""}
            if await self.append_to_tail(
                snapshot,
                {},
                [*checked_keys, marker_key],
                overwrites=puts,
                needs_version=self._needs_version(snapshot),
            ):
                await self._archive.replicate_entries([record])
                return record

    async def _add_batch(self, records: Sequence[LedgerRecord]) -> None:
        archive, name = self._archive, self._name
        while True:
            snapshot, version = await self._read_snapshot(), archive.version
            unlisted = [
                r for r in records if not self._history.records.is_listed(r.record_id, version)
            ]
            stored = {record.record_id: record for record in snapshot.tail.records}
            if not (missing := [r for r in unlisted if r.record_id not in stored]):
                break
            digests = [record.blob for record in missing if record.blob]
            absent = await archive.fetch_record_blobs(digests)
            reset_keys = await self._replicate_blobs(snapshot, list(set(digests) - set(absent)))
            puts = encode_record_puts(name, *missing)
            if self._needs_version(snapshot):
                puts[keys.PENDING + name] = b"1"
            # It ignores the tail's lock, since a restore adds the records before the head.
            conditions = snapshot.get_revisions([self._head_key, *reset_keys])
            if (await self._coordinator.transact(conditions=conditions, puts=puts)).succeeded:
                break
        if unlisted:
            await archive.replicate_entries([stored.get(r.record_id, r) for r in unlisted])

    async def add_records(self, records: Sequence[LedgerRecord]) -> None:
        """Unite the set with `records`, and return once that is durable. A known ID stands."""
        records = unite_records(records)
        for start in range(0, len(records), _TRANSACTION_RECORD_COUNT):
            await self._add_batch(records[start : start + _TRANSACTION_RECORD_COUNT])

    # Queries

    async def read_latest(self) -> dict[str, LedgerRecord]:
        """Return the latest record of each key."""
        return self._compute_latest(await self._read_snapshot())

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
