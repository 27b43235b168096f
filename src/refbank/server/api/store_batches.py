"""The endpoint at which a node stores another node's small uploads and their entry copies."""

from __future__ import annotations

import asyncio

import msgspec
from aiohttp import web

from refbank.errors import InvalidInputError, RefbankError
from refbank.formats import DECODE_ERRORS
from refbank.server.api.requests import create_json_response, read_body
from refbank.server.api.routes import NODES, Endpoint
from refbank.server.archive.store_requests import STORE_BATCHES_PATH, BatchedRequest
from refbank.server.node import Node

_MAX_BATCH_BYTES = 2**26
_DECODER = msgspec.msgpack.Decoder(list[BatchedRequest])


async def store_batch(node: Node, body: bytes | memoryview) -> list[str | None]:
    """Return the error message of each request."""

    async def store_item(item: BatchedRequest) -> str | None:
        try:
            archive = await node.archives.open_archive(item.part_type)
            await archive.store_blobs(item.request, item.content, is_small=True)
        except (RefbankError, OSError) as error:
            node.disk.record_error(error)
            return str(error)
        return None

    try:
        items = _DECODER.decode(body)
    except DECODE_ERRORS as error:
        raise InvalidInputError(f"invalid batch: {error}") from error
    return await asyncio.gather(*map(store_item, items))


def create_batch_endpoint(node: Node) -> Endpoint:
    async def answer_batch(request: web.Request) -> web.Response:
        storing = store_batch(node, await read_body(request, _MAX_BATCH_BYTES))
        return create_json_response(await node.disk.watch_merge_step(storing))

    return Endpoint("POST", STORE_BATCHES_PATH, answer_batch, NODES)
