"""The withdrawn and retracted rows that may be defects, and the search for their copies."""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from refbank.server.ledger.ingest_decision import Upload
from refbank.server.review.copy_rule import (
    EARLIER_COPY_RADIUS_SHARE,
    VARIANT_ROW_COUNT,
    CopyRule,
    find_neighbors,
    find_possible_copies,
)
from refbank.server.review.outliers import select_evenly
from refbank.vectors import Distances, VectorIds, Vectors

MAX_REMOVAL_COUNT = 1024  # of withdrawals, and of retractions: the newest ones are compared
_MAX_READ_BYTES = 32 * 2**20
_MAX_READ_ROW_COUNT = 2**17  # A row's search takes about as long with any few dimensions.
_MAX_ROW_COUNT = 4096  # that each upload is compared with
_FILTER_ROW_COUNT = 256


@dataclass(frozen=True)
class RemovedContribution:
    """The removed rows of one contribution."""

    station_id: str
    vector_ids: Sequence[int]
    is_retraction: bool
    # Its station sends no origins, so it takes a withdrawal for an eviction, and then sends the
    # patches that it has withheld because these rows covered them.
    has_withheld_patches: bool = False
    version: int | None = None  # that applied its last removal; None while one is pending

    def is_known_to_sender(self, upload: Upload) -> bool:
        """A station quarantines the copies of its own removed rows. What it sends is newer."""
        return self.station_id == upload.station_id and (
            self.is_retraction or upload.origins is not None
        )


