import asyncio
import contextlib
from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest

from refbank.errors import OverloadedError
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.scoring.remote.scorer import RemoteScorer


@pytest.mark.parametrize("patch_count", [800, 1600, 4096])
def test_sustained_overload_exhausts_the_retries_of_live_parts(run_in_virtual_time, patch_count):
    scorer, attempts = RemoteScorer(MagicMock(), "p", None), []

    async def refuse_part(*_):
        attempts.append(1)
        raise OverloadedError("full")

    scorer._score_once, patches = refuse_part, np.zeros((patch_count, 4), np.float32)
    for _ in range(50):
        with contextlib.suppress(OverloadedError):
            run_in_virtual_time(scorer.score_patches(patches, ScoreQuery(), 10.0, None))
    assert 50 < len(attempts) <= 50 + 8000 / patch_count


def test_shedding_node_gets_no_retry_and_no_live_part_for_a_while(run_in_virtual_time, monkeypatch):
    scorer, patches = RemoteScorer(MagicMock(), "p", None), np.zeros((1, 4), np.float32)
    result = ScoreResult(1, "digest", np.ones(1), np.ones(1, np.int64))
    scorer._score_once = AsyncMock(side_effect=[OverloadedError(is_shedding=True), result, result])
    monkeypatch.setattr("random.uniform", max)

    def score_part(priority):
        return run_in_virtual_time(scorer.score_patches(patches, ScoreQuery(), 9, None, priority))

    for _ in range(3):
        with pytest.raises(OverloadedError):
            score_part("live")
    assert scorer._score_once.call_count == 1 and score_part("background").version == 1
    run_in_virtual_time(asyncio.sleep(2))
    assert score_part("live").version == 1
