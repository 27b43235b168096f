"""Detects a full, slow or stalled disk. A node with one still answers heartbeats and scores."""

from __future__ import annotations

import asyncio
import errno
import functools
import math
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

from refbank.errors import UnavailableError
from refbank.server.cluster.delays import DelayMonitor
from refbank.storage.disk_reserve import measure_upload_space, update_ballast
from refbank.system.files import write_file_atomically

T = TypeVar("T")

PROBE_INTERVAL_SECONDS = 2.0
_CERTAIN_DELAY_SECONDS = 1.0  # A shorter delay must show in two probes.
_FAILURE_SECONDS = 10.0  # a failed write counts for this long
_STALL_SECONDS = 8.0  # new work then goes to other nodes
# A merge is abandoned much later: its own large writes can delay the probe.
_ABANDON_SECONDS = 45.0
_POLL_SECONDS = 1.0
_SPACE_BIT_COUNT = 3  # significant bits of the reported free space
_DISK_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EROFS, errno.EIO)


class DiskMonitor:
    def __init__(self, data_directory: Path) -> None:
        self._probe_path = data_directory / "disk-probe"
        self.measure_upload_space: Callable[[], int] = functools.partial(
            measure_upload_space, data_directory
        )
        self._probe_started_at = math.inf  # while no probe is running
        self._failed_at = -math.inf
        self._delay = DelayMonitor(sample_count=2)
        # As of the last probe. It is rounded, so that the node's state seldom changes.
        self.upload_space_bytes: int | None = None

    @property
    def has_upload_space(self) -> bool:
        return self.upload_space_bytes != 0

    @property
    def _stalled_seconds(self) -> float:
        return time.monotonic() - self._probe_started_at

    @property
    def can_write(self) -> bool:
        has_failed = time.monotonic() - self._failed_at < _FAILURE_SECONDS
        return not has_failed and self._stalled_seconds < _STALL_SECONDS

    @property
    def delay_seconds(self) -> float:
        """The recent duration of a durable write, or 0 if it is negligible."""
        if self._stalled_seconds > _CERTAIN_DELAY_SECONDS:
            self._delay.record_delay(self._stalled_seconds, time.monotonic())
        return self._delay.get_delay_seconds(time.monotonic())

    def record_error(self, error: Exception) -> None:
        """Record `error` if the disk caused it. The probe fits on a nearly full disk."""
        if isinstance(error, OSError) and error.errno in _DISK_ERRORS:
            self._failed_at = time.monotonic()

    def _write_probe(self) -> None:
        update_ballast(self._probe_path.parent)
        free_bytes = self.measure_upload_space()
        shift = max(free_bytes.bit_length() - _SPACE_BIT_COUNT, 0)
        self.upload_space_bytes = free_bytes >> shift << shift
        write_file_atomically(self._probe_path, b"probe\n")

    async def probe_disk(self) -> None:
        self._probe_started_at = time.monotonic()
        try:
            await asyncio.to_thread(self._write_probe)
        except OSError as error:
            self.record_error(error)
            raise
        finally:
            self._delay.record_sample(self._stalled_seconds, time.monotonic())
            self._probe_started_at = math.inf

    async def watch_request(self, call: Awaitable[T]) -> T:
        """Await `call`, which another node can repeat cheaply; abandon it when the disk stalls."""
        return await self._watch_call(call, _STALL_SECONDS)

    async def watch_merge_step(self, call: Awaitable[T]) -> T:
        """Await `call`, and abandon it only after a long stall."""
        return await self._watch_call(call, _ABANDON_SECONDS)

    async def _watch_call(self, call: Awaitable[T], max_stall_seconds: float) -> T:
        task = asyncio.ensure_future(call)
        try:
            while True:  # A call that does not need the disk succeeds even during a stall.
                await asyncio.wait([task], timeout=_POLL_SECONDS)
                if task.done():
                    return task.result()
                if self._stalled_seconds > max_stall_seconds:
                    raise UnavailableError(
                        f"the node's disk has stalled for over {max_stall_seconds:g} s"
                    )
        finally:
            task.cancel()
