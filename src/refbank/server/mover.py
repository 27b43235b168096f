"""A storage node's part in moves: it copies arriving part types, and deletes departed ones.

Every step starts from the catalog, so a move needs no driver and continues after any crash.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import shutil
from collections import Counter
from collections.abc import Callable, Iterator

import msgspec

from refbank.errors import RefbankError, UnavailableError
from refbank.failpoints import trigger_failpoint, wait_at_failpoint
from refbank.protocol.limits import PAGE_SIZE
from refbank.protocol.messages import Problem
from refbank.protocol.moves import Move
from refbank.protocol.retention import RETAINED_VERSION_COUNT
from refbank.quorum import is_majority
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.archive.entry_copies import MISSING_BLOBS_PATH
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.moves import MoveSnapshot
from refbank.server.concurrency import SingleFlight, log_failure
from refbank.server.station_reports import StationReports
from refbank.server.verdicts.counts import VerdictCounter
from refbank.storage.blobs import MissingBlobError
from refbank.storage.packs import decode_digests
from refbank.system.files import create_directory, sync_directory
from refbank.timers import scale_timer

COPY_POLL_SECONDS, DELETION_POLL_SECONDS = scale_timer(1.0), scale_timer(10.0)
_RETRY_SECONDS, _SPACE_POLL_SECONDS = scale_timer(5.0), 1.0
_MAX_RUNNING_COPY_COUNT = 2  # before their switch, so that they leave the disk to uploads

logger = logging.getLogger(__name__)


def _delete_permanent_files(archive: Archive) -> None:
    """The other blobs become a cache. The history index stays, since requests may still read it.

    `entries/` goes last: it marks a directory that this function has yet to finish.
    """
    store = archive.store
    manifests = store.history.list_manifest_digests(RETAINED_VERSION_COUNT)
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(store.blobs.packs.directory)
    trigger_failpoint("move-during-deletion")
    for digest in decode_digests(archive.unpacked.list_digests()):
        if digest not in manifests:
            store.blobs.delete(digest)
    shutil.rmtree(archive.copies.directory)
    logger.info("deleted the files of the moved part_type=%s", archive.name)


class Mover:
    def __init__(
        self,
        coordinator: Coordinator,
        archives: Archives,
        counter: VerdictCounter,
        reports: StationReports,
        is_merging: Callable[[str], object],
    ) -> None:
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._archives, self._counter, self._reports = archives, counter, reports
        self._is_merging = is_merging
        self._tasks, self._slots = SingleFlight(), asyncio.Semaphore(_MAX_RUNNING_COPY_COUNT)
        self._errors: dict[str, str] = {}  # of each part type's last copy

    # The target

    def _list_arrivals(self) -> dict[str, Move]:
        group, moves = self._peers.member.group, self._catalog.moves
        return {n: m for n, m in moves.items() if m.state != "complete" and m.target == group}

    def list_problems(self) -> Iterator[Problem]:
        for name in self._errors.keys() & self._list_arrivals().keys():
            message = f"{self._peers.member.node_id} cannot copy {name}: {self._errors[name]}"
            yield Problem("move_stalled", name, message)
        if not (self._peers.member.is_voter and self._peers.has_current_view):
            return
        for name, move in self._catalog.moves.items():  # The nodes that would copy may be down.
            for group in move.list_groups() if move.state != "complete" else ():
                if not self._peers.has_group_majority(group):
                    message = f"the move of {name} needs a live majority of group={group!r}"
                    yield Problem("move_stalled", name, message)

    async def _copy_temporary_blobs(self, archive: Archive, source: str) -> None:
        """One may have been deleted by now, but only a majority of `source` can confirm that."""
        digests = await archive.list_temporary_blobs() | await archive.list_served_blobs()
        try:
            await archive.fetcher.fetch_blobs(digests)
        except MissingBlobError:
            missing = await archive.fetcher.find_missing_blobs(digests)
            admitted = self._peers.list_admitted(archive.list_holders())
            source_count = sum(member.group == source for member in admitted)
            if not is_majority(source_count, len(self._catalog.list_group(source))) or (
                await archive.confirm_missing_blobs(admitted, missing, include_unreadable=False)
                != missing
            ):
                raise

    async def _copy_files(self, archive: Archive, move: Move) -> None:
        directory, is_switched = archive.store.blobs.directory, move.state == "switched"
        await wait_at_failpoint(f"move-{move.state}")
        await archive.wait_for_deletion()
        await asyncio.to_thread(create_directory, archive.copies.directory)
        await archive.repair_blobs(is_complete=True)
        trigger_failpoint(f"move-during-{move.state}")
        await self._copy_temporary_blobs(archive, move.source)
        await self._counter.copy_counts(archive.part_type_id, move.source)
        if is_switched:
            await self._reports.copy_replica_reports(move.source)
        await asyncio.to_thread(sync_directory, directory)
        await self._catalog.save_catalog()  # A recovery finds the published entries through it.
        logger.info("copied part_type=%s in state=%s", archive.name, move.state)
        await wait_at_failpoint("move-copied")

    async def _check_space(self, archive: Archive) -> None:
        if not await asyncio.to_thread(archive.space.has_room_for_move, archive.name):
            raise UnavailableError("its disk has no space for the part type beside the reserve")

    async def _copy_within_space(self, archive: Archive, move: Move) -> None:
        """Before the switch, the group's other part types keep their space for uploads."""
        await self._check_space(archive)
        copy = asyncio.create_task(self._copy_files(archive, move))
        try:
            while not copy.done():
                await asyncio.wait([copy], timeout=_SPACE_POLL_SECONDS)
                await self._check_space(archive)
            copy.result()
        finally:
            copy.cancel()

    async def _copy_archive(self, archive: Archive) -> None:
        snapshot, own = (
            await MoveSnapshot.read(archive.coordinator, archive.name),
            self._peers.member,
        )
        if (move := snapshot.move).state != "complete" and move.target == own.group:
            snapshot.check_target_size()
            if move.copies.get(own.node_id) != snapshot.get_disk_label(own.node_id):
                copy = self._copy_within_space if move.state == "copying" else self._copy_files
                await copy(archive, move)
            await snapshot.record_copy()

    async def _run_copy(self, name: str, move: Move) -> None:
        try:
            async with self._slots if move.state == "copying" else contextlib.nullcontext():
                await self._copy_archive(await self._archives.open_archive(name))
            self._errors.pop(name, None)
        except (RefbankError, OSError) as error:
            self._errors[name] = str(error)
            raise
        finally:  # The other nodes of the majority may need longer.
            await self._catalog.changed.wait_until(
                lambda: self._catalog.moves.get(name, move).state != move.state, _RETRY_SECONDS
            )

    async def start_copies(self) -> None:
        arrivals = self._list_arrivals()
        self._errors = {name: text for name, text in self._errors.items() if name in arrivals}
        if arrivals and self._peers.list_admitted([self._peers.member]):
            for name, move in arrivals.items():
                copy = functools.partial(self._run_copy, name, move)
                self._tasks.start_task(f"copying of {name}", copy)

    # The source

    async def _check_group_copies(self, archive: Archive, digests: list[str]) -> None:
        """Raise unless a majority of the part type's group has each blob that this node has."""
        group = archive.list_group()
        absent = await asyncio.to_thread(archive.store.blobs.find_missing, digests)
        counts = Counter(dict.fromkeys(set(digests).difference(absent), 0))
        for member in self._peers.list_admitted(group):
            path = MISSING_BLOBS_PATH.format(part_type=archive.name)
            with contextlib.suppress(UnavailableError):
                body = await self._peers.call_peer(member, "POST", path, message=list(counts))
                counts.update(counts.keys() - msgspec.json.decode(body, type=set[str]))
        for digest, count in counts.items():
            if not is_majority(count, len(group)):
                raise UnavailableError(
                    f"{count} of the group's {len(group)} nodes have blob {digest}"
                )

    async def _delete_archive(self, archive: Archive) -> None:
        """An orphan keeps the whole directory, until it is restored or discarded.

        The group can lose copies or nodes after the move, so both are counted again.
        """
        (await MoveSnapshot.read(archive.coordinator, archive.name)).check_target_size()
        tail, history = await archive.reconcile_copies(), archive.store.history
        for _, digests in await asyncio.to_thread(list, history.iterate_permanent_blobs(0)):
            for start in range(0, len(digests), PAGE_SIZE):
                await self._check_group_copies(
                    archive, decode_digests(digests[start : start + PAGE_SIZE])
                )
        others = [*tail.list_blobs(), *await archive.list_temporary_blobs()]
        for start in range(0, len(others), PAGE_SIZE):
            await self._check_group_copies(archive, others[start : start + PAGE_SIZE])
        await self._catalog.save_catalog()  # This node must not return as one of the group.
        is_rolled_back = archive.name in self._catalog.rollbacks
        if not (archive.orphans or archive.lost_records or is_rolled_back):
            await archive.delete_unless_kept(lambda: _delete_permanent_files(archive))

    async def delete_departed_archives(self) -> None:
        if self._catalog.moves and self._peers.list_admitted([self._peers.member]):
            for name in await asyncio.to_thread(self._archives.list_departed_names):
                try:
                    if not self._is_merging(name):  # A merge from before the switch may commit.
                        await self._delete_archive(await self._archives.open_archive(name))
                except (RefbankError, OSError) as error:
                    log_failure(f"deleting the moved {name}", error)
