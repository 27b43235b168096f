"""Access to the acknowledged vectors of one part type, which may exceed memory."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Protocol

from refbank.vectors import VectorIds, Vectors

READ_BATCH_ROW_COUNT = 1 << 17


class VectorSource(Protocol):
    def read_vectors(self, vector_ids: VectorIds) -> Vectors:
        """Return one row per ID. The IDs ascend, and there is at least one."""


@dataclass(frozen=True)
class ArraySource:
    """A `VectorSource` in which a vector's ID is its row index in `vectors`."""

    vectors: Vectors

    def read_vectors(self, vector_ids: VectorIds) -> Vectors:
        return self.vectors[vector_ids]


def read_batches(source: VectorSource, vector_ids: VectorIds) -> Iterator[tuple[slice, Vectors]]:
    """Yield consecutive slices of the ascending `vector_ids`, each with its vectors."""
    for start in range(0, len(vector_ids), READ_BATCH_ROW_COUNT):
        batch = slice(start, start + READ_BATCH_ROW_COUNT)
        yield batch, source.read_vectors(vector_ids[batch])
