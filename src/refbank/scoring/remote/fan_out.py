"""Sends one score request to every shard of one version. Clients and gateways both use it."""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Awaitable, Callable

import msgspec
import numpy as np

from refbank.errors import AuthenticationError, OverloadedError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.channels import ChannelName
from refbank.protocol.manifests import Manifest, decode_manifest
from refbank.protocol.node_health import NodeHealth
from refbank.protocol.routing import Router
from refbank.protocol.scores import (
    SHARD_SCORES_PATH,
    ScoreQuery,
    ScoreResult,
    ShardReply,
    ShardRequest,
    decode_marks,
)
from refbank.protocol.transport import Transport, create_error, create_node_refusal
from refbank.scoring.remote.replicas import Replicas, RouteSource, Shards
from refbank.scoring.remote.rounds import Rounds
from refbank.vectors import Distances, VectorIds, Vectors

_DEFAULT_OPTIONS = CallOptions()
_MIN_REFRESH_SECONDS = 1.0  # between two requests for a route that may have more replicas


async def request_shard_scores(
    transport: Transport,
    url: str,
    request: ShardRequest,
    patches: Vectors,
    upper_bounds: Distances | None = None,
    excluded_ids: VectorIds | None = None,
    options: CallOptions = _DEFAULT_OPTIONS,
    record_reply: Callable[[ShardReply], None] | None = None,
) -> tuple[ScoreResult, ShardReply]:
    """Return one node's scores and their header. `record_reply` also gets that of a refusal."""
    body: list[bytes | memoryview] = [patches.reshape(-1).view(np.uint8).data]
    body += [array.tobytes() for array in (upper_bounds, excluded_ids) if array is not None]
    header = msgspec.json.encode(request) + options.encode_extension()
    is_paced = options.priority == "background"
    frame = await transport.exchange_frames(url, SHARD_SCORES_PATH, header, body, is_paced)
    reply = msgspec.json.decode(frame.header, type=ShardReply)
    if record_reply is not None:
        record_reply(reply)
    if reply.error is not None:
        # Only a gateway names a caller, and it sends its own credential.
        if options.caller is not None and reply.error.code == AuthenticationError.code:
            raise create_node_refusal(url, reply.error.message)
        if reply.error.code == OverloadedError.code:
            raise OverloadedError(
                reply.error.message,
                is_shedding=reply.is_shedding,
                was_announced=reply.was_announced,
                is_costly=reply.is_costly,
            )
        raise create_error(reply.error)
    distances, vector_ids = np.frombuffer(frame.body, "<f8").reshape(2, len(patches))
    marks = decode_marks(reply.marks, len(patches))
    result = ScoreResult(
        reply.version,
        reply.digest,
        distances,
        vector_ids.view("<i8"),
        reply.epoch,
        reply.removal_revision,
        marks,
    )
    return result, reply


async def score_on_channel(
    routes: RouteSource, query: ScoreQuery, score: Callable[[ScoreQuery], Awaitable[ScoreResult]]
) -> ScoreResult:
    """Omit `channel` while a node of release 0.5.0 may get the request, since it would refuse it.

    Until the last one is upgraded, `stable` is the head. A result with an epoch is from later.
    """
    if query.channel != "latest" and not routes.get_route().has_channels:
        result = await score(msgspec.structs.replace(query, channel="latest"))
        if result.epoch is None:
            return result
        routes.request_refresh()
    return await score(query)


