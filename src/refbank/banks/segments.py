"""The container of every binary blob in this package: named arrays behind a typed header."""

from __future__ import annotations

import math
import re
import struct
from collections.abc import Mapping
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from refbank.errors import InvalidInputError
from refbank.formats import DECODE_ERRORS, check_format_version
from refbank.storage.blobs import ALIGNMENT_BYTES, BlobStore

SEGMENT_FORMAT_VERSION = 1

Arrays = dict[str, NDArray[Any]]

_MAGIC = b"REFBANK\0"
_PREFIX = struct.Struct("<8sII")  # magic, format version, header length
_Length = Annotated[int, Meta(ge=0, le=2**40)]


class _ArrayHeader(msgspec.Struct, array_like=True):
    name: str
    dtype: Annotated[str, Meta(pattern=r"^(\|[biu]1|<[iuf][248])\Z")]
    shape: Annotated[tuple[_Length, ...], Meta(max_length=8)]


class _Header(msgspec.Struct):
    kind: str
    arrays: list[_ArrayHeader]


def encode_segment_header(kind: str, arrays: Mapping[str, tuple[str, tuple[int, ...]]]) -> bytes:
    """Return the bytes before the first array. `arrays` maps names to (dtype, shape)."""
    header = msgspec.json.encode({"kind": kind, "arrays": [(n, *a) for n, a in arrays.items()]})
    header += b" " * (-(_PREFIX.size + len(header)) % ALIGNMENT_BYTES)
    return _PREFIX.pack(_MAGIC, SEGMENT_FORMAT_VERSION, len(header)) + header


def encode_segment(kind: str, arrays: Mapping[str, NDArray[Any]]) -> list[bytes | memoryview]:
    layout = {name: (array.dtype.str, array.shape) for name, array in arrays.items()}
    chunks: list[bytes | memoryview] = [encode_segment_header(kind, layout)]
    for array in arrays.values():
        chunks.append(np.ascontiguousarray(array).reshape(-1).view(np.uint8).data)
        chunks.append(bytes(-array.nbytes % ALIGNMENT_BYTES))
    return chunks


class ArrayExtent(NamedTuple):
    """Where an array is in its segment."""

    dtype: str
    shape: tuple[int, ...]
    start: int
    stop: int


def read_segment_kind(prefix: bytes) -> str | None:
    """Return None unless a segment begins with `prefix`, which need not hold its whole header."""
    match = re.match(rb'\{"kind":"([a-z-]+)"', prefix[_PREFIX.size :])
    return match[1].decode() if match and prefix.startswith(_MAGIC) else None


def decode_segment_header(prefix: bytes | memoryview) -> tuple[str, dict[str, ArrayExtent], int]:
    """Return the kind, the arrays and the size of the segment that begins with `prefix`."""
    if len(prefix) < _PREFIX.size or prefix[: len(_MAGIC)] != _MAGIC:
        raise InvalidInputError("the blob is not a refbank segment")
    _, format_version, header_length = _PREFIX.unpack_from(prefix)
    check_format_version(format_version, SEGMENT_FORMAT_VERSION, "the segment")
    offset, extents = _PREFIX.size + header_length, {}
    try:
        header = msgspec.json.decode(prefix[_PREFIX.size : offset], type=_Header)
    except DECODE_ERRORS as error:
        raise InvalidInputError(f"the segment is malformed: {error}") from error
    for array in header.arrays:
        size = math.prod(array.shape) * int(array.dtype[2])
        extents[array.name] = ArrayExtent(array.dtype, array.shape, offset, offset + size)
        offset += size + -size % ALIGNMENT_BYTES
    return header.kind, extents, offset


def decode_segment(content: bytes | memoryview, kind: str) -> Arrays:
    """Return views of the arrays in `content`."""
    stored_kind, extents, size = decode_segment_header(content)
    if stored_kind != kind or size != len(content):
        raise InvalidInputError(
            f"the segment has kind={stored_kind!r:.80} and {len(content)} bytes; expected "
            f"kind={kind!r} and {size} bytes"
        )
    try:
        return {
            name: np.frombuffer(content, dtype, math.prod(shape), start).reshape(shape)
            for name, (dtype, shape, start, _) in extents.items()
        }
    except (ValueError, OverflowError) as error:
        raise InvalidInputError(f"the {kind} segment is malformed: {error}") from error


def write_segment(blobs: BlobStore, kind: str, **arrays: NDArray[Any]) -> str:
    return blobs.write(encode_segment(kind, arrays))


def read_segment(blobs: BlobStore, digest: str, kind: str) -> Arrays:
    return decode_segment(blobs.read(digest), kind)
