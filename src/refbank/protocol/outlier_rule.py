"""Which scores of good parts a threshold sets aside, on a station and in the gate. No I/O."""

from __future__ import annotations

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

# A score is an outlier if it exceeds the median by this many times the distance from the median to
# the upper quartile. journal/station-outliers.md has the measurements.
_MAX_SCORE_EXCESS = 5.5
_FULL_PART_COUNT, _PART_COUNT_NOISE = 99, 8.0


def compute_limit_factor(part_count: int) -> float:
    """Few calibration parts give noisy quantiles, so the limits that follow from them are wider."""
    return 1 + _PART_COUNT_NOISE * max(0.0, 1 / part_count - 1 / _FULL_PART_COUNT)


def find_high_scores(scores: NDArray[np.floating[Any]]) -> NDArray[np.bool_]:
    """Return a mask of the parts that score far above the others: at most a quarter of them."""
    median, upper_quartile = np.quantile(scores, [0.5, 0.75])
    # If most scores are equal, as for copies of one image, their range is unknown.
    max_excess = _MAX_SCORE_EXCESS * (upper_quartile - median) or math.inf
    return np.asarray(scores > median + max_excess * compute_limit_factor(len(scores)))
