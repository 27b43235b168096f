"""Exact radius and separation of a bank, from the bounds that its coverage state records."""

from __future__ import annotations

import numpy as np

from refbank.coreset.greedy import find_largest
from refbank.coreset.state import Indices
from refbank.coreset.working_bank import WorkingBank

FIRST_RESCORE_COUNT = 64


def find_closest_members(bank: WorkingBank, count: int) -> Indices:
    """Return the slots of the members with the least distances, ascending: `count` / 2 to `count`.

    Each one's neighbor is a member, and the first one attains the separation.
    """
    columns = bank.members.columns
    window_size = max(count, FIRST_RESCORE_COUNT)
    while True:
        window = bank.members.find_least_distant(window_size)
        window = window[columns.neighbor_ids[window] >= 0]
        is_stale = bank.members.find_slots(columns.neighbor_ids[window]) < 0
        current_count = int(is_stale.argmax()) if is_stale.any() else count
        if 2 * current_count >= count:
            return window[: min(current_count, count)]
        stale = window[is_stale]
        columns.neighbor_ids[stale], columns.distances[stale] = -1, np.inf
        bank.rescore_members(stale)
        window_size *= 2


def compute_separation(bank: WorkingBank) -> float:
    """Return the exact least distance between two members; infinity with fewer than 2."""
    closest = find_closest_members(bank, 1)
    return float(bank.members.columns.distances[closest].min(initial=np.inf))


def compute_radius(bank: WorkingBank) -> float:
    """Return the exact coverage radius, rescoring the largest upper bounds until one is tight."""
    radius, cell_count = 0.0, 1
    while bank.compute_cell_radius() > (radius := _compute_resident_radius(bank, radius)):
        bank.load_widest_cells(cell_count, radius)
        cell_count *= 4
    return radius


def _compute_resident_radius(bank: WorkingBank, radius: float) -> float:
    """Return the larger of `radius` and the exact radius over the resident vectors."""
    distances = bank.resident.distances
    candidates = np.arange(len(distances))
    radius = distances[~bank.find_stale(candidates)].max(initial=radius)
    rescore_count = FIRST_RESCORE_COUNT
    while len(candidates := candidates[distances[candidates] > radius]):
        farthest = candidates[find_largest(distances[candidates], rescore_count)]
        bank.rescore_resident(farthest)
        radius = max(radius, distances[farthest].max())
        rescore_count *= 4
    return float(radius)
