import time

from refbank.scoring.search_timer import SearchTimer
from refbank.search import Cancellation


def test_earlier_deadline_cancels_only_its_own_search():
    timer, long_search = SearchTimer(), Cancellation()
    with timer.limit_search(long_search, 86_400.0):
        for timeout_seconds in (0.3, 0.0, 0.01):
            with timer.limit_search(search := Cancellation(), timeout_seconds):
                while not search.is_cancelled:
                    time.sleep(0.01)
    assert not long_search.is_cancelled
