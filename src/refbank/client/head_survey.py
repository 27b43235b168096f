"""Asks every reachable node for a part type's head, which needs no quorum."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Iterable, Mapping

from refbank.concurrency import cancel_tasks
from refbank.errors import AuthenticationError, RefbankError, UnavailableError
from refbank.protocol.channels import ChannelName
from refbank.protocol.connection import Connection, format_path
from refbank.protocol.credentials import may_hold_replica, read_claims, read_public_key
from refbank.protocol.failover import select_error
from refbank.protocol.heads import InvalidHeadError, verify_head
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.messages import Route
from refbank.protocol.outage_checks import OUTAGE_CHECKS_RESOURCE, OutageCheck, OutageCheckRequest
from refbank.protocol.replication import HeadResponse
from refbank.protocol.transport import NodeUnreachableError
from refbank.quorum import is_majority

_Answer = tuple[tuple[int, str], list[str]]  # a (version, digest), and other nodes to ask


def is_revocation(error: object) -> bool:
    """Tell a revoked token from a mistyped or foreign one. All releases use this message."""
    return isinstance(error, AuthenticationError) and " is revoked" in str(error)


async def confirm_revocation(connection: Connection, timeout_seconds: float) -> bool:
    """Return whether a majority of the endpoints report that the token is revoked."""
    requests = [
        connection.transport.request_bytes(
            url, "GET", "/v1/part-types", timeout_seconds=timeout_seconds
        )
        for url in set(connection.endpoints)
    ]
    results = await asyncio.gather(*requests, return_exceptions=True)
    return is_majority(sum(map(is_revocation, results)), len(results))


async def _request_head(
    connection: Connection,
    url: str,
    part_type: str,
    query: Mapping[str, str | None],
    timeout_seconds: float,
    channel: ChannelName,
) -> _Answer:
    transport, token = connection.transport, connection.token
    public_key = read_public_key(token)
    if public_key is None or not may_hold_replica(read_claims(token), part_type):
        # Without a replica, the caller relies on the nodes for its distances too.
        path = format_path(part_type, "route")
        route = await transport.request_json(
            url, "GET", path, Route, timeout_seconds=timeout_seconds
        )
        pointer = route.get_pointer(channel)
        return (pointer.version, pointer.digest), []
    path = format_path(part_type, "replica", "head")
    response = await transport.request_json(
        url, "GET", path, HeadResponse, query=query, timeout_seconds=timeout_seconds
    )
    head, cluster = verify_head(public_key, part_type, response.signed), connection.cluster.identity
    if cluster is None or not cluster.includes_state(get_cluster_id(head.cluster)):
        raise InvalidHeadError(f"{url} sent the signed head of another cluster")
    pointer = head.get_pointer(channel)
    return (pointer.version, pointer.digest), [source.url for source in response.sources]


async def poll_heads(
    connection: Connection,
    part_type: str,
    part_type_id: str | None,
    site: str | None,
    timeout_seconds: float,
    channel: ChannelName = "latest",
) -> dict[str, tuple[int, str]]:
    """Return by URL the (version, digest) of `channel` at the endpoints and the nodes they name.

    It waits for every node until the timeout, since the first to answer may be stale. Raises
    UnavailableError if none answers with a head, unless one reports the token's revocation.
    """
    deadline = time.monotonic() + timeout_seconds
    query = {"site": site, "part_type_id": part_type_id}
    tasks: dict[str, asyncio.Task[_Answer]] = {}
    heads: dict[str, tuple[int, str]] = {}
    errors: list[RefbankError] = [NodeUnreachableError("no node answered")]

    def start_requests(urls: Iterable[str]) -> set[asyncio.Task[_Answer]]:
        seconds = max(deadline - time.monotonic(), 0.0)
        started = {
            url: asyncio.create_task(
                _request_head(connection, url, part_type, query, seconds, channel)
            )
            for url in set(urls) - tasks.keys()
        }
        tasks.update(started)
        return set(started.values())

    try:
        pending = start_requests(connection.endpoints)
        while pending:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                try:
                    head, urls = task.result()
                except UnavailableError as error:
                    errors.append(error)
                except (RefbankError, ValueError) as error:  # An outdated node may refuse.
                    refusal = UnavailableError(f"a node sent no head: {error}")
                    errors.append(
                        AuthenticationError(str(error)) if is_revocation(error) else refusal
                    )
                else:
                    heads[next(url for url in tasks if tasks[url] is task)] = head
                    pending |= start_requests(urls)
    finally:
        await cancel_tasks(tasks.values())
    if not heads:
        invalid_heads = [error for error in errors if isinstance(error, InvalidHeadError)]
        raise select_error(list(filter(is_revocation, errors)) or invalid_heads or errors)
    return heads


async def check_outage(
    connection: Connection,
    part_type: str,
    urls: Iterable[str],
    request: OutageCheckRequest,
    timeout_seconds: float,
) -> dict[str, OutageCheck]:
    """Return the answers by URL. A node that fails, or runs release 0.5.0, has none."""
    checks, path = {}, format_path(part_type, OUTAGE_CHECKS_RESOURCE)

    async def request_check(url: str) -> None:
        with contextlib.suppress(RefbankError, ValueError):
            checks[url] = await connection.transport.request_json(
                url, "POST", path, OutageCheck, message=request, timeout_seconds=timeout_seconds
            )

    await asyncio.gather(*map(request_check, urls))
    return checks
