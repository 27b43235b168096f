"""Downloads a node's blobs, the large ones outside of its scoring process.

`ssl` exchanges the GIL for each record of 16 kB, which delays live parts and heartbeats. See
journal/fleet-downloads.md.
"""

from __future__ import annotations

import asyncio
import shutil
from collections import defaultdict
from pathlib import Path

from refbank.banks.disk_space import InsufficientSpaceError
from refbank.errors import UnavailableError
from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES
from refbank.protocol.transport import Transport
from refbank.server.archive.blob_download import (
    IDLE_TIMEOUT_SECONDS,
    SIZE_HEADER,
    TRANSFER_TIMEOUT_SECONDS,
    write_response,
)
from refbank.server.workers.pool import WorkerPool

CACHE_RESERVE_BYTES = 2**28  # that cached bases leave free, for deltas and the node's own files
_MAX_INLINE_BYTES = 2**22  # A worker's start or handshake would cost more than it saves.
_MAX_UPLOAD_BYTES = MAX_CONTRIBUTION_BYTES  # An acknowledgement must not wait for a worker.


class Downloader:
    def __init__(self, transport: Transport) -> None:
        self.transport = transport
        # Deltas have their own workers, so that a publication does not wait for others' bases.
        # So has each source URL, so that it does not wait for a node with a slow link.
        self._delta_workers: defaultdict[str, WorkerPool] = defaultdict(WorkerPool)
        self._base_workers: defaultdict[str, WorkerPool] = defaultdict(WorkerPool)
        self._base_turn = asyncio.Lock()

    async def download_blob(
        self, url: str, path: str, directory: Path, digest: str, *, is_cache: bool
    ) -> None:
        """Raises UnavailableError or NotFoundError; with `is_cache`, InsufficientSpaceError."""
        async with self.transport.open_response(
            url,
            "GET",
            path,
            timeout_seconds=TRANSFER_TIMEOUT_SECONDS,
            idle_timeout_seconds=IDLE_TIMEOUT_SECONDS,
        ) as response:
            size = int(response.headers.get(SIZE_HEADER, 0))  # Release 0.3.0 sends none.
            if size <= (_MAX_INLINE_BYTES if is_cache else _MAX_UPLOAD_BYTES):
                return await write_response(response, directory, digest)
            response.close()

        async def download_in_worker(workers: WorkerPool) -> None:
            headers, certificate = self.transport.create_headers(url), self.transport.ca_certificate
            function_name = "refbank.server.archive.blob_download:download_blob"
            arguments = url, path, headers, certificate, directory, digest
            if failure := await workers.run_function(str(directory), function_name, *arguments):
                raise UnavailableError(failure)

        if size <= _MAX_UPLOAD_BYTES:
            return await download_in_worker(self._delta_workers[url])
        if not is_cache:
            return await download_in_worker(self._base_workers[url])
        # One at a time: the first bank is then ready sooner, and the free space is known.
        async with self._base_turn:
            free_bytes = (await asyncio.to_thread(shutil.disk_usage, directory)).free
            if size + CACHE_RESERVE_BYTES > free_bytes:
                raise InsufficientSpaceError(
                    f"the disk has {free_bytes / 1e6:,.0f} MB free; blob {digest} needs "
                    f"{size / 1e6:,.0f} MB, and must leave {CACHE_RESERVE_BYTES / 1e6:,.0f} MB"
                )
            return await download_in_worker(self._base_workers[url])

    async def stop_idle_workers(self, idle_seconds: float = 600.0) -> None:
        for workers in [*self._delta_workers.values(), *self._base_workers.values()]:
            await workers.stop_idle_workers(idle_seconds)
