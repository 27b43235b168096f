"""The audit log: a view of the removal sets and of the confirmed records."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import Iterable, Sequence

import msgspec
from blake3 import blake3

from refbank.errors import RefbankError
from refbank.protocol.audit import AuditEntry, StationEntry
from refbank.protocol.ledger import PARTIAL_RETRACTION_AUTHOR, ContributionQuery, Removal
from refbank.protocol.messages import PartType
from refbank.protocol.records import (
    AuditAction,
    AuditedAction,
    LedgerRecord,
    create_audit_record,
    unite_records,
)
from refbank.protocol.removals import describe_target
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.audit_records import Attribution, format_subject
from refbank.server.cluster.backups import list_unsaved_kinds
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.pending_decisions import format_pending_key
from refbank.server.ingest.record_set import RecordSet
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.quality.cluster_records import ClusterRecords
from refbank.server.quality.records import PartTypeRecords

MAX_KEPT_ENTRY_COUNT = 1000  # of a deleted part type's ledger, since the metadata store holds them
KEPT_ENTRIES_PATH = "/internal/part-types/{part_type}/kept-audit-entries"
_KEEPING_TIMEOUT_SECONDS = 15.0

logger = logging.getLogger(__name__)


def _convert_removal(removal: Removal, part_type_id: str | None) -> LedgerRecord:
    """With `part_type_id`, the entry holds the whole removal, for `restore --undelete`."""
    kept = (part_type_id, msgspec.json.encode(removal).decode()) if part_type_id else None
    return LedgerRecord(
        record_id=removal.removal_id,
        author=removal.author,
        reason=removal.reason,
        created_at=removal.created_at,
        audit=AuditedAction(
            action=removal.kind, description=describe_target(removal), kept_removal=kept
        ),
    )


def _create_entries(records: Iterable[LedgerRecord], name: str | None = None) -> list[AuditEntry]:
    """Without `name`, `records` are the cluster's own."""
    entries, prefix = {}, format_subject("part-type", "")
    for record in records:
        if record.audit is not None:
            subject = str(record.key) if name is None else prefix + name
            entries[subject, record.record_id] = AuditEntry(
                entry_id=record.record_id,
                created_at=record.created_at,
                action=record.audit.action,
                part_type=subject.removeprefix(prefix) if subject.startswith(prefix) else None,
                description=record.audit.description,
                author=record.author,
                operator=record.audit.operator,
                reason=record.reason,
            )
    return sorted(entries.values(), key=lambda entry: (entry.created_at, entry.entry_id))


async def _read_ledger_records(
    archive: Archive, *, keeps_removals: bool = False
) -> list[LedgerRecord]:
    removals, records = list[Removal](), list[LedgerRecord]()
    cursor: int | None = 0
    while cursor is not None:
        removal_page = await RemovalSet(archive).list_removals(cursor)
        removals, cursor = removals + removal_page.removals, removal_page.next_after_version
    cursor = 0
    while cursor is not None:
        page = await RecordSet(archive).list_records(cursor, audit_only=True)
        records, cursor = records + page.records, page.next_after_version
    # The last record of an ID counts, and a part of a split retraction lacks its author.
    removals.sort(key=lambda removal: removal.author != PARTIAL_RETRACTION_AUTHOR)
    part_type_id = archive.part_type_id if keeps_removals else None
    converted = (_convert_removal(removal, part_type_id) for removal in removals)
    return [*converted, *(record for record in records if record.audit)]


