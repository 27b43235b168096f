"""Scans one stage of one leaf for a list of slots: the search's innermost loop."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from refbank.compute.compiler import compile_function, compile_inline
from refbank.compute.simd import (
    PREFETCH_UNIT_BYTES,
    Vector,
    compare_at_most,
    convert_to_float,
    fold_minimum,
    load_vector,
    map_tuple,
    prefetch_units,
    select_by_mask,
    store_vector,
)
from refbank.compute.structs import Pointer, StructPointer, cast_pointer
from refbank.search.cpu.format.layout import (
    LEAF_ROWS,
    LEAF_VECTOR_BYTES,
    get_leaf_scales,
    get_stage_axes,
    get_stage_offset,
)
from refbank.search.cpu.query.workspace import (
    SLOT_STAGE,
    SLOT_STAGE_BYTES,
    get_score_limit,
    get_slot_stage,
)
from refbank.search.cpu.runtime.leaf_products import multiply_leaf
from refbank.search.cpu.runtime.products import STEP_BYTES


class Stage(NamedTuple):
    """Row i of `sums` accumulates the rows' own terms and their products with slot i."""

    codes: Pointer
    axis_count: int
    scale: np.float32
    error: np.float32
    tail_norms: Vector
    previous_sums: Pointer
    previous_stride: int
    sums: Pointer
    slot_stages: Pointer


@compile_inline
def _get_record(slot_index: int, stage: Stage) -> StructPointer:
    start = slot_index * (SLOT_STAGE_BYTES + stage.axis_count)
    return cast_pointer(stage.slot_stages + start, SLOT_STAGE)


@compile_inline
def get_slot_codes(record: StructPointer) -> Pointer:
    """Return the int8 codes that follow a `SLOT_STAGE`."""
    return cast_pointer(record, np.int8) + SLOT_STAGE_BYTES


@compile_inline
def _get_bias(record: StructPointer) -> np.int32:
    return np.int32(record.bias)


@compile_inline
def _test_rows(slot_index: int, record: StructPointer, products: Vector, stage: Stage) -> int:
    """Write the slot's sums. Return a positive mask if any row is within its reach, or else 0."""
    sums = convert_to_float(products) * (record.factor * stage.scale)
    sums += load_vector(stage.previous_sums + slot_index * stage.previous_stride, LEAF_ROWS)
    limit, tail_factor = get_score_limit(record, stage.error), record.tail_factor
    store_vector(stage.sums + slot_index * LEAF_ROWS, sums)
    return int(compare_at_most(fold_minimum(stage.tail_norms * tail_factor + sums), limit))


@compile_inline
def _scan_tile(
    stage: Stage, slots: tuple[int, ...], masks: Pointer, target: Pointer, prefetch_step: int
) -> int:
    """Write the result of `_test_rows` for each of `slots` to `masks`, and return their sum."""
    records = map_tuple(_get_record, slots, stage)
    codes, biases = map_tuple(get_slot_codes, records), map_tuple(_get_bias, records)
    products = multiply_leaf(stage.codes, stage.axis_count, codes, biases, target, prefetch_step)
    results, total = map_tuple(_test_rows, slots, records, products, stage), 0
    for index in range(len(results)):
        masks[index] = results[index]
        total += results[index]
    return total


@compile_function
def scan_stage(
    workspace: StructPointer,
    cell: StructPointer,
    leaf: StructPointer,
    block: Pointer,
    stage_index: int,
    slots: Pointer,
    count: int,
    target: Pointer,
    target_bytes: int,
) -> int:
    """Copy those of `slots[:count]` that have a row within reach to `workspace.survivors`.

    Return their number. `target_bytes` at `target` are prefetched between the multiplications.
    """
    first_axis, axis_count = get_stage_axes(cell, stage_index)
    header = block + get_stage_offset(stage_index, first_axis)
    stage = Stage(
        header + LEAF_VECTOR_BYTES,
        axis_count,
        get_leaf_scales(leaf)[stage_index],
        leaf.error,
        load_vector(cast_pointer(header, np.float32), LEAF_ROWS),
        workspace.scan_sums if stage_index else cast_pointer(block, np.float32),
        LEAF_ROWS if stage_index else 0,
        workspace.scan_sums,
        cast_pointer(get_slot_stage(workspace, cell, stage_index, 0), np.int8),
    )
    masks, total, i, step_count = workspace.leaf_masks, 0, 0, axis_count // STEP_BYTES
    # The shortest step of 1, 2 or 4 units that leaves little more than the headers to a burst.
    capacity = PREFETCH_UNIT_BYTES * step_count * ((count + 3) >> 2)
    code_bytes = target_bytes - 2 * LEAF_VECTOR_BYTES
    shift = int(capacity < code_bytes) + int(2 * capacity < code_bytes)
    step, done_bytes = PREFETCH_UNIT_BYTES << shift, max(0, target_bytes - (capacity << shift))
    prefetch_units(target, done_bytes)
    while i + 4 <= count and done_bytes < target_bytes:
        tile = slots[i], slots[i + 1], slots[i + 2], slots[i + 3]
        total += _scan_tile(stage, tile, masks + i, target + done_bytes, step)
        i, done_bytes = i + 4, done_bytes + step * step_count
    while i + 4 <= count:
        tile = slots[i], slots[i + 1], slots[i + 2], slots[i + 3]
        total += _scan_tile(stage, tile, masks + i, target, np.int64(0))
        i += 4
    target, step = target + done_bytes, step if done_bytes < target_bytes else 0
    if i + 3 == count:
        total += _scan_tile(stage, (slots[i], slots[i + 1], slots[i + 2]), masks + i, target, step)
    elif i + 2 == count:
        total += _scan_tile(stage, (slots[i], slots[i + 1]), masks + i, target, step)
    elif i + 1 == count:
        total += _scan_tile(stage, (slots[i],), masks + i, target, step)
    return int(select_by_mask(workspace.survivors, slots, masks, -1, count)) if total else 0
