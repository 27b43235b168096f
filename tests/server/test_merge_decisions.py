"""The lease, hold, restart and commit decisions, without processes or clocks."""

import asyncio
import math
from dataclasses import replace

import pytest

from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Head, decode_head
from refbank.server.merging import decisions
from refbank.server.merging.decisions import (
    LeaseView,
    Progress,
    compute_batch_end,
    compute_slowdown,
    create_commit_transaction,
    is_deadline_at_risk,
    should_distribute,
    should_lock_tail,
    should_restart,
    should_take_lease,
)
from refbank.storage.metadata import Record
from refbank.storage.sqlite_store import SqliteStore

VIEW = LeaseView(
    node_id="a",
    candidate_ids=["a", "b", "c"],
    group_size=3,
    has_free_worker=True,
    retry_at=0.0,
    batch_end_at=100.0,
    lease=None,
    lease_changed_at=90.0,
)
HEAD = Head(version=1, digest="d", next_version=2, row_count=5, coverage_radius=0, published_at=0)
LEASE_KEY, HOLD_KEY, PENDING_KEY = keys.LEASES + "p", keys.HOLDS + "p", keys.PENDING + "p"
MERGER_KEY = keys.format_merger_key("p", "a")
ENTRY_KEY, RESET_KEY = keys.format_contribution_key("p", "c1"), keys.DISK_RESETS + "b"


@pytest.mark.parametrize(
    ("changes", "expected_time"),
    [
        ({}, 100),
        ({"node_id": "c"}, 104),
        ({"node_id": "b", "lease_changed_at": 200.0}, 202),  # The lease was just released.
        ({"retry_at": 150.0}, 150),
        ({"lease": Record(b"b/1", 7), "lease_changed_at": 300.0}, 307),
        ({"lease": Record(b"aa/1", 7), "node_id": "b"}, 99),
        ({"lease": Record(b"a/1", 7)}, 0),
        ({"lease": Record(b"a/1", 7), "node_id": "c"}, 99),
        ({"lease": Record(b"a/1", 7), "node_id": "b", "late_since": 91.0}, 91),
        ({"lease": Record(b"a/1", 7), "node_id": "c", "late_since": 91.0}, 93),
        ({"lease": Record(b"b/1", 7), "late_since": 91.0, "failure_count": 1}, 103),
        ({"lease": Record(b"a/1", 7), "is_lease_known": False}, 103),  # It has restarted.
        ({"candidate_ids": ["b", "a"]}, 102),
        ({"candidate_ids": ["a"]}, None),
        ({"candidate_ids": ["a", "b"], "group_size": 4}, None),
        ({"candidate_ids": ["b", "c"]}, None),
        ({"has_free_worker": False}, None),
    ],
)
def test_the_first_time_at_which_a_node_takes_the_lease(changes, expected_time):
    view = replace(VIEW, **changes)
    assert next((now for now in range(999) if should_take_lease(view, now)), None) == expected_time


def test_a_batch_ends_after_a_pause_or_after_at_most_ten_seconds():
    assert compute_batch_end(0, first_seen_at=10, changed_at=10) == 10.25
    assert compute_batch_end(2**40, first_seen_at=10, changed_at=15) == 17.5
    assert compute_batch_end(2**40, first_seen_at=10, changed_at=500) == 20


@pytest.mark.parametrize(
    ("mebibytes", "started_at", "changed_at", "now", "expected"),
    [
        pytest.param(400, 10, 19, 20, (True, True), id="a burst"),
        pytest.param(400, 18, 19, 20, (True, False), id="a short round"),
        pytest.param(100, 10, 19, 20, (False, False), id="steady uploads"),
        pytest.param(40, 19, 19, 20, (False, False), id="a few uploads"),
        pytest.param(400, 10, 16, 20, (False, False), id="a pause"),
        pytest.param(4000, 10, 61, 61, (False, False), id="a minute"),
    ],
)
def test_a_round_waits_or_is_cancelled_while_a_burst_lasts(
    mebibytes, started_at, changed_at, now, expected
):
    inflow = decisions.Inflow(mebibytes * 2**20, started_at, changed_at, 0.0)
    assert (inflow.is_burst(now), inflow.should_cancel_round(now)) == expected


