"""The search kernel's outer loops: selecting cells and projecting queries into them."""

from __future__ import annotations

from typing import Any

import numpy as np
from numba import int64

from refbank.search.boxes import (
    count_group_blocks,
    get_box_limit,
    measure_boxes,
    scan_chunk,
    seed_slots,
)
from refbank.search.centers import CENTER_BATCH_ROWS, find_minimum_index, score_centers
from refbank.search.compiler import compile_entry_point, compile_function, compile_inline
from refbank.search.layout import (
    BOX_BLOCK_SIZE,
    CODE_OFFSET,
    LEAF_ROWS,
    PANEL_AXES,
)
from refbank.search.planes import bound_groups
from refbank.search.products import QUERY_CODE_LIMIT
from refbank.search.projection import (
    INFINITY,
    ROUND_DOWN,
    ROUND_UP,
    TILE_ROWS,
    ZERO,
    balance_coordinates,
    compute_score_term,
    find_largest_magnitude,
    measure_tail,
    project_rows,
    quantize_values,
)
from refbank.search.refinement import update_bound
from refbank.search.simd import (
    compare_at_most,
    find_first_bit,
    load_vector,
    prefetch_bytes,
    store_vector,
)
from refbank.search.structs import Pointer, StructPointer, view_struct
from refbank.search.workspace import BATCH_QUERIES, SEARCH

MEMBER_WORDS = BATCH_QUERIES // 64
# In a large chunk, leaves within this fraction of the squared bound are scanned first.
NEAR_LEAF_FRACTION = np.float32(0.005)
MIN_TWO_PASS_LEAVES = 256


@compile_function
def _add_slot(
    workspace: StructPointer, part: StructPointer, cell_index: int, tile_row: int, slot_index: int
) -> bool:
    """Complete a slot from a row of the projection, unless no group is within its reach."""
    projection, slot = workspace.projection, workspace.slots[slot_index]
    cell, width = part.partition.cells[cell_index], part.partition.width
    row, coordinates = projection.rows[tile_row], projection.coordinates + tile_row * width
    slot.residual_low, slot.residual_high = row.residual_low, row.residual_high
    slot.box_error, slot.norm = row.error, row.norm
    limit, mask = get_box_limit(workspace, slot), 0
    for segment_index in range(part.segment_count):
        segment = part.segments[segment_index]
        chunk = segment.chunks[cell_index]
        for block_index in range(count_group_blocks(chunk)):
            if mask:
                break
            block = segment.boxes + (chunk.box_start + block_index * BOX_BLOCK_SIZE)
            mask = compare_at_most(measure_boxes(block, coordinates, slot), limit)
    if not mask:
        return False

    store_vector(workspace.slot_points + slot_index * PANEL_AXES, load_vector(coordinates, 16))
    balance_coordinates(coordinates)
    rank = cell.rank
    scale = find_largest_magnitude(coordinates, rank) / np.float32(QUERY_CODE_LIMIT)
    codes = workspace.slot_codes + slot_index * rank
    code_sum, squared_norm, error = quantize_values(coordinates, rank, scale, codes)
    slot.factor, slot.bias = -2 * scale, -CODE_OFFSET * int(code_sum)
    slot.term = compute_score_term(squared_norm, row.residual_low, row.residual_high)
    slot.residual_factor, slot.error = -2 * row.residual_high, (error + row.error) * ROUND_UP
    slot.reach = workspace.queries[slot.query].bound + slot.error
    if cell.prefix_bytes:
        tail_sum, tail_norm = measure_tail(codes, rank, scale, row.residual_high)
        slot.head_bias, slot.tail_factor = -CODE_OFFSET * int(code_sum - tail_sum), -2 * tail_norm
    slot.has_offset_codes = False
    return True


