"""The endpoints with which a station obtains a signed head, and presents it again later."""

from __future__ import annotations

from aiohttp import web

from refbank.errors import UnavailableError
from refbank.protocol.heads import HeadCheck, SignedHead
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.limits import MAX_JSON_BYTES, validate_name
from refbank.server.api.forwarding import forward_request
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    read_body,
    read_message,
)
from refbank.server.api.routes import CONTRIBUTORS, EVERYONE, PART_TYPE, Endpoint
from refbank.server.ingest.rollbacks import read_own_statement
from refbank.server.node import Node


class HeadApi:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("GET", PART_TYPE + "/signed-head", self.get_signed_head, EVERYONE),
            Endpoint("POST", PART_TYPE + "/head-checks", self.check_signed_head, CONTRIBUTORS),
        ]

    async def get_signed_head(self, request: web.Request) -> web.Response:
        name = (await self._node.coordinator.find_part_type(request.match_info["part_type"])).name
        if (head := self._node.catalog.get_signed_head(name)) is None:
            raise UnavailableError(f"this node has no signed head of part_type={name!r} yet")
        return create_json_response(head)

    async def check_signed_head(self, request: web.Request) -> web.Response:
        """A node of the storage group answers, or any storage node if the part type is lost."""
        node, catalog = self._node, self._node.catalog
        name = validate_name(request.match_info["part_type"], "part_type")
        part_type, group = catalog.part_types.get(name), node.peers.member.group
        if group is None or (part_type is not None and part_type.group != group):
            members = catalog.list_group(part_type.group) if part_type else catalog.list_voters()
            body = await read_body(request, MAX_JSON_BYTES)
            return await forward_request(node, request, node.peers.list_admitted(members), body)
        statement = read_own_statement(
            await read_message(request, SignedHead),
            [key.public_key for key in node.keyring.private_keys],
            get_cluster_id(catalog.identity),
            name,
        )
        if statement is None:
            return create_json_response(HeadCheck(outcome="obsolete"))
        subject = request[CREDENTIAL_KEY].subject
        return create_json_response(await node.rollbacks.check_head(statement, subject))
