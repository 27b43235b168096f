"""One connection stalls within a response, while its node still answers probes."""

import asyncio
import contextlib
import itertools

import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from refbank import AsyncClient
from refbank.protocol import connection
from refbank.protocol.identity import CLUSTER_HEADER, ClusterIdentity, encode_identity
from refbank.protocol.npy import encode_array

HEADERS = {CLUSTER_HEADER: encode_identity(ClusterIdentity(cluster_id="a", created_at_ms=1))}


@pytest.mark.parametrize("is_second_node_failing", [False, True])
async def test_a_stalled_download_continues_while_another_node_is_asked(
    monkeypatch, is_second_node_failing
):
    async def send_response(request):
        if request.path == "/health":
            return web.json_response({}, headers=HEADERS)
        if next(request_indices) > 0:
            if not is_second_node_failing:
                return web.Response(body=body, headers=HEADERS)
            resumed.set()
            return web.Response(status=503, headers=HEADERS)
        response = web.StreamResponse(headers=HEADERS)
        await response.prepare(request)
        await response.write(body[:1000])
        await resumed.wait()
        await response.write(body[1000:])
        return response

    monkeypatch.setattr(connection, "_STALL_SECONDS", 0.1)
    body, request_indices = b"".join(encode_array(np.arange(1000))), itertools.count()
    resumed, urls = asyncio.Event(), []
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(2):
            application = web.Application()
            application.router.add_get("/{path:.*}", send_response)
            urls.append(
                str((await stack.enter_async_context(TestServer(application))).make_url(""))
            )
        stack.callback(resumed.set)
        client = await stack.enter_async_context(AsyncClient(urls, "token"))
        assert list(await client.export_vector_ids("door", 1)) == list(range(1000))
