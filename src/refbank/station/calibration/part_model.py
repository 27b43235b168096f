"""Tells whether a whole part is like the calibration parts. No I/O.

Patch distances only show that each patch occurs in some normal part, which is also true of a black
frame. So a part is also compared by the mean and the spread of its patches. The model does not
depend on the bank. journal/station-whole-parts.md has the measurements behind the constants.
"""

from __future__ import annotations

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from refbank.images.measures import ImageMeasures
from refbank.protocol.outlier_rule import compute_limit_factor
from refbank.station.calibration.image_limits import ImageLimits
from refbank.station.calibration.threshold_rule import MAX_MINORITY_SHARE
from refbank.vectors import Vectors

MAX_PART_DISTANCE = 2.0  # 1 is the distance of a calibration part at _QUANTILE
_QUANTILE = 0.9  # Up to a tenth of the calibration parts can be arbitrary.
_MIN_SPREAD_RATIO = 0.85  # to the smallest spread of a calibration part
_BLANK_SPREAD_RATIO = 0.4  # to the median spread; such a calibration part sets no limit
_MIN_BLANK_PATCH_COUNT = 64
_PATCH_COUNT_NOISE = 2.4  # The spread of few patches is noisy, so their limit is lower.
_MIN_VARIANCE_SHARE = 0.01  # of the mean square; below it, float32 sums cancel too much
_MAX_PATCH_COUNT_RATIO = 1.5  # to the largest calibration part; two parts in one array exceed it
# A calibration part's patch count may differ from the median by this ratio, or by this power of the
# ratio at _QUANTILE.
_COUNT_RATIO, _COUNT_RATIO_EXPONENT = 1.3, 3
_MIN_VARIANT_SHARE = 0.015  # An unusual patch count is a variant's if this share repeats it.


@dataclass(frozen=True)
class PartSummary:
    mean: NDArray[np.float64]  # of each channel
    spread: float  # the patches' root mean square deviation from `mean`, for each channel
    patch_count: int
    image: ImageMeasures | None = None  # None for an array of patches


def _compute_moments(rows: Vectors) -> tuple[NDArray[np.float64], float, float]:
    """Return the mean, the variance and the mean square. One large BLAS call would use threads."""
    mean = np.einsum("ij->j", rows).astype(np.float64) / len(rows)
    mean_square = float(np.vecdot(rows, rows).sum(dtype=np.float64)) / rows.size
    return mean, mean_square - float(np.square(mean).mean()), mean_square


def summarize_part(patches: NDArray[Any], image: ImageMeasures | None = None) -> PartSummary:
    """`patches` has the shape (patch_count, dimension)."""
    rows = np.asarray(patches, np.float32)
    mean, variance, mean_square = _compute_moments(rows)
    if variance < _MIN_VARIANCE_SHARE * mean_square:
        origin = mean.astype(np.float32)
        offset, variance, _ = _compute_moments(rows - origin)
        mean = origin + offset
    return PartSummary(mean, math.sqrt(max(variance, 0.0)), len(rows), image)


def is_blank(summary: PartSummary, usual_spread: float) -> bool:
    has_low_spread = summary.spread < _BLANK_SPREAD_RATIO * usual_spread
    return has_low_spread and summary.patch_count >= _MIN_BLANK_PATCH_COUNT


def _compute_min_spread_ratio(patch_count: int) -> float:
    return min(_MIN_SPREAD_RATIO, 1 - _PATCH_COUNT_NOISE / math.sqrt(patch_count))


