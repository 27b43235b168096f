"""One copy of a bank's files for all stations of a PC, none of which has to trust another."""

import asyncio
import errno
import math
import os
import threading
import time
from unittest.mock import AsyncMock, Mock, call

import pytest

from refbank.replication import sharing
from refbank.replication.sharing import HostLock, HostRegistry, SharingSource
from refbank.storage.blobs import BlobStore


def open_store(root, name):
    registry = HostRegistry(root / "registry", "p", root / name)
    blobs = BlobStore(root / name)
    registry.register_replica()
    return blobs, registry


def corrupt_in_place(path):
    with path.open("r+b") as file:
        file.write(bytes(100))


async def test_corrupt_file_of_a_peer_is_downloaded_instead(tmp_path):
    (blobs, registry), (other_blobs, _) = open_store(tmp_path, "a"), open_store(tmp_path, "b")
    intact, corrupt = other_blobs.write([b"intact"]), other_blobs.write([b"corrupt"])
    corrupt_in_place(other_blobs.get_path(corrupt))
    source = AsyncMock()
    await SharingSource(source, blobs, registry).fetch_blobs([intact, corrupt])
    source.fetch_blobs.assert_called_once_with([corrupt])
    assert blobs.list_digests() == [intact]


async def test_blobs_are_copied_between_mounts_after_the_disk_space_check(tmp_path, monkeypatch):
    (blobs, registry), (other_blobs, _) = open_store(tmp_path, "a"), open_store(tmp_path, "b")
    intact, corrupt = other_blobs.write([bytes(3 * 2**20)]), other_blobs.write([b"corrupt"])
    corrupt_in_place(other_blobs.get_path(corrupt))
    monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EXDEV, "Cross-device link")))
    sharing_source = SharingSource(source := AsyncMock(), blobs, registry)
    assert await sharing_source.link_blobs([intact]) == [intact]
    await sharing_source.fetch_blobs([intact, corrupt, "0" * 64])
    assert sorted(source.fetch_blobs.call_args_list) == [call(["0" * 64]), call([corrupt])]
    assert [path.name for path in blobs.directory.iterdir() if path.is_file()] == [intact]
    assert blobs.verify(intact)


async def test_a_blob_that_a_peer_gets_after_the_first_attempt_is_linked(tmp_path, monkeypatch):
    (blobs, registry), (other_blobs, _) = open_store(tmp_path, "a"), open_store(tmp_path, "b")
    digest = other_blobs.write([b"late"])
    monkeypatch.setattr(SharingSource, "link_blobs", AsyncMock(return_value=[digest]))
    await SharingSource(AsyncMock(), blobs, registry).fetch_blobs([digest])
    assert blobs.get_path(digest).samefile(other_blobs.get_path(digest))


async def test_station_works_alone_without_a_writable_registry(tmp_path):
    (tmp_path / "registry").touch()
    (blobs, registry), source = open_store(tmp_path, "a"), AsyncMock()
    await SharingSource(source, blobs, registry).fetch_blobs(["0" * 64])
    source.fetch_blobs.assert_called_once()


def test_lock_of_a_stalled_holder_is_taken_over(tmp_path):
    path = tmp_path / "lock"
    path.write_text(str(os.getpid()))
    lock = HostLock(path)
    assert not lock.try_acquire() and path.exists()
    os.utime(path, (time.time() - 60,) * 2)
    assert any(lock.try_acquire() for _ in range(2))
    lock.release()
    assert not path.exists()


@pytest.mark.parametrize(
    ("digest", "stalled_lock_seconds"),
    [("0" * 64, 2.0), ("1" * 64, math.inf)],
    ids=["its blob is taken over", "another blob does not wait"],
)
async def test_download_without_progress_blocks_no_other_station(
    tmp_path, monkeypatch, digest, stalled_lock_seconds
):
    async def hang_download(_):
        started.set()
        await asyncio.Event().wait()

    monkeypatch.setattr(sharing, "_PROGRESS_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(sharing, "_STALLED_LOCK_SECONDS", stalled_lock_seconds)
    source, started = AsyncMock(), asyncio.Event()
    holder = SharingSource(Mock(fetch_blobs=hang_download), *open_store(tmp_path, "a"))
    download = asyncio.create_task(holder.fetch_blobs(["0" * 64]))
    await started.wait()
    async with asyncio.timeout(60):
        await SharingSource(source, *open_store(tmp_path, "b")).fetch_blobs([digest])
    download.cancel()
    source.fetch_blobs.assert_called_once_with([digest])


async def test_stations_download_each_blob_once(tmp_path, monkeypatch):
    monkeypatch.setattr(sharing, "_STALLED_LOCK_SECONDS", math.inf)
    monkeypatch.setattr(sharing, "SHARING_TIMEOUT_SECONDS", None)
    origin, downloaded = BlobStore(tmp_path / "origin"), []
    digests = [origin.write([bytes(size)]) for size in range(1, 11)]

    async def fetch_all(blobs, registry):
        async def download(requested):
            downloaded.extend(requested)
            for digest in requested:
                await asyncio.to_thread(blobs.write, [origin.read(digest)])

        await SharingSource(Mock(fetch_blobs=download), blobs, registry).fetch_blobs(digests)
        assert blobs.find_missing(digests) == []

    stores = [open_store(tmp_path, name) for name in "abc"]
    await asyncio.gather(*(fetch_all(*store) for store in stores))
    assert sorted(downloaded) == sorted(digests)


async def test_stalled_sharing_directory_blocks_no_download(tmp_path, monkeypatch):
    resumed, results = threading.Event(), []
    monkeypatch.setattr(HostLock, "try_acquire", lambda _: results.append(resumed.wait(60)) or True)
    digests, source = [f"{index:064}" for index in range(200)], AsyncMock()
    try:  # A timeout for each blob would outlast the stall.
        await SharingSource(source, *open_store(tmp_path, "a")).fetch_blobs(digests)
        assert (source.fetch_blobs.call_count, results) == (len(digests), [])
    finally:
        resumed.set()
