"""The kernel's last stage if rows are not in memory: it lists them. See `deferral.py`."""

from __future__ import annotations

import numpy as np
from numba import int64

from refbank.compute.atomics import subtract_atomically
from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import (
    convert_to_float,
    create_zeros,
    load_vector,
    prefetch_bytes,
    reduce_sum,
)
from refbank.compute.structs import Pointer, StructPointer
from refbank.search.cpu.format.projection import (
    ABSOLUTE_MARGIN,
    RELATIVE_MARGIN,
    ROUND_DOWN,
    ROUND_UP,
    subtract_center,
)
from refbank.search.cpu.query.reach import (
    CODE_NORM_RATIO,
    WIDE_MARGIN,
    is_within_reach,
    record_row,
)

PREFETCHED_COPIES = 6


@compile_inline
def _estimate_from_score(
    candidate: StructPointer, slot: StructPointer, slack: float
) -> tuple[float, float]:
    """Return an estimate of the candidate's distance, and a lower bound.

    The bound solves `is_within_reach` for the distance. `slack` is what the error term of the
    residual codes has subtracted from the score.
    """
    score, error = np.float64(candidate.score), np.float64(candidate.error)
    if slot.squared_norm > 0:
        query_error = slot.error + 2 * RELATIVE_MARGIN * slot.norm
        excess = 2 * query_error * CODE_NORM_RATIO * slot.cell_radius + error * (slot.slope + error)
        excess += RELATIVE_MARGIN * (excess + abs(score)) + 4 * WIDE_MARGIN * slot.squared_norm
        square = score + slot.squared_norm
        lower_bound = np.sqrt(max(square - excess, 0.0))
    else:
        square = score + slot.term
        lower_bound = np.sqrt(max(square, 0.0)) * ROUND_DOWN - (slot.error + error) * ROUND_UP
    return np.sqrt(max(square + slack, 0.0)), lower_bound - ABSOLUTE_MARGIN


@compile_inline
def _estimate_from_copy(
    offsets: Pointer, record: StructPointer, codes: Pointer, width: int
) -> tuple[float, float]:
    """Return the distance of a patch's `offsets` to a row's int8 copy, and a lower bound."""
    squares = create_zeros(64)
    for axis in range(0, width, 64):
        decoded = convert_to_float(load_vector(codes + axis, 64)) * record.scale
        differences = load_vector(offsets + axis, 64) - decoded
        squares += differences * differences
    estimate = np.sqrt(np.float64(reduce_sum(squares)))
    return estimate, estimate * ROUND_DOWN - record.error - ABSOLUTE_MARGIN


@compile_inline
def _list_row(deferral: StructPointer, query: int, position: int, lower_bound: float) -> None:
    index = subtract_atomically(deferral.free_count, 1)
    if index >= 0:
        record = deferral.rows[index]
        record.query, record.position, record.lower_bound = query, position, lower_bound
    else:
        deferral.marked_queries[query] = deferral.marked_rows[position] = 1


@compile_function
def defer_candidates(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    cell_index: int,
    count: int,
) -> None:
    """Lower the queries' bounds to the candidates' estimates, then list those within reach."""
    workspace, deferral, width = search.workspace, search.deferral, partition.width
    cell, chunk = partition.cells[cell_index], segment.chunks[cell_index]
    shift, offsets = chunk.residual_start - chunk.row_start, workspace.projection.offsets
    candidates, slots, pending = workspace.candidates, workspace.slots, workspace.pending
    for lists_rows in False, True:
        uses_copies = lists_rows and segment.has_quantized_rows != 0 and cell.has_residuals != 0
        pending_count = 0
        for index in range(count):
            pending[pending_count] = index
            pending_count += is_within_reach(candidates[index], slots[candidates[index].slot])
        for index in range(-PREFETCHED_COPIES, pending_count):
            if uses_copies and index + PREFETCHED_COPIES < pending_count:
                copy = candidates[pending[index + PREFETCHED_COPIES]].row + shift
                prefetch_bytes(segment.quantized_codes + copy * width, width)
                prefetch_bytes(segment.quantized_rows[copy], 1)
            if index < 0:
                continue
            candidate = candidates[pending[index]]
            slot, row = slots[candidate.slot], candidate.row
            query = workspace.queries[slot.query]
            if not is_within_reach(candidate, slot) or (
                query.excluded_row_id >= 0
                and segment.row_ids[row] in (query.excluded_row_id, query.smaller_excluded_row_id)
            ):
                continue
            slack = 0.0
            if cell.has_residuals:
                slack = slot.nibble_error * segment.residuals[row + shift].residual_norm
            estimate, lower_bound = _estimate_from_score(candidate, slot, slack)
            if uses_copies:
                patch = search.patches + slot.query * search.dimension
                center = partition.centers + cell_index * width
                subtract_center(patch, center, search.dimension, width, offsets)
                codes = segment.quantized_codes + (row + shift) * width
                distance, bound = _estimate_from_copy(
                    offsets, segment.quantized_rows[row + shift], codes, width
                )
                # For a far patch, the score is more precise.
                if distance - bound < estimate - lower_bound:
                    estimate = distance
                lower_bound = max(lower_bound, bound)
            position = segment.first_position + row
            if lists_rows and lower_bound <= query.distance:
                workspace.counters.verifications += 1
                _list_row(deferral, slot.query, position, lower_bound)
            estimate += deferral.margin * max(estimate - lower_bound, ABSOLUTE_MARGIN)
            if estimate < query.distance:
                record_row(search, cell, int64(candidate.slot), estimate, position)
