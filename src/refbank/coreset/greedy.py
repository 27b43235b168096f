"""Exact farthest-first selection in batches.

Rows are ordered by priority: larger distance first, then lower index. Distances only decrease,
so while some row of a highest-priority subset still outranks the best row outside that subset,
the next selections lie in the subset and depend on it alone. The subset is solved recursively,
and the remaining rows are then updated by one search against all of its selections. The output
equals that of the one-row-at-a-time loop bit for bit.

Late in a long selection, most rows of a subset are farther from all its other rows than the
subset's largest distance. Such an isolated row neither lowers a distance in the subset nor has its
own lowered, so one self-search replaces the recursion for it.
"""

from __future__ import annotations

from dataclasses import dataclass
from numbers import Integral

import numpy as np
from numpy.typing import ArrayLike, NDArray

from refbank.compute.compiler import compile_cached
from refbank.compute.threads import map_in_threads
from refbank.errors import InvalidInputError
from refbank.search import ExactIndex, compute_distance, search_indexes
from refbank.vectors import Distances, Vectors, convert_to_rows

Indices = NDArray[np.int64]

DIRECT_ROW_COUNT = 512  # subsets up to this size run the plain loop
SUBSET_DIVISOR = 4
MAX_DEPENDENT_FRACTION = 0.4  # a self-search does not pay if more rows are not isolated
BOUNDED_QUERY_SPEEDUP = 8  # Queries with tight upper bounds amortize less of an index's training.
MIN_BATCH_SIZE, MAX_BATCH_SIZE = 512, 16384
MAX_BATCH_BYTES = 2**24  # The allocator maps a much larger batch anew, and each page faults.


@dataclass(frozen=True, eq=False)
class GreedyResult:
    """A covering index of -1 means that no selected row is nearer than the initial distance."""

    selected_indices: Indices  # in selection order
    selection_distances: Distances  # of each selected row when it was selected; non-increasing
    selection_covering_indices: Indices  # the earlier selected row at that distance
    distances: Distances  # of each input row after the last selection; 0 for a selected row
    covering_indices: Indices  # the selected row at that distance


def select_greedy(vectors: ArrayLike, count: int, *, thread_count: int = 1) -> Indices:
    """Return the first `count` row indices in farthest-first order from row 0.

    Ties go to the lowest index, so duplicates of selected rows come last, in index order.
    """
    rows = convert_to_rows(vectors)
    _check_integer("count", count, 0, len(rows))
    selection = _Selection(rows, np.full(len(rows), np.inf), count, thread_count)
    selection.select_above(np.arange(len(rows)), 0.0, -1)
    duplicates = np.flatnonzero(~selection.is_selected)[: count - selection.selected_count]
    return np.concatenate([selection.get_selected_indices(), duplicates])


def extend_greedy(
    vectors: ArrayLike,
    initial_distances: ArrayLike,
    count: int,
    threshold: float,
    *,
    thread_count: int = 1,
) -> GreedyResult:
    """Select at most `count` rows, farthest first, while some distance exceeds `threshold`.

    `initial_distances` holds each row's distance to the centers that already exist, or infinity.
    """
    rows = convert_to_rows(vectors, allow_empty=True)
    distances = np.array(initial_distances, np.float64)
    _check_integer("count", count, 0)
    if distances.shape != (len(rows),) or not (distances >= 0).all():
        raise InvalidInputError(
            f"initial_distances has shape {distances.shape} and minimum "
            f"{distances.min(initial=np.inf)}; expected {len(rows)} non-negative values"
        )
    if not threshold >= 0:
        raise InvalidInputError(f"threshold={threshold}; expected a non-negative number")
    selection = _Selection(rows, distances, min(count, len(rows)), thread_count)
    selection.select_above(np.arange(len(rows)), float(threshold), -1, updates_all_rows=True)
    selected, covering = selection.get_selected_indices(), selection.covering_indices
    result = GreedyResult(selected, distances[selected], covering[selected], distances, covering)
    distances[selected], covering[selected] = 0.0, selected
    return result


def find_largest(values: Distances, count: int) -> NDArray[np.bool_]:
    """Return a mask of the `count` >= 1 largest `values`. Ties go to the lowest indices."""
    if count >= len(values):
        return np.ones(len(values), np.bool_)
    smallest_included = np.partition(values, -count)[-count]
    mask: NDArray[np.bool_] = values > smallest_included
    mask[np.flatnonzero(values == smallest_included)[: count - np.count_nonzero(mask)]] = True
    return mask


def _check_integer(name: str, value: int, minimum: int, maximum: float = np.inf) -> None:
    if not isinstance(value, Integral) or not minimum <= int(value) <= maximum:
        raise InvalidInputError(f"{name}={value!r}; expected an integer in [{minimum}, {maximum}]")


