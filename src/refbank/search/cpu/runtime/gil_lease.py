"""Lets a node's workers pass the GIL to each other without sleeping.

A thread that finds the GIL taken sleeps, and waking it takes longer than the Python code that it
waited for. So before a worker returns from compiled code, it spins until it has the *lease*, which
it keeps until its next compiled call. The lease only gains speed: it protects no data, other
threads ignore it, and it expires if its holder blocks. See journal/node-gil.md.
"""

from __future__ import annotations

import ctypes
import itertools
import threading
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core.typing import signature as create_signature
from numba.extending import intrinsic

from refbank.search.cpu.runtime.atomics import compare_and_swap, load_atomically
from refbank.search.cpu.runtime.cancellation import read_clock
from refbank.search.cpu.runtime.compiler import compile_entry_point, compile_inline
from refbank.search.cpu.runtime.simd import INT32, INT64
from refbank.search.cpu.runtime.structs import allocate_aligned

_LEASE_NANOSECONDS = 400_000  # longer than nearly all of a worker's runs of Python code
# The lease is its time of expiry, and a ticket is its address. The low bits of both name a thread.
_THREAD_MASK = 1023
_memory = allocate_aligned(2 * (_THREAD_MASK + 1), np.uint8)
_LEASE_ADDRESS = (_memory.ctypes.data + _THREAD_MASK) & ~_THREAD_MASK
_thread_numbers = itertools.count()


class _Thread(threading.local):
    ticket = 0  # for a thread that ignores the lease


_thread = _Thread()


def use_lease() -> None:
    """Make the calling thread take the lease from now on."""
    _thread.ticket = _LEASE_ADDRESS | (next(_thread_numbers) & _THREAD_MASK)


def get_ticket() -> int:
    return _thread.ticket


@intrinsic
def _view_lease(typing_context: Any, ticket: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.inttoptr(builder.and_(values[0], INT64(~_THREAD_MASK)), INT64.as_pointer())

    return create_signature(types.CPointer(types.int64), types.int64), generate_code


@compile_inline
def release_lease(ticket: int) -> None:
    if ticket:
        lease = load_atomically(_view_lease(ticket))
        if lease & _THREAD_MASK == ticket & _THREAD_MASK:
            compare_and_swap(_view_lease(ticket), lease, 0)


@compile_inline
def acquire_lease(ticket: int) -> None:
    while ticket:
        lease, now = load_atomically(_view_lease(ticket)), read_clock()
        own_lease = ((now + _LEASE_NANOSECONDS) & ~_THREAD_MASK) | (ticket & _THREAD_MASK)
        if now > lease and compare_and_swap(_view_lease(ticket), lease, own_lease):
            return


@intrinsic
def _call_address(typing_context: Any, address: Any, arguments: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        function_type = ir.FunctionType(INT32, len(arguments) * [INT64])
        function = builder.inttoptr(values[0], function_type.as_pointer())
        return builder.call(
            function, [builder.extract_value(values[1], i) for i in range(len(arguments))]
        )

    return types.int32(types.int64, arguments), generate_code


@compile_entry_point
def _call_function(ticket: int, address: int, a: int, b: int, c: int, d: int) -> int:
    release_lease(ticket)
    result: int = _call_address(address, (a, b, c, d))
    acquire_lease(ticket)
    return result


def bind_function(library: ctypes.CDLL, name: str) -> Callable[..., int]:
    """Return a C function of up to four integers or addresses, which releases the GIL and lease."""
    address = ctypes.cast(library[name], ctypes.c_void_p).value
    return lambda a, b=0, c=0, d=0: _call_function(_thread.ticket, address, a, b, c, d)
