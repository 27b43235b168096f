"""A node's access to the confirmed records of its part types."""

from __future__ import annotations

from collections.abc import Awaitable, Callable, Sequence

from refbank.protocol.records import AuditAction, LedgerRecord, create_audit_record
from refbank.server.archive.archive import Archive
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.features import FeatureLevel
from refbank.server.ingest.record_set import RecordSet


class PartTypeRecords:
    def __init__(
        self, feature_level: FeatureLevel, rerun_gate: Callable[[str], Awaitable[None]]
    ) -> None:
        self._feature_level, self.rerun_gate = feature_level, rerun_gate

    async def open_for_writing(self, archive: Archive, action: str) -> RecordSet:
        """A node of release 0.5.0 cannot merge a tail that has a record."""
        if archive.coordinator.catalog.feature_level < FEATURE_LEVEL_0_6:
            await self._feature_level.require_level(FEATURE_LEVEL_0_6, action)
        return RecordSet(archive)

    async def add_records(self, archive: Archive, records: Sequence[LedgerRecord]) -> None:
        """Unite the part type's set with `records`, and return once they are confirmed."""
        await (await self.open_for_writing(archive, "add records")).add_records(records)
        if any(record.key for record in records):
            await self.rerun_gate(archive.name)

    async def add_audit_entry(
        self,
        archive: Archive,
        action: AuditAction,
        *,
        author: str,
        reason: str | None,
        description: str,
    ) -> None:
        record = create_audit_record(action, author=author, reason=reason, description=description)
        await self.add_records(archive, [record])
