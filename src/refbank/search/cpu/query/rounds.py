"""Selects the cells of each round, and the queries that search each of them: its members."""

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
    count_bits,
    find_first_bit,
    load_vector,
)
from refbank.compute.structs import Pointer, StructPointer
from refbank.search.cpu.format.centers import CENTER_BATCH_ROWS, find_minimum_index, score_centers
from refbank.search.cpu.format.homes import guess_homes
from refbank.search.cpu.format.layout import (
    BOX_LANES,
    LEAF_ROWS,
)
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    INFINITY,
    ZERO,
)
from refbank.search.cpu.query.components import bound_cells
from refbank.search.cpu.query.schedule import count_threads
from refbank.search.cpu.query.subspaces import encode_queries
from refbank.search.cpu.query.workspace import (
    MEMBER_WORDS,
)

# A query searches its home cell, its nearest cell, the balls that contain it, and then the rest.
HOME_ROUND, NEAREST_ROUND, CONTAINING_ROUND, LAST_ROUND = range(4)
MIN_DEFERRED_LEAVES = 256
# Costs are in scans of one leaf for one query. A slot costs a projection and its seeds.
SLOT_COST = 128
LARGE_CELL_SHARE, MIN_LARGE_COST = 1 / 128, 1024  # A large cell exceeds both.
# A cell is split if it costs more than this share of one thread's part of the round, and enough to
# amortize two more steps.
SPLIT_SHARE, MIN_SPLIT_COST = 0.5, 8192
MAX_SLICED_COST = 250e3  # about 10 ms if nothing prunes; a costlier cell would overrun a time slice
MIN_SCANNED_SHARE = 1 / 8  # bounds that overrun if the estimate of the pruning is wrong


@compile_inline
def count_words(search: StructPointer) -> int:
    """Return the number of member words of a cell: one for every 64 open queries."""
    return int((search.schedule.open_count + 63) >> 6)


@compile_inline
def _get_members(search: StructPointer, round_index: int, word_index: int) -> Pointer:
    """Return one member word for each column. The home round borrows those of the next one."""
    row = max(round_index - NEAREST_ROUND, 0) * MEMBER_WORDS + word_index
    return search.shared.cell_members + row * search.column_count


@compile_inline
def _add_member(search: StructPointer, round_index: int, column: int, position: int) -> None:
    _get_members(search, round_index, position >> 6)[column] |= 1 << (position & 63)


@compile_inline
def _clear_members(search: StructPointer, round_index: int, start: int, end: int) -> None:
    words = _get_members(search, round_index, start)
    for index in range((end - start) * search.column_count):
        words[index] = 0


@compile_inline
def _select_balls(
    search: StructPointer, round_index: int, position: int, reach: np.float32
) -> bool:
    """Add an open query to each new cell whose ball is within `reach`; return whether any is."""
    radii, is_any = search.shared.radii, False
    scores = search.shared.center_scores + position * search.column_count
    words, bit = _get_members(search, round_index, position >> 6), 1 << (position & 63)
    for first in range(0, search.column_count, LEAF_ROWS):
        reaches = load_vector(radii + first, LEAF_ROWS) + reach
        mask = compare_at_most(load_vector(scores + first, LEAF_ROWS), reaches * reaches)
        while mask:
            column = first + find_first_bit(mask)
            mask &= mask - 1
            words[column] |= bit
            is_any = True
            if round_index != LAST_ROUND:
                scores[column] = INFINITY
    return is_any


@compile_inline
def _score_balls(
    search: StructPointer, subindex: StructPointer, queries: Pointer, count: int, scores: Pointer
) -> None:
    """Write the scores of `queries` for the subindex's centers, and raise their `center_error`."""
    buffers, stride = search.workspace.center_buffers, search.column_count
    for first in range(0, count, CENTER_BATCH_ROWS):
        size, indices = min(CENTER_BATCH_ROWS, count - first), queries + first
        target = scores + first * stride
        score_centers(subindex.center_codes, search.patches, indices, size, buffers, target, stride)
        for index in range(size):
            query = search.queries[indices[index]]
            query.center_error = max(query.center_error, buffers.rows[index].error)


