"""Measures one core's limits with the search's own multiplication kernel.

Usage: taskset -c 0 python -m benchmarks.search.roofline
"""

import time

import numpy as np
from numba import int8, int32, int64, njit, uint8
from numba.types import CPointer

from refbank.compute.simd import convert_to_float, create_zeros, reduce_sum
from refbank.compute.structs import (
    StructType,
    allocate_aligned,
    create_struct,
    view_struct,
)
from refbank.search.cpu.runtime.products import multiply_tile

RANK = 256
BLOCK_BYTES = 64 * RANK
TASK = StructType(
    "RooflineTask", matrix=CPointer(uint8), query=CPointer(int8), size=int64, repeat_count=int64
)


@njit
def multiply_blocks(argument):
    task = view_struct(argument, TASK)
    total, query, zero = create_zeros(64), task.query, int32(0)
    queries = query, query + RANK, query + 2 * RANK, query + 3 * RANK
    for _ in range(task.repeat_count):
        for start in range(0, task.size, BLOCK_BYTES):
            block = task.matrix + start
            products = multiply_tile(
                block, 64, RANK, queries, (zero, zero, zero, zero), block + BLOCK_BYTES, 1024
            )
            for index in range(4):
                total += convert_to_float(products[index])
    query[0] = reduce_sum(total) > 0


def measure_bytes_per_second(size, repeat_count):
    matrix = allocate_aligned(size, np.uint8)
    matrix[:] = 1
    query = np.ones(4 * RANK, np.int8)
    task = create_struct(TASK, matrix=matrix, query=query, size=size, repeat_count=repeat_count)
    durations = []
    for _ in range(6):
        start = time.perf_counter()
        task.run_kernel(multiply_blocks)
        durations.append(time.perf_counter() - start)
    return size * repeat_count / np.median(durations[1:])


def measure_roofline():
    """Return (int8 multiply-adds per second in the L1 cache, bytes per second from memory)."""
    return 4 * measure_bytes_per_second(BLOCK_BYTES, 200_000), measure_bytes_per_second(2**29, 1)


if __name__ == "__main__":
    multiplication_rate, bandwidth = measure_roofline()
    print(f"{multiplication_rate / 1e9:.0f} G multiply-adds/s, {bandwidth / 1e9:.1f} GB/s")
