"""Counts the holders that each waiting part type awaits, and ends the wait and the suspension."""

from __future__ import annotations

import asyncio
import functools
from collections.abc import Iterator, Sequence

import msgspec
from msgspec.structs import replace

from refbank.concurrency import gather_or_cancel
from refbank.errors import ConflictError, NotFoundError, RefbankError, UnavailableError
from refbank.protocol.copy_waits import (
    CopyWait,
    HolderNode,
    NodePresentation,
    describe_copy_wait,
    describe_holders,
    summarize_holders,
)
from refbank.protocol.limits import MAX_TEXT_LENGTH
from refbank.protocol.messages import Problem
from refbank.protocol.records import (
    AuditedAction,
    LedgerRecord,
    create_record,
    format_holder_key,
    list_holders,
)
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.channels.promotions import Promotions
from refbank.server.channels.suspensions import suspend_until_presented
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_channel_state, decode_head
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.copy_wait_keys import (
    decode_awaited_nodes,
    decode_copy_wait,
    decode_listed_nodes,
    encode_awaited_nodes,
    encode_listed_nodes,
    encode_wait_boundary,
)
from refbank.server.concurrency import SingleFlight, log_failure
from refbank.server.ingest.record_set import RecordSet, Update
from refbank.server.ledger.records import encode_record_puts
from refbank.server.quality.records import PartTypeRecords

_CONCURRENT_COUNT_LIMIT = 8
_RETRY_SECONDS = 1.0


