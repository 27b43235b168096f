"""The canonical distance, which defines every search result bit for bit.

Element i of the complete groups of 16 goes to float64 partial sum i % 16, the partial sums are
added as a balanced tree, and the remaining elements follow in order. No operation is fused or
reordered, also in a `fastmath` caller, so every CPU returns the same bits.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from refbank.compute.compiler import compile_entry_point
from refbank.compute.simd import INT64, emit_call, emit_load, emit_shuffle
from refbank.compute.structs import StructType, create_struct, view_struct
from refbank.vectors import Distances, Vectors

LANE_COUNT = 16
# Numba adds a caller's fast-math flags only to instructions that have no flag.
_FLAGS = ("nnan",)

DISTANCE_TASK = StructType(
    "DistanceTask",
    first=types.CPointer(types.float32),
    second=types.CPointer(types.float32),
    row_count=types.int64,
    dimension=types.int64,
    distances=types.CPointer(types.float64),
)


def _emit_distance(builder: Any, first: Any, second: Any, length: Any) -> Any:
    def add_squared_difference(total: Any, index: Any, narrow: Any, wide: Any) -> None:
        values = [emit_load(builder, builder.gep(row, [index]), narrow) for row in (first, second)]
        difference = builder.fsub(*(builder.fpext(value, wide) for value in values), flags=_FLAGS)
        square = builder.fmul(difference, difference, flags=_FLAGS)
        builder.store(builder.fadd(builder.load(total), square, flags=_FLAGS), total)

    single, double = ir.FloatType(), ir.DoubleType()
    singles, doubles = ir.VectorType(single, LANE_COUNT), ir.VectorType(double, LANE_COUNT)
    vector_end = builder.and_(length, INT64(-LANE_COUNT))
    sums = cgutils.alloca_once_value(builder, doubles(None))
    with cgutils.for_range_slice(builder, INT64(0), vector_end, INT64(LANE_COUNT)) as (index, _):
        add_squared_difference(sums, index, singles, doubles)
    lanes = builder.load(sums)
    for bit in (8, 4, 2, 1):
        partners = emit_shuffle(builder, lanes, lanes, [lane ^ bit for lane in range(LANE_COUNT)])
        lanes = builder.fadd(lanes, partners, flags=_FLAGS)
    total = cgutils.alloca_once_value(builder, builder.extract_element(lanes, INT64(0)))
    with cgutils.for_range_slice(builder, vector_end, length, INT64(1)) as (index, _):
        add_squared_difference(total, index, single, double)
    return emit_call(builder, "llvm.sqrt.f64", double, builder.load(total), flags=_FLAGS)


@intrinsic
def compute_pointer_distance(typing_context: Any, first: Any, second: Any, length: Any) -> Any:
    """Return the distance between `length` float32 elements at two pointers."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return _emit_distance(builder, *values)

    return types.float64(first, second, types.int64), generate_code


@intrinsic
def compute_distance(typing_context: Any, first: Any, second: Any) -> Any:
    """Return the distance between two contiguous float32 vectors, inside a Numba function."""
    if any(array.dtype != types.float32 or array.layout != "C" for array in (first, second)):
        return None

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        left = context.make_array(first)(context, builder, values[0])
        right = context.make_array(second)(context, builder, values[1])
        return _emit_distance(builder, left.data, right.data, left.nitems)

    return types.float64(first, second), generate_code


@compile_entry_point
def _compute_row_distances(argument: Any) -> None:
    task = view_struct(argument, DISTANCE_TASK)
    for row in range(task.row_count):
        first, second = task.first + row * task.dimension, task.second + row * task.dimension
        task.distances[row] = compute_pointer_distance(first, second, task.dimension)


def compute_distances(first: Vectors, second: Vectors) -> Distances:
    """Return the canonical distance between `first[i]` and `second[i]` for each row i."""
    if first.ndim != 2 or first.shape != second.shape:
        raise ValueError(
            f"first has shape {first.shape} and second has shape {second.shape}; "
            "expected the same (row_count, dimension)"
        )
    distances = np.empty(len(first))
    create_struct(
        DISTANCE_TASK,
        first=np.ascontiguousarray(first, np.float32),
        second=np.ascontiguousarray(second, np.float32),
        row_count=first.shape[0],
        dimension=first.shape[1],
        distances=distances,
    ).run_kernel(_compute_row_distances)
    return distances
