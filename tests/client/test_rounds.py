"""Shards on several nodes give what one scan gives, in every mode."""

import numpy as np
import pytest

from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.scoring.remote.rounds import Rounds

GROUPS = [(0,), (1, 2), (3,)]


async def run_rounds(distances, home_shards, query):
    """`distances[p, s]` is from patch p to shard s. Return the result and the patches sent."""
    sent = []

    async def score_rows(shards, rows, upper_bounds, top_count):
        sent.extend(rows)
        matrix = distances[rows][:, shards]
        nearest, ids = matrix.min(axis=1), np.array(shards)[matrix.argmin(axis=1)]
        if query.threshold:  # A shard may stop at any row that is near enough.
            sufficient = query.sufficient_distance
            nearest = np.where(nearest < sufficient, np.nextafter(sufficient, 0), nearest)
        omitted = np.argsort(-nearest, kind="stable")[top_count or len(rows) :]
        nearest[omitted], ids[omitted] = np.nan, -1
        return ScoreResult(1, "", nearest, ids)

    rounds = Rounds(GROUPS, home_shards, np.zeros_like(distances), score_rows)
    await rounds.find_nearest(query)
    result = ScoreResult(1, "", rounds.distances, rounds.vector_ids)
    return result.finalize(query.top_count, query.threshold), len(sent)


@pytest.mark.parametrize("top_count", [None, 1, 7, 500])
@pytest.mark.parametrize("threshold", [None, 0.0, 0.3, 5.0])
async def test_result_equals_one_scan(top_count, threshold):
    for seed in range(20):
        rng = np.random.default_rng(seed)
        distances = rng.random((200, 4)).round(1 + seed % 3)  # with ties
        query = ScoreQuery(top_count=top_count, threshold=threshold)
        actual, _ = await run_rounds(distances, rng.integers(1 + seed % 4, size=200), query)
        expected = ScoreResult(1, "", distances.min(axis=1), distances.argmin(axis=1))
        expected = expected.finalize(top_count, threshold)
        np.testing.assert_array_equal(actual.distances, expected.distances)
        np.testing.assert_array_equal(actual.vector_ids, expected.vector_ids)


@pytest.mark.parametrize("query", [ScoreQuery(top_count=1), ScoreQuery(threshold=0.95)])
async def test_few_patches_go_beyond_their_home_shard(query):
    distances = np.random.default_rng(0).random((800, 4)) + np.array([0, 1, 1, 1])
    assert (await run_rounds(distances, np.zeros(800, int), query))[1] < 1000


@pytest.mark.parametrize("threshold", [0.1, 0.3, 1.0, 1e-50, 1e30])
def test_no_omitted_distance_rounds_to_above_the_threshold(threshold):
    sufficient = ScoreQuery(threshold=threshold).sufficient_distance
    assert float(np.float32(np.nextafter(sufficient, 0))) <= threshold
    assert float(np.nextafter(np.float32(sufficient), np.float32(np.inf))) > threshold
