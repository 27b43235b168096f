"""Copies the blobs that no version of a backup lists: those of records and of new uploads."""

from __future__ import annotations

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass, field

from refbank.banks.backup import open_record_blobs, open_upload_blobs
from refbank.client.async_client import AsyncClient
from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.backups import UploadList
from refbank.protocol.messages import PartType
from refbank.protocol.records import LedgerRecord
from refbank.storage.blobs import BlobStore
from refbank.storage.directories import Directory

_SILENCE_TIMEOUT_SECONDS = 10.0


@dataclass
class BlobCopier:
    """A blob that the cluster cannot supply is added to `missing`, and stops nothing else."""

    client: AsyncClient
    directory: Directory
    part_type: PartType
    failed_digests: Collection[str] = ()  # that were missing earlier
    retries_failed: bool = False  # until one of them fails again, since each costs a timeout
    verify: bool = False
    report_progress: Callable[[], None] = lambda: None
    missing: set[str] = field(default_factory=set, init=False)

    async def _download_blob(self, blobs: BlobStore, digest: str) -> None:
        def write_page(page: bytes) -> None:
            writer.write(page)
            self.report_progress()

        with contextlib.closing(await asyncio.to_thread(blobs.create_writer)) as writer:
            await self.client.download_blob(
                self.part_type.name, digest, write_page, timeout_seconds=_SILENCE_TIMEOUT_SECONDS
            )
            await asyncio.to_thread(writer.commit, digest)

    async def _download_blobs(
        self,
        open_blobs: Callable[[Directory, PartType], BlobStore],
        digests: Sequence[str],
        is_listed: Callable[[str], Awaitable[bool]],
    ) -> bool:
        """Return False if a blob is no longer listed. `is_listed` raises during an outage."""
        if not digests:
            return True
        blobs = await asyncio.to_thread(open_blobs, self.directory, self.part_type)
        is_present = blobs.verify if self.verify else blobs.__contains__
        absent = await asyncio.to_thread(lambda: [d for d in digests if not is_present(d)])
        for digest in random.sample(absent, len(absent)):  # Each failed one gets its turn.
            if digest in self.failed_digests and not self.retries_failed:
                self.missing.add(digest)
                continue
            try:
                await self._download_blob(blobs, digest)
            except UnavailableError:
                if not await is_listed(digest):
                    return False
                self.missing.add(digest)
                self.retries_failed &= digest not in self.failed_digests
                self.report_progress()
        return True

    async def copy_records(self, version: int) -> list[LedgerRecord]:
        """Return the records that `version` lacks, after copying the patches of all records."""
        client, name = self.client, self.part_type.name

        async def is_listed(digest: str) -> bool:
            return digest in (await client.list_records(name, after_version=version)).blobs

        while True:
            try:
                listed = await client.list_records(name, after_version=version)
            except NotFoundError:
                await client.get_part_type(name, from_quorum=True)
                return []  # A node of release 0.5.0 has no such endpoint, and no records.
            if await self._download_blobs(open_record_blobs, listed.blobs, is_listed):
                return listed.records  # Otherwise a record was replaced meanwhile.

    async def copy_uploads(self, version: int, skipped_ids: Collection[str] = ()) -> UploadList:
        """Return the uploads that `version` lacks, after copying those besides `skipped_ids`."""
        client, name = self.client, self.part_type.name

        async def is_listed(_: str) -> bool:
            await client.list_uploads(name, listed.version)
            return True

        try:
            listed = await client.list_uploads(name, version)
        except NotFoundError:
            await client.get_part_type(name, from_quorum=True)
            return UploadList(uploads=[], version=version)  # A node of 0.6.0 has no such endpoint.
        digests = [u.blob for u in listed.uploads if u.receipt.contribution_id not in skipped_ids]
        await self._download_blobs(open_upload_blobs, digests, is_listed)
        return listed
