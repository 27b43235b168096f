"""Tells whether the calibration parts cover each other far better than the bank does. No I/O.

That shows a young bank whose distances have no gap: it lacks most kinds of patch, or the kinds
overlap. journal/bugs/bank-lacking-most-patches-calibrates.md has the measurements.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.station.calibration.part_model import PartSummary
from refbank.system.blas import limit_blas_threads
from refbank.vectors import Vectors

_MAX_PROBED_PART_COUNT, _MAX_PEER_ROW_COUNT = 50, 2048
_PROBE_COUNT = 8  # A part contributes this many farthest patches, and this many random ones.
_ZERO_DISTANCE = 1e-6  # in spreads; above the rounding error of a float64 product
# Another part is an image of the same one if its patches are this near, relative to the part's own.
_MAX_COPY_RATIO = 0.8
# Where each position has its own kind of patch, all parts are that near. So if the bank lacks most
# of a part's patches, and most parts resemble it, a copy must be this near, in bank distances.
_MAX_DUPLICATE_RATIO = 0.02
# More parts cover each other better, so two limits grow with the logarithm of their count.
_MIN_SCALED_PART_COUNT = 19
_MIN_EXCESS_PER_LOG = 0.05  # in spreads
_MIN_RATIO_EXPONENT = 0.055
_MIN_UNCOVERED_DISTANCE = 0.7  # in spreads
_MIN_SCORE_RATIO = 1.9
# Of the distances to the third and the first peer, which is 1.9 in 2 dimensions, and 1.17 in 8.
_MAX_NEIGHBOR_RATIO, _NEIGHBOR_RATIO_EXPONENT = 1.45, 5.5
_MAX_OVERLAPPING_NEIGHBOR_RATIO = 1.125
# In any dimension, most patches are uncovered if their median distance is far above a low quantile,
# or far above the spread.
_COVERED_QUANTILE, _MIN_UNCOVERED_RATIO = 0.1, 8
# The bank has another extractor's features if a typical patch is this far from it, in spreads and
# in distances to the other parts. See journal/bugs/foreign-extractor-calibrates.md.
_MIN_FOREIGN_DISTANCE, _MIN_FOREIGN_RATIO = 1.15, 2.5
_MAX_BACKGROUND_DISTANCE = 0.1  # in median scores; nearer patches do not set the neighbor ratio
_MIN_UNIFORM_PATCH_COUNT = 16  # Fewer patches can be close together by chance.


@dataclass(frozen=True, kw_only=True)
class Probes:
    """Sampled patches. Each array is indexed by (part, farthest or random, probe)."""

    distances: NDArray[np.float64]  # to the bank
    peer_distances: NDArray[np.float64]  # to the nearest other part that is no copy
    third_peer_distances: NDArray[np.float64]
    spread: float  # the root mean square distance of the random probes from their mean
    part_count: int  # also those without probes


def measure_probes(
    parts: list[NDArray[np.intp]],
    distances: NDArray[np.float32],
    read_rows: Callable[[NDArray[np.intp]], Vectors],
) -> Probes:
    """Each part lists its patches, as indices for `distances` and `read_rows`."""
    rng, stride = np.random.default_rng(0), math.ceil(len(parts) / _MAX_PROBED_PART_COUNT)
    farthest = [np.resize(p[np.argsort(-distances[p])], _PROBE_COUNT) for p in parts[::stride]]
    indices = np.stack([farthest, [rng.choice(p, _PROBE_COUNT) for p in parts[::stride]]], axis=1)
    rows = read_rows(indices.ravel()).astype(np.float64)
    rows -= (center := rows.mean(axis=0))
    spread = math.sqrt(rows.reshape(*indices.shape, -1)[:, 1].var(axis=(0, 1)).sum())
    squares = np.empty((len(rows), len(parts)))
    for position, part in enumerate(parts):
        sample = np.sort(rng.permutation(part)[:_MAX_PEER_ROW_COUNT])
        peers = read_rows(sample) - center
        with limit_blas_threads():
            products = rows @ (-2 * peers.T)
        products += np.vecdot(peers, peers)
        products[indices.reshape(-1, 1) == sample] = np.inf
        squares[:, position] = products.min(axis=1)
    squares += np.vecdot(rows, rows)[:, None]
    squares[squares <= (_ZERO_DISTANCE * spread) ** 2] = 0
    nearest = []
    for position, matrix in enumerate(np.sqrt(squares).reshape(*indices.shape, -1)):
        own_distances = matrix[0, :, position * stride, None]
        is_copy = np.mean(matrix[0] <= _MAX_COPY_RATIO * own_distances, axis=0) > 0.5
        farthest_distances, random_distances = distances[indices[position]]
        if is_copy.mean() > 0.5 and np.median(random_distances) > _MIN_UNCOVERED_DISTANCE * spread:
            max_distances = _MAX_DUPLICATE_RATIO * farthest_distances[:, None]
            is_copy = np.mean(matrix[0] <= max_distances, axis=0) > 0.5
        is_copy[position * stride] = True
        ordered = np.sort(np.where(is_copy, np.inf, matrix))
        nearest.append(ordered.take([0, 2], axis=-1, mode="clip"))
    first, third = np.moveaxis(np.array(nearest), -1, 0)
    return Probes(
        distances=distances[indices].astype(np.float64),
        peer_distances=first,
        third_peer_distances=third,
        spread=spread,
        part_count=len(parts),
    )


def _compute_median_score(distances: NDArray[np.float64]) -> float:
    return float(np.median(distances.max(axis=(1, 2))))


def _compute_detection_limit(distances: NDArray[np.float64]) -> float:
    """Return the orthogonal offset with which a typical patch reaches a typical part's score."""
    squared_limit = _compute_median_score(distances) ** 2 - np.median(distances[:, 1]) ** 2
    return math.sqrt(max(squared_limit, 0))


