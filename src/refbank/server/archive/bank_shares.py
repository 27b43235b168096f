"""Each station's share of a bank's rows, for monitoring."""

from __future__ import annotations

import time
from collections.abc import Sequence

import numpy as np

from refbank.banks.contributions import ContributionTable
from refbank.banks.export import read_row_ids
from refbank.banks.store import PartTypeStore
from refbank.vectors import VectorIds

_IDLE_RATIO = 200  # A large bank's shares are updated less often, to use 0.5% of a core.


def compute_shares(
    table: ContributionTable, station_ids: Sequence[str], row_ids: VectorIds
) -> dict[str, float]:
    """`row_ids` ascend, and `table` indexes `station_ids`."""
    starts = np.searchsorted(row_ids, table["first_vector_id"])
    row_counts = np.diff(starts, append=len(row_ids))
    totals = np.bincount(table["station_index"], row_counts, len(station_ids))
    return dict(zip(station_ids, (totals / max(len(row_ids), 1)).tolist(), strict=True))


class BankShares:
    def __init__(self, store: PartTypeStore) -> None:
        self._store, self._due_at = store, 0.0
        self._digest: str | None = None
        self._shares: dict[str, float] = {}

    def read_shares(self) -> dict[str, float]:
        """Return the shares of a recent version by station ID. Raises MissingBlobError."""
        history, started_at = self._store.history, time.thread_time()
        head = history.get_head()
        if head is not None and head[1] != self._digest and time.monotonic() >= self._due_at:
            row_ids = read_row_ids(self._store, self._store.read_manifest(head[1]))
            self._shares = compute_shares(history.get_table(), history.list_station_ids(), row_ids)
            self._digest = head[1]
            self._due_at = time.monotonic() + _IDLE_RATIO * (time.thread_time() - started_at)
        return self._shares
