"""Stores an index of several subindexes as one, which every reader of the format can search.

The first subindex keeps its encoding, and all other rows follow in one more cell. A reader that
knows the `first_` arrays takes the first subindex from them, and indexes the other rows again.
"""

from __future__ import annotations

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.compute.structs import allocate_aligned
from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.format.partition import CellModel, Partition
from refbank.search.cpu.format.segment import SEGMENT_ARRAY_NAMES, Segment, encode_segment
from refbank.search.cpu.format.stored_arrays import (
    Arrays,
    StoredArrays,
    export_base,
)
from refbank.search.cpu.format.subindex import Subindex
from refbank.vectors import VectorIds, Vectors

_PREFIX = "first_"
# The first subindex's array of each name is a prefix of the stored one, with a stored length.
_SHARED_NAMES = ("vectors", "row_ids", "codes", "boxes", "nibbles", "residuals", "bases")
_LENGTHS_NAME = _PREFIX + "lengths"


def _join_arrays(first: NDArray[Any], second: NDArray[Any]) -> NDArray[Any]:
    joined = allocate_aligned(first.size + second.size, first.dtype).reshape(-1, *first.shape[1:])
    joined[: len(first)], joined[len(first) :] = first, second
    return joined


def _append_cell(subindex: Subindex, vectors: Vectors, row_ids: VectorIds) -> Subindex:
    """Return `subindex` without its hyperplanes, and with one more cell for the given rows."""
    partition, (segment,) = subindex.partition, subindex.segments
    added_partition = Partition.encode([CellModel(np.zeros_like(vectors[0]), None, 0, 0)])
    labels = np.zeros(len(vectors), np.int64)
    added = encode_segment(added_partition, vectors, row_ids, labels, 1)
    for field, array in (
        ("row_start", segment.row_ids),
        ("leaf_start", segment.leaves),
        ("group_start", segment.group_leaves),
        ("code_start", segment.codes),
        ("box_start", segment.boxes),
        ("residual_start", segment.residuals),
    ):
        added.chunks[field] = len(array)
    added.leaves["row_start"] += len(segment.row_ids)
    added.leaves["cell"] = len(partition.cells)
    arrays: dict[str, Any] = {
        name: _join_arrays(getattr(segment, name), getattr(added, name))
        for name in (*SEGMENT_ARRAY_NAMES, "radii")
    }
    low, median, high = segment.norm_range
    joined = Segment(
        **arrays,
        id_order=np.argsort(arrays["row_ids"]).astype(np.int32),
        norm_range=np.array(
            [min(low, added.norm_range[0]), median, max(high, added.norm_range[2])]
        ),
    )
    centers = _join_arrays(partition.centers, added_partition.centers)
    partition = replace(
        partition,
        cells=_join_arrays(partition.cells, added_partition.cells),
        centers=centers,
        center_codes=CenterCodes.encode(centers[:, : partition.dimension]),
        separators=None,
        anchors=None,
    )
    return Subindex(partition, (joined,), None)


def pack_arrays(subindex: Subindex, vectors: Vectors, row_ids: VectorIds) -> Arrays:
    """Return the arrays of a subindex with one segment, and of the rows of all other subindexes."""
    first = export_base(subindex)
    if len(row_ids) == 0:
        return first
    arrays = export_base(_append_cell(subindex, vectors, row_ids))
    arrays[_LENGTHS_NAME] = np.array([len(first.pop(name)) for name in _SHARED_NAMES])
    return arrays | {_PREFIX + name: array for name, array in first.items()}


def unpack_arrays(arrays: StoredArrays) -> tuple[Arrays, slice]:
    """Return views of the first subindex's arrays, and where the other rows are in `arrays`."""
    first = dict(arrays)
    if _LENGTHS_NAME in arrays:
        names = [name for name in arrays if name.startswith(_PREFIX)]
        first = {name.removeprefix(_PREFIX): arrays[name] for name in names}
        for name, length in zip(_SHARED_NAMES, arrays[_LENGTHS_NAME], strict=True):
            first[name] = arrays[name][:length]
    return first, slice(len(first["row_ids"]), None)
