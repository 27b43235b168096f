"""The cluster's counts and its list of stations outlast restarts, moves and a failing node."""

import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from refbank.client.calls.verdicts import VerdictCalls
from refbank.protocol.messages import Member
from refbank.protocol.stations import StationReport
from refbank.protocol.verdicts import COUNTER_COUNT, Tally, TallyBatch, VerdictCounts
from refbank.server.station_reports import StationReports
from refbank.server.verdicts.store import FILE_NAME, CountStore
from refbank.testing import LocalCluster, NodeSpec
from refbank.testing.waiting import wait_until

pytestmark = pytest.mark.timeout(600)


def send_last_report(client, station_id, pass_count):
    tally = Tally(int(time.time() // 3600), 1, 1, (pass_count, *[0] * (COUNTER_COUNT - 1)))
    batch = TallyBatch(1, (tally,)) if pass_count else None
    report = StationReport(session_id="a", is_closed=True, release="0.7.0", tallies=batch)
    return client.send_station_report("door", station_id, report)


def list_stored_stations(cluster, index, part_type_id):
    store = CountStore(cluster.get_data_directory(index) / FILE_NAME)
    try:
        return set(store.read_stations(part_type_id))
    finally:
        store.close()


@pytest.mark.real_timers  # The periodic flush would hide the loss.
def test_a_last_report_outlasts_a_kill_and_a_minority_says_that_it_is_one(tmp_path):
    with LocalCluster(tmp_path, 3) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 8)
        wait_until(lambda: not client.count_verdicts("door").is_partial)
        # A slow disk can outlast the wait of one report. Without that wait, all of these are quick.
        assert any(send_last_report(client, "p1-a", 50).confirmed_sequence for _ in range(100))
        for index in range(3):
            cluster.kill_node(index)
        for index in range(3):
            cluster.start_node(index)
        cluster.wait_until_ready()
        counts = wait_until(lambda: (c := client.count_verdicts("door")).is_partial is False and c)
        assert [row.pass_count for row in counts.rows] == [50]
        assert client.list_verdicts("door", timeout_seconds=1).missing_station_ids == ["p1-a"]
        for index in (1, 2):
            cluster.kill_node(index)
        assert client.count_verdicts("door", timeout_seconds=120).is_partial
        assert client.list_verdicts("door", timeout_seconds=1).is_partial


def test_a_move_keeps_a_station_without_counts(tmp_path):
    with LocalCluster(tmp_path, nodes=[NodeSpec(), NodeSpec(group="second")]) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 8, group="main")
        wait_until(lambda: client.count_verdicts("door"))
        send_last_report(client, "p1-a", 0)
        assert client.list_verdicts("door", timeout_seconds=1).missing_station_ids == ["p1-a"]
        part_type = client.move_part_type("door", group="second")
        assert list_stored_stations(cluster, 1, part_type.part_type_id) == {"p1-a"}


async def test_the_client_asks_further_nodes_after_a_partial_answer():
    async def request_json(*_, first_url, **__):
        return VerdictCounts(rows=[], is_partial=first_url != "http://c")

    endpoints = ["http://a", "http://b", "http://c"]
    calls = VerdictCalls.__new__(VerdictCalls)
    calls._connection, calls._request = SimpleNamespace(endpoints=endpoints), request_json
    assert not (await calls.count_verdicts("door")).is_partial
    endpoints.pop()
    assert (await calls.count_verdicts("door")).is_partial


def test_a_node_that_cannot_write_collects_only_if_no_other_can(tmp_path):
    members = [Member(node_id=name, url=f"http://{name}", group="main") for name in "abc"]
    full_members = set()
    catalog = Mock(part_types={"door": Mock(group="main")}, list_group=lambda _: members)
    peers = Mock(
        get_state=lambda member: Mock(can_write=member not in full_members, is_cut_off=False)
    )
    reports = StationReports(Mock(catalog=catalog, peers=peers), Mock(), Mock(), tmp_path)
    first = reports.get_collector("door")
    for _ in members:
        full_members.add(reports.get_collector("door"))
    assert full_members == set(members) and reports.get_collector("door") == first
