"""Searches one cell: projects its member queries into slots, and scans its groups for them."""

from __future__ import annotations

import numpy as np
from numba import int64

from refbank.compute.compiler import (
    compile_function,
    compile_in_caller,
    compile_inline,
)
from refbank.compute.simd import (
    compare_at_most,
    load_vector,
    prefetch_bytes,
    store_vector,
)
from refbank.compute.structs import Pointer, StructPointer
from refbank.search.cpu.format.layout import (
    BOX_BLOCK_SIZE,
    CODE_OFFSET,
    PANEL_AXES,
    get_stage_axes,
    has_target,
)
from refbank.search.cpu.format.planes import bound_groups
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    ROUND_UP,
    TILE_ROWS,
    ZERO,
    balance_coordinates,
    compute_norm_bound,
    compute_score_term,
    project_rows,
    quantize_values,
)
from refbank.search.cpu.query.boxes import (
    count_box_axes,
    count_group_blocks,
    is_boxless,
    measure_boxes,
    prefetch_boxes,
    scan_chunk,
    seed_slots,
)
from refbank.search.cpu.query.plane_slots import (
    choose_head_scale,
    choose_head_unit,
    combine_anchors,
    encode_pairs,
)
from refbank.search.cpu.query.reach import update_box_limit, update_reach
from refbank.search.cpu.query.refinement import encode_offset
from refbank.search.cpu.query.rounds import HOME_ROUND, LAST_ROUND, NEAREST_ROUND
from refbank.search.cpu.query.stages import get_slot_codes
from refbank.search.cpu.query.subspaces import MIN_TESTED_MEMBERS, select_members
from refbank.search.cpu.query.workspace import (
    get_slot_stage,
)
from refbank.search.cpu.runtime.cancellation import poll_cancellation
from refbank.search.cpu.runtime.distances import compute_pointer_distance
from refbank.search.cpu.runtime.leaf_products import compute_query_scale

MAX_HOME_DISTANCE = (
    1.5  # In exclusion radii. A farther query has probably guessed the wrong home cell.
)
# A query's errors grow with its distance to a cell's center. Beyond these many cell radii, its
# score limit is taken relative to that distance, and a nearer point replaces it in box tests.
FAR_RATIO, MAX_BOX_RATIO = np.float32(3), np.float32(16)


@compile_inline
def _measure_offset(
    search: StructPointer, partition: StructPointer, cell_index: int, slot: StructPointer
) -> None:
    patch = search.patches + slot.query * search.dimension
    center = partition.centers + cell_index * partition.width
    norm = compute_pointer_distance(patch, center, search.dimension)
    slot.squared_norm = norm * norm


