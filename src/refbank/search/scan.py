"""Scans the int8 codes of queued leaves: first the head axes, then all of them."""

from __future__ import annotations

import numpy as np
from numba import int64

from refbank.search.compiler import compile_function, compile_inline
from refbank.search.layout import (
    HEAD_AXES,
    LEAF_HEADER_BYTES,
    LEAF_ROWS,
    get_leaf_block,
)
from refbank.search.products import multiply_tile
from refbank.search.refinement import (
    collect_candidates,
    refine_candidates,
)
from refbank.search.simd import (
    Vector,
    compare_at_most,
    convert_to_float,
    find_first_bit,
    fold_minimum,
    load_vector,
    prefetch_bytes,
    store_vector,
)
from refbank.search.structs import Pointer, StructPointer, cast_pointer
from refbank.search.workspace import (
    CANDIDATE_THRESHOLD,
    HIT_THRESHOLD,
)

HEAD_BYTES = LEAF_HEADER_BYTES + LEAF_ROWS * (4 + HEAD_AXES)
PREFETCH_DISTANCE_BYTES = 6144


@compile_inline
def compute_scores(
    block: Pointer, leaf: StructPointer, slot: StructPointer, products: Vector
) -> Vector:
    """Return the squared code distances of a leaf's rows, without `slot.term`."""
    header = cast_pointer(block, np.float32)
    scores = load_vector(header + LEAF_ROWS, LEAF_ROWS) * slot.residual_factor
    return products * (slot.factor * leaf.scale) + (scores + load_vector(header, LEAF_ROWS))


@compile_inline
def _select_rows(
    block: Pointer, leaf: StructPointer, slot: StructPointer, integers: Vector, saved: Pointer
) -> int:
    """Save the products, and return the mask of the leaf's rows that are within reach."""
    products, reach = convert_to_float(integers), slot.reach + leaf.error
    store_vector(saved, products)
    scores = compute_scores(block, leaf, slot, products)
    return int(compare_at_most(scores, reach * reach - slot.term))


@compile_inline
def _passes_head(
    header: Pointer, leaf: StructPointer, slot: StructPointer, integers: Vector
) -> int:
    """Return 1 if the head axes leave any row of the leaf within reach, and otherwise 0."""
    reach = slot.reach + leaf.error
    scores = load_vector(header + -LEAF_ROWS, LEAF_ROWS) * slot.tail_factor
    scores += load_vector(header, LEAF_ROWS)
    scores += convert_to_float(integers) * (slot.factor * leaf.scale)
    return int(compare_at_most(fold_minimum(scores), reach * reach - slot.term) != 0)


@compile_function
def _filter_visits(
    workspace: StructPointer,
    segment: StructPointer,
    chunk: StructPointer,
    cell: StructPointer,
    visit_count: int,
) -> int:
    """Remove the visitors that the head axes rule out; return the number of remaining visits."""
    visits, visitors, slots = workspace.visits, workspace.visitors, workspace.slots
    codes, leaves, rank = workspace.slot_codes, segment.leaves[chunk.leaf_start], cell.rank
    blocks, block_bytes = get_leaf_block(segment, chunk, cell, 0), cell.leaf_bytes
    counters, scan_count = workspace.counters, visits[visit_count - 1].end
    counters.head_scans += scan_count
    counters.code_bytes += visit_count * HEAD_BYTES
    counters.multiplications += scan_count * LEAF_ROWS * HEAD_AXES
    kept_visit_count = kept_count = int64(0)
    for index in range(visit_count):
        number, start, end = visits[index].leaf, visits[index].start, visits[index].end
        block, leaf, kept_start = blocks + number * block_bytes, leaves[number], kept_count
        header, matrix = cast_pointer(block, np.float32), block + LEAF_HEADER_BYTES
        upcoming = blocks + visits[min(index + 2, visit_count - 1)].leaf * block_bytes
        prefetch_bytes(upcoming + -cell.prefix_bytes, HEAD_BYTES)
        for first in range(start, end, 64):
            count, tile, passed = min(64, end - first), visitors + first, 0
            for row in range(0, count, 4):
                a, b = tile[row], tile[min(row + 1, count - 1)]
                c, d = tile[min(row + 2, count - 1)], tile[min(row + 3, count - 1)]
                products = multiply_tile(
                    matrix,
                    LEAF_ROWS,
                    HEAD_AXES // 4,
                    (codes + a * rank, codes + b * rank, codes + c * rank, codes + d * rank),
                    (
                        slots[a].head_bias,
                        slots[b].head_bias,
                        slots[c].head_bias,
                        slots[d].head_bias,
                    ),
                    None,
                    0,
                )
                passed |= (
                    _passes_head(header, leaf, slots[a], products[0])
                    | _passes_head(header, leaf, slots[b], products[1]) << 1
                    | _passes_head(header, leaf, slots[c], products[2]) << 2
                    | _passes_head(header, leaf, slots[d], products[3]) << 3
                ) << row
            passed &= ~(-2 << (count - 1))
            while passed:
                visitors[kept_count] = tile[find_first_bit(passed)]
                kept_count += 1
                passed &= passed - 1
        visit = visits[kept_visit_count]
        visit.leaf, visit.start, visit.end = number, kept_start, kept_count
        kept_visit_count += kept_count > kept_start
    return int(kept_visit_count)


