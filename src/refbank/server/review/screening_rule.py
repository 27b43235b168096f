"""Decides whether an upload is held for review. No I/O.

A faulty upload displaces one bank row for each of its rows that is far from the bank and from the
others. So an upload costs one for each *mode*, a group of outliers that are close to each other,
and each station has a limit on the sum of its costs. journal/screening-rule.md has the error rates
of these constants, and of the alternative rules.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from refbank.banks.contributions import CONTRIBUTION_DTYPE, ContributionTable
from refbank.server.review.outliers import Reference, select_evenly
from refbank.vectors import VectorIds, Vectors

_PROBE_COUNT = 512  # rows of an upload that are measured
_REFERENCE_ROW_COUNT = 8192
_OWN_ROW_COUNT = 2048
_PRELIMINARY_ROW_COUNT = 100_000  # Fewer accepted rows may come from too few images.
_VOTE_COUNT = 15  # stations beyond it share a vote
_RECENT_ROW_COUNT = 400_000  # at most; half of the reference is recent, so that it follows drift
_MARGIN = 0.5  # by which the limits of an outlier rise while there is one vote
_TOLERATED_SHARE = 0.01  # of an upload's rows may be modes; fewer reduce the station's sum
_OUTLIER_ROW_COST = 0.25  # if most of the upload is outliers, even in one mode
_LIMIT_SHARE, _MIN_LIMIT, _MAX_LIMIT = 0.005, 32, 256  # of the bank's rows


class ScreeningState(msgspec.Struct, frozen=True, kw_only=True):
    """What one station's uploads to one part type have cost since its last approval."""

    cost: float = 0.0
    digest: str = ""  # of the last upload in `cost`, so that a resend is not counted again
    is_approved: bool = False  # An administrator vouches for uploads like its accepted ones.


@dataclass(frozen=True)
class Assessment:
    cost: float  # negative for an ordinary upload; infinite for a blank one
    finding: str


