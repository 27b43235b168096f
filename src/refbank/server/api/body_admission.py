"""Takes the bodies of score requests, as frames or over HTTP, through the node's `GrantQueue`."""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Callable
from typing import Any, cast

from aiohttp import web

from refbank.errors import OverloadedError
from refbank.protocol.call_options import CallOptions, Extension
from refbank.protocol.frames import MAX_UNANNOUNCED_BYTES, SENDER_HEADER, Credit
from refbank.protocol.limits import MAX_SCORE_BYTES
from refbank.protocol.link_pacing import read_tcp_info
from refbank.protocol.messages import PartType
from refbank.server.api.connections import Connection
from refbank.server.api.requests import CREDENTIAL_KEY, expects_continue, read_body
from refbank.server.api.score_requests import create_options
from refbank.server.scoring.grants import Grants
from refbank.server.scoring.service import ScoringService
from refbank.server.scoring.tickets import Sender, Ticket
from refbank.system.sockets import count_unordered_bytes

_INITIAL_BODY_BYTES = 2**20  # assumed for a connection until it has sent a live part
_CREDIT_RENEWAL_SECONDS = 1.0  # before its end
_CREDIT_GRACE_SECONDS = 2.0  # after its end, since the caller counts from the reply's arrival
_TURN_SECONDS = 0.5  # from `reserve_turn` to the body
_RESET_DELAY_SECONDS = 0.05


def find_sender(grants: Grants, request: web.Request) -> Sender:
    name = request.headers.get(SENDER_HEADER, "")[:64] or request.remote
    info = read_tcp_info(request.transport and request.transport.get_extra_info("socket"))
    seconds = min(info.min_round_trip_microseconds / 1e6, 1.0) if info else 0.0
    return grants.find_sender((request[CREDENTIAL_KEY].credential_id, name), seconds)


def compute_reset_delay(sender: Sender) -> float:
    """Only a reset stops a body that has begun. Return the time for the refusal to be read."""
    return _RESET_DELAY_SECONDS + sender.round_trip_seconds


class BodyAdmission:
    """The credit and the one open ticket of a connection. One thread at a time may use it."""

    def __init__(
        self,
        grants: Grants,
        sender: Sender,
        connection: Any,
        count_ordered_bytes: Callable[[], int],
    ) -> None:
        """`count_ordered_bytes` is for the current body. Any thread may call it."""
        self._grants, self.sender = grants, sender
        self._connection, self._count_ordered_bytes = connection, count_ordered_bytes
        self._unordered_bytes, self._is_new, self._reserved_at = 0, True, -math.inf
        self.send_keepalive: Callable[[], None] | None = None  # as in Ticket
        self._ticket: Ticket | None = None
        self._max_live_bytes, self._credit_bytes, self._credit_expires_at = 0, 0, -math.inf

    def _count_received_bytes(self, previous_bytes: int | None) -> int:
        """Also count those behind a lost packet. The link's rate would otherwise seem to jump."""
        earlier_bytes, self._unordered_bytes = (
            self._unordered_bytes,
            count_unordered_bytes(self._connection),
        )
        if previous_bytes is None:
            return self._count_ordered_bytes()
        new_bytes = max(self._unordered_bytes - earlier_bytes, 0)
        return max(self._count_ordered_bytes(), previous_bytes + new_bytes)

    def renew_credit(self) -> Credit | None:
        """Return None if the last one still holds, or if there is none."""
        if time.monotonic() < self._credit_expires_at - _CREDIT_RENEWAL_SECONDS:
            return None
        byte_count = self._max_live_bytes or _INITIAL_BODY_BYTES
        with self._grants as queue:
            now = time.monotonic()
            seconds = queue.issue_credit(self, self.sender, byte_count, now, is_new=self._is_new)
        if not seconds:
            return None
        self._credit_bytes, self._credit_expires_at = byte_count, now + seconds
        return Credit(byte_count, seconds)

    def is_contended(self) -> bool:
        with self._grants as queue:
            return queue.lanes.select_lane(self.sender).is_contended(time.monotonic())

    def count_refusal(self) -> bool:
        with self._grants as queue:
            return queue.count_refusal(time.monotonic())

    def create_ticket(self, part_type: str, options: CallOptions, byte_count: int = 0) -> Ticket:
        """Without `byte_count`, it is for a part like this connection's earlier ones."""
        assert options.caller is not None
        return Ticket(
            sender=self.sender,
            byte_count=byte_count or self._max_live_bytes or _INITIAL_BODY_BYTES,
            count_received_bytes=self._count_received_bytes,
            is_background=options.priority == "background",
            part_type=part_type,
            credential_id=options.caller.credential_id,
            deadline=math.inf if options.deadline is None else options.deadline,
        )

    def estimate_backlog(self, ticket: Ticket) -> float:
        with self._grants as queue:
            return queue.estimate_backlog(ticket)

    def reserve_turn(self, ticket: Ticket) -> None:
        """For a caller that cannot wait: raise OverloadedError unless `ticket` could wait."""
        with self._grants as queue:
            queue.request_grant(ticket, may_wait=True, now=(now := time.monotonic()))
        self._reserved_at = now

    def request_grant(self, ticket: Ticket, *, may_wait: bool) -> bool:
        """See `GrantQueue.request_grant`."""
        self._ticket, self._credit_expires_at = ticket, -math.inf
        ticket.send_keepalive = self.send_keepalive
        with self._grants as queue:
            queue.credits.revoke_credit(self)
            return queue.request_grant(ticket, may_wait=may_wait, now=time.monotonic())

    def start_body(self, byte_count: int, *, is_background: bool) -> None:
        """Raise OverloadedError if it has neither a grant nor a credit, and the link is full."""
        if self._ticket is not None and byte_count <= self._ticket.byte_count:
            with self._grants as queue:
                queue.lanes.record_first_bytes(self._ticket, time.monotonic())
            return
        self.finish_body(is_complete=False)
        expires_at, self._credit_expires_at = self._credit_expires_at, -math.inf
        self._ticket = Ticket(
            sender=self.sender,
            byte_count=byte_count,
            count_received_bytes=self._count_received_bytes,
            is_background=is_background,
            send_keepalive=self.send_keepalive,
        )
        with self._grants as queue:
            queue.credits.revoke_credit(self)
            now = time.monotonic()
            is_in_time = now < expires_at + _CREDIT_GRACE_SECONDS
            has_credit = is_in_time and byte_count <= self._credit_bytes
            has_turn, self._reserved_at = now < self._reserved_at + _TURN_SECONDS, -math.inf
            may_refuse = not (has_credit or has_turn)
            queue.start_ungranted_transfer(self._ticket, may_refuse=may_refuse, now=now)

    def finish_body(self, *, is_complete: bool) -> float | None:
        """End the open ticket, if any. Return the deadline of a complete body that had a grant."""
        ticket, self._ticket = self._ticket, None
        if ticket is None:
            return None
        self._is_new = False
        if not ticket.is_background:
            self._max_live_bytes = max(self._max_live_bytes, ticket.byte_count)
        with self._grants as queue:
            queue.finish_ticket(ticket, is_complete=is_complete, now=time.monotonic())
        return ticket.deadline if is_complete and ticket.deliver_decision else None

    def close(self) -> None:
        self.finish_body(is_complete=False)
        with self._grants as queue:
            queue.credits.revoke_credit(self)


