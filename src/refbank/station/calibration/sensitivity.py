"""Tells whether a threshold is as high as the score of a patch of a new kind. No I/O.

That shows a young bank even with few calibration parts, in which a missing kind does not recur.
journal/calibration-sensitivity.md has the measurements behind the constants.
"""

from __future__ import annotations

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from refbank.vectors import Vectors

_NOVEL_PATCH_COUNT = 256
# The novel patches are defects only if they are this many times as far as nearly all real ones.
_COVERED_QUANTILE, _MIN_NOVELTY_RATIO = 0.98, 2.2
# Of the threshold and their distance. Far above 1, they consist mostly of a constant background.
_MIN_THRESHOLD_RATIO, _MAX_THRESHOLD_RATIO = 0.82, 1.3


def create_novel_patches(
    row_indices: NDArray[np.intp], read_rows: Callable[[NDArray[np.intp]], Vectors]
) -> Vectors:
    """Return patches each of whose channels comes from another of those rows."""
    rng = np.random.default_rng(0)
    rows = read_rows(np.sort(rng.choice(row_indices, _NOVEL_PATCH_COUNT)))
    return np.ascontiguousarray(rng.permuted(rows, axis=0))


def is_threshold_insensitive(
    threshold: float, distances: NDArray[np.float32], novel_distances: NDArray[np.float32]
) -> bool:
    """`distances` are those of the accepted parts' patches to the bank."""
    novel_distance = float(np.median(novel_distances))
    if novel_distance <= _MIN_NOVELTY_RATIO * np.quantile(distances, _COVERED_QUANTILE):
        return False
    return _MIN_THRESHOLD_RATIO < threshold / novel_distance < _MAX_THRESHOLD_RATIO