@compile_function
def _add_slot(
    search: StructPointer, subindex: StructPointer, cell_index: int, tile_row: int, slot_index: int
) -> bool:
    """Complete a slot from a row of the projection, unless no group is within its reach."""
    workspace = search.workspace
    projection, slot = workspace.projection, workspace.slots[slot_index]
    cell, width = subindex.partition.cells[cell_index], subindex.partition.width
    row, coordinates = projection.rows[tile_row], projection.coordinates + tile_row * width
    radius, box_scale = subindex.row_radii[cell_index], np.float32(1)
    slot.squared_norm, slot.norm, slot.cell_radius = 0, row.norm, radius
    if row.norm > MAX_BOX_RATIO * radius:
        box_scale = MAX_BOX_RATIO * radius / row.norm
        _measure_offset(search, subindex.partition, cell_index, slot)
    slot.residual_low = row.residual_low * box_scale
    slot.residual_high = row.residual_high * box_scale
    slot.box_scale, slot.box_error = box_scale, row.error * box_scale
    slot.box_axis_count = count_box_axes(cell)
    update_box_limit(workspace.queries[slot.query], slot)
    point = workspace.slot_points + slot_index * PANEL_AXES
    mask = int(search.schedule.round_index == HOME_ROUND)  # No box rules out a query's home.
    store_vector(point, load_vector(coordinates, PANEL_AXES) * box_scale)
    for segment_index in range(subindex.segment_count):
        segment = subindex.segments[segment_index]
        chunk = segment.chunks[cell_index]
        for block_index in range(count_group_blocks(chunk)):
            if mask:
                break
            block = segment.boxes + (chunk.box_start + block_index * BOX_BLOCK_SIZE)
            mask = compare_at_most(measure_boxes(block, point, slot), slot.box_limit)
    if not mask:
        return False

    if row.norm > FAR_RATIO * radius and slot.squared_norm == 0:
        _measure_offset(search, subindex.partition, cell_index, slot)
    balance_coordinates(coordinates)
    squared_norm = squared_error = unit = ZERO
    anchors, divisor = subindex.partition.anchors, 0
    if anchors.count:
        unit, divisor = choose_head_unit(anchors, coordinates)
    for stage in range(cell.stage_count - 1, -1, -1):
        first_axis, axis_count = get_stage_axes(cell, stage)
        values, record = (
            coordinates + first_axis,
            get_slot_stage(workspace, cell, stage, slot_index),
        )
        if stage > 1 or not anchors.count:
            scale = compute_query_scale(values, axis_count, ABSOLUTE_MARGIN)
        else:
            scale = choose_head_scale(values, unit)
        codes = get_slot_codes(record)
        code_sum, stage_square, error = quantize_values(values, axis_count, scale, codes)
        record.factor, record.bias = -2 * scale, -CODE_OFFSET * int(code_sum)
        record.tail_factor = -2 * compute_norm_bound(
            squared_norm + row.residual_high * row.residual_high
        )
        squared_norm, squared_error = squared_norm + stage_square, squared_error + error * error
    slot.term = compute_score_term(squared_norm, row.residual_low, row.residual_high)
    slot.residual_gap = max(row.residual_low - subindex.residual_radii[cell_index], ZERO)
    slot.error = (compute_norm_bound(squared_error) + row.error) * ROUND_UP
    update_reach(workspace, cell, slot_index)
    if anchors.count:
        encode_pairs(workspace, cell, slot_index, unit, divisor)
    slot.has_offset_codes, slot.seed_row = False, -1
    return True


@compile_inline
def _has_planes(subindex: StructPointer, cell_index: int, segment_index: int) -> bool:
    return bool(segment_index == 0 and cell_index == subindex.plane_cell)


