"""The hot path: score requests as frames on an upgraded connection.

It takes a fraction of the CPU time of one HTTP request for each part (journal/score-transport.md).
"""

from __future__ import annotations

import asyncio
import contextlib
import math
import time

import msgspec
import numpy as np
from aiohttp import web

from refbank.errors import InvalidInputError, OverloadedError, RefbankError
from refbank.formats import DECODE_ERRORS
from refbank.protocol.call_options import CallOptions, Extension
from refbank.protocol.credentials import check_part_type_access
from refbank.protocol.frames import (
    EXTENSION_SEPARATOR,
    FRAME_VERSION,
    FRAME_VERSION_HEADER,
    UPGRADE_PROTOCOL,
    Frame,
    FrameStream,
    encode_frame,
)
from refbank.protocol.identity import CLUSTER_HEADER
from refbank.protocol.messages import Credential, ErrorResponse
from refbank.protocol.scores import SHARD_SCORES_PATH, ProbeReply, ShardReply, ShardRequest
from refbank.server.api.body_memory import UNCOUNTED_BYTES, Reservation
from refbank.server.api.pacing import CallAbandonedError, Deadline, SlowTransferError, write_paced
from refbank.server.api.requests import CREDENTIAL_KEY, RESERVATION_KEY
from refbank.server.api.routes import EVERYONE, Endpoint
from refbank.server.api.score_requests import convert_patches, create_options
from refbank.server.metrics import record_request
from refbank.server.node import Node
from refbank.server.scoring.scheduling import ORDINARY_SEARCH_COUNT, Flow
from refbank.server.scoring.service import check_query

# A connection then yields the event loop, which would otherwise read up to 32 buffers from it.
_MAX_TURN_BYTES = 2**20
_NEIGHBOR_SECONDS = 2.0  # a credential counts as active for this long after a request
_REQUEST_DECODER = msgspec.json.Decoder(ShardRequest)
_EXTENSION_DECODER = msgspec.json.Decoder(Extension)
_UPGRADE_RESPONSE = (
    "HTTP/1.1 101 Switching Protocols\r\n"
    f"Connection: Upgrade\r\nUpgrade: {UPGRADE_PROTOCOL}\r\n"
    f"{FRAME_VERSION_HEADER}: {FRAME_VERSION}\r\n"
)


def _decode_header(frame: Frame) -> tuple[ShardRequest | None, Extension]:
    """Return None for a probe."""
    header, _, extension = bytes(frame.header).partition(EXTENSION_SEPARATOR)
    try:
        request = _REQUEST_DECODER.decode(header) if header or frame.body else None
        return request, _EXTENSION_DECODER.decode(extension) if extension else Extension()
    except DECODE_ERRORS as error:
        raise InvalidInputError(f"invalid frame header: {error}") from error


class OpenRequests:
    """The requests that are being received or searched."""

    def __init__(self) -> None:
        self._counts: dict[str, int] = {}
        self._turns: dict[str, asyncio.Lock] = {}
        # The credential of the last request, and when another one followed or preceded it.
        self._last_id: str | None = None
        self._alternated_at = -math.inf

    def add_request(self, credential_id: str) -> None:
        if self._last_id not in (None, credential_id):
            self._alternated_at = time.monotonic()
        self._last_id = credential_id
        self._counts[credential_id] = self._counts.get(credential_id, 0) + 1

    def remove_request(self, credential_id: str) -> None:
        self._counts[credential_id] -= 1
        if self._counts[credential_id] == 0:
            del self._counts[credential_id]
            self._turns.pop(credential_id, None)

    def is_flooding(self, credential_id: str) -> bool:
        """Alone on a node, a credential is no flood: a whole fleet may share it."""
        is_shared = time.monotonic() < self._alternated_at + _NEIGHBOR_SECONDS
        return is_shared and self._counts[credential_id] > ORDINARY_SEARCH_COUNT

    async def wait_for_turn(self, credential_id: str) -> None:
        """Resume at most one of the credential's requests in an iteration of the event loop."""
        async with self._turns.setdefault(credential_id, asyncio.Lock()):
            await asyncio.sleep(0)

    def count_competitors(self, credential_id: str) -> int:
        """For one of the credential's open requests. Another credential counts once, so that its
        flood cannot make a probe refuse this one."""
        return self._counts[credential_id] - 1 + len(self._counts) - 1


class ShardScoreApi:
    def __init__(self, node: Node) -> None:
        self.node = node
        self.open_requests = OpenRequests()

    def list_endpoints(self) -> list[Endpoint]:
        return [Endpoint("GET", SHARD_SCORES_PATH, self.score_shards, EVERYONE)]

    async def score_shards(self, request: web.Request) -> web.Response:
        if request.headers.get("Upgrade") != UPGRADE_PROTOCOL or request.transport is None:
            raise InvalidInputError(f"expected the header 'Upgrade: {UPGRADE_PROTOCOL}'")
        cluster_line = f"{CLUSTER_HEADER}: {self.node.identity.format_header()}\r\n"
        request.transport.write(f"{_UPGRADE_RESPONSE}{cluster_line}\r\n".encode())
        stream = FrameStream(request.transport)
        session = _Session(self, stream, request[CREDENTIAL_KEY], request[RESERVATION_KEY])
        try:
            with contextlib.suppress(ConnectionError, SlowTransferError):
                await session.answer_frames()
        finally:
            stream.transport.abort()
        raise asyncio.CancelledError  # aiohttp must not write a response.


