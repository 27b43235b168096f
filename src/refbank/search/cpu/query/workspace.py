"""The scratch memory of a search's threads, and a pool that reuses it."""

from __future__ import annotations

import operator
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import numpy as np
from numba import float32, float64, int8, int32, int64, uint8, uint16
from numba.types import CPointer

from refbank.compute.compiler import compile_inline
from refbank.compute.structs import (
    Pointer,
    Struct,
    StructPointer,
    StructType,
    allocate_aligned,
    cast_pointer,
    create_struct,
)
from refbank.search.cpu.format.anchors import ANCHOR_CHOICE, allocate_anchor_choice
from refbank.search.cpu.format.centers import (
    CENTER_BATCH_ROWS,
    CENTER_BUFFERS,
    allocate_center_buffers,
)
from refbank.search.cpu.format.layout import (
    BLOCK_HALVES,
    BOX_LANES,
    HALF_ROWS,
    HOMES,
    LEAF_ROWS,
    MAX_STAGE_COUNT,
    NEAR_GROUP_COUNT,
    PANEL_AXES,
    RESIDUAL,
    SKETCH_AXES,
    SUBINDEX,
    get_stage_axes,
)
from refbank.search.cpu.format.projection import PROJECTION, allocate_projection
from refbank.search.cpu.runtime.head_products import CONTINUES_SUMS
from refbank.search.cpu.runtime.tiles import TILE_BYTES, TILE_CONFIGURATION

BATCH_QUERIES = 1024
MAX_BATCH_QUERIES = 10_240  # for the parts that a node merges, which then share each cell's reads
MEMBER_WORDS = MAX_BATCH_QUERIES // 64
# Each queue is processed when it reaches its threshold.
VISIT_THRESHOLD = 128
VISITOR_THRESHOLD = 16 * BATCH_QUERIES
CANDIDATE_THRESHOLD = 512

