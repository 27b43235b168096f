"""Tells one part from several. A threshold for batches would let a single part's defect pass."""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from typing import Any

from numpy.typing import ArrayLike, NDArray

from refbank.errors import InvalidInputError
from refbank.vectors import check_channel_axis, convert_to_array

_EXPECTED = "expected one part, (N, C) or (H, W, C), not a batch"


def convert_to_part(value: ArrayLike, name: str) -> NDArray[Any]:
    """Return `value` as an array, unless its type or its shape shows that it is several parts."""
    items = value if isinstance(value, Sequence) and not isinstance(value, memoryview) else ()
    if len(items) > 1 and getattr(items[0], "ndim", 0) >= 2:
        raise InvalidInputError(f"{name} is a list of {len(items)} parts; {_EXPECTED}")
    part = convert_to_array(value, name)
    if math.prod(part.shape[:-3]) > 1:
        raise InvalidInputError(f"{name} has shape {part.shape}; {_EXPECTED}")
    if part.ndim >= 3:
        check_channel_axis(part.shape, name)
    return part


def check_grid_width(shape: tuple[int, ...], min_count: int, max_count: int, name: str) -> None:
    """Refuse (B, N, C), which only the patch counts of a whole part tell from (H, W, C)."""
    if len(shape) >= 3 and max(min_count, 2) <= shape[-2] <= max_count < shape[-3] * shape[-2]:
        raise InvalidInputError(
            f"{name} has shape {shape}, which is {shape[-3]} parts of {shape[-2]} patches; "
            f"{_EXPECTED}. If it is the grid of one part, pass it as part.reshape(-1, {shape[-1]})"
        )


def check_calibration_shapes(
    shapes: Mapping[str, tuple[int, ...]], min_patch_count: int | None
) -> None:
    """Refuse batches among the calibration parts, whose `shapes` are given by name."""
    count = min_patch_count or min((math.prod(shape[:-1]) for shape in shapes.values()), default=0)
    for name, shape in shapes.items():
        # `min_patch_count` is usually a little below the patch count of a whole part.
        is_wide = min_patch_count is not None and len(shape) >= 3 and shape[-2] > 2 * shape[-3]
        check_grid_width(shape, count, 2 * count - 1 if is_wide else count, name)


def find_part_patch_count(shape: tuple[int, ...], min_count: int, max_count: int) -> int | None:
    """Return the patch count of each part in an array of `shape`, or None if it is not whole parts.

    The calibration parts have `min_count` to `max_count` patches, and others may vary a bit more.
    """
    margin = (max_count - min_count + 1) // 2
    counts = [math.prod(shape[start:-1]) for start in range(len(shape) - 1)]
    for count in counts:  # largest first, since a low `min_count` also admits a row of a grid
        if max(min_count - margin, 1) <= count <= max_count + margin:
            return count
    # Concatenated parts can be told apart only if their patch count is fixed.
    return min_count if min_count == max_count and counts[0] % min_count == 0 else None
