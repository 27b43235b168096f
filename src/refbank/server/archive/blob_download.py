"""Writes another node's blob to the disk, from one response on the event loop."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing, closing
from pathlib import Path

from refbank.protocol.transport import Transport
from refbank.replication.hedged_reads import SourceRates, read_hedged
from refbank.storage.blobs import BlobWriter
from refbank.storage.directories import LocalDirectory

SIZE_HEADER = "Refbank-Blob-Bytes"  # not Content-Length, since a corrupt blob ends early
_TRANSFER_TIMEOUT_SECONDS, _IDLE_TIMEOUT_SECONDS = 3600.0, 60.0
_WRITE_BYTES = 2**20


class BlobTooLargeError(Exception):
    def __init__(self, url: str, size_bytes: int) -> None:
        super().__init__(f"the blob at {url} has {size_bytes} bytes")
        self.url, self.size_bytes = url, size_bytes


async def write_blob(
    transport: Transport,
    urls: Sequence[str],
    path: str,
    directory: Path,
    digest: str,
    rates: SourceRates,
    max_bytes: int | None = None,
) -> None:
    """Store the blob durably. Raises UnavailableError unless it matches `digest`.

    The other `urls` are read only if the first is late. Raises BlobTooLargeError above
    `max_bytes`.
    """

    async def read_source(url: str, offset: int) -> AsyncGenerator[bytes]:
        async with transport.open_response(
            url,
            "GET",
            path,
            query={"max_bytes": max_bytes},
            headers={"Range": f"bytes={offset}-"} if offset else None,
            timeout_seconds=_TRANSFER_TIMEOUT_SECONDS,
            idle_timeout_seconds=_IDLE_TIMEOUT_SECONDS,
        ) as response:
            size_bytes = int(response.headers.get(SIZE_HEADER, 0))
            if max_bytes is not None and size_bytes > max_bytes:
                raise BlobTooLargeError(url, size_bytes)
            async for chunk in response.content.iter_any():
                yield chunk

    async with aclosing(read_hedged(read_source, urls, 0, rates)) as chunks:
        buffer = bytearray(await anext(chunks, b""))  # A source may lack the blob.
        with closing(await asyncio.to_thread(BlobWriter, LocalDirectory(directory))) as writer:
            async for chunk in chunks:
                buffer += chunk
                if len(buffer) >= _WRITE_BYTES:
                    await asyncio.to_thread(writer.write, memoryview(buffer))
                    buffer = bytearray()
            await asyncio.to_thread(writer.write, memoryview(buffer))
            await asyncio.to_thread(writer.commit, digest)
