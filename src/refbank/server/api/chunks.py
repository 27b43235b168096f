"""The endpoints from which nodes download a large blob in chunks."""

from __future__ import annotations

import asyncio
import contextlib
import threading
import time
from collections import Counter
from typing import cast

import msgspec
from aiohttp import web

from refbank.banks.replica_blobs import is_replica_blob
from refbank.errors import AuthenticationError, InvalidInputError, NotFoundError, OverloadedError
from refbank.protocol.limits import validate_digest
from refbank.server.api.requests import CREDENTIAL_KEY, create_json_response, parse_parameters
from refbank.server.api.routes import NODES, Endpoint
from refbank.server.archive.archive import Archive
from refbank.server.archive.chunk_transfers import ServedBlob
from refbank.server.archive.downloader import MAX_LARGE_DOWNLOAD_COUNT
from refbank.server.chunks.connection import (
    CHUNKS_PATH,
    THREAD_NICENESS,
    UPGRADE_PROTOCOL,
    abort_stream,
    serve_chunks,
)
from refbank.server.chunks.offers import OFFER_PATH
from refbank.server.network.transport import StreamTransport
from refbank.server.node import Node
from refbank.storage.blobs import MissingBlobError
from refbank.system.priority import lower_thread_priority

_ARRIVAL_TIMEOUT_SECONDS, _POLL_SECONDS = 10.0, 0.25  # for a blob that this node is about to have
_MAX_THREAD_COUNT = 4 * MAX_LARGE_DOWNLOAD_COUNT  # of one caller


class ChunkQuery(msgspec.Struct, frozen=True):
    size: int  # of the blob


class ChunkApi:
    def __init__(self, node: Node) -> None:
        self._node, self._thread_counts = node, Counter[str]()

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("GET", OFFER_PATH, self.send_offer, NODES),
            Endpoint("GET", CHUNKS_PATH, self.send_chunks, NODES),
        ]

    async def _open_archive(self, request: web.Request) -> tuple[Archive, str]:
        opening = self._node.archives.open_archive(request.match_info["part_type"])
        archive = await self._node.disk.watch_request(opening)
        return archive, validate_digest(request.match_info["digest"])

    async def _check_blob_kind(self, request: web.Request, archive: Archive, digest: str) -> None:
        if request[CREDENTIAL_KEY].role != "scorer":
            return
        if (download := archive.fetcher.chunks.downloads.get(digest)) is not None:
            is_permitted = download.is_replica_blob
        else:
            check = asyncio.to_thread(is_replica_blob, archive.store.blobs, digest)
            is_permitted = await self._node.disk.watch_request(check)
        if not is_permitted:
            raise AuthenticationError(
                f"role='scorer' may not read blob {digest}, which no replica needs"
            )

    async def send_offer(self, request: web.Request) -> web.Response:
        archive, digest = await self._open_archive(request)
        if self._node.peers.member.is_scoring_only:
            raise NotFoundError("a scoring-only node offers no chunk digests")
        await self._check_blob_kind(request, archive, digest)
        chunks = archive.fetcher.chunks
        offer = chunks.offers.get_offer(digest, chunks.find_peer(request[CREDENTIAL_KEY].subject))
        return create_json_response(await self._node.disk.watch_request(offer))

    async def _open_blob(self, request: web.Request, archive: Archive, digest: str) -> ServedBlob:
        """A caller that gets a refusal while the blob is on its way would only connect again."""
        fetcher, deadline = archive.fetcher, time.monotonic() + _ARRIVAL_TIMEOUT_SECONDS
        while True:
            count, is_expected = fetcher.progress.count, archive.is_in_group
            is_expected |= fetcher.is_fetching(digest)
            with contextlib.suppress(MissingBlobError):
                await self._check_blob_kind(request, archive, digest)
                return await self._node.disk.watch_request(fetcher.chunks.open_blob(digest))
            if not is_expected or time.monotonic() > deadline:
                raise NotFoundError(f"blob {digest} is not on this node")
            await fetcher.progress.wait_after(count, _POLL_SECONDS)

    async def send_chunks(self, request: web.Request) -> web.Response:
        """Lend the connection to a thread, until it or the event loop closes it."""
        if request.headers.get("Upgrade") != UPGRADE_PROTOCOL or request.transport is None:
            raise InvalidInputError(f"expected the header 'Upgrade: {UPGRADE_PROTOCOL}'")
        transport, node_id = (
            cast(StreamTransport, request.transport),
            request[CREDENTIAL_KEY].subject,
        )
        size = parse_parameters(request.query, ChunkQuery).size
        archive, digest = await self._open_archive(request)
        # Its chunks would delay its acknowledgements of live parts, which it already refuses.
        is_peer = archive.fetcher.chunks.find_peer(self._node.config.node_id) is not None
        if is_peer and self._node.get_state().surging_names:
            raise OverloadedError("this node passes no chunks on while it is overloaded")
        blob = await self._open_blob(request, archive, digest)
        with contextlib.ExitStack() as stack:
            stack.callback(blob.file.close)
            if blob.supply.layout.size != size:
                raise NotFoundError(f"this node's copy of blob {digest} does not have size={size}")
            if self._thread_counts[node_id] >= _MAX_THREAD_COUNT:
                raise OverloadedError(f"node {node_id} already has {_MAX_THREAD_COUNT} transfers")
            if transport.is_closing():
                raise asyncio.CancelledError
            stream, loop = transport.detach_stream(), asyncio.get_running_loop()
            stack.callback(stream.close)
            stack.callback(transport.abort)
            self._thread_counts[node_id] += 1
            stack.callback(self._thread_counts.subtract, [node_id])
            writer = stack.enter_context(self._node.transport.link_pacer.pace_socket(stream.socket))

            def run_sender() -> None:
                lower_thread_priority(THREAD_NICENESS)
                try:
                    with contextlib.suppress(OSError, MissingBlobError):
                        serve_chunks(stream, writer, *blob)
                finally:
                    with contextlib.suppress(RuntimeError):  # The loop is closed.
                        loop.call_soon_threadsafe(lambda: resources.close())

            threading.Thread(target=run_sender, name="chunk-sender", daemon=True).start()
            resources = stack.pop_all()
        try:
            archive.fetcher.chunks.add_peer(digest, node_id)
            response: web.Response = await loop.create_future()  # `abort` cancels this handler.
            return response
        finally:
            abort_stream(stream)
