"""Uploads the blobs that a restore takes from a backup and from old data directories."""

from __future__ import annotations

import asyncio
import contextlib
import sys
from collections.abc import Sequence
from pathlib import Path

from refbank.banks.backup import (
    BackupEntry,
    list_entry_blobs,
    open_backup_blobs,
    open_record_blobs,
    open_upload_blobs,
    read_published_uploads,
)
from refbank.banks.store import PartTypeStore, list_stored_shard_blobs
from refbank.banks.verify import verify_shards
from refbank.cli.output import create_progress
from refbank.client.lost_uploads import return_lost_uploads
from refbank.client.restore import RestoreClient
from refbank.client.sync_client import Client
from refbank.concurrency import gather_or_cancel
from refbank.deployment.old_disks import find_old_blob, open_old_blobs
from refbank.errors import InvalidInputError
from refbank.protocol.ledger import Contribution
from refbank.protocol.messages import PartType
from refbank.protocol.orphans import describe_stations
from refbank.protocol.records import LedgerRecord, list_blob_records
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.storage.directories import Directory
from refbank.system.cores import count_available_cores

PUBLICATION_TIMEOUT_SECONDS = 3600.0
_CONCURRENT_UPLOAD_COUNT = 4


async def _upload_packs(restore: RestoreClient, name: str, blobs: BlobStore) -> None:
    """The blobs of a corrupt pack are uploaded singly."""
    packs = blobs.packs.read_index().names
    missing = set(await restore.find_missing_blobs(name, packs))
    with create_progress() as progress:
        for digest in progress.track(packs, description=f"packs of {name}"):
            if digest not in missing or await restore.upload_blob(name, blobs, digest) == digest:
                await restore.restore_pack(name, digest)


def _has_valid_shards(blobs: BlobStore, digest: str) -> bool:
    store = PartTypeStore(blobs.directory.parent)
    store.blobs.keeps_corrupt_files = True
    try:
        return verify_shards(store, store.read_manifest(digest), count_available_cores()).passed
    except (InvalidInputError, MissingBlobError):
        return False


async def upload_version(restore: RestoreClient, directory: Directory, entry: BackupEntry) -> None:
    name, (permanent, recomputable) = entry.part_type.name, list_entry_blobs(directory, entry)
    blobs = open_backup_blobs(directory, name, entry.part_type.part_type_id)
    if entry.digest and not await asyncio.to_thread(_has_valid_shards, blobs, entry.digest):
        print(f"note: the cluster recomputes the shards of part_type={name!r}", file=sys.stderr)
        recomputable = []
    for digest in filter(None, [entry.copied_stable_digest]):
        if await asyncio.to_thread(_has_valid_shards, blobs, digest):
            recomputable = list({*recomputable, *list_stored_shard_blobs(blobs, digest)})
    await _upload_packs(restore, name, blobs)
    missing = await restore.find_missing_blobs(name, permanent + recomputable)
    with create_progress() as progress:
        remaining = iter(progress.track(missing, description=name))

        async def upload_remaining() -> None:
            for digest in remaining:
                is_intact = await restore.upload_blob(name, blobs, digest) == digest
                if not is_intact and digest not in recomputable:
                    raise InvalidInputError(f"blob {digest} in {blobs.files} is corrupt")

        await gather_or_cancel(upload_remaining() for _ in range(_CONCURRENT_UPLOAD_COUNT))


async def upload_record_blobs(
    restore: RestoreClient,
    directory: Directory,
    part_type: PartType,
    records: Sequence[LedgerRecord],
    old_directories: Sequence[Path],
) -> list[LedgerRecord]:
    """Upload the patches of the current `records`, and return those without an intact copy."""
    name, blob_records, damaged = part_type.name, list_blob_records(records), []
    if blob_records:  # Opening creates a directory, and the backup may be read-only.
        blobs = open_record_blobs(directory, part_type)
        blobs.keeps_corrupt_files = True
    for record in blob_records:
        try:
            paths = () if blobs.verify(digest := str(record.blob)) else old_directories
            source = find_old_blob(paths, part_type, digest) or blobs
            await restore.upload_record_blob(name, source, digest)
        except MissingBlobError:
            damaged.append(record)
    return damaged


def restore_lost_uploads(
    client: Client,
    directory: Directory,
    entry: BackupEntry,
    old_directories: Sequence[Path],
    *,
    has_chain: bool,
    as_orphans: bool,
) -> None:
    """Publish `entry.uploads`, and leave every other upload that the cluster lacks as an orphan.

    An old disk may lack an upload's later retraction, and so may a backup that is behind a running
    cluster. `has_chain` says whether the cluster has the entry's versions.
    """
    name, part_type = entry.part_type.name, entry.part_type

    def open_stores() -> list[BlobStore]:
        stores = list(open_old_blobs(old_directories, part_type))
        with contextlib.suppress(OSError):  # Opening creates a directory, which may be refused.
            stores += [open_upload_blobs(directory, part_type)] if entry.uploads else []
        with contextlib.suppress(OSError):
            if entry.digest is not None:
                stores.append(open_backup_blobs(directory, name, part_type.part_type_id))
        return stores

    def return_uploads(uploads: Sequence[Contribution], as_orphans: bool) -> list[Contribution]:
        """Return the new orphans."""
        states = client.submit_call(
            lambda own: return_lost_uploads(own, name, uploads, open_stores, as_orphans=as_orphans)
        ).result()
        for upload in (item for item, state in states.items() if state == "acknowledged"):
            client.wait_until_published(upload.receipt, timeout_seconds=PUBLICATION_TIMEOUT_SECONDS)
        return [upload for upload, state in states.items() if state == "orphan"]

    others = {item.receipt.contribution_id: item for item in entry.orphans}
    for item in read_published_uploads(directory, entry) if others or not has_chain else ():
        if has_chain:
            others.pop(item.receipt.contribution_id, None)
        else:
            others[item.receipt.contribution_id] = item
    for item in entry.uploads:
        others.pop(item.receipt.contribution_id, None)
    orphans = return_uploads(entry.uploads, as_orphans) + return_uploads([*others.values()], True)
    if orphans:
        print(
            f"warning: the bank of part_type={name!r} lacks acknowledged uploads "
            f"({describe_stations(orphans)}) until they are resent; see `refbank orphans list`",
            file=sys.stderr,
        )
