"""The operations of the integer scan: a half leaf's 32 rows times a few patches, and visitor lists.

A list holds uint16 entries, and an array of uint16 masks runs parallel to it.
"""

from __future__ import annotations

import functools
from typing import Any

import numpy as np
from llvmlite import binding, ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from refbank.search.cpu.runtime.compiler import CPU_FEATURES, INSTRUCTION_SET
from refbank.search.cpu.runtime.products import (
    WORDS,
    emit_byte_products,
    emit_concatenation,
    emit_multiply_add,
    emit_steps,
    emit_widening_add,
)
from refbank.search.cpu.runtime.simd import (
    INT8,
    INT16,
    INT32,
    INT64,
    REGISTER_LANES,
    VectorType,
    create_generator,
    emit_broadcast,
    emit_call,
    emit_load,
    emit_shuffle,
)

LANE_COUNT = 32  # rows
_IS_AVX512, _IS_X86 = INSTRUCTION_SET == "avx512_vnni", REGISTER_LANES > 4
HAS_NARROW_SUMS = INSTRUCTION_SET == "avx2"
# The patches whose sums fit in the registers together.
STAGE_TILE = {"avx512_vnni": 6, "avx_vnni": 3}.get(INSTRUCTION_SET, 2)
# `add_stage_products` exceeds the product of the signed codes by this times the patch codes' sum.
PRODUCT_OFFSET = 0 if INSTRUCTION_SET in ("avx2", "arm_dot_product") else 128
LIST_PADDING = 32  # entries or masks that may be written or read after the end of a list

SUMS, _FLOATS = VectorType(types.int32, LANE_COUNT), VectorType(types.float32, LANE_COUNT)
_SUMS, _BYTES = ir.VectorType(INT32, LANE_COUNT), ir.VectorType(INT8, 4 * LANE_COUNT)
_SIGN_BITS = 0x80808080 - 2**32

binding.initialize_native_asmparser()


def _emit_offset(builder: Any, pointer: Any, offset: Any) -> Any:
    offset = INT64(offset) if isinstance(offset, int) else offset
    return builder.gep(builder.bitcast(pointer, INT8.as_pointer()), [offset])


def _emit_store(builder: Any, pointer: Any, value: Any) -> None:
    builder.store(value, builder.bitcast(pointer, value.type.as_pointer()), align=1)


def _split_registers(builder: Any, vector: Any) -> list[Any]:
    starts = range(0, LANE_COUNT, REGISTER_LANES)
    return [emit_shuffle(builder, vector, vector, range(s, s + REGISTER_LANES)) for s in starts]


def _emit_lane_products(builder: Any, sums: Any, lanes: Any, word: Any, bits: int) -> Any:
    words = emit_broadcast(builder, word, REGISTER_LANES)
    registers = zip(_split_registers(builder, sums), _split_registers(builder, lanes), strict=True)
    return emit_concatenation(
        builder, [emit_multiply_add(builder, total, row, words, bits) for total, row in registers]
    )


def _emit_barrier(builder: Any, register: Any) -> Any:
    """Keep the order of the loads and products. LLVM would hoist the loads, and then spill."""
    if INSTRUCTION_SET == "portable":
        return register
    constraints = "=v,0,~{memory}" if _IS_X86 else "=w,0,~{memory}"
    signature = ir.FunctionType(register.type, [register.type])
    return builder.asm(signature, "", constraints, [register], True)


@intrinsic
def subtract_center_word(typing_context: Any, line: Any, center: Any) -> Any:
    """Return 4 axes of 32 rows less those of their center, for `add_stage_products`.

    Both have uint8 codes, whose differences must be in the int8 range.
    """

    def emit(builder: Any, result_type: Any, pointer: Any, word: Any) -> Any:
        if INSTRUCTION_SET != "arm_dot_product":
            word = builder.xor(word, INT32(_SIGN_BITS))
        centers = builder.bitcast(emit_broadcast(builder, word, LANE_COUNT), _BYTES)
        return builder.bitcast(builder.sub(emit_load(builder, pointer, _BYTES), centers), _SUMS)

    return SUMS(line, types.int32), create_generator(emit)


@intrinsic
def load_pairs(typing_context: Any, first: Any, second: Any) -> Any:
    """Return `first[i]` and `second[i]`, which are int16, in lane i."""

    def emit(builder: Any, result_type: Any, *pointers: Any) -> Any:
        low, high = (
            builder.zext(emit_load(builder, pointer, ir.VectorType(INT16, LANE_COUNT)), _SUMS)
            for pointer in pointers
        )
        return builder.or_(low, builder.shl(high, _SUMS([16] * LANE_COUNT)))

    return SUMS(first, second), create_generator(emit)


