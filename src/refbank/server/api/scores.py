"""The scoring endpoints."""

from __future__ import annotations

import contextlib
from typing import Annotated, Literal

import msgspec
import numpy as np
from aiohttp import web

from refbank.errors import OverloadedError, UnavailableError
from refbank.protocol.call_options import Extension
from refbank.protocol.copy_waits import describe_copy_wait
from refbank.protocol.limits import MAX_SCORE_BYTES
from refbank.protocol.npy import decode_array
from refbank.protocol.scores import WITH_MARKS_HEADER, ScoreQuery, convert_excluded_ids
from refbank.server.api.body_admission import read_admitted_body
from refbank.server.api.error_responses import create_error_response
from refbank.server.api.forwarding import FORWARDED_HEADER, forward_request
from refbank.server.api.pacing import Deadline
from refbank.server.api.requests import (
    BINARY_TYPE,
    CREDENTIAL_KEY,
    RESERVATION_KEY,
    create_json_response,
    parse_parameters,
)
from refbank.server.api.routes import EVERYONE, PART_TYPE, Endpoint
from refbank.server.api.score_requests import convert_patches, create_options
from refbank.server.node import Node
from refbank.server.scoring.replica import rank_version_hosts
from refbank.server.scoring.service import check_query


class PublicQuery(ScoreQuery, frozen=True, kw_only=True):
    format: Literal["npy", "json"] = "npy"
    excluded_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_SCORE_BYTES)] = 0


class ScoreApi:
    def __init__(self, node: Node) -> None:
        self._node, self._scoring = node, node.scoring

    def list_endpoints(self) -> list[Endpoint]:
        limit = MAX_SCORE_BYTES
        return [
            Endpoint("POST", PART_TYPE + "/scores", self.score_bank, EVERYONE, "any", limit),
            Endpoint("GET", PART_TYPE + "/route", self.get_route, EVERYONE),
        ]

    async def get_route(self, request: web.Request) -> web.Response:
        return create_json_response(await self._scoring.find_route(request.match_info["part_type"]))

    async def score_bank(self, request: web.Request) -> web.Response:
        parameters = msgspec.structs.asdict(parse_parameters(request.query, PublicQuery))
        is_json = parameters.pop("format") == "json"
        suffix_bytes = 8 * parameters.pop("excluded_count")
        query = ScoreQuery(**parameters)
        part_type = await self._node.coordinator.find_part_type(request.match_info["part_type"])
        check_query(part_type, query)
        is_verdict = query.version is None and WITH_MARKS_HEADER not in request.headers
        if is_verdict and self._node.catalog.awaits_copies(part_type.name):
            raise UnavailableError(describe_copy_wait(part_type.name))
        extension = Extension.decode_headers(request.headers)
        try:
            body = await read_admitted_body(self._scoring, request, part_type, extension)
        except OverloadedError as error:
            response = create_error_response(error)
            response.force_close()  # The rest of the body is not read.
            return response
        array_end = max(len(body) - suffix_bytes, 0)
        array = decode_array(body[:array_end])
        patches = await convert_patches(array, part_type.dimension, request[RESERVATION_KEY])
        suffix = np.frombuffer(body[array_end:], "<i8") if suffix_bytes else None
        if suffix is not None and len(suffix) == 2 * len(patches):
            suffix = suffix.reshape(-1, 2)
        excluded_ids = convert_excluded_ids(suffix, len(patches))
        options = create_options(extension, request[CREDENTIAL_KEY], len(patches))
        arguments = (part_type, query, patches, excluded_ids, options)
        with contextlib.closing(Deadline()) as deadline, deadline:
            deadline.set_time(options.deadline)
            try:
                result = await self._scoring.score_bank(*arguments)
            except UnavailableError as error:
                if query.version is None or isinstance(error, OverloadedError):
                    raise
                # No replica holds that version. Every gateway asks the same storage node for it.
                group = self._node.catalog.list_group(part_type.group)
                members = rank_version_hosts(self._node.peers, group, part_type.name, query.version)
                is_own = self._node.peers.member.group == part_type.group and (
                    members[:1] in ([], [self._node.peers.member])
                    or FORWARDED_HEADER in request.headers
                )
                if not is_own:
                    return await forward_request(self._node, request, members, body)
                result = await self._scoring.score_old_version(*arguments)
        result = result.finalize(query.top_count, query.reported_threshold)
        if not is_json:
            encoded = result.encode_body(with_marks=WITH_MARKS_HEADER in request.headers)
            return web.Response(
                body=encoded, headers=result.encode_headers(), content_type=BINARY_TYPE
            )
        response = create_json_response(
            {
                "version": result.version,
                "digest": result.digest,
                "distances": result.distances.tolist(),
                "vector_ids": result.vector_ids.tolist(),
                "removed_patch_indices": np.flatnonzero(result.is_removed).tolist(),
            }
        )
        response.headers.update(result.encode_headers())
        return response
