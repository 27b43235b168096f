"""A view without some rows answers as an index of the other rows."""

import numpy as np
import pytest

from refbank.search import ExactIndex, search_indexes


@pytest.mark.parametrize("scale", [1.0, 1e-30])
@pytest.mark.parametrize("excluded_share", [0.001, 0.5, 0.99, 1.0])
def test_a_view_is_exact_and_leaves_its_index_unchanged(excluded_share, scale):
    rng = np.random.default_rng(0)
    rows = (scale * rng.standard_normal((12_000, 16))).astype(np.float32)
    index = ExactIndex.build(rows[:11_000]).update(rows[11_000:], np.arange(11_000, 12_000), [0])
    is_excluded = rng.random(len(rows)) < excluded_share
    view = index.exclude_rows(is_excluded.__getitem__)
    patches = np.concatenate([rows[is_excluded][-50:], rows[1:50]])
    kept_rows = rows[1:][~is_excluded[1:]].astype(np.float64)
    expected = np.array(
        [np.linalg.norm(kept_rows - p, axis=1).min(initial=np.inf) for p in patches]
    )
    np.testing.assert_allclose(search_indexes([view], patches)[0], expected, rtol=1e-6)
    distances, row_ids = search_indexes([view], patches, sufficient_distance=3.2 * scale)
    assert ((distances < 3.2 * scale) == (expected < 3.2 * scale)).all()
    assert not is_excluded[row_ids[row_ids >= 0]].any()
    assert not index.search(patches)[0].any()


def test_an_index_that_holds_no_excluded_row_is_its_own_view():
    index = ExactIndex.build(np.eye(8)).update(np.empty((0, 8)), [], [3])
    assert index.exclude_rows(lambda ids: np.isin(ids, [3, 100])) is index
