"""The endpoints for orphans, and those through which a recovery reads a surviving node."""

from __future__ import annotations

import asyncio

import msgspec
from aiohttp import web

from refbank.errors import NotFoundError
from refbank.protocol.limits import validate_digest, validate_name
from refbank.protocol.orphans import OrphanRequest
from refbank.protocol.part_type_ids import parse_generation, resolve_first_id
from refbank.server.api.audit import read_attribution
from refbank.server.api.requests import create_json_response, parse_parameters, read_message
from refbank.server.api.routes import ADMINISTRATORS, NODES, PART_TYPE, READERS, Endpoint
from refbank.server.archive.archives import SHADOWED_ID_SUFFIX
from refbank.server.archive.entry_copies import (
    ENTRY_COPIES_PATH,
    MISSING_BLOBS_PATH,
    read_all_copies,
)
from refbank.server.cluster.audit_records import format_subject
from refbank.server.etcd.offline_store import STORE_SNAPSHOT_PATH, read_own_snapshot
from refbank.server.ingest.orphans import ORPHAN_BLOB_PATH, ORPHANS_PATH
from refbank.server.node import Node


class MissingBlobsQuery(msgspec.Struct, frozen=True):
    include_unreadable: bool = True


def _get_part_type(request: web.Request) -> str:
    return validate_name(request.match_info["part_type"], "part_type")


async def _read_request(request: web.Request) -> OrphanRequest:
    message = await read_message(request, OrphanRequest)
    if message.part_type_id is not None:
        parse_generation(_get_part_type(request), message.part_type_id)
    return message


class OrphanApi:
    def __init__(self, node: Node) -> None:
        self._node, self._orphans = node, node.orphans

    def list_endpoints(self) -> list[Endpoint]:
        path = PART_TYPE + "/orphans"
        return [
            Endpoint("GET", "/v1/orphans", self.list_orphans, READERS, "storage"),
            Endpoint("POST", path + "/restore", self.restore_orphans, ADMINISTRATORS, "group"),
            # The part type itself may have been lost.
            Endpoint("POST", path + "/discard", self.discard_orphans, ADMINISTRATORS, "storage"),
            Endpoint("GET", ORPHANS_PATH, self.find_own_orphans, NODES),
            Endpoint(
                "POST", ORPHANS_PATH + "/{part_type}/discard", self.discard_own_orphans, NODES
            ),
            Endpoint("GET", ORPHAN_BLOB_PATH, self.read_orphan_blob, NODES),
            Endpoint("POST", MISSING_BLOBS_PATH, self.list_missing_blobs, NODES),
            Endpoint("GET", ENTRY_COPIES_PATH, self.list_entry_copies, NODES),
            Endpoint("GET", STORE_SNAPSHOT_PATH, self.read_store_snapshot, NODES),
        ]

    async def list_orphans(self, _: web.Request) -> web.Response:
        return create_json_response(await self._orphans.list_orphans())

    async def _resolve_request(self, request: web.Request) -> OrphanRequest:
        """A request without an ID also selects the orphans of the name's lost first part type."""
        name, message = _get_part_type(request), await _read_request(request)
        if message.part_type_id is not None:
            return message
        orphans, requested_ids = await self._orphans.list_orphans(), set(message.contribution_ids)
        listed = (item.part_type for item in orphans if item.contribution_id in requested_ids)
        if (part_type_id := resolve_first_id(name, listed)) == name:
            return message
        return msgspec.structs.replace(message, part_type_id=part_type_id)

    async def restore_orphans(self, request: web.Request) -> web.Response:
        node, message = self._node, await self._resolve_request(request)
        archive = await node.archives.open_archive(_get_part_type(request))
        ingest = node.create_ingest(archive)
        return create_json_response(await self._orphans.restore_orphans(archive, ingest, message))

    async def discard_orphans(self, request: web.Request) -> web.Response:
        name, message = _get_part_type(request), await self._resolve_request(request)
        subject, attribution = format_subject("part-type", name), read_attribution(request)
        records = self._node.cluster_records

        async def record_discard(ids: list[str]) -> None:
            """An interrupted attempt may have recorded some of them."""
            audits = (record.audit for record in await records.list_records(subject))
            listed = "".join(a.description for a in audits if a and a.action == "orphan_discard")
            if description := ", ".join(
                f"contribution_id={key}" for key in ids if key not in listed
            ):
                record = attribution.create_record(subject, "orphan_discard", description)
                await records.commit_records([record])
            await records.confirm_subject(subject)

        return create_json_response(
            await self._orphans.discard_orphans(name, message, record_discard)
        )

    async def find_own_orphans(self, _: web.Request) -> web.Response:
        return create_json_response(await self._orphans.find_own_orphans())

    async def discard_own_orphans(self, request: web.Request) -> web.Response:
        name, message = _get_part_type(request), await _read_request(request)
        await self._orphans.discard_own_orphans(
            message.part_type_id or name,
            set(message.contribution_ids),
            self._node.removals.record_removals,
        )
        return web.Response()

    async def read_orphan_blob(self, request: web.Request) -> web.Response:
        part_type_id, digest = request.match_info["part_type_id"], request.match_info["digest"]
        reading = self._orphans.read_own_blob(
            part_type_id.removesuffix(SHADOWED_ID_SUFFIX), validate_digest(digest)
        )
        return web.Response(body=await self._node.disk.watch_request(reading))

    async def list_missing_blobs(self, request: web.Request) -> web.Response:
        digests = list(map(validate_digest, await read_message(request, list[str])))
        archive = await self._node.archives.open_archive(_get_part_type(request))
        query, blobs = parse_parameters(request.query, MissingBlobsQuery), archive.store.blobs

        def find_missing() -> list[str]:
            missing = blobs.find_missing(digests)
            return [d for d in missing if query.include_unreadable or not blobs.has_loose_file(d)]

        listing = asyncio.to_thread(find_missing)
        return create_json_response(await self._node.disk.watch_request(listing))

    async def read_store_snapshot(self, _: web.Request) -> web.Response:
        config = self._node.config
        if config.metadata != "etcd":
            raise NotFoundError(f"node {config.node_id} has metadata={config.metadata!r}")
        return create_json_response(await read_own_snapshot(config))

    async def list_entry_copies(self, _: web.Request) -> web.Response:
        reading = asyncio.to_thread(read_all_copies, self._node.config.data_directory)
        return create_json_response(await self._node.disk.watch_request(reading))
