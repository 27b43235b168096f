"""Applies the 4-bit residual codes to a whole leaf at once, if most of its rows are candidates.

That is the case for patches that lie outside the cell's basis, such as noise. One candidate at a
time costs several times as much as a scan of all axes; a matrix product costs the same as one.
"""

from __future__ import annotations

import numpy as np
from numba import int32, int64

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import (
    compare_at_most,
    convert_to_float,
    count_bits,
    find_first_bit,
    load_vector,
)
from refbank.compute.structs import Pointer, StructPointer, cast_pointer
from refbank.search.cpu.format.layout import LEAF_ROWS
from refbank.search.cpu.query.refinement import encode_offset, score_residual
from refbank.search.cpu.query.workspace import get_score_limit
from refbank.search.cpu.runtime.products import multiply_tile

# In candidates that are refined one at a time: the product for one slot, and unpacking a leaf.
DENSE_SLOT_COST, DENSE_LEAF_COST = 8, 400
_LOW_NIBBLES = 0x0F0F0F0F


@compile_inline
def _unpack_leaf(
    workspace: StructPointer, segment: StructPointer, first_row: int, rows: int, width: int
) -> None:
    """Write the lanes in the mask `rows` of `leaf_residuals` and `leaf_nibbles`."""
    fields, word_count = workspace.leaf_residuals, width >> 3
    while rows:
        lane = find_first_bit(rows)
        rows &= rows - 1
        residual = segment.residuals[first_row + lane]
        fields[lane], fields[LEAF_ROWS + lane] = residual.squared_norm, residual.scale
        fields[2 * LEAF_ROWS + lane] = residual.residual_norm
        fields[3 * LEAF_ROWS + lane] = residual.error
        source = cast_pointer(segment.nibbles, np.uint32) + (first_row + lane) * word_count
        target = cast_pointer(workspace.leaf_nibbles, np.uint32) + lane
        for index in range(word_count):
            word = int64(source[index])
            target[index * LEAF_ROWS] = word & _LOW_NIBBLES
            target[(word_count + index) * LEAF_ROWS] = (word >> 4) & _LOW_NIBBLES


@compile_function
def refine_leaf(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    leaf: StructPointer,
    block: Pointer,
    count: int,
) -> None:
    """Clear bits of `row_masks[:count]` that `refine_candidates` would reject."""
    workspace, chunk, width = search.workspace, segment.chunks[leaf.cell], partition.width
    masks, slots, positions = workspace.row_masks, workspace.survivors, workspace.pending
    rows = dense_count = 0
    for position in range(count):
        if count_bits(masks[position]) > DENSE_SLOT_COST:
            if not workspace.slots[slots[position]].has_offset_codes:
                encode_offset(search, partition, int64(leaf.cell), int64(slots[position]))
            positions[dense_count] = position
            dense_count, rows = dense_count + 1, rows | masks[position]
    for index in range(3):  # pads the last tile
        positions[dense_count + index] = positions[0]
    first_row = chunk.residual_start + leaf.row_start - chunk.row_start
    _unpack_leaf(workspace, segment, first_row, rows, width)
    workspace.counters.multiplications += dense_count * LEAF_ROWS * width

    fields, offsets, zero = workspace.leaf_residuals, workspace.slot_offsets, int32(0)
    for first in range(0, dense_count, 4):
        tile = positions + first
        codes = (
            offsets + slots[tile[0]] * width,
            offsets + slots[tile[1]] * width,
            offsets + slots[tile[2]] * width,
            offsets + slots[tile[3]] * width,
        )
        products = multiply_tile(
            workspace.leaf_nibbles, LEAF_ROWS, width, codes, (zero, zero, zero, zero), None, 0
        )
        for index in range(4):
            slot_index = slots[tile[index]]
            slot = workspace.slots[slot_index]
            sums = load_vector(workspace.scan_sums + slot_index * LEAF_ROWS, LEAF_ROWS)
            scores = sums - load_vector(cast_pointer(block, np.float32), LEAF_ROWS)
            scores += score_residual(
                slot,
                convert_to_float(products[index]),
                load_vector(fields, LEAF_ROWS),
                load_vector(fields + LEAF_ROWS, LEAF_ROWS),
                load_vector(fields + 2 * LEAF_ROWS, LEAF_ROWS),
            )
            limits = get_score_limit(slot, load_vector(fields + 3 * LEAF_ROWS, LEAF_ROWS))
            masks[tile[index]] &= compare_at_most(scores, limits)
