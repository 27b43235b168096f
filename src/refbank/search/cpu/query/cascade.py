"""The search kernel: the steps of each round, which all threads of a search carry out together.

Threads divide cells and rows among them, so that each leaf is read once, and share each query's
bound. A result does not depend on their timing, since a stale bound only admits more rows.
"""

from __future__ import annotations

from typing import Any

from numba import int64
from numpy.typing import NDArray

from refbank.compute.compiler import (
    compile_entry_point,
    compile_function,
    compile_in_caller,
    compile_inline,
)
from refbank.compute.simd import (
    load_vector,
    prefetch_bytes,
    store_vector,
)
from refbank.compute.structs import StructPointer, copy_to_own_lines, view_struct
from refbank.search.cpu.format.layout import (
    BOX_LANES,
    LEAF_ROWS,
)
from refbank.search.cpu.format.projection import (
    TILE_ROWS,
)
from refbank.search.cpu.query.cells import prefetch_cell, prepare_slots, scan_groups
from refbank.search.cpu.query.components import assign_components, sort_by_component
from refbank.search.cpu.query.reach import update_bound
from refbank.search.cpu.query.rounds import (
    CONTAINING_ROUND,
    HOME_ROUND,
    LAST_ROUND,
    NEAREST_ROUND,
    count_groups,
    count_words,
    list_cells,
    list_members,
    select_cells,
)
from refbank.search.cpu.query.schedule import (
    FINISHED,
    NEVER,
    SPIN_COUNT,
    add_active_threads,
    add_cpu_time,
    claim_tasks,
    complete_tasks,
    count_unclaimed_tasks,
    publish_step,
    select_search,
    wait_for_tasks,
)
from refbank.search.cpu.query.workspace import (
    MEMBER_WORDS,
    SCHEDULE,
    SEARCH,
    use_slot_table,
)
from refbank.search.cpu.runtime.cancellation import poll_cancellation, read_clock, read_thread_clock

# A round selects its cells. It then prepares and scans each split cell, and searches each range of
# whole cells. The tasks are words of 64 queries, tiles of members, groups, and cells. With
# separators, the nearest round first assigns components, also by words.
START_STEP, ASSIGN_STEP, SELECT_STEP, PREPARE_STEP, SCAN_STEP, WHOLE_STEP = range(6)
# For each step, the most tasks that a thread claims at once.
CLAIM_LIMITS = 1, MEMBER_WORDS, MEMBER_WORDS, 16, BOX_LANES, 8
ALL_GROUPS = 2**62
# A thread claims tasks for at most this share of its time slice, or only this much while it waits
# for an earlier search.
CLAIMS_PER_SLICE, MAX_CLAIM_NANOSECONDS, FILLING_CLAIM_NANOSECONDS = 3, 2_000_000, 300_000
SEARCH_BYTES = SEARCH.record_dtype.itemsize

_NEW_SCHEDULE = SCHEDULE.allocate(1)
_NEW_SCHEDULE[["unclaimed", "incomplete", "task_count", "claim_limit"]] = 1
_NEW_SCHEDULE["step"] = START_STEP


def create_schedule() -> NDArray[Any]:
    """Return the `SCHEDULE` of a search that has not started."""
    return copy_to_own_lines(_NEW_SCHEDULE.tobytes(), SCHEDULE.record_dtype)


def is_finished(schedule: NDArray[Any]) -> bool:
    return bool(schedule["unclaimed"][0] == FINISHED)


@compile_inline
def _initialize_search(search: StructPointer) -> None:
    shared, column = search.shared, 0
    for subindex_number in range(search.subindex_count):
        subindex = search.subindexes[subindex_number]
        for start in range(0, subindex.center_codes.block_count * LEAF_ROWS, LEAF_ROWS):
            store_vector(shared.radii + column, load_vector(subindex.radii + start, LEAF_ROWS))
            column += LEAF_ROWS
    for index in range(search.patch_count):
        query, shared.open_queries[index] = search.queries[index], index
        query.center_error = query.exclusion_radius = 0
        update_bound(search, query)
    search.schedule.open_count = search.patch_count if search.homes.count else 0


@compile_inline
def _start_next_round(search: StructPointer) -> int:
    """Return the number of tasks of the next round's first step, or `FINISHED`."""
    schedule = search.schedule
    schedule.step, schedule.round_index = SELECT_STEP, schedule.round_index + 1
    if schedule.round_index == NEAREST_ROUND:
        count = 0
        for index in range(search.patch_count):
            search.shared.open_queries[count] = index
            count += search.queries[index].bound >= search.queries[index].exclusion_radius
        schedule.open_count = count
        if search.sites_count:
            schedule.step = ASSIGN_STEP
    last_round = CONTAINING_ROUND if search.is_seed_only else LAST_ROUND
    if schedule.round_index > last_round or schedule.open_count == 0:
        return FINISHED
    return 0 if schedule.round_index == CONTAINING_ROUND else count_words(search)