@dataclass(frozen=True, kw_only=True, eq=False)
class PartModel:
    center: NDArray[np.float64]
    scale: NDArray[np.float64]  # of each channel; infinite if the parts show no variation at all
    smallest_spread: float
    min_patch_count: int
    max_patch_count: int
    scaled_patch_count: int  # the smallest usual one, whose noise `scale` includes
    # None for arrays of patches, and in the calibration of a release before 0.7.0.
    image_limits: ImageLimits | None = None

    @property
    def patch_count_limit(self) -> int:
        """The largest patch count of a part that may pass."""
        return int(_MAX_PATCH_COUNT_RATIO * self.max_patch_count)

    def compute_offset(self, summary: PartSummary) -> NDArray[np.float64]:
        """Return the offset of the mean, in the units of MAX_PART_DISTANCE."""
        noise_correction = math.sqrt(min(1.0, summary.patch_count / self.scaled_patch_count))
        return (summary.mean - self.center) / self.scale * noise_correction

    def find_difference(self, summary: PartSummary) -> str | None:
        """Return how the part is unlike the calibration parts, or None if it is like them."""
        limits, image = self.image_limits, summary.image
        if limits and image and (difference := limits.find_difference(image)):
            return difference
        min_spread = _compute_min_spread_ratio(summary.patch_count) * self.smallest_spread
        if summary.spread < min_spread:
            return f"its patches vary by {summary.spread:.3g}; expected at least {min_spread:.3g}"
        if not (distance := np.linalg.norm(self.compute_offset(summary))) <= MAX_PART_DISTANCE:
            return (
                f"its mean feature is at the relative distance {distance:.2f}; expected at most "
                f"{MAX_PART_DISTANCE:g}"
            )
        return None

    def is_outlier(self, summary: PartSummary) -> bool:
        """Return whether a calibration part is beyond any limit."""
        has_usual_count = self.min_patch_count <= summary.patch_count <= self.max_patch_count
        return not has_usual_count or self.find_difference(summary) is not None


def _select_usual_counts(patch_counts: list[int]) -> list[int]:
    """Omit the patch counts of truncated parts, and of several parts in one array."""
    low, median, high = np.quantile(patch_counts, [1 - _QUANTILE, 0.5, _QUANTILE])
    min_count = median / max(_COUNT_RATIO, (median / low) ** _COUNT_RATIO_EXPONENT)
    max_count = median * max(_COUNT_RATIO, (high / median) ** _COUNT_RATIO_EXPONENT)
    return [count for count in patch_counts if min_count <= count <= max_count]


def _select_accepted_counts(patch_counts: list[int], usual_counts: list[int]) -> list[int]:
    """Add the patch counts of rare variants. Unlike those of faulty frames, they recur."""
    counts = np.sort(patch_counts)
    ends = np.searchsorted(counts, counts * _COUNT_RATIO, "right")
    repeat_counts = ends - np.searchsorted(counts, counts / _COUNT_RATIO) - 1
    return [*usual_counts, *counts[repeat_counts >= _MIN_VARIANT_SHARE * len(counts)].tolist()]


def fit_part_model(summaries: Sequence[PartSummary], exclude_outliers: bool) -> PartModel:
    """With `exclude_outliers`, no outlier sets a limit. Otherwise the limits accept all parts."""
    while True:
        model = _fit_limits(summaries, exclude_outliers)
        accepted = [summary for summary in summaries if not model.is_outlier(summary)]
        if len(accepted) in (0, len(summaries)):
            return model
        summaries = accepted


def _fit_limits(summaries: Sequence[PartSummary], exclude_outliers: bool) -> PartModel:
    means = np.array([summary.mean for summary in summaries])
    spreads = np.array([summary.spread for summary in summaries])
    patch_counts = [summary.patch_count for summary in summaries]
    usual_counts = _select_usual_counts(patch_counts) if exclude_outliers else patch_counts
    accepted_counts = _select_accepted_counts(patch_counts, usual_counts)
    center = np.median(means, axis=0)
    scale = np.quantile(np.abs(means - center), _QUANTILE, axis=0)
    # Nearly constant channels must not dominate the distance, and very repeatable parts must not
    # make a change count that is below the standard error of a mean.
    standard_error = float(np.median(spreads)) / math.sqrt(min(usual_counts))
    min_scale = max(float(np.median(scale[scale > 0])) if scale.any() else 0.0, standard_error)
    scale = np.maximum(scale, min_scale or math.inf)
    distances = np.linalg.norm((means - center) / scale, axis=1)
    distances *= np.sqrt(np.minimum(1.0, np.divide(patch_counts, min(usual_counts))))
    unit = max(np.quantile(distances, _QUANTILE), np.linalg.norm(standard_error / scale)) or 1.0
    unit *= compute_limit_factor(len(summaries))
    if exclude_outliers:
        spreads = spreads[distances <= MAX_PART_DISTANCE * unit]
        spreads = spreads[spreads >= _BLANK_SPREAD_RATIO * np.median(spreads)]
    else:
        unit = max(unit, distances.max() / (_MIN_SPREAD_RATIO * MAX_PART_DISTANCE))
    return PartModel(
        center=center,
        scale=scale * unit,
        smallest_spread=float(spreads.min()),
        min_patch_count=min(accepted_counts),
        max_patch_count=max(accepted_counts),
        scaled_patch_count=min(usual_counts),
    )


