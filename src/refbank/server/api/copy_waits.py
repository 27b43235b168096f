"""The endpoints that complete a restore, list the waits for copies, and end them."""

from __future__ import annotations

import logging
from typing import Annotated, Any

import msgspec
from aiohttp import web

from refbank.protocol.copy_waits import CopyWait, HolderNode, NodePresentation, WaiverRequest
from refbank.protocol.holder_lists import (
    MAX_HOLDER_UPDATE_BYTES,
    HolderReply,
    HolderUpdate,
    KeyEndorsement,
    verify_endorsement,
    verify_holders,
)
from refbank.protocol.limits import MAX_SEQUENCE, validate_name
from refbank.server.api.requests import CREDENTIAL_KEY, create_json_response, read_message
from refbank.server.api.routes import (
    ADMINISTRATORS,
    CONTRIBUTORS,
    NODES,
    PART_TYPE,
    READERS,
    REVIEWERS,
    Endpoint,
)
from refbank.server.api.stations import authorize_station
from refbank.server.cluster import keys
from refbank.server.cluster.administration import restore_credential
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7
from refbank.server.ingest.removal_witness import PRESENTATIONS_PATH
from refbank.server.ledger.receipt_signatures import trust_receipt_key
from refbank.server.node import Node

_Revision: Any = Annotated[int, msgspec.Meta(ge=0, le=MAX_SEQUENCE)] | None
_Nodes: Any = list[HolderNode] | None

logger = logging.getLogger(__name__)


class CopyWaitApi:
    def __init__(self, node: Node) -> None:
        self._node, self._catalog, self._waits = node, node.catalog, node.copy_waits

    def list_endpoints(self) -> list[Endpoint]:
        revision, nodes = PART_TYPE + "/restore/protection-revision", "/v1/restore/awaited-nodes"
        holder, limit = PART_TYPE + "/holders/{station_id}", MAX_HOLDER_UPDATE_BYTES
        return [
            Endpoint("PUT", holder, self.update_holder, CONTRIBUTORS, "group", limit),
            Endpoint(
                "POST",
                PART_TYPE + "/key-endorsements",
                self.check_key_endorsement,
                CONTRIBUTORS,
                "storage",
            ),
            Endpoint("GET", "/v1/holder-nodes", self.list_holder_nodes, ADMINISTRATORS, "storage"),
            Endpoint(
                "GET",
                "/v1/legacy-credentials",
                self.list_legacy_credential_ids,
                ADMINISTRATORS,
                "storage",
            ),
            Endpoint("PUT", nodes, self.set_awaited_nodes, ADMINISTRATORS, "storage"),
            Endpoint("PUT", revision, self.resume_promotions, ADMINISTRATORS, "group"),
            Endpoint("GET", "/v1/copy-waits", self.list_copy_waits, READERS, "storage"),
            Endpoint("POST", PART_TYPE + "/copy-waivers", self.waive_copies, REVIEWERS, "group"),
            Endpoint("POST", PRESENTATIONS_PATH, self.record_node_presentation, NODES),
        ]

    async def update_holder(self, request: web.Request) -> web.Response:
        node, catalog, credential = self._node, self._catalog, request[CREDENTIAL_KEY]
        station_id = validate_name(request.match_info["station_id"], "station_id")
        authorize_station(request, station_id)
        update = await read_message(request, HolderUpdate, MAX_HOLDER_UPDATE_BYTES)
        if catalog.feature_level < FEATURE_LEVEL_0_7:
            await node.feature_level.require_level(FEATURE_LEVEL_0_7, "list a holder of copies")
        if update.signed is not None or update.epoch_id != catalog.epoch_id:
            await node.coordinator.refresh_catalog()
        if update.epoch_id != catalog.epoch_id:
            return create_json_response(HolderReply(current_epoch_id=catalog.epoch_id))
        archive = await node.archives.open_archive(request.match_info["part_type"])
        if update.signed is not None:
            public_keys = await node.receipt_signer.list_trusted_keys(node.coordinator)
            public_keys += [key.public_key for key in node.keyring.private_keys]
            if (statement := verify_holders(public_keys, update.signed)) is None:
                logger.warning("ignoring holders from %r: no known key has signed them", station_id)
            else:
                await node.holders.apply_list(archive, statement, credential.subject)
            if credential.role == "station":  # Its token may be newer than the backup.
                await restore_credential(node.coordinator, credential)
        return create_json_response(
            await node.holders.record_presentation(archive, station_id, update, node.keyring)
        )

    async def check_key_endorsement(self, request: web.Request) -> web.Response:
        """Trust the key to which a backup's cluster has rotated. Return whether it is trusted."""
        node, endorsement = self._node, await read_message(request, KeyEndorsement)
        public_keys = await node.receipt_signer.list_trusted_keys(node.coordinator)
        is_known = endorsement.public_key in public_keys
        if is_new := not is_known and verify_endorsement(public_keys, endorsement):
            await trust_receipt_key(node.coordinator, endorsement.public_key)
        return create_json_response(is_known or is_new)

    async def list_holder_nodes(self, _: web.Request) -> web.Response:
        """For a backup. Null while a node of release 0.6.0 keeps the stations from being listed."""
        await self._node.coordinator.refresh_catalog()
        is_known = self._catalog.feature_level >= FEATURE_LEVEL_0_7
        is_known = is_known or await self._node.feature_level.has_level(FEATURE_LEVEL_0_7)
        return create_json_response(self._catalog.list_holder_nodes() if is_known else None)

    async def list_legacy_credential_ids(self, _: web.Request) -> web.Response:
        result = await self._node.coordinator.transact(reads=[keys.LEGACY_CREDENTIALS])
        record = result.records.get(keys.LEGACY_CREDENTIALS)
        return create_json_response(msgspec.json.decode(record.value) if record else [])

    async def set_awaited_nodes(self, request: web.Request) -> web.Response:
        """Null stands for a backup that lists no holders, and selects this cluster's own nodes."""
        nodes = await read_message(request, _Nodes)
        if await self._node.feature_level.has_level(FEATURE_LEVEL_0_7):
            await self._node.coordinator.refresh_catalog()
            is_first = self._catalog.awaited_nodes is None
            own_nodes = self._catalog.list_holder_nodes() if is_first else []
            await self._waits.set_awaited_nodes(own_nodes if nodes is None else nodes)
        return create_json_response(self._catalog.awaited_nodes or ())

    async def resume_promotions(self, request: web.Request) -> web.Response:
        """The caller has repeated the decisions of a backup with that `protection_revision`.

        With null, `stable` stays suspended, and only the holders are counted.
        """
        revision = await read_message(request, _Revision)
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        await self._waits.count_holders(archive, has_backup=revision is not None)
        snapshot = await self._node.channels.resume_promotions(
            archive, revision, awaits_copies=self._catalog.awaits_copies(archive.name)
        )
        return create_json_response(snapshot.create_channel("stable"))

    async def list_copy_waits(self, _: web.Request) -> web.Response:
        await self._node.coordinator.refresh_catalog()
        waits = self._catalog.copy_waits.items()
        return create_json_response(
            {name: wait for name, wait in waits if isinstance(wait, CopyWait)}
        )

    async def waive_copies(self, request: web.Request) -> web.Response:
        message = await read_message(request, WaiverRequest)
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        author = request[CREDENTIAL_KEY].subject
        return create_json_response(await self._waits.waive_copies(archive, author, message.reason))

    async def record_node_presentation(self, request: web.Request) -> web.Response:
        await self._waits.record_node_presentation(await read_message(request, NodePresentation))
        return web.Response()
