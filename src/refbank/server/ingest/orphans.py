"""Finds, restores and discards orphans: acknowledged entries that the ledger has lost."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from refbank.banks.contributions import read_contribution
from refbank.errors import ConflictError
from refbank.protocol.ledger import Contribution, Retraction, Withdrawal
from refbank.protocol.messages import Member, Problem
from refbank.protocol.orphans import Orphan, OrphanRequest
from refbank.server.admission.backlog import Backlog
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.archive.entry_copies import EntriesByPartType
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ingest.ingest import Ingest
from refbank.server.ledger.tail import Entry, format_entry_keys, get_contribution_id
from refbank.server.ledger.unmatched_retractions import find_unmatched_retraction
from refbank.storage.blobs import MissingBlobError

ORPHANS_PATH = "/internal/orphans"
SEARCH_INTERVAL_SECONDS = 10.0

logger = logging.getLogger(__name__)


@dataclass
class OrphanEntries:
    """The entries that the ledger lacks for one contribution."""

    part_type: str
    contribution_id: str
    contribution: Contribution | None = None
    retraction: Retraction | None = None
    withdrawals: dict[str, Withdrawal] = field(default_factory=dict)  # by withdrawal ID
    node_ids: set[str] = field(default_factory=set)

    def create_message(self) -> Orphan:
        return Orphan(
            part_type=self.part_type,
            contribution_id=self.contribution_id,
            receipt=self.contribution.receipt if self.contribution else None,
            retraction=self.retraction,
            withdrawals=tuple(self.withdrawals.values()),
            node_ids=tuple(sorted(self.node_ids)),
        )


def combine_entries(by_node: Mapping[str, Mapping[str, Sequence[Entry]]]) -> list[OrphanEntries]:
    """Pair each contribution with its retraction; order them by time of acknowledgement."""
    combined: dict[tuple[str, str], OrphanEntries] = {}
    for node_id, by_part_type in by_node.items():
        for name, entries in by_part_type.items():
            for entry in entries:
                key = (name, get_contribution_id(entry))
                item = combined.setdefault(key, OrphanEntries(*key))
                item.node_ids.add(node_id)
                if isinstance(entry, Contribution):
                    item.contribution = item.contribution or entry
                elif isinstance(entry, Withdrawal):
                    item.withdrawals.setdefault(entry.withdrawal_id, entry)
                else:
                    item.retraction = item.retraction or entry
    return sorted(
        combined.values(),
        key=lambda x: (
            x.part_type,
            x.contribution.receipt.acknowledged_at if x.contribution else 0,
        ),
    )


class Orphans:
    def __init__(self, coordinator: Coordinator, archives: Archives, backlog: Backlog) -> None:
        self._coordinator, self._archives, self._backlog = coordinator, archives, backlog
        self._catalog, self._peers = coordinator.catalog, coordinator.peers

    # This node

    def list_problems(self) -> Iterator[Problem]:
        for archive in self._archives.list_opened():
            if archive.orphans:
                message = (
                    f"{self._peers.member.node_id} keeps {len(archive.orphans)} acknowledged "
                    f"contributions or retractions that part_type={archive.name!r} has lost; run "
                    "`refbank orphans list`, then `restore` or `discard`"
                )
                yield Problem("orphaned_data", archive.name, message)

    async def search_unmaintained(self) -> None:
        """Look for orphans in the directories that no regular repair visits."""
        if await asyncio.to_thread(self._archives.list_unmaintained_ids):
            await self._coordinator.refresh_catalog()
            for part_type_id in await asyncio.to_thread(self._archives.list_unmaintained_ids):
                await (await self._archives.open_directory(part_type_id)).reconcile_copies()

    async def find_own_orphans(self) -> EntriesByPartType:
        await self._coordinator.refresh_catalog()
        await self.search_unmaintained()
        for name in self._archives.list_stored_names():
            await (await self._archives.open_archive(name)).reconcile_copies()
        for archive in self._archives.list_opened():
            if archive.orphans and not await asyncio.to_thread(archive.copies.list_entries):
                archive.orphans = []
        return {a.name: a.orphans for a in self._archives.list_opened() if a.orphans}

    async def discard_own_orphans(self, name: str, contribution_ids: Collection[str]) -> None:
        """Delete the copies. Garbage collection deletes their blobs after the next version."""
        orphans = (await self.find_own_orphans()).get(name, [])
        if entries := [e for e in orphans if get_contribution_id(e) in contribution_ids]:
            part_type = self._catalog.part_types.get(name)
            directory_name = part_type.part_type_id if part_type else name
            archive = await self._archives.open_directory(directory_name)
            await asyncio.to_thread(archive.copies.delete_entries, entries)
            await archive.reconcile_copies()
            logger.warning("discarded orphans", extra={"fields": {"entries": entries}})

    # The cluster

    async def _gather_orphans(self) -> list[OrphanEntries]:
        """Ask every live storage node whose disk works."""

        async def request_orphans(member: Member) -> EntriesByPartType:
            body = await self._peers.call_peer(member, "GET", ORPHANS_PATH)
            return msgspec.json.decode(body, type=EntriesByPartType)

        members = [
            member
            for member in self._catalog.list_members()
            if member.group and (state := self._peers.get_state(member)) and state.can_write
        ]
        replies = await asyncio.gather(*map(request_orphans, members))
        return combine_entries({m.node_id: r for m, r in zip(members, replies, strict=True)})

    async def _select_orphans(self, name: str, request: OrphanRequest) -> list[OrphanEntries]:
        selected_keys = {(name, contribution_id) for contribution_id in request.contribution_ids}
        orphans = await self._gather_orphans()
        return [item for item in orphans if (item.part_type, item.contribution_id) in selected_keys]

    async def list_orphans(self) -> list[Orphan]:
        return [item.create_message() for item in await self._gather_orphans()]

    async def discard_orphans(self, name: str, request: OrphanRequest) -> list[Orphan]:
        orphans = await self._select_orphans(name, request)
        for node_id in {node_id for item in orphans for node_id in item.node_ids}:
            member, path = self._catalog.members[node_id], f"{ORPHANS_PATH}/{name}/discard"
            await self._peers.call_peer(member, "POST", path, message=request)
        return [item.create_message() for item in orphans]

    async def restore_orphans(
        self, archive: Archive, ingest: Ingest, request: OrphanRequest
    ) -> list[Orphan]:
        """Append the orphans to the tail. Raises ConflictError, at the end, if some cannot be."""
        orphans, failures = await self._select_orphans(archive.name, request), []
        for item in orphans:
            try:
                await self._fetch_contribution(archive, item)
                while not await self._append_entries(archive, ingest, item):
                    pass
            except ConflictError as error:
                failures.append(f"contribution_id={item.contribution_id!r} {error}")
        await self._gather_orphans()  # Each node updates its report.
        if failures:
            raise ConflictError(
                f"restored {len(orphans) - len(failures)} of {len(orphans)} orphans: "
                + "; ".join(failures[:10])
            )
        return [item.create_message() for item in orphans]

    async def _fetch_contribution(self, archive: Archive, item: OrphanEntries) -> None:
        if (contribution := item.contribution) is None:
            return
        try:
            vectors = await archive.fetcher.run_with_blobs(
                lambda: asyncio.to_thread(
                    read_contribution, archive.store.blobs, contribution.blob
                ),
                min(item.node_ids),
            )
        except MissingBlobError:
            raise ConflictError("has no intact vectors on any reachable node") from None
        if vectors.shape[1] != archive.part_type.dimension:
            raise ConflictError(
                f"has dimension={vectors.shape[1]}; expected {archive.part_type.dimension}"
            )
        station_id = contribution.receipt.station_id
        await self._backlog.admit_upload(archive, station_id, item.contribution_id, vectors)

    async def _append_entries(self, archive: Archive, ingest: Ingest, item: OrphanEntries) -> bool:
        """Append a contribution and its retraction together, so that no version has only the
        contribution. Return False if the ledger has changed meanwhile."""
        name, contribution_id = archive.name, item.contribution_id
        entry_key = keys.format_contribution_key(name, contribution_id)
        retraction_key = keys.format_retraction_key(name, contribution_id)
        sequence_keys = format_entry_keys(name, item.contribution)[1:] if item.contribution else []
        unmatched_key = keys.format_unmatched_key(name, contribution_id)
        tail_keys = [
            entry_key,
            retraction_key,
            keys.format_withdrawal_prefix(name, contribution_id),
        ]
        snapshot = await ingest.read_ledger([*tail_keys, unmatched_key, *sequence_keys])
        record = await ingest.find_record(snapshot, contribution_id)
        entries: list[Entry] = []
        reset_keys: list[str] = []
        if record is None:
            if item.contribution is None:
                raise ConflictError("is a retraction of a contribution that the ledger lacks")
            entries.append(item.contribution)
            reset_keys = await archive.replicate_blobs(
                [item.contribution.blob], archive.version, wait_for_all=False
            )
        is_retracted = record is not None and record.retraction is not None
        unmatched = find_unmatched_retraction(snapshot.records, name, contribution_id)
        if (retraction := item.retraction or unmatched) is not None and not is_retracted:
            entries.insert(0, retraction)
        recorded_ids = {other.withdrawal_id for other in record.withdrawals} if record else ()
        entries[:0] = [w for key, w in item.withdrawals.items() if key not in recorded_ids]
        if not entries:
            return True
        # The station may since have used the sequence for other vectors, which keep its key.
        puts = {
            key: msgspec.json.encode(entry)
            for entry in entries
            for key in format_entry_keys(name, entry)
            if key not in snapshot.records
        }
        if not await ingest.append_to_tail(snapshot, puts, [*reset_keys, unmatched_key]):
            return False
        await archive.replicate_entries(entries)
        logger.info("restored an orphan", extra={"fields": item.create_message()})
        return True
