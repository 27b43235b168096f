"""Scans the groups of a cell with anchors, block by block. `head_stages.py` has the inner loops.

Each step runs for all of a block's leaves before the next starts, so no loop waits for its list.
"""

from __future__ import annotations

from typing import NamedTuple

from numba import int8, int32, int64, uint16

from refbank.compute.compiler import compile_function, compile_in_caller, compile_inline
from refbank.compute.simd import (
    count_bits,
    find_first_bit,
    prefetch_bytes,
)
from refbank.compute.structs import Pointer, StructPointer, cast_pointer
from refbank.search.cpu.format.layout import (
    BLOCK_HALVES,
    BLOCK_PAIRS,
    BLOCK_TABLE,
    COMBINED_ANCHORS,
    GROUP_ROWS,
    HALF_ROWS,
    HEAD_AXES,
    LEAF_ROWS,
    PLANE_AXES,
    QUARTER_ROWS,
    count_block_bytes,
    get_group_leaves,
    get_leaf_block,
    get_stage_axes,
)
from refbank.search.cpu.query.head_stages import (
    ENTRY_SCALE,
    FIRST_CODES,
    HIGH_MASKS,
    LINE_BYTES,
    LOW_MASKS,
    SECOND_CODES,
    scan_first_stage,
    scan_second_stage,
    test_planes,
)
from refbank.search.cpu.query.later_stages import scan_later_stages
from refbank.search.cpu.query.refinement import refine_candidates
from refbank.search.cpu.query.tile_stage import scan_with_tiles
from refbank.search.cpu.query.workspace import (
    BATCH_VISITS,
    CANDIDATE_THRESHOLD,
    CHUNK_SLOTS,
    LIST_ENTRIES,
    SAVED_ENTRIES,
    SLOT_STAGE_BYTES,
    get_head_codes,
    get_head_pairs,
    get_plane_slot,
)
from refbank.search.cpu.runtime.cancellation import poll_cancellation
from refbank.search.cpu.runtime.head_products import (
    CONTINUES_SUMS,
    FIRST_TILE,
    PREFETCH_PAIR_BYTES,
    fill_padding,
    prefetch_line,
    select_entries,
)
from refbank.search.cpu.runtime.tiles import HAS_TILES, configure_tiles, release_tiles

BLOCK_LEAVES = BLOCK_HALVES // 2
# A slot with candidates in more of the rows, such as one of noise, leaves this scan for `scan.py`,
# which refines whole leaves at once.
MAX_CANDIDATE_SHARE, MIN_DENSE_CANDIDATES = 1 / 4, 512
MAX_SPARSE_VISITORS = 32  # Fewer may leave most halves of a block without a visitor.
# After a block with so many pairs of a half and a visitor, all of the next one is prefetched. Or
# else its first stage is, after a block with so many visited halves.
MIN_DENSE_VISITS, MIN_DENSE_HALVES = 400, 12
THIRD_STAGE = SECOND_CODES + LEAF_ROWS * HEAD_AXES  # from the start of a leaf
_SECOND_AXES = HEAD_AXES if CONTINUES_SUMS else PLANE_AXES  # that the second stage multiplies
_QUARTER_LISTS = BLOCK_HALVES + 1  # the index of the first in `list_starts` and `list_counts`


class Block(NamedTuple):
    pairs: Pointer
    leaves: Pointer
    leaf_bytes: int
    first_leaf: int
    is_cached: bool  # The previous block's loops have prefetched its leaves.


@compile_inline
def _get_rows(block: Block, quarter: int) -> Pointer:
    """Return the start of a leaf, advanced to the lanes of `quarter`."""
    return block.leaves + ((quarter >> 2) * block.leaf_bytes + (quarter & 3) * 4 * QUARTER_ROWS)


@compile_inline
def _get_pairs(block: Block, quarter: int, stage: int) -> Pointer:
    return block.pairs + (((quarter & -2) + stage) * HALF_ROWS + (quarter & 1) * QUARTER_ROWS)


