import asyncio
import contextlib
import functools
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from blake3 import blake3

from refbank.banks.disk_space import InsufficientSpaceError
from refbank.concurrency import cancel_tasks
from refbank.errors import UnavailableError
from refbank.protocol.transport import Transport
from refbank.server.archive import blob_download, downloader
from refbank.server.archive.blob_download import SIZE_HEADER

CONTENT = bytes(range(256)) * 20_000
DIGEST = blake3(CONTENT).hexdigest()


def download_blob(directory, content=CONTENT, is_cache=True):
    async def send_blob(request):
        assert request.headers["Authorization"] == "Bearer token"
        return web.Response(body=content, headers={SIZE_HEADER: str(len(content))})

    async def download():
        application = web.Application()
        application.router.add_get("/blob", send_blob)
        client = downloader.Downloader(Transport("token"))
        async with TestServer(application) as server, contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(client.transport.close)
            stack.push_async_callback(asyncio.sleep, 0.1)  # The loop reaps the killed worker.
            stack.push_async_callback(client.stop_idle_workers, 0.0)
            url = str(server.make_url(""))
            await client.download_blob([url], "/blob", directory, DIGEST, is_cache=is_cache)

    asyncio.run(download())


def test_large_blob_is_written_by_another_process(tmp_path, monkeypatch):
    monkeypatch.delattr(blob_download, "BlobWriter")
    download_blob(tmp_path)
    assert (tmp_path / DIGEST).read_bytes() == CONTENT


def test_worker_refuses_wrong_bytes(tmp_path):
    with pytest.raises(UnavailableError, match=f"expected {DIGEST}"):
        download_blob(tmp_path, CONTENT[::-1])
    assert list(tmp_path.iterdir()) == []


def test_cached_base_must_leave_free_space_but_a_stored_one_need_not(tmp_path, monkeypatch):
    monkeypatch.setattr(downloader, "_MAX_UPLOAD_BYTES", 2**20)
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=2 * len(CONTENT)))
    with pytest.raises(InsufficientSpaceError, match="needs 5 MB"):
        download_blob(tmp_path)
    assert list(tmp_path.iterdir()) == []
    download_blob(tmp_path, is_cache=False)
    assert (tmp_path / DIGEST).read_bytes() == CONTENT


@contextlib.asynccontextmanager
async def serve_sources(monkeypatch):
    """Yield a downloader, a slow and a fast source, and the event that the slow one has begun."""
    monkeypatch.setattr(downloader, "CACHE_RESERVE_BYTES", 0)
    has_started = asyncio.Event()

    async def send_slowly(request):
        response = web.StreamResponse(headers={SIZE_HEADER: str(len(CONTENT))})
        await response.prepare(request)
        for offset in range(len(CONTENT)):
            await response.write(CONTENT[offset : offset + 1])
            await asyncio.sleep(0.1)
            if offset == 10:
                has_started.set()

    async def send_quickly(request):
        body = CONTENT[request.http_range]
        return web.Response(body=body, headers={SIZE_HEADER: str(len(body))})

    application = web.Application()
    application.add_routes(
        [web.get("/slow/blob", send_slowly), web.get("/fast/blob", send_quickly)]
    )
    client = downloader.Downloader(Transport("token"))
    async with TestServer(application) as server, contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(client.transport.close)
        stack.push_async_callback(asyncio.sleep, 0.1)  # The loop reaps the killed worker.
        stack.push_async_callback(client.stop_idle_workers, 0.0)
        yield client, str(server.make_url("/slow")), str(server.make_url("/fast")), has_started


@pytest.mark.timeout(120)
@pytest.mark.parametrize("is_cache", [False, True], ids=["in the node", "in a worker"])
async def test_a_late_download_continues_at_another_source(tmp_path, monkeypatch, is_cache):
    async with serve_sources(monkeypatch) as (client, slow_url, fast_url, _):
        await client.download_blob(
            [slow_url, fast_url], "/blob", tmp_path, DIGEST, is_cache=is_cache
        )
    assert (tmp_path / DIGEST).read_bytes() == CONTENT


@pytest.mark.timeout(120)
@pytest.mark.parametrize("is_cache", [False, True])
async def test_a_slow_source_does_not_delay_a_base_from_another_one(
    tmp_path, monkeypatch, is_cache
):
    monkeypatch.setattr(downloader, "_MAX_UPLOAD_BYTES", 0)
    monkeypatch.setattr(downloader, "_MAX_INLINE_BYTES", 0)
    async with serve_sources(monkeypatch) as (client, slow_url, fast_url, has_started):
        download = functools.partial(
            client.download_blob, path="/blob", directory=tmp_path, digest=DIGEST, is_cache=is_cache
        )
        slow = asyncio.create_task(download([slow_url]))
        await has_started.wait()
        await download([fast_url])
        assert not slow.done()
        await cancel_tasks([slow])
    assert (tmp_path / DIGEST).read_bytes() == CONTENT
