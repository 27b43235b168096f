"""A backup directory: an index, its copy, and the blobs of each part type."""

from __future__ import annotations

import itertools
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, suppress

import msgspec

from refbank.banks.store import (
    iterate_chain,
    list_stored_shard_blobs,
    read_ledger_chunk,
    read_manifest,
)
from refbank.errors import InvalidInputError
from refbank.formats import decode_record
from refbank.protocol.channels import ChannelState, VersionPointer
from refbank.protocol.copy_waits import HolderNode
from refbank.protocol.heads import SignedHead
from refbank.protocol.identity import Ancestor, ClusterIdentity
from refbank.protocol.ledger import Contribution, LedgerChunk, PendingRemovals, Removal, Retraction
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import Credential, PartType, Tombstone
from refbank.protocol.part_type_ids import parse_generation
from refbank.protocol.records import (
    LedgerRecord,
    StoredDefect,
    StoredPart,
    list_blob_records,
    unite_records,
)
from refbank.protocol.removals import list_chunk_removals, unite_removals
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.storage.directories import Directory
from refbank.storage.packs import PackIndex, encode_digests

BACKUP_FORMAT_VERSION = 2
INDEX_NAME = "backup-index"
INDEX_COPY_NAME = "backup-index.copy"


class BackupEntry(msgspec.Struct, frozen=True, kw_only=True):
    part_type: PartType
    version: int  # 0 before the first version
    digest: str | None
    removals: tuple[Removal, ...] = ()  # those that its versions do not record
    records: tuple[LedgerRecord, ...] = ()  # likewise
    channel: ChannelState = ChannelState()  # Its `stable` is at most `version`.
    # The blob digest of the `stable` whose shards have been copied, unless that is the head.
    copied_stable_digest: str | None = None
    signed_head: SignedHead | None = None  # It proves a rollback to a cluster that lacks it.
    uploads: tuple[Contribution, ...] = ()  # acknowledged, but perhaps not in its versions
    missing_blobs: tuple[str, ...] = ()  # of its records and uploads, which no node has supplied
    orphans: tuple[Contribution, ...] = ()  # during a restore: the uploads on old disks

    @property
    def has_decisions(self) -> bool:
        """Whether it has any, or any upload, besides those that its versions list."""
        channel = self.channel
        if self.uploads or self.orphans:
            return True
        return bool(self.removals or self.records or channel.policy_order or channel.suspension)

    def list_served_digests(self) -> list[str]:
        """Return the manifests whose recomputable blobs the backup may hold."""
        return [digest for digest in (self.digest, self.copied_stable_digest) if digest]


