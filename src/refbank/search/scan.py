"""The middle stages of the cascade within one chunk: box bounds, then int8 codes."""

from __future__ import annotations

import numpy as np
from numba import int64

from refbank.search.compiler import compile_function, compile_inline
from refbank.search.layout import (
    BOX_BLOCK_SIZE,
    BOX_LANES,
    HEAD_AXES,
    LEAF_HEADER_BYTES,
    LEAF_ROWS,
    PANEL_AXES,
    get_leaf_block,
)
from refbank.search.products import multiply_tile
from refbank.search.projection import INFINITY, ZERO
from refbank.search.refinement import (
    collect_candidates,
    refine_candidates,
    verify_candidates,
)
from refbank.search.simd import (
    Vector,
    compare_at_most,
    convert_to_float,
    create_zeros,
    find_first_bit,
    fold_minimum,
    load_vector,
    mask_with_infinity,
    prefetch_bytes,
    reduce_minimum,
    select_by_bit,
    select_maximum,
    select_minimum,
    store_vector,
)
from refbank.search.structs import Pointer, StructPointer, cast_pointer
from refbank.search.workspace import (
    CANDIDATE_THRESHOLD,
    HIT_THRESHOLD,
    VISIT_THRESHOLD,
    VISITOR_THRESHOLD,
)

SEED_LEAF_COUNT = 3
# A query needs no seed if it has a row within this fraction of its distance to the center.
SEEDED_BOUND_FRACTION = 0.25
HEAD_BYTES = LEAF_HEADER_BYTES + LEAF_ROWS * (4 + HEAD_AXES)
PREFETCH_DISTANCE_BYTES = 6144


@compile_inline
def count_group_blocks(chunk: StructPointer) -> int:
    """Return the number of box blocks that hold the chunk's group boxes."""
    return int((chunk.leaf_count + BOX_LANES * BOX_LANES - 1) >> 8)


@compile_inline
def measure_boxes(block: Pointer, point: Pointer, slot: StructPointer) -> Vector:
    """Return the squared distances from a projected query to the 16 boxes of `block`."""
    bounds = block + PANEL_AXES * 2 * BOX_LANES
    below = load_vector(bounds, BOX_LANES) - slot.residual_high
    above = slot.residual_low - load_vector(bounds + BOX_LANES, BOX_LANES)
    gaps = select_maximum(select_maximum(below, above), ZERO)
    even, odd = gaps * gaps, create_zeros(BOX_LANES)
    for axis in range(PANEL_AXES):
        bounds = block + axis * 2 * BOX_LANES
        nearest = select_maximum(load_vector(bounds, BOX_LANES), point[axis])
        gaps = select_minimum(load_vector(bounds + BOX_LANES, BOX_LANES), nearest) - point[axis]
        even, odd = odd, even + gaps * gaps
    return even + odd


