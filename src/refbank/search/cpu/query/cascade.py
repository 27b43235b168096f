"""The search kernel's outer loops: selecting cells and projecting queries into them."""

from __future__ import annotations

from typing import Any

import numpy as np
from numba import int64

from refbank.search.cpu.format.centers import CENTER_BATCH_ROWS, find_minimum_index, score_centers
from refbank.search.cpu.format.homes import guess_homes
from refbank.search.cpu.format.layout import (
    BOX_BLOCK_SIZE,
    CODE_OFFSET,
    LEAF_ROWS,
    PANEL_AXES,
    get_stage_axes,
)
from refbank.search.cpu.format.planes import bound_groups
from refbank.search.cpu.format.projection import (
    INFINITY,
    ROUND_UP,
    TILE_ROWS,
    ZERO,
    balance_coordinates,
    compute_norm_bound,
    compute_score_term,
    find_largest_magnitude,
    project_rows,
    quantize_values,
)
from refbank.search.cpu.format.separators import bound_cells
from refbank.search.cpu.query.boxes import (
    count_group_blocks,
    measure_boxes,
    scan_chunk,
    seed_slots,
)
from refbank.search.cpu.query.refinement import update_bound, update_box_limit, update_reach
from refbank.search.cpu.query.stages import get_slot_codes
from refbank.search.cpu.query.workspace import BATCH_QUERIES, SEARCH, get_slot_stage
from refbank.search.cpu.runtime.cancellation import poll_cancellation
from refbank.search.cpu.runtime.compiler import (
    compile_entry_point,
    compile_function,
    compile_in_caller,
    compile_inline,
)
from refbank.search.cpu.runtime.distances import compute_pointer_distance
from refbank.search.cpu.runtime.products import QUERY_CODE_LIMIT
from refbank.search.cpu.runtime.simd import (
    compare_at_most,
    find_first_bit,
    load_vector,
    prefetch_bytes,
    store_vector,
)
from refbank.search.cpu.runtime.structs import Pointer, StructPointer, view_struct

MEMBER_WORDS = BATCH_QUERIES // 64
MIN_DEFERRED_LEAVES = 256
MAX_HOME_DISTANCE = (
    1.5  # In exclusion radii. A farther query has probably guessed the wrong home cell.
)
# A query's errors grow with its distance to a cell's center. Beyond these many cell radii, its
# score limit is taken relative to that distance, and a nearer point replaces it in box tests.
FAR_RATIO, MAX_BOX_RATIO = np.float32(3), np.float32(16)
# A query searches its home cell, its nearest cell, the balls that contain it, and then the rest.
HOME_ROUND, NEAREST_ROUND, CONTAINING_ROUND, LAST_ROUND = range(4)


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
    update_box_limit(workspace.queries[slot.query], slot)
    point, mask = workspace.slot_points + slot_index * PANEL_AXES, 0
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
    squared_norm = squared_error = ZERO
    for stage in range(cell.stage_count - 1, -1, -1):
        first_axis, axis_count = get_stage_axes(cell, stage)
        values, record = (
            coordinates + first_axis,
            get_slot_stage(workspace, cell, stage, slot_index),
        )
        scale = find_largest_magnitude(values, axis_count) / np.float32(QUERY_CODE_LIMIT)
        codes = get_slot_codes(record)
        code_sum, stage_square, error = quantize_values(values, axis_count, scale, codes)
        record.factor, record.bias = -2 * scale, -CODE_OFFSET * int(code_sum)
        record.tail_factor = -2 * compute_norm_bound(
            squared_norm + row.residual_high * row.residual_high
        )
        squared_norm, squared_error = squared_norm + stage_square, squared_error + error * error
    slot.term = compute_score_term(squared_norm, row.residual_low, row.residual_high)
    slot.error = (compute_norm_bound(squared_error) + row.error) * ROUND_UP
    update_reach(workspace, cell, slot_index)
    slot.has_offset_codes, slot.seed_row = False, -1
    return True


