"""The endpoints that list the removal set, and add to it what a restore or a recovery has lost."""

from __future__ import annotations

import logging
import time

from aiohttp import web

from refbank.protocol.identity import classify_cluster
from refbank.protocol.ledger import Removal
from refbank.protocol.removals import AddedRemovals, RemovalListQuery, validate_removal
from refbank.protocol.signed_removals import (
    RemovalCheck,
    RemovalQuery,
    SignedRemovals,
    verify_removals,
)
from refbank.protocol.withdrawals import WithdrawalRequest
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    parse_parameters,
    read_message,
)
from refbank.server.api.routes import ADMINISTRATORS, CONTRIBUTORS, PART_TYPE, READERS, Endpoint
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.ingest.signed_removals import (
    add_signed_removals,
    list_unverified_removals,
    read_removal_page,
)
from refbank.server.node import Node

logger = logging.getLogger(__name__)


class SignedRemovalApi:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_endpoints(self) -> list[Endpoint]:
        pages, checks = PART_TYPE + "/signed-removals", PART_TYPE + "/removal-checks"
        removals, restored = PART_TYPE + "/removals", PART_TYPE + "/restore/withdrawals"
        return [
            Endpoint("GET", removals, self.list_removals, READERS, "group"),
            Endpoint("POST", removals, self.add_removals, ADMINISTRATORS, "group"),
            Endpoint("POST", restored, self.restore_withdrawal, ADMINISTRATORS, "group"),
            Endpoint("GET", pages, self.get_signed_removals, CONTRIBUTORS, "group"),
            Endpoint("POST", checks, self.check_signed_removals, CONTRIBUTORS, "group"),
        ]

    async def list_removals(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, RemovalListQuery)
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        return create_json_response(await RemovalSet(archive).list_removals(query.after_version))

    async def add_removals(self, request: web.Request) -> web.Response:
        removals = list(map(validate_removal, await read_message(request, list[Removal])))
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        contribution_ids = await RemovalSet(archive).add_removals(removals)
        return create_json_response(AddedRemovals(contribution_ids=contribution_ids))

    async def restore_withdrawal(self, request: web.Request) -> web.Response:
        message = await read_message(request, WithdrawalRequest)
        removals = [
            Removal(
                kind="withdrawal",
                contribution_id=rows.contribution_id,
                row_indices=tuple(sorted(set(rows.row_indices))),
                approval=message.approval,
                author=request[CREDENTIAL_KEY].subject,
                reason=message.reason,
                created_at=time.time(),
            )
            for rows in message.contributions
            if rows.row_indices
        ]
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        await RemovalSet(archive).add_removals(list(map(validate_removal, removals)))
        return create_json_response(message)

    async def get_signed_removals(self, request: web.Request) -> web.Response:
        node, query = self._node, parse_parameters(request.query, RemovalQuery)
        archive = await node.archives.open_archive(request.match_info["part_type"])
        await archive.read_head()
        key, cluster = node.keyring.get_signing_key(), node.identity.get_identity()
        return create_json_response(
            await archive.fetcher.read_locally(read_removal_page, archive, query, key, cluster)
        )

    async def check_signed_removals(self, request: web.Request) -> web.Response:
        node, signed = self._node, await read_message(request, SignedRemovals)
        archive = await node.archives.open_archive(request.match_info["part_type"])
        public_keys = await node.receipt_signer.list_trusted_keys(node.coordinator)
        statement = verify_removals(public_keys, signed)
        if statement is None or statement.part_type_id != archive.part_type.part_type_id:
            missing = await list_unverified_removals(archive, signed)
            logger.warning(
                "ignoring removals from %r: no known key has signed them for part_type_id=%r; "
                "the cluster lacks %.4000r",
                request[CREDENTIAL_KEY].subject,
                archive.part_type.part_type_id,
                [(item.kind, item.target, item.row_indices[:100]) for item in missing],
            )
            check = RemovalCheck(outcome="ignored", lacks_removals=bool(missing))
            return create_json_response(check)
        await node.coordinator.refresh_catalog()  # It may lack the last step of the restore.
        if classify_cluster(statement.cluster, node.identity.get_identity()) == "foreign":
            return create_json_response(RemovalCheck(outcome="ignored"))
        return create_json_response(await add_signed_removals(archive, statement))
