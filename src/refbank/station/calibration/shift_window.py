"""Detects that consecutive parts differ from the calibration parts in one direction. No I/O."""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from refbank.station.calibration.part_model import MAX_PART_DISTANCE

# For the mean offset of the newest parts. Short windows find a large shift early.
_MAX_DISTANCE_BY_PART_COUNT = {10: 1.6, 20: 1.4, 50: 1.2}
WINDOW_PART_COUNT = max(_MAX_DISTANCE_BY_PART_COUNT)
_RECOVERY_RATIO = 0.9  # of the limits; without it, a borderline shift would start and end often


class ShiftWindow:
    """Holds the `PartModel.compute_offset` of the newest parts. Not thread-safe."""

    def __init__(self, dimension: int, has_shift: bool = False) -> None:
        """An initial shift ends only once a full window contradicts it."""
        self._offsets = np.zeros((WINDOW_PART_COUNT, dimension), np.float32)  # newest first
        self._part_count, self._min_recovery_count = 0, WINDOW_PART_COUNT * has_shift
        self.has_shift = has_shift

    def add_offset(self, offset: NDArray[np.float64]) -> list[int]:
        """Return the ages of the parts that make up a shift, if there is one; 0 is this part."""
        self._offsets[1:] = self._offsets[:-1]
        # Clipping keeps a few extreme parts from being a shift.
        self._offsets[0] = offset / max(1.0, float(np.linalg.norm(offset)) / MAX_PART_DISTANCE)
        self._part_count += 1
        ratio, ages = _RECOVERY_RATIO if self.has_shift else 1.0, set()
        for part_count, max_distance in _MAX_DISTANCE_BY_PART_COUNT.items():
            if part_count <= self._part_count:
                offsets = self._offsets[:part_count]
                mean = np.einsum("ij->j", offsets) / part_count
                if (distance := np.linalg.norm(mean)) > ratio * max_distance:
                    is_nearer_to_mean = np.einsum("ij,j->i", offsets, mean) > distance**2 / 2
                    ages.update(np.flatnonzero(is_nearer_to_mean).tolist())
        self.has_shift = bool(ages) or self._part_count < self._min_recovery_count
        return sorted(ages)
