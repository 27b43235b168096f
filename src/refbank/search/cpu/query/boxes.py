"""Selects the leaves of one chunk by their boxes and planes."""

from __future__ import annotations

import numpy as np
from numba import int64

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import (
    Vector,
    compare_at_most,
    count_bits,
    create_zeros,
    find_first_bit,
    load_vector,
    mask_with_infinity,
    prefetch_bytes,
    reduce_minimum,
    select_by_mask,
    select_maximum,
    select_minimum,
)
from refbank.compute.structs import Pointer, StructPointer, cast_pointer
from refbank.search.cpu.format.layout import (
    BOX_BLOCK_SIZE,
    BOX_LANES,
    LEAF_ROWS,
    PANEL_AXES,
    get_group_leaves,
    get_leaf_block,
    has_target,
)
from refbank.search.cpu.format.projection import INFINITY, ZERO
from refbank.search.cpu.query.head_scan import scan_heads
from refbank.search.cpu.query.plane_slots import select_seed_leaves
from refbank.search.cpu.query.refinement import refine_candidates, verify_candidates
from refbank.search.cpu.query.scan import scan_visits, score_leaf
from refbank.search.cpu.query.workspace import (
    VISIT_THRESHOLD,
    VISITOR_THRESHOLD,
)
from refbank.search.cpu.runtime.cancellation import poll_cancellation

MIN_BOX_AXES = 8
SEED_LEAF_COUNT = 3
MAX_SEED_LEAF_COUNT, LEAVES_PER_SEED = 6, 3000  # with leaf planes
SEED_PREFETCH_BYTES = 2560
# A query needs no seed if it has a row within this fraction of its distance to the center.
SEEDED_BOUND_FRACTION = 0.25
# A chunk of at most this size is scanned without its leaves' boxes, which take half as much.
MAX_BOXLESS_BYTES = 4608


@compile_inline
def is_boxless(chunk: StructPointer, cell: StructPointer) -> bool:
    """Most chunks of added rows are: their few leaves span the whole cell, so no box prunes."""
    return bool(chunk.group_count == 1 and chunk.leaf_count * cell.leaf_bytes <= MAX_BOXLESS_BYTES)


@compile_inline
def count_group_blocks(chunk: StructPointer) -> int:
    """Return the number of box blocks that hold the chunk's group boxes."""
    return int((chunk.group_count + BOX_LANES - 1) >> 4)


@compile_inline
def count_box_axes(cell: StructPointer) -> int:
    """A leaf of a low rank spans nearly the whole cell along the later principal axes."""
    return MIN_BOX_AXES if cell.basis_start >= 0 and cell.stage_count == 1 else PANEL_AXES


@compile_inline
def prefetch_boxes(block: Pointer, cell: StructPointer) -> None:
    """Prefetch what `measure_boxes` reads of `block`."""
    prefetch_bytes(block, count_box_axes(cell) * 8 * BOX_LANES)
    prefetch_bytes(block + PANEL_AXES * 2 * BOX_LANES, 8 * BOX_LANES)


@compile_inline
def measure_boxes(block: Pointer, point: Pointer, slot: StructPointer) -> Vector:
    """Return the squared distances from a projected query to the 16 boxes of `block`."""
    bounds = block + PANEL_AXES * 2 * BOX_LANES
    below = load_vector(bounds, BOX_LANES) - slot.residual_high
    above = slot.residual_low - load_vector(bounds + BOX_LANES, BOX_LANES)
    gaps = select_maximum(select_maximum(below, above), ZERO)
    even, odd = gaps * gaps, create_zeros(BOX_LANES)
    for first in range(0, slot.box_axis_count, MIN_BOX_AXES):
        for index in range(MIN_BOX_AXES):
            bounds, value = block + (first + index) * 2 * BOX_LANES, point[first + index]
            nearest = select_maximum(load_vector(bounds, BOX_LANES), value)
            gaps = select_minimum(load_vector(bounds + BOX_LANES, BOX_LANES), nearest) - value
            even, odd = odd, even + gaps * gaps
    return even + odd


@compile_inline
def _queue_leaves(
    workspace: StructPointer,
    boxes: Pointer,
    slot_count: int,
    visit: StructPointer,
    visitor_count: int,
) -> tuple[int, int]:
    """Write from `visit` on the leaves of one group whose box passes for any of `group_slots`.

    Return the number of visits, whose leaves count from the group's first, and `visitor_count`.
    """
    group_slots, leaf_masks, leaves = workspace.group_slots, workspace.leaf_masks, 0
    for index in range(slot_count):
        slot_index = group_slots[index]
        slot = workspace.slots[slot_index]
        distances = measure_boxes(boxes, workspace.slot_points + slot_index * PANEL_AXES, slot)
        leaf_masks[index] = compare_at_most(distances, slot.box_limit)
        leaves |= leaf_masks[index]
    visit_count = count_bits(leaves)
    for index in range(visit_count):
        lane, visitors = find_first_bit(leaves), workspace.visitors + visitor_count
        leaves &= leaves - 1
        visit[index].leaf, visit[index].start = lane, visitor_count
        visitor_count += select_by_mask(visitors, group_slots, leaf_masks, 1 << lane, slot_count)
        visit[index].end = visitor_count
    return visit_count, visitor_count