@intrinsic
def add_stage_products(
    typing_context: Any, sums: Any, rows: Any, patches: Any, lane_offsets: Any
) -> Any:
    """Return each patch's `sums` plus the products of its int8 codes with the tuple `rows`.

    AVX2 adds in 16 bits, as in `leaf_products.py`, starting from the patch's `lane_offsets`.
    """

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        vectors, lines, pointers, offsets = (cgutils.unpack_tuple(builder, v) for v in values)
        wide_sums = totals = [_split_registers(builder, vector) for vector in vectors]
        if HAS_NARROW_SUMS:
            totals = [
                [builder.bitcast(emit_broadcast(builder, word, REGISTER_LANES), WORDS)] * len(row)
                for word, row in zip(offsets, wide_sums, strict=True)
            ]
        for index, line in enumerate(lines):
            registers = _split_registers(builder, line)
            for pointer, row in zip(pointers, totals, strict=True):
                word = emit_load(builder, _emit_offset(builder, pointer, 4 * index), INT32)
                codes = emit_broadcast(builder, word, REGISTER_LANES)
                for column, elements in enumerate(registers):
                    if HAS_NARROW_SUMS:
                        products = emit_byte_products(builder, elements, codes)
                        total = builder.add(row[column], products)
                    else:
                        total = emit_multiply_add(builder, row[column], elements, codes, 8)
                    row[column] = _emit_barrier(builder, total)
        if HAS_NARROW_SUMS:
            totals = [
                [emit_widening_add(builder, *pair) for pair in zip(wide, narrow, strict=True)]
                for wide, narrow in zip(wide_sums, totals, strict=True)
            ]
        return context.make_tuple(builder, sums, [emit_concatenation(builder, r) for r in totals])

    return sums(sums, rows, patches, lane_offsets), generate_code


@intrinsic
def broadcast_integer(typing_context: Any, value: Any) -> Any:
    return SUMS(types.int32), create_generator(
        lambda builder, _, scalar: emit_broadcast(builder, scalar, LANE_COUNT)
    )


@intrinsic
def add_integers(typing_context: Any, first: Any, second: Any) -> Any:
    return SUMS(SUMS, SUMS), create_generator(lambda builder, _, *values: builder.add(*values))


@intrinsic
def truncate_lanes(typing_context: Any, vector: Any) -> Any:
    """Round towards zero. The lanes must be in the int32 range."""
    return SUMS(_FLOATS), create_generator(lambda builder, _, value: builder.fptosi(value, _SUMS))


@intrinsic
def store_integers(typing_context: Any, pointer: Any, vector: Any) -> Any:
    return types.void(pointer, vector), create_generator(
        lambda builder, _, *values: _emit_store(builder, *values)
    )


@intrinsic
def add_pair_products(typing_context: Any, sums: Any, row_pairs: Any, pair: Any) -> Any:
    """Add the dot product of each lane's two int16 values with the two in the int32 `pair`."""
    return SUMS(SUMS, SUMS, types.int32), create_generator(
        lambda builder, _, *values: _emit_lane_products(builder, *values, 16)
    )


