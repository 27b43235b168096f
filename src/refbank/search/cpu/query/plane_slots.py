"""Completes the slots of a cell with anchors, for its leaf planes and its integer scan."""

from __future__ import annotations

import numpy as np
from numba import int32, int64, uint16

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import (
    Vector,
    compare_at_most,
    convert_to_float,
    create_zeros,
    load_vector,
    mask_with_infinity,
    prefetch_bytes,
    reduce_sum,
    round_lanes,
    store_vector,
)
from refbank.compute.structs import Pointer, StructPointer, cast_pointer
from refbank.search.cpu.format.anchors import TILE_POINTS, choose_anchors, compute_anchor_bias
from refbank.search.cpu.format.centers import find_minimum_index
from refbank.search.cpu.format.layout import (
    ANCHOR_WEIGHT_SUM,
    BLOCK_CENTERS,
    BLOCK_HALVES,
    BLOCK_PAIRS,
    CENTER_TERM_VECTOR,
    CODE_OFFSET,
    COMBINED_ANCHORS,
    HEAD_AXES,
    MAX_TAIL_CODE,
    NEAR_GROUP_COUNT,
    NORMAL_SCALE,
    PLANE_AXES,
    REACH_FACTOR,
    SCALE_VECTOR,
    count_block_bytes,
)
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    INFINITY,
    RELATIVE_MARGIN,
    TWO,
    ZERO,
)
from refbank.search.cpu.query.stages import get_slot_codes
from refbank.search.cpu.query.workspace import (
    get_head_codes,
    get_head_pairs,
    get_plane_slot,
    get_slot_stage,
)
from refbank.search.cpu.runtime.head_products import PRODUCT_OFFSET, store_integers
from refbank.search.cpu.runtime.leaf_products import compute_query_scale
from refbank.search.cpu.runtime.products import HAS_NARROW_SUMS, multiply_tile

GROUP_HALVES = 2 * BLOCK_HALVES
MAX_SCALE_DIVISOR = 1024
# In units of the integer sums: truncation, and the rounding of the threshold and of the scale.
THRESHOLD_MARGIN = 8
# AVX2's codes are small, so one scale would be too coarse for the second stage's axes. Its stages
# have their own multiples of a finer unit, which it applies for free as it widens its sums.
UNITS_PER_SCALE = 8 if HAS_NARROW_SUMS else 1


@compile_inline
def choose_head_unit(anchors: StructPointer, coordinates: Pointer) -> tuple[np.float32, int]:
    """Return the unit of the first two stages, and how many times it fits in the `scale_unit`.

    With an integer ratio, one int16 of each row gives its term in every patch's unit. The ratio
    is 0 for a patch that is too large for the integer scan.
    """
    scale = compute_query_scale(coordinates, PLANE_AXES, ABSOLUTE_MARGIN)
    ratio = np.float64(anchors.scale_unit) * UNITS_PER_SCALE / scale
    if not ratio >= 2:
        return scale, int64(0)
    divisor = int64(min(ratio, MAX_SCALE_DIVISOR))
    return np.float32(np.float64(anchors.scale_unit) / divisor), divisor


@compile_inline
def choose_head_scale(values: Pointer, unit: np.float32) -> np.float32:
    """Return the scale of one of the first two stages, which is a multiple of `unit`."""
    if not HAS_NARROW_SUMS:
        return unit
    scale = compute_query_scale(values, HEAD_AXES, ABSOLUTE_MARGIN)
    return np.float32(unit * np.ceil(scale / unit))


@compile_inline
def _load_codes(record: StructPointer) -> Vector:
    return convert_to_float(load_vector(get_slot_codes(record), HEAD_AXES))


