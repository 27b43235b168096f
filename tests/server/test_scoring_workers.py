"""The scoring workers, with real searches."""

import contextlib
import functools
import math
import os
import queue
import sys
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from refbank.compute.threads import get_job_runner
from refbank.errors import InvalidInputError, OverloadedError, RefbankError
from refbank.search import Cancellation, ExactIndex, prepare_indexes, search_indexes
from refbank.search.cpu.query import query, workspace
from refbank.server.scoring import fair_queue, workers
from refbank.server.scoring.searches import CallAbandonedError, SearchJob, search_jobs
from refbank.testing.waiting import wait_until

PARTS = np.random.default_rng(0).random((8, 800, 16), np.float32)
ENDLESS = PARTS[0] + 1000  # The fixture `node` searches it until it is cancelled.


@pytest.fixture(scope="module")
def indexes():
    return [ExactIndex.build(np.random.default_rng(1).random((5000, 16), np.float32))]


@dataclass
class EndlessSlice:
    has_started: threading.Event
    cancellation: Cancellation
    cpu_seconds: float = 0.0
    thread_count: int = 1

    def __call__(self, seconds, other_jobs=()):
        self.has_started.set()
        stop_time = time.thread_time() + seconds
        while time.thread_time() < stop_time:
            pass
        self.cpu_seconds += seconds
        return self.cancellation.is_cancelled

    def prepare_call(self, seconds, other_jobs):
        return functools.partial(self, seconds, other_jobs)


class Node:
    def __init__(self, indexes):
        self.indexes, self.outcomes, self.batch_sizes = indexes, queue.Queue(), []
        self.has_started, self.has_stopped = threading.Event(), threading.Event()
        self.may_search = threading.Event()
        self.may_search.set()

    def start(self, thread_count):
        self.workers = workers.ScoringWorkers(thread_count)
        self.workers.start()

    def submit_job(self, credential_id, patches, priority="live", **options):
        job = SearchJob(
            account_key=(credential_id, priority),
            indexes=self.indexes,
            patches=patches,
            deliver_outcome=lambda *pair: self.outcomes.put(pair),
            **options,
        )
        self.workers.submit_job(job)
        return job

    def search_jobs(self, jobs, cancellation):
        self.may_search.wait()
        self.batch_sizes.append(len(jobs))

        if any(job.patches is ENDLESS for job in jobs):
            get_job_runner()(EndlessSlice(self.has_started, cancellation))
            self.has_stopped.set()
        return search_jobs(jobs, cancellation)

    def check_next_outcome(self):
        job, outcome = self.outcomes.get()
        expected = search_indexes(self.indexes, job.patches, top_count=job.top_count)
        np.testing.assert_array_equal(outcome, expected)
        return job


@pytest.fixture
def node(indexes, monkeypatch):
    result = Node(indexes)
    monkeypatch.setattr(workers, "search_jobs", result.search_jobs)
    monkeypatch.setattr(fair_queue, "MAX_BACKLOG_SECONDS", math.inf)
    yield result
    result.workers.stop()


@pytest.mark.parametrize("thread_count", [1, 3])
def test_endless_search_yields_to_a_part_and_stops_when_cancelled(node, thread_count):
    node.start(thread_count)
    endless = node.submit_job("faulty", ENDLESS)
    node.has_started.wait()
    assert node.submit_job("healthy", PARTS[0]) is node.check_next_outcome()
    assert not node.has_stopped.is_set()
    node.workers.cancel_job(endless)
    node.has_stopped.wait()
    assert node.submit_job("healthy", PARTS[1]) is node.check_next_outcome()


def test_search_stops_at_its_deadline(node):
    node.start(1)
    node.submit_job("faulty", ENDLESS, deadline=time.monotonic() + 0.05)
    assert isinstance(node.outcomes.get()[1], CallAbandonedError)


def test_merged_parts_get_their_own_results_also_beside_an_endless_one(node, monkeypatch):
    monkeypatch.setattr(fair_queue, "_MAX_MERGED_SECONDS", math.inf)
    monkeypatch.setattr(fair_queue, "_ALLOWED_CORE_COUNT", 100)
    node.start(1)
    for index in range(5):
        node.submit_job(f"s{index}", PARTS[0])
        node.check_next_outcome()
    for last_part in PARTS[4], ENDLESS:
        node.may_search.clear()
        jobs = [node.submit_job("first", PARTS[0], top_count=1)]
        jobs += [node.submit_job(f"s{index}", PARTS[index][: 800 - index]) for index in range(4)]
        node.submit_job("s4", last_part)
        node.batch_sizes.clear()
        node.may_search.set()
        assert [node.check_next_outcome() for _ in jobs] == jobs
        assert node.batch_sizes[:2] == [1, 5]
        if last_part is not ENDLESS:
            node.check_next_outcome()


