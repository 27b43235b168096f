"""Derives from a segment's codes what the integer scan reads besides them. None of it is stored.

A half leaf has a center c. For a point a, the plane with the normal a - c that supports the half's
rows bounds their distance to any patch. That support is convex in a, so a table of the supports
towards the anchors bounds it for each of their convex combinations.
docs/proofs/search-bounds.md derives the formulas and their margins.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from numba import float32, int8, int16, int32, int64, uint8
from numba.types import CPointer

from refbank.compute.compiler import (
    compile_entry_point,
    compile_function,
    compile_inline,
)
from refbank.compute.simd import (
    convert_to_float,
    create_zeros,
    load_vector,
    reduce_maximum,
    reduce_minimum,
    reduce_sum,
    round_lanes,
    select_maximum,
    select_minimum,
    store_vector,
)
from refbank.compute.structs import (
    Pointer,
    Struct,
    StructPointer,
    StructType,
    allocate_aligned,
    cast_pointer,
    create_struct,
    view_struct,
)
from refbank.compute.threads import map_in_threads
from refbank.search.cpu.format.anchors import compute_anchor_bias
from refbank.search.cpu.format.layout import (
    ANCHOR_WEIGHT_SUM,
    BLOCK_CENTERS,
    BLOCK_HALVES,
    BLOCK_PAIRS,
    BLOCK_TABLE,
    CENTER_TERM_VECTOR,
    CODE_OFFSET,
    ERROR_VECTOR,
    HALF_ROWS,
    HEAD_AXES,
    INVERSE_SCALE_VECTOR,
    LEAF_PLANES,
    LEAF_ROWS,
    LEAF_VECTOR_BYTES,
    MAX_TAIL_CODE,
    NORMAL_SCALE,
    PARTITION,
    PLANE_AXES,
    REACH_FACTOR,
    SCALE_VECTOR,
    SEGMENT,
    TABLE_BASE_VECTOR,
    TABLE_STEP_VECTOR,
    TERM_VECTOR,
    count_block_bytes,
    get_group_leaves,
    get_leaf_block,
    get_stage_offset,
)
from refbank.search.cpu.format.partition import Partition
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    INFINITY,
    RELATIVE_MARGIN,
    ROUND_UP,
)
from refbank.search.cpu.format.segment import Segment
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.search.cpu.runtime.products import multiply_tile

TASK_GROUPS = 8  # about 3 ms of work
_SIGN_BITS = np.uint32(CODE_OFFSET * 0x01010101)
_MAX_TERM_CODE = 32767.0

DERIVE_TASK = StructType(
    "DeriveTask",
    partition=PARTITION,
    segment=SEGMENT,
    row_count=int64,
    blocks=CPointer(uint8),
    group_start=int64,
    group_end=int64,
    codes=CPointer(int8),  # [row of the half, then its center][PLANE_AXES]
    biases=CPointer(int32),
    center_products=CPointer(float32),
    supports=CPointer(float32),  # [anchor]
)


def count_leaf_plane_bytes(group_count: int, anchor_count: int) -> int:
    return 2 * group_count * (BLOCK_TABLE + BLOCK_HALVES * anchor_count)


def derive_leaf_planes(
    partition: Partition, segment: Segment, thread_count: int, cancellation: Cancellation
) -> Struct:
    """Return `layout.LEAF_PLANES` for a segment of a partition with anchors."""
    assert partition.anchors is not None
    group_count, anchor_count = len(segment.group_leaves), len(partition.anchors)
    blocks = allocate_aligned(count_leaf_plane_bytes(group_count, anchor_count), np.uint8)
    segment_struct = create_struct(SEGMENT, **segment.get_fields())

    def derive_groups(start: int) -> None:
        if not cancellation.is_cancelled:
            create_struct(
                DERIVE_TASK,
                partition=partition.struct,
                segment=segment_struct,
                row_count=len(segment.row_ids),
                blocks=blocks,
                group_start=start,
                group_end=min(start + TASK_GROUPS, group_count),
                codes=allocate_aligned((HALF_ROWS + 1) * PLANE_AXES, np.int8),
                biases=allocate_aligned(HALF_ROWS + 1, np.int32),
                center_products=allocate_aligned(HALF_ROWS, np.float32),
                supports=allocate_aligned(anchor_count, np.float32),
            ).run_kernel(_derive_groups)

    map_in_threads(derive_groups, range(0, group_count, TASK_GROUPS), thread_count)
    cancellation.raise_if_cancelled()
    return create_struct(LEAF_PLANES, blocks=blocks)


@compile_inline
def _load_codes(task: StructPointer, row: int) -> Any:
    return convert_to_float(load_vector(task.codes + row * PLANE_AXES, PLANE_AXES))


@compile_inline
def _copy_codes(task: StructPointer, leaf_block: Pointer, first_lane: int, count: int) -> None:
    """Write the half's rows to `task.codes`, and their center. Its last row fills the half."""
    words, total = cast_pointer(task.codes, np.uint32), create_zeros(PLANE_AXES)
    for row in range(HALF_ROWS):
        for stage in range(2):
            codes = leaf_block + (get_stage_offset(stage, stage * HEAD_AXES) + LEAF_VECTOR_BYTES)
            source = cast_pointer(codes, np.uint32) + (first_lane + min(row, count - 1))
            for word in range(HEAD_AXES // 4):
                target = (row * PLANE_AXES + stage * HEAD_AXES) // 4 + word
                words[target] = source[word * LEAF_ROWS] ^ _SIGN_BITS
    for row in range(count):
        total += _load_codes(task, row)
    store_vector(task.codes + HALF_ROWS * PLANE_AXES, round_lanes(total / np.float32(count)))


@compile_function
def _derive_table(task: StructPointer, block: Pointer, half: int, scale: np.float32) -> None:
    """Write the half's center and its supports. Sums of products of codes are exact in float32."""
    anchors, center, max_square = task.partition.anchors, _load_codes(task, HALF_ROWS), 0.0
    center_square, half_scale = reduce_sum(center * center), np.float32(NORMAL_SCALE / 2)
    for row in range(HALF_ROWS + 1):
        codes = _load_codes(task, row)
        task.biases[row] = compute_anchor_bias(task.codes + row * PLANE_AXES)
        max_square = max(max_square, reduce_sum(codes * codes))
        if row < HALF_ROWS:
            task.center_products[row] = reduce_sum(codes * center) * (scale * scale)
    lows, highs = create_zeros(LEAF_ROWS) + INFINITY, create_zeros(LEAF_ROWS) - INFINITY
    for first in range(0, anchors.count, LEAF_ROWS):
        matrix, maxima = anchors.blocks + first * PLANE_AXES, create_zeros(LEAF_ROWS) - INFINITY
        factors = load_vector(anchors.scales + first, LEAF_ROWS) * scale
        for row in range(0, HALF_ROWS, 4):
            rows, sums = task.codes + row * PLANE_AXES, task.biases + row
            tile = rows, rows + PLANE_AXES, rows + 2 * PLANE_AXES, rows + 3 * PLANE_AXES
            biases = sums[0], sums[1], sums[2], sums[3]
            products = multiply_tile(matrix, LEAF_ROWS, PLANE_AXES, tile, biases, None, 0)
            for index in range(4):
                heights = convert_to_float(products[index]) * factors
                maxima = select_maximum(maxima, heights - task.center_products[row + index])
        center_codes, bias = task.codes + HALF_ROWS * PLANE_AXES, task.biases[HALF_ROWS]
        (product,) = multiply_tile(matrix, LEAF_ROWS, PLANE_AXES, (center_codes,), (bias,), None, 0)
        values = maxima - convert_to_float(product) * factors * (half_scale + half_scale)
        values += load_vector(anchors.squared_norms + first, LEAF_ROWS) * (half_scale - 0.5)
        values += center_square * (scale * scale) * half_scale
        store_vector(task.supports + first, values)
        lows, highs = select_minimum(lows, values), select_maximum(highs, values)

    low, vectors = reduce_minimum(lows), cast_pointer(block, np.float32) + half
    step = max((reduce_maximum(highs) - low) / np.float32(255), ABSOLUTE_MARGIN * ABSOLUTE_MARGIN)
    table, inverse_step = block + (BLOCK_TABLE + half), np.float32(1) / step
    for anchor in range(anchors.count):
        table[anchor * BLOCK_HALVES] = min(
            np.ceil((task.supports[anchor] - low) * inverse_step), 255
        )
    margin = RELATIVE_MARGIN * (anchors.max_square + max_square * scale * scale + 255 * step)
    vectors[TABLE_BASE_VECTOR], vectors[TABLE_STEP_VECTOR] = low + margin, step / ANCHOR_WEIGHT_SUM
    vectors[CENTER_TERM_VECTOR] = center_square * (scale * scale) / 2
    center_words = cast_pointer(task.codes + HALF_ROWS * PLANE_AXES, np.uint32)
    target = cast_pointer(block + BLOCK_CENTERS, np.uint32) + half
    for word in range(PLANE_AXES // 4):
        target[word * BLOCK_HALVES] = center_words[word] ^ _SIGN_BITS


@compile_function
def _derive_pairs(
    task: StructPointer,
    block: Pointer,
    half: int,
    leaf: StructPointer,
    leaf_block: Pointer,
    count: int,
) -> None:
    """Write each row's term and tail norms as int16, and the half's fields for its thresholds."""
    first_lane, scale = (half & 1) * HALF_ROWS, np.float64(leaf.scale_0)
    terms = cast_pointer(leaf_block, np.float32) + first_lane
    tails = cast_pointer(leaf_block + get_stage_offset(1, HEAD_AXES), np.float32) + first_lane
    least_term, max_tail = np.inf, 0.0
    for row in range(count):
        least_term = min(least_term, np.float64(terms[row]))
    center = task.codes + (HALF_ROWS * PLANE_AXES + HEAD_AXES)
    pairs = cast_pointer(block + BLOCK_PAIRS, int16) + half * 4 * HALF_ROWS
    factor = 1 / (2 * scale * task.partition.anchors.scale_unit)
    for row in range(count):
        codes = convert_to_float(
            load_vector(task.codes + (row * PLANE_AXES + HEAD_AXES), HEAD_AXES)
        )
        offsets = codes - convert_to_float(load_vector(center, HEAD_AXES))
        second_tail = tails[row] / scale
        first_tail = np.sqrt(second_tail * second_tail + reduce_sum(offsets * offsets))
        max_tail, term = max(max_tail, first_tail), (terms[row] - least_term) * factor
        for stage, tail in enumerate((first_tail, second_tail)):
            pair = pairs + 2 * (stage * HALF_ROWS + row)
            pair[0] = -int64(term if term < _MAX_TERM_CODE else _MAX_TERM_CODE)
            pair[1] = np.ceil(tail) if tail < MAX_TAIL_CODE else MAX_TAIL_CODE
    for row in range(count, HALF_ROWS):
        pairs[2 * row] = pairs[2 * (HALF_ROWS + row)] = -_MAX_TERM_CODE
    vectors, error = cast_pointer(block, np.float32) + half, np.float64(leaf.error)
    vectors[SCALE_VECTOR], vectors[INVERSE_SCALE_VECTOR] = scale, 1 / scale
    term = least_term - RELATIVE_MARGIN * abs(least_term) - ROUND_UP * error * error
    vectors[ERROR_VECTOR] = error
    vectors[TABLE_BASE_VECTOR] += REACH_FACTOR * ROUND_UP * error * error
    vectors[TERM_VECTOR] = term if max_tail < MAX_TAIL_CODE else -np.inf  # Then every row passes.


@compile_entry_point
def _derive_groups(argument: Any) -> None:
    task = view_struct(argument, DERIVE_TASK)
    segment, cell = task.segment, task.partition.cells[0]
    chunk, block_bytes = segment.chunks[0], count_block_bytes(task.partition.anchors)
    for group in range(task.group_start, task.group_end):
        first_leaf, leaf_count = get_group_leaves(segment, chunk, group)
        for number in range(2 * leaf_count):
            index = first_leaf + (number >> 1)
            leaf, leaf_block = segment.leaves[index], get_leaf_block(segment, chunk, cell, index)
            end = leaf[1].row_start if index + 1 < chunk.leaf_count else task.row_count
            count = min(end - leaf.row_start - (number & 1) * HALF_ROWS, HALF_ROWS)
            block = task.blocks + (2 * group + number // BLOCK_HALVES) * block_bytes
            half = number % BLOCK_HALVES
            if count > 0:
                _copy_codes(task, leaf_block, (half & 1) * HALF_ROWS, count)
                _derive_table(task, block, half, leaf.scale_0)
                _derive_pairs(task, block, half, leaf, leaf_block, count)
            else:
                cast_pointer(block, np.float32)[TABLE_BASE_VECTOR + half] = -np.inf