def is_bank_sparse(probes: Probes, is_bank_full: Callable[[], bool]) -> bool:
    """Compare the distances to the bank with those after adding the other parts to it."""
    current, first, third = probes.distances, probes.peer_distances, probes.third_peer_distances
    grown = np.minimum(current, first)
    is_farthest, is_random = np.moveaxis((grown > 0) & np.isfinite(third), 1, 0)
    score, grown_score = _compute_median_score(current), _compute_median_score(grown)
    is_random = is_random & (current[:, 1] > _MAX_BACKGROUND_DISTANCE * score)
    min_distance = _MIN_UNCOVERED_DISTANCE * probes.spread
    if score <= min_distance or not (is_farthest.any() and is_random.any()):
        return False
    # In few dimensions, more rows shorten all distances although no kind of patch is missing.
    neighbor_ratio = np.median(third[:, 1][is_random] / first[:, 1][is_random])
    peer_distance = float(np.median(first[:, 1][is_random]))
    foreign_limit = max(_MIN_FOREIGN_DISTANCE * probes.spread, _MIN_FOREIGN_RATIO * peer_distance)
    if neighbor_ratio < _MAX_NEIGHBOR_RATIO and np.median(current[:, 1]) > foreign_limit:
        return True
    part_count = max(probes.part_count, _MIN_SCALED_PART_COUNT)
    min_excess = _MIN_EXCESS_PER_LOG * math.log(part_count) * probes.spread
    if score > max(_MIN_SCORE_RATIO * grown_score, grown_score + min_excess):
        covered, typical = np.quantile(current[:, 1], [_COVERED_QUANTILE, 0.5])
        if typical > max(_MIN_UNCOVERED_RATIO * min(covered, probes.spread), min_distance):
            return True
        is_explained = score <= neighbor_ratio**_NEIGHBOR_RATIO_EXPONENT * grown_score
        if neighbor_ratio < _MAX_NEIGHBOR_RATIO and not is_explained:
            return True
    if neighbor_ratio > _MAX_OVERLAPPING_NEIGHBOR_RATIO:
        return False
    limit, grown_limit = _compute_detection_limit(current), _compute_detection_limit(grown)
    if limit <= max(part_count**_MIN_RATIO_EXPONENT * grown_limit, grown_limit + min_excess):
        return False
    farthest_gain = np.median(current[:, 0][is_farthest] / grown[:, 0][is_farthest])
    typical_gain = np.median(current[:, 1][is_random] / grown[:, 1][is_random])
    return bool(farthest_gain > neighbor_ratio * typical_gain) and not is_bank_full()


def is_uncovered_blank(
    part: PartSummary, distances: NDArray[np.float32], other_parts: list[PartSummary]
) -> bool:
    """Return whether the patches of `part` and of another part are far nearer than the bank.

    `distances` are those of `part` to the bank. Blank frames are copies, which the probes ignore.
    """
    max_radius = float(np.median(distances)) / _MIN_UNCOVERED_RATIO

    def is_within_radius(summary: PartSummary) -> bool:
        square = np.square(summary.mean - part.mean).sum() + len(part.mean) * summary.spread**2
        return summary.patch_count >= _MIN_UNIFORM_PATCH_COUNT and math.sqrt(square) < max_radius

    return is_within_radius(part) and any(map(is_within_radius, other_parts))
