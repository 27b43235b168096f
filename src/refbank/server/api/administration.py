"""The endpoints for credentials, members and the cluster status."""

from __future__ import annotations

import asyncio
import contextlib

from aiohttp import web

from refbank.errors import InvalidInputError, UnavailableError
from refbank.protocol.audit import ReasonQuery
from refbank.protocol.endpoint_trust import SCORING_URLS_PATH, ScoringUrlQuery, sign_scoring_urls
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import (
    Credential,
    CredentialRequest,
    Member,
)
from refbank.server.api.audit import read_attribution
from refbank.server.api.authorization import OWN_CREDENTIAL_PATH, filter_status
from refbank.server.api.forwarding import forward_request
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    parse_parameters,
    read_message,
)
from refbank.server.api.routes import ADMINISTRATORS, EVERYONE, NODES, READERS, Endpoint
from refbank.server.cluster import administration, keys
from refbank.server.cluster.audit_records import format_subject
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.spares import (
    READMISSION_PATH,
    REPLACEMENT_PATH,
    ReadmissionRequest,
    ReplacementRequest,
)
from refbank.server.concurrency import start_background_task
from refbank.server.node import Node


class CredentialQuery(ReasonQuery, frozen=True):
    site: str | None = None  # a station's; its scoring-only nodes get only the scoring token
    request_id: str | None = None  # random; a repeated one lists no second credential


class MemberQuery(ReasonQuery, frozen=True):
    revision: int | None = None  # If the members have another one, nothing is changed.


class RemovalQuery(MemberQuery, frozen=True):
    is_replaced: bool = False  # The caller adds a node with the same roles next.


