"""The trailer of a contribution blob, which names the approval behind each row.

It follows the segment, whose header and rows are as without it. It has its own checksum, so that it
can be read without the rows.
"""

from __future__ import annotations

import msgspec
from blake3 import blake3

from refbank.banks.segments import decode_segment_header
from refbank.errors import InvalidInputError
from refbank.formats import decode_record
from refbank.protocol.origins import Origins
from refbank.storage.blobs import BlobStore

ORIGINS_FORMAT_VERSION = 1
_CHECKSUM_BYTES = 16
_MAX_HEADER_BYTES = 512


class _Trailer(msgspec.Struct, frozen=True):
    format_version: int
    origins: Origins


def encode_trailer(origins: Origins | None) -> bytes:
    if origins is None:
        return b""
    payload = msgspec.msgpack.encode(_Trailer(ORIGINS_FORMAT_VERSION, origins))
    return blake3(payload).digest(_CHECKSUM_BYTES) + payload


def split_trailer(content: memoryview) -> tuple[memoryview, memoryview]:
    size = decode_segment_header(content)[2]
    return content[:size], content[size:]


def read_origins(blobs: BlobStore, digest: str) -> Origins | None:
    """Return None if the upload came without them."""
    try:
        start = decode_segment_header(blobs.read_range(digest, 0, _MAX_HEADER_BYTES))[2]
        if (size := blobs.measure_blob(digest)) == start:
            return None
        trailer = blobs.read_range(digest, min(start, size), max(size - start, 0))
        checksum, payload = trailer[:_CHECKSUM_BYTES], trailer[_CHECKSUM_BYTES:]
        if checksum != blake3(payload).digest(_CHECKSUM_BYTES):
            raise InvalidInputError(f"blob {digest} has invalid origins")
    except InvalidInputError:
        blobs.check_blob(digest)  # It deletes a corrupt copy, which the caller then fetches.
        raise
    decode = msgspec.msgpack.decode
    return decode_record(payload, _Trailer, ORIGINS_FORMAT_VERSION, "the origins", decode).origins
