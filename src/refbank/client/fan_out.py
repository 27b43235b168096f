"""Sends one score request to every shard of one version. Clients and gateways both use it."""

from __future__ import annotations

import asyncio
import time
from typing import Protocol

import msgspec
import numpy as np

from refbank.client.failover import NodeHealth, race_nodes
from refbank.client.queue_probes import QueueProber
from refbank.concurrency import gather_or_cancel
from refbank.errors import OverloadedError, UnavailableError
from refbank.protocol.manifests import Manifest, decode_manifest
from refbank.protocol.messages import Route
from refbank.protocol.routing import Router
from refbank.protocol.scores import (
    SHARD_SCORES_PATH,
    ScoreQuery,
    ScoreResult,
    ShardReply,
    ShardRequest,
)
from refbank.protocol.transport import Transport, create_error
from refbank.vectors import Distances, VectorIds, Vectors

Shards = tuple[int, ...]

PATCHES_PER_PART = 800
_MIN_HEDGE_SECONDS = 0.07
_INITIAL_PART_SECONDS = 0.04
_LAGGING_SECONDS = 2.0  # how long a replica is avoided after refusing a version that it lacks
_MAX_ASSUMED_SECONDS = 0.4  # the latency of a part, while no replica answers in time


class RouteSource(Protocol):
    def get_route(self) -> Route:
        """Return the newest known route without waiting."""

    def request_refresh(self) -> None: ...

    async def read_version_file(self, version: int, name: str) -> bytes:
        """Return the encoded "manifest" or "router" of `version`."""


async def request_shard_scores(
    transport: Transport,
    url: str,
    request: ShardRequest,
    patches: Vectors,
    upper_bounds: Distances | None = None,
    excluded_ids: VectorIds | None = None,
) -> tuple[ScoreResult, ShardReply]:
    """Return one node's scores and the header that came with them."""
    body: list[bytes | memoryview] = [patches.reshape(-1).view(np.uint8).data]
    body += [array.tobytes() for array in (upper_bounds, excluded_ids) if array is not None]
    frame = await transport.exchange_frames(
        url, SHARD_SCORES_PATH, msgspec.json.encode(request), body
    )
    reply = msgspec.json.decode(frame.header, type=ShardReply)
    if reply.error is not None:
        raise create_error(reply.error)
    distances, vector_ids = np.frombuffer(frame.body, "<f8").reshape(2, len(patches))
    result = ScoreResult(reply.version, reply.digest, distances, vector_ids.view("<i8"))
    return result, reply


