from dataclasses import replace
from itertools import combinations

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from refbank.coreset import (
    Summary,
    cells,
    create_leaf_summary,
    recompute_state,
    repair,
    repair_bank,
    searches,
    select_greedy,
    selection,
    sources,
    working_bank,
)
from refbank.errors import InvalidInputError, RefbankError
from refbank.search import ExactIndex
from refbank.simulation.mixture import PROFILES, Mixture

points = st.lists(st.tuples(st.integers(0, 12), st.integers(0, 3)), min_size=1, max_size=3)
versions = st.tuples(st.lists(points, min_size=1, max_size=2), st.sets(st.integers(0, 12)))


@pytest.fixture(autouse=True, scope="module")
def retain_one_resident_vector():
    """Without this, small inputs would never reach a cell."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(working_bank, "RETAINED_RESIDENT_COUNT", 1)
        yield


@settings(max_examples=150, deadline=None)
@given(
    history=st.lists(versions, min_size=1, max_size=4),
    capacity=st.integers(1, 4),
    epsilon=st.sampled_from([0.0, 0.01, 0.5]),
)
def test_radius_is_within_certified_factor_of_optimum(
    create_bank, compute_distance_matrix, history, capacity, epsilon
):
    bank, vector_count = create_bank(capacity, epsilon), 0
    for contributions, retracted in history:
        vector_count += sum(map(len, contributions))
        result = bank.merge(
            *contributions, retracted_ids=[i for i in retracted if i < vector_count]
        )
        live = bank.get_live_vectors()
        if len(live):
            matrix = compute_distance_matrix(live, live)
            center_sets = list(combinations(range(len(live)), min(capacity, len(live))))
            optimum = matrix[np.array(center_sets)].min(axis=1).max(axis=1).min()
            assert result.coverage_radius <= result.certified_factor * optimum * (1 + 1e-12)


@pytest.mark.parametrize("max_run_size", [8, 200, cells.MAX_RUN_SIZE])
@pytest.mark.parametrize("max_ordered_count", [2, selection.MAX_ORDERED_COUNT])
@pytest.mark.parametrize("seed", range(12))
def test_random_histories_with_ties_retractions_and_capacity_changes(
    create_bank, monkeypatch, seed, max_run_size, max_ordered_count
):
    monkeypatch.setattr(selection, "MAX_ORDERED_COUNT", max_ordered_count)
    monkeypatch.setattr(cells, "MAX_RUN_SIZE", max_run_size)
    monkeypatch.setattr(cells, "MAX_SMALL_RUN_COUNT", 2)
    rng = np.random.default_rng(seed)
    bank = create_bank(int(rng.integers(2, 60)), epsilon=[0.0, 0.01, 0.1][seed % 3])
    for version in range(10):
        shape = (rng.integers(1, 7), rng.integers(1, 50), 1 + seed % 4)
        contributions = rng.standard_normal(shape) * rng.uniform(1, 9)
        retracted_ids = []
        if version % 4 == 3:
            retracted_ids = [*bank.member_ids[::3], bank.state.vector_count]
        if version == 6:
            bank.capacity += 9
        if version in (2, 7):
            bank.capacity = int(rng.integers(1, bank.capacity))
        bank.merge(*contributions.round(seed % 2 * 6), retracted_ids=retracted_ids)


@pytest.mark.parametrize("profile", PROFILES)
def test_radius_stays_near_centralized_greedy(create_bank, compute_distance_matrix, profile):
    mixture, bank = Mixture(profile, 0), create_bank(100)
    for version in range(4):
        result = bank.merge(*(mixture.sample_patches(25, index, version) for index in range(20)))
    greedy_rows = bank.vectors[select_greedy(bank.vectors, 100)]
    greedy_radius = compute_distance_matrix(greedy_rows, bank.vectors).min(axis=0).max()
    assert result.coverage_radius <= 1.05 * greedy_radius


def test_certificate_is_exact_with_large_indexes_and_threads(create_bank):
    mixture, bank = Mixture("overlapping", 0), create_bank(4500, thread_count=3)
    for version, row_count in enumerate([4000, 3000, 2000]):
        patches = mixture.sample_patches(row_count, version, 0)[:, :40]
        bank.merge(patches, patches[:200], retracted_ids=bank.member_ids[::50].tolist())


@pytest.mark.parametrize("level_count", [5, 25])
def test_chain_that_defeats_plain_reduction(create_bank, level_count):
    pair_count = (level_count - 1) // 2
    start = 10_000 * pair_count
    bank = create_bank(level_count, epsilon=0.1)
    bank.merge([10_000 * pair + gap for pair in range(pair_count) for gap in (0, 101)] + [start])
    for level in range(1, level_count + 1):
        result = bank.merge([start + 100 * level])
        assert result.coverage_radius <= 101


def test_near_insertions_do_not_reduce_separation(create_bank):
    bank = create_bank(3)
    assert bank.merge([0, 2, 5]).separation == 2
    assert bank.merge([100, 101]).separation >= 3


def test_separation_never_decreases_once_full(create_bank):
    rng, bank = np.random.default_rng(0), create_bank(30)
    separations = [bank.merge(rng.standard_normal((40, 2))).separation for _ in range(30)]
    assert separations == sorted(separations)
    assert separations[0] < separations[-1]


def test_separation_includes_cross_shard_pairs(create_bank):
    bank = create_bank(4, shard_count=4)
    bank.merge([0, 1, 50, 100])
    assert bank.merge([200]).separation >= 49


def test_bank_that_is_not_full_holds_every_distinct_vector(create_bank):
    bank = create_bank(10)
    bank.merge([0, 1000, 0.0], [1000, -0.0])
    assert bank.member_ids.tolist() == [0, 1]
    result = bank.merge([1, 1001, 1000])
    assert (result.coverage_radius, result.separation, result.certified_factor) == (0, 1, 1)


def test_hash_collisions_lose_no_vector(create_bank, monkeypatch):
    monkeypatch.setattr(repair, "hash_vectors", lambda rows: rows[:, 0] % 2)
    bank = create_bank(9)
    bank.merge([0, 2, 4, 4, 1, 7])
    assert bank.member_ids.tolist() == [0, 1, 2, 4, 5]


def test_capacity_one_has_factor_two(create_bank):
    bank = create_bank(1)
    assert bank.merge([3, 3]).certified_factor == 1
    result = bank.merge([10], [-20])
    assert (result.coverage_radius, result.separation, result.certified_factor) == (23, None, 2)


def test_retraction_refills_from_history(create_bank):
    bank = create_bank(2)
    bank.merge([0, 1, 2], [1000])
    bank.merge(retracted_ids=[3])
    assert bank.member_ids.tolist() == [0, 2]
    assert bank.merge(retracted_ids=[0, 1, 2, 3]).coverage_radius == 0
    bank.merge([1000])
    assert bank.member_ids.tolist() == [4]


def test_duplicate_replaces_retracted_row(create_bank):
    bank = create_bank(5)
    bank.merge([7, 9], [7])
    bank.merge(retracted_ids=[0])
    assert bank.member_ids.tolist() == [1, 2]


@pytest.mark.parametrize(("offset", "scale"), [(100, 1e-3), (1e6, 1), (0, 1e-30), (0, 1e15)])
def test_certificate_is_exact_at_extreme_scales(create_bank, offset, scale):
    rng, bank = np.random.default_rng(0), create_bank(20)
    for _ in range(4):
        bank.merge(offset + scale * rng.standard_normal((50, 256)))


def test_candidates_and_reads_are_bounded(create_bank, monkeypatch):
    read_vectors, row_counts = sources.ArraySource.read_vectors, []

    def read_checked_batch(source, vector_ids):
        row_counts.append(len(vector_ids))
        assert (np.diff(vector_ids) > 0).all()
        return read_vectors(source, vector_ids)

    monkeypatch.setattr(sources, "READ_BATCH_ROW_COUNT", 16)
    monkeypatch.setattr(sources.ArraySource, "read_vectors", read_checked_batch)
    monkeypatch.setattr(searches, "MAX_BATCH_BYTES", 16 * 3 * 4)
    monkeypatch.setattr(selection, "MAX_ORDERED_COUNT", 1)
    monkeypatch.setattr(repair, "_MIN_CANDIDATE_LIMIT", 1)
    rng, bank = np.random.default_rng(0), create_bank(25)
    bank.merge(*rng.random((9, 100, 3)))
    bank.merge(retracted_ids=bank.member_ids.tolist())
    assert row_counts[:4] == [400, 400, 100, 75]  # the children of each tree merge
    assert 1 <= min(row_counts) <= max(row_counts[4:]) <= 25 + 1


@pytest.fixture
def resident_counts(monkeypatch):
    """The number of assignments in memory after each load."""
    counts, add_resident = [], working_bank.WorkingBank.add_resident

    def add_and_count(bank, *arguments):
        add_resident(bank, *arguments)
        counts.append(len(bank.resident.vector_ids))

    monkeypatch.setattr(working_bank.WorkingBank, "add_resident", add_and_count)
    return counts


def test_work_follows_new_input_not_history(create_bank, resident_counts):
    rng, bank = np.random.default_rng(0), create_bank(400)
    bank.merge(rng.standard_normal((20_000, 6)))
    resident_counts.clear()
    results = [bank.merge(rng.standard_normal((100, 6))) for _ in range(5)]
    results.append(bank.merge(retracted_ids=range(200)))
    assert sum(result.rescored_count for result in results) < 2500
    assert max(resident_counts) < 5000


def test_memory_is_bounded_when_the_whole_history_is_rescored(
    create_bank, resident_counts, monkeypatch
):
    monkeypatch.setattr(cells, "MAX_RUN_SIZE", 200)
    monkeypatch.setattr(repair, "READ_BATCH_ROW_COUNT", 100)
    rng, bank = np.random.default_rng(0), create_bank(50)
    for _ in range(50):
        bank.merge(rng.random((100, 3)))
    assert len(bank.state.runs) <= 2 * 5000 / 200 + cells.MAX_SMALL_RUN_COUNT
    assert bank.merge(1000 * rng.random((100, 3))).rescored_count > 4500
    bank.merge(retracted_ids=range(5000, 5100))
    index = ExactIndex.build(bank.vectors[bank.member_ids], row_ids=bank.member_ids)
    source = sources.ArraySource(bank.vectors)
    bank.state = recompute_state(index, source, [range(5100)], np.arange(5000, 5100))
    bank.merge(rng.random((100, 3)))
    assert max(resident_counts) <= 2 * 200 + 50


def test_result_does_not_depend_on_shard_count(create_bank):
    history = np.random.default_rng(0).integers(0, 20, (6, 80, 2))
    banks = [create_bank(30, shard_count=count) for count in (1, 5)]
    for contribution in history:
        first, second = (bank.merge(contribution).state.members for bank in banks)
        np.testing.assert_equal(first, second)


def replace_column(state, table_name, **columns):
    arrays = {name: np.array(values) for name, values in columns.items()}
    return replace(state, **{table_name: getattr(state, table_name)._replace(**arrays)})


@pytest.fixture
def arguments(create_bank):
    bank = create_bank(3)
    bank.merge([0, 1, 50, 100])
    return bank.prepare_arguments([200, 300])


@pytest.mark.parametrize(
    ("position", "corrupt", "message"),
    [
        (0, lambda state: replace_column(state, "resident", covering_ids=[1]), "no covering row"),
        (0, lambda state: replace_column(state, "members", cell_sizes=[1] * 3), "no covering row"),
        (1, lambda indexes: indexes[:1], "not the 3 members"),
        (3, lambda distances: distances * np.nan, "new_distances"),
        (3, lambda distances: distances * np.inf, "no covering row"),
        (3, lambda distances: distances / 2, "proposal does not match"),
        (4, lambda ids: ids * 0 + 1, "no covering row"),
        (4, lambda ids: ids + 99, "no covering row"),
        (4, lambda ids: ids * 0 - 1, "no covering row"),
        (5, lambda summary: replace(summary, vector_ids=np.arange(2)), "proposal does not match"),
    ],
)
def test_inputs_from_another_bank_are_refused(arguments, position, corrupt, message):
    arguments[position] = corrupt(arguments[position])
    with pytest.raises(RefbankError, match=message):
        repair_bank(*arguments, capacity=3, epsilon=0.01)


@pytest.mark.parametrize(
    "options",
    [{"capacity": 0}, {"epsilon": -0.1}, {"epsilon": np.nan}, {"retracted_vector_ids": [6]}],
)
def test_invalid_options_are_refused(arguments, options):
    with pytest.raises(InvalidInputError, match=next(iter(options))):
        repair_bank(*arguments, **{"capacity": 3, "epsilon": 0.01, **options})


def test_unfinished_repair_raises(arguments, monkeypatch):
    monkeypatch.setattr(repair._Repair, "run_round", lambda self: False)
    with pytest.raises(RefbankError, match="certificate fails"):
        repair_bank(*arguments[:5], None, capacity=3, epsilon=0.01)


def test_unknown_format_version_is_refused():
    arrays = {**create_leaf_summary(0, [1.0]).get_arrays(), "format_version": np.array([99])}
    with pytest.raises(InvalidInputError, match="format_version=99"):
        Summary.from_arrays(arrays)


def test_retraction_invalidates_distances_of_reduced_proposal(create_bank):
    bank = create_bank(2)
    bank.merge([0, 500])
    assert bank.merge([1, 1, 1], retracted_ids=[0]).separation == 499
