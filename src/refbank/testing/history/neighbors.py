"""The radius and separation of consecutive versions, at a cost that follows their changes."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.testing.history.model import RELATIVE_TOLERANCE, Bank
from refbank.testing.history.tiled_scan import compute_nearest_distances


@dataclass(frozen=True)
class Neighbors:
    bank: Bank
    distances: NDArray[np.float64]  # from each input to the nearest row other than itself

    @property
    def _is_row(self) -> NDArray[np.bool_]:
        return np.isin(self.bank.input_ids, self.bank.vector_ids)

    @property
    def radius(self) -> float:
        return float(self.distances[~self._is_row].max(initial=0.0))

    @property
    def separation(self) -> float:
        return float(self.distances[self._is_row].min(initial=np.inf))


def find_neighbors(bank: Bank, previous: Neighbors | None) -> Neighbors:
    """Scan all rows only for an input that is new, or whose nearest row may have been removed."""
    distances = np.full(len(bank.inputs), np.nan)
    if previous is not None:
        old = previous.bank
        is_kept = np.isin(bank.input_ids, old.input_ids)
        old_distances = previous.distances[np.isin(old.input_ids, bank.input_ids)]
        added_rows = bank.rows[~np.isin(bank.vector_ids, old.vector_ids)]
        removed_rows = old.rows[~np.isin(old.vector_ids, bank.vector_ids)]
        inputs, max_distances = bank.inputs[is_kept], old_distances * (1 + RELATIVE_TOLERANCE)
        to_added, to_removed = (
            compute_nearest_distances(inputs, rows, max_distances=max_distances)
            for rows in (added_rows, removed_rows)
        )
        is_valid = to_removed > max_distances
        is_valid &= to_added > 0  # The added row may be the input itself.
        distances[is_kept] = np.where(is_valid, np.minimum(old_distances, to_added), np.nan)
    is_unknown = np.isnan(distances)
    distances[is_unknown] = compute_nearest_distances(
        bank.inputs[is_unknown],
        bank.rows,
        excluded_indices=bank.find_row_indices(bank.input_ids[is_unknown]),
    )
    return Neighbors(bank, distances)