class _Session:
    """One upgraded connection."""

    def __init__(
        self,
        api: ShardScoreApi,
        stream: FrameStream,
        credential: Credential,
        reservation: Reservation,
    ) -> None:
        self._node, self._scoring = api.node, api.node.scoring
        self._open_requests = api.open_requests
        self._stream, self._credential, self._reservation = stream, credential, reservation
        self._deadline = Deadline()
        self._last_part_type = ""  # for probes that name none
        # Of the current frame:
        self._is_counted = False
        self._unreserved_bytes = self._turn_bytes = 0
        self._refusal: OverloadedError | None = None

    async def answer_frames(self) -> None:
        with contextlib.closing(self._deadline):
            while True:
                try:
                    reply, body = await self._create_reply()
                    header = msgspec.json.encode(reply)
                    if sum(map(len, body)) <= UNCOUNTED_BYTES:
                        self._stream.write_frame(header, body)
                    else:
                        await write_paced(self._stream.write_chunk, encode_frame(header, body))
                    del body  # An idle connection holds no memory.
                finally:
                    self._reservation.release_bytes()
                    self._reservation.credential_id = self._credential.credential_id
                    if self._is_counted:
                        self._open_requests.remove_request(self._credential.credential_id)
                    self._is_counted, self._refusal = False, None

    def _record_piece(self, byte_count: int) -> bool:
        """Return whether the stream may receive more of the frame."""
        self._turn_bytes += byte_count
        if not self._is_counted:
            self._is_counted = True
            self._open_requests.add_request(self._credential.credential_id)
            # A probe that waited for a turn would report an overload too late.
            is_flooding = self._open_requests.is_flooding(self._credential.credential_id)
            if is_flooding and self._stream.is_receiving_body:
                self._turn_bytes = _MAX_TURN_BYTES
        self._deadline.record_bytes(byte_count)
        if self._refusal is None and not self._reservation.try_reserve_bytes(byte_count):
            self._unreserved_bytes = byte_count
        return self._unreserved_bytes == 0 and self._turn_bytes < _MAX_TURN_BYTES

    async def _receive_frame(self) -> Frame:
        while True:
            self._turn_bytes = 0
            frame = await self._stream.read_frame(self._record_piece)
            if self._unreserved_bytes:
                self._deadline.set_time(None)  # The node, not the caller, delays the frame.
                try:
                    await self._reservation.reserve_bytes(self._unreserved_bytes)
                except OverloadedError as error:
                    self._refusal = error
                    self._stream.discard_frame()
                    self._reservation.release_bytes()
                self._unreserved_bytes = 0
                self._deadline.record_bytes(0)
            if frame is not None:
                break
            await self._open_requests.wait_for_turn(self._credential.credential_id)
        if self._stream.transport.get_write_buffer_size():
            raise ConnectionAbortedError("the caller sent a request before it read the last reply")
        if self._refusal is not None:
            raise self._refusal
        return frame

    async def _answer_probe(self, part_type: str | None, options: CallOptions) -> ProbeReply:
        assert options.caller is not None
        name = part_type or self._last_part_type
        if name:
            check_part_type_access(self._credential, name)
        known_name = name if name in self._node.catalog.part_types else ""
        flow = Flow(options.caller.credential_id, options.priority, known_name)
        request_count = self._open_requests.count_competitors(self._credential.credential_id)
        return await self._scoring.executor.measure_backlog(flow, request_count)

    async def _create_reply(self) -> tuple[msgspec.Struct, list[bytes]]:
        started_at, status = None, 200
        try:
            with self._deadline:
                frame = await self._receive_frame()
                started_at = time.perf_counter()
                request, extension = _decode_header(frame)
                patch_count = 0 if request is None else request.patch_count
                options = create_options(extension, self._credential, patch_count)
                if request is None:
                    return await self._answer_probe(extension.part_type, options), []
                if self._stream.is_cancelled:
                    raise CallAbandonedError
                if extension.caller is not None:
                    self._reservation.transfer_bytes(extension.caller.credential_id)
                check_part_type_access(self._credential, request.part_type)
                self._last_part_type = request.part_type
                self._deadline.set_time(options.deadline)
                self._stream.on_cancellation = self._deadline.expire
                reply = await self._score_frame(frame, request, options)
        except SlowTransferError:
            raise
        except RefbankError as error:
            refusal = ErrorResponse(code=error.code, message=str(error))
            reply, status = (ShardReply(error=refusal), []), error.http_status
        finally:
            self._stream.on_cancellation = None
        # A hedged request that another node has answered is not a failure of this one.
        if not self._stream.is_cancelled:
            seconds = 0.0 if started_at is None else time.perf_counter() - started_at
            record_request(SHARD_SCORES_PATH, status, seconds)
        return reply

    async def _score_frame(
        self, frame: Frame, request: ShardRequest, options: CallOptions
    ) -> tuple[ShardReply, list[bytes]]:
        started_at = time.perf_counter()
        self._node.check_revocation(self._credential)
        self._node.check_readiness()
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
            await convert_patches(patches, dimension, self._reservation, allow_empty=True),
            bounds,
            np.ndarray((count, ids_per_patch), "<i8", frame.body, bounds_end)
            if ids_per_patch
            else None,
            options,
        )
        reply = ShardReply(
            version=result.version,
            digest=result.digest,
            utilization=self._scoring.executor.ordinary_utilization.get_share(),
            seconds=time.perf_counter() - started_at,
        )
        return reply, [result.distances.tobytes(), result.vector_ids.tobytes()]
