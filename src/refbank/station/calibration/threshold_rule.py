"""Which calibration parts are outliers, and which score of the others is the threshold. No I/O."""

from __future__ import annotations

import math
from fractions import Fraction
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from refbank.errors import InvalidInputError

# A recalibration sets aside only scores above this multiple of the upper quartile, since nobody
# looks at their images, and at most this share of the parts, since more of them are a variant.
_LATE_OUTLIER_RATIO, _MAX_LATE_OUTLIER_SHARE = 2.0, 0.1
MAX_MINORITY_SHARE = 0.099  # 9 of 99 parts, or 1 of 19; more unlike parts are a variant


class Calibration(msgspec.Struct, frozen=True, kw_only=True):
    """On `version`, a normal part scores above `threshold` at about `expected_reject_rate`.

    That does not hold while the threshold is capped, which `needs_recalibration` says.
    """

    threshold: float
    version: int
    false_reject_rate: float  # as requested
    part_count: int  # outliers included
    # Only the stored calibration of release 0.2.0 lacks these; both then equal `threshold`.
    uncapped_threshold: float | None = None  # what the held-out parts give on `version`
    lowest_threshold: float | None = None  # since the last call of `calibrate_threshold`
    needs_recalibration: bool = False
    outlier_indices: list[int] = []  # of the parts that were set aside
    # The outliers that a recalibration has set aside. They return once they would pass.
    late_outlier_indices: list[int] = []
    # If the outliers are normal parts; lower if they are not. None in the calibration of a release
    # before 0.4.0, until it has been searched for outliers.
    expected_reject_rate: float | None = None
    exclude_outliers: bool = True
    # The bank lacks patches of many normal parts, so defects pass or normal parts fail too often.
    # None in the calibration of a release before 0.5.0, until its first recalibration.
    has_young_bank: bool | None = None


def cap_calibration(
    calibration: Calibration, previous: Calibration | None, max_increase: float
) -> Calibration:
    """Limit the threshold to `1 + max_increase` times its lowest value, `previous` included."""
    uncapped = calibration.uncapped_threshold
    uncapped = calibration.threshold if uncapped is None else uncapped
    earlier = [item.lowest_threshold for item in (calibration, previous) if item is not None]
    lowest = min([uncapped, *(value for value in earlier if value is not None)])
    max_threshold = (1 + max_increase) * lowest
    return msgspec.structs.replace(
        calibration,
        threshold=min(uncapped, max_threshold),
        uncapped_threshold=uncapped,
        lowest_threshold=lowest,
        needs_recalibration=uncapped > max_threshold,
    )


def compute_threshold_rank(
    part_count: int, false_reject_rate: float, outlier_count: int = 0
) -> int:
    """Return k such that the threshold is the k-th largest score of the parts that are no outliers.

    A new normal part is exchangeable with the n held-out ones, so its score exceeds the k-th
    largest of theirs with a probability of at most k / (n + 1), for any distribution.
    """
    if not 0 < false_reject_rate < 1:
        raise InvalidInputError(f"false_reject_rate={false_reject_rate}; expected 0 < rate < 1")
    rate = Fraction(str(false_reject_rate))
    if rate * (part_count + 1) < 1:
        raise InvalidInputError(
            f"normal_parts has too few parts: {part_count}; false_reject_rate={false_reject_rate} "
            f"needs at least {math.ceil(1 / rate) - 1}"
        )
    return max(1, math.floor(rate * (part_count - outlier_count + 1)))


def count_required_scores(part_count: int, rank: int) -> int:
    """Return how many of the highest scores determine the threshold and the late outliers."""
    return min(part_count, rank + part_count // 4)


def count_late_outliers(
    scores: NDArray[np.floating[Any]], part_count: int, rank: int, max_threshold: float
) -> int:
    """Return how many parts stand out now that the bank has grown.

    `scores` are the highest of `part_count` accepted parts, in descending order. Parts that raise
    the threshold above `max_threshold` have lost their rows instead, which the cap reports.
    """
    upper_quartile = scores[: part_count // 4 + 1][-1]
    count = int(np.count_nonzero(scores > _LATE_OUTLIER_RATIO * upper_quartile))
    max_count = min(_MAX_LATE_OUTLIER_SHARE * part_count, len(scores) - rank)
    is_valid = upper_quartile > 0 and count <= max_count and scores[rank - 1] <= max_threshold
    return count if is_valid else 0
