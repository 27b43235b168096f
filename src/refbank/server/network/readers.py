"""Threads that decrypt requests without ever taking the GIL.

They get their calls from one pipe and write the results to another, in a compiled loop.
"""

from __future__ import annotations

import itertools
import os
import struct
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic
from numpy.typing import NDArray

from refbank.compute.compiler import compile_entry_point
from refbank.compute.simd import INT32, INT64
from refbank.server.network.libc import LIBC, get_address
from refbank.server.network.streams import NativeRead

_REQUEST, _RESULT = struct.Struct("6q"), struct.Struct("2q")  # Each starts with the call's ID.
_REQUEST_BYTES, _RESULT_BYTES = _REQUEST.size, _RESULT.size
_MAX_SENT_COUNT = 64  # They fit in the smallest pipe, so no write blocks.


@intrinsic
def _call_function(typing_context: Any, address: Any, first: Any, second: Any, third: Any) -> Any:
    """Call a C function of up to three integers or addresses."""

    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        pointer_type = ir.FunctionType(INT32, 3 * [INT64]).as_pointer()
        return builder.call(builder.inttoptr(values[0], pointer_type), values[1:])

    return types.int32(*4 * [types.int64]), generate_code


@compile_entry_point
def _run_calls(read: int, write: int, requests: int, results: int, call: NDArray[np.int64]) -> None:
    """Return once the pipe `requests` is closed."""
    size = -1
    while size != 0:
        size = _call_function(read, requests, call.ctypes.data, _REQUEST_BYTES)
        if size == _REQUEST_BYTES:
            call[1] = _call_function(call[1], call[2], call[3], call[4])
            _call_function(call[5], 0, 0, 0)
            _call_function(write, results, call.ctypes.data, _RESULT_BYTES)


class _Call(NamedTuple):
    started_at: float
    deliver_result: Callable[[int], None]


class Readers:
    """One thread uses it, and calls `deliver_results` when `descriptor` is readable."""

    def __init__(self, thread_count: int) -> None:
        self._requests, self._results = os.pipe(), os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self.descriptor, self._ids = self._results[0], itertools.count()
        self._calls: dict[int, _Call] = {}  # oldest first
        self._unsent: list[bytes] = []
        self._buffer = np.empty((_MAX_SENT_COUNT, 2), np.int64)
        self._buffer_address = self._buffer.ctypes.data
        self.threads = [
            threading.Thread(target=self._run_reader, name=f"reader-{index}", daemon=True)
            for index in range(thread_count)
        ]

    def _run_reader(self) -> None:
        functions, call = map(get_address, (LIBC.read, LIBC.write)), np.empty(6, np.int64)
        _run_calls(*functions, self._requests[0], self._results[1], call)

    def stop(self) -> None:
        os.close(self._requests[1])
        for thread in self.threads:
            thread.join()
        for descriptor in self._requests[0], *self._results:
            os.close(descriptor)

    def measure_backlog(self) -> tuple[int, float]:
        """Return the number of unfinished reads, and the age of the oldest."""
        for call in self._calls.values():
            return len(self._calls), time.monotonic() - call.started_at
        return 0, 0.0

    def start_read(self, read: NativeRead, deliver_result: Callable[[int], None]) -> None:
        """`deliver_result` must keep the stream and the buffer alive."""
        self._calls[call_id := next(self._ids)] = _Call(time.monotonic(), deliver_result)
        self._unsent.append(_REQUEST.pack(call_id, *read))

    def send_requests(self) -> None:
        """Call it before waiting for results."""
        free_count = _MAX_SENT_COUNT - len(self._calls) + len(self._unsent)
        if requests := b"".join(self._unsent[:free_count]):
            del self._unsent[:free_count]
            LIBC.write(self._requests[1], requests, len(requests))

    def deliver_results(self) -> None:
        size = LIBC.read(self.descriptor, self._buffer_address, self._buffer.nbytes)
        for call_id, result in self._buffer[: max(size, 0) // _RESULT_BYTES].tolist():
            self._calls.pop(call_id).deliver_result(result)
