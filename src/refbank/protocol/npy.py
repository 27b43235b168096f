"""Bodies in the `.npy` format, encoded and decoded without copying the array data."""

from __future__ import annotations

import ast
import functools
import io
import math
import re
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta
from numpy.lib import format as npy_format
from numpy.typing import NDArray

from refbank.errors import InvalidInputError

MAX_HEADER_BYTES = 4096
_PREFIX_BYTES = {(1, 0): 10, (2, 0): 12, (3, 0): 12}  # by format version
_TypeCode = Annotated[str, Meta(pattern=r"^[<>|=]?[a-zA-Z]+\d*\Z")]


class _Header(msgspec.Struct, forbid_unknown_fields=True):
    """NumPy's own reader admits headers on which NumPy then divides by zero and kills the process:
    the dtype "M8[s/0]", and the shape (-1,) with an item size of 0."""

    descr: _TypeCode | list[tuple[str, _TypeCode]]
    fortran_order: bool
    shape: tuple[Annotated[int, Meta(ge=0, le=2**40)], ...]


@functools.lru_cache(maxsize=256)
def encode_header(shape: tuple[int, ...], dtype: np.dtype[Any]) -> bytes:
    header = io.BytesIO()
    description = {"descr": npy_format.dtype_to_descr(dtype), "fortran_order": False}
    npy_format.write_array_header_1_0(header, {**description, "shape": shape})
    return header.getvalue()


def encode_array(array: NDArray[Any]) -> list[bytes | memoryview]:
    """Return the header and the data of `array`; their concatenation is a `.npy` file."""
    data = np.ascontiguousarray(array).reshape(-1).view(np.uint8)
    return [encode_header(array.shape, array.dtype), data.data]


@functools.lru_cache(maxsize=256)
def _parse_header(header: bytes) -> tuple[tuple[int, ...], bool, np.dtype[Any]]:
    """Return the shape, the order and the dtype."""
    text = header[_PREFIX_BYTES[npy_format.read_magic(io.BytesIO(header))] :].decode("latin-1")
    text = re.sub(r"(?<=\d)L\b", "", text)  # Python 2 wrote long integers.
    try:
        literal = ast.literal_eval(text)
    except SystemError:  # The parsers of all threads share a recursion counter in Python 3.11.
        literal = ast.literal_eval(text)
    fields = msgspec.convert(literal, _Header)
    return fields.shape, fields.fortran_order, np.dtype(fields.descr)


def decode_array(
    body: bytes | memoryview, name: str = "the body", max_header_bytes: int = MAX_HEADER_BYTES
) -> NDArray[Any]:
    """Return a view of the array in `body`. Pickled data is refused, never executed."""
    # Bytes 8 and 9 are the header's length, after a prefix of 10 or 12 bytes.
    offset = (10 if body[6:7] == b"\x01" else 12) + int.from_bytes(body[8:10], "little")
    try:
        if offset > min(len(body), max_header_bytes):
            raise ValueError(f"found no complete header of at most {max_header_bytes} bytes")
        shape, fortran_order, dtype = _parse_header(bytes(body[:offset]))
    except Exception as error:  # `literal_eval` raises many types, even MemoryError.
        raise InvalidInputError(
            f"{name} is not a .npy array (pickle, .npz and JSON are not "
            f"accepted), or its header is truncated or invalid: {error!s:.200}"
        ) from error
    if dtype.hasobject:
        raise InvalidInputError(f"{name} holds pickled objects; expected real numbers")
    expected_bytes = math.prod(shape) * dtype.itemsize
    data = memoryview(body)[offset:]
    if len(data) != expected_bytes:
        raise InvalidInputError(
            f"{name} is truncated or has trailing data: shape {shape} of {dtype} needs "
            f"{expected_bytes} bytes, found {len(data)}"
        )
    try:
        return np.ndarray(shape, dtype, data, order="F" if fortran_order else "C")
    except (ValueError, TypeError) as error:
        raise InvalidInputError(f"{name} has the invalid shape {shape}: {error}") from error
