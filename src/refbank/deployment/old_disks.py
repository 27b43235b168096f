"""Reads the data directories of a lost cluster's storage nodes as decision files."""

from __future__ import annotations

import contextlib
import logging
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from refbank.banks.backup import BackupEntry, BackupIndex, open_backup_blobs
from refbank.banks.backup_decisions import DecisionFile
from refbank.banks.store import PartTypeStore, iterate_chain, read_ledger_chunk, read_manifest
from refbank.errors import InvalidInputError
from refbank.protocol.backups import SubjectState
from refbank.protocol.channels import NO_VERSION, ChannelState, Suspension
from refbank.protocol.credentials import create_unlisted_credential
from refbank.protocol.identity import classify_cluster, get_cluster_id
from refbank.protocol.ledger import Contribution, Removal
from refbank.protocol.messages import PartType
from refbank.protocol.records import LedgerRecord, has_deletion_record
from refbank.protocol.removals import list_chunk_removals, unite_removals
from refbank.quorum import is_majority
from refbank.server.archive.entry_copies import PART_TYPES_DIRECTORY_NAME, EntryCopies
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, Catalog
from refbank.server.ledger.side_tables import decode_side_tables
from refbank.server.ledger.tail import Entry, select_records, select_removals
from refbank.server.quality.cluster_records import AUDIT_DIRECTORY_NAME
from refbank.server.rejoin.state import read_node_id
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.storage.directories import Directory

logger = logging.getLogger(__name__)


@dataclass
class _Ledger:
    """What all disks together have of one part type."""

    entries: list[Entry] = field(default_factory=list)
    read_versions: set[int] = field(default_factory=set)
    unread_versions: set[int] = field(default_factory=set)  # on a disk that should have them
    is_found: bool = False


def open_old_blobs(data_directories: Iterable[Path], part_type: PartType) -> Iterator[BlobStore]:
    for path in data_directories:
        if (directory := path / PART_TYPES_DIRECTORY_NAME / part_type.part_type_id).is_dir():
            blobs = PartTypeStore(directory).blobs
            blobs.keeps_corrupt_files = True
            yield blobs


def find_old_blob(
    data_directories: Iterable[Path], part_type: PartType, digest: str
) -> BlobStore | None:
    """Return the store of the first old directory that has this blob of `part_type`."""
    stores = open_old_blobs(data_directories, part_type)
    return next((blobs for blobs in stores if not blobs.find_missing([digest])), None)


def _exclude_parts(removals: Sequence[Removal], stored: Sequence[Removal]) -> tuple[Removal, ...]:
    """Omit the parts of a split withdrawal whose request is among `removals` or `stored`."""
    requests = defaultdict[tuple[str, float], list[set[int]]](list)
    for item in (*removals, *stored):
        requests[item.target, item.created_at].append(set(item.row_indices))
    return tuple(
        item
        for item in removals
        if not item.row_indices
        or not any(set(item.row_indices) < rows for rows in requests[item.target, item.created_at])
    )


