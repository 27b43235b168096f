"""A backup directory: an index file and the blobs of each part type. No network access."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path

import msgspec

from refbank.banks.store import open_blob_store, read_ledger_chunk, read_manifest
from refbank.errors import InvalidInputError
from refbank.formats import decode_record
from refbank.protocol.identity import Ancestor, ClusterIdentity
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import Credential, PartType
from refbank.storage.blobs import BlobStore
from refbank.system.files import lock_directory, read_checked_file, write_checked_file

BACKUP_FORMAT_VERSION = 1
INDEX_NAME = "backup-index"


class BackupEntry(msgspec.Struct, frozen=True, kw_only=True):
    part_type: PartType
    version: int  # 0 before the first version
    digest: str | None


class BackupIndex(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = BACKUP_FORMAT_VERSION
    created_at: float
    entries: tuple[BackupEntry, ...]
    credentials: tuple[Credential, ...] = ()  # without tokens
    authority_digest: str | None = None  # of the cluster's CA certificate, if the client had one
    cluster: ClusterIdentity | None = None  # None if release 0.2.0 wrote the backup
    receipt_keys: tuple[str, ...] = ()  # public keys that verify the signatures of receipts

    def list_lineage(self) -> tuple[Ancestor, ...]:
        """Return the ancestors of a cluster that restores this backup."""
        if self.cluster is None:
            return (Ancestor(cluster_id=None, authority_digest=self.authority_digest),)
        return self.cluster.list_lineage()


def lock_backup(directory: Path) -> AbstractContextManager[None]:
    """Exclude a concurrent backup, which would delete this one's blobs as superseded."""
    return lock_directory(directory, "backup", uses_file=True)  # Backups are often on NFS.


def read_backup_index(directory: Path) -> BackupIndex:
    content = read_checked_file(directory / INDEX_NAME)
    if content is None:
        raise InvalidInputError(
            f"{directory / INDEX_NAME} is missing or corrupt; expected a complete backup"
        )
    return decode_record(content, BackupIndex, BACKUP_FORMAT_VERSION, "the backup")


def write_backup_index(directory: Path, index: BackupIndex) -> None:
    write_checked_file(directory / INDEX_NAME, msgspec.json.encode(index))


def open_backup_blobs(directory: Path, part_type: str) -> BlobStore:
    return open_blob_store(directory / "part-types" / validate_name(part_type, "part_type"))


def iterate_permanent_blobs(blobs: BlobStore, head_digest: str) -> Iterator[str]:
    """Yield the permanent blobs of a version and its ancestors.

    Each manifest and ledger chunk is yielded before it is read, so the caller can fetch it.
    """
    digest: str | None = head_digest
    while digest is not None:
        yield digest
        manifest = read_manifest(blobs, digest)
        yield from (manifest.ledger, manifest.row_changes)
        entries = read_ledger_chunk(blobs, manifest.ledger).entries
        yield from (entry.contribution.blob for entry in entries)
        digest = manifest.previous_digest
