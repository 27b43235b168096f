"""Completes the slots of a cell with anchors, for its leaf planes and its integer scan."""

from __future__ import annotations

import numpy as np
from numba import int32, int64, uint16

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import (
    compare_at_most,
    convert_to_float,
    create_zeros,
    load_vector,
    mask_with_infinity,
    prefetch_bytes,
    reduce_sum,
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
    SHORT_AXES,
    count_block_bytes,
)
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    INFINITY,
    RELATIVE_MARGIN,
    ZERO,
)
from refbank.search.cpu.query.stages import get_slot_codes
from refbank.search.cpu.query.workspace import (
    FIRST_OFFSETS,
    MIDDLE_OFFSETS,
    SECOND_OFFSETS,
    SHORT_OFFSETS,
    SHORT_PAIR,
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
# The share of the squared reach that a half's plane leaves predicts the stage that rejects the
# half. From these shares on, AVX2 starts at the first and at the second stage instead of the short
# one. Any values are valid; see journal/search-avx2.md.
FIRST_STAGE_SHARE, SECOND_STAGE_SHARE = 0.25, 0.53


@compile_inline
def choose_head_scale(anchors: StructPointer, coordinates: Pointer) -> tuple[np.float32, int]:
    """Return the scale of the first two stages, and how many times it fits in the `scale_unit`.

    With an integer ratio, one int16 of each row gives its term in every patch's unit. The ratio
    is 0 for a patch that is too large for the integer scan.
    """
    scale = compute_query_scale(coordinates, PLANE_AXES, ABSOLUTE_MARGIN)
    ratio = np.float64(anchors.scale_unit) / scale
    if not ratio >= 2:
        return scale, int64(0)
    divisor = int64(min(ratio, MAX_SCALE_DIVISOR))
    return np.float32(np.float64(anchors.scale_unit) / divisor), divisor


@compile_inline
def _compute_lane_offsets(codes: Pointer, start: int, end: int) -> int:
    """Return the `lane_offsets` of `multiply_narrow` for `codes[start:end]`."""
    even_sum = odd_sum = 0
    for axis in range(start, end, 4):
        even_sum += codes[axis] + codes[axis + 1]
        odd_sum += codes[axis + 2] + codes[axis + 3]
    return -CODE_OFFSET * odd_sum << 16 | -CODE_OFFSET * even_sum & 0xFFFF


@compile_inline
def _encode_narrow_fields(codes: Pointer, pairs: Pointer, divisor: int) -> None:
    """Set AVX2's fields after the `pairs` of a slot with the 64 `codes`."""
    square = np.float64(pairs[0] >> 16) ** 2
    for axis in range(SHORT_AXES, HEAD_AXES):
        square += int64(codes[axis]) ** 2
    pairs[SHORT_PAIR // 4] = int64(np.ceil(np.sqrt(square))) << 16 | divisor
    pairs[SHORT_OFFSETS // 4] = _compute_lane_offsets(codes, 0, SHORT_AXES)
    pairs[MIDDLE_OFFSETS // 4] = _compute_lane_offsets(codes, SHORT_AXES, HEAD_AXES)
    pairs[FIRST_OFFSETS // 4] = _compute_lane_offsets(codes, 0, HEAD_AXES)
    pairs[SECOND_OFFSETS // 4] = _compute_lane_offsets(codes, HEAD_AXES, PLANE_AXES)


@compile_inline
def encode_pairs(
    workspace: StructPointer,
    cell: StructPointer,
    slot_index: int,
    divisor: int,
) -> None:
    """Set the integer scan's fields of a slot whose stages are complete."""
    head_codes, bias = get_head_codes(workspace, slot_index), 0
    slot, pairs = get_plane_slot(head_codes), get_head_pairs(workspace, slot_index)
    slot.is_eligible = divisor > 0 and workspace.slots[slot_index].squared_norm == 0
    for stage in range(2):
        record = get_slot_stage(workspace, cell, stage, slot_index)
        tail = np.ceil(np.float64(record.tail_factor) / record.factor)
        if tail <= MAX_TAIL_CODE:
            pairs[stage] = int64(tail) << 16 | divisor
        else:
            slot.is_eligible = False
        codes = load_vector(get_slot_codes(record), HEAD_AXES)
        store_integers(head_codes + stage * HEAD_AXES, codes)
        bias += record.bias * (PRODUCT_OFFSET // CODE_OFFSET)
    if HAS_NARROW_SUMS:
        _encode_narrow_fields(head_codes, pairs, divisor)
    factor = get_slot_stage(workspace, cell, 0, slot_index).factor
    slot.scale, slot.inverse_unit = factor / -2, np.float32(-1) / factor
    slot.bias, slot.threshold_offset = bias, -bias - THRESHOLD_MARGIN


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
            choice.combinations[index].scale = get_plane_slot(head_codes).scale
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
            patch = convert_to_float(load_vector(head_codes, PLANE_AXES)) * plane_slot.scale
            term = reduce_sum(point * (patch - point * (NORMAL_SCALE / 2)))
            score_term = workspace.slots[first + index].term
            term -= REACH_FACTOR * score_term
            margin = RELATIVE_MARGIN * (anchors.max_square + reduce_sum(patch * patch))
            margin += RELATIVE_MARGIN * abs(score_term)
            plane_slot.term = term + (NORMAL_SCALE - 1) / 2 * mean_square - margin
            plane_slot.weights = weights
            if HAS_NARROW_SUMS:
                reach = REACH_FACTOR * (workspace.slots[first + index].limit + score_term)
                plane_slot.first_stage_term = plane_slot.term + FIRST_STAGE_SHARE * reach
                plane_slot.second_stage_term = plane_slot.term + SECOND_STAGE_SHARE * reach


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
    key_count, factor = NEAR_GROUP_COUNT * GROUP_HALVES, get_plane_slot(codes).scale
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
