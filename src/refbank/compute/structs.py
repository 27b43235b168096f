"""C-like structs that hand arrays to kernels.

A search reads any number of indexes in one call that releases the GIL, so arrays reach the
kernels as typed pointers in structs. Only `Struct` takes an address, and it holds a reference to
the addressed array. A kernel runs inside `Struct.run_kernel`, so every pointer outlives it.

In a kernel, `struct.field` reads or writes a field, `structs[i]` is element i of an array of
structs, and `pointer + i` advances a pointer by i elements.
"""

from __future__ import annotations

import operator
from collections.abc import Callable, Sequence
from struct import pack, pack_into
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core.imputils import lower_builtin, lower_getattr_generic, lower_setattr_generic
from numba.core.typing.templates import AttributeTemplate, infer_getattr
from numba.extending import intrinsic, models, register_model, type_callable
from numba.np.numpy_support import as_dtype
from numpy.typing import DTypeLike, NDArray

from refbank.compute.compiler import Kernel
from refbank.forks import cached_property
from refbank.system.priority import yield_low_priority_thread

# Annotations of values that exist only in compiled code.
Pointer = Any
StructPointer = Any

CACHE_LINE_BYTES = 64
_PADDING = bytes(2 * CACHE_LINE_BYTES)  # Processors fetch lines in pairs.
_BYTE_POINTER = ir.IntType(8).as_pointer()


class StructType(types.Type):  # type: ignore[misc]
    """Numba type of a pointer to structs. A field is a number, a `CPointer` or a `StructType`."""

    def __init__(self, name: str, **fields: Any) -> None:
        super().__init__(name)
        self.fields = fields
        self.record_dtype = np.dtype(
            [
                (field, as_dtype(type_) if isinstance(type_, types.Number) else np.uintp)
                for field, type_ in fields.items()
            ],
            align=True,
        )
        # `struct` takes a fraction of the time of NumPy's records, which counts under the GIL.
        dtypes = [self.record_dtype[field] for field in fields]
        widest = max(dtypes, key=operator.attrgetter("alignment"))
        self.format = "".join(dtype.char for dtype in dtypes) + f"0{widest.char}"
        # For each field, the dtype of the array that it points to, or None for a number.
        self.target_dtypes = {
            field: None if isinstance(type_, types.Number) else _get_target_dtype(type_)
            for field, type_ in fields.items()
        }

    def allocate(self, count: int) -> NDArray[Any]:
        """Return `count` zeroed records."""
        return allocate_aligned(count, self.record_dtype)


def _get_target_dtype(pointer_type: Any) -> Any:
    is_struct = isinstance(pointer_type, StructType)
    return pointer_type.record_dtype if is_struct else as_dtype(pointer_type.dtype)


class Struct:
    """Records of one `StructType`, together with the owners of the memory that they point to."""

    def __init__(self, struct_type: StructType, records: Sequence[dict[str, Any]]) -> None:
        self._type, self._records = struct_type, records
        content = bytearray()
        for record in records:
            content += pack(
                struct_type.format,
                *[
                    record[name] if dtype is None else _get_address(record[name], dtype)
                    for name, dtype in struct_type.target_dtypes.items()
                ],
            )
        self._bytes = copy_to_own_lines(content)

    @cached_property
    def address(self) -> int:
        return int(self._bytes.ctypes.data)

    def __reduce__(self) -> tuple[Any, ...]:
        """Make copies and unpickled structs point to their own arrays."""
        return Struct, (self._type, self._records)

    def get_field(self, name: str) -> Any:
        """Return the array or number that field `name` of the first record was created from."""
        return self._records[0][name]

    def replace_fields(self, **fields: Struct | int) -> Struct:
        """Return a copy of a single record with other `fields`."""
        copy = Struct.__new__(Struct)
        copy._type, copy._records = self._type, [self._records[0] | fields]
        copy._bytes = self._bytes.copy()
        layout: Any = self._type.record_dtype.fields
        for name, value in fields.items():
            (dtype, offset), number = layout[name], getattr(value, "address", value)
            pack_into(dtype.char, copy._bytes.data, offset, number)
        return copy

    def run_kernel(self, kernel: Kernel, *arguments: Any) -> Any:
        """Call an entry point, which reads its first argument with `view_struct`."""
        yield_low_priority_thread()
        return kernel(self._bytes, *arguments)


