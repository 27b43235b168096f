"""Chooses the bank rows that a batch of insertions replaces."""

from __future__ import annotations

from typing import NamedTuple

import numpy as np

from refbank.compute.compiler import compile_cached
from refbank.coreset.certificate import find_closest_members
from refbank.coreset.state import Indices
from refbank.coreset.working_bank import WorkingBank
from refbank.vectors import Distances, VectorIds


class Evictions(NamedTuple):
    vector_ids: VectorIds  # of the closest pair first
    pair_distance: float  # of the last pair


def choose_evictions(bank: WorkingBank, insertion_distances: Distances, slack: float) -> Evictions:
    """Return one endpoint of a close pair for each leading insertion that is over `slack` times
    as far from the bank."""
    if len(insertion_distances) == 0:
        return Evictions(np.empty(0, np.int64), 0.0)
    columns, slots = bank.members.columns, find_closest_members(bank, 2 * len(insertion_distances))
    evicted, kept = _order_endpoints(
        bank, slots, bank.members.find_slots(columns.neighbor_ids[slots])
    )
    distances = columns.distances[slots]
    pairs = match_pairs(
        evicted, kept, slack * distances, insertion_distances, len(columns.distances)
    )
    return Evictions(columns.vector_ids[evicted[pairs]], float(distances[pairs].max(initial=0.0)))


def _order_endpoints(
    bank: WorkingBank, first_slots: Indices, second_slots: Indices
) -> tuple[Indices, Indices]:
    """Return the endpoint to evict and the endpoint to keep: the one that covers more vectors."""
    counts = bank.count_covered(np.append(first_slots, second_slots))
    keeps_first = np.greater(*np.split(counts, 2))
    evicted_slots = np.where(keeps_first, second_slots, first_slots)
    return evicted_slots, np.where(keeps_first, first_slots, second_slots)


@compile_cached
def match_pairs(
    evicted_slots: Indices,
    kept_slots: Indices,
    limits: Distances,
    insertion_distances: Distances,
    slot_count: int,
) -> Indices:
    """Return the pairs that still have both endpoints in their turn, while the next insertion
    distance exceeds their limit."""
    is_evicted, pairs, count = np.zeros(slot_count, np.bool_), np.empty(len(limits), np.int64), 0
    for pair in range(len(limits)):
        if count == len(insertion_distances) or not insertion_distances[count] > limits[pair]:
            break
        if not (is_evicted[evicted_slots[pair]] or is_evicted[kept_slots[pair]]):
            is_evicted[evicted_slots[pair]], pairs[count] = True, pair
            count += 1
    return pairs[:count]
