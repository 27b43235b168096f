"""Derives from a query's nearest distance so far what its filters admit: its reach."""

from __future__ import annotations

import numpy as np
from numba import int64

from refbank.compute.atomics import acquire_lock, release_lock
from refbank.compute.compiler import compile_inline
from refbank.compute.structs import StructPointer, cast_pointer
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    RELATIVE_MARGIN,
    ROUND_UP,
    TWO,
    ZERO,
)
from refbank.search.cpu.query.workspace import get_score_limit, get_slot_stage

# Exceeds every distance between valid rows, and has a finite float32 square.
MAX_BOUND = 4e18
# Exceeds the relative error of a squared canonical distance in 4,096 dimensions.
WIDE_MARGIN = 2.0**-44
# Exceeds the norm of a row's decoded coordinates in a basis, relative to its cell's radius.
CODE_NORM_RATIO = 1.125


@compile_inline
def update_bound(search: StructPointer, query: StructPointer) -> None:
    """Derive the float32 bound that the filters use from `query.distance`."""
    if query.row_id >= 0 and query.distance < search.sufficient_distance:
        query.bound = np.nan
    else:
        query.bound = min(query.distance, MAX_BOUND) * ROUND_UP + ABSOLUTE_MARGIN


@compile_inline
def _compute_excess(query: StructPointer, slot: StructPointer) -> float:
    """Return an upper bound on |q - x|^2 - |q|^2 for a far query q and each row x within reach."""
    distance = min(query.distance, MAX_BOUND) if query.bound >= 0 else np.nan
    return float(distance * distance * (1 + WIDE_MARGIN) - slot.squared_norm * (1 - WIDE_MARGIN))


@compile_inline
def update_box_limit(query: StructPointer, slot: StructPointer) -> None:
    """Derive the slot's `box_limit` from its query's bound. NaN is within reach of no box."""
    bound = query.bound
    if slot.box_scale < 1:
        scale, radius = np.float64(slot.box_scale), np.float64(slot.cell_radius)
        excess, norm = _compute_excess(query, slot), scale * slot.norm
        square = scale * excess + norm * norm + radius * radius
        reaches_ball = excess >= -2 * radius * slot.norm
        bound = np.float32(min(np.sqrt(square), MAX_BOUND) if reaches_ball else np.nan)
        bound = bound * ROUND_UP + ABSOLUTE_MARGIN
    reach = bound + slot.box_error
    slot.box_limit = reach * reach


@compile_inline
def update_reach(workspace: StructPointer, cell: StructPointer, slot_index: int) -> None:
    """Derive the score limits of the slot and of its stages from its query's bound."""
    slot = workspace.slots[slot_index]
    query = workspace.queries[slot.query]
    if slot.squared_norm > 0:
        error = slot.error + 2 * RELATIVE_MARGIN * slot.norm
        slot.limit = _compute_excess(query, slot) + 2 * error * CODE_NORM_RATIO * slot.cell_radius
        slot.slope = TWO * (slot.norm + slot.error + slot.cell_radius) * ROUND_UP
        limit, slope = slot.limit, slot.slope
    else:
        reach = query.bound + slot.error
        slot.limit, slot.slope = reach * reach - slot.term, TWO * reach
        # The coordinates' errors multiply only the part of the distance within the subspace.
        square, gap = query.bound * query.bound, slot.residual_gap
        inner_bound = np.sqrt(max(square - gap * gap, ZERO))
        limit = square + slot.error * (TWO * inner_bound + slot.error) - slot.term
        slope = TWO * (inner_bound + slot.error)
    for stage in range(cell.stage_count):
        record = get_slot_stage(workspace, cell, stage, slot_index)
        record.limit, record.slope = limit, slope


@compile_inline
def is_within_reach(candidate: StructPointer, slot: StructPointer) -> bool:
    return bool(candidate.score <= get_score_limit(slot, candidate.error))


@compile_inline
def is_nearer(query: StructPointer, distance: float, row_id: int) -> bool:
    wins_tie = query.row_id < 0 or row_id < query.row_id
    return bool(distance < query.distance or (distance == query.distance and wins_tie))


@compile_inline
def record_row(
    search: StructPointer, cell: StructPointer, slot_index: int, distance: float, row_id: int
) -> None:
    """Make a row the result of the slot's query, unless another thread has found a nearer one."""
    workspace = search.workspace
    query = workspace.queries[workspace.slots[slot_index].query]
    acquire_lock(cast_pointer(query, int64))
    if is_nearer(query, distance, row_id):
        query.distance, query.row_id = distance, row_id
        update_bound(search, query)
        update_box_limit(query, workspace.slots[slot_index])
        update_reach(workspace, cell, slot_index)
    release_lock(cast_pointer(query, int64))
