"""The checker's scan of large banks returns the bits of the plain float64 scan."""

import numpy as np
import pytest

from refbank.simulation import brute_force
from refbank.testing.history import tiled_scan


@pytest.mark.parametrize("scale", [1e-25, 1.0, 1e18])
@pytest.mark.parametrize("offset", [0.0, 3000.0])  # With an offset, float32 ranks rows wrongly.
@pytest.mark.parametrize("excluded_shape", [None, (-1,), (-1, 1)])
def test_the_tiled_scan_equals_the_plain_scan(scale, offset, excluded_shape):
    rng = np.random.default_rng(0)
    vectors = scale * rng.normal(offset, 1.0, (tiled_scan.MIN_TILED_ROW_COUNT + 500, 8))
    queries, rows = vectors[:2200].astype(np.float32), vectors[300:].astype(np.float32)
    own_indices = np.maximum(np.arange(len(queries)) - 300, -1)
    options = {"excluded_indices": excluded_shape and own_indices.reshape(excluded_shape)}
    np.testing.assert_array_equal(
        tiled_scan.compute_nearest_distances(queries, rows, **options),
        brute_force.compute_nearest_distances(queries, rows, **options),
    )


@pytest.mark.parametrize("scale", [1e-25, 1.0, 1e18])
@pytest.mark.parametrize("offset", [0.0, 3000.0])
@pytest.mark.parametrize("row_count", [0, 50])
def test_max_distances_changes_no_distance_within_it(scale, offset, row_count):
    rng = np.random.default_rng(0)
    vectors = scale * rng.normal(offset, 1.0, (tiled_scan.MIN_TILED_ROW_COUNT, 8))
    queries, rows = vectors.astype(np.float32), vectors[:row_count].astype(np.float32)
    expected = brute_force.compute_nearest_distances(queries, rows)
    max_distances = expected * np.resize([1.0, 0.5], len(queries))
    distances = tiled_scan.compute_nearest_distances(queries, rows, max_distances=max_distances)
    np.testing.assert_array_equal(distances[::2], expected[::2])
    assert (distances >= expected).all()