class BackupIndex(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = BACKUP_FORMAT_VERSION
    created_at: float  # by the clock of the machine that wrote it
    cluster_time: float | None = None  # likewise by the cluster's, which dates the decisions too
    entries: tuple[BackupEntry, ...]
    credentials: tuple[Credential, ...] = ()  # without tokens
    authority_digest: str | None = None  # of the cluster's CA certificate, if the client had one
    cluster: ClusterIdentity | None = None  # None if release 0.2.0 wrote the backup
    receipt_keys: tuple[str, ...] = ()  # public keys that verify the signatures of receipts
    tombstones: tuple[Tombstone, ...] = ()
    # Their part types have tombstones. The blobs stay, so that a mistaken deletion can be undone.
    deleted_entries: tuple[BackupEntry, ...] = ()
    records: tuple[LedgerRecord, ...] = ()  # the cluster's own
    # Its scoring-only nodes. None if it did not list the holders of copies, as up to release 0.6.0.
    holder_nodes: tuple[HolderNode, ...] | None = None
    legacy_credential_ids: tuple[str, ...] = ()  # of stations that an upgrade may not have listed

    def list_lineage(self) -> tuple[Ancestor, ...]:
        """Return the ancestors of a cluster that restores this backup."""
        if self.cluster is None:
            return (Ancestor(cluster_id=None, authority_digest=self.authority_digest),)
        return self.cluster.list_lineage()


class _Format1Entry(BackupEntry, frozen=True, kw_only=True):
    unmatched_retractions: tuple[Retraction, ...] = ()
    pending_removals: PendingRemovals = PendingRemovals()

    def convert_to_entry(self) -> BackupEntry:
        retractions = (*self.unmatched_retractions, *self.pending_removals.retractions)
        removals = tuple(unite_removals([*retractions, *self.pending_removals.withdrawals]))
        return BackupEntry(
            part_type=self.part_type, version=self.version, digest=self.digest, removals=removals
        )


class _Format1Index(BackupIndex, frozen=True, kw_only=True):
    entries: tuple[_Format1Entry, ...]
    deleted_entries: tuple[_Format1Entry, ...] = ()


def _decode_index(content: bytes) -> BackupIndex:
    index = decode_record(content, BackupIndex, (1, BACKUP_FORMAT_VERSION), "the backup")
    if index.format_version == BACKUP_FORMAT_VERSION:
        return index
    old = decode_record(content, _Format1Index, 1, "the backup")
    return msgspec.structs.replace(
        index,
        format_version=BACKUP_FORMAT_VERSION,
        entries=tuple(entry.convert_to_entry() for entry in old.entries),
        deleted_entries=tuple(entry.convert_to_entry() for entry in old.deleted_entries),
    )


def lock_backup(directory: Directory, *, is_shared: bool = False) -> AbstractContextManager[None]:
    """Exclude a concurrent backup, which deletes superseded blobs. Restores pass `is_shared`."""
    return directory.hold_lock("backup or restore", is_shared=is_shared)


def has_backup_index(directory: Directory) -> bool:
    for name in (INDEX_NAME, INDEX_COPY_NAME):
        with suppress(FileNotFoundError):
            directory.measure_file(name)
            return True
    return False


def read_backup_index(directory: Directory) -> BackupIndex:
    """Omit the decisions that a follower has added since; see `read_backup`.

    The copy is only a fallback, since releases before 0.5.0 do not update it.
    """
    for name in (INDEX_NAME, INDEX_COPY_NAME):
        if (content := directory.read_checked_file(name)) is not None:
            return _decode_index(content)
    raise InvalidInputError(
        f"{directory / INDEX_NAME} is missing or corrupt, and so is {INDEX_COPY_NAME}; expected a "
        "complete backup"
    )


def write_backup_index(directory: Directory, index: BackupIndex) -> None:
    """The copy is written first, so that an interruption cannot leave it outdated."""
    for name in (INDEX_COPY_NAME, INDEX_NAME):
        directory.write_checked_file(name, msgspec.json.encode(index))


def _format_part_type_path(name: str, part_type_id: str) -> str:
    parse_generation(validate_name(name, "part_type"), part_type_id)
    return f"part-types/{part_type_id}"


def open_backup_blobs(
    directory: Directory, name: str, part_type_id: str | None = None
) -> BlobStore:
    path = _format_part_type_path(name, part_type_id or name)
    return BlobStore((directory / path / "blobs").cache_listings())


def open_record_blobs(directory: Directory, part_type: PartType) -> BlobStore:
    """Return the patches of records. None is deleted, so a follower adds them without a lock."""
    path = _format_part_type_path(part_type.name, part_type.part_type_id)
    return BlobStore((directory / path / "records" / "blobs").cache_listings())


def open_upload_blobs(directory: Directory, part_type: PartType) -> BlobStore:
    """Return the blobs of `BackupEntry.uploads`. A pass deletes those that a version has."""
    path = _format_part_type_path(part_type.name, part_type.part_type_id)
    return BlobStore((directory / path / "uploads" / "blobs").cache_listings())


def open_local_backup(
    directory: Directory, entry: BackupEntry
) -> AbstractContextManager[Directory]:
    """Return a backup with the entry's blobs on a file system, which the check of shards needs."""
    path = _format_part_type_path(entry.part_type.name, entry.part_type.part_type_id)
    return directory.open_local_copy(f"{path}/blobs")


def iterate_permanent_blobs(
    blobs: BlobStore,
    head_digest: str,
    skipped: PackIndex | None = None,
    base_digest: str | None = None,
) -> Iterator[str]:
    """Yield the permanent blobs of a version and its ancestors after `base_digest`.

    Each manifest and ledger chunk is yielded before it is read, so the caller can fetch it.
    The blobs that `skipped` lists are omitted.
    """

    def select_blobs(digests: list[str]) -> Iterable[str]:
        if skipped is None:
            return digests
        return itertools.compress(digests, ~skipped.find_packed(encode_digests(digests)))

    digest: str | None = head_digest
    while digest is not None and digest != base_digest:
        yield from select_blobs([digest])
        manifest = read_manifest(blobs, digest)
        yield from select_blobs([manifest.ledger, manifest.row_changes])
        entries = read_ledger_chunk(blobs, manifest.ledger).entries
        yield from select_blobs([entry.contribution.blob for entry in entries])
        digest = manifest.previous_digest


def list_entry_blobs(
    directory: Directory, entry: BackupEntry, *, verify: bool = False
) -> tuple[list[str], list[str]]:
    """Return the entry's permanent blobs, and the recomputable ones that the backup holds.

    Raises InvalidInputError if a permanent blob is missing or, with `verify`, corrupt.
    """
    if entry.digest is None:
        return [], []
    blobs = open_backup_blobs(directory, entry.part_type.name, entry.part_type.part_type_id)
    blobs.keeps_corrupt_files = True
    try:
        permanent = list(dict.fromkeys(iterate_permanent_blobs(blobs, entry.digest)))
        is_packed = blobs.packs.read_index().find_packed(encode_digests(permanent))
        for digest in permanent if verify else itertools.compress(permanent, ~is_packed):
            if digest not in blobs or (verify and not blobs.verify(digest)):
                raise MissingBlobError(digest)
    except MissingBlobError as error:
        raise InvalidInputError(
            f"blob {error.digest} in {blobs.files} is missing or corrupt"
        ) from error
    return permanent, list_stored_shard_blobs(blobs, entry.digest)


def repair_stable(directory: Directory, index: BackupIndex) -> BackupIndex:
    """Replace a `stable` that a recovery by release 0.6.0 left on a lost version by the first."""

    def repair_entry(entry: BackupEntry) -> BackupEntry:
        stable = entry.channel.stable
        if entry.digest is None or stable is None or stable.digest == entry.digest:
            return entry
        blobs = open_backup_blobs(directory, entry.part_type.name, entry.part_type.part_type_id)
        blobs.keeps_corrupt_files = True
        with suppress(MissingBlobError):  # The check of the entry's blobs reports it.
            for manifest in iterate_chain(blobs, read_manifest(blobs, entry.digest)):
                if manifest.digest == stable.digest:
                    return entry
            first = VersionPointer(manifest.version, manifest.digest)
            channel = msgspec.structs.replace(entry.channel, stable=first)
            return msgspec.structs.replace(entry, channel=channel, copied_stable_digest=None)
        return entry

    return msgspec.structs.replace(
        index,
        entries=tuple(map(repair_entry, index.entries)),
        deleted_entries=tuple(map(repair_entry, index.deleted_entries)),
    )


def _iterate_chunks(directory: Directory, entry: BackupEntry) -> Iterator[LedgerChunk]:
    if entry.digest is not None:
        blobs = open_backup_blobs(directory, entry.part_type.name, entry.part_type.part_type_id)
        blobs.keeps_corrupt_files = True
        for manifest in iterate_chain(blobs, read_manifest(blobs, entry.digest)):
            yield read_ledger_chunk(blobs, manifest.ledger)


def read_all_removals(directory: Directory, entry: BackupEntry) -> list[Removal]:
    """Return the entry's removals, with those that its versions record."""
    listed = map(list_chunk_removals, _iterate_chunks(directory, entry))
    return unite_removals(itertools.chain(entry.removals, *listed))


def read_all_records(directory: Directory, entry: BackupEntry) -> list[LedgerRecord]:
    """Return the entry's records, with those that its versions list."""
    listed = (chunk.records for chunk in _iterate_chunks(directory, entry))
    return unite_records(itertools.chain(entry.records, *listed))


def read_published_uploads(directory: Directory, entry: BackupEntry) -> list[Contribution]:
    chunks = _iterate_chunks(directory, entry)
    return [item.contribution for chunk in chunks for item in chunk.entries]


def describe_blob_record(record: LedgerRecord) -> str:
    """The key of a part or a defect is a hash."""
    if isinstance(value := record.value, StoredPart):
        return f"part_id={value.part_id!r}"
    if isinstance(value, StoredDefect):
        return f"defect_id={value.defect_id!r} of station {value.station_id}"
    return str(record.key)


def describe_missing_blobs(directory: Directory, index: BackupIndex) -> str | None:
    missing = []
    for entry in (entry for entry in index.entries if entry.missing_blobs):
        records = list_blob_records(read_all_records(directory, entry))
        owners = {record.blob: describe_blob_record(record) for record in records}
        owners |= {u.blob: f"contribution_id={u.receipt.contribution_id}" for u in entry.uploads}
        listed = ", ".join(owners.get(digest) or digest for digest in entry.missing_blobs)
        missing.append(f"{listed} of part_type={entry.part_type.name!r}")
    message = (
        "the backup is complete except for patches that no running node has, so start the stopped "
        f"nodes, or add these again or remove them: {'; '.join(missing)}"
    )
    return message if missing else None


def verify_record_blobs(directory: Directory, entry: BackupEntry) -> None:
    """Raise InvalidInputError unless the patches of the entry's current records are intact."""
    for record in list_blob_records(read_all_records(directory, entry)):
        blobs = open_record_blobs(directory, entry.part_type)
        blobs.keeps_corrupt_files = True
        if not blobs.verify(str(record.blob)):
            raise InvalidInputError(f"blob {record.blob} in {blobs.files} is missing or corrupt")


def prune_deleted_entries(
    directory: Directory, index: BackupIndex | None, tombstones: tuple[Tombstone, ...]
) -> None:
    """Delete the copies of the part types that have `tombstones`. `index` stays restorable.

    Copies that only `--undelete` needs go first, since a full disk may not fit the new index.
    """
    paths = {t.part_type_id: _format_part_type_path(t.name, t.part_type_id) for t in tombstones}
    entries = {entry.part_type.part_type_id: entry for entry in index.entries} if index else {}

    def delete_copies(part_type_ids: Iterable[str]) -> None:
        for key in part_type_ids:
            (directory / paths[key]).delete_directory()

    delete_copies(paths.keys() - entries.keys())
    if index is not None:
        kept = [e for e in index.deleted_entries if e.part_type.part_type_id not in paths]
        pruned = msgspec.structs.replace(
            index,
            entries=tuple(entry for key, entry in entries.items() if key not in paths),
            tombstones=tuple({t.part_type_id: t for t in index.tombstones + tombstones}.values()),
            deleted_entries=tuple(kept),
        )
        write_backup_index(directory, pruned)
    delete_copies(paths)
