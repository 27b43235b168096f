"""Ranks a part type's recent contributions by their distance from the bank that they joined.

Part types have different scales, and a growing bank shortens all distances. So a contribution's
largest distance is divided by a *typical distance*: a low quantile of the median distances of the
contributions around it. Faulty ones raise that only once they are nine in ten.
"""

from __future__ import annotations

import threading

import numpy as np
from numpy.typing import NDArray

from refbank.banks.contributions import ContributionTable
from refbank.banks.history import History
from refbank.protocol.limits import PAGE_SIZE
from refbank.protocol.reviews import NovelContribution, NoveltyRanking

RECENT_SECONDS = 30 * 86_400.0
_MIN_RECENT_COUNT, _MAX_RECENT_COUNT = 1000, 200_000  # of contributions, whatever their age
_EARLIER_COUNT = 200
_LATER_COUNT = 5  # They give the first contributions a scale. More would have a larger bank.
_TYPICAL_QUANTILE = 0.1
_MAX_WINDOW_COUNT = 2000  # Beyond it, neighboring contributions share a typical distance.
_MAX_READ_COUNT = 1000  # of the records that one ranking reads


def compute_typical_distances(
    median_distances: NDArray[np.float64], max_distances: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Both are in ledger order, and finite. The result is positive unless `max_distances` is 0."""
    typical_distances = max_distances.copy()  # if most rows of all neighbors were bank rows
    step = max(-(-len(median_distances) // _MAX_WINDOW_COUNT), 1)
    for start in range(0, len(median_distances), step):
        window = median_distances[max(start - _EARLIER_COUNT, 0) : start + step + _LATER_COUNT]
        if len(window := window[window > 0]):
            rank = int(_TYPICAL_QUANTILE * (len(window) - 1))
            typical_distances[start : start + step] = np.partition(window, rank)[rank]
    return typical_distances


class NoveltyRanker:
    """Thread-safe. It keeps the distances in memory, so it reads each ledger chunk once."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._discard_count = self._start = 0
        # The median and largest distance, from the table's index `_start` on. NaN if unknown.
        self._distances = np.empty((0, 2))

    def _read_distances(
        self, history: History, table: ContributionTable, start: int
    ) -> NDArray[np.float64]:
        with self._lock:
            is_valid = self._discard_count == history.discard_count and start >= self._start
            self._distances = (
                self._distances[start - self._start :] if is_valid else np.empty((0, 2))
            )
            self._discard_count, self._start = history.discard_count, start
            while (index := start + len(self._distances)) < len(table):
                after_vector_id = int(table["first_vector_id"][index]) - 1
                version = int(table["version"][-1])
                records = history.list_contributions(version, None, after_vector_id, PAGE_SIZE)
                if not records:  # A recovery has discarded the history since `table` was read.
                    break
                page = [
                    (item.median_distance, item.max_distance) if item else (np.nan, np.nan)
                    for item in (record.novelty for record in records)
                ]
                self._distances = np.concatenate([self._distances, page])
            return self._distances[: len(table) - start]

    def rank_contributions(self, history: History, limit: int, now: float) -> NoveltyRanking:
        table = history.get_table()
        is_old = np.logical_and.accumulate(table["acknowledged_at"] < now - RECENT_SECONDS)
        start = min(int(is_old.sum()), len(table) - _MIN_RECENT_COUNT)
        start = max(start, len(table) - _MAX_RECENT_COUNT, 0)
        distances = self._read_distances(history, table, start)
        rows = table[start : start + len(distances)]
        is_live, is_known = rows["retracted_version"] == 0, ~np.isnan(distances[:, 0])
        median_distances, max_distances = distances[is_live & is_known].T
        first_vector_ids = rows["first_vector_id"][is_live & is_known]
        typical_distances = compute_typical_distances(median_distances, max_distances)
        ratios = max_distances / np.where(typical_distances > 0, typical_distances, 1.0)

        intact: list[NovelContribution] = []
        partly_withdrawn: list[NovelContribution] = []
        for index in np.argsort(-ratios, kind="stable")[:_MAX_READ_COUNT]:
            record = history.trace_vector(int(first_vector_ids[index]))
            if record and len(record.withdrawn_vector_ids) < record.receipt.row_count:
                item = NovelContribution(
                    contribution=record,
                    ratio=float(ratios[index]),
                    typical_distance=float(typical_distances[index]),
                )
                (partly_withdrawn if record.withdrawn_vector_ids else intact).append(item)
            if len(intact) == limit:
                break
        return NoveltyRanking(
            contributions=intact,
            partly_withdrawn=partly_withdrawn[:limit],
            ranked_count=len(ratios),
            unranked_count=int(np.count_nonzero(is_live & ~is_known)),
        )
