"""Two PCs with one station ID, and the bound on the patches that stations withhold."""

import shutil

import numpy as np
import pytest

from refbank import errors
from refbank.protocol.stations import StationReport
from refbank.server.cluster.peers import rank_members
from refbank.server.station_reports import ReportTable
from refbank.station import reports


def contribute_batch(line, directory_name):
    with line.open_station(directory_name=directory_name) as station:
        station.add_approved_patches(line.sample_patches(5))
        assert len(line.sync_station(station)) == 1
        return station.get_state().has_shared_id


@pytest.mark.parametrize("is_cloned", [False, True])
def test_two_pcs_that_are_never_open_together_detect_each_other(line, is_cloned):
    line.create_part_type(capacity=1000)
    contribute_batch(line, "a")
    if is_cloned:
        shutil.copytree(line.directory / "a", line.directory / "b")
    assert [contribute_batch(line, name) for name in "bababa"][-2:] == [True, True]
    line.wait_until(lambda: line.list_problem_kinds() == ["shared_station_id"])
    assert [contribute_batch(line, "a") for _ in range(3)][-1] is False
    line.wait_until(lambda: line.list_problem_kinds() == [])


def test_a_replacement_pc_or_an_old_disk_is_not_a_shared_id(line):
    line.create_part_type(capacity=1000)
    results = [contribute_batch(line, name) for name in "aabb"]
    shutil.copytree(line.directory / "b", line.directory / "old")
    results += [contribute_batch(line, name) for name in ("b", "b", "old", "old", "old")]
    assert not any(results)
    assert line.list_problem_kinds() == []


def test_reports_that_arrive_after_several_restarts_are_not_a_shared_id(line):
    def find_new_report():
        known_ids = [report.session_id for report in sent]
        received = line.client.list_station_reports(line.part_type)
        return next((r.report for r in received if r.report.session_id not in known_ids), None)

    line.create_part_type()
    sent, table = [], ReportTable()
    for _ in range(4):
        with line.open_station():
            sent.append(line.wait_until(find_new_report))
    for report in sent + sent[:-1]:
        assert not table.add_report("s1", report, 0.0).has_concurrent_session


def test_two_pcs_that_only_inspect_are_detected_by_the_cluster(line, monkeypatch):
    monkeypatch.setattr(reports, "REPORT_INTERVAL_SECONDS", 0.1)
    line.create_part_type()
    version = line.publish_vectors(line.sample_patches(20))
    with line.open_station() as first, line.open_station(directory_name="b") as second:
        line.wait_until(
            lambda: first.get_state().has_shared_id and second.get_state().has_shared_id
        )
        assert line.list_problem_kinds() == ["shared_station_id"]
        received = line.client.list_station_reports(line.part_type)
        assert [item.report.version for item in received] == [version, version]


def test_another_node_collects_the_reports_when_the_collector_fails(
    private_cluster, private_line, monkeypatch
):
    monkeypatch.setattr(reports, "REPORT_INTERVAL_SECONDS", 0.1)
    line, members = private_line, private_cluster.members
    line.create_part_type()
    with line.open_station(), line.open_station(directory_name="b"):
        line.wait_until(lambda: line.list_problem_kinds() == ["shared_station_id"])
        private_cluster.kill_node(
            members.index(rank_members(members, f"reports/{line.part_type}")[0])
        )
        line.wait_until(lambda: line.list_problem_kinds() == ["shared_station_id"])
        assert len(line.client.list_station_reports(line.part_type)) == 2


def test_a_station_cannot_report_as_another(cluster, line):
    line.create_part_type()
    client = cluster.create_client(line.client.create_credential("station", "s1").token)
    with pytest.raises(errors.AuthenticationError):
        client.send_station_report(line.part_type, "s2", StationReport(session_id="1"))
    assert line.client.list_station_reports(line.part_type) == []


def assert_bound_holds(line, patches):
    head = line.get_head()
    assert line.compute_distances(patches).max() <= head.coverage_radius + head.residual_radius


def test_the_residual_radius_bounds_the_backlog_of_the_other_pc(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000))
    with line.open_station(upload_vectors_per_hour=2) as station:
        station.add_approved_patches(backlog := 50 * line.sample_patches(30))
        line.sync_station(station)
    with line.open_station(directory_name="b") as station:
        station.add_approved_patches(line.sample_patches(500, offset=0.2))
        assert line.sync_station(station)
    assert_bound_holds(line, backlog)


def test_the_residual_radius_bounds_a_station_that_withholds_everything(line):
    line.create_part_type(capacity=3)
    rows = np.zeros((5, line.DIMENSION), np.float32)
    rows[:, 0] = (0, 10, 100, 200, -9)
    line.publish_vectors(rows[:3])
    with line.open_station() as station:
        station.add_approved_patches(withheld := np.stack([rows[4], rows[1] - rows[4]]))
        assert line.sync_station(station) == []
    line.publish_vectors(rows[3:4])
    assert line.compute_distances(withheld).max() == 19
    assert_bound_holds(line, withheld)


@pytest.mark.parametrize(("role", "subject"), [("station", "s2"), ("reader", "s1")])
def test_a_credential_that_cannot_report_opens_no_station(cluster, line, role, subject):
    line.create_part_type()
    with (
        cluster.create_client(line.client.create_credential(role, subject).token) as client,
        pytest.raises(errors.AuthenticationError, match="may not act as station_id='s1'"),
    ):
        line.open_station(client=client).close()
    assert not (line.directory / "s1").exists()
