"""The scratch memory of one search call, and a pool that reuses it."""

from __future__ import annotations

from collections import deque
from contextlib import suppress
from typing import Any

import numpy as np
from numba import float32, float64, int8, int32, int64, uint8
from numba.types import CPointer

from refbank.search.cpu.format.centers import (
    CENTER_BATCH_ROWS,
    CENTER_BUFFERS,
    allocate_center_buffers,
)
from refbank.search.cpu.format.layout import (
    BOX_LANES,
    HOMES,
    LEAF_ROWS,
    MAX_STAGE_COUNT,
    PANEL_AXES,
    RESIDUAL,
    SKETCH_AXES,
    SUBINDEX,
    get_stage_axes,
)
from refbank.search.cpu.format.projection import PROJECTION, allocate_projection
from refbank.search.cpu.runtime.compiler import compile_inline
from refbank.search.cpu.runtime.structs import (
    Struct,
    StructPointer,
    StructType,
    allocate_aligned,
    cast_pointer,
    create_struct,
)

BATCH_QUERIES = 1024
# Each queue is processed when it reaches its threshold.
VISIT_THRESHOLD = 128
VISITOR_THRESHOLD = 16 * BATCH_QUERIES
CANDIDATE_THRESHOLD = 512
_CANDIDATE_CAPACITY = CANDIDATE_THRESHOLD + BATCH_QUERIES * LEAF_ROWS

