"""The scoring endpoints."""

from __future__ import annotations

import functools
from typing import Annotated, Literal
from urllib.parse import parse_qsl

import msgspec
import numpy as np
from aiohttp import web
from msgspec import Meta

from refbank.errors import InvalidInputError, OverloadedError, UnavailableError
from refbank.protocol.limits import MAX_SCORE_BYTES, validate_digest
from refbank.protocol.messages import PartType
from refbank.protocol.npy import decode_array
from refbank.protocol.scores import UTILIZATION_HEADER, ScoreQuery, ScoreResult
from refbank.server.api.forwarding import FORWARDED_HEADER, forward_request
from refbank.server.api.requests import (
    BINARY_TYPE,
    MemoryBudget,
    check_body_size,
    create_json_response,
    parse_parameters,
    read_body,
)
from refbank.server.api.routes import EVERYONE, PART_TYPE, Endpoint
from refbank.server.cluster.peers import rank_members
from refbank.server.node import Node
from refbank.server.scoring.service import check_extractor
from refbank.vectors import convert_to_rows


class ShardQuery(ScoreQuery, frozen=True, kw_only=True):
    shards: Annotated[str, Meta(pattern=r"^[0-9]{1,3}(,[0-9]{1,3})*$")]
    # The body then ends with this many little-endian float64 upper bounds, one for each patch.
    bound_count: Annotated[int, Meta(ge=0)] = 0


class PublicQuery(ScoreQuery, frozen=True, kw_only=True):
    format: Literal["npy", "json"] = "npy"


@functools.lru_cache(maxsize=1024)
def _parse_shard_query(query_string: str) -> tuple[ShardQuery, list[int]]:
    """All stations of a part type send the same parameters until the next version."""
    query = parse_parameters(dict(parse_qsl(query_string)), ShardQuery)
    return query, sorted({int(shard) for shard in query.shards.split(",")})


class ScoreApi:
    def __init__(self, node: Node) -> None:
        self._node, self._scoring = node, node.scoring
        self._budget = MemoryBudget(4 * MAX_SCORE_BYTES, 0.1)

    def list_endpoints(self) -> list[Endpoint]:
        limit = MAX_SCORE_BYTES
        return [
            Endpoint(
                "POST", PART_TYPE + "/shard-scores", self.score_shards, EVERYONE, "any", limit
            ),
            Endpoint("POST", PART_TYPE + "/scores", self.score_bank, EVERYONE, "any", limit),
            Endpoint("GET", PART_TYPE + "/route", self.get_route, EVERYONE),
        ]

    async def _find_part_type(self, request: web.Request, query: ScoreQuery) -> PartType:
        """Make the checks that need no body."""
        part_type = await self._node.coordinator.find_part_type(request.match_info["part_type"])
        check_extractor(part_type, query.extractor_id)
        if query.digest is not None:
            validate_digest(query.digest)
        return part_type

    def _create_response(self, result: ScoreResult) -> web.Response:
        headers = result.encode_headers()
        headers[UTILIZATION_HEADER] = f"{self._scoring.executor.get_utilization():.2f}"
        return web.Response(body=result.encode_body(), headers=headers, content_type=BINARY_TYPE)

    async def get_route(self, request: web.Request) -> web.Response:
        return create_json_response(await self._scoring.find_route(request.match_info["part_type"]))

    async def score_shards(self, request: web.Request) -> web.Response:
        query, shards = _parse_shard_query(request.rel_url.raw_query_string)
        part_type = await self._find_part_type(request, query)
        if shards[-1] >= part_type.shard_count:
            raise InvalidInputError(f"shards={shards}; expected below {part_type.shard_count}")
        async with self._budget.reserve_bytes(check_body_size(request, MAX_SCORE_BYTES)):
            body = await read_body(request, MAX_SCORE_BYTES)
            array_bytes = max(len(body) - 8 * query.bound_count, 0)
            patches = convert_to_rows(
                decode_array(body[:array_bytes]),
                part_type.dimension,
                name="patches",
                allow_empty=True,
            )
            bounds = np.frombuffer(body[array_bytes:], "<f8").copy() if query.bound_count else None
            if bounds is not None and not (len(bounds) == len(patches) and (bounds >= 0).all()):
                raise InvalidInputError("expected one non-negative upper bound for each patch")
            result = await self._scoring.score_shards(part_type, shards, query, patches, bounds)
        return self._create_response(result)

    async def score_bank(self, request: web.Request) -> web.Response:
        parameters = msgspec.structs.asdict(parse_parameters(request.query, PublicQuery))
        is_json = parameters.pop("format") == "json"
        query = ScoreQuery(**parameters)
        part_type = await self._find_part_type(request, query)
        async with self._budget.reserve_bytes(check_body_size(request, MAX_SCORE_BYTES)):
            body = await read_body(request, MAX_SCORE_BYTES)
            patches = convert_to_rows(decode_array(body), part_type.dimension, name="patches")
            try:
                result = await self._scoring.score_bank(part_type, query, patches)
            except UnavailableError as error:
                if query.version is None or isinstance(error, OverloadedError):
                    raise
                # No replica holds that version. Every gateway asks the same storage node for it.
                group = self._node.peers.list_admitted(
                    self._node.catalog.list_group(part_type.group)
                )
                members = rank_members(group, f"{part_type.name}/{query.version}")
                is_own = self._node.peers.member.group == part_type.group and (
                    members[:1] in ([], [self._node.peers.member])
                    or FORWARDED_HEADER in request.headers
                )
                if not is_own:
                    return await forward_request(self._node, request, members, body)
                result = await self._scoring.score_old_version(part_type, query, patches)
        result = result.finalize(query.top_count)
        if not is_json:
            return self._create_response(result)
        response = create_json_response(
            {
                "version": result.version,
                "digest": result.digest,
                "distances": result.distances.tolist(),
                "vector_ids": result.vector_ids.tolist(),
            }
        )
        response.headers.update(result.encode_headers())
        return response
