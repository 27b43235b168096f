"""The hot path: score requests as frames on an upgraded connection.

It takes a fraction of the CPU time of one HTTP request for each part (journal/score-transport.md).
"""

from __future__ import annotations

import asyncio
import functools
import math
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, cast

import msgspec
import numpy as np
from aiohttp import web

from refbank.errors import InvalidInputError, OverloadedError, RefbankError, UnavailableError
from refbank.formats import DECODE_ERRORS
from refbank.protocol.call_options import MAX_LIVE_PATCH_COUNT, CallOptions, Extension
from refbank.protocol.frames import (
    EXTENSION_SEPARATOR,
    FRAME_VERSION,
    FRAME_VERSION_HEADER,
    UPGRADE_PROTOCOL,
    Frame,
)
from refbank.protocol.identity import CLUSTER_HEADER
from refbank.protocol.messages import Credential, ErrorResponse, PartType
from refbank.protocol.scores import (
    SHARD_SCORES_PATH,
    ScoreResult,
    ShardReply,
    ShardRequest,
    encode_marks,
)
from refbank.server.api.body_memory import Reservation
from refbank.server.api.frame_connections import FrameConnection
from refbank.server.api.requests import CREDENTIAL_KEY, RESERVATION_KEY
from refbank.server.api.routes import EVERYONE, Endpoint
from refbank.server.api.score_requests import count_patch_bytes, create_options
from refbank.server.metrics import record_request
from refbank.server.network.streams import Stream
from refbank.server.network.transport import StreamTransport
from refbank.server.node import Node
from refbank.server.scoring.searches import CallAbandonedError, SearchJob
from refbank.server.scoring.service import check_query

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


def _decode_body(body: memoryview, request: ShardRequest, dimension: int) -> tuple[Any, Any, Any]:
    """Return the patches, the upper bounds or None, and the excluded IDs or None."""
    count = request.patch_count
    patch_bytes = 4 * count * dimension
    bounds_end = patch_bytes + 8 * count * request.has_bounds
    ids_per_patch = request.has_exclusions * (1 + (len(body) > bounds_end + 8 * count))
    if len(body) != bounds_end + 8 * count * ids_per_patch:
        raise InvalidInputError(
            f"the body has {len(body)} bytes; expected {count} patches of dimension={dimension}"
        )
    bounds = np.ndarray(count, "<f8", body, patch_bytes) if request.has_bounds else None
    if bounds is not None and not (bounds >= 0).all():
        raise InvalidInputError("expected non-negative upper bounds")
    ids = np.ndarray((count, ids_per_patch), "<i8", body, bounds_end) if ids_per_patch else None
    return np.ndarray((count, dimension), "<f4", body), bounds, ids


class ShardScoreApi:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_endpoints(self) -> list[Endpoint]:
        return [Endpoint("GET", SHARD_SCORES_PATH, self.score_shards, EVERYONE)]

    async def score_shards(self, request: web.Request) -> web.Response:
        """Lend the connection to the dispatcher, until it or the event loop closes it."""
        if request.headers.get("Upgrade") != UPGRADE_PROTOCOL or request.transport is None:
            raise InvalidInputError(f"expected the header 'Upgrade: {UPGRADE_PROTOCOL}'")
        transport, loop = cast(StreamTransport, request.transport), asyncio.get_running_loop()
        if transport.is_closing():
            raise asyncio.CancelledError
        session = _Session(
            self._node,
            transport.detach_stream(),
            request[CREDENTIAL_KEY],
            request[RESERVATION_KEY],
            functools.partial(loop.call_soon_threadsafe, transport.abort),
        )
        try:
            cluster_line = f"{CLUSTER_HEADER}: {self._node.identity.format_header()}\r\n"
            greeting = f"{_UPGRADE_RESPONSE}{cluster_line}\r\n".encode()
            session.dispatcher.call_soon(session.start, greeting)
            response: web.Response = await loop.create_future()  # `abort` cancels this handler.
            return response
        finally:
            session.dispatcher.call_soon(session.close)


