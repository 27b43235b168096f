"""The audit log: a view of the removal sets and of the confirmed records."""

from __future__ import annotations

from collections.abc import Iterable, Sequence

import msgspec
from blake3 import blake3

from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.audit import AuditEntry, StationEntry
from refbank.protocol.ledger import PARTIAL_RETRACTION_AUTHOR, ContributionQuery, Removal
from refbank.protocol.messages import PartType
from refbank.protocol.records import (
    AuditedAction,
    LedgerRecord,
    create_audit_record,
    unite_records,
)
from refbank.protocol.removals import describe_target
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.audit_records import format_subject
from refbank.server.cluster.backups import list_unsaved_kinds
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.pending_decisions import format_pending_key
from refbank.server.ingest.record_set import RecordSet
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.quality.cluster_records import ClusterRecords

KEPT_ENTRIES_PATH = "/internal/part-types/{part_type}/kept-audit-entries"
_KEEPING_TIMEOUT_SECONDS = 600.0


class KeptEntries(msgspec.Struct, frozen=True):
    """How much of a part type's ledger the cluster's own records have."""

    revision: int  # of the metadata store
    version: int  # Further entries are in later versions, or in the tail.
    has_removals: bool  # They hold the whole removals that a backup lacks.


class KeepingQuery(msgspec.Struct, frozen=True):
    after_version: int = 0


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


def _derive_copy_id(record: LedgerRecord) -> str:
    """Return an ID that covers the entry's content."""
    audit = record.audit and msgspec.structs.replace(record.audit, kept_removal=None)
    content = (record.record_id, record.author, record.reason, record.created_at, audit)
    return blake3(msgspec.json.encode(content)).hexdigest(16)


def select_uncopied(
    ledger_records: Iterable[LedgerRecord], cluster_records: Iterable[LedgerRecord]
) -> list[LedgerRecord]:
    """Return the `ledger_records` that `cluster_records` lack, each with an ID that replaces none.

    An earlier part type of the same name may have had a removal with the same ID.
    """
    stored, uncopied = {record.record_id: record for record in cluster_records}, []
    for record in ledger_records:
        while (old := stored.get(record.record_id)) and _derive_copy_id(old) != (
            copy_id := _derive_copy_id(record)
        ):
            record = msgspec.structs.replace(record, record_id=copy_id)
        if old is None or (record.audit and record.audit.kept_removal and old != record):
            uncopied.append(record)
    return uncopied


def _create_entries(records: Iterable[LedgerRecord]) -> list[AuditEntry]:
    entries, prefix = {}, format_subject("part-type", "")
    for record in records:
        if record.audit is not None:
            subject = str(record.key)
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
    archive: Archive, after_version: int = 0, *, keeps_removals: bool = False
) -> list[LedgerRecord]:
    """Return the entries, with the part type as their subject."""
    removals, records = list[Removal](), list[LedgerRecord]()
    cursor: int | None = after_version
    while cursor is not None:
        removal_page = await RemovalSet(archive).list_removals(cursor)
        removals, cursor = removals + removal_page.removals, removal_page.next_after_version
    cursor = after_version
    while cursor is not None:
        page = await RecordSet(archive).list_records(cursor, audit_only=True)
        records, cursor = records + page.records, page.next_after_version
    # The last record of an ID counts, and a part of a split retraction lacks its author.
    removals.sort(key=lambda removal: removal.author != PARTIAL_RETRACTION_AUTHOR)
    part_type_id = archive.part_type_id if keeps_removals else None
    converted = (_convert_removal(removal, part_type_id) for removal in removals)
    subject = format_subject("part-type", archive.name)
    return [
        msgspec.structs.replace(record, key=subject, value=None, blob=None)
        for record in unite_records([*records, *converted])
        if record.audit
    ]


def create_skipped_review(query: ContributionQuery, row_count: int, author: str) -> LedgerRecord:
    """Return the record for the upload's transaction."""
    description = f"{row_count} rows of station_id={query.station_id}, sequence={query.sequence}"
    return create_audit_record(
        "skipped_review", author=author, reason=query.reason, description=description
    )


class AuditLog:
    def __init__(self, cluster_records: ClusterRecords) -> None:
        self._cluster_records = cluster_records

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
        await RecordSet(archive).add_records(records)

    async def _list_subject_records(self, archive: Archive) -> list[LedgerRecord]:
        return await self._cluster_records.list_records(format_subject("part-type", archive.name))

    async def keep_entries(self, archive: Archive, after_version: int) -> KeptEntries:
        """Copy the ledger's entries after that version to the cluster's own records."""
        reads, version = [keys.BACKUP_STATE, format_pending_key(archive.name)], archive.version
        snapshot = await archive.coordinator.transact(reads=reads)
        keeps_removals = "removals" in list_unsaved_kinds(snapshot.records)
        records = await _read_ledger_records(archive, after_version, keeps_removals=keeps_removals)
        stored = await self._list_subject_records(archive)
        await self._cluster_records.keep_records(select_uncopied(records, stored))
        return KeptEntries(snapshot.revision, version, keeps_removals)

    async def prepare_deletion(
        self, coordinator: Coordinator, part_type: PartType, after_version: int
    ) -> KeptEntries:
        """Let a node of its group run `keep_entries`."""
        path, peers = KEPT_ENTRIES_PATH.format(part_type=part_type.name), coordinator.peers
        cause = f"no node of group={part_type.group!r} is up"
        for member in peers.list_admitted(coordinator.catalog.list_group(part_type.group)):
            if (state := peers.get_state(member)) and state.feature_level < FEATURE_LEVEL_0_7:
                cause = f"node {member.node_id} needs an upgrade"  # It keeps only 1,000 entries.
                continue
            try:
                body = await peers.call_peer(
                    member,
                    "POST",
                    path,
                    query={"after_version": after_version},
                    timeout_seconds=_KEEPING_TIMEOUT_SECONDS,
                )
                return msgspec.json.decode(body, type=KeptEntries)
            except RefbankError as error:
                cause = f"{member.node_id}: {error}"
        raise UnavailableError(
            f"part_type={part_type.name!r} is not deleted, since its audit entries cannot be kept "
            f"({cause}); if its data is lost, pass --discard-audit-entries"
        )

    async def list_cluster_entries(self) -> list[AuditEntry]:
        return _create_entries(await self._cluster_records.list_records())

    async def list_part_type_entries(self, archive: Archive) -> list[AuditEntry]:
        """Include those of the name's deleted part types."""
        stored = await self._list_subject_records(archive)
        return _create_entries(
            stored + select_uncopied(await _read_ledger_records(archive), stored)
        )
