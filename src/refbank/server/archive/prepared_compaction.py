"""A node's record of the compaction that the part type's next version can adopt.

It is only in memory, and no promise depends on it: the draft that adopts the blobs replicates and
stages them like any others. If the record is lost, the blobs are collected and prepared again.
"""

from __future__ import annotations

import msgspec

from refbank.banks.compaction import Compaction
from refbank.protocol.manifests import Manifest
from refbank.server.archive.transfers import BlobFetcher


class CompactionRequest(msgspec.Struct, frozen=True, kw_only=True):
    compaction: Compaction
    digests: list[str]  # those of its blobs that the receiver needs
    source_id: str


class PreparedCompaction:
    def __init__(self, fetcher: BlobFetcher) -> None:
        self._fetcher = fetcher
        self._compaction: Compaction | None = None
        self._is_stored = False
        self.is_being_written = False  # Collection then waits, because the digests are unknown.

    def reserve_blobs(self, compaction: Compaction) -> None:
        self._compaction, self._is_stored = compaction, False

    def discard_compaction(self, compaction: Compaction | None) -> None:
        if self._compaction is compaction:
            self._compaction = None

    async def store_compaction(self, request: CompactionRequest) -> None:
        self.reserve_blobs(request.compaction)
        await self._fetcher.fetch_blobs(request.digests, request.source_id)
        if self._compaction is request.compaction:
            self._is_stored = True

    def _get_reserved(self, head: Manifest | None) -> Compaction | None:
        if self._compaction and head and self._compaction.is_superseded_by(head):
            return None
        return self._compaction

    def get_stored(self, head: Manifest | None) -> Compaction | None:
        """Return the compaction if this node has its blobs and `head` does not supersede it."""
        return self._get_reserved(head) if self._is_stored else None

    def list_reserved_blobs(self, head: Manifest | None) -> list[str]:
        compaction = self._get_reserved(head)
        return compaction.list_blobs() if compaction else []
