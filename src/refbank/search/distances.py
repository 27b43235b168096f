"""The canonical distance, which defines every search result bit for bit."""

from __future__ import annotations

from typing import Any

import numpy as np
from llvmlite import ir
from numba import njit, types
from numba.core import cgutils
from numba.extending import intrinsic

from refbank.vectors import Distances, Vectors

LANE_COUNT = 16
READ_ONLY_ROWS = types.Array(types.float32, 2, "C", readonly=True)


@intrinsic
def compute_distance(typing_context: Any, first: Any, second: Any) -> Any:
    """Return the float64 distance between two contiguous float32 vectors, inside Numba kernels.

    Element i of the complete groups of 16 goes to partial sum i % 16, the partial sums are
    added as a balanced tree, and the remaining elements follow in order. No operation is fused
    or reordered, also in a `fastmath` caller, so every CPU returns the same bits.
    """
    if any(array.dtype != types.float32 or array.layout != "C" for array in (first, second)):
        return None

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        arrays = [
            context.make_array(array_type)(context, builder, argument)
            for array_type, argument in zip(signature.args, arguments, strict=True)
        ]
        index_type, double = ir.IntType(64), ir.DoubleType()

        def add_squared_difference(total: Any, index: Any, narrow: Any, wide: Any) -> None:
            pointers = [builder.gep(array.data, [index]) for array in arrays]
            pointers = [builder.bitcast(pointer, narrow.as_pointer()) for pointer in pointers]
            values = [builder.fpext(builder.load(pointer, align=1), wide) for pointer in pointers]
            # Numba adds its fast-math flags only to instructions that have none.
            difference = builder.fsub(*values, flags=("nnan",))
            square = builder.fmul(difference, difference, flags=("nnan",))
            builder.store(builder.fadd(builder.load(total), square, flags=("nnan",)), total)

        floats, doubles = (ir.VectorType(type_, LANE_COUNT) for type_ in (ir.FloatType(), double))
        length = arrays[0].nitems
        vector_end = builder.and_(length, index_type(-LANE_COUNT))
        sums = cgutils.alloca_once_value(builder, doubles(None))
        loop = cgutils.for_range_slice(builder, index_type(0), vector_end, index_type(LANE_COUNT))
        with loop as (index, _):
            add_squared_difference(sums, index, floats, doubles)
        lanes = builder.load(sums)
        for shift in (8, 4, 2, 1):
            mask = ir.VectorType(ir.IntType(32), LANE_COUNT)([i ^ shift for i in range(LANE_COUNT)])
            lanes = builder.fadd(lanes, builder.shuffle_vector(lanes, lanes, mask), flags=("nnan",))
        total = cgutils.alloca_once_value(builder, builder.extract_element(lanes, index_type(0)))
        with cgutils.for_range_slice(builder, vector_end, length, index_type(1)) as (index, _):
            add_squared_difference(total, index, ir.FloatType(), double)
        square_root = builder.module.declare_intrinsic("llvm.sqrt", [double])
        return builder.call(square_root, [builder.load(total)], fastmath=("nnan",))

    return types.float64(first, second), generate_code


@njit(types.float64[::1](READ_ONLY_ROWS, READ_ONLY_ROWS), nogil=True, cache=True)
def _compute_row_distances(first: Vectors, second: Vectors) -> Distances:
    distances = np.empty(len(first))
    for row in range(len(first)):
        distances[row] = compute_distance(first[row], second[row])
    return distances


def compute_distances(first: Vectors, second: Vectors) -> Distances:
    """Return the canonical distance between `first[i]` and `second[i]` for each row i."""
    if first.ndim != 2 or first.shape != second.shape:
        raise ValueError(
            f"first has shape {first.shape} and second has shape {second.shape}; "
            "expected the same (row_count, dimension)"
        )
    distances: Distances = _compute_row_distances(
        np.ascontiguousarray(first, np.float32), np.ascontiguousarray(second, np.float32)
    )
    return distances
