"""The executor and its threads, with real searches."""

import asyncio
import threading

import numpy as np
import pytest

from refbank.errors import OverloadedError
from refbank.search import ExactIndex, search_indexes
from refbank.search.cpu.runtime.cancellation import PAUSED_FLAG
from refbank.search.cpu.runtime.threads import map_in_threads
from refbank.server.scoring import executor
from refbank.server.scoring.congestion import CongestionMonitor
from refbank.server.scoring.costs import CostEstimates
from refbank.server.scoring.scheduling import Flow
from refbank.server.scoring.search_pool import PooledSearch, SearchPool

PATCHES = np.random.default_rng(0).random((800, 16), np.float32)
FLOW = Flow("healthy", "live", "a")


@pytest.fixture(scope="module")
def indexes():
    return [ExactIndex.build(np.random.default_rng(1).random((5000, 16), np.float32))]


def start_search(pool, search, function):
    forecast = pool.create_forecast(search.flow, search.estimated_seconds)
    return asyncio.create_task(pool.run_search(search, forecast, function, is_split=True))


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
    ("durations", "is_slow"),
    [([0.005] * 5 + [2.0] * 2, False), ([2.0, 0.005], False), ([0.005] + [0.1] * 20, True)],
    ids=["stall", "slow first search", "slower bank"],
)
def test_estimate_rises_only_if_searches_stay_slow(durations, is_slow):
    costs = CostEstimates()
    for seconds in durations:
        costs.record_sample("a", "station", seconds / 800)
    assert (800 * costs.get_seconds_per_patch("a", "station") > 0.025) == is_slow


@pytest.mark.parametrize("faulty_sample", [1e-9, 0.02])
def test_one_credential_does_not_move_the_estimates_of_others(faulty_sample):
    costs = CostEstimates()
    initial = costs.get_seconds_per_patch("a", "new")
    for _ in range(50):
        costs.record_sample("a", "faulty", faulty_sample)
    assert costs.get_seconds_per_patch("a", "new") == initial
    assert costs.get_seconds_per_patch("a", "faulty") == pytest.approx(faulty_sample, rel=0.1)


def test_slices_never_exceed_the_thread_count():
    running, counts = [], []

    def count_running_slices(item):
        running.append(item)
        counts.append(len(running))
        threading.Event().wait(0.001)
        running.remove(item)
        return item

    async def run_split_search():
        search = PooledSearch(FLOW, 0.01)
        await start_search(
            SearchPool(2), search, lambda: map_in_threads(count_running_slices, range(20), 20)
        )
        return search.used_seconds

    assert asyncio.run(run_split_search()) > 0
    assert len(counts) == 20 and max(counts) <= 2


@pytest.mark.parametrize("slice_count", [1, 3])
def test_endless_search_pauses_for_a_part_and_stops_when_cancelled(indexes, slice_count):
    endless = PooledSearch(Flow("faulty", "live", "b"), 0.004)
    has_started, has_stopped = threading.Event(), threading.Event()

    def search_forever():
        try:
            while True:
                has_started.set()
                options = {"thread_count": slice_count, "cancellation": endless.cancellation}
                search_indexes(indexes, PATCHES, **options)
        finally:
            has_stopped.set()

    def is_paused():
        return endless.cancellation.flags[PAUSED_FLAG]

    async def run_searches():
        pool = SearchPool(1)
        task = start_search(pool, endless, search_forever)
        await asyncio.to_thread(has_started.wait)
        assert await start_search(pool, PooledSearch(FLOW, 0.004), is_paused)
        task.cancel()
        await asyncio.to_thread(has_stopped.wait)
        assert pool.create_forecast(FLOW, 0.004).backlog_seconds == 0

    asyncio.run(run_searches())


@pytest.mark.parametrize("top_count", [None, 5])
def test_split_paused_and_cancelled_searches_leave_the_others_exact(
    indexes, top_count, monkeypatch
):
    monkeypatch.setattr(executor, "_MAX_UNSPLIT_SECONDS", 0.0)
    queue = executor.ScoringExecutor(3)

    async def send_burst():
        tasks = []
        for index in range(60):
            flow = Flow(f"s{index % 5}", "background" if index % 2 else "live", "a")
            search = queue.search_patches(flow, indexes, PATCHES, None, top_count)
            tasks.append(asyncio.create_task(search))
            await asyncio.sleep(0.001)
            if index % 7 == 6:
                tasks.pop(-2).cancel()
        return await asyncio.gather(*tasks, return_exceptions=True)

    expected = search_indexes(indexes, PATCHES, top_count=top_count)
    results = [r for r in asyncio.run(send_burst()) if not isinstance(r, OverloadedError)]
    assert len(results) >= 6
    for result in results:
        np.testing.assert_array_equal(result[:2], expected)


async def test_excessive_searches_are_not_in_the_utilization_that_clients_see(indexes):
    scoring = executor.ScoringExecutor(2)
    await scoring.search_patches(FLOW, indexes, PATCHES, None, None)
    share = scoring.ordinary_utilization.get_share()
    flow = Flow("faulty", "background", "a")
    await scoring.search_patches(flow, indexes, np.tile(PATCHES, (20, 1)), None, None)
    assert 0 < scoring.ordinary_utilization.get_share() <= share
    assert scoring.ordinary_utilization.get_share() < scoring.get_utilization()
