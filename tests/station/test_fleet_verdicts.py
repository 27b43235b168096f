"""Verdicts from the station's own listing to the fleet's counts and containment list."""

import contextlib
import csv
import io
import json
import shutil
import sqlite3
from collections import Counter

import pytest

from refbank import errors
from refbank.cli.main import main
from refbank.protocol.csv_records import encode_csv
from refbank.protocol.verdicts import TrailExtent, VerdictFilter
from refbank.release import RELEASE
from refbank.server.verdicts.store import FILE_NAME
from refbank.station import reports
from refbank.station.audit import listing, store
from refbank.station.audit.records import VerdictRecord
from refbank.station.audit.sessions import VerdictNumberer
from refbank.station.audit.trail import AuditTrail
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

pytestmark = pytest.mark.timeout(600)


def create_record(index, **fields):
    values = {
        "part_id": f"A-{index}",
        "inspected_at": 1.8e9 + index / 7,
        "version": 1 + index // 50,
    }
    return VerdictRecord(**values | {"outcome": "pass" if index % 3 else "fail"} | fields)


def store_records(writer, records):
    writer.append_records(list(map(VerdictNumberer(()).number_verdict, records)))


def test_pages_have_each_selected_verdict_once_while_the_line_runs(tmp_path, monkeypatch):
    monkeypatch.setattr(listing, "_SCAN_RECORD_COUNT", 16)
    records = [create_record(index) for index in range(200)]
    path = tmp_path / store.AUDIT_FILE_NAME
    since, until = records[61].inspected_at, records[170].inspected_at
    selection = VerdictFilter(since=since, until=until, outcome="pass")
    with contextlib.closing(store.AuditWriter(path, "door", 2**24)) as writer:
        store_records(writer, records[:150])
        pages = [listing.read_page(tmp_path, selection, 7, None, records[140:])]
        store_records(writer, [*records[150:], *records[61:70]])
        while pages[-1].next_cursor:
            pages.append(listing.read_page(tmp_path, selection, 7, pages[-1].next_cursor))
    expected = [record for record in records[169:60:-1] if record.outcome == "pass"]
    assert [record for page in pages for record in page] == expected
    page = listing.read_page(tmp_path, VerdictFilter(version=3), 50)
    assert (page, page.next_cursor) == (records[149:99:-1], None)


def test_tallies_stay_until_they_are_confirmed_also_through_a_failed_write(tmp_path, monkeypatch):
    def read_totals(trail):
        batch = trail.read_tallies()
        newest = {(t.hour, t.series_id, t.version): t.counters for t in batch.tallies}
        return batch.last_sequence, [sum(column) for column in zip(*newest.values(), strict=True)]

    def fail_once(*_):
        monkeypatch.undo()
        raise sqlite3.OperationalError("database or disk is full")

    monkeypatch.setattr(store.AuditWriter, "_count_used_pages", fail_once)
    with contextlib.closing(AuditTrail(tmp_path, "door", 2**24)) as trail:
        for index, score in enumerate([2.5, 0.0, 2.0, 9.0]):
            trail.add_record(create_record(index, score=score, threshold=2.0))
        trail.add_record(create_record(4, outcome="not_inspected", version=None, inspected_at=0))
        wait_until(lambda: len(store.read_records(tmp_path / store.AUDIT_FILE_NAME, None, 9)) == 5)
    with contextlib.closing(AuditTrail(tmp_path, "door", 2**24)) as trail:
        sequence, totals = read_totals(trail)
        assert totals == [2, 2, 1, *[1, 0, 0, 0, 0, 1, 0, 1, 0, 0, 1]]
        trail.confirm_tallies(sequence)
        assert trail.read_tallies() is None
        trail.add_record(create_record(1))
        assert wait_until(trail.read_tallies).last_sequence > sequence
        assert read_totals(trail)[1][:3] == [1, 0, 0]


def test_the_extent_shows_an_eviction(tmp_path):
    path = tmp_path / store.AUDIT_FILE_NAME
    assert store.read_extent(path) == TrailExtent()
    with contextlib.closing(store.AuditWriter(path, "door", store.MIN_BUDGET_BYTES)) as writer:
        store_records(writer, [create_record(0, version=None), create_record(50)])
        assert store.read_extent(path) == TrailExtent(oldest_at=1.8e9, oldest_version=2)
        store_records(writer, [create_record(index) for index in range(51, 5000)])
    extent = store.read_extent(path)
    assert extent.has_evicted and extent.oldest_at > 1.8e9 and extent.oldest_version > 2


def test_text_stays_text_in_csv():
    texts = ["=1+1", " @SUM(A1)", "-2", "+cmd", "'quoted", 'a,"b"\nc', "007", "T\xfcr"]
    body = encode_csv(VerdictRecord, [create_record(0, part_id=t, score=1.5) for t in texts])
    rows = list(csv.DictReader(io.StringIO(body.decode(), newline="")))
    assert [row["part_id"] for row in rows] == [*(f"'{text}" for text in texts[:5]), *texts[5:]]
    assert b'"007","2027-01-15T08:00:00.000Z","fail","",1.5,' in body


