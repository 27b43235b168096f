"""Content-addressed, immutable files. Several threads and processes can share a store."""

from __future__ import annotations

import os
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import closing
from pathlib import Path
from typing import TypeVar

import numpy as np
from blake3 import blake3

from refbank.errors import UnavailableError
from refbank.protocol.limits import validate_digest
from refbank.system.files import AtomicFile, create_directory, delete_unused_file

T = TypeVar("T")

ALIGNMENT_BYTES = 64
_READ_BYTES = 2**20


class MissingBlobError(UnavailableError):
    """The blob is absent, or was corrupt and has been removed. Fetch it and retry."""

    def __init__(self, digest: str) -> None:
        super().__init__(digest)
        self.digest = digest

    def __str__(self) -> str:
        return f"blob {self.digest} is missing or corrupt on this node"


class CorruptBlobError(MissingBlobError):
    """The blob's content did not match its digest, and it has been removed."""


async def run_with_blobs(
    operation: Callable[[], Awaitable[T]], fetch_blobs: Callable[[list[str]], Awaitable[None]]
) -> T:
    """Run `operation`; whenever it finds a blob missing or corrupt, fetch that and repeat."""
    fetched: set[str] = set()
    while True:
        try:
            return await operation()
        except MissingBlobError as error:
            if error.digest in fetched:
                raise
            fetched.add(error.digest)
            await fetch_blobs([error.digest])


class BlobWriter:
    """Writes one blob. Always call `close`, with or without `commit`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._file = AtomicFile(directory)
        self._hasher = blake3()

    def write(self, chunk: bytes | memoryview) -> None:
        self._hasher.update(chunk)
        self._file.write(chunk)

    def commit(self, expected_digest: str | None = None) -> str:
        """Make the blob durable and return its digest."""
        digest = self._hasher.hexdigest()
        if expected_digest not in (None, digest):
            raise UnavailableError(f"received digest {digest}; expected {expected_digest}")
        self._file.commit(self._directory / digest)
        return digest

    def close(self) -> None:
        self._file.discard()


class BlobStore:
    def __init__(self, directory: Path) -> None:
        create_directory(directory)
        self.directory = directory
        self.corrupt_count = 0  # blobs that a read found corrupt and removed

    def get_path(self, digest: str) -> Path:
        return self.directory / validate_digest(digest)

    def __contains__(self, digest: str) -> bool:
        return self.get_path(digest).exists()

    def list_digests(self) -> list[str]:
        return [name for name in os.listdir(self.directory) if len(name) == 64]

    def create_writer(self) -> BlobWriter:
        return BlobWriter(self.directory)

    def write(self, chunks: Iterable[bytes | memoryview]) -> str:
        """Store the concatenation of `chunks` (byte buffers) durably; return its digest."""
        with closing(self.create_writer()) as writer:
            for chunk in chunks:
                writer.write(chunk)
            return writer.commit()

    def read(self, digest: str) -> memoryview:
        """Return a verified, 64-byte aligned copy in private memory.

        Unlike a file mapping, the copy cannot change if the disk is corrupted later, and NumPy
        backs it with huge pages.
        """
        try:
            with self.get_path(digest).open("rb") as file:
                size = os.fstat(file.fileno()).st_size
                buffer = np.empty(size + ALIGNMENT_BYTES, np.uint8)
                content = buffer[-buffer.ctypes.data % ALIGNMENT_BYTES :][:size].data
                file.readinto(content)
        except FileNotFoundError:
            raise MissingBlobError(digest) from None
        self._check_digest(digest, blake3(content))
        return content

    def read_chunks(self, digest: str) -> Iterator[bytes]:
        """Yield the blob in bounded chunks; raise after the last one if it is corrupt."""
        hasher = blake3()
        try:
            with self.get_path(digest).open("rb", buffering=0) as file:
                while chunk := file.read(_READ_BYTES):
                    hasher.update(chunk)
                    yield chunk
        except FileNotFoundError:
            raise MissingBlobError(digest) from None
        self._check_digest(digest, hasher)

    def verify(self, digest: str) -> bool:
        """Return whether the blob is present and intact; remove it if it is corrupt."""
        try:
            self.check_blob(digest)
        except MissingBlobError:
            return False
        return True

    def check_blob(self, digest: str) -> None:
        """Raise CorruptBlobError, or MissingBlobError if the blob is absent."""
        for _ in self.read_chunks(digest):
            pass

    def delete(self, digest: str) -> None:
        delete_unused_file(self.get_path(digest))

    def delete_partial_files(self) -> None:
        """Remove what a crash left. No writer may be open."""
        for path in self.directory.glob(f"*{AtomicFile.SUFFIX}"):
            delete_unused_file(path)

    def _check_digest(self, digest: str, hasher: blake3) -> None:
        if hasher.hexdigest() != digest:
            self.delete(digest)
            self.corrupt_count += 1
            raise CorruptBlobError(digest)
