"""Tells from the distances of the calibration parts whether the bank lacks normal patches. No I/O.

A kind of normal patch that the bank lacks scores like a defect. It differs from a stain in that it
recurs: in other calibration parts, or as a kind of which the bank has only one or two rows. The
number of such rare kinds predicts the number of missing kinds, as in the Good-Turing estimate.
journal/bugs/young-bank-calibration.md has the measurements behind the constants.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from typing import Any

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
# Few parts show no gap. But in many dimensions, where a third distance is usually near the first,
# no patch is rare by chance, so a gap can be assumed.
_MAX_USUAL_RATIO = 1.2
_ASSUMED_GAP_END = 2.0  # in lower quartiles of the parts' scores
_COUNT_TOLERANCE, _MIN_ISOLATED_COUNT = 0.8, 1.4
_MIN_RAISING_COUNT = 5  # of parts beyond a gap below the threshold; 5 of 19 are not set aside
_RAISED_THRESHOLD_SHARE = 0.5  # of the minimum, if an uncovered part has set the threshold


@dataclass(frozen=True, kw_only=True)
class FarthestPatches:
    """The farthest patches of some calibration parts. Each array has one item for each patch."""

    rows: Vectors
    part_indices: NDArray[np.intp]
    is_accepted: NDArray[np.bool_]  # Its part is no outlier.
    distances: NDArray[np.float32]
    third_distances: NDArray[np.float32]  # without its two nearest bank rows


def select_part_indices(indices: NDArray[np.intp]) -> list[int]:
    """Return evenly spaced items of `indices`: the parts that the checks of the bank use."""
    positions = np.linspace(0, len(indices) - 1, min(len(indices), _MAX_PART_COUNT))
    return [int(indices[round(position)]) for position in positions]


def select_farthest_patches(
    parts: list[NDArray[np.intp]], distances: NDArray[np.float32]
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the farthest patches of `parts`, and their other patches.

    A patch is an index into `distances`.
    """
    farthest, others = [], []
    for indices in parts:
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


def _compute_usual_ratio(patches: FarthestPatches) -> float:
    """Return the median ratio of the third and the first distance, or infinity if there is none."""
    first, third = patches.distances, patches.third_distances
    is_valid = np.isfinite(third) & (first > 0)
    return float(np.median(third[is_valid] / first[is_valid])) if is_valid.any() else math.inf


def _find_gap_ends(
    patches: FarthestPatches, other_distances: NDArray[np.float32]
) -> NDArray[np.float64]:
    third, usual_ratio = patches.third_distances, _compute_usual_ratio(patches)
    if math.isinf(usual_ratio):
        return np.empty(0)
    # In few dimensions, third distances are much larger anyway, which must not look like a gap.
    distances = np.sort(np.concatenate([third, usual_ratio * other_distances]))
    ends = third[np.isfinite(third)].max() * _GAP_END_FACTORS
    starts = ends / _GAP_RATIO
    below, start, end = np.searchsorted(distances, [starts / 2, starts, ends])
    is_gap = end - start + 1 < _MAX_GAP_SHARE * np.minimum(start - below, len(distances) - end)
    return np.asarray(ends[is_gap & (starts > _MIN_GAP_START * np.median(distances))])


def _has_rare_kinds(
    patches: FarthestPatches,
    nearest: NDArray[np.floating[Any]],
    gap_ends: Iterable[float],
    min_count: float,
    is_bank_full: Callable[[], bool],
) -> bool:
    """Return whether `min_count` parts have a rare or an uncovered patch beyond one of `gap_ends`.

    `nearest` is each patch's distance to a patch that shows that its kind is normal.
    """

    def count_parts(mask: NDArray[np.bool_]) -> int:
        return len(np.unique(patches.part_indices[mask]))

    third, deficits = patches.third_distances, []  # of uncovered parts, given the rare ones
    for end in gap_ends:
        is_rare = (third >= end) & (nearest < np.minimum(end / _GAP_RATIO, third / _MIN_RARE_RATIO))
        is_uncovered, rare_count = patches.distances >= end, count_parts(is_rare)
        if min(count_parts(is_rare | is_uncovered), rare_count / _MIN_RARE_SHARE) >= min_count:
            deficits.append(rare_count / _MAX_RARE_PER_UNCOVERED - count_parts(is_uncovered))
    deficit = min(deficits, default=math.inf)
    return deficit <= 0 or (deficit <= _UNCOVERED_COUNT_NOISE and not is_bank_full())


def is_bank_young(
    patches: FarthestPatches,
    other_distances: NDArray[np.float32],
    threshold: float,
    is_bank_full: Callable[[], bool],
) -> bool:
    """`other_distances` are those of the remaining patches of the same parts."""
    first, part_indices = patches.distances, patches.part_indices
    scores = [first[part_indices == index].max() for index in np.unique(part_indices)]
    affected_count = _MIN_AFFECTED_SHARE * len(scores)

    def has_gap(
        candidate: FarthestPatches,
        min_count: float = _MIN_AFFECTED_COUNT,
        max_end: float = math.inf,
    ) -> bool:
        ends = _find_gap_ends(candidate, other_distances)
        if len(ends := ends[ends <= max_end]) == 0:
            return False
        nearest = np.minimum(first, _compute_peer_distances(patches))
        min_count = max(affected_count, min_count)
        return _has_rare_kinds(candidate, nearest, ends, min_count, is_bank_full)

    # A full bank may have two rows of each kind, so that only its first distances have a gap.
    if has_gap(patches) or (has_gap(replace(patches, third_distances=first)) and is_bank_full()):
        return True
    if _compute_usual_ratio(patches) > _MAX_USUAL_RATIO:
        return False
    if has_gap(patches, _MIN_RAISING_COUNT, threshold):
        return True
    end = _ASSUMED_GAP_END * float(np.quantile(scores, 0.25))
    share = _RAISED_THRESHOLD_SHARE if threshold >= end else 1
    min_count = max(share * affected_count - _COUNT_TOLERANCE, _MIN_ISOLATED_COUNT)
    return _has_rare_kinds(patches, first, [end], min_count, is_bank_full)
