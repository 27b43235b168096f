"""A node's access to the confirmed records of its part types."""

from __future__ import annotations

import asyncio
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence

from refbank.batching import Call
from refbank.errors import OverloadedError
from refbank.protocol.messages import Credential
from refbank.protocol.records import (
    MAX_CHANGE_COUNT,
    LatestRecords,
    LedgerRecord,
)
from refbank.server.archive.archive import Archive
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.features import FeatureLevel
from refbank.server.concurrency import SingleFlight
from refbank.server.ingest.record_set import Change, RecordSet, Update
from refbank.vectors import Vectors

MAX_HOURLY_RECORD_COUNT = 1024


class PartTypeRecords:
    def __init__(self, feature_level: FeatureLevel) -> None:
        self._feature_level, self._writers = feature_level, SingleFlight()
        self._queues: dict[str, deque[Call[Change, LedgerRecord | None]]] = {}  # by part type ID
        self._counted_hour, self._station_counts = 0.0, Counter[str]()

    async def open_for_writing(self, archive: Archive, action: str) -> RecordSet:
        """A node of release 0.5.0 cannot merge a tail that has a record."""
        if archive.coordinator.catalog.feature_level < FEATURE_LEVEL_0_6:
            await self._feature_level.require_level(FEATURE_LEVEL_0_6, action)
        return RecordSet(archive)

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

    async def _write_changes(self, record_set: RecordSet, part_type_id: str) -> None:
        """The changes that arrive during one batch form the next, so batches grow with the load."""
        queue = self._queues[part_type_id]
        while queue:
            calls: dict[str, Call[Change, LedgerRecord | None]] = {}
            while queue and len(calls) < MAX_CHANGE_COUNT and queue[0].argument.key not in calls:
                if not (call := queue.popleft()).future.done():
                    calls[call.argument.key] = call
            outcomes: Sequence[LedgerRecord | Exception | None]
            try:
                changes = [call.argument for call in calls.values()]
                outcomes = await record_set.update_values(changes) if changes else []
            except Exception as error:
                outcomes = [error] * len(calls)
            for call, outcome in zip(calls.values(), outcomes, strict=True):
                call.finish(outcome)
        del self._queues[part_type_id]

    async def update_value(
        self,
        archive: Archive,
        key: str,
        decide: Callable[[LatestRecords], Update | None],
        action: str,
        patches: Vectors | memoryview | None = None,
        request_id: str | None = None,
    ) -> LedgerRecord | None:
        """Apply a `Change`, and return the latest record of `key`."""
        record_set = await self.open_for_writing(archive, action)
        future: asyncio.Future[LedgerRecord | None] = asyncio.get_running_loop().create_future()
        queue = self._queues.setdefault(part_type_id := archive.part_type_id, deque())
        queue.append(Call(Change(key, decide, patches, request_id), future))
        self._writers.start_task(
            part_type_id, lambda: self._write_changes(record_set, part_type_id)
        )
        return await future

    async def add_records(self, archive: Archive, records: Sequence[LedgerRecord]) -> None:
        """Unite the part type's set with `records`, and return once they are confirmed."""
        await (await self.open_for_writing(archive, "add records")).add_records(records)
