"""Lets the stations of one PC find each other, so that they download each blob once.

Each station keeps a complete replica in its own state directory, made of hard links to the same
files, or of copies where no link is possible, as between two bind mounts. Nothing here is trusted
or durable: what another station offers is checked against its digest, and after any failure a
station fetches its own copy.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import sys
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from pathlib import Path

import msgspec
import psutil
from blake3 import blake3

from refbank.concurrency import gather_or_cancel
from refbank.errors import UnavailableError
from refbank.formats import DECODE_ERRORS
from refbank.replication.source import BlobSource
from refbank.replication.threads import run_at_low_priority
from refbank.storage.blobs import BlobStore
from refbank.storage.partial_blobs import PARTIAL_SUFFIX
from refbank.system.files import create_directory, sync_directory, write_file_atomically
from refbank.thread_pool import ThreadPool

SHARING_DIRECTORY_VARIABLE = "REFBANK_SHARING_DIRECTORY"
LOCK_POLL_SECONDS = 0.02
_CONCURRENT_BLOB_COUNT = 4
_COPY_BYTES = 2**20
_LOCK_REFRESH_SECONDS = 1.0
_STALLED_LOCK_SECONDS = 5.0
_PROGRESS_TIMEOUT_SECONDS = 30.0  # A download may first wait for a relay, or compute codes.
SHARING_TIMEOUT_SECONDS = 2.0  # of an operation in the sharing directory, whose disk may stall

logger = logging.getLogger(__name__)


def find_sharing_directory() -> Path:
    if directory := os.environ.get(SHARING_DIRECTORY_VARIABLE):
        return Path(directory).absolute()
    cache = os.environ.get("LOCALAPPDATA" if sys.platform == "win32" else "XDG_CACHE_HOME")
    return Path(cache or os.path.expanduser("~/.cache"), "refbank", "stations")


def _compute_name(text: str) -> str:
    return blake3(os.fsencode(text)).hexdigest(12)


class HostLock:
    """Prevents duplicate work, and guards no data: a dead or stalled holder loses it."""

    def __init__(self, path: Path, read_progress: Callable[[], object] = time.monotonic) -> None:
        """The holder counts as stalled while the result of `read_progress` stays the same."""
        self._path, self._read_progress = path, read_progress
        self._released: threading.Event | None = None

    def _is_abandoned(self) -> bool:
        holder = self._path.read_text("ascii")
        is_dead = holder.isdecimal() and not psutil.pid_exists(int(holder))
        return is_dead or abs(time.time() - self._path.stat().st_mtime) > _STALLED_LOCK_SECONDS

    def _refresh_until(self, released: threading.Event) -> None:
        progress, progress_at = None, time.monotonic()
        while not released.wait(_LOCK_REFRESH_SECONDS):
            with contextlib.suppress(OSError):
                if progress != (progress := self._read_progress()):
                    progress_at = time.monotonic()
                if time.monotonic() - progress_at < _PROGRESS_TIMEOUT_SECONDS:
                    os.utime(self._path)

    def try_acquire(self) -> bool:
        """Return whether to proceed, which is also so if the lock cannot be written."""
        try:
            try:
                with self._path.open("x", encoding="ascii") as file:
                    file.write(str(os.getpid()))
            except FileExistsError:
                with contextlib.suppress(FileNotFoundError):
                    if self._is_abandoned():
                        self._path.unlink()
                return False
        except (OSError, ValueError, OverflowError):
            return True
        self._released = threading.Event()
        threading.Thread(target=self._refresh_until, args=[self._released], daemon=True).start()
        return True

    def release(self) -> None:
        if self._released is not None:
            self._released.set()
            with contextlib.suppress(OSError):
                self._path.unlink()


class Peer(msgspec.Struct, frozen=True):
    blob_directory: str
    process_id: int
    device: int | None = None  # of its file system; None if unknown


def _read_peer(path: Path) -> Peer | None:
    with contextlib.suppress(OSError, *DECODE_ERRORS):
        return msgspec.json.decode(path.read_bytes(), type=Peer)
    return None


class HostRegistry:
    """The replicas of one part type on this PC, as one small file for each."""

    def __init__(self, directory: Path, part_type: str, blob_directory: Path) -> None:
        self._directory, self._prefix = directory, _compute_name(part_type)
        self._own = Peer(os.fspath(blob_directory), os.getpid())
        self._path = directory / f"{self._prefix}-{_compute_name(self._own.blob_directory)}.peer"

    def register_replica(self) -> None:
        """Also forget the replicas that no longer exist."""
        try:
            device = os.stat(self._own.blob_directory).st_dev
            self._own = msgspec.structs.replace(self._own, device=device)
            if _read_peer(self._path) == self._own:
                return
            create_directory(self._directory)
            write_file_atomically(self._path, msgspec.json.encode(self._own))
            for path in self._directory.glob("*.peer"):
                if (peer := _read_peer(path)) is None or not os.path.isdir(peer.blob_directory):
                    path.unlink(missing_ok=True)
        except OSError as error:
            logger.warning("this replica is not shared with other stations: %s", error)

    def list_peers(self) -> list[Peer]:
        """Return the replicas on this one's file system, itself included. Others may stall."""
        with contextlib.suppress(OSError):
            peers = filter(None, map(_read_peer, self._directory.glob(f"{self._prefix}-*")))
            return [peer for peer in peers if peer.device in (None, self._own.device)]
        return []

    def create_lock(self, digest: str, read_progress: Callable[[], object]) -> HostLock:
        """Replicas on different file systems share no blob, so neither waits for the other."""
        name = _compute_name(f"{self._prefix}/{self._own.device}/{digest}")
        return HostLock(self._directory / f"{name}.lock", read_progress)