class AdministrationApi:
    def __init__(self, node: Node) -> None:
        self._node, self._coordinator = node, node.coordinator

    def list_endpoints(self) -> list[Endpoint]:
        changes = [
            ("GET", "/v1/credentials", self.list_credentials),
            ("POST", "/v1/credentials", self.create_credential),
            ("DELETE", "/v1/credentials/{credential_id}", self.revoke_credential),
            ("GET", "/v1/members-revision", self.get_members_revision),
            ("PUT", "/v1/members/{node_id}", self.add_member),
            ("DELETE", "/v1/members/{node_id}", self.remove_member),
        ]
        return [
            Endpoint("GET", "/v1/status", self.get_status, READERS),
            Endpoint("GET", OWN_CREDENTIAL_PATH, self.get_own_credential, READERS),
            Endpoint("GET", SCORING_URLS_PATH, self.list_scoring_urls, EVERYONE, "storage"),
            *(Endpoint(*change, ADMINISTRATORS, "storage") for change in changes),
            Endpoint("POST", REPLACEMENT_PATH, self.replace_with_spare, NODES),
            Endpoint("POST", READMISSION_PATH, self.readmit_spare, NODES),
        ]

    async def get_status(self, request: web.Request) -> web.Response:
        node = self._node
        if node.rejoin is None:  # Only storage nodes can read the ledger tails.
            with contextlib.suppress(UnavailableError):
                voters = node.peers.list_admitted(node.catalog.list_voters())
                return await forward_request(node, request, voters, memoryview(b""))
        status = await node.reporter.create_status()
        credential = node.catalog.limit_credential(request[CREDENTIAL_KEY], omits_later=True)
        return create_json_response(filter_status(status, credential))

    async def get_own_credential(self, request: web.Request) -> web.Response:
        return create_json_response(request[CREDENTIAL_KEY])

    async def list_scoring_urls(self, request: web.Request) -> web.Response:
        catalog, nonce = self._node.catalog, parse_parameters(request.query, ScoringUrlQuery).nonce
        members = (*catalog.list_members(), *catalog.removed_members)
        urls = [member.url for member in members if member.is_scoring_only]
        storage_urls = [member.url for member in catalog.list_members() if member.group is not None]
        signed = sign_scoring_urls(self._node.keyring.private_keys, nonce, urls, storage_urls)
        return create_json_response(signed)

    async def list_credentials(self, _: web.Request) -> web.Response:
        credentials = await administration.list_credentials(
            self._coordinator, self._node.keyring.first_administrator
        )
        return create_json_response(credentials)

    async def create_credential(self, request: web.Request) -> web.Response:
        message = await read_message(request, CredentialRequest)
        if message.role == "reviewer":  # A node of release 0.5.0 cannot decode its record.
            await self._node.feature_level.require_level(FEATURE_LEVEL_0_6, "issue role='reviewer'")
        keyring, query = self._node.keyring, parse_parameters(request.query, CredentialQuery)
        if (caller := request[CREDENTIAL_KEY]) != keyring.first_administrator:
            await administration.record_credential(self._coordinator, caller)
        issued = await administration.create_credential(
            self._coordinator,
            keyring,
            message,
            read_attribution(request),
            query.site,
            query.request_id,
        )
        await self._confirm_entries(issued.credential)
        return create_json_response(issued)

    async def revoke_credential(self, request: web.Request) -> web.Response:
        credential = await administration.revoke_credential(
            self._coordinator,
            request.match_info["credential_id"],
            request[CREDENTIAL_KEY],
            self._node.keyring.first_administrator,
            reason=read_attribution(request).reason,
        )
        await self._confirm_entries(credential)
        return create_json_response(credential)

    async def _confirm_entries(self, credential: Credential) -> None:
        subject = format_subject("credential", credential.credential_id)
        await self._node.cluster_records.confirm_subject(subject)

    async def _announce_members(self, *changed_ids: str) -> web.Response:
        await self._coordinator.refresh_catalog()
        await self._coordinator.announce_changes((0, 0))
        for node_id in changed_ids:
            await self._node.cluster_records.confirm_subject(format_subject("member", node_id))
        return create_json_response(self._node.catalog.list_members())

    async def get_members_revision(self, _: web.Request) -> web.Response:
        """Needs no live majority, like the removal of a second voter that never started."""
        snapshot = await self._coordinator.store.transact(reads=[keys.MEMBERS])
        return create_json_response(snapshot.get_revision(keys.MEMBERS))

    async def add_member(self, request: web.Request) -> web.Response:
        member = await read_message(request, Member)
        if validate_name(member.node_id, "node_id") != request.match_info["node_id"]:
            raise InvalidInputError(
                f"the body's node_id={member.node_id!r} differs from the path's"
            )
        assert self._node.rejoin is not None
        administration.check_scorer_is_not_revoked(self._node.catalog, self._node.keyring, member)
        await self._node.rejoin.add_member(
            member, parse_parameters(request.query, MemberQuery).revision, read_attribution(request)
        )
        return await self._announce_members(member.node_id)

    async def remove_member(self, request: web.Request) -> web.Response:
        node_id = validate_name(request.match_info["node_id"], "node_id")
        assert self._node.rejoin is not None
        query = parse_parameters(request.query, RemovalQuery)
        await administration.revoke_scorer(self._coordinator, self._node.keyring, node_id)
        await self._node.rejoin.remove_member(
            node_id, query.revision, read_attribution(request), is_replaced=query.is_replaced
        )
        return await self._announce_members(node_id)

    async def readmit_spare(self, request: web.Request) -> web.Response:
        message = await read_message(request, ReadmissionRequest)
        if self._node.rejoin is None:
            raise UnavailableError(f"node {self._node.config.node_id} has no storage role")
        await self._node.rejoin.readmit_spare(message.spare_id, message.group)
        return await self._announce_members(message.spare_id)

    async def replace_with_spare(self, request: web.Request) -> web.Response:
        message = await read_message(request, ReplacementRequest)
        if self._node.rejoin is None:
            raise UnavailableError(f"node {self._node.config.node_id} has no storage role")
        rejoin = self._node.rejoin

        async def replace_member() -> web.Response:
            await rejoin.replace_with_spare(message.failed_id, message.spare_id)
            return await self._announce_members(message.failed_id, message.spare_id)

        # The spare disconnects as soon as it learns of its new roles.
        return await asyncio.shield(start_background_task(replace_member(), "a replacement"))
