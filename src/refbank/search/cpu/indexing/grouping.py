"""Orders the rows of a cell by balanced k-means, so that each half leaf and group is compact.

The order affects speed, never results. Both levels are sets of 32 members: rows, then half leaves.
"""

from __future__ import annotations

from functools import partial
from typing import Any

import numpy as np
from numba import float32, int8, int32, int64, uint8
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.compute.compiler import (
    compile_entry_point,
    compile_function,
    compile_inline,
)
from refbank.compute.simd import (
    compare_at_most,
    convert_to_float,
    create_zeros,
    find_first_bit,
    load_vector,
    prefetch_bytes,
    reduce_maximum,
    reduce_sum,
    round_lanes,
    select_maximum,
    select_minimum,
    store_vector,
)
from refbank.compute.structs import (
    StructPointer,
    StructType,
    allocate_aligned,
    cast_pointer,
    create_struct,
    view_struct,
)
from refbank.compute.threads import run_in_ranges
from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.format.layout import (
    CODE_OFFSET,
    HALF_ROWS,
    HEAD_AXES,
    LEAF_ROWS,
    PLANE_AXES,
)
from refbank.search.cpu.format.partition import Indices, sort_labels
from refbank.search.cpu.format.projection import INFINITY
from refbank.search.cpu.runtime.products import multiply_tile

Sketches = NDArray[np.int8]

SET_SIZE = HALF_ROWS
# Members are swapped within a region of sets. Each round draws other regions.
REGION_SETS, MAX_REGION_SETS = 96, 192
MIN_ROUND_SETS = 32  # Few sets converge in few rounds.
ITERATION_COUNT = 3  # in each round
GROUP_ROUND_COUNT = 16
# A member pulls its own center towards itself, which hides swaps that pay. So its squared distance
# to that center counts this share more. More still in the early rounds anneals the sets.
FINAL_SWAP_BIAS, SWAP_BIAS_PER_ROUND = 0.025, 0.0015
_CENTER_CODE_LIMIT = np.float32(64)  # suits every instruction set
_SIGN_BITS = np.uint32(CODE_OFFSET * 0x01010101)
_MAX_MEMBERS = MAX_REGION_SETS * SET_SIZE

BALANCE_TASK = StructType(
    "BalanceTask",
    sketches=CPointer(int8),
    members=CPointer(int64),  # [set][SET_SIZE], indices into `sketches`
    centers=CPointer(float32),  # [set][PLANE_AXES]
    sets=CPointer(int64),  # in the order of their regions
    region_starts=CPointer(int64),
    region_count=int64,
    swap_bias=float32,
    # Of the current region:
    matrix=CPointer(uint8),  # [member / 64][PLANE_AXES / 4][64][4]
    center_codes=CPointer(int8),
    center_terms=CPointer(float32),
    scores=CPointer(float32),  # [set][member]; the nearer, the higher
    own_scores=CPointer(float32),  # [member]; infinite once it has moved
)


