"""Finds, restores and discards orphans: acknowledged entries that the ledger has lost."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from refbank.banks.contributions import read_contribution
from refbank.banks.origins import read_origins
from refbank.errors import ConflictError, InvalidInputError, NotFoundError, RefbankError
from refbank.protocol.ledger import Contribution, Retraction, Withdrawal
from refbank.protocol.messages import Member, Problem
from refbank.protocol.orphans import Orphan, OrphanRequest
from refbank.protocol.part_type_ids import get_part_type_name
from refbank.protocol.withdrawals import MAX_WITHDRAWN_CONTRIBUTION_COUNT, MAX_WITHDRAWN_ROW_COUNT
from refbank.server.admission.backlog import Backlog
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.archive.entry_copies import EntriesByPartType
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.orphan_markers import may_need_upgrade
from refbank.server.ingest.ingest import Ingest
from refbank.server.ledger.held_uploads import decode_deferred_withdrawals
from refbank.server.ledger.ingest_decision import Upload
from refbank.server.ledger.tail import Entry, format_entry_keys, get_contribution_id
from refbank.server.ledger.unmatched_retractions import find_unmatched_retraction
from refbank.server.ledger.withdrawn_approvals import create_late_withdrawals
from refbank.storage.blobs import MissingBlobError
from refbank.storage.metadata import TransactionResult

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


async def read_upload(archive: Archive, contribution: Contribution) -> Upload:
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


def select_withdrawals(
    withdrawals: list[Withdrawal], *, is_with_contribution: bool
) -> list[Withdrawal]:
    """Return the first of `withdrawals` that fit one metadata transaction.

    No version may have a contribution with its withdrawn rows. So if they do not all fit beside
    it, return their merged rows as withdrawals that each fit one transaction.
    """
    row_counts = itertools.accumulate(len(item.row_indices) for item in withdrawals)
    count = max(sum(row_count <= MAX_WITHDRAWN_ROW_COUNT for row_count in row_counts), 1)
    batch = withdrawals[: min(count, MAX_WITHDRAWN_CONTRIBUTION_COUNT)]
    if batch == withdrawals or not is_with_contribution:
        return batch
    indices = sorted({index for item in withdrawals for index in item.row_indices})
    size = MAX_WITHDRAWN_ROW_COUNT
    return [
        msgspec.structs.replace(batch[0], row_indices=tuple(indices[i : i + size]), approval=None)
        for i in range(0, len(indices), size)
    ]


async def _stage_withdrawal(
    archive: Archive, snapshot: TransactionResult, withdrawal: Withdrawal
) -> bool:
    """Make `withdrawal` join the tail with its contribution. False if `snapshot` is outdated."""
    name, contribution_id = archive.name, withdrawal.contribution_id
    key = keys.format_staged_prefix(name, contribution_id) + withdrawal.withdrawal_id
    checked_keys = [keys.HEADS + name, keys.format_contribution_key(name, contribution_id)]
    result = await archive.coordinator.transact(
        conditions={k: snapshot.get_revision(k) for k in checked_keys},
        puts={key: msgspec.json.encode(withdrawal)},
    )
    return result.succeeded


class Orphans:
    def __init__(self, coordinator: Coordinator, archives: Archives, backlog: Backlog) -> None:
        self._coordinator, self._archives, self._backlog = coordinator, archives, backlog
        self._catalog, self._peers = coordinator.catalog, coordinator.peers

    # This node

    def _get_known_orphans(self) -> EntriesByPartType:
        """A deleted first part type's ID equals the name of its successor, so they share a key."""
        orphans = dict(self._archives.retained_orphans)
        for archive in self._archives.list_opened():
            if archive.orphans:
                orphans[archive.name] = orphans.get(archive.name, []) + archive.orphans
        return orphans

    def list_problems(self) -> Iterator[Problem]:
        for name, orphans in self._get_known_orphans().items():
            message = (
                f"{self._peers.member.node_id} keeps {len(orphans)} acknowledged "
                f"contributions or retractions that part_type={name!r} has lost; run "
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
        record_removals: Callable[[str, Sequence[Entry]], Awaitable[None]],
    ) -> None:
        """Delete the copies. Garbage collection deletes their blobs after the next version."""
        orphans = (await self.find_own_orphans()).get(name, [])
        if entries := [e for e in orphans if get_contribution_id(e) in contribution_ids]:
            if removals := [e for e in entries if not isinstance(e, Contribution)]:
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
        """Ask every live storage node whose disk works, and whose release can read the ledger."""

        async def request_orphans(member: Member) -> EntriesByPartType:
            body = await self._peers.call_peer(member, "GET", ORPHANS_PATH)
            return msgspec.json.decode(body, type=EntriesByPartType)

        await self._coordinator.refresh_catalog()
        members = [
            member
            for member in self._catalog.list_members()
            if member.group
            and (state := self._peers.get_state(member))
            and state.can_write
            and not may_need_upgrade(state)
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
        orphans, failures = await self._select_orphans(archive.name, request), {}
        for item in orphans:
            try:
                await self._fetch_contribution(archive, item)
                while not await self._append_entries(archive, ingest, item):
                    pass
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

    async def _fetch_contribution(self, archive: Archive, item: OrphanEntries) -> None:
        if (contribution := item.contribution) is None:
            return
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

    async def _append_entries(self, archive: Archive, ingest: Ingest, item: OrphanEntries) -> bool:
        """Append a contribution and its retraction together, so that no version has only the
        contribution. Return False if entries remain, or if the ledger has changed meanwhile."""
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
        deferred_key = keys.format_deferred_withdrawals_key(name, contribution_id)
        rejected_key = keys.format_rejected_key(name, contribution_id)
        checked_keys = [unmatched_key, deferred_key, rejected_key]
        if item.contribution is not None:
            checked_keys.append(keys.format_quota_key(name, item.contribution.receipt.station_id))
        snapshot = await ingest.read_ledger([*tail_keys, *checked_keys, *sequence_keys])
        record = await ingest.find_record(snapshot, contribution_id)
        entries: list[Entry] = []
        reset_keys: list[str] = []
        if record is None:
            if item.contribution is None:
                raise ConflictError("is a retraction of a contribution that the ledger lacks")
            if rejected_key in snapshot.records:
                raise ConflictError("was rejected in a review; discard it")
            entries.append(msgspec.structs.replace(item.contribution, was_orphan=True))
            reset_keys = await archive.replicate_blobs(
                [item.contribution.blob], archive.version, wait_for_all=False
            )
        is_retracted = record is not None and record.retraction is not None
        unmatched = find_unmatched_retraction(snapshot.records, name, contribution_id)
        if (retraction := item.retraction or unmatched) is not None and not is_retracted:
            entries.insert(0, retraction)
        recorded_ids = {other.withdrawal_id for other in record.withdrawals} if record else ()
        withdrawals = [w for key, w in item.withdrawals.items() if key not in recorded_ids]
        if record is None and item.contribution is not None:
            deferred = decode_deferred_withdrawals(snapshot.records, name, contribution_id)
            withdrawals += [w for w in deferred if w.withdrawal_id not in item.withdrawals]
            upload = await read_upload(archive, item.contribution)
            withdrawals += await create_late_withdrawals(
                archive.coordinator, snapshot, upload, withdrawals
            )
        batch = select_withdrawals(withdrawals, is_with_contribution=record is None)
        if sum(len(withdrawal.row_indices) for withdrawal in batch) > MAX_WITHDRAWN_ROW_COUNT:
            for withdrawal in batch[1:]:
                if not await _stage_withdrawal(archive, snapshot, withdrawal):
                    return False
            batch = batch[:1]
        entries[:0] = batch
        if not entries:
            return True
        # The station may since have used the sequence for other vectors, which keep its key.
        puts = {
            key: msgspec.json.encode(entry)
            for entry in entries
            for key in format_entry_keys(name, entry)
            if key not in snapshot.records
        }
        deletes = [deferred_key] * (record is None)
        if not await ingest.append_to_tail(snapshot, puts, [*reset_keys, *checked_keys], deletes):
            return False
        await archive.replicate_entries(entries)
        fields = {
            "part_type": name,
            "contribution_id": contribution_id,
            "entry_count": len(entries),
        }
        logger.info("restored an orphan", extra={"fields": fields})
        return batch == withdrawals
