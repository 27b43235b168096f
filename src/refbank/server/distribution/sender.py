"""Streams a byte range of a blob, also of one that this node is still downloading."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import re
import time
from collections.abc import Awaitable, Callable
from typing import cast

from aiohttp import web
from aiohttp.http import StreamWriter
from prometheus_client import Counter

from refbank.errors import InvalidInputError, OverloadedError, UnavailableError
from refbank.protocol.link_pacing import LinkPacer
from refbank.replication.downloads import Download
from refbank.server.archive.archive import Archive
from refbank.server.concurrency import SingleFlight
from refbank.server.distribution.cache import record_request
from refbank.storage.blobs import MissingBlobError
from refbank.storage.partial_blobs import PartialBlob

_READ_BYTES, _WRITE_BYTES = 2**20, 2**18
_VERIFICATION_SECONDS = 60.0  # a blob is sent without another check for this long
_UPSTREAM_TIMEOUT_SECONDS = 15.0  # below the receiver's timeout
_RECEIVER_TIMEOUT_SECONDS = 60.0
# While the node scores, all transfers together occupy its event loop for at most this share.
_LOOP_SHARE = 0.1
_SENT_BYTES = Counter("refbank_replica_sent_bytes", "Blobs sent to subscribers and plant nodes.")
_RANGE = re.compile(r"bytes=(\d{1,15})-(\d{0,15})")


def parse_range(header: str, size: int) -> tuple[int, int]:
    """Return the start and the exclusive stop of a Range header."""
    match = _RANGE.fullmatch(header)
    start, stop = (int(match[1]), min(int(match[2] or size) + 1, size)) if match else (0, 0)
    if start >= stop:
        raise InvalidInputError(
            f"Range={header!r:.80}; expected bytes=FIRST- or bytes=FIRST-LAST within {size} bytes"
        )
    return start, stop


async def _wait_for_byte(archive: Archive, download: Download, offset: int) -> None:
    """Return once the byte has arrived, the download has ended, or the wait has timed out."""
    downloads = archive.fetcher.downloads
    await archive.fetcher.progress.wait_until(
        lambda: download.written_bytes > offset or downloads.get(download.digest) is not download,
        _UPSTREAM_TIMEOUT_SECONDS,
    )


class BlobSender:
    def __init__(self, link_pacer: LinkPacer) -> None:
        self._link_pacer = link_pacer
        self._verifications = SingleFlight()
        self._verified_at: dict[str, float] = {}
        self._turn, self._rest_seconds = asyncio.Lock(), 0.0

    async def _verify_blob(self, archive: Archive, digest: str) -> None:
        """Remove a corrupt copy, which would send every subscriber to the center."""

        async def verify_file() -> None:
            if await asyncio.to_thread(archive.store.blobs.verify, digest):
                self._verified_at[digest] = time.monotonic()

        if time.monotonic() - self._verified_at.get(digest, -1e9) > _VERIFICATION_SECONDS:
            oldest = time.monotonic() - _VERIFICATION_SECONDS
            self._verified_at = {key: at for key, at in self._verified_at.items() if at > oldest}
            key = f"verification of {archive.name}/{digest}"
            await asyncio.shield(self._verifications.start_task(key, verify_file))

    async def _open_blob(self, archive: Archive, digest: str) -> tuple[int, Download | None]:
        """Return the blob's size, and its download unless it is stored."""
        fetcher, blobs = archive.fetcher, archive.store.blobs
        if digest not in fetcher.downloads:
            await self._verify_blob(archive, digest)
            with contextlib.suppress(MissingBlobError):
                return await asyncio.to_thread(blobs.measure_blob, digest), None
        fetch = fetcher.start_fetch(digest)

        def get_download() -> Download | None:
            download = fetcher.downloads.get(digest)
            return download if download and download.size is not None else None

        await fetcher.progress.wait_until(
            lambda: fetch.done() or get_download(), _UPSTREAM_TIMEOUT_SECONDS
        )
        if (download := get_download()) is not None:
            return download.size or 0, download
        if not fetch.done():
            raise OverloadedError(f"this node is still fetching or rebuilding blob {digest}")
        fetch.result()
        return await asyncio.to_thread(blobs.measure_blob, digest), None

    async def send_blob(
        self, request: web.Request, archive: Archive, digest: str
    ) -> web.StreamResponse:
        """Fetch the blob if it is absent. The receiver verifies it, and resumes after a cut."""
        if not archive.is_in_group:
            await asyncio.to_thread(record_request, archive.store.blobs)
        size, download = await self._open_blob(archive, digest)
        start, stop = parse_range(request.headers.get("Range", "bytes=0-"), size)
        if download is not None:
            await _wait_for_byte(archive, download, start)
            if download.written_bytes <= start and digest in archive.fetcher.downloads:
                raise OverloadedError(f"this node is still fetching byte {start} of blob {digest}")
        response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
        response.content_length = stop - start
        if "Range" in request.headers:
            response.set_status(206)
            response.headers["Content-Range"] = f"bytes {start}-{stop - 1}/{size}"
        if (transport := request.transport) is None:
            return response
        with self._link_pacer.pace_response(request) as paced:
            try:
                writer = cast(StreamWriter, await response.prepare(request))
                write = functools.partial(
                    paced.write_content, functools.partial(self._write_chunk, writer)
                )
                await self._send_range(write, archive, digest, download, range(start, stop))
            except (UnavailableError, OSError):
                transport.abort()
        return response

    async def _send_range(
        self,
        write: Callable[[memoryview], Awaitable[None]],
        archive: Archive,
        digest: str,
        download: Download | None,
        remaining: range,
    ) -> None:
        file = PartialBlob(archive.store.blobs, digest)
        restart_count = download.restart_count if download else 0

        while remaining:
            length = min(len(remaining), _READ_BYTES)
            if download is not None:
                await _wait_for_byte(archive, download, remaining.start)
                length = max(min(length, download.written_bytes - remaining.start), 0)
            async with asyncio.timeout(_RECEIVER_TIMEOUT_SECONDS):
                content = await asyncio.to_thread(file.read_bytes, remaining.start, length)
                if not content or (download and download.restart_count != restart_count):
                    raise UnavailableError(f"blob {digest} has stopped arriving")
                for offset in range(0, len(content), _WRITE_BYTES):
                    await write(memoryview(content)[offset:][:_WRITE_BYTES])
            remaining = remaining[len(content) :]
            _SENT_BYTES.inc(len(content))

    async def _write_chunk(self, writer: StreamWriter, chunk: memoryview) -> None:
        """Write one chunk of all transfers in each iteration of the loop, so parts get between."""
        async with self._turn:
            started_at = time.thread_time()
            await writer.write(chunk, drain=False)
            if self._link_pacer.receives_live_parts():
                self._rest_seconds += (time.thread_time() - started_at) * (1 / _LOOP_SHARE - 1)
            rest_seconds = self._rest_seconds if self._rest_seconds > 0.002 else 0.0
            self._rest_seconds -= rest_seconds
            await asyncio.sleep(rest_seconds)
        await writer.drain()