@compile_in_caller
def prepare_slots(
    search: StructPointer,
    active: StructPointer,
    members: Pointer,
    start: int,
    end: int,
    is_split: bool,
) -> int:
    """Make seeded slots from `start` on for those of `members[start:end]` that reach the cell.

    Return the end of these slots. A split cell keeps one slot for each member; the remaining ones
    are within reach of no group.
    """
    workspace, round_index = search.workspace, search.schedule.round_index
    subindex, cell_index, slot_end = search.subindexes[active.subindex], int64(active.cell), start
    partition, segment = subindex.partition, subindex.segments[0]
    member_end = end
    member_count = search.schedule.split_member_count if is_split else end
    has_bounds = round_index > NEAREST_ROUND and not search.is_seed_only
    if has_bounds and subindex.coarse_number >= 0 and member_count >= MIN_TESTED_MEMBERS:
        member_end = start + select_members(
            search, subindex, cell_index, members + start, end - start
        )
    for first in range(start, member_end, TILE_ROWS):
        if poll_cancellation(search):
            return start
        count, tile = min(TILE_ROWS, member_end - first), members + first
        project_rows(partition, cell_index, search.patches, tile, count, workspace.projection)
        for tile_row in range(count):
            if first + TILE_ROWS + tile_row < member_end:
                patch = search.patches + tile[TILE_ROWS + tile_row] * search.dimension
                prefetch_bytes(patch, 4 * search.dimension)
            if round_index == HOME_ROUND:
                query, row = workspace.queries[tile[tile_row]], workspace.projection.rows[tile_row]
                if row.norm > MAX_HOME_DISTANCE * query.exclusion_radius:
                    query.home_column, query.exclusion_radius = -1, 0
                    continue
                query.exclusion_radius -= row.norm
            workspace.slots[slot_end].query = tile[tile_row]
            slot_end += _add_slot(search, subindex, cell_index, tile_row, slot_end)
    workspace.counters.projections += member_end - start
    workspace.counters.slots += slot_end - start
    if slot_end > start and segment.chunks[cell_index].leaf_count:
        has_planes, has_halves = _has_planes(subindex, cell_index, 0), False
        if has_planes:
            group_count = 0 if active.is_seed_only else segment.chunks[cell_index].group_count
            slot_count = search.schedule.split_member_count if is_split else slot_end
            has_halves = round_index != LAST_ROUND and has_target(segment.leaf_planes)
            bound_groups(
                search, subindex.planes, group_count, start, slot_end, slot_count, has_halves
            )
        if round_index != LAST_ROUND:
            seed_slots(
                search, partition, segment, cell_index, start, slot_end, has_planes, has_halves
            )
    if partition.anchors.count and not active.is_seed_only:
        combine_anchors(workspace, partition, start, slot_end)
    if is_split and not active.is_seed_only:
        for slot_index in range(slot_end, end):
            workspace.slots[slot_index].box_limit = np.nan
        # Encoding them on demand would be a race between the threads that scan.
        for slot_index in range(
            start, slot_end if partition.cells[cell_index].has_residuals else 0
        ):
            encode_offset(search, partition, cell_index, slot_index)
    return slot_end


@compile_in_caller
def scan_groups(
    search: StructPointer, active: StructPointer, start: int, end: int, slot_count: int
) -> None:
    """Scan a range of the cell's groups, which are numbered through all segments."""
    subindex, cell_index = search.subindexes[active.subindex], int64(active.cell)
    for segment_index in range(subindex.segment_count):
        segment = subindex.segments[segment_index]
        group_count = segment.chunks[cell_index].group_count
        first, last = max(start, 0), min(end, group_count)
        if first < last:
            search.workspace.is_first_segment = segment_index == 0
            has_planes = _has_planes(subindex, cell_index, segment_index)
            scan_chunk(
                search, subindex.partition, segment, cell_index, first, last, slot_count, has_planes
            )
        start, end = start - group_count, end - group_count


@compile_inline
def prefetch_cell(search: StructPointer, active: StructPointer, following: StructPointer) -> None:
    """Prefetch what a search of `active` reads first, and the chunks of `following`."""
    subindex, cell_index = search.subindexes[active.subindex], active.cell
    partition = subindex.partition
    next_cell_index = following.cell if following.subindex == active.subindex else cell_index
    search.workspace.projection.upcoming_basis_start = partition.cells[cell_index].basis_start
    prefetch_bytes(partition.cells[next_cell_index], 1)
    for segment_index in range(subindex.segment_count):
        segment = subindex.segments[segment_index]
        chunk = segment.chunks[cell_index]
        prefetch_bytes(segment.chunks[next_cell_index], 64)
        if chunk.leaf_count:
            prefetch_bytes(segment.leaves[chunk.leaf_start], 1)
            prefetch_bytes(segment.group_leaves + chunk.group_start, 1)
            prefetch_bytes(segment.live_masks + chunk.leaf_start, 1)
            prefetch_bytes(segment.codes + chunk.code_start, 1)
            if segment_index == 0 or not is_boxless(chunk, partition.cells[cell_index]):
                # The box of an only group is not needed at home, unlike those of its leaves.
                start = chunk.box_start + BOX_BLOCK_SIZE * (chunk.group_count == 1)
                prefetch_boxes(segment.boxes + start, partition.cells[cell_index])
    prefetch_bytes(partition.centers + cell_index * partition.width, 4 * partition.width)
