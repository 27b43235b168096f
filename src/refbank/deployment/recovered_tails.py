"""Rebuilds the ledgers' tails from an old store and from the surviving nodes' entry copies."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from refbank.banks.contributions import read_contribution
from refbank.deployment.recovered_channels import recover_channel
from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.channels import ChannelState
from refbank.protocol.ledger import Contribution, Removal
from refbank.protocol.limits import PAGE_SIZE
from refbank.protocol.messages import Member
from refbank.protocol.removals import convert_to_stored
from refbank.quorum import is_majority
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.archive.entry_copies import (
    ENTRY_COPIES_PATH,
    MISSING_BLOBS_PATH,
    PART_TYPES_DIRECTORY_NAME,
    EntriesByPartType,
    NodeCopies,
    exclude_pending,
    exclude_published,
    get_entry_key,
    read_all_copies,
)
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6, Catalog, Head
from refbank.server.cluster.peers import Peers
from refbank.server.ledger.snapshot import LedgerSnapshot
from refbank.server.ledger.tail import (
    Entry,
    Tail,
    encode_entries,
    format_entry_keys,
    get_contribution_id,
    get_entry_time,
    select_records,
    select_removals,
)
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.storage.metadata import Record, TransactionResult
from refbank.storage.packs import decode_digests


def order_entries(old_entries: Sequence[Entry], copies: Iterable[Entry]) -> list[Entry]:
    """Return each entry once, contributions first. The old store's entries keep their order."""
    unique: dict[tuple[str, str], Entry] = {}
    for entry in [*old_entries, *sorted(copies, key=get_entry_time)]:
        unique.setdefault(get_entry_key(entry), entry)
    return sorted(unique.values(), key=lambda entry: not isinstance(entry, Contribution))


@dataclass
class RecoveredTails:
    entries: EntriesByPartType = field(default_factory=dict)  # in ledger order
    dropped: list[Entry] = field(default_factory=list)
    unread_node_ids: set[str] = field(default_factory=set)
    incomplete_part_types: list[str] = field(default_factory=list)
    lost_heads: dict[str, Head] = field(default_factory=dict)  # by part type
    channels: dict[str, ChannelState] = field(default_factory=dict)  # likewise

    def encode_values(self) -> dict[str, bytes]:
        """Return the tails' records, in the order in which they must be written."""
        values: dict[str, bytes] = {}
        for name, entries in self.entries.items():
            for entry in entries:
                # After an earlier recovery, two acknowledged contributions can share a sequence.
                for key in format_entry_keys(name, entry):
                    values.setdefault(key, msgspec.json.encode(entry))
            if not all(isinstance(entry, Contribution) for entry in entries):
                values[keys.format_removal_revision_key(name)] = b"1"
            if select_removals(entries):
                values[keys.REMOVAL_MARKERS + name] = b"1"  # The recovered catalog may lack it.
        return values


