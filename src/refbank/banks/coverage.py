"""Scores acknowledged vectors against a bank, in batches of bounded size."""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from refbank.banks.vector_reader import VectorReader
from refbank.search import ExactIndex, search_indexes
from refbank.vectors import Distances, VectorIds

_BATCH_VALUE_COUNT = 2**25


def score_vectors(
    indexes: Sequence[ExactIndex],
    reader: VectorReader,
    vector_ids: VectorIds,
    thread_count: int,
    top_count: int | None = None,
) -> tuple[Distances, VectorIds]:
    """Return each vector's nearest distance and row; (inf, -1) if the bank is empty.

    With `top_count`, all but that many farthest vectors of each batch get (nan, -1).
    """
    distances, nearest_ids = np.full(len(vector_ids), np.inf), np.full(len(vector_ids), -1)
    indexes = [index for index in indexes if index.row_count]
    batch_size = _BATCH_VALUE_COUNT // reader.dimension
    for start in range(0, len(vector_ids) if indexes else 0, batch_size):
        batch = slice(start, start + batch_size)
        distances[batch], nearest_ids[batch] = search_indexes(
            indexes,
            reader.read_vectors(vector_ids[batch]),
            top_count=top_count,
            thread_count=thread_count,
        )
    return distances, nearest_ids
