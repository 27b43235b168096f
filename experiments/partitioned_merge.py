"""A first version by a partition of the rows, which lost to divided searches.

    python -m experiments.partitioned_merge FEATURES.npy [--row-count 480000] [--capacity 200000]

Each cell of a k-means partition is reduced by itself, to a radius that all cells share. A search
of the union then finds the pairs across boundaries, and the product's repair reaches the
certificate. The cells' tasks need no other rows, so they divide without loss; every later step is
work that the product's design has too. journal/divided-merges.md has the figures.
"""

import argparse
import time
from dataclasses import replace

import numpy as np

from refbank.coreset import (
    ArraySource,
    CoverageState,
    compile_kernels,
    create_leaf_summary,
    extend_greedy,
    repair_bank,
)
from refbank.coreset.searches import LocalSearcher
from refbank.coreset.selection import select_separated
from refbank.coreset.state import Assignments
from refbank.search import ExactIndex

EPSILON = 0.002


def partition_rows(vectors, cell_count):
    """Return the row indices of each cell, after a few steps of k-means on a sample."""
    sample = vectors[np.random.default_rng(0).permutation(len(vectors))[:32_768]]
    centers = sample[:cell_count]
    for _ in range(5):
        _, labels = ExactIndex.build(centers).search(sample)
        centers = np.array([sample[labels == label].mean(axis=0) for label in np.unique(labels)])
    _, labels = ExactIndex.build(centers).search(vectors)
    return [np.flatnonzero(labels == label) for label in np.unique(labels)]


def reduce_cells(vectors, cells, capacity):
    """Return the `capacity` rows that the cells select first at one radius, and that radius.

    Each cell first takes a third of its share, and then only those cells go on whose radius still
    exceeds the common one, so few selections are wasted.
    """
    distances = [np.full(len(cell), np.inf) for cell in cells]
    selected_ids, selection_distances, radius = [], [], 0.0
    due = range(len(cells))
    while due:
        for index in due:
            count = -(-len(cells[index]) * capacity // (3 * len(vectors)))
            greedy = extend_greedy(vectors[cells[index]], distances[index], count, radius)
            distances[index] = greedy.distances
            selected_ids.append(cells[index][greedy.selected_indices])
            selection_distances.append(greedy.selection_distances)
        if len(found := np.concatenate(selection_distances)) >= capacity:
            radius = np.partition(found, -capacity)[-capacity]
        due = [index for index, values in enumerate(distances) if values.max() > radius]
    return np.sort(np.concatenate(selected_ids)[found >= radius]), radius


def reconcile_boundaries(source, vector_ids, radius):
    """Return the rows that are separated also across cells, as a reduced summary."""
    candidates = Assignments.create_uncovered(vector_ids)
    selected, _, _ = select_separated(
        candidates, len(vector_ids), np.nextafter(radius, 0), source, LocalSearcher(1), 1
    )
    return replace(
        create_leaf_summary(0, np.full(len(selected.vector_ids), np.inf)),
        vector_ids=selected.vector_ids,
        selection_distances=selected.distances,
        selection_covering_ids=selected.covering_ids,
    )


def repair_proposal(source, proposal, capacity):
    count, state = len(source.vectors), CoverageState.create_empty()
    scores = np.full(count, np.inf), np.full(count, -1)
    return repair_bank(state, [], source, *scores, proposal, capacity=capacity, epsilon=EPSILON)


def measure_step(name, function, *arguments):
    started_at = time.process_time()
    result = function(*arguments)
    print(f"{name}: {time.process_time() - started_at:.1f} core-s", flush=True)
    return result


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("features", help="a .npy file of rows")
    parser.add_argument("--row-count", type=int, default=480_000)
    parser.add_argument("--capacity", type=int, default=200_000)
    parser.add_argument("--cell-count", type=int, default=20)
    options = parser.parse_args()
    source = ArraySource(np.array(np.load(options.features, mmap_mode="r")[: options.row_count]))
    vectors, capacity = source.vectors, options.capacity
    compile_kernels()
    ExactIndex.build(vectors[:100])

    cells = measure_step("partition", partition_rows, vectors, options.cell_count)
    ids, radius = measure_step("cells", reduce_cells, vectors, cells, capacity)
    proposal = measure_step("boundaries", reconcile_boundaries, source, ids, radius)
    print(f"{1 - len(proposal.vector_ids) / len(ids):.0%} of the cells' rows were dropped there")
    partitioned = measure_step("repair", repair_proposal, source, proposal, capacity)
    divided = measure_step("the product, in all", repair_proposal, source, None, capacity)
    print(f"radius {partitioned.coverage_radius:.5f}; the product's {divided.coverage_radius:.5f}")


if __name__ == "__main__":
    main()
