"""The merge-and-reduce tree, which proposes the vectors to insert into the bank."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import zip_longest

import numpy as np

from refbank.coreset.arrays import ArrayRecord
from refbank.coreset.greedy import extend_greedy
from refbank.coreset.sources import VectorSource
from refbank.vectors import Distances, VectorIds

FAN_IN = 4


@dataclass(frozen=True, eq=False)
class Summary(ArrayRecord):
    """The vectors that represent a subtree, given one bank.

    A reduced summary is in farthest-first order and records each vector's distance to the bank
    and the vectors before it, so that the root need not repeat the selection. In a summary that
    fitted the capacity without reduction, the two `selection_*` arrays are empty.
    """

    vector_ids: VectorIds
    bank_distances: Distances  # infinite if the bank is empty
    level_radii: Distances  # per level, lowest first: the largest error that one merge added
    selection_distances: Distances
    selection_covering_ids: VectorIds  # -1 where the nearest is a bank row


def create_leaf_summary(first_vector_id: int, bank_distances: Distances) -> Summary:
    """Return the summary of the consecutive vectors that have these distances to the bank."""
    vector_ids = np.arange(first_vector_id, first_vector_id + len(bank_distances))
    distances = np.asarray(bank_distances, np.float64)
    return Summary(vector_ids, distances, np.empty(0), np.empty(0), np.empty(0, np.int64))


def merge_summaries(
    children: Sequence[Summary],
    source: VectorSource,
    capacity: int,
    threshold: float,
    thread_count: int = 1,
    max_reduced_count: float = np.inf,
) -> Summary:
    """Unite disjoint `children`, and drop the vectors within `threshold` of the bank.

    If more than `capacity` remain, reduce them farthest first, to `capacity` or `threshold`. More
    than `max_reduced_count` are left to the root's repair, whose work divides over nodes.
    The result depends neither on the order of `children` nor on `thread_count`.
    """
    vector_ids = np.concatenate([child.vector_ids for child in children])
    distances = np.concatenate([child.bank_distances for child in children])
    radius = distances.max(initial=0.0, where=distances <= threshold)
    kept = np.flatnonzero(distances > threshold)
    kept = kept[np.argsort(vector_ids[kept])]
    vector_ids, distances = vector_ids[kept], distances[kept]

    selection_distances, covering_ids = np.empty(0), np.empty(0, np.int64)
    if capacity < len(vector_ids) <= max_reduced_count:
        vectors = source.read_vectors(vector_ids)
        greedy = extend_greedy(vectors, distances, capacity, threshold, thread_count=thread_count)
        radius = max(radius, greedy.distances.max())
        selection_distances, covering = (
            greedy.selection_distances,
            greedy.selection_covering_indices,
        )
        covering_ids = np.where(covering >= 0, vector_ids[covering], -1)
        vector_ids = vector_ids[greedy.selected_indices]
        distances = distances[greedy.selected_indices]

    levels = zip_longest(*(child.level_radii for child in children), fillvalue=0.0)
    level_radii = np.array([*map(max, levels), radius], np.float64)
    return Summary(vector_ids, distances, level_radii, selection_distances, covering_ids)


def reduce_subtree(
    leaves: Sequence[Summary],
    source: VectorSource,
    capacity: int,
    threshold: float,
    thread_count: int = 1,
    max_reduced_count: float = np.inf,
) -> Summary:
    """Merge the non-empty `leaves`, FAN_IN at a time, through at least one level to one summary."""
    arguments = source, capacity, threshold, thread_count, max_reduced_count
    if len(leaves) > FAN_IN:
        starts = range(0, len(leaves), FAN_IN)
        parents = [merge_summaries(leaves[start : start + FAN_IN], *arguments) for start in starts]
        return reduce_subtree(parents, *arguments)
    return merge_summaries(leaves, *arguments)
