"""The root's reduction by bulk searches, at sizes that a brute-force check can follow."""

import numpy as np
import pytest

from refbank.coreset import ArraySource, bank_indexes, select_greedy, selection
from refbank.coreset.searches import LocalSearcher
from refbank.coreset.state import Assignments
from refbank.simulation.mixture import PROFILES, Mixture


@pytest.fixture(autouse=True)
def treat_small_input_as_large(monkeypatch):
    monkeypatch.setattr(selection, "MAX_ORDERED_COUNT", 16)
    monkeypatch.setattr(bank_indexes, "MIN_KEPT_ROW_COUNT", 8)
    monkeypatch.setattr(bank_indexes, "MAX_KEPT_SEGMENT_COUNT", 3)


@pytest.fixture
def create_unreduced_bank(create_bank):
    def create_checked_bank(*arguments, **options):
        bank = create_bank(*arguments, **options)
        bank.max_reduced_count = 0
        return bank

    return create_checked_bank


@pytest.mark.parametrize("threshold", [0.0, 1.0, 2.5])
@pytest.mark.parametrize("count", [1, 20, 1000])
def test_selected_vectors_are_separated_and_their_distances_bound_each_pair(
    compute_distance_matrix, threshold, count
):
    rng = np.random.default_rng(0)
    vectors = rng.integers(0, 20, (600, 2)).astype(np.float32)  # with ties and copies
    matrix, source = compute_distance_matrix(vectors, vectors), ArraySource(vectors)
    ids = np.flatnonzero(matrix[0] > threshold)
    candidates = Assignments(ids, np.zeros_like(ids), matrix[0, ids])
    selected, covered, _ = selection.select_separated(
        candidates, count, threshold, source, LocalSearcher(1), 1
    )
    assert min(count, 15) <= len(selected.vector_ids) <= count
    assert (selected.distances > threshold).all() and (np.diff(selected.distances) <= 0).all()
    pairs = matrix[np.ix_(selected.vector_ids, selected.vector_ids)]
    np.fill_diagonal(pairs, np.inf)
    assert (pairs >= np.minimum.outer(selected.distances, selected.distances)).all()
    for vector_ids, covering_ids, distances in selected, covered:
        np.testing.assert_array_equal(matrix[vector_ids, covering_ids], distances)
    assert np.isin(covered.covering_ids, selected.vector_ids).all()
    assert not np.isin(covered.vector_ids, selected.vector_ids).any()


@pytest.mark.parametrize("seed", range(9))
def test_histories_with_ties_copies_and_retractions_are_certified(create_unreduced_bank, seed):
    rng = np.random.default_rng(seed)
    bank = create_unreduced_bank(int(rng.integers(20, 200)), epsilon=[0.0, 0.002, 0.1][seed % 3])
    for version in range(5):
        contributions = rng.standard_normal((3, 150, 1 + seed % 4)) * rng.uniform(1, 9)
        retracted_ids = bank.member_ids[::3].tolist() if version == 3 else []
        bank.capacity += 50 * (version == 4)
        bank.merge(*contributions.round(seed % 2 * 6), retracted_ids=retracted_ids)


@pytest.mark.parametrize("profile", PROFILES)
def test_radius_stays_near_centralized_greedy(
    create_unreduced_bank, compute_distance_matrix, profile
):
    mixture, bank = Mixture(profile, 0), create_unreduced_bank(400, epsilon=0.002)
    for version in range(2):
        result = bank.merge(*(mixture.sample_patches(50, index, version) for index in range(20)))
        greedy_rows = bank.vectors[select_greedy(bank.vectors, 400)]
        greedy_radius = compute_distance_matrix(greedy_rows, bank.vectors).min(axis=0).max()
        assert result.coverage_radius <= 1.02 * greedy_radius


def test_many_copies_of_few_vectors_take_few_rounds(create_unreduced_bank):
    rows = np.random.default_rng(0).standard_normal((60, 4))
    result = create_unreduced_bank(100).merge(np.repeat(rows, 100, axis=0))
    assert result.coverage_radius == 0 and result.round_count <= 20  # not one for each vector


def test_result_does_not_depend_on_thread_count(create_unreduced_bank):
    history = np.random.default_rng(0).integers(0, 30, (2, 900, 3))
    banks = [create_unreduced_bank(300, thread_count=count) for count in (1, 3)]
    for vectors in history:
        np.testing.assert_equal(*(bank.merge(vectors).state.members for bank in banks))
