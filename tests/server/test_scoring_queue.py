import asyncio
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from refbank.errors import OverloadedError
from refbank.search import ExactIndex, search_indexes
from refbank.search.threads import map_in_threads
from refbank.server.scoring import executor
from refbank.server.scoring.congestion import CongestionMonitor
from refbank.server.scoring.search_pool import SearchPool

PATCHES = np.random.default_rng(0).random((800, 16), np.float32)


def test_only_lasting_congestion_shortens_the_queue():
    monitor = CongestionMonitor()
    burst_limit = monitor.get_backlog_limit(0.0)
    for now in np.arange(0, 1, 0.001):
        monitor.record_backlog(0.7, now)
    assert monitor.get_backlog_limit(1.0) == burst_limit
    for now in np.arange(1, 60, 0.01):
        monitor.record_backlog(0.2, now)
        monitor.record_backlog(0.0, now)
    assert monitor.get_backlog_limit(60.0) < burst_limit / 2
    assert monitor.get_backlog_limit(70.0) == burst_limit


@pytest.mark.parametrize(
    ("durations", "is_refused"),
    [([0.005] * 5 + [2.0] * 2, False), ([2.0, 0.005], False), ([0.005] + [0.1] * 20, True)],
    ids=["stall", "slow first search", "slower bank"],
)
def test_burst_is_refused_only_if_searches_stay_slow(durations, is_refused, monkeypatch):
    remaining_durations = iter(durations)

    async def run_search(search, is_split):
        await asyncio.sleep(0)
        return (None, None), next(remaining_durations, 0.005)

    monkeypatch.setattr(executor, "SearchPool", lambda _: SimpleNamespace(run_search=run_search))
    queue = executor.ScoringExecutor(1)

    async def send_burst(part_count):
        searches = (queue.search_patches("a", [], PATCHES, None, None) for _ in range(part_count))
        return await asyncio.gather(*searches, return_exceptions=True)

    for _ in durations:
        asyncio.run(send_burst(1))
    assert isinstance(asyncio.run(send_burst(40))[-1], OverloadedError) == is_refused


def test_slices_run_on_the_scoring_threads():
    def list_thread_names():
        return map_in_threads(lambda _: threading.current_thread().name, range(4), 4)

    names, seconds = asyncio.run(SearchPool(1).run_search(list_thread_names, is_split=True))
    assert names == ["scoring_0"] * 4
    assert seconds > 0


@pytest.mark.parametrize("top_count", [None, 5])
def test_concurrent_split_searches_are_exact(top_count, monkeypatch):
    monkeypatch.setattr(executor, "_MAX_UNSPLIT_SECONDS", 0.0)
    indexes = [ExactIndex.build(np.random.default_rng(1).random((5000, 16), np.float32))]
    queue = executor.ScoringExecutor(3)

    async def send_burst():
        return await asyncio.gather(
            *(queue.search_patches("a", indexes, PATCHES, None, top_count) for _ in range(40))
        )

    expected = search_indexes(indexes, PATCHES, top_count=top_count)
    for result in asyncio.run(send_burst()):
        np.testing.assert_array_equal(result[:2], expected)
