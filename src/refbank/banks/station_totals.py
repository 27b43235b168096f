"""Each station's number of contributions, and its newest one."""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from refbank.banks.contributions import ContributionTable
from refbank.protocol.messages import StationStatus


class StationTotals:
    """Follows a growing contribution table. It reads each row once."""

    def __init__(self) -> None:
        self._row_count = 0
        self._counts, self._sequences = np.zeros(0, np.int64), np.zeros(0, np.int64)
        self._times = np.zeros(0)

    def list_stations(
        self, table: ContributionTable, station_ids: Sequence[str]
    ) -> list[StationStatus]:
        rows, self._row_count = table[self._row_count :], len(table)
        padding = (0, len(station_ids) - len(self._counts))
        self._counts = np.pad(self._counts, padding)
        self._sequences = np.pad(self._sequences, padding)
        self._times = np.pad(self._times, padding)
        indices = rows["station_index"]
        np.add.at(self._counts, indices, 1)
        np.maximum.at(self._sequences, indices, rows["sequence"])
        np.maximum.at(self._times, indices, rows["acknowledged_at"])
        columns = (self._counts.tolist(), self._sequences.tolist(), self._times.tolist())
        return [
            StationStatus(
                station_id=station_id,
                contribution_count=count,
                last_sequence=sequence,
                last_acknowledged_at=acknowledged_at,
            )
            for station_id, count, sequence, acknowledged_at in sorted(
                zip(station_ids, *columns, strict=True)
            )
        ]
