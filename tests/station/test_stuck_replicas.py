"""A replica that cannot follow the head is reported, and passes nothing that was retracted."""

import asyncio
import errno
import json
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from refbank import Client, errors
from refbank.client import version_source
from refbank.protocol import heads
from refbank.protocol.connection import Connection
from refbank.replication.resources import check_disk_space
from refbank.scoring.remote.scorer import RemoteScorer
from refbank.station import floor
from refbank.station.inspection import freshness, removal_tracker, scoring_paths
from refbank.station.inspection.removal_guard import REFUSAL_PREFIX
from refbank.station.replica import record
from refbank.station.replica import replica as replica_module
from refbank.station.replica import status as status_module
from refbank.station.replica.source import ClientSource
from refbank.station.replica.status import ReplicaStatus


@pytest.fixture
def suspend(monkeypatch):
    """Advances the clocks that count a suspend. `time.monotonic` does not."""
    state, read_clock = SimpleNamespace(seconds=0.0), time.clock_gettime
    monkeypatch.setattr(time, "time", lambda: read_clock(time.CLOCK_REALTIME) + state.seconds)
    monkeypatch.setattr(time, "clock_gettime", lambda clock: read_clock(clock) + state.seconds)
    return state


@pytest.fixture
def downloads(monkeypatch):
    """The stations' downloads fail or hang while `fault` says so."""
    state, fetch_blobs = SimpleNamespace(fault=None), ClientSource.fetch_blobs

    async def fetch_with_fault(source, *arguments):
        if state.fault == "full":
            raise OSError(errno.ENOSPC, "No space left on device")
        while state.fault == "hung":
            await asyncio.sleep(0.05)
        await fetch_blobs(source, *arguments)

    monkeypatch.setattr(ClientSource, "fetch_blobs", fetch_with_fault)
    monkeypatch.setattr(replica_module, "_BLOCKED_RETRY_SECONDS", 0.2)
    monkeypatch.setattr(replica_module, "_POLL_SECONDS", 0.2)
    monkeypatch.setattr(scoring_paths, "_CLUSTER_ATTEMPT_SECONDS", 120)
    return state


def open_with_approved_defect(line, **options):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(300))
    part = line.export_bank()[:20]
    part[0, :2] += 0.5 + (part[0, :2] < 0.7)
    receipt = line.client.submit_contribution(
        line.part_type, part[:1], station_id="other", sequence=1, skip_review=True
    )
    line.client.wait_until_published(receipt, 300)
    station = line.open_station(**options)
    station.wait_until_ready()
    station.calibrate_threshold([line.sample_patches(20) for _ in range(19)], 0.05)
    assert station.inspect_part(part).outcome == "pass"
    return station, part, receipt


def retract_and_wait(line, station, receipt, part):
    """Return once the station, whose replica is stuck, no longer passes `part`."""
    line.retract_contribution(receipt)
    line.wait_until(lambda: station.inspect_part(part, timeout_seconds=120).outcome != "pass")


@pytest.mark.parametrize(
    ("scoring", "fault"), [("local", "full"), ("local", "hung"), ("auto", "hung")]
)
def test_a_stuck_replica_passes_good_parts_and_no_retracted_defect(
    line, downloads, suspend, monkeypatch, scoring, fault
):
    station, part, receipt = open_with_approved_defect(line, scoring=scoring)
    with station:
        downloads.fault, normal_part = fault, line.export_bank()[:20]
        # The guard needs no node, so an overloaded cluster changes nothing.
        monkeypatch.setattr(scoring_paths.ClusterScorer, "score_patches", None)
        retract_and_wait(line, station, receipt, part)
        suspend.seconds += 1000
        assert station.inspect_part(part).reason.startswith(REFUSAL_PREFIX)
        assert station.inspect_part(normal_part).outcome == "pass"
        assert station.inspect_part(line.sample_patches(20, offset=-0.5)).outcome == "fail"
        downloads.fault = None
        line.wait_until(lambda: station.get_state().replica_version == line.get_head().version)
        assert station.inspect_part(part).outcome == "fail"
        assert station.inspect_part(normal_part).outcome == "pass"