class TailRecovery:
    def __init__(
        self,
        catalog: Catalog,
        peers: Peers,
        archives: Archives,
        directories: Mapping[str, Path],
        node_catalogs: Mapping[str, Catalog],
    ) -> None:
        """`directories` has the data directories of this node and of stopped local ones."""
        self._catalog, self._peers, self._archives = catalog, peers, archives
        self._directories, self._node_catalogs = directories, node_catalogs

    async def _open_archive(self, name: str) -> Archive:
        """Return the archive of `name`, with its history index at exactly the catalog's head."""
        archive = await self._archives.open_archive(name)
        subdirectory = Path(PART_TYPES_DIRECTORY_NAME, archive.part_type_id, "blobs")
        paths = [directory / subdirectory for directory in self._directories.values()]
        archive.fetcher.local_sources = [BlobStore(path) for path in paths if path.is_dir()]
        await archive.reset_history(self._catalog.heads.get(name))
        return archive

    async def _find_missing_blobs(self, member: Member, name: str, digests: list[str]) -> list[str]:
        if digests and member.node_id not in self._directories:
            with contextlib.suppress(RefbankError):  # It is down.
                path = MISSING_BLOBS_PATH.format(part_type=name)
                body = await self._peers.call_peer(member, "POST", path, message=digests)
                return msgspec.json.decode(body, type=list[str])
        return digests

    async def _check_other_group(self, archive: Archive, members: Sequence[Member]) -> None:
        """Raise MissingBlobError unless a survivor has each permanent blob. They stay there."""
        for _, batch in await asyncio.to_thread(
            list, archive.store.history.iterate_permanent_blobs(0)
        ):
            for start in range(0, len(batch), PAGE_SIZE):
                digests = decode_digests(batch[start : start + PAGE_SIZE])
                for source in archive.fetcher.local_sources:
                    digests = await asyncio.to_thread(source.find_missing, digests)
                for member in members:
                    digests = await self._find_missing_blobs(member, archive.name, digests)
                await archive.fetcher.fetch_blobs(digests)  # from nodes that cannot list them

    def _revert_to_group_head(self, name: str) -> bool:
        """Use the newest head that the part type's own group knows, if that is an older one.

        Snapshots of another group can be later, and then name a version that no disk has.
        """
        part_type, heads = self._catalog.part_types[name], self._catalog.heads
        members = self._catalog.list_group(part_type.group)
        catalogs = [
            catalog
            for member in members
            if (catalog := self._node_catalogs.get(member.node_id)) and catalog.has_members_record
        ]
        # The other voters of this node's group must be stopped, so they cannot be asked.
        if len(catalogs) < len(members) and part_type.group != self._peers.member.group:
            return False
        group_heads = [
            catalog.heads[name]
            for catalog in catalogs
            if name in catalog.heads
            and catalog.part_types[name].part_type_id == part_type.part_type_id
        ]
        if name not in heads or any(head.version >= heads[name].version for head in group_heads):
            return False
        del heads[name]
        if group_heads:
            heads[name] = max(group_heads, key=lambda head: head.version)
        return True

    async def _fetch_published_blobs(
        self, name: str, by_node: Mapping[str, NodeCopies]
    ) -> Head | None:
        """Return the head that had to be given up, if any."""
        head = self._catalog.heads.get(name)
        while True:
            try:
                archive = await self._open_archive(name)
                if archive.is_in_group:
                    await archive.fetch_permanent_blobs()
                else:
                    survivors = [m for m in archive.list_holders() if by_node[m.node_id].entries]
                    await self._check_other_group(archive, survivors)
                return None if head == self._catalog.heads.get(name) else head
            except MissingBlobError as error:
                if self._revert_to_group_head(name):
                    continue
                raise UnavailableError(
                    f"no reachable node has blob {error.digest} of a published version of "
                    f"part_type={name!r}; start the other survivors, or restore a backup"
                ) from error

    async def _read_copies(self, member: Member) -> NodeCopies:
        with contextlib.suppress(RefbankError, OSError):
            if directory := self._directories.get(member.node_id):
                return await asyncio.to_thread(read_all_copies, directory)
            body = await self._peers.call_peer(member, "GET", ENTRY_COPIES_PATH)
            return msgspec.json.decode(body, type=NodeCopies)
        return NodeCopies()

    async def _has_vectors(self, archive: Archive, contribution: Contribution) -> bool:
        try:
            vectors = await archive.fetcher.read_locally(
                read_contribution, archive.store.blobs, contribution.blob
            )
        except MissingBlobError:
            return False
        return bool(vectors.shape[1] == archive.part_type.dimension)

    async def _select_entries(
        self, name: str, entries: Sequence[Entry], old_records: Mapping[str, Record]
    ) -> tuple[list[Entry], list[Entry]]:
        """Split the unpublished `entries` into the new tail, and those that it cannot have."""
        archive, update = await self._open_archive(name), self._catalog.create_update((0, 0))
        unpublished = exclude_published(entries, archive.store.history, archive.version)
        kept = [
            entry
            for entry in unpublished
            if not isinstance(entry, Contribution) or await self._has_vectors(archive, entry)
        ]
        with contextlib.suppress(MissingBlobError):  # That of a replaced record may be deleted.
            await archive.fetcher.fetch_blobs(r.blob for r in select_records(kept) if r.blob)
        records = {key: r for key, r in old_records.items() if not key.startswith(keys.TAILS)}
        records |= update.records if update else {}
        records |= {key: Record(value, 0) for key, value in encode_entries(name, *kept).items()}
        snapshot = LedgerSnapshot(archive.store, name, TransactionResult(True, 0, records))
        matched, _ = await archive.fetcher.read_locally(snapshot.plan_addition, snapshot.pending)
        if self._catalog.feature_level < FEATURE_LEVEL_0_6:  # Its tails have only matched removals.
            kept = [entry for entry in kept if isinstance(entry, Contribution)]
        kept = order_entries(kept, map(convert_to_stored, matched))
        dropped = exclude_pending(unpublished, Tail.create(kept))
        # As orphans, they join the removal set as soon as that is possible.
        archive.copies.write_entries([e for e in dropped if not isinstance(e, Contribution)])
        return kept, dropped

    async def recover_tails(
        self, old_records: Mapping[str, Record], *, may_have_old_disks: bool
    ) -> RecoveredTails:
        """Also fetch every blob of this node's group, and check those of the other groups."""
        members = [member for member in self._catalog.list_members() if member.group is not None]
        replies = await asyncio.gather(*map(self._read_copies, members))
        by_node = {member.node_id: reply for member, reply in zip(members, replies, strict=True)}
        result = RecoveredTails()
        for name in list(self._catalog.part_types):
            if lost_head := await self._fetch_published_blobs(name, by_node):
                result.lost_heads[name] = lost_head
            history = (await self._archives.open_archive(name)).store.history
            result.channels[name] = await asyncio.to_thread(
                recover_channel, name, self._catalog, self._node_catalogs.values(), history
            )
        # That step has copied the entries of versions which only this node's history had.
        own_copies = await self._read_copies(self._peers.member)
        by_id = {item.part_type_id: item for item in self._catalog.part_types.values()}
        known_ids = {*by_id}.union(*(reply.entries for reply in replies))
        undecided_ids: set[str] = set()
        for part_type_id in sorted(known_ids - self._catalog.tombstones.keys()):
            part_type = by_id.get(part_type_id)
            name = part_type.name if part_type else part_type_id
            copies = [e for r in (*replies, own_copies) for e in r.entries.get(part_type_id, ())]
            # A restored or resent contribution has the same ID, but is another entry.
            undecided = {e for r in replies for e in r.undecided.get(part_type_id, ())}
            old_entries = Tail.decode(old_records, name).list_entries()
            rejected_ids = {
                e.target
                for e in (*old_entries, *copies)
                if isinstance(e, Removal) and e.kind == "rejection"
            }
            prefix = keys.format_rejected_key(name, "")
            rejected_ids.update(k.removeprefix(prefix) for k in old_records if k.startswith(prefix))
            undecided.update(  # `orphans restore` refuses these too.
                e
                for e in copies
                if isinstance(e, Contribution) and get_contribution_id(e) in rejected_ids
            )
            undecided_ids.update(map(get_contribution_id, undecided))
            copies = [entry for entry in copies if entry not in undecided]
            entries = order_entries(old_entries, copies)
            if part_type is None:
                result.dropped += entries
                continue
            is_unread = False
            for group_name in self._catalog.list_holding_groups(name):
                group = [member.node_id for member in self._catalog.list_group(group_name)]
                unread_ids = [k for k in group if part_type_id not in by_node[k].initialized_names]
                result.unread_node_ids.update(unread_ids)
                # They alone can have acknowledged an entry.
                is_unread |= is_majority(len(unread_ids), len(group))
            if may_have_old_disks or is_unread or name in result.lost_heads:
                result.incomplete_part_types.append(name)
            if entries:
                result.entries[name], dropped = await self._select_entries(
                    name, entries, old_records
                )
                result.dropped += dropped
        result.dropped = [e for e in result.dropped if get_contribution_id(e) not in undecided_ids]
        return result
