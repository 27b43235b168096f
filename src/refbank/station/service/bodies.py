"""Request bodies: images, `.npy` arrays, or raw floats with their shape in the query."""

from __future__ import annotations

import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass
from typing import IO, Annotated, Any, Literal

import msgspec
import numpy as np
from aiohttp import BodyPartReader, web
from aiohttp.http import HttpProcessingError
from msgspec import Meta
from numpy.typing import NDArray

from refbank.errors import InvalidInputError
from refbank.images.decoding import IMAGE_SIGNATURES
from refbank.protocol.npy import decode_array

MAX_SPOOLED_BYTES = 8 * 2**30  # 999 parts of 784 patches of 1,536 float32 values need 4.5 GiB.
MULTIPART_TYPE = "multipart/form-data"
_CHUNK_BYTES = 2**20
_NPY_MAGIC = b"\x93NUMPY"

ChunkWriter = Callable[[bytes], Awaitable[object]]
Extent = tuple[str, int, int]  # an item's name, and its start and end in the file
Shape = Annotated[str, Meta(pattern=r"^\d{1,9}(,\d{1,9}){1,4}$")]


class ArrayQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """With `shape`, the body is raw little-endian values in row-major order, not a `.npy` file."""

    shape: Shape | None = None
    dtype: Literal["float16", "float32", "float64"] = "float32"


def _is_image(body: bytes | memoryview, query: ArrayQuery) -> bool:
    return query.shape is None and bytes(body[:4]).startswith(IMAGE_SIGNATURES)


def decode_part(body: bytes | memoryview, query: ArrayQuery, name: str) -> NDArray[Any] | bytes:
    """Return patches, or the content of an image file."""
    return bytes(body) if _is_image(body, query) else decode_body(body, query, name)


def decode_body(body: bytes | memoryview, query: ArrayQuery, name: str) -> NDArray[Any]:
    is_npy = body[: len(_NPY_MAGIC)] == _NPY_MAGIC
    if query.shape is None:
        if not is_npy:
            raise InvalidInputError(
                f"{name} is not a .npy array, nor a JPEG, PNG, TIFF or BMP image; for raw floats, "
                "add a parameter such as shape=784,256"
            )
        return decode_array(body, name)
    if is_npy:
        raise InvalidInputError(f"{name} is a .npy array, so omit shape={query.shape}")
    shape, dtype = tuple(map(int, query.shape.split(","))), np.dtype(query.dtype).newbyteorder("<")
    if len(body) != (expected_bytes := math.prod(shape) * dtype.itemsize):
        raise InvalidInputError(
            f"{name} has {len(body)} bytes; shape={query.shape} with dtype={query.dtype} needs "
            f"{expected_bytes}"
        )
    return np.frombuffer(body, dtype).reshape(shape)


@dataclass(frozen=True)
class EncodedPart:
    """An array-like that `inspect_part` decodes, so a malformed body gets an audited verdict."""

    body: memoryview
    query: ArrayQuery

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(decode_body(self.body, self.query, "the body"), dtype, copy=copy)


def wrap_part(body: memoryview, query: ArrayQuery) -> EncodedPart | bytes:
    return bytes(body) if _is_image(body, query) else EncodedPart(body, query)


async def _read_field(field: BodyPartReader) -> AsyncIterator[bytes]:
    while not field.at_eof():
        yield await field.read_chunk(_CHUNK_BYTES)


async def _read_items(request: web.Request) -> AsyncIterator[tuple[str, AsyncIterator[bytes]]]:
    """Yield the name and the chunks of each multipart field, or of the whole body."""
    if request.content_type != MULTIPART_TYPE:
        yield "the body", request.content.iter_chunked(_CHUNK_BYTES)
        return
    async for field in await request.multipart():
        if not isinstance(field, BodyPartReader):
            raise InvalidInputError("the body has a nested multipart field; expected flat fields")
        yield f"the field {field.filename or field.name!r:.200}", _read_field(field)


async def spool_chunks(
    chunks: AsyncIterator[bytes], write_chunk: ChunkWriter, offset: int = 0
) -> int:
    """Return the offset after the last chunk."""
    async for chunk in chunks:
        if (offset := offset + len(chunk)) > MAX_SPOOLED_BYTES:
            raise InvalidInputError(f"the body exceeds the limit of {MAX_SPOOLED_BYTES} bytes")
        await write_chunk(chunk)
    return offset


async def spool_items(request: web.Request, write_chunk: ChunkWriter) -> list[Extent]:
    """Write each multipart field, or the whole body."""
    extents, end = list[Extent](), 0
    try:
        async for name, chunks in _read_items(request):
            start, end = end, await spool_chunks(chunks, write_chunk, end)
            extents.append((name, start, end))
    except (ValueError, HttpProcessingError) as error:
        raise InvalidInputError(f"cannot read the body: {error}") from error
    if end == 0:
        raise InvalidInputError("the body is empty; expected normal parts")
    return extents


def map_parts(
    file: IO[bytes], extents: list[Extent], query: ArrayQuery, content_type: str
) -> Iterable[Any]:
    """Return the parts of a spooled body as views of `file`. Blocks.

    The body is one array whose first axis counts the parts, or a multipart form with one part in
    each field.
    """
    file.flush()
    content = np.memmap(file, mode="r").data
    if content_type == MULTIPART_TYPE:  # Only one image at a time is copied.
        return (decode_part(content[start:end], query, name) for name, start, end in extents)
    if _is_image(content, query):
        raise InvalidInputError(f"the body is one image; expected {MULTIPART_TYPE} with several")
    if (array := decode_body(content, query, "the body")).ndim < 3:
        raise InvalidInputError(
            f"the body has shape {array.shape}; expected (part_count, N, C) or "
            "(part_count, H, W, C)"
        )
    return list(array)
