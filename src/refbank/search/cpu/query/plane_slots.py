"""Completes the slots of a cell with anchors, for its leaf planes and its integer scan."""

from __future__ import annotations

import numpy as np
from numba import int32, int64, uint16

from refbank.search.cpu.format.anchors import TILE_POINTS, choose_anchors, compute_anchor_bias
from refbank.search.cpu.format.centers import find_minimum_index
from refbank.search.cpu.format.layout import (
    ANCHOR_WEIGHT_SUM,
    BLOCK_CENTERS,
    BLOCK_FACTORS,
    BLOCK_HALVES,
    CENTER_TERM_VECTOR,
    CODE_OFFSET,
    COMBINED_ANCHORS,
    HEAD_AXES,
    HEAD_STAGE_COUNT,
    HEAD_STAGE_ENDS,
    HEAD_STAGE_STARTS,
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
    ZERO,
)
from refbank.search.cpu.query.stages import get_slot_codes
from refbank.search.cpu.query.workspace import (
    HEAD_SECTION_BYTES,
    HEAD_STAGE,
    get_head_codes,
    get_head_stages,
    get_plane_slot,
    get_slot_stage,
)
from refbank.search.cpu.runtime.compiler import compile_function, compile_inline
from refbank.search.cpu.runtime.head_products import HAS_NARROW_SUMS, PRODUCT_OFFSET, store_integers
from refbank.search.cpu.runtime.leaf_products import compute_query_scale
from refbank.search.cpu.runtime.products import multiply_tile
from refbank.search.cpu.runtime.simd import (
    compare_at_most,
    convert_to_float,
    create_zeros,
    load_vector,
    mask_with_infinity,
    prefetch_bytes,
    reduce_sum,
    store_vector,
)
from refbank.search.cpu.runtime.structs import Pointer, StructPointer, cast_pointer

MAX_SCALE_DIVISOR = 1024


@compile_inline
def choose_head_scale(anchors: StructPointer, coordinates: Pointer) -> tuple[np.float32, int]:
    """Return the scale of the first two stages, and how many times it fits in the `scale_unit`.

    With an integer ratio, one int16 of each row gives its term in every patch's unit. The ratio
    is 0 for a patch that is too large for the integer scan.
    """
    scale = compute_query_scale(coordinates, PLANE_AXES, ABSOLUTE_MARGIN)
    if HAS_NARROW_SUMS:  # This stage lies across two of the blocks whose sums that scale limits.
        start, end = HEAD_STAGE_STARTS[1], HEAD_STAGE_ENDS[1]
        scale = max(scale, compute_query_scale(coordinates + start, end - start, ABSOLUTE_MARGIN))
    ratio = np.float64(anchors.scale_unit) / scale
    if not ratio >= 2:
        return scale, int64(0)
    divisor = int64(min(ratio, MAX_SCALE_DIVISOR))
    return np.float32(np.float64(anchors.scale_unit) / divisor), divisor


@compile_inline
def _pack_words(low: int, high: int) -> int:
    return high << 16 | low & 0xFFFF


@compile_function
def encode_head_stages(
    workspace: StructPointer, cell: StructPointer, slot_index: int, divisor: int
) -> None:
    """Set the integer scan's fields of a slot whose stages are complete."""
    codes, first = (
        get_head_codes(workspace, slot_index),
        get_slot_stage(workspace, cell, 0, slot_index),
    )
    slot, second = get_plane_slot(codes), get_slot_stage(workspace, cell, 1, slot_index)
    store_integers(codes, load_vector(get_slot_codes(first), HEAD_AXES))
    store_integers(codes + HEAD_AXES, load_vector(get_slot_codes(second), HEAD_AXES))
    slot.scale, slot.inverse_unit = first.factor / -2, np.float32(-1) / first.factor
    slot.bias = first.bias + second.bias
    slot.is_eligible = divisor > 0 and workspace.slots[slot_index].squared_norm == 0
    values = convert_to_float(load_vector(codes, PLANE_AXES))
    last_tail, tail_square = (
        np.float64(second.tail_factor) / first.factor,
        reduce_sum(values * values),
    )
    previous, offset = divisor, 0
    for stage in range(HEAD_STAGE_COUNT):
        target = get_head_stages(workspace, slot_index) + stage * HEAD_SECTION_BYTES
        start, low_sum, high_sum = HEAD_STAGE_STARTS[stage], 0, 0
        for axis in range(start, HEAD_STAGE_ENDS[stage]):
            target[axis - start] = code = codes[axis]
            tail_square -= code * code
            low_sum, high_sum = (
                low_sum + (0 if axis & 2 else code),
                high_sum + (code if axis & 2 else 0),
            )
        tail, record = (
            np.ceil(np.sqrt(last_tail * last_tail + tail_square)),
            cast_pointer(target, HEAD_STAGE),
        )
        if not tail <= MAX_TAIL_CODE:
            slot.is_eligible = False
            return
        record.factors, previous = _pack_words(-previous, int64(tail)), int64(tail)
        record.offset = offset = offset + PRODUCT_OFFSET * (low_sum + high_sum)
        if HAS_NARROW_SUMS:
            record.offset = _pack_words(-CODE_OFFSET * low_sum, -CODE_OFFSET * high_sum)
    slot.last_factors, slot.last_bias = _pack_words(divisor, -previous), -offset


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
    key_count, factor = NEAR_GROUP_COUNT * BLOCK_HALVES, get_plane_slot(codes).scale
    bias = int32(2 * compute_anchor_bias(codes))
    for index in range(NEAR_GROUP_COUNT):
        if groups[index] < chunk.group_count:
            prefetch_bytes(blocks + groups[index] * block_bytes, BLOCK_FACTORS)
    for index in range(NEAR_GROUP_COUNT):
        scores, group = create_zeros(BLOCK_HALVES) + INFINITY, int64(groups[index])
        if group < chunk.group_count:
            block = blocks + group * block_bytes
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
        leaves[rank] = segment.group_leaves[groups[best // BLOCK_HALVES]] + best % BLOCK_HALVES // 2
        prefetch_bytes(segment.leaves[leaves[rank]], 1)
        prefetch_bytes(segment.live_masks + leaves[rank], 1)
    return True
