"""The collector's table of station reports."""

import time

import pytest

from refbank import errors
from refbank.protocol.stations import ReceivedReport, StationReport
from refbank.server import station_reports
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
        for problem in station_reports.find_station_problems("door", received, 5, now)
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
    table.add_report("cut-off", StationReport(session_id="a", scoring="local", threshold=99), 0.0)
    for index, threshold in enumerate(thresholds):
        table.add_report(f"s{index}", StationReport(session_id="a", threshold=threshold), now)
    problems = station_reports.find_threshold_problems("door", table.list_reports(now), now)
    for problem, (index, effect) in zip(problems, expected, strict=True):
        assert problem.subject == f"door/s{index}" and effect in problem.message


@pytest.mark.parametrize("events", ["abAbcBcdCd", "aAbabababab", "aAbabBcbcCdcd"])
def test_late_reports_of_closed_sessions_are_not_concurrent(events):
    """A capital letter is the closing report of its session."""
    table = ReportTable()
    for event in events:
        report = StationReport(session_id=event.lower(), is_closed=event.isupper())
        assert not table.add_report("s1", report, 0.0).has_concurrent_session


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
