"""A cancelled search stops its kernels, raises, and leaves no state behind."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from refbank.search import Cancellation, ExactIndex, SearchCancelledError, search_indexes
from refbank.search.cpu.query import query
from refbank.search.cpu.query.workspace import collect_counters


@pytest.fixture(scope="module")
def bank(sample_subspace_mixture):
    rows = sample_subspace_mixture(np.random.default_rng(0), 8200, 64, component_count=8)
    return ExactIndex.build(rows[200:]), rows[:200]


@pytest.mark.parametrize("options", [{}, {"top_count": 3}, {"thread_count": 2}])
def test_search_that_is_cancelled_in_its_kernel_skips_its_work_and_raises(
    bank, monkeypatch, options
):
    index, patches = bank
    expected = search_indexes([index], patches, cancellation=Cancellation(), **options)
    cancellation, search_batch = Cancellation(), query.search_batch

    def cancel_and_search(argument):
        cancellation.cancel()
        search_batch(argument)

    collect_counters()
    with monkeypatch.context() as patch:
        patch.setattr(query, "search_batch", cancel_and_search)
        with pytest.raises(SearchCancelledError):
            search_indexes([index], patches, cancellation=cancellation, **options)
    assert collect_counters()["leaf_scans"] == 0
    # The next searches reuse the workspace of the cancelled one, and are smaller.
    assert_array_equal(search_indexes([index], patches[:1])[1], index.search(patches)[1][:1])
    assert_array_equal(search_indexes([index], patches, **options), expected)


def test_search_that_is_already_cancelled_calls_no_kernel(bank, monkeypatch):
    cancellation = Cancellation()
    cancellation.cancel()
    monkeypatch.setattr(query, "search_batch", None)
    with pytest.raises(SearchCancelledError):
        search_indexes([bank[0]], bank[1], cancellation=cancellation)


@pytest.mark.parametrize("is_resumed", [True, False])
def test_paused_search_waits_for_resume_or_cancel(bank, monkeypatch, is_resumed):
    index, patches = bank
    expected = search_indexes([index], patches)
    cancellation, search_batch, has_started = Cancellation(), query.search_batch, threading.Event()

    def signal_and_search(argument):
        has_started.set()
        search_batch(argument)

    monkeypatch.setattr(query, "search_batch", signal_and_search)
    cancellation.pause()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(search_indexes, [index], patches, cancellation=cancellation)
        has_started.wait()
        for _ in range(50):
            search_indexes([index], patches)
        has_finished = future.done()
        cancellation.resume() if is_resumed else cancellation.cancel()
    assert not has_finished
    if is_resumed:
        assert_array_equal(future.result(), expected)
    else:
        assert isinstance(future.exception(), SearchCancelledError)
