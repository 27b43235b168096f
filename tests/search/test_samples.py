"""The row samples of the threshold mode settle patches only with rows that a search may return."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from refbank.search import ExactIndex, compute_distances, search_indexes
from refbank.search.cpu.query.workspace import collect_counters

ROW_COUNT = 20_000


@pytest.fixture(scope="module")
def bank():
    """Return an index and its rows. No two rows are within a distance of 1."""
    rows = np.random.default_rng(0).standard_normal((ROW_COUNT, 32), np.float32)
    return ExactIndex.build(rows), rows


def test_samples_settle_near_patches_and_leave_far_ones_exact(bank):
    index, rows = bank
    patches = np.random.default_rng(1).standard_normal((1500, 32), np.float32)
    patches[::100] *= 3
    expected_distances, expected_ids = search_indexes([index], patches)
    collect_counters()
    distances, row_ids = search_indexes([index], patches, sufficient_distance=8.0)
    assert collect_counters()["projections"] < 30
    is_far = expected_distances >= 8
    assert_array_equal(distances >= 8, is_far)
    assert_array_equal(row_ids[is_far], expected_ids[is_far])
    assert_array_equal(distances, compute_distances(patches, rows[row_ids]))


def test_removed_rows_settle_no_patch(bank):
    index, rows = bank
    search_indexes([index], rows[:10], sufficient_distance=1.0)
    index = index.update(rows[:0], [], np.arange(0, ROW_COUNT, 2))
    distances, row_ids = search_indexes([index], rows, sufficient_distance=1.0)
    assert_array_equal(distances < 1, np.arange(ROW_COUNT) % 2 == 1)
    assert np.all(row_ids % 2 == 1)


@pytest.mark.parametrize("other_id", [-1, 0, ROW_COUNT])
def test_excluded_rows_settle_no_patch(bank, other_id):
    index, rows = bank
    excluded_ids = np.c_[np.arange(ROW_COUNT), np.full(ROW_COUNT, other_id)]
    distances, _ = search_indexes(
        [index], rows, excluded_row_ids=excluded_ids, sufficient_distance=1.0
    )
    assert distances.min() >= 1


def test_rows_beyond_the_upper_bound_settle_no_patch(bank):
    index, rows = bank
    _, row_ids = search_indexes(
        [index], rows[:100] + 0.1, upper_bounds=np.full(100, 0.01), sufficient_distance=100.0
    )
    assert np.all(row_ids == -1)