@compile_function
def scan_visits(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    cell_index: int,
    visit_count: int,
) -> None:
    """Scan each leaf in the visit queue once, for all of its slots.

    No store address depends on a scan result: the CPU would delay later loads until it is known.
    """
    workspace, chunk = search.workspace, segment.chunks[cell_index]
    visits, visitors, slots = workspace.visits, workspace.visitors, workspace.slots
    codes, leaves = workspace.slot_codes, segment.leaves[chunk.leaf_start]
    cell = partition.cells[cell_index]
    if cell.prefix_bytes:
        visit_count = _filter_visits(workspace, segment, chunk, cell, visit_count)
        if visit_count == 0:
            return
    rank, block_bytes, blocks = cell.rank, cell.leaf_bytes, get_leaf_block(segment, chunk, cell, 0)
    step_count, lead = rank >> 2, 1 + PREFETCH_DISTANCE_BYTES // block_bytes
    for index in range(min(lead, visit_count)):
        prefetch_bytes(blocks + visits[index].leaf * block_bytes, block_bytes)
    scan_count = hit_scans = candidate_count = int64(0)
    for index in range(visit_count):
        number, position, end = visits[index].leaf, int64(visits[index].start), visits[index].end
        block, leaf = blocks + number * block_bytes, leaves[number]
        matrix, live_mask = block + LEAF_HEADER_BYTES, segment.live_masks[chunk.leaf_start + number]
        # The first tiles of this leaf each prefetch an equal share of a later leaf.
        upcoming = blocks + visits[min(index + lead, visit_count - 1)].leaf * block_bytes
        prefetch_bytes(upcoming, LEAF_HEADER_BYTES)
        stride = 16 if end - position >= 12 else 32 if end - position >= 5 else 64
        prefetched = 0
        while position < end:
            target = upcoming + (LEAF_HEADER_BYTES + prefetched)
            prefetched += rank * stride
            hit, saved = workspace.hits[scan_count], workspace.hit_products + scan_count * LEAF_ROWS
            a = visitors[position]
            if position + 3 <= end:
                count = min(4, end - position)
                b, c, d = (
                    visitors[position + 1],
                    visitors[position + 2],
                    visitors[position + count - 1],
                )
                tile = multiply_tile(
                    matrix,
                    LEAF_ROWS,
                    step_count,
                    (codes + a * rank, codes + b * rank, codes + c * rank, codes + d * rank),
                    (slots[a].bias, slots[b].bias, slots[c].bias, slots[d].bias),
                    target,
                    stride,
                )
                masks = (
                    _select_rows(block, leaf, slots[a], tile[0], saved),
                    _select_rows(block, leaf, slots[b], tile[1], saved + LEAF_ROWS),
                    _select_rows(block, leaf, slots[c], tile[2], saved + 2 * LEAF_ROWS),
                    _select_rows(block, leaf, slots[d], tile[3], saved + 3 * LEAF_ROWS),
                )
                for row in range(4):
                    hit[row].mask = masks[row] & live_mask
                    hit[row].position, hit[row].leaf = position + row, number
                    hit_scans |= int64((hit[row].mask != 0) & (row < count)) << (scan_count + row)
            else:
                count, query, bias = 1, (codes + a * rank,), (slots[a].bias,)
                single = multiply_tile(matrix, LEAF_ROWS, step_count, query, bias, target, stride)
                hit.mask = _select_rows(block, leaf, slots[a], single[0], saved) & live_mask
                hit.position, hit.leaf = position, number
                hit_scans |= int64(hit.mask != 0) << scan_count
            position, scan_count = position + count, scan_count + count
            if prefetched >= rank * LEAF_ROWS:
                stride = 0
            is_last = position == end and index == visit_count - 1
            if scan_count >= HIT_THRESHOLD or is_last:
                candidate_count = collect_candidates(
                    search, partition, segment, cell_index, hit_scans, candidate_count
                )
                scan_count = hit_scans = 0
                if candidate_count >= CANDIDATE_THRESHOLD or is_last:
                    refine_candidates(search, partition, segment, cell_index, candidate_count)
                    candidate_count = 0
    counters, scan_count = workspace.counters, visits[visit_count - 1].end
    counters.code_bytes += visit_count * (block_bytes - (HEAD_BYTES if cell.prefix_bytes else 0))
    counters.leaf_scans += scan_count
    counters.multiplications += scan_count * LEAF_ROWS * rank
