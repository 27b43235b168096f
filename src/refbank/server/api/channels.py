"""The endpoints that read a channel, set its policy, promote a version and revert to one."""

from __future__ import annotations

import msgspec
from aiohttp import web

from refbank.errors import ConflictError
from refbank.protocol.channels import (
    GateResult,
    PolicyRequest,
    PromotionRequest,
    RevertRequest,
    validate_channel,
)
from refbank.protocol.limits import validate_name
from refbank.protocol.scores import Version
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    parse_parameters,
    read_message,
)
from refbank.server.api.routes import EVERYONE, NODES, PART_TYPE, READERS, REVIEWERS, Endpoint
from refbank.server.archive.archive import Archive
from refbank.server.channels.reverts import Reverts
from refbank.server.channels.store import read_snapshot
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.fencing import FencedCoordinator
from refbank.server.ingest.gate_revisions import SAVED_CATALOG_PATH
from refbank.server.node import Node

_MAX_PROMOTION_BYTES = 2**23  # An override can name all 22,000 defects of a part type.


class PreviewQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    to_version: Version
    station_ids: str | None = None  # separated by commas; by default all


class GateQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    version: Version


class ChannelApi:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint(
                "GET", PART_TYPE + "/channels/{channel}", self.get_channel, EVERYONE, "storage"
            ),
            Endpoint(
                "PUT",
                PART_TYPE + "/promotion-policy",
                self.set_promotion_policy,
                REVIEWERS,
                "group",
            ),
            Endpoint("GET", PART_TYPE + "/gate", self.check_gate, READERS, "group"),
            Endpoint(
                "POST",
                PART_TYPE + "/promotions",
                self.promote_version,
                REVIEWERS,
                "group",
                _MAX_PROMOTION_BYTES,
            ),
            Endpoint("GET", PART_TYPE + "/revert-preview", self.preview_revert, READERS, "group"),
            Endpoint("POST", PART_TYPE + "/reverts", self.revert_part_type, REVIEWERS, "group"),
            Endpoint("POST", SAVED_CATALOG_PATH, self.save_catalog, NODES),
        ]

    async def _open_archive(self, request: web.Request, action: str) -> Archive:
        await self._node.feature_level.require_level(FEATURE_LEVEL_0_6, action)
        return await self._node.archives.open_archive(request.match_info["part_type"])

    async def get_channel(self, request: web.Request) -> web.Response:
        channel = validate_channel(request.match_info["channel"])
        part_type = await self._node.coordinator.find_part_type(request.match_info["part_type"])
        name, part_type_id = part_type.name, part_type.part_type_id
        coordinator = FencedCoordinator(self._node.coordinator, name, part_type_id)
        snapshot = await read_snapshot(coordinator, name)
        return create_json_response(snapshot.create_channel(channel))

    async def set_promotion_policy(self, request: web.Request) -> web.Response:
        message, author = (
            await read_message(request, PolicyRequest),
            request[CREDENTIAL_KEY].subject,
        )
        archive = await self._open_archive(request, "set a promotion policy")
        snapshot = await self._node.channels.set_policy(archive, message, author)
        return create_json_response(snapshot.create_channel("stable"))

    async def check_gate(self, request: web.Request) -> web.Response:
        version, gate = (
            parse_parameters(request.query, GateQuery).version,
            self._node.promotion_gate,
        )
        archive = await self._open_archive(request, "run the gate")
        candidate, defects = await archive.find_manifest(version), []
        stable_version = (await read_snapshot(archive.coordinator, archive.name)).stable.version
        if version > stable_version:
            await self._node.channels.store_failures(archive)
            stable = await archive.find_manifest(stable_version)
            defects = await gate.find_blocking_defects(archive, stable, candidate)
        result = GateResult(
            version=version,
            stable_version=stable_version,
            has_protected_defects=await gate.has_registrations(archive),
            defects=tuple(defects),
        )
        return create_json_response(result)

    async def promote_version(self, request: web.Request) -> web.Response:
        message = await read_message(request, PromotionRequest, _MAX_PROMOTION_BYTES)
        archive = await self._open_archive(request, "promote a version")
        stable = (await read_snapshot(archive.coordinator, archive.name)).stable
        if stable.version > message.version:
            raise ConflictError(
                f"stable of part_type={archive.name!r} is at version={stable.version}, and never "
                f"goes back to version={message.version}; `refbank channel revert` retracts what "
                "came after a version"
            )
        author = request[CREDENTIAL_KEY].subject
        snapshot = await self._node.channels.promote_version(archive, message, author)
        return create_json_response(snapshot.create_channel("stable"))

    async def preview_revert(self, request: web.Request) -> web.Response:
        query, station_ids = parse_parameters(request.query, PreviewQuery), None
        if query.station_ids is not None:
            names = query.station_ids.split(",")
            station_ids = tuple(validate_name(name, "station_id") for name in names)
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        preview = await Reverts(archive).preview_revert(query.to_version, station_ids)
        return create_json_response(preview)

    async def revert_part_type(self, request: web.Request) -> web.Response:
        message, author = (
            await read_message(request, RevertRequest),
            request[CREDENTIAL_KEY].subject,
        )
        reverts = Reverts(await self._open_archive(request, "revert a part type"))
        result = await reverts.revert_part_type(message, author, self._node.channels)
        return create_json_response(result)

    async def save_catalog(self, _: web.Request) -> web.Response:
        await self._node.coordinator.refresh_catalog()
        await self._node.catalog.save_catalog()
        return web.Response()
