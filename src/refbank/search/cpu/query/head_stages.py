"""The innermost loops of the integer scan: leaf planes, then the first 32 and 64 axes.

Each runs over a list of visitors, and writes a mask for each. An entry is 8 times a slot's number
within a chunk of slots.

Products cost most with AVX2, so there the plane's margin chooses where a visitor starts. A small
one selects the short stage, which tests 20 axes in place of the first stage. A large one skips the
first stage, which would rarely reject the half.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from numba import int32, uint16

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
    HEAD_AXES,
    INVERSE_SCALE_VECTOR,
    LEAF_ROWS,
    LEAF_VECTOR_BYTES,
    QUARTER_ROWS,
    REACH_FACTOR,
    SCALE_VECTOR,
    SHORT_AXES,
    TABLE_BASE_VECTOR,
    TABLE_STEP_VECTOR,
    TERM_VECTOR,
)
from refbank.search.cpu.query.workspace import (
    CHUNK_SLOTS,
    FIRST_OFFSETS,
    HEAD_SLOT_BYTES,
    LIST_ENTRIES,
    MIDDLE_OFFSETS,
    SECOND_OFFSETS,
    SHORT_OFFSETS,
    SHORT_PAIR,
    SLOT_STAGE,
    get_plane_slot,
)
from refbank.search.cpu.runtime.head_products import (
    FIRST_TILE,
    PREFETCH_PAIR_BYTES,
    TILE,
    add_integers,
    add_pair_products,
    broadcast_integer,
    combine_table_rows,
    fill_padding,
    hide_pointer,
    keep_where_below,
    load_entries,
    load_rows,
    multiply_narrow,
    multiply_pairs,
    multiply_rows,
    prefetch_lines,
    store_integers,
    store_pass_mask,
    truncate_thresholds,
)
from refbank.search.cpu.runtime.products import HAS_NARROW_SUMS

ENTRY_SCALE = 8  # An entry is the byte offset of a slot's pairs, and an eighth of the others'.
SECOND_THRESHOLDS = (CHUNK_SLOTS + 11) * HEAD_SLOT_BYTES
LINE_BYTES = 4 * LEAF_ROWS  # of 4 axes of a leaf
# From the start of a leaf.
FIRST_CODES = 2 * LEAF_VECTOR_BYTES
SECOND_CODES = FIRST_CODES + LEAF_ROWS * HEAD_AXES + LEAF_VECTOR_BYTES
# The lists of a block's halves are followed by the masks of their low and of their high quarters.
LOW_MASKS = BLOCK_HALVES * LIST_ENTRIES + 96
HIGH_MASKS = 2 * LOW_MASKS
# With a choice of stages, `half_masks` has the halves of the short stage, and then these.
FIRST_STAGE_MASKS, SECOND_STAGE_MASKS = LIST_ENTRIES, 2 * LIST_ENTRIES
_CENTER_LINE_BYTES, _MIDDLE_AXES = 4 * BLOCK_HALVES, HEAD_AXES - SHORT_AXES
_FIRST_INDICES, _INDICES = tuple(range(FIRST_TILE)), tuple(range(TILE))


class PlaneTest(NamedTuple):
    block: Pointer
    records: Pointer
    thresholds: Pointer
    has_first_stage: bool
    has_stage_choice: bool


@compile_inline
def _get_codes(entry: int, codes: Pointer) -> Pointer:
    return hide_pointer(codes + ENTRY_SCALE * entry)


@compile_inline
def load_word(start: Pointer, offset: int) -> np.int32:
    return np.int32(cast_pointer(start + offset, int32)[0])


@compile_inline
def _load_slot_word(entry: int, words: Pointer) -> np.int32:
    return load_word(words, entry)


@compile_in_caller
def _multiply_range(
    matrix: Pointer,
    stride: int,
    first_axis: int,
    axis_count: int,
    entries: tuple[int, ...],
    codes: tuple[Pointer, ...],
    lane_offsets: Pointer,
) -> tuple[Vector, ...]:
    """Return AVX2's products of 16 rows with each slot, on a constant range of axes."""
    offsets = map_tuple(_load_slot_word, entries, lane_offsets)
    products: tuple[Vector, ...]
    (products,) = multiply_narrow(matrix, stride, 1, codes, first_axis, axis_count, offsets)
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
    middle: Vector,
    second: Vector,
    index: int,
    test: PlaneTest,
    masks: Pointer,
) -> int:
    """`first` and `second` are the stages' products with the centers; `first` includes `middle`."""
    slot, record = (
        get_plane_slot(codes),
        cast_pointer(test.records + ENTRY_SCALE * entry, SLOT_STAGE),
    )
    supports = _combine_supports(codes, test)
    limits = _load_field(test, ERROR_VECTOR) * record.slope + record.limit
    # The codes' offset cancels in integers. No margin would cover its rounding in float32.
    products = convert_to_float(add_integers(first, second))
    bounds = products * (_load_field(test, SCALE_VECTOR) * slot.scale)
    bounds += limits * REACH_FACTOR + supports
    halves = compare_at_most(slot.term, bounds)
    if HAS_NARROW_SUMS and test.has_stage_choice:
        later = halves & compare_at_most(slot.first_stage_term, bounds)
        second = add_integers(second, keep_where_below(middle, bounds, slot.first_stage_term))
        last = later & compare_at_most(slot.second_stage_term, bounds)
        masks[FIRST_STAGE_MASKS + index], masks[SECOND_STAGE_MASKS + index] = later ^ last, last
        halves ^= later
    masks[index] = halves

    excesses = (_load_field(test, TERM_VECTOR) - limits) * _load_field(test, INVERSE_SCALE_VECTOR)
    thresholds = excesses * slot.inverse_unit + slot.threshold_offset
    target = test.thresholds + ENTRY_SCALE * entry
    store_integers(target + SECOND_THRESHOLDS, truncate_thresholds(thresholds))
    if test.has_first_stage:
        store_integers(target, truncate_thresholds(thresholds - convert_to_float(second)))
    return 0


