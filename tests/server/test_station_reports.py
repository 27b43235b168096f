"""The collector's table of station reports."""

import functools
import time
from unittest.mock import Mock

import pytest

from refbank import errors
from refbank.protocol.stations import ReceivedReport, ReportedDefect, StationReport, SyncStatus
from refbank.server import station_problems, station_reports
from refbank.server.replica_reports import ReplicaReports
from refbank.server.station_reports import EXPIRY_SECONDS, ReportTable


def add_reports(table, session_ids, now=0.0):
    return [
        table.add_report("s1", StationReport(session_id=session_id), now).has_concurrent_session
        for session_id in session_ids
    ]


@pytest.mark.parametrize("session_ids", ["aaabbb", "abcdef", "aababbbb"])
def test_restarts_and_a_late_report_are_not_concurrent_sessions(session_ids):
    table = ReportTable()
    assert not any(add_reports(table, session_ids))
    assert [item.report.session_id for item in table.list_reports(0.0)] == [session_ids[-1]]


@pytest.mark.parametrize("session_ids", ["ababa", "abcabc"])
def test_alternating_sessions_are_concurrent_until_one_stops(session_ids):
    table = ReportTable()
    assert add_reports(table, session_ids)[-1]
    assert len(table.list_reports(0.0)) == len(set(session_ids))
    assert add_reports(table, session_ids[-1], EXPIRY_SECONDS / 2) == [True]
    assert add_reports(table, session_ids[-1], EXPIRY_SECONDS) == [False]


def test_the_table_is_bounded_and_reports_expire(monkeypatch):
    monkeypatch.setattr(station_reports, "MAX_STATION_COUNT", 2)
    table, report = ReportTable(), StationReport(session_id="a")
    for station_id, now in (("s1", 0.0), ("s2", 1.0), ("s1", 2.0)):
        table.add_report(station_id, report, now)
    with pytest.raises(errors.OverloadedError):
        table.add_report("s3", report, 3.0)
    table.add_report("s3", report, 1.0 + EXPIRY_SECONDS)
    assert [item.station_id for item in table.list_reports(1.0 + EXPIRY_SECONDS)] == ["s1", "s3"]
    assert table.list_reports(3 * EXPIRY_SECONDS) == []


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"scoring": "local", "loaded_version": 4}, ["station_lags_retraction"]),
        ({"scoring": "local", "loaded_version": 5}, []),
        ({"scoring": "local", "loaded_version": 4, "is_closed": True}, []),
        ({"scoring": "cluster", "loaded_version": 4}, []),
        ({"scoring": "local"}, []),
    ],
)
def test_a_station_that_is_cut_off_lags_a_later_retraction(fields, expected):
    table, now = ReportTable(), 10 * EXPIRY_SECONDS
    table.add_report("s1", StationReport(session_id="a", **fields), 0.0)
    kinds = [
        problem.kind
        for received in table.list_reports(now)
        for problem in station_problems.find_station_problems("door", received, 5, now)
    ]
    assert kinds == expected


@pytest.mark.parametrize(
    ("thresholds", "expected"),
    [
        ([], []),
        ([9.0, None], []),
        ([1.0, 1.1, 0.9], []),
        ([1.0, 2.0], [(1, "pass defects")]),
        ([1.0, 2.0, 1.05, 2.0], [(1, "pass defects"), (3, "pass defects")]),
        ([2.0, 0.0, 2.1], [(1, "reject normal parts")]),
    ],
)
def test_a_threshold_far_from_the_median_is_a_problem(thresholds, expected):
    table, now = ReportTable(), EXPIRY_SECONDS
    table.add_report("expired", StationReport(session_id="a", threshold=99), 0.0)
    for index, threshold in enumerate(thresholds):
        table.add_report(f"s{index}", StationReport(session_id="a", threshold=threshold), now)
    problems = station_problems.find_threshold_problems("door", table.list_reports(now), now)
    for problem, (index, effect) in zip(problems, expected, strict=True):
        assert problem.subject == f"door/s{index}" and effect in problem.message


