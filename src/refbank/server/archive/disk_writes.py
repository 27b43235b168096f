"""Writes blobs and entry copies, with one sync for each directory. It blocks.

A worker process imports this module, so it stays light.
"""

from __future__ import annotations

import functools
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from refbank.errors import RefbankError
from refbank.protocol.ledger import Contribution
from refbank.server.archive.entry_copies import EntryCopies
from refbank.server.ledger.tail import Entry
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.system.files import sync_directory


class DiskWrite(NamedTuple):
    """It fails with MissingBlobError unless all `digests` are stored once `content` is."""

    digests: Sequence[str]
    entries: Sequence[Entry] = ()
    content: bytes | None = None


def _write_blobs(blobs: BlobStore, write: DiskWrite) -> Path:
    if write.content is not None:
        blobs.write([write.content], syncs_directory=False)
    if missing := blobs.find_missing(write.digests):
        raise MissingBlobError(missing[0])
    for entry in write.entries:  # The acknowledgement follows, and counts this copy.
        if isinstance(entry, Contribution):
            blobs.check_blob(entry.blob)
    return blobs.directory  # A blob that was present may come from a writer that has not synced.


def _write_copies(blobs: BlobStore, write: DiskWrite) -> Path | None:
    if not write.entries:
        return None
    copies = EntryCopies(blobs.directory.parent)
    copies.write_entries(write.entries, syncs_directory=False)
    return copies.directory


def run_writes(writes: Sequence[tuple[BlobStore, DiskWrite]]) -> list[Exception | None]:
    """Return the error of each write. A blob is durable before a copy that names it."""
    errors: list[Exception | None] = [None] * len(writes)
    steps: list[Callable[[BlobStore, DiskWrite], Path | None]] = [_write_blobs, _write_copies]
    for run_step in steps:
        indices_by_directory: dict[Path, list[int]] = {}
        for index, write in enumerate(writes):
            try:
                if errors[index] is None and (directory := run_step(*write)):
                    indices_by_directory.setdefault(directory, []).append(index)
            except (RefbankError, OSError) as error:
                errors[index] = error
        for directory, indices in indices_by_directory.items():
            try:
                sync_directory(directory)
            except OSError as error:
                for index in indices:
                    errors[index] = error
    return errors


def run_writes_in_worker(writes: Sequence[tuple[str, DiskWrite]]) -> list[Exception | None]:
    """Each write comes with its directory of blobs."""

    @functools.cache
    def open_blobs(directory: str) -> BlobStore:
        blobs = BlobStore(Path(directory))
        blobs.keeps_corrupt_files = True  # The node must find them itself, to count and repair.
        return blobs

    return run_writes([(open_blobs(directory), write) for directory, write in writes])
