"""Confirms the cluster's own audit records, and repeats those that a recovery has lost."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Sequence
from pathlib import Path

from refbank.errors import UnavailableError
from refbank.protocol.messages import Member
from refbank.protocol.records import LedgerRecord, unite_records
from refbank.protocol.removals import split_removals
from refbank.quorum import compute_majority
from refbank.server.archive.entry_copies import EntryCopies
from refbank.server.cluster import keys
from refbank.server.cluster.audit_records import (
    decode_audit_records,
    encode_audit_records,
    format_subject_prefix,
)
from refbank.server.cluster.broadcast import call_until_enough
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger.tail import select_records

AUDIT_COPIES_PATH = "/internal/audit-copies"
AUDIT_DIRECTORY_NAME = "audit"
_BATCH_RECORD_COUNT = 100  # The metadata store limits a transaction's operations.
_MAX_BATCH_BYTES = 1_000_000
_RECONCILIATION_INTERVAL_SECONDS = 3600.0
_CONFIRMATION_TIMEOUT_SECONDS = 5.0

logger = logging.getLogger(__name__)


def _split_records(records: Sequence[LedgerRecord]) -> list[list[LedgerRecord]]:
    return list(split_removals(records, _BATCH_RECORD_COUNT, _MAX_BATCH_BYTES))


class ClusterRecords:
    def __init__(self, coordinator: Coordinator, data_directory: Path) -> None:
        self._coordinator, self._catalog = coordinator, coordinator.catalog
        self._peers, self._copies = (
            coordinator.peers,
            EntryCopies(data_directory / AUDIT_DIRECTORY_NAME),
        )
        self._reconciled_epoch, self._reconciliation_due_at = -1, 0.0

    async def list_records(self, subject: str | None = None) -> list[LedgerRecord]:
        """Return those of one subject or of all, from a quorum."""
        prefix = keys.AUDIT_RECORDS if subject is None else format_subject_prefix(subject)
        result = await self._coordinator.store.transact(reads=[prefix])
        return await asyncio.to_thread(decode_audit_records, result.records)

    async def store_copies(self, records: Sequence[LedgerRecord]) -> None:
        await asyncio.to_thread(self._copies.write_entries, records)

    async def _replicate_records(self, records: Sequence[LedgerRecord]) -> None:
        async def store_on_member(member: Member) -> None:
            if member.node_id == self._peers.member.node_id:
                await self.store_copies(records)
            else:
                await self._peers.call_peer(member, "POST", AUDIT_COPIES_PATH, message=records)

        if self._catalog.feature_level >= FEATURE_LEVEL_0_6:  # Otherwise they are copied later.
            voters = self._catalog.list_voters()
            majority_count = compute_majority(len(voters))
            await call_until_enough(
                self._peers,
                "copying audit records",
                voters,
                store_on_member,
                lambda succeeded: len(succeeded) >= majority_count,
            )

    async def confirm_subject(self, subject: str) -> None:
        """Copy the subject's newest records, also an earlier attempt's, to a majority.

        Their change already applies, and may be the deletion that frees full disks. So a failure
        leaves the copies to `reconcile_copies`.
        """
        try:
            async with asyncio.timeout(_CONFIRMATION_TIMEOUT_SECONDS):
                records = sorted(await self.list_records(subject), key=lambda r: r.created_at)
                for batch in _split_records(records[-_BATCH_RECORD_COUNT:]):
                    await self._replicate_records(batch)
        except (UnavailableError, TimeoutError) as error:
            logger.warning("the audit records of %s have no copies yet: %r", subject, error)
            self._reconciliation_due_at = 0.0

    async def commit_records(self, records: Sequence[LedgerRecord]) -> None:
        """Store `records`, which replace those of the same subject and ID. Make no copies."""
        for batch in _split_records(records):
            await self._coordinator.store.transact(puts=encode_audit_records(*batch))

    async def keep_records(self, records: Sequence[LedgerRecord]) -> None:
        """Like `commit_records`, and make copies unless the disks are full or slow."""
        is_copied = False
        try:
            await self.commit_records(records)
            with contextlib.suppress(UnavailableError, TimeoutError):
                for batch in _split_records(records):
                    async with asyncio.timeout(_CONFIRMATION_TIMEOUT_SECONDS):
                        await self._replicate_records(batch)
                is_copied = True
        finally:
            if not is_copied:
                self._reconciliation_due_at = 0.0

    async def add_records(self, records: Sequence[LedgerRecord]) -> None:
        """Return once a record with each of their IDs is confirmed. A known ID stands."""
        stored = {record.record_id: record for record in await self.list_records()}
        united = [stored.get(record.record_id, record) for record in unite_records(records)]
        await self.commit_records([record for record in united if record.record_id not in stored])
        for batch in _split_records(united):
            await self._replicate_records(batch)

    async def reconcile_copies(self) -> None:
        """Unite this node's copies with the store: at its start, after a recovery, and hourly."""
        epoch, now = self._catalog.position[0], time.monotonic()
        is_due = epoch != self._reconciled_epoch or now >= self._reconciliation_due_at
        if is_due and self._peers.list_admitted([self._peers.member]):
            copies = set(select_records(await asyncio.to_thread(self._copies.list_entries)))
            stored = await self.list_records()
            stored_ids = {record.record_id for record in stored}
            await self.commit_records([r for r in copies if r.record_id not in stored_ids])
            await self.store_copies([record for record in stored if record not in copies])
            self._reconciled_epoch = epoch
            self._reconciliation_due_at = now + _RECONCILIATION_INTERVAL_SECONDS
