"""The hot path: score requests as frames on an upgraded connection.

It takes a fraction of the CPU time of one HTTP request for each part (journal/score-transport.md).
"""

from __future__ import annotations

import asyncio
import dataclasses
import functools
import math
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, NamedTuple, cast

import msgspec
import numpy as np
from aiohttp import web

from refbank.errors import InvalidInputError, OverloadedError, RefbankError, UnavailableError
from refbank.formats import DECODE_ERRORS
from refbank.protocol.call_options import MAX_LIVE_PATCH_COUNT, CallOptions, Extension
from refbank.protocol.frames import (
    CREDIT_HEADER,
    EXTENSION_SEPARATOR,
    FRAME_VERSION,
    FRAME_VERSION_HEADER,
    GRANT_FRAME_VERSION,
    MAX_FRAME_BODY_BYTES,
    UPGRADE_PROTOCOL,
    Credit,
    Frame,
    parse_frame_version,
)
from refbank.protocol.identity import CLUSTER_HEADER
from refbank.protocol.messages import Credential, ErrorResponse, PartType
from refbank.protocol.scores import (
    SHARD_SCORES_PATH,
    ProbeReply,
    ScoreResult,
    ShardReply,
    ShardRequest,
    encode_marks,
)
from refbank.server.api.body_admission import BodyAdmission, compute_reset_delay, find_sender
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
from refbank.server.scoring.tickets import Sender, Ticket

_REQUEST_DECODER = msgspec.json.Decoder(ShardRequest)
_EXTENSION_DECODER = msgspec.json.Decoder(Extension)
_GRANT = msgspec.json.encode(ShardReply(is_granted=True))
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


class _Announcement(NamedTuple):
    ticket: Ticket
    part_count: float
    options: CallOptions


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
        uses_grants = parse_frame_version(request.headers) >= GRANT_FRAME_VERSION
        session = _Session(
            self._node,
            find_sender(self._node.scoring.grants, request),
            uses_grants,
            transport.detach_stream(),
            request[CREDENTIAL_KEY],
            request[RESERVATION_KEY],
            functools.partial(loop.call_soon_threadsafe, transport.abort),
        )
        try:
            lines = f"{CLUSTER_HEADER}: {self._node.identity.format_header()}\r\n"
            if (credit := session.renew_credit()) is not None:
                lines += f"{CREDIT_HEADER}: {msgspec.json.encode(credit).decode()}\r\n"
            greeting = f"{_UPGRADE_RESPONSE}{lines}\r\n".encode()
            session.dispatcher.call_soon(session.start, greeting)
            response: web.Response = await loop.create_future()  # `abort` cancels this handler.
            return response
        finally:
            session.dispatcher.call_soon(session.close)


