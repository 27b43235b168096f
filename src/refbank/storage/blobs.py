"""Content-addressed, immutable files. Several threads and processes can share a store.

A blob is a *loose* file, or part of a pack. Reads find both, and prefer the loose copy.

A loose file whose read fails with a media error gets a marker, and counts as absent for as long as
it stays unreadable. The error may end, so only a verified copy replaces the file.
"""

from __future__ import annotations

import functools
import itertools
import logging
import os
import re
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import numpy as np
from blake3 import blake3

from refbank.errors import UnavailableError
from refbank.protocol.limits import validate_digest
from refbank.storage.blob_files import BlobFile, suppress_media_errors
from refbank.storage.directories import Directory, LocalDirectory, delete_partial_files
from refbank.storage.disk_reserve import check_blob_space
from refbank.storage.packs import Digests, Packs, encode_digests
from refbank.system.files import is_media_error

T = TypeVar("T")

ALIGNMENT_BYTES = 64
_LISTING_BATCH_SIZE = 4096
_SPACE_CHECK_BYTES = 2**18  # A smaller blob, such as a manifest, may use the reserve.
_UNREADABLE_SUFFIX = ".unreadable"

logger = logging.getLogger(__name__)


class MissingBlobError(UnavailableError):
    """The blob is absent, or was corrupt and has been removed. Fetch it and retry."""

    def __init__(self, digest: str) -> None:
        super().__init__(digest)
        self.digest = digest

    def __str__(self) -> str:
        return f"blob {self.digest} is missing or corrupt on this node"


class CorruptBlobError(MissingBlobError):
    """The blob is unreadable or does not match its digest, and now counts as absent."""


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

    def __init__(self, files: Directory) -> None:
        self._directory, self._file = files.path, files.create_file()
        self._hasher, self._unchecked_bytes = blake3(), 0

    def write(self, chunk: bytes | memoryview) -> None:
        self._unchecked_bytes += (byte_count := memoryview(chunk).nbytes)
        if self._unchecked_bytes >= _SPACE_CHECK_BYTES and self._directory is not None:
            check_blob_space(self._directory, byte_count)
            self._unchecked_bytes = 0
        self._hasher.update(chunk)
        self._file.write(chunk)

    def commit(self, expected_digest: str | None = None, *, syncs_directory: bool = True) -> str:
        """Make the blob durable and return its digest."""
        digest = self._hasher.hexdigest()
        if expected_digest not in (None, digest):
            raise UnavailableError(f"received digest {digest}; expected {expected_digest}")
        self._file.commit_as(digest, syncs_directory=syncs_directory)
        return digest

    def close(self) -> None:
        self._file.discard()


