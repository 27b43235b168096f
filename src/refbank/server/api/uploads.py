"""The endpoints of resumable uploads.

One node, the holder, stages an upload. Behind a load balancer, the others forward its pieces there.
Any node of the group can complete it, since it reads the bytes from the holder.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator

from aiohttp import web

from refbank.errors import InvalidInputError, UnavailableError
from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES
from refbank.protocol.messages import Member
from refbank.protocol.npy import MAX_HEADER_BYTES
from refbank.protocol.uploads import (
    MAX_PIECE_BYTES,
    IncompleteUploadError,
    PieceQuery,
    UploadQuery,
    UploadState,
    compute_upload_id,
    parse_upload_size,
)
from refbank.server.api.pacing import SlowTransferError
from refbank.server.api.requests import (
    BINARY_TYPE,
    CREDENTIAL_KEY,
    RESERVATION_KEY,
    UPLOAD_QUEUE_KEY,
    check_body_size,
    create_json_response,
    parse_parameters,
    read_body,
    send_continue,
)
from refbank.server.api.routes import CONTRIBUTORS, NODES, PART_TYPE, PIECES_PATH, Endpoint
from refbank.server.api.slow_nodes import list_usable_holders
from refbank.server.api.staged_uploads import StagedUploads, UploadKey
from refbank.server.api.store_batches import create_batch_endpoint
from refbank.server.concurrency import start_background_task
from refbank.server.node import Node

MAX_UPLOAD_BYTES = MAX_CONTRIBUTION_BYTES + MAX_HEADER_BYTES
QUEUED_PATHS = (PART_TYPE + "/contributions", PART_TYPE + "/admission")
_STAGED_PATH = "/internal/staged-upload"
_MIN_TRACKED_BYTES = 2**21  # A smaller upload ends before a heartbeat could report it.
_STALL_SECONDS = 60.0  # A piece holds no memory, so it needs no minimum rate.


def _check_upload_size(upload_id: str) -> int:
    if (size_bytes := parse_upload_size(upload_id)) > MAX_UPLOAD_BYTES:
        raise InvalidInputError(
            f"upload_id names {size_bytes} bytes; the limit is {MAX_UPLOAD_BYTES} bytes"
        )
    return size_bytes


async def _read_chunk(request: web.Request) -> bytes:
    try:
        async with asyncio.timeout(_STALL_SECONDS):
            return await request.content.readany()
    except TimeoutError:
        raise SlowTransferError(f"the piece has stalled for {_STALL_SECONDS:g} s") from None


class UploadApi:
    def __init__(self, node: Node) -> None:
        self._node, self._uploads = node, StagedUploads(node.config.data_directory)

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("PUT", PIECES_PATH, self.stage_piece, CONTRIBUTORS, "group", MAX_PIECE_BYTES),
            Endpoint("GET", _STAGED_PATH, self.read_staged_upload, NODES),
            Endpoint("DELETE", _STAGED_PATH, self.release_staged_upload, NODES),
            create_batch_endpoint(self._node),
        ]

    def _track_upload(
        self, request: web.Request, size_bytes: int
    ) -> contextlib.AbstractContextManager[None]:
        if size_bytes < _MIN_TRACKED_BYTES:
            return contextlib.nullcontext()
        return self._node.backlog.poller.track_upload(request.match_info["part_type"])

    async def stage_piece(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, PieceQuery)
        size_bytes, offset = _check_upload_size(query.upload_id), query.offset
        check_body_size(request, max(size_bytes - offset, 0))
        upload = await self._uploads.open_upload(
            (request[CREDENTIAL_KEY].credential_id, query.upload_id)
        )
        send_continue(request)
        with self._track_upload(request, size_bytes):
            while chunk := await _read_chunk(request):
                if offset + len(chunk) > size_bytes:
                    raise InvalidInputError(f"the piece ends past the upload's {size_bytes} bytes")
                await asyncio.to_thread(upload.write_bytes, offset, chunk)
                offset += len(chunk)
        url = self._node.peers.member.url
        return create_json_response(
            UploadState(holder_url=url, received_bytes=upload.received_bytes)
        )

    async def read_staged_upload(self, request: web.Request) -> web.Response:
        body = await self._read_upload((request.query["owner_id"], request.query["id"]), None)
        return web.Response(body=await asyncio.to_thread(bytes, body), content_type=BINARY_TYPE)

    async def release_staged_upload(self, request: web.Request) -> web.Response:
        self._uploads.release_upload((request.query["owner_id"], request.query["id"]))
        return create_json_response(None)

    async def _call_holder(self, method: str, key: UploadKey, holder: Member) -> bytes:
        query = {"owner_id": key[0], "id": key[1]}
        return await self._node.peers.call_peer(holder, method, _STAGED_PATH, query=query)

    async def _read_upload(self, key: UploadKey, holder: Member | None) -> memoryview:
        if holder is not None:
            return memoryview(await self._call_holder("GET", key, holder))
        if (upload := self._uploads.get_upload(key)) is None:
            raise IncompleteUploadError(f"no reachable node has upload_id={key[1]}")
        return await asyncio.to_thread(upload.read_body)

    def _release_upload(self, key: UploadKey, holder: Member | None) -> None:
        self._uploads.release_upload(key)
        if holder is not None:
            start_background_task(self._call_holder("DELETE", key, holder), "releasing an upload")

    def _find_other_holder(self, request: web.Request, url: str | None) -> Member | None:
        peers, catalog = self._node.peers, self._node.catalog
        members = [m for m in catalog.list_members() if m.url == url and m != peers.member]
        return next(
            (m for m in list_usable_holders(peers, members, request) if m.group is not None), None
        )

    @contextlib.asynccontextmanager
    async def open_body(self, request: web.Request) -> AsyncIterator[memoryview]:
        """Yield the request's body, or the staged bytes that it names, once it has a slot."""
        query = parse_parameters(request.query, UploadQuery)
        credential_id = request[CREDENTIAL_KEY].credential_id
        async with contextlib.AsyncExitStack() as stack:
            size_bytes = parse_upload_size(query.upload_id) if query.upload_id else None
            stack.enter_context(
                self._track_upload(request, size_bytes or request.content_length or 0)
            )
            if query.upload_id is None:
                body = await read_body(request, MAX_UPLOAD_BYTES)
            else:
                key = (credential_id, query.upload_id)
                body = await stack.enter_async_context(
                    self._open_staged_body(
                        request, key, self._find_other_holder(request, query.holder_url)
                    )
                )
            async with request.app[UPLOAD_QUEUE_KEY].hold_slot(credential_id):
                yield body

    @contextlib.asynccontextmanager
    async def _open_staged_body(
        self, request: web.Request, key: UploadKey, holder: Member | None
    ) -> AsyncIterator[memoryview]:
        """The bytes are released afterwards, unless the request is abandoned or may be retried."""
        check_body_size(request, 0)
        size_bytes, upload = _check_upload_size(key[1]), self._uploads.get_upload(key)
        if holder is not None or (upload is not None and upload.received_bytes == size_bytes):
            await request[RESERVATION_KEY].reserve_bytes(size_bytes)
        body = await self._read_upload(key, holder)
        try:
            if await asyncio.to_thread(compute_upload_id, [body]) != key[1]:
                raise InvalidInputError(f"the staged bytes differ from upload_id={key[1]}")
            yield body
        except Exception as error:
            if not isinstance(error, UnavailableError):
                self._release_upload(key, holder)
            raise
        self._release_upload(key, holder)
