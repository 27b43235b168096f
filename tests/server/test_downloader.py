import asyncio
import contextlib
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from blake3 import blake3

from refbank import lateness
from refbank.banks.disk_space import InsufficientSpaceError
from refbank.errors import UnavailableError
from refbank.protocol.transport import Transport
from refbank.replication.hedged_reads import SourceRates
from refbank.server.archive import downloader
from refbank.server.archive.blob_download import SIZE_HEADER, BlobTooLargeError, write_blob

CONTENT = bytes(range(256)) * 20_000
DIGEST = blake3(CONTENT).hexdigest()


async def download_blob(directory, names, max_bytes=None):
    """Download from the named sources, which ignore `max_bytes`."""

    async def send_slowly(request):
        response = web.StreamResponse(headers={SIZE_HEADER: str(len(CONTENT))})
        await response.prepare(request)
        for offset in range(len(CONTENT)):
            await response.write(CONTENT[offset : offset + 1])
            await asyncio.sleep(0.1)

    async def send_quickly(request):
        body = CONTENT[request.http_range]
        return web.Response(body=body, headers={SIZE_HEADER: str(len(body))})

    async def send_wrong_bytes(_):
        return web.Response(body=CONTENT[::-1])

    application, transport = web.Application(), Transport("token")
    handlers = {"slow": send_slowly, "fast": send_quickly, "wrong": send_wrong_bytes}
    application.add_routes([web.get(f"/{name}/blob", item) for name, item in handlers.items()])
    async with TestServer(application) as server, contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(transport.close)
        urls = [str(server.make_url(f"/{name}")) for name in names]
        await write_blob(transport, urls, "/blob", directory, DIGEST, SourceRates(), max_bytes)


async def test_wrong_bytes_are_refused(tmp_path):
    with pytest.raises(UnavailableError, match=f"expected {DIGEST}"):
        await download_blob(tmp_path, ["wrong"])
    assert list(tmp_path.iterdir()) == []


async def test_a_large_blob_is_not_read_on_the_event_loop(tmp_path):
    with pytest.raises(BlobTooLargeError, match=f"has {len(CONTENT)} bytes"):
        await download_blob(tmp_path, ["fast"], len(CONTENT) - 1)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.timeout(120)
async def test_a_late_download_continues_at_another_source(tmp_path):
    await download_blob(tmp_path, ["slow", "fast"])
    assert (tmp_path / DIGEST).read_bytes() == CONTENT


async def test_cached_base_must_leave_free_space_but_a_stored_one_need_not(tmp_path, monkeypatch):
    monkeypatch.setattr(downloader, "_MAX_DELTA_BYTES", 2**20)
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=2 * len(CONTENT)))
    client = downloader.Downloader(Transport("token"))
    async with contextlib.AsyncExitStack() as stack:
        admission = client.admit_large_blob(tmp_path, len(CONTENT), is_cache=True)
        with pytest.raises(InsufficientSpaceError, match="needs 5 MB"):
            await stack.enter_async_context(admission)
        admission = client.admit_large_blob(tmp_path, len(CONTENT), is_cache=False)
        await stack.enter_async_context(admission)


@pytest.mark.timeout(120)
@pytest.mark.parametrize("is_cache", [False, True])
async def test_a_late_base_does_not_delay_another_one(tmp_path, monkeypatch, is_cache):
    monkeypatch.setattr(downloader, "CACHE_RESERVE_BYTES", 0)
    monkeypatch.setattr(downloader, "_MAX_DELTA_BYTES", 0)
    monkeypatch.setattr(lateness, "GRACE_SECONDS", 0.1)
    client = downloader.Downloader(Transport("token"))
    async with (
        client.admit_large_blob(tmp_path, 1, is_cache=is_cache),
        client.admit_large_blob(tmp_path, 1, is_cache=is_cache),
    ):
        assert len(client._cached_bases) == 2 * is_cache
