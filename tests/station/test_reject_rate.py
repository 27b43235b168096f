"""The share of good parts that a threshold rejects, on average over many calibrations."""

import numpy as np
import pytest

from refbank.protocol.outlier_rule import find_high_scores
from refbank.station.calibration.threshold_rule import compute_threshold_rank

OUTLIERS = pytest.mark.xfail(strict=True, reason="good parts in the tail are set aside too")


@pytest.mark.parametrize("exclude_outliers", [False, pytest.param(True, marks=OUTLIERS)])
def test_a_target_of_one_percent_rejects_one_percent(exclude_outliers):
    rates = []
    for scores in np.random.default_rng(0).exponential(size=(2000, 99)):
        kept = scores[~find_high_scores(scores)] if exclude_outliers else scores
        rank = compute_threshold_rank(len(scores), 0.01, len(scores) - len(kept))
        rates.append(np.exp(-np.sort(kept)[-rank]))
    assert np.mean(rates) < 0.011
