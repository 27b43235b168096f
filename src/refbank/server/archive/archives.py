"""The archives of all part types on this node, and the scrubber that verifies them."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from refbank.banks.store import PartTypeStore
from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.messages import Problem
from refbank.server.archive.archive import Archive
from refbank.server.archive.disk_account import DiskAccount
from refbank.server.archive.downloader import Downloader
from refbank.server.archive.entry_copies import EntryCopies
from refbank.server.archive.retained_orphans import RetainedOrphans
from refbank.server.archive.scrubbing import scrub_store
from refbank.server.archive.store_requests import StoreBatches
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.fencing import FencedCoordinator
from refbank.server.concurrency import Signal, SingleFlight, start_background_task
from refbank.server.ledger.tail import Entry
from refbank.system.files import list_directory

_SCRUB_IDLE_RATIO = 10
# After each archive, for each of the node's archives: many small ones cost CPU time, not reads.
_SCRUB_PAUSE_SECONDS, _MAX_SCRUB_PAUSE_SECONDS = 0.001, 0.3
_MAX_SCRUB_IDLE_SECONDS = 24 * 3600.0
_MAX_VERIFICATION_AGE_SECONDS = 60.0
# A lost ID that equals a name gets this suffix as an archive's name, while a part type with another
# ID has that name. Otherwise the archive would follow that part type's ledger.
SHADOWED_ID_SUFFIX = "@1-00000000"

logger = logging.getLogger(__name__)


class Archives:
    def __init__(self, directory: Path, coordinator: Coordinator, downloader: Downloader) -> None:
        self._directory, self._coordinator, self._downloader = directory, coordinator, downloader
        self._catalog = coordinator.catalog
        self._archives: dict[str, Archive] = {}  # by part type ID, which names the directory
        self.batches, self.space = StoreBatches(coordinator), DiskAccount(directory, coordinator)
        self._openings = SingleFlight()
        self._orphaned_ids: set[str] = set()  # of the archives that have ever had orphans
        self.appended = Signal()  # An entry has been added to a tail of this node's group.
        self._scrubbing_errors: list[str] = []  # of the last pass
        self._verification: asyncio.Task[None] | None = None
        self._verification_ended_at = 0.0
        self._deletion_lock = asyncio.Lock()
        self.retained_orphans: dict[str, list[Entry]] = {}  # by the ID of a deleted part type
        self.is_collection_suspended: Callable[[], bool] = lambda: False

    async def open_archive(self, name: str) -> Archive:
        """Return the archive of an existing part type. Raises NotFoundError."""
        while True:
            part_type_id = (await self._coordinator.find_part_type(name)).part_type_id
            archive = await self.open_directory(part_type_id)
            if archive.name == name == self._catalog.names_by_id.get(part_type_id):
                return archive

    async def open_directory(self, part_type_id: str) -> Archive:
        """Return the archive of `part_type_id`. If the catalog lacks it, the ID is its name."""
        name = self._catalog.names_by_id.get(part_type_id, part_type_id)
        if part_type_id not in self._catalog.names_by_id and name in self._catalog.part_types:
            name += SHADOWED_ID_SUFFIX

        def create_store() -> PartTypeStore:
            store = PartTypeStore(self._directory / part_type_id)
            store.blobs.delete_partial_files()
            return store

        async def create_archive() -> None:
            store = await asyncio.to_thread(create_store)
            coordinator = FencedCoordinator(self._coordinator, name, part_type_id)
            archive = Archive(
                name, store, coordinator, self._downloader, part_type_id, self.batches, self.space
            )
            archive.collector.is_suspended = self.is_collection_suspended
            archive.notify_append = self.appended.notify
            archive.notify_orphans = functools.partial(self._orphaned_ids.add, part_type_id)
            self._archives[part_type_id] = archive

        while (archive := self._archives.get(part_type_id)) is None or archive.name != name:
            key = f"opening {part_type_id}"
            await asyncio.shield(self._openings.start_task(key, create_archive))
        return archive

    def list_opened(self) -> list[Archive]:
        tombstones = self._coordinator.catalog.tombstones
        return [archive for key, archive in self._archives.items() if key not in tombstones]

    def list_with_orphans(self) -> list[Archive]:
        """Return the opened archives that have orphans or lost records."""
        ids = sorted(self._orphaned_ids.difference(self._catalog.tombstones))
        archives = filter(None, map(self._archives.get, ids))
        return [archive for archive in archives if archive.orphans or archive.lost_records]

    def _has_moved_files(self, name: str, part_type_id: str) -> bool:
        directory = self._directory / part_type_id
        return name in self._catalog.moves and (
            EntryCopies(directory).directory.exists() or (directory / "blobs" / "packs").exists()
        )

    def list_departed_names(self) -> list[str]:
        """Return the part types that have left this node's group, but not yet its disk."""
        group, part_types = self._coordinator.peers.member.group, self._catalog.part_types
        return [
            name
            for name, move in self._catalog.moves.items()
            if group not in move.list_groups()
            and name in part_types
            and self._has_moved_files(name, part_types[name].part_type_id)
        ]

    def list_cached_names(self) -> list[str]:
        """Return the part types of other groups of which this node has only recomputable files."""
        group, epoch = self._coordinator.peers.member.group, self._catalog.position[0]
        return [
            name
            for name, part_type in self._catalog.part_types.items()
            if group not in self._catalog.list_holding_groups(name)
            and not self._has_moved_files(name, part_type.part_type_id)
            and (directory := self._directory / part_type.part_type_id).exists()
            # An archive of an earlier epoch may have lost versions, whose entries have no copies.
            and EntryCopies(directory).read_epoch() in (None, epoch)
            and not EntryCopies(directory).list_entries()
        ]

    def list_unmaintained_ids(self) -> list[str]:
        """Return the directories outside this node's group that may hold acknowledged data.

        A recovery has lost their part types, which may since have been created in another group.
        """
        names = self._catalog.names_by_id
        ids = {
            path.name for path in list_directory(self._directory)
        } - self._catalog.tombstones.keys()
        ids = {key for key in ids if key not in names or not self.is_stored(names[key])}
        cached_names = set(self.list_cached_names()) if ids else set()
        ids = {key for key in ids if names.get(key) not in cached_names}
        return sorted(key for key in ids if (self._directory / key / "blobs").exists())

    def open_retained_orphans(self, part_type_id: str) -> RetainedOrphans:
        is_storage_node = self._coordinator.peers.member.group is not None
        return RetainedOrphans(self._directory / part_type_id, is_storage_node=is_storage_node)

    async def delete_directories(self) -> None:
        """Free the disk of deleted part types, and update `retained_orphans`.

        The next call repeats what a late write undoes.
        """
        if self._coordinator.catalog.tombstones:
            await asyncio.shield(self._delete_directories())  # The lock must outlast the thread.

    async def _delete_directories(self) -> None:
        catalog, retained = self._coordinator.catalog, {}
        async with self._deletion_lock:
            tombstones = dict(catalog.tombstones)
            for part_type_id in tombstones:
                self._archives.pop(part_type_id, None)
            paths = [self._directory / part_type_id for part_type_id in tombstones]
            for path in await asyncio.to_thread(list, filter(Path.exists, paths)):
                if tombstone := tombstones.get(path.name):
                    with contextlib.suppress(OSError):  # A full disk may need the deletion.
                        await catalog.save_catalog()
                    delete_files = self.open_retained_orphans(path.name).delete_other_files
                    if orphans := await asyncio.to_thread(delete_files, tombstone):
                        retained[path.name] = orphans
            self.retained_orphans = retained

    def is_stored(self, name: str) -> bool:
        part_type = self._catalog.part_types.get(name)
        return part_type is not None and part_type.group == self._coordinator.peers.member.group

    def list_stored_names(self) -> list[str]:
        """Return the part types of this node's storage group."""
        group, part_types = (
            self._coordinator.peers.member.group,
            self._coordinator.catalog.part_types,
        )
        return [name for name, part_type in part_types.items() if part_type.group == group]

    async def _verify_all_blobs(self) -> None:
        """The pass outlasts a request that times out, so that a repeated one gets its result."""

        async def verify_blobs() -> None:
            try:
                for name in self.list_stored_names():
                    blobs = (await self.open_archive(name)).store.blobs
                    if errors := await scrub_store(blobs, name, is_paced=False):
                        raise UnavailableError(errors[0])
            finally:
                self._verification_ended_at = time.monotonic()

        task, age_seconds = self._verification, time.monotonic() - self._verification_ended_at
        if task is None or (task.done() and age_seconds > _MAX_VERIFICATION_AGE_SECONDS):
            task = self._verification = start_background_task(verify_blobs(), "verifying blobs")
        await asyncio.wait([task])
        self._verification = None
        task.result()

    async def repair_all_blobs(self) -> None:
        """Return once this node holds all data of its group. Needs a quorum of other nodes."""
        result = await self._coordinator.store.transact(reads=[keys.CATALOG])
        self._coordinator.catalog.apply_snapshot(result.records)
        peers, catalog = self._coordinator.peers, self._coordinator.catalog
        # An admitted node repairs before a removal, which here leaves it with the only copies.
        if peers.list_admitted([peers.member]) and len(catalog.list_group(peers.member.group)) == 2:
            await self._verify_all_blobs()
        # After a switch, the source may still have the only copies of the last entries.
        moves = (item for item in catalog.moves.items() if item[1].state == "switched")
        departing_names = [name for name, move in moves if move.source == peers.member.group]
        for name in self.list_stored_names() + departing_names:
            with contextlib.suppress(NotFoundError):  # It has been deleted meanwhile.
                await (await self.open_archive(name)).repair_blobs(is_complete=True)

    def list_problems(self) -> Iterator[Problem]:
        errors = self._scrubbing_errors + [
            f"{archive.store.blobs.get_path(digest)} is missing or damaged, and no reachable "
            "node has a copy"
            for archive in self.list_opened()
            if (digest := archive.unrepaired_digest)
        ]
        if errors:
            message = f"{errors[0]}; check this disk and the other nodes of the storage group"
            yield Problem("blob_unreadable", self._coordinator.peers.member.node_id, message)

    async def scrub_blobs(self) -> None:
        """Verify every blob once at a bounded rate. A corrupt copy is deleted, then refetched."""
        started_at, errors, archives = time.monotonic(), [], self.list_opened()
        pause_seconds = min(len(archives) * _SCRUB_PAUSE_SECONDS, _MAX_SCRUB_PAUSE_SECONDS)
        for archive in archives:
            try:
                errors += await scrub_store(archive.store.blobs, archive.name)
                await asyncio.sleep(pause_seconds)
            except OSError as error:
                if archive in self.list_opened():  # Otherwise it has been deleted meanwhile.
                    errors.append(f"listing {archive.store.blobs.directory} failed: {error}")
        self._scrubbing_errors = errors
        idle_seconds = _SCRUB_IDLE_RATIO * (time.monotonic() - started_at)
        await asyncio.sleep(min(idle_seconds, _MAX_SCRUB_IDLE_SECONDS))
