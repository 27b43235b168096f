"""Scans the groups of a cell with anchors. `head_stages.py` has the inner loops."""

from __future__ import annotations

from typing import NamedTuple

from numba import int16, int64, uint16

from refbank.search.cpu.format.layout import (
    BLOCK_CENTERS,
    BLOCK_FACTORS,
    BLOCK_HALVES,
    BLOCK_TABLE,
    BOX_LANES,
    COMBINED_ANCHORS,
    GROUP_ROWS,
    HALF_FACTOR_BYTES,
    HALF_ROWS,
    HEAD_AXES,
    HEAD_STAGE_COUNT,
    HEAD_STAGE_ENDS,
    HEAD_STAGE_STARTS,
    LEAF_VECTOR_BYTES,
    PLANE_AXES,
    count_block_bytes,
    get_group_leaves,
    get_leaf_block,
    get_stage_offset,
)
from refbank.search.cpu.query.head_stages import (
    TILE,
    get_axis_offset,
    get_entry_codes,
    scan_first_stage,
    scan_second_stage,
    scan_third_stage,
    test_planes,
)
from refbank.search.cpu.query.later_stages import scan_later_stages, select_survivors
from refbank.search.cpu.query.refinement import refine_candidates
from refbank.search.cpu.query.workspace import (
    CANDIDATE_THRESHOLD,
    CHUNK_SLOTS,
    LIST_ENTRIES,
    MAX_STAGE_LAG,
    SLOT_STAGE_BYTES,
    SUMS_ENTRIES,
    get_head_codes,
    get_head_stages,
    get_plane_slot,
)
from refbank.search.cpu.runtime.cancellation import poll_cancellation
from refbank.search.cpu.runtime.compiler import compile_function, compile_in_caller, compile_inline
from refbank.search.cpu.runtime.head_products import (
    STAGE_TILE,
    fill_padding,
    prefetch_lines,
    select_entries,
)
from refbank.search.cpu.runtime.simd import count_bits, find_first_bit, prefetch_bytes
from refbank.search.cpu.runtime.structs import Pointer, StructPointer, cast_pointer

# A slot with candidates in more of the rows, such as one of noise, leaves this scan for `scan.py`,
# which refines whole leaves at once.
MAX_CANDIDATE_SHARE, MIN_DENSE_CANDIDATES = 1 / 4, 512
MAX_SPARSE_VISITORS = 32  # Fewer may leave most halves of a block without a visitor.
MIN_DENSE_VISITS = 1000  # in a group, after which all of the next one is prefetched
_WIDTHS = tuple(end - start for start, end in zip(HEAD_STAGE_STARTS, HEAD_STAGE_ENDS, strict=True))


class Group(NamedTuple):
    block: Pointer
    leaves: Pointer
    leaf_bytes: int
    first_leaf: int
    half_count: int
    cached_half_count: int  # The previous group's loops have prefetched so many.


@compile_inline
def _prefetch_stage(group: Group, half: StructPointer, stage: int) -> None:
    """Prefetch what an integer stage reads of a half, or else what the later stages read."""
    if half.number < group.cached_half_count or half.count == 0:
        return
    start, end = get_stage_offset(2, PLANE_AXES), min(group.leaf_bytes, get_stage_offset(3, 128))
    if stage < HEAD_STAGE_COUNT:
        start = get_axis_offset(HEAD_STAGE_STARTS[stage])
        end = get_axis_offset(HEAD_STAGE_ENDS[stage] - 4) + LEAF_VECTOR_BYTES
        prefetch_lines(half.factors + stage * HALF_ROWS, 1)
    else:
        prefetch_lines(half.rows, 1)
    for offset in range(start, end, LEAF_VECTOR_BYTES):
        prefetch_lines(half.rows + offset, 1)


