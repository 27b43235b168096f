"""The stored counts are exact under repetition and reordering, and jumps are located."""

import contextlib
import random
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from refbank.errors import InvalidInputError
from refbank.protocol.messages import Member
from refbank.protocol.stations import ReceivedReport, StationReport
from refbank.protocol.verdicts import (
    COUNTER_COUNT,
    GROUP_KEYS,
    AnswerPage,
    CountQuery,
    FleetVerdict,
    QueryRequest,
    Tally,
    TallyBatch,
    TrailExtent,
)
from refbank.server.cluster.catalog import FEATURE_LEVEL
from refbank.server.verdicts import answers
from refbank.server.verdicts.aggregation import aggregate_counts
from refbank.server.verdicts.counts import VerdictCounter
from refbank.server.verdicts.jumps import find_jump_problems
from refbank.server.verdicts.store import HOUR_LIMIT, CountStore, StationHistory
from refbank.server.verdicts.table import CountTable, StationTallies

HOUR = 24 * 20_000
HOURS = range(HOUR_LIMIT)


def create_item(station_id, hour, version, pass_count, fail_count=0, series_id=1):
    counters = (pass_count, fail_count, *[0] * (COUNTER_COUNT - 2))
    tally = Tally(hour, series_id, version, counters)
    return StationTallies("door", station_id, station_id.partition("-")[0], [tally])


