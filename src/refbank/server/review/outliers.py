"""Measures how much of an upload is unlike a sample of the accepted rows. No I/O.

Distances are whitened, so noise stands out even at the scale of the features.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from refbank.banks.contributions import CHECKSUM_MULTIPLIERS
from refbank.vectors import Vectors

_MAX_DIMENSION = 256  # larger ones are projected at random, which bounds the cost
_MIN_ROW_COUNT = 64
_MIN_SAMPLE_ROW_COUNT = 16
_CALIBRATION_COUNT = 1024
_SHRINKAGE = 0.1  # share of the mean variance that is added on every axis
_QUANTILE = 0.9
# Multiples of the usual measures. An outlier exceeds both factors of either pair.
_FAR_FACTOR, _NORM_FACTOR = 1.75, 1.5
_NOISE_FACTOR, _MINOR_SHARE_FACTOR = 1.15, 1.75
_MODE_FACTOR = 1.6  # the radius of a mode
_RAW_NORM_FACTOR = 1.35
# Of the norms on the two halves of the axes, which is 1 for white noise. A tiny sample finds the
# high-variance axes less well, so more of a healthy row lies on the others.
_WHITE_NORM_RATIO, _TINY_WHITE_NORM_RATIO, _TINY_ROW_COUNT = 0.7, 0.8, 4096
_BLANK_NORM_FACTOR = 0.1  # of the first percentile of the accepted rows' norms
# Accepted rows that would be far themselves are a heavy tail, such as the edges in raw pixels, if
# their share is above that of the faulty rows that screening tolerates.
_MIN_TAIL_SHARE, _MIN_TAIL_ROW_COUNT, _TAIL_PROBE_COUNT = 0.015, 8, 2048
# By which the far rows of an upload may exceed its measures; and by which they may
# fall short of those, or differ in their share.
_TAIL_FACTOR, _TAIL_TOLERANCE = 1.1, 2.0
_MAX_COORDINATE = 1e15  # keeps squared distances finite in float32


def _compute_squared_distances(first: Vectors, second: Vectors) -> Vectors:
    squares: Vectors = first @ second.T
    squares *= -2
    squares += np.einsum("ij,ij->i", second, second)
    squares += np.einsum("ij,ij->i", first, first)[:, None]
    return squares


def _compute_norms(rows: NDArray[Any]) -> NDArray[np.float64]:
    norms: NDArray[np.float64] = np.sqrt(np.einsum("ij,ij->i", rows, rows, dtype=np.float64))
    return norms


def _remove_duplicates(samples: list[Vectors]) -> list[Vectors]:
    """Keep each row's first occurrence. A repeated row would make the usual distance 0."""
    words = np.concatenate(samples).view(np.uint32)
    # An error of this 64-bit hash would only omit a row. A loop in Python would hold the GIL.
    hashes = np.einsum("ij,j->i", words, CHECKSUM_MULTIPLIERS[: words.shape[1]])
    is_first = np.zeros(len(words), np.bool_)
    is_first[np.unique(hashes, return_index=True)[1]] = True
    masks = np.split(is_first, np.cumsum(list(map(len, samples)))[:-1])
    return [sample[mask] for sample, mask in zip(samples, masks, strict=True)]


def _compute_lower_median(values: Sequence[Any]) -> float:
    return float(np.quantile(values, 0.5, method="lower"))


def select_evenly(rows: NDArray[Any], count: int) -> NDArray[Any]:
    """Return at most `count` of `rows`, from all parts of the array, in their order."""
    if len(rows) <= count:
        return rows
    selected: NDArray[Any] = rows[np.sort(np.random.default_rng(0).choice(len(rows), count, False))]
    return selected


@dataclass(frozen=True)
class _Whitening:
    center: NDArray[np.float64]
    matrix: NDArray[np.float64]
    deviations: NDArray[np.float64]  # by which each whitened axis was divided, ascending

    @classmethod
    def fit(cls, samples: list[Vectors]) -> _Whitening:
        """Ignore the rows that are far outside of the sample with the median spread."""
        centers = [np.median(sample, axis=0).astype(np.float64) for sample in samples]
        spreads = [
            float(np.quantile(_compute_norms(sample - center), _QUANTILE))
            for sample, center in zip(samples, centers, strict=True)
        ]
        index = spreads.index(_compute_lower_median(spreads))
        rows = np.concatenate(samples) - (center := centers[index])
        rows = rows[_compute_norms(rows) <= 3 * spreads[index]]
        dimension = min(len(center), _MAX_DIMENSION)
        projection = np.eye(dimension)
        if dimension < len(center):
            projection = np.random.default_rng(0).standard_normal((len(center), dimension))
            rows = rows @ projection
        variances, axes = np.linalg.eigh(rows.T @ rows / len(rows))
        # The second term keeps a small sample's missing directions from being magnified.
        variances += (_SHRINKAGE + dimension / len(rows)) * (variances.mean() or 1.0)
        return cls(center, projection @ axes / np.sqrt(variances), np.sqrt(variances))

    def transform_rows(self, rows: Vectors) -> Vectors:
        coordinates = np.clip((rows - self.center) @ self.matrix, -_MAX_COORDINATE, _MAX_COORDINATE)
        whitened: Vectors = coordinates.astype(np.float32)
        return whitened


