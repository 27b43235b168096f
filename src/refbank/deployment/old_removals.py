"""Reads the decisions and records that a backup lacks from an old data directory."""

from __future__ import annotations

import contextlib
import logging
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

from msgspec.structs import replace

from refbank.banks.backup import BackupEntry, BackupIndex
from refbank.banks.backup_decisions import select_channel
from refbank.banks.store import PartTypeStore, iterate_chain, read_ledger_chunk, read_manifest
from refbank.errors import ConflictError, InvalidInputError
from refbank.protocol.channels import ChannelState, Suspension, VersionPointer
from refbank.protocol.identity import classify_cluster
from refbank.protocol.ledger import Removal
from refbank.protocol.records import unite_records
from refbank.protocol.removals import StoredRemoval, list_chunk_removals, unite_removals
from refbank.server.archive.entry_copies import PART_TYPES_DIRECTORY_NAME, EntryCopies
from refbank.server.cluster.administration import apply_revocations
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, Catalog, Head
from refbank.server.ledger.side_tables import decode_side_tables
from refbank.server.ledger.tail import Entry, select_records, select_removals
from refbank.server.quality.cluster_records import AUDIT_DIRECTORY_NAME
from refbank.storage.blobs import BlobStore, MissingBlobError

logger = logging.getLogger(__name__)


def _read_published_entries(directory: Path, head: Head | None, after_version: int) -> list[Entry]:
    """Return the removals and records of the versions after `after_version`."""
    store, entries = PartTypeStore(directory), list[Entry]()
    store.blobs.keeps_corrupt_files = True
    ledgers = {item.version: item.ledger for item in store.history.list_versions(after_version)}
    with contextlib.suppress(MissingBlobError):  # The index is not synced, so it can end early.
        chain = iterate_chain(store.blobs, store.read_manifest(head.digest)) if head else ()
        for manifest in chain:
            if manifest.version <= after_version or manifest.version in ledgers:
                break
            ledgers[manifest.version] = manifest.ledger
    for version, digest in sorted(ledgers.items()):
        try:
            chunk = read_ledger_chunk(store.blobs, digest)
            entries += [*list_chunk_removals(chunk), *chunk.records]
        except MissingBlobError:
            logger.warning("%s lacks the removals of version=%d, if any", directory, version)
    return entries


def _exclude_parts(removals: Sequence[Removal], entry: BackupEntry) -> tuple[Removal, ...]:
    """Omit the parts of a split withdrawal that `entry` lacks, if `removals` has its request."""
    requests = defaultdict[tuple[str, float], list[set[int]]](list)
    for item in removals:
        requests[item.target, item.created_at].append(set(item.row_indices))
    return tuple(
        item
        for item in removals
        if not item.row_indices
        or not any(set(item.row_indices) < rows for rows in requests[item.target, item.created_at])
        or item in entry.removals
    )


def find_old_blob(
    data_directories: Iterable[Path], entry: BackupEntry, digest: str
) -> BlobStore | None:
    """Return the store of the first old directory that has this blob of `entry`."""
    for path in data_directories:
        if (directory := path / PART_TYPES_DIRECTORY_NAME / entry.part_type.part_type_id).is_dir():
            blobs = PartTypeStore(directory).blobs
            blobs.keeps_corrupt_files = True
            if not blobs.find_missing([digest]):
                return blobs
    return None


def _has_part_type(catalog: Catalog, entry: BackupEntry) -> bool:
    return catalog.names_by_id.get(entry.part_type.part_type_id) == entry.part_type.name


def _add_removals(entry: BackupEntry, catalog: Catalog, data_directory: Path) -> BackupEntry:
    name, part_type_id = entry.part_type.name, entry.part_type.part_type_id
    if not _has_part_type(catalog, entry):
        return entry
    directory = data_directory / PART_TYPES_DIRECTORY_NAME / part_type_id
    removals: list[StoredRemoval] = list(entry.removals)
    records = list(entry.records)
    if directory.is_dir():
        entries = _read_published_entries(directory, catalog.heads.get(name), entry.version)
        entries += EntryCopies(directory).list_entries()
        removals += select_removals(entries)
        records += (  # The blob of a replaced record may have been collected.
            record
            for record in select_records(entries)
            if record.audit
            or not record.blob
            or find_old_blob([data_directory], entry, record.blob)
        )
    if update := catalog.create_update((0, 0)):
        removals += decode_side_tables(update.records, name)
    kept = _exclude_parts(unite_removals(removals), entry)
    return replace(entry, removals=kept, records=tuple(unite_records(records)))