@pytest.mark.parametrize(
    ("progress", "station_seconds", "expected"),
    [
        (Progress(started_at=180, round_started_at=180, round_count=1), 1, False),
        (Progress(started_at=180, round_started_at=198, round_count=2), 1, True),
        (Progress(started_at=100, round_started_at=180, round_count=3), 1, True),
        (Progress(started_at=0, round_started_at=0, round_count=1), 1, True),
        (Progress(started_at=0, round_started_at=198, round_count=3), 100, False),
    ],
)
def test_a_retry_holds_acknowledgements_unless_all_would_wait_for_one_station(
    progress, station_seconds, expected
):
    assert should_lock_tail(progress, station_seconds, now=200) == expected


def test_a_small_round_after_a_long_one_is_locked():
    """Steady uploads would otherwise fail its commit, and a third round would follow."""
    progress = Progress(started_at=170, round_started_at=170, round_count=1)
    assert should_lock_tail(progress, 1, now=200, row_ratio=0.06)
    assert not should_lock_tail(progress, 1, now=200, row_ratio=0.12)


def test_a_draft_is_not_distributed_once_much_more_input_has_arrived():
    assert should_distribute(0, 0) and should_distribute(800, 100)
    assert not should_distribute(800, 101)


@pytest.mark.parametrize(
    ("elapsed_seconds", "retracted_seconds", "kept_seconds", "restart_count", "expected"),
    [
        (20, 40, 300, 9, True),
        (100, 40, 300, 0, False),
        (1000, 40, 3, 2, True),  # The estimate was too low.
        (1000, 40, 3, 3, False),
        (1000, 200, 200, 0, False),
        (5, 0, 0, 0, False),
    ],
)
def test_a_round_restarts_if_that_saves_time_or_repeats_little(
    elapsed_seconds, retracted_seconds, kept_seconds, restart_count, expected
):
    progress = Progress(started_at=0, round_started_at=0, restart_count=restart_count)
    assert should_restart(progress, retracted_seconds, kept_seconds, elapsed_seconds) == expected


@pytest.mark.parametrize("upload_seconds", [0.5, 5, 20, 100])
@pytest.mark.parametrize("interval_seconds", [2, 9, 45, 200])
def test_a_stream_of_retractions_does_not_delay_a_full_backlog(upload_seconds, interval_seconds):
    remaining_seconds, retracted_seconds, progress, now = 420.0, 0.0, Progress(0, 0), 0.0
    while (now := now + interval_seconds) < progress.round_started_at + remaining_seconds:
        retracted_seconds = min(retracted_seconds + upload_seconds, remaining_seconds)
        kept_seconds = remaining_seconds - retracted_seconds
        if should_restart(progress, retracted_seconds, kept_seconds, now):
            progress = Progress(0, now, restart_count=progress.restart_count + 1)
            remaining_seconds, retracted_seconds = kept_seconds, 0.0
    assert progress.round_started_at + remaining_seconds <= 420 + 3 * 60


@pytest.mark.parametrize(
    ("age_seconds", "remaining_seconds", "speed", "expected"),
    [(10, 5, 0.05, False), (10, 90, 0.05, True), (10, 200, 0.4, False), (200, 0, 0.4, True)],
)
def test_a_merge_takes_time_from_scoring_only_for_its_deadline(
    age_seconds, remaining_seconds, speed, expected
):
    assert is_deadline_at_risk(age_seconds, remaining_seconds, speed) == expected


def test_the_slowdown_follows_long_merges_and_ignores_fixed_costs():
    assert compute_slowdown(1.0, elapsed_seconds=600, estimated_seconds=200) == 3
    assert compute_slowdown(3.0, elapsed_seconds=100, estimated_seconds=200) == 1
    assert compute_slowdown(1.0, elapsed_seconds=50, estimated_seconds=0.01) == 1
    assert compute_slowdown(3.0, elapsed_seconds=2, estimated_seconds=0) == 3
    assert compute_slowdown(3.0, elapsed_seconds=10, estimated_seconds=40) == 1


@pytest.fixture
def transact(tmp_path):
    store = SqliteStore(tmp_path / "metadata.sqlite")
    with asyncio.Runner() as runner:
        yield lambda **arguments: runner.run(store.transact(**arguments))
        runner.run(store.close())


