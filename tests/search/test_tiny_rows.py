"""Rows far below the bounds' absolute margin are pruned like any others, with exact results."""

from types import SimpleNamespace

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from refbank.search import ExactIndex, search_indexes
from refbank.search.cpu.query.workspace import collect_counters

NOISE = np.random.default_rng(0).standard_normal((4050, 48), np.float32)


@pytest.mark.parametrize("gain", [1e-17, 1e-20, 1e-30, 1e-42])
@pytest.mark.parametrize("residency", ["rows", "quantized", "codes"])
def test_tiny_patches_verify_few_tiny_rows(search_by_brute_force, gain, residency):
    rows, patches = np.split(NOISE * np.float32(gain), [4000])
    source = SimpleNamespace(read_rows=lambda row_ids, _: rows[row_ids])
    index = ExactIndex.from_arrays(ExactIndex.build(rows).get_arrays())
    index = index.attach_source(source).change_residency(residency)
    expected = search_by_brute_force(rows, np.arange(4000), patches)
    assert_array_equal(search_indexes([index], patches, upper_bounds=expected[0]), expected)
    collect_counters()
    assert_array_equal(search_indexes([index], patches), expected)
    assert collect_counters()["verifications"] < 0.02 * len(rows) * len(patches)
    assert (search_indexes([index], patches, upper_bounds=0.999 * expected[0])[1] == -1).all()


def test_updates_of_mixed_scales_stay_exact(search_by_brute_force):
    rng, gains = np.random.default_rng(0), np.float32([0, 1e-44, 1e-30, 1e-20, 1e-13, 1e-11, 1])
    rows = NOISE[:700] * rng.choice(gains, (700, 1))
    row_ids, index = np.arange(700), ExactIndex.build(rows)
    for step in range(1, 4):
        patches, excluded_ids = rows[:100], row_ids[:100]
        expected = search_by_brute_force(rows, row_ids, patches, excluded_ids)
        result = search_indexes([index], patches, excluded_row_ids=excluded_ids)
        assert_array_equal(result, expected)
        replaced_ids, rows = rng.permutation(700)[:100], rows.copy()
        rows[replaced_ids] = NOISE[1000 * step :][:100] * rng.choice(gains, (100, 1))
        index = index.update(rows[replaced_ids], replaced_ids, replaced_ids)
