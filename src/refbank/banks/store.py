"""One node's files of one part type. This module does not import Numba."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Iterator
from pathlib import Path

from refbank.banks.contributions import write_contribution
from refbank.banks.history import History
from refbank.formats import decode_record
from refbank.protocol.ledger import (
    LEDGER_FORMAT_VERSION,
    RECORD_VALUES_LEDGER_FORMAT_VERSION,
    REMOVAL_SET_LEDGER_FORMAT_VERSION,
    SPARSE_LEDGER_FORMAT_VERSION,
    WITHDRAWING_LEDGER_FORMAT_VERSION,
    LedgerChunk,
)
from refbank.protocol.manifests import Manifest, decode_manifest
from refbank.protocol.origins import Origins
from refbank.protocol.retention import is_recent_version
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.vectors import Vectors


def open_blob_store(directory: Path) -> BlobStore:
    """Return the blobs of the part type in `directory`, without loading its history."""
    return BlobStore(directory / "blobs")


def read_manifest(blobs: BlobStore, digest: str) -> Manifest:
    return decode_manifest(bytes(blobs.read(digest)))


def list_stored_shard_blobs(blobs: BlobStore, manifest_digest: str) -> list[str]:
    """Return those recomputable blobs of a manifest that `blobs` has. A rebuilt layout is one."""
    try:
        manifest = read_manifest(blobs, manifest_digest)
    except MissingBlobError:
        return []
    digests = [*filter(None, [manifest.layout_digest]), *manifest.list_recomputable_blobs()]
    return [digest for digest in dict.fromkeys(digests) if digest in blobs]


def iterate_chain(blobs: BlobStore, head: Manifest) -> Iterator[Manifest]:
    """Yield `head` and then its ancestors, reading each only when it is requested."""
    yield (manifest := head)
    while manifest.previous_digest is not None:
        yield (manifest := read_manifest(blobs, manifest.previous_digest))


def list_recent_deltas(blobs: BlobStore, head: Manifest) -> set[str]:
    """Return the deltas with which a replica can catch up without a compaction's bases."""
    digests = set[str]()
    with contextlib.suppress(MissingBlobError):  # Other nodes keep the rest.
        for depth, manifest in enumerate(iterate_chain(blobs, head)):
            if not is_recent_version(manifest, head, depth):
                break
            digests.update(manifest.list_deltas())
    return digests


def read_ledger_chunk(blobs: BlobStore, digest: str) -> LedgerChunk:
    versions = (
        LEDGER_FORMAT_VERSION,
        WITHDRAWING_LEDGER_FORMAT_VERSION,
        SPARSE_LEDGER_FORMAT_VERSION,
        REMOVAL_SET_LEDGER_FORMAT_VERSION,
        RECORD_VALUES_LEDGER_FORMAT_VERSION,
    )
    return decode_record(blobs.read(digest), LedgerChunk, versions, "the ledger chunk")


class PartTypeStore:
    """Every read of an absent or corrupt blob raises MissingBlobError and can be repeated."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.blobs = open_blob_store(directory)
        self.history = History(directory, functools.partial(read_ledger_chunk, self.blobs))

    def write_contribution(self, vectors: Vectors, origins: Origins | None = None) -> str:
        """Store the rows durably. The returned digest depends only on the arguments."""
        return write_contribution(self.blobs, vectors, origins)

    def read_manifest(self, digest: str) -> Manifest:
        return read_manifest(self.blobs, digest)

    def read_ledger_chunk(self, manifest: Manifest) -> LedgerChunk:
        return read_ledger_chunk(self.blobs, manifest.ledger)

    def append_version(self, manifest: Manifest) -> None:
        """Add the next committed manifest to the history; do nothing if it is already there."""
        self.history.append_version(manifest)

    def extend_history(self, head: Manifest) -> None:
        """Add the committed manifest `head` to the history, with the ancestors that it lacks."""
        missing, indexed_version = [], (self.history.get_head() or (0, ""))[0]
        for manifest in iterate_chain(self.blobs, head):
            missing.append(manifest)
            if manifest.version <= indexed_version:
                break
        for manifest in reversed(missing):
            self.append_version(manifest)
