"""Finds, restores and discards orphans: acknowledged entries that the ledger has lost."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
import sys
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from refbank.banks.contributions import read_contribution
from refbank.banks.origins import read_origins
from refbank.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    OverloadedError,
    RefbankError,
)
from refbank.protocol.backups import UploadState
from refbank.protocol.ledger import Contribution, Removal, compute_contribution_id
from refbank.protocol.limits import validate_digest
from refbank.protocol.messages import Member, Problem
from refbank.protocol.orphans import Orphan, OrphanRequest, describe_stations
from refbank.protocol.part_type_ids import get_part_type_name
from refbank.protocol.removals import select_retractions, select_withdrawals
from refbank.server.admission.backlog import Backlog
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.archive.entry_copies import EntriesByPartType
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ingest.ingest import Ingest, list_upload_keys
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.ledger.ingest_decision import Upload
from refbank.server.ledger.snapshot import list_removal_keys
from refbank.server.ledger.tail import Entry, get_contribution_id, select_removals
from refbank.storage.blobs import MissingBlobError

ORPHANS_PATH = "/internal/orphans"
ORPHAN_BLOB_PATH = ORPHANS_PATH + "/{part_type_id}/blobs/{digest}"
SEARCH_INTERVAL_SECONDS = 10.0

logger = logging.getLogger(__name__)


@dataclass
class OrphanEntries:
    """The entries that the ledger lacks for one contribution."""

    part_type: str
    contribution_id: str
    contribution: Contribution | None = None
    removals: list[Removal] = field(default_factory=list)
    node_ids: set[str] = field(default_factory=set)

    def create_message(self) -> Orphan:
        return Orphan(
            part_type=self.part_type,
            contribution_id=self.contribution_id,
            receipt=self.contribution.receipt if self.contribution else None,
            retraction=next(iter(select_retractions(self.removals)), None),
            withdrawals=select_withdrawals(self.removals),
            node_ids=tuple(sorted(self.node_ids)),
        )


def combine_entries(by_node: Mapping[str, Mapping[str, Sequence[Entry]]]) -> list[OrphanEntries]:
    """Pair each contribution with its removals; order them by time of acknowledgement."""
    combined: dict[tuple[str, str], OrphanEntries] = {}
    for node_id, by_part_type in by_node.items():
        for name, entries in by_part_type.items():
            for entry in entries:
                key = (name, get_contribution_id(entry))
                item = combined.setdefault(key, OrphanEntries(*key))
                item.node_ids.add(node_id)
                if isinstance(entry, Contribution):
                    item.contribution = item.contribution or entry
                else:
                    item.removals = select_removals([*item.removals, entry])
    return sorted(
        combined.values(),
        key=lambda x: (
            x.part_type,
            x.contribution.receipt.acknowledged_at if x.contribution else 0,
        ),
    )


async def _read_upload(archive: Archive, contribution: Contribution) -> Upload:
    receipt, blobs = contribution.receipt, archive.store.blobs
    return Upload(
        part_type=archive.name,
        station_id=receipt.station_id,
        sequence=receipt.sequence,
        digest=receipt.digest,
        row_count=receipt.row_count,
        residual_radius=contribution.residual_radius,
        origins=await archive.fetcher.read_locally(read_origins, blobs, contribution.blob),
    )


async def _append_contribution(archive: Archive, ingest: Ingest, orphan: Contribution) -> None:
    upload = await _read_upload(archive, orphan)
    entry, key = msgspec.structs.replace(orphan, was_orphan=True), upload.contribution_id
    while True:
        snapshot = await ingest.read_ledger(list_upload_keys(upload))
        if await archive.fetcher.read_locally(snapshot.count_rows, [key]):
            return
        removals = await archive.fetcher.read_locally(snapshot.find_removals, [key])
        is_rejected = any(item.kind == "rejection" for item in removals)
        if is_rejected or keys.format_rejected_key(archive.name, key) in snapshot.records:
            raise ConflictError("was rejected in a review; discard it")
        if await ingest.append_contribution(snapshot, upload, entry):
            logger.info("restored an orphan", extra={"fields": orphan.receipt})
            return


class Orphans:
    def __init__(self, coordinator: Coordinator, archives: Archives, backlog: Backlog) -> None:
        self._coordinator, self._archives, self._backlog = coordinator, archives, backlog
        self._catalog, self._peers = coordinator.catalog, coordinator.peers

    # This node

    def _get_known_orphans(self) -> EntriesByPartType:
        """A deleted first part type's ID equals the name of its successor, so they share a key."""
        orphans = dict(self._archives.retained_orphans)
        for archive in self._archives.list_with_orphans():
            if archive.orphans:
                orphans[archive.name] = orphans.get(archive.name, []) + archive.orphans
        return orphans

    def list_problems(self) -> Iterator[Problem]:
        for name, orphans in self._get_known_orphans().items():
            stations = describe_stations(e for e in orphans if isinstance(e, Contribution))
            message = (
                f"{self._peers.member.node_id} keeps {len(orphans)} acknowledged "
                f"contributions or retractions that part_type={name!r} has lost"
                f"{stations and f' ({stations})'}; run "
                "`refbank orphans list`, then `restore` or `discard`"
            )
            yield Problem("orphaned_data", name, message)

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
        await self._archives.delete_directories()
        return self._get_known_orphans()

    async def discard_own_orphans(
        self,
        name: str,
        contribution_ids: Collection[str],
        record_removals: Callable[[str, Sequence[Removal]], Awaitable[None]],
    ) -> None:
        """Delete the copies. Garbage collection deletes their blobs after the next version."""
        orphans = (await self.find_own_orphans()).get(name, [])
        if entries := [e for e in orphans if get_contribution_id(e) in contribution_ids]:
            if removals := select_removals(entries):
                await record_removals(get_part_type_name(name), removals)
            for archive in self._archives.list_opened():
                if archive.name == name and (own := set(archive.orphans).intersection(entries)):
                    await asyncio.to_thread(archive.copies.delete_entries, list(own))
                    await archive.reconcile_copies()
            if name in self._archives.retained_orphans:
                copies = self._archives.open_retained_orphans(name).copies
                await asyncio.to_thread(copies.delete_entries, entries)
                await self._archives.delete_directories()
            logger.warning("discarded orphans", extra={"fields": {"entries": entries}})

    async def read_own_blob(self, part_type_id: str, digest: str) -> memoryview:
        """Raise NotFoundError without an intact copy, which a peer can tell from an outage."""
        with contextlib.suppress(MissingBlobError):
            if part_type_id in self._archives.retained_orphans:
                retained = self._archives.open_retained_orphans(part_type_id)
                return await asyncio.to_thread(retained.read_blob, digest)
            for archive in self._archives.list_opened():
                if archive.part_type_id == part_type_id:
                    return await asyncio.to_thread(archive.store.blobs.read, digest)
        raise NotFoundError(f"part_type_id={part_type_id!r} has no intact blob {digest}")

    # The cluster

    async def _gather_orphans(self) -> list[OrphanEntries]:
        """Ask every live storage node whose disk works."""

        async def request_orphans(member: Member) -> EntriesByPartType:
            body = await self._peers.call_peer(member, "GET", ORPHANS_PATH)
            return msgspec.json.decode(body, type=EntriesByPartType)

        await self._coordinator.refresh_catalog()
        members = [
            member
            for member in self._catalog.list_members()
            if member.group and (state := self._peers.get_state(member)) and state.can_write
        ]
        replies = await asyncio.gather(*map(request_orphans, members))
        return combine_entries({m.node_id: r for m, r in zip(members, replies, strict=True)})

    async def _select_orphans(self, name: str, request: OrphanRequest) -> list[OrphanEntries]:
        selected_keys = {
            (request.part_type_id or name, contribution_id)
            for contribution_id in request.contribution_ids
        }
        orphans = await self._gather_orphans()
        return [item for item in orphans if (item.part_type, item.contribution_id) in selected_keys]

    async def list_orphans(self) -> list[Orphan]:
        return [item.create_message() for item in await self._gather_orphans()]

    async def discard_orphans(
        self,
        name: str,
        request: OrphanRequest,
        record_discard: Callable[[list[str]], Awaitable[None]] | None = None,
    ) -> list[Orphan]:
        """`record_discard` gets their IDs first, since no repetition finds a deleted orphan."""
        orphans = await self._select_orphans(name, request)
        if orphans and record_discard:
            await record_discard([item.contribution_id for item in orphans])
        for node_id in {node_id for item in orphans for node_id in item.node_ids}:
            member, path = self._catalog.members[node_id], f"{ORPHANS_PATH}/{name}/discard"
            await self._peers.call_peer(member, "POST", path, message=request)
        return [item.create_message() for item in orphans]

    async def restore_orphans(
        self, archive: Archive, ingest: Ingest, request: OrphanRequest
    ) -> list[Orphan]:
        """Append the orphans to the tail. Raises ConflictError, at the end, if some cannot be."""
        orphans, failures = await self._select_orphans(archive.name, request), {}
        for item in orphans:
            try:
                # They come first, so that no version has the contribution without them.
                await RemovalSet(archive).add_removals(item.removals)
                if item.contribution is not None:
                    await self._fetch_contribution(archive, item, item.contribution)
                    await _append_contribution(archive, ingest, item.contribution)
            except (ConflictError, InvalidInputError) as error:
                failures[item.contribution_id] = f"contribution_id={item.contribution_id!r} {error}"
        # Another directory's history never lists the entries.
        if (request.part_type_id or archive.name) != archive.part_type_id:
            ids = [item.contribution_id for item in orphans if item.contribution_id not in failures]
            restored = msgspec.structs.replace(request, contribution_ids=ids)
            await self.discard_orphans(archive.name, restored)
        await self._gather_orphans()  # Each node updates its report.
        if failures:
            raise ConflictError(
                f"restored {len(orphans) - len(failures)} of {len(orphans)} orphans: "
                + "; ".join(list(failures.values())[:10])
            )
        return [item.create_message() for item in orphans]

    async def adopt_upload(
        self,
        archive: Archive,
        ingest: Ingest,
        entry: Contribution,
        content: memoryview,
        as_orphan: bool,
    ) -> UploadState:
        """Take a lost upload from a backup or an old disk. `content` is its blob, or empty."""
        name, receipt, key = archive.name, entry.receipt, entry.receipt.contribution_id
        if key != compute_contribution_id(name, receipt.station_id, receipt.digest):
            raise InvalidInputError(f"contribution_id={key!r} is not one of part_type={name!r}")
        validate_digest(entry.blob)
        snapshot = await ingest.read_ledger(
            [keys.format_contribution_key(name, key), *list_removal_keys(name)]
        )
        if await archive.fetcher.read_locally(snapshot.count_rows, [key]):
            return "acknowledged"
        removals = await archive.fetcher.read_locally(snapshot.find_removals, [key])
        if as_orphan and any(item.kind != "withdrawal" for item in removals):
            return "removed"
        if not as_orphan and self._catalog.awaits_first_version(name):
            raise OverloadedError(f"part_type={name!r} first publishes its restored bank")
        if content:
            await archive.collector.protect_blobs([entry.blob], archive.version)
            digest, _ = await archive.write_new_blob([content])
            if digest != entry.blob:
                raise InvalidInputError(f"the blob has the digest {digest}; expected {entry.blob}")
        if content and not as_orphan:
            item = OrphanEntries(name, key, entry, node_ids={self._peers.member.node_id})
            try:
                await self._fetch_contribution(archive, item, entry)
                await _append_contribution(archive, ingest, entry)
                return "acknowledged"
            except (ConflictError, InvalidInputError) as error:
                logger.warning("cannot restore contribution_id=%s: %s", key, error)
        copies = archive.copies
        if content:
            await archive.replicate_entries([entry])
        await asyncio.to_thread(copies.write_entries, [entry])
        # Whatever its epoch, a later recovery must leave the decision to the operator.
        await asyncio.to_thread(
            lambda: copies.update_undecided([*copies.read_undecided(), entry], sys.maxsize)
        )
        await archive.reconcile_copies()
        return "orphan"

    async def _copy_from_holders(self, archive: Archive, item: OrphanEntries, digest: str) -> None:
        """Store the blob if one of `item.node_ids` has it. Otherwise raise any transfer error."""
        errors, blobs = [], archive.store.blobs
        part_type_ids = {item.part_type, archive.part_type_id}
        for node_id, part_type_id in itertools.product(item.node_ids, part_type_ids):
            if digest in blobs:
                return
            path = ORPHAN_BLOB_PATH.format(part_type_id=part_type_id, digest=digest)
            try:
                body = await self._peers.call_peer(self._catalog.members[node_id], "GET", path)
                await asyncio.to_thread(blobs.write, [body])
            except NotFoundError:
                continue
            except RefbankError as error:
                errors.append(error)
        if errors and digest not in blobs:
            raise errors[0]

    async def _fetch_contribution(
        self, archive: Archive, item: OrphanEntries, contribution: Contribution
    ) -> None:
        try:
            await archive.fetcher.fetch_blobs([contribution.blob], min(item.node_ids))
        except MissingBlobError:  # It is under another part type ID, or a transfer has failed.
            await self._copy_from_holders(archive, item, contribution.blob)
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
        await self._backlog.admit_upload(
            archive, station_id, item.contribution_id, vectors, is_screened=False
        )
