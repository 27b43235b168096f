"""Downloads one blob by byte ranges, so that a failed transfer continues at any other node."""

from __future__ import annotations

import asyncio
import functools
import re
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass, field

from refbank.banks.store import read_manifest
from refbank.errors import InvalidInputError, OverloadedError, UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.limits import MAX_CAPACITY
from refbank.protocol.messages import PartType
from refbank.protocol.transport import Transport
from refbank.replication.hedged_reads import SourceRates, read_hedged
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.storage.partial_blobs import PartialBlob

ChunkReader = Callable[[int], AsyncGenerator[bytes]]  # from an offset to the end

_IDLE_TIMEOUT_SECONDS = 20.0
_TRANSFER_TIMEOUT_SECONDS = 3600.0
_MAX_PENDING_SECONDS = 300.0
_WRITE_BYTES = 2**20
_CONTENT_RANGE = re.compile(r"bytes (\d{1,15})-\d{1,15}/(\d{1,15})")


class WrongBytesError(UnavailableError):
    """One node has sent all of a blob, and it does not match its digest."""


def compute_max_blob_bytes(part_type: PartType, blobs: BlobStore, head_digest: str) -> int:
    """Return a generous bound on a segment's size, so that a faulty node cannot send without end.

    A base may predate a shrink, and then has more rows than the capacity. Blocks.
    """
    row_count = part_type.capacity
    if head_digest:
        with suppress(MissingBlobError):  # The manifest is fetched before its segments.
            vector_count = read_manifest(blobs, head_digest).vector_count
            row_count = max(row_count, min(vector_count, MAX_CAPACITY))
    return 2**28 + row_count * (12 * part_type.dimension + 1024)


async def retry_while_pending(fetch: Callable[[], Awaitable[None]]) -> None:
    """Repeat `fetch` while a relay answers, each time after a wait, that it is still at work."""
    deadline = time.monotonic() + _MAX_PENDING_SECONDS
    while True:
        try:
            return await fetch()
        except OverloadedError:
            if time.monotonic() > deadline:
                raise
        await asyncio.sleep(0.1)


@dataclass
class RemoteBlob:
    """One node's copy of a blob. A late read continues at one of `other_urls`."""

    transport: Transport
    url: str
    path: str
    max_bytes: int
    size: int | None = None  # known after the first response that has a Content-Range
    other_urls: Sequence[str] = ()
    rates: SourceRates = field(default_factory=SourceRates)
    has_used_other_url: bool = False

    def read_chunks(self, start: int, stop: int | None = None) -> AsyncGenerator[bytes]:
        """Yield the bytes from `start` to `stop` or the end. `start` must be below the size."""
        read_source = functools.partial(self._read_source, stop=stop)
        if not self.other_urls:
            return read_source(self.url, start)
        return read_hedged(read_source, [self.url, *self.other_urls], start, self.rates)

    async def _read_source(self, url: str, start: int, stop: int | None) -> AsyncGenerator[bytes]:
        self.has_used_other_url |= url != self.url
        async with self.transport.open_response(
            url,
            "GET",
            self.path,
            headers={"Range": f"bytes={start}-{'' if stop is None else stop - 1}"},
            timeout_seconds=_TRANSFER_TIMEOUT_SECONDS,
            idle_timeout_seconds=_IDLE_TIMEOUT_SECONDS,
        ) as response:
            position = 0  # HTTP lets a server or a proxy ignore the range.
            if match := _CONTENT_RANGE.fullmatch(response.headers.get("Content-Range", "")):
                position, self.size = int(match[1]), int(match[2])
            if position > start or (self.size or 0) > self.max_bytes:
                raise WrongBytesError(f"{url} answered with the range {match and match[0]}")
            async for chunk in response.content.iter_any():
                if position + len(chunk) > self.max_bytes:
                    raise WrongBytesError(f"{url} sent over {self.max_bytes} bytes")
                yield chunk[max(start - position, 0) : None if stop is None else stop - position]
                position += len(chunk)
                if stop is not None and stop <= position and not match:
                    return

    async def read_bytes(self, start: int, stop: int) -> bytes:
        return b"".join([chunk async for chunk in self.read_chunks(start, stop)])


class Download:
    """The transfer of one blob into a store. A relay reads the bytes that have arrived."""

    def __init__(
        self, blobs: BlobStore, digest: str, report_progress: Callable[[], None] = lambda: None
    ) -> None:
        self.partial, self.digest = PartialBlob(blobs, digest), digest
        self._report_progress = report_progress
        self.size: int | None = None
        self.written_bytes = 0
        self.restart_count = 0  # each restart invalidates the bytes written before it

    async def fetch_blob(self, remote: RemoteBlob, read_chunks: ChunkReader | None = None) -> None:
        """Continue the transfer from `remote`, and store the blob durably.

        `read_chunks` replaces the remote's own method, unless its result is wrong.
        Raises UnavailableError or NotFoundError, and keeps the progress unless it is wrong.
        """
        while True:
            # A complete file repeats its last byte, because an empty range is invalid.
            start = max(await asyncio.to_thread(self.partial.create_file) - 1, 0)
            self.written_bytes = start
            try:
                await self._write_chunks(remote, (read_chunks or remote.read_chunks)(start))
                trigger_failpoint("download-before-commit")
                if await asyncio.to_thread(self.partial.commit):
                    return
            except (WrongBytesError, InvalidInputError):  # or the file is longer than the blob
                await asyncio.to_thread(self.partial.discard)
            self.size, self.written_bytes = None, 0
            self.restart_count += 1
            self._report_progress()
            # Otherwise, another node or the local disk may be at fault.
            if start == 0 and read_chunks is None and not remote.has_used_other_url:
                raise WrongBytesError(f"{remote.url} sent wrong bytes for blob {self.digest}")
            read_chunks, remote.other_urls, remote.has_used_other_url = None, (), False

    async def _write_chunks(self, remote: RemoteBlob, chunks: AsyncGenerator[bytes]) -> None:
        async def write_buffer() -> None:
            content = bytes(buffer)
            buffer.clear()
            await asyncio.to_thread(self.partial.write_bytes, self.written_bytes, content)
            self.size, self.written_bytes = remote.size, self.written_bytes + len(content)
            self._report_progress()

        buffer, loop = bytearray(), asyncio.get_running_loop()
        written_at = loop.time()
        try:
            async with aclosing(chunks):
                async for chunk in chunks:
                    buffer += chunk
                    if len(buffer) >= _WRITE_BYTES or loop.time() - written_at > 1.0:
                        await write_buffer()
                        written_at = loop.time()
        except UnavailableError:
            await write_buffer()
            raise
        await write_buffer()
