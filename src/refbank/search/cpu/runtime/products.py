"""Exact integer dot products: the only code that differs between instruction sets."""

from __future__ import annotations

import functools
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from refbank.compute.compiler import INSTRUCTION_SET
from refbank.compute.simd import (
    INT8,
    INT16,
    INT32,
    INT64,
    PREFETCH_UNIT_BYTES,
    REGISTER_LANES,
    VectorType,
    emit_broadcast,
    emit_call,
    emit_load,
    emit_prefetch,
    emit_shuffle,
)

# Whether a scan of rows adds its products in 16 bits; see `leaf_products.py`.
HAS_NARROW_SUMS = INSTRUCTION_SET == "avx2"
# AVX2's vpmaddubsw saturates the sum of two byte products at 32767, and 2 * 255 * 64 is less.
QUERY_CODE_LIMIT = 64 if HAS_NARROW_SUMS else 127
STEP_BYTES = 16
# The registers that can hold sums besides the operands.
_SUM_REGISTER_COUNT = 16 if INSTRUCTION_SET in ("avx512_vnni", "arm_dot_product") else 8
REGISTER = ir.VectorType(INT32, REGISTER_LANES)
SIGN_BITS = REGISTER([0x80808080 - 2**32] * REGISTER_LANES)  # -128 in every byte
WORDS = ir.VectorType(INT16, 2 * REGISTER_LANES)


def emit_byte_products(builder: Any, first: Any, second: Any) -> Any:
    """Return AVX2's 16-bit sums of the products of two unsigned and two signed bytes."""
    operands = (builder.bitcast(value, ir.VectorType(INT8, 32)) for value in (first, second))
    return emit_call(builder, "llvm.x86.avx2.pmadd.ub.sw", WORDS, *operands)


def emit_widening_add(builder: Any, sums: Any, words: Any) -> Any:
    return emit_multiply_add(builder, sums, words, WORDS([1] * WORDS.count), 16)


def emit_barrier(builder: Any, sums: Any) -> Any:
    """An empty instruction keeps LLVM from reordering operations until 16 registers spill."""
    return builder.asm(ir.FunctionType(sums.type, [sums.type]), "", "=x,0", [sums], True)


def emit_stack_alignment(builder: Any) -> None:
    """Make the enclosing function align its stack, where 16 registers make it spill vectors.

    LLVM otherwise spills them at multiples of 16 bytes. Depending on the caller's stack pointer,
    one such store in a loop then crosses a page boundary, which can double the loop's time.
    """
    if REGISTER_LANES == 8:
        with builder.goto_entry_block():
            variable = builder.alloca(INT8)
        variable.align = 4 * REGISTER_LANES
        builder.asm(ir.FunctionType(ir.VoidType(), [variable.type]), "", "X", [variable], True)


