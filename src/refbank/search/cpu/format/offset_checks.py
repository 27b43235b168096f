"""Checks the counts and offsets of a stored subindex, which the kernels follow unchecked."""

from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from refbank.errors import InvalidInputError
from refbank.search.cpu.format.centers import HEADER_BYTES, CenterCodes
from refbank.search.cpu.format.layout import (
    BOX_AXES,
    BOX_BLOCK_SIZE,
    BOX_LANES,
    LEAF_ROWS,
    MAX_ANCHOR_COUNT,
    PANEL_AXES,
    PLANE_AXES,
    QUANTIZED_ROW,
    RESIDUAL,
    compute_width,
    count_blocks,
)
from refbank.search.cpu.format.partition import Partition, compute_cell_layout
from refbank.search.cpu.format.planes import Planes
from refbank.search.cpu.format.segment import LeafPlan, Segment, compute_chunk_sizes
from refbank.search.cpu.format.separators import BLOCK_CELLS, Separators
from refbank.search.cpu.format.subindex import Subindex


def _check_condition(is_valid: Any, name: str) -> None:
    if not np.all(is_valid):
        raise InvalidInputError(f"the stored search index has invalid {name}")


def _check_array(array: NDArray[Any] | None, dtype: DTypeLike, name: str, *shape: int) -> None:
    _check_condition(array is not None and (array.dtype, array.shape) == (dtype, shape), name)


def _check_range(values: NDArray[Any], start: int, stop: int, name: str) -> None:
    _check_condition((start <= values) & (values < stop), name)


def _check_center_codes(codes: CenterCodes, count: int) -> None:
    width = compute_width(codes.dimension)
    byte_count = count_blocks(count, LEAF_ROWS) * (HEADER_BYTES + LEAF_ROWS * width)
    _check_condition(count > 0, "centers")
    _check_array(codes.origin, np.float32, "origin", width)
    _check_array(codes.errors, np.float32, "errors", count)
    _check_array(codes.blocks, np.uint8, "blocks", byte_count)


def _check_separators(separators: Separators, cell_count: int, width: int) -> None:
    count, block_count = len(separators.component_cells), count_blocks(cell_count, BLOCK_CELLS)
    _check_center_codes(separators.center_codes, count)
    _check_center_codes(separators.robust_codes, count)
    _check_array(separators.component_cells, np.int64, "component_cells", count)
    _check_range(separators.component_cells, 0, cell_count, "component_cells")
    shape = count, block_count, width // 4, BLOCK_CELLS, 4
    _check_array(separators.normals, np.uint8, "normals", *shape)
    _check_array(separators.scales, np.float32, "scales", count, block_count * BLOCK_CELLS)


def _check_planes(planes: Planes, segment: Segment) -> None:
    _check_array(planes.cell, np.int64, "planes_cell", 1)
    _check_range(planes.cell, 0, len(segment.chunks), "planes_cell")
    count, group_count = len(planes.scales), int(segment.chunks["group_count"][planes.cell[0]])
    _check_condition(0 < group_count <= count, "planes_cell")
    _check_center_codes(planes.center_codes, count)
    column_count = count_blocks(group_count, LEAF_ROWS) * LEAF_ROWS
    _check_array(planes.table, np.int16, "planes_table", count, 2, column_count)
    _check_array(planes.scales, np.float32, "planes_scales", count, 2)


def _check_partition(partition: Partition) -> None:
    cells, width = partition.cells, compute_width(partition.dimension)
    _check_array(partition.centers, np.float32, "centers", len(cells), width)
    _check_center_codes(partition.center_codes, len(cells))
    _check_range(cells["projection_error"], 0, 1, "cells")  # An infinite reach admits any box.
    full_rank, start = count_blocks(partition.dimension, PANEL_AXES) * PANEL_AXES, 0
    for cell, rank in zip(cells.tolist(), cells["rank"].tolist(), strict=True):
        _check_condition(0 < rank <= full_rank and rank % PANEL_AXES == 0, "cells")
        basis_start, expected_rank = (-1, full_rank) if cell[0] == -1 else (start, rank)
        layout = compute_cell_layout(basis_start, expected_rank, partition.dimension)
        _check_condition(cell[: len(layout)] == layout, "cells")
        start += 0 if cell[0] == -1 else rank * width
    _check_array(partition.bases, np.int16, "bases", start)
    if (anchors := partition.anchors) is not None:
        count = min(max(len(anchors) & -LEAF_ROWS, LEAF_ROWS), MAX_ANCHOR_COUNT)
        _check_array(anchors, np.float32, "anchors", count, PLANE_AXES)
        _check_range(np.linalg.norm(anchors.astype(np.float64), axis=1), 0, 2**63, "anchors")
        _check_condition(len(cells) == 1 and cells["stage_count"] > 2, "anchors")
    if partition.separators:
        _check_separators(partition.separators, len(cells), width)


