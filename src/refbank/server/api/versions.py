"""The endpoints that read committed versions."""

from __future__ import annotations

import asyncio
from typing import Annotated

import msgspec
import numpy as np
from aiohttp import web
from msgspec import Meta

from refbank.banks.export import read_removed_ids, read_row_ids, read_vectors
from refbank.banks.packing import summarize_packs
from refbank.protocol.limits import DOWNLOAD_PAGE_BYTES, MAX_SEQUENCE, PAGE_SIZE, validate_digest
from refbank.protocol.manifests import Manifest
from refbank.protocol.scores import Version
from refbank.server.api.forwarding import forward_request
from refbank.server.api.replication import ReplicationApi
from refbank.server.api.requests import (
    BINARY_TYPE,
    create_array_response,
    create_json_response,
    parse_parameters,
)
from refbank.server.api.routes import ADMINISTRATORS, EVERYONE, PART_TYPE, READERS, Endpoint
from refbank.server.archive.archive import Archive
from refbank.server.node import Node
from refbank.storage.blobs import MissingBlobError
from refbank.vectors import VectorIds

Offset = Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)]


class VersionPath(msgspec.Struct, frozen=True):
    version: Version


class ListQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    limit: Annotated[int, Meta(ge=1, le=PAGE_SIZE)] = 100
    max_version: Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)] | None = None


class LedgerQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    station_id: str | None = None
    after_vector_id: Annotated[int, Meta(ge=-1, le=MAX_SEQUENCE)] = -1
    since: float | None = None
    limit: Annotated[int, Meta(ge=1, le=PAGE_SIZE)] = PAGE_SIZE


class PageQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    offset: Offset = 0
    limit: Offset = MAX_SEQUENCE


class RemovalQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    after_version: Offset


