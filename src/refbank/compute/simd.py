"""A fixed-width vector type for Numba. LLVM maps each operation to the target's registers.

`+`, `-`, `*` and `/` work on float32 vectors, and a scalar operand is broadcast. A product may be
fused with a following sum; no operation is reordered except in the `reduce_*` functions.
"""

from __future__ import annotations

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import binding, ir
from numba import types
from numba.core import cgutils
from numba.core.imputils import lower_builtin
from numba.extending import intrinsic, models, register_model, type_callable

from refbank.compute.compiler import INSTRUCTION_SET

Vector = Any  # Annotation of a value that exists only in compiled code.
INT1, INT8, INT16, INT32, INT64 = (ir.IntType(bits) for bits in (1, 8, 16, 32, 64))
PREFETCH_UNIT_BYTES = 256
# of 32 bits
REGISTER_LANES = {"avx512_vnni": 16, "avx_vnni": 8, "avx2": 8}.get(INSTRUCTION_SET, 4)

binding.initialize_native_asmparser()


class VectorType(types.Type):  # type: ignore[misc]
    """Numba type of `lane_count` numbers of type `dtype`."""

    def __init__(self, dtype: Any, lane_count: int) -> None:
        super().__init__(f"{dtype}x{lane_count}")
        self.dtype, self.lane_count = dtype, lane_count


@register_model(VectorType)
class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, type_: VectorType) -> None:
        element = manager.lookup(type_.dtype).get_value_type()
        super().__init__(manager, type_, ir.VectorType(element, type_.lane_count))


def emit_call(builder: Any, name: str, result_type: Any, *values: Any, flags: Any = ()) -> Any:
    """Call the LLVM intrinsic `name`."""
    function_type = ir.FunctionType(result_type, [value.type for value in values])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, values, fastmath=flags)


def emit_shuffle(builder: Any, first: Any, second: Any, lanes: Any) -> Any:
    """Select `lanes` of the concatenation of two vectors."""
    return builder.shuffle_vector(first, second, ir.VectorType(INT32, len(lanes))(list(lanes)))


def emit_broadcast(builder: Any, scalar: Any, lane_count: int) -> Any:
    """Repeat `scalar` in `lane_count` lanes."""
    vector = builder.insert_element(ir.VectorType(scalar.type, 1)(None), scalar, INT32(0))
    return emit_shuffle(builder, vector, vector, [0] * lane_count)


def emit_load(builder: Any, pointer: Any, value_type: Any) -> Any:
    """Load a `value_type` from an address of any alignment."""
    return builder.load(builder.bitcast(pointer, value_type.as_pointer()), align=1)


def emit_prefetch(builder: Any, pointer: Any, byte_count: Any, unit_bytes: int) -> None:
    """Prefetch `byte_count` bytes, rounded up to whole units. An invalid address is ignored."""
    start, options = builder.bitcast(pointer, INT8.as_pointer()), (INT32(0), INT32(3), INT32(1))
    with cgutils.for_range_slice(builder, INT64(0), byte_count, INT64(unit_bytes)) as (offset, _):
        for line_start in range(0, unit_bytes, 64):
            address = builder.gep(start, [builder.add(offset, INT64(line_start))])
            emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), address, *options)


def create_generator(emit: Callable[..., Any]) -> Any:
    """Adapt `emit(builder, LLVM result type, *values)` to Numba's code generator interface."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        result = emit(builder, context.get_value_type(signature.return_type), *values)
        return context.get_dummy_value() if signature.return_type == types.void else result

    return generate_code


def _get_vector_type(first: Any, second: Any) -> Any:
    return next((type_ for type_ in (first, second) if isinstance(type_, VectorType)), None)


def _create_binary_generator(emit: Callable[..., Any]) -> Any:
    """Adapt `emit(builder, first, second)`, broadcasting a scalar operand."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        vector_type = _get_vector_type(*signature.args)
        operands = []
        for value, type_ in zip(values, signature.args, strict=True):
            if type_ != vector_type:
                value = context.cast(builder, value, type_, vector_type.dtype)
                value = emit_broadcast(builder, value, vector_type.lane_count)
            operands.append(value)
        return emit(builder, *operands)

    return generate_code


