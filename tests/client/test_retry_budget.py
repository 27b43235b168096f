import contextlib
from unittest.mock import MagicMock

import numpy as np
import pytest

from refbank.errors import OverloadedError
from refbank.protocol.scores import ScoreQuery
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
