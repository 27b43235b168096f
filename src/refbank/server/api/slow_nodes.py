"""Keeps acknowledgements, and the waits for publications, away from a slow node.

A slow node forwards these requests. With a slow link, that would not help, so it refuses
those whose client can reach another node.
"""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Iterable
from typing import TypeVar

from aiohttp import web

from refbank.concurrency import cancel_tasks
from refbank.errors import UnavailableError
from refbank.failpoints import FORWARDING_FAILPOINT, is_failpoint_held
from refbank.protocol.messages import Member
from refbank.protocol.uploads import HAS_OTHER_NODES_HEADER, SLOW_LINK_MESSAGE
from refbank.server.api.routes import PART_TYPE, PIECES_PATH
from refbank.server.cluster.peers import Peers

T = TypeVar("T")

_LEDGER_PATHS = tuple(
    PART_TYPE + suffix
    for suffix in (
        "/contributions",
        "/admission",
        "/retractions",
        "/withdrawals",
        "/versions/head",
        "/versions/{version}/manifest",
    )
)
_POLL_SECONDS = 1.0


def is_ledger_path(path: str) -> bool:
    """Return whether the endpoint is idempotent, has a small response and writes to the disk."""
    return path.startswith(_LEDGER_PATHS) and not is_failpoint_held(FORWARDING_FAILPOINT)


def _may_move(path: str) -> bool:
    return is_ledger_path(path) or path == PIECES_PATH


def list_usable_holders(
    peers: Peers, members: Iterable[Member], request: web.Request
) -> list[Member]:
    """Return the `members` whose staged bytes the upload continues. A slow disk does not matter."""
    may_leave = HAS_OTHER_NODES_HEADER in request.headers
    return [m for m in peers.list_writable(members) if not (may_leave and peers.has_slow_link(m))]


def refuse_over_slow_link(peers: Peers, request: web.Request, path: str) -> None:
    if _may_move(path) and HAS_OTHER_NODES_HEADER in request.headers and peers.is_congested():
        raise UnavailableError(f"node {peers.member.node_id} {SLOW_LINK_MESSAGE}")


async def abandon_when_slow(peers: Peers, request: web.Request, path: str, call: Awaitable[T]) -> T:
    """Await `call`, unless the node turns slow or is cut off. The caller's retry is faster."""
    if not _may_move(path):
        return await call
    task = asyncio.ensure_future(call)
    try:
        while not (await asyncio.wait([task], timeout=_POLL_SECONDS))[0]:
            refuse_over_slow_link(peers, request, path)
            if is_ledger_path(path) and peers.is_slow(peers.member):
                raise UnavailableError(f"node {peers.member.node_id} has become slow; retry")
            # It answers the client's probes, so the client would not try the other nodes.
            is_cut_off = peers.is_cut_off and not peers.has_group_majority(peers.member.group)
            if is_cut_off and HAS_OTHER_NODES_HEADER in request.headers:
                raise UnavailableError(f"no quorum: node {peers.member.node_id} is cut off")
        return task.result()
    finally:
        await cancel_tasks([task])  # aiohttp then reads the rest of the request's body.
