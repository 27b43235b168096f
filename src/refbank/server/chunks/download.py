"""Downloads one blob from several sources at once, with a thread for each.

A thread exchanges the GIL a few times for each chunk, so it does not delay live parts.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import os
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass

from refbank.errors import UnavailableError
from refbank.server.chunks.connection import (
    IDLE_TIMEOUT_SECONDS,
    THREAD_NICENESS,
    ChunkSupply,
    SourceConnection,
)
from refbank.server.chunks.offers import ChunkOffer
from refbank.server.chunks.schedule import ABSENT, ChunkSchedule, compute_batch_count
from refbank.server.concurrency import Signal
from refbank.storage.blob_files import BlobFile
from refbank.storage.blobs import BlobStore
from refbank.storage.disk_reserve import check_blob_space
from refbank.system.files import AtomicFile
from refbank.system.priority import lower_thread_priority

_LISTED_PEER_COUNT = 3  # of the offer's; the others replace those that fail
_MAX_PEER_COUNT = 8  # with those that have connected to this node
_RETRY_SECONDS = 0.5
_MAX_PEER_DELAY_SECONDS = 2.0
_PEER_INTERVAL_SECONDS = 2.0  # Without a holder, further peers are added, as the first may be slow.
_MIN_POLL_SECONDS = 0.03  # between two requests for the counts of a source that has nothing new
_SYNC_BYTES = 2**26  # one sync of a whole blob would stall the disk's other writers

logger = logging.getLogger(__name__)


class NoChunksError(UnavailableError):
    """Not one chunk has arrived, as when a proxy refuses the upgrade."""


class _WrongChunkError(ConnectionError):
    pass


@dataclass
class _Source:
    connection: SourceConnection
    is_running: bool = True
    is_sending: bool = False  # a chunk that it has been asked for
    retry_at: float = math.inf
    received_bytes: int = 0


class ChunkedDownload:
    """*Holders* are storage nodes, which are retried. *Peers* are other receivers.

    The holders alone can complete the download, so no peer can stall it.
    """

    def __init__(
        self,
        blobs: BlobStore,
        digest: str,
        offer: ChunkOffer,
        create_connection: Callable[[str], SourceConnection],
    ) -> None:
        """Blocks. Always call `discard`."""
        self._blobs, self._digest, self._create_connection = blobs, digest, create_connection
        self._tree, self.is_replica_blob = offer.tree, offer.is_replica_blob
        self._is_direct = offer.is_direct
        self._file = AtomicFile(blobs.directory)
        self.supply = ChunkSupply(offer.tree, is_complete=False)
        self._lock = threading.Lock()  # of the next three
        self._schedule = ChunkSchedule(offer.tree.chunk_count)
        self._unsynced_bytes, self._progressed_at = 0, time.monotonic()
        self._disk_error: OSError | None = None
        self._holders: dict[str, _Source] = {}  # by URL
        self._peers: dict[str, _Source] = {}
        self._changed, self._has_ended = Signal(), False

    def open_file(self) -> BlobFile:
        """Only the chunks of `supply` are valid in it. Blocks."""
        try:
            file = BlobFile.open_file(str(self._file.path))
        except FileNotFoundError:  # It has just been committed or discarded.
            return self._blobs.open_blob(self._digest)
        file.size = self._tree.size
        return file

    @contextlib.contextmanager
    def _record_disk_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self._disk_error = self._disk_error or error
            raise

    def _store_chunk(self, descriptor: int, index: int, content: memoryview) -> None:
        if not self._tree.matches_chunk(index, content):
            raise _WrongChunkError(f"chunk {index} does not match the blob's digest")
        with self._lock:
            self._unsynced_bytes += len(content)
            is_sync_due = self._unsynced_bytes >= _SYNC_BYTES
            self._unsynced_bytes %= _SYNC_BYTES
        with self._record_disk_errors():
            check_blob_space(self._blobs.directory, len(content))
            offset = self._tree.get_range(index)[0]
            while content:
                count = os.pwrite(descriptor, content, offset)
                content, offset = content[count:], offset + count
            self.supply.add_chunk(index)
            with self._lock:
                self._schedule.record_chunk(index)
                self._progressed_at = time.monotonic()
            if is_sync_due:
                os.fsync(descriptor)

    def _receive_chunks(self, source: _Source, descriptor: int) -> None:
        """Return once the blob is complete."""
        connection, tree, schedule = source.connection, self._tree, self._schedule
        buffer, batch_count = memoryview(bytearray(tree.chunk_bytes)), 1
        round_trip_seconds, may_wait = math.inf, False
        while not schedule.is_complete:
            asked_at = time.monotonic()
            connection.send_request(may_wait=may_wait)
            send_counts = bytes(connection.read_bytes(tree.chunk_count))
            round_trip_seconds = min(round_trip_seconds, (now := time.monotonic()) - asked_at)
            with self._lock:
                indices = schedule.claim_chunks(send_counts, batch_count, now)
            if may_wait := not indices:
                time.sleep(max(asked_at + _MIN_POLL_SECONDS - now, 0))
                continue
            try:
                source.is_sending = True
                connection.send_request(indices)
                for index in indices:
                    connection.read_into(content := buffer[: tree.get_range(index)[1]])
                    source.received_bytes += len(content)
                    self._store_chunk(descriptor, index, content)
            except BaseException:
                with self._lock:
                    schedule.release_chunks(indices)
                raise
            finally:
                source.is_sending = False
            with self._lock:
                schedule.record_request(seconds := time.monotonic() - now)
            batch_count = compute_batch_count(len(indices), seconds, round_trip_seconds)

    def _start_source(self, url: str) -> _Source:
        source, loop = _Source(self._create_connection(url)), asyncio.get_running_loop()

        def run_source() -> None:
            lower_thread_priority(THREAD_NICENESS)
            retry_seconds = _RETRY_SECONDS
            try:
                with closing(source.connection):
                    source.connection.open()
                    with self._record_disk_errors():
                        file = self._file.path.open("r+b", buffering=0)
                    with file:
                        self._receive_chunks(source, file.fileno())
            except _WrongChunkError as error:
                logger.warning("%s sent wrong bytes for blob %s: %s", url, self._digest, error)
                retry_seconds = math.inf
            except OSError as error:
                logger.debug("%s has stopped sending blob %s: %s", url, self._digest, error)
            finally:
                source.retry_at, source.is_running = time.monotonic() + retry_seconds, False
                with contextlib.suppress(RuntimeError):  # The loop is closed.
                    loop.call_soon_threadsafe(self._changed.notify)

        threading.Thread(target=run_source, name="chunk-receiver", daemon=True).start()
        return source

    def _count_peers(self) -> int:
        return sum(source.is_running for source in self._peers.values())

    def add_peer(self, url: str) -> None:
        """Also download from `url`, unless it has been tried or this node has enough peers."""
        is_new = url not in self._peers and url not in self._holders
        if is_new and not self._has_ended and self._count_peers() < _MAX_PEER_COUNT:
            self._peers[url] = self._start_source(url)

    def _needs_holders(self, now: float) -> bool:
        """Return whether the peers are too few, or have sent no chunk for too long."""
        is_starved = now - self._progressed_at > _MAX_PEER_DELAY_SECONDS
        return is_starved or self._count_peers() < _LISTED_PEER_COUNT

    def _check_progress(self, now: float) -> None:
        if self._disk_error is not None:
            raise self._disk_error
        is_idle = not any(source.is_sending for source in self._holders.values())
        if is_idle and now - self._progressed_at > IDLE_TIMEOUT_SECONDS:
            has_chunks = min(self.supply.read_send_counts()) != ABSENT
            error_type = UnavailableError if has_chunks else NoChunksError
            raise error_type(f"no node sends the missing chunks of blob {self._digest}")

    async def fetch_blob(
        self, list_holder_urls: Callable[[], Collection[str]], peer_urls: Iterable[str]
    ) -> None:
        """Store the blob durably. Raises UnavailableError, or OSError if the disk fails."""
        spare_urls, started_at = list(peer_urls), time.monotonic()
        try:
            while not self._schedule.is_complete:
                count = self._changed.count
                self._check_progress(now := time.monotonic())
                added_count = 0 if self._is_direct else (now - started_at) // _PEER_INTERVAL_SECONDS
                peer_count = min(_LISTED_PEER_COUNT + added_count, _MAX_PEER_COUNT)
                while spare_urls and self._count_peers() < peer_count:
                    self.add_peer(spare_urls.pop(0))
                self._is_direct |= self._needs_holders(now)
                for url in list_holder_urls() if self._is_direct else ():
                    if url not in self._holders or now >= self._holders[url].retry_at:
                        self._holders[url] = self._start_source(url)
                await self._changed.wait_after(count, _RETRY_SECONDS)
        finally:
            self._has_ended = True
            for source in (*self._holders.values(), *self._peers.values()):
                source.connection.abort()
        await asyncio.to_thread(self._file.commit_as, self._digest)
        fields = {
            "digest": self._digest,
            "seconds": round(time.monotonic() - started_at, 3),
            "size_bytes": self._tree.size,
            "peer_bytes": sum(source.received_bytes for source in self._peers.values()),
        }
        logger.info("downloaded a blob in chunks", extra={"fields": fields})

    def discard(self) -> None:
        """Release the file. A committed blob stays. Blocks."""
        self._file.discard()