def test_a_stuck_local_replica_passes_nothing_once_every_row_is_retracted(line, downloads):
    station, part, _ = open_with_approved_defect(line, scoring="local")
    with station:
        downloads.fault, normal_part = "full", line.export_bank()[:20]
        for contribution in line.client.list_contributions(line.part_type):
            line.retract_contribution(contribution.receipt)
        line.wait_until(lambda: "20 of its" in (station.inspect_part(normal_part).reason or ""))
        assert station.inspect_part(part).outcome == "not_inspected"


def test_replica_passes_nothing_that_the_cluster_rejects_on_a_full_disk(
    line, downloads, monkeypatch
):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    station, part, receipt = open_with_approved_defect(line, scoring="auto")
    with station:
        downloads.fault = "full"
        monkeypatch.setattr(floor, "write_state_file", fail_write)
        monkeypatch.setattr(removal_tracker, "write_state_file", fail_write)
        retract_and_wait(line, station, receipt, part)
        assert station.inspect_part(part, timeout_seconds=120).outcome == "not_inspected"
        assert station.inspect_part(line.export_bank()[:20]).outcome == "pass"


@pytest.mark.parametrize("fault", ["stalled", "verification"])
def test_nothing_passes_while_no_head_can_be_read(line, downloads, monkeypatch, fault):
    async def wait_until_resumed(*_):
        while downloads.fault:
            await asyncio.sleep(0.05)
        raise errors.UnavailableError("the poll has resumed")

    station, part, _ = open_with_approved_defect(line, scoring="auto")
    with station:
        monkeypatch.setattr(freshness, "MAX_POLL_FAILURE_SECONDS", 1.0, raising=False)
        monkeypatch.setattr(status_module, "MAX_FAILING_SECONDS", 1.0)
        with monkeypatch.context() as patch:
            if fault == "stalled":
                patch.setattr(downloads, "fault", "hung")
                patch.setattr(ClientSource, "wait_for_head", wait_until_resumed)
            else:
                patch.setattr(heads, "verify_signature", lambda *_: False)
            line.wait_until(lambda: fault in (station.inspect_part(part).reason or ""))
            assert station.inspect_part(line.sample_patches(20, offset=-0.5)).outcome == "fail"
            station._components.reports.request_report()
            line.wait_until(lambda: "station_replica_stuck" in line.list_problem_kinds())
        line.wait_until(lambda: station.inspect_part(part).outcome == "pass")


def test_outage_is_no_failure_of_the_polling(private_cluster, private_line):
    line = private_line
    station, _, _ = open_with_approved_defect(line, scoring="auto")
    with station:
        for index in range(3):
            private_cluster.kill_node(index)
        line.wait_until(lambda: station.get_state().replica_error)
        failed_at = time.monotonic()
        line.wait_until(lambda: station._components.paths.get_status().polled_at > failed_at)
    status = ReplicaStatus(polled_at=5000.0, invalid_heads=(0.0, 10.0, "before the outage"))
    assert status.describe_poll_failure(5001.0, 900.0) is None


