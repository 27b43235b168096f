"""The anchors of a cell, and the convex combination of four of them that approximates a point.

Any anchors and any combination give valid leaf planes, so both affect only speed.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from numba import float32, int8, int64
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.compute.compiler import (
    compile_entry_point,
    compile_function,
    compile_inline,
)
from refbank.compute.simd import (
    convert_to_float,
    load_vector,
    reduce_sum,
    select_maximum,
    store_vector,
)
from refbank.compute.structs import (
    Pointer,
    Struct,
    StructPointer,
    StructType,
    allocate_aligned,
    create_struct,
    view_struct,
)
from refbank.search.cpu.format.centers import find_minimum_index
from refbank.search.cpu.format.layout import (
    ANCHOR_CODE_OFFSET,
    ANCHORS,
    COMBINED_ANCHORS,
    LEAF_ROWS,
    MAX_ANCHOR_COUNT,
    PLANE_AXES,
)
from refbank.search.cpu.format.projection import ABSOLUTE_MARGIN, ZERO
from refbank.search.cpu.runtime.products import multiply_tile

# The weight of the spread of a point's anchors, beside their combination's distance to the point.
SPREAD_PENALTY = 0.15
TILE_POINTS = 4
# Relative to a cell's typical radius. A typical patch's scale is a 32nd of that.
SCALE_UNIT_RATIO = 1 / 8
_HALF, _PENALTY = np.float32(0.5), np.float32(SPREAD_PENALTY / 2)

# The state of `choose_anchors` for one point, in units of the largest squared norm of an anchor.
COMBINATION = StructType(
    "Combination", scale=float32, product=float32, squared_norm=float32, last_share=float32
)
# Its input is the points' `codes` and each combination's `scale`.
ANCHOR_CHOICE = StructType(
    "AnchorChoice",
    combinations=COMBINATION,
    codes=CPointer(int8),  # [point][PLANE_AXES]
    chosen=CPointer(int64),  # [point][COMBINED_ANCHORS]
    shares=CPointer(float32),  # [point][COMBINED_ANCHORS]
    point_products=CPointer(float32),  # [point][anchor]
    combined_products=CPointer(float32),  # [point][anchor]
    keys=CPointer(float32),  # [anchor]
)
CHOICE_TASK = StructType(
    "ChoiceTask",
    anchors=ANCHORS,
    choice=ANCHOR_CHOICE,
    count=int64,
    codes=CPointer(int8),
    scales=CPointer(float32),
    chosen=CPointer(int64),
    shares=CPointer(float32),
)


def _quantize_points(points: NDArray[np.float32]) -> tuple[NDArray[np.int8], NDArray[np.float32]]:
    """Return codes of 7 bits, whose products no instruction set saturates, and their scales."""
    magnitudes = np.maximum(np.abs(points).max(axis=1), ABSOLUTE_MARGIN)
    scales = magnitudes / np.float32(ANCHOR_CODE_OFFSET - 1)
    return np.rint(points / scales[:, None]).astype(np.int8), scales


def encode_anchors(points: NDArray[np.float32], typical_radius: float) -> Struct:
    """Return `layout.ANCHORS`. The anchors are the decoded `points`, so their codes are exact."""
    codes, scales = _quantize_points(points)
    words = (codes + ANCHOR_CODE_OFFSET).view(np.uint32).reshape(-1, LEAF_ROWS, PLANE_AXES // 4)
    blocks = allocate_aligned(words.size, np.uint32)
    blocks[:] = words.transpose(0, 2, 1).ravel()
    squared_norms = np.square(codes * scales[:, None].astype(np.float64)).sum(axis=1)
    return create_struct(
        ANCHORS,
        count=len(points),
        blocks=blocks.view(np.uint8),
        codes=codes,
        scales=scales,
        squared_norms=squared_norms.astype(np.float32),
        max_square=squared_norms.max(initial=float(ABSOLUTE_MARGIN) ** 2),
        scale_unit=SCALE_UNIT_RATIO * typical_radius,
    )


NO_ANCHORS = encode_anchors(np.empty((0, PLANE_AXES), np.float32), 0)


def allocate_anchor_choice() -> Struct:
    return create_struct(
        ANCHOR_CHOICE,
        combinations=COMBINATION.allocate(TILE_POINTS),
        codes=allocate_aligned(TILE_POINTS * PLANE_AXES, np.int8),
        chosen=allocate_aligned(TILE_POINTS * COMBINED_ANCHORS, np.int64),
        shares=allocate_aligned(TILE_POINTS * COMBINED_ANCHORS, np.float32),
        point_products=allocate_aligned(TILE_POINTS * MAX_ANCHOR_COUNT, np.float32),
        combined_products=allocate_aligned(TILE_POINTS * MAX_ANCHOR_COUNT, np.float32),
        keys=allocate_aligned(MAX_ANCHOR_COUNT, np.float32),
    )


def find_combinations(
    anchors: Struct, points: NDArray[np.float32]
) -> tuple[NDArray[np.int64], NDArray[np.float32]]:
    """Return the anchors of each of `points`, whose number is a multiple of 4, and their shares."""
    codes, scales = _quantize_points(points)
    shape = len(points), COMBINED_ANCHORS
    chosen, shares = np.empty(shape, np.int64), np.empty(shape, np.float32)
    create_struct(
        CHOICE_TASK,
        anchors=anchors,
        choice=allocate_anchor_choice(),
        count=len(points) & -TILE_POINTS,
        codes=codes,
        scales=scales,
        chosen=chosen,
        shares=shares,
    ).run_kernel(_choose_for_points)
    return chosen, shares


@compile_inline
def compute_anchor_bias(codes: Pointer) -> np.int32:
    """Return what cancels the offset of `anchors.blocks` in a product with `codes`."""
    return np.int32(
        -ANCHOR_CODE_OFFSET * reduce_sum(convert_to_float(load_vector(codes, PLANE_AXES)))
    )


@compile_inline
def _multiply_anchors(anchors: StructPointer, choice: StructPointer, target: Pointer) -> None:
    """Move each row of `target` by `last_share` towards its codes' products with the anchors."""
    codes, inverse_square = choice.codes, np.float32(1) / anchors.max_square
    tile = codes, codes + PLANE_AXES, codes + 2 * PLANE_AXES, codes + 3 * PLANE_AXES
    biases = (
        compute_anchor_bias(tile[0]),
        compute_anchor_bias(tile[1]),
        compute_anchor_bias(tile[2]),
        compute_anchor_bias(tile[3]),
    )
    for first in range(0, anchors.count, LEAF_ROWS):
        block = anchors.blocks + first * PLANE_AXES
        products = multiply_tile(block, LEAF_ROWS, PLANE_AXES, tile, biases, None, 0)
        for index in range(TILE_POINTS):
            combination, row = choice.combinations[index], target + (index * anchors.count + first)
            share = combination.last_share
            factors = load_vector(anchors.scales + first, LEAF_ROWS)
            factors = factors * (combination.scale * inverse_square * share)
            values = convert_to_float(products[index]) * factors
            if share < 1:
                values += load_vector(row, LEAF_ROWS) * (np.float32(1) - share)
            store_vector(row, values)