@compile_inline
def _prefetch_stage(block: Block, quarter: int, stage: int) -> None:
    codes = _get_rows(block, quarter) + (SECOND_CODES if stage else FIRST_CODES)
    prefetch_line(_get_pairs(block, quarter, stage))
    for line in range(HEAD_AXES // 4):
        prefetch_line(codes + line * LINE_BYTES)


@compile_inline
def _preload_stage(block: Block, quarter: int, stage: int, byte_count: int) -> None:
    """Prefetch into the L1 cache, so that the stage's loop need not wait for the L2 cache."""
    codes = _get_rows(block, quarter) + (SECOND_CODES if stage else FIRST_CODES)
    prefetch_bytes(_get_pairs(block, quarter, stage), byte_count)
    for line in range(HEAD_AXES // 4):
        prefetch_bytes(codes + line * LINE_BYTES, byte_count)


@compile_inline
def _spread_prefetch(scan: StructPointer, byte_count: int, iteration_count: int) -> None:
    """Make `iteration_count` iterations of the next loops prefetch `byte_count` bytes."""
    step = byte_count // iteration_count + PREFETCH_PAIR_BYTES
    scan.prefetch_step = step & -PREFETCH_PAIR_BYTES


@compile_inline
def _prefetch_supports(scan: StructPointer, visitor_count: int) -> None:
    """Prefetch of the next block's table only the rows that the current visitors would read."""
    table, scan.prefetched_bytes = scan.upcoming_block + BLOCK_TABLE, scan.block_bytes
    for index in range(visitor_count):
        slot = get_plane_slot(scan.codes + ENTRY_SCALE * int64(scan.visitors[index]))
        for step in range(COMBINED_ANCHORS):
            prefetch_line(table + cast_pointer(slot, uint16)[step])


@compile_inline
def _list_halves(
    scan: StructPointer, block: Block, half_count: int, visitor_count: int
) -> tuple[int, int]:
    """Write each half's list of visitors. Return the mask of the nonempty ones, and their total."""
    visitors, masks, lists = scan.visitors, scan.half_masks, scan.first_lists
    pending, halves, start, total = (1 << half_count) - 1, 0, 0, 0
    if visitor_count <= MAX_SPARSE_VISITORS:
        union = 0
        for index in range(visitor_count):
            union |= int64(masks[index])
        pending &= union
    while pending:
        half = find_first_bit(pending)
        pending &= pending - 1
        count = select_entries(lists + start, visitors, masks, 1 << half, visitor_count)
        fill_padding(lists + (start + count), visitors[0])
        scan.list_starts[half], scan.list_counts[half] = start, count
        start, halves = (start + count + 63) & -32, halves | int64(count > 0) << half
        total += count
        if not block.is_cached and count:
            _prefetch_stage(block, 2 * half, 0)
            _prefetch_stage(block, 2 * half + 1, 0)
    return halves, total


@compile_inline
def _list_quarters(scan: StructPointer, block: Block, halves: int) -> int:
    """Like `_list_halves`, for the visitors that passed the first stage of `halves`."""
    lists, quarters, start = scan.second_lists, 0, 0
    while halves:
        half = find_first_bit(halves)
        halves &= halves - 1
        visitors, visitor_count = scan.first_lists + scan.list_starts[half], scan.list_counts[half]
        source = scan.numbers if CONTINUES_SUMS else visitors
        for side in range(2):
            quarter, masks = 2 * half + side, visitors + (HIGH_MASKS if side else LOW_MASKS)
            count = select_entries(lists + start, source, masks, 0xFFFF, visitor_count)
            fill_padding(lists + (start + count), source[0])
            scan.list_starts[_QUARTER_LISTS + quarter] = start
            scan.list_counts[_QUARTER_LISTS + quarter] = count
            start, quarters = (start + count + 63) & -32, quarters | int64(count > 0) << quarter
            if not block.is_cached and count:
                _prefetch_stage(block, quarter, 1)
    return quarters


@compile_in_caller
def _refine_candidates(
    search: StructPointer, partition: StructPointer, segment: StructPointer
) -> None:
    scan = search.workspace.head_scan
    refine_candidates(search, partition, segment, int64(0), scan.candidate_count)
    scan.candidate_count = 0


@compile_in_caller
def _scan_quarters(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    block: Block,
    quarters: int,
) -> None:
    """A quarter's later stages follow the next one's second stage, which uses other buffers."""
    workspace, cell, scan = search.workspace, partition.cells[0], search.workspace.head_scan
    starts, counts = scan.list_starts + _QUARTER_LISTS, scan.list_counts + _QUARTER_LISTS
    masks, previous_masks = scan.second_masks, scan.second_masks + LIST_ENTRIES
    saved, previous_saved = scan.saved, scan.saved + SAVED_ENTRIES * QUARTER_ROWS
    previous = int64(-1)
    while quarters or previous >= 0:
        quarter = find_first_bit(quarters) if quarters else int64(-1)
        if quarters:
            quarters &= quarters - 1
            rows, count = _get_rows(block, quarter), counts[quarter]
            if quarters:
                if not CONTINUES_SUMS:
                    _preload_stage(block, find_first_bit(quarters), 0, 64)
                _preload_stage(block, find_first_bit(quarters), 1, 64)
            prefetch_bytes(rows, 1)
            for line in range(1 + get_stage_axes(cell, 2)[1] // 4):
                prefetch_bytes(rows + (THIRD_STAGE + line * LINE_BYTES), 1)
            visitors, pairs = scan.second_lists + starts[quarter], _get_pairs(block, quarter, 1)
            scan_second_stage(scan, rows, pairs, quarter, visitors, count, masks, saved)
            workspace.counters.multiplications += count * QUARTER_ROWS * _SECOND_AXES
            workspace.counters.second_scans += count
        if previous >= 0:
            visitors, count = scan.second_lists + starts[previous], counts[previous]
            passed = select_entries(scan.positions, scan.numbers, previous_masks, 0xFFFF, count)
            if passed:
                leaf, lane = block.first_leaf + (previous >> 2), (previous & 3) * QUARTER_ROWS
                scan_later_stages(
                    workspace, segment, cell, leaf, lane, visitors, previous_saved, passed, count
                )
                if scan.candidate_count >= CANDIDATE_THRESHOLD:
                    _refine_candidates(search, partition, segment)
        previous, masks, previous_masks = quarter, previous_masks, masks
        saved, previous_saved = previous_saved, saved


@compile_in_caller
def _scan_block(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    header: Pointer,
    block: Block,
    half_count: int,
    visitor_count: int,
) -> None:
    scan, counters = search.workspace.head_scan, search.workspace.counters
    uses_tiles = HAS_TILES and visitor_count >= search.min_tile_visitors
    if visitor_count <= MAX_SPARSE_VISITORS:
        _prefetch_supports(scan, visitor_count)
    _spread_prefetch(scan, scan.block_bytes, visitor_count // 3 + 1)
    test_planes(scan, header, visitor_count, not uses_tiles)
    counters.multiplications += visitor_count * BLOCK_HALVES * PLANE_AXES
    counters.plane_tests += visitor_count
    halves, visit_count = _list_halves(scan, block, half_count, visitor_count)
    is_sparse, pending = visit_count < MIN_DENSE_VISITS, halves
    scan.upcoming_bytes = 0 if is_sparse else BLOCK_LEAVES * block.leaf_bytes
    _spread_prefetch(scan, scan.upcoming_bytes, visit_count // FIRST_TILE + BLOCK_LEAVES)
    if HAS_TILES and uses_tiles:
        scan_with_tiles(scan, block.leaves, block.leaf_bytes, block.pairs, halves)
    prefetches_heads = is_sparse and count_bits(halves) >= MIN_DENSE_HALVES
    upcoming = Block(
        cast_pointer(scan.upcoming_block + BLOCK_PAIRS, int32),
        scan.upcoming_leaves,
        block.leaf_bytes,
        scan.upcoming_leaf,
        block.is_cached,
    )
    batch_visits = 0
    while pending:
        half = find_first_bit(pending)
        pending &= pending - 1
        if prefetches_heads:
            _prefetch_stage(upcoming, 2 * half, 0)
            _prefetch_stage(upcoming, 2 * half + 1, 0)
        visitors, count = scan.first_lists + scan.list_starts[half], scan.list_counts[half]
        if CONTINUES_SUMS:
            scan.sum_starts[half], batch_visits = batch_visits, batch_visits + count
        if not uses_tiles:
            if pending:
                _preload_stage(block, 2 * find_first_bit(pending), 0, 128)
            rows, pairs = _get_rows(block, 2 * half), _get_pairs(block, 2 * half, 0)
            scan_first_stage(scan, rows, pairs, half, visitors, count)
        counters.multiplications += count * HALF_ROWS * (PLANE_AXES if uses_tiles else HEAD_AXES)
        counters.first_scans += count
        counters.code_bytes += block.leaf_bytes // 2
        if not pending or batch_visits >= BATCH_VISITS:
            quarters = _list_quarters(scan, block, halves ^ pending)
            _scan_quarters(search, partition, segment, block, quarters)
            halves, batch_visits = pending, 0


@compile_inline
def _take_eligible_slots(workspace: StructPointer, slot_count: int) -> int:
    """Move the eligible slots' `group_masks` to the scan's own, and return their union."""
    masks, scan, groups = workspace.group_masks, workspace.head_scan, 0
    for index in range(slot_count):
        mask = masks[index] if get_plane_slot(get_head_codes(workspace, index)).is_eligible else 0
        scan.group_masks[index], scan.candidate_counts[index], groups = mask, 0, groups | mask
        masks[index] ^= mask
    fill_padding(scan.group_masks + slot_count, 0)
    return groups


@compile_inline
def _select_visitors(workspace: StructPointer, lane: int, first_slot: int, count: int) -> int:
    """Make `count` slots the current chunk, and list those that visit the group in `lane`."""
    scan, record_bytes = workspace.head_scan, SLOT_STAGE_BYTES + HEAD_AXES
    scan.first_slot, scan.records = first_slot, workspace.slot_stages + first_slot * record_bytes
    scan.codes = get_head_codes(workspace, first_slot)
    scan.pairs = cast_pointer(get_head_pairs(workspace, first_slot), int8)
    masks = scan.group_masks + first_slot
    count = select_entries(scan.visitors, scan.entries, masks, 1 << lane, count)
    fill_padding(scan.visitors + count, scan.visitors[0])
    return count


@compile_function
def scan_heads(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    first_group: int,
    groups: int,
    slot_count: int,
) -> None:
    """Scan the mask `groups` from `first_group` on for the eligible slots; clear their masks."""
    workspace, chunk, cell = search.workspace, segment.chunks[0], partition.cells[0]
    scan, blocks = workspace.head_scan, segment.leaf_planes.target.blocks
    groups &= _take_eligible_slots(workspace, slot_count)
    max_count = max(MAX_CANDIDATE_SHARE * GROUP_ROWS * count_bits(groups), MIN_DENSE_CANDIDATES)
    scan.block_bytes, scan.candidate_count = count_block_bytes(partition.anchors), 0
    leaves_bytes = BLOCK_LEAVES * cell.leaf_bytes
    chunk_count = (slot_count + CHUNK_SLOTS - 1) // CHUNK_SLOTS
    chunk_size = ((slot_count + chunk_count - 1) // chunk_count + 31) & -32
    uses_tiles = HAS_TILES and slot_count >= search.min_tile_visitors
    if uses_tiles:
        configure_tiles(scan.tile_configuration)
    while groups and not poll_cancellation(search):
        lane = find_first_bit(groups)
        groups &= groups - 1
        first_leaf, leaf_count = get_group_leaves(segment, chunk, first_group + lane)
        for leaf in range(first_leaf, first_leaf + leaf_count, BLOCK_LEAVES):
            header = blocks + (2 * (first_group + lane) + (leaf > first_leaf)) * scan.block_bytes
            leaves = get_leaf_block(segment, chunk, cell, leaf)
            is_cached = scan.upcoming_leaf == leaf and scan.prefetched_leaf_bytes >= leaves_bytes
            pairs = cast_pointer(header + BLOCK_PAIRS, int32)
            block = Block(pairs, leaves, int64(cell.leaf_bytes), leaf, is_cached)
            scan.upcoming_leaf, scan.upcoming_leaves = (
                leaf + BLOCK_LEAVES,
                leaves + leaves_bytes,
            )
            scan.upcoming_block, scan.prefetched_leaf_bytes = header + scan.block_bytes, 0
            scan.prefetched_bytes = BLOCK_PAIRS
            prefetch_bytes(scan.upcoming_block, BLOCK_PAIRS)
            prefetch_bytes(segment.leaves[leaf], 256)
            prefetch_bytes(segment.live_masks + leaf, 1)
            half_count = 2 * min(first_leaf + leaf_count - leaf, BLOCK_LEAVES)
            for first_slot in range(0, slot_count, chunk_size):
                size = min(chunk_size, slot_count - first_slot)
                count = _select_visitors(workspace, lane, first_slot, size)
                if count:
                    _scan_block(search, partition, segment, header, block, half_count, count)
    if uses_tiles:
        release_tiles(scan.tile_configuration)
    _refine_candidates(search, partition, segment)
    for index in range(slot_count):
        if scan.candidate_counts[index] > max_count:
            get_plane_slot(get_head_codes(workspace, index)).is_eligible = False
