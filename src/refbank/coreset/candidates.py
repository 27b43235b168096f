"""Finds the resident vectors that are farthest from a bank, and rescores few of the others."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from refbank.coreset.greedy import find_largest
from refbank.coreset.state import Assignments, Indices
from refbank.coreset.working_bank import WorkingBank
from refbank.vectors import Distances, VectorIds

_MAX_STALE_SHARE = 1 / 8  # of the farthest vectors, which are left out to save another search
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)  # 2**64 over the golden ratio


class Candidates(NamedTuple):
    assignments: Assignments  # by ascending vector ID, with exact distances
    floor: float  # which those distances exceed


def select_candidates(
    bank: WorkingBank, positions: Indices, count: int, threshold: float
) -> Candidates:
    """Return up to `count` of the farthest vectors at `positions` that are beyond `threshold`."""
    distances, rescored_count = bank.resident.distances, 0
    while len(positions := positions[distances[positions] > threshold]) > count:
        farthest = positions[find_largest(distances[positions], count)]
        if (is_stale := bank.find_stale(farthest)).mean() <= _MAX_STALE_SHARE:
            floor = max(float(np.nextafter(distances[farthest].min(), 0.0)), threshold)
            return Candidates(bank.resident.select(farthest[~is_stale]), floor)
        stale = positions[bank.find_stale(positions)]
        step = max(count, rescored_count // 2, int(np.isinf(distances[stale]).sum()))
        bank.rescore_resident(stale[find_largest(distances[stale], step)])
        rescored_count += step
    bank.rescore_resident(positions)
    return Candidates(bank.resident.select(positions[distances[positions] > threshold]), threshold)


def find_swap_distances(
    bank: WorkingBank, positions: Indices, threshold: float, slack: float
) -> Distances:
    """Return the exact distances, descending, that exceed `threshold`, and `slack` times the
    member distance of their rank. All vectors at `positions` have bounds above `threshold`."""
    distances = bank.resident.distances
    slots = bank.members.find_least_distant(len(positions))
    member_distances = bank.members.columns.distances[slots]
    member_distances = member_distances[member_distances < distances[positions].max()]
    limits, window_size = np.maximum(slack * member_distances, threshold), 0
    while True:
        positions = positions[np.argsort(-distances[positions], kind="stable")]
        count = int(np.count_nonzero(distances[positions[: len(limits)]] > limits))
        if not bank.find_stale(positions[:count]).any():
            return distances[positions[:count]]
        window_size = max(2 * window_size, count)
        bank.rescore_resident(np.sort(positions[:window_size]))


def draw_sample(vector_ids: VectorIds, share: float) -> NDArray[np.bool_]:
    """Return a mask of about `share` of `vector_ids`. It includes that of each smaller share."""
    return vector_ids.astype(np.uint64) * _HASH_MULTIPLIER < share * 2.0**64
