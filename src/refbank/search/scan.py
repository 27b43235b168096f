"""The middle stages of the cascade within one chunk: box bounds, then int8 codes."""

from __future__ import annotations

import numpy as np
from numba import int64

from refbank.search.compiler import compile_function, compile_inline
from refbank.search.layout import (
    BOX_BLOCK_SIZE,
    BOX_LANES,
    LEAF_HEADER_BYTES,
    LEAF_ROWS,
    PANEL_AXES,
)
from refbank.search.products import multiply_tile
from refbank.search.projection import INFINITY, ZERO
from refbank.search.refinement import get_leaf_block, refine_hits, verify_candidates
from refbank.search.simd import (
    Vector,
    compare_at_most,
    convert_to_float,
    create_zeros,
    find_first_bit,
    load_vector,
    mask_with_infinity,
    prefetch_bytes,
    reduce_minimum,
    select_maximum,
    select_minimum,
    store_vector,
)
from refbank.search.structs import Pointer, StructPointer, cast_pointer
from refbank.search.workspace import HIT_THRESHOLD, VISIT_THRESHOLD, VISITOR_THRESHOLD

SEED_LEAF_COUNT = 3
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
def _record_hit(
    hit: StructPointer,
    hit_products: Pointer,
    block: Pointer,
    leaf: StructPointer,
    live_mask: int,
    slot: StructPointer,
    integer_products: Vector,
) -> bool:
    """Fill `hit` without a branch, and return whether any row is within reach."""
    products, reach = convert_to_float(integer_products), slot.reach + leaf.error
    scores = _compute_scores(block, leaf, slot, products)
    mask = compare_at_most(scores, reach * reach - slot.term) & live_mask
    store_vector(hit_products, products)
    hit.mask = mask
    return bool(mask != 0)


@compile_function
def _scan_visits(
    search: StructPointer,
    partition: StructPointer,
    segment: StructPointer,
    cell_index: int,
    visit_count: int,
) -> None:
    """Scan each leaf in the visit queue once, for all of its slots."""
    workspace, chunk = search.workspace, segment.chunks[cell_index]
    visits, visitors, slots = workspace.visits, workspace.visitors, workspace.slots
    hits, hit_products, codes = workspace.hits, workspace.hit_products, workspace.slot_codes
    rank = int64(partition.cells[cell_index].rank)
    block_bytes, step_count = LEAF_HEADER_BYTES + LEAF_ROWS * rank, rank >> 2
    lead = 1 + PREFETCH_DISTANCE_BYTES // block_bytes
    for index in range(min(lead, visit_count)):
        prefetch_bytes(get_leaf_block(segment, chunk, rank, visits[index].leaf), block_bytes)
    hit_count = int64(0)
    for index in range(visit_count):
        number, position, end = visits[index].leaf, int64(visits[index].start), visits[index].end
        block, leaf = (
            get_leaf_block(segment, chunk, rank, number),
            segment.leaves[chunk.leaf_start + number],
        )
        matrix, live_mask = block + LEAF_HEADER_BYTES, segment.live_masks[chunk.leaf_start + number]
        # The tiles of this leaf each prefetch an equal share of a later leaf.
        upcoming = get_leaf_block(
            segment, chunk, rank, visits[min(index + lead, visit_count - 1)].leaf
        )
        prefetch_bytes(upcoming, LEAF_HEADER_BYTES)
        upcoming = upcoming + LEAF_HEADER_BYTES
        tile_count = ((end - position) >> 2) + ((end - position) & 3)
        stride = int64(np.float32(63) / np.float32(tile_count)) + 1
        prefetched = 0
        while position < end:
            target = upcoming + min(prefetched, rank * (LEAF_ROWS - stride))
            prefetched += rank * stride
            if position + 4 <= end:
                tile = visitors + position
                a, b, c, d = tile[0], tile[1], tile[2], tile[3]
                products = multiply_tile(
                    matrix,
                    LEAF_ROWS,
                    step_count,
                    (codes + a * rank, codes + b * rank, codes + c * rank, codes + d * rank),
                    (slots[a].bias, slots[b].bias, slots[c].bias, slots[d].bias),
                    target,
                    stride,
                )
                hit = hits[hit_count]
                hit.slot, hit.leaf = a, number
                hit_count += _record_hit(
                    hit,
                    hit_products + hit_count * LEAF_ROWS,
                    block,
                    leaf,
                    live_mask,
                    slots[a],
                    products[0],
                )
                hit = hits[hit_count]
                hit.slot, hit.leaf = b, number
                hit_count += _record_hit(
                    hit,
                    hit_products + hit_count * LEAF_ROWS,
                    block,
                    leaf,
                    live_mask,
                    slots[b],
                    products[1],
                )
                hit = hits[hit_count]
                hit.slot, hit.leaf = c, number
                hit_count += _record_hit(
                    hit,
                    hit_products + hit_count * LEAF_ROWS,
                    block,
                    leaf,
                    live_mask,
                    slots[c],
                    products[2],
                )
                hit = hits[hit_count]
                hit.slot, hit.leaf = d, number
                hit_count += _record_hit(
                    hit,
                    hit_products + hit_count * LEAF_ROWS,
                    block,
                    leaf,
                    live_mask,
                    slots[d],
                    products[3],
                )
                position += 4
            else:
                a = visitors[position]
                (single,) = multiply_tile(
                    matrix,
                    LEAF_ROWS,
                    step_count,
                    (codes + a * rank,),
                    (slots[a].bias,),
                    target,
                    stride,
                )
                hit = hits[hit_count]
                hit.slot, hit.leaf = a, number
                hit_count += _record_hit(
                    hit,
                    hit_products + hit_count * LEAF_ROWS,
                    block,
                    leaf,
                    live_mask,
                    slots[a],
                    single,
                )
                position += 1
            if hit_count >= HIT_THRESHOLD:
                refine_hits(search, partition, segment, cell_index, hit_count)
                hit_count = 0
    refine_hits(search, partition, segment, cell_index, hit_count)
    counters, scan_count = workspace.counters, visits[visit_count - 1].end
    counters.leaf_reads += visit_count
    counters.code_bytes += visit_count * block_bytes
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
            count = leaves = 0
            for slot_index in range(slot_count):
                group_slots[count] = slot_index
                count += (group_masks[slot_index] >> group) & 1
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
                for index in range(count):
                    visitors[visitor_count] = group_slots[index]
                    visitor_count += (leaf_masks[index] >> lane) & 1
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
    rank, visitors = int64(partition.cells[cell_index].rank), workspace.visitors
    for slot_index in range(slot_count):
        slot, point = workspace.slots[slot_index], workspace.slot_points + slot_index * PANEL_AXES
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
            visitors[position] = -1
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
            block = get_leaf_block(segment, chunk, rank, visitors[position])
            upcoming = get_leaf_block(segment, chunk, rank, visitors[min(position + 1, total - 1)])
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
