"""A node's access to the confirmed records of its part types."""

from __future__ import annotations

import asyncio
import functools
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Sequence
from typing import Any
from weakref import WeakKeyDictionary

from refbank.errors import OverloadedError
from refbank.protocol.messages import Credential
from refbank.protocol.records import AuditAction, LedgerRecord, create_audit_record
from refbank.server.archive.archive import Archive
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.features import FeatureLevel
from refbank.server.concurrency import SingleFlight
from refbank.server.ingest.record_set import RecordSet, Update
from refbank.vectors import Vectors

MAX_HOURLY_RECORD_COUNT = 1024
# Of one part type. Further updates queue, since in a storm all would time out together.
_CONCURRENT_UPDATE_COUNT = 8


class PartTypeRecords:
    def __init__(
        self, feature_level: FeatureLevel, rerun_gate: Callable[[str], Coroutine[Any, Any, None]]
    ) -> None:
        self._feature_level, self._rerun_gate = feature_level, rerun_gate
        self._reruns, self._slots = SingleFlight(), WeakKeyDictionary[Archive, asyncio.Semaphore]()
        self._counted_hour, self._station_counts = 0.0, Counter[str]()

    async def open_for_writing(self, archive: Archive, action: str) -> RecordSet:
        """A node of release 0.5.0 cannot merge a tail that has a record."""
        if archive.coordinator.catalog.feature_level < FEATURE_LEVEL_0_6:
            await self._feature_level.require_level(FEATURE_LEVEL_0_6, action)
        return RecordSet(archive)

    async def rerun_gate(self, name: str) -> None:
        """Return once no promotion that ignores an earlier change can succeed.

        Concurrent changes share one write of the catalog, which starts after all of them.
        """
        if earlier := self._reruns.tasks.get(name):
            await asyncio.wait([earlier])
        await asyncio.shield(
            self._reruns.start_task(name, functools.partial(self._rerun_gate, name))
        )

    def charge_station(self, caller: Credential, record_count: int) -> None:
        """Limit the records of a station, since each is kept for good. Each node counts its own."""
        if (hour := time.monotonic() // 3600) != self._counted_hour:
            self._counted_hour, self._station_counts = hour, Counter()
        if caller.role == "station":
            if self._station_counts[caller.subject] + record_count > MAX_HOURLY_RECORD_COUNT:
                raise OverloadedError(
                    f"station_id={caller.subject!r} has sent {MAX_HOURLY_RECORD_COUNT} "
                    "registrations and audit entries in an hour"
                )
            self._station_counts[caller.subject] += record_count

    async def update_value(
        self,
        archive: Archive,
        key: str,
        decide: Callable[[dict[str, LedgerRecord]], Update | None],
        action: str,
        patches: Vectors | None = None,
        needs_rerun: Callable[[], bool] = lambda: True,
        request_id: str | None = None,
    ) -> LedgerRecord | None:
        """Like `RecordSet.update_value`, and then `rerun_gate` if `needs_rerun`."""
        record_set = await self.open_for_writing(archive, action)
        async with self._slots.setdefault(archive, asyncio.Semaphore(_CONCURRENT_UPDATE_COUNT)):
            record = await record_set.update_value(key, decide, patches, request_id)
        if needs_rerun():
            await self.rerun_gate(archive.name)
        return record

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
