"""The row files of a process that scores: reads have a timeout, and yield to live parts."""

from __future__ import annotations

import concurrent.futures
import functools
import threading
import time
import weakref

from refbank.banks.shard_rows import RowReader, ShardRows
from refbank.errors import UnavailableError
from refbank.replication.threads import is_loader_thread
from refbank.search import Cancellation
from refbank.storage.blobs import BlobStore
from refbank.storage.file_reads import (
    ABANDONED,
    PROGRESS,
    ReadRequest,
    prepare_reads,
    read_ranges,
)
from refbank.system.priority import yield_to_live_parts
from refbank.thread_pool import ThreadPool

STALL_TIMEOUT_SECONDS = 2.0  # without one finished read
_POLL_SECONDS = 0.02
_READER_THREAD_COUNT = 16

_readers = ThreadPool(_READER_THREAD_COUNT, "row-reader")


@functools.cache
def _start_readers() -> None:
    """A thread inherits its creator's priority and cores, so no search thread may start one."""
    barrier = threading.Barrier(_READER_THREAD_COUNT)
    for _ in range(_READER_THREAD_COUNT):
        _readers.submit(barrier.wait, STALL_TIMEOUT_SECONDS)


class RowFiles(RowReader):
    def __init__(self, blobs: BlobStore) -> None:
        super().__init__(blobs)
        self.damaged_digests: set[str] = set()  # The subscriber removes those that it repairs.
        self._stalled_read: concurrent.futures.Future[int] | None = None
        self._sources, self._lock = weakref.WeakSet[ShardRows](), threading.Lock()
        _start_readers()

    def register_source(self, source: ShardRows) -> None:
        with self._lock:
            self._sources.add(source)

    def list_used_digests(self) -> set[str]:
        """Return the files of every index that still exists, as that of a running search does."""
        with self._lock:
            return {digest for source in self._sources for digest in source.digests}

    @property
    def is_stalled(self) -> bool:
        return (read := self._stalled_read) is not None and not read.done()

    def _run_request(self, request: ReadRequest, cancellation: Cancellation) -> int:
        """Only another thread's read can be abandoned when the disk hangs."""
        if is_loader_thread():
            yield_to_live_parts()
            return read_ranges(request)
        if not self.is_stalled:
            prepare_reads()
            read = _readers.submit(read_ranges, request)
            progress, progress_at = -1, 0.0
            while not concurrent.futures.wait([read], _POLL_SECONDS).done:
                if request.state[PROGRESS] != progress:
                    progress, progress_at = int(request.state[PROGRESS]), time.monotonic()
                is_stalled = time.monotonic() - progress_at > STALL_TIMEOUT_SECONDS
                if is_stalled or cancellation.is_cancelled:
                    request.state[ABANDONED] = 1
                    cancellation.raise_if_cancelled()
                    self._stalled_read = read
                    break
            else:
                return read.result()
        raise UnavailableError(
            f"the disk of {self._directory} has answered no read for {STALL_TIMEOUT_SECONDS:g} s"
        )

    def yield_thread(self) -> None:
        yield_to_live_parts()

    def report_damage(self, digest: str) -> UnavailableError:
        self.damaged_digests.add(digest)
        return super().report_damage(digest)
