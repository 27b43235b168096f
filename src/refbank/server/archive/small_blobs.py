"""Transfers several small blobs, such as those of a small version, in one request."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

import msgspec

from refbank.protocol.limits import validate_digest
from refbank.storage.blobs import BlobStore, MissingBlobError
from refbank.system.files import sync_directory

SMALL_BLOBS_PATH = "/internal/part-types/{part_type}/small-blobs"
MAX_SMALL_BLOB_COUNT = 16
_MAX_SERIAL_SECONDS = 0.1
_MAX_TOTAL_BYTES = 2**20  # A larger blob is a download of its own, which is paced and hedged.


def encode_small_blobs(blobs: BlobStore, digests: Iterable[str]) -> bytes:
    """Return the contents of those intact, loose blobs that fit in one response."""
    contents, free_bytes = [], _MAX_TOTAL_BYTES
    for digest in digests:
        with contextlib.suppress(MissingBlobError, OSError):
            size = blobs.measure_loose_blob(validate_digest(digest))
            if size is not None and size <= free_bytes:
                contents.append(blobs.read(digest))
                free_bytes -= size
    return msgspec.msgpack.encode(contents)


def store_small_blobs(blobs: BlobStore, body: bytes, digests: Sequence[str]) -> list[str]:
    """Make the contents in `body` durable, and return those of `digests` that it lacks."""
    contents = msgspec.msgpack.decode(body, type=list[memoryview])

    def write_blob(content: memoryview) -> str:
        return blobs.write([content], syncs_directory=False)

    started_at, stored = time.monotonic(), set[str]()
    while contents and time.monotonic() - started_at < _MAX_SERIAL_SECONDS:
        stored.add(write_blob(contents.pop()))
    if contents:  # The disk syncs slowly. On a fast one, threads would only compete for the GIL.
        with ThreadPoolExecutor(MAX_SMALL_BLOB_COUNT) as pool:
            stored.update(pool.map(write_blob, contents))
    sync_directory(blobs.directory)
    return [digest for digest in digests if digest not in stored]
