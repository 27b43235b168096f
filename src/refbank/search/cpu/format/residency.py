"""Changes what a subindex holds in memory besides its codes."""

from __future__ import annotations

from dataclasses import replace
from typing import Any

import numpy as np
from numba import float32, int8, int64
from numba.types import CPointer
from numpy.typing import NDArray

from refbank.search.cpu.format.layout import PARTITION, QUANTIZED_ROW, ROW_CODE_LIMIT
from refbank.search.cpu.format.partition import Indices, Partition
from refbank.search.cpu.format.projection import (
    find_largest_magnitude,
    quantize_values,
    subtract_center,
)
from refbank.search.cpu.format.row_source import Residency, RowSource
from refbank.search.cpu.format.segment import Segment
from refbank.search.cpu.format.stored_arrays import export_subindex, import_subindex
from refbank.search.cpu.format.subindex import Subindex
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.search.cpu.runtime.compiler import compile_entry_point
from refbank.search.cpu.runtime.structs import (
    StructType,
    allocate_aligned,
    create_struct,
    view_struct,
)
from refbank.vectors import Vectors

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


def change_residency(
    subindex: Subindex,
    residency: Residency,
    source: RowSource,
    thread_count: int,
    cancellation: Cancellation,
) -> Subindex:
    """Return `subindex` itself if it needs no change. Without rows, it reads from `source`."""
    segments = []
    for segment in subindex.segments:
        changes: dict[str, Any] = {"quantized_rows": None, "quantized_codes": None}
        if residency == "rows":
            changes |= {"source": None, "vectors": _load_rows(segment, thread_count, cancellation)}
        else:
            changes["source"] = source
            if segment.source is None:
                changes["vectors"] = np.empty((0, subindex.partition.dimension), np.float32)
        if residency == "quantized":
            changes |= _quantize_rows(subindex.partition, segment, thread_count, cancellation)
        is_same = all(getattr(segment, name) is value for name, value in changes.items())
        segments.append(segment if is_same else replace(segment, **changes))
    if all(old is new for old, new in zip(subindex.segments, segments, strict=True)):
        return subindex
    dropped = [
        array
        for old, new in zip(subindex.segments, segments, strict=True)
        for name in ("vectors", "quantized_codes")
        if (array := getattr(old, name)) is not None and array is not getattr(new, name)
    ]
    return _release_buffers(replace(subindex, segments=tuple(segments)), dropped)


def count_bytes(subindex: Subindex, residency: Residency) -> int:
    """Return the size of the arrays that `subindex` has, or would have, with `residency`."""
    arrays, partition = export_subindex(subindex), subindex.partition
    byte_count = sum(array.nbytes for name, array in arrays.items() if "quantized" not in name)
    for segment in subindex.segments:
        if residency == "rows":
            byte_count += 4 * partition.dimension * len(segment.row_ids)
        elif residency == "quantized":
            row_bytes = partition.width + QUANTIZED_ROW.record_dtype.itemsize
            byte_count += row_bytes * len(segment.residuals)
    return byte_count


def _load_rows(segment: Segment, thread_count: int, cancellation: Cancellation) -> Vectors:
    if segment.source is None:
        return segment.vectors
    shape = len(segment.row_ids), segment.vectors.shape[1]
    vectors = allocate_aligned(shape[0] * shape[1], np.float32).reshape(shape)
    segment.map_live_rows(vectors.__setitem__, thread_count, cancellation)
    return vectors


def _quantize_rows(
    partition: Partition, segment: Segment, thread_count: int, cancellation: Cancellation
) -> dict[str, NDArray[Any] | None]:
    """A cell without residual codes needs no copy, because its own codes have 8 bits."""
    if segment.quantized_rows is not None:
        return {
            "quantized_rows": segment.quantized_rows,
            "quantized_codes": segment.quantized_codes,
        }
    records = QUANTIZED_ROW.allocate(len(segment.residuals))
    codes = allocate_aligned(len(records) * partition.width, np.int8)
    shifts = segment.chunks["residual_start"] - segment.chunks["row_start"]

    def quantize_block(positions: Indices, vectors: Vectors) -> None:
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
    return {"quantized_rows": records, "quantized_codes": codes}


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


def _find_owner(buffer: Any) -> int:
    """Return the identity of the object that owns the memory of an array."""
    while isinstance(buffer, np.ndarray | memoryview):
        if (base := buffer.obj if isinstance(buffer, memoryview) else buffer.base) is None:
            break
        buffer = base
    return id(buffer)


def _release_buffers(subindex: Subindex, dropped: list[NDArray[Any]]) -> Subindex:
    """Copy the arrays that would keep a `dropped` one alive, as those of one stored blob do."""
    owners, arrays = set(map(_find_owner, dropped)), export_subindex(subindex)
    if not (names := [name for name, array in arrays.items() if _find_owner(array) in owners]):
        return subindex
    for name in names:
        copy = allocate_aligned(arrays[name].size, arrays[name].dtype).reshape(arrays[name].shape)
        copy[...], arrays[name] = arrays[name], copy
    copied = import_subindex(arrays, subindex.partition.dimension, None)
    segments = zip(copied.segments, subindex.segments, strict=True)
    return replace(
        copied,
        segments=tuple(
            replace(new, vectors=old.vectors, source=old.source) for new, old in segments
        ),
    )