class _Selection:
    """One run. A selected row keeps the distance and covering index that it was selected at."""

    def __init__(
        self, vectors: Vectors, distances: Distances, count: int, thread_count: int
    ) -> None:
        _check_integer("thread_count", thread_count, 1)
        self._vectors, self._distances, self._thread_count = vectors, distances, thread_count
        self._order = np.empty(count, np.int64)
        self.selected_count = 0
        self._self_search_limit = SUBSET_DIVISOR * DIRECT_ROW_COUNT  # adapts to the data
        self.is_selected = np.zeros(len(vectors), np.bool_)
        self.covering_indices = np.full(len(vectors), -1, np.int64)

    def get_selected_indices(self) -> Indices:
        return self._order[: self.selected_count]

    def select_above(
        self, rows: Indices, floor: float, floor_index: int, *, updates_all_rows: bool = False
    ) -> None:
        """Select from the ascending `rows` while one outranks the priority (floor, floor_index).

        The distances of `rows` must be current. Unless `updates_all_rows` is set, they are only
        upper bounds afterwards.
        """
        while self.selected_count < len(self._order):
            distances = self._distances[rows]
            is_active = (distances > floor) | ((distances == floor) & (rows < floor_index))
            active, distances = rows[is_active], distances[is_active]
            if len(active) == 0:
                return
            start = self.selected_count
            if len(active) <= DIRECT_ROW_COUNT:
                self._select_directly(active, floor, floor_index)
                if not updates_all_rows:
                    return
            else:
                subset_size = max(DIRECT_ROW_COUNT, len(active) // SUBSET_DIVISOR)
                in_subset = find_largest(distances, subset_size)
                best_outside = int(np.argmax(np.where(in_subset, -1.0, distances)))
                self._select_subset(
                    active[in_subset], float(distances[best_outside]), int(active[best_outside])
                )
            if not updates_all_rows:
                if self.selected_count == len(self._order):
                    return
                rows = active
            rows = rows[~self.is_selected[rows]]
            self._update_distances(rows, self._order[start : self.selected_count])

    def _select_subset(self, rows: Indices, floor: float, floor_index: int) -> None:
        """Like `select_above`, for `rows` that all outrank the priority (floor, floor_index)."""
        start = self.selected_count
        if (
            not DIRECT_ROW_COUNT
            < len(rows)
            <= min(self._self_search_limit, len(self._order) - start)
        ):
            self.select_above(rows, floor, floor_index)
            return
        is_isolated = self._find_isolated(rows)
        self.select_above(rows[~is_isolated], floor, floor_index)
        selected = np.append(self._order[start : self.selected_count], rows[is_isolated])
        self.is_selected[selected], self.selected_count = True, start + len(selected)
        order = np.lexsort((selected, -self._distances[selected]))
        self._order[start : self.selected_count] = selected[order]
        # The fraction of dependent rows is about proportional to the size of the subset.
        ratio = max((1 - is_isolated.mean()) / MAX_DEPENDENT_FRACTION, 1 / SUBSET_DIVISOR**2)
        self._self_search_limit = int(len(rows) / ratio)

    def _find_isolated(self, rows: Indices) -> NDArray[np.bool_]:
        _, nearest = search_indexes(
            [self._build_index(rows, len(rows))],
            self._vectors.take(rows, axis=0),
            upper_bounds=np.full(len(rows), self._distances[rows].max()),
            excluded_row_ids=rows,
            # Any count in between would replace the thread pool.
            thread_count=self._thread_count if len(rows) > 4 * MIN_BATCH_SIZE else 1,
        )
        return nearest < 0

    def _build_index(self, rows: Indices, query_count: int) -> ExactIndex:
        return ExactIndex.build(
            self._vectors.take(rows, axis=0),
            row_ids=rows,
            thread_count=self._thread_count,
            expected_query_count=query_count / BOUNDED_QUERY_SPEEDUP,
        )

    def _select_directly(self, rows: Indices, floor: float, floor_index: int) -> None:
        output = self._order[self.selected_count :]
        count = _run_plain_loop(
            self._vectors[rows],
            rows,
            self._distances,
            self.covering_indices,
            floor,
            floor_index,
            output,
        )
        self.is_selected[output[:count]] = True
        self.selected_count += count
        self._self_search_limit += count // SUBSET_DIVISOR

    def _update_distances(self, rows: Indices, centers: Indices) -> None:
        if len(rows) == 0:
            return
        index = self._build_index(centers, len(rows))

        def update_batch(batch: Indices) -> None:
            bounds = self._distances[batch]
            vectors = self._vectors.take(batch, axis=0)
            distances, nearest = search_indexes([index], vectors, upper_bounds=bounds)
            is_nearer = distances < bounds
            self._distances[batch[is_nearer]] = distances[is_nearer]
            self.covering_indices[batch[is_nearer]] = nearest[is_nearer]

        # Each thread gathers its own batch, which would otherwise be the serial bottleneck.
        max_size = min(MAX_BATCH_SIZE, MAX_BATCH_BYTES // self._vectors[0].nbytes)
        batch_count = -(-len(rows) // (max_size * self._thread_count)) * self._thread_count
        batch_size = max(-(-len(rows) // batch_count), MIN_BATCH_SIZE)
        batches = [rows[start : start + batch_size] for start in range(0, len(rows), batch_size)]
        map_in_threads(update_batch, batches, self._thread_count)


@compile_cached
def _run_plain_loop(
    subset: Vectors,
    rows: Indices,
    distances: Distances,
    covering_indices: Indices,
    floor: float,
    floor_index: int,
    output: Indices,
) -> int:
    """Select from `subset`, the vectors of `rows`, into `output`. Return the selected count."""
    active = np.arange(len(rows))
    active_count, selected_count, center = len(rows), 0, -1
    while selected_count < len(output):
        kept_count, farthest, largest_distance = 0, -1, -1.0
        for position in range(active_count):
            candidate = active[position]
            if candidate == center:
                continue
            row = rows[candidate]
            if center >= 0:
                distance = compute_distance(subset[candidate], subset[center])
                if distance < distances[row]:
                    distances[row], covering_indices[row] = distance, rows[center]
            if distances[row] > floor or (distances[row] == floor and row < floor_index):
                active[kept_count] = candidate
                kept_count += 1
                if distances[row] > largest_distance:
                    farthest, largest_distance = candidate, distances[row]
        if kept_count == 0:
            break
        active_count, center = kept_count, farthest
        output[selected_count] = rows[center]
        selected_count += 1
    return selected_count