@compile_inline
def _list_halves(scan: StructPointer, group: Group, visitor_count: int) -> tuple[int, int]:
    """Write the halves that have visitors. Return their number, and their total of visitors."""
    visitors, masks = scan.visitors, scan.half_masks
    pending, half_count, visit_count, start = (1 << group.half_count) - 1, 0, 0, 0
    if visitor_count <= MAX_SPARSE_VISITORS:
        union = 0
        for index in range(visitor_count):
            union |= int64(masks[index]) | int64(masks[LIST_ENTRIES + index]) << 16
        pending &= union
    while pending:
        number, half = find_first_bit(pending), scan.halves[half_count]
        pending &= pending - 1
        half.number, half.visitors = number, scan.lists + start
        half.rows = group.leaves + ((number >> 1) * group.leaf_bytes + (number & 1) * 4 * HALF_ROWS)
        half.center = group.block + (BLOCK_CENTERS + 4 * number)
        half.factors = cast_pointer(
            group.block + (BLOCK_FACTORS + number * HALF_FACTOR_BYTES), int16
        )
        half_masks, bit = masks + (number >> 4) * LIST_ENTRIES, 1 << (number & 15)
        count = select_entries((half.visitors,), (visitors,), half_masks, bit, visitor_count)
        fill_padding(half.visitors + count, 0)
        half.count, start = count, (start + count + 63) & -32
        half_count, visit_count = half_count + (count > 0), visit_count + count
    return half_count, visit_count


@compile_in_caller
def _refine_candidates(
    search: StructPointer, partition: StructPointer, segment: StructPointer
) -> None:
    scan = search.workspace.head_scan
    refine_candidates(search, partition, segment, int64(0), scan.candidate_count)
    scan.candidate_count = 0


@compile_inline
def _get_half(scan: StructPointer, index: int, half_count: int) -> StructPointer:
    """Return a half without visitors if `index` is out of range."""
    return scan.halves[index if 0 <= index < half_count else BLOCK_HALVES]


