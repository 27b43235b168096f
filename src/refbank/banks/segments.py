"""The container of every binary blob in this package: named arrays behind a typed header."""

from __future__ import annotations

import math
import struct
from collections.abc import Mapping
from typing import Annotated, Any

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


def decode_segment(content: bytes | memoryview, kind: str) -> Arrays:
    """Return views of the arrays in `content`."""
    if len(content) < _PREFIX.size or content[: len(_MAGIC)] != _MAGIC:
        raise InvalidInputError(f"the blob is not a refbank segment; expected kind={kind!r}")
    _, format_version, header_length = _PREFIX.unpack_from(content)
    check_format_version(format_version, SEGMENT_FORMAT_VERSION, f"the {kind} segment")
    offset, arrays = _PREFIX.size + header_length, {}
    try:
        header = msgspec.json.decode(content[_PREFIX.size : offset], type=_Header)
        for array in header.arrays:
            values = np.frombuffer(content, array.dtype, math.prod(array.shape), offset)
            arrays[array.name] = values.reshape(array.shape)
            offset += values.nbytes + -values.nbytes % ALIGNMENT_BYTES
    except (*DECODE_ERRORS, ValueError, OverflowError) as error:
        raise InvalidInputError(f"the {kind} segment is malformed: {error}") from error
    if header.kind != kind or offset != len(content):
        raise InvalidInputError(
            f"the segment has kind={header.kind!r:.80} and {len(content)} bytes; expected "
            f"kind={kind!r} and {offset} bytes"
        )
    return arrays


def write_segment(blobs: BlobStore, kind: str, **arrays: NDArray[Any]) -> str:
    return blobs.write(encode_segment(kind, arrays))


def read_segment(blobs: BlobStore, digest: str, kind: str) -> Arrays:
    return decode_segment(blobs.read(digest), kind)