# Other threads read the distance and the bound without the lock. Every earlier value is valid.
QUERY = StructType(
    "Query",
    lock=int64,  # held while a nearer row is recorded; the first field
    distance=float64,  # to the nearest row found so far, or the caller's upper bound
    row_id=int64,
    excluded_row_id=int64,
    smaller_excluded_row_id=int64,
    bound=float32,  # `distance` rounded up; NaN once the query needs no more work
    center_error=float32,
    home_column=int32,  # a cell that only the home round searches, or -1
    exclusion_radius=float32,  # of the home cell; from the query itself once it has been projected
)
# A query projected into the current cell.
SLOT = StructType(
    "Slot",
    squared_norm=float64,  # of the offset from the center if the query is far, or else 0
    limit=float32,  # With `slope`, the largest score of a row within reach; see `get_score_limit`.
    slope=float32,
    box_limit=float32,  # the largest squared distance of a box within reach
    box_scale=float32,  # of the point that is compared with boxes; below 1 for a very far query
    box_axis_count=int32,
    cell_radius=float32,
    term=float32,
    residual_low=float32,
    residual_high=float32,
    residual_gap=float32,  # No row of the cell is nearer than this outside the subspace.
    error=float32,  # of the int8 coordinates
    box_error=float32,  # of the float32 coordinates
    norm=float32,  # of the offset from the center
    nibble_factor=float32,
    nibble_bias=float32,
    nibble_error=float32,
    offset_error=float32,  # of `slot_offsets`
    offset_square=int32,  # the sum of their squares
    anchor=int32,  # the nearest center, if the cell has planes
    query=int32,
    seed_row=int32,  # already verified in the first segment, or -1
    has_offset_codes=int32,  # whether `slot_offsets` and the nibble fields are set
)
# All that one stage of a scan reads of a slot. The int8 codes of the stage's axes follow it.
# Its `limit` and `slope` hold only for errors within the cell's subspace.
SLOT_STAGE = StructType(
    "SlotStage",
    factor=float32,
    bias=int32,
    tail_factor=float32,
    limit=float32,
    slope=float32,
    # For `multiply_stage`, in the first two stages of a cell with anchors:
    lane_offsets=int32,
    multipliers=int32,
)
SLOT_STAGE_BYTES = 32
# What the integer scan reads of a slot is in three sections of one array: its int8 codes of the
# first 64 axes, its `PLANE_SLOT`, and for each of the two stages a pair of int16 factors, of a
# row's term and of its tail norm. The sections' odd size avoids cache set conflicts.
HEAD_SLOT_BYTES = 64
HEAD_SECTION_BYTES = (MAX_BATCH_QUERIES + 21) * HEAD_SLOT_BYTES
PLANE_SLOT = StructType(
    "PlaneSlot",
    table_offsets=int64,  # four uint16
    weights=int32,  # four int8
    bias=int32,  # cancels the offset of both stages' products
    term=float32,
    scale=float32,  # the unit of the integer sums, of which each stage's scale is a multiple
    code_scale=float32,  # of the codes in the first section
    inverse_unit=float32,
    threshold_offset=float32,
    is_eligible=int32,  # for the integer scan
)
CHUNK_SLOTS = 1024  # are scanned together
LIST_ENTRIES = CHUNK_SLOTS + 64
SAVED_ENTRIES = LIST_ENTRIES + 21  # avoids cache set conflicts between the two buffers
# With `CONTINUES_SUMS`, the second stage runs once the first has saved this many visits' sums.
BATCH_VISITS = 128
# A thread's state in `head_scan.py`.
HEAD_SCAN = StructType(
    "HeadScan",
    first_slot=int64,  # of the chunk
    records=CPointer(int8),  # the chunk's first `SLOT_STAGE`
    codes=CPointer(int8),  # of its first slot
    pairs=CPointer(int8),
    thresholds=CPointer(int8),  # int32 [stage][slot of the chunk][half]
    block_bytes=int64,
    upcoming_block=CPointer(uint8),
    prefetched_bytes=int64,
    upcoming_leaf=int64,
    upcoming_leaves=CPointer(uint8),
    upcoming_bytes=int64,
    prefetched_leaf_bytes=int64,
    prefetch_step=int64,  # the bytes that each iteration of the current loop prefetches
    candidate_count=int64,
    candidate_counts=CPointer(int32),  # [slot], in the current groups
    list_starts=CPointer(int64),  # of 16 halves, their end, and 32 quarters
    list_counts=CPointer(int64),
    saved=CPointer(int32),
    first_sums=CPointer(int32),  # the first stage's products, [visit of the batch][row]
    sum_starts=CPointer(int64),  # [half], its first visit in `first_sums`
    tiles=CPointer(
        int64
    ),  # each has its start in `first_lists`, its half, and whether it is its first
    tile_buffers=CPointer(int8),
    tile_configuration=CPointer(uint8),
    **dict.fromkeys(("entries", "numbers", "group_masks", "visitors"), CPointer(uint16)),
    **dict.fromkeys(("half_masks", "first_lists", "second_lists"), CPointer(uint16)),
    **dict.fromkeys(("second_masks", "positions", "row_masks", "hits"), CPointer(uint16)),
)
# One leaf to scan for the slots in `visitors[start:end]`.
VISIT = StructType("Visit", leaf=int32, start=int32, end=int32)
CANDIDATE = StructType("Candidate", slot=int32, row=int32, score=float32, error=float32)
DEFERRED_ROW = StructType("DeferredRow", query=int32, position=int32, lower_bound=float64)
# Collects the candidates of a search whose rows are not in memory; see `deferral.py`. A position
# numbers the rows of all segments, and stands in for the `row_id` of a query.
DEFERRAL = StructType(
    "Deferral",
    is_enabled=int64,
    margin=float64,  # of an estimate, relative to its worst-case error; inf never lowers a bound
    free_count=CPointer(int64),  # `rows` is filled from its end; negative after an overflow
    rows=DEFERRED_ROW,
    marked_queries=CPointer(uint8),  # those with a candidate that `rows` had no room for
    marked_rows=CPointer(uint8),  # [position]
)
COUNTERS = StructType(
    "Counters",
    projections=int64,
    slots=int64,
    code_bytes=int64,
    leaf_scans=int64,
    multiplications=int64,
    refinements=int64,
    verifications=int64,
    plane_tests=int64,
    first_scans=int64,
    second_scans=int64,
    third_scans=int64,
)
# The slots of one cell. A thread has its own, and uses the shared ones for a cell that is split.
SLOT_TABLE = StructType(
    "SlotTable",
    slots=SLOT,
    points=CPointer(float32),
    stages=CPointer(int8),  # [stage][slot]
    offsets=CPointer(int8),
    group_bounds=CPointer(float32),  # [group / 16][slot][16]
    head_slots=CPointer(int8),
)
# A cell that has members in the current round.
ACTIVE_CELL = StructType(
    "ActiveCell",
    subindex=int32,
    cell=int32,
    column=int32,
    is_seed_only=int32,
    is_split=int32,  # All threads search it together.
    cost=int64,
)
# A query's int8 offset from a subindex's origin, whose decoded `square` and `norm` these are.
COARSE_QUERY = StructType(
    "CoarseQuery", scale=float32, bias=int32, square=float32, norm=float32, error=float32
)
# What the threads of a search share. A column is a cell of any subindex, and a position is an index
# into `open_queries`.
SHARED = StructType(
    "Shared",
    open_queries=CPointer(int64),  # all, and later those that their home cell did not settle
    center_scores=CPointer(float32),  # [position][column]
    radii=CPointer(float32),  # [column]
    cell_members=CPointer(int64),  # bits [round after the home round][position / 64][column]
    member_counts=CPointer(int64),  # [column]
    unordered_cells=ACTIVE_CELL,
    active_cells=ACTIVE_CELL,  # in the order of their search
    split_members=CPointer(int64),  # the queries of the current split cell
    slot_table=SLOT_TABLE,
    coarse_queries=COARSE_QUERY,  # [coarse number][query]; set for the open queries
    coarse_codes=CPointer(int8),
    query_components=CPointer(int32),  # [sites number][query]; set for the open queries
)
# The progress of a search. All fields are int64; see `schedule.py` for the first seven.
SCHEDULE = StructType(
    "Schedule",
    unclaimed=int64,
    incomplete=int64,
    task_count=int64,
    claim_limit=int64,
    large_task_count=int64,  # The step begins with these, and they are claimed singly.
    active_count=int64,  # threads that work on the search
    cpu_nanoseconds=int64,  # of the completed tasks of all time slices
    step=int64,
    round_index=int64,
    open_count=int64,
    cell_count=int64,
    large_cell_count=int64,
    cell_start=int64,  # of the step's range of `active_cells`
    cell_end=int64,
    split_member_count=int64,
)
WORKSPACE = StructType(
    "Workspace",
    counters=COUNTERS,
    shared=SHARED,  # used if this is the workspace of the search's first thread
    queries=QUERY,  # those of the current search
    center_buffers=CENTER_BUFFERS,
    members=CPointer(int64),
    projection=PROJECTION,
    slot_table=SLOT_TABLE,
    # Copied from the `SLOT_TABLE` in use, which saves the inner loops a dependent load.
    slots=SLOT,
    slot_points=CPointer(float32),
    slot_stages=CPointer(int8),
    slot_offsets=CPointer(int8),
    group_bounds=CPointer(float32),
    head_slots=CPointer(int8),
    anchor_choice=ANCHOR_CHOICE,
    head_scan=HEAD_SCAN,
    is_first_segment=int64,
    best_candidates=CPointer(int32),  # [slot]
    sketches=CPointer(float32),
    component_ends=CPointer(int32),
    plane_scores=CPointer(float32),
    near_groups=CPointer(int32),  # [slot][rank]; includes anchors without a group
    slot_numbers=CPointer(int32),  # 0, 1, 2, ...
    group_masks=CPointer(int32),
    group_slots=CPointer(int32),
    leaf_masks=CPointer(int32),
    visits=VISIT,
    visitors=CPointer(int32),
    scan_sums=CPointer(float32),  # [slot][row of the current leaf]
    row_masks=CPointer(int64),  # for each survivor, its candidates in the current leaf
    leaf_residuals=CPointer(float32),  # [field of RESIDUAL][row]
    leaf_nibbles=CPointer(uint8),  # [width / 4][row][4], one byte for each 4-bit code
    candidates=CANDIDATE,
    survivors=CPointer(int32),  # the slots that passed the latest stage
    pending=CPointer(int32),
)
# What one thread of a search works on. Only `workspace` differs between the threads.
SEARCH = StructType(
    "Search",
    workspace=WORKSPACE,
    shared=SHARED,
    schedule=SCHEDULE,
    thread_count=int64,  # that the search expects; more may join
    slice_nanoseconds=int64,  # after which a thread leaves the kernel, or 0
    is_awaited=int64,  # The thread leaves the kernel as soon as this search is finished.
    subindex_count=int64,
    subindexes=SUBINDEX,
    sites_count=int64,
    homes=HOMES,
    column_count=int64,  # cells of all subindexes, each subindex padded to a multiple of 64
    dimension=int64,
    patches=CPointer(float32),
    patch_count=int64,
    queries=QUERY,
    sufficient_distance=float64,  # a query stops at any row that is nearer than this
    is_seed_only=int64,
    min_tile_visitors=int64,  # of a block that is scanned with AMX tiles
    deferral=DEFERRAL,
    cancellation_flags=CPointer(int64),  # set by another thread
)

