"""Tells whether the calibration parts are one or two images, as from a frozen camera. No I/O.

Their scores then say nothing about other good parts, or about what the bank lacks. Two parts are
compared position by position. Those of a very repeatable line are close too, but no closer to each
other than to a bank that has their like. journal/repeated-calibration-images.md has the figures.
"""

from __future__ import annotations

import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from refbank.vectors import Vectors

MIN_IMAGE_COUNT = 3  # A frozen camera may alternate between two buffers.
_POSITION_COUNT = 256
# Limits on the distance between two copies. The first is in spreads of a part's own patches, of
# which unrelated patches are 1.4 apart. The others are in distances from those patches to the bank.
_MAX_SPREAD_RATIO = 0.7
_MAX_COPY_RATIO, _MAX_NOISY_COPY_RATIO = 0.2, 0.6
# Sensor noise puts all copies equally far from each other, and real parts vary more.
_MIN_NOISY_COPY_COUNT, _MAX_NOISE_VARIATION = 8, 0.03


def _compute_root_mean_square(differences: NDArray[np.float64]) -> float:
    return math.sqrt(float(np.square(differences).sum()) / len(differences))


def _find_copies(
    image: Vectors, bank_distances: NDArray[np.float32], others: list[Vectors]
) -> NDArray[np.bool_]:
    rows = image.astype(np.float64)
    distances = np.array(
        [_compute_root_mean_square(x - rows) if x.shape == rows.shape else np.inf for x in others]
    )
    is_aligned = distances <= _MAX_SPREAD_RATIO * _compute_root_mean_square(
        rows - rows.mean(axis=0)
    )
    bank_distance = _compute_root_mean_square(bank_distances.astype(np.float64))
    is_copy = is_aligned & (distances <= _MAX_COPY_RATIO * bank_distance)
    is_near = is_aligned & (distances <= _MAX_NOISY_COPY_RATIO * bank_distance)
    near = distances[is_near]
    is_noise = (
        len(near) >= _MIN_NOISY_COPY_COUNT and near.std() <= _MAX_NOISE_VARIATION * near.mean()
    )
    return np.asarray(is_near if is_noise else is_copy, np.bool_)


def has_too_few_images(
    parts: list[NDArray[np.intp]],
    distances: NDArray[np.float32],
    read_rows: Callable[[NDArray[np.intp]], Vectors],
) -> bool:
    """Each part lists its patches, as indices for `read_rows` and for `distances` to the bank."""
    samples = [
        np.sort(np.random.default_rng(0).permutation(part)[:_POSITION_COUNT]) for part in parts
    ]
    remaining = [(read_rows(sample), distances[sample]) for sample in samples]
    for _ in range(min(MIN_IMAGE_COUNT, len(parts)) - 1):
        if remaining:
            first, *others = remaining
            is_copy = _find_copies(*first, [rows for rows, _ in others])
            remaining = [item for item, flag in zip(others, is_copy, strict=True) if not flag]
    return not remaining
