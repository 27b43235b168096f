"""The calls of `refbank restore`. Each needs an administrator's credential and is repeatable."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Sequence

import msgspec

from refbank.protocol.channels import Channel, ChannelState
from refbank.protocol.config_files import ClientConfig
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS, Connection, format_path
from refbank.protocol.copy_waits import HolderNode
from refbank.protocol.identity import Ancestor, ClusterIdentity
from refbank.protocol.limits import MAX_JSON_BYTES, PAGE_SIZE, UPLOAD_PAGE_BYTES, validate_digest
from refbank.protocol.messages import Credential, PartType, PartTypeRequest, Tombstone
from refbank.protocol.records import LedgerRecord
from refbank.protocol.removals import split_removals
from refbank.storage.blobs import BlobStore

_TRANSFER_TIMEOUT_SECONDS = 300.0
_COMMIT_TIMEOUT_SECONDS = 1800.0
_REQUEST_RECORD_COUNT = 100


class RestoreClient:
    def __init__(self, connection: Connection) -> None:
        self._request = connection.request_json

    async def begin_restore(self, min_first_version: int = 1) -> int:
        """Return the number of each part type's first new version."""
        query = {"min_first_version": min_first_version}
        return await self._request("POST", "/v1/restore", int, DEFAULT_TIMEOUT_SECONDS, query=query)

    async def record_ancestors(
        self, lineage: Sequence[Ancestor], *, has_later_decisions: bool = False
    ) -> ClusterIdentity:
        """Complete the restore: the stations and scoring nodes of `lineage` adopt the cluster."""
        path, query = "/v1/restore/ancestors", {"has_later_decisions": int(has_later_decisions)}
        return await self._request(
            "PUT", path, ClusterIdentity, DEFAULT_TIMEOUT_SECONDS, message=lineage, query=query
        )

    async def restore_credential(self, credential: Credential, reason: str | None = None) -> None:
        """With `reason`, its revocation is a new decision, for the audit log."""
        path, query = "/v1/restore/credentials", {"reason": reason}
        await self._request(
            "POST", path, Credential, DEFAULT_TIMEOUT_SECONDS, message=credential, query=query
        )

    async def restore_tombstone(self, tombstone: Tombstone) -> None:
        path = "/v1/restore/tombstones"
        await self._request("POST", path, Tombstone, DEFAULT_TIMEOUT_SECONDS, message=tombstone)

    async def restore_part_type(self, part_type: PartType, *, awaits_head: bool) -> None:
        """With `awaits_head`, it accepts no upload until `restore_head`."""
        message = msgspec.convert(part_type, PartTypeRequest, from_attributes=True)
        query = {
            "is_restored": 1,
            "restored_id": part_type.part_type_id,
            "awaits_head": int(awaits_head),
            "awaits_copies": 1,
        }
        path = format_path(part_type.name)
        await self._request(
            "PUT", path, PartType, DEFAULT_TIMEOUT_SECONDS, message=message, query=query
        )

    async def restore_receipt_key(self, public_key: str) -> None:
        path = f"/v1/restore/receipt-keys/{validate_digest(public_key, 'public_key')}"
        await self._request("PUT", path, list[str], DEFAULT_TIMEOUT_SECONDS)

    async def find_missing_blobs(self, part_type: str, digests: Sequence[str]) -> list[str]:
        path, missing = format_path(part_type, "restore", "missing-blobs"), []
        for start in range(0, len(digests), PAGE_SIZE):
            page = digests[start : start + PAGE_SIZE]
            missing += await self._request(
                "POST", path, list[str], DEFAULT_TIMEOUT_SECONDS, message=page
            )
        return missing

    async def upload_blob(self, part_type: str, blobs: BlobStore, digest: str) -> str:
        """Store the blob on a majority of the storage group; return the digest it has there."""
        path, pages = format_path(part_type, "restore", "blobs"), []
        with contextlib.closing(blobs.open_blob(digest)) as file:
            for start in range(0, file.size, UPLOAD_PAGE_BYTES):
                page = await asyncio.to_thread(file.read_range, start, UPLOAD_PAGE_BYTES)
                pages.append(
                    await self._request("POST", path, str, _TRANSFER_TIMEOUT_SECONDS, chunks=[page])
                )
        if len(pages) == 1:
            return pages[0]
        path = format_path(part_type, "restore", "joined-blobs")
        return await self._request("POST", path, str, _TRANSFER_TIMEOUT_SECONDS, message=pages)

    async def upload_record_blob(self, part_type: str, blobs: BlobStore, digest: str) -> None:
        path, content = (
            format_path(part_type, "record-blobs"),
            await asyncio.to_thread(blobs.read, digest),
        )
        await self._request("POST", path, str, _TRANSFER_TIMEOUT_SECONDS, chunks=[content])

    async def add_records(self, part_type: str | None, records: Sequence[LedgerRecord]) -> None:
        """Without `part_type`, they are the cluster's own."""
        path = "/v1/records" if part_type is None else format_path(part_type, "records")
        for batch in split_removals(records, _REQUEST_RECORD_COUNT, MAX_JSON_BYTES // 2):
            await self._request("POST", path, int, _TRANSFER_TIMEOUT_SECONDS, message=batch)

    async def restore_pack(self, part_type: str, digest: str) -> None:
        path = format_path(part_type, "restore", "packs", validate_digest(digest))
        await self._request("PUT", path, str, _TRANSFER_TIMEOUT_SECONDS)

    async def restore_head(self, part_type: str, digest: str, channel: ChannelState) -> None:
        path = format_path(part_type, "restore", "head", validate_digest(digest))
        await self._request("PUT", path, int, _COMMIT_TIMEOUT_SECONDS, message=channel)

    async def unite_channel(self, part_type: str, channel: ChannelState) -> Channel:
        """Take a later policy and a higher `stable`. Suspend `stable` until `resume_promotions`."""
        path = format_path(part_type, "restore", "channel")
        return await self._request("PUT", path, Channel, DEFAULT_TIMEOUT_SECONDS, message=channel)

    async def set_awaited_nodes(self, nodes: Sequence[HolderNode] | None) -> None:
        """Let the waits for copies end. None selects the cluster's own scoring-only nodes."""
        path, chunks = "/v1/restore/awaited-nodes", [msgspec.json.encode(nodes)]
        await self._request("PUT", path, list[HolderNode], DEFAULT_TIMEOUT_SECONDS, chunks=chunks)

    async def resume_promotions(self, part_type: str, protection_revision: int | None) -> Channel:
        """Let a suspension end with the wait for copies, unless a station presents a later
        `protection_revision`. With None, only count the holders of copies."""
        path = format_path(part_type, "restore", "protection-revision")
        chunks = [msgspec.json.encode(protection_revision)]
        return await self._request("PUT", path, Channel, DEFAULT_TIMEOUT_SECONDS, chunks=chunks)


@contextlib.asynccontextmanager
async def open_restore_client(config: ClientConfig) -> AsyncIterator[RestoreClient]:
    connection = Connection(config.endpoints, config.token, config.ca_certificate)
    try:
        yield RestoreClient(connection)
    finally:
        await connection.close()