_SPARE_COLUMN_COUNT = 256  # for the subindexes that updates add
_idle_workspaces: deque[tuple[tuple[int, ...], Struct]] = deque(maxlen=64)
_discarded_counters = COUNTERS.allocate(1)  # of the workspaces that were too small


@compile_inline
def use_slot_table(workspace: StructPointer, table: StructPointer) -> None:
    workspace.slots, workspace.slot_points = table.slots, table.points
    workspace.slot_stages, workspace.slot_offsets = table.stages, table.offsets
    workspace.group_bounds, workspace.head_slots = table.group_bounds, table.head_slots


@compile_inline
def get_slot_stage(
    workspace: StructPointer, cell: StructPointer, stage: int, slot_index: int
) -> StructPointer:
    """Return the `SLOT_STAGE` of a slot that was projected into `cell`."""
    first_axis, axis_count = get_stage_axes(cell, stage)
    start = MAX_BATCH_QUERIES * (SLOT_STAGE_BYTES * stage + first_axis)
    start += slot_index * (SLOT_STAGE_BYTES + axis_count)
    return cast_pointer(workspace.slot_stages + start, SLOT_STAGE)


@compile_inline
def get_head_codes(workspace: StructPointer, slot_index: int) -> Pointer:
    return workspace.head_slots + slot_index * HEAD_SLOT_BYTES


