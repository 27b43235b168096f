"""The recomputable per-vector state from which a certificate is derived: 17 bytes a vector."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.coreset.arrays import ArrayRecord
from refbank.errors import InvalidInputError
from refbank.vectors import Distances, VectorIds

COVERED, MEMBER, RETRACTED = 0, 1, 2


@dataclass(frozen=True, eq=False)
class CoverageChanges(ArrayRecord):
    """The entries in which one `CoverageState` differs from an earlier one."""

    vector_counts: NDArray[np.int64]  # (earlier state, later state)
    vector_ids: VectorIds
    statuses: NDArray[np.uint8]
    covering_ids: VectorIds
    distances: Distances


@dataclass(frozen=True, eq=False)
class CoverageState(ArrayRecord):
    """One entry per vector ID. `distances[i]` is the distance from i to `covering_ids[i]`.

    COVERED: the covering row is a member, so the distance is an upper bound on that to the bank.
    MEMBER: any two members are at least the smaller of their two `distances` apart. The covering
    row was a member when it was recorded; it is -1, with an infinite distance, if there was none.
    RETRACTED: the other two fields are -1 and 0.
    """

    statuses: NDArray[np.uint8]
    covering_ids: VectorIds
    distances: Distances

    @classmethod
    def create_empty(cls) -> CoverageState:
        return cls(np.empty(0, np.uint8), np.empty(0, np.int64), np.empty(0))

    @property
    def vector_count(self) -> int:
        return len(self.statuses)

    def get_member_ids(self) -> VectorIds:
        """Return the ascending IDs of the bank rows."""
        return np.flatnonzero(self.statuses == MEMBER)

    def append_vectors(self, covering_ids: VectorIds, distances: Distances) -> CoverageState:
        """Return a writable copy that ends with one more COVERED entry per distance."""
        return CoverageState(
            np.concatenate([self.statuses, np.full(len(distances), COVERED, np.uint8)]),
            np.concatenate([self.covering_ids, covering_ids]),
            np.concatenate([self.distances, distances]),
        )

    def compute_changes(self, earlier: CoverageState) -> CoverageChanges:
        """Return the changes that turn `earlier` into this state."""
        common = slice(earlier.vector_count)
        is_changed = np.ones(self.vector_count, np.bool_)
        is_changed[common] = (
            (self.statuses[common] != earlier.statuses)
            | (self.covering_ids[common] != earlier.covering_ids)
            | (self.distances[common] != earlier.distances)
        )
        ids = np.flatnonzero(is_changed)
        counts = np.array([earlier.vector_count, self.vector_count], np.int64)
        return CoverageChanges(
            counts, ids, self.statuses[ids], self.covering_ids[ids], self.distances[ids]
        )

    def apply_changes(self, *change_sets: CoverageChanges) -> CoverageState:
        """Return the state after consecutive `change_sets`, oldest first."""
        vector_count = self.vector_count
        for changes in change_sets:
            if changes.vector_counts[0] != vector_count:
                raise InvalidInputError(
                    f"the change set applies to vector_count={changes.vector_counts[0]}; "
                    f"the state has vector_count={vector_count}"
                )
            vector_count = int(changes.vector_counts[1])
        added_count = vector_count - self.vector_count
        state = self.append_vectors(np.full(added_count, -1), np.full(added_count, np.inf))
        for changes in change_sets:
            state.statuses[changes.vector_ids] = changes.statuses
            state.covering_ids[changes.vector_ids] = changes.covering_ids
            state.distances[changes.vector_ids] = changes.distances
        return state
