"""Fetches the large blobs of one part type in chunks, and finds those that this node can send.

See journal/chunk-swarm.md.
"""

from __future__ import annotations

import asyncio
import functools
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NamedTuple
from weakref import WeakValueDictionary

import msgspec

from refbank.errors import RefbankError
from refbank.protocol.messages import Member
from refbank.protocol.transport import Transport
from refbank.server.chunks.connection import CHUNKS_PATH, ChunkSupply, SourceConnection
from refbank.server.chunks.digests import ChunkLayout
from refbank.server.chunks.download import ChunkedDownload, NoChunksError
from refbank.server.chunks.offers import OFFER_PATH, ChunkOffer, ChunkOffers
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.concurrency import Signal, start_background_task
from refbank.storage.blob_files import BlobFile
from refbank.storage.blobs import BlobStore


class ServedBlob(NamedTuple):
    supply: ChunkSupply
    file: BlobFile


class ChunkTransfers:
    def __init__(
        self, part_type: str, blobs: BlobStore, coordinator: Coordinator, progress: Signal
    ) -> None:
        """`progress` is notified when a download has begun."""
        self._part_type, self._blobs, self._progress = part_type, blobs, progress
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self.offers = ChunkOffers(blobs)
        self.downloads: dict[str, ChunkedDownload] = {}
        self._supplies = WeakValueDictionary[tuple[str, int], ChunkSupply]()  # of stored blobs

    def find_peer(self, node_id: str) -> Member | None:
        """Return the node if it is outside the holding groups, and so exchanges chunks."""
        member, groups = self._catalog.members.get(node_id), self._catalog.list_holding_groups
        return member if member and member.group not in groups(self._part_type) else None

    def _list_peer_urls(self, node_ids: Sequence[str]) -> list[str]:
        """A holder reads only from holders, and any other node only from those and its site."""
        if (own := self.find_peer(self._peers.member.node_id)) is None:
            return []
        peers = filter(None, map(self.find_peer, node_ids))
        return [peer.url for peer in peers if peer.site == own.site and peer != own]

    def add_peer(self, digest: str, node_id: str) -> None:
        """Also download from a node that has connected to download the same blob."""
        if (download := self.downloads.get(digest)) is not None:
            for url in self._list_peer_urls([node_id]):
                download.add_peer(url)

    async def _fetch_offer(self, digest: str, holders: Sequence[Member]) -> ChunkOffer:
        """Ask all of `holders`, so that each knows all receivers. The first answer wins."""

        async def request_offer(holder: Member) -> ChunkOffer | None:
            with suppress(RefbankError, msgspec.DecodeError):
                body = await self._peers.call_peer(holder, "GET", path)
                offer = msgspec.json.decode(body, type=ChunkOffer)
                return offer if offer.tree.matches_blob(digest) else None
            return None

        path = OFFER_PATH.format(part_type=self._part_type, digest=digest)
        requests = [start_background_task(request_offer(m), "a chunk offer") for m in holders]
        for request in asyncio.as_completed(requests):
            if (offer := await request) is not None:
                return offer
        raise NoChunksError(f"no storage node offers the chunks of blob {digest}")

    async def fetch_blob(
        self, digest: str, transport: Transport, list_holders: Callable[[], Sequence[Member]]
    ) -> None:
        """Store the blob durably. Raises UnavailableError, or OSError if the disk fails."""

        def create_connection(url: str) -> SourceConnection:
            headers = transport.create_headers(url)
            return SourceConnection(url, path, headers, transport.ca_certificate)

        offer = await self._fetch_offer(digest, list_holders())
        path = CHUNKS_PATH.format(part_type=self._part_type, digest=digest)
        path += f"?size={offer.tree.size}"
        create = functools.partial(ChunkedDownload, self._blobs, digest, offer, create_connection)
        download = self.downloads[digest] = await asyncio.to_thread(create)
        self._progress.notify()
        try:
            peer_urls = self._list_peer_urls(offer.peer_ids)
            await download.fetch_blob(lambda: [m.url for m in list_holders()], peer_urls)
        finally:
            del self.downloads[digest]
            await asyncio.shield(asyncio.to_thread(download.discard))

    async def open_blob(self, digest: str) -> ServedBlob:
        """The caller closes the file. Raises MissingBlobError."""
        if (download := self.downloads.get(digest)) is not None:
            return ServedBlob(download.supply, await asyncio.to_thread(download.open_file))
        file = await asyncio.to_thread(self._blobs.open_blob, digest)
        supply = ChunkSupply(ChunkLayout(file.size), is_complete=True)
        return ServedBlob(self._supplies.setdefault((digest, file.size), supply), file)
