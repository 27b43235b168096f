"""Checks and concatenates the patches of several requests, with one release of the GIL."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np
from numba import int32, int64
from numba.types import CPointer, float32

from refbank.compute.compiler import compile_entry_point
from refbank.compute.structs import Struct, StructType, cast_pointer, view_struct
from refbank.vectors import MAX_MAGNITUDE, Vectors, convert_to_rows

_MAX_MAGNITUDE_BITS = int(np.float32(MAX_MAGNITUDE).view(np.int32))
_BLOCK = StructType("Block", source=CPointer(float32), size=int64)
_BLOCK_BYTES = _BLOCK.record_dtype.itemsize


@compile_entry_point
def _copy_blocks(argument: Any, target: Any) -> bool:
    """Return whether all values are valid. A single block is not copied.

    Without their sign, the bits of floats have the order of their magnitudes, with NaN last.
    """
    blocks, count = view_struct(argument, _BLOCK), len(argument) // _BLOCK_BYTES
    max_bits, start = np.int32(0), 0
    for number in range(count):
        bits, size = cast_pointer(blocks[number].source, int32), blocks[number].size
        for index in range(size):
            max_bits = max(max_bits, np.int32(bits[index] & 0x7FFFFFFF))
            if count > 1:
                target[np.uint64(start + index)] = bits[index]
        start += size
    return bool(max_bits <= _MAX_MAGNITUDE_BITS)


def concatenate_patches(blocks: Sequence[Vectors]) -> Vectors:
    """Return the rows of all `blocks`. Refuse the values that `convert_to_rows` refuses."""
    is_single = len(blocks) == 1
    bits = np.empty(0 if is_single else sum(block.size for block in blocks), np.int32)
    rows = blocks[0] if is_single else bits.view(np.float32).reshape(-1, blocks[0].shape[1])
    records = Struct(_BLOCK, [{"source": block, "size": block.size} for block in blocks])
    if not records.run_kernel(_copy_blocks, bits):
        convert_to_rows(rows, name="patches")  # It raises an error that names the value.
    return rows
