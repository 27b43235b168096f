"""The operations of the integer scan: 16 rows times 32 axes for a few patches, and visitor lists.

A list holds uint16 entries, and an array of uint16 masks runs parallel to it.
"""

from __future__ import annotations

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from refbank.compute.compiler import CPU_FEATURES, INSTRUCTION_SET
from refbank.compute.simd import (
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
from refbank.search.cpu.runtime.products import (
    HAS_NARROW_SUMS,
    REGISTER,
    SIGN_BITS,
    WORDS,
    emit_barrier,
    emit_byte_products,
    emit_concatenation,
    emit_multiply_add,
    emit_stack_alignment,
    emit_steps,
)

LANE_COUNT, WORD_COUNT = 16, 8  # rows, and words of 4 axes
_IS_AVX512, _IS_X86 = INSTRUCTION_SET == "avx512_vnni", REGISTER_LANES > 4
FIRST_TILE, TILE = (
    {"avx512_vnni": 6, "avx_vnni": 2, "avx2": 2}.get(INSTRUCTION_SET, 4),
    4,
)  # patches
# With 256-bit registers, the second stage continues the first one's sums, and both use
# `multiply_stage`. AVX-512 multiplies again in less time than it would take to save them.
CONTINUES_SUMS = REGISTER_LANES == 8
# A product of `multiply_rows` exceeds that of the signed codes by this times the patch codes' sum.
PRODUCT_OFFSET = 0 if CONTINUES_SUMS or INSTRUCTION_SET == "arm_dot_product" else 128
PREFETCH_PAIR_BYTES = 128
LIST_PADDING = 32  # entries or masks that may be written or read after the end of a list

SUMS, _FLOATS = VectorType(types.int32, LANE_COUNT), VectorType(types.float32, LANE_COUNT)
_SUMS, _BYTE_POINTER = ir.VectorType(INT32, LANE_COUNT), types.CPointer(types.uint8)


def _emit_offset(builder: Any, pointer: Any, offset: Any) -> Any:
    offset = INT64(offset) if isinstance(offset, int) else offset
    return builder.gep(builder.bitcast(pointer, INT8.as_pointer()), [offset])


def _emit_store(builder: Any, pointer: Any, value: Any) -> None:
    builder.store(value, builder.bitcast(pointer, value.type.as_pointer()), align=1)


def _split_registers(builder: Any, vector: Any) -> list[Any]:
    starts = range(0, LANE_COUNT, REGISTER_LANES)
    return [emit_shuffle(builder, vector, vector, range(s, s + REGISTER_LANES)) for s in starts]


def _emit_lane_products(builder: Any, sums: Any, first: Any, second: Any, bits: int) -> Any:
    registers = zip(*(_split_registers(builder, v) for v in (sums, first, second)), strict=True)
    return emit_concatenation(
        builder, [emit_multiply_add(builder, s, a, b, bits) for s, a, b in registers]
    )


@intrinsic
def load_rows(typing_context: Any, first: Any, second: Any, stride: Any) -> Any:
    """Return two matrices for `multiply_rows`: 8 lines of 16 rows times 4 uint8 axes each.

    The lines are `stride` bytes apart. AVX-512 keeps them in registers.
    """
    argument_types = _BYTE_POINTER, _BYTE_POINTER, types.int64
    result_type = (
        types.UniTuple(SUMS, 2 * WORD_COUNT) if _IS_AVX512 else types.Tuple(argument_types)
    )

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        if _IS_AVX512:
            offsets = [builder.mul(values[2], INT64(word)) for word in range(WORD_COUNT)]
            lines = [builder.gep(matrix, [offset]) for matrix in values[:2] for offset in offsets]
            values = [emit_load(builder, line, _SUMS) for line in lines]
        return context.make_tuple(builder, result_type, values)

    return result_type(*argument_types), generate_code


def _emit_register_tile(
    builder: Any, rows: list[Any], patches: list[Any], distance: int, sums: list[Any]
) -> list[Any]:
    """One assembly statement fixes the order; LLVM would hoist the broadcasts and then spill."""
    count, lines = len(patches), []
    temporary, first_row = f"${2 * count}", 4 * count + 1
    for word in range(WORD_COUNT):
        for patch in range(count):
            address = f"(${first_row + len(rows) + patch})"
            if not distance:
                lines.append(f"vpbroadcastd {4 * word}{address}, {temporary}")
            for side in range(2):
                source = (
                    f"{side * distance + 4 * word}{address}{{1to16}}" if distance else temporary
                )
                row = first_row + side * WORD_COUNT + word
                lines.append(f"vpdpbusd {source}, ${row}, ${side * count + patch}")
    constraints = ["=&v"] * (len(sums) + 1) + [str(index) for index in range(len(sums))]
    constraints += ["v"] * len(rows) + ["r"] * count + ["~{memory}"]
    operands = [*sums, *rows, *patches]
    result_type = ir.LiteralStructType([_SUMS] * (len(sums) + 1))
    function_type = ir.FunctionType(result_type, [operand.type for operand in operands])
    outputs = builder.asm(function_type, "\n".join(lines), ",".join(constraints), operands, True)
    return [builder.extract_value(outputs, index) for index in range(len(sums))]


def _emit_word(builder: Any, pointer: Any, offset: Any) -> Any:
    word = emit_load(builder, _emit_offset(builder, pointer, offset), INT32)
    return emit_broadcast(builder, word, REGISTER_LANES)


def _emit_memory_tile(
    builder: Any, matrix: Any, stride: Any, patches: list[Any], sums: list[Any]
) -> list[Any]:
    totals = [_split_registers(builder, vector) for vector in sums]
    variables = [[cgutils.alloca_once_value(builder, value) for value in row] for row in totals]
    with emit_steps(builder, INT64(4 * WORD_COUNT), 16) as start:
        for word in range(4):
            offset = builder.add(start, INT64(4 * word))
            line = builder.gep(matrix, [builder.mul(builder.lshr(offset, INT64(2)), stride)])
            rows = [
                emit_load(builder, _emit_offset(builder, line, 4 * lane), REGISTER)
                for lane in range(0, LANE_COUNT, REGISTER_LANES)
            ]
            if INSTRUCTION_SET == "arm_dot_product":
                rows = [builder.xor(elements, SIGN_BITS) for elements in rows]
            for patch, patch_variables in zip(patches, variables, strict=True):
                codes = _emit_word(builder, patch, offset)
                for elements, variable in zip(rows, patch_variables, strict=True):
                    total = emit_multiply_add(builder, builder.load(variable), elements, codes, 8)
                    builder.store(total, variable)
    return [emit_concatenation(builder, list(map(builder.load, row))) for row in variables]


@intrinsic(prefer_literal=True)
def multiply_rows(
    typing_context: Any, rows: Any, patches: Any, distance: Any, first: Any, second: Any
) -> Any:
    """Return the tuples `first` and `second`, plus each patch's products with the two matrices.

    `patches` point to the 32 int8 codes for the first matrix. Those for the second one are
    `distance` bytes further: 0 or 32.
    """
    result_type = types.UniTuple(first, 2)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        matrices, pointers, *sums = (cgutils.unpack_tuple(builder, values[i]) for i in (0, 1, 3, 4))
        count, offset = len(pointers), distance.literal_value
        if _IS_AVX512:
            totals = _emit_register_tile(builder, matrices, pointers, offset, sums[0] + sums[1])
        else:
            totals = []
            for side in range(2):
                codes = [_emit_offset(builder, pointer, side * offset) for pointer in pointers]
                totals += _emit_memory_tile(builder, matrices[side], matrices[2], codes, sums[side])
        sides = [context.make_tuple(builder, first, totals[i : i + count]) for i in (0, count)]
        return context.make_tuple(builder, result_type, sides)

    return result_type(rows, patches, distance, first, second), generate_code


def _emit_stage_step(builder: Any, sums: Any, rows: Any, codes: Any) -> Any:
    if HAS_NARROW_SUMS:
        products = emit_byte_products(builder, rows, codes)
        return emit_barrier(builder, builder.add(builder.bitcast(sums, WORDS), products))
    return emit_barrier(builder, emit_multiply_add(builder, sums, rows, codes, 8))


@intrinsic(prefer_literal=True)
def multiply_stage(
    typing_context: Any,
    matrix: Any,
    stride: Any,
    quarter_count: Any,
    patches: Any,
    lane_offsets: Any,
    multipliers: Any,
) -> Any:
    """Return the products [quarter][patch] of the rows' signed codes, in 256-bit registers.

    `matrix` has 8 lines, `stride` bytes apart, of 16 * `quarter_count` rows times 4 uint8 axes.
    `patches` point to 32 int8 codes with a `compute_query_scale`. Each patch's sums start from its
    int32 in `lane_offsets`, which is -128 times the sum of its codes.

    AVX2 adds in 16 bits, as in `leaf_products.py`. Its `lane_offsets` are two int16: for the first
    two axes of each line, and for the last two. It multiplies both sums by the two int16 in
    `multipliers` as it widens them. AVX-VNNI ignores those.
    """
    quarter_type = types.UniTuple(SUMS, len(patches))
    result_type = types.UniTuple(quarter_type, quarter_count.literal_value)
    columns = range(result_type.count * LANE_COUNT // REGISTER_LANES)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        emit_stack_alignment(builder)
        pointers, offsets, factors = (cgutils.unpack_tuple(builder, v) for v in values[3:])
        sums = [[emit_broadcast(builder, word, REGISTER_LANES)] * len(columns) for word in offsets]
        for word in range(WORD_COUNT):
            line = builder.gep(values[0], [builder.mul(values[1], INT64(word))])
            patch_codes = [_emit_word(builder, pointer, 4 * word) for pointer in pointers]
            for column in columns:
                address = _emit_offset(builder, line, 4 * REGISTER_LANES * column)
                rows = emit_load(builder, address, REGISTER)
                for codes, totals in zip(patch_codes, sums, strict=True):
                    totals[column] = _emit_stage_step(builder, totals[column], rows, codes)
        for totals, factor in zip(sums, factors if HAS_NARROW_SUMS else [], strict=False):
            words = emit_broadcast(builder, factor, REGISTER_LANES)
            totals[:] = [emit_multiply_add(builder, REGISTER(None), t, words, 16) for t in totals]
        quarters = [
            context.make_tuple(
                builder, quarter_type, [emit_concatenation(builder, t[c : c + 2]) for t in sums]
            )
            for c in columns[::2]
        ]
        return context.make_tuple(builder, result_type, quarters)

    arguments = matrix, types.int64, quarter_count, patches, lane_offsets, multipliers
    return result_type(*arguments), generate_code


@intrinsic
def broadcast_integer(typing_context: Any, value: Any) -> Any:
    return SUMS(types.int32), create_generator(
        lambda builder, _, scalar: emit_broadcast(builder, scalar, LANE_COUNT)
    )


@intrinsic
def add_integers(typing_context: Any, first: Any, second: Any) -> Any:
    return SUMS(SUMS, SUMS), create_generator(lambda builder, _, *values: builder.add(*values))


@intrinsic
def store_integers(typing_context: Any, pointer: Any, vector: Any) -> Any:
    return types.void(pointer, vector), create_generator(
        lambda builder, _, *values: _emit_store(builder, *values)
    )


@intrinsic
def multiply_pairs(typing_context: Any, row_pairs: Any, pair: Any) -> Any:
    """Return the dot product of each lane's two int16 values with the two in the int32 `pair`."""

    def emit(builder: Any, result_type: Any, rows: Any, word: Any) -> Any:
        words = emit_broadcast(builder, word, LANE_COUNT)
        if not _IS_AVX512:
            return _emit_lane_products(builder, _SUMS(None), rows, words, 16)
        operands = (builder.bitcast(value, ir.VectorType(INT16, 32)) for value in (rows, words))
        return emit_call(builder, "llvm.x86.avx512.pmaddw.d.512", _SUMS, *operands)

    return SUMS(SUMS, types.int32), create_generator(emit)


@intrinsic
def add_pair_products(typing_context: Any, sums: Any, row_pairs: Any, pair: Any) -> Any:
    """Return `sums` plus the result of `multiply_pairs`."""

    def emit(builder: Any, result_type: Any, totals: Any, rows: Any, word: Any) -> Any:
        words = emit_broadcast(builder, word, LANE_COUNT)
        return _emit_lane_products(builder, totals, rows, words, 16)

    return SUMS(SUMS, SUMS, types.int32), create_generator(emit)


@intrinsic
def combine_table_rows(typing_context: Any, table: Any, offsets: Any, weights: Any) -> Any:
    """Return the weighted sum of the four rows of 16 uint8 at the byte `offsets` in `table`.

    The four bytes of `weights` are nonnegative, and sum to 127.
    """

    def emit(builder: Any, result_type: Any, start: Any, pointer: Any, word: Any) -> Any:
        rows = []
        for index in range(4):
            offset = builder.zext(builder.load(builder.gep(pointer, [INT64(index)])), INT64)
            rows.append(emit_load(builder, builder.gep(start, [offset]), ir.VectorType(INT8, 16)))
        joined, order = (
            emit_concatenation(builder, rows),
            [16 * (i % 4) + i // 4 for i in range(64)],
        )
        if _IS_AVX512:  # One permutation of one register is the fastest.
            joined = builder.asm(
                ir.FunctionType(joined.type, [joined.type]), "", "=v,0", [joined], False
            )
        words = builder.bitcast(emit_shuffle(builder, joined, joined, order), _SUMS)
        sums = _SUMS(None)
        if INSTRUCTION_SET == "arm_dot_product":
            words = builder.xor(words, _SUMS([0x80808080 - 2**32] * LANE_COUNT))
            sums = _SUMS([128 * 127] * LANE_COUNT)
        return _emit_lane_products(builder, sums, words, emit_broadcast(builder, word, 16), 8)

    return SUMS(table, types.CPointer(types.uint16), types.int32), create_generator(emit)


@intrinsic
def truncate_thresholds(typing_context: Any, vector: Any) -> Any:
    """Round towards zero. A lane outside the int32 range gives the nearer limit, or the lower."""

    def emit(builder: Any, result_type: Any, value: Any) -> Any:
        if _IS_AVX512:
            name, options = "llvm.x86.avx512.mask.cvttps2dq.512", (_SUMS(None), INT16(-1), INT32(4))
            return emit_call(builder, name, _SUMS, value, *options)
        if not _IS_X86:
            return emit_call(builder, "llvm.fptosi.sat.v16i32.v16f32", _SUMS, value)
        name, registers = "llvm.x86.avx.cvtt.ps2dq.256", _split_registers(builder, value)
        return emit_concatenation(
            builder, [emit_call(builder, name, REGISTER, r) for r in registers]
        )

    return SUMS(_FLOATS), create_generator(emit)


@intrinsic
def store_pass_mask(typing_context: Any, mask: Any, sums: Any, threshold: Any) -> Any:
    """Store a uint16 that is zero if and only if all `sums` are below `threshold`."""

    def emit(builder: Any, result_type: Any, pointer: Any, vector: Any, scalar: Any) -> None:
        maxima, *others = _split_registers(builder, vector)
        for other in others:
            maxima = builder.select(builder.icmp_signed(">", maxima, other), maxima, other)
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
    typing_context: Any, target: Any, entries: Any, masks: Any, bits: Any, count: Any
) -> Any:
    """Copy to `target` each of `entries[:count]` whose mask has any of `bits`; return how many.

    The padding of `masks` must be zero. `target` may be `entries`.
    """
    step = 1 if INSTRUCTION_SET == "portable" else 8
    if _IS_AVX512 and "+avx512vbmi2" in CPU_FEATURES:
        step = 32
    vector_type, pointer = ir.VectorType(INT16, step), types.CPointer(types.uint16)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        total, tested = cgutils.alloca_once_value(builder, INT64(0)), values[3]
        with emit_steps(builder, values[4], step) as start:
            loaded, flags = (
                emit_load(builder, builder.gep(p, [start]), vector_type) for p in values[1:3]
            )
            flags = builder.and_(flags, emit_broadcast(builder, tested, step))
            is_kept = builder.icmp_unsigned("!=", flags, vector_type(None))
            packed = _emit_compression(context, builder, loaded, is_kept)
            _emit_store(builder, builder.gep(values[0], [builder.load(total)]), packed)
            kept = builder.ctpop(builder.zext(builder.bitcast(is_kept, ir.IntType(step)), INT64))
            builder.store(builder.add(builder.load(total), kept), total)
        return builder.load(total)

    return types.int64(pointer, pointer, pointer, types.uint16, types.int64), generate_code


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


def _emit_line_prefetch(builder: Any, address: Any) -> None:
    options = INT32(0), INT32(2), INT32(1)
    emit_call(
        builder, "llvm.prefetch.p0", ir.VoidType(), _emit_offset(builder, address, 0), *options
    )


@intrinsic
def prefetch_line(typing_context: Any, pointer: Any) -> Any:
    """Prefetch one cache line into the L2 cache."""
    return types.void(pointer), create_generator(
        lambda builder, _, address: _emit_line_prefetch(builder, address)
    )


@intrinsic
def prefetch_lines(typing_context: Any, pointer: Any, byte_count: Any) -> Any:
    """Prefetch a positive `byte_count`, rounded up to pairs of lines, into the L2 cache."""

    def emit(builder: Any, result_type: Any, start: Any, count: Any) -> None:
        with emit_steps(builder, count, PREFETCH_PAIR_BYTES) as offset:
            for line in range(0, PREFETCH_PAIR_BYTES, 64):
                _emit_line_prefetch(
                    builder, _emit_offset(builder, _emit_offset(builder, start, offset), line)
                )

    return types.void(pointer, types.int64), create_generator(emit)