class FanOut:
    """The scoring path of one part type."""

    def __init__(
        self,
        transport: Transport,
        health: NodeHealth,
        routes: RouteSource,
        site: str | None,
    ) -> None:
        self._transport, self._health, self._routes, self._site = transport, health, routes, site
        self._part_seconds = _INITIAL_PART_SECONDS  # moving average of the latency of one part
        self._routing: tuple[Manifest, Router] | None = None
        self._prober = QueueProber(transport, health)
        self._lagging_until: dict[str, float] = {}  # by URL

    async def close(self) -> None:
        await self._prober.close()

    async def score_patches(
        self, patches: Vectors, query: ScoreQuery, excluded_ids: VectorIds | None = None
    ) -> ScoreResult:
        """Return the minimum over all shards, or raise UnavailableError. Does not retry."""
        route = self._routes.get_route()
        groups = self._group_shards(route)
        if len(groups) > 1:
            return await self._score_in_two_rounds(groups, patches, query, excluded_ids)
        if query.version is None and route.version > (query.min_version or 0):
            query = msgspec.structs.replace(query, digest=route.digest)
        return await self._score_shards(next(iter(groups)), patches, None, query, excluded_ids)

    def _is_lagging(self, url: str) -> bool:
        return url in self._lagging_until and time.monotonic() < self._lagging_until[url]

    def _record_refusal(self, url: str, query: ScoreQuery) -> None:
        version = query.version or query.min_version or 0
        if any(r.url == url and r.version < version for r in self._routes.get_route().replicas):
            self._lagging_until[url] = time.monotonic() + _LAGGING_SECONDS

    def _group_shards(self, route: Route) -> dict[Shards, int]:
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
        return urls

    async def _score_shards(
        self,
        shards: Shards,
        patches: Vectors,
        upper_bounds: Distances | None,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
    ) -> ScoreResult:
        request = ShardRequest(
            part_type=self._routes.get_route().part_type.name,
            shards=shards,
            query=query,
            patch_count=len(patches),
            has_bounds=upper_bounds is not None,
            has_exclusions=excluded_ids is not None,
        )
        part_count = max(1.0, len(patches) / PATCHES_PER_PART)
        first_url = None
        if self._prober.is_active:
            first_url = await self._prober.select_url(self._list_urls(shards))

        def list_urls() -> list[str]:
            return sorted(self._list_urls(shards), key=lambda url: url != first_url)

        async def request_scores(url: str) -> ScoreResult:
            started_at = time.monotonic()
            try:
                result, reply = await request_shard_scores(
                    self._transport, url, request, patches, upper_bounds, excluded_ids
                )
            except UnavailableError as error:
                if isinstance(error, OverloadedError):
                    self._prober.record_overload()
                elif type(error) is UnavailableError:
                    self._record_refusal(url, query)
                self._routes.request_refresh()
                raise
            self._health.record_utilization(url, reply.utilization)
            latency_seconds = time.monotonic() - started_at
            self._prober.record_answer(latency_seconds, reply.seconds)
            seconds = latency_seconds / part_count
            # Rises faster than it falls, so that hedging stops when every replica is slow.
            step = 0.3 if seconds > self._part_seconds else 0.05
            self._part_seconds += step * (seconds - self._part_seconds)
            return result

        late_count = 0

        async def wait_until_late(_: str) -> None:
            """If a hedge is late too, the cause is probably congestion, which more would deepen."""
            nonlocal late_count
            seconds = max(_MIN_HEDGE_SECONDS, 2.5 * self._part_seconds * part_count)
            await asyncio.sleep(seconds * (4 if late_count else 1))
            if late_count:
                self._part_seconds = max(self._part_seconds, min(seconds, _MAX_ASSUMED_SECONDS))
            late_count += 1
            self._routes.request_refresh()

        return await race_nodes(self._health, list_urls, request_scores, wait_until_late)

    async def _load_routing(self, version: int) -> tuple[Manifest, Router]:
        routing = self._routing
        if routing is None or routing[0].version != version:
            encoded = await self._routes.read_version_file(version, "manifest")
            manifest = decode_manifest(encoded)
            if routing is not None and routing[0].router == manifest.router:
                router = routing[1]
            else:
                router = Router.decode(await self._routes.read_version_file(version, "router"))
            routing = self._routing = (manifest, router)
        return routing

    async def _score_in_two_rounds(
        self,
        groups: dict[Shards, int],
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
    ) -> ScoreResult:
        """Send each patch to its home shard, then to each shard that could hold a nearer row."""
        manifest, router = await self._load_routing(
            query.version or max(query.min_version or 0, min(groups.values()))
        )
        shard_query = ScoreQuery(
            version=manifest.version, digest=manifest.digest, extractor_id=query.extractor_id
        )
        home_shards, lower_bounds = await asyncio.to_thread(router.route_patches, patches)
        distances, vector_ids = np.full(len(patches), np.inf), np.full(len(patches), -1)

        async def score_group(shards: Shards, is_first_round: bool) -> None:
            selected = np.isin(home_shards, shards)
            if not is_first_round:
                selected = ~selected & (lower_bounds[:, shards].min(axis=1) <= distances)
            rows = np.flatnonzero(selected)
            # In the first round every shard confirms the digest, even for zero patches.
            if not is_first_round and len(rows) == 0:
                return
            upper_bounds = None if is_first_round else distances[rows]
            ids = None if excluded_ids is None else excluded_ids[rows]
            result = await self._score_shards(shards, patches[rows], upper_bounds, shard_query, ids)
            if result.digest != manifest.digest:
                raise UnavailableError(f"shards {shards} answered for digest {result.digest}")
            is_nearer = (result.distances < distances[rows]) | (
                (result.distances == distances[rows]) & (result.vector_ids < vector_ids[rows])
            )
            distances[rows[is_nearer]] = result.distances[is_nearer]
            vector_ids[rows[is_nearer]] = result.vector_ids[is_nearer]

        for is_first_round in (True, False):
            await gather_or_cancel(score_group(shards, is_first_round) for shards in groups)
        return ScoreResult(manifest.version, manifest.digest, distances, vector_ids)
