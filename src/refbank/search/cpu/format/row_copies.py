"""An int8 copy of the rows that have 4-bit codes, which rules out most of their candidates."""

from __future__ import annotations

from dataclasses import replace
from typing import Any

import numpy as np
from numba import float32, int8, int64
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.compute.compiler import compile_entry_point
from refbank.compute.structs import (
    Struct,
    StructType,
    allocate_aligned,
    create_struct,
    view_struct,
)
from refbank.search.cpu.format.layout import PARTITION, QUANTIZED_ROW, ROW_CODE_LIMIT, ROW_COPIES
from refbank.search.cpu.format.partition import Indices, Partition
from refbank.search.cpu.format.projection import (
    find_largest_magnitude,
    quantize_values,
    subtract_center,
)
from refbank.search.cpu.format.segment import Segment, create_live_masks
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.vectors import Vectors

# With real features of this width, reading the candidates' float32 rows would dominate a search.
MIN_COPIED_WIDTH = 512

QUANTIZE_TASK = StructType(
    "QuantizeTask",
    partition=PARTITION,
    row_count=int64,
    vectors=CPointer(float32),
    labels=CPointer(int64),
    targets=CPointer(int64),  # each row's index in `records`, or -1 to skip it
    offsets=CPointer(float32),
    records=QUANTIZED_ROW,
    codes=CPointer(int8),
)


def needs_row_copies(partition: Partition) -> bool:
    """Return whether the copy also pays beside the float32 rows."""
    return partition.anchors is not None and partition.width >= MIN_COPIED_WIDTH


def derive_row_copies(
    partition: Partition, segment: Segment, thread_count: int, cancellation: Cancellation
) -> Struct:
    """Return `layout.ROW_COPIES`, also of removed rows, which are live in other views."""
    sizes = np.diff(segment.leaves["row_start"], append=len(segment.row_ids))
    whole = replace(segment, live_masks=create_live_masks(sizes))
    records, codes = quantize_live_rows(partition, whole, thread_count, cancellation)
    return create_struct(ROW_COPIES, records=records, codes=codes)


def quantize_live_rows(
    partition: Partition, segment: Segment, thread_count: int, cancellation: Cancellation
) -> tuple[NDArray[Any], NDArray[np.int8]]:
    """A cell without residual codes needs no copy, because its own codes have 8 bits."""
    records = QUANTIZED_ROW.allocate(len(segment.residuals))
    codes = allocate_aligned(len(records) * partition.width, np.int8)
    shifts = segment.chunks["residual_start"] - segment.chunks["row_start"]

    def quantize_block(positions: Indices, vectors: Vectors) -> None:
        cancellation.raise_if_cancelled()
        labels = segment.get_labels(positions)
        has_residuals = partition.cells["has_residuals"][labels]
        create_struct(
            QUANTIZE_TASK,
            partition=partition.struct,
            row_count=len(positions),
            vectors=vectors,
            labels=labels,
            targets=np.where(has_residuals, positions + shifts[labels], -1),
            offsets=allocate_aligned(partition.width, np.float32),
            records=records,
            codes=codes,
        ).run_kernel(_quantize_block)

    if len(records):
        segment.map_live_rows(quantize_block, thread_count, cancellation)
    return records, codes


@compile_entry_point
def _quantize_block(argument: Any) -> None:
    task = view_struct(argument, QUANTIZE_TASK)
    dimension, width, offsets = task.partition.dimension, task.partition.width, task.offsets
    for row in range(task.row_count):
        target = task.targets[row]
        if target >= 0:
            center = task.partition.centers + task.labels[row] * width
            subtract_center(task.vectors + row * dimension, center, dimension, width, offsets)
            record, codes = task.records[target], task.codes + target * width
            record.scale = find_largest_magnitude(offsets, width) / np.float32(ROW_CODE_LIMIT)
            _, _, record.error = quantize_values(offsets, width, record.scale, codes)
