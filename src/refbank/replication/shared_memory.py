"""Reads large blobs into memory that the stations of one PC share.

A mapping of the blob's file would be shared too, but a later change on the disk would reach the
search unchecked, as a wrong distance or a crash. This memory has no file behind it, is verified by
each station that maps it, and is freed when the last one unmaps it.
See journal/station-replicas.md.
"""

from __future__ import annotations

import contextlib
import mmap
import os
import sys
import time
from pathlib import Path

from blake3 import blake3

from refbank.replication.sharing import LOCK_POLL_SECONDS, HostRegistry
from refbank.storage.blobs import BlobStore, MissingBlobError

if sys.platform == "linux":
    from refbank.replication.huge_pages import allocate_huge_pages, map_aligned

MIN_SHARED_BYTES = 2**20


def _is_intact(content: memoryview, digest: str) -> bool:
    return blake3(content).hexdigest() == digest


class SharedBlobStore(BlobStore):
    def __init__(self, directory: Path, registry: HostRegistry) -> None:
        super().__init__(directory)
        self._registry = registry

    def read(self, digest: str) -> memoryview:
        try:
            size = self.get_path(digest).stat().st_size
        except FileNotFoundError:
            raise MissingBlobError(digest) from None
        if size >= MIN_SHARED_BYTES:
            with contextlib.suppress(OSError):
                if (content := self._read_shared(digest, size)) is not None:
                    return content
        return super().read(digest)

    def _copy_blob(self, digest: str, memory: mmap.mmap) -> None:
        """Raises CorruptBlobError."""
        for chunk in self.read_chunks(digest):
            with contextlib.suppress(ValueError):  # The file has grown, so its check will fail.
                memory.write(chunk)

    def _acquire_lock(self, digest: str) -> contextlib.ExitStack:
        lock, stack = self._registry.create_lock(digest), contextlib.ExitStack()
        while not lock.try_acquire():
            time.sleep(LOCK_POLL_SECONDS)
        stack.callback(lock.release)
        return stack

    if sys.platform == "linux":

        def _map_from_peer(self, name: str, size: int) -> memoryview | None:
            """A mapping keeps a descriptor open, which the same user's processes can reopen."""
            for process_id in {peer.process_id for peer in self._registry.list_peers()}:
                with contextlib.suppress(OSError):
                    for path in list(Path(f"/proc/{process_id}/fd").iterdir()):
                        with contextlib.suppress(OSError):
                            if os.readlink(path) == f"/memfd:{name} (deleted)":
                                with path.open("rb") as file:
                                    if os.fstat(file.fileno()).st_size == size:
                                        return map_aligned(file.fileno(), size)
            return None

        def _create_memory(self, name: str, digest: str, size: int) -> memoryview:
            with open(os.memfd_create(name), "w+b") as file:
                file.truncate(size)
                content = map_aligned(file.fileno(), size)
                allocate_huge_pages(file.fileno(), content)
                file.writelines(self.read_chunks(digest))
                if file.tell() != size:
                    raise OSError(f"blob {digest} was replaced while it was read")
            return content

        def _read_shared(self, digest: str, size: int) -> memoryview | None:
            if not hasattr(os, "memfd_create"):
                return None
            name = f"refbank-{digest}"
            with self._acquire_lock(digest):
                if (content := self._map_from_peer(name, size)) is None:
                    return self._create_memory(name, digest, size)
            return content if _is_intact(content, digest) else None

    elif sys.platform == "win32":

        def _read_shared(self, digest: str, size: int) -> memoryview | None:
            memory = mmap.mmap(-1, size, tagname=f"refbank-{digest}-{size}")  # opens or creates
            with self._acquire_lock(digest):
                if not _is_intact(memoryview(memory), digest):
                    self.check_blob(digest)  # Another station may fill the same memory.
                    self._copy_blob(digest, memory)
            return memoryview(memory).toreadonly()

    else:

        def _read_shared(self, digest: str, size: int) -> memoryview | None:
            return None
