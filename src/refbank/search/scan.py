"""Scans the int8 codes of queued leaves, one stage of axes after another."""

from __future__ import annotations

import numpy as np
from numba import int64

from refbank.search.compiler import compile_function, compile_inline
from refbank.search.layout import (
    HEAD_AXES,
    LEAF_ROWS,
    LEAF_VECTOR_BYTES,
    get_leaf_block,
    get_leaf_scales,
    get_stage_axes,
    get_stage_offset,
)
from refbank.search.products import multiply_tile
from refbank.search.refinement import append_candidates, refine_candidates
from refbank.search.simd import (
    Vector,
    compare_at_most,
    convert_to_float,
    count_bits,
    find_first_bit,
    fold_minimum,
    load_vector,
    prefetch_bytes,
    store_vector,
)
from refbank.search.structs import Pointer, StructPointer, cast_pointer
from refbank.search.workspace import BATCH_QUERIES, CANDIDATE_THRESHOLD, SCAN_VISITORS

PREFETCH_DISTANCE_BYTES = 6144
PREFETCH_TILES = 8
# With fewer visitors, a leaf's later stages are rarely read, so they are not prefetched.
MIN_PREFETCH_VISITORS = 4


@compile_inline
def _test_rows(
    integers: Vector,
    slot: StructPointer,
    stage: StructPointer,
    leaf_values: tuple[np.float32, np.float32, Pointer],
    previous_sums: Pointer,
    sums: Pointer,
) -> int:
    """Write the sums after this stage. Return -1 if any row is within reach, and otherwise 0."""
    scale, error, tail_norms = leaf_values
    values = convert_to_float(integers) * (stage.factor * scale)
    values += load_vector(previous_sums, LEAF_ROWS)
    scores, reach = (
        load_vector(tail_norms, LEAF_ROWS) * stage.tail_factor + values,
        slot.reach + error,
    )
    passes = compare_at_most(fold_minimum(scores), reach * reach - slot.term) != 0
    store_vector(sums, values)
    return -int(passes)


@compile_inline
def scan_stage(
    workspace: StructPointer,
    leaf: StructPointer,
    block: Pointer,
    visitors: Pointer,
    mask: int,
    prefetch_start: Pointer,
    prefetch_stride: int,
    stage: int,
    first_axis: int,
    axis_count: int,
) -> int:
    """Scan one stage of a leaf for each slot `visitors[i]` with bit i in `mask`.

    Row i of `workspace.scan_sums` accumulates the rows' own terms and their products with that
    slot. Return the mask of the visitors that still have a row within reach.
    """
    header = block + get_stage_offset(stage, first_axis)
    matrix, step_count = header + LEAF_VECTOR_BYTES, axis_count >> 2
    values = get_leaf_scales(leaf)[stage], leaf.error, cast_pointer(header, np.float32)
    slots, stages = workspace.slots, workspace.slot_stages[stage * BATCH_QUERIES]
    codes, sums = workspace.slot_codes + first_axis * BATCH_QUERIES, workspace.scan_sums
    previous, stride = (sums, LEAF_ROWS) if stage else (cast_pointer(block, np.float32), 0)
    passed = tile_count = 0
    while mask:
        second_mask = mask & (mask - 1)
        third_mask = second_mask & (second_mask - 1)
        fourth_mask = third_mask & (third_mask - 1)
        i = find_first_bit(mask)
        a = visitors[i]
        if third_mask:
            # Without a fourth visitor, the third is repeated into the spare row 64 of the sums.
            j, k, m = (
                find_first_bit(second_mask),
                find_first_bit(third_mask),
                find_first_bit(fourth_mask),
            )
            b, c, d = visitors[j], visitors[k], visitors[m if fourth_mask else k]
            tile = multiply_tile(
                matrix,
                LEAF_ROWS,
                step_count,
                (
                    codes + a * axis_count,
                    codes + b * axis_count,
                    codes + c * axis_count,
                    codes + d * axis_count,
                ),
                (stages[a].bias, stages[b].bias, stages[c].bias, stages[d].bias),
                prefetch_start,
                prefetch_stride,
            )
            remaining = fourth_mask & (fourth_mask - 1)
            passed |= (mask ^ second_mask) & _test_rows(
                tile[0], slots[a], stages[a], values, previous + i * stride, sums + i * LEAF_ROWS
            )
            passed |= (second_mask ^ third_mask) & _test_rows(
                tile[1], slots[b], stages[b], values, previous + j * stride, sums + j * LEAF_ROWS
            )
            passed |= (third_mask ^ fourth_mask) & _test_rows(
                tile[2], slots[c], stages[c], values, previous + k * stride, sums + k * LEAF_ROWS
            )
            passed |= (fourth_mask ^ remaining) & _test_rows(
                tile[3], slots[d], stages[d], values, previous + m * stride, sums + m * LEAF_ROWS
            )
        else:
            query, bias, remaining = (codes + a * axis_count,), (stages[a].bias,), second_mask
            (single,) = multiply_tile(
                matrix, LEAF_ROWS, step_count, query, bias, prefetch_start, prefetch_stride
            )
            passed |= (mask ^ remaining) & _test_rows(
                single, slots[a], stages[a], values, previous + i * stride, sums + i * LEAF_ROWS
            )
        mask, tile_count = remaining, tile_count + 1
        prefetch_stride *= tile_count < PREFETCH_TILES
        prefetch_start = prefetch_start + axis_count * prefetch_stride
    return passed


