"""Replaces the first stage by a test of 64 axes, on a CPU with AMX tiles.

One loop runs over the block's tiles of 16 visitors. A tile load waits for earlier stores, and a
product takes 52 cycles, so each iteration works on a different step of four tiles.
"""

from __future__ import annotations

from numba import int32, int64

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import Vector, load_vector, map_tuple
from refbank.compute.structs import Pointer, StructPointer, cast_pointer
from refbank.search.cpu.format.layout import (
    BLOCK_HALVES,
    HALF_ROWS,
    HEAD_AXES,
    PLANE_AXES,
    QUARTER_ROWS,
)
from refbank.search.cpu.query.head_stages import (
    ENTRY_SCALE,
    FIRST_CODES,
    HIGH_MASKS,
    LINE_BYTES,
    LOW_MASKS,
    SECOND_CODES,
    SECOND_THRESHOLDS,
    load_word,
)
from refbank.search.cpu.runtime.head_products import (
    add_pair_products,
    fill_padding,
    hide_pointer,
    prefetch_line,
    store_integers,
    store_pass_mask,
)
from refbank.search.cpu.runtime.tiles import (
    TILE_BYTES,
    TILE_LINES,
    load_row_tiles,
    multiply_even_tiles,
    multiply_odd_tiles,
    store_even_tiles,
    store_odd_tiles,
)

# In `scan.tile_buffers`: rings of four tiles of patches, two pairs of rows, two pairs of products.
_ROWS, _PRODUCTS = 4 * TILE_BYTES, 8 * TILE_BYTES
_LINES = tuple(range(TILE_LINES))
_PREFETCH_BYTES = 384  # for each tile


@compile_inline
def _copy_rows(leaf_rows: Pointer, target: Pointer) -> None:
    for side in range(2):
        for line in range(TILE_LINES):
            start = (
                FIRST_CODES if line < HEAD_AXES // 4 else SECOND_CODES - HEAD_AXES // 4 * LINE_BYTES
            )
            source = cast_pointer(leaf_rows + (start + line * LINE_BYTES + 64 * side), int32)
            store_integers(target + (side * TILE_BYTES + 64 * line), load_vector(source, 16))


@compile_inline
def _copy_patch(line: int, slot_codes: Pointer, visitors: Pointer, target: Pointer) -> int:
    codes = cast_pointer(slot_codes + ENTRY_SCALE * int64(visitors[line]), int32)
    store_integers(target + line * PLANE_AXES, load_vector(codes, 16))
    return 0


@compile_inline
def _test_patch(
    line: int,
    slot_pairs: Pointer,
    thresholds: Pointer,
    low_pairs: Vector,
    high_pairs: Vector,
    visitors: Pointer,
    products: Pointer,
) -> int:
    entry, sums = int64(visitors[line]), products + line * QUARTER_ROWS
    pair, threshold = load_word(slot_pairs, entry), load_word(thresholds, ENTRY_SCALE * entry)
    low = add_pair_products(load_vector(sums, 16), low_pairs, pair)
    high = add_pair_products(load_vector(sums + TILE_BYTES // 4, 16), high_pairs, pair)
    store_pass_mask(visitors + (LOW_MASKS + line), low, threshold)
    store_pass_mask(visitors + (HIGH_MASKS + line), high, threshold)
    return 0


@compile_function
def scan_with_tiles(
    scan: StructPointer, leaves: Pointer, leaf_bytes: int, pairs: Pointer, halves: int
) -> None:
    """Write the masks of the `halves`' visitors, as `scan_first_stage` does."""
    tiles, lists, buffers, count = scan.tiles, scan.first_lists, scan.tile_buffers, 0
    for half in range(BLOCK_HALVES):
        for start in range(0, scan.list_counts[half] if halves >> half & 1 else 0, TILE_LINES):
            tiles[count] = (scan.list_starts[half] + start) << 5 | half << 1 | (start == 0)
            count += 1
    slot_codes, slot_pairs = scan.codes, scan.pairs + 4
    thresholds, copied_rows, loaded_rows = scan.thresholds + SECOND_THRESHOLDS, 0, 0
    upcoming, prefetched, end = (
        scan.upcoming_leaves,
        scan.prefetched_leaf_bytes,
        scan.upcoming_bytes,
    )
    for index in range(-2, count + 2):
        parity = index & 1
        if 0 <= index < count:
            if tiles[index] & 1:
                load_row_tiles(buffers + (_ROWS + loaded_rows))
                loaded_rows ^= 2 * TILE_BYTES
            if parity:
                multiply_odd_tiles(buffers + (index & 3) * TILE_BYTES)
            else:
                multiply_even_tiles(buffers + (index & 3) * TILE_BYTES)
        if index >= 2:
            tile, products = tiles[index - 2], buffers + (_PRODUCTS + parity * 2 * TILE_BYTES)
            half = tile >> 1 & 15
            row_pairs = pairs + (2 * half + 1) * HALF_ROWS
            map_tuple(
                _test_patch,
                _LINES,
                slot_pairs,
                hide_pointer(thresholds + 4 * half),
                load_vector(row_pairs, QUARTER_ROWS),
                load_vector(row_pairs + QUARTER_ROWS, QUARTER_ROWS),
                hide_pointer(lists + (tile >> 5)),
                hide_pointer(cast_pointer(products, int32)),
            )
        if 1 <= index <= count:
            if parity:
                store_even_tiles(buffers + _PRODUCTS)
            else:
                store_odd_tiles(buffers + (_PRODUCTS + 2 * TILE_BYTES))
        if index + 2 < count:
            tile, target = tiles[index + 2], hide_pointer(buffers + (index + 2 & 3) * TILE_BYTES)
            if tile & 1:
                rows = leaves + ((tile >> 2 & 7) * leaf_bytes + (tile & 2) * 2 * HALF_ROWS)
                _copy_rows(rows, buffers + (_ROWS + copied_rows))
                copied_rows ^= 2 * TILE_BYTES
            map_tuple(_copy_patch, _LINES, slot_codes, hide_pointer(lists + (tile >> 5)), target)
        if prefetched < end:
            for offset in range(0, _PREFETCH_BYTES, 64):
                prefetch_line(upcoming + (prefetched + offset))
            prefetched += _PREFETCH_BYTES
    for half in range(BLOCK_HALVES):
        if halves >> half & 1:
            list_end = lists + (scan.list_starts[half] + scan.list_counts[half])
            fill_padding(list_end + LOW_MASKS, 0)
            fill_padding(list_end + HIGH_MASKS, 0)
    scan.prefetched_leaf_bytes = prefetched
