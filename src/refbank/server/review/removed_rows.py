"""The search for copies of the removed rows that may be defects. No I/O."""

from __future__ import annotations

import dataclasses
import math
from collections.abc import Callable, Collection, Iterator, Sequence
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
    list_neighbors,
)
from refbank.server.review.outliers import select_evenly
from refbank.vectors import Distances, VectorIds, Vectors

_MAX_BLOCK_BYTES = 32 * 2**20  # of removed rows in memory
_MAX_BLOCK_ROW_COUNT = 2**17  # A row's search takes about as long with any few dimensions.
_FILTER_ROW_COUNT, _RADIUS_STEP = 256, 1.05
_SURROUNDING_SHARE = 0.9  # of a removed row's novelty; see journal/earlier-copies.md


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
    first_vector_id: int = 0  # of the contribution

    def is_known_to_sender(self, upload: Upload) -> bool:
        """A station quarantines the copies of its own removed rows. What it sends is newer."""
        return self.station_id == upload.station_id and (
            self.is_retraction or upload.origins is not None
        )


def count_block_rows(dimension: int) -> int:
    return min(_MAX_BLOCK_BYTES // (4 * dimension), _MAX_BLOCK_ROW_COUNT)


def split_removals(
    removals: Sequence[RemovedContribution], row_count: int
) -> Iterator[list[RemovedContribution]]:
    """Yield all rows of `removals` in order, in lists of up to `row_count` rows."""
    block, free_count = list[RemovedContribution](), row_count
    for item in removals:
        start = 0
        while vector_ids := item.vector_ids[start : start + free_count]:
            block.append(dataclasses.replace(item, vector_ids=vector_ids))
            start, free_count = start + len(vector_ids), free_count - len(vector_ids)
            if free_count == 0:
                yield block
                block, free_count = [], row_count
    if block:
        yield block


def select_distant_rows(
    rows: Vectors, live_sample: Vectors, min_novelty: float
) -> tuple[VectorIds, Distances]:
    """Return the indices of the possible outliers, and upper bounds of their novelties.

    A few live rows prove that most rows are no outliers.
    """
    bounds = find_neighbors(rows, select_evenly(live_sample, _FILTER_ROW_COUNT))[0]
    return (indices := np.flatnonzero(bounds > min_novelty)), bounds[indices]


@dataclass(frozen=True)
class Copies:
    """Rows of an upload that resemble removed rows."""

    rows: Vectors
    reason: str | None  # to hold the upload; None without `rows`
    # What they resemble: each withdrawn row, and the first row of each retracted contribution.
    removed_ids: frozenset[int] = frozenset()
    has_near_rows: bool = False  # that would be copies, if no live row were near them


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
        """`removals` must not be empty. Their rows are read again for each search unless they fit
        in one block.

        With `may_have_copies`, they must fit, and the rows of `live_sample` with `is_suspect` do
        not count as live.
        """
        self._removals, self._read_vectors = removals, read_vectors
        self._owners = np.repeat(np.arange(len(removals)), [len(r.vector_ids) for r in removals])
        self._vector_ids = np.concatenate([item.vector_ids for item in removals]).astype(np.int64)
        self._block_row_count = count_block_rows(live_sample.shape[1])
        is_small = len(self._vector_ids) <= self._block_row_count
        self.rows = read_vectors(self._vector_ids) if is_small else live_sample[:0]
        self.is_suspect = np.zeros(len(live_sample), np.bool_)
        if may_have_copies:
            self.is_suspect = find_possible_copies(live_sample, self.rows)
        self._live_sample = live_sample[~self.is_suspect]
        self._rule = CopyRule.fit(
            self._live_sample, EARLIER_COPY_RADIUS_SHARE if may_have_copies else None
        )
        self.has_rule = self._rule != CopyRule()  # False while there are too few live rows

    def _find_removed(
        self, rows: Vectors, compared: NDArray[np.intp], rank: int = 1
    ) -> tuple[Distances, NDArray[np.intp]]:
        """Like `find_neighbors`, among the removed rows with the indices `compared`."""
        distances = np.full((rank, len(rows)), np.inf)
        indices = np.zeros((rank, len(rows)), np.intp)
        for start in range(0, len(compared) if len(rows) else 0, self._block_row_count):
            block = compared[start : start + self._block_row_count]
            removed = (
                self.rows[block] if len(self.rows) else self._read_vectors(self._vector_ids[block])
            )
            new_distances, new_indices = list_neighbors(rows, removed, rank)
            distances = np.concatenate([distances, new_distances])
            order = distances.argsort(axis=0, kind="stable")[:rank]
            distances = np.take_along_axis(distances, order, 0)
            indices = np.take_along_axis(np.concatenate([indices, block[new_indices]]), order, 0)
        return distances[-1], indices[-1]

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

    def _identify_removal(self, index: int) -> int:
        removal = self._removals[self._owners[index]]
        return removal.first_vector_id if removal.is_retraction else int(self._vector_ids[index])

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
        distances, indices = self._find_removed(rows, selected)
        found = np.flatnonzero(distances < self._measure_novelties(rows, live_rows))
        return dict(zip(found.tolist(), indices[found].tolist(), strict=True))

    def _find_similar(
        self, rows: Vectors, live_rows: Vectors, compared: NDArray[np.intp], has_exemptions: bool
    ) -> tuple[dict[int, tuple[int, float]], bool]:
        """Map each near copy of a `compared` row to that row's index and distance.

        Also return `Copies.has_near_rows`. With `has_exemptions`, omit those that are also copies
        of another removed row.
        """
        if len(compared) == 0:
            return {}, False
        rule, every_index = self._rule, np.arange(len(self._vector_ids))
        candidates, novelties = select_distant_rows(rows, self._live_sample, rule.min_novelty)
        if len(compared) > len(self._live_sample):  # The smaller search comes first.
            novelties = self._measure_novelties(rows[candidates], live_rows)
            is_outlier = novelties > rule.min_novelty
            candidates, novelties = candidates[is_outlier], novelties[is_outlier]
        distances, indices = self._find_removed(rows[candidates], compared)
        found = np.flatnonzero(distances < rule.compute_radii(novelties))
        rows = rows[candidates[found]]
        radii = rule.compute_radii(
            self._measure_novelties(rows, live_rows),
            self._find_removed(rows, every_index, VARIANT_ROW_COUNT)[0],
        )
        exempt = np.setdiff1d(every_index, compared) if has_exemptions else compared[:0]
        found = found[(distances[found] < radii) & (self._find_removed(rows, exempt)[0] >= radii)]
        matches = {int(candidates[i]): (int(indices[i]), float(distances[i])) for i in found}
        return matches, len(rows) > 0

    def find_copies(self, upload: Upload, rows: Vectors, live_rows: Vectors) -> Copies:
        """`live_rows` add to the sample. More of them never add a copy."""
        covered = self._find_covered(upload, rows, live_rows)
        # A held upload can be older than its station's removal.
        unknown = self._select_rows(
            lambda item: upload.is_approved or not item.is_known_to_sender(upload)
        )
        similar, has_near_rows = self._find_similar(rows, live_rows, unknown, True)
        if not (matches := {index: match[0] for index, match in similar.items()} | covered):
            return Copies(rows[:0], None, has_near_rows=has_near_rows)
        reason = (
            f"{len(matches)} of its rows are nearer to removed rows than to any accepted row, "
            f"as to {self._describe_row(matches[min(matches)])}, and may be the same defect"
        )
        if covered:
            reason += "; upgrade this station, because its release ignores withdrawals"
        removed_ids = frozenset(map(self._identify_removal, matches.values()))
        return Copies(rows[sorted(matches)], reason, removed_ids, has_near_rows)

    def find_earlier_copies(self, rows: Vectors, version: int = 0) -> dict[int, Match]:
        """Map the index of each of the live `rows` that is a copy to its removed row.

        Only the removals in the rows' `version` or a later one count.
        """
        compared = self._select_rows(lambda item: (item.version or math.inf) >= version)
        similar = self._find_similar(rows, rows[:0], compared, False)[0]
        return {index: self._create_match(*item) for index, item in similar.items()}

    def find_surrounding_rows(
        self, rows: Vectors, removed_ids: Collection[int], other_rows: Vectors
    ) -> dict[int, Match]:
        """Return those `rows` that are much nearer to one of `removed_ids` than `other_rows` are.

        `rows` are of a contribution with copies of those. The patches around a defect in such an
        image are no outliers, but they would let the defect pass too.
        """
        indices, matches = (
            np.flatnonzero(np.isin(self._vector_ids, list(removed_ids))),
            dict[int, Match](),
        )
        novelties = find_neighbors(removed := self.rows[indices], other_rows)[0]
        # Similar radii share one search.
        groups = np.floor(np.log(np.maximum(novelties, 1e-30)) / np.log(_RADIUS_STEP))
        for group in np.unique(groups[np.isfinite(groups)]):
            members = np.flatnonzero(groups == group)
            distances, nearest = find_neighbors(rows, removed[members])
            for row in np.flatnonzero(distances < _SURROUNDING_SHARE * novelties[members[nearest]]):
                matches[int(row)] = self._create_match(
                    indices[members[nearest[row]]], distances[row]
                )
        return matches

    def _create_match(self, index: int, distance: float) -> Match:
        station_id = self._removals[self._owners[index]].station_id
        return Match(int(self._vector_ids[index]), station_id, float(distance))