class _OldDisk:
    def __init__(self, data_directory: Path, index: BackupIndex) -> None:
        self.data_directory = data_directory
        self.catalog = Catalog(data_directory / CATALOG_FILE_NAME, ())
        if not self.catalog.has_members_record:
            raise InvalidInputError(
                f"{data_directory / CATALOG_FILE_NAME} is missing or corrupt; expected the data "
                "directory of a storage node"
            )
        self.node_id = read_node_id(data_directory) or str(data_directory.resolve())
        identity = self.catalog.identity
        if (
            identity
            and classify_cluster(index.cluster, identity) == "foreign"
            and all(item.cluster_id != identity.cluster_id for item in index.list_lineage())
        ):
            raise InvalidInputError(
                f"{data_directory} belongs to cluster_id={identity.cluster_id}, which is neither "
                "the backup's cluster nor restored from it, nor one of its ancestors"
            )

    def _has_ledger(self, part_type: PartType, directory: Path) -> bool:
        """A scoring node, and one of the part type's former group, has the directory as a cache."""
        name = part_type.name
        if name in self.catalog.moves and not EntryCopies(directory).directory.is_dir():
            return False
        if (head := self.catalog.heads.get(name)) is None:
            return True
        blobs = find_old_blob([self.data_directory], part_type, head.digest)
        try:
            return blobs is not None and not blobs.find_missing(
                [read_manifest(blobs, head.digest).ledger]
            )
        except MissingBlobError:
            return False

    def _list_ledger_digests(self, store: PartTypeStore, entry: BackupEntry) -> dict[int, str]:
        """Return the ledger chunks that the backup may lack, by version."""
        # A disk of another epoch can have lost versions below the backup's.
        is_shared = store.history.get_manifest_digest(entry.version) == entry.digest
        versions = store.history.list_versions(entry.version if is_shared else 0)
        digests = {item.version: item.ledger for item in versions}
        head = self.catalog.heads.get(entry.part_type.name)
        with contextlib.suppress(MissingBlobError):  # The index is not synced, so it can end early.
            chain = iterate_chain(store.blobs, store.read_manifest(head.digest)) if head else ()
            for manifest in chain:
                if manifest.digest == entry.digest or manifest.version in digests:
                    break
                if is_shared and manifest.version < entry.version:
                    break
                digests[manifest.version] = manifest.ledger
        return digests

    def read_ledger(self, entry: BackupEntry, ledger: _Ledger) -> None:
        """Add the entries that `entry` may lack to `ledger`."""
        part_type = entry.part_type
        if update := self.catalog.create_update((0, 0)):
            ledger.entries += decode_side_tables(update.records, part_type.name)
        directory = self.data_directory / PART_TYPES_DIRECTORY_NAME / part_type.part_type_id
        if not directory.is_dir():
            return
        store, has_ledger = PartTypeStore(directory), self._has_ledger(part_type, directory)
        store.blobs.keeps_corrupt_files = True
        ledger.is_found |= has_ledger
        for version, digest in sorted(self._list_ledger_digests(store, entry).items()):
            try:
                chunk = read_ledger_chunk(store.blobs, digest)
            except MissingBlobError:
                ledger.unread_versions.update([version] * has_ledger)
                continue
            ledger.entries += [*list_chunk_removals(chunk), *chunk.records]
            ledger.entries += (item.contribution for item in chunk.entries)
            ledger.read_versions.add(version)
        ledger.entries += EntryCopies(directory).list_entries()


def _convert_channel(state: ChannelState, entry: BackupEntry, backup: Directory) -> ChannelState:
    """Every catalog has the revision of the protected defects, but only a majority has their
    records. So a later revision than the backup's suspends `stable`, and does not count as kept."""
    if state.gate_revision > entry.channel.gate_revision or state.suspension:
        suspension = Suspension(first_version=0, lost_revision=state.signed_revision)
        state = replace(state, suspension=suspension if state.signed_revision else None)
    if state.stable and 0 < state.stable.version <= entry.version:
        blobs = open_backup_blobs(backup, entry.part_type.name, entry.part_type.part_type_id)
        if state.stable.digest not in blobs:  # Another epoch has lost that version.
            state = replace(state, stable=NO_VERSION)
    return replace(state, gate_revision=0)