@compile_inline
def _add_anchor(anchors: StructPointer, choice: StructPointer, index: int, step: int) -> None:
    """Take one Frank-Wolfe step for point `index`."""
    combination, inverse_square = choice.combinations[index], np.float32(1) / anchors.max_square
    own = choice.point_products + index * anchors.count
    current = choice.combined_products + index * anchors.count
    offset = combination.squared_norm - combination.product
    regularized = np.float32(1.001) * combination.squared_norm + np.float32(1e-12)
    for first in range(0, anchors.count, LEAF_ROWS):
        norms = load_vector(anchors.squared_norms + first, LEAF_ROWS) * inverse_square
        keys = norms * _HALF - load_vector(own + first, LEAF_ROWS)
        if step:
            products = load_vector(current + first, LEAF_ROWS)
            lengths = norms + regularized - products - products
            slopes = load_vector(own + first, LEAF_ROWS) + offset - products - lengths * _PENALTY
            slopes = select_maximum(slopes, ZERO)
            keys = slopes * slopes / (ZERO - lengths)
        store_vector(choice.keys + first, keys)
    best, share = find_minimum_index(choice.keys, anchors.count), np.float32(1)
    norm = anchors.squared_norms[best] * inverse_square
    if step:
        change = current[best] - combination.squared_norm
        length = max(norm - current[best] - change, np.float32(1e-12))
        slope = own[best] - current[best] + offset - _PENALTY * length
        share = min(slope / (length * np.float32(1 - SPREAD_PENALTY)), share) if slope > 0 else ZERO
        combination.squared_norm += share * (change + change + share * length)
        combination.product += share * (own[best] - combination.product)
    else:
        combination.squared_norm, combination.product = norm, own[best]
    shares = choice.shares + index * COMBINED_ANCHORS
    for earlier in range(step):
        shares[earlier] *= np.float32(1) - share
    choice.chosen[index * COMBINED_ANCHORS + step], shares[step] = best, share
    combination.scale, combination.last_share = anchors.scales[best], share
    for axis in range(PLANE_AXES):
        choice.codes[index * PLANE_AXES + axis] = anchors.codes[best * PLANE_AXES + axis]


@compile_function
def choose_anchors(anchors: StructPointer, choice: StructPointer) -> None:
    """Set `chosen` and `shares` for `TILE_POINTS` points, whose codes and scales it overwrites."""
    for index in range(TILE_POINTS):
        choice.combinations[index].last_share = 1
    for step in range(COMBINED_ANCHORS):
        target = choice.combined_products if step else choice.point_products
        _multiply_anchors(anchors, choice, target)
        for index in range(TILE_POINTS):
            _add_anchor(anchors, choice, index, step)


@compile_entry_point
def _choose_for_points(argument: Any) -> None:
    task = view_struct(argument, CHOICE_TASK)
    choice = task.choice
    for first in range(0, task.count, TILE_POINTS):
        for index in range(TILE_POINTS * PLANE_AXES):
            choice.codes[index] = task.codes[first * PLANE_AXES + index]
        for index in range(TILE_POINTS):
            choice.combinations[index].scale = task.scales[first + index]
        choose_anchors(task.anchors, choice)
        for index in range(TILE_POINTS * COMBINED_ANCHORS):
            task.chosen[first * COMBINED_ANCHORS + index] = choice.chosen[index]
            task.shares[first * COMBINED_ANCHORS + index] = choice.shares[index]