def emit_multiply_add(builder: Any, sums: Any, first: Any, second: Any, bits: int) -> Any:
    """Add to each int32 lane the products of the `bits`-wide integers packed in that lane.

    16-bit operands are signed. Of 8-bit operands, `second` is signed, and `first` is unsigned
    except for "arm_dot_product", whose instruction has no mixed signs.
    """
    packed_type = ir.VectorType(ir.IntType(bits), REGISTER_LANES * 32 // bits)
    if INSTRUCTION_SET in ("avx512_vnni", "avx_vnni"):
        name = f"llvm.x86.avx512.{'vpdpbusd' if bits == 8 else 'vpdpwssd'}.{32 * REGISTER_LANES}"
        return emit_call(builder, name, REGISTER, sums, first, second)
    first, second = builder.bitcast(first, packed_type), builder.bitcast(second, packed_type)
    if INSTRUCTION_SET == "arm_dot_product" and bits == 8:
        name = "llvm.aarch64.neon.sdot.v4i32.v16i8"
        return emit_call(builder, name, REGISTER, sums, first, second)
    if INSTRUCTION_SET == "avx2":
        if bits == 8:
            return emit_widening_add(builder, sums, emit_byte_products(builder, first, second))
        products = emit_call(builder, "llvm.x86.avx2.pmadd.wd", REGISTER, first, second)
        return builder.add(sums, products)
    word_pairs = [(first, second)]
    if bits == 8:
        first, second = builder.bitcast(first, WORDS), builder.bitcast(second, WORDS)
        eight = WORDS([8] * WORDS.count)
        word_pairs = [
            (builder.lshr(left, eight), builder.ashr(right, eight))
            for left, right in (
                (first, second),
                (builder.shl(first, eight), builder.shl(second, eight)),
            )
        ]
    wide_type = ir.VectorType(INT32, WORDS.count)
    for pair in word_pairs:
        products = builder.mul(*(builder.sext(words, wide_type) for words in pair))
        even, odd = (
            emit_shuffle(builder, products, products, range(parity, wide_type.count, 2))
            for parity in (0, 1)
        )
        sums = builder.add(sums, builder.add(even, odd))
    return sums


def _emit_multiply_adds(builder: Any, sums: Any, pairs: list[tuple[Any, Any]]) -> Any:
    """Add the products of several pairs of bytes, whose sums fit in each 16-bit lane."""
    if INSTRUCTION_SET != "avx2":
        for first, second in pairs:
            sums = emit_multiply_add(builder, sums, first, second, 8)
        return sums
    words = WORDS(None)
    for first, second in pairs:
        words = builder.add(words, emit_byte_products(builder, first, second))
    return emit_widening_add(builder, sums, words)


def emit_concatenation(builder: Any, vectors: list[Any]) -> Any:
    while len(vectors) > 1:
        lanes = range(2 * vectors[0].type.count)
        pairs = zip(vectors[::2], vectors[1::2], strict=True)
        vectors = [emit_shuffle(builder, first, second, lanes) for first, second in pairs]
    return vectors[0]


@contextmanager
def emit_steps(builder: Any, byte_count: Any, step_bytes: int = STEP_BYTES) -> Iterator[Any]:
    """Emit a loop of at least one iteration, and yield the first byte of its step."""
    entry, body, end = builder.block, builder.append_basic_block(), builder.append_basic_block()
    builder.branch(body)
    builder.position_at_end(body)
    start = builder.phi(INT64)
    start.add_incoming(INT64(0), entry)
    yield start
    next_start = builder.add(start, INT64(step_bytes))
    start.add_incoming(next_start, builder.block)
    branch = builder.cbranch(builder.icmp_signed("<", next_start, byte_count), body, end)
    # Most of these loops have two iterations, which an unrolled loop's prologue would double.
    module = builder.module
    option = module.add_metadata(["llvm.loop.unroll.disable"])
    loop = ir.MDValue(module, [], name=str(len(module.metadata)))
    loop.operands = loop, option
    branch.set_metadata("llvm.loop", loop)
    builder.position_at_end(end)


def _emit_lane_sum(builder: Any, sums: Any) -> Any:
    return emit_call(builder, f"llvm.vector.reduce.add.v{REGISTER_LANES}i32", INT32, sums)


def _emit_sign_correction(builder: Any, query: Any, byte_count: Any) -> Any:
    """Return the dot product of the int8 `query` with -128 in every element."""
    sums = cgutils.alloca_once_value(builder, REGISTER(None))
    with emit_steps(builder, byte_count) as start:
        codes = emit_load(builder, builder.gep(query, [start]), REGISTER)
        builder.store(emit_multiply_add(builder, builder.load(sums), SIGN_BITS, codes, 8), sums)
    return _emit_lane_sum(builder, builder.load(sums))


def emit_prefetch_step(builder: Any, cursor: Any, byte_count: Any) -> None:
    """Prefetch `byte_count` bytes at the pointer in `cursor`, and advance it."""
    start = builder.bitcast(builder.load(cursor), INT8.as_pointer())
    emit_prefetch(builder, start, byte_count, PREFETCH_UNIT_BYTES)
    builder.store(builder.bitcast(builder.gep(start, [byte_count]), cursor.type.pointee), cursor)


def _type_tile_product(
    matrix: Any, lane_count: Any, queries: Any, prefetch_start: Any, matrix_lanes: int
) -> Any:
    """`multiply_tile` returns an int32 vector per query: its bias plus its product with each lane.

    `matrix` has shape (byte_count / 4, lane_count, 4 bytes) and holds uint8 or int16 elements;
    `queries` is a tuple of pointers to int8 or int16 elements; `biases` is a tuple of int32.
    The positive `byte_count` is rounded up to whole steps of `STEP_BYTES`. Each step prefetches
    the next `prefetch_step` bytes from `prefetch_start`, a multiple of `PREFETCH_UNIT_BYTES`.
    """
    lanes, bits = lane_count.literal_value, matrix.dtype.bitwidth
    register_count = lanes // REGISTER_LANES
    # With so few sums, each product would wait for the previous one.
    chain_count = 2 if lanes < matrix_lanes and register_count * len(queries) <= 4 else 1
    result_type = types.UniTuple(VectorType(types.int32, lanes), len(queries))
    # Flipping its sign bit turns an unsigned byte u into the signed u - 128, and
    # u . q = (u - 128) . q - (-128) . q, whose last term is the same for all lanes.
    flips_signs = INSTRUCTION_SET == "arm_dot_product" and bits == 8

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        def emit_address(pointer: Any, index: Any, stride: int, offset: int) -> Any:
            distance = builder.add(builder.mul(index, INT64(stride)), INT64(offset))
            return builder.gep(builder.bitcast(pointer, INT8.as_pointer()), [distance])

        emit_stack_alignment(builder)
        prefetch_cursor = cgutils.alloca_once_value(builder, values[5])
        query_pointers = cgutils.unpack_tuple(builder, values[3])
        initial_sums = cgutils.unpack_tuple(builder, values[4])
        if flips_signs:
            initial_sums = [
                builder.sub(bias, _emit_sign_correction(builder, pointer, values[2]))
                for bias, pointer in zip(initial_sums, query_pointers, strict=True)
            ]
        chains = [
            [
                [
                    cgutils.alloca_once_value(
                        builder, emit_broadcast(builder, bias, REGISTER_LANES)
                    )
                    for _ in range(register_count)
                ]
                for bias in chain_biases
            ]
            for chain_biases in (initial_sums, [INT32(0)] * len(queries))[:chain_count]
        ]
        # Each pass over the matrix computes as many sums as fit in registers.
        pass_width = max(1, _SUM_REGISTER_COUNT // len(queries))
        for first in range(0, register_count, pass_width):
            with emit_steps(builder, values[2]) as start:
                if first == 0 and prefetch_start != types.none:
                    emit_prefetch_step(builder, prefetch_cursor, values[6])
                for word_start in range(0, STEP_BYTES, 4):
                    columns, sums = {}, chains[word_start // 4 % chain_count]
                    for column in range(first, min(first + pass_width, register_count)):
                        offset = word_start * matrix_lanes + 4 * REGISTER_LANES * column
                        address = emit_address(values[0], start, matrix_lanes, offset)
                        columns[column] = emit_load(builder, address, REGISTER)
                        if flips_signs:
                            columns[column] = builder.xor(columns[column], SIGN_BITS)
                    for pointer, query_sums in zip(query_pointers, sums, strict=True):
                        word = emit_load(
                            builder, emit_address(pointer, start, 1, word_start), INT32
                        )
                        words = emit_broadcast(builder, word, REGISTER_LANES)
                        for column, elements in columns.items():
                            total = builder.load(query_sums[column])
                            total = emit_multiply_add(builder, total, elements, words, bits)
                            if REGISTER_LANES == 8:
                                total = emit_barrier(builder, total)
                            builder.store(total, query_sums[column])
        totals = [
            [emit_concatenation(builder, list(map(builder.load, row))) for row in sums]
            for sums in chains
        ]
        vectors = [functools.reduce(builder.add, parts) for parts in zip(*totals, strict=True)]
        return context.make_tuple(builder, result_type, vectors)

    bias_type = types.UniTuple(types.int32, len(queries))
    arguments = matrix, lane_count, types.int64, queries, bias_type, prefetch_start, types.int64
    return result_type(*arguments), generate_code


def _define_tile_product(matrix_lanes: int | None) -> Any:
    def multiply_lanes(
        typing_context: Any,
        matrix: Any,
        lane_count: Any,
        byte_count: Any,
        queries: Any,
        biases: Any,
        prefetch_start: Any,
        prefetch_step: Any,
    ) -> Any:
        arguments = matrix, lane_count, queries, prefetch_start
        return _type_tile_product(*arguments, matrix_lanes or lane_count.literal_value)

    return intrinsic(prefer_literal=True)(multiply_lanes)


multiply_tile = _define_tile_product(None)
multiply_columns = _define_tile_product(64)  # for `lane_count` adjacent lanes of a leaf's 64


@intrinsic
def multiply_nibbles(typing_context: Any, nibbles: Any, query: Any, half_width: Any) -> Any:
    """Return the dot product of unsigned 4-bit codes with the int8 codes at `query`.

    Byte i of `nibbles` holds element i in its low bits and element `half_width + i` in its high
    bits. `half_width` is a multiple of 64.
    """

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        low_bits, four = (REGISTER([value] * REGISTER_LANES) for value in (0x0F0F0F0F, 4))
        sums = cgutils.alloca_once_value(builder, REGISTER(None))
        halves = values[1], builder.gep(values[1], [values[2]])
        with emit_steps(builder, values[2], 64) as start:
            pairs = []
            for register_start in range(0, 64, 4 * REGISTER_LANES):
                offset = builder.add(start, INT64(register_start))
                packed = emit_load(builder, builder.gep(values[0], [offset]), REGISTER)
                for half, bits in zip(halves, (packed, builder.lshr(packed, four)), strict=True):
                    codes = emit_load(builder, builder.gep(half, [offset]), REGISTER)
                    pairs.append((builder.and_(bits, low_bits), codes))
            builder.store(_emit_multiply_adds(builder, builder.load(sums), pairs), sums)
        return _emit_lane_sum(builder, builder.load(sums))

    return types.int32(nibbles, query, types.int64), generate_code


@intrinsic
def multiply_bytes(typing_context: Any, row: Any, query: Any, bias: Any, width: Any) -> Any:
    """Return the dot product of the uint8 `row`, less 128, with the int8 `query`.

    `bias` is -128 times the sum of `query`, and `width` is a multiple of 64.
    """

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        sums = cgutils.alloca_once_value(builder, REGISTER(None))
        loop = cgutils.for_range_slice(builder, INT64(0), values[3], INT64(4 * REGISTER_LANES))
        with loop as (offset, _):
            elements, codes = (
                emit_load(builder, builder.gep(pointer, [offset]), REGISTER)
                for pointer in values[:2]
            )
            if INSTRUCTION_SET == "arm_dot_product":
                elements = builder.xor(elements, SIGN_BITS)
            builder.store(emit_multiply_add(builder, builder.load(sums), elements, codes, 8), sums)
        total = _emit_lane_sum(builder, builder.load(sums))
        return total if INSTRUCTION_SET == "arm_dot_product" else builder.add(total, values[2])

    return types.int32(row, query, types.int32, types.int64), generate_code


@intrinsic
def multiply_signed_bytes(typing_context: Any, first: Any, second: Any, width: Any) -> Any:
    """Return the dot products of the int8 `second` with `first` and with itself.

    `width` is a multiple of 64.
    """
    result_type, byte_type = types.UniTuple(types.int32, 2), ir.VectorType(INT8, WORDS.count)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        sums = [
            [cgutils.alloca_once_value(builder, REGISTER(None)) for _ in range(2)] for _ in range(2)
        ]
        with emit_steps(builder, values[2], 2 * byte_type.count) as start:
            for chain in range(2):
                offset = builder.add(start, INT64(chain * byte_type.count))
                loaded = (
                    emit_load(builder, builder.gep(p, [offset]), byte_type) for p in values[:2]
                )
                words = [builder.bitcast(builder.sext(codes, WORDS), REGISTER) for codes in loaded]
                for factor, totals in zip(words, sums, strict=True):
                    total = builder.load(totals[chain])
                    builder.store(
                        emit_multiply_add(builder, total, factor, words[1], 16), totals[chain]
                    )
        totals = [_emit_lane_sum(builder, builder.add(*map(builder.load, pair))) for pair in sums]
        return context.make_tuple(builder, result_type, totals)

    return result_type(first, second, types.int64), generate_code