@pytest.mark.parametrize(
    "options",
    [
        {"top_count": 1},
        {"sufficient_distance": 0.5},
        {"upper_bounds": np.ones(800)},
        {"excluded_ids": np.zeros((800, 1), np.int64)},
        {"indexes": ["another version"]},
    ],
    ids=lambda options: next(iter(options)),
)
def test_only_full_searches_of_the_same_indexes_share_a_merge_key(options):
    common = {"account_key": ("s", "live"), "indexes": ["version"], "patches": PARTS[0]}
    first, second, other = (
        SearchJob(**common | overrides, deliver_outcome=None) for overrides in ({}, {}, options)
    )
    assert first.merge_key == second.merge_key != other.merge_key


@pytest.mark.parametrize("top_count", [None, 5])
def test_joined_merged_and_cancelled_searches_leave_the_others_exact(node, top_count, monkeypatch):
    monkeypatch.setattr(fair_queue, "_SECONDS_PER_WORKER", 1e-6)
    for kind in "OWN", "JOINED", "DELAYED":
        monkeypatch.setattr(workers, f"_{kind}_SLICE_SECONDS", 1e-5)
    node.start(3)
    jobs = []
    for index in range(60):
        priority = "background" if index % 3 == 0 else "live"
        with contextlib.suppress(OverloadedError):
            jobs.append(
                node.submit_job(f"s{index % 5}", PARTS[index % 8], priority, top_count=top_count)
            )
        if index % 7 == 6:
            node.workers.cancel_job(jobs.pop(-2))
    remaining = set(jobs)
    while remaining:
        remaining.discard(node.check_next_outcome())


@pytest.mark.parametrize("value", [np.nan, -np.inf, 1e30])
def test_invalid_part_is_refused_without_those_that_were_merged_with_it(node, monkeypatch, value):
    monkeypatch.setattr(fair_queue, "_MAX_MERGED_SECONDS", math.inf)
    node.start(1)
    for index in range(3):
        node.submit_job(f"s{index}", PARTS[0])
        node.check_next_outcome()
    node.may_search.clear()
    node.submit_job("first", PARTS[0], top_count=1)
    parts = PARTS[:3].copy()
    parts[1, -1, -1] = value
    jobs = [node.submit_job(f"s{index}", part) for index, part in enumerate(parts)]
    node.may_search.set()
    outcomes = dict(node.outcomes.get() for _ in range(4))
    assert isinstance(outcomes[jobs[1]], InvalidInputError) and max(node.batch_sizes) > 1
    for job in jobs[::2]:
        np.testing.assert_array_equal(outcomes[job], search_indexes(node.indexes, job.patches))


@pytest.mark.parametrize("leaves_core_free", [False, True])
def test_owner_prepares_staggered_slices_for_the_idle_workers(node, monkeypatch, leaves_core_free):
    monkeypatch.setattr(fair_queue, "_SECONDS_PER_WORKER", 1e-6)
    calls, prepare_call = [], query._SearchSlice.prepare_call

    def record_call(job_slice, seconds, *arguments):
        calls.append((threading.get_ident(), seconds))
        return prepare_call(job_slice, seconds, *arguments)

    monkeypatch.setattr(query._SearchSlice, "prepare_call", record_call)
    node.start(4)
    node.workers.leaves_core_free = leaves_core_free
    wait_until(lambda: len(node.workers._idle_inboxes) == 4)
    assert node.submit_job("s", PARTS[0]) is node.check_next_outcome()
    thread_ids, durations = zip(*calls[: 3 - leaves_core_free], strict=True)
    assert len(set(thread_ids)) == 1 and len(set(durations)) == 3 - leaves_core_free
    assert max(durations) == pytest.approx(workers._JOINED_SLICE_SECONDS)
    wait_until(lambda: len(node.workers._idle_inboxes) == 4)


@pytest.mark.skipif(sys.platform != "linux", reason="other systems have no affinity")
def test_idle_workers_wake_on_disjoint_cores_and_regain_all_of_them(node, monkeypatch):
    monkeypatch.setattr(fair_queue, "_SECONDS_PER_WORKER", 1e-6)
    all_cores, affinities = set(range(8)), defaultdict(list)

    def set_affinity(native_id, cores):
        affinities[native_id or threading.get_native_id()].append(set(cores))

    monkeypatch.setattr(os, "sched_getaffinity", lambda _: all_cores)
    monkeypatch.setattr(os, "sched_setaffinity", set_affinity)
    monkeypatch.setattr("refbank.system.cores._libc", SimpleNamespace(sched_getcpu=lambda: 5))
    node.start(4)
    wait_until(lambda: len(node.workers._idle_inboxes) == 4)
    assert node.submit_job("s", PARTS[0]) is node.check_next_outcome()
    wait_until(lambda: len(node.workers._idle_inboxes) == 4)
    restricted, restored = zip(*affinities.values(), strict=True)
    assert sorted(core for cores in restricted for core in cores) == [0, 1, 2, 3, 4, 6, 7]
    assert restored == 3 * (all_cores,)


