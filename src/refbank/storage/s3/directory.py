"""A `Directory` whose files are the objects below a prefix, under the same relative names.

A writer that has lost its lease without noticing does no harm to a backup:

- A checked file in the locked directory, such as the index, is replaced only if it is unchanged
  since the lock was taken. So of two writers, only one commits.
- A view with cached listings deletes only files that it has listed or written. A pass lists before
  its commit, so it never deletes what its successor has added.
"""

from __future__ import annotations

import contextlib
import dataclasses
import errno
import functools
import io
import os
import re
import shutil
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from refbank.errors import ConflictError, InvalidInputError
from refbank.storage.blob_files import BlobFile
from refbank.storage.directories import Directory, LocalDirectory, LockLostError, PendingFile
from refbank.storage.s3.bucket import CONNECTION_COUNT, Bucket, ObjectSummary, PreconditionError
from refbank.storage.s3.leases import WriterLease, has_writer, hold_reader_lease
from refbank.system.files import add_checksum, remove_checksum

_URL_PATTERN = re.compile(r"s3://([\w.-]{3,255})(?:/(.*))?", re.ASCII | re.IGNORECASE)
# Small reads share cached blocks, since a pack's header and its neighboring blobs are read in turn.
_BLOCK_BYTES, _CACHED_BLOCK_COUNT = 2**17, 256
_CHUNK_BYTES = 2**24  # of a large read, and of a file that is buffered in memory


class _Session:
    """What a directory shares with its subdirectories."""

    def __init__(self, bucket: Bucket) -> None:
        self.bucket = bucket
        self.leases: list[WriterLease] = []

        @functools.lru_cache(_CACHED_BLOCK_COUNT)
        def read_block(key: str, etag: str, block_index: int) -> bytes:
            return bucket.read_range(key, block_index * _BLOCK_BYTES, _BLOCK_BYTES)

        self.read_block = read_block  # A repaired object keeps its ETag, so each write clears it.

    def check_leases(self) -> None:
        for lease in self.leases.copy():
            lease.check_validity()


@dataclasses.dataclass(eq=False)
class _ObjectReader(io.RawIOBase):
    session: _Session
    key: str
    summary: ObjectSummary
    report_absence: Callable[[], None]
    position: int = 0

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        assert whence == os.SEEK_SET
        self.position = offset
        return offset

    def _read_range(self, start: int, length: int) -> bytes:
        if length > _BLOCK_BYTES:
            return self.session.bucket.read_range(self.key, start, length)
        block_index, offset = divmod(start, _BLOCK_BYTES)
        block = self.session.read_block(self.key, self.summary.etag, block_index)
        return block[offset : offset + length]

    def readinto(self, buffer: Any) -> int:
        length = min(len(buffer), self.summary.size - self.position, _CHUNK_BYTES)
        if length <= 0:
            return 0
        try:
            content = self._read_range(self.position, length)
        except FileNotFoundError:  # A caller may retry for as long as the listing has the name.
            self.report_absence()
            raise
        buffer[: len(content)] = content
        self.position += len(content)
        return len(content)


class _PendingObject:
    """Buffers the content, since a blob's name is its digest."""

    def __init__(self, upload_file: Callable[[str, Any], None]) -> None:
        self._upload_file = upload_file
        self._file = tempfile.SpooledTemporaryFile(_CHUNK_BYTES)  # noqa: SIM115

    def write(self, data: bytes | memoryview) -> None:
        self._file.write(data)

    def commit_as(self, name: str, *, syncs_directory: bool = True) -> None:
        self._upload_file(name, self._file)

    def discard(self) -> None:
        self._file.close()


def _has_plain_segments(relative_path: str) -> bool:
    return {"", ".", ".."}.isdisjoint(re.split(r"[/\\]", relative_path))


def _call_concurrently(function: Callable[[str], None], names: Iterable[str]) -> None:
    pool = ThreadPoolExecutor(CONNECTION_COUNT)
    try:
        list(pool.map(function, names))
    finally:
        pool.shutdown(cancel_futures=True)