@compile_in_caller
def _score_cells(search: StructPointer, start: int, end: int) -> None:
    """Compute some open queries' center scores, and choose their cells before the last round.

    The nearest cell goes first, unless only other balls contain the query. Nearly every query
    then has its final bound before the last round tests all remaining cells against it.
    """
    shared, column_count = search.shared, search.column_count
    queries, target = shared.open_queries + start, shared.center_scores + start * column_count
    for sites_number in range(search.sites_count):
        bound_cells(search, sites_number, start, end)
    for subindex_number in range(search.subindex_count):
        subindex = search.subindexes[subindex_number]
        if not subindex.has_separators:
            _score_balls(search, subindex, queries, end - start, target)
        if subindex.coarse_number >= 0 and not search.is_seed_only:
            encode_queries(search, subindex, queries, end - start)
        target = target + subindex.center_codes.block_count * LEAF_ROWS
    for position in range(start, end):
        scores = shared.center_scores + position * column_count
        column = find_minimum_index(scores, column_count)
        home_column = search.queries[shared.open_queries[position]].home_column
        if home_column >= 0:
            scores[home_column] = INFINITY
            if home_column == column:
                continue
        is_inside = scores[column] <= shared.radii[column] * shared.radii[column]
        scores[column] = INFINITY
        is_contained = _select_balls(search, CONTAINING_ROUND, position, ZERO)
        round_index = CONTAINING_ROUND if is_contained and not is_inside else NEAREST_ROUND
        _add_member(search, round_index, column, position)


@compile_function
def select_cells(search: StructPointer, word_start: int, word_end: int) -> None:
    """Set a range of the member words for the round. The nearest round also sets the next one's."""
    round_index, open_queries = search.schedule.round_index, search.shared.open_queries
    start, end = 64 * word_start, min(64 * word_end, search.schedule.open_count)
    if round_index == HOME_ROUND:
        _clear_members(search, HOME_ROUND, word_start, word_end)
        guess_homes(search, start, end)
        for position in range(start, end):
            _add_member(search, HOME_ROUND, search.queries[position].home_column, position)
    elif round_index == NEAREST_ROUND:
        for later_round in range(NEAREST_ROUND, LAST_ROUND + 1):
            _clear_members(search, later_round, word_start, word_end)
        _score_cells(search, start, end)
    else:
        for position in range(start, end):
            query = search.queries[open_queries[position]]
            _select_balls(search, LAST_ROUND, position, query.bound + query.center_error)


@compile_inline
def count_groups(subindex: StructPointer, cell_index: int) -> int:
    """Return the number of the cell's groups in all segments."""
    count = 0
    for segment_index in range(subindex.segment_count):
        count += subindex.segments[segment_index].chunks[cell_index].group_count
    return count


@compile_inline
def _defer_cell(search: StructPointer, subindex: StructPointer, active: StructPointer) -> bool:
    """Add the members of the nearest round to a later one that reads most of the cell anyway.

    Return whether there is such a round: the last with separators, or else the containing round.
    """
    later_round, column = LAST_ROUND, active.column
    if not subindex.has_separators:
        leaf_count, later_members = subindex.segments[0].chunks[active.cell].leaf_count, 0
        if (
            subindex.partition.cells[active.cell].stage_count == 1
            or leaf_count < MIN_DEFERRED_LEAVES
        ):
            return False
        later_round = CONTAINING_ROUND
        for word_index in range(count_words(search)):
            later_members |= _get_members(search, later_round, word_index)[column]
        if not later_members:
            return False
    for word_index in range(count_words(search)):
        members = _get_members(search, NEAREST_ROUND, word_index)[column]
        _get_members(search, later_round, word_index)[column] |= members
    return True


@compile_inline
def _has_one_ball(subindex: StructPointer) -> bool:
    return bool(subindex.partition.cell_count == 1 and not subindex.has_separators)


@compile_inline
def _copy_cell(source: StructPointer, target: StructPointer) -> None:
    target.subindex, target.cell, target.column = source.subindex, source.cell, source.column
    target.is_seed_only, target.is_split = source.is_seed_only, source.is_split
    target.cost = source.cost