@compile_function
def _search_cell(
    search: StructPointer, part: StructPointer, cell_index: int, member_count: int, is_near: bool
) -> None:
    """Search one cell in all segments for the queries in `workspace.members`."""
    workspace, partition, slot_count = search.workspace, part.partition, int64(0)
    for first in range(0, member_count, TILE_ROWS):
        count, members = min(TILE_ROWS, member_count - first), workspace.members + first
        project_rows(partition, cell_index, search.patches, members, count, workspace.projection)
        for tile_row in range(count):
            workspace.slots[slot_count].query = members[tile_row]
            slot_count += _add_slot(workspace, part, cell_index, tile_row, slot_count)
    workspace.counters.projections += member_count
    workspace.counters.slots += slot_count
    if slot_count == 0:
        return
    has_basis = partition.cells[cell_index].basis_start >= 0
    for segment_index in range(part.segment_count):
        segment = part.segments[segment_index]
        leaf_count = segment.chunks[cell_index].leaf_count
        if leaf_count == 0:
            continue
        has_planes = segment_index == 0 and cell_index == part.plane_cell
        if has_planes:
            bound_groups(search, part.planes, slot_count)
        if is_near and segment_index == 0:
            seed_slots(search, partition, segment, cell_index, slot_count, has_planes)
        has_near_pass = is_near and has_basis and leaf_count >= MIN_TWO_PASS_LEAVES
        for is_last_pass in (False, True):
            if search.is_seed_only if is_last_pass else not has_near_pass:
                continue
            for slot_index in range(slot_count):
                slot = workspace.slots[slot_index]
                # The passes overlap, because a group's bound may round above that of its leaf.
                is_second_pass = is_last_pass and has_near_pass
                slot.box_floor = slot.box_limit * ROUND_DOWN if is_second_pass else -1
                slot.box_limit = get_box_limit(workspace, slot)
                if not is_last_pass:
                    slot.box_limit *= NEAR_LEAF_FRACTION
            scan_chunk(search, partition, segment, cell_index, slot_count, has_planes)


@compile_inline
def _add_members(
    members: Pointer, query_index: int, scores: Pointer, column: int, mask: int
) -> None:
    """Add the query to the cells `column + i` for each bit i of `mask`, and mark them as taken."""
    while mask:
        cell = column + find_first_bit(mask)
        mask &= mask - 1
        members[cell * MEMBER_WORDS + (query_index >> 6)] |= 1 << (query_index & 63)
        scores[cell] = INFINITY


@compile_inline
def _select_cells(
    search: StructPointer, members: Pointer, query_index: int, reach: np.float32
) -> bool:
    """Add the query to each untaken cell whose ball is within `reach`; return whether any is."""
    scores, masks = search.workspace.center_scores + query_index * search.column_count, 0
    for column in range(0, search.column_count, LEAF_ROWS):
        reaches = load_vector(search.workspace.radii + column, LEAF_ROWS) + reach
        mask = compare_at_most(load_vector(scores + column, LEAF_ROWS), reaches * reaches)
        _add_members(members, query_index, scores, column, mask)
        masks |= mask
    return masks != 0


@compile_function
def _score_cells(search: StructPointer, first_round: Pointer, second_round: Pointer) -> None:
    """Compute all center scores, and choose the cells of the first two rounds.

    The second round has the balls that contain the query. The first has its nearest cell, unless
    only other balls contain it. Nearly every query then has its final bound before the third
    round tests all remaining cells against it.
    """
    workspace, column_count = search.workspace, search.column_count
    buffers = workspace.center_buffers
    for first in range(0, search.patch_count, CENTER_BATCH_ROWS):
        count = min(CENTER_BATCH_ROWS, search.patch_count - first)
        scores = workspace.center_scores + first * column_count
        patches = search.patches + first * search.dimension
        for part_index in range(search.part_count):
            center_codes = search.parts[part_index].center_codes
            score_centers(center_codes, patches, count, buffers, scores, column_count)
            scores = scores + center_codes.block_count * LEAF_ROWS
            for index in range(count):
                query = workspace.queries[first + index]
                query.center_error = max(query.center_error, buffers.rows[index].error)
        for index in range(first, first + count):
            scores = workspace.center_scores + index * column_count
            column = find_minimum_index(scores, column_count)
            is_inside = scores[column] <= workspace.radii[column] * workspace.radii[column]
            scores[column] = INFINITY
            is_contained = _select_cells(search, second_round, index, ZERO)
            members = second_round if is_contained and not is_inside else first_round
            _add_members(members, index, scores, column, 1)


