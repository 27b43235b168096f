"""Scans the int8 codes of queued leaves, one stage of axes after another."""

from __future__ import annotations

import numpy as np
from numba import int64

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import (
    Vector,
    compare_at_most,
    count_bits,
    load_vector,
    prefetch_units,
)
from refbank.compute.structs import Pointer, StructPointer, cast_pointer
from refbank.search.cpu.format.layout import (
    LEAF_ROWS,
    get_leaf_block,
    get_stage_axes,
    get_stage_offset,
)
from refbank.search.cpu.query.dense_refinement import DENSE_LEAF_COST, DENSE_SLOT_COST, refine_leaf
from refbank.search.cpu.query.refinement import append_candidates, refine_candidates
from refbank.search.cpu.query.stages import scan_stage
from refbank.search.cpu.query.workspace import (
    CANDIDATE_THRESHOLD,
    get_score_limit,
    get_slot_stage,
)
from refbank.search.cpu.runtime.cancellation import poll_cancellation

PREFETCH_DISTANCE_BYTES = 6144
# With fewer visitors, stages 1, 2 and 3 are rarely read, so they are not prefetched.
MIN_PREFETCH_VISITORS = 3, 8, 32


@compile_inline
def _count_prefetched_bytes(cell: StructPointer, visitor_count: int) -> int:
    for stage in range(1, cell.stage_count):
        if visitor_count < MIN_PREFETCH_VISITORS[stage - 1]:
            return int(get_stage_offset(stage, get_stage_axes(cell, stage)[0]))
    return int(cell.leaf_bytes)


@compile_inline
def _compute_scores(
    workspace: StructPointer, cell: StructPointer, block: Pointer, slot_index: int, sums: Pointer
) -> Vector:
    """Return the rows' scores from their `sums` after the last stage."""
    stage = cell.stage_count - 1
    header = block + get_stage_offset(stage, get_stage_axes(cell, stage)[0])
    factor = get_slot_stage(workspace, cell, stage, slot_index).tail_factor
    scores = load_vector(cast_pointer(header, np.float32), LEAF_ROWS) * factor
    return scores + load_vector(sums, LEAF_ROWS)


@compile_inline
def score_leaf(
    workspace: StructPointer,
    cell: StructPointer,
    leaf: StructPointer,
    block: Pointer,
    slot_index: int,
    upcoming: Pointer,
) -> Vector:
    """Return one slot's scores for the leaf's rows, and prefetch `upcoming`."""
    for stage in range(cell.stage_count):
        first_axis, axis_count = get_stage_axes(cell, stage)
        target = upcoming + get_stage_offset(stage - 1, first_axis)
        target_bytes = get_stage_offset(1, axis_count)
        slots = workspace.slot_numbers + slot_index
        scan_stage(workspace, cell, leaf, block, stage, slots, int64(1), target, target_bytes)
    return _compute_scores(
        workspace, cell, block, slot_index, workspace.scan_sums + slot_index * LEAF_ROWS
    )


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
        _compute_scores(workspace, cell, block, slot_index, sums),
    )
    record = get_slot_stage(workspace, cell, 0, slot_index)
    limit, seed_lane = get_score_limit(record, leaf.error), slot.seed_row - leaf.row_start
    seed_mask = workspace.is_first_segment << seed_lane if 0 <= seed_lane < LEAF_ROWS else 0
    return int(compare_at_most(scores, limit) & ~seed_mask)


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
        prefetch_units(blocks + visits[index].leaf * block_bytes, head_bytes)
    for index in range(visit_count):
        if poll_cancellation(search):
            return
        visit, upcoming = visits[index], visits[min(index + lead, visit_count - 1)]
        leaf_index, block = chunk.leaf_start + visit.leaf, blocks + visit.leaf * block_bytes
        leaf, target = segment.leaves[leaf_index], blocks + upcoming.leaf * block_bytes
        byte_count = _count_prefetched_bytes(cell, upcoming.end - upcoming.start)
        slots, count = workspace.visitors + visit.start, int64(visit.end - visit.start)
        counters.code_bytes += byte_count
        counters.leaf_scans += count
        for stage in range(cell.stage_count):
            counters.multiplications += count * LEAF_ROWS * get_stage_axes(cell, stage)[1]
            count = scan_stage(
                workspace, cell, leaf, block, stage, slots, count, target, byte_count
            )
            slots, byte_count = workspace.survivors, 0
            if not count:
                break
        saving = 0
        for position in range(count):
            slot_index = int64(slots[position])
            sums = workspace.scan_sums + slot_index * LEAF_ROWS
            rows = _select_rows(workspace, cell, leaf, block, slot_index, sums)
            rows &= segment.live_masks[leaf_index]
            workspace.row_masks[position] = rows
            saving += max(count_bits(rows) - DENSE_SLOT_COST, 0)
        if saving > DENSE_LEAF_COST and cell.has_residuals:
            refine_leaf(search, partition, segment, leaf, block, count)
        for position in range(count):
            slot_index, rows = int64(slots[position]), workspace.row_masks[position]
            sums = workspace.scan_sums + slot_index * LEAF_ROWS
            candidate_count = append_candidates(
                workspace, cell, leaf, block, slot_index, sums, rows, candidate_count
            )
        if candidate_count >= CANDIDATE_THRESHOLD:
            refine_candidates(search, partition, segment, cell_index, candidate_count)
            candidate_count = 0
    refine_candidates(search, partition, segment, cell_index, candidate_count)
