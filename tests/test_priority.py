"""Background work pauses for live parts, and a search's threads keep cores of their own."""

import os
from threading import current_thread
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from refbank.search import Cancellation, ExactIndex
from refbank.search.cpu.runtime.cancellation import PAUSED_FLAG
from refbank.system import cores, priority
from refbank.thread_pool import ThreadPool


@pytest.fixture
def clock():
    return SimpleNamespace(now=0.0)


@pytest.fixture
def gate(clock):
    return priority.PriorityGate(lambda: clock.now)


def run_parts(gate, clock, busy_milliseconds, idle_milliseconds):
    """Return the share of the last of 200 parts in which background work had to pause."""
    for _ in range(200):
        pause_count = 0
        with gate.enter_live():
            for _ in range(busy_milliseconds):
                pause_count += gate.should_pause()
                clock.now += 0.001
        clock.now += idle_milliseconds / 1000
    return pause_count / busy_milliseconds


def test_background_work_pauses_from_a_search_to_the_end_of_its_verdict(gate, clock):
    search = Cancellation()
    with gate.enter_background(search):
        assert not gate.should_pause() and not search.flags[PAUSED_FLAG]
        with gate.enter_live():
            clock.now += 0.3
            assert gate.should_pause() and search.flags[PAUSED_FLAG]
        assert gate.should_pause() and not search.flags[PAUSED_FLAG]
        clock.now += 0.01
        assert not gate.should_pause()


def test_a_saturated_line_does_not_starve_background_work(gate, clock):
    search = Cancellation()
    assert run_parts(gate, clock, 50, 20) == 1
    assert 0.5 < run_parts(gate, clock, 50, 1) < 0.7
    with gate.enter_background(search), gate.enter_live():
        assert not search.flags[PAUSED_FLAG]
    assert run_parts(gate, clock, 50, 20) == 1


def test_short_searches_without_a_gap_do_not_starve_background_work(gate, clock):
    pause_count = 0
    for _ in range(2000):
        with gate.enter_live():
            clock.now += 0.0003
        clock.now += 0.0009  # The rest of the verdict takes longer than its search.
        pause_count += gate.should_pause()
    assert 0.7 < pause_count / 2000 < 0.8  # all of the first second, and then 60%


def test_loader_pauses_for_a_live_part_but_does_not_starve(gate, clock, monkeypatch):
    def advance_clock(seconds):
        clock.now += seconds

    monkeypatch.setattr(priority, "_gate", gate)
    monkeypatch.setattr(priority, "time", SimpleNamespace(sleep=advance_clock))
    priority.yield_to_live_parts()
    assert clock.now == 0
    with gate.enter_live():
        priority.yield_to_live_parts()
        assert 1 <= clock.now < 1.1  # It has used up the credit, and the part still runs.
    clock.now = 2.0
    priority.yield_to_live_parts()
    assert clock.now == 2


def test_only_low_priority_threads_pause_before_a_kernel(monkeypatch):
    rows, threads = np.random.default_rng(0).normal(size=(100, 16)), set()
    monkeypatch.setattr(priority, "yield_to_live_parts", lambda: threads.add(current_thread()))
    ExactIndex.build(rows)
    with ThreadPool(1, "background", priority.lower_thread_priority) as pool:
        pool.submit(ExactIndex.build, rows).result()
        assert pool.submit(current_thread).result() in threads
    assert current_thread() not in threads


def test_a_thread_leaves_a_used_core_and_keeps_its_affinity():
    allowed_cores = os.sched_getaffinity(0)
    for free_core in sorted(allowed_cores)[:4]:
        used_cores = allowed_cores - {free_core}
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(cores, "_libc", Mock(**{"sched_getcpu.return_value": -1}))
            monkeypatch.setattr(os, "sched_setaffinity", Mock(wraps=os.sched_setaffinity))
            cores.claim_core(used_cores)
            os.sched_setaffinity.assert_not_called()
            cores.claim_core(used_cores)
            masks = [call.args[1] for call in os.sched_setaffinity.call_args_list]
        assert masks == [{free_core}, allowed_cores]
    cores.claim_core(set(allowed_cores))  # No core is left.
    assert os.sched_getaffinity(0) == allowed_cores
