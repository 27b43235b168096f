"""Atomic operations on int64 values that the threads of one search share."""

from __future__ import annotations

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from refbank.compute.compiler import compile_inline
from refbank.compute.simd import emit_call
from refbank.compute.structs import Pointer


@intrinsic
def load_atomically(typing_context: Any, pointer: Any) -> Any:
    """Return `pointer[0]`. The load is never moved out of a loop, and orders no other access."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.load_atomic(values[0], "monotonic", 8)

    return types.int64(pointer), generate_code


@intrinsic
def store_atomically(typing_context: Any, pointer: Any, value: Any) -> Any:
    """Set `pointer[0]` with release ordering."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        builder.store_atomic(values[1], values[0], "release", 8)
        return context.get_dummy_value()

    return types.void(pointer, types.int64), generate_code


@intrinsic
def subtract_atomically(typing_context: Any, pointer: Any, value: Any) -> Any:
    """Subtract `value` from `pointer[0]` with acquire-release ordering, and return the result."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.sub(builder.atomic_rmw("sub", *values, "acq_rel"), values[1])

    return types.int64(pointer, types.int64), generate_code


@intrinsic
def compare_and_swap(typing_context: Any, pointer: Any, expected: Any, value: Any) -> Any:
    """Set `pointer[0]` with acquire ordering if it equals `expected`; return whether it did."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.extract_value(builder.cmpxchg(*values, "acquire", "monotonic"), 1)

    return types.boolean(pointer, types.int64, types.int64), generate_code


@intrinsic
def relax_core(typing_context: Any) -> Any:
    """Leave the core's execution units to its other hardware thread between two polls."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        if builder.module.triple.startswith("x86_64"):
            emit_call(builder, "llvm.x86.sse2.pause", ir.VoidType())
        return context.get_dummy_value()

    return types.void(), generate_code


@compile_inline
def acquire_lock(lock: Pointer) -> None:
    """Spin until `lock[0]` changes from 0 to 1. The holder must not sleep."""
    while not compare_and_swap(lock, 0, 1):
        pass


@compile_inline
def release_lock(lock: Pointer) -> None:
    store_atomically(lock, 0)
