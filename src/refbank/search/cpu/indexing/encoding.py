"""The kernel that encodes rows into leaves, boxes and residual codes."""

from __future__ import annotations

from typing import Any

import numpy as np
from numba import float32, int8, int64
from numba.types import CPointer

from refbank.compute.compiler import compile_entry_point, compile_function
from refbank.compute.simd import (
    convert_to_float,
    create_zeros,
    load_vector,
    reduce_sum,
    round_lanes,
    select_maximum,
    select_minimum,
    store_vector,
)
from refbank.compute.structs import (
    Pointer,
    StructPointer,
    StructType,
    allocate_aligned,
    cast_pointer,
    view_struct,
)
from refbank.search.cpu.format.layout import (
    BOX_AXES,
    CODE_OFFSET,
    LEAF_ROWS,
    LEAF_VECTOR_BYTES,
    NIBBLE_MIDPOINT,
    PANEL_AXES,
    PARTITION,
    ROW_CODE_LIMIT,
    SEGMENT,
    WORD_SCALE,
    get_leaf_block,
    get_leaf_scales,
    get_stage_axes,
    get_stage_offset,
)
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    INFINITY,
    PROJECTED_ROW,
    PROJECTION,
    RELATIVE_MARGIN,
    ROUND_DOWN,
    ROUND_UP,
    TILE_ROWS,
    ZERO,
    allocate_projection,
    balance_coordinates,
    compute_norm_bound,
    compute_score_term,
    find_largest_magnitude,
    project_rows,
    quantize_values,
    subtract_center,
)

# Bounds the float32 error of multiplying a basis of rank 256 by a vector of norm 1.
RECONSTRUCTION_MARGIN = np.float32(2**-11)
_SIGN_BITS = np.uint32(CODE_OFFSET * 0x01010101)

ENCODE_TASK = StructType(
    "EncodeTask",
    partition=PARTITION,
    segment=SEGMENT,
    first_row=int64,  # the position of `segment.vectors[0]`
    leaf_start=int64,
    leaf_end=int64,
    leaf_sizes=CPointer(int64),
    leaf_boxes=CPointer(float32),  # [leaf][low, high][BOX_AXES], initially empty
    projection=PROJECTION,
    row_indices=CPointer(int64),
    rows=PROJECTED_ROW,
    coordinates=CPointer(float32),
    codes=CPointer(int8),
    axes=CPointer(float32),
    offsets=CPointer(float32),
    approximation=CPointer(float32),
)


def allocate_encoding_buffers(width: int, max_basis_rank: int) -> dict[str, Any]:
    """Return the scratch fields of `ENCODE_TASK`."""
    return {
        "projection": allocate_projection(width),
        "row_indices": np.arange(LEAF_ROWS),
        "rows": PROJECTED_ROW.allocate(LEAF_ROWS),
        "coordinates": allocate_aligned(LEAF_ROWS * width, np.float32),
        "codes": allocate_aligned(width, np.int8),
        "axes": allocate_aligned(max_basis_rank * width, np.float32),
        "offsets": allocate_aligned(width, np.float32),
        "approximation": allocate_aligned(width, np.float32),
    }


@compile_function
def _decode_basis(basis: Pointer, rank: int, width: int, axes: Pointer) -> None:
    """Write the basis as float32 [rank][width]."""
    for axis in range(rank):
        panel = basis + ((axis & -PANEL_AXES) * width + 2 * (axis & (PANEL_AXES - 1)))
        for element in range(width):
            word = panel[(element & -2) * PANEL_AXES + (element & 1)]
            axes[axis * width + element] = word / WORD_SCALE


@compile_function
def _project_leaf(task: StructPointer, leaf_index: int) -> None:
    """Fill the leaf's box and scales, `task.rows` and `task.coordinates`."""
    partition, projection, leaf = task.partition, task.projection, task.segment.leaves[leaf_index]
    width, cell, cell_index = partition.width, partition.cells[leaf.cell], int64(leaf.cell)
    vectors = task.segment.vectors + (leaf.row_start - task.first_row) * partition.dimension
    low = task.leaf_boxes + leaf_index * 2 * BOX_AXES
    high, scales = low + BOX_AXES, get_leaf_scales(leaf)
    for first in range(0, task.leaf_sizes[leaf_index], TILE_ROWS):
        count = min(TILE_ROWS, task.leaf_sizes[leaf_index] - first)
        project_rows(partition, cell_index, vectors, task.row_indices + first, count, projection)
        for index in range(count):
            source, row = projection.rows[index], task.rows[first + index]
            row.error, row.residual_low = source.error, source.residual_low
            row.residual_high = source.residual_high
            coordinates = task.coordinates + (first + index) * width
            for axis in range(0, cell.rank, 16):
                values = load_vector(projection.coordinates + (index * width + axis), 16)
                store_vector(coordinates + axis, values)
            values = load_vector(coordinates, PANEL_AXES)
            store_vector(low, select_minimum(load_vector(low, PANEL_AXES), values - row.error))
            store_vector(high, select_maximum(load_vector(high, PANEL_AXES), values + row.error))
            low[PANEL_AXES] = min(low[PANEL_AXES], row.residual_low)
            high[PANEL_AXES] = max(high[PANEL_AXES], row.residual_high)
            balance_coordinates(coordinates)
            for stage in range(cell.stage_count):
                first_axis, axis_count = get_stage_axes(cell, stage)
                magnitude = find_largest_magnitude(coordinates + first_axis, axis_count)
                scales[stage] = max(scales[stage], magnitude / np.float32(ROW_CODE_LIMIT))
    if partition.anchors.count:
        scales[0] = scales[1] = max(scales[0], scales[1])


