"""The endpoints from which a subscriber keeps a replica. Any node answers them."""

from __future__ import annotations

import asyncio
import random

import msgspec
from aiohttp import web

from refbank.errors import RefbankError
from refbank.protocol.confirmations import HeadConfirmation, sign_confirmation
from refbank.protocol.credentials import check_replica_right, read_public_key
from refbank.protocol.heads import read_statement
from refbank.protocol.limits import validate_digest
from refbank.protocol.outage_checks import OUTAGE_CHECKS_RESOURCE, OutageCheckRequest
from refbank.protocol.part_type_ids import check_not_retired
from refbank.protocol.removed_rows import (
    REMOVED_ROWS_RESOURCE,
    RemovedRowsQuery,
    RemovedRowsResponse,
)
from refbank.protocol.replication import HeadQuery, HeadResponse
from refbank.protocol.signatures import SigningKey
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    parse_parameters,
    read_message,
)
from refbank.server.api.routes import CONTRIBUTORS, EVERYONE, PART_TYPE, Endpoint
from refbank.server.distribution.outage_checks import OutageChecks
from refbank.server.node import Node

_CONFIRMATION_TIMEOUT_SECONDS = 2.0


def _format_subscriber_key(request: web.Request) -> str:
    return f"{request[CREDENTIAL_KEY].credential_id}/{request.remote}"


class ReplicationApi:
    def __init__(self, node: Node) -> None:
        self._node, self._feed = node, node.head_feed
        self._outage_checks = OutageChecks(node.coordinator, node.archives)

    def list_endpoints(self) -> list[Endpoint]:
        head, blob = PART_TYPE + "/replica/head", PART_TYPE + "/replica/blobs/{digest}"
        removed = f"{PART_TYPE}/{REMOVED_ROWS_RESOURCE}"
        return [
            Endpoint("GET", head, self.wait_for_head, EVERYONE, is_long_lived=True),
            Endpoint("GET", blob, self.send_replica_blob, EVERYONE, is_long_lived=True),
            Endpoint("GET", removed, self.wait_for_removed_rows, EVERYONE, is_long_lived=True),
            Endpoint(
                "POST", f"{PART_TYPE}/{OUTAGE_CHECKS_RESOURCE}", self.check_outage, CONTRIBUTORS
            ),
        ]

    def _find_previous_key(self, request: web.Request) -> SigningKey | None:
        """During a secret rotation, return the old key if that has issued the caller's token."""
        keyring = self._node.keyring
        for key in keyring.private_keys:
            if key.public_key != keyring.public_key:
                token = request.headers["Authorization"].partition(" ")[2].strip()
                return key if key.public_key == read_public_key(token) else None
        return None

    async def _fetch_confirmation(
        self, request: web.Request, query: HeadQuery
    ) -> HeadConfirmation | None:
        """On a node that does not vote: have a voter sign a subscriber's nonce."""
        node, is_forwarded = self._node, request[CREDENTIAL_KEY].role in ("node", "scorer")
        voters = node.peers.list_admitted(node.catalog.list_voters())
        if query.nonce is None or node.peers.member.is_voter or is_forwarded or not voters:
            return None
        try:
            head = await node.transport.request_json(
                random.choice(voters).url,
                "GET",
                request.path,
                HeadResponse,
                query={
                    "nonce": query.nonce,
                    "part_type_id": query.part_type_id,
                    "channel": query.channel,
                },
                timeout_seconds=_CONFIRMATION_TIMEOUT_SECONDS,
            )
        except RefbankError:
            return None
        return head.confirmation

    async def wait_for_head(self, request: web.Request) -> web.Response:
        check_replica_right(request[CREDENTIAL_KEY], request.match_info["part_type"])
        query = parse_parameters(request.query, HeadQuery)
        name = request.match_info["part_type"]
        part_type = await self._node.coordinator.find_part_type_by_id(name, query.part_type_id)
        check_not_retired(part_type)
        # At the start of the wait, so that a publication causes no burst of requests to the voters.
        fetch = asyncio.create_task(self._fetch_confirmation(request, query))
        try:
            head = await self._feed.wait_for_head(
                part_type, query, _format_subscriber_key(request), self._find_previous_key(request)
            )
            confirmation = await fetch
        finally:
            fetch.cancel()
        if self._node.peers.member.is_voter and query.nonce and head.age_seconds is not None:
            keys, statement = self._node.keyring.private_keys, read_statement(head.signed)
            confirmation = sign_confirmation(
                keys, query.nonce, statement, head.age_seconds, query.channel
            )
        return create_json_response(msgspec.structs.replace(head, confirmation=confirmation))

    async def wait_for_removed_rows(self, request: web.Request) -> web.Response:
        """It needs no right to a replica, since a station that scores on the cluster polls too."""
        query, name = (
            parse_parameters(request.query, RemovedRowsQuery),
            request.match_info["part_type"],
        )
        part_type = await self._node.coordinator.find_part_type_by_id(name, query.part_type_id)
        response = await self._node.removed_rows.wait_for_list(
            part_type, query, self._find_previous_key(request)
        )
        if (head := response.head) and request[CREDENTIAL_KEY].role not in ("node", "scorer"):
            sources = self._feed.list_sources(
                part_type, query.site, _format_subscriber_key(request)
            )
            response = msgspec.structs.replace(response, sources=sources)
            if read_statement(head).awaits_copies:  # Without the list, no release passes a part.
                response = RemovedRowsResponse(cursor=response.cursor, head=head, sources=sources)
        self._outage_checks.expire_deposits()  # The response says whether there is a quorum.
        return create_json_response(response)

    async def check_outage(self, request: web.Request) -> web.Response:
        name, message = (
            request.match_info["part_type"],
            await read_message(request, OutageCheckRequest),
        )
        return create_json_response(
            await self._outage_checks.check_outage(name, request[CREDENTIAL_KEY], message)
        )

    async def send_replica_blob(self, request: web.Request) -> web.StreamResponse:
        check_replica_right(request[CREDENTIAL_KEY], request.match_info["part_type"])
        node, digest = self._node, validate_digest(request.match_info["digest"])
        opening = node.archives.open_archive(request.match_info["part_type"])
        archive = await node.disk.watch_request(opening)
        await node.disk.watch_request(self._feed.check_blob_is_offered(archive, digest))
        return await node.blob_sender.send_blob(request, archive, digest)
