"""The endpoints of a part type's lifecycle."""

from __future__ import annotations

import contextlib

import msgspec
from aiohttp import web

from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.audit import ReasonQuery
from refbank.protocol.credentials import may_access_part_type
from refbank.protocol.messages import (
    GROUP_URLS_HEADER,
    CapacityRequest,
    PartType,
    PartTypeSettings,
    Text,
    Tombstone,
)
from refbank.protocol.moves import MoveRequest
from refbank.protocol.part_type_creation import PartTypeCreation
from refbank.protocol.part_type_ids import parse_generation
from refbank.server.api.audit import read_attribution
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    parse_parameters,
    read_message,
)
from refbank.server.api.routes import ADMINISTRATORS, EVERYONE, PART_TYPE, READERS, Endpoint
from refbank.server.cluster import part_types
from refbank.server.cluster.audit_records import format_subject
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6, FEATURE_LEVEL_0_7
from refbank.server.cluster.moves import MoveSnapshot, start_move
from refbank.server.node import Node
from refbank.server.quality.audit_log import KeptEntries


class ChangeQuery(msgspec.Struct, frozen=True):
    revision: int | None = None  # If the part type has another one, nothing is changed.


class AuditedChangeQuery(ChangeQuery, frozen=True):
    reason: Text | None = None


class RestoreQuery(ChangeQuery, frozen=True):
    is_restored: bool = False  # The names come from a backup, so they may differ only by case.


class CreationQuery(RestoreQuery, frozen=True):
    restored_id: str | None = None
    awaits_head: bool = False  # Uploads are refused until the restore sets the head.
    awaits_copies: bool = False  # It starts a wait; see protocol/copy_waits.py.


class QuorumQuery(msgspec.Struct, frozen=True):
    from_quorum: bool = False


class LookupQuery(QuorumQuery, frozen=True):
    part_type_id: str | None = None


class DeletionQuery(ReasonQuery, kw_only=True, frozen=True, forbid_unknown_fields=True):
    part_type_id: str  # confirms which part type of this name is meant
    discard_audit_entries: bool = False  # Delete it also if its ledger's entries cannot be kept.