def _continue_channel(entry: BackupEntry, catalogs: Iterable[Catalog]) -> ChannelState:
    """Take the newest policy and promotion, and suspend `stable` if later defects may be lost.

    Every catalog has the revision of the protected defects, but only a majority has their records.
    """
    name, stored = entry.part_type.name, entry.channel
    states = [c.channels[name] for c in catalogs if _has_part_type(c, entry) and name in c.channels]
    channel = replace(select_channel(entry, states), gate_revision=stored.gate_revision)
    revisions = [
        state.signed_revision
        for state in (stored, *states)
        if state.gate_revision > stored.gate_revision or state.suspension
    ]
    if channel.policy == "manual" or not any(revisions):
        return channel
    stable = channel.stable or VersionPointer(entry.version, entry.digest or "")
    suspension = Suspension(first_version=0, lost_revision=max(revisions))
    return replace(channel, stable=stable, suspension=suspension)


def _has_ledger(entry: BackupEntry, catalog: Catalog, data_directory: Path) -> bool:
    """A scoring node, and one of the part type's former group, has its directory as a cache."""
    name = entry.part_type.name
    directory = data_directory / PART_TYPES_DIRECTORY_NAME / entry.part_type.part_type_id
    has_moved_out = name in catalog.moves and not EntryCopies(directory).directory.is_dir()
    if has_moved_out or not directory.is_dir():
        return False
    if (head := catalog.heads.get(name)) is None:
        return True
    blobs = find_old_blob([data_directory], entry, head.digest)
    try:
        return blobs is not None and not blobs.find_missing(
            [read_manifest(blobs, head.digest).ledger]
        )
    except MissingBlobError:
        return False


def _read_catalog(index: BackupIndex, data_directory: Path) -> Catalog:
    catalog = Catalog(data_directory / CATALOG_FILE_NAME, ())
    if not catalog.has_members_record:
        raise InvalidInputError(
            f"{data_directory / CATALOG_FILE_NAME} is missing or corrupt; expected the data "
            "directory of a storage node"
        )
    if catalog.identity and classify_cluster(index.cluster, catalog.identity) == "foreign":
        raise InvalidInputError(
            f"{data_directory} belongs to cluster_id={catalog.identity.cluster_id}, which is "
            "neither the backup's cluster nor restored from it"
        )
    return catalog


def add_old_removals(
    index: BackupIndex, data_directories: Sequence[Path], skipped_ids: Collection[str]
) -> BackupIndex:
    """Return `index` with the directories' removals, revocations and other part types' tombstones.

    A part type that is newer than the backup and has removals gets an entry without a version.
    """
    catalogs = {path: _read_catalog(index, path) for path in data_directories}
    tombstones = {key: item for c in catalogs.values() for key, item in c.tombstones.items()}
    tombstones |= {item.part_type_id: item for item in index.tombstones}
    restored_ids = {entry.part_type.part_type_id for entry in index.entries}
    entries = {entry.part_type.name: entry for entry in index.entries}
    for path, catalog in catalogs.items():
        for name, part_type in catalog.part_types.items():
            if (part_type_id := part_type.part_type_id) in (*tombstones, *skipped_ids):
                continue
            entry = BackupEntry(part_type=part_type, version=0, digest=None)
            kept_id = entries.setdefault(name, entry).part_type.part_type_id
            if kept_id != part_type_id and _add_removals(entry, catalog, path).removals:
                is_undeleted = any(
                    e.part_type.part_type_id == kept_id for e in index.deleted_entries
                )
                option = "omit --undelete" if is_undeleted else f"pass --skip {name}"
                raise ConflictError(
                    f"part_type_id={part_type_id!r} in {path} has removals, but the restore would "
                    f"give its name to part_type_id={kept_id!r}; to continue the former, "
                    f"{option}; to restore the latter without those removals, pass "
                    f"--skip {part_type_id}"
                )
    for path, catalog in catalogs.items():
        entries = {name: _add_removals(entry, catalog, path) for name, entry in entries.items()}
    for name, entry in entries.items() if catalogs else ():
        entries[name] = replace(entry, channel=_continue_channel(entry, catalogs.values()))
        if not any(_has_ledger(entry, catalog, path) for path, catalog in catalogs.items()):
            logger.warning(
                "no --old-data-directory has the ledger of part_type=%r; pass one of its storage "
                "group, or repeat its removals",
                name,
            )
    revoked_ids = {key for catalog in catalogs.values() for key in catalog.revoked_ids}
    copies = (
        e for path in catalogs for e in EntryCopies(path / AUDIT_DIRECTORY_NAME).list_entries()
    )
    return replace(
        index,
        records=tuple(unite_records([*index.records, *select_records(copies)])),
        credentials=tuple(apply_revocations(index.credentials, revoked_ids)),
        entries=tuple(
            entry
            for entry in entries.values()
            if entry.part_type.part_type_id in restored_ids or entry.removals
        ),
        tombstones=tuple(item for key, item in tombstones.items() if key not in restored_ids),
    )
