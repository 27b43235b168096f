"""Selects vectors that are farther than a threshold from the bank and from each other.

Exact farthest-first order takes thousands of small, dependent steps. This takes a few large
searches instead, which divide over threads and nodes. Each finds every candidate's nearest other
candidate. An isolated candidate is selected. Of two that are too close, the one nearer to the bank
is dropped, and the survivors are searched again. Few remaining candidates are ordered exactly.

A dropped candidate may end up far from all selected ones. The repair then meets it again.
"""

from __future__ import annotations

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from refbank.compute.compiler import compile_cached
from refbank.coreset.greedy import extend_greedy
from refbank.coreset.searches import IndexedRows, RowSet, Search, Searcher
from refbank.coreset.sources import VectorSource
from refbank.coreset.state import Assignments, Indices, find_positions

MAX_ORDERED_COUNT = 4096  # candidates; the exact order of these takes about 0.1 s on one thread
_MIN_ACTIVE_SHARE = 1 / 16  # Fewer candidates get an index of their own.
_QUERIES_PER_ROW = 3  # The first index later serves the bank's searches.


class Selection(NamedTuple):
    """Any two selected vectors are at least the smaller of their two distances apart."""

    selected: Assignments  # each with a bank row or a candidate at its distance; farthest first
    covered: Assignments  # other candidates that are nearer to a selected one than to the bank
    rows: IndexedRows | None  # a superset of `selected` that a search has indexed


def select_separated(
    candidates: Assignments,
    count: int,
    threshold: float,
    source: VectorSource,
    searcher: Searcher,
    thread_count: int,
) -> Selection:
    """Select 1 to `count` of the ascending `candidates`, whose distances to the bank are exact
    and exceed `threshold`. The result depends neither on `searcher` nor on `thread_count`."""
    ids, (_, nearest_ids, distances) = candidates.vector_ids, Assignments.concatenate([candidates])
    is_selected, active, first_rows = np.zeros(len(ids), np.bool_), np.arange(len(ids)), None
    rows = None
    while len(active) > MAX_ORDERED_COUNT:
        if rows is None or len(active) < _MIN_ACTIVE_SHARE * len(rows.vector_ids):
            rows = IndexedRows(ids[active], len(active) * (1 if first_rows else _QUERIES_PER_ROW))
        first_rows, bounds = first_rows or rows, candidates.distances[active]
        inactive_ids = np.delete(rows.vector_ids, find_positions(rows.vector_ids, ids[active]))
        search = Search((RowSet(rows, inactive_ids),), ids[active], bounds, excludes_self=True)
        [found] = searcher.run_searches([search], source)
        is_nearer = found.distances < bounds
        distances[active] = np.where(is_nearer, found.distances, bounds)
        nearest_ids[active] = np.where(is_nearer, found.vector_ids, candidates.covering_ids[active])
        is_selected[active[is_isolated := found.distances > threshold]] = True
        # The nearest candidate of one that is not isolated is not isolated either.
        active, bounds = active[~is_isolated], bounds[~is_isolated]
        neighbors = find_positions(ids[active], found.vector_ids[~is_isolated])
        active = active[thin_pairs(neighbors, np.argsort(-bounds, kind="stable"))]

    greedy = extend_greedy(
        source.read_vectors(ids[active]) if len(active) else np.empty((0, 1), np.float32),
        candidates.distances[active],
        count,
        threshold,
        thread_count=thread_count,
    )
    ordered, covering = greedy.selected_indices, greedy.covering_indices.copy()
    covering[ordered] = greedy.selection_covering_indices
    distances[active] = greedy.distances
    distances[active[ordered]], is_selected[active[ordered]] = greedy.selection_distances, True
    nearest_ids[active] = np.where(
        covering >= 0, ids[active[covering]], candidates.covering_ids[active]
    )

    selected = np.flatnonzero(is_selected)
    selected = selected[np.argsort(-distances[selected], kind="stable")]
    is_selected[selected[count:]] = False
    result, nearest = Assignments(ids, nearest_ids, distances), find_positions(ids, nearest_ids)
    is_covered = ~is_selected & (nearest >= 0) & is_selected[nearest]
    return Selection(result.select(selected[:count]), result.select(is_covered), first_rows)


@compile_cached
def thin_pairs(neighbors: Indices, order: Indices) -> NDArray[np.bool_]:
    """Return which items to keep, in `order`, so that none is kept together with its neighbor."""
    is_kept, is_dropped = np.zeros(len(order), np.bool_), np.zeros(len(order), np.bool_)
    for item in order:
        if not (is_dropped[item] or is_kept[neighbors[item]]):
            is_kept[item] = is_dropped[neighbors[item]] = True
    return is_kept
