"""Finishes a half leaf for the visitors that passed the integer stages, in float32."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from numba import int8, int64

from refbank.search.cpu.format.layout import (
    HALF_ROWS,
    HEAD_STAGE_COUNT,
    LEAF_VECTOR_BYTES,
    get_leaf_scales,
    get_stage_axes,
    get_stage_offset,
)
from refbank.search.cpu.query.head_stages import (
    TILE,
    TILE_INDICES,
    advance_prefetch,
    get_entry_codes,
    get_sums,
    load_factors,
)
from refbank.search.cpu.query.refinement import append_candidates
from refbank.search.cpu.query.workspace import (
    ENTRY_SCALE,
    SLOT_STAGE,
    SLOT_STAGE_BYTES,
    get_plane_slot,
    get_score_limit,
    get_slot_stage,
)
from refbank.search.cpu.runtime.compiler import compile_function, compile_inline
from refbank.search.cpu.runtime.head_products import (
    add_integers,
    add_pair_products,
    broadcast_integer,
    fill_padding,
    hide_pointer,
    load_entries,
    prefetch_lines,
    select_entries,
)
from refbank.search.cpu.runtime.products import multiply_columns
from refbank.search.cpu.runtime.simd import (
    Vector,
    compare_at_most,
    convert_to_float,
    count_bits,
    create_zeros,
    load_vector,
    map_tuple,
    prefetch_bytes,
    store_vector,
)
from refbank.search.cpu.runtime.structs import Pointer, StructPointer, cast_pointer


class Head(NamedTuple):
    """What turns the integer sums of a half into float32 scores."""

    codes: Pointer
    allowances: Pointer
    factors: Vector
    terms: Vector
    scales: Vector


class LaterStage(NamedTuple):
    records: Pointer
    record_stride: int  # An entry times this is the byte offset of its record.
    scales: Vector
    error: np.float32
    tail_norms: Vector


@compile_inline
def _get_codes(entry: int, stage: LaterStage) -> Pointer:
    return hide_pointer(stage.records + (entry * stage.record_stride + SLOT_STAGE_BYTES))


@compile_inline
def _get_record(codes: Pointer) -> StructPointer:
    return cast_pointer(codes + -SLOT_STAGE_BYTES, SLOT_STAGE)


@compile_inline
def _get_bias(codes: Pointer) -> np.int32:
    return np.int32(_get_record(codes).bias)


@compile_inline
def _convert_sums(entry: int, position: int, saved: Pointer, head: Head) -> Vector:
    """Take all but the product of the codes out of the integer sums, exactly."""
    slot = get_plane_slot(get_entry_codes(entry, head.codes))
    bias = broadcast_integer(slot.last_bias - get_sums(head.allowances, entry)[0])
    sums = add_integers(load_vector(get_sums(saved, position), HALF_ROWS), bias)
    products = convert_to_float(add_pair_products(sums, head.factors, slot.last_factors))
    return products * (head.scales * slot.scale) + head.terms


@compile_inline
def _load_sums(position: int, saved: Pointer) -> Vector:
    return load_vector(cast_pointer(get_sums(saved, position), np.float32), HALF_ROWS)


@compile_inline
def _test_rows(
    codes: Pointer,
    previous_sums: Vector,
    products: Vector,
    index: int,
    stage: LaterStage,
    saved: Pointer,
    row_masks: Pointer,
    masks: Pointer,
) -> int:
    record = _get_record(codes)
    sums = convert_to_float(products) * (stage.scales * record.factor) + previous_sums
    store_vector(cast_pointer(saved, np.float32) + index * HALF_ROWS, sums)
    limits = create_zeros(HALF_ROWS) + get_score_limit(record, stage.error)
    rows = compare_at_most(stage.tail_norms * record.tail_factor + sums, limits)
    row_masks[index], masks[index] = rows, rows != 0
    return 0


@compile_inline
def select_survivors(scan: StructPointer, half: StructPointer) -> None:
    """Keep the half's visitors with a nonzero mask, and write their positions."""
    targets, lists = (half.visitors, half.positions), (half.visitors, scan.entries)
    half.count = count = select_entries(targets, lists, half.masks, 0xFFFF, half.count)
    fill_padding(half.visitors + count, 0)
    fill_padding(half.positions + count, 0)


@compile_function
def scan_later_stages(
    workspace: StructPointer,
    segment: StructPointer,
    partition: StructPointer,
    leaf_index: int,
    half: StructPointer,
) -> None:
    """Scan the half for its visitors, and append its candidates."""
    scan, cell, leaf = workspace.head_scan, partition.cells[0], segment.leaves[leaf_index]
    survivors, positions, saved, masks = half.visitors, half.positions, half.sums, half.masks
    zeros, row_masks = create_zeros(HALF_ROWS), scan.row_masks
    head = Head(
        scan.codes,
        scan.allowances + half.number,
        load_factors(half, 0, HEAD_STAGE_COUNT),
        load_vector(cast_pointer(half.rows, np.float32), HALF_ROWS),
        zeros + np.float32(-2) * leaf.scale_0,
    )
    for stage_index in range(2, cell.stage_count):
        (first_axis, axis_count), count = get_stage_axes(cell, stage_index), half.count
        header = half.rows + get_stage_offset(stage_index, first_axis)
        workspace.counters.multiplications += count * HALF_ROWS * axis_count
        stage = LaterStage(
            cast_pointer(get_slot_stage(workspace, cell, stage_index, scan.first_slot), int8),
            (SLOT_STAGE_BYTES + axis_count) // ENTRY_SCALE,
            zeros + get_leaf_scales(leaf)[stage_index],
            leaf.error,
            load_vector(cast_pointer(header, np.float32), HALF_ROWS),
        )
        for start in range(0, count, TILE):
            advance_prefetch(scan.leaf_prefetch)
            entries = load_entries(survivors + start, TILE)
            codes, matrix = map_tuple(_get_codes, entries, stage), header + LEAF_VECTOR_BYTES
            biases, tile = map_tuple(_get_bias, codes), load_entries(positions + start, TILE)
            products = multiply_columns(matrix, HALF_ROWS, axis_count, codes, biases, None, 0)
            if stage_index == 2:
                sums = map_tuple(_convert_sums, entries, tile, saved, head)
            else:
                sums = map_tuple(_load_sums, tile, saved)
            map_tuple(
                _test_rows,
                codes,
                sums,
                products,
                TILE_INDICES,
                stage,
                saved + start * HALF_ROWS,
                row_masks + start,
                masks + start,
            )
        fill_padding(masks + count, 0)
        select_survivors(scan, half)
        if half.count == 0:
            return
    first_lane = (half.number & 1) * HALF_ROWS
    block, first_candidate = half.rows + -4 * first_lane, scan.candidate_count
    for index in range(half.count):
        position = int64(positions[index])
        slot_index = scan.first_slot + survivors[index] // ENTRY_SCALE
        rows = (
            int64(row_masks[position // ENTRY_SCALE]) << first_lane & segment.live_masks[leaf_index]
        )
        sums_start = cast_pointer(get_sums(saved, position), np.float32) + -first_lane
        scan.candidate_counts[slot_index] += count_bits(rows)
        scan.candidate_count = append_candidates(
            workspace, cell, leaf, block, slot_index, sums_start, rows, scan.candidate_count
        )
    for index in range(first_candidate, scan.candidate_count if cell.has_residuals else 0):
        row = workspace.candidates[index].row
        prefetch_lines(segment.nibbles + row * (partition.width >> 1), 128)
        prefetch_bytes(segment.residuals[row], 1)