def test_no_wake_up_is_lost_when_a_core_is_left_free(node):
    node.start(2)
    for index, part in enumerate(5 * list(PARTS)):
        node.workers.leaves_core_free = index % 4 > 1
        jobs = {node.submit_job(f"s{number}", part) for number in range(3)}
        assert {node.check_next_outcome() for _ in jobs} == jobs


def test_parts_of_a_prepared_bank_allocate_no_workspace(node, monkeypatch):
    monkeypatch.setattr(workspace.WORKSPACE_RESERVE, "sizes", workspace.WorkspaceReserve.sizes)
    monkeypatch.setattr(fair_queue, "_SECONDS_PER_WORKER", 1e-6)
    # A search on top of a delayed one would need a further workspace.
    monkeypatch.setattr(fair_queue.FairQueue, "claim_urgent_work", lambda *_: None)
    node.start(3)
    node.indexes = [ExactIndex.build(np.random.default_rng(3).random((20_000, 16), np.float32))]
    prepare_indexes(node.indexes)
    monkeypatch.setattr(workspace, "_allocate_workspace", None)
    for _ in range(2):  # The second parts are merged.
        jobs = {node.submit_job(f"s{index}", part) for index, part in enumerate(PARTS)}
        outcomes = dict(node.outcomes.get() for _ in jobs)
        assert all(isinstance(outcomes[job], tuple) for job in jobs)


def test_failed_search_is_reported_and_leaves_its_worker_running(node):
    node.start(1)
    node.submit_job("s", PARTS[0][:, :3])
    assert isinstance(node.outcomes.get()[1], RefbankError)
    assert node.submit_job("s", PARTS[0]) is node.check_next_outcome()


def test_delayed_searches_are_not_in_the_utilization_that_clients_see(node):
    node.start(1)
    node.submit_job("s", PARTS[0], "background")
    node.check_next_outcome()
    assert node.workers.get_utilization(is_ordinary=True) == 0 < node.workers.get_utilization()


def test_delayed_search_yields_between_its_reads_of_rows(node, monkeypatch):
    monkeypatch.setattr("refbank.search.cpu.format.row_source.MAX_READ_BYTES", 2**14)
    monkeypatch.setattr(fair_queue, "_BACKGROUND_DELAY_SECONDS", 1e6)
    rows = np.sign(np.random.default_rng(2).standard_normal((20_000, 64), np.float32))
    search_counts = []

    class Source:
        def read_rows(self, row_ids, cancellation):
            if threading.current_thread().name.startswith("scoring"):
                search_counts.append(len(node.batch_sizes))
                if len(search_counts) == 5:
                    node.indexes = resident_indexes
                    node.submit_job("healthy", PARTS[0])
            return rows[row_ids]

    resident_indexes = node.indexes
    node.indexes = [ExactIndex.build(rows).attach_source(Source()).change_residency("codes")]
    node.start(1)
    slow = node.submit_job("faulty", np.zeros((1, 64), np.float32), "background")
    while node.outcomes.get()[0] is not slow:
        pass
    assert search_counts[4:6] == [1, 2]


def test_background_job_overtakes_a_deep_stack_of_slow_parts(node, monkeypatch):
    monkeypatch.setattr(fair_queue, "_BACKGROUND_DELAY_SECONDS", 0.01)
    search_indexes(node.indexes, PARTS[0])  # Compiling must not count as a part's usual time.
    node.start(1)
    node.submit_job("healthy", PARTS[0])
    node.check_next_outcome()
    for index in range(6):
        node.submit_job(f"faulty-{index}", ENDLESS)
    wait_until(lambda: len(node.batch_sizes) == 7)
    job = node.submit_job("healthy", PARTS[1], "background")
    wait_until(lambda: not node.outcomes.empty())
    assert node.check_next_outcome() is job


@pytest.mark.parametrize(("utilization", "expected_pauses"), [(0.2, []), (0.9, [3.0])])
def test_workers_pause_only_above_their_limit(monkeypatch, utilization, expected_pauses):
    pauses, pool = [], workers.ScoringWorkers(1)
    clock = SimpleNamespace(monotonic=time.monotonic, thread_time=Mock(), sleep=pauses.append)
    clock.thread_time.side_effect = [0.0, 0.0625]
    monkeypatch.setattr(workers, "time", clock)
    pool.get_utilization, pool._queue = lambda: utilization, Mock()
    pool.limit_utilization(0.25)
    pool._run_slice(workers._Call(Mock(is_joinable=True), workers._Search([]), None, lambda: True))
    assert [seconds / 0.0625 for seconds in pauses] == expected_pauses