@compile_inline
def _queue_group(
    workspace: StructPointer,
    leaf_count: int,
    slot_count: int,
    visit: StructPointer,
    visitor_count: int,
) -> tuple[int, int]:
    """Like `_queue_leaves`, but queue each of the group's leaves for all of `group_slots`."""
    for index in range(slot_count):
        workspace.visitors[visitor_count + index] = workspace.group_slots[index]
    for index in range(leaf_count):
        visit[index].leaf = index
        visit[index].start, visit[index].end = visitor_count, visitor_count + slot_count
    return leaf_count, visitor_count + slot_count


@compile_function
def scan_chunk(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    cell_index: int,
    group_start: int,
    group_end: int,
    slot_count: int,
    has_planes: bool,
) -> None:
    """For each slot, scan those leaves of the groups that its planes, or else its boxes, admit."""
    workspace, chunk = search.workspace, segment.chunks[cell_index]
    group_masks, group_slots = workspace.group_masks, workspace.group_slots
    block_count, boxes = count_group_blocks(chunk), segment.boxes + chunk.box_start
    group_leaves, leaves = (
        segment.group_leaves + chunk.group_start,
        segment.leaves[chunk.leaf_start],
    )
    cell = partition.cells[cell_index]
    visit_count = visitor_count = int64(0)
    for block_index in range(group_start >> 4, (group_end + BOX_LANES - 1) >> 4):
        groups, plane_bounds = 0, workspace.group_bounds + block_index * slot_count * BOX_LANES
        for slot_index in range(slot_count):
            slot = workspace.slots[slot_index]
            if has_planes and slot.box_scale == 1:
                distances = load_vector(plane_bounds + slot_index * BOX_LANES, BOX_LANES)
            elif chunk.group_count == 1 and not has_planes:  # Its leaves' boxes are tighter.
                distances = create_zeros(BOX_LANES)
            else:
                point = workspace.slot_points + slot_index * PANEL_AXES
                distances = measure_boxes(boxes + block_index * BOX_BLOCK_SIZE, point, slot)
            group_masks[slot_index] = compare_at_most(distances, slot.box_limit)
            groups |= group_masks[slot_index]
        first_group = block_index * BOX_LANES
        groups &= -1 << max(group_start - first_group, 0)
        groups &= (1 << min(group_end - first_group, BOX_LANES)) - 1
        if groups and has_target(segment.leaf_planes):
            scan_heads(search, partition, segment, first_group, groups, slot_count)
            remaining = 0
            for slot_index in range(slot_count):
                remaining |= group_masks[slot_index]
            groups &= remaining
        leaf_boxes = boxes + (block_count + block_index * BOX_LANES) * BOX_BLOCK_SIZE
        while groups:
            lane = find_first_bit(groups)
            groups &= groups - 1
            group, visit = first_group + lane, workspace.visits[visit_count]
            count = select_by_mask(
                group_slots, workspace.slot_numbers, group_masks, 1 << lane, slot_count
            )
            if not (has_planes or is_boxless(chunk, cell)):
                if groups:
                    prefetch_boxes(leaf_boxes + find_first_bit(groups) * BOX_BLOCK_SIZE, cell)
                block = leaf_boxes + lane * BOX_BLOCK_SIZE
                added_count, visitor_count = _queue_leaves(
                    workspace, block, count, visit, visitor_count
                )
            else:
                leaf_count = get_group_leaves(segment, chunk, group)[1]
                added_count, visitor_count = _queue_group(
                    workspace, leaf_count, count, visit, visitor_count
                )
            for index in range(added_count):
                visit[index].leaf += group_leaves[group]
                prefetch_bytes(leaves[visit[index].leaf], 1)
                prefetch_bytes(segment.live_masks + (chunk.leaf_start + visit[index].leaf), 1)
            visit_count += added_count
            if visit_count >= VISIT_THRESHOLD or visitor_count >= VISITOR_THRESHOLD:
                scan_visits(search, partition, segment, cell_index, visit_count)
                visit_count = visitor_count = 0
                if poll_cancellation(search):
                    return
    if visit_count:
        scan_visits(search, partition, segment, cell_index, visit_count)


