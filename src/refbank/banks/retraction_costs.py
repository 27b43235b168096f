"""Estimates the work of removals and splits large retractions, in a merge worker."""

from __future__ import annotations

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from refbank.banks.checkpoints import read_checkpoint
from refbank.banks.contributions import ContributionTable
from refbank.banks.store import open_blob_store
from refbank.coreset import CoverageState
from refbank.protocol.manifests import Manifest
from refbank.protocol.withdrawals import MAX_WITHDRAWN_ROW_COUNT
from refbank.vectors import VectorIds


def _estimate_cell_costs(
    state: CoverageState, base: Manifest, start_ids: VectorIds, stop_ids: VectorIds
) -> NDArray[np.int64]:
    """Return the cost of replacing the bank rows in each range of vector IDs."""
    members, average_size = state.members, base.vector_count // max(base.row_count, 1)
    order = members.vector_ids.argsort()  # Free slots have the ID -1, and come first.
    member_ids = members.vector_ids[order]
    totals = np.append(0, np.cumsum(members.cell_sizes[order] + average_size))
    costs: NDArray[np.int64] = (
        totals[member_ids.searchsorted(stop_ids)] - totals[member_ids.searchsorted(start_ids)]
    )
    return costs


def estimate_retraction_costs(
    directory: Path, base: Manifest, rows: ContributionTable
) -> list[int]:
    """Return how many vectors a merge reads and scores to retract each contribution of `rows`.

    They are its own vectors, those that its bank rows cover, and about one average cell for each
    row that replaces one of those.
    """
    state, first_ids = (
        read_checkpoint(open_blob_store(directory), base).state,
        rows["first_vector_id"],
    )
    cell_costs = _estimate_cell_costs(state, base, first_ids, first_ids + rows["row_count"])
    costs: list[int] = (rows["row_count"] + cell_costs).tolist()
    return costs


def estimate_row_costs(directory: Path, base: Manifest, vector_ids: VectorIds) -> NDArray[np.int64]:
    """Return the cost of removing each vector, which is 0 if `base` lacks it already."""
    state = read_checkpoint(open_blob_store(directory), base).state
    starts, stops = np.sort(state.retracted_ranges, axis=0).T
    is_live = starts.searchsorted(vector_ids, "right") == stops.searchsorted(vector_ids, "right")
    return np.where(is_live, 1 + _estimate_cell_costs(state, base, vector_ids, vector_ids + 1), 0)


def select_partial_retraction(
    directory: Path, base: Manifest, first_vector_id: int, row_count: int, max_cost: int
) -> tuple[list[int], int]:
    """Return the contribution's next row indices to remove within `max_cost`, and their cost.

    That is at least one row, or none if the whole retraction can be applied now.
    """
    state = read_checkpoint(open_blob_store(directory), base).state
    is_live = np.ones(row_count, np.bool_)
    for start, stop in np.clip(state.retracted_ranges - first_vector_id, 0, row_count).tolist():
        is_live[start:stop] = False
    ids = first_vector_id + np.flatnonzero(is_live)
    costs = 1 + _estimate_cell_costs(state, base, ids, ids + 1)
    count = max(int(costs.cumsum().searchsorted(max_cost, "right")), 1)
    if count >= len(ids):
        return [], int(costs.sum())
    count = min(count, MAX_WITHDRAWN_ROW_COUNT)
    return (ids[:count] - first_vector_id).tolist(), int(costs[:count].sum())
