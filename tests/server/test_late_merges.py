"""A late merge starts again on another node, and the first commit wins."""

import asyncio
import contextlib
import math
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from refbank import lateness
from refbank.concurrency import cancel_tasks
from refbank.lateness import Deadline
from refbank.server.admission.backlog import Backlog
from refbank.server.admission.pending_work import PendingWork
from refbank.server.cluster import keys
from refbank.server.concurrency import Signal, run_periodically
from refbank.server.merging import decisions, leases, progress, publication, scheduler
from refbank.server.merging.progress import MergeTracker
from refbank.server.merging.scheduler import MergeScheduler
from refbank.server.workers import cpu_usage
from refbank.server.workers.cpu_usage import CpuSample, IdleCores

pytestmark = pytest.mark.timeout(120)
STARVED = CpuSample(1.0, 8, cpu_seconds=0.5, queued_seconds=7.5)
HEALTHY = CpuSample(1.0, 8, cpu_seconds=8.0, queued_seconds=0.0)


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.01)


@pytest.fixture
def run_schedulers(nodes, monkeypatch):
    """Return a context in which the nodes merge on their own. Node 0 starts first."""
    monkeypatch.setattr(lateness, "GRACE_SECONDS", 0.05)
    monkeypatch.setattr(decisions, "_RANK_DELAY_SECONDS", 0.05)
    monkeypatch.setattr(leases, "_RENEWAL_INTERVAL_SECONDS", 0.05)
    for module in (decisions, leases):  # Only lateness moves a lease.
        monkeypatch.setattr(module, "LEASE_SECONDS", 3600.0)

    def get_state(member):
        return SimpleNamespace(
            can_write=True,
            late_merges=nodes[int(member.node_id)].merges.late_merges,
            receiving=frozenset(),
            upload_space_bytes=None,
        )

    for node in nodes:
        node.is_up, node.has_current_view, node.own_state_changed = True, True, Signal()
        node.list_writable = node.list_preferred = node.list_admitted
        node.get_state = get_state
        node.coordinator.announce_changes = node.archive.coordinator.announce_changes = AsyncMock()
        node.coordinator.seed_members = AsyncMock()
        node.workers.is_full, node.workers.supervisors = False, {}
        node.merges = MergeScheduler(
            node.create_services(),
            SimpleNamespace(open_archive=AsyncMock(return_value=node.archive), appended=Signal()),
            Backlog(node.coordinator, 1),
            SimpleNamespace(watch_merge_step=lambda step: step, watch_request=lambda call: call),
            SimpleNamespace(may_publish=True),
            Mock(),
        )
        node.merges._idle_cores = Mock(has_spare_capacity=True)

    @contextlib.asynccontextmanager
    async def run_schedulers():
        tasks = [asyncio.create_task(run_periodically(nodes[0].merges.start_merges, 0.02))]
        await wait_until(lambda: nodes[0].merges.get_progress("p"))
        tasks += [
            asyncio.create_task(run_periodically(n.merges.start_merges, 0.02)) for n in nodes[1:]
        ]
        try:
            yield
        finally:
            await cancel_tasks(
                [*tasks, *(t for n in nodes for t in n.merges._merges.tasks.values())]
            )

    return run_schedulers


def delay_replication(node, may_finish):
    async def call_peer_slowly(member, method, path, **options):
        if path.endswith("/blobs") and len(options["message"].digests) > 1:  # not an upload
            await may_finish.wait()
        return await type(node).call_peer(node, member, method, path, **options)

    node.call_peer = call_peer_slowly


@pytest.mark.parametrize("step", ["merge", "replication", "download"])
async def test_another_node_publishes_if_the_merger_is_late(nodes, run_schedulers, step):
    node, never = nodes[0], asyncio.Event()
    await node.submit_rows(1)

    async def delay_next_download():
        await nodes[1].submit_rows(2)
        node.archive.fetcher.fetch_blobs = lambda *_: never.wait()

    if step == "replication":
        delay_replication(node, never)
    else:
        node.after_merge = never.wait if step == "merge" else delay_next_download
    async with run_schedulers():
        await wait_until(lambda: "p" in nodes[1].catalog.heads)
        await wait_until(lambda: not node.merges.get_progress("p"))  # The loser stops.
    assert nodes[1].catalog.heads["p"].version == 1


