import numpy as np
import pytest

from refbank import errors


@pytest.mark.parametrize("shape", [(2**40, 256), (2**30, 28, 28, 256), (2**22 + 1, 1)])
def test_an_oversized_upload_is_refused_before_it_is_converted(admin_client, shape):
    vectors = np.broadcast_to(np.float16(1), shape)
    with pytest.raises(errors.InvalidInputError, match="split it"):
        admin_client.submit_contribution("door", vectors, station_id="s1", sequence=1)
