"""The products of a leaf's rows with a few queries, and the query codes that they permit.

AVX2 needs three instructions to add 32 byte products to 32-bit sums, but two for 16-bit sums. So it
widens the sums only after each block of 32 axes. They may wrap around on the way, because the
query's scale ensures that each total fits. See journal/search-in-a-node.md.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from refbank.compute.compiler import compile_inline
from refbank.compute.simd import (
    INT8,
    INT16,
    INT32,
    INT64,
    VectorType,
    clear_signs,
    create_zeros,
    emit_broadcast,
    emit_load,
    emit_shuffle,
    load_vector,
    reduce_maximum,
    select_maximum,
)
from refbank.compute.structs import Pointer
from refbank.search.cpu.runtime.products import (
    HAS_NARROW_SUMS,
    QUERY_CODE_LIMIT,
    STEP_BYTES,
    emit_barrier,
    emit_byte_products,
    emit_prefetch_step,
    emit_steps,
    emit_widening_add,
    multiply_columns,
    multiply_tile,
)

_ROW_COUNT, _QUARTER_ROW_COUNT, _BLOCK_BYTES = 64, 16, 2 * STEP_BYTES
# A 16-bit lane receives 16 products of a block, with row codes of a magnitude up to 128. The query
# codes' magnitudes may thus sum to 255, of which rounding adds at most 8.
_MAX_CODE_SUM = 247
_REGISTER, _WORDS = ir.VectorType(INT32, 8), ir.VectorType(INT16, 16)
_REGISTER_BYTES, _SUM_REGISTER_COUNT = 32, 8


@intrinsic
def _sum_narrow_lanes(typing_context: Any, vector: Any) -> Any:
    """Replace each of 16 values by the sum of the eight whose products share its 16-bit lane."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        sums = values[0]
        for bit in 8, 4, 1:
            partners = [lane ^ bit for lane in range(STEP_BYTES)]
            sums = builder.fadd(sums, emit_shuffle(builder, sums, sums, partners))
        return sums

    return vector(vector), generate_code


@compile_inline
def compute_query_scale(values: Pointer, length: int, min_magnitude: np.float32) -> np.float32:
    """Return the least scale whose int8 codes of `values[:length]` suit `multiply_leaf`."""
    magnitudes = create_zeros(STEP_BYTES) + min_magnitude
    for start in range(0, length, _BLOCK_BYTES):
        sums = clear_signs(load_vector(values + start, STEP_BYTES))
        magnitudes = select_maximum(magnitudes, sums)
        if start + STEP_BYTES < length:
            second = clear_signs(load_vector(values + (start + STEP_BYTES), STEP_BYTES))
            magnitudes, sums = select_maximum(magnitudes, second), sums + second
        if HAS_NARROW_SUMS:
            ratio = np.float32(QUERY_CODE_LIMIT / _MAX_CODE_SUM)
            magnitudes = select_maximum(magnitudes, _sum_narrow_lanes(sums) * ratio)
    return np.float32(reduce_maximum(magnitudes) / np.float32(QUERY_CODE_LIMIT))


