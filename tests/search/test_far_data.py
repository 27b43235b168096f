"""Rows and patches at other scales give exact results, and cost little work."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from numpy.testing import assert_array_equal

from refbank.search import ExactIndex, search_indexes
from refbank.search.cpu.query.workspace import collect_counters

DIMENSION, ROW_COUNT, FAR_COUNT = 96, 8000, 2000
GAINS = [0, 1e-30, 1e-20, 1e-14, 1e-3, 0.2, 1, 4, 10, 1000, 1e6, 1e13]


@pytest.fixture(scope="module")
def bank(sample_subspace_mixture):
    """Return the rows, their index, as many more rows as `FAR_COUNT`, and patches."""
    values = sample_subspace_mixture(np.random.default_rng(0), 10_100, DIMENSION, 8)
    rows, samples, patches = np.split(values, [ROW_COUNT, ROW_COUNT + FAR_COUNT])
    return rows, ExactIndex.build(rows), samples, patches


def count_work(indexes, patches):
    collect_counters()
    search_indexes(indexes, patches)
    return collect_counters()


def reload_index(index):
    return ExactIndex.from_arrays(index.get_arrays())


@pytest.mark.parametrize("gains", [[10], [1000], [1e-3], [1e-20], [0], [0, 10, 255, 1e6]])
def test_far_rows_add_no_work_for_normal_patches(bank, gains):
    rows, index, samples, patches = bank
    far_rows = samples * np.resize(np.float32(gains), FAR_COUNT)[:, None]
    far_ids = ROW_COUNT + np.arange(FAR_COUNT)
    base = ExactIndex.build(np.concatenate([rows, far_rows]))
    expected = count_work([index], patches)
    for indexes in (
        [base],
        [reload_index(base)],
        [reload_index(base).update(rows[:0], [], far_ids)],
        [index.update(far_rows, far_ids, [])],
        [reload_index(index.update(far_rows, far_ids, []))],
        [ExactIndex.build(far_rows, row_ids=far_ids), index],
    ):
        assert count_work(indexes, patches) == expected


def test_far_majority_adds_no_work_for_normal_patches(bank):
    rows, _, samples, patches = bank
    index = ExactIndex.build(np.concatenate([samples, 1000 * rows]))
    assert count_work([index], patches) == count_work([ExactIndex.build(samples)], patches)


@pytest.mark.parametrize("gain", [30, 1000, 1e6, 1e10, 1e-20, 0])
@pytest.mark.parametrize("is_noise", [False, True])
@pytest.mark.parametrize("has_structure", [False, True])
def test_far_patches_verify_few_rows(bank, search_by_brute_force, gain, is_noise, has_structure):
    rows, index, _, patches = bank
    noise = np.random.default_rng(0).standard_normal(rows.shape, np.float32)
    if not has_structure:
        rows, index = noise[100:], ExactIndex.build(noise[100:])
    patches = np.float32(gain) * (noise[:100] if is_noise else patches)
    work = count_work([index], patches)
    assert work["verifications"] < 0.02 * len(rows) * len(patches)
    expected = search_by_brute_force(rows, np.arange(len(rows)), patches[:30])
    for bounds in None, expected[0]:
        assert_array_equal(search_indexes([index], patches[:30], upper_bounds=bounds), expected)


def test_patches_outside_the_basis_are_refined_by_whole_leaves(
    search_by_brute_force, sample_subspace_mixture
):
    rng = np.random.default_rng(0)
    rows = sample_subspace_mixture(rng, 6000, 200, component_count=1, noise=0.3)
    index = ExactIndex.build(rows)
    assert len(index.get_arrays()["nibbles"]) > 0
    axes = np.linalg.svd(rows - rows.mean(axis=0), full_matrices=False)[2][16:]
    offsets = rng.standard_normal((62, len(axes))) @ axes * np.geomspace(3, 1e6, 62)[:, None]
    patches = (rows[:62] + offsets).astype(np.float32)
    assert count_work([index], patches)["refinements"] < 0.3 * len(rows) * len(patches)
    expected = search_by_brute_force(rows, np.arange(len(rows)), patches)
    for bounds in None, expected[0]:
        assert_array_equal(search_indexes([index], patches, upper_bounds=bounds), expected)


@pytest.mark.parametrize("gain", [0, 1e-25])
def test_rows_that_tie_are_not_all_verified(bank, gain):
    _, _, samples, patches = bank
    index = ExactIndex.build(np.float32(gain) * samples)
    assert count_work([index], patches)["verifications"] < 0.05 * FAR_COUNT * len(patches)
    excluded = np.tile([0, 1], (len(patches), 1))
    assert set(search_indexes([index], patches, excluded_row_ids=excluded)[1]) == {2}


@pytest.mark.parametrize("normal_count", [0, ROW_COUNT])
@pytest.mark.parametrize("set_count", [1, 3])
def test_near_duplicates_are_not_all_verified(bank, search_by_brute_force, normal_count, set_count):
    rng, normal_rows = np.random.default_rng(0), bank[0][:normal_count]
    noise = 1e-5 * rng.standard_normal((6030, DIMENSION), np.float32)
    patches, duplicates = np.split(np.resize(bank[2][:set_count], noise.shape) + noise, [30])
    rows = np.concatenate([normal_rows, duplicates])
    row_ids = np.arange(len(rows))
    expected = search_by_brute_force(rows, row_ids, patches)
    for index in (
        ExactIndex.build(rows, expected_query_count=100),
        reload_index(ExactIndex.build(rows)),
        ExactIndex.build(normal_rows).update(duplicates, row_ids[normal_count:], []),
    ):
        assert count_work([index], patches)["verifications"] < 100 * len(patches)
        assert_array_equal(search_indexes([index], patches), expected)


def test_noise_with_the_norm_of_offset_rows_adds_little_work(bank):
    rows, patches = bank[0] + 100, bank[3] + 100
    noise = 100 * np.random.default_rng(0).standard_normal((3000, DIMENSION), np.float32)
    expected = count_work([ExactIndex.build(rows)], patches)
    work = count_work([ExactIndex.build(np.concatenate([rows, noise]))], patches)
    assert work["multiplications"] < 2 * expected["multiplications"]


@settings(max_examples=40, deadline=None)
@given(
    seed=st.integers(0, 2**32),
    steps=st.lists(
        st.tuples(
            st.lists(st.sampled_from(GAINS), min_size=1, max_size=3),
            st.sampled_from([1, 3, 300, 2500]),
            st.sampled_from([0, 0.1, 0.7]),
            st.booleans(),
        ),
        min_size=1,
        max_size=4,
    ),
)
def test_strata_equal_brute_force(bank, search_by_brute_force, seed, steps):
    rng, pool = np.random.default_rng(seed), bank[0]
    rows, row_ids, index = pool[:0], np.arange(0), ExactIndex.build(pool[:0])
    for gains, added_count, removed_fraction, is_reloaded in steps:
        added = rng.choice(pool, added_count) * rng.choice(np.float32(gains), (added_count, 1))
        added_ids = rng.choice(np.setdiff1d(np.arange(20_000), row_ids), added_count, False)
        is_removed = rng.random(len(rows)) < removed_fraction
        index = index.update(added, added_ids, row_ids[is_removed])
        index = reload_index(index) if is_reloaded else index
        rows = np.concatenate([rows[~is_removed], added])
        row_ids = np.concatenate([row_ids[~is_removed], added_ids])
    assert_array_equal(index.get_row_ids(), np.sort(row_ids))
    assert_array_equal(index.get_vectors(row_ids), rows)

    patches = np.concatenate([bank[3][: len(GAINS)] * np.float32(GAINS)[:, None], rows[-8:]])
    expected = search_by_brute_force(rows, row_ids, patches)
    for bounds in None, expected[0]:
        assert_array_equal(search_indexes([index], patches, upper_bounds=bounds), expected)
    assert_array_equal(
        search_indexes([index], patches, excluded_row_ids=expected[1], thread_count=2),
        search_by_brute_force(rows, row_ids, patches, expected[1]),
    )
    top = np.argsort(-expected[0], kind="stable")[:2]
    assert_array_equal(search_indexes([index], patches, top_count=2)[1][top], expected[1][top])


def test_reader_that_ignores_strata_finds_every_row(bank, search_by_brute_force):
    """Release 0.2.0 knows neither the arrays of the first stratum nor the norm range."""
    rows, _, samples, patches = bank
    rows = np.concatenate([rows, 1000 * samples[:1000], 0 * samples[1000:]])
    patches = np.concatenate([patches[:20], 1000 * patches[:20], patches[:5] / 100])
    arrays = ExactIndex.build(rows).get_arrays()
    assert "first_lengths" in arrays
    index = ExactIndex.from_arrays(
        {name: array for name, array in arrays.items() if not name.startswith(("first_", "norm_"))}
    )
    assert_array_equal(index.get_vectors(np.arange(len(rows))), rows)
    expected = search_by_brute_force(rows, np.arange(len(rows)), patches)
    assert_array_equal(search_indexes([index], patches), expected)
