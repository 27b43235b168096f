"""Uploads the blobs that a restore takes from a backup and from old data directories."""

from __future__ import annotations

import asyncio
import sys
from collections.abc import Sequence
from pathlib import Path

from refbank.banks.backup import (
    BackupEntry,
    list_entry_blobs,
    open_backup_blobs,
    open_record_blobs,
)
from refbank.banks.store import PartTypeStore, list_stored_shard_blobs
from refbank.banks.verify import verify_shards
from refbank.cli.output import create_progress
from refbank.client.restore import RestoreClient
from refbank.concurrency import gather_or_cancel
from refbank.deployment.old_disks import find_old_blob
from refbank.errors import InvalidInputError
from refbank.protocol.messages import PartType
from refbank.protocol.records import LedgerRecord, list_blob_records
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.storage.directories import Directory
from refbank.system.cores import count_available_cores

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