@compile_inline
def get_plane_slot(head_codes: Pointer) -> StructPointer:
    return cast_pointer(head_codes + HEAD_SECTION_BYTES, PLANE_SLOT)


@compile_inline
def get_head_pairs(workspace: StructPointer, slot_index: int) -> Pointer:
    return cast_pointer(workspace.head_slots + 2 * HEAD_SECTION_BYTES, int32) + 2 * slot_index


@compile_inline
def get_score_limit(slot: StructPointer, error: Any) -> Any:
    """Return the largest score of a row within reach of a `SLOT` or a `SLOT_STAGE`.

    A score is a squared code distance without the query's own term, and `error` is the row's.
    It may be a vector of several rows' errors.
    """
    return slot.limit + error * (slot.slope + error)


def _allocate_head_scan(query_count: int) -> Struct:
    sizes = dict.fromkeys(("visitors", "half_masks", "positions", "row_masks", "hits"), 1)
    sizes |= {"first_lists": 3 * 17, "second_lists": 33, "second_masks": 2}
    fields: dict[str, Any] = {
        name: 0 if dtype is None else np.empty(0, dtype)
        for name, dtype in HEAD_SCAN.target_dtypes.items()
    }
    fields |= {name: allocate_aligned(n * LIST_ENTRIES, np.uint16) for name, n in sizes.items()}
    fields["numbers"] = np.arange(LIST_ENTRIES, dtype=np.uint16)
    fields["entries"] = 8 * fields["numbers"]
    fields["group_masks"] = allocate_aligned(query_count + 32, np.uint16)
    fields["candidate_counts"] = allocate_aligned(query_count, np.int32)
    fields["thresholds"] = allocate_aligned(2 * HEAD_SLOT_BYTES * LIST_ENTRIES, np.int8)
    fields["list_starts"], fields["list_counts"] = np.zeros((2, 64), np.int64)
    fields["saved"] = allocate_aligned(2 * 16 * SAVED_ENTRIES, np.int32)
    fields["sum_starts"] = np.zeros(BLOCK_HALVES, np.int64)
    if CONTINUES_SUMS:
        fields["first_sums"] = allocate_aligned(HALF_ROWS * (BATCH_VISITS + LIST_ENTRIES), np.int32)
    fields["tiles"], fields["tile_configuration"] = (
        np.zeros(CHUNK_SLOTS, np.int64),
        TILE_CONFIGURATION,
    )
    fields["tile_buffers"] = allocate_aligned(12 * TILE_BYTES, np.int8)
    return Struct(HEAD_SCAN, [fields])