@compile_inline
def _select_split_cells(search: StructPointer, cell_count: int, total_cost: int) -> None:
    """Split the cells that would unbalance the threads, or overrun a time slice."""
    open_count, thread_count = search.schedule.open_count, count_threads(search)
    balanced_cost, mean_square = max(SPLIT_SHARE * total_cost / thread_count, MIN_SPLIT_COST), 0.0
    may_overrun = search.slice_nanoseconds != 0 and total_cost > MAX_SLICED_COST
    for position in range(open_count if may_overrun else 0):
        bound = np.float64(search.queries[search.shared.open_queries[position]].bound)
        mean_square += bound * bound / open_count if bound >= 0 else 0.0
    for index in range(cell_count):
        active = search.shared.unordered_cells[index]
        active.is_split = thread_count > 1 and active.cost > balanced_cost
        if may_overrun and active.cost > MAX_SLICED_COST:
            # Boxes leave about this share of the leaves, and all once a bound spans the cell.
            radius = search.subindexes[active.subindex].partition.cells[active.cell].typical_radius
            share = max((mean_square / (radius + ABSOLUTE_MARGIN) ** 2) ** 2, MIN_SCANNED_SHARE)
            active.is_split |= active.cost * share > MAX_SLICED_COST


@compile_inline
def _order_cells(search: StructPointer, cell_count: int, total_cost: int) -> None:
    """Write `active_cells`: the large ones by descending cost, then the others in storage order.

    Threads then finish together, and most queries have their final bound early. But in the
    containing round, the first subindexes must set the bounds that rule out the later ones.
    """
    schedule, cells = search.schedule, search.shared.active_cells
    unordered, count = search.shared.unordered_cells, 0
    large_cost = max(LARGE_CELL_SHARE * total_cost, MIN_LARGE_COST)
    if schedule.round_index == CONTAINING_ROUND:
        large_cost = total_cost
    for index in range(cell_count):
        if unordered[index].cost > large_cost:
            position, count = count, count + 1
            while position and cells[position - 1].cost < unordered[index].cost:
                _copy_cell(cells[position - 1], cells[position])
                position -= 1
            _copy_cell(unordered[index], cells[position])
    schedule.large_cell_count = count
    for index in range(cell_count):
        if unordered[index].cost <= large_cost:
            _copy_cell(unordered[index], cells[count])
            count += 1


@compile_function
def list_cells(search: StructPointer) -> int:
    """Write the round's `active_cells`, and return their number."""
    schedule, counts, column_count = (
        search.schedule,
        search.shared.member_counts,
        search.column_count,
    )
    for column in range(column_count):
        counts[column] = 0
    for word_index in range(count_words(search)):
        words = _get_members(search, schedule.round_index, word_index)
        for column in range(column_count):
            counts[column] += count_bits(words[column])
    is_partial = search.is_seed_only != 0 or search.sufficient_distance > 0
    may_defer = schedule.round_index == NEAREST_ROUND and not is_partial
    cell_count = first_column = total_cost = 0
    for subindex_number in range(search.subindex_count):
        subindex = search.subindexes[subindex_number]
        for cell_index in range(subindex.partition.cell_count):
            if counts[first_column + cell_index]:
                active = search.shared.unordered_cells[cell_count]
                active.subindex, active.cell = subindex_number, cell_index
                active.column = first_column + cell_index
                is_deferred = may_defer and _defer_cell(search, subindex, active)
                if is_deferred and subindex_number == 0 and _has_one_ball(subindex):
                    continue  # The containing round begins with this cell, and seeds its members.
                cell_count += 1
                active.is_seed_only = is_deferred or search.is_seed_only != 0
                group_count = 0 if active.is_seed_only else count_groups(subindex, cell_index)
                active.cost = (SLOT_COST + BOX_LANES * group_count) * counts[active.column]
                total_cost += active.cost
        first_column += subindex.center_codes.block_count * LEAF_ROWS
    _select_split_cells(search, cell_count, total_cost)
    _order_cells(search, cell_count, total_cost)
    return cell_count


@compile_inline
def list_members(search: StructPointer, active: StructPointer, members: Pointer) -> int:
    """Write the cell's member queries that still need work, and return their number."""
    words, count = _get_members(search, search.schedule.round_index, 0) + active.column, int64(0)
    scores, radius = search.shared.center_scores + active.column, search.shared.radii[active.column]
    for word_index in range(count_words(search)):
        mask = words[word_index * search.column_count]
        while mask:
            position = 64 * word_index + find_first_bit(mask)
            members[count] = search.shared.open_queries[position]
            mask &= mask - 1
            query = search.queries[members[count]]
            needs_rows = (search.is_seed_only == 0) | (query.row_id < 0)
            if search.schedule.round_index == LAST_ROUND:  # The bound may have fallen since.
                score = scores[position * search.column_count]
                reach = radius + (query.bound + query.center_error)
                needs_rows &= (score <= reach * reach) | (score == INFINITY)  # or was deferred
            count += needs_rows & (query.bound >= 0)
    return int(count)