@pytest.mark.parametrize(
    ("concurrent_puts", "expected"),
    [
        ({}, True),
        ({LEASE_KEY: b"a/1"}, True),  # a renewal
        ({keys.DISK_RESETS + "c": b"1"}, True),  # outside the majority that stored the draft
        ({LEASE_KEY: b"b/1", keys.format_merger_key("p", "b"): b"b/1"}, True),  # The first wins.
        ({MERGER_KEY: b"a/2"}, False),
        ({keys.ROLLBACKS + "p": b"1"}, False),
        ({keys.PART_TYPES + "p": b"{}"}, False),  # It has the number of the first version.
        ({PENDING_KEY: b"1"}, False),  # an acknowledgement or a retraction
        ({keys.HEADS + "p": b"{}"}, False),
        ({RESET_KEY: b"1"}, False),
    ],
)
def test_a_commit_requires_its_merger_key_head_tail_and_disks(transact, concurrent_puts, expected):
    initial = {LEASE_KEY: b"a/1", HOLD_KEY: b"1", PENDING_KEY: b"1", ENTRY_KEY: b"entry"}
    initial[MERGER_KEY] = b"a/1"
    all_keys = [keys.HEADS, keys.DISK_RESETS, *initial]
    seen = transact(puts=initial, reads=all_keys)
    transact(puts=concurrent_puts)
    commit = create_commit_transaction("p", HEAD, seen, {MERGER_KEY: b"a/1"}, [RESET_KEY])
    result = transact(**vars(commit), reads=all_keys)
    assert result.succeeded == expected
    assert initial.keys() & result.records.keys() == (set() if expected else initial.keys())
    if expected:
        assert decode_head(result.records, "p") == HEAD


@pytest.mark.parametrize(
    ("seconds", "head_version", "row_count", "first_seen_at", "expected"),
    [
        (5.0, 7, 12_000, 100.5, True),
        (5.0, 8, 12_000, 100.5, False),  # Another node has committed since.
        (5.0, 7, 12_000, 103.0, False),  # The uploads have paused.
        (5.0, 7, 80_000, 100.5, False),  # The lock would end before the round.
        (0.5, 7, 12_000, 100.5, False),
        (11.0, 7, 1000, 100.5, False),
    ],
)
def test_only_a_busy_part_type_with_short_rounds_locks_its_first(
    seconds, head_version, row_count, first_seen_at, expected
):
    last = decisions.LockedRound(7, 12_000, seconds, 100.0)
    is_steady = last.has_steady_uploads(head_version, first_seen_at)
    assert (is_steady and decisions.should_lock_first_round(last, row_count)) == expected


def test_in_a_flood_only_a_pause_starts_an_early_merge():
    assert decisions.detect_flood([(2, 2**21, 4.0)] * 30)
    assert decisions.detect_flood([(5, 2**10, 4.0)] * 30)
    assert not decisions.detect_flood([(2, 2**22, 0.1), (4, 2**24, 6.0)])
    assert decisions.compute_batch_end(2**21, 0.0, 10.0) == 1.5
    assert decisions.compute_batch_end(2**21, 0.0, 10.0, is_flooded=True) == 13.0
    assert decisions.compute_batch_end(2**21, 0.0, 100.0, is_flooded=True) == 60.0


@pytest.mark.parametrize(
    ("age_seconds", "remaining_seconds", "is_at_risk", "expected_limit"),
    [
        pytest.param(60, 420, False, math.inf, id="a healthy merge at admission's limit"),
        pytest.param(60, 390, True, 0.4, id="a starved merge"),
        pytest.param(340, 400, False, 0.1, id="a second attempt"),
        pytest.param(60, 720, False, 0.05, id="the largest single upload"),
        pytest.param(3600, 420, False, math.inf, id="after a lost quorum"),
    ],
)
def test_scoring_yields_only_what_the_deadline_needs(
    age_seconds, remaining_seconds, is_at_risk, expected_limit
):
    share = decisions.compute_required_share(age_seconds, remaining_seconds)
    assert decisions.compute_scoring_limit(share, is_at_risk) == pytest.approx(expected_limit)