def _allocate_workspace(
    width: int,
    column_count: int,
    plane_column_count: int,
    coarse_count: int,
    sites_count: int,
    query_count: int,
) -> Struct:
    stage_bytes = MAX_STAGE_COUNT * SLOT_STAGE_BYTES + width
    candidate_count = CANDIDATE_THRESHOLD + query_count * LEAF_ROWS
    table = create_struct(
        SLOT_TABLE,
        slots=SLOT.allocate(query_count),
        points=allocate_aligned(query_count * PANEL_AXES, np.float32),
        stages=allocate_aligned(MAX_BATCH_QUERIES * stage_bytes, np.int8),
        offsets=allocate_aligned(query_count * width, np.int8),
        group_bounds=allocate_aligned(query_count * plane_column_count, np.float32),
        head_slots=allocate_aligned(3 * HEAD_SECTION_BYTES, np.int8),
    )
    shared = create_struct(
        SHARED,
        open_queries=allocate_aligned(query_count, np.int64),
        center_scores=allocate_aligned(query_count * column_count, np.float32),
        radii=allocate_aligned(column_count, np.float32),
        cell_members=allocate_aligned(3 * MEMBER_WORDS * column_count, np.int64),
        member_counts=allocate_aligned(column_count, np.int64),
        unordered_cells=ACTIVE_CELL.allocate(column_count),
        active_cells=ACTIVE_CELL.allocate(column_count),
        split_members=allocate_aligned(query_count + 1, np.int64),
        slot_table=table,
        coarse_queries=COARSE_QUERY.allocate(coarse_count * query_count),
        coarse_codes=allocate_aligned(coarse_count * query_count * width, np.int8),
        query_components=allocate_aligned(sites_count * query_count, np.int32),
    )
    return create_struct(
        WORKSPACE,
        counters=COUNTERS.allocate(1),
        shared=shared,
        queries=QUERY.allocate(0),
        center_buffers=allocate_center_buffers(width),
        members=allocate_aligned(query_count + 1, np.int64),
        projection=allocate_projection(width),
        slot_table=table,
        slots=table.get_field("slots"),
        slot_points=table.get_field("points"),
        slot_stages=table.get_field("stages"),
        slot_offsets=table.get_field("offsets"),
        group_bounds=table.get_field("group_bounds"),
        head_slots=table.get_field("head_slots"),
        anchor_choice=allocate_anchor_choice(),
        head_scan=_allocate_head_scan(query_count),
        is_first_segment=True,
        best_candidates=allocate_aligned(query_count, np.int32),
        sketches=allocate_aligned(CENTER_BATCH_ROWS * SKETCH_AXES, np.float32),
        component_ends=allocate_aligned(plane_column_count, np.int32),
        plane_scores=allocate_aligned(CENTER_BATCH_ROWS * plane_column_count, np.float32),
        near_groups=allocate_aligned(query_count * NEAR_GROUP_COUNT, np.int32),
        slot_numbers=np.arange(query_count + 16, dtype=np.int32),
        group_masks=allocate_aligned(query_count + 16, np.int32),
        group_slots=allocate_aligned(query_count + 16, np.int32),
        leaf_masks=allocate_aligned(query_count + 16, np.int32),
        visits=VISIT.allocate(VISIT_THRESHOLD + BOX_LANES),
        visitors=allocate_aligned(VISITOR_THRESHOLD + BOX_LANES * query_count + 16, np.int32),
        scan_sums=allocate_aligned(query_count * LEAF_ROWS, np.float32),
        row_masks=allocate_aligned(query_count, np.int64),
        leaf_residuals=allocate_aligned(len(RESIDUAL.fields) * LEAF_ROWS, np.float32),
        leaf_nibbles=allocate_aligned(width * LEAF_ROWS, np.uint8),
        candidates=CANDIDATE.allocate(candidate_count),
        survivors=allocate_aligned(query_count + 16, np.int32),
        pending=allocate_aligned(candidate_count, np.int32),
    )


