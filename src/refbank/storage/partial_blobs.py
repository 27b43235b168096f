"""A blob that is being downloaded. Its file outlives a failure and a restart."""

from __future__ import annotations

import contextlib
import os

from blake3 import blake3

from refbank.storage.blob_files import suppress_media_errors
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.system.files import delete_unused_file, replace_file
from refbank.system.priority import yield_to_live_parts

PARTIAL_SUFFIX = ".download"
_READ_BYTES = 2**20
_SYNC_BYTES = 2**26  # one sync of a whole blob would stall the disk's other writers


class PartialBlob:
    """All methods block. Each opens the file itself, so a cancelled caller leaves none open."""

    def __init__(self, blobs: BlobStore, digest: str) -> None:
        self._blobs, self._digest, self._final_path = blobs, digest, blobs.get_path(digest)
        self._path = self._final_path.with_suffix(PARTIAL_SUFFIX)

    def create_file(self) -> int:
        """Create the file unless it exists, and return its size."""
        self._path.touch(0o600)
        return self._path.stat().st_size

    def write_bytes(self, offset: int, content: bytes | bytearray | memoryview) -> None:
        yield_to_live_parts()
        with self._path.open("r+b") as file:
            file.seek(offset)
            file.write(content)
            if offset // _SYNC_BYTES != (offset + len(content)) // _SYNC_BYTES:
                file.flush()
                os.fsync(file.fileno())

    def read_bytes(self, offset: int, length: int) -> bytes:
        """Return unverified bytes, also after `commit`. Empty if the blob was discarded."""
        for path in (self._final_path, self._path):
            with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
                file.seek(offset)
                return file.read(length)
        with contextlib.suppress(MissingBlobError):  # It has just been committed, or is packed.
            return self._blobs.read_range(self._digest, offset, length)
        return b""

    def commit(self) -> bool:
        """Store the blob durably if it matches its digest, and otherwise discard it."""
        hasher = blake3()
        with self._path.open("r+b", buffering=0) as file:
            with suppress_media_errors():  # The digest then differs.
                while chunk := file.read(_READ_BYTES):
                    yield_to_live_parts()
                    hasher.update(chunk)
            if is_intact := hasher.hexdigest() == self._digest:
                os.fsync(file.fileno())
        if is_intact:
            replace_file(self._path, self._final_path)
        else:
            self.discard()
        return is_intact

    def discard(self) -> None:
        delete_unused_file(self._path)
