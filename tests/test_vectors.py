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


class Tensor:
    """Refuses the conversions that a torch tensor refuses."""

    def __init__(self, dtype="torch.bfloat16", device="cuda", requires_grad=True):
        self.dtype, self.device, self.requires_grad = dtype, device, requires_grad

    def detach(self):
        return Tensor(self.dtype, self.device, False)

    def cpu(self):
        return Tensor(self.dtype, "cpu", self.requires_grad)

    def float(self):
        return Tensor("torch.float32", self.device, self.requires_grad)

    def __array__(self, dtype=None, copy=None):
        if vars(self) != vars(Tensor("torch.float32", "cpu", False)):
            raise TypeError("cannot convert the tensor")
        return ROWS


def test_tensors_are_detached_and_widened():
    assert np.array_equal(convert_to_rows(Tensor()), ROWS)
    assert np.array_equal(convert_to_rows([Tensor(), Tensor()]), np.tile(ROWS, (2, 1)))


def test_an_invalid_value_is_located_in_the_callers_shape():
    grid = np.ones((5, 7, 4))
    grid[3, 2, 1] = np.nan
    with pytest.raises(InvalidInputError, match=r"index \(3, 2, 1\) of shape \(5, 7, 4\)"):
        convert_to_rows(grid)
