"""Stops or pauses running searches from another thread."""

from __future__ import annotations

import sys
import time
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from refbank.compute.atomics import load_atomically
from refbank.compute.compiler import compile_inline
from refbank.compute.simd import INT32, INT64, emit_call
from refbank.compute.structs import StructPointer
from refbank.errors import UnavailableError

CANCELLED_FLAG, PAUSED_FLAG = range(2)
PAUSE_POLL_MICROSECONDS = 500


class SearchCancelledError(UnavailableError):
    """The search was stopped through its `Cancellation`, and has no result."""


class Cancellation:
    """Flags that the kernels poll. Any number of searches can share it, and no method blocks."""

    def __init__(self) -> None:
        self.flags = np.zeros(2, np.int64)

    @property
    def is_cancelled(self) -> bool:
        return bool(self.flags[CANCELLED_FLAG])

    def cancel(self) -> None:
        """Make the running, paused and later searches with this object raise."""
        self.flags[CANCELLED_FLAG] = 1

    def pause(self) -> None:
        """Make the searches sleep on their threads until `resume` or `cancel`."""
        self.flags[PAUSED_FLAG] = 1

    def resume(self) -> None:
        self.flags[PAUSED_FLAG] = 0

    def raise_if_cancelled(self) -> None:
        if self.is_cancelled:
            raise SearchCancelledError("the search was cancelled before it finished")


@intrinsic
def sleep_microseconds(typing_context: Any, duration: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        if sys.platform == "win32":  # It sleeps in whole milliseconds.
            milliseconds = builder.udiv(builder.add(values[0], INT32(999)), INT32(1000))
            emit_call(builder, "Sleep", ir.VoidType(), milliseconds)
        else:
            emit_call(builder, "usleep", INT32, *values)
        return context.get_dummy_value()

    return types.void(types.int32), generate_code


def _define_clock(name: str) -> Any:
    """Return a kernel that reads the clock `name` in nanoseconds.

    Windows runs no node, so it has no time slices.
    """

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        if sys.platform == "win32":
            return INT64(0)
        timespec = cgutils.alloca_once(builder, ir.ArrayType(INT64, 2))
        emit_call(builder, "clock_gettime", INT32, INT32(getattr(time, name)), timespec)
        fields = builder.load(timespec)
        seconds, nanoseconds = builder.extract_value(fields, 0), builder.extract_value(fields, 1)
        return builder.add(builder.mul(seconds, INT64(10**9)), nanoseconds)

    return intrinsic(lambda typing_context: (types.int64(), generate_code))


read_clock = _define_clock("CLOCK_MONOTONIC")
read_thread_clock = _define_clock("CLOCK_THREAD_CPUTIME_ID")


@compile_inline
def poll_cancellation(search: StructPointer) -> bool:
    """Sleep while `search` is paused. Return whether it is cancelled, and may skip any work."""
    while not load_atomically(search.cancellation_flags + CANCELLED_FLAG):
        if not load_atomically(search.cancellation_flags + PAUSED_FLAG):
            return False
        sleep_microseconds(PAUSE_POLL_MICROSECONDS)
    return True
