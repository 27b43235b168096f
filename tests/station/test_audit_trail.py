import json
import re
import shutil
import sqlite3
import threading

import numpy as np
import pytest

from refbank import errors
from refbank.cli.main import main
from refbank.protocol.verdicts import VerdictFilter
from refbank.station.audit import store, trail
from refbank.station.audit.explanation import explain_verdict
from refbank.station.audit.records import VerdictRecord
from refbank.testing.waiting import wait_until


@pytest.fixture
def station(line):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(500))
    with line.open_station() as station:
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        yield station


def create_record(index):
    return VerdictRecord(part_id=f"{index * 7919 % 10007}-{index}", inspected_at=0, outcome="pass")


def run_explain(capsys, *arguments):
    with pytest.raises(SystemExit) as exit_info:
        main(["station", "explain", *map(str, arguments)])
    return exit_info.value.code or 0, *capsys.readouterr()


def test_each_verdict_is_stored_with_its_worst_patch(station, line):
    part = line.sample_patches(20)
    part[11, 3] = 2
    verdicts = [
        station.inspect_part(part, part_id="A-1"),
        station.inspect_part(part, part_id="A-1", top_count=1),
        station.inspect_part(part, part_id="A-1", above_threshold_only=True),
    ]
    station.inspect_part(part[:, :3], part_id="A-2")
    station.inspect_part(part)
    station.close()
    with line.open_station() as station:
        assert [r.part_id for r in station.list_verdicts(limit=3)] == [None, "A-2", "A-1"]
        assert "shape" in station.list_verdicts("A-2")[0].reason
        records = station.list_verdicts("A-1")
    bank, vector_ids = line.export_bank(), line.client.export_vector_ids(line.part_type)
    nearest_id = vector_ids[np.linalg.norm(bank - part[11], axis=1).argmin()]
    for record, verdict in zip(reversed(records), verdicts, strict=True):
        assert (record.outcome, record.version, record.inspected_at) == ("fail", 1, line.now)
        assert (record.score, record.threshold) == (verdict.score, verdict.threshold)
        assert (record.worst_patch_index, record.nearest_vector_id) == (11, nearest_id)


@pytest.mark.parametrize("part_id", ["", "a\n", "x" * 257, 1042, "\ud800"], ids=ascii)
def test_part_with_an_invalid_id_is_not_inspected(station, line, part_id):
    verdict = station.inspect_part(line.sample_patches(20), part_id=part_id)
    assert verdict.outcome == "not_inspected" and "part_id" in verdict.reason
    assert station.list_verdicts()[0].reason == verdict.reason


def test_command_names_the_contribution_that_let_a_part_pass(station, line, cluster, capsys):
    part = line.sample_patches(20)
    part[5, 4] = 0.5
    with line.open_station("careless") as careless:
        batch_id = careless.add_approved_patches(part[::-1], part_id="B-7")
        (receipt,) = line.sync_station(careless)
    part[5, 5] += 0.001
    assert station.inspect_part(part, part_id="A-1042").outcome == "pass"
    station.list_verdicts()
    arguments = "A-1042", "--state-directory", line.directory / "s1"
    online = *arguments, "--client-config", cluster.client_config_path
    (explanation,) = json.loads(run_explain(capsys, *online, "--json")[1])
    assert explanation["verdict"]["worst_patch_index"] == 5
    assert explanation["contribution"]["receipt"]["contribution_id"] == receipt.contribution_id
    origin = explanation["contribution"]["origin"]
    assert (origin["batch_id"], origin["part_id"], origin["patch_index"]) == (batch_id, "B-7", 14)
    text = run_explain(capsys, *online)[1]
    assert re.search("Row's part +B-7\n", text) and re.search("removed since +no\n", text)
    assert text.startswith("The part passed: its worst patch, at index 5") and "careless" in text
    assert "unknown: no client configuration" in run_explain(capsys, *arguments)[1]
    exit_code, _, error = run_explain(capsys, "A-1", *arguments[1:])
    assert exit_code == 1 and "the trail starts at" in error


@pytest.mark.parametrize("options", [{}, {"exact_above_share": 0.7}])
def test_command_names_an_approved_defect_that_does_not_cover_the_worst_patch(
    station, line, cluster, capsys, options
):
    part = line.sample_patches(20)
    part[5, 4] = 1.5
    with line.open_station("careless") as careless:
        careless.add_approved_patches(part[5:6], part_id="B-7")
        line.sync_station(careless)
    part[6:] = line.export_bank()[:14] + 0.002
    part[:5] = line.export_bank()[14:19]
    verdict = station.inspect_part(part, part_id="A-1042", **options)
    (record,) = station.list_verdicts("A-1042")
    assert record.worst_patch_index != 5 and record.covering_vector_ids[0] == verdict.vector_ids[5]
    arguments = "--state-directory", line.directory / "s1", "--client-config"
    text = run_explain(capsys, "A-1042", *arguments, cluster.client_config_path)[1]
    assert re.search(rf"\nB-7 +careless +\d+ +{verdict.vector_ids[5]} ", text)


@pytest.mark.parametrize("changes", [{"version": 1_000_000}, {"cluster_id": "other"}])
def test_row_of_another_history_is_not_traced(station, line, changes):
    fields = {"version": 1, "score": 1.0, "threshold": 2.0, "nearest_vector_id": 3} | changes
    record = VerdictRecord(inspected_at=0, outcome="pass", **fields)
    explanation = explain_verdict(line.client, line.part_type, record)
    assert explanation.contribution is None and next(iter(changes)) in explanation.trace_error


