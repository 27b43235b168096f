"""The innermost loops of the integer scan: leaf planes, then the first 64 axes in stages.

Each runs over a list of visitors, and writes a mask for each. An entry is `ENTRY_SCALE` times a
slot's number within a chunk of slots, and a position is as many times an index into a list.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from numba import int8, int32, uint16

from refbank.search.cpu.format.layout import (
    BLOCK_CENTERS,
    BLOCK_HALVES,
    BLOCK_TABLE,
    ERROR_VECTOR,
    HALF_ROWS,
    HEAD_AXES,
    HEAD_STAGE_COUNT,
    HEAD_STAGE_ENDS,
    HEAD_STAGE_STARTS,
    INVERSE_SCALE_VECTOR,
    LEAF_ROWS,
    LEAF_VECTOR_BYTES,
    PLANE_AXES,
    REACH_FACTOR,
    SCALE_VECTOR,
    TABLE_BASE_VECTOR,
    TABLE_STEP_VECTOR,
    TERM_VECTOR,
)
from refbank.search.cpu.query.workspace import (
    ENTRY_SCALE,
    HEAD_SECTION_BYTES,
    HEAD_SLOT_BYTES,
    HEAD_STAGE,
    HEAD_STAGE_BYTES,
    LIST_ENTRIES,
    SLOT_STAGE,
    SLOT_STAGE_BYTES,
    get_plane_slot,
)
from refbank.search.cpu.runtime.compiler import Kernel, compile_function, compile_inline
from refbank.search.cpu.runtime.head_products import (
    HAS_NARROW_SUMS,
    STAGE_TILE,
    add_integers,
    add_pair_products,
    add_stage_products,
    broadcast_integer,
    combine_table_rows,
    fill_padding,
    hide_pointer,
    load_entries,
    load_pairs,
    prefetch_lines,
    store_integers,
    store_pass_mask,
    subtract_center_word,
    truncate_lanes,
)
from refbank.search.cpu.runtime.products import multiply_tile
from refbank.search.cpu.runtime.simd import (
    Vector,
    compare_at_most,
    convert_to_float,
    load_vector,
    map_tuple,
    select_maximum,
    select_minimum,
)
from refbank.search.cpu.runtime.structs import Pointer, StructPointer, cast_pointer

# In units of the integer sums: truncation, and the rounding of the allowance and of the scale.
ALLOWANCE_MARGIN = np.float32(8)
# Exceeds the magnitude of all that the stages add to an allowance.
MAX_ALLOWANCE = np.float32(2**29)
TILE = 4  # patches of a product with 32 lanes that are not in registers
TILE_INDICES, _STAGE_INDICES = tuple(range(TILE)), tuple(range(STAGE_TILE))


@compile_inline
def get_sums(vectors: Pointer, entry: int) -> Pointer:
    """Return the 32 int32 of an entry or a position."""
    return vectors + HALF_ROWS // ENTRY_SCALE * entry


@compile_inline
def get_entry_codes(entry: int, codes: Pointer) -> Pointer:
    return hide_pointer(codes + HEAD_SLOT_BYTES // ENTRY_SCALE * entry)


@compile_inline
def get_axis_offset(axis: int) -> int:
    """Return the number of bytes that precede the codes of one of the first 64 axes in a leaf."""
    return LEAF_VECTOR_BYTES * (2 + axis // HEAD_AXES) + axis * LEAF_ROWS


@compile_inline
def load_factors(half: StructPointer, first: int, second: int) -> Vector:
    return load_pairs(half.factors + first * HALF_ROWS, half.factors + second * HALF_ROWS)


@compile_inline
def advance_prefetch(prefetch: StructPointer) -> None:
    cursor, byte_count = prefetch.cursor, min(prefetch.step, prefetch.byte_count)
    if byte_count > 0:
        prefetch_lines(cursor, byte_count)
        prefetch.cursor, prefetch.byte_count = cursor + byte_count, prefetch.byte_count - byte_count


@compile_inline
def _load_field(block: Pointer, start: int) -> Vector:
    return load_vector(cast_pointer(block, np.float32) + start, BLOCK_HALVES)


@compile_inline
def _get_bias(codes: Pointer) -> np.int32:
    return np.int32(get_plane_slot(codes).bias)


class PlaneTest(NamedTuple):
    block: Pointer
    records: Pointer
    starts: Pointer
    allowances: Pointer


@compile_inline
def _test_plane(
    entry: int, codes: Pointer, products: Vector, index: int, test: PlaneTest, masks: Pointer
) -> int:
    slot, block = get_plane_slot(codes), test.block
    record_offset = (SLOT_STAGE_BYTES + HEAD_AXES) // ENTRY_SCALE * entry
    record = cast_pointer(test.records + record_offset, SLOT_STAGE)
    sums = combine_table_rows(block + BLOCK_TABLE, cast_pointer(slot, uint16), slot.weights)
    supports = convert_to_float(sums) * _load_field(block, TABLE_STEP_VECTOR)
    supports += _load_field(block, TABLE_BASE_VECTOR)
    limits = _load_field(block, ERROR_VECTOR) * record.slope + record.limit
    bounds = convert_to_float(products) * (_load_field(block, SCALE_VECTOR) * slot.scale)
    mask = compare_at_most(slot.term, bounds + (limits * REACH_FACTOR + supports))
    masks[index], masks[LIST_ENTRIES + index] = mask, mask >> 16

    values = (limits - _load_field(block, TERM_VECTOR)) * _load_field(block, INVERSE_SCALE_VECTOR)
    values = select_minimum(values * slot.inverse_unit + ALLOWANCE_MARGIN, MAX_ALLOWANCE)
    allowances = truncate_lanes(select_maximum(values, -MAX_ALLOWANCE))
    store_integers(get_sums(test.allowances, entry), allowances)
    store_integers(get_sums(test.starts, entry), add_integers(allowances, products))
    return 0


@compile_function
def test_planes(scan: StructPointer, block: Pointer, count: int) -> None:
    """Write each visitor's masks of the block's halves within reach, and their sums' starts."""
    visitors, masks, slot_codes = scan.visitors, scan.half_masks, scan.codes
    test, centers = (
        PlaneTest(block, scan.records, scan.starts, scan.allowances),
        block + BLOCK_CENTERS,
    )
    for start in range(0, count, TILE):
        advance_prefetch(scan.block_prefetch)
        entries = load_entries(visitors + start, TILE)
        codes = map_tuple(get_entry_codes, entries, slot_codes)
        biases = map_tuple(_get_bias, codes)
        products = multiply_tile(centers, BLOCK_HALVES, PLANE_AXES, codes, biases, None, 0)
        map_tuple(_test_plane, entries, codes, products, TILE_INDICES, test, masks + start)
    fill_padding(masks + count, 0)
    fill_padding(masks + (LIST_ENTRIES + count), 0)


