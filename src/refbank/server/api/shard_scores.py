"""The hot path: score requests as frames on an upgraded connection.

It takes a fraction of the CPU time of one HTTP request for each part (journal/score-transport.md).
"""

from __future__ import annotations

import asyncio
import contextlib
import time

import msgspec
import numpy as np
from aiohttp import web

from refbank.errors import InvalidInputError, OverloadedError, RefbankError
from refbank.protocol.frames import UPGRADE_PROTOCOL, Frame, FrameStream
from refbank.protocol.limits import MAX_SCORE_BYTES
from refbank.protocol.messages import Credential, ErrorResponse
from refbank.protocol.scores import SHARD_SCORES_PATH, ShardReply, ShardRequest
from refbank.server.api.requests import CREDENTIAL_KEY, compute_body_timeout
from refbank.server.api.routes import EVERYONE, Endpoint
from refbank.server.metrics import record_request
from refbank.server.node import Node
from refbank.server.scoring.service import check_query
from refbank.vectors import convert_to_rows

# A gateway widens the narrowest input to float32 and adds an upper bound for each patch.
_MAX_BODY_BYTES = 4 * MAX_SCORE_BYTES
_MEMORY_BYTES = 2 * _MAX_BODY_BYTES
_REQUEST_DECODER = msgspec.json.Decoder(ShardRequest)
_UPGRADE_RESPONSE = (
    "HTTP/1.1 101 Switching Protocols\r\n"
    f"Connection: Upgrade\r\nUpgrade: {UPGRADE_PROTOCOL}\r\n\r\n"
).encode()


class ShardScoreApi:
    def __init__(self, node: Node) -> None:
        self._node, self._scoring = node, node.scoring
        self._free_bytes = _MEMORY_BYTES
        self._request_count = 0  # with a body

    def list_endpoints(self) -> list[Endpoint]:
        return [Endpoint("GET", SHARD_SCORES_PATH, self.score_shards, EVERYONE)]

    async def score_shards(self, request: web.Request) -> web.Response:
        if request.headers.get("Upgrade") != UPGRADE_PROTOCOL or request.transport is None:
            raise InvalidInputError(f"expected the header 'Upgrade: {UPGRADE_PROTOCOL}'")
        request.transport.write(_UPGRADE_RESPONSE)
        stream = FrameStream(request.transport)
        try:
            with contextlib.suppress(ConnectionError):
                while True:
                    await self._answer_next_frame(stream, request[CREDENTIAL_KEY])
        finally:
            stream.transport.abort()
        raise asyncio.CancelledError  # aiohttp must not write a response.

    async def _answer_next_frame(self, stream: FrameStream, credential: Credential) -> None:
        reserved_bytes, timer = 0, None

        def accept_body(size: int) -> bool:
            nonlocal reserved_bytes, timer
            # A caller that leaves replies unread, or ignores the limit, is disconnected.
            if stream.transport.get_write_buffer_size() or size > _MAX_BODY_BYTES:
                stream.transport.abort()
                return False
            if size > self._free_bytes or (size and self._scoring.executor.is_full):
                return False
            reserved_bytes, self._free_bytes = size, self._free_bytes - size
            self._request_count += size > 0
            loop = asyncio.get_running_loop()
            timer = loop.call_later(compute_body_timeout(size), stream.transport.abort)
            return True

        try:
            frame = await stream.read_frame(accept_body)
            started_at, status = time.perf_counter(), 200
            if timer is not None:
                timer.cancel()
            if frame is not None and not (frame.header or frame.body):
                backlog = await self._scoring.executor.measure_backlog(self._request_count)
                stream.write_frame(msgspec.json.encode(backlog))
                return
            try:
                reply, body = await self._score_frame(frame, credential)
                stream.write_frame(msgspec.json.encode(reply), body)
            except RefbankError as error:
                status = error.http_status
                refusal = ErrorResponse(code=error.code, message=str(error))
                stream.write_frame(msgspec.json.encode(ShardReply(error=refusal)))
        finally:
            self._free_bytes += reserved_bytes
            self._request_count -= reserved_bytes > 0
        record_request(SHARD_SCORES_PATH, status, time.perf_counter() - started_at)

    async def _score_frame(
        self, frame: Frame | None, credential: Credential
    ) -> tuple[ShardReply, list[bytes]]:
        started_at = time.perf_counter()
        self._node.check_revocation(credential)
        self._node.check_readiness()
        if frame is None:
            raise OverloadedError("this node's scoring queue is full")
        try:
            request = _REQUEST_DECODER.decode(frame.header)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InvalidInputError(f"invalid frame header: {error}") from error
        part_type = await self._node.coordinator.find_part_type(request.part_type)
        check_query(part_type, request.query)
        count, dimension = request.patch_count, part_type.dimension
        patch_bytes = 4 * count * dimension
        bounds_end = patch_bytes + 8 * count * request.has_bounds
        ids_per_patch = request.has_exclusions * (1 + (len(frame.body) > bounds_end + 8 * count))
        if len(frame.body) != bounds_end + 8 * count * ids_per_patch:
            raise InvalidInputError(
                f"the body has {len(frame.body)} bytes; expected {count} patches of "
                f"dimension={dimension}"
            )
        if max(request.shards) >= part_type.shard_count:
            raise InvalidInputError(
                f"shards={request.shards}; expected below {part_type.shard_count}"
            )
        patches = np.ndarray((count, dimension), "<f4", frame.body)
        bounds = np.ndarray(count, "<f8", frame.body, patch_bytes) if request.has_bounds else None
        if bounds is not None and not (bounds >= 0).all():
            raise InvalidInputError("expected non-negative upper bounds")
        result = await self._scoring.score_shards(
            part_type,
            sorted(set(request.shards)),
            request.query,
            convert_to_rows(patches, name="patches", allow_empty=True),
            bounds,
            np.ndarray((count, ids_per_patch), "<i8", frame.body, bounds_end)
            if ids_per_patch
            else None,
        )
        reply = ShardReply(
            version=result.version,
            digest=result.digest,
            utilization=self._scoring.executor.get_utilization(),
            seconds=time.perf_counter() - started_at,
        )
        return reply, [result.distances.tobytes(), result.vector_ids.tobytes()]
