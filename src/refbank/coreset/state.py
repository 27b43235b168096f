"""The recomputable state from which a certificate is derived. Its memory follows the capacity."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from refbank.vectors import Distances, VectorIds

Indices = NDArray[np.int64]


_MIN_SORTED_COUNT = 2**16


def sort_ids(vector_ids: VectorIds) -> tuple[VectorIds, Indices]:
    """Return the ascending `vector_ids`, and the original index of each. The sort is stable."""
    index_bits = len(vector_ids).bit_length()
    if int(vector_ids.max(initial=0)).bit_length() + index_bits > 63:
        indices = np.argsort(vector_ids, kind="stable")
        return vector_ids[indices], indices
    # Sorting both as one int64 is five times as fast as `argsort`.
    keys = vector_ids << index_bits | np.arange(len(vector_ids))
    keys.sort()
    return keys >> index_bits, keys & (1 << index_bits) - 1


def find_positions(sorted_ids: VectorIds, ids: VectorIds) -> Indices:
    """Return the position of each of `ids` in the ascending `sorted_ids`; -1 if it is absent."""
    if len(sorted_ids) == 0:
        return np.full(len(ids), -1)
    if min(len(sorted_ids), len(ids)) > _MIN_SORTED_COUNT and (ids[1:] < ids[:-1]).any():
        keys, order = sort_ids(ids)  # Ascending keys avoid most cache misses.
        positions = np.empty(len(ids), np.int64)
        positions[order] = find_positions(sorted_ids, keys)
        return positions
    positions = np.searchsorted(sorted_ids[:-1], ids)
    return np.where(sorted_ids[positions] == ids, positions, -1)


class Assignments(NamedTuple):
    """Vectors outside the bank, each with a covering bank row and the distance to that row.

    The distance is an upper bound on that to the bank. (-1, inf) means no covering row.
    """

    vector_ids: VectorIds
    covering_ids: VectorIds
    distances: Distances

    @classmethod
    def create_uncovered(cls, vector_ids: VectorIds) -> Assignments:
        return cls(vector_ids, np.full(len(vector_ids), -1), np.full(len(vector_ids), np.inf))

    @classmethod
    def concatenate(cls, parts: Sequence[Assignments]) -> Assignments:
        empty = cls.create_uncovered(np.empty(0, np.int64))
        return cls(*map(np.concatenate, zip(empty, *parts, strict=True)))

    def select(self, selection: NDArray[Any] | slice) -> Assignments:
        return Assignments._make(column[selection] for column in self)


class Members(NamedTuple):
    """One slot per bank row, in no particular order.

    Any two members are at least the smaller of their two `distances` apart. The neighbor is at that
    distance, and may be outside the bank; (-1, inf) means that there was none.
    """

    vector_ids: VectorIds  # -1 in a free slot
    neighbor_ids: VectorIds
    distances: Distances
    # The member's cell: the assignments to it in the runs from number `first_run_numbers` on.
    first_run_numbers: NDArray[np.int64]
    cell_sizes: NDArray[np.int64]
    cell_radii: Distances  # the largest distance in the cell

    @classmethod
    def create_free(cls, slot_count: int) -> Members:
        return cls._make(np.full(slot_count, value) for value in (-1, -1, np.inf, 0, 0, 0.0))

    def select(self, slots: Indices) -> Members:
        return Members._make(column[slots] for column in self)


class RunReader(Protocol):
    def read_assignments(self, covering_ids: VectorIds | None) -> Assignments:
        """Return the run's assignments to the ascending `covering_ids`; all of them for None."""


# Stores non-empty assignments, sorted by covering ID, as an immutable run.
RunWriter = Callable[[Assignments], RunReader]


@dataclass(frozen=True, eq=False)
class MemoryRun:
    assignments: Assignments

    def read_assignments(self, covering_ids: VectorIds | None) -> Assignments:
        if covering_ids is None:
            return self.assignments
        positions = find_positions(covering_ids, self.assignments.covering_ids)
        return self.assignments.select(positions >= 0)


class Run(NamedTuple):
    number: int
    live_count: int  # of the assignments that belong to a cell
    reader: RunReader


@dataclass(frozen=True, eq=False)
class CoverageState:
    """Each vector that is not retracted is a member, is resident, or is in one member's cell."""

    vector_count: int  # including skipped IDs, so it is the ID of the next vector
    members: Members
    resident: Assignments  # those with the largest distances, by ascending vector ID
    runs: tuple[Run, ...]
    next_run_number: int
    retracted_ranges: NDArray[np.int64]  # rows (start, stop); cells may still hold these IDs

    @classmethod
    def create_empty(cls) -> CoverageState:
        no_ranges = np.empty((0, 2), np.int64)
        return cls(0, Members.create_free(0), Assignments.concatenate([]), (), 0, no_ranges)

    def compare_members(self, earlier: CoverageState) -> tuple[VectorIds, VectorIds]:
        """Return the ascending IDs of the rows added and removed since the ancestor `earlier`."""
        old_ids = earlier.members.vector_ids
        new_ids, appended_ids = np.split(self.members.vector_ids, [len(old_ids)])
        slots = np.flatnonzero(new_ids != old_ids)
        # With -1 on both sides, free slots cancel out.
        old_ids, new_ids = np.r_[old_ids[slots], -1], np.r_[new_ids[slots], appended_ids, -1]
        old_ids, new_ids = np.sort(old_ids), np.sort(new_ids)
        added_ids = new_ids[find_positions(old_ids, new_ids) < 0]
        return added_ids, old_ids[find_positions(new_ids, old_ids) < 0]

    def get_member_ids(self) -> VectorIds:
        """Return the ascending IDs of the bank rows."""
        return np.sort(self.members.vector_ids[self.members.vector_ids >= 0])
