"""Inputs, an in-memory certified bank and quality measures for the coreset benchmarks."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from refbank.coreset import (
    ArraySource,
    CoverageState,
    create_leaf_summary,
    reduce_subtree,
    repair_bank,
)
from refbank.protocol.messages import DEFAULT_EPSILON
from refbank.search import ExactIndex, search_indexes
from refbank.simulation.mixture import PROFILES, Mixture

HELD_OUT_COUNT = 20_000
LOW_DIMENSIONAL_NAMES = {"chain": 1, "plane": 2}


@dataclass
class Workload:
    vectors: np.ndarray  # the contributions, one after another
    held_out: np.ndarray


def create_workload(name, seed, leaf_count, leaf_size, station_count=720):
    """`name` is a mixture profile, "chain", "plane", or an .npy file (image, patch, feature)."""
    rng = np.random.default_rng(seed)
    row_count = leaf_count * leaf_size
    if name in PROFILES:
        mixture = Mixture(name, 0, seed)
        vectors = np.empty((leaf_count, leaf_size, 256), np.float32)
        for leaf in range(leaf_count):
            vectors[leaf] = mixture.sample_patches(leaf_size, leaf % station_count, leaf)
        held_out = np.concatenate(
            [
                mixture.sample_patches(HELD_OUT_COUNT // 20, station, leaf_count)
                for station in range(20)
            ]
        )
        return Workload(vectors.reshape(row_count, -1), held_out)
    if name in LOW_DIMENSIONAL_NAMES:
        rows = rng.random((row_count + HELD_OUT_COUNT, LOW_DIMENSIONAL_NAMES[name]), np.float32)
        return Workload(rows[:row_count], rows[row_count:])
    images = np.load(name, mmap_mode="r")
    order = rng.permutation(len(images))
    held_out_image_count = -(-HELD_OUT_COUNT // images.shape[1])
    held_out, vectors = (
        images[indices].reshape(-1, images.shape[2]).astype(np.float32, copy=False)
        for indices in np.split(order, [held_out_image_count])
    )
    if len(vectors) < row_count:
        raise SystemExit(f"{name} has {len(vectors)} usable rows; expected at least {row_count}")
    return Workload(vectors[:row_count].copy(), held_out)


def get_display_name(name):
    return Path(name).stem


class CertifiedBank:
    """The product's merge, without storage. Contributions are consecutive rows of `vectors`."""

    def __init__(self, vectors, capacity, thread_count, epsilon=DEFAULT_EPSILON):
        self.source, self.capacity, self.epsilon = ArraySource(vectors), capacity, epsilon
        self.thread_count = thread_count
        self.state, self.indexes, self.threshold = CoverageState.create_empty(), [], 0.0
        self.removed_count = 0  # by all calls of `merge_version`

    def score_new_vectors(self, end):
        rows = self.source.vectors[self.state.vector_count : end]
        return search_indexes(self.indexes, rows, thread_count=self.thread_count)

    def propose_vectors(self, distances, leaf_size):
        leaves = [
            create_leaf_summary(
                self.state.vector_count + start, distances[start : start + leaf_size]
            )
            for start in range(0, len(distances), leaf_size)
        ]
        return reduce_subtree(leaves, self.source, self.capacity, self.threshold, self.thread_count)

    def repair_proposal(self, distances, nearest_ids, proposal):
        result = repair_bank(
            self.state,
            self.indexes,
            self.source,
            distances,
            nearest_ids,
            proposal,
            capacity=self.capacity,
            epsilon=self.epsilon,
            thread_count=self.thread_count,
        )
        self.state, self.threshold = result.state, result.coverage_radius
        return result

    def rebuild_index(self):
        self.indexes = []
        self.indexes = [
            build_index(self.source.vectors, self.state.get_member_ids(), self.thread_count)
        ]

    def merge_version(self, end, leaf_size):
        """Merge the rows before `end` that are new, and return the `RepairResult`."""
        distances, nearest_ids = self.score_new_vectors(end)
        proposal = self.propose_vectors(distances, leaf_size)
        old_ids = self.state.get_member_ids()
        result = self.repair_proposal(distances, nearest_ids, proposal)
        self.removed_count += len(np.setdiff1d(old_ids, self.state.get_member_ids()))
        self.rebuild_index()
        return result


def build_index(vectors, row_ids, thread_count):
    return ExactIndex.build(vectors[row_ids], row_ids=row_ids, thread_count=thread_count)


def measure_bank(vectors, row_ids, held_out, thread_count):
    """Return the radius over `vectors` and the held-out distances, by a fresh exact search."""
    indexes = [build_index(vectors, row_ids, thread_count)]
    others = np.delete(np.arange(len(vectors)), row_ids)
    radius = 0.0
    for batch in np.array_split(others, len(others) // 100_000 + 1):
        distances = search_indexes(indexes, vectors[batch], thread_count=thread_count)[0]
        radius = distances.max(initial=radius)
    distances = search_indexes(indexes, held_out, thread_count=thread_count)[0]
    return {
        "radius": float(radius),
        "held_out_mean": float(distances.mean()),
        "held_out_p99.9": float(np.quantile(distances, 0.999)),
    }
