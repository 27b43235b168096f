"""Downloads a node's blobs, the large ones outside of its scoring process.

`ssl` exchanges the GIL for each record of 16 kB, which delays live parts and heartbeats. See
journal/fleet-downloads.md.
"""

from __future__ import annotations

import asyncio
import shutil
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

from refbank.banks.disk_space import InsufficientSpaceError
from refbank.errors import UnavailableError
from refbank.lateness import EXPECTED_BYTES_PER_SECOND, Deadline
from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES
from refbank.protocol.transport import Transport
from refbank.replication.hedged_reads import SourceRates
from refbank.server.archive.blob_download import BlobTooLargeError, write_blob
from refbank.server.concurrency import Signal
from refbank.server.workers.pool import WorkerPool

CACHE_RESERVE_BYTES = 2**28  # that cached bases leave free, for deltas and the node's own files
_MAX_INLINE_BYTES = 2**22  # A worker's start or handshake would cost more than it saves.
_MAX_UPLOAD_BYTES = MAX_CONTRIBUTION_BYTES  # An acknowledgement must not wait for a worker.


async def _check_cache_space(directory: Path, size_bytes: int, kept_bytes: int) -> None:
    free_bytes = (await asyncio.to_thread(shutil.disk_usage, directory)).free
    if size_bytes + kept_bytes > free_bytes:
        raise InsufficientSpaceError(
            f"the disk has {free_bytes / 1e6:,.0f} MB free; a cached blob needs "
            f"{size_bytes / 1e6:,.0f} MB, and must leave {kept_bytes / 1e6:,.0f} MB"
        )


class Downloader:
    def __init__(self, transport: Transport) -> None:
        self.transport = transport
        self.count_kept_bytes: Callable[[float], int] = lambda now: 0  # see DiskAccount
        # Deltas have their own workers, so that a publication does not wait for others' bases.
        # So has each source URL, so that it does not wait for a node with a slow link.
        self._delta_workers: defaultdict[str, WorkerPool] = defaultdict(WorkerPool)
        self._base_workers: defaultdict[str, WorkerPool] = defaultdict(WorkerPool)
        self.rates = SourceRates()
        self._base_queue, self._base_ended = asyncio.Lock(), Signal()
        self._cached_bases: dict[Deadline, int] = {}  # the size of each running download

    async def download_blob(
        self, urls: Sequence[str], path: str, directory: Path, digest: str, *, is_cache: bool
    ) -> None:
        """Download from the first of `urls`, and continue at another if that is late.

        Raises UnavailableError or NotFoundError; with `is_cache`, InsufficientSpaceError.
        """
        max_bytes = _MAX_INLINE_BYTES if is_cache else _MAX_UPLOAD_BYTES
        try:
            return await write_blob(
                self.transport, urls, path, directory, digest, self.rates, max_bytes
            )
        except BlobTooLargeError as error:
            url, size_bytes = error.url, error.size_bytes

        async def download_in_worker(workers: WorkerPool) -> None:
            headers = {key: self.transport.create_headers(key) for key in (url, *urls)}
            function_name = "refbank.server.archive.blob_download:download_blob"
            arguments = headers, path, self.transport.ca_certificate, directory, digest
            if failure := await workers.run_function(str(directory), function_name, *arguments):
                raise UnavailableError(failure)

        if is_cache:
            await _check_cache_space(directory, size_bytes, self.count_kept_bytes(time.monotonic()))
        if size_bytes <= _MAX_UPLOAD_BYTES:
            return await download_in_worker(self._delta_workers[url])
        if not is_cache:
            return await download_in_worker(self._base_workers[url])
        deadline = await self._reserve_cached_base(directory, size_bytes)
        try:
            return await download_in_worker(self._base_workers[url])
        finally:
            del self._cached_bases[deadline]
            self._base_ended.notify()

    async def _reserve_cached_base(self, directory: Path, size_bytes: int) -> Deadline:
        """Wait until the earlier bases are complete or late, so the first bank is ready sooner."""
        async with self._base_queue:
            while deadlines := [d for d in self._cached_bases if not d.is_late(time.monotonic())]:
                seconds = deadlines[0].late_at - time.monotonic()
                await self._base_ended.wait_after(self._base_ended.count, seconds)
            running_bytes = sum(self._cached_bases.values())
            kept_bytes = max(self.count_kept_bytes(time.monotonic()), CACHE_RESERVE_BYTES)
            await _check_cache_space(directory, size_bytes, running_bytes + kept_bytes)
            deadline = Deadline(now := time.monotonic())
            deadline.start_step(size_bytes / EXPECTED_BYTES_PER_SECOND, now)
            self._cached_bases[deadline] = size_bytes
            return deadline

    async def stop_idle_workers(self, idle_seconds: float = 600.0) -> None:
        for workers in [*self._delta_workers.values(), *self._base_workers.values()]:
            await workers.stop_idle_workers(idle_seconds)
