"""The archives of all part types on this node, and the scrubber that verifies them."""

from __future__ import annotations

import asyncio
import functools
import logging
import time
from pathlib import Path

from refbank.banks.store import PartTypeStore
from refbank.protocol.transport import Transport
from refbank.server.archive.archive import Archive
from refbank.server.archive.entry_copies import EntryCopies
from refbank.server.archive.scrubbing import scrub_store
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.concurrency import SingleFlight

_SCRUB_IDLE_RATIO = 10
_MAX_SCRUB_IDLE_SECONDS = 24 * 3600.0

logger = logging.getLogger(__name__)


class Archives:
    def __init__(self, directory: Path, coordinator: Coordinator, transport: Transport) -> None:
        self._directory, self._coordinator, self._transport = directory, coordinator, transport
        self._archives: dict[str, Archive] = {}
        self._openings, self._maintenance = SingleFlight(), SingleFlight()

    async def open_archive(self, name: str) -> Archive:
        """Return the archive of an existing part type. Raises NotFoundError."""
        await self._coordinator.find_part_type(name)
        return await self.open_directory(name)

    async def open_directory(self, name: str) -> Archive:
        """Return the archive of `name`, even if the catalog has no such part type."""

        def create_store() -> PartTypeStore:
            store = PartTypeStore(self._directory / name)
            store.blobs.delete_partial_files()
            return store

        async def create_archive() -> None:
            store = await asyncio.to_thread(create_store)
            self._archives[name] = Archive(name, store, self._coordinator, self._transport)

        if name not in self._archives:
            await asyncio.shield(self._openings.start_task(f"opening {name}", create_archive))
        return self._archives[name]

    def list_opened(self) -> list[Archive]:
        return list(self._archives.values())

    def list_cached_names(self) -> list[str]:
        """Return the part types of other groups of which this node has only recomputable files."""
        names = self._coordinator.catalog.part_types.keys() - self.list_stored_names()
        return [n for n in names if (self._directory / n).exists() and not self._has_copies(n)]

    def _has_copies(self, name: str) -> bool:
        return bool(EntryCopies(self._directory / name).list_entries())

    def list_unmaintained_names(self) -> list[str]:
        """Return the directories outside this node's group that may hold acknowledged data.

        A recovery has lost their part types, which may since have been created in another group.
        """
        names = {path.parent.name for path in self._directory.glob("*/blobs")}
        return sorted(names - {*self.list_stored_names(), *self.list_cached_names()})

    def list_stored_names(self) -> list[str]:
        """Return the part types of this node's storage group."""
        group, part_types = (
            self._coordinator.peers.member.group,
            self._coordinator.catalog.part_types,
        )
        return [name for name, part_type in part_types.items() if part_type.group == group]

    async def repair_all_blobs(self) -> None:
        """Return once this node holds all data of its group. Needs a quorum of other nodes."""
        result = await self._coordinator.store.transact(reads=[keys.CATALOG])
        self._coordinator.catalog.apply_snapshot(result.records)
        for name in self.list_stored_names():
            await (await self.open_archive(name)).repair_blobs(is_complete=True)

    async def maintain_archives(self) -> None:
        async def maintain_archive(name: str) -> None:
            try:
                await (await self.open_archive(name)).maintain_archive()
            except Exception:
                await asyncio.sleep(2.0)
                raise

        for name in self.list_stored_names():
            maintain = functools.partial(maintain_archive, name)
            self._maintenance.start_task(f"maintenance of {name}", maintain)

    async def scrub_blobs(self) -> None:
        """Verify every blob once at a bounded rate. A corrupt copy is deleted, then refetched."""
        started_at = time.monotonic()
        for archive in self.list_opened():
            await scrub_store(archive.store.blobs, archive.name)
        idle_seconds = _SCRUB_IDLE_RATIO * (time.monotonic() - started_at)
        await asyncio.sleep(min(idle_seconds, _MAX_SCRUB_IDLE_SECONDS))
