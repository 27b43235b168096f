"""Writes a response's body to a blob. A worker process imports this module, so it stays light."""

from __future__ import annotations

import asyncio
from collections.abc import Mapping
from contextlib import closing
from pathlib import Path

import aiohttp
import uvloop

from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.transport import Transport
from refbank.storage.blobs import BlobWriter

SIZE_HEADER = "Refbank-Blob-Bytes"  # not Content-Length, since a corrupt blob ends early
TRANSFER_TIMEOUT_SECONDS, IDLE_TIMEOUT_SECONDS = 3600.0, 60.0
_WRITE_BYTES = 2**20


async def write_response(response: aiohttp.ClientResponse, directory: Path, digest: str) -> None:
    """Store the body durably. Raises UnavailableError unless it matches `digest`."""
    with closing(await asyncio.to_thread(BlobWriter, directory)) as writer:
        buffer = bytearray()
        async for chunk in response.content.iter_any():
            buffer += chunk
            if len(buffer) >= _WRITE_BYTES:
                await asyncio.to_thread(writer.write, memoryview(buffer))
                buffer = bytearray()
        await asyncio.to_thread(writer.write, memoryview(buffer))
        await asyncio.to_thread(writer.commit, digest)


def download_blob(
    url: str,
    path: str,
    headers: Mapping[str, str],
    ca_certificate: Path | str | None,
    directory: Path,
    digest: str,
) -> str | None:
    """Return the reason if the node at `url` did not deliver the blob."""

    async def download() -> None:
        transport = Transport(lambda _: headers, ca_certificate, is_node=True)
        try:
            async with transport.open_response(
                url,
                "GET",
                path,
                timeout_seconds=TRANSFER_TIMEOUT_SECONDS,
                idle_timeout_seconds=IDLE_TIMEOUT_SECONDS,
            ) as response:
                await write_response(response, directory, digest)
        finally:
            await transport.close()

    try:
        uvloop.run(download())
    except (UnavailableError, NotFoundError) as error:
        return str(error)
    return None
