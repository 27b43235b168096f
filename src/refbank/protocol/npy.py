"""Bodies in the `.npy` format, encoded and decoded without copying the array data."""

from __future__ import annotations

import functools
import io
import math
from tokenize import TokenError
from typing import Any

import numpy as np
from numpy.lib import format as npy_format
from numpy.typing import NDArray

from refbank.errors import InvalidInputError

MAX_HEADER_BYTES = 4096
_HEADER_READERS = {
    (1, 0): npy_format.read_array_header_1_0,
    (2, 0): npy_format.read_array_header_2_0,
}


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
def _parse_header(header: bytes) -> tuple[tuple[int, ...], bool, np.dtype[Any], int]:
    """Return the shape, the order, the dtype and the offset of the data."""
    file = io.BytesIO(header)
    return *_HEADER_READERS[npy_format.read_magic(file)](file), file.tell()


def decode_array(body: bytes | memoryview, name: str = "the body") -> NDArray[Any]:
    """Return a view of the array in `body`. Pickled data is refused, never executed."""
    # Bytes 8 and 9 are the header's length, after a prefix of 10 or 12 bytes.
    size = (10 if body[6:7] == b"\x01" else 12) + int.from_bytes(body[8:10], "little")
    try:
        shape, fortran_order, dtype, offset = _parse_header(
            bytes(body[: min(size, MAX_HEADER_BYTES)])
        )
    except (ValueError, KeyError, TypeError, SyntaxError, TokenError, RecursionError) as error:
        raise InvalidInputError(
            f"{name} is not a .npy array of format 1.0 or 2.0 (pickle, .npz and JSON are not "
            f"accepted), or its header is truncated: {error!s:.200}"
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
