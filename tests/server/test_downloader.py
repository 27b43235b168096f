import asyncio
import contextlib
import functools
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from blake3 import blake3

from refbank.banks.disk_space import InsufficientSpaceError
from refbank.errors import UnavailableError
from refbank.protocol.transport import Transport
from refbank.server.archive import downloader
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
            await client.download_blob(url, "/blob", directory, DIGEST, is_cache=is_cache)

    asyncio.run(download())


def test_large_blob_is_written_by_another_process(tmp_path, monkeypatch):
    monkeypatch.delattr(downloader, "write_response")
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


@pytest.fixture
def download_beside_slow_source(tmp_path, monkeypatch):
    """Return a function that downloads a base while another base's download never ends."""
    monkeypatch.setattr(downloader, "_MAX_UPLOAD_BYTES", 0)
    monkeypatch.setattr(downloader, "_MAX_INLINE_BYTES", 0)
    monkeypatch.setattr(downloader, "CACHE_RESERVE_BYTES", 0)
    response, has_started = Mock(headers={SIZE_HEADER: "1"}), asyncio.Event()
    transport = SimpleNamespace(
        open_response=lambda *_, **__: contextlib.nullcontext(response),
        create_headers=lambda _: {},
        ca_certificate=None,
    )

    async def call_function(request):
        if b"http://slow" in request:
            has_started.set()
            await asyncio.Event().wait()

    worker = Mock(call_function=call_function, watch_progress=AsyncMock())
    monkeypatch.setattr(downloader.WorkerPool, "_take_worker", AsyncMock(return_value=worker))
    monkeypatch.setattr("refbank.server.workers.pool.IdlePriority", Mock())
    client, arguments = downloader.Downloader(transport), ("/blob", tmp_path, DIGEST)

    async def download_base(*, is_cache, timeout_seconds):
        download = functools.partial(client.download_blob, is_cache=is_cache)
        slow = asyncio.create_task(download("http://slow", *arguments))
        await has_started.wait()
        try:
            await asyncio.wait_for(download("http://fast", *arguments), timeout_seconds)
        finally:
            assert slow.cancel()

    return download_base


async def test_a_slow_source_does_not_delay_a_base_from_another_one(download_beside_slow_source):
    await download_beside_slow_source(is_cache=False, timeout_seconds=120)


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="a scoring-only node downloads one base at a time"
)
async def test_a_slow_source_does_not_delay_a_cached_base(download_beside_slow_source):
    await download_beside_slow_source(is_cache=True, timeout_seconds=2)
