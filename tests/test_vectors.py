"""Arrays that NumPy would convert without an error, but to something else than the caller means."""

import collections

import numpy as np
import pytest

from refbank.errors import InvalidInputError
from refbank.protocol.scores import convert_excluded_ids
from refbank.vectors import convert_to_rows

ROWS = np.arange(24.0).reshape(6, 4)
MASKED = np.ma.masked_greater(ROWS, 22)


@pytest.mark.parametrize(
    "value",
    [MASKED, list(MASKED), [ROWS, MASKED], [[ROWS], (MASKED,)], collections.deque([MASKED])],
    ids=["array", "rows", "parts", "nested", "deque"],
)
def test_masked_values_are_refused(value):
    with pytest.raises(InvalidInputError, match="patches has masked values"):
        convert_to_rows(value, name="patches")


def test_masked_vector_ids_are_refused():
    with pytest.raises(InvalidInputError, match="masked"):
        convert_excluded_ids(np.ma.masked_equal([1, 2], 2), 2)


def test_array_with_an_empty_mask_equals_a_plain_one():
    for value in (np.ma.array(ROWS), np.ma.array(ROWS, mask=False), ROWS.tolist(), ROWS.data):
        assert np.array_equal(convert_to_rows(value), ROWS)
    assert np.array_equal(convert_to_rows(np.ma.compress_rows(MASKED)), ROWS[:5])


@pytest.mark.parametrize("dimension", [None, 8])
def test_ambiguous_channel_axis_is_refused(dimension):
    with pytest.raises(InvalidInputError, match=r"ambiguous shape \(2, 8, 5, 8\).*channel"):
        convert_to_rows(np.ones((2, 8, 5, 8)), dimension)
    with pytest.raises(InvalidInputError, match=r"ambiguous shape \(8, 5, 8\).*channel"):
        convert_to_rows(np.ones((8, 5, 8)), dimension)
    assert convert_to_rows(np.ones((8, 5, 8, 8)), dimension).shape == (320, 8)


def test_channel_first_shape_is_named():
    with pytest.raises(InvalidInputError, match="channel axis seems to come first"):
        convert_to_rows(np.ones((2, 8, 5, 5)), 8)
