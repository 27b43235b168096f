"""Decides which patches go to which shards, when no one node holds all of them."""

from __future__ import annotations

from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from refbank.concurrency import gather_or_cancel
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.scoring.remote.replicas import Shards
from refbank.vectors import Distances, VectorIds

# Other shards lower some of the largest home distances, so each group returns spare candidates.
_CANDIDATES_PER_RESULT, _MIN_CANDIDATE_COUNT = 3, 16

# Takes the shards, the patches' indices, their upper bounds and a top count.
ScoreRows = Callable[[Shards, VectorIds, Distances | None, int | None], Awaitable[ScoreResult]]


class Rounds:
    """Sends each patch to its home shard, then to each shard that could hold a nearer row."""

    def __init__(
        self,
        groups: Sequence[Shards],
        home_shards: NDArray[Any],
        lower_bounds: NDArray[Any],
        score_rows: ScoreRows,
    ) -> None:
        self._is_home = {shards: np.isin(home_shards, shards) for shards in groups}
        self._lower_bounds, self._score_rows = lower_bounds, score_rows
        self.distances = np.full(len(home_shards), np.nan)  # NaN until its home shard returns one
        self.vector_ids = np.full(len(home_shards), -1)

    async def _score_homes(self, is_due: NDArray[np.bool_], top_count: int | None) -> None:
        async def score_group(shards: Shards) -> None:
            # Every shard confirms the digest, even for zero patches.
            rows = np.flatnonzero(is_due & self._is_home[shards])
            result = await self._score_rows(shards, rows, None, top_count)
            self.distances[rows], self.vector_ids[rows] = result.distances, result.vector_ids

        await gather_or_cancel(map(score_group, self._is_home))

    async def _score_others(self, is_due: NDArray[np.bool_]) -> None:
        distances, vector_ids = self.distances, self.vector_ids

        async def score_group(shards: Shards) -> None:
            may_be_nearer = self._lower_bounds[:, shards].min(axis=1) <= distances
            if len(rows := np.flatnonzero(is_due & ~self._is_home[shards] & may_be_nearer)) == 0:
                return
            result = await self._score_rows(shards, rows, distances[rows], None)
            is_nearer = (result.distances < distances[rows]) | (
                (result.distances == distances[rows]) & (result.vector_ids < vector_ids[rows])
            )
            distances[rows[is_nearer]] = result.distances[is_nearer]
            vector_ids[rows[is_nearer]] = result.vector_ids[is_nearer]

        await gather_or_cancel(map(score_group, self._is_home))

    async def find_nearest(self, query: ScoreQuery) -> None:
        """Make every distance exact that `ScoreResult.finalize` keeps for `query`."""
        everything = np.ones(len(self.distances), np.bool_)
        if query.top_count is None or query.threshold is not None:
            await self._score_homes(everything, None)
            await self._score_others(self.distances >= query.sufficient_distance)
            return
        candidate_count = max(_CANDIDATES_PER_RESULT * query.top_count, _MIN_CANDIDATE_COUNT)
        await self._score_homes(everything, candidate_count)
        is_omitted, upper_bounds = np.isnan(self.distances), np.empty(len(self.distances))
        for is_home in self._is_home.values():
            upper_bounds[is_home] = self.distances[is_home & ~is_omitted].min(initial=np.inf)
        await self._score_others(~is_omitted)
        smallest_result = np.sort(self.distances[~is_omitted])[-query.top_count :].min()
        if (is_due := is_omitted & (upper_bounds >= smallest_result)).any():
            await self._score_homes(is_due, None)
            await self._score_others(is_due)
