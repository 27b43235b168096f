"""Estimates the work of retractions, in a merge worker."""

from __future__ import annotations

from pathlib import Path

import numpy as np

from refbank.banks.checkpoints import read_checkpoint
from refbank.banks.contributions import ContributionTable
from refbank.banks.store import open_blob_store
from refbank.protocol.manifests import Manifest


def estimate_retraction_costs(
    directory: Path, base: Manifest, rows: ContributionTable
) -> list[int]:
    """Return how many vectors a merge reads and scores to retract each contribution of `rows`.

    They are its own vectors, those that its bank rows cover, and about one average cell for each
    row that replaces one of those.
    """
    members = read_checkpoint(open_blob_store(directory), base).state.members
    order = members.vector_ids.argsort()  # Free slots have the ID -1, and come first.
    member_ids, average_size = (
        members.vector_ids[order],
        base.vector_count // max(base.row_count, 1),
    )
    totals = np.append(0, np.cumsum(members.cell_sizes[order] + average_size))
    starts = member_ids.searchsorted(rows["first_vector_id"])
    stops = member_ids.searchsorted(rows["first_vector_id"] + rows["row_count"])
    costs: list[int] = (rows["row_count"] + totals[stops] - totals[starts]).tolist()
    return costs
