"""Connects to a part type's replicas before a part needs them (journal/fleet-bottlenecks.md)."""

from __future__ import annotations

import asyncio
import contextlib

from refbank.errors import RefbankError
from refbank.protocol.connection import Connection
from refbank.protocol.messages import Route
from refbank.protocol.scores import SHARD_SCORES_PATH

_REPLICA_COUNT = 3  # of each shard; a client adds the others one by one, as it chooses them
_TIMEOUT_SECONDS = 3.0


async def connect_to_replicas(connection: Connection, route: Route, site: str | None) -> None:
    """Open one connection at a time, since the whole fleet may be starting. Ignore failures."""
    replicas = [replica for replica in route.replicas if replica.site == site] or route.replicas
    shards = {replica.url: replica.shards for replica in replicas}
    connected_shards: list[int] = []
    for url in connection.health.sort_urls(shards):
        if all(connected_shards.count(shard) >= _REPLICA_COUNT for shard in shards[url]):
            continue
        with contextlib.suppress(RefbankError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                await connection.transport.exchange_frames(url, SHARD_SCORES_PATH, b"", ())
            connection.health.record_connection(url)
            connected_shards += shards[url]