def order_by_balanced_kmeans(
    sketches: Sketches, order: Indices, round_count: int, thread_count: int
) -> Indices:
    """Return an improved `order` of the rows, whose adjacent rows should already be similar."""
    row_count = len(order) & -SET_SIZE
    if row_count == 0:
        return order
    halves = order[:row_count].reshape(-1, SET_SIZE).copy()
    centers = _balance_sets(sketches, halves, round_count, thread_count)
    half_order = np.arange(len(halves))
    if len(groups := half_order[: len(halves) & -SET_SIZE].reshape(-1, SET_SIZE)) > 1:
        codes = np.rint(centers).astype(np.int8)
        _balance_sets(codes, groups, min(round_count, GROUP_ROUND_COUNT), thread_count)
    typical_tail = float(np.median(_measure_tails(sketches[:: 1 + len(sketches) // 1024], 0)))

    def sort_rows(start: int, end: int) -> None:
        """Give the rows that pass the first stage most often one quarter of their leaf."""
        for first in range(start, end, 256):
            block = slice(first, min(first + 256, end))
            rows = sketches[halves[block]].astype(np.float32)
            offsets = np.rint(centers[block, None, HEAD_AXES:])  # Integer sums are reproducible.
            offsets[..., -1] = 0
            keys = np.einsum("ijk,ijk->ij", rows, rows) / 2
            keys -= typical_tail * _measure_tails(rows, offsets)
            halves[block] = np.take_along_axis(halves[block], np.argsort(keys, kind="stable"), 1)

    run_in_ranges(sort_rows, len(halves), 256, thread_count)
    return np.concatenate([halves[half_order].ravel(), order[row_count:]])


def _measure_tails(sketches: NDArray[Any], offsets: Any) -> NDArray[np.float32]:
    tails = sketches[..., HEAD_AXES:].astype(np.float32) - offsets
    norms: NDArray[np.float32] = np.sqrt(np.einsum("...k,...k->...", tails, tails))
    return norms


def _balance_sets(
    sketches: Sketches, members: Indices, round_count: int, thread_count: int
) -> NDArray[np.float32]:
    """Swap `members` between its rows so that each is compact, and return their centers."""
    centers, rng = np.empty((len(members), PLANE_AXES), np.float32), np.random.default_rng(0)
    sets, starts = np.arange(len(members)), np.r_[0 : len(members) : REGION_SETS, len(members)]

    def process_range(swap_bias: float, start: int, end: int) -> None:
        create_struct(
            BALANCE_TASK,
            sketches=sketches,
            members=members,
            centers=centers,
            sets=sets,
            region_starts=starts[start:],
            region_count=end - start,
            swap_bias=swap_bias,
            matrix=allocate_aligned(_MAX_MEMBERS * PLANE_AXES, np.uint8),
            center_codes=allocate_aligned(MAX_REGION_SETS * PLANE_AXES, np.int8),
            center_terms=allocate_aligned(MAX_REGION_SETS, np.float32),
            scores=np.empty(MAX_REGION_SETS * (_MAX_MEMBERS + 16), np.float32),
            own_scores=allocate_aligned(_MAX_MEMBERS, np.float32),
        ).run_kernel(_balance_regions)

    round_count = min(round_count, 1 + len(members) // MIN_ROUND_SETS)
    for round_index in range(round_count):
        if round_index:
            sets, starts = _draw_regions(centers, rng, thread_count)
        swap_bias = FINAL_SWAP_BIAS + SWAP_BIAS_PER_ROUND * (round_count - 1 - round_index)
        run_in_ranges(partial(process_range, swap_bias), len(starts) - 1, 1, thread_count)
    return centers


def _draw_regions(
    centers: NDArray[np.float32], rng: np.random.Generator, thread_count: int
) -> tuple[Indices, Indices]:
    """Return the sets in the order of their regions, and where each region starts."""
    sites = centers[rng.choice(len(centers), -(-len(centers) // REGION_SETS), replace=False)]
    for _ in range(3):
        labels, _ = CenterCodes.encode(sites).find_nearest(centers, thread_count)
        sets, sizes = sort_labels(labels), np.bincount(labels)
        sizes = sizes[sizes > 0]
        starts = np.cumsum(sizes) - sizes
        sites = (np.add.reduceat(centers[sets], starts) / sizes[:, None]).astype(np.float32)
    ranks = np.arange(len(sets)) - np.repeat(starts, sizes)
    return sets, np.append(np.flatnonzero(ranks % MAX_REGION_SETS == 0), len(sets))


@compile_function
def _update_centers(task: StructPointer, sets: Any, count: int) -> None:
    """Write the centers of `sets[:count]`, and their members to `task.matrix`."""
    words = cast_pointer(task.matrix, np.uint32)
    for index in range(count):
        members, total = task.members + sets[index] * SET_SIZE, create_zeros(PLANE_AXES)
        upcoming = task.members + sets[min(index + 1, count - 1)] * SET_SIZE
        for lane in range(SET_SIZE):
            prefetch_bytes(task.sketches + upcoming[lane] * PLANE_AXES, 1)
            sketch = task.sketches + members[lane] * PLANE_AXES
            total += convert_to_float(load_vector(sketch, PLANE_AXES))
            target = words + ((index >> 1) * 16 * PLANE_AXES + (index & 1) * SET_SIZE + lane)
            for word in range(PLANE_AXES // 4):
                target[word * LEAF_ROWS] = cast_pointer(sketch, np.uint32)[word] ^ _SIGN_BITS
        store_vector(task.centers + sets[index] * PLANE_AXES, total * np.float32(1 / SET_SIZE))


@compile_function
def _score_members(task: StructPointer, sets: Any, count: int, stride: int) -> None:
    """Write `task.scores`, up to a constant of each member, and `task.own_scores`."""
    origin = create_zeros(PLANE_AXES)
    for index in range(count):
        origin += load_vector(task.centers + sets[index] * PLANE_AXES, PLANE_AXES)
    origin, zero = round_lanes(origin / np.float32(count)), int32(0)
    for index in range(count):
        codes = round_lanes(load_vector(task.centers + sets[index] * PLANE_AXES, PLANE_AXES))
        codes = select_maximum(codes - origin, -_CENTER_CODE_LIMIT)
        codes = select_minimum(codes, _CENTER_CODE_LIMIT)
        store_vector(task.center_codes + index * PLANE_AXES, codes)
        task.center_terms[index] = reduce_sum(codes * (codes * 0.5 + origin + CODE_OFFSET))
    for first in range(0, count, 4):
        codes = task.center_codes + first * PLANE_AXES
        tile = codes, codes + PLANE_AXES, codes + 2 * PLANE_AXES, codes + 3 * PLANE_AXES
        for member in range(0, count * SET_SIZE, LEAF_ROWS):
            matrix, biases = task.matrix + member * PLANE_AXES, (zero, zero, zero, zero)
            products = multiply_tile(matrix, LEAF_ROWS, PLANE_AXES, tile, biases, None, 0)
            for index in range(4):
                scores = convert_to_float(products[index]) - task.center_terms[first + index]
                store_vector(task.scores + ((first + index) * stride + member), scores)
    for index in range(count):
        center = load_vector(task.centers + sets[index] * PLANE_AXES, PLANE_AXES)
        members, scores = (
            task.members + sets[index] * SET_SIZE,
            task.scores + index * (stride + SET_SIZE),
        )
        for lane in range(SET_SIZE):
            sketch = load_vector(task.sketches + members[lane] * PLANE_AXES, PLANE_AXES)
            offsets = convert_to_float(sketch) - round_lanes(center)
            bias = task.swap_bias / 2 * reduce_sum(offsets * offsets)  # The sum is exact.
            task.own_scores[index * SET_SIZE + lane] = scores[lane] - bias


@compile_inline
def _compute_gains(task: StructPointer, source: int, target: int, stride: int) -> Any:
    scores = load_vector(task.scores + (target * stride + source * SET_SIZE), SET_SIZE)
    return scores - load_vector(task.own_scores + source * SET_SIZE, SET_SIZE)


@compile_function
def _swap_members(task: StructPointer, sets: Any, count: int, stride: int) -> None:
    """Swap members between each pair of sets while that raises their scores. Each moves once."""
    for first in range(count):
        for second in range(first):
            while True:
                first_gains = _compute_gains(task, first, second, stride)
                second_gains = _compute_gains(task, second, first, stride)
                first_gain, second_gain = reduce_maximum(first_gains), reduce_maximum(second_gains)
                if not first_gain + second_gain > 0:
                    break
                first_lane = find_first_bit(compare_at_most(first_gain, first_gains))
                second_lane = find_first_bit(compare_at_most(second_gain, second_gains))
                left = task.members + (sets[first] * SET_SIZE + first_lane)
                right = task.members + (sets[second] * SET_SIZE + second_lane)
                left[0], right[0] = right[0], left[0]
                task.own_scores[first * SET_SIZE + first_lane] = INFINITY
                task.own_scores[second * SET_SIZE + second_lane] = INFINITY


@compile_entry_point
def _balance_regions(argument: Any) -> None:
    task = view_struct(argument, BALANCE_TASK)
    for region in range(task.region_count):
        sets = task.sets + task.region_starts[region]
        count = task.region_starts[region + 1] - task.region_starts[region]
        stride = ((count * SET_SIZE + LEAF_ROWS - 1) & -LEAF_ROWS) + 16  # avoids cache conflicts
        for iteration in range(ITERATION_COUNT + 1):
            _update_centers(task, sets, count)
            if iteration < ITERATION_COUNT:
                _score_members(task, sets, count, stride)
                _swap_members(task, sets, count, stride)