def test_age_includes_the_delay_of_a_response(line, downloads, suspend, monkeypatch):
    async def delay_first_head(source, *arguments):
        if suspend.seconds:
            raise errors.UnavailableError("no node answers")
        notice = await wait_for_head(source, *arguments)
        suspend.seconds += 600
        return notice

    wait_for_head = version_source.ClusterVersionSource.wait_for_head
    station, part, _ = open_with_approved_defect(line, scoring="local")
    with station:
        monkeypatch.setattr(version_source.ClusterVersionSource, "wait_for_head", delay_first_head)
        line.wait_until(lambda: station.get_state().replica_error == "no node answers")
        assert station.inspect_part(part).seconds_since_confirmation >= 600


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_stored_ages_do_not_rely_on_the_wall_clock(line, suspend, monkeypatch, has_rebooted):
    line.create_part_type()
    monkeypatch.setattr(record, "read_boot_id", lambda: "first", raising=False)
    stored, stopped_at = record.ReplicaRecord(line.directory / "record"), time.time()
    stored.add_confirmation("digest", known_at := record.read_uptime_seconds(), ())
    stored.write_owner("cluster", line.client.get_part_type(line.part_type))
    suspend.seconds += 1000
    monkeypatch.setattr(time, "time", lambda: stopped_at + 5)
    if has_rebooted:
        monkeypatch.setattr(record, "read_boot_id", lambda: "second")
    loaded = record.ReplicaRecord(line.directory / "record")
    expected = {} if has_rebooted else {"digest": pytest.approx(known_at, abs=1e-3)}
    assert loaded.confirmation_times == expected


def test_stuck_replica_is_a_problem_without_any_retraction(line, downloads):
    station, _, _ = open_with_approved_defect(line, scoring="auto")
    with station:
        downloads.fault = "full"
        line.publish_vectors(line.sample_patches(10))
        line.wait_until(lambda: "station_replica_stuck" in line.list_problem_kinds())
        downloads.fault = None
        line.wait_until(lambda: "station_replica_stuck" not in line.list_problem_kinds())


def test_a_full_disk_that_can_still_store_a_floor_keeps_auto_on_its_replica(line, downloads):
    station, part, _ = open_with_approved_defect(line, scoring="auto")
    with station:
        version, downloads.fault = station.inspect_part(part).version, "full"
        line.publish_vectors(line.sample_patches(10))
        line.wait_until(lambda: station._components.paths.get_status().is_blocked)
        verdict = station.inspect_part(part, timeout_seconds=120)
        assert (verdict.scoring, verdict.version) == ("local", version)


@pytest.mark.parametrize(("free_bytes", "expected_path"), [(49, "local"), (50, "cluster")])
def test_auto_leaves_its_replica_only_while_the_disk_has_its_reserve(free_bytes, expected_path):
    with pytest.raises(errors.UnavailableError) as caught:
        check_disk_space(100, free_bytes, 1000)
    status = ReplicaStatus(version=1, error=caught.value, is_blocked=True, failing_since=0.0)
    assert status_module.select_paths("auto", status, 1, 1.0).paths[0] == expected_path


def test_update_without_an_error_is_stuck_after_15_minutes():
    status = ReplicaStatus(version=1, head_version=2, behind_since=0.0)
    assert status.describe_stall(899.0) is None
    assert "901 s" in status.describe_stall(901.0)


@pytest.mark.parametrize("scoring", ["local", "cluster"])
def test_confirmation_age_counts_a_suspend_and_can_stop_the_line(
    line, suspend, monkeypatch, scoring
):
    async def fail_request(*_):
        raise errors.UnavailableError("the test blocks the request")

    options = {"scoring": scoring, "max_seconds_since_confirmation": 3600}
    station, part, _ = open_with_approved_defect(line, **options)
    with station:
        with monkeypatch.context() as patch:
            patch.setattr(ClientSource, "wait_for_head", fail_request)
            patch.setattr(RemoteScorer, "_refresh_route", fail_request)
            suspend.seconds += 86_400
            verdict = station.inspect_part(part)
        assert verdict.seconds_since_confirmation >= 86_400
        assert verdict.outcome == "not_inspected"
        assert "max_seconds_since_confirmation=3600" in verdict.reason
        line.wait_until(lambda: station.inspect_part(part).outcome == "pass")


def test_first_part_after_a_pause_waits_for_its_confirmation(line, suspend, monkeypatch):
    async def refresh_slowly(scorer):
        await asyncio.sleep(0.5)
        await refresh_route(scorer)

    def inspect_after_pause():
        suspend.seconds += 7200
        return station.inspect_part(part)

    options = {"scoring": "cluster", "max_seconds_since_confirmation": 3600}
    station, part, _ = open_with_approved_defect(line, **options)
    with station:
        refresh_route = RemoteScorer._refresh_route
        monkeypatch.setattr(RemoteScorer, "_refresh_route", refresh_slowly)
        # A node that briefly lacks a quorum confirms nothing.
        assert any(inspect_after_pause().outcome == "pass" for _ in range(20))


