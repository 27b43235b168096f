"""Copies a part type's confirmed records, with their patches, into a backup."""

from __future__ import annotations

import asyncio
import contextlib

from refbank.banks.backup import open_record_blobs
from refbank.client.async_client import AsyncClient
from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.messages import PartType
from refbank.protocol.records import LedgerRecord
from refbank.storage.blobs import BlobStore
from refbank.storage.directories import Directory


async def _download_blob(client: AsyncClient, name: str, blobs: BlobStore, digest: str) -> None:
    with contextlib.closing(await asyncio.to_thread(blobs.create_writer)) as writer:
        await client.download_blob(name, digest, writer.write)
        await asyncio.to_thread(writer.commit, digest)


async def copy_records(
    client: AsyncClient,
    directory: Directory,
    part_type: PartType,
    version: int,
    verify: bool = False,
) -> list[LedgerRecord]:
    """Return the records that `version` lacks, once the backup has the patches of all records."""
    try:
        listed = await client.list_records(name := part_type.name, after_version=version)
    except NotFoundError:
        await client.get_part_type(part_type.name, from_quorum=True)
        return []  # A node of release 0.5.0 has no such endpoint, and its cluster no records.
    if not listed.blobs:
        return listed.records
    blobs = await asyncio.to_thread(open_record_blobs, directory, part_type)
    is_present = blobs.verify if verify else blobs.__contains__
    for digest in await asyncio.to_thread(lambda: [d for d in listed.blobs if not is_present(d)]):
        try:
            await _download_blob(client, name, blobs, digest)
        except UnavailableError:
            if digest in (await client.list_records(name, after_version=version)).blobs:
                raise
            return await copy_records(client, directory, part_type, version)  # It was replaced.
    return listed.records