@pytest.fixture
def open_store(tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda name, *options: stack.enter_context(
            contextlib.closing(CountStore(tmp_path / name, *options))
        )


def count_passes(store, group_by, **filters):
    result = aggregate_counts(store, "door", CountQuery(group_by=group_by, **filters), HOURS)
    keys = [key for key in GROUP_KEYS if key in group_by.split(",")]
    return {tuple(getattr(row, key) for key in keys): row.pass_count for row in result.rows}


def copy_hours(source, target):
    known = target.read_checksums("door", HOURS)
    target.add_hours("door", source.read_other_hours("door", HOURS, known))


def test_nodes_agree_on_exact_counts_after_repeated_late_and_missed_tallies(open_store):
    rng, items, totals = random.Random(0), [], Counter()
    for _ in range(3000):
        station_id = f"p{rng.randrange(3)}-s{rng.randrange(8)}"
        version = rng.choice([1, 2, 300, 2**62])
        key = (station_id, HOUR - rng.randrange(3), version, rng.randrange(2))
        totals[key] += rng.choice([1, 300, 100_000])
        items += [create_item(*key[:3], totals[key], series_id=key[3])] * rng.choice([1, 2])
    rng.shuffle(items)
    first, second = open_store("first"), open_store("second")
    for start in range(0, len(items), 100):
        rng.choice([first, second]).add_tallies(items[start : start + 100], HOUR)
    assert first.read_part_type_checksums() != second.read_part_type_checksums()
    copy_hours(first, second)
    copy_hours(second, first)
    assert first.read_part_type_checksums() == second.read_part_type_checksums()
    for group_by in ("", "hour,site", "hour,version", "version,site", ",".join(GROUP_KEYS)):
        for filters in ({}, {"version": 2**62}, {"site": "p1"}, {"station_id": "p2-s3"}):
            expected = Counter()
            for (station_id, hour, version, _), count in totals.items():
                values = (3600 * hour, version, station_id[:2], station_id)
                row = dict(zip(GROUP_KEYS, values, strict=True))
                if filters.items() <= row.items():
                    expected[tuple(row[key] for key in GROUP_KEYS if key in group_by)] += count
            assert count_passes(first, group_by, **filters) == expected
    assert count_passes(first, "site", site="absent") == {}


def test_old_hours_and_deleted_part_types_expire(open_store):
    store = open_store("store")
    for hour in range(HOUR - 24 * 91, HOUR + 1, 24):
        store.add_tallies([create_item(f"s{hour}", hour, 1, 1)], hour)
    store.delete_expired(HOUR, ())
    assert (count_passes(store, ""), len(store.read_stations("door"))) == ({(): 91}, 91)
    store.delete_expired(HOUR, {"door"})
    assert (count_passes(store, ""), store.read_stations("door")) == ({}, {})


@pytest.mark.parametrize("offset_hours", [365 * 24, -365 * 24])
def test_a_wrong_date_deletes_and_refuses_no_counts(open_store, offset_hours):
    store = open_store("store")
    store.add_tallies([create_item("a", HOUR, 1, 48)], HOUR)
    store.add_tallies([create_item("b", HOUR, 1, 2)], HOUR + offset_hours)
    store.delete_expired(HOUR + offset_hours, ())
    assert store.find_first_hour(HOUR + offset_hours) <= HOUR
    assert count_passes(store, "station_id") == {("a",): 48, ("b",): 2}
    assert store.read_stations("door").keys() == {"a", "b"}


def test_the_budget_removes_the_oldest_details_and_keeps_the_totals(open_store):
    rng, store, replacement = random.Random(0), open_store("store", 2**18), open_store("new")
    items = [
        create_item(f"p{index % 2}-s{index}", HOUR - 24 * day, version, rng.randrange(60_000))
        for day in range(90)
        for index in range(80)
        for version in range(1, 11)
    ]
    store.add_tallies(items, HOUR)
    totals = [count_passes(store, keys) for keys in ("hour,site", "hour,version")]
    assert store.count_used_bytes() > 2**18
    store.delete_expired(HOUR, ())
    assert store.count_used_bytes() <= 2**18
    store.add_tallies(items[-10:], HOUR)  # a late repetition
    copy_hours(store, replacement)
    for item in (store, replacement):
        assert [count_passes(item, keys) for keys in ("hour,site", "hour,version")] == totals
        result = aggregate_counts(item, "door", CountQuery(group_by="station_id"), HOURS)
        assert HOUR - 24 * 90 < result.details_since / 3600 < HOUR


def find_subjects(get_rate, site_count=6, hour_count=24, versions_per_hour=4, seed=0):
    """Each site judges 7,200 parts an hour, and rejects the share `get_rate(site, version)`."""
    rng, tables, count = np.random.default_rng(seed), {}, 7200 // versions_per_hour
    for hour in range(hour_count):
        items = []
        for site in range(site_count):
            for version in range(hour * versions_per_hour + 1, (hour + 1) * versions_per_hour + 1):
                fails = int(rng.binomial(count, get_rate(site, version)))
                items.append(create_item(f"p{site}-s1", hour, version, count - fails, fails))
        tables[hour] = CountTable.from_tallies([(item, item.tallies[0]) for item in items])
    return [problem.subject for problem in find_jump_problems("door", tables)]


@pytest.mark.parametrize(
    ("get_rate", "expected_subjects"),
    [
        (lambda site, version: 0.01, []),
        (lambda site, version: 0.3 if site == 2 else 0.001, []),
        (lambda site, version: 0.01 + 0.0001 * version, []),
        (lambda site, version: 0.05 if version >= 58 else 0.01, ["door/version-58"]),
        (lambda site, version: 0.39 if version == 96 else 0.01, ["door/version-96"]),
        (lambda site, version: 0.39 if 58 <= version < 96 else 0.01, []),
        (lambda site, version: 0.1 if version >= 58 and site == 4 else 0.01, ["door/site-p4"]),
    ],
    ids=["steady", "always-high", "drift", "version", "newest", "recovered", "site"],
)
def test_a_jump_names_its_version_or_site(get_rate, expected_subjects):
    assert find_subjects(get_rate) == expected_subjects


def test_one_of_two_sites_does_not_implicate_a_version():
    for site_count, subject in ((1, "door/version-58"), (2, "door/site-p0")):
        assert find_subjects(lambda s, v: 0.3 * (s == 0 and v >= 58), site_count) == [subject]


def test_a_site_without_earlier_hours_is_compared_with_a_default():
    subjects = find_subjects(lambda site, _: [0.39, 0.1][site], 2, 1, versions_per_hour=1)
    assert subjects == ["door/site-p0"]


@pytest.mark.parametrize(("rate", "expected"), [(0.01, []), (0.3, ["door/station-p0-s7"])])
def test_one_station_among_many_of_a_plant_is_named(rate, expected):
    rng, tables = np.random.default_rng(0), {}
    for hour in range(24):
        rates = [rate if (index, hour) == (7, 23) else 0.01 for index in range(40)]
        fails = enumerate(rng.binomial(7200, rates).tolist())
        items = [create_item(f"p0-s{i}", hour, 1, 7200 - count, count) for i, count in fails]
        tables[hour] = CountTable.from_tallies([(item, item.tallies[0]) for item in items])
    assert [problem.subject for problem in find_jump_problems("door", tables)] == expected


def create_page(station_id, answer_id, index, verdict_count, is_last=True):
    fields = dict.fromkeys(("part_id", "version", "score", "threshold", "reason"))
    verdict = FleetVerdict(station_id=station_id, inspected_at=0, outcome="pass", **fields)
    verdicts = (verdict,) * verdict_count
    return AnswerPage(answer_id=answer_id, index=index, is_last=is_last, verdicts=verdicts)


def test_a_query_says_why_each_answer_may_be_incomplete(monkeypatch):
    def create_report(station_id, release="1", is_closed=False):
        report = StationReport(session_id="a", release=release, is_closed=is_closed)
        return ReceivedReport(
            station_id=station_id, report=report, received_at=now, has_concurrent_session=False
        )

    monkeypatch.setattr(answers, "MAX_QUERY_VERDICT_COUNT", 10)
    now = 3600.0 * HOUR
    reports = list(map(create_report, ["full", "evicted", "shared", "shared", "large", "slow"]))
    reports += [create_report("old", None), create_report("closed", is_closed=True)]
    hours = {"gone": StationHistory(0, HOUR - 2), "unreported": StationHistory(HOUR_LIMIT, HOUR)}
    counts = {"full": 3, "evicted": 2}
    query = answers.QueryAnswers(QueryRequest(), counts, hours, reports, now)
    for station_id, *page in [
        ("full", "a", 0, 2, False),
        ("full", "a", 0, 2, False),
        ("full", "a", 1, 1),
        ("evicted", "a", 0, 1),
        ("shared", "a", 0, 1),
        ("slow", "a", 0, 1, False),
    ]:
        query.add_page(station_id, create_page(station_id, *page), 2**20)
    with pytest.raises(InvalidInputError, match="limit"):
        query.add_page("large", create_page("large", "a", 0, 5), 2**20)
    with pytest.raises(InvalidInputError, match="station_id='slow'"):
        query.add_page("slow", create_page("full", "b", 0, 1), 2**20)
    errors = {item.station_id: item.error for item in query.list_stations()}
    assert errors.pop("full") is None
    expected = {"evicted": "evicted", "large": "limit", "old": "0.5.0"}
    expected |= dict.fromkeys(["closed", "gone"], "closed or cut off")
    expected |= dict.fromkeys(["shared", "slow", "unreported"], "within 110 s")
    assert errors.keys() == expected.keys()
    assert all(expected[key] in error for key, error in errors.items())
    for station_id in ("shared", "slow", "unreported"):
        assert not query.is_complete
        query.add_page(station_id, create_page(station_id, "b", 0, 0), 2**20)
    assert query.is_complete


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize(
    ("fields", "has_gap"),
    [
        ({"part_id": "A-1"}, True),
        ({"since": 3600.0 * HOUR + 100, "until": 3600.0 * HOUR + 200}, True),
        ({"version": 7}, True),
        ({"version": 8}, False),
        ({"part_id": "A-1", "since": 3600.0 * HOUR + 901}, False),
    ],
)
def test_a_station_is_named_if_the_query_reaches_before_its_records(
    open_store, is_replaced, fields, has_gap
):
    store = open_store("store")
    items = [create_item(name, HOUR, 7, 1) for name in ("lost", "whole")]
    store.add_tallies([*items, create_item("lost", HOUR - is_replaced, 6, 1)], HOUR)
    hours = store.read_stations("door")
    query = answers.QueryAnswers(QueryRequest(**fields), {}, hours, [], 3600.0 * HOUR)
    for name in ("lost", "whole"):
        has_evicted = name == "lost" and not is_replaced
        extent = TrailExtent(
            oldest_at=3600.0 * HOUR + 900, oldest_version=7, has_evicted=has_evicted
        )
        query.add_page(
            name, msgspec.structs.replace(create_page(name, "a", 0, 0), extent=extent), 2**20
        )
    assert [item.error is not None for item in query.list_stations()] == [has_gap, False]


async def test_tallies_that_are_pending_at_a_move_are_confirmed_by_the_new_group(tmp_path):
    members = [Member(node_id=name, url=f"http://{name}", group=name) for name in ("old", "new")]
    part_type = SimpleNamespace(group="old")
    catalog = SimpleNamespace(
        feature_level=FEATURE_LEVEL,
        names_by_id={"door": "door"},
        part_types={"door": part_type},
        list_group=lambda group: [member for member in members if member.group == group],
    )
    peers = Mock(member=members[0], call_peer=AsyncMock(), get_state=lambda _: None)
    counter = VerdictCounter(SimpleNamespace(catalog=catalog, peers=peers), Mock(), tmp_path)
    counter.store_tallies = AsyncMock(side_effect=lambda _: setattr(part_type, "group", "new"))
    batch = TallyBatch(1, tuple(create_item("a-1", HOUR, 1, 9).tallies))
    arguments = ("door", "a-1", "session"), "a", batch
    assert counter.add_batch(*arguments) == 0
    await counter._flush_sessions(counter._pending)  # The move switches during this flush.
    assert counter.add_batch(*arguments) == 0
    await counter._flush_sessions(counter._pending)
    assert counter.add_batch(*arguments) == 1
    (call,) = peers.call_peer.await_args_list
    assert call.args[0] == members[1] and call.kwargs["message"][0].tallies == batch.tallies
