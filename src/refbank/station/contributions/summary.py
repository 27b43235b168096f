"""Farthest-first selection among the uncovered patches, in bounded memory."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.compute.threads import map_in_threads
from refbank.coreset import extend_greedy
from refbank.search import ExactIndex, search_indexes
from refbank.station.contributions.background_threads import use_background_threads
from refbank.station.contributions.reference_set import (
    PatchOrigins,
    PatchState,
    ReferenceSet,
    Segment,
    create_patch_origins,
)
from refbank.system.memory import read_available_memory_bytes
from refbank.vectors import Vectors

POOL_BYTES = 128 * 2**20  # of the candidates that one greedy run sees, at least
# Each pass reads all candidates, and a pool of few wide rows needs many passes.
_WIDE_POOL_ROW_COUNT = 2**17
_MAX_POOL_BYTES = 2**30
_MAX_POOL_MEMORY_SHARE = 0.25  # of the available memory
_POOL_ROWS_PER_SELECTION = 32
_SEARCH_BYTES = 32 * 2**20
_FLOAT32_ERROR = 2e-6  # a score's relative error, and its rounding to float32

Indices = NDArray[np.intp]


def choose_pool_size(dimension: int, available_bytes: int) -> int:
    """Return the number of candidates that one greedy run may hold in memory."""
    row_bytes = 4 * dimension
    limit_bytes = min(_MAX_POOL_BYTES, int(_MAX_POOL_MEMORY_SHARE * available_bytes))
    return max(POOL_BYTES // row_bytes, min(_WIDE_POOL_ROW_COUNT, limit_bytes // row_bytes))


@dataclass(frozen=True)
class _SegmentRange:
    """The candidates start:stop belong to the segment `array_id`."""

    array_id: int
    batch_id: int
    start: int
    stop: int
    covered_radius: float  # of its other withheld patches


class Candidates:
    """The withheld patches that the bank does not cover. Their vectors stay on disk."""

    def __init__(
        self,
        reference_set: ReferenceSet,
        array_ids: list[int],
        threshold: float,
        dimension: int,
        thread_count: int,
    ) -> None:
        self._reference_set, self._threshold, self._dimension = reference_set, threshold, dimension
        self._thread_count = thread_count
        self._ranges: list[_SegmentRange] = []
        row_indices, distances = [np.empty(0, np.intp)], [np.empty(0, np.float32)]
        for segment in reference_set.read_segments(array_ids):
            uncovered = segment.find_withheld(threshold)
            withheld = segment.coverage["distance"][segment.find_withheld()]
            radius = float(withheld[withheld <= threshold].max(initial=0.0))
            start = self._ranges[-1].stop if self._ranges else 0
            self._ranges.append(
                _SegmentRange(
                    segment.array_id, segment.batch_id, start, start + len(uncovered), radius
                )
            )
            row_indices.append(uncovered)
            distances.append(segment.coverage["distance"][uncovered])
        self._starts = np.array([item.start for item in self._ranges], np.intp)
        self._row_indices = np.concatenate(row_indices)
        # To the nearest known bank row or kept point: an upper bound on the exact distance.
        self._distances = np.concatenate(distances)
        self._selected = np.empty(0, np.intp)

    def find_uncovered(self) -> Indices:
        return np.flatnonzero(self._distances > self._threshold)

    def _split_by_segment(self, indices: Indices) -> Iterator[tuple[int, Indices]]:
        """Yield the array ID and its share of the ascending `indices`."""
        parts = np.split(indices, np.searchsorted(indices, self._starts[1:]))
        for item, part in zip(self._ranges, parts, strict=False):
            if len(part):
                yield item.array_id, part

    def _read_vectors(self, indices: Indices) -> tuple[Indices, Vectors]:
        """Return the ascending `indices` with their vectors. Unreadable candidates are dropped."""
        vectors = np.empty((len(indices), self._dimension), np.float32)

        def read_segment(item: tuple[int, Indices]) -> None:
            array_id, part = item
            patches = self._reference_set.read_patches(array_id, self._row_indices[part])
            if patches is None:
                self._distances[part] = -1.0
            else:
                start = np.searchsorted(indices, part[0])
                vectors[start : start + len(part)] = patches

        map_in_threads(read_segment, list(self._split_by_segment(indices)), self._thread_count)
        is_readable = self._distances[indices] >= 0
        return indices[is_readable], vectors if is_readable.all() else vectors[is_readable]

    def cover_with(self, points: Vectors) -> None:
        """Lower the distances of the uncovered candidates to those to the kept `points`."""
        self._lower_distances(self.find_uncovered(), points)

    def _lower_distances(self, uncovered: Indices, points: Vectors) -> None:
        if len(uncovered) == 0 or len(points) == 0:
            return
        chunk_size = _SEARCH_BYTES // (4 * self._dimension)
        with use_background_threads(self._thread_count):
            index = ExactIndex.build(
                points, thread_count=self._thread_count, expected_query_count=len(uncovered)
            )
            for start in range(0, len(uncovered), chunk_size):
                indices, vectors = self._read_vectors(uncovered[start : start + chunk_size])
                bounds = self._distances[indices].astype(np.float64)
                distances, _ = search_indexes(
                    [index], vectors, upper_bounds=bounds, thread_count=self._thread_count
                )
                self._distances[indices] = np.minimum(bounds, distances)

    def _choose_pool(self, uncovered: Indices, pool_size: int) -> Indices:
        """Return the farthest candidates and an even sample, which keeps every mode in view."""
        if len(uncovered) <= pool_size:
            return uncovered
        half_size = pool_size // 2
        farthest = np.argpartition(self._distances[uncovered], -half_size)[-half_size:]
        sample = np.linspace(0, len(uncovered) - 1, half_size).astype(np.intp)
        return uncovered[np.union1d(farthest, sample)]

    def _select_from_pool(
        self, pool: Indices, min_count: int, max_count: int, radius: float
    ) -> Vectors:
        """Select beyond `radius`, and beyond the threshold until `min_count` are selected.

        Return the selected vectors. The pool's memory is free again afterwards.
        """
        with use_background_threads(self._thread_count):
            indices, vectors = self._read_vectors(pool)
            distances = self._distances[indices].astype(np.float64)
            selected = np.empty(0, np.intp)
            for count, threshold in (max_count, radius), (min_count, self._threshold):
                if len(selected) < count and (distances > threshold).any():
                    count -= len(selected)
                    result = extend_greedy(
                        vectors, distances, count, threshold, thread_count=self._thread_count
                    )
                    distances = result.distances
                    selected = np.concatenate([selected, result.selected_indices])
        self._distances[indices] = distances
        self._selected = np.concatenate([self._selected, indices[selected]])
        return vectors[selected]

    def select_farthest(self, max_count: int) -> tuple[Vectors, PatchOrigins]:
        """Select until all candidates are covered or `max_count` are selected.

        Return their vectors and origins. The order is exactly farthest-first if the uncovered
        candidates fit in the pool. Otherwise each pass selects from a pool, for at least as long
        as its order is exact, and then updates the others.
        """
        pool_size = choose_pool_size(self._dimension, read_available_memory_bytes())
        selections = [np.empty((0, self._dimension), np.float32)]
        while (count := max_count - len(self._selected)) and len(
            uncovered := self.find_uncovered()
        ):
            pool = self._choose_pool(uncovered, pool_size)
            others = np.setdiff1d(uncovered, pool, assume_unique=True)
            radius = float(self._distances[others].max(initial=self._threshold))
            min_count = min(count, pool_size // _POOL_ROWS_PER_SELECTION)
            selections.append(self._select_from_pool(pool, min_count, count, radius))
            self._lower_distances(others, selections[-1])
        segment_indices = np.searchsorted(self._starts, self._selected, "right") - 1
        origins = create_patch_origins(0, self._selected)
        for index in np.unique(segment_indices):
            item, is_member = self._ranges[index], segment_indices == index
            origins[is_member] = self._reference_set.find_origins(
                item.batch_id, item.array_id, self._row_indices[self._selected[is_member]]
            )
        return np.concatenate(selections), origins

    def read_segments(self, covered: Indices) -> Iterator[Segment]:
        """Yield the segments as if the kept points nearest to `covered` were already bank rows."""
        parts = dict(self._split_by_segment(covered))
        for segment in self._reference_set.read_segments(item.array_id for item in self._ranges):
            if (part := parts.get(segment.array_id)) is not None:
                coverage, rows = segment.coverage, self._row_indices[part]
                # Another station's point may replace a kept one, however isolated it is now.
                coverage["fallback_distance"][rows] = np.minimum(
                    coverage["distance"][rows], self._distances[part] + self._threshold
                )
                coverage["distance"][rows], coverage["is_novel"][rows] = (
                    self._distances[part],
                    False,
                )
            yield segment

    def record_selection(self) -> float:
        """Mark the selected patches as sent. Return the residual radius of all the others.

        The next selection continues from this one.
        """
        for array_id, part in self._split_by_segment(np.sort(self._selected)):
            self._reference_set.set_state(array_id, self._row_indices[part], PatchState.SENT)
        self._selected = np.empty(0, np.intp)
        residual_radius = 0.0
        for item in self._ranges:
            distances = self._distances[item.start : item.stop]
            radius = float(distances.max(initial=item.covered_radius)) * (1 + _FLOAT32_ERROR)
            waiting_count = int(np.count_nonzero(distances > self._threshold))
            self._reference_set.record_summary(item.array_id, waiting_count, radius)
            if (distances < 0).any():  # They were uncovered, but unreadable.
                self._reference_set.mark_incomplete([item.batch_id])
            residual_radius = max(residual_radius, radius)
        return residual_radius
