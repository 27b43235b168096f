"""The innermost loops of the integer scan: leaf planes, then the first 32 and 64 axes.

Each runs over a list of visitors, and writes a mask for each. An entry is 8 times a slot's number
within a chunk of slots.

With `CONTINUES_SUMS`, the loops read a slot's codes from its `SLOT_STAGE` records.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from numba import int32, int64, uint16

from refbank.compute.compiler import compile_function, compile_in_caller, compile_inline
from refbank.compute.simd import (
    Vector,
    compare_at_most,
    convert_to_float,
    load_vector,
    map_tuple,
)
from refbank.compute.structs import Pointer, StructPointer, cast_pointer
from refbank.search.cpu.format.layout import (
    BLOCK_CENTERS,
    BLOCK_HALVES,
    BLOCK_TABLE,
    ERROR_VECTOR,
    HALF_ROWS,
    HEAD_AXES,
    INVERSE_SCALE_VECTOR,
    LEAF_ROWS,
    LEAF_VECTOR_BYTES,
    QUARTER_ROWS,
    REACH_FACTOR,
    SCALE_VECTOR,
    TABLE_BASE_VECTOR,
    TABLE_STEP_VECTOR,
    TERM_VECTOR,
)
from refbank.search.cpu.query.stages import get_slot_codes
from refbank.search.cpu.query.workspace import (
    CHUNK_SLOTS,
    HEAD_SLOT_BYTES,
    LIST_ENTRIES,
    MAX_BATCH_QUERIES,
    SLOT_STAGE,
    SLOT_STAGE_BYTES,
    get_plane_slot,
)
from refbank.search.cpu.runtime.head_products import (
    CONTINUES_SUMS,
    FIRST_TILE,
    PREFETCH_PAIR_BYTES,
    TILE,
    add_integers,
    add_pair_products,
    broadcast_integer,
    combine_table_rows,
    fill_padding,
    hide_pointer,
    load_entries,
    load_rows,
    multiply_pairs,
    multiply_rows,
    multiply_stage,
    prefetch_lines,
    store_integers,
    store_pass_mask,
    truncate_thresholds,
)

ENTRY_SCALE = 8  # An entry is the byte offset of a slot's pairs, and an eighth of the others'.
SECOND_THRESHOLDS = (CHUNK_SLOTS + 11) * HEAD_SLOT_BYTES
LINE_BYTES = 4 * LEAF_ROWS  # of 4 axes of a leaf
# From the start of a leaf.
FIRST_CODES = 2 * LEAF_VECTOR_BYTES
SECOND_CODES = FIRST_CODES + LEAF_ROWS * HEAD_AXES + LEAF_VECTOR_BYTES
# The lists of a block's halves are followed by the masks of their low and of their high quarters.
LOW_MASKS = BLOCK_HALVES * LIST_ENTRIES + 96
HIGH_MASKS = 2 * LOW_MASKS
_SECOND_RECORDS = MAX_BATCH_QUERIES * (SLOT_STAGE_BYTES + HEAD_AXES)  # from the first stage's
_FIRST_INDICES, _INDICES = tuple(range(FIRST_TILE)), tuple(range(TILE))


class PlaneTest(NamedTuple):
    block: Pointer
    records: Pointer
    thresholds: Pointer
    has_first_stage: bool


@compile_inline
def _get_codes(entry: int, codes: Pointer) -> Pointer:
    return hide_pointer(codes + ENTRY_SCALE * entry)


@compile_inline
def load_word(start: Pointer, offset: int) -> np.int32:
    return np.int32(cast_pointer(start + offset, int32)[0])


@compile_inline
def _get_record(entry: int, records: Pointer) -> StructPointer:
    return cast_pointer(_get_codes(entry, records), SLOT_STAGE)


@compile_inline
def _get_lane_offsets(record: StructPointer) -> np.int32:
    return np.int32(record.lane_offsets)


@compile_inline
def _get_multipliers(record: StructPointer) -> np.int32:
    return np.int32(record.multipliers)


@compile_in_caller
def _multiply_records(
    matrix: Pointer, stride: int, quarter_count: int, entries: tuple[int, ...], records: Pointer
) -> tuple[tuple[Vector, ...], ...]:
    """Return `multiply_stage` for the `entries` of one stage's `records`."""
    tile = map_tuple(_get_record, entries, records)
    codes, offsets = map_tuple(get_slot_codes, tile), map_tuple(_get_lane_offsets, tile)
    products: tuple[tuple[Vector, ...], ...] = multiply_stage(
        matrix, stride, quarter_count, codes, offsets, map_tuple(_get_multipliers, tile)
    )
    return products


