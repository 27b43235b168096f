"""A list of verdicts is complete, or names the station that lacks some."""

import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys
import time
from types import SimpleNamespace

import msgspec
import pytest

from refbank.cli.main import main
from refbank.protocol.verdict_gaps import describe_clock_error, describe_gap, unite_sessions
from refbank.protocol.verdicts import CountQuery, VerdictFilter
from refbank.server.verdicts.answers import describe_short_counts
from refbank.server.verdicts.store import CountStore, StationHistory
from refbank.server.verdicts.table import StationTallies
from refbank.station.audit import crash_log, listing, sessions, store, trail
from refbank.station.audit.records import VerdictRecord
from refbank.testing.waiting import wait_until

ALL = VerdictFilter()


def create_record(index, start=1.8e9):
    return VerdictRecord(
        part_id=f"A-{index}",
        inspected_at=start + 10 * index,
        outcome="pass",
        version=1 + index // 10,
    )


@pytest.fixture(autouse=True)
def wait_for_appends(monkeypatch):
    monkeypatch.setattr(trail, "_APPEND_TIMEOUT_SECONDS", 120)


@contextlib.contextmanager
def open_trail(directory, indices=(), budget_bytes=2**26):
    directory.mkdir(exist_ok=True)
    with contextlib.closing(trail.AuditTrail(directory, "door", budget_bytes)) as audit:
        for index in indices:
            audit.add_record(create_record(index))
        yield audit


def fail_write(*_):
    raise sqlite3.OperationalError("database or disk is full")


def run_listing(capsys, directory, *options):
    with pytest.raises(SystemExit) as exit_info:
        main(["station", "verdicts", "--state-directory", str(directory), *map(str, options)])
    return exit_info.value.code or 0, capsys.readouterr().err


def test_a_restart_on_a_full_disk_keeps_the_verdicts_and_counts_them_once(tmp_path, monkeypatch):
    with open_trail(tmp_path, range(50)) as audit:
        audit.list_records(ALL, 1)
        sizes = {path: path.stat().st_size for path in tmp_path.glob("audit-*")}
        monkeypatch.setattr(store.AuditWriter, "append_records", fail_write)
        for index in range(50, 650):
            audit.add_record(create_record(index))
        batches = [audit.read_tallies()]
    assert {path: path.stat().st_size for path in sizes} == sizes  # It has needed no new space.
    assert sum(t.counters[0] for t in (*batches[0].tallies, *batches[0].unstored_tallies)) == 650
    monkeypatch.undo()
    with open_trail(tmp_path) as audit:
        page = audit.list_records(ALL, 1000)
        batches.append(audit.read_tallies())
    assert (page[::-1], page.gap) == (list(map(create_record, range(650))), None)
    with contextlib.closing(CountStore(tmp_path / "counts")) as counts:
        tallies = [t for batch in batches for t in (*batch.tallies, *batch.unstored_tallies)]
        counts.add_tallies([StationTallies("door", "a", "a", tallies)], 500_000)
        assert sum(h.part_count for h in counts.read_other_hours("door", range(10**6), {})) == 650


def test_verdicts_beyond_the_reserved_space_are_a_gap_after_a_restart(
    tmp_path, monkeypatch, capsys
):
    def refuse_space(*_):
        raise OSError(28, "No space left on device")

    with open_trail(tmp_path, range(20)) as audit:
        audit.list_records(ALL, 1)
        monkeypatch.setattr(store.AuditWriter, "append_records", fail_write)
        monkeypatch.setattr(crash_log.CrashLog, "append_record", refuse_space)
        monkeypatch.setattr(sessions, "write_file_atomically", refuse_space)
        for index in range(20, 40):
            audit.add_record(create_record(index))
    monkeypatch.undo()
    with open_trail(tmp_path, range(40, 60)) as audit:
        assert "lost 20 verdicts" in audit.list_records(VerdictFilter(part_id="A-25"), 9).gap
        gaps = [audit.list_records(VerdictFilter(version=v), 99).gap for v in (1, 3, 4, 5)]
        assert list(map(bool, gaps)) == [False, True, True, False]
    assert run_listing(capsys, tmp_path, "--limit", 5) == (
        0,
        "These are 5 of 40; raise --limit, or pass --cursor 36\n",
    )
    exit_status, message = run_listing(capsys, tmp_path)
    assert exit_status == 1 and "lost 20 verdicts" in message