def _register_operator(operation: Any, instruction: str) -> None:
    def get_result_type(first, second):  # type: ignore[no-untyped-def]
        return _get_vector_type(first, second)

    type_callable(operation)(lambda context: get_result_type)
    generate_code = _create_binary_generator(
        lambda builder, *operands: getattr(builder, instruction)(*operands, flags=("contract",))
    )
    lower_builtin(operation, VectorType, VectorType)(generate_code)
    lower_builtin(operation, VectorType, types.Number)(generate_code)
    lower_builtin(operation, types.Number, VectorType)(generate_code)


_register_operator(operator.add, "fadd")
_register_operator(operator.iadd, "fadd")
_register_operator(operator.sub, "fsub")
_register_operator(operator.mul, "fmul")
_register_operator(operator.truediv, "fdiv")


def _define_selection(comparison: str) -> Any:
    def emit(builder: Any, first: Any, second: Any) -> Any:
        return builder.select(builder.fcmp_ordered(comparison, first, second), first, second)

    def select_lanes(typing_context: Any, first: Any, second: Any) -> Any:
        return _get_vector_type(first, second)(first, second), _create_binary_generator(emit)

    return intrinsic(select_lanes)


select_minimum = _define_selection("<")
select_maximum = _define_selection(">")


@intrinsic
def fold_minimum(typing_context: Any, vector: Any) -> Any:
    """Return the lane-wise minimum of the registers of `vector`."""

    def emit(builder: Any, result_type: Any, value: Any) -> Any:
        while (count := value.type.count) > REGISTER_LANES:
            low = emit_shuffle(builder, value, value, range(count // 2))
            high = emit_shuffle(builder, value, value, range(count // 2, count))
            value = builder.select(builder.fcmp_ordered("<", low, high), low, high)
        return value

    return VectorType(types.float32, REGISTER_LANES)(vector), create_generator(emit)


def _define_reduction(name: str, *initial_values: Any) -> Any:
    def emit(builder: Any, result_type: Any, vector: Any) -> Any:
        is_float = result_type == ir.FloatType()
        full_name = f"llvm.vector.reduce.{name}.v{vector.type.count}{'f32' if is_float else 'i32'}"
        flags = ("reassoc", "nnan", "nsz") if is_float else ()
        return emit_call(builder, full_name, result_type, *initial_values, vector, flags=flags)

    def reduce_lanes(typing_context: Any, vector: Any) -> Any:
        return vector.dtype(vector), create_generator(emit)

    return intrinsic(reduce_lanes)


reduce_sum = _define_reduction("fadd", ir.FloatType()(0))
reduce_minimum = _define_reduction("fmin")
reduce_maximum = _define_reduction("fmax")


@intrinsic(prefer_literal=True)
def create_zeros(typing_context: Any, lane_count: Any) -> Any:
    """Return a float32 vector of zeros."""
    signature = VectorType(types.float32, lane_count.literal_value)(lane_count)
    return signature, create_generator(lambda builder, result_type, _: result_type(None))


@intrinsic(prefer_literal=True)
def load_vector(typing_context: Any, pointer: Any, lane_count: Any) -> Any:
    """Return `pointer[:lane_count]`; `lane_count` is a constant."""
    signature = VectorType(pointer.dtype, lane_count.literal_value)(pointer, lane_count)
    return signature, create_generator(
        lambda builder, result_type, address, _: emit_load(builder, address, result_type)
    )


@intrinsic
def load_prefix(typing_context: Any, pointer: Any, count: Any) -> Any:
    """Return 16 float32 lanes. Lanes from `count` on are zero, and their memory is not read."""

    def emit(builder: Any, result_type: Any, address: Any, limit: Any) -> Any:
        lanes = ir.VectorType(INT32, 16)(list(range(16)))
        mask = builder.icmp_signed("<", lanes, emit_broadcast(builder, limit, 16))
        name = "llvm.masked.load.v16f32.p0"
        return emit_call(builder, name, result_type, address, INT32(1), mask, result_type(None))

    return VectorType(types.float32, 16)(pointer, types.int32), create_generator(emit)


@intrinsic
def store_vector(typing_context: Any, pointer: Any, vector: Any) -> Any:
    """Store a float32 vector. For an integer `pointer`, the lanes must be integers in range."""

    def emit(builder: Any, result_type: Any, address: Any, value: Any) -> None:
        if isinstance(pointer.dtype, types.Integer):
            value = builder.fptosi(value, ir.VectorType(INT32, vector.lane_count))
            element = ir.IntType(pointer.dtype.bitwidth)
            value = builder.trunc(value, ir.VectorType(element, vector.lane_count))
        builder.store(value, builder.bitcast(address, value.type.as_pointer()), align=1)

    return types.void(pointer, vector), create_generator(emit)


@intrinsic
def convert_to_float(typing_context: Any, vector: Any) -> Any:
    """Convert signed integer lanes to float32."""
    return VectorType(types.float32, vector.lane_count)(vector), create_generator(
        lambda builder, result_type, value: builder.sitofp(value, result_type)
    )


def _define_unary_function(name: str) -> Any:
    def emit(builder: Any, result_type: Any, vector: Any) -> Any:
        return emit_call(builder, f"llvm.{name}.v{result_type.count}f32", result_type, vector)

    def transform_lanes(typing_context: Any, vector: Any) -> Any:
        return vector(vector), create_generator(emit)

    return intrinsic(transform_lanes)


round_lanes = _define_unary_function("rint")
clear_signs = _define_unary_function("fabs")


@intrinsic
def compare_at_most(typing_context: Any, first: Any, second: Any) -> Any:
    """Return an int64 whose bit i is set if `first[i] <= second[i]`; NaN compares as false."""

    def emit(builder: Any, left: Any, right: Any) -> Any:
        if REGISTER_LANES != 8 or left.type.count != 16:
            is_set = builder.fcmp_ordered("<=", left, right)
            return builder.zext(builder.bitcast(is_set, ir.IntType(left.type.count)), INT64)
        # LLVM would join the two registers with four shuffles, on the ports of the products.
        bits, lanes_type = INT64(0), ir.VectorType(INT32, 8)
        for start in 0, 8:
            halves = (emit_shuffle(builder, v, v, range(start, start + 8)) for v in (left, right))
            lanes = builder.sext(builder.fcmp_ordered("<=", *halves), lanes_type)
            function_type = ir.FunctionType(INT64, [lanes_type])
            mask = builder.asm(function_type, "vmovmskps $1, ${0:k}", "=r,x", [lanes], False)
            bits = builder.or_(bits, builder.shl(mask, INT64(start)))
        return bits

    return types.int64(first, second), _create_binary_generator(emit)


@intrinsic
def mask_with_infinity(typing_context: Any, vector: Any, mask: Any) -> Any:
    """Return `vector` with infinity in each lane whose bit in `mask` is clear."""

    def emit(builder: Any, result_type: Any, value: Any, bits: Any) -> Any:
        count = result_type.count
        kept = builder.bitcast(builder.trunc(bits, ir.IntType(count)), ir.VectorType(INT1, count))
        return builder.select(kept, value, result_type([float("inf")] * count))

    return vector(vector, types.int64), create_generator(emit)


@intrinsic
def apply_hadamard(typing_context: Any, vector: Any) -> Any:
    """Multiply 16 lanes by the orthogonal Walsh-Hadamard matrix, which is its own inverse."""

    def emit(builder: Any, result_type: Any, value: Any) -> Any:
        for bit in (1, 2, 4, 8):
            partners = emit_shuffle(builder, value, value, [lane ^ bit for lane in range(16)])
            signs = result_type([-1.0 if lane & bit else 1.0 for lane in range(16)])
            value = builder.fadd(builder.fmul(value, signs), partners)
        return builder.fmul(value, result_type([0.25] * 16))

    return vector(vector), create_generator(emit)


def _emit_vector_selection(builder: Any, result_type: Any, *arguments: Any) -> Any:
    output, source, mask_source, tested_bits, length = arguments
    vector_type, total = ir.VectorType(INT32, 16), cgutils.alloca_once_value(builder, INT64(0))
    bits = emit_broadcast(builder, tested_bits, 16)
    with cgutils.for_range_slice(builder, INT32(0), length, INT32(16)) as (start, _):
        loaded, tested = (
            emit_load(builder, builder.gep(pointer, [start]), vector_type)
            for pointer in (source, mask_source)
        )
        is_set = builder.icmp_signed("!=", builder.and_(tested, bits), vector_type(None))
        remaining = emit_broadcast(builder, builder.sub(length, start), 16)
        is_inside = builder.icmp_signed("<", vector_type(list(range(16))), remaining)
        kept, name = builder.and_(is_set, is_inside), "llvm.x86.avx512.mask.compress.v16i32"
        packed = emit_call(builder, name, vector_type, loaded, loaded, kept)
        address = builder.gep(output, [builder.load(total)])
        builder.store(packed, builder.bitcast(address, vector_type.as_pointer()), align=1)
        kept_count = builder.zext(builder.ctpop(builder.bitcast(kept, INT16)), INT64)
        builder.store(builder.add(builder.load(total), kept_count), total)
    return builder.load(total)


def _emit_scalar_selection(builder: Any, result_type: Any, *arguments: Any) -> Any:
    output, source, mask_source, tested_bits, length = arguments
    total = cgutils.alloca_once_value(builder, INT64(0))
    with cgutils.for_range_slice(builder, INT32(0), length, INT32(1)) as (index, _):
        value, tested = (
            builder.load(builder.gep(pointer, [index])) for pointer in (source, mask_source)
        )
        builder.store(value, builder.gep(output, [builder.load(total)]))
        is_set = builder.icmp_signed("!=", builder.and_(tested, tested_bits), INT32(0))
        builder.store(builder.add(builder.load(total), builder.zext(is_set, INT64)), total)
    return builder.load(total)


@intrinsic
def select_by_mask(
    typing_context: Any, target: Any, values: Any, masks: Any, mask: Any, count: Any
) -> Any:
    """Copy to `target` each int32 `values[i]`, i < count, for which `masks[i] & mask` != 0.

    Return how many were copied. All three arrays need 16 elements of padding, and `target` may be
    `values`.
    """
    # LLVM miscompiles its target-independent `llvm.experimental.vector.compress` for SVE.
    emit = _emit_vector_selection if INSTRUCTION_SET == "avx512_vnni" else _emit_scalar_selection
    return types.int64(target, values, masks, types.int32, types.int32), create_generator(emit)


@intrinsic
def find_first_bit(typing_context: Any, mask: Any) -> Any:
    """Return the index of the lowest set bit of `mask`, or 64 if it is zero."""
    return types.int64(types.int64), create_generator(
        lambda builder, result_type, bits: builder.cttz(bits, INT1(0))
    )


@intrinsic
def count_bits(typing_context: Any, mask: Any) -> Any:
    """Return the number of set bits of `mask`."""
    return types.int64(types.int64), create_generator(
        lambda builder, result_type, bits: builder.ctpop(bits)
    )


def _define_prefetch(unit_bytes: int) -> Any:
    def prefetch_units(typing_context: Any, pointer: Any, byte_count: Any) -> Any:
        return types.void(pointer, types.int64), create_generator(
            lambda builder, _, address, count: emit_prefetch(builder, address, count, unit_bytes)
        )

    return intrinsic(prefetch_units)


prefetch_bytes = _define_prefetch(64)
prefetch_units = _define_prefetch(PREFETCH_UNIT_BYTES)


@intrinsic
def map_tuple(typing_context: Any, function: Any, *arguments: Any) -> Any:
    """Return `tuple(map(function, *arguments))`, repeating each argument that is no plain tuple."""
    is_tuple = [type(type_) is types.UniTuple for type_ in arguments]
    item_types = [type_.dtype if is_tuple[i] else type_ for i, type_ in enumerate(arguments)]
    call = typing_context.resolve_function_type(function, tuple(item_types), {})
    result_type = types.UniTuple(call.return_type, len(arguments[0]))

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        results = []
        for index in range(result_type.count):
            items = [
                builder.extract_value(values[1], [i, index] if is_tuple[i] else i)
                for i in range(len(arguments))
            ]
            results.append(context.get_function(function, call)(builder, items))
        return context.make_tuple(builder, result_type, results)

    return result_type(function, types.StarArgTuple.from_types(arguments)), generate_code