@compile_inline
def encode_pairs(
    workspace: StructPointer,
    cell: StructPointer,
    slot_index: int,
    unit: np.float32,
    divisor: int,
) -> None:
    """Set the integer scan's fields of a slot whose stages are complete."""
    head_codes, bias = get_head_codes(workspace, slot_index), 0
    slot, pairs = get_plane_slot(head_codes), get_head_pairs(workspace, slot_index)
    slot.is_eligible = divisor > 0 and workspace.slots[slot_index].squared_norm == 0
    factor, code_factor = -TWO * unit, get_slot_stage(workspace, cell, 0, slot_index).factor
    code_factor = min(code_factor, get_slot_stage(workspace, cell, 1, slot_index).factor)
    for stage in range(2):
        record = get_slot_stage(workspace, cell, stage, slot_index)
        tail = np.ceil(np.float64(record.tail_factor) / factor)
        if tail <= MAX_TAIL_CODE:
            pairs[stage] = int64(tail) << 16 | divisor
        else:
            slot.is_eligible = False
        codes, target = get_slot_codes(record), head_codes + stage * HEAD_AXES
        if HAS_NARROW_SUMS:  # Its integer scan reads the records, so these codes may be rounded.
            store_vector(target, round_lanes(_load_codes(record) * (record.factor / code_factor)))
            even_bias = 0
            for axis in range(0, HEAD_AXES, 4):
                even_bias -= CODE_OFFSET * (codes[axis] + codes[axis + 1])
            record.lane_offsets = (record.bias - even_bias) << 16 | even_bias & 0xFFFF
            record.multipliers = 0x10001 * int64(np.rint(record.factor / factor))
        else:
            store_integers(target, load_vector(codes, HEAD_AXES))
            record.lane_offsets = record.bias
        bias += record.bias * (PRODUCT_OFFSET // CODE_OFFSET)
    slot.scale, slot.code_scale = unit, code_factor / -2
    slot.inverse_unit = np.float32(-1) / factor
    slot.bias, slot.threshold_offset = bias, -bias - THRESHOLD_MARGIN


@compile_inline
def _decode_head(workspace: StructPointer, cell: StructPointer, slot_index: int) -> Vector:
    """Return the coordinates that the codes of the slot's first two stages stand for."""
    buffer = workspace.anchor_choice.keys
    for stage in range(2):
        record = get_slot_stage(workspace, cell, stage, slot_index)
        store_vector(buffer + stage * HEAD_AXES, _load_codes(record) * (record.factor / -2))
    return load_vector(buffer, PLANE_AXES)


@compile_function
def combine_anchors(
    workspace: StructPointer, partition: StructPointer, slot_start: int, slot_end: int
) -> None:
    """Set each slot's anchors, their weights and its own term of the leaf planes' test."""
    anchors, choice = partition.anchors, workspace.anchor_choice
    for first in range(slot_start, slot_end, TILE_POINTS):
        for index in range(TILE_POINTS):
            head_codes = get_head_codes(workspace, min(first + index, slot_end - 1))
            store_integers(choice.codes + index * PLANE_AXES, load_vector(head_codes, PLANE_AXES))
            choice.combinations[index].scale = get_plane_slot(head_codes).code_scale
        choose_anchors(anchors, choice)
        for index in range(min(TILE_POINTS, slot_end - first)):
            head_codes = get_head_codes(workspace, first + index)
            plane_slot, remainder = get_plane_slot(head_codes), ANCHOR_WEIGHT_SUM
            point, mean_square, weights = create_zeros(PLANE_AXES), ZERO, 0
            for step in range(COMBINED_ANCHORS - 1, -1, -1):
                anchor, weight = choice.chosen[index * COMBINED_ANCHORS + step], remainder
                target = ANCHOR_WEIGHT_SUM * choice.shares[index * COMBINED_ANCHORS + step] + 0.5
                if step and not target >= remainder:
                    weight = int64(target) if target >= 0 else 0
                remainder, weights = remainder - weight, weights << 8 | weight
                cast_pointer(plane_slot, uint16)[step] = anchor * BLOCK_HALVES
                share = np.float32(weight / ANCHOR_WEIGHT_SUM)
                codes = convert_to_float(
                    load_vector(anchors.codes + anchor * PLANE_AXES, PLANE_AXES)
                )
                point += codes * (anchors.scales[anchor] * share)
                mean_square += anchors.squared_norms[anchor] * share
            patch = _decode_head(workspace, partition.cells[0], first + index)
            term = reduce_sum(point * (patch - point * (NORMAL_SCALE / 2)))
            score_term = workspace.slots[first + index].term
            term -= REACH_FACTOR * score_term
            margin = RELATIVE_MARGIN * (anchors.max_square + reduce_sum(patch * patch))
            margin += RELATIVE_MARGIN * abs(score_term)
            plane_slot.term = term + (NORMAL_SCALE - 1) / 2 * mean_square - margin
            plane_slot.weights = weights


@compile_function
def select_seed_leaves(
    workspace: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    slot_index: int,
    leaves: Pointer,
    leaf_count: int,
) -> bool:
    """Write the leaves of the slot's `near_groups` with the nearest halves, if there is any."""
    chunk, codes = segment.chunks[0], get_head_codes(workspace, slot_index)
    groups, keys = (
        workspace.near_groups + slot_index * NEAR_GROUP_COUNT,
        workspace.anchor_choice.keys,
    )
    blocks, block_bytes = segment.leaf_planes.target.blocks, count_block_bytes(partition.anchors)
    key_count, factor = NEAR_GROUP_COUNT * GROUP_HALVES, get_plane_slot(codes).code_scale
    bias = int32(2 * compute_anchor_bias(codes))
    for index in range(2 * NEAR_GROUP_COUNT):
        if groups[index >> 1] < chunk.group_count:
            prefetch_bytes(
                blocks + (2 * groups[index >> 1] + (index & 1)) * block_bytes, BLOCK_PAIRS
            )
    for index in range(2 * NEAR_GROUP_COUNT):
        scores, group = create_zeros(BLOCK_HALVES) + INFINITY, int64(groups[index >> 1])
        if group < chunk.group_count:
            block = blocks + (2 * group + (index & 1)) * block_bytes
            vectors, matrix = cast_pointer(block, np.float32), block + BLOCK_CENTERS
            (products,) = multiply_tile(
                matrix, BLOCK_HALVES, PLANE_AXES, (codes,), (bias,), None, 0
            )
            scales = load_vector(vectors + SCALE_VECTOR, BLOCK_HALVES)
            scores = load_vector(vectors + CENTER_TERM_VECTOR, BLOCK_HALVES)
            scores = scores - convert_to_float(products) * scales * factor
            scores = mask_with_infinity(scores, ~compare_at_most(scales, ZERO))  # absent halves
        store_vector(keys + index * BLOCK_HALVES, scores)
    for rank in range(leaf_count):
        best = find_minimum_index(keys, key_count)
        if not keys[best] < INFINITY:
            return rank > 0
        keys[best] = keys[best ^ 1] = INFINITY
        leaves[rank] = segment.group_leaves[groups[best // GROUP_HALVES]] + best % GROUP_HALVES // 2
        prefetch_bytes(segment.leaves[leaves[rank]], 1)
        prefetch_bytes(segment.live_masks + leaves[rank], 1)
    return True