@compile_function
def seed_slots(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    cell_index: int,
    slot_start: int,
    slot_end: int,
    has_planes: bool,
    has_near_groups: bool,
) -> None:
    """Verify, for each slot, the row with the lowest score in a few of the nearest leaves."""
    workspace, chunk = search.workspace, segment.chunks[cell_index]
    block_count, boxes = count_group_blocks(chunk), segment.boxes + chunk.box_start
    cell, visitors = partition.cells[cell_index], workspace.visitors
    seed_count = SEED_LEAF_COUNT
    if has_near_groups:
        is_partial = search.is_seed_only != 0 or search.sufficient_distance > 0
        seed_count = 2 + (0 if is_partial else chunk.leaf_count // LEAVES_PER_SEED)
        seed_count = min(seed_count, MAX_SEED_LEAF_COUNT)
    for slot_index in range(slot_start, slot_end):
        slot, point = workspace.slots[slot_index], workspace.slot_points + slot_index * PANEL_AXES
        query = workspace.queries[slot.query]
        for position in range(slot_index * seed_count, (slot_index + 1) * seed_count):
            visitors[position] = -1
        if query.row_id >= 0 and (
            has_near_groups or query.bound < SEEDED_BOUND_FRACTION * slot.norm
        ):
            continue
        if has_near_groups and slot.box_scale == 1:
            seeds = visitors + slot_index * seed_count
            if select_seed_leaves(workspace, partition, segment, slot_index, seeds, seed_count):
                continue
        is_anchored = has_planes and slot.box_scale == 1 and slot.anchor < chunk.group_count
        group, group_distance = slot.anchor if is_anchored else 0, INFINITY
        for block_index in range(0 if is_anchored or chunk.group_count == 1 else block_count):
            distances = measure_boxes(boxes + block_index * BOX_BLOCK_SIZE, point, slot)
            if compare_at_most(distances, group_distance):
                group_distance = reduce_minimum(distances)
                lane = find_first_bit(compare_at_most(distances, group_distance))
                group = block_index * BOX_LANES + lane
        distances = measure_boxes(boxes + (block_count + group) * BOX_BLOCK_SIZE, point, slot)
        remaining = compare_at_most(distances, slot.box_limit)
        for position in range(slot_index * seed_count, (slot_index + 1) * seed_count):
            if remaining:
                distances = mask_with_infinity(distances, remaining)
                lane = find_first_bit(compare_at_most(distances, reduce_minimum(distances)))
                remaining ^= 1 << lane
                visitors[position] = segment.group_leaves[chunk.group_start + group] + lane
                prefetch_bytes(segment.leaves[chunk.leaf_start + visitors[position]], 1)
                prefetch_bytes(segment.live_masks + (chunk.leaf_start + visitors[position]), 1)
                if slot_index == slot_start:
                    block = get_leaf_block(segment, chunk, cell, visitors[position])
                    prefetch_bytes(block, min(cell.leaf_bytes, SEED_PREFETCH_BYTES))
    count, total = int64(0), slot_end * seed_count
    for slot_index in range(slot_start, slot_end):
        if poll_cancellation(search):
            return
        slot, candidate = workspace.slots[slot_index], workspace.candidates[count]
        query = workspace.queries[slot.query]
        excluded_ids = query.excluded_row_id, query.smaller_excluded_row_id
        candidate.slot, candidate.score, product_term = slot_index, INFINITY, ZERO
        for position in range(slot_index * seed_count, (slot_index + 1) * seed_count):
            if visitors[position] < 0:
                break
            leaf_index = chunk.leaf_start + visitors[position]
            block = get_leaf_block(segment, chunk, cell, visitors[position])
            upcoming = get_leaf_block(segment, chunk, cell, visitors[min(position + 1, total - 1)])
            leaf, live_mask = segment.leaves[leaf_index], segment.live_masks[leaf_index]
            scores = score_leaf(workspace, cell, leaf, block, slot_index, upcoming)
            while live_mask:
                scores = mask_with_infinity(scores, live_mask)
                score = reduce_minimum(scores)
                if score >= candidate.score:
                    break
                lane = find_first_bit(compare_at_most(scores, score))
                if (
                    excluded_ids[0] < 0
                    or segment.row_ids[leaf.row_start + lane] not in excluded_ids
                ):
                    candidate.score, candidate.error = score, leaf.error
                    candidate.row = slot.seed_row = leaf.row_start + lane
                    product_term = workspace.scan_sums[slot_index * LEAF_ROWS + lane]
                    product_term -= cast_pointer(block, np.float32)[lane]
                    break
                live_mask ^= 1 << lane
        count += candidate.score < INFINITY
        if search.deferral.is_enabled and cell.has_residuals:  # as `append_candidates` does
            candidate.score = product_term
    if search.deferral.is_enabled:  # A seed's distance is then estimated from all of its codes.
        refine_candidates(search, partition, segment, cell_index, count)
    else:
        verify_candidates(search, segment, cell, count)
