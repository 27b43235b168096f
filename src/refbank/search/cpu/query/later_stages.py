"""Finishes a quarter leaf for the visitors that passed the integer stages, in float32."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from numba import int8, int64

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import (
    Vector,
    compare_at_most,
    convert_to_float,
    count_bits,
    create_zeros,
    load_vector,
    map_tuple,
    store_vector,
)
from refbank.compute.structs import Pointer, StructPointer, cast_pointer
from refbank.search.cpu.format.layout import (
    LEAF_VECTOR_BYTES,
    QUARTER_ROWS,
    get_leaf_scales,
    get_stage_axes,
    get_stage_offset,
)
from refbank.search.cpu.query.head_stages import (
    ENTRY_SCALE,
)
from refbank.search.cpu.query.refinement import append_candidates
from refbank.search.cpu.query.workspace import (
    SLOT_STAGE,
    SLOT_STAGE_BYTES,
    get_plane_slot,
    get_score_limit,
    get_slot_stage,
)
from refbank.search.cpu.runtime.head_products import (
    TILE,
    add_integers,
    broadcast_integer,
    fill_padding,
    hide_pointer,
    load_entries,
    select_entries,
)
from refbank.search.cpu.runtime.leaf_products import multiply_quarter

_INDICES = tuple(range(TILE))


class LaterStage(NamedTuple):
    """One stage after the second. A position indexes `visitors` and `saved`."""

    visitors: Pointer
    saved: Pointer  # int32 products of the first 64 axes, then float32 sums
    head_codes: Pointer
    records: Pointer
    record_eighth: int  # of a record's size, so that an entry times this is its byte offset
    terms: Vector
    head_factors: Vector
    scales: Vector
    error: np.float32
    tail_norms: Vector


@compile_inline
def _get_codes(position: int, stage: LaterStage) -> Pointer:
    offset = int64(stage.visitors[position]) * stage.record_eighth
    return hide_pointer(stage.records + (offset + SLOT_STAGE_BYTES))


@compile_inline
def _get_record(codes: Pointer) -> StructPointer:
    return cast_pointer(codes + -SLOT_STAGE_BYTES, SLOT_STAGE)


@compile_inline
def _get_bias(codes: Pointer) -> np.int32:
    return np.int32(_get_record(codes).bias)


@compile_inline
def _convert_products(position: int, stage: LaterStage) -> Vector:
    head = get_plane_slot(stage.head_codes + ENTRY_SCALE * int64(stage.visitors[position]))
    products = load_vector(stage.saved + position * QUARTER_ROWS, QUARTER_ROWS)
    products = add_integers(products, broadcast_integer(head.bias))
    return convert_to_float(products) * (stage.head_factors * head.scale) + stage.terms


@compile_inline
def _load_sums(position: int, stage: LaterStage) -> Vector:
    return load_vector(
        cast_pointer(stage.saved, np.float32) + position * QUARTER_ROWS, QUARTER_ROWS
    )


@compile_inline
def _test_rows(
    position: int,
    codes: Pointer,
    previous_sums: Vector,
    products: Vector,
    index: int,
    stage: LaterStage,
    masks: Pointer,
) -> int:
    record = _get_record(codes)
    sums = convert_to_float(products) * (stage.scales * record.factor) + previous_sums
    store_vector(cast_pointer(stage.saved, np.float32) + position * QUARTER_ROWS, sums)
    limits = get_score_limit(record, create_zeros(QUARTER_ROWS) + stage.error)
    masks[index] = compare_at_most(stage.tail_norms * record.tail_factor + sums, limits)
    return 0


@compile_function
def scan_later_stages(
    workspace: StructPointer,
    segment: StructPointer,
    cell: StructPointer,
    leaf_index: int,
    first_lane: int,
    visitors: Pointer,
    saved: Pointer,
    count: int,
    visitor_count: int,
) -> None:
    """Scan the quarter for the visitors at `positions[:count]`, and append its candidates."""
    scan, leaf = workspace.head_scan, segment.leaves[leaf_index]
    block, zeros = segment.codes + leaf_index * cell.leaf_bytes, create_zeros(QUARTER_ROWS)
    positions, masks = scan.positions, scan.row_masks
    workspace.counters.third_scans += count
    for stage_index in range(2, cell.stage_count):
        if stage_index > 2:
            count = select_entries(positions, positions, masks, 0xFFFF, count)
            if count == 0:
                return
        fill_padding(positions + count, visitor_count)  # a padding entry, whose sums are unused
        first_axis, axis_count = get_stage_axes(cell, stage_index)
        header = block + (get_stage_offset(stage_index, first_axis) + 4 * first_lane)
        workspace.counters.multiplications += count * QUARTER_ROWS * axis_count
        stage = LaterStage(
            visitors,
            saved,
            scan.codes,
            cast_pointer(get_slot_stage(workspace, cell, stage_index, scan.first_slot), int8),
            (SLOT_STAGE_BYTES + axis_count) >> 3,
            load_vector(cast_pointer(block, np.float32) + first_lane, QUARTER_ROWS),
            zeros + np.float32(-2) * leaf.scale_0,
            zeros + get_leaf_scales(leaf)[stage_index],
            leaf.error,
            load_vector(cast_pointer(header, np.float32), QUARTER_ROWS),
        )
        for start in range(0, count, TILE):
            tile = load_entries(positions + start, TILE)
            codes, matrix = map_tuple(_get_codes, tile, stage), header + LEAF_VECTOR_BYTES
            biases = map_tuple(_get_bias, codes)
            products = multiply_quarter(matrix, axis_count, codes, biases)
            if stage_index == 2:
                sums = map_tuple(_convert_products, tile, stage)
            else:
                sums = map_tuple(_load_sums, tile, stage)
            map_tuple(_test_rows, tile, codes, sums, products, _INDICES, stage, masks + start)
        fill_padding(masks + count, 0)
    for index in range(select_entries(scan.hits, scan.numbers, masks, 0xFFFF, count)):
        position, rows = int64(positions[scan.hits[index]]), int64(masks[scan.hits[index]])
        slot_index = scan.first_slot + (int64(visitors[position]) >> 3)
        rows = rows << first_lane & segment.live_masks[leaf_index]
        sums_start = cast_pointer(saved, np.float32) + (position * QUARTER_ROWS - first_lane)
        scan.candidate_counts[slot_index] += count_bits(rows)
        scan.candidate_count = append_candidates(
            workspace, cell, leaf, block, slot_index, sums_start, rows, scan.candidate_count
        )