@compile_inline
def compute_scores(
    workspace: StructPointer, cell: StructPointer, block: Pointer, slot_index: int, sums: Pointer
) -> Vector:
    """Return the rows' squared code distances from their `sums` after the last stage."""
    stage = cell.stage_count - 1
    header = block + get_stage_offset(stage, get_stage_axes(cell, stage)[0])
    factor = workspace.slot_stages[stage * BATCH_QUERIES + slot_index].tail_factor
    scores = load_vector(cast_pointer(header, np.float32), LEAF_ROWS) * factor
    return scores + load_vector(sums, LEAF_ROWS) + workspace.slots[slot_index].term


@compile_inline
def _select_rows(
    workspace: StructPointer,
    cell: StructPointer,
    leaf: StructPointer,
    block: Pointer,
    slot_index: int,
    sums: Pointer,
) -> int:
    """Return the mask of the leaf's rows that are within the slot's reach, except for its seed."""
    slot, scores = (
        workspace.slots[slot_index],
        compute_scores(workspace, cell, block, slot_index, sums),
    )
    reach, seed_lane = slot.reach + leaf.error, slot.seed_row - leaf.row_start
    seed_mask = 1 << seed_lane if 0 <= seed_lane < LEAF_ROWS else 0
    return int(compare_at_most(scores, reach * reach) & ~seed_mask)


@compile_function
def scan_visits(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    cell_index: int,
    visit_count: int,
) -> None:
    """Scan each leaf in the visit queue once, for all of its slots."""
    workspace, chunk = search.workspace, segment.chunks[cell_index]
    visits, cell, counters = workspace.visits, partition.cells[cell_index], workspace.counters
    block_bytes, blocks = int64(cell.leaf_bytes), get_leaf_block(segment, chunk, cell, 0)
    head_axes = get_stage_axes(cell, 0)[1]
    head_bytes, candidate_count = get_stage_offset(1, head_axes), int64(0)
    lead = 1 + PREFETCH_DISTANCE_BYTES // head_bytes
    for index in range(min(lead, visit_count)):
        prefetch_bytes(blocks + visits[index].leaf * block_bytes, head_bytes)
    for index in range(visit_count):
        visit, upcoming = visits[index], visits[min(index + lead, visit_count - 1)]
        leaf_index, block = chunk.leaf_start + visit.leaf, blocks + visit.leaf * block_bytes
        leaf, target = segment.leaves[leaf_index], blocks + upcoming.leaf * block_bytes
        is_busy = upcoming.end - upcoming.start >= MIN_PREFETCH_VISITORS
        byte_count = block_bytes if is_busy else head_bytes
        # The first tiles of this leaf prefetch a later one, at most a line per line that they read.
        line_count = head_axes * min(PREFETCH_TILES, (visit.end - visit.start + 3) >> 2)
        stride = min(64, 1 + byte_count // line_count)
        excess_bytes = max(0, byte_count - 64 * line_count)
        prefetch_bytes(target, excess_bytes)
        target = target + excess_bytes
        for first in range(visit.start, visit.end, SCAN_VISITORS):
            visitors = workspace.visitors + first
            mask = ~(-2 << (min(SCAN_VISITORS, visit.end - first) - 1))
            for stage in range(cell.stage_count):
                first_axis, axis_count = get_stage_axes(cell, stage)
                counters.multiplications += count_bits(mask) * LEAF_ROWS * axis_count
                arguments = (
                    workspace,
                    leaf,
                    block,
                    visitors,
                    mask,
                    target,
                    stride,
                    stage,
                    first_axis,
                )
                if axis_count == HEAD_AXES:  # The constant lets the compiler unroll the usual case.
                    mask = scan_stage(*arguments, int64(HEAD_AXES))
                else:
                    mask = scan_stage(*arguments, axis_count)
                stride = 0
                if not mask:
                    break
            while mask:
                position = find_first_bit(mask)
                mask &= mask - 1
                slot_index, sums = visitors[position], workspace.scan_sums + position * LEAF_ROWS
                rows = _select_rows(workspace, cell, leaf, block, slot_index, sums)
                rows &= segment.live_masks[leaf_index]
                candidate_count = append_candidates(
                    workspace,
                    partition,
                    segment,
                    leaf,
                    block,
                    slot_index,
                    sums,
                    rows,
                    candidate_count,
                )
            if candidate_count >= CANDIDATE_THRESHOLD:
                refine_candidates(search, partition, segment, cell_index, candidate_count)
                candidate_count = 0
        counters.code_bytes += byte_count
        counters.leaf_scans += visit.end - visit.start
    refine_candidates(search, partition, segment, cell_index, candidate_count)
