"""The endpoints that store and serve a part type's ONNX extractor."""

from __future__ import annotations

import asyncio

import msgspec
from aiohttp import web

from refbank.errors import InvalidInputError, NotFoundError
from refbank.protocol.extractors import MAX_EXTRACTOR_BYTES, compute_extractor_id, get_model_digest
from refbank.protocol.onnx_models import check_model
from refbank.protocol.records import StoredExtractor, create_record
from refbank.server.api.requests import (
    CREDENTIAL_KEY,
    create_json_response,
    parse_parameters,
    read_body,
)
from refbank.server.api.routes import ADMINISTRATORS, EVERYONE, PART_TYPE, Endpoint
from refbank.server.api.versions import PageQuery, read_blob_page
from refbank.server.node import Node

_RECORD_KEY = "extractor"


class ExtractorApi:
    def __init__(self, node: Node) -> None:
        self._node = node

    def list_endpoints(self) -> list[Endpoint]:
        path = PART_TYPE + "/extractor"
        return [
            Endpoint("GET", path, self.read_extractor, EVERYONE, "group"),
            Endpoint(
                "PUT", path, self.store_extractor, ADMINISTRATORS, "group", MAX_EXTRACTOR_BYTES
            ),
        ]

    async def store_extractor(self, request: web.Request) -> web.Response:
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        record_set = await self._node.records.open_for_writing(archive, "store an extractor")
        model = await read_body(request, MAX_EXTRACTOR_BYTES)
        extractor_id = await asyncio.to_thread(compute_extractor_id, model)
        if extractor_id != archive.part_type.extractor_id:
            raise InvalidInputError(
                f"the model has extractor_id={extractor_id!r}, but part_type={archive.name!r} has "
                f"{archive.part_type.extractor_id!r}; another extractor needs a new part type"
            )
        await asyncio.to_thread(check_model, model)
        await archive.read_head()
        digest, content = await archive.write_new_blob([model])
        await archive.replicate_new_blob(digest, archive.version, content)
        record = msgspec.structs.replace(
            create_record(request[CREDENTIAL_KEY].subject),
            record_id=digest[:32],  # A repetition adds no record.
            key=_RECORD_KEY,
            value=StoredExtractor(byte_count=len(model)),
            blob=digest,
        )
        await record_set.add_records([record])
        return create_json_response(extractor_id)

    async def read_extractor(self, request: web.Request) -> web.Response:
        offset = parse_parameters(request.query, PageQuery).offset
        archive = await self._node.archives.open_archive(request.match_info["part_type"])
        digest = get_model_digest(archive.part_type.extractor_id)
        if digest is None or await archive.fetch_record_blobs([digest]):
            raise NotFoundError(
                f"part_type={archive.name!r} has no stored extractor; create a part type with "
                "`refbank part-type create NAME --extractor MODEL.onnx`"
            )
        return await read_blob_page(archive, digest, offset)
