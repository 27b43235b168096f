"""Search options, updates, storage and invalid input."""

import copy
import gc
import pickle
import weakref
from concurrent.futures import ThreadPoolExecutor

import numba
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from numpy.testing import assert_array_equal

from refbank.errors import InvalidInputError
from refbank.search import ExactIndex, compute_distance, compute_distances, search_indexes
from refbank.search.cpu.query.workspace import collect_counters
from refbank.simulation.mixture import PROFILES, Mixture

DIMENSION = 96


@pytest.fixture(scope="module")
def bank(sample_subspace_mixture):
    values = sample_subspace_mixture(np.random.default_rng(0), 8200, DIMENSION)
    rows, patches = values[:8000], values[8000:]
    rows[:50] = rows[50:100]
    patches[:20] += np.random.default_rng(1).standard_normal((20, DIMENSION))
    patches[20:25] = patches[:5]
    return rows, patches, ExactIndex.build(rows)


def assert_results_equal(actual, expected):
    assert_array_equal(actual[0], expected[0])
    assert_array_equal(actual[1], expected[1])


def test_upper_bounds_are_inclusive(bank):
    _, patches, index = bank
    distances, row_ids = search_indexes([index], patches)
    bounds = np.where(np.arange(len(patches)) % 2, distances, np.nextafter(distances, 0))
    expected = (
        np.where(bounds < distances, np.inf, bounds),
        np.where(bounds < distances, -1, row_ids),
    )
    assert_results_equal(search_indexes([index], patches, upper_bounds=bounds), expected)


def test_two_excluded_rows_give_the_third_nearest_row(bank, search_by_brute_force):
    rows, _, index = bank
    second_ids = search_indexes([index], rows[:150], excluded_row_ids=np.arange(150))[1]
    excluded = np.column_stack([np.append(np.arange(149), -1), second_ids])
    assert_results_equal(
        search_indexes([index], rows[:150], excluded_row_ids=excluded),
        search_by_brute_force(rows, np.arange(len(rows)), rows[:150], excluded),
    )


def test_excluded_row_gives_the_nearest_other_row(bank, search_by_brute_force):
    rows, _, index = bank
    excluded = np.append(np.arange(149), -1)
    assert_results_equal(
        search_indexes([index], rows[:150], excluded_row_ids=excluded),
        search_by_brute_force(rows, np.arange(len(rows)), rows[:150], excluded),
    )
    single = [ExactIndex.build(rows[:1])]
    assert_results_equal(search_indexes(single, rows[:1], excluded_row_ids=[0]), ([np.inf], [-1]))


@pytest.mark.parametrize("top_count", [1, 3, 40, 199, 200, 500])
@pytest.mark.parametrize("bound_quantile", [None, 0.8])
def test_verdict_mode_keeps_the_largest_distances(bank, top_count, bound_quantile):
    _, patches, index = bank
    bounds = None
    if bound_quantile:
        bounds = np.full(len(patches), np.quantile(index.search(patches)[0], bound_quantile))
    distances, row_ids = search_indexes([index], patches, upper_bounds=bounds)
    dropped = np.argsort(-distances, kind="stable")[top_count:]
    distances[dropped], row_ids[dropped] = np.nan, -1
    actual = search_indexes([index], patches, upper_bounds=bounds, top_count=top_count)
    assert_results_equal(actual, (distances, row_ids))


def test_empty_indexes_and_patches(bank):
    rows, patches, index = bank
    empty = ExactIndex.from_arrays(ExactIndex.build(rows[:0]).get_arrays())
    assert (empty.row_count, empty.dimension, len(empty.get_row_ids())) == (0, DIMENSION, 0)
    for indexes in [], [empty]:
        assert_results_equal(search_indexes(indexes, patches[:1]), ([np.inf], [-1]))
    assert_results_equal(search_indexes([empty, index], patches), search_indexes([index], patches))
    assert_results_equal(search_indexes([index], patches[:0]), ([], []))
    with pytest.raises(InvalidInputError, match="empty"):
        empty.search(patches)