QUERY = StructType(
    "Query",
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
    cell_radius=float32,
    term=float32,
    residual_low=float32,
    residual_high=float32,
    error=float32,  # of the int8 coordinates
    box_error=float32,  # of the float32 coordinates
    norm=float32,  # of the offset from the center
    nibble_factor=float32,
    nibble_bias=float32,
    nibble_error=float32,
    anchor=int32,  # the nearest center, if the cell has planes
    query=int32,
    seed_row=int32,  # already verified in the current segment, or -1
    best_candidate=int32,
    has_offset_codes=int32,  # whether `slot_offsets` and the nibble fields are set
)
# All that one stage of a scan reads of a slot. The int8 codes of the stage's axes follow it.
SLOT_STAGE = StructType(
    "SlotStage", factor=float32, bias=int32, tail_factor=float32, limit=float32, slope=float32
)
SLOT_STAGE_BYTES = 32
# One leaf to scan for the slots in `visitors[start:end]`.
VISIT = StructType("Visit", leaf=int32, start=int32, end=int32)
CANDIDATE = StructType("Candidate", slot=int32, row=int32, score=float32, error=float32)
COUNTERS = StructType(
    "Counters",
    projections=int64,
    slots=int64,
    code_bytes=int64,
    leaf_scans=int64,
    multiplications=int64,
    refinements=int64,
    verifications=int64,
)
WORKSPACE = StructType(
    "Workspace",
    counters=COUNTERS,
    queries=QUERY,  # those of the current search
    center_buffers=CENTER_BUFFERS,
    center_scores=CPointer(float32),  # [query][cell of any subindex]
    radii=CPointer(float32),  # [cell of any subindex]
    # Bits [round parity][cell of any subindex][query / 64], all clear between searches.
    cell_members=CPointer(int64),
    active_cells=CPointer(int64),
    members=CPointer(int64),
    projection=PROJECTION,
    slots=SLOT,
    slot_points=CPointer(float32),
    slot_stages=CPointer(int8),  # [stage][slot]
    slot_offsets=CPointer(int8),
    sketches=CPointer(float32),
    open_queries=CPointer(int64),  # those that their home cell did not settle
    query_components=CPointer(int32),
    query_order=CPointer(int32),
    component_ends=CPointer(int32),
    plane_scores=CPointer(float32),
    group_bounds=CPointer(float32),  # [group / 16][slot][16]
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
# What one entry into the cascade works on.
SEARCH = StructType(
    "Search",
    workspace=WORKSPACE,
    subindex_count=int64,
    subindexes=SUBINDEX,
    homes=HOMES,
    column_count=int64,  # cells of all subindexes, each subindex padded to a multiple of 64
    dimension=int64,
    patches=CPointer(float32),
    patch_count=int64,
    queries=QUERY,
    sufficient_distance=float64,  # a query stops at any row that is nearer than this
    is_seed_only=int64,
    cancellation_flags=CPointer(int64),  # set by another thread
)

_idle_workspaces: deque[tuple[tuple[int, ...], Struct]] = deque(maxlen=64)


@compile_inline
def get_slot_stage(
    workspace: StructPointer, cell: StructPointer, stage: int, slot_index: int
) -> StructPointer:
    """Return the `SLOT_STAGE` of a slot that was projected into `cell`."""
    first_axis, axis_count = get_stage_axes(cell, stage)
    start = BATCH_QUERIES * (SLOT_STAGE_BYTES * stage + first_axis)
    start += slot_index * (SLOT_STAGE_BYTES + axis_count)
    return cast_pointer(workspace.slot_stages + start, SLOT_STAGE)


@compile_inline
def get_score_limit(slot: StructPointer, error: Any) -> Any:
    """Return the largest score of a row within reach of a `SLOT` or a `SLOT_STAGE`.

    A score is a squared code distance without the query's own term, and `error` is the row's.
    It may be a vector of several rows' errors.
    """
    return slot.limit + error * (slot.slope + error)


def _allocate_workspace(width: int, column_count: int, plane_column_count: int) -> Struct:
    return create_struct(
        WORKSPACE,
        counters=COUNTERS.allocate(1),
        queries=QUERY.allocate(0),
        center_buffers=allocate_center_buffers(width),
        center_scores=allocate_aligned(BATCH_QUERIES * column_count, np.float32),
        radii=allocate_aligned(column_count, np.float32),
        cell_members=allocate_aligned(2 * column_count * BATCH_QUERIES // 64, np.int64),
        active_cells=allocate_aligned(column_count, np.int64),
        members=allocate_aligned(BATCH_QUERIES + 1, np.int64),
        projection=allocate_projection(width),
        slots=SLOT.allocate(BATCH_QUERIES),
        slot_points=allocate_aligned(BATCH_QUERIES * PANEL_AXES, np.float32),
        slot_stages=allocate_aligned(
            BATCH_QUERIES * (MAX_STAGE_COUNT * SLOT_STAGE_BYTES + width), np.int8
        ),
        slot_offsets=allocate_aligned(BATCH_QUERIES * width, np.int8),
        sketches=allocate_aligned(CENTER_BATCH_ROWS * SKETCH_AXES, np.float32),
        open_queries=allocate_aligned(BATCH_QUERIES, np.int64),
        query_components=allocate_aligned(BATCH_QUERIES, np.int32),
        query_order=allocate_aligned(BATCH_QUERIES, np.int32),
        component_ends=allocate_aligned(plane_column_count, np.int32),
        plane_scores=allocate_aligned(CENTER_BATCH_ROWS * plane_column_count, np.float32),
        group_bounds=allocate_aligned(BATCH_QUERIES * plane_column_count, np.float32),
        slot_numbers=np.arange(BATCH_QUERIES + 16, dtype=np.int32),
        group_masks=allocate_aligned(BATCH_QUERIES + 16, np.int32),
        group_slots=allocate_aligned(BATCH_QUERIES + 16, np.int32),
        leaf_masks=allocate_aligned(BATCH_QUERIES + 16, np.int32),
        visits=VISIT.allocate(VISIT_THRESHOLD + BOX_LANES),
        visitors=allocate_aligned(VISITOR_THRESHOLD + BOX_LANES * BATCH_QUERIES + 16, np.int32),
        scan_sums=allocate_aligned(BATCH_QUERIES * LEAF_ROWS, np.float32),
        row_masks=allocate_aligned(BATCH_QUERIES, np.int64),
        leaf_residuals=allocate_aligned(len(RESIDUAL.fields) * LEAF_ROWS, np.float32),
        leaf_nibbles=allocate_aligned(width * LEAF_ROWS, np.uint8),
        candidates=CANDIDATE.allocate(_CANDIDATE_CAPACITY),
        survivors=allocate_aligned(BATCH_QUERIES + 16, np.int32),
        pending=allocate_aligned(_CANDIDATE_CAPACITY, np.int32),
    )


def acquire_workspace(min_sizes: tuple[int, ...]) -> tuple[tuple[int, ...], Struct]:
    """Return a workspace and its sizes. Reuse avoids page faults on several megabytes per call."""
    with suppress(IndexError):
        sizes, workspace = _idle_workspaces.pop()
        min_sizes = tuple(map(max, sizes, min_sizes))
        if min_sizes == sizes:
            return sizes, workspace
    return min_sizes, _allocate_workspace(*min_sizes)


def release_workspace(sizes: tuple[int, ...], workspace: Struct) -> None:
    """Return the result of `acquire_workspace` to the pool."""
    _idle_workspaces.append((sizes, workspace))


def collect_counters() -> dict[str, int]:
    """Return and reset the work done by finished searches. Call it while no search is running."""
    totals = dict.fromkeys(COUNTERS.fields, 0)
    for _, workspace in _idle_workspaces:
        counters = workspace.get_field("counters")
        for name in totals:
            totals[name] += int(counters[name][0])
        counters.fill(0)
    return totals