def _split_norms(rows: NDArray[Any]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return each row's norm on the low-variance half of the axes, and on the other half."""
    half = rows.shape[1] // 2
    return _compute_norms(rows[:, :half]), _compute_norms(rows[:, half:])


def _compute_minor_shares(rows: Vectors) -> NDArray[np.float64]:
    """Return the share of each whitened row's square that lies on the low-variance axes."""
    minor_norms, major_norms = _split_norms(rows)
    return (minor_norms / np.maximum(major_norms, 1.0)) ** 2


class Measures(NamedTuple):
    """Of whitened rows, or their usual values."""

    distance: Any  # to the nearest reference row
    norm: Any
    minor_share: Any


@dataclass(frozen=True)
class Outliers:
    """Among an upload's probes."""

    is_outlier: NDArray[np.bool_]
    is_blank: NDArray[np.bool_]  # close to zero, as no accepted row is
    distance_ratios: NDArray[np.float64]  # to the usual distance; 0 for a row that needs none
    mode_sizes: NDArray[np.int64]  # of groups of outliers that are close to each other


def _compute_distances(rows: Vectors, *references: Vectors) -> NDArray[np.float64]:
    squares = [_compute_squared_distances(rows, r).min(axis=1, initial=np.inf) for r in references]
    distances: NDArray[np.float64] = np.sqrt(np.maximum(np.min(squares, axis=0), 0, dtype=float))
    return distances


def _measure_halves(rows: Vectors, halves: list[range], probe_count: int) -> NDArray[np.float64]:
    """Return the Measures at _QUANTILE of each range of `rows`, against all other rows."""
    quantiles, squared_norms = [], np.einsum("ij,ij->i", rows, rows)
    for half in halves:
        probes = select_evenly(rows[half.start : half.stop], probe_count)
        squares = rows @ (-2 * probes).T
        squares += squared_norms[:, None]
        squares[half.start : half.stop] = np.inf
        nearest = squares.min(axis=0) + np.einsum("ij,ij->i", probes, probes)
        distances = np.sqrt(np.maximum(nearest, 0, dtype=np.float64))
        measures = Measures(distances, _compute_norms(probes), _compute_minor_shares(probes))
        quantiles.append(np.quantile(measures, _QUANTILE, axis=1))
    return np.array(quantiles)


def _find_far_rows(measures: Measures, usual: Measures, margin: float) -> NDArray[np.bool_]:
    """A rare cluster that the sample lacks is far from its rows, but has a usual norm."""
    is_far: NDArray[np.bool_] = measures.distance > margin * _FAR_FACTOR * usual.distance
    return is_far & np.asarray(measures.norm > margin * _NORM_FACTOR * usual.norm, np.bool_)


class _Tail(NamedTuple):
    """The far rows among some rows: their share, and their measures at _QUANTILE."""

    share: float = 0.0
    distance: float = 0.0
    norm: float = 0.0

    def is_like(self, accepted: _Tail) -> bool:
        limits = np.multiply(accepted, (_TAIL_TOLERANCE, _TAIL_FACTOR, _TAIL_FACTOR))
        return bool(((np.divide(accepted, _TAIL_TOLERANCE) <= self) & (limits >= self)).all())


def _summarize_tail(measures: Measures, usual: Measures, row_count: int) -> _Tail:
    if not (is_far := _find_far_rows(measures, usual, 1.0)).any():
        return _Tail()
    distance, norm, _ = np.quantile(np.array(measures)[:, is_far], _QUANTILE, axis=1)
    return _Tail(np.count_nonzero(is_far) / row_count, distance, norm)


def _measure_accepted_tail(rows: Vectors, sample: range, usual: Measures) -> _Tail:
    """Measure each row of `sample` against all other `rows`. A light tail counts as none."""
    probe_indices = select_evenly(np.array(sample), _TAIL_PROBE_COUNT)
    indices = probe_indices[_compute_norms(rows[probe_indices]) > _NORM_FACTOR * usual.norm]
    if len(indices) < _MIN_TAIL_ROW_COUNT:
        return _Tail()
    squares = _compute_squared_distances(probes := rows[indices], rows)
    squares[np.arange(len(indices)), indices] = np.inf
    distances = np.sqrt(np.maximum(squares.min(axis=1), 0, dtype=np.float64))
    measures = Measures(distances, _compute_norms(probes), _compute_minor_shares(probes))
    tail = _summarize_tail(measures, usual, len(probe_indices))
    min_share = max(_MIN_TAIL_SHARE, _MIN_TAIL_ROW_COUNT / len(probe_indices))
    return tail if tail.share >= min_share else _Tail()


@dataclass(frozen=True)
class Reference:
    """A sample of accepted rows, and the measures that are usual for them."""

    whitening: _Whitening
    rows: Vectors  # whitened
    usual: Measures
    usual_raw_norm: float  # from the center, without whitening
    tail: _Tail
    blank_norm: float
    sample_count: int
    is_preliminary: bool

    @classmethod
    def fit(cls, samples: list[Vectors], *, is_preliminary: bool) -> Reference | None:
        """Return None if `samples` have too few distinct rows.

        Each sample is of other stations, in ledger order, and has one vote on what is usual. So a
        faulty station does not decide that, however many rows it has.
        """
        samples = [
            rows for rows in _remove_duplicates(samples) if len(rows) >= _MIN_SAMPLE_ROW_COUNT
        ]
        if sum(map(len, samples)) < _MIN_ROW_COUNT:
            return None
        # Each half of a sample stands in for an upload, and the more unusual one counts. In rows of
        # whole images that is the newer half, which has no part in the whitening. In a summary,
        # whose rows are in farthest-first order, it is the older one.
        whitening = _Whitening.fit([sample[: len(sample) // 2] for sample in samples])
        rows = whitening.transform_rows(np.concatenate(samples))
        halves = [
            range(start, stop)
            for sample, end in zip(samples, np.cumsum(list(map(len, samples))), strict=True)
            for start, stop in pairwise([end - len(sample), end - len(sample) // 2, end])
        ]
        quantiles = _measure_halves(rows, halves, _CALIBRATION_COUNT // len(samples))
        votes = np.maximum(quantiles[::2], quantiles[1::2])
        usual = Measures(*map(_compute_lower_median, zip(*votes, strict=True)))
        # In few dimensions, the distance to the nearest row is about 0.
        usual = usual._replace(distance=max(usual.distance, 0.1 * usual.norm, 0.01))
        norms = [np.quantile(_compute_norms(sample), 0.01) for sample in samples]
        blank_norm = _BLANK_NORM_FACTOR * _compute_lower_median(norms)
        splits = np.split(rows * whitening.deviations, np.cumsum(list(map(len, samples)))[:-1])
        raw_norms = [np.quantile(_compute_norms(split), _QUANTILE) for split in splits]
        ranges = [range(*ends) for ends in pairwise(np.cumsum([0, *map(len, samples)]))]
        tails = [_measure_accepted_tail(rows, sample_range, usual) for sample_range in ranges]
        return cls(
            whitening,
            rows,
            usual,
            _compute_lower_median(raw_norms),
            _Tail(*map(_compute_lower_median, zip(*tails, strict=True))),
            blank_norm,
            len(samples),
            is_preliminary,
        )

    def find_blank_rows(self, rows: Vectors) -> NDArray[np.bool_]:
        return _compute_norms(rows) < self.blank_norm

    def find_outliers(self, probes: Vectors, neighbors: Vectors, margin: float) -> Outliers:
        """Accepted `neighbors` count as reference rows. `margin` >= 1 raises the limits.

        The rows of few images span few directions, and whitening magnifies a new image's others.
        So against a preliminary reference, an outlier must stand out without whitening too.
        """
        rows, usual = self.whitening.transform_rows(probes), self.usual
        measures = Measures(np.zeros(len(rows)), _compute_norms(rows), _compute_minor_shares(rows))
        # No other row is an outlier at any distance, so a healthy upload needs almost no search.
        is_unusual = measures.norm > _NORM_FACTOR * usual.norm
        is_unusual |= measures.minor_share > _MINOR_SHARE_FACTOR * usual.minor_share
        if is_unusual.any():
            references = (self.rows, self.whitening.transform_rows(neighbors))
            measures.distance[is_unusual] = _compute_distances(rows[is_unusual], *references)
        is_far = _find_far_rows(measures, usual, margin)
        if _summarize_tail(measures, usual, len(rows)).is_like(self.tail):
            is_far &= measures.distance > _TAIL_FACTOR * self.tail.distance
        is_noise = measures.distance > _NOISE_FACTOR * usual.distance
        is_noise &= measures.minor_share > margin * _MINOR_SHARE_FACTOR * usual.minor_share
        is_outlier = is_far | is_noise
        if self.is_preliminary:
            raw_rows = rows * self.whitening.deviations
            minor_norms, major_norms = _split_norms(raw_rows)
            is_large = _compute_norms(raw_rows) > _RAW_NORM_FACTOR * self.usual_raw_norm
            is_tiny = len(self.rows) < _TINY_ROW_COUNT
            ratio = _TINY_WHITE_NORM_RATIO if is_tiny else _WHITE_NORM_RATIO
            is_outlier &= is_large | (minor_norms > ratio * major_norms)
        remaining, mode_sizes = rows[is_outlier], []
        while len(remaining):
            is_covered = _compute_norms(remaining - remaining[0]) <= _MODE_FACTOR * usual.distance
            remaining = remaining[~is_covered]
            mode_sizes.append(np.count_nonzero(is_covered))
        return Outliers(
            is_outlier,
            self.find_blank_rows(probes),
            measures.distance / usual.distance,
            np.array(mode_sizes, np.int64),
        )