@compile_inline
def _broadcast_zero(_: int) -> Vector:
    return broadcast_integer(0)


@compile_inline
def _broadcast_bias(codes: Pointer) -> Vector:
    return broadcast_integer(get_plane_slot(codes).bias)


@compile_inline
def _multiply_pairs(entry: int, slot_pairs: Pointer, row_pairs: Vector) -> Vector:
    return multiply_pairs(row_pairs, load_word(slot_pairs, entry))


@compile_inline
def _load_field(test: PlaneTest, start: int) -> Vector:
    return load_vector(cast_pointer(test.block, np.float32) + start, BLOCK_HALVES)


@compile_inline
def _advance_prefetch(start: Pointer, offset: int, end: int, step: int) -> int:
    """Prefetch `step` bytes unless `offset` has reached `end`, and return the next offset."""
    if offset >= end:
        return offset
    prefetch_lines(start + offset, step)
    return offset + step


@compile_inline
def _combine_supports(codes: Pointer, test: PlaneTest) -> Vector:
    slot = get_plane_slot(codes)
    sums = combine_table_rows(test.block + BLOCK_TABLE, cast_pointer(slot, uint16), slot.weights)
    supports = convert_to_float(sums) * _load_field(test, TABLE_STEP_VECTOR)
    return supports + _load_field(test, TABLE_BASE_VECTOR)


@compile_inline
def _test_plane(
    entry: int,
    codes: Pointer,
    first: Vector,
    second: Vector,
    index: int,
    test: PlaneTest,
    masks: Pointer,
) -> int:
    slot, record = (
        get_plane_slot(codes),
        cast_pointer(test.records + ENTRY_SCALE * entry, SLOT_STAGE),
    )
    supports = _combine_supports(codes, test)
    limits = _load_field(test, ERROR_VECTOR) * record.slope + record.limit
    # The codes' offset cancels in integers. No margin would cover its rounding in float32.
    products = convert_to_float(add_integers(first, second))
    bounds = products * (_load_field(test, SCALE_VECTOR) * slot.scale)
    masks[index] = compare_at_most(slot.term, bounds + (limits * REACH_FACTOR + supports))

    excesses = (_load_field(test, TERM_VECTOR) - limits) * _load_field(test, INVERSE_SCALE_VECTOR)
    thresholds = excesses * slot.inverse_unit + slot.threshold_offset
    target = test.thresholds + ENTRY_SCALE * entry
    store_integers(target + SECOND_THRESHOLDS, truncate_thresholds(thresholds))
    if CONTINUES_SUMS or test.has_first_stage:
        store_integers(target, truncate_thresholds(thresholds - convert_to_float(second)))
    return 0