def create_struct(struct_type: StructType, **fields: Any) -> Struct:
    """Return a single record."""
    return Struct(struct_type, [fields])


def bind_structs(kernel: Kernel, structs: Sequence[Struct]) -> Callable[[], None]:
    """Return a call of an entry point with the records of all `structs`, which it keeps alive."""
    records = copy_to_own_lines(b"".join([struct._bytes.data for struct in structs]))

    def run_kernel(_owners: Sequence[Struct] = structs) -> None:
        kernel(records)

    return run_kernel


def copy_to_own_lines(content: bytes | bytearray, dtype: DTypeLike = np.uint8) -> NDArray[Any]:
    """Return a copy that shares no cache line with other memory. NumPy would release the GIL."""
    buffer = bytearray().join([_PADDING, content, _PADDING])
    return np.frombuffer(memoryview(buffer)[len(_PADDING) : -len(_PADDING)], dtype)


def _get_address(value: Any, dtype: Any) -> Any:
    if isinstance(value, Struct):
        return value.address
    if value.dtype != dtype or not value.flags.c_contiguous:
        raise TypeError(
            f"array has dtype {value.dtype} and strides {value.strides}; "
            f"expected a C-contiguous array of {dtype}"
        )
    return value.ctypes.data


def allocate_aligned(count: int, dtype: DTypeLike) -> NDArray[Any]:
    """Return `count` zeros that start on a cache line."""
    byte_count = int(count) * np.dtype(dtype).itemsize
    buffer = np.zeros(byte_count + CACHE_LINE_BYTES, np.uint8)
    start = -buffer.ctypes.data % CACHE_LINE_BYTES
    return buffer[start : start + byte_count].view(dtype)


@register_model(StructType)
class _StructModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, struct_type: StructType) -> None:
        super().__init__(manager, struct_type, _BYTE_POINTER)


@infer_getattr
class _StructAttributes(AttributeTemplate):  # type: ignore[misc]
    key = StructType

    def generic_resolve(self, struct_type: StructType, name: str) -> Any:
        return struct_type.fields.get(name)


def _emit_field_pointer(context: Any, builder: Any, type_: Any, struct: Any, name: str) -> Any:
    address = builder.gep(struct, [ir.IntType(64)(type_.record_dtype.fields[name][1])])
    return builder.bitcast(address, context.get_value_type(type_.fields[name]).as_pointer())


@lower_getattr_generic(StructType)
def _emit_field_load(context: Any, builder: Any, type_: Any, struct: Any, name: str) -> Any:
    return builder.load(_emit_field_pointer(context, builder, type_, struct, name))


@lower_setattr_generic(StructType)
def _emit_field_store(context: Any, builder: Any, signature: Any, values: Any, name: str) -> None:
    struct_type, value_type = signature.args
    value = context.cast(builder, values[1], value_type, struct_type.fields[name])
    builder.store(value, _emit_field_pointer(context, builder, struct_type, values[0], name))


def _register_offset_operator(operation: Any, pointer_class: Any) -> None:
    @type_callable(operation)
    def infer_type(context: Any) -> Any:
        def get_result_type(pointer, index):  # type: ignore[no-untyped-def]
            is_match = isinstance(pointer, pointer_class) and isinstance(index, types.Integer)
            return pointer if is_match else None

        return get_result_type

    @lower_builtin(operation, pointer_class, types.Integer)
    def emit_offset(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        index = context.cast(builder, values[1], signature.args[1], types.int64)
        if pointer_class is StructType:
            index = builder.mul(index, index.type(signature.args[0].record_dtype.itemsize))
        return builder.gep(values[0], [index])


_register_offset_operator(operator.getitem, StructType)
_register_offset_operator(operator.add, types.CPointer)


@intrinsic
def view_struct(typing_context: Any, array: Any, struct_type: Any) -> Any:
    """Return the argument of an entry point as a pointer to `struct_type`."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.bitcast(
            context.make_array(array)(context, builder, values[0]).data, _BYTE_POINTER
        )

    return struct_type.instance_type(array, struct_type), generate_code


@intrinsic
def cast_pointer(typing_context: Any, pointer: Any, dtype: Any) -> Any:
    """Return `pointer` as a pointer to elements of `dtype`, which may be a `StructType`."""
    target = dtype.instance_type
    result_type = target if isinstance(target, StructType) else types.CPointer(target)

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.bitcast(values[0], context.get_value_type(result_type))

    return result_type(pointer, dtype), generate_code