@pytest.mark.parametrize("age_seconds", [EXPIRY_SECONDS + 1, 29 * 86400])
@pytest.mark.parametrize(
    ("fields", "kind"),
    [
        ({"has_young_bank": True}, "station_young_bank"),
        ({"passing_defects": (ReportedDefect("d", (), True),)}, "known_defect_overridden"),
        ({"passing_defects": (ReportedDefect("d", (), False),)}, "known_defect_passes"),
        ({"threshold": 2.0}, "station_threshold_outlying"),
        ({"loaded_version": 4}, "station_lags_retraction"),
        ({"needs_recalibration": True}, "station_needs_recalibration"),
        ({"has_shift": True}, "station_shift"),
        ({"uninspected_share": 0.5}, "station_not_inspecting"),
        ({"sync": SyncStatus(failure_count=2, error="no route")}, "station_sync_failing"),
    ],
)
def test_a_cut_off_station_keeps_its_problem_until_it_closes(fields, kind, age_seconds):
    def list_problems():
        reports = table.list_reports(age_seconds)
        return [
            *station_problems.find_station_problems("door", reports[0], 5, age_seconds),
            *station_problems.find_threshold_problems("door", reports, age_seconds),
        ]

    table = ReportTable()
    table.add_report("s1", StationReport(session_id="a", scoring="local", **fields), 0.0)
    table.add_report("s2", StationReport(session_id="a", threshold=1.0), age_seconds)
    (problem,) = list_problems()
    assert (problem.kind, problem.subject) == (kind, "door/s1")
    assert f"{age_seconds / 60:.0f} minutes old" in problem.message
    table.add_report("s1", StationReport(session_id="b", is_closed=True), age_seconds)
    assert list_problems() == []


def test_a_high_threshold_stays_a_problem_when_the_other_station_is_cut_off():
    table, now = ReportTable(), 2 * EXPIRY_SECONDS
    table.add_report("s1", StationReport(session_id="a", scoring="local", threshold=1.0), 0.0)
    table.add_report("s2", StationReport(session_id="a", threshold=2.0), now)
    (problem,) = station_problems.find_threshold_problems("door", table.list_reports(now), now)
    assert problem.subject == "door/s2" and "pass defects" in problem.message


@pytest.mark.parametrize("events", ["abAbcBcdCd", "aAbabababab", "aAbabBcbcCdcd"])
def test_late_reports_of_closed_sessions_are_not_concurrent(events):
    """A capital letter is the closing report of its session."""
    table = ReportTable()
    for event in events:
        report = StationReport(session_id=event.lower(), is_closed=event.isupper())
        assert not table.add_report("s1", report, 0.0).has_concurrent_session


def test_late_reports_of_a_state_directorys_earlier_sessions_are_not_concurrent():
    def add_report(session_id, now):
        previous_ids = tuple("abcd".partition(session_id)[0])
        report = StationReport(session_id=session_id, previous_session_ids=previous_ids)
        return table.add_report("s1", report, now).has_concurrent_session

    table = ReportTable()
    assert not any(add_report(session_id, 0.0) for session_id in "abacbdcabc")
    assert [item.report.session_id for item in table.list_reports(0.0)] == ["d"]
    assert [add_report(session_id, 60.0) for session_id in "cdc"][-1]  # It was copied while open.


async def test_an_old_copy_does_not_replace_a_stored_closing_report(tmp_path):
    opened, closed = (
        ReceivedReport(
            station_id="s1",
            report=StationReport(session_id="a", scoring="local", is_closed=is_closed),
            received_at=time.time() - age_seconds,
            has_concurrent_session=False,
        )
        for is_closed, age_seconds in [(False, 7200), (True, 3600)]
    )
    reports = ReplicaReports(tmp_path)
    reports.add_report("door", opened)
    reports.add_report("door", closed)
    await reports.save_reports()
    reports = ReplicaReports(tmp_path)
    reports.add_report("door", opened, is_copy=True)
    assert reports.list_reports("door") == [closed]


@pytest.mark.parametrize("is_copied_before_correction", [False, True])
@pytest.mark.parametrize("second_collector_index", [0, 1])
def test_a_report_dated_by_a_fast_clock_does_not_replace_later_ones(
    tmp_path, monkeypatch, is_copied_before_correction, second_collector_index
):
    monkeypatch.setattr("refbank.server.replica_reports.time", clock := Mock())
    stores = [ReplicaReports(tmp_path), ReplicaReports(tmp_path)]
    tables = [ReportTable(functools.partial(store.add_report, "door")) for store in stores]

    def exchange_reports(*times):
        for source, target in ((1, 0), (0, 1)):
            clock.time.return_value = times[source]
            for received in stores[source].export_reports("door", times[target]):
                clock.time.return_value = times[target]
                stores[target].add_report("door", received, is_copy=True)
                tables[target].restore_report(received, times[target])

    old, new = (StationReport(session_id="a", scoring="local", loaded_version=v) for v in (1, 2))
    tables[0].add_report("s1", old, 7200.0)
    if is_copied_before_correction:
        exchange_reports(7210.0, 10.0)
        assert [received.received_at for received in stores[1].list_reports("door")] == [0.0]
    tables[second_collector_index].add_report("s1", new, 20.0)
    for now in (30.0, 8000.0):
        exchange_reports(now, now)
        assert [table.list_reports(now)[0].report for table in tables] == [new, new]