@pytest.fixture
def run_command(capsys):
    def run_command(*arguments, expected_code=0):
        with pytest.raises(SystemExit) as exit_info:
            main(list(map(str, arguments)))
        output, error_output = capsys.readouterr()
        assert (exit_info.value.code or 0) == expected_code, error_output
        return output, error_output

    return run_command


def test_counts_a_jump_and_the_containment_list_survive_the_loss_of_nodes(
    clientless_line, tmp_path, monkeypatch, run_command
):
    def inspect_parts(station, count, offset=0):
        for _ in range(count):
            part_id = f"={len(inspected)}"
            verdict = station.inspect_part(line.sample_patches(20, offset), part_id=part_id)
            inspected.append((station.station_id, part_id, verdict.version, verdict.outcome))

    def has_exact_counts():
        counts = Counter()
        for row in client.count_verdicts(name, group_by=("station_id", "version")).rows:
            counts[row.station_id, row.version, "pass"] = row.pass_count
            counts[row.station_id, row.version, "fail"] = row.fail_count
            assert sum(row.score_counts[:6]) == row.pass_count
        return counts == Counter((item[0], *item[2:]) for item in inspected)

    def find_jumps():
        return [p for p in client.get_status().problems if p.kind == "reject_rate_jump"]

    monkeypatch.setattr(reports, "REPORT_INTERVAL_SECONDS", 0.5)
    line, inspected, name = clientless_line, [], clientless_line.part_type
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path / "cluster", 3, scoring_node_count=1))
        client = line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(2000))
        token = client.create_credential("station", "p1-a", may_replicate=True).token
        relayed_client = cluster.create_client(token)  # Its reports pass the scoring-only node.
        stations = [
            stack.enter_context(line.open_station("p1-a", None, relayed_client, scoring="local")),
            stack.enter_context(line.open_station("p2-a")),
            stack.enter_context(line.open_station("b", None, cluster.create_client(site="p3"))),
        ]
        parts = line.sample_parts(99)
        for station in stations:
            station.wait_until_ready()
            station.calibrate_threshold(parts)
            inspect_parts(station, 30)
        version = line.publish_vectors(line.sample_patches(10))
        wait_until(lambda: stations[0].get_state().replica_version == version)
        for station in stations:
            inspect_parts(station, 5)
        wait_until(has_exact_counts)  # The only plant with counts would implicate the version.
        inspect_parts(stations[2], 30, offset=5)
        stations[2].close()
        wait_until(has_exact_counts)
        (problem,) = wait_until(find_jumps)
        assert problem.subject == f"{name}/site-p3"
        wait_until(lambda: stations[0]._components.audit.read_tallies() is None)
        status = client.get_status()
        assert {node.release for node in status.nodes} == {RELEASE}
        listed = [(item.site, item.release) for item in status.part_types[0].stations]
        assert listed == [("p1", RELEASE), ("p2", RELEASE)]

        options = [name, "--config", cluster.client_config_path]
        filters = ["--version", 1, "--outcome", "pass", "--csv"]
        output, summary = run_command("verdicts", "list", *options, *filters, expected_code=1)
        rows = [(row["station_id"], row["part_id"]) for row in csv.DictReader(io.StringIO(output))]
        passes = [(item[0], f"'{item[1]}") for item in inspected if item[2:] == (1, "pass")]
        assert rows == [item for item in passes if item[0] != "b"]
        assert f"b (0 listed, {len(passes) - len(rows)} reported): it did not answer" in summary
        _, summary = run_command(
            "verdicts", "list", *options, "--station-id", "P*", expected_code=1
        )
        assert "no station" in summary
        output, _ = run_command("verdicts", "counts", *options, "--by", "site")
        assert [row.split()[0] for row in output.splitlines()] == ["Plant", "p1", "p2", "p3"]
        options = ["--state-directory", tmp_path / "b", "--outcome", "fail", "--json"]
        output, hint = run_command("station", "verdicts", *options, "--limit", 2)
        assert f"2 of {sum(i[0] == 'b' and i[3] == 'fail' for i in inspected)};" in hint
        output, _ = run_command("station", "verdicts", *options, "--cursor", hint.split()[-1])
        assert json.loads(output)[0]["part_id"] == inspected[-3][1]

        for index in range(3):  # The closed station repeats nothing.
            cluster.kill_node(index)
            wait_until(has_exact_counts)
            shutil.rmtree(directory := cluster.get_data_directory(index))
            cluster.start_node(index)
            wait_until(lambda: all(node.admitted for node in client.get_status().nodes), 120)
            wait_until(lambda d=directory: count_stored_parts(d / FILE_NAME) == len(inspected))
        inspect_parts(stations[1], 3)
        wait_until(has_exact_counts)
        result = client.list_verdicts(name, part_id=inspected[-1][1], station_pattern="p*")
        assert [(v.station_id, v.part_id) for v in result.verdicts] == [inspected[-1][:2]]
        assert (len(result.stations), result.missing_station_ids) == (2, [])
        with pytest.raises(errors.AuthenticationError):
            relayed_client.list_verdicts(name)


def count_stored_parts(path):
    with (
        contextlib.suppress(sqlite3.OperationalError),
        contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as connection,
    ):
        return connection.execute("SELECT sum(part_count) FROM hours").fetchone()[0]
    return 0