@compile_function
def _encode_coordinates(
    task: StructPointer, leaf: StructPointer, block: Pointer, lane: int
) -> None:
    """Write one row into its leaf's `block`, and replace its coordinates by the decoded ones."""
    cell, row = task.partition.cells[leaf.cell], task.rows[lane]
    coordinates, code_words = (
        task.coordinates + lane * task.partition.width,
        cast_pointer(task.codes, np.uint32),
    )
    squared_norm = squared_error = ZERO
    for stage in range(cell.stage_count - 1, -1, -1):
        first_axis, axis_count = get_stage_axes(cell, stage)
        header, values = block + get_stage_offset(stage, first_axis), coordinates + first_axis
        tail_norms, scale = cast_pointer(header, np.float32), get_leaf_scales(leaf)[stage]
        tail_norms[lane] = compute_norm_bound(squared_norm + row.residual_high * row.residual_high)
        _, stage_square, error = quantize_values(values, axis_count, scale, task.codes)
        squared_norm, squared_error = squared_norm + stage_square, squared_error + error * error
        block_words = cast_pointer(header + LEAF_VECTOR_BYTES, np.uint32)
        for step in range(axis_count >> 2):
            block_words[step * LEAF_ROWS + lane] = code_words[step] ^ _SIGN_BITS
        for axis in range(0, axis_count, 16):
            store_vector(
                values + axis, convert_to_float(load_vector(task.codes + axis, 16)) * scale
            )
    leaf.error = max(leaf.error, (compute_norm_bound(squared_error) + row.error) * ROUND_UP)
    terms = cast_pointer(block, np.float32)
    terms[lane] = compute_score_term(squared_norm, row.residual_low, row.residual_high)


@compile_function
def _encode_residual(task: StructPointer, leaf: StructPointer, lane: int, position: int) -> None:
    """Encode in 4 bits per element what the row's decoded coordinates leave unexplained."""
    partition, offsets, approximation = task.partition, task.offsets, task.approximation
    dimension, width, cell = partition.dimension, partition.width, partition.cells[leaf.cell]
    decoded = task.coordinates + lane * width
    balance_coordinates(decoded)
    source = task.segment.vectors + (leaf.row_start - task.first_row + lane) * dimension
    center = partition.centers + leaf.cell * width
    norm = compute_norm_bound(subtract_center(source, center, dimension, width, offsets))
    decoded_square = ZERO
    for axis in range(cell.rank):
        decoded_square += decoded[axis] * decoded[axis]
    for start in range(0, width, 128):
        total = create_zeros(128)
        for axis in range(cell.rank):
            total += load_vector(task.axes + (axis * width + start), 128) * decoded[axis]
        store_vector(approximation + start, total)
        store_vector(offsets + start, load_vector(offsets + start, 128) - total)

    scale = find_largest_magnitude(offsets, width) / np.float32(7.9)
    squared_errors = squared_residuals = squares = create_zeros(16)
    for start in range(0, width, 16):
        values = load_vector(offsets + start, 16)
        levels = round_lanes(values * (np.float32(1) / scale) + NIBBLE_MIDPOINT)
        store_vector(offsets + start, levels)
        residual = (levels - NIBBLE_MIDPOINT) * scale
        combined = load_vector(approximation + start, 16) + residual
        squared_errors += (values - residual) * (values - residual)
        squared_residuals += residual * residual
        squares += combined * combined
    half_width = width >> 1
    nibbles = task.segment.nibbles + position * half_width
    for start in range(0, half_width, 16):
        high_levels = load_vector(offsets + (half_width + start), 16)
        store_vector(nibbles + start, high_levels * 16 + load_vector(offsets + start, 16))

    record = task.segment.residuals[position]
    record.scale, record.residual_norm = scale, compute_norm_bound(reduce_sum(squared_residuals))
    decoded_norm = compute_norm_bound(decoded_square)
    margin = (cell.projection_error + RECONSTRUCTION_MARGIN) * decoded_norm
    margin += RELATIVE_MARGIN * (norm + record.residual_norm)
    record.error = compute_norm_bound(reduce_sum(squared_errors)) + margin
    lower_norm = max(np.sqrt(reduce_sum(squares)) * ROUND_DOWN - margin - ABSOLUTE_MARGIN, ZERO)
    rounding = RELATIVE_MARGIN * (decoded_square + record.residual_norm * record.residual_norm)
    record.squared_norm = lower_norm * lower_norm - rounding


@compile_entry_point
def encode_leaves(argument: Any) -> None:
    """Encode a range of leaves whose `row_start`, `cell` and vectors are already set."""
    task = view_struct(argument, ENCODE_TASK)
    partition, segment, decoded_cell = task.partition, task.segment, -1
    for leaf_index in range(task.leaf_start, task.leaf_end):
        leaf = segment.leaves[leaf_index]
        cell, chunk = partition.cells[leaf.cell], segment.chunks[leaf.cell]
        if cell.has_residuals and decoded_cell != leaf.cell:
            _decode_basis(partition.bases + cell.basis_start, cell.rank, partition.width, task.axes)
            decoded_cell = leaf.cell
        _project_leaf(task, leaf_index)
        block = get_leaf_block(segment, chunk, cell, leaf_index - chunk.leaf_start)
        store_vector(cast_pointer(block, np.float32), create_zeros(LEAF_ROWS) + INFINITY)
        for lane in range(task.leaf_sizes[leaf_index]):
            _encode_coordinates(task, leaf, block, lane)
            if cell.has_residuals:
                position = chunk.residual_start + leaf.row_start - chunk.row_start + lane
                _encode_residual(task, leaf, lane, position)
