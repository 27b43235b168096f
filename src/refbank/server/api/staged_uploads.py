"""The bodies of resumable uploads, in unnamed temporary files that are never synced.

Nothing here is acknowledged: a client whose staged bytes are lost sends them again.
"""

from __future__ import annotations

import asyncio
import contextlib
import shutil
import tempfile
import threading
import time
from pathlib import Path
from typing import IO

import numpy as np

from refbank.errors import OverloadedError
from refbank.protocol.uploads import IncompleteUploadError, parse_upload_size
from refbank.server.concurrency import start_background_task
from refbank.storage.disk_reserve import check_upload_space

UploadKey = tuple[str, str]  # the credential ID and the upload ID

_LIFETIME_SECONDS = 2 * 3600.0  # without a piece; it spans the default interval between syncs
_EVICTABLE_SECONDS = 60.0  # without a piece, after which a new upload may take the space
_MAX_RETENTION_SECONDS = 120.0  # of a completed upload
_MAX_STAGED_BYTES = 16 * 2**30
_MAX_FREE_DISK_SHARE = 0.25
_MIN_COUNTED_BYTES = 2**22  # for each upload, which bounds the open files too


class StagedUpload:
    """Its methods block, and several threads may call them at once."""

    def __init__(self, directory: Path, size_bytes: int) -> None:
        self.size_bytes, self.received_bytes = size_bytes, 0
        self.created_at = self.used_at = time.monotonic()
        self.counted_bytes = max(size_bytes, _MIN_COUNTED_BYTES)
        self._directory, self._lock = directory, threading.Lock()
        self._file: IO[bytes] | None = None
        self._is_closed = False

    def write_bytes(self, offset: int, data: bytes) -> None:
        """Append what is new in `data`. Data that would leave a gap is ignored."""
        with self._lock:
            if self._is_closed or not offset <= self.received_bytes < offset + len(data):
                return
            self._file = self._file or tempfile.TemporaryFile(dir=self._directory)  # noqa: SIM115
            self._file.seek(offset)
            self._file.write(data)
            self._file.flush()
            self.received_bytes, self.used_at = offset + len(data), time.monotonic()

    def read_body(self) -> memoryview:
        """Return the bytes in an aligned buffer."""
        with self._lock:
            if self._file is None or self.received_bytes < self.size_bytes:
                raise IncompleteUploadError(
                    f"the upload has {self.received_bytes} of {self.size_bytes} bytes"
                )
            self._file.seek(0)
            return np.fromfile(self._file, np.uint8, self.size_bytes).data

    def close(self) -> None:
        with self._lock:
            file, self._file, self._is_closed, self.received_bytes = self._file, None, True, 0
            if file is not None:
                with contextlib.suppress(OSError):  # A full disk has refused buffered bytes.
                    file.close()


class StagedUploads:
    """An upload's whole size counts from its first piece, so that it can finish.

    A credential may hold at most as much as remains free.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._uploads: dict[UploadKey, StagedUpload] = {}

    def get_upload(self, key: UploadKey) -> StagedUpload | None:
        return self._uploads.get(key)

    def _has_room(self, credential_id: str, byte_count: int, limit_bytes: float) -> bool:
        sizes = [(key[0], upload.counted_bytes) for key, upload in self._uploads.items()]
        own_bytes = sum(size for owner_id, size in sizes if owner_id == credential_id)
        return not sizes or own_bytes + byte_count <= limit_bytes - sum(size for _, size in sizes)

    async def open_upload(self, key: UploadKey) -> StagedUpload:
        """Return the upload, which may be new, or raise OverloadedError."""
        if key in self._uploads:
            return self._uploads[key]
        await asyncio.to_thread(check_upload_space, self._directory, parse_upload_size(key[1]))
        free_bytes = (await asyncio.to_thread(shutil.disk_usage, self._directory)).free
        limit_bytes = min(_MAX_STAGED_BYTES, _MAX_FREE_DISK_SHARE * free_bytes)
        upload = StagedUpload(self._directory, parse_upload_size(key[1]))
        while key not in self._uploads:
            if self._has_room(key[0], upload.counted_bytes, limit_bytes):
                self._uploads[key] = upload
                self._expire_upload(key)
                break
            oldest_key = min(self._uploads, key=lambda other: self._uploads[other].used_at)
            if time.monotonic() - self._uploads[oldest_key].used_at < _EVICTABLE_SECONDS:
                raise OverloadedError(
                    f"this node has no disk space for another unfinished upload of "
                    f"{upload.size_bytes} bytes; it stages {len(self._uploads)} already"
                )
            self.delete_upload(oldest_key)
        return self._uploads[key]

    def _expire_upload(self, key: UploadKey) -> None:
        if (upload := self._uploads.get(key)) is not None:
            if (seconds := upload.used_at + _LIFETIME_SECONDS - time.monotonic()) > 0:
                asyncio.get_running_loop().call_later(seconds, self._expire_upload, key)
            else:
                self.delete_upload(key)

    def release_upload(self, key: UploadKey) -> None:
        """Keep it about as long as it took to arrive, in case the client misses the response."""

        def delete_if_current() -> None:
            if self._uploads.get(key) is upload:
                self.delete_upload(key)

        if (upload := self._uploads.get(key)) is not None:
            seconds = min(upload.used_at - upload.created_at, _MAX_RETENTION_SECONDS)
            asyncio.get_running_loop().call_later(seconds, delete_if_current)

    def delete_upload(self, key: UploadKey) -> None:
        if (upload := self._uploads.pop(key, None)) is not None:
            start_background_task(asyncio.to_thread(upload.close), "deleting a staged upload")