def _emit_offset_correction(builder: Any, query: Any, byte_count: int) -> Any:
    """Return for each 16-bit lane -128 times the sum of its codes in `query[:byte_count]`."""
    codes = emit_load(builder, query, ir.VectorType(INT32, byte_count // 4))
    codes = emit_shuffle(builder, codes, codes.type(None), range(_REGISTER.count))
    sums = emit_byte_products(builder, _REGISTER([0x80808080 - 2**32] * _REGISTER.count), codes)
    for bit in 8, 4, 2:
        partners = [lane ^ bit for lane in range(_WORDS.count)]
        sums = builder.add(sums, emit_shuffle(builder, sums, sums, partners))
    return builder.neg(sums)


def _emit_block(
    builder: Any,
    matrix: Any,
    row_count: int,
    queries: list[Any],
    byte_count: int,
    source: Any,
    target: Any,
) -> None:
    """Write `source` plus the products of `byte_count` axes to `target`: int32 [query][row]."""
    corrections = [_emit_offset_correction(builder, query, byte_count) for query in queries]
    pass_bytes = min(_REGISTER_BYTES * (_SUM_REGISTER_COUNT // len(queries)), 4 * row_count)
    offsets = range(0, pass_bytes, _REGISTER_BYTES)
    with emit_steps(builder, INT64(4 * row_count), pass_bytes) as start:

        def emit_address(array: Any, line: int, offset: int) -> Any:
            line_bytes = 4 * (_ROW_COUNT if array is matrix else row_count)
            return builder.gep(builder.gep(array, [start]), [INT64(line_bytes * line + offset)])

        sums = {(line, offset): _WORDS(None) for line in range(len(queries)) for offset in offsets}
        for word in range(byte_count // 4):
            rows = [emit_load(builder, emit_address(matrix, word, o), _REGISTER) for o in offsets]
            for line, query in enumerate(queries):
                codes = emit_load(builder, builder.gep(query, [INT64(4 * word)]), INT32)
                codes = emit_broadcast(builder, codes, _REGISTER.count)
                for offset, elements in zip(offsets, rows, strict=True):
                    products = emit_byte_products(builder, elements, codes)
                    total = builder.add(sums[line, offset], products)
                    sums[line, offset] = emit_barrier(builder, total)
        for (line, offset), words in sums.items():
            total = emit_load(builder, emit_address(source, line, offset), _REGISTER)
            total = emit_widening_add(builder, total, builder.add(words, corrections[line]))
            address = builder.bitcast(emit_address(target, line, offset), _REGISTER.as_pointer())
            builder.store(total, address)


@intrinsic(prefer_literal=True)
def _multiply_in_blocks(
    typing_context: Any,
    matrix: Any,
    row_count: Any,
    byte_count: Any,
    queries: Any,
    prefetch_start: Any,
    prefetch_step: Any,
) -> Any:
    lane_count = row_count.literal_value
    result_type = types.UniTuple(VectorType(types.int32, lane_count), len(queries))

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        array_type = context.get_value_type(result_type)
        with builder.goto_entry_block():  # `alloca_once` would zero it.
            sums = builder.alloca(array_type)
        zeros = context.insert_unique_const(
            builder.module, f"zeros_{len(queries)}_{lane_count}", array_type(None)
        )
        sums.align = zeros.align = _REGISTER_BYTES
        target = builder.bitcast(sums, INT8.as_pointer())
        source = cgutils.alloca_once_value(builder, builder.bitcast(zeros, INT8.as_pointer()))
        prefetch_cursor = cgutils.alloca_once_value(builder, values[4])

        def emit_axes(start: Any, count: int) -> None:
            if prefetch_start != types.none:
                step = builder.mul(values[5], INT64(count // STEP_BYTES))
                emit_prefetch_step(builder, prefetch_cursor, step)
            rows = builder.gep(values[0], [builder.mul(start, INT64(_ROW_COUNT))])
            codes = [builder.gep(q, [start]) for q in cgutils.unpack_tuple(builder, values[3])]
            _emit_block(builder, rows, lane_count, codes, count, builder.load(source), target)
            builder.store(target, source)

        end = builder.and_(values[2], INT64(-_BLOCK_BYTES))
        with (
            builder.if_then(builder.icmp_signed(">", end, INT64(0))),
            emit_steps(builder, end, _BLOCK_BYTES) as start,
        ):
            emit_axes(start, _BLOCK_BYTES)
        with builder.if_then(builder.icmp_signed("<", end, values[2])):
            emit_axes(end, STEP_BYTES)
        return builder.load(sums, align=_REGISTER_BYTES)

    arguments = matrix, row_count, types.int64, queries, prefetch_start, types.int64
    return result_type(*arguments), generate_code


@compile_inline
def multiply_leaf(
    matrix: Pointer,
    byte_count: int,
    queries: tuple[Pointer, ...],
    biases: tuple[np.int32, ...],
    prefetch_start: Pointer,
    prefetch_step: int,
) -> Any:
    """Like `multiply_tile` for 64 rows of uint8, and queries with a `compute_query_scale`.

    Each bias must be -128 times the sum of its query's codes.
    """
    if HAS_NARROW_SUMS:
        return _multiply_in_blocks(
            matrix, _ROW_COUNT, byte_count, queries, prefetch_start, prefetch_step
        )
    return multiply_tile(
        matrix, _ROW_COUNT, byte_count, queries, biases, prefetch_start, prefetch_step
    )


@compile_inline
def multiply_quarter(
    matrix: Pointer, byte_count: int, queries: tuple[Pointer, ...], biases: tuple[np.int32, ...]
) -> Any:
    """Like `multiply_leaf`, for the 16 rows of a leaf that start at `matrix`."""
    if HAS_NARROW_SUMS:
        return _multiply_in_blocks(matrix, _QUARTER_ROW_COUNT, byte_count, queries, None, 0)
    return multiply_columns(matrix, _QUARTER_ROW_COUNT, byte_count, queries, biases, None, 0)
