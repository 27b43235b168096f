"""Deletes the directory of a deleted part type, except for its orphans. Every function blocks.

A part type that is created again after its loss shares the lost one's ID and directory. The orphans
move to the subdirectory `orphans/`, where they stay until they are restored or discarded.

All copies count as orphans if the deleted part type's ledger was empty, or if it was created after
this disk last copied a whole tail, because they may then belong to the lost part type.
"""

from __future__ import annotations

import contextlib
import logging
import shutil
from pathlib import Path

from refbank.banks.store import PartTypeStore, open_blob_store
from refbank.protocol.ledger import Contribution
from refbank.protocol.messages import Tombstone
from refbank.protocol.records import LedgerRecord
from refbank.server.archive.entry_copies import EntryCopies
from refbank.server.ledger.tail import Entry, get_contribution_id
from refbank.storage.blobs import MissingBlobError

logger = logging.getLogger(__name__)


class RetainedOrphans:
    def __init__(self, part_type_directory: Path, *, is_storage_node: bool) -> None:
        self._is_storage_node = is_storage_node
        self._source, self._directory = part_type_directory, part_type_directory / "orphans"
        self.copies = EntryCopies(self._directory)

    def read_blob(self, digest: str) -> memoryview:
        return open_blob_store(self._directory).read(digest)

    def _copy_orphans(self, tombstone: Tombstone) -> None:
        source = EntryCopies(self._source)
        orphan_ids, epoch = source.read_orphan_ids(), source.read_epoch()
        precedes_creation = epoch is not None and epoch < tombstone.creation_epoch
        has_only_orphans = tombstone.was_empty or precedes_creation
        if not orphan_ids and not has_only_orphans:
            return
        store = PartTypeStore(self._source)
        if has_only_orphans and self._is_storage_node:  # Its history may list lost versions.
            source.write_versions(store, 0)
        entries = [
            entry
            for entry in source.list_entries()
            if not isinstance(entry, LedgerRecord)
            and (has_only_orphans or get_contribution_id(entry) in orphan_ids)
        ]
        if not entries:
            return
        blobs = open_blob_store(self._directory)
        for entry in entries:
            if isinstance(entry, Contribution):
                with contextlib.suppress(MissingBlobError):  # Another node may have the blob.
                    blobs.write(store.blobs.read_chunks(entry.blob))
        self.copies.write_entries(entries)
        self.copies.mark_initialized()

    def delete_other_files(self, tombstone: Tombstone) -> list[Entry]:
        """Return the orphans. Without any, delete the part type's whole directory."""
        if not self.copies.marker_path.exists():
            self._copy_orphans(tombstone)
        for path in set(self._source.iterdir()) - {self._directory}:
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
        if not (orphans := self.copies.list_entries()):
            shutil.rmtree(self._source)
            logger.info("deleted the files of part_type_id=%s", tombstone.part_type_id)
        return orphans