class CopyWaits:
    """Each node of a part type's storage group counts after a change. Only one write succeeds."""

    def __init__(
        self,
        coordinator: Coordinator,
        archives: Archives,
        records: PartTypeRecords,
        promotions: Promotions,
    ) -> None:
        self._coordinator, self._catalog = coordinator, coordinator.catalog
        self._archives, self._records, self._promotions = archives, records, promotions
        self._changes = self._catalog.watch_part_types()
        self._awaited_nodes = self._catalog.awaited_nodes
        self._outdated_names: set[str] = set()
        self._tasks, self._slots = SingleFlight(), asyncio.Semaphore(_CONCURRENT_COUNT_LIMIT)

    def list_problems(self) -> Iterator[Problem]:
        for name, wait in self._catalog.copy_waits.items():
            if isinstance(wait, CopyWait) and not self._catalog.part_types[name].is_retired:
                yield Problem("copies_awaited", name, describe_copy_wait(name, wait))

    # Scoring-only nodes

    async def set_awaited_nodes(self, nodes: Sequence[HolderNode]) -> None:
        """Let the waits of a restore end from now on, and reopen them for any unlisted node.

        A node is listed last, so the repetition of an interrupted call reopens the remaining waits.
        """
        coordinator, node_keys = self._coordinator, (keys.AWAITED_NODES, keys.LISTED_NODES)
        reopened_nodes = set[HolderNode]()
        while True:
            snapshot = await coordinator.read_with_catalog(node_keys)
            conditions = {key: snapshot.get_revision(key) for key in node_keys}
            listed = decode_listed_nodes(snapshot.records)
            awaited, added = decode_awaited_nodes(snapshot.records), set(nodes) - listed
            if awaited is not None and not added:
                return
            puts = encode_awaited_nodes(added.union(awaited or ()))
            if awaited is None or added <= reopened_nodes:
                await coordinator.write_catalog(
                    conditions, puts | encode_listed_nodes(listed | added)
                )
            elif (await coordinator.write_catalog(conditions, puts)).succeeded:
                for name in list(self._catalog.copy_waits):
                    await self._reopen_wait(coordinator, name)
                reopened_nodes |= added

    async def record_node_presentation(self, presentation: NodePresentation) -> None:
        while True:
            snapshot = await self._coordinator.read_with_catalog([keys.AWAITED_NODES])
            if presentation.epoch_id != self._catalog.epoch_id:
                raise UnavailableError(f"epoch_id={presentation.epoch_id!r} is not the current one")
            awaited = set(decode_awaited_nodes(snapshot.records) or ())
            if awaited.isdisjoint(presentation.nodes):
                return
            await self._coordinator.write_catalog(
                {keys.AWAITED_NODES: snapshot.get_revision(keys.AWAITED_NODES)},
                encode_awaited_nodes(awaited.difference(presentation.nodes)),
            )

    # One part type

    async def _update_wait(
        self, archive: Archive, waiver: LedgerRecord | None = None, *, has_backup: bool = False
    ) -> tuple[CopyWait | None, list[str]]:
        """Store whom the part type awaits, or end the wait: if that is nobody, or with `waiver`.

        Return the holders that had not presented, and all such stations. With `has_backup`, the
        cluster has the backup's decisions.
        """
        name, coordinator = archive.name, archive.coordinator
        key, hold_key = keys.COPY_WAITS + name, keys.HOLDS + name
        while True:
            snapshot = await coordinator.read_with_catalog([key, keys.AWAITED_NODES, hold_key])
            if not isinstance(stored := decode_copy_wait(snapshot.records, name), CopyWait):
                return None, []
            hold = snapshot.records.get(hold_key)
            if waiver is None and hold and hold.value == keys.RESTORE_HOLD:
                return stored, []  # The versions that list its stations are still to be restored.
            if (nodes := decode_awaited_nodes(snapshot.records)) is None:
                if waiver is None:
                    return stored, []
                raise ConflictError(
                    f"the restore of part_type={name!r} has not finished; repeat it"
                )
            holders, epoch_id = (
                list_holders(await RecordSet(archive).read_latest()),
                self._catalog.epoch_id,
            )
            station_ids = sorted(h.station_id for h in holders if h.presented_epoch_id != epoch_id)
            wait, records = summarize_holders(station_ids, nodes), []
            wait = replace(wait, awaits_backup=stored.awaits_backup and not has_backup)
            if wait == CopyWait():
                puts = encode_wait_boundary(name, None)
            elif waiver is not None:
                description = f"waived the copies of {describe_holders(wait)}"[:MAX_TEXT_LENGTH]
                records = [
                    replace(waiver, audit=AuditedAction(action="recovery", description=description))
                ]
                puts = encode_wait_boundary(name, "waived") | encode_record_puts(name, *records)
            elif wait == stored:
                return wait, station_ids
            else:
                puts = {key: msgspec.json.encode(wait)}
            conditions = {k: snapshot.get_revision(k) for k in (key, keys.AWAITED_NODES)}
            if (await coordinator.write_catalog(conditions, puts)).succeeded:
                if records:
                    await archive.replicate_entries(records)
                return (wait if wait != CopyWait() else None), station_ids

    async def reopen_wait(self, archive: Archive) -> None:
        """Await the holders that have just been listed, unless an operator has waived them all.

        The write also fails a concurrent count, which could end the wait without them.
        """
        await self._reopen_wait(archive.coordinator, archive.name)

    async def _reopen_wait(self, coordinator: Coordinator, name: str) -> None:
        key, channel_key = keys.COPY_WAITS + name, keys.CHANNELS + name
        reads = [key, channel_key, keys.HEADS + name, keys.PART_TYPES + name]
        while True:
            snapshot = await coordinator.transact(reads=[*reads, keys.AWAITED_NODES])
            stored, records = decode_copy_wait(snapshot.records, name), snapshot.records
            if stored == "waived" or (stored is None and keys.AWAITED_NODES not in records):
                return
            if keys.PART_TYPES + name not in records:  # It is deleted.
                return
            puts, checked_keys = {key: msgspec.json.encode(stored)}, [key]
            if stored is None or stored.awaits_only_nodes:
                state, head = decode_channel_state(records, name), decode_head(records, name)
                puts, checked_keys = encode_wait_boundary(name, CopyWait()), reads
                puts[channel_key] = msgspec.json.encode(suspend_until_presented(state, head))
            conditions = {k: snapshot.get_revision(k) for k in checked_keys}
            if (await coordinator.write_catalog(conditions, puts)).succeeded:
                return

    async def _resume_promotions(self, archive: Archive) -> None:
        state = self._catalog.channels.get(archive.name)
        is_repeated = state and state.suspension and state.suspension.is_repeated
        if is_repeated and not self._catalog.awaits_copies(archive.name):
            await self._promotions.resume_promotions(archive, None)

    async def count_holders(self, archive: Archive, *, has_backup: bool = False) -> None:
        """End the wait if every holder has presented its copies, and then the suspension."""
        await self._update_wait(archive, has_backup=has_backup)
        await self._resume_promotions(archive)

    async def waive_copies(
        self, archive: Archive, author: str, reason: str | None
    ) -> CopyWait | None:
        """End the wait, and return whom it awaited. Those stations are unlisted until they call."""
        wait, station_ids = await self._update_wait(archive, create_record(author, reason))
        await self._resume_promotions(archive)
        await gather_or_cancel(
            self._records.update_value(
                archive,
                format_holder_key(station_id),
                lambda _: Update(create_record(author, reason)),
                "waive a station's copies",
            )
            for station_id in station_ids
        )
        return wait

    # The loop

    def request_count(self, name: str) -> None:
        self._outdated_names.add(name)
        self._tasks.start_task(name, functools.partial(self._count_while_outdated, name))

    def _has_work(self, name: str) -> bool:
        part_type, state = self._catalog.part_types.get(name), self._catalog.channels.get(name)
        if part_type is None or part_type.group != self._coordinator.peers.member.group:
            return False
        if self._catalog.awaits_copies(name):
            return self._catalog.awaited_nodes is not None
        return bool(state and state.suspension and state.suspension.is_repeated)

    async def _count_while_outdated(self, name: str) -> None:
        message = None
        while name in self._outdated_names:
            self._outdated_names.remove(name)
            try:
                async with self._slots:
                    if self._has_work(name):
                        await self.count_holders(await self._archives.open_archive(name))
            except NotFoundError:  # The part type is deleted.
                pass
            except (RefbankError, OSError) as error:
                if message != (message := str(error)):
                    log_failure(f"counting the holders of {name}", error)
                self._outdated_names.add(name)
                await asyncio.sleep(_RETRY_SECONDS)

    async def follow_catalog(self) -> None:
        """Call it after each change of the catalog."""
        names = set(self._changes.take_names())
        if self._awaited_nodes != self._catalog.awaited_nodes:
            self._awaited_nodes = self._catalog.awaited_nodes
            names.update(self._catalog.copy_waits)
        for name in filter(self._has_work, names):
            self.request_count(name)
