"""The one place that validates feature arrays and converts them to float32 rows."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

# NumPy imports these on first use, which Numba causes too. A second thread that uses one at the end
# of that import gets a RecursionError.
import numpy.ma
import numpy.random
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from refbank.errors import InvalidInputError

Vectors = NDArray[np.float32]
VectorIds = NDArray[np.int64]
Distances = NDArray[np.float64]

MAX_DIMENSION = 4096
# Keeps every squared distance finite in float32: 4096 * (2e16)**2 < 3.4e38.
MAX_MAGNITUDE = 1e16


def _has_masked_values(value: object) -> bool:
    if isinstance(value, Sequence) and not isinstance(value, str | bytes | memoryview):
        return bool(value) and not np.isscalar(value[0]) and any(map(_has_masked_values, value))
    return isinstance(value, np.ma.MaskedArray) and bool(np.any(value.mask))


def _unwrap_tensors(value: Any) -> Any:
    """NumPy refuses a torch tensor that tracks gradients, is on a GPU or holds bfloat16."""
    if hasattr(value, "detach"):
        value = value.detach()
        value = value.cpu() if hasattr(value, "cpu") else value
        return value.float() if "bfloat16" in str(getattr(value, "dtype", "")) else value
    if isinstance(value, list | tuple) and value and hasattr(value[0], "detach"):
        return [_unwrap_tensors(item) for item in value]
    return value


def copy_tensors_to_host(value: Any) -> Any:
    """Call it on the caller's thread: a GPU's copy waits only for that thread's current stream."""
    first = value[0] if isinstance(value, list | tuple) and value else value
    if hasattr(first, "cpu"):
        with contextlib.suppress(ValueError, TypeError, RuntimeError):  # See `convert_to_array`.
            return _unwrap_tensors(value)
    return value


def convert_to_array(value: ArrayLike, name: str) -> NDArray[Any]:
    """Convert a caller's `value`. `np.asarray` alone drops a mask and keeps the values under it."""
    try:
        array = np.asarray(_unwrap_tensors(value))
    except (ValueError, TypeError, RuntimeError) as error:
        raise InvalidInputError(f"{name} is not a numeric array: {error}") from error
    if array is not value and _has_masked_values(value):
        raise InvalidInputError(
            f"{name} has masked values; remove those rows, for example with numpy.ma.compress_rows"
        )
    if array.dtype.kind == "V" and array.dtype.name == "bfloat16":  # of JAX and TensorFlow
        return array.astype(np.float32)
    return array


def _check_dimension(shape: tuple[int, ...], dimension: int | None, name: str) -> None:
    if len(shape) < 2 or (dimension is not None and shape[-1] != dimension):
        is_channel_first = len(shape) >= 3 and shape[-3] == dimension
        error = InvalidInputError(
            f"{name} has shape {shape}; expected (row_count, {dimension or 'dimension'}) "
            "or more axes with the feature dimension last"
            + (", but its channel axis seems to come first" if is_channel_first else "")
        )
        error.expected_dimension = dimension
        raise error


@contextlib.contextmanager
def quote_shape(shape: tuple[int, ...], name: str) -> Iterator[None]:
    """Let an error about the dimension of flattened rows quote the caller's own `shape`."""
    try:
        yield
    except InvalidInputError as error:
        _check_dimension(shape, error.expected_dimension, name)
        raise


def check_channel_axis(shape: tuple[int, ...], name: str) -> None:
    """Refuse a feature map whose `shape` fits both (..., C, H, W) and (..., H, W, C)."""
    if shape[-3] == shape[-1] > 1:
        raise InvalidInputError(
            f"{name} has the ambiguous shape {shape}: axis {len(shape) - 3} or the last one may "
            f"be the channel axis; move the channels last and reshape to (row_count, {shape[-1]})"
        )


def reshape_to_rows(
    array: ArrayLike, dimension: int | None = None, *, name: str = "vectors"
) -> NDArray[Any]:
    """Check the dtype and shape of `array` and return it with shape (row_count, dimension)."""
    values = convert_to_array(array, name)
    if values.dtype == np.dtype("V2"):
        raise InvalidInputError(
            f"{name} has dtype V2, which is how NumPy saves bfloat16; save it as float32, or "
            "convert it with: (array.view('<u2').astype('<u4') << 16).view('<f4')"
        )
    if values.dtype.kind not in "fiu":
        raise InvalidInputError(f"{name} has dtype {values.dtype}; expected real numbers")
    _check_dimension(values.shape, dimension, name)
    if not 1 <= values.shape[-1] <= MAX_DIMENSION:
        raise InvalidInputError(
            f"{name} has shape {values.shape}, so dimension {values.shape[-1]}; expected 1 to "
            f"{MAX_DIMENSION}"
        )
    if values.ndim >= 3:
        check_channel_axis(values.shape, name)
    return values.reshape(-1, values.shape[-1])


def convert_to_rows(
    array: ArrayLike,
    dimension: int | None = None,
    *,
    name: str = "vectors",
    allow_empty: bool = False,
) -> Vectors:
    """Return `array` as finite, C-contiguous, native float32 rows; copy only if necessary.

    The last axis is the feature dimension; all other axes are flattened in row-major order.
    """
    array = convert_to_array(array, name)
    values = reshape_to_rows(array, dimension, name=name)
    if len(values) == 0 and not allow_empty:
        raise InvalidInputError(
            f"{name} is empty, with shape {array.shape}; expected at least one row"
        )
    with np.errstate(over="ignore"):
        rows: Vectors = np.require(values, np.float32, ["C_CONTIGUOUS", "ALIGNED", "ENSUREARRAY"])
    # NaN propagates through min and max and fails both comparisons.
    if len(rows) and not (rows.min() >= -MAX_MAGNITUDE and rows.max() <= MAX_MAGNITUDE):
        row, column = divmod(int(np.argmin(np.abs(rows) <= MAX_MAGNITUDE)), rows.shape[1])
        index = (*map(int, np.unravel_index(row, array.shape[:-1])), column)
        position = (
            f"index {index} of shape {array.shape}"
            if array.ndim > 2
            else f"row {row}, column {column}"
        )
        raise InvalidInputError(
            f"{name} has the value {values[row, column]} at {position}; expected "
            f"finite values (no NaN or infinity) of magnitude at most {MAX_MAGNITUDE:g}"
        )
    return rows


def compute_vectors_digest(vectors: Vectors) -> str:
    """Return the digest that a receipt for `vectors` has."""
    return blake3(np.ascontiguousarray(vectors).reshape(-1).view(np.uint8).data).hexdigest()