@compile_function
def test_planes(scan: StructPointer, block: Pointer, count: int, has_first_stage: bool) -> None:
    """Write each visitor's mask of the block's halves within reach, and its thresholds for them."""
    centers, visitors, masks = block + BLOCK_CENTERS, scan.visitors, scan.half_masks
    second_centers, stride = centers + BLOCK_HALVES * HEAD_AXES, 4 * BLOCK_HALVES
    rows = load_rows(centers, second_centers, stride)
    test, slot_codes = PlaneTest(block, scan.records, scan.thresholds, has_first_stage), scan.codes
    upcoming, prefetched, end = scan.upcoming_block, scan.prefetched_bytes, scan.block_bytes
    for start in range(0, count, TILE):
        prefetched = _advance_prefetch(upcoming, prefetched, end, scan.prefetch_step)
        entries = load_entries(visitors + start, TILE)
        codes = map_tuple(_get_codes, entries, slot_codes)
        if CONTINUES_SUMS:
            (first,) = _multiply_records(centers, stride, 1, entries, test.records)
            records = test.records + _SECOND_RECORDS
            (second,) = _multiply_records(second_centers, stride, 1, entries, records)
        else:
            biases, zeros = map_tuple(_broadcast_bias, codes), map_tuple(_broadcast_zero, entries)
            first, second = multiply_rows(rows, codes, HEAD_AXES, biases, zeros)
        map_tuple(_test_plane, entries, codes, first, second, _INDICES, test, masks + start)
    fill_padding(masks + count, 0)
    scan.prefetched_bytes = prefetched


@compile_inline
def _test_quarters(
    entry: int, low: Vector, high: Vector, index: int, thresholds: Pointer, visitors: Pointer
) -> int:
    threshold = load_word(thresholds, ENTRY_SCALE * entry)
    store_pass_mask(visitors + (LOW_MASKS + index), low, threshold)
    store_pass_mask(visitors + (HIGH_MASKS + index), high, threshold)
    return 0


@compile_inline
def _save_products(
    entry: int, products: Vector, index: int, slot_pairs: Pointer, row_pairs: Vector, sums: Pointer
) -> Vector:
    """Store the `products` for the second stage, and return them plus the pairs' products."""
    store_integers(sums + index * HALF_ROWS, products)
    return add_pair_products(products, row_pairs, load_word(slot_pairs, entry))


@compile_function
def scan_first_stage(
    scan: StructPointer,
    leaf_rows: Pointer,
    pairs: Pointer,
    half: int,
    visitors: Pointer,
    count: int,
) -> None:
    """Write the visitors' masks for both quarters of a half, and prefetch for the next block."""
    matrix, slot_codes, slot_pairs = leaf_rows + FIRST_CODES, scan.codes, scan.pairs
    records, sums = scan.records, scan.first_sums + scan.sum_starts[half] * HALF_ROWS
    rows = load_rows(matrix, matrix + 4 * QUARTER_ROWS, LINE_BYTES)
    low_pairs, high_pairs = load_vector(pairs, 16), load_vector(pairs + QUARTER_ROWS, 16)
    thresholds, list_end = hide_pointer(scan.thresholds + 4 * half), visitors + count
    upcoming, prefetched, end = (
        scan.upcoming_leaves,
        scan.prefetched_leaf_bytes,
        scan.upcoming_bytes,
    )
    for _ in range(0, count, FIRST_TILE):
        prefetched = _advance_prefetch(upcoming, prefetched, end, scan.prefetch_step)
        visitors = hide_pointer(visitors)
        entries = load_entries(visitors, FIRST_TILE)
        if CONTINUES_SUMS:
            low, high = _multiply_records(matrix, LINE_BYTES, 2, entries, records)
            indices, high_sums = _FIRST_INDICES, sums + QUARTER_ROWS
            low = map_tuple(_save_products, entries, low, indices, slot_pairs, low_pairs, sums)
            high = map_tuple(
                _save_products, entries, high, indices, slot_pairs, high_pairs, high_sums
            )
            sums = sums + FIRST_TILE * HALF_ROWS
        else:
            codes = map_tuple(_get_codes, entries, slot_codes)
            low = map_tuple(_multiply_pairs, entries, slot_pairs, low_pairs)
            high = map_tuple(_multiply_pairs, entries, slot_pairs, high_pairs)
            low, high = multiply_rows(rows, codes, 0, low, high)
        map_tuple(_test_quarters, entries, low, high, _FIRST_INDICES, thresholds, visitors)
        visitors = visitors + FIRST_TILE
    fill_padding(list_end + LOW_MASKS, 0)
    fill_padding(list_end + HIGH_MASKS, 0)
    scan.prefetched_leaf_bytes = prefetched