@compile_inline
def _compute_scores(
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
    scores = _compute_scores(block, leaf, slot, products)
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
def _scan_visits(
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


@compile_inline
def get_box_limit(workspace: StructPointer, slot: StructPointer) -> np.float32:
    """Return the largest squared box distance at which the slot can improve its query now."""
    reach = workspace.queries[slot.query].bound + slot.box_error
    return np.float32(reach * reach)


@compile_inline
def _select_boxes(workspace: StructPointer, block: Pointer, slot_index: int) -> tuple[int, int]:
    """Return the masks of the boxes within the slot's limit, and of those within its floor."""
    slot = workspace.slots[slot_index]
    distances = measure_boxes(block, workspace.slot_points + slot_index * PANEL_AXES, slot)
    limit = min(slot.box_limit, get_box_limit(workspace, slot))
    return compare_at_most(distances, limit), compare_at_most(distances, slot.box_floor)


@compile_function
def scan_chunk(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    cell_index: int,
    slot_count: int,
) -> None:
    """For each slot, scan the leaves whose squared box distance is in (box_floor, box_limit]."""
    workspace, chunk = search.workspace, segment.chunks[cell_index]
    group_masks, group_slots = workspace.group_masks, workspace.group_slots
    leaf_masks, visitors = workspace.leaf_masks, workspace.visitors
    block_count, boxes = count_group_blocks(chunk), segment.boxes + chunk.box_start
    visit_count = visitor_count = int64(0)
    for block_index in range(block_count):
        groups = 0
        for slot_index in range(slot_count):
            mask, _ = _select_boxes(workspace, boxes + block_index * BOX_BLOCK_SIZE, slot_index)
            group_masks[slot_index] = mask
            groups |= mask
        leaf_boxes = boxes + (block_count + block_index * BOX_LANES) * BOX_BLOCK_SIZE
        while groups:
            group = find_first_bit(groups)
            groups &= groups - 1
            if groups:
                prefetch_bytes(
                    leaf_boxes + find_first_bit(groups) * BOX_BLOCK_SIZE, 4 * BOX_BLOCK_SIZE
                )
            count = select_by_bit(
                group_slots, workspace.slot_numbers, group_masks, group, slot_count
            )
            leaves = 0
            for index in range(count):
                block = leaf_boxes + group * BOX_BLOCK_SIZE
                mask, scanned = _select_boxes(workspace, block, int64(group_slots[index]))
                leaf_masks[index] = mask & ~scanned
                leaves |= mask & ~scanned
            while leaves:
                lane = find_first_bit(leaves)
                leaves &= leaves - 1
                visit = workspace.visits[visit_count]
                visit.leaf = (block_index * BOX_LANES + group) * BOX_LANES + lane
                visit.start = visitor_count
                visitor_count += select_by_bit(
                    visitors + visitor_count, group_slots, leaf_masks, lane, count
                )
                visit.end = visitor_count
                visit_count += 1
            if visit_count >= VISIT_THRESHOLD or visitor_count >= VISITOR_THRESHOLD:
                _scan_visits(search, partition, segment, cell_index, visit_count)
                visit_count = visitor_count = 0
    if visit_count:
        _scan_visits(search, partition, segment, cell_index, visit_count)


@compile_function
def seed_slots(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    cell_index: int,
    slot_count: int,
) -> None:
    """Verify, for each slot, the row with the lowest score in a few of the nearest leaves."""
    workspace, chunk = search.workspace, segment.chunks[cell_index]
    block_count, boxes = count_group_blocks(chunk), segment.boxes + chunk.box_start
    cell, visitors = partition.cells[cell_index], workspace.visitors
    rank = cell.rank
    for slot_index in range(slot_count):
        slot, point = workspace.slots[slot_index], workspace.slot_points + slot_index * PANEL_AXES
        query = workspace.queries[slot.query]
        for position in range(slot_index * SEED_LEAF_COUNT, (slot_index + 1) * SEED_LEAF_COUNT):
            visitors[position] = -1
        if query.row_id >= 0 and query.bound < SEEDED_BOUND_FRACTION * slot.norm:
            continue
        group, group_distance = 0, INFINITY
        for block_index in range(block_count):
            distances = measure_boxes(boxes + block_index * BOX_BLOCK_SIZE, point, slot)
            if compare_at_most(distances, group_distance):
                group_distance = reduce_minimum(distances)
                lane = find_first_bit(compare_at_most(distances, group_distance))
                group = block_index * BOX_LANES + lane
        distances = measure_boxes(boxes + (block_count + group) * BOX_BLOCK_SIZE, point, slot)
        remaining = compare_at_most(distances, get_box_limit(workspace, slot))
        for position in range(slot_index * SEED_LEAF_COUNT, (slot_index + 1) * SEED_LEAF_COUNT):
            if remaining:
                distances = mask_with_infinity(distances, remaining)
                lane = find_first_bit(compare_at_most(distances, reduce_minimum(distances)))
                remaining ^= 1 << lane
                visitors[position] = group * BOX_LANES + lane
    count, total = int64(0), slot_count * SEED_LEAF_COUNT
    for slot_index in range(slot_count):
        slot, candidate = workspace.slots[slot_index], workspace.candidates[count]
        excluded_row_id = workspace.queries[slot.query].excluded_row_id
        candidate.slot, candidate.score = slot_index, INFINITY
        for position in range(slot_index * SEED_LEAF_COUNT, (slot_index + 1) * SEED_LEAF_COUNT):
            if visitors[position] < 0:
                break
            leaf_index = chunk.leaf_start + visitors[position]
            block = get_leaf_block(segment, chunk, cell, visitors[position])
            upcoming = get_leaf_block(segment, chunk, cell, visitors[min(position + 1, total - 1)])
            prefetch_bytes(upcoming, LEAF_HEADER_BYTES)
            leaf, live_mask = segment.leaves[leaf_index], segment.live_masks[leaf_index]
            (products,) = multiply_tile(
                block + LEAF_HEADER_BYTES,
                LEAF_ROWS,
                rank >> 2,
                (workspace.slot_codes + slot_index * rank,),
                (slot.bias,),
                upcoming + LEAF_HEADER_BYTES,
                64,
            )
            scores = _compute_scores(block, leaf, slot, convert_to_float(products)) + slot.term
            while live_mask:
                scores = mask_with_infinity(scores, live_mask)
                score = reduce_minimum(scores)
                if score >= candidate.score:
                    break
                lane = find_first_bit(compare_at_most(scores, score))
                if excluded_row_id < 0 or segment.row_ids[leaf.row_start + lane] != excluded_row_id:
                    candidate.score, candidate.error = score, leaf.error
                    candidate.row = leaf.row_start + lane
                    break
                live_mask ^= 1 << lane
        count += candidate.score < INFINITY
    verify_candidates(search, segment, count)