@compile_function
def _search_cells(search: StructPointer, members: Pointer, is_near: bool) -> None:
    """Search every cell that has members, and clear its member bits."""
    workspace, word_count = search.workspace, (search.patch_count + 63) >> 6
    active_cells = workspace.active_cells
    for part_index in range(search.part_count):
        part, active_count = search.parts[part_index], 0
        partition = part.partition
        for cell_index in range(partition.cell_count):
            mask = 0
            for word_index in range(MEMBER_WORDS):
                mask |= members[cell_index * MEMBER_WORDS + word_index]
            if mask:
                active_cells[active_count] = cell_index
                active_count += 1
        for position in range(active_count):
            cell_index, member_count = active_cells[position], int64(0)
            words = members + cell_index * MEMBER_WORDS
            for word_index in range(word_count):
                mask, words[word_index] = words[word_index], 0
                while mask:
                    query_index = 64 * word_index + find_first_bit(mask)
                    mask &= mask - 1
                    workspace.members[member_count] = query_index
                    member_count += workspace.queries[query_index].bound >= 0
            for index in range(min(member_count, TILE_ROWS)):
                patch = search.patches + workspace.members[index] * search.dimension
                prefetch_bytes(patch, 4 * search.dimension)
            upcoming = active_cells[min(position + 1, active_count - 1)]
            workspace.projection.upcoming_basis_start = partition.cells[upcoming].basis_start
            prefetch_bytes(partition.centers + upcoming * partition.width, 4 * partition.width)
            for segment_index in range(part.segment_count):
                segment = part.segments[segment_index]
                chunk = segment.chunks[cell_index]
                prefetch_bytes(segment.chunks[upcoming], 64)
                if chunk.leaf_count:
                    prefetch_bytes(segment.boxes + chunk.box_start, 4 * BOX_BLOCK_SIZE)
                    prefetch_bytes(segment.leaves[chunk.leaf_start], 128)
                    prefetch_bytes(segment.group_leaves + chunk.group_start, 1)
                    prefetch_bytes(segment.live_masks + chunk.leaf_start, 128)
            _search_cell(search, part, cell_index, member_count, is_near)
        members = members + part.center_codes.block_count * LEAF_ROWS * MEMBER_WORDS


@compile_entry_point
def search_batch(argument: Any) -> None:
    """Lower `distances` and set `row_ids` for at most `BATCH_QUERIES` patches."""
    search = view_struct(argument, SEARCH)
    workspace, column = search.workspace, 0
    for part_index in range(search.part_count):
        part = search.parts[part_index]
        for start in range(0, part.center_codes.block_count * LEAF_ROWS, LEAF_ROWS):
            store_vector(workspace.radii + column, load_vector(part.radii + start, LEAF_ROWS))
            column += LEAF_ROWS
    for index in range(search.patch_count):
        query = workspace.queries[index]
        query.distance, query.row_id = search.distances[index], search.row_ids[index]
        query.excluded_row_id, query.center_error = search.excluded_row_ids[index], 0
        update_bound(search, query)
    members, round_size = workspace.cell_members, search.column_count * MEMBER_WORDS
    _score_cells(search, members, members + round_size)
    for round_index in range(2 if search.is_seed_only else 3):
        for index in range(search.patch_count if round_index == 2 else 0):
            query = workspace.queries[index]
            _select_cells(search, members, index, query.bound + query.center_error)
        _search_cells(search, members + (round_index & 1) * round_size, round_index < 2)
    for index in range(search.patch_count):
        query = workspace.queries[index]
        search.distances[index], search.row_ids[index] = query.distance, query.row_id