class _Session(FrameConnection):
    def __init__(
        self,
        node: Node,
        stream: Stream,
        credential: Credential,
        reservation: Reservation,
        on_close: Callable[[], object],
    ) -> None:
        dispatcher = node.scoring.dispatchers.select_dispatcher()
        super().__init__(stream, dispatcher, node.scoring.workers, reservation, on_close)
        self._node, self._credential, self._loop = node, credential, asyncio.get_running_loop()
        # Of the open request:
        self._pending: SearchJob | Future[object] | None = None
        self._started_at = 0.0

    def handle_frame(self, frame: Frame) -> None:
        self._started_at = time.perf_counter()
        request, extension = _decode_header(frame)
        options = create_options(extension, self._credential, request.patch_count if request else 0)
        assert options.caller is not None
        self._node.scoring.dispatchers.report_backlog(self.dispatcher)
        if request is None:
            if extension.part_type:
                self._node.coordinator.check_part_type_access(self._credential, extension.part_type)
            key = (options.caller.credential_id, options.priority)
            reply = self.workers.answer_probe(key, extension)
            self.send_frame(msgspec.json.encode(reply))
            if reply.is_full:  # The client then refuses the part without sending it.
                record_request(SHARD_SCORES_PATH, OverloadedError.http_status, 0.0)
            return
        # After a background call, the next large one on this connection is probably bulk too.
        live_bytes = MAX_LIVE_PATCH_COUNT * len(frame.body) / max(request.patch_count, 1)
        self.max_live_bytes = math.inf if options.priority == "live" else live_bytes
        if extension.caller is not None:
            self.reservation.transfer_bytes(extension.caller.credential_id)
        coordinator, name = self._node.coordinator, request.part_type
        is_for_later = self._node.catalog.is_for_later_part_type(self._credential, name)
        if not is_for_later:
            coordinator.check_part_type_access(self._credential, name)
        self._node.check_revocation(self._credential)
        self._node.check_readiness()
        if is_for_later:  # Only a quorum can tell a lost part type from an outdated catalog.
            self._refuse_after_lookup(coordinator.confirm_part_type_access(self._credential, name))
        elif (part_type := self._node.catalog.part_types.get(name)) is not None:
            self._submit_search(part_type, frame, request, options)
        else:
            self._refuse_after_lookup(coordinator.find_part_type(name))

    def _refuse_after_lookup(self, lookup: Coroutine[Any, Any, object]) -> None:
        self._pending = asyncio.run_coroutine_threadsafe(lookup, self._loop)
        refuse = functools.partial(self.dispatcher.call_soon, self._refuse_unknown_part_type)
        self._pending.add_done_callback(refuse)

    def _refuse_unknown_part_type(self, lookup: Future[object]) -> None:
        if self._pending is lookup and not lookup.cancelled():
            error = lookup.exception()
            missing = UnavailableError("this node has not loaded the part type")
            self.send_error(error if isinstance(error, RefbankError) else missing)

    def _submit_search(
        self, part_type: PartType, frame: Frame, request: ShardRequest, options: CallOptions
    ) -> None:
        check_query(part_type, request.query)
        if max(request.shards) >= part_type.shard_count:
            raise InvalidInputError(
                f"shards={request.shards}; expected below {part_type.shard_count}"
            )
        patches, upper_bounds, excluded_ids = _decode_body(frame.body, request, part_type.dimension)
        self.reservation.reserve_bytes_now(count_patch_bytes(patches))
        job = self._node.scoring.create_job(
            part_type,
            sorted(set(request.shards)),
            request.query,
            patches,
            upper_bounds,
            excluded_ids,
            options,
            self.dispatcher,
            self._send_outcome,
        )
        job.receive_seconds = job.created_at - self.first_bytes_at
        self._node.scoring.submit_job(job, part_type, len(set(request.shards)), options)
        self._pending = job

    def _send_outcome(self, job: SearchJob, outcome: ScoreResult | RefbankError) -> None:
        if self._pending is not job:
            return
        if isinstance(outcome, RefbankError):
            self.send_error(outcome)
            return
        self._pending, seconds = None, time.perf_counter() - self._started_at
        reply = ShardReply(
            version=outcome.version,
            digest=outcome.digest,
            epoch=outcome.epoch,
            removal_revision=outcome.removal_revision or None,
            marks=encode_marks(outcome.marks),
            utilization=self.workers.get_utilization(is_ordinary=True),
            seconds=seconds,
        )
        body = outcome.distances.tobytes(), outcome.vector_ids.tobytes()
        self.send_frame(msgspec.json.encode(reply), body)
        record_request(SHARD_SCORES_PATH, 200, seconds)

    def stop_request(self) -> None:
        pending, self._pending = self._pending, None
        if isinstance(pending, SearchJob):
            self.workers.cancel_job(pending)

    def send_error(self, error: RefbankError) -> None:
        # A hedged request that another node has answered is not a failure of this one.
        if self._pending is not None or not isinstance(error, CallAbandonedError):
            seconds = time.perf_counter() - self._started_at if self._pending else 0.0
            record_request(SHARD_SCORES_PATH, error.http_status, seconds)
        self._pending = None
        refusal = ErrorResponse(code=error.code, message=str(error))
        is_shedding = isinstance(error, OverloadedError) and error.is_shedding
        self.send_frame(msgspec.json.encode(ShardReply(error=refusal, is_shedding=is_shedding)))
