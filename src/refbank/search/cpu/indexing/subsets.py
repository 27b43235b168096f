"""Finds the rows of a stratum whose spread differs too much from the others' to share their cells.

A row's code error grows with its distance from its cell's center. Distant rows move that center
away from all others, and near-duplicates, as from a frozen camera, differ by less than the error.
The division affects speed, never results.
"""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from refbank.search.cpu.format.centers import CenterCodes
from refbank.search.cpu.format.partition import Indices
from refbank.search.cpu.indexing.statistics import (
    compute_squared_norms,
    get_quantile,
    group_rows,
    sample_rows,
)
from refbank.search.cpu.runtime.distances import compute_distances
from refbank.system.blas import limit_blas_threads
from refbank.vectors import Distances, Vectors

MIN_SUBSET_ROWS = 1024  # Verifying fewer rows costs a patch little.
MIN_SAMPLE_ROWS, MAX_SAMPLE_ROWS, ROWS_PER_SAMPLE = 32, 1024, 128
MIN_SUBSET_SAMPLE_ROWS = 3
DISTANT_RATIO = 8  # to the median distance from the median row
DUPLICATE_RATIO = 1 / 64  # to the median distance between two rows
DUPLICATE_RADIUS_RATIO = 4  # to the median distance between a subset's rows
# A larger bank that is mostly near-duplicates has tight clusters, which get cells of their own.
MAX_DUPLICATE_MAJORITY_ROWS = 200_000
_BLOCK_ROWS = 4096


def split_subsets(vectors: Vectors) -> list[Indices]:
    """Return the ascending row indices of each subset, with the largest subset first."""
    labels = label_duplicates(vectors)
    if len(vectors) > MAX_DUPLICATE_MAJORITY_ROWS and np.count_nonzero(labels) > len(labels) / 2:
        labels[:] = 0
    if len(others := np.flatnonzero(labels == 0)) >= MIN_SUBSET_ROWS:
        labels[others[_find_distant_rows(vectors, others)]] = labels.max() + 1
    return sorted(group_rows(labels)[1], key=len, reverse=True)


def label_duplicates(vectors: Vectors, min_spread: float = 0.0) -> Indices:
    """Return a positive label for the rows of each large set of near-duplicates, and else 0.

    `min_spread` is a typical distance among the other rows that `vectors` will join.
    """
    rows = np.arange(len(vectors))
    if len(rows) < MIN_SUBSET_ROWS:
        return np.zeros_like(rows)
    sample = _draw_sample(vectors, rows)
    offsets = sample - sample.mean(axis=0, dtype=np.float64)
    norms = compute_squared_norms(offsets)
    with limit_blas_threads():
        squares = norms[:, None] + norms - 2 * offsets @ offsets.T
    links = squares <= DUPLICATE_RATIO**2 * max(get_quantile(squares.ravel(), 0.5), min_spread**2)
    min_count = max(MIN_SUBSET_SAMPLE_ROWS, MIN_SUBSET_ROWS * len(sample) / len(rows))
    centers, radii = [], []
    while (counts := links.sum(axis=1)).max() >= min_count:
        members = np.flatnonzero(links[counts.argmax()])
        centers.append(sample[members[0]])
        spread = get_quantile(_measure_distances(sample, members[1:], centers[-1]), 0.5)
        radii.append(DUPLICATE_RADIUS_RATIO * spread)
        links[members], links[:, members] = False, False
    labels = np.zeros_like(rows)
    if centers:
        nearest, _ = CenterCodes.encode(np.array(centers)).find_nearest(vectors, 1)
        for number, (center, radius) in enumerate(zip(centers, radii, strict=True)):
            members = np.flatnonzero(nearest == number)
            labels[members[_measure_distances(vectors, members, center) <= radius]] = 1 + number
    return labels


def _find_distant_rows(vectors: Vectors, rows: Indices) -> NDArray[np.bool_]:
    """Return which of `rows` are distant, if a sample contains several that are."""
    sample = _draw_sample(vectors, rows)
    center = np.median(sample, axis=0)
    distances = _measure_distances(sample, np.arange(len(sample)), center)
    limit = DISTANT_RATIO * get_quantile(distances, 0.5)
    if np.count_nonzero(distances > limit) < MIN_SUBSET_SAMPLE_ROWS:
        return np.zeros(len(rows), np.bool_)
    return _measure_distances(vectors, rows, center) > limit


def _draw_sample(vectors: Vectors, rows: Indices) -> Vectors:
    count = min(max(len(rows) // ROWS_PER_SAMPLE, MIN_SAMPLE_ROWS), MAX_SAMPLE_ROWS)
    return sample_rows(vectors, rows, count)


def _measure_distances(vectors: Vectors, rows: Indices, center: Vectors) -> Distances:
    blocks = (vectors[block] for block in np.array_split(rows, 1 + len(rows) // _BLOCK_ROWS))
    return np.concatenate([compute_distances(b, np.broadcast_to(center, b.shape)) for b in blocks])