async def test_a_node_with_a_slow_disk_leaves_a_late_merge_to_its_holder(nodes, run_schedulers):
    await nodes[0].submit_rows(1)
    delay_replication(nodes[0], may_finish := asyncio.Event())
    for node in nodes:
        node.has_slow_disk = lambda member: member.node_id != "0"

    def has_seen_lateness(node):
        work = node.merges._backlog.pending.get("p")
        return work and math.isfinite(work.late_since)

    async with run_schedulers():
        await wait_until(lambda: all(map(has_seen_lateness, nodes[1:])))
        for node in nodes[1:]:
            assert node.merges._backlog.pending["p"].late_since > time.monotonic() + 60
        may_finish.set()
        await wait_until(lambda: "p" in nodes[0].catalog.heads)
    assert [node.after_merge.await_count for node in nodes] == [1, 0, 0]


@pytest.mark.parametrize("first_index", range(3))
async def test_no_draft_is_discarded_if_every_link_is_slow(nodes, run_schedulers, first_index):
    await nodes[0].submit_rows(1)
    events = [asyncio.Event() for _ in nodes]
    for node, may_finish in zip(nodes, events, strict=True):
        delay_replication(node, may_finish)
    async with run_schedulers():
        await wait_until(lambda: all(n.after_merge.await_count for n in nodes))
        await nodes[0].submit_rows(2)
        events[first_index].set()
        await wait_until(lambda: "p" in nodes[first_index].catalog.heads)
    assert nodes[first_index].catalog.heads["p"].row_count == 10
    assert sum(node.after_merge.await_count for node in nodes) == 4


async def test_a_starved_merge_moves_only_to_a_node_with_idle_cores(nodes, run_schedulers):
    await nodes[0].submit_rows(1)

    async def starve():
        await asyncio.Event().wait()

    nodes[0].after_merge = starve
    for node in nodes:
        node.merges._idle_cores.has_spare_capacity = False
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(MergeTracker, "is_starved", True)
        patch.setattr(MergeTracker, "is_computing", True)
        patch.setattr(decisions, "_MAX_STARVED_AGE_SECONDS", 1.0)
        patch.setattr(decisions, "_MAX_UNCONTESTED_SECONDS", 0.0)  # It gets no CPU samples.
        async with run_schedulers():
            limit_scoring = nodes[0].merges._limit_scoring
            await wait_until(lambda: limit_scoring.call_args.args[0] < 1)
            assert not any(node.merges.get_progress("p") for node in nodes[1:])
            nodes[2].merges._idle_cores.has_spare_capacity = True
            await wait_until(lambda: "p" in nodes[2].catalog.heads)
            await wait_until(lambda: limit_scoring.call_args.args[0] == math.inf)
    assert nodes[2].after_merge.await_count and not nodes[1].after_merge.await_count


@pytest.mark.parametrize("is_mandatory", [False, True])
async def test_a_slow_replication_keeps_no_lock_on_the_tail(
    nodes, run_schedulers, monkeypatch, is_mandatory
):
    """An optional lock ends by itself, and any lock once another node starts to merge."""
    monkeypatch.setattr(publication, "POLL_SECONDS", 0.02)
    monkeypatch.setattr(lateness, "GRACE_SECONDS", 3600.0)
    monkeypatch.setattr(decisions, "_SHORT_ROUND_SECONDS", 3600.0)
    monkeypatch.setattr(decisions, "_MAX_UNLOCKED_SECONDS", 0.0 if is_mandatory else 3600.0)
    node, is_locked = nodes[0], asyncio.Event()
    await node.submit_rows(1)
    for other in nodes[1:]:
        other.workers.is_full = not is_mandatory

    async def force_locked_round():
        if not await node.read_record(keys.HOLDS + "p") and not is_locked.is_set():
            await nodes[1].submit_rows(2)
            return
        delay_replication(node, asyncio.Event())
        monkeypatch.setattr(lateness, "GRACE_SECONDS", 0.05)
        is_locked.set()

    node.after_merge = force_locked_round
    async with run_schedulers():
        await is_locked.wait()
        await nodes[1].submit_rows(3)


def test_work_is_late_soon_after_it_slows_however_long_it_has_run():
    deadline, late_times = Deadline(0), []
    for now in range(1, 1000):
        deadline.record_progress(0.0 if 400 < now <= 500 else 0.6 if now <= 400 else 1.0, now)
        late_times += [now] * deadline.is_late(now)
    assert late_times == list(range(404, 502))


