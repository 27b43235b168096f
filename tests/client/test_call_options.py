import pytest

from refbank.errors import InvalidInputError
from refbank.protocol.call_options import select_priority


def test_only_a_bulk_call_is_background_by_default():
    assert select_priority(None, 56 * 56) == select_priority("live", 10**6) == "live"
    assert select_priority(None, 8000) == select_priority("background", 1) == "background"
    with pytest.raises(InvalidInputError, match="priority='low'"):
        select_priority("low", 1)