async def _wait_for_grant(admission: BodyAdmission, ticket: Ticket) -> None:
    loop, decisions = asyncio.get_running_loop(), asyncio.Queue[OverloadedError | None]()

    def deliver_decision(_: Ticket, refusal: OverloadedError | None) -> None:
        loop.call_soon_threadsafe(decisions.put_nowait, refusal)

    ticket.deliver_decision = deliver_decision
    if not admission.request_grant(ticket, may_wait=True) and (refusal := await decisions.get()):
        raise refusal


def _abort_unless_received(request: web.Request) -> None:
    if not request.content.is_eof():
        cast(Connection, request.protocol).abort()


async def read_admitted_body(
    scoring: ScoringService, request: web.Request, part_type: PartType, extension: Extension
) -> memoryview:
    """A request with "Expect: 100-continue" announces its body."""
    byte_count = request.content_length or 0
    patch_count = byte_count // (4 * part_type.dimension)  # unless it has another type
    options = create_options(extension, request[CREDENTIAL_KEY], patch_count)
    if byte_count <= MAX_UNANNOUNCED_BYTES:
        return await read_body(request, MAX_SCORE_BYTES)
    sender, content = find_sender(scoring.grants, request), request.content
    if extension.timeout_seconds is not None:
        sender.timeout_seconds = extension.timeout_seconds
    connection = request.transport and request.transport.get_extra_info("socket")
    admission = BodyAdmission(scoring.grants, sender, connection, lambda: content.total_bytes)
    is_complete = False
    try:
        try:
            if expects_continue(request):
                ticket = admission.create_ticket(part_type.name, options, byte_count)
                await _wait_for_grant(admission, ticket)
                admission.start_body(byte_count, is_background=ticket.is_background)
            elif not content.is_eof():
                admission.start_body(byte_count, is_background=options.priority == "background")
        except OverloadedError:
            scoring.record_attempt(part_type.name, 1.0, byte_count, options, False)
            seconds = compute_reset_delay(sender)
            asyncio.get_running_loop().call_later(seconds, _abort_unless_received, request)
            raise
        body, is_complete = await read_body(request, MAX_SCORE_BYTES), True
        return body
    finally:
        admission.finish_body(is_complete=is_complete)
