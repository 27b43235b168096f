"""A partition with the segments that are encoded in it."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, fields
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.search.centers import CenterCodes
from refbank.search.layout import CELL, CHUNK, LEAF, LEAF_ROWS, RESIDUAL, SEGMENT
from refbank.search.partition import Indices, Partition
from refbank.search.segment import Segment, encode_segment
from refbank.search.structs import Struct, allocate_aligned
from refbank.search.training import train_partition
from refbank.vectors import VectorIds, Vectors

# Each later segment or part is this many times smaller than its predecessor, or is merged with it.
SIZE_RATIO = 4
_RECORD_TYPES = {"cells": CELL, "chunks": CHUNK, "leaves": LEAF, "residuals": RESIDUAL}


@dataclass(frozen=True)
class Part:
    """The first segment holds the rows that the partition was trained on."""

    partition: Partition
    segments: tuple[Segment, ...]

    @classmethod
    def build(
        cls, vectors: Vectors, row_ids: VectorIds, thread_count: int, query_count: float = np.inf
    ) -> Part:
        """Train a partition on at least one row, and encode the rows."""
        partition, labels = train_partition(vectors, query_count, thread_count)
        return cls(partition, (encode_segment(partition, vectors, row_ids, labels, thread_count),))

    @classmethod
    def from_arrays(cls, arrays: Mapping[str, NDArray[Any]]) -> Part:
        """Wrap the result of `get_arrays` without copying it."""
        views = {name: np.asarray(array) for name, array in arrays.items()}
        for name, struct_type in _RECORD_TYPES.items():
            views[name] = views[name].view(struct_type.record_dtype)
        center_codes = CenterCodes(
            views["vectors"].shape[1], views["origin"], views["blocks"], views["errors"]
        )
        partition = Partition(views["cells"], views["centers"], views["bases"], center_codes)
        segment = Segment(**{field.name: views[field.name] for field in fields(Segment)})
        return cls(partition, (segment,))

    def get_arrays(self) -> dict[str, NDArray[Any]]:
        """Return read-only arrays of plain dtypes for a part with one segment."""
        (segment,) = self.segments
        arrays = {}
        for owner in self.partition, self.partition.center_codes, segment:
            for field in fields(owner):
                if isinstance(array := getattr(owner, field.name), np.ndarray):
                    view = array.view(np.uint8 if field.name in _RECORD_TYPES else array.dtype)
                    view.flags.writeable = False
                    arrays[field.name] = view
        return arrays

    @property
    def live_count(self) -> int:
        return sum(segment.live_count for segment in self.segments)

    @property
    def column_count(self) -> int:
        return self.partition.center_codes.block_count * LEAF_ROWS

    @cached_property
    def record(self) -> dict[str, Any]:
        """The fields of `layout.PART`."""
        center_codes = self.partition.center_codes
        radii = allocate_aligned(self.column_count, np.float32)
        row_radii = np.max([segment.radii for segment in self.segments], axis=0)
        radii[: len(row_radii)] = row_radii + center_codes.errors
        return {
            "partition": self.partition.struct,
            "center_codes": center_codes.struct,
            "radii": radii,
            "segment_count": len(self.segments),
            "segments": Struct(SEGMENT, [segment.get_fields() for segment in self.segments]),
        }

    def add_rows(
        self, vectors: Vectors, row_ids: VectorIds, labels: Indices, thread_count: int
    ) -> Part:
        """Return the part with a new last segment, which absorbs smaller added segments."""
        segments = list(self.segments)
        while len(segments) > 1 and segments[-1].live_count < SIZE_RATIO * len(row_ids):
            segment = segments.pop()
            labels = np.concatenate([segment.get_labels(segment.get_live_positions()), labels])
            vectors, row_ids = collect_rows([segment], vectors, row_ids)
        segments.append(encode_segment(self.partition, vectors, row_ids, labels, thread_count))
        return Part(self.partition, tuple(segments))


def collect_rows(
    segments: Sequence[Segment], vectors: Vectors, row_ids: VectorIds
) -> tuple[Vectors, VectorIds]:
    """Return the live rows of `segments` followed by the given rows."""
    live = [(segment, segment.get_live_positions()) for segment in segments]
    return (
        np.concatenate([*(segment.vectors[positions] for segment, positions in live), vectors]),
        np.concatenate([*(segment.row_ids[positions] for segment, positions in live), row_ids]),
    )