@compile_inline
def _add_vectors(first: Vector, second: Vector) -> Vector:
    return add_integers(first, second)


@compile_function
def test_planes(
    scan: StructPointer, block: Pointer, count: int, has_first_stage: bool, has_stage_choice: bool
) -> None:
    """Write each visitor's mask of the block's halves within reach, and its thresholds for them."""
    centers, visitors, masks = block + BLOCK_CENTERS, scan.visitors, scan.half_masks
    middle_centers = centers + BLOCK_HALVES * SHORT_AXES
    second_centers, stride = centers + BLOCK_HALVES * HEAD_AXES, _CENTER_LINE_BYTES
    rows, slot_codes, pairs = load_rows(centers, second_centers, stride), scan.codes, scan.pairs
    test = PlaneTest(block, scan.records, scan.thresholds, has_first_stage, has_stage_choice)
    upcoming, prefetched, end = scan.upcoming_block, scan.prefetched_bytes, scan.block_bytes
    for start in range(0, count, TILE):
        prefetched = _advance_prefetch(upcoming, prefetched, end, scan.prefetch_step)
        entries = load_entries(visitors + start, TILE)
        codes = map_tuple(_get_codes, entries, slot_codes)
        if HAS_NARROW_SUMS:
            short = _multiply_range(
                centers, stride, 0, SHORT_AXES, entries, codes, pairs + SHORT_OFFSETS
            )
            middle = _multiply_range(
                middle_centers,
                stride,
                SHORT_AXES,
                _MIDDLE_AXES,
                entries,
                codes,
                pairs + MIDDLE_OFFSETS,
            )
            first = map_tuple(_add_vectors, short, middle)
            second = _multiply_range(
                second_centers, stride, HEAD_AXES, HEAD_AXES, entries, codes, pairs + SECOND_OFFSETS
            )
        else:
            biases, middle = map_tuple(_broadcast_bias, codes), map_tuple(_broadcast_zero, entries)
            first, second = multiply_rows(rows, codes, HEAD_AXES, biases, middle)
        map_tuple(_test_plane, entries, codes, first, middle, second, _INDICES, test, masks + start)
    fill_padding(masks + count, 0)
    if HAS_NARROW_SUMS and has_stage_choice:
        fill_padding(masks + (FIRST_STAGE_MASKS + count), 0)
        fill_padding(masks + (SECOND_STAGE_MASKS + count), 0)
    scan.prefetched_bytes = prefetched