class _Session(FrameConnection):
    def __init__(
        self,
        node: Node,
        sender: Sender,
        uses_grants: bool,
        stream: Stream,
        credential: Credential,
        reservation: Reservation,
        on_close: Callable[[], object],
    ) -> None:
        dispatcher = node.scoring.dispatchers.select_dispatcher()
        super().__init__(stream, dispatcher, node.scoring.workers, reservation, on_close)
        self._node, self._credential, self._loop = node, credential, asyncio.get_running_loop()
        self._uses_grants = uses_grants
        self._admission = BodyAdmission(
            node.scoring.grants, sender, stream.socket, self.count_received_bytes
        )
        if uses_grants:
            send_keepalive = functools.partial(dispatcher.call_soon, self.send_keepalive)
            self._admission.send_keepalive = send_keepalive
        # Of the open request:
        self._pending: SearchJob | Future[object] | _Announcement | None = None
        self._started_at, self._part_type_name, self._was_granted = 0.0, "", False

    def renew_credit(self) -> Credit | None:
        return self._admission.renew_credit() if self._uses_grants else None

    def start_body(self, byte_count: int) -> None:
        try:
            self._admission.start_body(byte_count, is_background=byte_count > self.max_live_bytes)
        except OverloadedError:
            seconds = compute_reset_delay(self._admission.sender)
            stop_sender = functools.partial(self.dispatcher.call_soon, self._stop_sender)
            self._loop.call_soon_threadsafe(lambda: self._loop.call_later(seconds, stop_sender))
            raise

    def _stop_sender(self) -> None:
        if self.is_skipping:
            self.close()

    def close(self) -> None:
        super().close()
        self._admission.close()

    def _answer_probe(self, extension: Extension, options: CallOptions) -> None:
        assert options.caller is not None
        if name := extension.part_type:
            self._node.coordinator.check_part_type_access(self._credential, name)
        key = (options.caller.credential_id, options.priority)
        reply = self.workers.answer_probe(key, extension)
        is_full, is_shedding = reply.is_full, reply.is_shedding
        ticket = self._admission.create_ticket(name or "", options)
        try:
            if name and not (self._uses_grants or is_full):  # Its part follows without a grant.
                self._admission.reserve_turn(ticket)
        except OverloadedError as error:
            is_full, is_shedding = True, error.is_shedding
        seconds = reply.backlog_seconds + self._admission.estimate_backlog(ticket)
        reply = ProbeReply(
            backlog_seconds=seconds,
            is_full=is_full,
            is_shedding=is_shedding,
            is_costly=not is_full or self._admission.count_refusal(),
            credit=self.renew_credit(),
        )
        self.send_frame(msgspec.json.encode(reply))
        if is_full:  # The client then refuses the part without sending it.
            record_request(SHARD_SCORES_PATH, OverloadedError.http_status, 0.0)
            if name in self._node.catalog.part_types and extension.announces_part:
                # It probes two replicas.
                self._node.scoring.record_attempt(name, 0.5, ticket.byte_count // 2, options, False)

    def handle_frame(self, frame: Frame) -> None:
        self._started_at, self._part_type_name = time.perf_counter(), ""
        deadline = self._admission.finish_body(is_complete=len(frame.body) > 0)
        request, extension = _decode_header(frame)
        options = create_options(extension, self._credential, request.patch_count if request else 0)
        self._was_granted = deadline is not None
        if (
            deadline is not None and deadline < math.inf
        ):  # The header's timeout includes the wait for the grant.
            options = dataclasses.replace(options, deadline=deadline)
        self._node.scoring.dispatchers.report_backlog(self.dispatcher)
        if request is None:
            self._answer_probe(extension, options)
            return
        if extension.timeout_seconds is not None:
            self._admission.sender.timeout_seconds = extension.timeout_seconds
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
        self._part_type_name, shards = part_type.name, sorted(set(request.shards))
        part_count = 0.0 if request.has_bounds else len(shards) / part_type.shard_count
        patch_bytes = 4 * part_type.dimension + 8 * request.has_bounds + 16 * request.has_exclusions
        # After a background call, the next large one on this connection is probably bulk too.
        is_live = options.priority == "live"
        self.max_live_bytes = math.inf if is_live else MAX_LIVE_PATCH_COUNT * patch_bytes
        if self._uses_grants and request.patch_count and not frame.body:
            if request.patch_count * 4 * part_type.dimension > MAX_FRAME_BODY_BYTES:
                raise InvalidInputError(
                    f"patch_count={request.patch_count} exceeds {MAX_FRAME_BODY_BYTES} bytes"
                )
            self._node.scoring.select_version(part_type.name, shards, request.query)
            self._request_grant(patch_bytes * request.patch_count, part_count, options)
            return
        patches, upper_bounds, excluded_ids = _decode_body(frame.body, request, part_type.dimension)
        self.reservation.reserve_bytes_now(count_patch_bytes(patches))
        job = self._node.scoring.create_job(
            part_type,
            shards,
            request.query,
            patches,
            upper_bounds,
            excluded_ids,
            options,
            self.dispatcher,
            self._send_outcome,
        )
        job.was_granted = self._was_granted
        job.receive_seconds = job.created_at - self.first_bytes_at
        self._node.scoring.submit_job(job, part_type.name, part_count, options)
        self._pending = job

    def _request_grant(self, byte_count: int, part_count: float, options: CallOptions) -> None:
        assert options.caller is not None
        ticket = self._admission.create_ticket(self._part_type_name, options, byte_count)
        ticket.deliver_decision = functools.partial(self.dispatcher.call_soon, self._send_decision)
        self._pending = _Announcement(ticket, part_count, options)
        try:
            self.workers.check_account((options.caller.credential_id, options.priority))
            if self._admission.request_grant(ticket, may_wait=not options.is_optional):
                self._send_decision(ticket, None)
        except OverloadedError as error:
            self._send_decision(ticket, error)

    def _send_decision(self, ticket: Ticket, refusal: OverloadedError | None) -> None:
        if not (isinstance(pending := self._pending, _Announcement) and pending.ticket is ticket):
            return
        if refusal is None:
            self._pending = None
            self.send_frame(_GRANT)
            self.expect_frame()
            return
        self.stop_request()
        if not pending.options.is_optional:  # Otherwise its part is not refused.
            record_request(SHARD_SCORES_PATH, refusal.http_status, 0.0)
        self._send_refusal(refusal)

    def _send_outcome(self, job: SearchJob, outcome: ScoreResult | RefbankError) -> None:
        if self._pending is not job:
            return
        if isinstance(outcome, RefbankError):
            self.send_error(outcome)
            return
        self._pending, seconds = None, time.perf_counter() - self._started_at
        utilization = self.workers.get_utilization(is_ordinary=True)
        credit = self.renew_credit()
        reply = ShardReply(
            credit=credit,
            replica_count=self._node.scoring.replica_counts.get(self._part_type_name, 0),
            version=outcome.version,
            digest=outcome.digest,
            epoch=outcome.epoch,
            removal_revision=outcome.removal_revision or None,
            marks=encode_marks(outcome.marks),
            utilization=1.0 if credit is None and self._admission.is_contended() else utilization,
            seconds=seconds,
        )
        body = outcome.distances.tobytes(), outcome.vector_ids.tobytes()
        self.send_frame(msgspec.json.encode(reply), body)
        record_request(SHARD_SCORES_PATH, 200, seconds)

    def stop_request(self) -> None:
        pending, self._pending = self._pending, None
        if isinstance(pending, SearchJob):
            self.workers.cancel_job(pending)
        elif isinstance(pending, _Announcement):
            ticket, part_count, options = pending
            self._node.scoring.record_attempt(
                ticket.part_type, part_count, ticket.byte_count, options, False
            )
        self._admission.finish_body(is_complete=False)

    def send_error(self, error: RefbankError) -> None:
        # A hedged request that another node has answered is not a failure of this one.
        if self._pending is not None or not isinstance(error, CallAbandonedError):
            seconds = time.perf_counter() - self._started_at if self._pending else 0.0
            record_request(SHARD_SCORES_PATH, error.http_status, seconds)
        self._pending = None
        self._send_refusal(error)

    def _send_refusal(self, error: RefbankError) -> None:
        self._admission.finish_body(is_complete=False)
        overload = error if isinstance(error, OverloadedError) else None
        reply = ShardReply(
            error=ErrorResponse(code=error.code, message=str(error)),
            is_shedding=overload is not None and overload.is_shedding,
            was_announced=overload is not None and overload.was_announced,
            is_costly=overload is None or self._admission.count_refusal(),
            replica_count=self._node.scoring.replica_counts.get(self._part_type_name, 0),
            credit=self.renew_credit(),
        )
        self.send_frame(msgspec.json.encode(reply))