def test_files_stay_within_the_budget_and_keep_the_newest_verdicts(tmp_path):
    for budget_bytes in (2 * store.MIN_BUDGET_BYTES, store.MIN_BUDGET_BYTES):
        audit = trail.AuditTrail(tmp_path, "door", budget_bytes)
        for start in range(0, 8000, 500):
            for index in range(start, start + 500):
                audit.add_record(create_record(index))
            records = audit.list_records(VerdictFilter(), 10_000)
            assert sum(path.stat().st_size for path in tmp_path.iterdir()) <= budget_bytes
        audit.close()
        assert 1000 < len(records) < 8000
        assert records == [create_record(7999 - index) for index in range(len(records))]


def test_stalled_disk_delays_no_verdict(station, line, monkeypatch):
    released, append_records = threading.Event(), store.AuditWriter.append_records
    monkeypatch.setattr(
        store.AuditWriter, "append_records", lambda *a: released.wait() and append_records(*a)
    )
    try:
        verdicts = [station.inspect_part(part) for part in line.sample_parts(3)]
    finally:
        released.set()
    assert [r.score for r in station.list_verdicts()] == [v.score for v in reversed(verdicts)]


@pytest.mark.parametrize("stored_count", [1, 200])
def test_crash_loses_no_returned_verdict(tmp_path, monkeypatch, capsys, stored_count):
    monkeypatch.setattr(trail, "_APPEND_TIMEOUT_SECONDS", 120, raising=False)
    (directory := tmp_path / "running").mkdir()
    records = [
        VerdictRecord(part_id=f"A-{index}", inspected_at=index, outcome="not_inspected")
        for index in range(stored_count + 3)
    ]
    audit = trail.AuditTrail(directory, "door", store.MIN_BUDGET_BYTES)
    for record in records[:stored_count]:
        audit.add_record(record)
    wait_until(
        lambda: (
            len(store.read_records(directory / store.AUDIT_FILE_NAME, None, 999)) == stored_count
        )
    )
    released = threading.Event()
    with monkeypatch.context() as patch:
        patch.setattr(store.AuditWriter, "append_records", lambda *_: released.wait())
        for record in records[stored_count:]:
            audit.add_record(record)
        crashed_directory = shutil.copytree(directory, tmp_path / "crashed")
        released.set()
        audit.close()
    assert run_explain(capsys, records[-1].part_id, "--state-directory", crashed_directory)[0] == 0
    for _ in range(2):
        trail.AuditTrail(crashed_directory, "door", store.MIN_BUDGET_BYTES).close()
        path = crashed_directory / store.AUDIT_FILE_NAME
        assert store.read_records(path, None, 999, newest_first=False) == records


def test_reason_with_a_surrogate_blocks_no_later_record(station, line):
    class UnreadablePart:
        def __array__(self, *_, **__):
            raise errors.UnavailableError("cannot read /images/\udcff")

    station.inspect_part(UnreadablePart(), part_id="A-1")
    station.inspect_part(line.sample_patches(20), part_id="A-2")
    assert [record.part_id for record in station.list_verdicts()] == ["A-2", "A-1"]


def test_full_disk_is_reported_and_queued_verdicts_are_stored_later(station, line, monkeypatch):
    def fail_write(*_):
        raise sqlite3.OperationalError("database or disk is full")

    with monkeypatch.context() as patch:
        patch.setattr(store.AuditWriter, "append_records", fail_write)
        patch.setattr(trail, "_MAX_QUEUED_COUNT", 2)
        assert all(station.inspect_part(part).score for part in line.sample_parts(3))
        line.wait_until(lambda: "disk is full" in (station.get_state().audit_error or ""))
    line.wait_until(lambda: station.get_state().audit_error is None)
    assert (len(station.list_verdicts()), station.get_state().unaudited_verdict_count) == (2, 1)


def test_corrupt_file_is_kept_and_replaced(tmp_path, clientless_line):
    (tmp_path / store.AUDIT_FILE_NAME).write_bytes(b"damaged" * 1000)
    with pytest.raises(errors.InvalidInputError, match="corrupt"):
        store.read_records(tmp_path / store.AUDIT_FILE_NAME, None, 1)
    audit = trail.AuditTrail(tmp_path, "door", store.MIN_BUDGET_BYTES)
    audit.add_record(create_record(1))
    clientless_line.wait_until(lambda: list(tmp_path.glob("audit-corrupt-*.sqlite")))
    audit.close()
    assert store.read_records(tmp_path / store.AUDIT_FILE_NAME, None, 9) == [create_record(1)]


@pytest.mark.xfail(strict=True, reason="only the rows of a few unusual patches are recorded")
def test_a_record_names_the_approved_defect_of_a_patch_that_is_not_unusual(line):
    line.create_part_type(capacity=1000)
    patches = line.sample_patches(700)
    defect = np.full((1, line.DIMENSION), 0.5, np.float32) * (np.arange(line.DIMENSION) < 2)
    patches = patches[np.linalg.norm(patches - defect, axis=1) > 0.25]
    line.publish_vectors(patches[:300])
    parts = [line.sample_patches(400) for _ in range(20)]
    parts = [part[np.linalg.norm(part - defect, axis=1) > 0.25][:100] for part in parts]
    with line.open_station() as station:
        station.calibrate_threshold(parts[:19], 0.05)
        part = np.concatenate([defect, patches[:99] + 0.001])
        outcomes = [station.inspect_part(part).outcome]
        version = line.publish_vectors(defect)
        wait_until(lambda: station.inspect_part(part).version == version)
        verdict = station.inspect_part(part, part_id="A-1042")
        (record,) = station.list_verdicts("A-1042")
    np.testing.assert_equal([*outcomes, verdict.outcome], ["fail", "pass"])
    assert verdict.vector_ids[0] in (record.nearest_vector_id, *record.covering_vector_ids)
