"""The last two stages of the cascade: 4-bit residual codes, then the canonical distance."""

from __future__ import annotations

from typing import Any

import numpy as np
from numba import int64

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import find_first_bit, prefetch_bytes
from refbank.compute.structs import Pointer, StructPointer, cast_pointer
from refbank.search.cpu.format.layout import NIBBLE_MIDPOINT, ROW_CODE_LIMIT, has_target
from refbank.search.cpu.format.projection import (
    ROUND_UP,
    find_largest_magnitude,
    quantize_values,
    subtract_center,
)
from refbank.search.cpu.query.deferred_rows import defer_candidates
from refbank.search.cpu.query.reach import WIDE_MARGIN, is_within_reach, record_row
from refbank.search.cpu.query.workspace import get_score_limit
from refbank.search.cpu.runtime.distances import compute_pointer_distance
from refbank.search.cpu.runtime.products import multiply_nibbles, multiply_signed_bytes

PREFETCHED_ROWS, PREFETCHED_COPIES = 4, 3
PREFETCHED_RESIDUALS = 24


@compile_function
def verify_candidates(
    search: StructPointer, segment: StructPointer, cell: StructPointer, count: int
) -> None:
    """Compute the distance of each candidate that is still within reach when its turn comes.

    Each slot's most promising candidate goes first, because it usually eliminates the others.
    """
    workspace, dimension = search.workspace, search.dimension
    candidates, slots = workspace.candidates, workspace.slots
    best_candidates, pending = workspace.best_candidates, workspace.pending
    for index in range(count):
        best_candidates[candidates[index].slot] = index
    for index in range(count):
        slot_index = candidates[index].slot
        if candidates[index].score < candidates[best_candidates[slot_index]].score:
            best_candidates[slot_index] = index
    for is_best in (True, False):
        pending_count = 0
        for index in range(count):
            slot = slots[candidates[index].slot]
            pending[pending_count] = index
            is_due = (best_candidates[candidates[index].slot] == index) == is_best
            pending_count += is_due & is_within_reach(candidates[index], slot)
        for position in range(-PREFETCHED_ROWS, pending_count):
            if position + PREFETCHED_ROWS < pending_count:
                row = candidates[pending[position + PREFETCHED_ROWS]].row
                prefetch_bytes(segment.vectors + row * dimension, 4 * dimension)
                prefetch_bytes(segment.row_ids + row, 1)
            if position < 0:
                continue
            candidate = candidates[pending[position]]
            slot = slots[candidate.slot]
            if not is_within_reach(candidate, slot):
                continue
            workspace.counters.verifications += 1
            query, patch = workspace.queries[slot.query], search.patches + slot.query * dimension
            vector = segment.vectors + candidate.row * dimension
            distance = compute_pointer_distance(patch, vector, dimension)
            row_id = segment.row_ids[candidate.row]
            if distance > query.distance or row_id in (
                query.excluded_row_id,
                query.smaller_excluded_row_id,
            ):
                continue
            record_row(search, cell, int64(candidate.slot), distance, row_id)


@compile_inline
def append_candidates(
    workspace: StructPointer,
    cell: StructPointer,
    leaf: StructPointer,
    block: Pointer,
    slot_index: int,
    sums: Pointer,
    mask: int,
    count: int,
) -> int:
    """Append the leaf's rows in `mask` to `count` candidates, and return the new count."""
    candidates, has_residuals = workspace.candidates, cell.has_residuals
    row_terms, row_start = cast_pointer(block, np.float32), leaf.row_start
    while mask:
        lane = find_first_bit(mask)
        mask &= mask - 1
        candidate, row = candidates[count], row_start + lane
        count += 1
        candidate.slot, candidate.row = slot_index, row
        if has_residuals:
            candidate.score = sums[lane] - row_terms[lane]
        else:
            candidate.score, candidate.error = sums[lane], leaf.error
    return count


@compile_function
def encode_offset(
    search: StructPointer, partition: StructPointer, cell_index: int, slot_index: int
) -> None:
    """Quantize the query's offset from the center. Most slots never have a candidate to need it."""
    workspace, dimension, width = search.workspace, partition.dimension, partition.width
    slot, offsets = workspace.slots[slot_index], workspace.projection.offsets
    center = partition.centers + cell_index * width
    subtract_center(search.patches + slot.query * dimension, center, dimension, width, offsets)
    scale = find_largest_magnitude(offsets, width) / np.float32(ROW_CODE_LIMIT)
    codes = workspace.slot_offsets + slot_index * width
    code_sum, _, error = quantize_values(offsets, width, scale, codes)
    slot.nibble_factor, slot.nibble_bias = -2 * scale, -NIBBLE_MIDPOINT * code_sum
    slot.nibble_error, slot.has_offset_codes = 2 * (error + slot.error) * ROUND_UP, True
    slot.offset_error, slot.offset_square = error, multiply_signed_bytes(codes, codes, width)[0]


