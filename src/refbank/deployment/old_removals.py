"""Reads the removals and deletions that a backup lacks from a lost cluster's data directory."""

from __future__ import annotations

import contextlib
import logging
from pathlib import Path

from msgspec.structs import replace

from refbank.banks.backup import BackupEntry, BackupIndex
from refbank.banks.store import PartTypeStore, iterate_chain, read_ledger_chunk
from refbank.errors import InvalidInputError
from refbank.protocol.identity import classify_cluster
from refbank.protocol.ledger import PendingRemovals, Retraction, Withdrawal
from refbank.server.archive.entry_copies import PART_TYPES_DIRECTORY_NAME, EntryCopies
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, Catalog, Head
from refbank.server.ledger.tail import Entry
from refbank.server.ledger.unmatched_retractions import decode_unmatched_retractions
from refbank.storage.blobs import MissingBlobError

logger = logging.getLogger(__name__)


def _read_published_removals(directory: Path, head: Head | None, after_version: int) -> list[Entry]:
    store, removals = PartTypeStore(directory), list[Entry]()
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
            removals += (*chunk.retractions, *chunk.withdrawals)
        except MissingBlobError:
            logger.warning("%s lacks the removals of version=%d, if any", directory, version)
    return removals


def _add_removals(entry: BackupEntry, catalog: Catalog, data_directory: Path) -> BackupEntry:
    name, part_type_id = entry.part_type.name, entry.part_type.part_type_id
    if name not in catalog.part_types or catalog.part_types[name].part_type_id != part_type_id:
        return entry
    directory = data_directory / PART_TYPES_DIRECTORY_NAME / part_type_id
    items: list[Entry] = [*entry.pending_removals.retractions, *entry.pending_removals.withdrawals]
    if directory.is_dir():
        items += _read_published_removals(directory, catalog.heads.get(name), entry.version)
        items += EntryCopies(directory).list_entries()
    if update := catalog.create_update((0, 0)):
        items += decode_unmatched_retractions(update.records, name)
    removals = PendingRemovals(
        retractions=tuple(dict.fromkeys(i for i in items if isinstance(i, Retraction))),
        withdrawals=tuple(dict.fromkeys(i for i in items if isinstance(i, Withdrawal))),
    )
    return replace(entry, pending_removals=removals)


def add_old_removals(index: BackupIndex, data_directory: Path) -> BackupIndex:
    """Return `index` with the directory's removals, and its tombstones of other part types."""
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
    restored_ids = {entry.part_type.part_type_id for entry in index.entries}
    tombstones = catalog.tombstones | {item.part_type_id: item for item in index.tombstones}
    return replace(
        index,
        entries=tuple(_add_removals(entry, catalog, data_directory) for entry in index.entries),
        tombstones=tuple(item for key, item in tombstones.items() if key not in restored_ids),
    )
