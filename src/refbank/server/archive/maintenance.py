"""Starts an archive's catch-up, repair and collection when it has changed, or they are due."""

from __future__ import annotations

import asyncio
import functools
import itertools
import math
import time

from refbank.server.archive.archives import Archives
from refbank.server.cluster.catalog import Catalog
from refbank.server.concurrency import SingleFlight

MAINTENANCE_SECONDS = 2.0
_MAX_RUNNING_COUNT = 32
_CHECKED_ARCHIVES_PER_SECOND = 300  # for lost blobs and due repairs
# Of the archives without a change, as all are after a start. This leaves the node to its requests.
_MAX_DUE_START_COUNT = 64
# A collection costs as much for a small bank as for a large one, and frees little.
_MAX_SMALL_BANK_BYTES = 2**24
_SMALL_COLLECTIONS_PER_SECOND, _COLLECTION_BURST_SECONDS = 2.0, 60.0


class ArchiveMaintenance:
    def __init__(self, catalog: Catalog, archives: Archives) -> None:
        self._catalog, self._next_collection_at = catalog, -math.inf
        self._checked_at = -math.inf
        self._archives, self._changes = archives, catalog.watch_part_types()
        self._tasks, self._slots = SingleFlight(), asyncio.Semaphore(_MAX_RUNNING_COUNT)
        self._due_names: dict[str, None] = {}  # in the order of their turns

    def _may_collect(self, name: str) -> bool:
        part_type, head = self._catalog.part_types.get(name), self._catalog.heads.get(name)
        if part_type and head and 4 * part_type.dimension * head.row_count > _MAX_SMALL_BANK_BYTES:
            return True
        if len(self._catalog.part_types) <= _MAX_DUE_START_COUNT:
            return True
        if (now := time.monotonic()) < self._next_collection_at:
            return False
        earliest_at = max(self._next_collection_at, now - _COLLECTION_BURST_SECONDS)
        self._next_collection_at = earliest_at + 1 / _SMALL_COLLECTIONS_PER_SECOND
        return True

    async def _maintain_archive(self, name: str) -> None:
        try:
            while name in self._due_names:
                async with self._slots:
                    self._due_names.pop(name)
                    if self._archives.is_stored(name):
                        archive = await self._archives.open_archive(name)
                        await archive.maintain_archive(functools.partial(self._may_collect, name))
        except Exception:
            self._due_names[name] = None
            await asyncio.sleep(MAINTENANCE_SECONDS)
            raise

    def _start_maintenance(self, name: str) -> None:
        self._due_names[name] = None  # A running task then repeats its work.
        maintain = functools.partial(self._maintain_archive, name)
        self._tasks.start_task(f"maintenance of {name}", maintain)

    async def follow_changes(self) -> None:
        """Call it after each change of the catalog."""
        names = sorted(filter(self._archives.is_stored, self._changes.take_names()))
        self._due_names.update(dict.fromkeys(names))
        for name in names[:_MAX_DUE_START_COUNT]:
            self._start_maintenance(name)

    async def start_due_maintenance(self) -> None:
        """Call it every MAINTENANCE_SECONDS."""
        due, now = [], time.monotonic()
        if now - self._checked_at >= len(self._catalog.part_types) / _CHECKED_ARCHIVES_PER_SECOND:
            due = [archive for archive in self._archives.list_opened() if archive.needs_maintenance]
            self._checked_at = now
        stored = [archive for archive in due if self._archives.is_stored(archive.name)]
        self._due_names.update(dict.fromkeys(archive.name for archive in stored))
        names = [archive.name for archive in stored if archive.has_lost_blobs]
        count = max(_MAX_DUE_START_COUNT - len(self._tasks.tasks), 1)
        idle = (n for n in self._due_names if f"maintenance of {n}" not in self._tasks.tasks)
        for name in [*names, *itertools.islice(idle, count)]:
            self._start_maintenance(name)
