import numpy as np
import pytest

from refbank.search import ExactIndex


@pytest.mark.xfail(strict=True, reason="no float32 is within 1e-6 of a distance this small")
def test_a_subnormal_distance_has_a_relative_error_of_at_most_1e_6():
    patch = np.full((1, 2), 2.0**-149, np.float32)
    distances, _ = ExactIndex.build(np.zeros((1, 2))).search(patch)
    assert abs(float(distances[0]) / 2.0**-148.5 - 1) <= 1e-6
