"""The range of each measure of the calibration images, beyond which no image passes. No I/O.

journal/image-limits.md has the measurements behind the constants.
"""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from refbank.images.measures import ImageMeasures
from refbank.protocol.outlier_rule import compute_limit_factor
from refbank.station.calibration.threshold_rule import MAX_MINORITY_SHARE


class _Tolerance(NamedTuple):
    """How far a value may be beyond the accepted calibration images: the larger of two margins."""

    min_margin: float
    range_share: float  # of the range of the central 80% of the images
    is_logarithmic: bool = True


_FORMAT_TOLERANCES = {
    "bit_depth": _Tolerance(0.0, 0.0),
    "width": _Tolerance(math.log(1.03), 0.6),
    "height": _Tolerance(math.log(1.03), 0.6),
}
_APPEARANCE_TOLERANCES = {
    "brightness": _Tolerance(math.log(1.4), 0.4),
    "saturated_share": _Tolerance(0.25, 0.4, is_logarithmic=False),
    "horizontal_sharpness": _Tolerance(math.log(1.6), 0.4),
    "vertical_sharpness": _Tolerance(math.log(1.6), 0.4),
}
_ROUNDING_ERROR = 1e-9

_Ranges = Mapping[str, tuple[float, float]]  # by the name of a measure


def _fit_range(
    values: Sequence[float], tolerance: _Tolerance, exclude_outliers: bool
) -> tuple[float, float]:
    """Start with the central values, and add each further one that is within their margin."""
    ordered = np.sort(np.log(values) if tolerance.is_logarithmic else values)
    minority_count = int(MAX_MINORITY_SHARE * len(ordered))
    first, last = minority_count, len(ordered) - 1 - minority_count
    margin = max(tolerance.min_margin, tolerance.range_share * (ordered[last] - ordered[first]))
    margin = margin * compute_limit_factor(len(ordered)) + _ROUNDING_ERROR
    max_gap = margin if exclude_outliers else math.inf
    while first > 0 and ordered[first] - ordered[first - 1] <= max_gap:
        first -= 1
    while last < len(ordered) - 1 and ordered[last + 1] - ordered[last] <= max_gap:
        last += 1
    low, high = float(ordered[first] - margin), float(ordered[last] + margin)
    return (math.exp(low), math.exp(high)) if tolerance.is_logarithmic else (low, high)


def _find_excess(ranges: _Ranges, image: ImageMeasures) -> str | None:
    for name, (low, high) in ranges.items():
        if not low <= (value := getattr(image, name)) <= high:
            if isinstance(value, int):
                low, high = math.ceil(low), math.floor(high)
            expected = f"{low:.5g}" if low == high else f"{max(low, 0):.5g} to {high:.5g}"
            return f"its image has {name}={value:.5g}; expected {expected}"
    return None


@dataclass(frozen=True, eq=False)
class ImageLimits:
    format_ranges: _Ranges
    appearance_ranges: _Ranges

    def find_format_difference(self, image: ImageMeasures) -> str | None:
        """Return how its size or bit depth differs, in which case its score means nothing."""
        return _find_excess(self.format_ranges, image)

    def find_appearance_difference(self, image: ImageMeasures) -> str | None:
        return _find_excess(self.appearance_ranges, image)

    def find_difference(self, image: ImageMeasures) -> str | None:
        return self.find_format_difference(image) or self.find_appearance_difference(image)


def fit_image_limits(images: Sequence[ImageMeasures], exclude_outliers: bool) -> ImageLimits | None:
    """With `exclude_outliers`, a distant minority sets no limit."""

    def fit_ranges(tolerances: Mapping[str, _Tolerance]) -> _Ranges:
        return {
            name: _fit_range([getattr(item, name) for item in images], tolerance, exclude_outliers)
            for name, tolerance in tolerances.items()
        }

    if not images:
        return None
    return ImageLimits(fit_ranges(_FORMAT_TOLERANCES), fit_ranges(_APPEARANCE_TOLERANCES))
