"""The search kernel's outer loops: selecting cells and projecting queries into them."""

from __future__ import annotations

from typing import Any

import numpy as np
from numba import int64

from refbank.search.centers import CENTER_BATCH_ROWS, find_minimum_index, score_centers
from refbank.search.compiler import compile_entry_point, compile_function
from refbank.search.encoding import NIBBLE_MIDPOINT
from refbank.search.layout import (
    BOX_BLOCK_SIZE,
    CODE_OFFSET,
    LEAF_ROWS,
    PANEL_AXES,
    ROW_CODE_LIMIT,
)
from refbank.search.products import QUERY_CODE_LIMIT
from refbank.search.projection import (
    INFINITY,
    ROUND_UP,
    TILE_ROWS,
    balance_coordinates,
    compute_score_term,
    find_largest_magnitude,
    project_rows,
    quantize_values,
)
from refbank.search.refinement import update_bound, update_slot
from refbank.search.scan import (
    count_group_blocks,
    get_box_limit,
    measure_boxes,
    scan_chunk,
    seed_slots,
)
from refbank.search.simd import compare_at_most, find_first_bit, load_vector, store_vector
from refbank.search.structs import StructPointer, view_struct
from refbank.search.workspace import BATCH_QUERIES, SEARCH

MEMBER_WORDS = BATCH_QUERIES // 64
# The second round visits the cells whose squared center distance is within this factor of the
# nearest one, so that nearly every query has a tight bound before it meets all other cells.
NEAR_CELL_RATIO = np.float32(1.4)
# In a large chunk, leaves within this fraction of the squared bound are scanned first.
NEAR_LEAF_FRACTION = np.float32(0.1)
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
    slot.box_error = row.error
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
    rank = int64(cell.rank)
    scale = find_largest_magnitude(coordinates, rank) / np.float32(QUERY_CODE_LIMIT)
    codes = workspace.slot_codes + slot_index * rank
    code_sum, squared_norm, error = quantize_values(coordinates, rank, scale, codes)
    slot.factor, slot.bias = -2 * scale, -CODE_OFFSET * int(code_sum)
    slot.term = compute_score_term(squared_norm, row.residual_low, row.residual_high)
    slot.residual_factor, slot.error = -2 * row.residual_high, (error + row.error) * ROUND_UP
    update_slot(slot, workspace.queries[slot.query].bound)
    if cell.basis_start >= 0:
        offsets = projection.offsets + tile_row * width
        scale = find_largest_magnitude(offsets, width) / np.float32(ROW_CODE_LIMIT)
        codes = workspace.slot_offsets + slot_index * width
        code_sum, _, error = quantize_values(offsets, width, scale, codes)
        slot.nibble_factor, slot.nibble_bias = -2 * scale, -NIBBLE_MIDPOINT * code_sum
        slot.nibble_error = 2 * (error + slot.error) * ROUND_UP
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
        if is_near and segment_index == 0:
            seed_slots(search, partition, segment, cell_index, slot_count)
        has_near_pass = is_near and has_basis and leaf_count >= MIN_TWO_PASS_LEAVES
        for is_last_pass in (False, True):
            if search.is_seed_only if is_last_pass else not has_near_pass:
                continue
            for slot_index in range(slot_count):
                slot = workspace.slots[slot_index]
                slot.box_floor = slot.box_limit if is_last_pass and has_near_pass else -1
                slot.box_limit = get_box_limit(workspace, slot)
                if not is_last_pass:
                    slot.box_limit *= NEAR_LEAF_FRACTION
            scan_chunk(search, partition, segment, cell_index, slot_count)


@compile_function
def _score_cells(search: StructPointer) -> None:
    """Compute all center scores, and make each query a member of its nearest cell."""
    workspace, column_count = search.workspace, search.column_count
    for first in range(0, search.patch_count, CENTER_BATCH_ROWS):
        count, buffers = (
            min(CENTER_BATCH_ROWS, search.patch_count - first),
            workspace.center_buffers,
        )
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
            workspace.queries[index].nearest_center_score = scores[column]
            workspace.cell_members[column * MEMBER_WORDS + (index >> 6)] |= 1 << (index & 63)
            scores[column] = INFINITY


@compile_function
def _select_cells(search: StructPointer, is_near: bool) -> int:
    """Make each query a member of the unvisited cells whose ball is within its bound.

    Return the number of such pairs that are left for a later round because they are not near.
    """
    workspace, postponed_count = search.workspace, 0
    for index in range(search.patch_count):
        query, column = workspace.queries[index], 0
        scores = workspace.center_scores + index * search.column_count
        reach = query.bound + query.center_error
        near_limit = query.nearest_center_score * NEAR_CELL_RATIO if is_near else INFINITY
        for part_index in range(search.part_count):
            part = search.parts[part_index]
            for start in range(0, part.center_codes.block_count * LEAF_ROWS, LEAF_ROWS):
                block_scores = load_vector(scores + column, LEAF_ROWS)
                reaches = load_vector(part.radii + start, LEAF_ROWS) + reach
                within_reach = compare_at_most(block_scores, reaches * reaches)
                mask = within_reach & compare_at_most(block_scores, near_limit)
                postponed_count += mask != within_reach
                while mask:
                    cell = column + find_first_bit(mask)
                    mask &= mask - 1
                    workspace.cell_members[cell * MEMBER_WORDS + (index >> 6)] |= 1 << (index & 63)
                    scores[cell] = INFINITY
                column += LEAF_ROWS
    return postponed_count


@compile_entry_point
def search_batch(argument: Any) -> None:
    """Lower `distances` and set `row_ids` for at most `BATCH_QUERIES` patches."""
    search = view_struct(argument, SEARCH)
    workspace = search.workspace
    for index in range(search.patch_count):
        query = workspace.queries[index]
        query.distance, query.row_id = search.distances[index], search.row_ids[index]
        query.excluded_row_id, query.center_error = search.excluded_row_ids[index], 0
        update_bound(search, query)
    _score_cells(search)
    postponed_count = 1
    for round_index in range(1 if search.is_seed_only else 3):
        if postponed_count == 0:
            break
        if round_index > 0:
            postponed_count = _select_cells(search, round_index == 1)
        part_members = workspace.cell_members
        for part_index in range(search.part_count):
            part = search.parts[part_index]
            for cell_index in range(part.partition.cell_count):
                words, member_count = part_members + cell_index * MEMBER_WORDS, int64(0)
                for word_index in range((search.patch_count + 63) >> 6):
                    mask, words[word_index] = words[word_index], 0
                    while mask:
                        workspace.members[member_count] = 64 * word_index + find_first_bit(mask)
                        member_count += 1
                        mask &= mask - 1
                if member_count:
                    _search_cell(search, part, cell_index, member_count, round_index < 2)
            part_members = part_members + part.center_codes.block_count * LEAF_ROWS * MEMBER_WORDS
    for index in range(search.patch_count):
        query = workspace.queries[index]
        search.distances[index], search.row_ids[index] = query.distance, query.row_id