class S3Directory:
    path = None

    def __init__(self, session: _Session, prefix: str, caches_listings: bool = False) -> None:
        self._session, self._bucket, self._prefix = session, session.bucket, prefix
        self._caches_listings, self._listing_lock = caches_listings, threading.Lock()
        self._listing: dict[str, ObjectSummary] | None = None
        self._fenced_etags: dict[str, str] | None = None  # while the exclusive lock is held
        self._lock_owner = ""

    @classmethod
    def open_url(cls, url: str) -> S3Directory:
        """Raises OSError unless the bucket can be listed."""
        match = _URL_PATTERN.fullmatch(url)
        prefix = (match[2] or "").rstrip("/") if match else ""
        if not match or "?" in prefix or (prefix and not _has_plain_segments(prefix)):
            # The URL is not quoted, since it may contain a secret.
            raise InvalidInputError(
                "the URL is invalid; expected s3://BUCKET/PREFIX, with the server in "
                "AWS_ENDPOINT_URL and the credentials in AWS_ACCESS_KEY_ID and "
                "AWS_SECRET_ACCESS_KEY"
            )
        prefix = prefix and f"{prefix}/"
        (bucket := Bucket(match[1], prefix)).check_access()
        return cls(_Session(bucket), prefix)

    def __str__(self) -> str:
        return f"s3://{self._bucket.name}/{self._prefix}".rstrip("/")

    def __truediv__(self, name: str) -> S3Directory:
        return S3Directory(self._session, f"{self._prefix}{name}/", self._caches_listings)

    def resolve_address(self) -> str:
        return f"{self} at {self._bucket.endpoint}"

    def cache_listings(self) -> S3Directory:
        return S3Directory(self._session, self._prefix, True)

    def create_directory(self) -> None:
        """A prefix exists once an object has it."""

    def _list_objects(self) -> dict[str, ObjectSummary]:
        if not self._caches_listings:
            return self._bucket.list_objects(self._prefix)
        with self._listing_lock:
            if self._listing is None:
                self._listing = self._bucket.list_objects(self._prefix)
            return self._listing

    def _describe_file(self, name: str) -> ObjectSummary:
        if not self._caches_listings:
            return self._bucket.describe_object(self._prefix + name)
        if (summary := self._list_objects().get(name)) is None:
            raise FileNotFoundError(errno.ENOENT, "No such object", f"{self}/{name}")
        return summary

    def _record_file(self, name: str, summary: ObjectSummary) -> None:
        self._session.read_block.cache_clear()
        if self._caches_listings:
            self._list_objects()[name] = summary

    def _forget_file(self, name: str) -> None:
        if self._listing is not None:
            self._listing.pop(name, None)

    def iterate_names(self) -> Iterator[str]:
        return iter(self._list_objects().copy())

    def measure_file(self, name: str) -> int:
        return self._describe_file(name).size

    def open_file(self, name: str, pack_name: str | None = None) -> BlobFile:
        key, summary = self._prefix + name, self._describe_file(name)
        reader = _ObjectReader(self._session, key, summary, lambda: self._forget_file(name))
        return BlobFile(reader, 0, summary.size, pack_name, chunk_bytes=_CHUNK_BYTES)

    def create_file(self) -> PendingFile:
        def upload_file(name: str, file: Any) -> None:
            self._session.check_leases()
            self._record_file(name, self._bucket.upload_file(self._prefix + name, file))

        return _PendingObject(upload_file)

    def read_checked_file(self, name: str) -> bytes | None:
        stored = self._bucket.read_object(self._prefix + name)
        return remove_checksum(stored.content) if stored else None

    def write_checked_file(self, name: str, content: bytes) -> None:
        key, data, etags = self._prefix + name, add_checksum(content), self._fenced_etags
        self._session.check_leases()
        try:
            if etags is None:
                etag = self._bucket.write_object(key, data)
            else:
                etag = etags[name] = self._bucket.replace_object(key, data, etags.get(name))
        except PreconditionError:
            message = f"another writer has changed {self}/{name}; retry"
            raise LockLostError(message, self._lock_owner) from None
        self._record_file(name, ObjectSummary(len(data), etag))

    def move_file(self, name: str, target: Directory, target_name: str) -> None:
        assert isinstance(target, S3Directory)
        self._session.check_leases()
        summary = self._bucket.copy_object(self._prefix + name, target._prefix + target_name)
        target._record_file(target_name, summary)
        self.delete_file(name)

    def delete_file(self, name: str) -> None:
        if not self._caches_listings or name in self._list_objects():
            self._session.check_leases()
            self._bucket.delete_object(self._prefix + name)
            self._forget_file(name)

    def delete_directory(self) -> None:
        names = self._bucket.list_objects(self._prefix, is_recursive=True)
        _call_concurrently(S3Directory(self._session, self._prefix).delete_file, names)

    @contextlib.contextmanager
    def hold_lock(self, owner: str, *, is_shared: bool = False) -> Iterator[None]:
        conflict = ConflictError(f"another {owner} is using {self}")
        if is_shared:
            with hold_reader_lease(self._bucket, self._prefix, conflict):
                yield
            return
        lease = WriterLease(self._bucket, self._prefix, LockLostError(str(conflict), owner))
        with lease.hold_lease():
            listing, self._lock_owner = self._bucket.list_objects(self._prefix), owner
            self._fenced_etags = {name: summary.etag for name, summary in listing.items()}
            self._session.leases.append(lease)
            try:
                yield
            finally:
                self._session.leases.remove(lease)
                self._fenced_etags = None

    def is_locked(self) -> bool:
        return has_writer(self._bucket, self._prefix)

    @contextlib.contextmanager
    def open_local_copy(self, subdirectory: str) -> Iterator[Directory]:
        prefix = f"{self._prefix}{subdirectory}/"
        listing = self._bucket.list_objects(prefix, is_recursive=True)
        byte_count = sum(summary.size for summary in listing.values())
        with tempfile.TemporaryDirectory(prefix="refbank-") as root:
            if byte_count > (free_bytes := shutil.disk_usage(root).free):
                raise OSError(
                    f"a local copy of {self}/{subdirectory} needs {byte_count / 1e6:,.0f} MB, but "
                    f"{tempfile.gettempdir()} has {free_bytes / 1e6:,.0f} MB free; set TMPDIR"
                )

            def download_file(name: str) -> None:
                (path := Path(root, subdirectory, name)).parent.mkdir(parents=True, exist_ok=True)
                self._bucket.download_file(prefix + name, listing[name].size, path)

            _call_concurrently(download_file, filter(_has_plain_segments, listing))
            yield LocalDirectory(Path(root), str(self))
