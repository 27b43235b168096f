"""Computes the large arrays of a stored index from its rows and its small, trained arrays.

Nothing is trained, and only one block of rows is in memory. The trained arrays need not be
verified: everything from which the kernel computes an address is checked here.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from refbank.compute.structs import allocate_aligned
from refbank.errors import InvalidInputError
from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.format.layout import (
    BOX_LANES,
    CELL,
    LEAF,
    LEAF_ROWS,
    PANEL_AXES,
    PLANE_AXES,
    compute_width,
)
from refbank.search.cpu.format.partition import Partition, compute_cell_layout
from refbank.search.cpu.format.segment import LeafPlan, encode_ordered_rows
from refbank.vectors import VectorIds, Vectors

MODEL_NAMES = ("cells", "centers", "bases", "leaves", "group_leaves")
DERIVED_NAMES = ("boxes", "codes", "residuals", "nibbles", "id_order")


def _require_valid(is_valid: object, name: str) -> None:
    if not is_valid:
        raise InvalidInputError(f"the index's array {name!r} does not match its other arrays")


def _decode_array(model: Mapping[str, bytes], name: str, dtype: DTypeLike) -> NDArray[Any]:
    _require_valid(len(model[name]) % np.dtype(dtype).itemsize == 0, name)
    content = allocate_aligned(len(model[name]), np.uint8)
    content[:] = np.frombuffer(model[name], np.uint8)
    return content.view(dtype)


def _decode_partition(model: Mapping[str, bytes], dimension: int) -> Partition:
    """The result has no center codes, so it can only encode rows."""
    cells, width = _decode_array(model, "cells", CELL.record_dtype), compute_width(dimension)
    centers = _decode_array(model, "centers", np.float32)
    bases = _decode_array(model, "bases", np.int16)
    _require_valid(len(centers) == len(cells) * width, "centers")
    for fields, (start, rank) in zip(
        cells.tolist(), cells[["basis_start", "rank"]].tolist(), strict=True
    ):
        expected = compute_cell_layout(start, rank, dimension)
        is_inside = start + rank * width <= len(bases) if start >= 0 else rank >= dimension
        has_valid_rank = 0 < rank <= width and rank % PANEL_AXES == 0
        _require_valid(
            has_valid_rank and is_inside and fields[: len(expected)] == expected, "cells"
        )
    no_values = np.empty(0, np.float32)
    no_codes = CenterCodes(dimension, no_values, np.empty(0, np.uint8), no_values)
    # Anchors, whatever their values, give the first two stages of each leaf one scale.
    leaves = _decode_array(model, "leaves", LEAF.record_dtype)
    has_anchors = len(cells) == 1 and np.array_equal(leaves["scale_0"], leaves["scale_1"])
    anchors = np.zeros((LEAF_ROWS, PLANE_AXES), np.float32) if has_anchors else None
    return Partition(cells, centers.reshape(-1, width), bases, no_codes, anchors=anchors)


def _decode_plan(model: Mapping[str, bytes], cell_count: int, row_count: int) -> LeafPlan:
    leaves = _decode_array(model, "leaves", LEAF.record_dtype)
    row_starts, cells = leaves["row_start"].astype(np.int64), leaves["cell"].astype(np.int64)
    _require_valid(_divides_range(row_starts, row_count, LEAF_ROWS), "leaves")
    _require_valid(np.diff(cells, prepend=0, append=cell_count - 1).min() >= 0, "leaves")
    # A group's first leaf counts from the first leaf of its cell.
    offsets = _decode_array(model, "group_leaves", np.int32)
    cell_starts = np.flatnonzero(np.diff(cells, prepend=-1))
    _require_valid(np.count_nonzero(offsets == 0) == len(cell_starts), "group_leaves")
    first_leaves = cell_starts[np.cumsum(offsets == 0) - 1] + offsets
    _require_valid(_divides_range(first_leaves, len(leaves), BOX_LANES), "group_leaves")
    return LeafPlan(row_starts, cells, first_leaves)


def _divides_range(starts: NDArray[np.int64], count: int, max_size: int) -> bool:
    """Return whether `starts` divide `range(count)` into pieces of 1 to `max_size` elements."""
    sizes = np.diff(starts, append=count)
    return len(starts) > 0 and bool(starts[0] == 0 and 0 < sizes.min() <= sizes.max() <= max_size)


def derive_arrays(
    model: Mapping[str, bytes],
    byte_counts: Mapping[str, int],
    row_ids: VectorIds,
    dimension: int,
    read_vectors: Callable[[VectorIds], Vectors],
) -> dict[str, NDArray[np.uint8]]:
    """Return the bytes of the arrays `DERIVED_NAMES`, given those of the arrays `MODEL_NAMES`.

    `row_ids` are in storage order. Raises InvalidInputError if `model` is inconsistent, was not
    made from these rows, or gives other sizes than `byte_counts`.
    """
    partition = _decode_partition(model, dimension)
    plan = _decode_plan(model, len(partition.cells), len(row_ids))
    code_bytes = partition.cells["leaf_bytes"][plan.cells].sum(dtype=np.int64)
    _require_valid(code_bytes == byte_counts["codes"], "codes")  # before they are allocated
    segment = encode_ordered_rows(partition, plan, row_ids, lambda r: read_vectors(row_ids[r]), 1)
    _require_valid(segment.leaves.tobytes() == model["leaves"], "leaves")  # with scales and errors
    arrays = {name: getattr(segment, name).view(np.uint8) for name in DERIVED_NAMES}
    for name, array in arrays.items():
        _require_valid(len(array) == byte_counts[name], name)
    return arrays