@compile_in_caller
def _scan_halves(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    group: Group,
    half_count: int,
    visitor_count: int,
) -> None:
    """Each stage works on a half that is `lag` behind the previous stage's.

    No loop then waits for its list of visitors, nor for the lines that only survivors need.
    """
    workspace, lag = search.workspace, 1
    scan, counters, stride = workspace.head_scan, workspace.counters, (visitor_count + 63) & -32
    if group.cached_half_count < group.half_count:
        lag = min((SUMS_ENTRIES // stride - 1) // HEAD_STAGE_COUNT, MAX_STAGE_LAG)
    counters.code_bytes += half_count * group.leaf_bytes // 2
    start = 0
    for step in range(-lag, half_count + HEAD_STAGE_COUNT * lag):
        _prefetch_stage(group, _get_half(scan, step + lag, half_count), 0)
        half = _get_half(scan, step, half_count)
        if half.count:
            half.positions, half.masks = scan.positions + start, scan.masks + start
            half.sums = scan.sums + start * HALF_ROWS
            start = 0 if start == HEAD_STAGE_COUNT * lag * stride else start + stride
            counters.first_scans += half.count
            scan_first_stage(scan, half)
        half = _get_half(scan, step - lag, half_count)
        if half.count:
            counters.second_scans += half.count
            scan_second_stage(scan, half)
        half = _get_half(scan, step - 2 * lag, half_count)
        if half.count:
            counters.third_scans += half.count
            scan_third_stage(scan, half)
        half = _get_half(scan, step - 3 * lag, half_count)
        if half.count:
            counters.later_scans += half.count
            scan_later_stages(
                workspace, segment, partition, group.first_leaf + (half.number >> 1), half
            )
            if scan.candidate_count >= CANDIDATE_THRESHOLD:
                _refine_candidates(search, partition, segment)
        for stage in range(HEAD_STAGE_COUNT):
            half = _get_half(scan, step - stage * lag, half_count)
            if half.count:
                counters.multiplications += half.count * HALF_ROWS * _WIDTHS[stage]
                select_survivors(scan, half)
                _prefetch_stage(group, half, stage + 1)


@compile_inline
def _spread_prefetch(prefetch: StructPointer, byte_count: int, iteration_count: int) -> None:
    prefetch.step = (byte_count // (iteration_count + 1) + 128) & -128


@compile_inline
def _prefetch_supports(scan: StructPointer, block: Pointer, visitor_count: int) -> None:
    for index in range(visitor_count):
        slot = get_plane_slot(get_entry_codes(int64(scan.visitors[index]), scan.codes))
        for step in range(COMBINED_ANCHORS):
            prefetch_bytes(block + (BLOCK_TABLE + cast_pointer(slot, uint16)[step]), 1)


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
    scan.stages = get_head_stages(workspace, first_slot)
    masks = scan.group_masks + first_slot
    count = select_entries((scan.visitors,), (scan.entries,), masks, 1 << lane, count)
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
    block_bytes, scan.candidate_count = count_block_bytes(partition.anchors), 0
    leaf_bytes, leaves_bytes = int64(cell.leaf_bytes), int64(BOX_LANES * cell.leaf_bytes)
    block_prefetch, leaf_prefetch = scan.block_prefetch, scan.leaf_prefetch
    chunk_count = (slot_count + CHUNK_SLOTS - 1) // CHUNK_SLOTS
    chunk_size = ((slot_count + chunk_count - 1) // chunk_count + 31) & -32
    while groups and not poll_cancellation(search):
        lane = find_first_bit(groups)
        groups &= groups - 1
        first_leaf, leaf_count = get_group_leaves(segment, chunk, first_group + lane)
        block, cached_count = blocks + (first_group + lane) * block_bytes, 0
        if scan.upcoming_leaf == first_leaf:
            cached_count = 2 * ((leaves_bytes - leaf_prefetch.byte_count) // leaf_bytes)
        leaves = get_leaf_block(segment, chunk, cell, first_leaf)
        group = Group(block, leaves, leaf_bytes, first_leaf, 2 * leaf_count, cached_count)
        upcoming_group = min(
            first_group + min(find_first_bit(groups), BOX_LANES), chunk.group_count - 1
        )
        scan.upcoming_leaf, upcoming_block = (
            segment.group_leaves[upcoming_group],
            blocks + upcoming_group * block_bytes,
        )
        prefetch_lines(upcoming_block, BLOCK_FACTORS)
        prefetch_lines(segment.leaves[scan.upcoming_leaf], 512)
        prefetch_lines(segment.live_masks + scan.upcoming_leaf, 128)
        block_prefetch.cursor = upcoming_block + BLOCK_FACTORS
        block_prefetch.byte_count = block_bytes - BLOCK_FACTORS
        leaf_prefetch.cursor = get_leaf_block(segment, chunk, cell, scan.upcoming_leaf)
        leaf_prefetch.byte_count = leaves_bytes
        for first_slot in range(0, slot_count, chunk_size):
            count = _select_visitors(
                workspace, lane, first_slot, min(chunk_size, slot_count - first_slot)
            )
            if count == 0:
                continue
            block_prefetch.step = leaf_prefetch.step = 0
            if count > MAX_SPARSE_VISITORS:
                _spread_prefetch(block_prefetch, block_bytes, chunk_count * count // TILE)
            else:
                _prefetch_supports(scan, upcoming_block, count)
            test_planes(scan, block, count)
            workspace.counters.multiplications += count * BLOCK_HALVES * PLANE_AXES
            workspace.counters.plane_tests += count
            half_count, visit_count = _list_halves(scan, group, count)
            if chunk_count * visit_count > MIN_DENSE_VISITS:
                iteration_count = chunk_count * (visit_count * 4 // 3 // STAGE_TILE + half_count)
                _spread_prefetch(leaf_prefetch, leaves_bytes, iteration_count)
            _scan_halves(search, partition, segment, group, half_count, count)
    _refine_candidates(search, partition, segment)
    for index in range(slot_count):
        if scan.candidate_counts[index] > max_count:
            get_plane_slot(get_head_codes(workspace, index)).is_eligible = False
