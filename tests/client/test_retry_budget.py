import asyncio
import contextlib
from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest

from refbank.errors import OverloadedError
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.scoring.remote.scorer import RemoteScorer
from refbank.scoring.remote.throttle import Throttle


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


def test_shedding_node_gets_no_retry_and_few_live_parts_for_a_while(
    run_in_virtual_time, monkeypatch
):
    scorer, patches = RemoteScorer(MagicMock(), "p", None), np.zeros((1, 4), np.float32)
    result = ScoreResult(1, "digest", np.ones(1), np.ones(1, np.int64))
    refusals = [OverloadedError(is_shedding=True)] * 4
    scorer._score_once = AsyncMock(side_effect=[*refusals, result, result])
    monkeypatch.setattr("random.random", lambda: 0.0)

    def score_part(priority):
        return run_in_virtual_time(scorer.score_patches(patches, ScoreQuery(), 9, None, priority))

    for _ in range(7):
        with pytest.raises(OverloadedError):
            score_part("live")
    assert scorer._score_once.call_count == 4 and score_part("background").version == 1
    run_in_virtual_time(asyncio.sleep(2))
    assert score_part("live").version == 1
    assert scorer._score_once.call_args.args[3].offered_count == 4  # with the dropped parts


def test_sole_client_keeps_a_shedding_node_busy():
    throttle, sent_count, answer_count = Throttle(), 0, 0
    for step in range(20_000):  # 1,000 parts a second for a node that answers 50
        if throttle.offer_part(now := step / 1000):
            sent_count += 1
            if answer_count < 50 * now + 10:
                answer_count += 1
                throttle.record_answer(now)
            else:
                throttle.record_refusal(now)
    assert answer_count > 1000 and sent_count < 4000
