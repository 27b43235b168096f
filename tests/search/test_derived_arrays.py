"""The arrays of a stored index that a subscriber computes from its own rows."""

import numpy as np
import pytest

from refbank.errors import InvalidInputError
from refbank.search import ExactIndex
from refbank.search.cpu.format.derived_arrays import DERIVED_NAMES, MODEL_NAMES, derive_arrays
from refbank.search.cpu.format.layout import CELL, LEAF
from refbank.simulation.mixture import Mixture


def sample_rows(kind):
    if kind in ("clustered", "overlapping"):
        return Mixture(kind, 0).sample_patches(20_000, 0, 0)
    rows = np.random.default_rng(0).standard_normal((3000, 5 if kind == "narrow" else 300), "f4")
    if kind == "two strata":
        rows[:500] *= 1e9
    return rows


def derive_from(arrays, read_vectors):
    model = {name: arrays[name].tobytes() for name in MODEL_NAMES}
    byte_counts = {name: arrays[name].nbytes for name in DERIVED_NAMES}
    dimension = arrays["vectors"].shape[1]
    return derive_arrays(model, byte_counts, arrays["row_ids"], dimension, read_vectors)


@pytest.fixture(scope="module")
def stored_index():
    rng = np.random.default_rng(0)
    rows = rng.standard_normal((20_000, 8)) @ rng.standard_normal((8, 128))
    rows = (rows + 30 * rng.standard_normal((4, 128))[np.arange(len(rows)) % 4]).astype("f4")
    return rows, ExactIndex.build(rows).get_arrays()


@pytest.mark.parametrize("kind", ["clustered", "overlapping", "narrow", "wide", "two strata"])
def test_derived_arrays_equal_the_stored_ones(kind):
    rows = sample_rows(kind)
    arrays = ExactIndex.build(rows).get_arrays()
    derived = derive_from(arrays, rows.__getitem__)
    for name in DERIVED_NAMES:
        assert derived[name].tobytes() == arrays[name].tobytes(), name


def test_other_rows_are_refused(stored_index):
    rows, arrays = stored_index
    with pytest.raises(InvalidInputError, match="'leaves'"):
        derive_from(arrays, lambda ids: rows[ids - 1])


@pytest.mark.parametrize(
    ("name", "field", "index", "value"),
    [
        ("cells", "basis_start", 0, 2**40),
        ("cells", "basis_start", 0, -1),
        ("cells", "rank", 0, 4096),
        ("cells", "stage_count", 0, 9),
        ("cells", "leaf_bytes", 0, 64),
        ("leaves", "row_start", 0, -1),
        ("leaves", "row_start", 1, 0),
        ("leaves", "row_start", -1, 2**30),
        ("leaves", "cell", 0, -1),
        ("leaves", "cell", -1, 2**20),
        ("group_leaves", None, 0, 1),
        ("group_leaves", None, 1, 17),
        ("group_leaves", None, -1, 2**20),
    ],
)
def test_invalid_value_is_refused_before_a_row_is_encoded(stored_index, name, field, index, value):
    arrays = stored_index[1]
    dtype = {"cells": CELL.record_dtype, "leaves": LEAF.record_dtype}.get(name, np.int32)
    changed = arrays[name].copy().view(dtype)
    (changed[field] if field else changed)[index] = value
    with pytest.raises(InvalidInputError, match=f"'{name}'"):
        derive_from(arrays | {name: changed}, None)


@pytest.mark.parametrize("name", MODEL_NAMES)
@pytest.mark.parametrize("byte_count", [0, 3, 280])
def test_truncated_array_is_refused_before_a_row_is_encoded(stored_index, name, byte_count):
    arrays = stored_index[1]
    truncated = arrays[name].reshape(-1).view(np.uint8)[: min(byte_count, arrays[name].nbytes // 2)]
    with pytest.raises(InvalidInputError):
        derive_from(arrays | {name: truncated}, None)