@compile_inline
def _load_row_word(axis: int, half: StructPointer) -> Vector:
    center = cast_pointer(half.center + axis * BLOCK_HALVES, int32)
    return subtract_center_word(half.rows + get_axis_offset(axis), center[0])


@compile_inline
def _get_record(entry: int, records: Pointer) -> StructPointer:
    return cast_pointer(hide_pointer(records + HEAD_STAGE_BYTES // ENTRY_SCALE * entry), HEAD_STAGE)


@compile_inline
def _get_record_codes(record: StructPointer) -> Pointer:
    return cast_pointer(record, int8)


@compile_inline
def _get_offset(record: StructPointer) -> np.int32:
    return np.int32(record.offset)


@compile_inline
def _start_sums(entry: int, record: StructPointer, starts: Pointer, factors: Vector) -> Vector:
    return add_pair_products(broadcast_integer(get_sums(starts, entry)[0]), factors, record.factors)


@compile_inline
def _resume_sums(position: int, record: StructPointer, saved: Pointer, factors: Vector) -> Vector:
    sums = load_vector(get_sums(saved, position), HALF_ROWS)
    return add_pair_products(sums, factors, record.factors)


@compile_inline
def _test_sums(
    sums: Vector, record: StructPointer, index: int, masks: Pointer, saved: Pointer
) -> int:
    store_integers(saved + index * HALF_ROWS, sums)
    store_pass_mask(masks + index, sums, 0 if HAS_NARROW_SUMS else record.offset)
    return 0


def _define_stage(stage: int) -> Kernel:
    axes = tuple(range(HEAD_STAGE_STARTS[stage], HEAD_STAGE_ENDS[stage], 4))

    def scan_stage(scan: StructPointer, half: StructPointer) -> None:
        """Write the masks and the sums of the half's visitors."""
        rows, factors = map_tuple(_load_row_word, axes, half), load_factors(half, stage, stage + 1)
        records = hide_pointer(scan.stages + stage * HEAD_SECTION_BYTES)
        source = hide_pointer(half.sums if stage else scan.starts + half.number)
        visitors, positions, count = half.visitors, half.positions, half.count
        masks, saved, prefetch = half.masks, half.sums, scan.leaf_prefetch
        for start in range(0, count, STAGE_TILE):
            advance_prefetch(prefetch)
            entries = load_entries(visitors + start, STAGE_TILE)
            tile = map_tuple(_get_record, entries, records)
            if stage:
                entries = load_entries(positions + start, STAGE_TILE)
                sums = map_tuple(_resume_sums, entries, tile, source, factors)
            else:
                sums = map_tuple(_start_sums, entries, tile, source, factors)
            codes, offsets = map_tuple(_get_record_codes, tile), map_tuple(_get_offset, tile)
            sums = add_stage_products(sums, rows, codes, offsets)
            map_tuple(_test_sums, sums, tile, _STAGE_INDICES, masks + start, saved)
            saved = hide_pointer(saved + STAGE_TILE * HALF_ROWS)
        fill_padding(masks + count, 0)

    scan_stage.__qualname__ += f"_{stage}"
    return compile_function(scan_stage)


scan_first_stage, scan_second_stage, scan_third_stage = map(_define_stage, range(HEAD_STAGE_COUNT))