def acquire_workspace(min_sizes: tuple[int, ...]) -> tuple[tuple[int, ...], Struct]:
    """Return a workspace and its sizes. Reuse avoids page faults on several megabytes per call."""
    new_sizes = min_sizes
    with suppress(IndexError):
        while True:
            sizes, workspace = _idle_workspaces.pop()
            if all(map(operator.ge, sizes, min_sizes)):
                return sizes, workspace
            new_sizes = tuple(map(max, sizes, new_sizes))
            _discarded_counters.view(np.int64)[:] += workspace.get_field("counters").view(np.int64)
    return new_sizes, _allocate_workspace(*new_sizes)


@dataclass
class WorkspaceReserve:
    """Allocates workspaces before live parts need them, since each one takes up to 50 ms."""

    count: int = 0  # A node sets it.
    sizes: tuple[int, ...] = 6 * (0,)

    def fill_pool(self, scope_sizes: tuple[int, ...]) -> None:
        min_sizes = *scope_sizes, MAX_BATCH_QUERIES
        if self.count and any(map(operator.lt, self.sizes, min_sizes)):
            width, column_count, *others = map(max, self.sizes, min_sizes)
            self.sizes = sizes = width, column_count + _SPARE_COLUMN_COUNT, *others
            workspaces = [(sizes, _allocate_workspace(*sizes)) for _ in range(self.count)]
            _idle_workspaces.clear()
            _idle_workspaces.extend(workspaces)


WORKSPACE_RESERVE = WorkspaceReserve()


def release_workspace(sizes: tuple[int, ...], workspace: Struct) -> None:
    """Return the result of `acquire_workspace` to the pool."""
    _idle_workspaces.append((sizes, workspace))


def collect_counters() -> dict[str, int]:
    """Return and reset the work done by finished searches. Call it while no search is running."""
    totals = dict.fromkeys(COUNTERS.fields, 0)
    idle_counters = [workspace.get_field("counters") for _, workspace in _idle_workspaces]
    for counters in _discarded_counters, *idle_counters:
        for name in totals:
            totals[name] += int(counters[name][0])
        counters.fill(0)
    return totals