class OldDisks:
    def __init__(
        self, data_directories: Sequence[Path], directory: Directory, index: BackupIndex
    ) -> None:
        """`index` is that of the backup in `directory`, with its own decision files."""
        self._data_directories, self._directory, self._index = data_directories, directory, index
        self._disks = [_OldDisk(path, index) for path in data_directories]
        self._ledgers = defaultdict[str, _Ledger](_Ledger)  # by part type ID

    def _create_file(
        self,
        state: SubjectState,
        removals: tuple[Removal, ...] = (),
        records: tuple[LedgerRecord, ...] = (),
    ) -> DecisionFile:
        cluster_id = get_cluster_id(self._index.cluster) or ""
        return DecisionFile(cluster_id=cluster_id, state=state, removals=removals, records=records)

    def _read_cluster_files(self, disk: _OldDisk) -> Iterator[DecisionFile]:
        index, catalog = self._index, disk.catalog
        current_ids = {entry.part_type.part_type_id for entry in index.entries}
        tombstones = tuple(
            item
            for key, item in catalog.tombstones.items()
            if not (key in current_ids and has_deletion_record(index.records, key))  # undeleted
        )
        copies = EntryCopies(disk.data_directory / AUDIT_DIRECTORY_NAME).list_entries()
        records = tuple(select_records(copies))
        state = SubjectState(part_type=None, tombstones=(), credential=None)
        yield self._create_file(replace(state, tombstones=tombstones, records=records))
        for credential_id in sorted(catalog.revoked_ids):
            credential = replace(create_unlisted_credential(credential_id), revoked=True)
            yield self._create_file(replace(state, credential=credential))

    def _read_part_type_files(
        self, entry: BackupEntry, disks: Sequence[_OldDisk]
    ) -> Iterator[DecisionFile]:
        name, key = entry.part_type.name, entry.part_type.part_type_id
        ledger = self._ledgers[key]
        state = SubjectState(part_type=entry.part_type, tombstones=(), credential=None)
        for disk in disks:
            disk.read_ledger(entry, ledger)
            channel = disk.catalog.channels.get(name, ChannelState())
            channel = _convert_channel(channel, entry, self._directory)
            yield self._create_file(
                replace(state, part_type=disk.catalog.part_types[name], channel=channel)
            )
        records = tuple(  # The blob of a replaced record may have been collected.
            record
            for record in select_records(ledger.entries)
            if record.audit
            or not record.blob
            or find_old_blob(self._data_directories, entry.part_type, record.blob)
        )
        removals = _exclude_parts(unite_removals(select_removals(ledger.entries)), entry.removals)
        uploads = tuple(item for item in ledger.entries if isinstance(item, Contribution))
        yield replace(self._create_file(state, removals, records), orphans=uploads)

    def read_decision_files(self) -> Iterator[DecisionFile]:
        index = self._index
        entries = {e.part_type.part_type_id: e for e in (*index.entries, *index.deleted_entries)}
        disks_by_id = defaultdict[str, list[_OldDisk]](list)
        for disk in self._disks:
            yield from self._read_cluster_files(disk)
            for part_type in disk.catalog.part_types.values():
                disks_by_id[key := part_type.part_type_id].append(disk)
                entries.setdefault(key, BackupEntry(part_type=part_type, version=0, digest=None))
        for key, disks in disks_by_id.items():
            yield from self._read_part_type_files(entries[key], disks)

    def _list_unread_ids(self, part_type: PartType) -> list[str]:
        """Return the rest of a partly read group, if those nodes alone can have a decision."""
        catalogs = (
            d.catalog for d in self._disks if part_type.part_type_id in d.catalog.names_by_id
        )
        if (catalog := max(catalogs, key=lambda item: item.position, default=None)) is None:
            return []
        group = catalog.list_group(catalog.part_types[part_type.name].group)
        unread_ids = {member.node_id for member in group} - {d.node_id for d in self._disks}
        is_partial = len(unread_ids) < len(group) and is_majority(len(unread_ids), len(group))
        return sorted(unread_ids) if is_partial else []

    def check_ledgers(self, entries: Iterable[BackupEntry]) -> list[str]:
        """Return a step for each incomplete ledger of `entries`, and warn of the absent ones."""
        steps, names_by_unread_ids = [], defaultdict[str, list[str]](list)
        for entry in entries if self._disks else ():
            name, ledger = entry.part_type.name, self._ledgers[entry.part_type.part_type_id]
            if unread_ids := self._list_unread_ids(entry.part_type):
                names_by_unread_ids[", ".join(unread_ids)].append(name)
            elif not ledger.is_found:
                logger.warning(
                    "no --old-data-directory has the ledger of part_type=%r; pass one of its "
                    "storage group, or repeat its removals",
                    name,
                )
            elif versions := ledger.unread_versions - ledger.read_versions:
                steps.append(
                    f"the ledger of part_type={name!r} is corrupt at version={min(versions)} in "
                    "each --old-data-directory; repeat this with another disk of its group, "
                    "or repeat that version's decisions"
                )
        return steps + [
            f"{unread} alone can have acknowledged decisions on {len(names)} part types, such as "
            f"{names[0]}; repeat this with every surviving disk as an --old-data-directory, or if "
            "there is no other, repeat the decisions that were not backed up"
            for unread, names in names_by_unread_ids.items()
        ]
