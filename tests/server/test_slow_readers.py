import asyncio
import fcntl
import struct

from aiohttp import test_utils, web

from refbank.server.api import requests
from refbank.server.api.pacing import MAX_LAG_SECONDS, MIN_BYTES_PER_SECOND

SIOCOUTQNSD = 0x894B  # the bytes that a socket has not sent yet


def test_no_write_waits_for_more_bytes_than_the_minimum_rate_sends_in_time(monkeypatch):
    body, unsent_counts, write = bytes(8 * 2**20), [], web.StreamResponse.write

    async def handle_request(request):
        descriptor = request.transport.get_extra_info("socket").fileno()

        async def write_and_measure(stream, chunk):
            await write(stream, chunk)
            unsent_counts.extend(struct.unpack("i", fcntl.ioctl(descriptor, SIOCOUTQNSD, bytes(4))))

        monkeypatch.setattr(web.StreamResponse, "write", write_and_measure)
        return await requests.send_response(request, web.Response(body=body))

    async def download_body():
        async with test_utils.TestClient(test_utils.RawTestServer(handle_request)) as client:
            return await (await client.get("/")).read()

    assert asyncio.run(download_body()) == body
    assert max(unsent_counts) < MIN_BYTES_PER_SECOND * MAX_LAG_SECONDS