@compile_in_caller
def _search_cell(
    search: StructPointer,
    subindex: StructPointer,
    cell_index: int,
    member_count: int,
    round_index: int,
    is_seed_only: bool,
) -> None:
    """Search one cell in all segments for the queries in `workspace.members`."""
    workspace, partition, slot_count = search.workspace, subindex.partition, int64(0)
    for first in range(0, member_count, TILE_ROWS):
        if poll_cancellation(search):
            return
        count, members = min(TILE_ROWS, member_count - first), workspace.members + first
        project_rows(partition, cell_index, search.patches, members, count, workspace.projection)
        for tile_row in range(count):
            if round_index == HOME_ROUND:
                query, row = (
                    workspace.queries[members[tile_row]],
                    workspace.projection.rows[tile_row],
                )
                if row.norm > MAX_HOME_DISTANCE * query.exclusion_radius:
                    query.home_column, query.exclusion_radius = -1, 0
                    continue
                query.exclusion_radius -= row.norm
            workspace.slots[slot_count].query = members[tile_row]
            slot_count += _add_slot(search, subindex, cell_index, tile_row, slot_count)
    workspace.counters.projections += member_count
    workspace.counters.slots += slot_count
    if slot_count == 0:
        return
    for segment_index in range(subindex.segment_count):
        segment = subindex.segments[segment_index]
        if segment.chunks[cell_index].leaf_count == 0:
            continue
        has_planes = segment_index == 0 and cell_index == subindex.plane_cell
        if has_planes:
            group_count = 0 if is_seed_only else segment.chunks[cell_index].group_count
            bound_groups(search, subindex.planes, group_count, slot_count)
        if round_index != LAST_ROUND and segment_index == 0:
            seed_slots(search, partition, segment, cell_index, slot_count, has_planes)
        if not is_seed_only:
            scan_chunk(search, partition, segment, cell_index, slot_count, has_planes)
        for slot_index in range(slot_count):
            workspace.slots[slot_index].seed_row = -1


@compile_inline
def _add_member(members: Pointer, column: int, query_index: int) -> None:
    members[column * MEMBER_WORDS + (query_index >> 6)] |= 1 << (query_index & 63)


@compile_inline
def _has_members(words: Pointer) -> bool:
    mask = 0
    for word_index in range(MEMBER_WORDS):
        mask |= words[word_index]
    return mask != 0


@compile_inline
def _select_cells(
    search: StructPointer, members: Pointer, position: int, reach: np.float32
) -> bool:
    """Add an open query to each new cell whose ball is within `reach`; return whether any is."""
    workspace, is_any = search.workspace, False
    scores = workspace.center_scores + position * search.column_count
    for first in range(0, search.column_count, LEAF_ROWS):
        reaches = load_vector(workspace.radii + first, LEAF_ROWS) + reach
        mask = compare_at_most(load_vector(scores + first, LEAF_ROWS), reaches * reaches)
        while mask:
            column = first + find_first_bit(mask)
            mask &= mask - 1
            _add_member(members, column, workspace.open_queries[position])
            scores[column], is_any = INFINITY, True
    return is_any


@compile_inline
def _score_balls(
    search: StructPointer, subindex: StructPointer, open_count: int, scores: Pointer
) -> None:
    """Write the open queries' scores for the subindex's centers, and raise their `center_error`."""
    workspace, buffers, stride = (
        search.workspace,
        search.workspace.center_buffers,
        search.column_count,
    )
    for first in range(0, open_count, CENTER_BATCH_ROWS):
        count, indices = min(CENTER_BATCH_ROWS, open_count - first), workspace.open_queries + first
        target = scores + first * stride
        score_centers(
            subindex.center_codes, search.patches, indices, count, buffers, target, stride
        )
        for index in range(count):
            query = workspace.queries[indices[index]]
            query.center_error = max(query.center_error, buffers.rows[index].error)


@compile_function
def _score_cells(
    search: StructPointer, open_count: int, nearest_members: Pointer, containing_members: Pointer
) -> None:
    """Compute the open queries' center scores, and choose their cells before the last round.

    The nearest cell goes first, unless only other balls contain the query. Nearly every query
    then has its final bound before the last round tests all remaining cells against it.
    """
    workspace, column_count = search.workspace, search.column_count
    subindex_scores = workspace.center_scores
    for subindex_number in range(search.subindex_count):
        subindex = search.subindexes[subindex_number]
        if subindex.has_separators:
            bound_cells(search, subindex, open_count, subindex_scores)
        else:
            _score_balls(search, subindex, open_count, subindex_scores)
        subindex_scores = subindex_scores + subindex.center_codes.block_count * LEAF_ROWS
    for position in range(open_count):
        scores, query_index = (
            workspace.center_scores + position * column_count,
            workspace.open_queries[position],
        )
        column = find_minimum_index(scores, column_count)
        home_column = workspace.queries[query_index].home_column
        if home_column >= 0:
            scores[home_column] = INFINITY
            if home_column == column:
                continue
        is_inside = scores[column] <= workspace.radii[column] * workspace.radii[column]
        scores[column] = INFINITY
        is_contained = _select_cells(search, containing_members, position, ZERO)
        members = containing_members if is_contained and not is_inside else nearest_members
        _add_member(members, column, query_index)


@compile_inline
def _prefetch_cell(subindex: StructPointer, cell_index: int, next_cell_index: int) -> None:
    """Prefetch what a search of the cell reads first, and the chunks of the cell after it."""
    partition = subindex.partition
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
            block_count = 1 + (chunk.group_count == 1)
            prefetch_bytes(segment.boxes + chunk.box_start, 4 * BOX_BLOCK_SIZE * block_count)
    prefetch_bytes(partition.centers + cell_index * partition.width, 4 * partition.width)