def test_age_on_the_cluster_includes_the_age_of_the_nodes_catalog(line, monkeypatch):
    async def add_route_age(connection, method, path, **options):
        headers, body = await request_once(connection, method, path, **options)
        if path.endswith("/route"):
            body = json.dumps(json.loads(body) | {"age_seconds": 600.0}).encode()
        return headers, body

    request_once = Connection.request_once
    monkeypatch.setattr(Connection, "request_once", add_route_age)
    station, part, _ = open_with_approved_defect(line, scoring="cluster")
    with station:
        assert station.inspect_part(part).seconds_since_confirmation >= 600


def test_replica_follows_the_head_with_as_many_calibration_parts_as_dimensions(line):
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(300))
    with line.open_station(scoring="local") as station:
        station.wait_until_ready()
        station.calibrate_threshold(line.sample_parts(line.DIMENSION), 0.2, exclude_outliers=False)
        version = line.publish_vectors(line.sample_patches(10))
        line.wait_until(
            lambda: (
                (state := station.get_state()).replica_version == version
                or "shape" in (state.replica_error or "")
            )
        )
        assert station.inspect_part(line.sample_patches(20)).version == version


@pytest.mark.parametrize("scoring", ["local", "auto"])
@pytest.mark.parametrize("expected_error", [errors.AuthenticationError, errors.NotFoundError])
def test_a_hung_update_hides_no_revocation_or_retirement(
    cluster, line, downloads, scoring, expected_error
):
    issued = line.client.create_credential("station", "s1", may_replicate=True)
    with Client(cluster.endpoints, issued.token) as client:
        station, part, _ = open_with_approved_defect(line, client=client, scoring=scoring)
        with station:
            downloads.fault, paths = "hung", station._components.paths
            line.publish_vectors(line.sample_patches(10))
            line.wait_until(lambda: paths.get_status().head_version == line.get_head().version)
            assert station.inspect_part(part).outcome == "pass"
            if expected_error is errors.AuthenticationError:
                line.client.revoke_credential(issued.credential.credential_id)
            else:
                line.client.retire_part_type(line.part_type)
            line.wait_until(lambda: station.inspect_part(part).outcome == "not_inspected")
            line.wait_until(lambda: isinstance(paths.get_status().error, expected_error))


@pytest.mark.parametrize("scoring", ["cluster", "auto"])
def test_a_full_disk_prevents_readiness_only_without_a_replica(
    line, downloads, monkeypatch, scoring
):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    station, part, _ = open_with_approved_defect(line, scoring=scoring)
    with station:
        with monkeypatch.context() as patch:
            patch.setattr(downloads, "fault", "full")
            patch.setattr(floor, "write_state_file", fail_write)
            line.publish_vectors(line.sample_patches(10))
            if scoring == "auto":
                line.wait_until(lambda: station._components.paths.get_status().is_blocked)
                station.wait_until_ready(60)
            else:
                with pytest.raises(errors.UnavailableError, match="No space left"):
                    station.wait_until_ready(10)
            expected_outcome = "pass" if scoring == "auto" else "not_inspected"
            assert station.inspect_part(part, timeout_seconds=120).outcome == expected_outcome
        station.wait_until_ready()
        assert station.inspect_part(part, timeout_seconds=120).outcome == "pass"


def test_readiness_does_not_wait_for_a_stalled_transaction(line_on_each_path):
    (line := line_on_each_path).create_part_type()
    line.publish_vectors(line.sample_patches(20))
    with (
        line.open_station() as station,
        ThreadPoolExecutor(1) as executor,
        station._components.database.open_transaction(),
    ):
        executor.submit(station.wait_until_ready).result(60)