def test_verdicts_that_found_the_queue_full_are_a_gap(tmp_path, monkeypatch):
    with open_trail(tmp_path) as audit:
        with monkeypatch.context() as patch:
            patch.setattr(store.AuditWriter, "append_records", fail_write)
            patch.setattr(trail, "_MAX_QUEUED_COUNT", 2)
            for index in range(5):
                audit.add_record(create_record(index))
        wait_until(lambda: len(store.read_id_range(tmp_path / store.AUDIT_FILE_NAME)) == 2)
        audit.add_record(create_record(5))
    assert "lost 3 verdicts" in describe_gap(ALL, [listing.read_stored_extent(tmp_path)])


@pytest.mark.parametrize("cause", ["eviction", "corruption"])
def test_the_local_list_names_its_gap(tmp_path, capsys, cause):
    with open_trail(tmp_path, range(4000 if cause == "eviction" else 30), store.MIN_BUDGET_BYTES):
        pass
    if cause == "corruption":
        (tmp_path / store.AUDIT_FILE_NAME).write_bytes(b"damaged" * 1000)
    with open_trail(tmp_path, [4000], store.MIN_BUDGET_BYTES):
        wait_until(lambda: cause == "eviction" or list(tmp_path.glob("audit-corrupt-*")))
    assert run_listing(capsys, tmp_path, "--version", 401) == (0, "")
    exit_status, message = run_listing(capsys, tmp_path, "--version", 2)
    assert exit_status == 1 and "INCOMPLETE" in message


@pytest.mark.parametrize("disk", ["same", "new", "old image", "image of the open station"])
def test_the_reported_numbers_show_a_replaced_disk(tmp_path, disk):
    directory, image = tmp_path / "state", tmp_path / "image"
    with open_trail(directory, range(10)):
        pass
    if disk == "old image":
        shutil.copytree(directory, image)
    with open_trail(directory, range(10, 15)) as audit:
        audit.list_records(ALL, 1)
        if disk == "image of the open station":
            shutil.copytree(directory, image)
        for index in range(15, 30):
            audit.add_record(create_record(index))
        reported = audit.list_reported_sessions(is_closed=True)
    with open_trail(directory if disk == "same" else image, range(30, 35)) as audit:
        extents = [audit.read_extent()]
    selections = [VerdictFilter(part_id="A-20"), VerdictFilter(since=1.8e9 + 285)]
    selections += [VerdictFilter(version=3), VerdictFilter(since=1.8e9 + 295)]
    gaps = [bool(describe_gap(selection, extents, reported)) for selection in selections]
    assert gaps == [disk != "same"] * 3 + [False]


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_a_power_loss_is_a_gap_but_a_crash_is_not(tmp_path, monkeypatch, has_rebooted):
    monkeypatch.setattr(sessions, "read_boot_id", lambda: "first")
    with open_trail(tmp_path / "running", range(20)) as audit:
        audit.list_records(ALL, 1)
        shutil.copytree(tmp_path / "running", tmp_path / "crashed")
    monkeypatch.setattr(sessions, "read_boot_id", lambda: "second" if has_rebooted else "first")
    with open_trail(tmp_path / "crashed", range(40, 45)) as audit:
        gaps = [audit.list_records(VerdictFilter(version=v), 99).gap for v in (1, 3, 6)]
    assert list(map(bool, gaps)) == [False, has_rebooted, False]