@compile_inline
def _is_large_cell(subindex: StructPointer, cell_index: int) -> bool:
    leaf_count = subindex.segments[0].chunks[cell_index].leaf_count
    return bool(
        subindex.partition.cells[cell_index].stage_count > 1 and leaf_count >= MIN_DEFERRED_LEAVES
    )


@compile_function
def _search_cells(search: StructPointer, members: Pointer, round_index: int) -> None:
    """Search every cell that has members, and clear its member bits."""
    workspace, word_count = search.workspace, (search.patch_count + 63) >> 6
    active_cells, is_partial = (
        workspace.active_cells,
        search.is_seed_only != 0 or search.sufficient_distance > 0,
    )
    may_defer = round_index == NEAREST_ROUND and not is_partial
    for subindex_number in range(search.subindex_count):
        subindex, active_count = search.subindexes[subindex_number], 0
        partition = subindex.partition
        for cell_index in range(partition.cell_count):
            if _has_members(members + cell_index * MEMBER_WORDS):
                active_cells[active_count] = cell_index
                active_count += 1
        for position in range(active_count):
            cell_index, member_count = active_cells[position], int64(0)
            words = members + cell_index * MEMBER_WORDS
            # A cell that a later round reads mostly in full is only seeded, so both share one read.
            # With separators, that is the last round; otherwise, the containing round.
            later_words = words + (
                0 if subindex.has_separators else search.column_count * MEMBER_WORDS
            )
            is_deferred = (
                may_defer
                and (subindex.has_separators != 0 or _is_large_cell(subindex, cell_index))
                and _has_members(later_words)
            )
            for word_index in range(word_count):
                mask, words[word_index] = words[word_index], 0
                if is_deferred:
                    later_words[word_index] |= mask
                while mask:
                    query_index = 64 * word_index + find_first_bit(mask)
                    mask &= mask - 1
                    workspace.members[member_count] = query_index
                    query = workspace.queries[query_index]
                    needs_rows = (search.is_seed_only == 0) | (query.row_id < 0)
                    member_count += needs_rows & (query.bound >= 0)
            if poll_cancellation(search):
                continue  # The member bits of the remaining cells must still be cleared.
            for index in range(min(member_count, TILE_ROWS)):
                patch = search.patches + workspace.members[index] * search.dimension
                prefetch_bytes(patch, 4 * search.dimension)
            upcoming = active_cells[min(position + 1, active_count - 1)]
            workspace.projection.upcoming_basis_start = partition.cells[upcoming].basis_start
            _prefetch_cell(subindex, upcoming, active_cells[min(position + 2, active_count - 1)])
            _search_cell(
                search,
                subindex,
                cell_index,
                member_count,
                round_index,
                is_deferred or search.is_seed_only != 0,
            )
        members = members + subindex.center_codes.block_count * LEAF_ROWS * MEMBER_WORDS


@compile_in_caller
def _search_other_cells(search: StructPointer, open_count: int) -> None:
    """Run the rounds after the home round."""
    workspace, members = search.workspace, search.workspace.cell_members
    containing_members = members + search.column_count * MEMBER_WORDS
    _score_cells(search, open_count, members, containing_members)
    _search_cells(search, members, int64(NEAREST_ROUND))
    _search_cells(search, containing_members, int64(CONTAINING_ROUND))
    if not search.is_seed_only:
        for position in range(open_count):
            query = workspace.queries[workspace.open_queries[position]]
            _select_cells(search, members, position, query.bound + query.center_error)
        _search_cells(search, members, int64(LAST_ROUND))


@compile_entry_point
def search_batch(argument: Any) -> None:
    """Lower `distance` and set `row_id` of at most `BATCH_QUERIES` queries."""
    search = view_struct(argument, SEARCH)
    workspace, column = search.workspace, 0
    workspace.queries = search.queries
    for subindex_number in range(search.subindex_count):
        subindex = search.subindexes[subindex_number]
        for start in range(0, subindex.center_codes.block_count * LEAF_ROWS, LEAF_ROWS):
            store_vector(workspace.radii + column, load_vector(subindex.radii + start, LEAF_ROWS))
            column += LEAF_ROWS
    for index in range(search.patch_count):
        query = workspace.queries[index]
        query.center_error = query.exclusion_radius = 0
        update_bound(search, query)
    members, open_count = workspace.cell_members, int64(0)
    if search.homes.count:
        guess_homes(search)
        for index in range(search.patch_count):
            _add_member(members, int64(workspace.queries[index].home_column), index)
        _search_cells(search, members, int64(HOME_ROUND))
    for index in range(search.patch_count):
        workspace.open_queries[open_count] = index
        open_count += workspace.queries[index].bound >= workspace.queries[index].exclusion_radius
    if open_count:
        _search_other_cells(search, open_count)