@compile_inline
def _test_quarters(
    entry: int, low: Vector, high: Vector, index: int, thresholds: Pointer, visitors: Pointer
) -> int:
    threshold = load_word(thresholds, ENTRY_SCALE * entry)
    store_pass_mask(visitors + (LOW_MASKS + index), low, threshold)
    store_pass_mask(visitors + (HIGH_MASKS + index), high, threshold)
    return 0


@compile_in_caller
def _scan_half(
    scan: StructPointer,
    leaf_rows: Pointer,
    pairs: Pointer,
    half: int,
    visitors: Pointer,
    count: int,
    axis_count: int,
    slot_pairs: Pointer,
    lane_offsets: Pointer,
) -> None:
    """Write the visitors' masks for both quarters of a half, and prefetch for the next block."""
    matrix, slot_codes = leaf_rows + FIRST_CODES, scan.codes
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
        codes = map_tuple(_get_codes, entries, slot_codes)
        low = map_tuple(_multiply_pairs, entries, slot_pairs, low_pairs)
        high = map_tuple(_multiply_pairs, entries, slot_pairs, high_pairs)
        if HAS_NARROW_SUMS:
            offsets = map_tuple(_load_slot_word, entries, lane_offsets)
            products = multiply_narrow(matrix, LINE_BYTES, 2, codes, 0, axis_count, offsets)
            low = map_tuple(_add_vectors, low, products[0])
            high = map_tuple(_add_vectors, high, products[1])
        else:
            low, high = multiply_rows(rows, codes, 0, low, high)
        map_tuple(_test_quarters, entries, low, high, _FIRST_INDICES, thresholds, visitors)
        visitors = visitors + FIRST_TILE
    fill_padding(list_end + LOW_MASKS, 0)
    fill_padding(list_end + HIGH_MASKS, 0)
    scan.prefetched_leaf_bytes = prefetched


@compile_function
def scan_short_stage(
    scan: StructPointer, rows: Pointer, pairs: Pointer, half: int, visitors: Pointer, count: int
) -> None:
    slot_pairs, offsets = scan.pairs + SHORT_PAIR, scan.pairs + SHORT_OFFSETS
    _scan_half(scan, rows, pairs, half, visitors, count, SHORT_AXES, slot_pairs, offsets)


@compile_function
def scan_first_stage(
    scan: StructPointer, rows: Pointer, pairs: Pointer, half: int, visitors: Pointer, count: int
) -> None:
    offsets = scan.pairs + FIRST_OFFSETS
    _scan_half(scan, rows, pairs, half, visitors, count, HEAD_AXES, scan.pairs, offsets)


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


@compile_function
def scan_second_stage(
    scan: StructPointer,
    leaf_rows: Pointer,
    pairs: Pointer,
    half: int,
    visitors: Pointer,
    count: int,
    masks: Pointer,
    saved: Pointer,
) -> None:
    """Write the visitors' masks and products for one quarter.

    It starts again from axis 0, because the first stage's sums would overflow the L1 cache.
    """
    first_rows, second_rows = leaf_rows + FIRST_CODES, leaf_rows + SECOND_CODES
    rows = load_rows(first_rows, second_rows, LINE_BYTES)
    first_offsets, second_offsets = scan.pairs + FIRST_OFFSETS, scan.pairs + SECOND_OFFSETS
    row_pairs, slot_codes, slot_pairs = load_vector(pairs, QUARTER_ROWS), scan.codes, scan.pairs + 4
    thresholds = hide_pointer(scan.thresholds + (SECOND_THRESHOLDS + 4 * half))
    upcoming, prefetched, end = scan.upcoming_block, scan.prefetched_bytes, scan.block_bytes
    masks_end = masks + count
    for _ in range(0, count, TILE):
        prefetched = _advance_prefetch(upcoming, prefetched, end, PREFETCH_PAIR_BYTES)
        visitors, masks, saved = hide_pointer(visitors), hide_pointer(masks), hide_pointer(saved)
        entries = load_entries(visitors, TILE)
        codes = map_tuple(_get_codes, entries, slot_codes)
        if HAS_NARROW_SUMS:
            first = _multiply_range(
                first_rows, LINE_BYTES, 0, HEAD_AXES, entries, codes, first_offsets
            )
            second = _multiply_range(
                second_rows, LINE_BYTES, HEAD_AXES, HEAD_AXES, entries, codes, second_offsets
            )
        else:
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
