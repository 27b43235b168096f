import numpy as np
import pytest

from refbank.search import ExactIndex


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a search trusts its loaded rows")
def test_a_flipped_bit_in_a_loaded_row_changes_no_distance():
    rows = np.random.default_rng(0).normal(size=(2000, 32)).astype(np.float32)
    arrays = {name: array.copy() for name, array in ExactIndex.build(rows).get_arrays().items()}
    index = ExactIndex.from_arrays(arrays)
    arrays["vectors"].view(np.uint32).flat[0] ^= 1 << 22
    assert index.search(rows)[0].max() == 0