def test_threads_and_large_batches_give_the_same_results(bank):
    _, patches, index = bank
    expected = search_indexes([index], patches)
    assert_results_equal(search_indexes([index], patches, thread_count=3), expected)
    repeated = search_indexes([index], np.tile(patches, (13, 1)), thread_count=2)
    assert_results_equal(repeated, [np.tile(array, 13) for array in expected])
    with ThreadPoolExecutor(4) as executor:
        for result in executor.map(lambda _: search_indexes([index], patches), range(40)):
            assert_results_equal(result, expected)


def test_patches_may_be_read_only_and_offset_by_four_bytes(bank):
    _, patches, index = bank
    view = np.frombuffer(bytes(4) + patches.tobytes(), np.float32, offset=4).reshape(patches.shape)
    assert_results_equal(search_indexes([index], view), search_indexes([index], patches))


def test_index_is_independent_of_the_callers_arrays(bank):
    rows, row_ids = bank[0][:100].copy(), np.arange(100)
    index = ExactIndex.build(rows, row_ids=row_ids)
    rows[:], row_ids[:] = 0, 0
    assert_array_equal(index.get_vectors(np.arange(100)), bank[0][:100])


def test_arrays_round_trip_through_memory_maps(bank, tmp_path):
    _, patches, index = bank
    mapped = {}
    for name, array in index.get_arrays().items():
        np.save(tmp_path / name, array)
        mapped[name] = np.load(tmp_path / f"{name}.npy", mmap_mode="r")
    loaded = ExactIndex.from_arrays(mapped)
    assert np.shares_memory(loaded.get_arrays()["vectors"], mapped["vectors"])
    del mapped
    gc.collect()
    assert_results_equal(loaded.search(patches), index.search(patches))
    assert loaded.update(patches, np.arange(200) + 9000, [1]).search(patches)[0].max() == 0


def test_unknown_format_is_refused(bank):
    with pytest.raises(InvalidInputError, match="format_version=99"):
        ExactIndex.from_arrays(bank[2].get_arrays() | {"format": np.array([99])})


def test_copies_outlive_the_original(bank):
    rows, patches, _ = bank
    index = ExactIndex.build(rows)
    expected = index.search(patches)
    copies = copy.deepcopy(index), pickle.loads(pickle.dumps(index))
    del index
    gc.collect()
    for index in copies:
        assert_results_equal(index.search(patches), expected)


@settings(max_examples=15, deadline=None)
@given(
    seed=st.integers(0, 2**32),
    initial_count=st.sampled_from([0, 10, 4000]),
    steps=st.lists(
        st.tuples(
            st.sampled_from([0, 1, 70, 900]), st.sampled_from([0, 0.02, 0.3, 1]), st.booleans()
        ),
        min_size=1,
        max_size=8,
    ),
)
def test_update_chains_equal_brute_force(
    bank, search_by_brute_force, sample_subspace_mixture, seed, initial_count, steps
):
    rng, pool = np.random.default_rng(seed), bank[0]
    rows, row_ids = pool[:initial_count], np.arange(initial_count)
    history = [(ExactIndex.build(rows), rows, row_ids)]
    for added_count, removed_fraction, has_drift in steps:
        is_removed = rng.random(len(rows)) < removed_fraction
        added = pool[rng.integers(len(pool), size=added_count)]
        if has_drift:
            added[::2] = sample_subspace_mixture(rng, len(added[::2]), DIMENSION)
        # The smallest free ids include those that this step or an earlier one removed.
        added_ids = np.setdiff1d(np.arange(20_000), row_ids[~is_removed])[:added_count]
        index = history[-1][0].update(added, added_ids, row_ids[is_removed])
        rows = np.concatenate([rows[~is_removed], added])
        row_ids = np.concatenate([row_ids[~is_removed], added_ids])
        history.append((index, rows, row_ids))
    history.append((ExactIndex.from_arrays(history[-1][0].get_arrays()), rows, row_ids))
    patches = np.concatenate([pool[::500], rows[-10:], bank[1][15:30]])
    for index, rows, row_ids in history:
        assert index.row_count == len(rows)
        assert_array_equal(index.get_row_ids(), np.sort(row_ids))
        assert_array_equal(index.get_vectors(row_ids), rows)
        expected = search_by_brute_force(rows, row_ids, patches)
        assert_results_equal(search_indexes([index], patches), expected)


