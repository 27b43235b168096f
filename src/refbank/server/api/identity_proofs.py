"""The endpoint with which a station learns that a live cluster has replaced its own."""

from __future__ import annotations

import random

from aiohttp import web

from refbank.errors import UnavailableError
from refbank.protocol.identity import (
    IDENTITY_PROOF_PATH,
    IdentityProof,
    IdentityProofQuery,
    sign_identity_proof,
)
from refbank.server.api.requests import CREDENTIAL_KEY, create_json_response, parse_parameters
from refbank.server.api.routes import EVERYONE, Endpoint
from refbank.server.node import Node

_TIMEOUT_SECONDS = 2.0


class IdentityProofApi:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_endpoints(self) -> list[Endpoint]:
        return [Endpoint("GET", IDENTITY_PROOF_PATH, self.prove_identity, EVERYONE)]

    async def prove_identity(self, request: web.Request) -> web.Response:
        """A voter with a quorum signs the nonce. Any other node asks a voter."""
        node, nonce = self._node, parse_parameters(request.query, IdentityProofQuery).nonce
        voters = node.peers.list_admitted(node.catalog.list_voters())
        is_voter, is_forwarded = (
            node.peers.member.is_voter,
            request[CREDENTIAL_KEY].role == "scorer",
        )
        if not node.peers.has_quorum() or not (is_voter or (voters and not is_forwarded)):
            raise UnavailableError(f"node {node.config.node_id} reaches no quorum")
        if is_voter:
            identity = node.identity.get_identity()
            proof = sign_identity_proof(node.keyring.private_keys, nonce, identity)
        else:
            proof = await node.transport.request_json(
                random.choice(voters).url,
                "GET",
                IDENTITY_PROOF_PATH,
                IdentityProof,
                query={"nonce": nonce},
                timeout_seconds=_TIMEOUT_SECONDS,
            )
        return create_json_response(proof)
