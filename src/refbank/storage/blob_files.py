"""An open blob: a whole file, or a range of a pack."""

from __future__ import annotations

import io
import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import dataclass

from blake3 import blake3

from refbank.system.files import is_media_error


@contextmanager
def suppress_media_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if not is_media_error(error):
            raise


@dataclass
class BlobFile:
    """For one thread. Its bytes are not verified. It outlives the deletion of its file."""

    file: io.RawIOBase
    offset: int
    size: int
    pack_name: str | None  # None for a loose blob
    translate_errors: Callable[[], AbstractContextManager[None]] = nullcontext  # around each read
    chunk_bytes: int = 2**20

    @classmethod
    def open_file(cls, path: str, pack_name: str | None = None) -> BlobFile:
        file = io.FileIO(path)
        return cls(file, 0, os.fstat(file.fileno()).st_size, pack_name)

    def close(self) -> None:
        self.file.close()

    def read_range(self, start: int, length: int) -> bytes:
        """Return fewer than `length` bytes only at the end of the blob."""
        if start >= self.size:
            return b""
        self.file.seek(self.offset + start)
        content, length = b"", min(length, self.size - start)
        with self.translate_errors():  # A read stops before a bad sector; the next one fails.
            while len(content) < length and (chunk := self.file.read(length - len(content))):
                content += chunk
        return content

    def read_into(self, buffer: memoryview) -> None:
        """Fill `buffer` from the start of the blob. One system call reads at most 2 GiB."""
        self.file.seek(self.offset)
        with self.translate_errors():
            while buffer and (count := self.file.readinto(buffer)):
                buffer = buffer[count:]

    def read_chunks(self) -> Iterator[bytes]:
        for start in range(0, self.size, self.chunk_bytes):
            if chunk := self.read_range(start, self.chunk_bytes):
                yield chunk

    def compute_digest(self) -> str:
        hasher = blake3()
        for chunk in self.read_chunks():
            hasher.update(chunk)
        return hasher.hexdigest()
