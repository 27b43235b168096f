"""The endpoints with which a station obtains a signed head, and presents it again later."""

from __future__ import annotations

import asyncio
import contextlib

from aiohttp import web

from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.heads import HeadCheck, SignedHead
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.limits import MAX_JSON_BYTES, validate_name
from refbank.server.api.forwarding import FORWARDED_HEADER, forward_request
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    read_body,
    read_message,
)
from refbank.server.api.routes import CONTRIBUTORS, EVERYONE, NODES, PART_TYPE, Endpoint
from refbank.server.cluster.catalog import CatalogUpdate
from refbank.server.cluster.member_announcements import MAX_CATALOG_BYTES
from refbank.server.ingest.catalog_witness import CATALOG_CHECKS_PATH, add_lost_decisions
from refbank.server.ingest.head_witness import HEAD_CHECKS_PATH
from refbank.server.ingest.rollbacks import is_signed_by, read_own_statement, read_related_statement
from refbank.server.node import Node


class HeadApi:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("GET", PART_TYPE + "/signed-head", self.get_signed_head, EVERYONE),
            Endpoint(
                "POST",
                PART_TYPE + "/head-checks",
                self.check_signed_head,
                CONTRIBUTORS,
                accepts_lost_part_type=True,
            ),
            Endpoint("POST", HEAD_CHECKS_PATH, self.check_node_heads, NODES),
            Endpoint("POST", CATALOG_CHECKS_PATH, self.check_node_catalog, NODES),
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
        members = catalog.list_group(part_type.group) if part_type else catalog.list_voters()
        writable = node.peers.list_writable(members)
        # A node that cannot write cannot fetch the versions that its history lacks.
        has_substitute = (
            writable and not node.disk.can_write and FORWARDED_HEADER not in request.headers
        )
        if group is None or (part_type is not None and part_type.group != group) or has_substitute:
            body = await read_body(request, MAX_JSON_BYTES)
            members = writable or node.peers.list_admitted(members)
            return await forward_request(node, request, members, body)
        head = await read_message(request, SignedHead)
        return create_json_response(await self._check_head(request, name, head))

    async def _check_head(self, request: web.Request, name: str, head: SignedHead) -> HeadCheck:
        node, credential = self._node, request[CREDENTIAL_KEY]
        statement = read_own_statement(
            head,
            [key.public_key for key in node.keyring.private_keys],
            get_cluster_id(node.catalog.identity),
            name,
        )
        if statement is not None:
            is_from_node = credential.role in ("node", "scorer")
            check = await node.rollbacks.check_head(
                statement, credential.subject, is_from_node=is_from_node
            )
        elif (statement := read_related_statement(head, node.catalog.identity, name)) is not None:
            # The backup has its ancestors' keys. An administrator needs no signature.
            public_keys = await node.receipt_signer.list_trusted_keys(node.coordinator)
            public_keys += [key.public_key for key in node.keyring.private_keys]
            is_verified = credential.role == "admin" or is_signed_by(head, public_keys)
            check = await node.rollbacks.supersede_head(
                statement, credential.subject, is_verified=is_verified
            )
            if not is_verified:
                return check
        else:
            return HeadCheck(outcome="obsolete")
        if check.outcome != "lost" and credential.role not in ("node", "scorer"):
            await node.channels.record_presented_head(statement)
        return check

    async def check_node_heads(self, request: web.Request) -> web.Response:
        """Check another node's heads of the part types of this node's storage group."""
        node, catalog = self._node, self._node.catalog
        heads = await read_message(request, list[tuple[str, SignedHead]], MAX_CATALOG_BYTES)
        if node.rejoin is None or not node.is_admitted:
            raise UnavailableError(f"node {node.config.node_id} is no admitted storage node")
        for name, head in heads:
            await asyncio.sleep(0)  # Each signature takes 0.1 ms.
            part_type = catalog.part_types.get(name)
            is_in_group = part_type is None or part_type.group == node.peers.member.group
            is_current = node.peers.member.is_voter and head == catalog.get_signed_head(name)
            if is_in_group and not is_current:
                with contextlib.suppress(NotFoundError):  # The part type was deleted.
                    await self._check_head(request, name, head)
        return web.Response()

    async def check_node_catalog(self, request: web.Request) -> web.Response:
        """Repeat the revocations and deletions of another node's earlier catalog."""
        node = self._node
        update = await read_message(request, CatalogUpdate, MAX_CATALOG_BYTES)
        if node.rejoin is None or not node.is_admitted:
            raise UnavailableError(f"node {node.config.node_id} is no admitted storage node")
        public_keys = await node.receipt_signer.list_trusted_keys(node.coordinator)
        public_keys += [key.public_key for key in node.keyring.private_keys]
        await add_lost_decisions(
            node.coordinator, update, public_keys, request[CREDENTIAL_KEY].subject
        )
        return web.Response()
