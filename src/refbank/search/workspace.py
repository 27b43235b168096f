"""The scratch memory of one search call, and a pool that reuses it."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import numpy as np
from numba import float32, float64, int8, int32, int64
from numba.types import CPointer

from refbank.search.centers import CENTER_BATCH_ROWS, CENTER_BUFFERS, allocate_center_buffers
from refbank.search.layout import BOX_LANES, LEAF_ROWS, PANEL_AXES, PART
from refbank.search.projection import PROJECTION, allocate_projection
from refbank.search.structs import Struct, StructType, allocate_aligned, create_struct

BATCH_QUERIES = 1024
# Each queue is processed when it reaches its threshold.
VISIT_THRESHOLD = 128
VISITOR_THRESHOLD = 16 * BATCH_QUERIES
HIT_THRESHOLD = 32
CANDIDATE_THRESHOLD = 128
_HIT_CAPACITY = HIT_THRESHOLD + 4
_CANDIDATE_CAPACITY = max(CANDIDATE_THRESHOLD + _HIT_CAPACITY * LEAF_ROWS, BATCH_QUERIES) + 16

QUERY = StructType(
    "Query",
    distance=float64,  # to the nearest row found so far, or the caller's upper bound
    row_id=int64,
    excluded_row_id=int64,
    bound=float32,  # `distance` rounded up; NaN once the query needs no more work
    center_error=float32,
)
# A query projected into the current cell.
SLOT = StructType(
    "Slot",
    reach=float32,  # the query's bound plus `error`
    factor=float32,
    bias=int32,
    term=float32,
    residual_factor=float32,
    head_bias=int32,
    tail_factor=float32,
    residual_low=float32,
    residual_high=float32,
    error=float32,  # of the int8 coordinates
    box_error=float32,  # of the float32 coordinates
    norm=float32,  # of the offset from the center
    box_floor=float32,  # leaves with a squared box distance in (box_floor, box_limit] are scanned
    box_limit=float32,
    nibble_factor=float32,
    nibble_bias=float32,
    nibble_error=float32,
    anchor=int32,  # the group with the nearest center, if the cell has planes
    query=int32,
    best_candidate=int32,
    has_offset_codes=int32,  # whether `slot_offsets` and the nibble fields are set
)
# One leaf to scan for the slots in `visitors[start:end]`.
VISIT = StructType("Visit", leaf=int32, start=int32, end=int32)
# The rows of one leaf that passed the scan for the slot `visitors[position]`.
HIT = StructType("Hit", mask=int64, position=int32, leaf=int32)
CANDIDATE = StructType("Candidate", slot=int32, row=int32, score=float32, error=float32)
COUNTERS = StructType(
    "Counters",
    projections=int64,
    slots=int64,
    head_scans=int64,
    code_bytes=int64,
    leaf_scans=int64,
    multiplications=int64,
    refinements=int64,
    verifications=int64,
)
WORKSPACE = StructType(
    "Workspace",
    counters=COUNTERS,
    queries=QUERY,
    center_buffers=CENTER_BUFFERS,
    center_scores=CPointer(float32),  # [query][cell of any part]
    radii=CPointer(float32),  # [cell of any part]
    # Bits [round parity][cell of any part][query / 64], all clear between searches.
    cell_members=CPointer(int64),
    active_cells=CPointer(int64),
    members=CPointer(int64),
    projection=PROJECTION,
    slots=SLOT,
    slot_points=CPointer(float32),
    slot_codes=CPointer(int8),
    slot_offsets=CPointer(int8),
    plane_patches=CPointer(float32),
    plane_scores=CPointer(float32),
    group_bounds=CPointer(float32),  # [group / 16][slot][16]
    slot_numbers=CPointer(int32),  # 0, 1, 2, ...
    group_masks=CPointer(int32),
    group_slots=CPointer(int32),
    leaf_masks=CPointer(int32),
    visits=VISIT,
    visitors=CPointer(int32),
    hits=HIT,
    hit_products=CPointer(float32),
    candidates=CANDIDATE,
    pending=CPointer(int32),
)
# What one entry into the cascade works on.
SEARCH = StructType(
    "Search",
    workspace=WORKSPACE,
    part_count=int64,
    parts=PART,
    column_count=int64,  # cells of all parts, each part padded to a multiple of 64
    dimension=int64,
    patches=CPointer(float32),
    patch_count=int64,
    distances=CPointer(float64),
    row_ids=CPointer(int64),
    excluded_row_ids=CPointer(int64),
    sufficient_distance=float64,  # a query stops at any row that is nearer than this
    is_seed_only=int64,
)

_idle_workspaces: deque[tuple[list[int], Struct]] = deque(maxlen=64)


def _allocate_workspace(width: int, column_count: int, plane_column_count: int) -> Struct:
    return create_struct(
        WORKSPACE,
        counters=COUNTERS.allocate(1),
        queries=QUERY.allocate(BATCH_QUERIES),
        center_buffers=allocate_center_buffers(width),
        center_scores=allocate_aligned(BATCH_QUERIES * column_count, np.float32),
        radii=allocate_aligned(column_count, np.float32),
        cell_members=allocate_aligned(2 * column_count * BATCH_QUERIES // 64, np.int64),
        active_cells=allocate_aligned(column_count, np.int64),
        members=allocate_aligned(BATCH_QUERIES + 1, np.int64),
        projection=allocate_projection(width),
        slots=SLOT.allocate(BATCH_QUERIES),
        slot_points=allocate_aligned(BATCH_QUERIES * PANEL_AXES, np.float32),
        slot_codes=allocate_aligned(BATCH_QUERIES * width, np.int8),
        slot_offsets=allocate_aligned(BATCH_QUERIES * width, np.int8),
        plane_patches=allocate_aligned(CENTER_BATCH_ROWS * width, np.float32),
        plane_scores=allocate_aligned(CENTER_BATCH_ROWS * plane_column_count, np.float32),
        group_bounds=allocate_aligned(BATCH_QUERIES * plane_column_count, np.float32),
        slot_numbers=np.arange(BATCH_QUERIES + 16, dtype=np.int32),
        group_masks=allocate_aligned(BATCH_QUERIES + 16, np.int32),
        group_slots=allocate_aligned(BATCH_QUERIES + 16, np.int32),
        leaf_masks=allocate_aligned(BATCH_QUERIES + 16, np.int32),
        visits=VISIT.allocate(VISIT_THRESHOLD + BOX_LANES),
        visitors=allocate_aligned(VISITOR_THRESHOLD + BOX_LANES * BATCH_QUERIES + 16, np.int32),
        hits=HIT.allocate(_HIT_CAPACITY),
        hit_products=allocate_aligned(_HIT_CAPACITY * LEAF_ROWS, np.float32),
        candidates=CANDIDATE.allocate(_CANDIDATE_CAPACITY),
        pending=allocate_aligned(_CANDIDATE_CAPACITY, np.int32),
    )


@contextmanager
def borrow_workspace(width: int, column_count: int, plane_column_count: int) -> Iterator[Struct]:
    """Lend a workspace to one thread. Reuse avoids page faults on several megabytes per call."""
    sizes, workspace = [0, 0, 0], None
    with suppress(IndexError):
        sizes, workspace = _idle_workspaces.pop()
    needed_sizes = list(map(max, sizes, (width, column_count, plane_column_count)))
    if workspace is None or needed_sizes != sizes:
        workspace = _allocate_workspace(*needed_sizes)
    yield workspace
    _idle_workspaces.append((needed_sizes, workspace))


def collect_counters() -> dict[str, int]:
    """Return and reset the work done by finished searches. Call it while no search is running."""
    totals = dict.fromkeys(COUNTERS.fields, 0)
    for _, workspace in _idle_workspaces:
        counters = workspace.get_field("counters")
        for name in totals:
            totals[name] += int(counters[name][0])
        counters.fill(0)
    return totals
