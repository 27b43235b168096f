"""Decides how near a row must be to a removed row to count as its copy. No I/O.

A removal includes normal rows too, which have neighbors in every upload. So only a row that is far
from all live rows can be a copy. journal/bugs/removed-defect-returns-through-a-copy.md has the
error rates of these constants.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.server.review.outliers import select_evenly
from refbank.vectors import Distances, Vectors

MIN_SAMPLE_COUNT, _PROBE_COUNT = 16, 512
_BLOCK_SIZE, _MIN_BLOCK_ROW_COUNT = 2**18, 64  # distances in memory at one time
_MIN_OUTLIER_FACTOR = 1.5  # of the usual distance
# Rows of a rare but normal cluster are farther apart than both of these radii.
_USUAL_DISTANCE_SHARE, _MIN_NOVELTY_SHARE = 0.2, 0.05
_MAX_NOVELTY_SHARE = 0.5  # if the live rows have no rare clusters
_PAIR_MARGIN = 0.6  # keeps the closest isolated pair of live rows well outside of the radius
_MAX_SAMPLED_COPY_COUNT = 8  # of one removed row
_SUSPECT_DISTANCE_SHARE = 0.6
# Of the usual distance, which is also that between the rows of a rare but normal cluster.
EARLIER_COPY_RADIUS_SHARE = 0.7
VARIANT_ROW_COUNT = 32  # So many similar removed rows may be a normal variant of the part.


def list_neighbors(
    rows: Vectors, references: Vectors, count: int
) -> tuple[Distances, NDArray[np.intp]]:
    """Return the distances and indices of the `count` nearest references, as (rank, row)."""
    distances, indices = np.full((count, len(rows)), np.inf), np.zeros((count, len(rows)), np.intp)
    if len(references) == 0 or len(rows) == 0:
        return distances, indices
    center = np.median(select_evenly(references, _PROBE_COUNT), axis=0).astype(np.float64)
    centered = references - center
    half_squares = np.einsum("ij,ij->i", centered, centered) / 2
    step = max(_BLOCK_SIZE // max(centered.shape), _MIN_BLOCK_ROW_COUNT)
    for start in range(0, len(rows), step):
        block = rows[part := slice(start, start + step)] - center
        similarities = block @ centered.T
        similarities -= half_squares
        for rank in range(min(count, len(references))):
            indices[rank, part] = nearest = similarities.argmax(axis=1)
            distances[rank, part] = np.linalg.norm(block - centered[nearest], axis=1)
            similarities[np.arange(len(block)), nearest] = -np.inf
    return distances, indices


def find_neighbors(
    rows: Vectors, references: Vectors, rank: int = 1
) -> tuple[Distances, NDArray[np.intp]]:
    """Return the distance to each row's `rank`-th nearest reference, or infinity, and its index."""
    distances, indices = list_neighbors(rows, references, rank)
    return distances[-1], indices[-1]


def find_possible_copies(sample: Vectors, removed_rows: Vectors) -> NDArray[np.bool_]:
    """Return a mask of the live rows that may be copies, which must not make a defect look normal.

    Such a row is unusually near a removed row, or is isolated apart from that and a few other
    copies. If many are isolated, they are rare normal clusters, which the rule must see.
    """
    if len(sample) < MIN_SAMPLE_COUNT:
        return np.zeros(len(sample), np.bool_)
    neighbor_distances = list_neighbors(sample, sample, _MAX_SAMPLED_COPY_COUNT + 1)[0]
    isolations, usual = neighbor_distances[-1], np.median(neighbor_distances[1])
    distances = find_neighbors(sample, removed_rows)[0]
    is_isolated = isolations > _MIN_OUTLIER_FACTOR * np.median(isolations)
    is_isolated &= distances < _MAX_NOVELTY_SHARE * isolations
    if is_isolated.sum() > VARIANT_ROW_COUNT:
        is_isolated &= distances < _MIN_NOVELTY_SHARE * isolations
    is_near = distances < _SUSPECT_DISTANCE_SHARE * min(usual, np.median(distances))
    return np.asarray(is_near | is_isolated, np.bool_)


@dataclass(frozen=True)
class CopyRule:
    """A row's *novelty* is its distance to the nearest live row."""

    min_novelty: float = np.inf  # of an outlier
    min_radius: float = 0.0
    novelty_share: float = 0.0
    max_radius: float = np.inf  # that `novelty_share` gives

    @classmethod
    def fit(cls, sample: Vectors, max_radius_share: float | None = None) -> CopyRule:
        """`sample` has live rows in ledger order. Without enough of them, no row is an outlier."""
        sample = sample + 0.0  # -0.0 gets the bytes of 0.0
        sample = sample[list({row.tobytes(): i for i, row in enumerate(sample)}.values())]
        if len(sample) < MIN_SAMPLE_COUNT:
            return cls()
        older, newer = np.array_split(sample, 2)
        usual = float(np.median(find_neighbors(select_evenly(newer, _PROBE_COUNT), older)[0]))
        first, second, fourth, eighth = list_neighbors(sample, sample, 9)[0][[1, 2, 4, 8]]
        # With few degrees of freedom, distances vary widely, and rows are near by chance.
        growth = min(float(np.median(eighth / np.where(fourth > 0, fourth, np.inf))), 2.0)
        min_novelty = usual * max(growth**8 / 2, _MIN_OUTLIER_FACTOR)
        is_isolated = second > _MIN_OUTLIER_FACTOR * usual
        pair_share = float(np.min(first[is_isolated] / second[is_isolated], initial=1.0))
        return cls(
            min_novelty,
            _USUAL_DISTANCE_SHARE * usual,
            min(_PAIR_MARGIN * pair_share**1.5, _MAX_NOVELTY_SHARE),
            np.inf if max_radius_share is None else max_radius_share * usual,
        )

    def compute_radii(
        self, novelties: Distances, variant_distances: Distances | float = np.inf
    ) -> Distances:
        """Return each row's distance to a removed row below which it is a copy.

        `variant_distances` are those to the VARIANT_ROW_COUNT-th nearest removed row.
        """
        novelties = np.where(np.isfinite(novelties), novelties, 0.0)
        radii = self.novelty_share * np.minimum(novelties, variant_distances)
        min_radii = np.maximum(_MIN_NOVELTY_SHARE * novelties, self.min_radius)
        # No normal cluster is so far out that its `min_radii` exceed `max_radius`.
        max_radii = np.where(min_radii > self.max_radius, np.inf, self.max_radius)
        radii = np.clip(radii, min_radii, max_radii)
        return np.where(novelties > self.min_novelty, radii, 0.0)