@compile_function
def _plan_step(search: StructPointer) -> int:
    """Advance the schedule by one step, and return that step's number of tasks or `FINISHED`."""
    schedule, shared = search.schedule, search.shared
    if poll_cancellation(search):
        return FINISHED
    if schedule.step == START_STEP:
        _initialize_search(search)
        schedule.step, schedule.round_index = SELECT_STEP, HOME_ROUND
        return int(count_words(search))
    if schedule.step == ASSIGN_STEP:
        sort_by_component(search)
        schedule.step = SELECT_STEP
        return int(count_words(search))
    if schedule.step == PREPARE_STEP:
        active, schedule.step = shared.active_cells[schedule.cell_start], SCAN_STEP
        if active.is_seed_only or schedule.split_member_count == 0:
            return 0
        return int(count_groups(search.subindexes[active.subindex], active.cell))
    if schedule.step == SELECT_STEP:
        schedule.cell_count, schedule.cell_end = list_cells(search), 0
    schedule.cell_start = end = start = schedule.cell_end
    while end < schedule.cell_count and not shared.active_cells[end].is_split:
        end += 1
    schedule.large_task_count = min(end, schedule.large_cell_count) - start
    if start == schedule.cell_count:
        return int(_start_next_round(search))
    if end > start:
        schedule.step, schedule.cell_end = WHOLE_STEP, end
        return int(end - start)
    active, schedule.step, schedule.cell_end = shared.active_cells[start], PREPARE_STEP, start + 1
    schedule.split_member_count = list_members(search, active, shared.split_members)
    return int(schedule.split_member_count + TILE_ROWS - 1) // TILE_ROWS


@compile_in_caller
def _search_cells(search: StructPointer, start: int, end: int) -> None:
    """Run a range of the tasks of a `WHOLE_STEP`, a `PREPARE_STEP` or a `SCAN_STEP`.

    One loop serves all three, because each further call site of a kernel slows the compilation.
    """
    workspace, shared, schedule = search.workspace, search.shared, search.schedule
    is_split, cells = schedule.step != WHOLE_STEP, shared.active_cells[schedule.cell_start]
    use_slot_table(workspace, shared.slot_table if is_split else workspace.slot_table)
    for index in range(start, start + 1 if is_split else end):
        if poll_cancellation(search):
            return
        if is_split:
            active, members = cells, shared.split_members
            slot_count = schedule.split_member_count
            first, last = start * TILE_ROWS, min(end * TILE_ROWS, slot_count)
        else:
            active, members = cells[index], workspace.members
            first, last = 0, list_members(search, active, members)
            for position in range(min(last, TILE_ROWS)):
                patch = search.patches + members[position] * search.dimension
                prefetch_bytes(patch, 4 * search.dimension)
            prefetch_cell(search, cells[min(index + 1, end - 1)], cells[min(index + 2, end - 1)])
        if schedule.step != SCAN_STEP:
            slot_count = prepare_slots(search, active, members, first, last, is_split)
        if schedule.step != PREPARE_STEP and slot_count and not active.is_seed_only:
            first, last = (start, end) if is_split else (0, ALL_GROUPS)
            scan_groups(search, active, first, last, slot_count)


@compile_in_caller
def _run_tasks(search: StructPointer, start: int, end: int) -> None:
    schedule, search.workspace.queries = search.schedule, search.queries
    if schedule.step == ASSIGN_STEP:
        assign_components(search, 64 * start, min(64 * end, schedule.open_count))
    elif schedule.step == SELECT_STEP:
        select_cells(search, start, end)
    elif schedule.step != START_STEP:
        _search_cells(search, start, end)


@compile_inline
def _compute_claim_time(searches: StructPointer, index: int) -> int:
    nanoseconds = min(searches.slice_nanoseconds // CLAIMS_PER_SLICE, MAX_CLAIM_NANOSECONDS)
    for earlier in range(index):
        if count_unclaimed_tasks(searches[earlier].schedule) != FINISHED:
            nanoseconds = min(nanoseconds, FILLING_CLAIM_NANOSECONDS)
    return int(nanoseconds)


@compile_entry_point
def search_batch(argument: Any) -> None:
    """Lower `distance` and set `row_id` of at most `MAX_BATCH_QUERIES` queries of each search.

    Any number of threads call it with the same schedules, and take the tasks of the first search
    that has any. Each returns when the searches or its time slice end, and a later call on any
    thread continues them.
    """
    searches, count = view_struct(argument, SEARCH), len(argument) // SEARCH_BYTES
    now, stop_time, cpu_time = int64(0), int64(NEVER), int64(0)
    if searches.slice_nanoseconds:
        now, cpu_time = read_clock(), read_thread_clock()
        stop_time = now + searches.slice_nanoseconds
    current, max_size, poll_count = int64(0), int64(1), int64(0)
    add_active_threads(searches.schedule, 1)
    while now < stop_time:
        index = select_search(searches, count)
        if index == FINISHED:
            break
        if index == count:
            wait_for_tasks(searches, poll_count)
            poll_count += 1
            now = read_clock() if stop_time != NEVER and poll_count > SPIN_COUNT else now
            continue
        if index != current:
            add_active_threads(searches[current].schedule, -1)
            add_active_threads(searches[index].schedule, 1)
            current, max_size = index, int64(1)
        search, schedule = searches[index], searches[index].schedule
        if poll_count and stop_time != NEVER:
            cpu_time = read_thread_clock()
        poll_count = int64(0)
        start, end = claim_tasks(search, max_size)
        if start == end:
            continue
        _run_tasks(search, start, end)
        if stop_time != NEVER:
            claimed_at, cpu_time, now = cpu_time, read_thread_clock(), read_clock()
            add_cpu_time(schedule, cpu_time - claimed_at)
            claim_time = _compute_claim_time(searches, index)
            max_size = (end - start) * claim_time // (cpu_time - claimed_at + 1)
        if complete_tasks(schedule, end - start):
            task_count = 0
            while task_count == 0:
                task_count = _plan_step(search)
            schedule.claim_limit = CLAIM_LIMITS[schedule.step]
            publish_step(schedule, task_count)
    add_active_threads(searches[current].schedule, -1)
