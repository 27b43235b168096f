"""Divides rows into strata of similar norm. The division affects speed, never results.

A camera with a wrong gain gives rows at another scale. In one partition with the normal rows, they
would take most of its clusters, widen its bounds and coarsen its codes.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from refbank.search.cpu.format.partition import Indices
from refbank.search.cpu.format.projection import ABSOLUTE_MARGIN, RELATIVE_MARGIN
from refbank.search.cpu.indexing.statistics import get_quantile
from refbank.vectors import Distances, Vectors

# A stratum has the norms between these multiples of its median.
MIN_NORM_RATIO, MAX_NORM_RATIO = 1 / 4, 3
# It keeps the tails of its distribution too, if they are small and end within this multiple.
MAX_TAIL_FRACTION, MAX_TAIL_RATIO = 0.002, 8
# Smaller norms share one stratum, because no bound tells such rows apart.
MIN_NORM = float(ABSOLUTE_MARGIN)
_BLOCK_ROWS = 4096


class NormRange(NamedTuple):
    """The least, the median and the largest result of `compute_norms` for some rows."""

    low: float
    median: float
    high: float

    @classmethod
    def measure(cls, norms: Distances) -> NormRange:
        return cls(float(norms.min()), get_quantile(norms, 0.5), float(norms.max()))

    def accept_norms(self, norms: Distances | float) -> NDArray[np.bool_]:
        """Return whether other rows with `norms` belong to the stratum of these rows."""
        median, clipped = max(self.median, MIN_NORM), np.maximum(norms, MIN_NORM)
        low = min(MIN_NORM_RATIO * median, max(self.low, median / MAX_TAIL_RATIO))
        high = max(MAX_NORM_RATIO * median, min(self.high, median * MAX_TAIL_RATIO))
        return np.asarray((low <= clipped) & (clipped <= high))

    def bound_distances(self, norms: Distances) -> Distances:
        """Return a lower bound on the distance from a patch with each of `norms` to any row."""
        gaps = np.maximum(self.low - norms, norms - self.high)
        # The margin covers both norms. It is relative to the larger one, which the gap is near.
        bounds: Distances = gaps - 8 * float(RELATIVE_MARGIN) * np.maximum(norms, self.low)
        return bounds


def compute_norms(rows: Vectors) -> Distances:
    """Return the norms with a relative error below 2 * `RELATIVE_MARGIN`, also near underflow."""
    norms: Distances = np.sqrt(np.einsum("ij,ij->i", rows, rows), dtype=np.float64)
    small = np.flatnonzero(norms < 1e-12)
    for start in range(0, len(small), _BLOCK_ROWS):
        block = small[start : start + _BLOCK_ROWS]
        norms[block] = np.linalg.norm(rows[block].astype(np.float64), axis=1)
    return norms


def split_strata(norms: Distances) -> list[Indices]:
    """Return the ascending row indices of each stratum, with the largest stratum first."""
    norms = np.maximum(norms, MIN_NORM)
    strata, pending = [], [np.arange(len(norms))] if len(norms) else []
    while pending:
        rows = pending.pop()
        ratios = norms[rows] / get_quantile(norms[rows], 0.5)
        is_below, is_above = ratios < MIN_NORM_RATIO, ratios > MAX_NORM_RATIO
        # A few small rows lie inside the stratum's bounds, however small they are.
        is_below &= is_below.mean() > MAX_TAIL_FRACTION
        is_above &= is_above.mean() > MAX_TAIL_FRACTION or ratios.max() > MAX_TAIL_RATIO
        strata.append(rows[~(is_below | is_above)])
        pending += [rows[is_outside] for is_outside in (is_below, is_above) if is_outside.any()]
    return sorted(strata, key=len, reverse=True)


def select_largest_stratum(vectors: Vectors) -> Vectors:
    """Return the rows of the largest stratum, without a copy if that is the only one."""
    strata = split_strata(compute_norms(vectors))
    return vectors[strata[0]] if len(strata) > 1 else vectors
