import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from refbank.banks.layout import train_router
from refbank.errors import InvalidInputError
from refbank.protocol.npy import decode_array, encode_array
from refbank.protocol.routing import Router
from refbank.simulation.mixture import Mixture


@settings(max_examples=300, deadline=None)
@given(
    seed=st.integers(0, 2**32),
    dimension=st.sampled_from([1, 2, 3, 17, 256]),
    training_count=st.sampled_from([0, 1, 3, 40, 300]),
    shard_count=st.integers(1, 7),
    scale=st.sampled_from([1e-42, 1e-20, 1e-12, 1.0, 1e6, 1e15]),
    offset=st.sampled_from([0.0, 1e6]),
    is_lattice=st.booleans(),
    has_outlier=st.booleans(),
    cluster_count=st.sampled_from([1, 3, 50]),
)
def test_bounds_never_exceed_the_distance_to_a_row_of_the_shard(
    seed,
    dimension,
    training_count,
    shard_count,
    scale,
    offset,
    is_lattice,
    has_outlier,
    cluster_count,
):
    values = np.random.default_rng(seed).standard_normal((350, dimension))
    rows = ((np.round(values) if is_lattice else values) * scale + offset).astype(np.float32)
    if has_outlier:
        rows[0] = 1e16
    router = Router.train(rows[:training_count], shard_count, 1, rows[:cluster_count])
    router = Router.decode(b"".join(router.encode()))
    shards = router.assign_shards(rows)
    patches = np.concatenate([rows[:30], np.nextafter(rows[30:60], np.float32(np.inf))])
    home_shards, bounds = router.route_patches(patches)
    distances = np.linalg.norm(patches[:, None].astype(np.float64) - rows, axis=2)
    assert (bounds[:, shards] <= distances).all()
    assert (bounds[np.arange(len(patches)), home_shards] == 0).all()


@pytest.mark.parametrize("cluster_count", [1, 1024])
def test_shards_are_balanced_and_bounds_exclude_most_of_them(cluster_count):
    mixture = Mixture("clustered", 0)
    rows, patches = mixture.sample_patches(10_000, 0, 0), mixture.sample_patches(100, 0, 1)
    router = Router.train(rows, 5, 2, mixture._means[:cluster_count])
    assert np.bincount(router.assign_shards(rows)).max() < 1.2 * len(rows) / 5
    distances = np.array([np.linalg.norm(rows - patch, axis=1).min() for patch in patches])
    assert (router.route_patches(patches)[1] <= distances[:, None]).sum(axis=1).mean() < 2.5
    assert router.route_patches(patches[:0])[1].shape == (0, 5)


def test_no_shard_boundary_cuts_a_separate_cluster():
    rng = np.random.default_rng(0)
    labels = rng.choice(40, 40_000, p=(weights := 1 / np.arange(5, 45)) / weights.sum())
    rows = 5 * rng.standard_normal((40, 64))[labels] + rng.standard_normal((len(labels), 64))
    shards = train_router(rows := rows.astype(np.float32), 4, 1).assign_shards(rows)
    assert np.bincount(shards).max() < 1.3 * len(rows) / 4
    assert sum(len(set(shards[labels == label])) > 1 for label in range(40)) <= 3


@pytest.mark.parametrize(
    ("position", "value", "message"),
    [((0, 0), 2, "format_version=2"), ((1, 1), 9, "ascending"), ((2, 3), np.nan, "finite")],
)
def test_an_invalid_router_is_refused(position, value, message):
    rows = np.random.default_rng(0).standard_normal((50, 4), np.float32)
    matrix = decode_array(b"".join(Router.train(rows, 3).encode())).copy()
    matrix[position] = value
    with pytest.raises(InvalidInputError, match=message):
        Router.decode(b"".join(encode_array(matrix)))
