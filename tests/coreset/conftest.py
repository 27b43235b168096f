"""Brute-force references and a bank that checks every version against them."""

import numpy as np
import pytest

from refbank.coreset import (
    ArraySource,
    CoverageState,
    create_leaf_summary,
    reduce_subtree,
    repair_bank,
)
from refbank.coreset.state import Assignments
from refbank.search import ExactIndex, search_indexes


def compute_distance_matrix(first, second):
    rows = [np.linalg.norm(second.astype(np.float64) - row, axis=1) for row in first]
    return np.array(rows).reshape(len(first), len(second))


class CheckedBank:
    """Merges contributions, and checks each certificate by float64 brute force."""

    def __init__(self, capacity, epsilon=0.01, shard_count=2, thread_count=1):
        self.capacity, self.epsilon, self.shard_count = capacity, epsilon, shard_count
        self.state = CoverageState.create_empty()
        self.contributions, self.retracted_ids = [], set()
        self.member_ids = np.empty(0, np.int64)
        self.threshold, self.thread_count = 0.0, thread_count
        self.max_reduced_count = np.inf

    @property
    def vectors(self):
        return np.concatenate(self.contributions)

    def build_indexes(self):
        shards = [self.member_ids[i :: self.shard_count] for i in range(self.shard_count)]
        return [ExactIndex.build(self.vectors[ids], row_ids=ids) for ids in shards if len(ids)]

    def prepare_arguments(self, *contributions):
        """Append `contributions`, and return the positional arguments of `repair_bank`."""
        arrays = [np.asarray(rows, np.float32).reshape(len(rows), -1) for rows in contributions]
        self.contributions += arrays
        source, indexes = ArraySource(self.vectors), self.build_indexes()
        first_id = self.state.vector_count
        distances, nearest_ids = search_indexes(indexes, self.vectors[first_id:])
        offsets = np.cumsum([0, *map(len, arrays)])
        leaves = [
            create_leaf_summary(first_id + offset, distances[offset : offset + len(rows)])
            for offset, rows in zip(offsets, arrays, strict=False)
        ]
        options = self.capacity, self.threshold, 1, self.max_reduced_count
        proposal = reduce_subtree(leaves, source, *options) if leaves else None
        return [self.state, indexes, source, distances, nearest_ids, proposal]

    def merge(self, *contributions, retracted_ids=()):
        result = repair_bank(
            *self.prepare_arguments(*contributions),
            capacity=self.capacity,
            epsilon=self.epsilon,
            retracted_vector_ids=retracted_ids,
            thread_count=self.thread_count,
        )
        self.retracted_ids.update(retracted_ids)
        self.state = result.state
        for array in (*self.state.members, *self.state.resident):
            array.flags.writeable = False
        self.member_ids = self.state.get_member_ids()
        self.check_assignments()
        self.check_certificate(result)
        self.threshold = result.coverage_radius
        return result

    def get_live_vectors(self):
        return np.delete(self.vectors, sorted(self.retracted_ids), axis=0)

    def check_assignments(self):
        """Each live vector outside the bank has one assignment, with the true distance."""
        members, parts = self.state.members, [self.state.resident]
        slots = {vector_id: slot for slot, vector_id in enumerate(members.vector_ids)}
        sizes, radii = np.zeros(len(members.vector_ids)), np.zeros(len(members.vector_ids))
        for run in self.state.runs:
            stored = run.reader.read_assignments(None)
            owners = np.array([slots.get(vector_id, -1) for vector_id in stored.covering_ids])
            is_live = (owners >= 0) & (members.first_run_numbers[owners] <= run.number)
            assert 0 < run.live_count == is_live.sum()
            np.add.at(sizes, owners[is_live], 1)
            np.maximum.at(radii, owners[is_live], stored.distances[is_live])
            parts.append(stored.select(is_live))
        np.testing.assert_equal((members.cell_sizes, members.cell_radii), (sizes, radii))
        ids, covering_ids, distances = Assignments.concatenate(parts)
        live_ids = [i for i in [*ids, *self.member_ids] if i not in self.retracted_ids]
        assert sorted([*live_ids, *self.retracted_ids]) == list(range(self.state.vector_count))
        assert np.isin(covering_ids, self.member_ids).all()
        vectors = self.vectors.astype(np.float64)
        expected = np.linalg.norm(vectors[ids] - vectors[covering_ids], axis=1)
        np.testing.assert_allclose(distances, expected, rtol=1e-12)

    def check_certificate(self, result):
        live, rows = self.get_live_vectors(), self.vectors[self.member_ids]
        assert self.retracted_ids.isdisjoint(self.member_ids)
        assert len(rows) == min(self.capacity, len(np.unique(live + 0.0, axis=0)))
        radius = compute_distance_matrix(rows, live).min(axis=0, initial=np.inf).max(initial=0)
        assert result.coverage_radius == pytest.approx(radius, rel=1e-12, abs=0)
        if len(rows) < 2:
            assert result.separation is None
            assert result.certified_factor == (2 if radius else 1)
            return
        separation = compute_distance_matrix(rows, rows)[np.triu_indices(len(rows), 1)].min()
        assert result.separation == pytest.approx(separation, rel=1e-12, abs=0)
        assert result.coverage_radius <= (1 + self.epsilon) * result.separation
        expected_factor = 2 * max(1, radius / separation) if radius else 1
        assert result.certified_factor == pytest.approx(expected_factor)


@pytest.fixture(scope="session")
def create_bank():
    return CheckedBank


@pytest.fixture(scope="session", name="compute_distance_matrix")
def get_distance_matrix_function():
    return compute_distance_matrix