class AuditLog:
    def __init__(self, records: PartTypeRecords, cluster_records: ClusterRecords) -> None:
        self._records, self._cluster_records = records, cluster_records

    async def _add_records(self, archive: Archive, records: Sequence[LedgerRecord]) -> None:
        """While a node of release 0.5.0 remains, the cluster's own records take them."""
        if archive.coordinator.catalog.feature_level >= FEATURE_LEVEL_0_6:
            await self._records.add_records(archive, records)
        else:
            await self._cluster_records.add_records(self._assign_subject(archive, records))

    def _assign_subject(
        self, archive: Archive, records: Iterable[LedgerRecord]
    ) -> list[LedgerRecord]:
        subject = format_subject("part-type", archive.name)
        return [msgspec.structs.replace(r, key=subject, value=None, blob=None) for r in records]

    async def record_review(
        self, archive: Archive, action: AuditAction, description: str, attribution: Attribution
    ) -> None:
        """A repetition by the same author has no effect."""
        author, reason = attribution.author, attribution.reason
        record = create_audit_record(action, author=author, reason=reason, description=description)
        record_id = blake3(msgspec.json.encode((action, description, author))).hexdigest(16)
        await self._add_records(archive, [msgspec.structs.replace(record, record_id=record_id)])

    async def prepare_skipped_review(
        self, archive: Archive, query: ContributionQuery, row_count: int, author: str
    ) -> LedgerRecord | None:
        """Return the record for the upload's transaction. Beside release 0.5.0, store it now."""
        description = (
            f"{row_count} rows of station_id={query.station_id}, sequence={query.sequence}"
        )
        if archive.coordinator.catalog.feature_level >= FEATURE_LEVEL_0_6:
            return create_audit_record(
                "skipped_review", author=author, reason=query.reason, description=description
            )
        attribution = Attribution(author, query.reason)
        await self.record_review(archive, "skipped_review", description, attribution)
        return None

    async def add_station_entries(
        self, archive: Archive, station_id: str, author: str, entries: Sequence[StationEntry]
    ) -> None:
        records = [
            LedgerRecord(
                record_id=blake3(f"{station_id}/{entry.entry_id}".encode()).hexdigest(16),
                author=author,
                reason=entry.reason,
                created_at=entry.created_at,
                audit=AuditedAction(
                    action=entry.action,
                    description=f"{entry.description} at station_id={station_id}",
                    operator=entry.operator,
                ),
            )
            for entry in entries
        ]
        await self._add_records(archive, records)

    async def keep_entries(self, archive: Archive) -> int | None:
        """Copy the newest entries of the part type's ledger to the cluster's own records.

        Return the store's revision up to which they have every removal that a backup lacks.
        """
        reads = [keys.BACKUP_STATE, format_pending_key(archive.name)]
        snapshot = await archive.coordinator.transact(reads=reads)
        keeps_removals = "removals" in list_unsaved_kinds(snapshot.records)
        records = unite_records(await _read_ledger_records(archive, keeps_removals=keeps_removals))
        records.sort(key=lambda record: record.created_at)
        omitted, kept = records[:-MAX_KEPT_ENTRY_COUNT], records[-MAX_KEPT_ENTRY_COUNT:]
        await self._cluster_records.add_records(self._assign_subject(archive, kept))
        is_complete = keeps_removals and not any(r.audit and r.audit.kept_removal for r in omitted)
        return snapshot.revision if is_complete else None

    async def prepare_deletion(self, coordinator: Coordinator, part_type: PartType) -> int | None:
        """Let a node of its group run `keep_entries`. One whose data is lost is still deletable."""
        path, peers = KEPT_ENTRIES_PATH.format(part_type=part_type.name), coordinator.peers
        members = peers.list_admitted(coordinator.catalog.list_group(part_type.group))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_KEEPING_TIMEOUT_SECONDS):
                for member in members:
                    with contextlib.suppress(RefbankError):
                        body = await peers.call_peer(member, "POST", path)
                        # The reply of release 0.6.0 is empty.
                        return msgspec.json.decode(body, type=int | None) if body else None
        logger.warning("part_type=%s is deleted with its ledger's audit entries", part_type.name)
        return None

    async def list_cluster_entries(self) -> list[AuditEntry]:
        return _create_entries(await self._cluster_records.list_records())

    async def list_part_type_entries(self, archive: Archive) -> list[AuditEntry]:
        """Include those of the name's deleted part types."""
        records = await self._cluster_records.list_records(
            format_subject("part-type", archive.name)
        )
        return _create_entries(records + await _read_ledger_records(archive), archive.name)