class PartTypeApi:
    def __init__(self, node: Node) -> None:
        self._node, self._coordinator = node, node.coordinator

    def list_endpoints(self) -> list[Endpoint]:
        changes = [
            ("GET", PART_TYPE + "/revision", self.get_part_type_revision),
            ("PUT", PART_TYPE, self.create_part_type),
            ("DELETE", PART_TYPE, self.delete_part_type),
            ("PUT", PART_TYPE + "/settings", self.configure_part_type),
            ("GET", PART_TYPE + "/move", self.get_move),
            ("PUT", PART_TYPE + "/move", self.move_part_type),
            ("PUT", PART_TYPE + "/retirement", self.retire_part_type),
            ("DELETE", PART_TYPE + "/retirement", self.reactivate_part_type),
            ("POST", "/v1/restore/tombstones", self.restore_tombstone),
        ]
        return [
            Endpoint("GET", "/v1/part-types", self.list_part_types, EVERYONE),
            Endpoint("GET", PART_TYPE, self.get_part_type, EVERYONE),
            Endpoint("GET", "/v1/deleted-part-types", self.list_deleted_part_types, READERS),
            Endpoint(
                "PUT", PART_TYPE + "/capacity", self.resize_part_type, ADMINISTRATORS, "group"
            ),
            *(Endpoint(*change, ADMINISTRATORS, "storage") for change in changes),
        ]

    async def list_part_types(self, request: web.Request) -> web.Response:
        if parse_parameters(request.query, QuorumQuery).from_quorum:
            await self._coordinator.refresh_catalog()
        by_name = self._node.catalog.part_types
        credential = self._node.catalog.limit_credential(request[CREDENTIAL_KEY], omits_later=True)
        names = [name for name in sorted(by_name) if may_access_part_type(credential, name)]
        return create_json_response([by_name[name] for name in names])

    async def list_deleted_part_types(self, _: web.Request) -> web.Response:
        await self._coordinator.refresh_catalog()
        tombstones = self._node.catalog.tombstones.values()
        return create_json_response(sorted(tombstones, key=lambda item: item.deleted_at))

    async def get_part_type(self, request: web.Request) -> web.Response:
        name, query = request.match_info["part_type"], parse_parameters(request.query, LookupQuery)
        if query.from_quorum:
            await self._coordinator.refresh_catalog()
        if query.part_type_id is None:
            part_type = await self._coordinator.find_part_type(name)
        else:
            try:
                part_type = await self._coordinator.find_part_type_by_id(name, query.part_type_id)
            except NotFoundError:
                if request[CREDENTIAL_KEY].role not in ("reader", "reviewer"):
                    parse_generation(name, query.part_type_id)
                    self._coordinator.lost_part_types.record_request(query.part_type_id)
                raise
        response = create_json_response(part_type)
        group = self._node.catalog.list_group(part_type.group)
        response.headers[GROUP_URLS_HEADER] = " ".join(member.url for member in group)
        return response

    async def get_part_type_revision(self, request: web.Request) -> web.Response:
        name = request.match_info["part_type"]
        return create_json_response(await part_types.read_revision(self._coordinator, name))

    async def create_part_type(self, request: web.Request) -> web.Response:
        name, query = (
            request.match_info["part_type"],
            parse_parameters(request.query, CreationQuery),
        )
        message = await read_message(request, PartTypeCreation)
        await self._coordinator.seed_members()
        restored_id = (query.restored_id or name) if query.is_restored else None
        return create_json_response(
            await part_types.create_part_type(
                self._coordinator,
                name,
                message,
                restored_id,
                query.revision,
                awaits_head=query.awaits_head,
                awaits_copies=query.awaits_copies
                and await self._node.feature_level.has_level(FEATURE_LEVEL_0_7),
            )
        )

    async def _find_part_type(self, request: web.Request) -> PartType:
        await self._coordinator.refresh_catalog()
        return await self._coordinator.find_part_type(request.match_info["part_type"])

    async def configure_part_type(self, request: web.Request) -> web.Response:
        settings = await read_message(request, PartTypeSettings)
        part_type = await self._find_part_type(request)
        query = parse_parameters(request.query, RestoreQuery)
        updated = await part_types.configure_part_type(
            self._coordinator,
            part_type,
            settings,
            is_restored=query.is_restored,
            revision=query.revision,
            attribution=read_attribution(request),
        )
        return await self._confirm_change(updated.name, updated)

    async def _confirm_change(self, name: str, message: object) -> web.Response:
        await self._node.cluster_records.confirm_subject(format_subject("part-type", name))
        return create_json_response(message)

    async def _update_part_type(self, request: web.Request, **changes: object) -> web.Response:
        part_type = await self._find_part_type(request)
        revision = parse_parameters(request.query, ChangeQuery).revision
        updated = await part_types.update_part_type(
            self._coordinator, part_type, revision, attribution=read_attribution(request), **changes
        )
        return await self._confirm_change(updated.name, updated)

    async def resize_part_type(self, request: web.Request) -> web.Response:
        capacity = (await read_message(request, CapacityRequest)).capacity
        archive = await self._node.archives.open_archive((await self._find_part_type(request)).name)
        await self._node.compaction_space.check_capacity(archive, capacity)
        return await self._update_part_type(request, capacity=capacity)

    async def get_move(self, request: web.Request) -> web.Response:
        name = (await self._find_part_type(request)).name
        return create_json_response((await MoveSnapshot.read(self._coordinator, name)).move)

    async def move_part_type(self, request: web.Request) -> web.Response:
        group = (await read_message(request, MoveRequest)).group
        revision = parse_parameters(request.query, ChangeQuery).revision
        await self._node.feature_level.require_level(FEATURE_LEVEL_0_6, "move a part type")
        part_type, attribution = await self._find_part_type(request), read_attribution(request)
        move = await start_move(self._coordinator, part_type, group, revision, attribution)
        return await self._confirm_change(part_type.name, move)

    async def retire_part_type(self, request: web.Request) -> web.Response:
        return await self._update_part_type(request, is_retired=True)

    async def reactivate_part_type(self, request: web.Request) -> web.Response:
        return await self._update_part_type(request, is_retired=False)

    async def _keep_audit_entries(
        self, name: str, query: DeletionQuery, after_version: int
    ) -> KeptEntries | None:
        """A repeated request, whose part type is deleted already, needs no storage group."""
        catalog = self._node.catalog
        if (
            current := catalog.part_types.get(name)
        ) and query.part_type_id not in catalog.tombstones:
            try:
                log = self._node.audit_log
                return await log.prepare_deletion(self._coordinator, current, after_version)
            except UnavailableError:
                if not query.discard_audit_entries:
                    raise
        return None

    async def delete_part_type(self, request: web.Request) -> web.Response:
        name, query = (
            request.match_info["part_type"],
            parse_parameters(request.query, DeletionQuery),
        )
        kept: KeptEntries | None = None
        while True:
            await self._coordinator.refresh_catalog()
            kept = await self._keep_audit_entries(name, query, kept.version if kept else 0)
            with contextlib.suppress(part_types.UnkeptEntriesError):
                tombstone = await part_types.delete_part_type(
                    self._coordinator,
                    name,
                    query.part_type_id,
                    request[CREDENTIAL_KEY].subject,
                    reason=query.reason,
                    kept_revision=kept.revision if kept else None,
                    has_kept_removals=bool(kept and kept.has_removals),
                )
                return await self._confirm_change(name, tombstone)

    async def restore_tombstone(self, request: web.Request) -> web.Response:
        tombstone = await read_message(request, Tombstone)
        await part_types.restore_tombstone(self._coordinator, tombstone)
        return create_json_response(tombstone)