class VersionApi:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._exported: tuple[str, VectorIds] | None = None  # reused by the pages of one export

    def list_endpoints(self) -> list[Endpoint]:
        item = PART_TYPE + "/versions/{version}"
        return [
            Endpoint("GET", PART_TYPE + "/versions", self.list_manifests, EVERYONE, "group"),
            Endpoint(
                "GET", PART_TYPE + "/versions/head/manifest", self.get_head, EVERYONE, "group"
            ),
            Endpoint("GET", item + "/manifest", self.get_manifest, EVERYONE),
            Endpoint("GET", item + "/router", self.get_router, EVERYONE),
            Endpoint("GET", item + "/contributions", self.list_contributions, EVERYONE, "group"),
            Endpoint("GET", item + "/vectors", self.export_vectors, READERS, "group"),
            Endpoint("GET", item + "/vector-ids", self.export_vector_ids, EVERYONE, "group"),
            Endpoint("GET", item + "/removed-vector-ids", self.list_removed_ids, EVERYONE, "group"),
            Endpoint("GET", PART_TYPE + "/blobs/{digest}", self.read_blob, ADMINISTRATORS, "group"),
            Endpoint("GET", PART_TYPE + "/packs", self.list_packs, ADMINISTRATORS, "group"),
            *ReplicationApi(self._node).list_endpoints(),
        ]

    async def _open_archive(self, request: web.Request) -> Archive:
        return await self._node.archives.open_archive(request.match_info["part_type"])

    async def _find_manifest(self, request: web.Request) -> tuple[Archive, Manifest]:
        version = request.match_info.get("version", "head")
        number = None if version == "head" else self._parse_version(request)
        archive = await self._open_archive(request)
        return archive, await archive.find_manifest(number)

    @staticmethod
    def _parse_version(request: web.Request) -> int:
        return parse_parameters(request.match_info, VersionPath).version

    async def list_manifests(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, ListQuery)
        archive = await self._open_archive(request)
        await archive.read_head()
        store = archive.store
        manifests = await archive.fetcher.read_locally(
            lambda: [
                store.read_manifest(d)
                for d in store.history.list_manifest_digests(query.limit, query.max_version)
            ]
        )
        return create_json_response(manifests)

    async def _serve_version_file(
        self, request: web.Request, version: int, name: str, content_type: str
    ) -> web.Response:
        node, part_type = self._node, request.match_info["part_type"]
        try:
            body = await node.scoring.read_version_file(
                part_type, version, name, request.query.get("layout_digest")
            )
        except OSError as error:  # A full disk cannot even create the part type's directory.
            node.disk.record_error(error)
            group = node.catalog.list_group(
                (await node.coordinator.find_part_type(part_type)).group
            )
            members = [m for m in node.peers.list_writable(group) if m != node.peers.member]
            if not members:
                raise
            return await forward_request(node, request, members, memoryview(b""))
        return web.Response(body=body, content_type=content_type)

    async def get_head(self, request: web.Request) -> web.Response:
        _, head = await self._find_manifest(request)
        return await self._serve_version_file(request, head.version, "manifest", "application/json")

    async def get_manifest(self, request: web.Request) -> web.Response:
        version = self._parse_version(request)
        return await self._serve_version_file(request, version, "manifest", "application/json")

    async def get_router(self, request: web.Request) -> web.Response:
        version = self._parse_version(request)
        return await self._serve_version_file(request, version, "router", BINARY_TYPE)

    async def list_contributions(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, LedgerQuery)
        archive, manifest = await self._find_manifest(request)
        records = await archive.fetcher.read_locally(
            archive.store.history.list_contributions,
            manifest.version,
            query.station_id,
            query.after_vector_id,
            query.limit,
            query.since,
        )
        return create_json_response(records)

    async def _read_row_ids(self, archive: Archive, manifest: Manifest) -> VectorIds:
        exported = self._exported
        if exported is None or exported[0] != manifest.digest:
            ids = await archive.fetcher.read_locally(lambda: read_row_ids(archive.store, manifest))
            exported = self._exported = (manifest.digest, ids)
        return exported[1]

    async def export_vector_ids(self, request: web.Request) -> web.Response:
        return create_array_response(await self._read_row_ids(*await self._find_manifest(request)))

    async def export_vectors(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, PageQuery)
        archive, manifest = await self._find_manifest(request)
        limit = min(query.limit, DOWNLOAD_PAGE_BYTES // (4 * manifest.dimension))
        ids = (await self._read_row_ids(archive, manifest))[query.offset :][:limit]
        if len(ids) == 0:
            return create_array_response(np.empty((0, manifest.dimension), np.float32))
        vectors = await archive.fetcher.read_locally(lambda: read_vectors(archive.store, ids))
        return create_array_response(vectors)

    async def list_removed_ids(self, request: web.Request) -> web.Response:
        after_version = parse_parameters(request.query, RemovalQuery).after_version
        archive, manifest = await self._find_manifest(request)
        ids = await archive.fetcher.read_locally(
            lambda: read_removed_ids(archive.store, after_version, manifest.version)
        )
        return create_array_response(ids)

    async def list_packs(self, request: web.Request) -> web.Response:
        blobs = (await self._open_archive(request)).store.blobs
        return create_json_response(await asyncio.to_thread(summarize_packs, blobs))

    async def read_blob(self, request: web.Request) -> web.Response:
        offset = parse_parameters(request.query, PageQuery).offset
        digest = validate_digest(request.match_info["digest"])
        return await read_blob_page(await self._open_archive(request), digest, offset)


async def read_blob_page(archive: Archive, digest: str, offset: int) -> web.Response:
    blobs = archive.store.blobs

    def read_page() -> bytes:
        if digest not in blobs or (offset == 0 and not blobs.verify(digest)):
            raise MissingBlobError(digest)
        return blobs.read_range(digest, offset, DOWNLOAD_PAGE_BYTES)

    body = await archive.fetcher.read_locally(read_page)
    return web.Response(body=body, content_type=BINARY_TYPE)