def _read_leaf_plan(segment: Segment, cell_count: int) -> LeafPlan:
    chunks, leaf_count = segment.chunks, len(segment.leaves)
    row_starts, cells = (segment.leaves[name].astype(np.int64) for name in ("row_start", "cell"))
    _check_condition(len(chunks) == cell_count and leaf_count and row_starts[0] == 0, "leaves")
    _check_range(np.diff(row_starts, append=len(segment.row_ids)), 1, LEAF_ROWS + 1, "leaves")
    _check_array(segment.group_leaves, np.int32, "group_leaves", chunks["group_count"].sum())
    _check_range(chunks["group_count"], 0, leaf_count + 1, "chunks")
    group_cells = np.repeat(np.arange(cell_count), chunks["group_count"])
    first_leaves = chunks["leaf_start"][group_cells] + segment.group_leaves
    group_sizes = np.diff(first_leaves, append=leaf_count)
    _check_range(group_sizes, 1, BOX_LANES + 1, "group_leaves")
    _check_condition(np.array_equal(np.repeat(group_cells, group_sizes), cells), "leaves")
    return LeafPlan(row_starts, cells, first_leaves)


def _check_unused_boxes(segment: Segment, plan: LeafPlan) -> None:
    """Only its infinite distance keeps a kernel from the absent leaf or group of an unused lane."""
    chunks = segment.chunks[plan.cells[plan.first_leaves]]
    first_blocks = chunks["box_start"] // BOX_BLOCK_SIZE
    numbers = np.arange(len(chunks)) - chunks["group_start"]
    lower_bounds = segment.boxes.reshape(-1, BOX_AXES, 2, BOX_LANES)[:, -1, 0]
    lane_counts = np.bincount(first_blocks + numbers // BOX_LANES, minlength=len(lower_bounds))
    leaf_blocks = first_blocks + count_blocks(chunks["group_count"], BOX_LANES) + numbers
    lane_counts[leaf_blocks] = np.diff(plan.first_leaves, append=len(plan.cells))
    _check_condition(lower_bounds[np.arange(BOX_LANES) >= lane_counts[:, None]] == np.inf, "boxes")


def _check_segment(segment: Segment, partition: Partition) -> None:
    row_count, width = len(segment.row_ids), partition.width
    plan = _read_leaf_plan(segment, len(partition.cells))
    chunks, sizes = compute_chunk_sizes(partition, plan, row_count)
    _check_condition(segment.chunks == chunks, "chunks")
    _check_array(segment.live_masks, np.int64, "live_masks", len(plan.cells))
    padding_masks = np.int64(-2) << (np.diff(plan.row_starts, append=row_count) - 1)
    _check_condition(segment.live_masks & padding_masks == 0, "live_masks")
    _check_array(segment.boxes, np.float32, "boxes", sizes["box_start"].sum())
    _check_unused_boxes(segment, plan)
    _check_array(segment.codes, np.uint8, "codes", sizes["code_start"].sum())
    count = sizes["residual_start"].sum()
    _check_array(segment.residuals, RESIDUAL.record_dtype, "residuals", count)
    _check_array(segment.nibbles, np.uint8, "nibbles", count * width // 2)
    if segment.quantized_rows is not None:
        _check_array(segment.quantized_rows, QUANTIZED_ROW.record_dtype, "quantized_rows", count)
        _check_array(segment.quantized_codes, np.int8, "quantized_codes", count * width)
    if segment.source is None:
        _check_array(segment.vectors, np.float32, "vectors", row_count, partition.dimension)
    _check_array(segment.row_ids, np.int64, "row_ids", row_count)
    _check_array(segment.id_order, np.int32, "id_order", row_count)
    _check_range(segment.id_order, 0, row_count, "id_order")
    _check_condition((ids := segment.row_ids[segment.id_order])[:-1] < ids[1:], "row_ids")
    _check_array(segment.radii, np.float32, "radii", len(chunks))
    if partition.anchors is not None:
        _check_condition(segment.leaves["scale_0"] == segment.leaves["scale_1"], "leaves")
    if partition.separators:
        _check_array(segment.supports, np.float32, "supports", *partition.separators.scales.shape)


def check_offsets(subindex: Subindex) -> Subindex:
    """Return `subindex`, or raise InvalidInputError if a kernel would read outside its arrays."""
    _check_partition(subindex.partition)
    for segment in subindex.segments:
        _check_segment(segment, subindex.partition)
    if subindex.planes:
        _check_planes(subindex.planes, subindex.segments[0])
    return subindex
