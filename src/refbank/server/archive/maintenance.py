"""Starts an archive's catch-up, repair and collection when it has changed, or they are due."""

from __future__ import annotations

import asyncio
import functools
import itertools

from refbank.server.archive.archives import Archives
from refbank.server.cluster.catalog import Catalog
from refbank.server.concurrency import SingleFlight

MAINTENANCE_SECONDS = 2.0
_MAX_RUNNING_COUNT = 32
# Of the archives without a change, as all are after a start. This leaves the node to its requests.
_MAX_DUE_START_COUNT = 64


class ArchiveMaintenance:
    def __init__(self, catalog: Catalog, archives: Archives) -> None:
        self._archives, self._changes = archives, catalog.watch_part_types()
        self._tasks, self._slots = SingleFlight(), asyncio.Semaphore(_MAX_RUNNING_COUNT)
        self._due_names: dict[str, None] = {}  # in the order of their turns

    async def _maintain_archive(self, name: str) -> None:
        try:
            async with self._slots:
                self._due_names.pop(name, None)
                if self._archives.is_stored(name):
                    await (await self._archives.open_archive(name)).maintain_archive()
        except Exception:
            self._due_names[name] = None
            await asyncio.sleep(MAINTENANCE_SECONDS)
            raise

    def _start_maintenance(self, name: str) -> None:
        self._due_names[name] = None  # A running task may have missed the change.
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
        due = [archive for archive in self._archives.list_opened() if archive.needs_maintenance]
        stored = [archive for archive in due if self._archives.is_stored(archive.name)]
        self._due_names.update(dict.fromkeys(archive.name for archive in stored))
        names = [archive.name for archive in stored if archive.has_lost_blobs]
        count = max(_MAX_DUE_START_COUNT - len(self._tasks.tasks), 1)
        idle = (n for n in self._due_names if f"maintenance of {n}" not in self._tasks.tasks)
        for name in [*names, *itertools.islice(idle, count)]:
            self._start_maintenance(name)
