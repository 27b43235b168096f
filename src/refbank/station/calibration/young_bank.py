"""Tells from the distances of the calibration parts whether the bank lacks normal patches. No I/O.

A kind of normal patch that the bank lacks scores like a defect. It differs from a stain in that it
recurs: in other calibration parts, or as a kind of which the bank has only one or two rows. The
number of such rare kinds predicts the number of missing kinds, as in the Good-Turing estimate.
journal/bug-young-bank-calibration.md has the measurements behind the constants.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.vectors import Vectors

_MAX_PART_COUNT = 100  # Their farthest patches fit one request.
_FARTHEST_SHARE, _MAX_FARTHEST_COUNT = 0.02, 16  # of the patches of one part
# A gap is a nearly empty range of distances. It separates the kinds that the bank lacks.
_GAP_RATIO = 1.3  # of its end and its start
_MIN_GAP_START = 1.8  # in median distances
_MAX_GAP_SHARE = 0.3  # of the patches above it, and of those in the octave below it
_GAP_END_FACTORS = 1.04 ** -np.arange(120.0)  # of the largest distance; each one is tried
# A patch is rare if its third distance is beyond a gap, and this many times that to a neighbor.
_MIN_RARE_RATIO = 1.8
# Of the parts with a rare or an uncovered patch, on a young bank.
_MIN_AFFECTED_SHARE, _MIN_AFFECTED_COUNT = 0.19, 8
_MIN_RARE_SHARE = 0.7  # of that minimum, since uncovered patches alone may be stains
# With more rare than uncovered parts, the bank is coarse: a capacity or a budget limits its rows.
_MAX_RARE_PER_UNCOVERED = 15
_UNCOVERED_COUNT_NOISE = 3  # The calibration parts may lack so many uncovered ones by chance.


@dataclass(frozen=True, kw_only=True)
class FarthestPatches:
    """The farthest patches of some calibration parts. Each array has one item for each patch."""

    rows: Vectors
    part_indices: NDArray[np.intp]
    is_accepted: NDArray[np.bool_]  # Its part is no outlier.
    distances: NDArray[np.float32]
    third_distances: NDArray[np.float32]  # without its two nearest bank rows


def select_farthest_patches(
    parts: list[NDArray[np.intp]], distances: NDArray[np.float32]
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the farthest patches of evenly spaced `parts`, and the other patches of those parts.

    A patch is an index into `distances`.
    """
    farthest, others = [], []
    for position in np.linspace(0, len(parts) - 1, min(len(parts), _MAX_PART_COUNT)):
        indices = parts[round(position)]
        count = min(math.ceil(_FARTHEST_SHARE * len(indices)), _MAX_FARTHEST_COUNT)
        order = indices[np.argsort(-distances[indices])]
        farthest.append(order[:count])
        others.append(order[count:])
    return np.concatenate(farthest), np.concatenate(others)


def _compute_peer_distances(patches: FarthestPatches) -> NDArray[np.float64]:
    """Return the distance from each accepted patch to the nearest one of another accepted part."""
    rows = patches.rows - patches.rows.mean(axis=0, dtype=np.float64)
    norms, result = np.vecdot(rows, rows), np.full(len(rows), np.inf)
    for part_index in np.unique(patches.part_indices[patches.is_accepted]):
        is_own = patches.part_indices == part_index
        squares = norms[is_own, None] + norms - 2 * np.vecdot(rows[is_own, None], rows)
        result[is_own] = squares.min(axis=1, where=patches.is_accepted & ~is_own, initial=np.inf)
    return np.asarray(np.sqrt(np.maximum(result, 0)))


def _find_gap_ends(
    patches: FarthestPatches, other_distances: NDArray[np.float32]
) -> NDArray[np.float64]:
    first, third = patches.distances, patches.third_distances
    if not (is_valid := np.isfinite(third) & (first > 0)).any():
        return np.empty(0)
    # In few dimensions, third distances are much larger anyway, which must not look like a gap.
    usual_ratio = np.median(third[is_valid] / first[is_valid])
    distances = np.sort(np.concatenate([third, usual_ratio * other_distances]))
    ends = third[is_valid].max() * _GAP_END_FACTORS
    starts = ends / _GAP_RATIO
    below, start, end = np.searchsorted(distances, [starts / 2, starts, ends])
    is_gap = end - start + 1 < _MAX_GAP_SHARE * np.minimum(start - below, len(distances) - end)
    return np.asarray(ends[is_gap & (starts > _MIN_GAP_START * np.median(distances))])


def is_bank_young(
    patches: FarthestPatches, other_distances: NDArray[np.float32], is_bank_full: Callable[[], bool]
) -> bool:
    """`other_distances` are those of the remaining patches of the same parts."""

    def count_parts(mask: NDArray[np.bool_]) -> int:
        return len(np.unique(patches.part_indices[mask]))

    if len(gap_ends := _find_gap_ends(patches, other_distances)) == 0:
        return False
    part_count, third = len(np.unique(patches.part_indices)), patches.third_distances
    min_count = max(_MIN_AFFECTED_SHARE * part_count, _MIN_AFFECTED_COUNT)
    nearest = np.minimum(patches.distances, _compute_peer_distances(patches))
    deficits = []  # of uncovered parts, given the rare ones
    for end in gap_ends:
        is_rare = (third >= end) & (nearest < np.minimum(end / _GAP_RATIO, third / _MIN_RARE_RATIO))
        is_uncovered, rare_count = patches.distances >= end, count_parts(is_rare)
        if min(count_parts(is_rare | is_uncovered), rare_count / _MIN_RARE_SHARE) >= min_count:
            deficits.append(rare_count / _MAX_RARE_PER_UNCOVERED - count_parts(is_uncovered))
    deficit = min(deficits, default=math.inf)
    return deficit <= 0 or (deficit <= _UNCOVERED_COUNT_NOISE and not is_bank_full())
