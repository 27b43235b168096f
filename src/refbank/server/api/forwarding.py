"""Passes a request to a node that holds the data, under the caller's own credential."""

from __future__ import annotations

from collections.abc import Sequence

from aiohttp import web

from refbank.errors import AuthenticationError, UnavailableError
from refbank.protocol.call_options import PRIORITY_HEADER, TIMEOUT_HEADER
from refbank.protocol.credentials import INVALID_TOKEN_MESSAGE
from refbank.protocol.messages import Member
from refbank.protocol.reviews import BATCH_IDS_HEADER, WAS_HELD_HEADER
from refbank.protocol.scores import WITH_MARKS_HEADER
from refbank.protocol.transport import NodeUnreachableError
from refbank.server.api.console import read_token
from refbank.server.node import Node

FORWARDED_HEADER = "Refbank-Forwarded"
_COPIED_HEADERS = (
    PRIORITY_HEADER,
    TIMEOUT_HEADER,
    BATCH_IDS_HEADER,
    WAS_HELD_HEADER,
    WITH_MARKS_HEADER,
)
_TIMEOUT_SECONDS = 600.0


async def forward_request(
    node: Node, request: web.Request, members: Sequence[Member], body: memoryview
) -> web.Response:
    """Return the answer of the first of `members` that is reachable."""
    if "Authorization" not in request.headers:  # The transport would add this node's token.
        raise AuthenticationError(INVALID_TOKEN_MESSAGE)
    request_headers = {n: request.headers[n] for n in _COPIED_HEADERS if n in request.headers}
    request_headers["Authorization"] = f"Bearer {read_token(request)}"

    async def send_request(member: Member) -> web.Response:
        async with node.transport.open_response(
            member.url,
            request.method,
            request.path,
            query=request.query,
            chunks=[body] if len(body) else None,
            is_paced=not request.path.endswith("/scores"),
            headers=request_headers | {FORWARDED_HEADER: "1"},
            timeout_seconds=_TIMEOUT_SECONDS,
        ) as response:
            headers = {
                name: value
                for name, value in response.headers.items()
                if name.lower().startswith(("refbank-", "content-type"))
            }
            return web.Response(body=await response.read(), headers=headers)

    if FORWARDED_HEADER not in request.headers:
        for member in members:
            try:
                return await node.peers.watch_call(member, send_request(member))
            except NodeUnreachableError:
                continue
    raise UnavailableError(f"node {node.config.node_id} reaches no storage node that can answer")