@compile_inline
def _test_quarter(
    entry: int,
    first: Vector,
    second: Vector,
    index: int,
    row_pairs: Vector,
    slot_pairs: Pointer,
    thresholds: Pointer,
    masks: Pointer,
    saved: Pointer,
) -> int:
    products = add_integers(first, second)
    store_integers(saved + index * QUARTER_ROWS, products)
    sums = add_pair_products(products, row_pairs, load_word(slot_pairs, entry))
    store_pass_mask(masks + index, sums, load_word(thresholds, ENTRY_SCALE * entry))
    return 0


@compile_inline
def _load_products(position: int, sums: Pointer) -> Vector:
    return load_vector(sums + position * HALF_ROWS, QUARTER_ROWS)


@compile_inline
def _get_entry(position: int, visitors: Pointer) -> int:
    return int(int64(visitors[position]))


@compile_inline
def _store_entry(entry: int, index: int, visitors: Pointer) -> int:
    visitors[index] = entry
    return 0


@compile_function
def scan_second_stage(
    scan: StructPointer,
    leaf_rows: Pointer,
    pairs: Pointer,
    quarter: int,
    visitors: Pointer,
    count: int,
    masks: Pointer,
    saved: Pointer,
) -> None:
    """Write the visitors' masks and products for one quarter.

    It starts again from axis 0, because the first stage's sums would overflow the L1 cache. With
    `CONTINUES_SUMS`, `visitors` has positions in the half's list, which it replaces by the entries.
    """
    half, records = quarter >> 1, scan.records + _SECOND_RECORDS
    half_visitors = scan.first_lists + scan.list_starts[half]
    sums = scan.first_sums + (scan.sum_starts[half] * HALF_ROWS + (quarter & 1) * QUARTER_ROWS)
    rows = load_rows(leaf_rows + FIRST_CODES, leaf_rows + SECOND_CODES, LINE_BYTES)
    row_pairs, slot_codes, slot_pairs = load_vector(pairs, QUARTER_ROWS), scan.codes, scan.pairs + 4
    thresholds = hide_pointer(scan.thresholds + (SECOND_THRESHOLDS + 4 * half))
    upcoming, prefetched, end = scan.upcoming_block, scan.prefetched_bytes, scan.block_bytes
    masks_end = masks + count
    for _ in range(0, count, TILE):
        prefetched = _advance_prefetch(upcoming, prefetched, end, PREFETCH_PAIR_BYTES)
        visitors, masks, saved = hide_pointer(visitors), hide_pointer(masks), hide_pointer(saved)
        entries = load_entries(visitors, TILE)
        if CONTINUES_SUMS:
            positions, entries = entries, map_tuple(_get_entry, entries, half_visitors)
            (second,) = _multiply_records(leaf_rows + SECOND_CODES, LINE_BYTES, 1, entries, records)
            first = map_tuple(_load_products, positions, sums)
            map_tuple(_store_entry, entries, _INDICES, visitors)
        else:
            codes = map_tuple(_get_codes, entries, slot_codes)
            zeros = map_tuple(_broadcast_zero, entries)
            first, second = multiply_rows(rows, codes, HEAD_AXES, zeros, zeros)
        map_tuple(
            _test_quarter,
            entries,
            first,
            second,
            _INDICES,
            row_pairs,
            slot_pairs,
            thresholds,
            masks,
            saved,
        )
        visitors, masks, saved = visitors + TILE, masks + TILE, saved + TILE * QUARTER_ROWS
    fill_padding(masks_end, 0)
    scan.prefetched_bytes = prefetched