class SharingSource:
    """A BlobSource that asks this PC's other replicas before `source`.

    Each blob has its own lock, so a slow or failing download delays only those who need that blob.
    """

    def __init__(self, source: BlobSource, blobs: BlobStore, registry: HostRegistry) -> None:
        self._source, self._blobs, self._registry = source, blobs, registry
        self._lock_executor = ThreadPool(1, "refbank-sharing")
        self._stalled_operation: Future[bool | None] | None = None

    def _read_progress(self) -> tuple[int, int]:
        directory = self._blobs.directory
        partial_bytes = sum(path.stat().st_size for path in directory.glob(f"*{PARTIAL_SUFFIX}"))
        return directory.stat().st_mtime_ns, partial_bytes

    async def _run_lock_operation(self, operation: Callable[[], bool | None]) -> bool | None:
        """Return None after a timeout, and at once while an operation that timed out still runs.

        Every operation runs, in the order of the calls.
        """
        future = self._lock_executor.submit(operation)
        if self._stalled_operation is None or self._stalled_operation.done():
            await asyncio.wait([asyncio.wrap_future(future)], timeout=SHARING_TIMEOUT_SECONDS)
            if future.done():
                return future.result()
            self._stalled_operation = future
        return None

    def _link_blob(self, peer: Peer, digest: str) -> bool:
        """Return whether the blob is now present."""
        with contextlib.suppress(OSError):
            os.link(Path(peer.blob_directory, digest), self._blobs.get_path(digest))
            if self._blobs.verify(digest):
                sync_directory(self._blobs.directory)
        return digest in self._blobs

    def _link_blobs(self, digests: list[str]) -> list[str]:
        blobs = self._blobs
        for peer in self._registry.list_peers():
            for digest in [digest for digest in digests if digest not in blobs]:
                self._link_blob(peer, digest)
        return [digest for digest in digests if digest not in blobs]

    def _copy_blobs(self, digests: list[str]) -> list[str]:
        blobs = self._blobs
        for peer in self._registry.list_peers():
            for digest in [digest for digest in digests if digest not in blobs]:
                with (
                    contextlib.suppress(OSError, UnavailableError),  # The latter if it is corrupt.
                    Path(peer.blob_directory, digest).open("rb") as file,
                ):
                    if self._link_blob(peer, digest):  # The peer has only just got it.
                        continue
                    with contextlib.closing(blobs.create_writer()) as writer:
                        while chunk := file.read(_COPY_BYTES):
                            writer.write(chunk)
                        writer.commit(digest)
        return [digest for digest in digests if digest not in blobs]

    async def link_blobs(self, digests: Iterable[str]) -> list[str]:
        """Take what needs no disk space from the other replicas, and return the absent digests."""
        if missing := await asyncio.to_thread(self._blobs.find_missing, list(digests)):
            return await run_at_low_priority(lambda: self._link_blobs(missing))
        return []

    async def _take_blobs(self, digests: Iterable[str]) -> list[str]:
        if missing := await self.link_blobs(digests):
            return await run_at_low_priority(lambda: self._copy_blobs(missing))
        return []

    async def _fetch_blob(self, digest: str) -> None:
        lock = self._registry.create_lock(digest, self._read_progress)
        try:
            while await self._run_lock_operation(lock.try_acquire) is False:
                await asyncio.sleep(LOCK_POLL_SECONDS)
            if await self._take_blobs([digest]):
                await self._source.fetch_blobs([digest])
        finally:
            await self._run_lock_operation(lock.release)

    async def fetch_blobs(self, digests: Iterable[str]) -> None:
        remaining = iter(await self._take_blobs(dict.fromkeys(digests)))

        async def fetch_remaining() -> None:
            for digest in remaining:
                await self._fetch_blob(digest)

        await gather_or_cancel(fetch_remaining() for _ in range(_CONCURRENT_BLOB_COUNT))
