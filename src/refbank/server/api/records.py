"""The endpoints through which backups read and restore confirmed records."""

from __future__ import annotations

from aiohttp import web

from refbank.errors import InvalidInputError
from refbank.protocol.extractors import MAX_EXTRACTOR_BYTES
from refbank.protocol.records import LedgerRecord
from refbank.protocol.removals import RemovalListQuery
from refbank.server.api.requests import (
    create_json_response,
    parse_parameters,
    read_body,
    read_message,
)
from refbank.server.api.routes import ADMINISTRATORS, PART_TYPE, Endpoint
from refbank.server.archive.archive import Archive
from refbank.server.ingest.record_set import RecordSet
from refbank.server.node import Node

_MAX_BLOB_BYTES = MAX_EXTRACTOR_BYTES  # A part's patches are smaller.


class RecordApi:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_endpoints(self) -> list[Endpoint]:
        records, blobs, roles = PART_TYPE + "/records", PART_TYPE + "/record-blobs", ADMINISTRATORS
        return [
            Endpoint("GET", records, self.list_records, roles, "group"),
            Endpoint("POST", records, self.add_records, roles, "group"),
            Endpoint("POST", blobs, self.store_record_blob, roles, "group", _MAX_BLOB_BYTES),
        ]

    async def _open_archive(self, request: web.Request) -> Archive:
        return await self._node.archives.open_archive(request.match_info["part_type"])

    async def list_records(self, request: web.Request) -> web.Response:
        query = parse_parameters(request.query, RemovalListQuery)
        record_set = RecordSet(await self._open_archive(request))
        return create_json_response(await record_set.list_records(query.after_version))

    async def add_records(self, request: web.Request) -> web.Response:
        records = await read_message(request, list[LedgerRecord])
        await self._node.holders.add_restored_records(await self._open_archive(request), records)
        return create_json_response(len(records))

    async def store_record_blob(self, request: web.Request) -> web.Response:
        archive = await self._open_archive(request)
        if not (body := await read_body(request, _MAX_BLOB_BYTES)):
            raise InvalidInputError("the body is empty; expected a blob of a backup")
        await archive.read_head()
        digest, content = await archive.write_new_blob([body])
        await archive.replicate_new_blob(digest, archive.version, content)
        return create_json_response(digest)
