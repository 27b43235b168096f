"""What all of a node's blob downloads share: the sources' rates, the order, and the disk space."""

from __future__ import annotations

import asyncio
import contextlib
import shutil
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from refbank.banks.disk_space import InsufficientSpaceError
from refbank.lateness import EXPECTED_BYTES_PER_SECOND, Deadline
from refbank.protocol.limits import MAX_CONTRIBUTION_BYTES
from refbank.protocol.transport import Transport
from refbank.replication.hedged_reads import SourceRates
from refbank.server.concurrency import Signal

CACHE_RESERVE_BYTES = 2**28  # that cached bases leave free, for deltas and the node's own files
MAX_LARGE_DOWNLOAD_COUNT = 16  # Each has up to a dozen threads.
_MAX_DELTA_BYTES = MAX_CONTRIBUTION_BYTES  # A smaller blob does not wait for other banks' bases.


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
        # By whether the blob is a cache, so that a storage group's copy waits for no replica.
        self._slots = [asyncio.Semaphore(MAX_LARGE_DOWNLOAD_COUNT) for _ in range(2)]
        self.rates = SourceRates()
        self._base_queue, self._base_ended = asyncio.Lock(), Signal()
        self._cached_bases: dict[Deadline, int] = {}  # the size of each running download

    @contextlib.asynccontextmanager
    async def admit_large_blob(
        self, directory: Path, size_bytes: int, *, is_cache: bool
    ) -> AsyncIterator[None]:
        """Wait for the download's turn. With `is_cache`, raises InsufficientSpaceError."""
        if is_cache:
            await _check_cache_space(directory, size_bytes, self.count_kept_bytes(time.monotonic()))
        is_base = is_cache and size_bytes > _MAX_DELTA_BYTES
        deadline = await self._reserve_cached_base(directory, size_bytes) if is_base else None
        try:
            async with self._slots[is_cache]:
                yield
        finally:
            if deadline is not None:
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