@compile_inline
def score_residual(
    slot: StructPointer, product: Any, squared_norm: Any, scale: Any, residual_norm: Any
) -> Any:
    """Return what the 4-bit codes add to the score of one row, or of a vector of rows."""
    score = squared_norm - slot.nibble_error * residual_norm
    return score + (product + slot.nibble_bias) * (slot.nibble_factor * scale)


@compile_inline
def _test_row_copies(
    workspace: StructPointer, copies: StructPointer, width: int, count: int
) -> int:
    """Keep the candidates whose int8 copy is within reach, and return their number."""
    candidates, kept_count = workspace.candidates, int64(0)
    for index in range(-PREFETCHED_COPIES, count):
        if index + PREFETCHED_COPIES < count:
            row = candidates[index + PREFETCHED_COPIES].row
            prefetch_bytes(copies.codes + row * width, width)
            prefetch_bytes(copies.records[row], 1)
        if index < 0:
            continue
        candidate, kept = candidates[index], candidates[kept_count]
        slot, record = workspace.slots[candidate.slot], copies.records[candidate.row]
        offsets, codes = (
            workspace.slot_offsets + candidate.slot * width,
            copies.codes + candidate.row * width,
        )
        product, row_square = multiply_signed_bytes(offsets, codes, width)
        scale, row_scale = np.float64(slot.nibble_factor) / -2, np.float64(record.scale)
        squares = scale * scale * slot.offset_square + row_scale * row_scale * row_square
        square = squares * (1 - WIDE_MARGIN) - 2 * scale * row_scale * product
        reach = np.float64(workspace.queries[slot.query].bound) + slot.offset_error + record.error
        kept.slot, kept.row = candidate.slot, candidate.row
        kept.score, kept.error = candidate.score, candidate.error
        kept_count += square <= reach * reach
    return int(kept_count)


@compile_function
def refine_candidates(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    cell_index: int,
    count: int,
) -> None:
    """Bound the candidates' distances with their residual codes, and verify the survivors."""
    workspace, chunk = search.workspace, segment.chunks[cell_index]
    if partition.cells[cell_index].has_residuals:
        candidates, slots, half_width = workspace.candidates, workspace.slots, partition.width >> 1
        residuals = segment.residuals[chunk.residual_start - chunk.row_start]
        nibbles = segment.nibbles + (chunk.residual_start - chunk.row_start) * half_width
        workspace.counters.refinements += count
        survivor_count, slot_offsets = int64(0), workspace.slot_offsets
        for index in range(-PREFETCHED_RESIDUALS, count):
            if index + PREFETCHED_RESIDUALS < count:
                row = candidates[index + PREFETCHED_RESIDUALS].row
                prefetch_bytes(nibbles + row * half_width, 128)
                prefetch_bytes(residuals[row], 1)
            if index < 0:
                continue
            slot_index, row = candidates[index].slot, candidates[index].row
            slot, residual = slots[slot_index], residuals[row]
            if not slot.has_offset_codes:
                encode_offset(search, partition, cell_index, int64(slot_index))
            offsets = slot_offsets + slot_index * 2 * half_width
            product = multiply_nibbles(nibbles + row * half_width, offsets, half_width)
            score = candidates[index].score + score_residual(
                slot,
                np.float32(product),
                residual.squared_norm,
                residual.scale,
                residual.residual_norm,
            )
            if score <= get_score_limit(slot, residual.error):
                survivor = candidates[survivor_count]
                survivor.slot, survivor.row = slot_index, row
                survivor.score, survivor.error = score, residual.error
                survivor_count += 1
        count = survivor_count
    if count and search.deferral.is_enabled:
        defer_candidates(search, partition, segment, cell_index, count)
    elif count:
        if has_target(segment.row_copies) and partition.cells[cell_index].has_residuals:
            count = _test_row_copies(workspace, segment.row_copies.target, partition.width, count)
        verify_candidates(search, segment, partition.cells[cell_index], count)