class BlobStore:
    def __init__(self, directory: Path | Directory) -> None:
        files = LocalDirectory(directory) if isinstance(directory, Path) else directory
        files.create_directory()
        self.files, self.packs = files, Packs(files / "packs")
        self._prefix = None if files.path is None else f"{files.path}{os.sep}"
        self.keeps_corrupt_files = False  # for a backup that is restored, which may be read-only
        self._corrupt_digests: list[str] = []  # Without a GIL, threads could lower a counter.

    @property
    def directory(self) -> Path:
        """Only a backup's store may lack one."""
        assert self.files.path is not None
        return self.files.path

    @property
    def corrupt_count(self) -> int:
        """The blobs that a read found corrupt and removed."""
        return len(self._corrupt_digests)

    @property
    def loss_count(self) -> int:
        """Rises when this process finds a blob corrupt, or a pack damaged or deleted."""
        return self.corrupt_count + self.packs.loss_count

    def get_path(self, digest: str) -> Path:
        """Return the path of the loose copy."""
        return self.directory / validate_digest(digest)

    def open_blob(self, digest: str) -> BlobFile:
        """Raises MissingBlobError. A pack is installed before its loose copies are deleted."""
        digest, file = validate_digest(digest), None
        with suppress(FileNotFoundError), self._translate_media_errors(digest, None):
            file = None if self._is_unreadable(digest) else self.files.open_file(digest)
        if (file := file or self.packs.open_blob(digest)) is None:
            raise MissingBlobError(digest)
        file.translate_errors = functools.partial(
            self._translate_media_errors, digest, file.pack_name
        )
        return file

    def measure_loose_blob(self, digest: str) -> int | None:
        with suppress(FileNotFoundError), suppress_media_errors():
            size = self.files.measure_file(validate_digest(digest))
            return None if self._is_unreadable(digest) else size
        return None

    def _is_unreadable(self, digest: str) -> bool:
        """Read a marked loose copy again. Delete the marker if the copy is intact by now."""
        if self._prefix is None:  # Only a file system reports media errors.
            return False
        marker = self._prefix + digest + _UNREADABLE_SUFFIX
        if not os.access(marker, os.F_OK):
            return False
        with suppress_media_errors(), closing(self.files.open_file(digest)) as file:
            if file.compute_digest() == digest:
                with suppress(OSError):
                    os.unlink(marker)
                return False
        return True

    @contextmanager
    def _translate_media_errors(self, digest: str, pack_name: str | None) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if not is_media_error(error):
                raise
            path = self.packs.get_path(pack_name) if pack_name else self.get_path(digest)
            logger.warning("%s is unreadable: %s", path, error)
            with suppress(OSError):  # A disk that cannot be written cannot be repaired either.
                if pack_name is None:
                    path.with_suffix(_UNREADABLE_SUFFIX).touch(0o600)
                else:
                    self.packs.mark_damaged(pack_name)
            self._corrupt_digests.append(digest)
            raise CorruptBlobError(digest) from error

    def measure_blob(self, digest: str) -> int:
        """Return the size in bytes. Raises MissingBlobError."""
        if (size := self.measure_loose_blob(digest)) is not None:
            return size
        with closing(self.open_blob(digest)) as file:
            return file.size

    def __contains__(self, digest: str) -> bool:
        try:
            self.measure_blob(digest)
        except MissingBlobError:
            return False
        return True

    def find_missing(self, digests: Sequence[str]) -> list[str]:
        """Like `not in` for each, but it opens no pack, and lists their directory once."""
        unloose = [digest for digest in digests if self.measure_loose_blob(digest) is None]
        if not unloose:
            return []
        index = self.packs.read_index()
        unpacked = itertools.compress(unloose, ~index.find_packed(encode_digests(unloose)))
        return [d for d in unpacked if d not in index.numbers and not (index.damaged and d in self)]

    def has_loose_file(self, digest: str) -> bool:
        """Return whether the loose copy exists, readable or not. Raises OSError if unknown."""
        with suppress(FileNotFoundError):
            self.get_path(digest).stat()
            return True
        return False

    def list_digests(self) -> list[str]:
        """Return the loose blobs."""
        return [name for name in self.files.iterate_names() if len(name) == 64]

    def list_digests_compactly(self) -> Digests:
        """Like `list_digests`, in 32 bytes each: a store of an older release can have millions."""
        batches, is_digest = [encode_digests([])], re.compile("[0-9a-f]{64}").fullmatch
        remaining = self.files.iterate_names()
        while names := list(itertools.islice(remaining, _LISTING_BATCH_SIZE)):
            batches.append(encode_digests(list(filter(is_digest, names))))
        return np.concatenate(batches)

    def create_writer(self) -> BlobWriter:
        return BlobWriter(self.files)

    def install_pack(self, digest: str) -> None:
        """Turn a verified loose blob into a pack."""
        self.packs.install_pack(self.files, validate_digest(digest))

    def write(self, chunks: Iterable[bytes | memoryview], *, syncs_directory: bool = True) -> str:
        """Store the concatenation of `chunks` (byte buffers) durably; return its digest."""
        with closing(self.create_writer()) as writer:
            for chunk in chunks:
                writer.write(chunk)
            return writer.commit(syncs_directory=syncs_directory)

    def read(self, digest: str) -> memoryview:
        """Return a verified, 64-byte aligned copy in private memory.

        Unlike a file mapping, the copy cannot change if the disk is corrupted later, and NumPy
        backs it with huge pages.
        """
        with closing(self.open_blob(digest)) as file:
            buffer = np.empty(file.size + ALIGNMENT_BYTES, np.uint8)
            content = buffer[-buffer.ctypes.data % ALIGNMENT_BYTES :][: file.size].data
            file.read_into(content)
        self._check_digest(digest, blake3(content).hexdigest(), file)
        return content

    def read_chunks(self, digest: str) -> Iterator[bytes]:
        """Yield the blob in bounded chunks; raise after the last one if it is corrupt."""
        hasher = blake3()
        with closing(self.open_blob(digest)) as file:
            for chunk in file.read_chunks():
                hasher.update(chunk)
                yield chunk
        self._check_digest(digest, hasher.hexdigest(), file)

    def read_range(self, digest: str, start: int, length: int) -> bytes:
        """Return unverified bytes; fewer than `length` only at the end of the blob."""
        with closing(self.open_blob(digest)) as file:
            return file.read_range(start, length)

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
        """Delete the loose copy."""
        self.files.delete_file(validate_digest(digest))
        self.files.delete_file(digest + _UNREADABLE_SUFFIX)

    def delete_duplicates(self, digests: Sequence[str]) -> None:
        """Delete the loose copy of each blob that has an intact one in a pack."""
        if digests:  # The pack's writer may have crashed before its sync.
            self.packs.sync_directory()
        for digest in digests:
            if (file := self.packs.open_blob(digest)) is not None:
                with closing(file), suppress(CorruptBlobError):
                    self._check_digest(digest, file.compute_digest(), file)
                    self.delete(digest)

    def delete_partial_files(self) -> None:
        """Remove what a crash left. No writer may be open."""
        delete_partial_files(self.files)

    def _check_digest(self, digest: str, found_digest: str, file: BlobFile) -> None:
        if found_digest != digest:
            if self.keeps_corrupt_files:
                raise CorruptBlobError(digest)
            if file.pack_name is not None:
                self.packs.mark_damaged(file.pack_name)
            elif self._prefix is not None:  # On S3, perhaps only the response was corrupt.
                self.delete(digest)
            self._corrupt_digests.append(digest)
            raise CorruptBlobError(digest)