@intrinsic
def combine_table_rows(typing_context: Any, table: Any, offsets: Any, weights: Any) -> Any:
    """Return the weighted sum of the four rows of 32 uint8 at the byte `offsets` in `table`.

    The four bytes of `weights` are nonnegative, and sum to 127.
    """

    def emit(builder: Any, result_type: Any, start: Any, pointer: Any, word: Any) -> Any:
        rows, row_type = [], ir.VectorType(INT8, LANE_COUNT)
        for index in range(4):
            offset = builder.zext(builder.load(builder.gep(pointer, [INT64(index)])), INT64)
            rows.append(emit_load(builder, builder.gep(start, [offset]), row_type))
        pairs = [emit_concatenation(builder, rows[index : index + 2]) for index in (0, 2)]
        if _IS_AVX512:  # One permutation of two registers for each result is the fastest.
            signature = ir.FunctionType(pairs[0].type, [pairs[0].type])
            pairs = [builder.asm(signature, "", "=v,0", [pair], False) for pair in pairs]
        order = [LANE_COUNT * (index % 4) + index // 4 for index in range(_BYTES.count)]
        words, sums = builder.bitcast(emit_shuffle(builder, *pairs, order), _SUMS), _SUMS(None)
        if INSTRUCTION_SET == "arm_dot_product":
            words = builder.xor(words, _SUMS([_SIGN_BITS] * LANE_COUNT))
            sums = _SUMS([128 * 127] * LANE_COUNT)
        return _emit_lane_products(builder, sums, words, word, 8)

    return SUMS(table, types.CPointer(types.uint16), types.int32), create_generator(emit)


@intrinsic
def store_pass_mask(typing_context: Any, mask: Any, sums: Any, threshold: Any) -> Any:
    """Store a uint16 that is zero if and only if all `sums` are below `threshold`."""

    def emit(builder: Any, result_type: Any, pointer: Any, vector: Any, scalar: Any) -> None:
        maxima = functools.reduce(
            lambda left, right: builder.select(builder.icmp_signed(">", left, right), left, right),
            _split_registers(builder, vector),
        )
        passes = builder.icmp_signed(">=", maxima, emit_broadcast(builder, scalar, REGISTER_LANES))
        bits = builder.bitcast(passes, ir.IntType(REGISTER_LANES))
        builder.store(builder.zext(bits, INT16), pointer)

    return types.void(types.CPointer(types.uint16), SUMS, types.int32), create_generator(emit)


@intrinsic
def fill_padding(typing_context: Any, end: Any, value: Any) -> Any:
    """Set the `LIST_PADDING` entries or masks from `end` on."""
    return types.void(types.CPointer(types.uint16), types.uint16), create_generator(
        lambda builder, _, pointer, word: _emit_store(
            builder, pointer, emit_broadcast(builder, word, LIST_PADDING)
        )
    )


def _create_shuffle_table() -> bytearray:
    """For each mask of 8 entries, return the byte shuffle that moves the selected ones first."""
    is_dropped = np.arange(256)[:, None] >> np.arange(8) & 1 == 0
    lanes = np.argsort(is_dropped, axis=1, kind="stable")
    return bytearray((2 * lanes[:, :, None] + np.arange(2)).astype(np.uint8).tobytes())


def _emit_compression(context: Any, builder: Any, entries: Any, is_kept: Any) -> Any:
    if entries.type.count == 32:
        name = "llvm.x86.avx512.mask.compress.v32i16"
        return emit_call(builder, name, entries.type, entries, entries, is_kept)
    if entries.type.count == 1:
        return entries
    shuffles, byte_type = _create_shuffle_table(), ir.VectorType(INT8, 16)
    constant = ir.ArrayType(INT8, len(shuffles))(shuffles)
    table = context.insert_unique_const(builder.module, "compression_shuffles", constant)
    offset = builder.mul(builder.zext(builder.bitcast(is_kept, INT8), INT64), INT64(16))
    shuffle = emit_load(builder, _emit_offset(builder, table, offset), byte_type)
    name = "llvm.x86.ssse3.pshuf.b.128" if _IS_X86 else "llvm.aarch64.neon.tbl1.v16i8"
    return emit_call(builder, name, byte_type, builder.bitcast(entries, byte_type), shuffle)


@intrinsic
def select_entries(
    typing_context: Any, targets: Any, lists: Any, masks: Any, bits: Any, count: Any
) -> Any:
    """Copy from each of `lists` to its target the entries whose mask has any of `bits`.

    Return how many of the `count` were copied. The padding of `masks` must be zero. A target may
    be its own list.
    """
    step = 1 if INSTRUCTION_SET == "portable" else 8
    if _IS_AVX512 and "+avx512vbmi2" in CPU_FEATURES:
        step = 32
    vector_type = ir.VectorType(INT16, step)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        total, tested = cgutils.alloca_once_value(builder, INT64(0)), values[3]
        outputs, sources = (cgutils.unpack_tuple(builder, value) for value in values[:2])
        with emit_steps(builder, values[4], step) as start:
            flags = emit_load(builder, builder.gep(values[2], [start]), vector_type)
            flags = builder.and_(flags, emit_broadcast(builder, tested, step))
            is_kept = builder.icmp_unsigned("!=", flags, vector_type(None))
            for output, source in zip(outputs, sources, strict=True):
                loaded = emit_load(builder, builder.gep(source, [start]), vector_type)
                packed = _emit_compression(context, builder, loaded, is_kept)
                _emit_store(builder, builder.gep(output, [builder.load(total)]), packed)
            kept = builder.ctpop(builder.zext(builder.bitcast(is_kept, ir.IntType(step)), INT64))
            builder.store(builder.add(builder.load(total), kept), total)
        return builder.load(total)

    return types.int64(targets, lists, masks, types.uint16, types.int64), generate_code


@intrinsic(prefer_literal=True)
def load_entries(typing_context: Any, entries: Any, count: Any) -> Any:
    """Return `entries[:count]` as a tuple of int64; `count` is a constant."""
    result_type = types.UniTuple(types.int64, count.literal_value)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        pointers = [builder.gep(values[0], [INT64(index)]) for index in range(result_type.count)]
        loaded = [builder.zext(builder.load(pointer), INT64) for pointer in pointers]
        return context.make_tuple(builder, result_type, loaded)

    return result_type(entries, count), generate_code


@intrinsic
def hide_pointer(typing_context: Any, pointer: Any) -> Any:
    """Return `pointer`, so that LLVM keeps it in a register and derives no other from it."""
    return pointer(pointer), create_generator(
        lambda builder, result_type, value: builder.asm(
            ir.FunctionType(result_type, [result_type]), "", "=r,0", [value], False
        )
    )


@intrinsic
def prefetch_lines(typing_context: Any, pointer: Any, byte_count: Any) -> Any:
    """Prefetch a positive `byte_count`, rounded up to pairs of lines, into the L2 cache."""

    def emit(builder: Any, result_type: Any, start: Any, count: Any) -> None:
        with emit_steps(builder, count, 128) as offset:
            for line in 0, 64:
                address = _emit_offset(builder, _emit_offset(builder, start, offset), line)
                options = INT32(0), INT32(2), INT32(1)
                emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), address, *options)

    return types.void(pointer, types.int64), create_generator(emit)
