"""A plant's node names a head that it cannot serve, and a station restarts beside it."""

import shutil

import pytest

from refbank.deployment.topology import NodeSpec
from refbank.protocol.outage_checks import OutageCheck, OutageCheckRequest
from refbank.station.floor import VersionFloor
from refbank.station.inspection.floor_deposits import FloorDeposits, select_required_head
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

from .conftest import Line
from .test_opening import block_downloads, kill_nodes

CENTER, PLANT = 0, 1


@pytest.fixture
def line(tmp_path):
    """The stations "s1" and "s2" are calibrated on version 1. "old" is a copy of the former."""
    nodes = [NodeSpec(), NodeSpec(storage=False, site="plant")]
    with LocalCluster(tmp_path / "cluster", nodes=nodes) as cluster:
        line = Line(cluster.create_client(), tmp_path)
        line.cluster, line.scoring = cluster, "auto"
        line.create_part_type(capacity=1000)
        line.publish_vectors(line.sample_patches(300))
        line.part = line.export_bank()[:20]
        for station_id in ("s1", "s2"):
            with line.open_station(station_id) as station:
                station.wait_until_ready()
                station.calibrate_threshold(line.sample_parts(19), 0.05)
        shutil.copytree(tmp_path / "s1", tmp_path / "old")
        yield line


def publish_second_version(line):
    """No station of the plant's site fetches it, so the plant's node only knows its head."""
    line.publish_vectors(line.sample_patches(10))
    url = line.cluster.endpoints[PLANT]
    wait_until(lambda: line.client.poll_heads(line.part_type).get(url, (0, ""))[0] == 2)


def start_outage(line, deposited_version):
    def get_deposit():
        checks = line.client.check_outage(
            line.part_type, [url], OutageCheckRequest(station_id="s1")
        )
        return checks[url].deposited_version if checks else None

    url = line.cluster.endpoints[PLANT]
    kill_nodes(line.cluster, [CENTER])
    wait_until(lambda: get_deposit() == deposited_version)


def open_station(line, *arguments, **options):
    return line.open_station(*arguments, client=line.cluster.create_client(), **options)


def expect_pass(station, line, version):
    wait_until(lambda: station.inspect_part(line.part).outcome == "pass")
    assert station.inspect_part(line.part).version == version


def expect_refusal(station, line):
    wait_until(lambda: station.get_state().floor_version == 2)
    assert station.inspect_part(line.part).version is None


def test_a_deposit_or_trust_lets_a_restarted_station_inspect(line, monkeypatch):
    with open_station(line) as station:
        station.wait_until_ready()
        block_downloads(monkeypatch)
        publish_second_version(line)
        start_outage(line, deposited_version=1)
    for _ in range(2):
        with open_station(line) as station:
            expect_pass(station, line, 1)
    with open_station(line, "s2") as station:  # It was off, so nothing proves its disk.
        expect_refusal(station, line)
    with open_station(line, "s2", trust_stored_version=True) as station:
        expect_pass(station, line, 1)


def test_a_deposit_exposes_an_old_disk(line):
    with open_station(line) as station:
        publish_second_version(line)
        wait_until(lambda: station.inspect_part(line.part).version == 2)
        start_outage(line, deposited_version=2)
    shutil.rmtree(line.directory / "s1")
    with open_station(line, directory_name="old") as station:
        expect_refusal(station, line)


def test_a_node_exposes_the_old_disk_of_a_trusting_station(line):
    def get_stored_version():
        checks = line.client.check_outage(
            line.part_type, [url], OutageCheckRequest(station_id="s1")
        )
        return checks[url].stored_version if checks else None

    url = line.cluster.endpoints[PLANT]
    with open_station(line, trust_stored_version=True) as station:
        publish_second_version(line)
        wait_until(lambda: station.inspect_part(line.part).version == 2)
        kill_nodes(line.cluster, [CENTER])
        wait_until(lambda: get_stored_version() == 2)
    shutil.rmtree(line.directory / "s1")
    with open_station(line, directory_name="old", trust_stored_version=True) as station:
        expect_refusal(station, line)


def test_a_trusting_station_inspects_if_the_outage_interrupts_its_catching_up(line, monkeypatch):
    block_downloads(monkeypatch)
    publish_second_version(line)
    with open_station(line, scoring="local", trust_stored_version=True) as station:
        expect_refusal(station, line)
        kill_nodes(line.cluster, [CENTER])
        expect_pass(station, line, 1)


def test_a_floor_reaches_its_deposits_before_the_disk(tmp_path):
    class Bank:
        part_type, channel = "p", "stable"

        @property
        def client(self):
            return self

        def check_outage(self, _, urls, request, timeout_seconds):
            calls.append((set(urls), request.floor_version, floor.stored_value))
            return {"plant": OutageCheck(can_serve_head=False, deposited_version=1)}

    calls, floor = [], VersionFloor(tmp_path / "floor")
    deposits = FloorDeposits(Bank(), "s1", floor)
    floor.announce_version = deposits.announce_floor
    floor.advance_version(1, "a", None)
    assert not calls
    deposits.fetch_checks(["plant"], 1.0)
    floor.advance_version(2, "b", None)
    assert calls[1:] == [({"plant"}, 2, (1, "a"))]
    deposits.observe_node("plant", has_quorum=True)
    floor.advance_version(3, "c", None)
    assert len(calls) == 2
    floor.close()


@pytest.mark.parametrize(
    ("check", "is_trusted", "expected_version"),
    [
        (None, True, 2),  # a node of release 0.5.0
        ((True, 1), True, 2),
        ((False, None), True, 1),
        ((False, None), False, 2),
        ((False, 1), False, 1),
        ((False, 2), False, 2),
    ],
)
def test_which_head_binds(check, is_trusted, expected_version):
    checks = (
        {"n": OutageCheck(can_serve_head=check[0], deposited_version=check[1])} if check else {}
    )
    head = select_required_head({"n": (2, "b")}, checks, (1, "a"), is_trusted)
    assert head[0] == expected_version
