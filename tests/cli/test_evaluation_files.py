"""`evaluation-set add` never takes a batch of parts for the grid of one."""

from pathlib import Path

import numpy as np
import pytest

from refbank.cli.evaluation_set import _split_parts
from refbank.errors import InvalidInputError


@pytest.mark.parametrize("shape", [(99, 169), (10, 49), (100, 100), (2, 196), (28, 37)])
def test_an_array_that_may_be_a_batch_needs_an_option(shape):
    array = np.ones((*shape, 4))
    with pytest.raises(InvalidInputError, match="--batch"):
        _split_parts(Path("a.npy"), array, "a", None)
    assert len(_split_parts(Path("a.npy"), array, "a", True)) == shape[0]
    assert len(_split_parts(Path("a.npy"), array, "a", False)) == 1


@pytest.mark.parametrize("shape", [(28, 28), (16, 16), (1, 169), (784,)])
def test_a_square_grid_or_a_list_of_patches_is_one_part(shape):
    assert len(_split_parts(Path("a.npy"), np.ones((*shape, 4)), "a", None)) == 1