@pytest.mark.parametrize("is_connected", [False, True])
@pytest.mark.parametrize("offset_seconds", [-7200, 0, 7200])
def test_a_wrong_clock_is_named_where_it_hides_verdicts(offset_seconds, is_connected):
    numberer, now = sessions.VerdictNumberer(()), time.time()
    if is_connected:
        numberer.record_cluster_time(time.time())
    verdict = numberer.number_verdict(create_record(0, time.time() + offset_seconds))
    numberer.record_cluster_time(time.time())
    assert not is_connected or verdict.tally.hour in (now // 3600, time.time() // 3600)
    reported = numberer.list_sessions(is_closed=True)
    narrow = VerdictFilter(since=now - 600, until=now + 600)
    assert bool(describe_clock_error(narrow, reported)) == bool(offset_seconds)
    wide = VerdictFilter(since=now - 8000, until=now + 8000)
    assert describe_clock_error(wide, reported) is None


@pytest.mark.parametrize("is_closed", [False, True])
def test_the_counts_name_a_station_that_has_stopped_reporting(is_closed):
    history = StationHistory(0, 0, sessions.VerdictNumberer(()).list_sessions(is_closed=is_closed))
    assert describe_short_counts(CountQuery(), history, 60.0) is None
    assert bool(describe_short_counts(CountQuery(), history, 600.0)) != is_closed


def report_session(earlier_sessions, opened_at, reported_at, *, is_closed=False):
    """Return the sessions of one report, as the collector stores them."""
    *earlier, last = sessions.VerdictNumberer(earlier_sessions).list_sessions(is_closed=is_closed)
    reported = [*earlier, msgspec.structs.replace(last, opened_at=opened_at)]
    return [msgspec.structs.replace(item, reported_at=reported_at) for item in reported]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_the_counts_name_a_replaced_pc_for_the_hours_before_its_replacement(is_replaced):
    first = report_session([], 3600.0, 4000.0)
    second = report_session([] if is_replaced else first, 7300.0, 11_000.0)
    history = StationHistory(0, 3, unite_sessions([*second, *first]))
    queries = [CountQuery(), CountQuery(since=7400), CountQuery(since=10_800)]
    queries += [CountQuery(until=3600)]
    errors = [bool(describe_short_counts(query, history, 11_000.0)) for query in queries]
    assert errors == [is_replaced, is_replaced, False, False]


def test_the_counts_name_a_silent_station_whose_clock_was_once_ahead():
    first = report_session([], 7200.0, 3600.0, is_closed=True)
    history = StationHistory(0, 1, unite_sessions(report_session(first, 3700.0, 3800.0)))
    assert describe_short_counts(CountQuery(), history, 3900.0) is None
    assert "has not reported" in describe_short_counts(CountQuery(), history, 4400.0)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an offline session gets its successor's offset"
)
def test_a_clock_that_was_wrong_only_during_an_outage_is_named(monkeypatch):
    now, numberer = time.time(), sessions.VerdictNumberer(())
    numberer.record_cluster_time(now)
    numberer.number_verdict(create_record(0, now))
    with monkeypatch.context() as patch:
        patch.setattr(sessions, "time", SimpleNamespace(time=lambda: now - 7200, monotonic=float))
        numberer = sessions.VerdictNumberer(numberer.list_sessions(is_closed=True))
        numberer.number_verdict(create_record(0, now - 7200))
    numberer = sessions.VerdictNumberer(numberer.list_sessions(is_closed=True))
    numberer.record_cluster_time(time.time())
    reported = numberer.list_sessions(is_closed=False)
    assert describe_clock_error(VerdictFilter(since=now - 600), reported)


@pytest.mark.xfail(strict=True, reason="a full disk keeps only the verdicts that fit the reserve")
def test_a_restart_on_a_full_disk_keeps_any_number_of_verdicts(tmp_path, monkeypatch):
    monkeypatch.setattr(store.AuditWriter, "append_records", fail_write)
    with open_trail(tmp_path, range(1000), store.MIN_BUDGET_BYTES):
        pass
    byte_count = sum(path.stat().st_size for path in tmp_path.glob("audit-recent-*"))
    assert byte_count <= crash_log.compute_log_bytes(store.MIN_BUDGET_BYTES)


@pytest.mark.xfail(strict=True, reason="a tally from before the first reply has the station's hour")
def test_a_verdict_before_the_first_reply_is_counted_in_the_clusters_hour(tmp_path):
    with open_trail(tmp_path) as audit:
        audit.add_record(create_record(0, time.time() - 365 * 86_400))
        audit.record_cluster_time(time.time())
        audit.list_records(ALL, 1)
        assert audit.read_tallies().tallies[0].hour >= time.time() // 3600 - 1


@pytest.mark.skipif(sys.platform != "linux", reason="needs RLIMIT_FSIZE")
@pytest.mark.parametrize("option", ["--csv", "--json"])
def test_unbuffered_output_that_is_cut_short_is_an_error(tmp_path, option):
    with open_trail(tmp_path, range(2000)):
        pass
    command = f'ulimit -f 100; exec "$0" -m refbank station verdicts "$@" > {tmp_path / "list"}'
    options = ["--state-directory", tmp_path, "--limit", "2000", option]
    result = subprocess.run(
        ["bash", "-c", command, sys.executable, *options],
        env=os.environ | {"PYTHONUNBUFFERED": "1", "PYTHONDONTWRITEBYTECODE": "1"},
        capture_output=True,
        check=False,
    )
    assert result.returncode != 0 and b"File too large" in result.stderr
