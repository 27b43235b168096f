"""Search results equal a brute-force scan bit for bit. test_paths.py reruns this per CPU path."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays
from numpy.testing import assert_allclose, assert_array_equal

from refbank.search import ExactIndex, compute_distances, search_indexes
from refbank.search.cpu.indexing import clustering
from refbank.search.cpu.query import query
from refbank.search.cpu.query.workspace import BATCH_QUERIES, collect_counters
from refbank.simulation.mixture import PROFILES, Mixture
from refbank.vectors import MAX_MAGNITUDE

SEEDS = st.integers(0, 2**32)
LARGEST_VALUE = float(np.nextafter(np.float32(MAX_MAGNITUDE), np.float32(0)))


def convert_to_valid_rows(values):
    return np.clip(values, -LARGEST_VALUE, LARGEST_VALUE).astype(np.float32)


def create_patches(rng, rows, count):
    """Return bank rows, midpoints between rows, and rows displaced by every magnitude."""
    first, second = rows[rng.integers(len(rows), size=(2, count))].astype(np.float64)
    spread = np.median(np.abs(first - second))
    noise = rng.standard_normal(first.shape) * spread * 10 ** rng.uniform(-5, 2, (count, 1))
    kinds = rng.integers(4, size=(count, 1))
    patches = np.select([kinds == 0, kinds == 1], [first, (first + second) / 2], first + noise)
    return convert_to_valid_rows(patches)


@pytest.fixture(autouse=True, scope="module")
def enable_planes_and_homes_for_small_banks():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(clustering, "MIN_PLANE_ROWS", 4000)
        patch.setattr(clustering, "MAX_PLANE_SURVIVAL", 2)
        patch.setattr(query, "MIN_HOME_CELLS", 2)
        patch.setattr(query, "HOME_QUERIES_PER_CELL", 5)
        yield


@settings(max_examples=150, deadline=None)
@given(
    seed=SEEDS,
    row_count=st.sampled_from([1, 2, 63, 65, 1025, 2500, 6000]),
    dimension=st.sampled_from([1, 2, 3, 16, 17, 33, 64, 100, 129, 256]),
    kind=st.sampled_from(["subspaces", "noiseless", "gaussian", "grid", "heavy_tails", "sparse"]),
    scale=st.sampled_from([1e-30, 1e-12, 1e-3, 1.0, 1.0, 1e6, 1e15]),
    offset=st.sampled_from([0.0, 0.0, 1e3, 1e6]),
    outlier_factor=st.sampled_from([1.0, 1e3, 1e12]),
    has_duplicates=st.booleans(),
    shard_count=st.sampled_from([1, 1, 3]),
    query_count=st.sampled_from([np.inf, np.inf, np.inf, 10_000, 0]),
)
def test_search_equals_brute_force(
    search_by_brute_force,
    sample_subspace_mixture,
    seed,
    row_count,
    dimension,
    kind,
    scale,
    offset,
    outlier_factor,
    has_duplicates,
    shard_count,
    query_count,
):
    rng, shape = np.random.default_rng(seed), (row_count, dimension)
    values = {
        "subspaces": lambda: sample_subspace_mixture(rng, *shape, rank=rng.integers(1, 40)),
        "noiseless": lambda: sample_subspace_mixture(rng, *shape, rank=2, noise=0),
        "gaussian": lambda: rng.standard_normal(shape),
        "grid": lambda: rng.integers(3, size=shape) * (np.arange(dimension) < 8),
        "heavy_tails": lambda: rng.standard_cauchy(shape),
        "sparse": lambda: rng.exponential(size=shape) * (rng.random(shape) < 0.05),
    }[kind]().astype(np.float64)
    values[rng.integers(row_count, size=3)] *= outlier_factor
    if has_duplicates:
        values = values[rng.integers(row_count // 2 + 1, size=row_count) % row_count]
    rows = convert_to_valid_rows(values * scale + offset)
    row_ids, shards = rng.permutation(row_count) * 7, rng.integers(shard_count, size=row_count)
    indexes = [
        ExactIndex.build(
            rows[shards == shard],
            row_ids=row_ids[shards == shard],
            expected_query_count=query_count,
        )
        for shard in range(shard_count)
    ]
    patches = create_patches(rng, rows, 30)

    expected = search_by_brute_force(rows, row_ids, patches)
    for actual_array, expected_array in zip(
        search_indexes(indexes, patches), expected, strict=True
    ):
        assert_array_equal(actual_array, expected_array)
    # A bound equal to the answer leaves no slack that could hide a margin that is too small.
    assert_array_equal(search_indexes(indexes, patches, upper_bounds=expected[0])[1], expected[1])


@settings(max_examples=150, deadline=None)
@given(
    arrays(
        np.float32,
        st.tuples(st.integers(2, 12), st.integers(1, 20)),
        elements=st.floats(-LARGEST_VALUE, LARGEST_VALUE, width=32),
    )
)
def test_search_is_exact_for_any_valid_floats(search_by_brute_force, values):
    rows = values[1:]
    distances, row_ids = search_indexes([ExactIndex.build(rows)], values)
    expected_distances, expected_ids = search_by_brute_force(rows, np.arange(len(rows)), values)
    assert_array_equal(distances, expected_distances)
    assert_array_equal(row_ids, expected_ids)


@pytest.mark.parametrize(
    ("dimension", "component_count", "rank"),
    [(64, 2, 10), (256, 2, 20), (1000, 2, 20), (256, 1, 70), (24, 1, 2)],
)
def test_no_bound_prunes_a_row_at_exactly_the_upper_bound(
    sample_subspace_mixture, dimension, component_count, rank
):
    """The tightest test of each bound: patches next to rows, searched with no slack."""
    rng = np.random.default_rng(dimension)
    rows = sample_subspace_mixture(rng, 8000, dimension, component_count, rank)
    index = ExactIndex.build(rows)
    assert len(index.get_arrays()["bases"]) > 0
    directions = rows[rng.permutation(len(rows))] - rows
    for step in 0.0, 1e-4, 1e-2:
        patches = (rows + step * directions).astype(np.float32)
        bounds = compute_distances(patches, rows)
        assert np.all(search_indexes([index], patches, upper_bounds=bounds)[0] <= bounds)


@pytest.mark.parametrize("rank", [12, 70])
def test_planes_survive_storage_and_updates(search_by_brute_force, sample_subspace_mixture, rank):
    rng = np.random.default_rng(rank)
    rows = sample_subspace_mixture(rng, 20_000, 256, component_count=1, rank=rank)
    rows = rows[np.argsort(rows[:, 0])]
    arrays = ExactIndex.build(rows[:18_000], query_sample=rows[::4]).get_arrays()
    assert len(arrays["planes_table"]) > len(arrays["group_leaves"])
    row_ids = np.arange(1000, 20_000)
    index = ExactIndex.from_arrays(arrays).update(rows[18_000:], row_ids[-2000:], np.arange(1000))
    patches = create_patches(rng, rows, 60)
    expected_distances, expected_ids = search_by_brute_force(rows[1000:], row_ids, patches)
    assert_array_equal(search_indexes([index], patches)[1], expected_ids)
    assert_array_equal(
        search_indexes([index], patches, upper_bounds=expected_distances)[1], expected_ids
    )
    # Each row must be found from a patch that is displaced towards another group.
    patches = (0.999 * rows[1000:] + 0.001 * rows[rng.permutation(row_ids)]).astype(np.float32)
    bounds = compute_distances(patches, rows[1000:])
    assert np.all(search_indexes([index], patches, upper_bounds=bounds)[0] <= bounds)


def test_planes_of_the_first_release_are_loaded(search_by_brute_force, sample_subspace_mixture):
    rng = np.random.default_rng(0)
    rows = sample_subspace_mixture(rng, 6000, 64, component_count=1)
    arrays = ExactIndex.build(rows).get_arrays()
    index = ExactIndex.from_arrays(
        {name.replace("planes_", "plane_"): array for name, array in arrays.items()}
    )
    assert_array_equal(index.get_arrays()["planes_table"], arrays["planes_table"])
    patches = create_patches(rng, rows, 30)
    expected = search_by_brute_force(rows, np.arange(len(rows)), patches)
    assert_array_equal(search_indexes([index], patches), expected)


@pytest.mark.parametrize("dimension", [32, 100])
def test_home_cells_do_not_hide_rows_of_other_shards_or_updates(search_by_brute_force, dimension):
    rng = np.random.default_rng(dimension)
    centers = 4 * rng.standard_normal((8, dimension))

    def sample_rows(count, max_spread):
        offsets = rng.standard_normal((count, dimension)) * rng.uniform(1, max_spread, (count, 1))
        return (centers[rng.integers(8, size=count)] + offsets).astype(np.float32)

    rows = np.concatenate([sample_rows(6000, 1), sample_rows(12, 3)])
    base = ExactIndex.build(rows[:6000])
    # The patches lie on the lines from the centers to the added rows, and beyond them.
    homes = centers[np.linalg.norm(rows[6000:, None] - centers, axis=2).argmin(axis=1)]
    steps = np.linspace(0, 1.2, 25)[:, None, None]
    patches = np.concatenate(homes + steps * (rows[6000:] - homes)).astype(np.float32)
    added_ids = np.arange(6000, len(rows))
    for row_count, indexes in (
        (6000, [base]),
        (len(rows), [base.update(rows[6000:], added_ids, [])]),
        (len(rows), [base, ExactIndex.build(rows[6000:], row_ids=added_ids)]),
    ):
        expected = search_by_brute_force(rows[:row_count], np.arange(row_count), patches)
        assert_array_equal(search_indexes(indexes, patches), expected)
    # Without home cells, every patch would also be projected into the second shard's wide cell.
    collect_counters()
    search_indexes(indexes, rows[:500])
    assert collect_counters()["projections"] < 750


@pytest.mark.parametrize("dimension", [70, 250])
def test_basis_of_full_rank_is_exact(search_by_brute_force, monkeypatch, dimension):
    monkeypatch.setattr(clustering, "MAX_PLANE_SURVIVAL", 0)
    rng = np.random.default_rng(dimension)
    deviations = np.arange(1, dimension + 1) ** -0.45
    rows = (rng.standard_normal((17_000, dimension)) * deviations).astype(np.float32)
    index, patches = ExactIndex.build(rows), create_patches(rng, rows, 60)
    arrays = index.get_arrays()
    assert len(arrays["bases"]) > 0
    assert len(arrays["nibbles"]) == 0
    expected = search_by_brute_force(rows, np.arange(len(rows)), patches)
    for bounds in None, expected[0]:
        assert_array_equal(search_indexes([index], patches, upper_bounds=bounds), expected)


@pytest.mark.parametrize("dimension", [127, 4096])
def test_extreme_codes_do_not_saturate(search_by_brute_force, dimension):
    rng = np.random.default_rng(0)
    signs = np.where(rng.random((300, dimension)) < np.linspace(0, 1, 300)[:, None], 1, -1)
    rows, patches = signs[::2].astype(np.float32), signs[1::2].astype(np.float32)
    expected_distances, expected_ids = search_by_brute_force(rows, np.arange(150), patches)
    distances, row_ids = search_indexes([ExactIndex.build(rows)], patches)
    assert_array_equal(distances, expected_distances)
    assert_array_equal(row_ids, expected_ids)


def test_largest_dimension_with_a_basis(search_by_brute_force, sample_subspace_mixture):
    rng = np.random.default_rng(0)
    rows = sample_subspace_mixture(rng, 2200, 4096, component_count=2)
    index, patches = ExactIndex.build(rows), create_patches(rng, rows, 12)
    assert len(index.get_arrays()["bases"]) > 0
    expected_distances, _ = search_by_brute_force(rows, np.arange(len(rows)), patches)
    assert_array_equal(search_indexes([index], patches)[0], expected_distances)


@pytest.mark.parametrize("profile", PROFILES)
def test_profiles_match_a_float64_scan(profile):
    mixture = Mixture(profile, 0)
    rows = mixture.sample_patches(24_000, 0, 0)
    patches = np.concatenate([mixture.sample_image(1, stream, 40) for stream in (1, 2)])
    assert len(patches) > BATCH_QUERIES
    wide_rows = rows.astype(np.float64)
    norms = np.square(wide_rows).sum(axis=1)
    expected_ids = np.concatenate(
        [(norms - 2 * block @ wide_rows.T).argmin(axis=1) for block in np.split(patches, 8)]
    )
    distances, row_ids = ExactIndex.build(rows, thread_count=2).search(patches)
    assert_array_equal(row_ids, expected_ids)
    assert_allclose(distances, np.linalg.norm(wide_rows[row_ids] - patches, axis=1), rtol=1e-7)


@pytest.mark.parametrize("dimension", [1, 15, 16, 37, 256, 4096])
def test_canonical_distance_has_the_documented_summation_order(dimension):
    rng = np.random.default_rng(dimension)
    shape = 2, 200, dimension
    first, second = (rng.standard_normal(shape) * 10 ** rng.uniform(-6, 6, shape)).astype("f4")
    squares = np.square(first.astype(np.float64) - second)
    lanes, vector_end = np.zeros((200, 16)), dimension // 16 * 16
    for start in range(0, vector_end, 16):
        lanes += squares[:, start : start + 16]
    for half in 8, 4, 2, 1:
        lanes = lanes[:, :half] + lanes[:, half:]
    for column in range(vector_end, dimension):
        lanes[:, 0] += squares[:, column]
    assert_array_equal(compute_distances(first, second), np.sqrt(lanes[:, 0]))
    assert_array_equal(compute_distances(second, first), np.sqrt(lanes[:, 0]))