def _share_budget(sizes: Sequence[int], budget: int) -> list[int]:
    """Return counts up to `sizes` that are as equal as possible, and sum to at most `budget`."""
    counts = [0] * len(sizes)
    for position, index in enumerate(np.argsort(sizes)):
        counts[index] = min(sizes[index], budget // (len(sizes) - position))
        budget -= counts[index]
    return counts


@dataclass(frozen=True)
class Copies:
    """Rows of an upload that resemble removed rows."""

    rows: Vectors
    reason: str | None  # to hold the upload; None without `rows`


class Match(NamedTuple):
    """The removed row that another row is a copy of."""

    vector_id: int
    station_id: str
    distance: float


class RemovedRows:
    def __init__(
        self,
        removals: Sequence[RemovedContribution],
        read_vectors: Callable[[VectorIds], Vectors],
        live_sample: Vectors,
        *,
        may_have_copies: bool = False,
    ) -> None:
        """`removals` must not be empty.

        With `may_have_copies`, the rows of `live_sample` with `is_suspect` do not count as live.
        """
        # A summary is in farthest-first order, so its first rows include its outliers.
        budget = min(_MAX_READ_BYTES // (4 * live_sample.shape[1]), _MAX_READ_ROW_COUNT)
        counts = _share_budget([len(item.vector_ids) for item in removals], budget)
        owners = np.repeat(np.arange(len(removals)), counts)
        parts = [item.vector_ids[:count] for item, count in zip(removals, counts, strict=True)]
        rows = read_vectors(vector_ids := np.concatenate(parts).astype(np.int64))
        self.is_suspect = np.zeros(len(live_sample), np.bool_)
        if may_have_copies:
            self.is_suspect = find_possible_copies(live_sample, rows)
        self._removals, self._live_sample = removals, live_sample[~self.is_suspect]
        self._rule = CopyRule.fit(
            self._live_sample, EARLIER_COPY_RADIUS_SHARE if may_have_copies else None
        )
        self.has_rule = self._rule != CopyRule()  # False while there are too few live rows
        novelties = find_neighbors(rows, self._live_sample)[0]
        is_covering = np.array([item.has_withheld_patches for item in removals])[owners]
        order = np.lexsort((-novelties, owners))
        order = order[(is_covering | (novelties > self._rule.min_novelty))[order]]
        groups = np.split(order, owners[order].searchsorted(np.arange(1, len(removals))))
        counts = _share_budget(list(map(len, groups)), _MAX_ROW_COUNT)
        kept = np.concatenate([group[:count] for group, count in zip(groups, counts, strict=True)])
        self.rows, self._vector_ids, self._owners = rows[kept], vector_ids[kept], owners[kept]
        self._novelties: Distances = novelties[kept]

    def _select_rows(self, predicate: Callable[[RemovedContribution], bool]) -> NDArray[np.intp]:
        return np.flatnonzero(np.array(list(map(predicate, self._removals)))[self._owners])

    def _measure_novelties(self, rows: Vectors, live_rows: Vectors) -> Distances:
        return find_neighbors(rows, np.concatenate([self._live_sample, live_rows]))[0]

    def _describe_row(self, index: int) -> str:
        removal = self._removals[self._owners[index]]
        return (
            f"the {'retracted' if removal.is_retraction else 'withdrawn'} "
            f"vector_id={self._vector_ids[index]} of station {removal.station_id}"
        )

    def _find_covered(self, upload: Upload, rows: Vectors, live_rows: Vectors) -> dict[int, int]:
        """Map each row that a withdrawn row of the same station covered to that row's index."""
        selected = self._select_rows(
            lambda item: (
                item.has_withheld_patches
                and item.station_id == upload.station_id
                and not item.is_known_to_sender(upload)
            )
        )
        if len(selected) == 0:
            return {}
        distances, indices = find_neighbors(rows, self.rows[selected])
        found = np.flatnonzero(distances < self._measure_novelties(rows, live_rows))
        return dict(zip(found.tolist(), selected[indices[found]].tolist(), strict=True))

    def _find_similar(
        self, rows: Vectors, live_rows: Vectors, compared: NDArray[np.intp], exempt_rows: Vectors
    ) -> dict[int, int]:
        """Map each near copy of a `compared` outlier, and of no exempt row, to its index."""
        if len(compared) == 0:
            return {}
        # A few live rows prove that most rows of a large upload are no outliers.
        filter_rows = select_evenly(self._live_sample, _FILTER_ROW_COUNT)
        candidates = np.flatnonzero(find_neighbors(rows, filter_rows)[0] > self._rule.min_novelty)
        rows = rows[candidates]
        distances, indices = find_neighbors(rows, self.rows[compared])
        max_novelties = self._novelties[compared[indices]] + distances
        found = np.flatnonzero(distances < self._rule.compute_radii(max_novelties))
        radii = self._rule.compute_radii(
            self._measure_novelties(rows[found], live_rows),
            find_neighbors(rows[found], self.rows, VARIANT_ROW_COUNT)[0],
        )
        exempt_distances = find_neighbors(rows[found], exempt_rows)[0]
        found = found[(distances[found] < radii) & (exempt_distances >= radii)]
        return dict(zip(candidates[found].tolist(), compared[indices[found]].tolist(), strict=True))

    def find_copies(self, upload: Upload, rows: Vectors, live_rows: Vectors) -> Copies:
        """`live_rows` add to the sample. More of them never add a copy."""
        covered = self._find_covered(upload, rows, live_rows)
        unknown = self._select_rows(lambda item: not item.is_known_to_sender(upload))
        own_rows = np.delete(self.rows, unknown, axis=0)
        if not (matches := self._find_similar(rows, live_rows, unknown, own_rows) | covered):
            return Copies(rows[:0], None)
        reason = (
            f"{len(matches)} of its rows are nearer to removed rows than to any accepted row, "
            f"as to {self._describe_row(matches[min(matches)])}, and may be the same defect"
        )
        if covered:
            reason += "; upgrade this station, because its release ignores withdrawals"
        return Copies(rows[sorted(matches)], reason)

    def find_earlier_copies(
        self, rows: Vectors, station_id: str | None = None, version: int | None = None
    ) -> dict[int, Match]:
        """Map the index of each of the live `rows` that is a copy to its removed row.

        Only removals from other stations than `station_id` count, in `version` or a later one.
        """
        compared = self._select_rows(
            lambda item: (
                item.station_id != station_id and (item.version or math.inf) >= (version or 0)
            )
        )
        return {
            index: Match(
                int(self._vector_ids[removed]),
                self._removals[self._owners[removed]].station_id,
                float(np.linalg.norm(rows[index].astype(np.float64) - self.rows[removed])),
            )
            for index, removed in self._find_similar(rows, rows[:0], compared, rows[:0]).items()
        }