@pytest.mark.parametrize("merge_seconds", [1, 300, 420])
def test_a_long_merge_is_repeated_in_time_after_a_slow_replication(monkeypatch, merge_seconds):
    clock = SimpleNamespace(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr(progress, "time", clock)
    tracker = MergeTracker("p")
    for clock.monotonic.return_value in range(1, merge_seconds + 1):
        tracker.record_sample(HEALTHY)
        assert not tracker.is_late
    tracker.start_step("replicating", 100e6 / lateness.EXPECTED_BYTES_PER_SECOND)
    while not tracker.is_late:
        clock.monotonic.return_value += 0.5
    assert clock.monotonic() + merge_seconds <= min(2 * merge_seconds + 10, 900)


def test_an_urgent_merge_that_shares_its_cores_is_not_late(monkeypatch):
    clock = SimpleNamespace(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr(progress, "time", clock)
    tracker, flags = MergeTracker("p"), []
    for clock.monotonic.return_value in range(1, 30):
        tracker.record_sample(STARVED)
        tracker.update_urgency(clock.monotonic(), estimated_seconds=400)
        flags.append((tracker.is_urgent, tracker.is_late))
    assert (flags[0], flags[21], flags[-1]) == ((False, False), (True, True), (True, False))


def test_a_short_merge_gets_half_of_its_node_once_it_is_at_risk(monkeypatch):
    clock = SimpleNamespace(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr(progress, "time", clock)
    tracker = MergeTracker("p")
    while not tracker.is_at_risk:
        clock.monotonic.return_value += 1
        tracker.record_sample(STARVED)
        share = tracker.update_urgency(clock.monotonic(), estimated_seconds=100)
    assert share == 0.5


def test_a_merge_that_waits_for_a_download_after_a_starved_call_is_not_starved(monkeypatch):
    """Otherwise only a node with idle cores would take it over."""
    clock = SimpleNamespace(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr(progress, "time", clock)
    tracker = MergeTracker("p")
    tracker.record_sample(STARVED)
    assert tracker.is_starved
    clock.monotonic.return_value = 4.0
    assert tracker.is_late and not tracker.is_starved


@pytest.fixture
def record_samples(monkeypatch):
    """Return a function that gives a tracker one sample a second, and returns its state."""
    clock = SimpleNamespace(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr(progress, "time", clock)
    tracker = MergeTracker("p")

    def record_samples(sample, count):
        for _ in range(count):
            clock.monotonic.return_value += 1.0
            tracker.record_sample(sample)
            tracker.update_urgency(clock.monotonic(), estimated_seconds=100)
        return tracker

    return record_samples


def test_a_merge_is_not_late_once_it_has_its_cores_again(record_samples):
    """Otherwise it is late without being starved, and a node without idle cores repeats it."""
    tracker = record_samples(CpuSample(1.0, 8, cpu_seconds=2.6, queued_seconds=5.4), 30)
    assert tracker.is_late and tracker.is_starved and not tracker.is_urgent
    for _ in range(5):
        assert not record_samples(HEALTHY, 1).is_late


def test_a_merge_that_blocks_after_a_lack_of_cores_is_late(record_samples):
    record_samples(STARVED, 2)
    tracker = record_samples(CpuSample(1.0, 8, cpu_seconds=0.05, queued_seconds=0.0), 4)
    assert tracker.is_late and not tracker.is_starved


@pytest.mark.parametrize(
    ("sample", "step", "expected_seconds"),
    [
        pytest.param(CpuSample(1.0, 8, 3.6, 4.4), "certifying", 121, id="nearly half of the cores"),
        pytest.param(CpuSample(1.0, 8, 1.6, 6.4), "indexing", 121, id="starved near its end"),
        pytest.param(CpuSample(1.0, 8, 0.45, 0.0), "certifying", 121, id="a slow disk"),
        pytest.param(STARVED, "certifying", 6, id="starved near its start"),
        pytest.param(CpuSample(1.0, 8, 0.0, 0.0), "indexing", 4, id="stalled near its end"),
    ],
)
def test_a_slow_merge_is_repeated_only_if_that_can_win_or_it_is_long(
    record_samples, sample, step, expected_seconds
):
    record_samples(HEALTHY, 0).start_step(step)
    seconds = 1
    while not record_samples(sample, 1).needs_second_merger:
        seconds += 1
    assert seconds == pytest.approx(expected_seconds, abs=1)


async def test_a_merger_without_the_lease_or_a_draft_starts_no_second_round(nodes):
    await nodes[0].submit_rows(1)
    lease = await nodes[0].take_lease()
    merge = publication.Publication(
        nodes[0].create_services(), nodes[0].archive, lease, nodes[0]._backlog
    )
    lease.is_held, merge._run_round = False, AsyncMock(side_effect=[None])  # It is cancelled.
    with pytest.raises(leases.MergeOutdatedError, match="another node"):
        await merge.publish_version()


def test_only_a_long_lack_of_cores_restarts_a_long_call(record_samples):
    record_samples(HEALTHY, 200)
    assert not record_samples(STARVED, 20).is_urgent
    assert record_samples(STARVED, 35).is_urgent


def test_one_idle_sample_is_no_spare_capacity(monkeypatch):
    clock, read_idle_seconds = SimpleNamespace(monotonic=Mock(return_value=0)), Mock(return_value=0)
    monkeypatch.setattr(cpu_usage, "time", clock)
    monkeypatch.setattr(cpu_usage, "count_available_cores", lambda: 4)
    monkeypatch.setattr(IdleCores, "_read_idle_seconds", read_idle_seconds)
    cores, flags = IdleCores(), []
    for idle_count in (0, 3, 0, 3, 3):
        clock.monotonic.return_value += 2
        read_idle_seconds.return_value += 2 * idle_count
        cores.update_share()
        flags.append(cores.has_spare_capacity)
    assert flags == [False, False, False, False, True]


def simulate_merges(monkeypatch, durations, saturated_at, started_at, request_share=0.1):
    """Return when one node's merges have ended, and the lowest limit of its scoring.

    The trackers and the scheduler's decision are real. Each merge is one call on 8 cores. From
    `saturated_at`, scoring takes all that it may, and the handling of requests a share of the rest.
    """
    clock = SimpleNamespace(monotonic=Mock(return_value=started_at))
    for module in progress, scheduler:
        monkeypatch.setattr(module, "time", clock)
    limits, remaining = [math.inf], dict(enumerate(durations))
    backlog = SimpleNamespace(
        pending={name: PendingWork(1, first_seen_at=0.0, tail=name) for name in remaining},
        estimate_seconds=lambda _, name: [durations[name] - 120, 120],
    )
    merges = MergeScheduler(Mock(), None, backlog, None, None, limits.append)
    merges._publications = {name: Mock(tracker=MergeTracker(name)) for name in remaining}
    while remaining:
        clock.monotonic.return_value += 1
        speed = (
            1.0
            if clock.monotonic() < saturated_at
            else (1 - request_share) * max(1 - limits[-1], 0.07)
        )
        core_count = 8 * speed / len(remaining)
        sample = CpuSample(1.0, 8, core_count, 8 - core_count)
        for name in list(remaining):
            tracker = merges._publications[name].tracker
            tracker.record_sample(sample.exclude_cores(8 * speed - core_count))
            assert not tracker.is_urgent  # The call would start again.
            remaining[name] -= core_count / 8
            if remaining[name] <= 0:
                del remaining[name], merges._publications[name]
        merges._update_scoring_limit()
    return clock.monotonic(), min(limits)


@pytest.mark.parametrize("saturated_at", [0, 260, 470])
@pytest.mark.parametrize(
    ("durations", "started_at"),
    [
        pytest.param([420], 60, id="the longest backlog"),
        pytest.param([420], 400, id="a burst behind the oldest admissible entry"),
        pytest.param([720], 10, id="the largest single upload"),
        pytest.param([250] * 3, 0, id="all part types of a node"),
    ],
)
def test_merges_end_in_time_if_scoring_saturates_every_node(
    monkeypatch, durations, started_at, saturated_at
):
    assert simulate_merges(monkeypatch, durations, saturated_at, started_at)[0] <= 900


def test_the_longest_backlog_takes_no_time_from_light_scoring(monkeypatch):
    assert simulate_merges(monkeypatch, [420], math.inf, 60) == (480, math.inf)


def test_scoring_yields_more_if_requests_take_half_of_the_rest(monkeypatch):
    assert simulate_merges(monkeypatch, [300], 100, 0, request_share=0.5)[0] <= 900