@pytest.mark.parametrize("profile", PROFILES)
def test_memory_stays_within_its_budget(profile):
    rows = Mixture(profile, 0).sample_patches(60_000, 0, 0)
    arrays = ExactIndex.build(rows).get_arrays()
    assert sum(array.nbytes for array in arrays.values()) <= 1.3 * rows.nbytes


def test_bounds_leave_few_rows_to_verify(bank):
    _, patches, index = bank
    collect_counters()
    search_indexes([index], patches[25:])
    counters = collect_counters()
    assert counters["leaf_scans"] * 64 < 0.15 * len(patches) * index.row_count
    assert counters["verifications"] < 10 * len(patches)


def test_searches_do_not_keep_an_index_alive(bank):
    rows, patches, other_index = bank
    index = ExactIndex.build(rows[:100])
    search_indexes([other_index, index], patches)
    reference = weakref.ref(index.get_arrays()["vectors"].base)
    del index
    assert reference() is None


def test_new_clusters_leave_the_widest_cell(bank, sample_subspace_mixture):
    rng = np.random.default_rng(2)
    outliers = 4 * rng.standard_normal((1000, DIMENSION), np.float32)
    index = ExactIndex.build(np.concatenate([bank[0], outliers]))
    added = sample_subspace_mixture(rng, 6000, DIMENSION, component_count=16)
    added_ids, subindex_sizes = index.row_count + np.arange(len(added)), []
    for step in np.split(np.arange(len(added)), 2):
        index = index.update(added[step], added_ids[step], [])
        subindex_sizes.append([subindex.live_count for subindex in index._subindexes])
    assert subindex_sizes == [[12_000], [9000, 6000]]
    assert_array_equal(index.search(added)[1], added_ids)


def test_removal_shares_the_base_arrays(bank):
    rows, _, index = bank
    updated = index.update(rows[:0], [], [3])
    assert np.shares_memory(updated.get_arrays()["vectors"], index.get_arrays()["vectors"])


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda index, rows: ExactIndex.build(rows, row_ids=[1, 1]), "contains 1"),
        (lambda index, rows: ExactIndex.build(rows, row_ids=[1, -4]), "contains -4"),
        (lambda index, rows: ExactIndex.build(rows, row_ids=[1]), "has 1 ids"),
        (lambda index, rows: ExactIndex.build(rows, row_ids=[0.5, 1]), "integers"),
        (lambda index, rows: ExactIndex.build(rows * np.nan), "finite"),
        (lambda index, rows: index.search(rows[:, 1:]), "shape"),
        (lambda index, rows: index.get_vectors([8000]), "8000, which is not in"),
        (lambda index, rows: index.update(rows, [5, 9000], []), "5, which is already in"),
        (lambda index, rows: index.update(rows[:0], [], [-2]), "-2, which is not in"),
        (lambda index, rows: search_indexes([index], rows[:, 1:]), "shape"),
        (lambda index, rows: search_indexes([index], rows, upper_bounds=[1.0]), "upper_bounds"),
        (lambda index, rows: search_indexes([index], rows, top_count=0), "top_count"),
    ],
)
def test_invalid_input_is_refused(bank, call, message):
    with pytest.raises(InvalidInputError, match=message):
        call(bank[2], bank[0][:2])


def test_scalar_distance_is_canonical_in_a_fastmath_kernel(bank):
    @numba.njit(fastmath=True)
    def measure_rows(first, second):
        return [compute_distance(first[row], second[row]) for row in range(len(first))]

    first, second = bank[0][:200], bank[1]
    assert_array_equal(measure_rows(first, second), compute_distances(first, second))
