"""Changes what a subindex holds in memory besides its codes."""

from __future__ import annotations

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.compute.structs import (
    allocate_aligned,
)
from refbank.search.cpu.format.layout import (
    QUANTIZED_ROW,
    ROW_COPIES_POINTER,
)
from refbank.search.cpu.format.lazy_pointer import LazyPointer
from refbank.search.cpu.format.leaf_planes import count_leaf_plane_bytes
from refbank.search.cpu.format.partition import Partition
from refbank.search.cpu.format.row_copies import needs_row_copies, quantize_live_rows
from refbank.search.cpu.format.row_source import Residency, RowSource
from refbank.search.cpu.format.segment import Segment
from refbank.search.cpu.format.stored_arrays import export_subindex, import_subindex
from refbank.search.cpu.format.subindex import Subindex
from refbank.search.cpu.runtime.cancellation import Cancellation
from refbank.vectors import Vectors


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
        if changes.get("vectors", segment.vectors) is not segment.vectors:
            # Copies belong to one array of rows. A loaded one lacks the rows that are removed here,
            # which may be live in another version.
            changes["row_copies"] = LazyPointer(ROW_COPIES_POINTER)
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
        if partition.anchors is not None:
            byte_count += count_leaf_plane_bytes(len(segment.group_leaves), len(partition.anchors))
        if residency == "quantized" or (residency == "rows" and needs_row_copies(partition)):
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
    records, codes = segment.quantized_rows, segment.quantized_codes
    if records is None:
        records, codes = quantize_live_rows(partition, segment, thread_count, cancellation)
    return {"quantized_rows": records, "quantized_codes": codes}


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
            replace(
                new,
                vectors=old.vectors,
                source=old.source,
                leaf_planes=old.leaf_planes,
                row_copies=old.row_copies,
            )
            for new, old in segments
        ),
    )