@dataclass(frozen=True)
class AcceptedRows:
    """The rows of a part type that are acknowledged and not retracted."""

    table: ContributionTable  # the newest contributions
    read_vectors: Callable[[VectorIds], Vectors]
    capacity: int
    # Single rows, drawn uniformly from the `older_row_count` rows of all other contributions.
    older_sample: ContributionTable = field(default_factory=lambda: np.empty(0, CONTRIBUTION_DTYPE))
    older_row_count: int = 0
    withdrawn_ids: Sequence[int] = ()  # No sample has them.

    @property
    def cost_limit(self) -> float:
        row_count = min(self.capacity, int(self.table["row_count"].sum()) + self.older_row_count)
        return min(max(_LIMIT_SHARE * row_count, _MIN_LIMIT), _MAX_LIMIT)

    def _sample_rows(
        self, table: ContributionTable, windows: list[tuple[int, int]]
    ) -> tuple[Vectors, VectorIds]:
        """Return rows and their station indices: up to `count` of the newest `size` rows, for each
        (size, count) of `windows`."""
        ends, rng = np.cumsum(table["row_count"]), np.random.default_rng(0)
        offsets = [rng.choice(size, min(size, count), False) for size, count in windows]
        positions = int(table["row_count"].sum()) - 1 - np.unique(np.concatenate(offsets))[::-1]
        owners = table[(indices := np.searchsorted(ends, positions, side="right"))]
        vector_ids = owners["first_vector_id"] + owners["row_count"] - (ends[indices] - positions)
        is_live = ~np.isin(vector_ids, self.withdrawn_ids)
        return self.read_vectors(vector_ids[is_live]), owners["station_index"][is_live]

    def fit_reference(self) -> Reference | None:
        # A station cannot get a vote with the rows that its limit admits.
        votes, older_votes = (
            t["station_index"] % _VOTE_COUNT for t in (self.table, self.older_sample)
        )
        weight = self.older_row_count / max(len(older_votes), 1)
        row_counts = np.bincount(votes, self.table["row_count"], _VOTE_COUNT)
        row_counts = row_counts + weight * np.bincount(older_votes, minlength=_VOTE_COUNT)
        has_vote = row_counts >= min(2 * self.cost_limit / _OUTLIER_ROW_COST, row_counts.max() / 2)
        table, older = self.table[has_vote[votes]], self.older_sample[has_vote[older_votes]]
        table_count, half = int(table["row_count"].sum()), _REFERENCE_ROW_COUNT // 2
        row_count = table_count + round(weight * len(older))
        recent_count = min(
            table_count, max(_REFERENCE_ROW_COUNT, row_count // 4), _RECENT_ROW_COUNT
        )
        older_count = half * (row_count - table_count) // max(row_count, 1)
        older_rows, older_stations = self._sample_rows(older, [(len(older), older_count)])
        windows = [(table_count, half - older_count), (recent_count, half)]
        rows, stations = self._sample_rows(table, windows)
        rows, stations = np.concatenate([older_rows, rows]), np.append(older_stations, stations)
        samples = [rows[stations % _VOTE_COUNT == vote] for vote in range(_VOTE_COUNT)]
        return Reference.fit(samples, is_preliminary=row_count < _PRELIMINARY_ROW_COUNT)

    def sample_station(self, station_index: int) -> Vectors:
        """Return a sample of the station's newest rows: too many for its limit to fill."""
        table = self.table[self.table["station_index"] == station_index]
        window = min(int(table["row_count"].sum()), 8 * _OWN_ROW_COUNT)
        return self._sample_rows(table, [(window, _OWN_ROW_COUNT)])[0]


def _assess_against(
    reference: Reference, vectors: Vectors, neighbors: Vectors, margin: float
) -> Assessment:
    probes = select_evenly(vectors, _PROBE_COUNT)
    outliers = reference.find_outliers(probes, neighbors, margin)
    if (blank_share := outliers.is_blank.mean()) > 0.5:
        return Assessment(
            np.inf, f"{blank_share:.0%} of its rows are near zero, unlike the accepted rows"
        )
    # A mode with one probe stands for the rows that were not measured too.
    mode_count = float(np.where(outliers.mode_sizes == 1, len(vectors) / len(probes), 1).sum())
    cost, share = mode_count - _TOLERATED_SHARE * len(vectors), outliers.is_outlier.mean()
    if share > 0.5:
        cost = max(cost, float(_OUTLIER_ROW_COST * share * len(vectors)))
    ratios = outliers.distance_ratios[outliers.is_outlier]
    return Assessment(
        cost,
        f"{share:.0%} of its rows are unlike the accepted rows, at "
        f"{np.median(ratios) if len(ratios) else 0:.1f} times the usual distance",
    )


def assess_upload(
    reference: Reference, vectors: Vectors, own_rows: Vectors, state: ScreeningState
) -> Assessment:
    """`own_rows` are accepted rows of the same station. More of them never raise the cost."""
    blank_count = reference.find_blank_rows(own_rows).sum()
    if state.is_approved and blank_count > _TOLERATED_SHARE * len(own_rows):
        reference = replace(reference, blank_norm=0.0)
    # The fewer stations there are, the less they show of how stations differ.
    margin = 1 + _MARGIN / reference.sample_count
    assessments = [_assess_against(reference, vectors, own_rows, margin)]
    if state.is_approved and (own_reference := Reference.fit([own_rows], is_preliminary=False)):
        assessments.append(_assess_against(own_reference, vectors, own_rows[:0], 1.0))
    return min(assessments, key=lambda assessment: assessment.cost)


def charge_upload(
    state: ScreeningState, assessment: Assessment, digest: str, cost_limit: float
) -> ScreeningState | str:
    """Return the station's new state if the upload passes, or else the reason to hold it."""
    if digest == state.digest:
        return state
    cost = max(state.cost + assessment.cost, 0.0)
    if assessment.cost > cost_limit:
        return assessment.finding
    if cost > cost_limit and assessment.cost > 0:
        return f"{assessment.finding}, and so were too many rows of the station's earlier uploads"
    return msgspec.structs.replace(state, cost=cost, digest=digest if cost else "")