def _compute_mean_distances(summaries: Sequence[PartSummary]) -> NDArray[np.float64]:
    """Unlike a model's scale, the median deviation is not widened by a minority."""
    means = np.array([summary.mean for summary in summaries])
    deviations = np.abs(means - np.median(means, axis=0))
    scale = np.median(deviations, axis=0)
    scale = np.maximum(scale, np.median(scale[scale > 0]) if scale.any() else 1.0)
    return np.asarray(np.linalg.norm(deviations / scale, axis=1))


def _search_forward(summaries: Sequence[PartSummary], keys: ArrayLike) -> NDArray[np.bool_]:
    """Return a mask of the parts that no model accepts unless it is fitted on them.

    The first model omits the parts with the largest `keys`, and each next one adds accepted parts.
    """
    majority_count = len(summaries) - int(MAX_MINORITY_SHARE * len(summaries))
    is_omitted = np.zeros(len(summaries), np.bool_)
    is_omitted[np.argsort(keys, kind="stable")[majority_count:]] = True
    while True:
        model = _fit_limits(list(itertools.compress(summaries, ~is_omitted)), exclude_outliers=True)
        is_like = np.array([model.find_difference(summary) is None for summary in summaries])
        if not (is_like & is_omitted).any():
            break
        is_omitted &= ~is_like
    # The model also rejects the rest of a variant that is slightly larger than the omitted share.
    return is_omitted & bool(is_like.sum() >= majority_count)


def _find_unlike_means(summaries: Sequence[PartSummary]) -> NDArray[np.bool_]:
    return _search_forward(summaries, _compute_mean_distances(summaries))


def _find_low_spreads(summaries: Sequence[PartSummary]) -> NDArray[np.bool_]:
    return _search_forward(summaries, [-summary.spread for summary in summaries])


def _find_low_counts(summaries: Sequence[PartSummary]) -> NDArray[np.bool_]:
    counts = np.array([summary.patch_count for summary in summaries])
    low, median = np.sort(counts)[int(MAX_MINORITY_SHARE * len(counts))], np.median(counts)
    max_ratio = max(_COUNT_RATIO, (median / low) ** _COUNT_RATIO_EXPONENT)
    is_low = counts < median / max_ratio
    if np.count_nonzero(counts != median) <= MAX_MINORITY_SHARE * len(counts):
        # No mask varies the count, so a lower one is a truncated frame's unless it recurs exactly.
        _, inverse, frequencies = np.unique(counts, return_inverse=True, return_counts=True)
        is_low |= (counts < median) & (frequencies[inverse] == 1)
    return np.asarray(is_low)


def _find_multiple_counts(summaries: Sequence[PartSummary]) -> NDArray[np.bool_]:
    """Return a mask of the rare, large arrays whose patch count is that of several usual parts."""
    counts = np.array([summary.patch_count for summary in summaries])
    minority_count, median = int(MAX_MINORITY_SHARE * len(counts)), np.median(counts)
    low, high = np.sort(counts)[[minority_count, -1 - minority_count]]
    max_ratio = max(_COUNT_RATIO, (high / median) ** _COUNT_RATIO_EXPONENT)
    return np.asarray((counts > median * max_ratio) & (counts <= counts // low * high))


def find_unlike_minority(summaries: Sequence[PartSummary]) -> NDArray[np.bool_]:
    """Return a mask of the unlike parts that may be numerous enough to widen a model's limits."""
    is_minority = np.zeros(len(summaries), np.bool_)
    searches = _find_low_counts, _find_multiple_counts, _find_unlike_means, _find_low_spreads
    for find_parts in searches:
        is_minority[~is_minority] = find_parts(list(itertools.compress(summaries, ~is_minority)))
    return is_minority
