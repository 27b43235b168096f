"""Chooses among the replicas of a part type, and hedges a request that is late."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Protocol

from refbank.errors import OverloadedError, UnavailableError
from refbank.protocol.failover import NodeHealth, race_nodes
from refbank.protocol.messages import Route
from refbank.protocol.scores import (
    PATCHES_PER_PART,
    ScoreQuery,
    ScoreResult,
    ShardReply,
    ShardRequest,
)
from refbank.protocol.transport import Transport
from refbank.scoring.remote.queue_probes import QueueProber

Shards = tuple[int, ...]

_MIN_HEDGE_SECONDS = 0.07
_HANDSHAKE_SECONDS = 0.5  # a hedge during a slow handshake would only cause another
_INITIAL_PART_SECONDS = 0.04
_LAGGING_SECONDS = 2.0  # how long a replica is avoided after refusing a version that it lacks
_MAX_ASSUMED_SECONDS = 0.4  # the latency of a part, while no replica answers in time
_STALE_ROUTE_SECONDS = 2.0  # a request that has waited this long looks for new replicas


class RouteSource(Protocol):
    def get_route(self) -> Route:
        """Return the newest known route without waiting."""

    def request_refresh(self) -> None: ...

    async def read_version_file(self, version: int, name: str) -> bytes:
        """Return the encoded "manifest" or "router" of `version`."""


class Replicas:
    def __init__(
        self,
        transport: Transport,
        health: NodeHealth,
        routes: RouteSource,
        site: str | None,
        probe_header: bytes = b"",
    ) -> None:
        self._health, self._routes, self._site = health, routes, site
        self._part_seconds = _INITIAL_PART_SECONDS  # moving average of the latency of one part
        self._prober = QueueProber(transport, health, probe_header)
        self._lagging_until: dict[str, float] = {}  # by URL
        self._contacted_urls: set[str] = set()  # their handshakes may still be running

    async def close(self) -> None:
        await self._prober.close()

    def _is_lagging(self, url: str) -> bool:
        return url in self._lagging_until and time.monotonic() < self._lagging_until[url]

    def group_shards(self, route: Route) -> dict[Shards, int]:
        """Cover all shards with few replicas, preferring responsive ones at this site.

        Return each group of shards with the version that its replica has loaded.
        """
        remaining = set(range(route.part_type.shard_count))
        groups = {}
        while remaining:
            replicas = [r for r in route.replicas if not remaining.isdisjoint(r.shards)]
            if not replicas:
                self._routes.request_refresh()
                raise UnavailableError(
                    f"shards {sorted(remaining)} of part_type={route.part_type.name!r} "
                    "have no reachable replica"
                )
            best = max(
                replicas,
                key=lambda replica: (
                    not self._health.is_unreachable(replica.url),
                    not self._is_lagging(replica.url),
                    replica.site == self._site,
                    len(remaining.intersection(replica.shards)),
                    replica.version,
                ),
            )
            groups[tuple(sorted(remaining.intersection(best.shards)))] = best.version
            remaining.difference_update(best.shards)
        return groups

    def _list_urls(self, shards: Shards) -> list[str]:
        replicas = [r for r in self._routes.get_route().replicas if set(shards) <= set(r.shards)]
        local_urls = [replica.url for replica in replicas if replica.site == self._site]
        urls = self._health.sort_urls(local_urls)
        # Other sites are a last resort: they are neither hedged to nor used for overflow.
        if all(self._health.is_unreachable(url) or self._is_lagging(url) for url in urls):
            urls = self._health.sort_urls(replica.url for replica in replicas)
        return sorted(self._avoid_handshakes(urls), key=self._prober.is_unresponsive)

    def _avoid_handshakes(self, urls: list[str]) -> list[str]:
        """Put connected replicas first. If `urls` prefers another, connect in the background."""
        health = self._health
        reordered = sorted(
            urls,
            key=lambda url: (
                health.is_unreachable(url) or self._is_lagging(url),
                not health.has_answered(url),
                not health.has_answered(url) and url not in self._contacted_urls,
            ),
        )
        if urls and health.has_answered(reordered[0]) and not health.has_answered(urls[0]):
            self._prober.start_probe(urls[0])
        self._contacted_urls.update(reordered[: 2 if self._prober.is_active else 1])
        return reordered

    def _record_refusal(self, url: str, query: ScoreQuery, error: UnavailableError) -> None:
        if isinstance(error, OverloadedError):
            self._prober.start_probing()  # A request for the route would only add load.
            return
        version = query.version or query.min_version or 0
        if type(error) is UnavailableError and any(
            r.url == url and r.version < version for r in self._routes.get_route().replicas
        ):
            self._lagging_until[url] = time.monotonic() + _LAGGING_SECONDS
        self._routes.request_refresh()

    async def send_request(
        self,
        request: ShardRequest,
        send_to_url: Callable[[str], Awaitable[tuple[ScoreResult, ShardReply]]],
    ) -> ScoreResult:
        """Return the first answer of a replica of `request.shards`.

        Once requests are slow or refused, patches go only to a node whose probe showed room.
        """
        part_count = max(1.0, request.patch_count / PATCHES_PER_PART)
        requested_at, late_count = time.monotonic(), 0
        probed_url, backlog_seconds = None, 0.0
        if self._prober.is_active:
            urls = self._list_urls(request.shards)
            probed_url, backlog_seconds = await self._prober.select_url(urls)

        def list_urls() -> list[str]:
            if time.monotonic() - requested_at > _STALE_ROUTE_SECONDS:
                self._routes.request_refresh()
            return sorted(self._list_urls(request.shards), key=lambda url: url != probed_url)

        async def request_scores(url: str) -> ScoreResult:
            try:
                if self._prober.is_active and url != probed_url:
                    hedge_backlog_seconds = await self._prober.measure_backlog(url)
                    if late_count:  # The late node's queue is probably as long.
                        await asyncio.sleep(hedge_backlog_seconds)
                started_at = time.monotonic()
                result, reply = await send_to_url(url)
            except UnavailableError as error:
                self._record_refusal(url, request.query, error)
                raise
            self._health.record_utilization(url, reply.utilization)
            latency_seconds = time.monotonic() - started_at
            self._prober.record_answer(latency_seconds, reply.seconds)
            seconds = latency_seconds / part_count
            # Rises faster than it falls, so that hedging stops when every replica is slow.
            step = 0.3 if seconds > self._part_seconds else 0.05
            self._part_seconds += step * (seconds - self._part_seconds)
            return result

        async def wait_until_late(url: str) -> None:
            """If a hedge is late too, the cause is probably congestion, which more would deepen."""
            nonlocal late_count
            seconds = max(_MIN_HEDGE_SECONDS, 2.5 * self._part_seconds * part_count)
            allowed_seconds = seconds * (4 if late_count else 1) + 1.5 * backlog_seconds
            if not self._health.has_answered(url):
                allowed_seconds += _HANDSHAKE_SECONDS
            await asyncio.sleep(allowed_seconds)
            if late_count:
                self._part_seconds = max(self._part_seconds, min(seconds, _MAX_ASSUMED_SECONDS))
            late_count += 1
            self._prober.start_probing()

        return await race_nodes(self._health, list_urls, request_scores, wait_until_late)
