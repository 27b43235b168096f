"""Scores acknowledged vectors against a bank, in batches of bounded size."""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from refbank.banks.contributions import VectorReader
from refbank.coreset import CoverageState
from refbank.coreset.state import COVERED, MEMBER, RETRACTED
from refbank.search import ExactIndex, search_indexes
from refbank.vectors import Distances, VectorIds

_BATCH_VALUE_COUNT = 2**25


def score_vectors(
    indexes: Sequence[ExactIndex],
    reader: VectorReader,
    vector_ids: VectorIds,
    thread_count: int,
    *,
    excludes_self: bool = False,
) -> tuple[Distances, VectorIds]:
    """Return each vector's nearest distance and row; (inf, -1) if the bank is empty."""
    distances, nearest_ids = np.full(len(vector_ids), np.inf), np.full(len(vector_ids), -1)
    indexes = [index for index in indexes if index.row_count]
    batch_size = _BATCH_VALUE_COUNT // reader.dimension
    for start in range(0, len(vector_ids) if indexes else 0, batch_size):
        batch = slice(start, start + batch_size)
        distances[batch], nearest_ids[batch] = search_indexes(
            indexes,
            reader.read_vectors(vector_ids[batch]),
            excluded_row_ids=vector_ids[batch] if excludes_self else None,
            thread_count=thread_count,
        )
    return distances, nearest_ids


def recompute_state(
    index: ExactIndex,
    reader: VectorReader,
    vector_count: int,
    retracted_ids: VectorIds,
    thread_count: int,
) -> CoverageState:
    """Return the coverage state of the first `vector_count` vectors in the bank `index`."""
    statuses = np.full(vector_count, COVERED, np.uint8)
    statuses[index.get_row_ids()], statuses[retracted_ids] = MEMBER, RETRACTED
    state = CoverageState(statuses, np.full(vector_count, -1), np.zeros(vector_count))
    ids = np.flatnonzero(statuses != RETRACTED)
    state.distances[ids], state.covering_ids[ids] = score_vectors(
        [index], reader, ids, thread_count, excludes_self=True
    )
    return state
