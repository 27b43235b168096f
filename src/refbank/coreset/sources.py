"""Access to the acknowledged vectors of one part type, which may exceed memory."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from refbank.vectors import VectorIds, Vectors

READ_BATCH_ROW_COUNT = 1 << 17


class VectorSource(Protocol):
    def read_vectors(self, vector_ids: VectorIds) -> Vectors:
        """Return one row per ID. The IDs ascend; there are 1 to READ_BATCH_ROW_COUNT of them."""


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


def read_all_vectors(source: VectorSource, vector_ids: VectorIds) -> Vectors:
    """Return the vectors of the ascending, non-empty `vector_ids` as one array."""
    vectors = np.empty((0, 0), np.float32)
    for batch, rows in read_batches(source, vector_ids):
        if batch.start == 0:
            vectors = np.empty((len(vector_ids), rows.shape[1]), np.float32)
        vectors[batch] = rows
    return vectors
