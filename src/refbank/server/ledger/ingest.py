"""Acknowledges contributions and retractions exactly once.

Each append to the tail is conditional on the head that its duplicate check saw. A resend that
races a commit therefore repeats the check against the history, instead of being counted twice.
"""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Mapping, Sequence

import msgspec
from blake3 import blake3

from refbank.errors import ConflictError, NotFoundError, OverloadedError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import (
    Contribution,
    ContributionQuery,
    ContributionRecord,
    Receipt,
    Retraction,
)
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger.archive import Archive
from refbank.server.ledger.backlog import Backlog
from refbank.storage.metadata import TransactionResult
from refbank.vectors import Vectors, compute_vectors_digest

_HOLD_WAIT_SECONDS = 15.0

logger = logging.getLogger(__name__)


class Ingest:
    def __init__(self, archive: Archive, coordinator: Coordinator, backlog: Backlog) -> None:
        self._archive, self._coordinator, self._backlog = archive, coordinator, backlog
        self._name, self._history = archive.name, archive.store.history
        self._head_key, self._hold_key = keys.HEADS + archive.name, keys.HOLDS + archive.name

    async def _read_ledger(self, tail_keys: Sequence[str]) -> TransactionResult:
        """Read tail keys from a quorum, and bring the history up to the head of that instant."""
        reads = [self._head_key, keys.DISK_RESETS, *tail_keys]
        result = await self._coordinator.transact(reads=reads)
        await self._archive.catch_up(decode_head(result.records, self._name))
        return result

    async def _append_to_tail(
        self, seen: TransactionResult, puts: Mapping[str, bytes], reset_keys: Sequence[str] = ()
    ) -> bool:
        """Write the absent keys `puts` if the head and `reset_keys` are still as in `seen`."""
        conditions = dict.fromkeys([*puts, self._hold_key], 0)
        conditions |= {key: seen.get_revision(key) for key in (self._head_key, *reset_keys)}
        result = await self._coordinator.transact(
            conditions=conditions,
            puts={**puts, keys.PENDING + self._name: b"1"},
            reads=[self._hold_key],
        )
        if self._hold_key in result.records:
            await self._wait_until_released(seen)
        return result.succeeded

    async def _wait_until_released(self, seen: TransactionResult) -> None:
        head = decode_head(seen.records, self._name)
        deadline = time.monotonic() + _HOLD_WAIT_SECONDS
        while time.monotonic() < deadline:
            await self._archive.version_changed.wait_until(
                lambda: self._archive.version > (head.version if head else 0), 1.0
            )
            result = await self._coordinator.store.read_cached([self._hold_key, self._head_key])
            if (
                self._hold_key not in result.records
                or decode_head(result.records, self._name) != head
            ):
                return
        raise OverloadedError(f"part_type={self._name!r} is committing a version; retry shortly")

    async def _find_original(
        self,
        seen: TransactionResult,
        tail_keys: Sequence[str],
        query: ContributionQuery,
        digest: str,
    ) -> Receipt | None:
        published = await self._archive.fetcher.read_locally(
            self._history.find_duplicate, query.station_id, query.sequence, digest
        )
        receipts = [record.receipt for record in published] + [
            msgspec.json.decode(seen.records[key].value, type=Contribution).receipt
            for key in tail_keys
            if key in seen.records
        ]
        for receipt in receipts:
            if receipt.digest != digest:
                raise ConflictError(
                    f"station_id={query.station_id!r} already sent other vectors as "
                    f"sequence={query.sequence} of part_type={self._name!r}"
                )
        return receipts[0] if receipts else None

    async def submit_contribution(self, query: ContributionQuery, vectors: Vectors) -> Receipt:
        digest = await asyncio.to_thread(compute_vectors_digest, vectors)
        # One station's equal vectors are one contribution, whatever their sequence.
        identity = f"{self._name}/{query.station_id}/{digest}"
        contribution_id = blake3(identity.encode()).hexdigest(16)
        tail_keys = [
            keys.format_contribution_key(self._name, contribution_id),
            keys.format_sequence_key(self._name, query.station_id, query.sequence),
        ]
        blob = None
        while True:
            seen = await self._read_ledger(tail_keys)
            if original := await self._find_original(seen, tail_keys, query, digest):
                return original
            if blob is None:
                self._backlog.admit_rows(self._archive.part_type, len(vectors))
            if blob is None or blob not in self._archive.store.blobs:
                blob = await asyncio.to_thread(self._archive.store.write_contribution, vectors)
            trigger_failpoint("ingest-after-local-write")
            head = decode_head(seen.records, self._name)
            reset_keys = await self._archive.replicate_blobs(
                [blob], head.version if head else 0, wait_for_all=False
            )
            trigger_failpoint("ingest-after-replication")
            receipt = Receipt(
                contribution_id=contribution_id,
                part_type=self._name,
                station_id=query.station_id,
                sequence=query.sequence,
                digest=digest,
                row_count=len(vectors),
                acknowledged_at=time.time(),
            )
            entry = Contribution(receipt=receipt, blob=blob, residual_radius=query.residual_radius)
            if await self._append_to_tail(
                seen, dict.fromkeys(tail_keys, msgspec.json.encode(entry)), reset_keys
            ):
                trigger_failpoint("ingest-after-ledger-commit")
                logger.info("acknowledged a contribution", extra={"fields": receipt})
                return receipt

    async def _read_record(
        self, contribution_id: str
    ) -> tuple[ContributionRecord, TransactionResult]:
        entry_key = keys.format_contribution_key(self._name, contribution_id)
        retraction_key = keys.format_retraction_key(self._name, contribution_id)
        seen = await self._read_ledger([entry_key, retraction_key])
        record = await self._archive.fetcher.read_locally(
            self._history.get_contribution, contribution_id
        )
        if record is None and entry_key in seen.records:
            entry = msgspec.json.decode(seen.records[entry_key].value, type=Contribution)
            record = ContributionRecord(
                receipt=entry.receipt, residual_radius=entry.residual_radius
            )
        if record is None:
            raise NotFoundError(
                f"part_type={self._name!r} has no contribution_id={contribution_id!r}"
            )
        if record.retraction is None and retraction_key in seen.records:
            retraction = msgspec.json.decode(seen.records[retraction_key].value, type=Retraction)
            record = msgspec.structs.replace(record, retraction=retraction)
        return record, seen

    async def read_contribution(self, contribution_id: str) -> ContributionRecord:
        return (await self._read_record(contribution_id))[0]

    async def retract_contribution(self, retraction: Retraction) -> ContributionRecord:
        """Record `retraction`. If the contribution already has one, that one stands."""
        key = keys.format_retraction_key(self._name, retraction.contribution_id)
        while True:
            record, seen = await self._read_record(retraction.contribution_id)
            if record.retraction is not None:
                return record
            if await self._append_to_tail(seen, {key: msgspec.json.encode(retraction)}):
                logger.info("recorded a retraction", extra={"fields": retraction})
                return msgspec.structs.replace(record, retraction=retraction)