class FanOut:
    """The scoring path of one part type."""

    def __init__(
        self,
        transport: Transport,
        health: NodeHealth,
        routes: RouteSource,
        site: str | None,
    ) -> None:
        self._transport, self._routes = transport, routes
        self.replicas = Replicas(health, routes, site)
        self._refreshed_at = -math.inf
        self._routings: dict[ChannelName, tuple[Manifest, Router]] = {}
        # Of a lagging replica, beside which the other shards failed.
        self._refused_versions: dict[ChannelName, int] = {"stable": 0, "latest": 0}

    async def score_patches(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None = None,
        options: CallOptions = _DEFAULT_OPTIONS,
    ) -> ScoreResult:
        """Return the minimum over all shards, or raise UnavailableError. Does not retry."""
        return await score_on_channel(
            self._routes,
            query,
            lambda sent_query: self._score_groups(patches, sent_query, excluded_ids, options),
        )

    async def _score_groups(
        self,
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        route, channel = self._routes.get_route(), query.channel
        min_version = max(query.min_version or 0, self._refused_versions[channel] + 1)
        groups = self.replicas.group_shards(route, query.version or min_version, channel)
        if len(groups) > 1:
            try:
                return await self._score_in_two_rounds(
                    groups, patches, query, excluded_ids, options
                )
            except UnavailableError as error:
                version = min(groups.values())
                if version < max(groups.values()) and not isinstance(error, OverloadedError):
                    self._refused_versions[channel] = version
                raise
        pointer = route.get_pointer(channel)
        if query.version is None and pointer.version > (query.min_version or 0):
            query = msgspec.structs.replace(query, digest=pointer.digest)
        return await self._score_shards(
            next(iter(groups)), patches, None, query, excluded_ids, options
        )

    async def _score_shards(
        self,
        shards: Shards,
        patches: Vectors,
        upper_bounds: Distances | None,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        request = ShardRequest(
            part_type=self._routes.get_route().part_type.name,
            shards=shards,
            query=query,
            patch_count=len(patches),
            has_bounds=upper_bounds is not None,
            has_exclusions=excluded_ids is not None,
        )
        return await self.replicas.send_request(
            request,
            options,
            lambda url, attempt_options: request_shard_scores(
                self._transport,
                url,
                request,
                patches,
                upper_bounds,
                excluded_ids,
                attempt_options,
                self._check_replica_count,
            ),
        )

    def _check_replica_count(self, reply: ShardReply) -> None:
        is_due = (
            reply.replica_count and time.monotonic() > self._refreshed_at + _MIN_REFRESH_SECONDS
        )
        if is_due and reply.replica_count > len(self._routes.get_route().replicas):
            self._refreshed_at = time.monotonic()
            self._routes.request_refresh()

    async def _load_routing(self, version: int, channel: ChannelName) -> tuple[Manifest, Router]:
        routing, stable = self._routings.get(channel), self._routes.get_route().stable
        layout = stable.layout_digest if stable and stable.version == version else None
        if routing is None or (routing[0].version, routing[0].layout_digest) != (version, layout):
            read_file = self._routes.read_version_file
            manifest = decode_manifest(await read_file(version, "manifest", layout))
            if routing is not None and routing[0].router == manifest.router:
                router = routing[1]
            else:
                router = Router.decode(await read_file(version, "router", layout))
            routing = self._routings[channel] = (manifest, router)
        return routing

    async def _score_in_two_rounds(
        self,
        groups: dict[Shards, int],
        patches: Vectors,
        query: ScoreQuery,
        excluded_ids: VectorIds | None,
        options: CallOptions,
    ) -> ScoreResult:
        """Score on shards that no one node holds, all in one version."""
        version = query.version or max(query.min_version or 0, min(groups.values()))
        manifest, router = await self._load_routing(
            version or self._routes.get_route().get_pointer(query.channel).version, query.channel
        )
        shard_query = ScoreQuery(
            version=manifest.version,
            digest=manifest.digest,
            layout_digest=manifest.layout_digest,
            threshold=query.threshold,
            extractor_id=query.extractor_id,
            part_type_id=query.part_type_id,
            without_removed_rows=query.without_removed_rows,
        )

        replies: list[tuple[VectorIds, ScoreResult]] = []

        async def score_rows(
            shards: Shards, rows: VectorIds, upper_bounds: Distances | None, top_count: int | None
        ) -> ScoreResult:
            ids = None if excluded_ids is None else excluded_ids[rows]
            rows_query = msgspec.structs.replace(shard_query, top_count=top_count)
            result = await self._score_shards(
                shards, patches[rows], upper_bounds, rows_query, ids, options
            )
            if result.digest != manifest.digest:
                raise UnavailableError(f"shards {shards} answered for digest {result.digest}")
            replies.append((rows, result))
            return result

        routing = await asyncio.to_thread(router.route_patches, patches)
        rounds = Rounds(list(groups), *routing, score_rows)
        await rounds.find_nearest(query)
        joined = ScoreResult(manifest.version, manifest.digest, rounds.distances, rounds.vector_ids)
        for rows, result in reversed(replies):
            marks = None
            if result.marks is not None:  # A mark lapses if another shard has a nearer row.
                marks, nearest_ids = np.zeros(len(patches), np.bool_), rounds.vector_ids[rows]
                marks[rows] = result.marks & (result.vector_ids == nearest_ids)
            joined = joined.add_marks(marks, result.epoch, result.removal_revision)
        return joined
