"""Scoring on the station's own replica: results, updates, outages, rights and damaged disks."""

import errno
import os
import shutil
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from refbank import Client, errors
from refbank.client.version_source import ClusterVersionSource
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.scoring import local_scorer
from refbank.search import KernelCheckError
from refbank.station import floor as floor_module
from refbank.station.calibration.calibrator import Calibrator
from refbank.station.inspection.inspector import Inspector
from refbank.station.replica import replica as replica_module
from refbank.station.replica import subscriber as subscriber_module
from refbank.station.replica.source import ClientSource
from refbank.system.files import AtomicFile

# Far beyond the tests' own timeout, so that a call which waits for it fails the test.
ENDLESS_SECONDS = 86_400.0


def create_bank(line):
    line.scoring = "local"
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(300))


def open_calibrated(line, **options):
    station = line.open_station(**options)
    station.wait_until_ready()
    station.calibrate_threshold(line.sample_parts(19), 0.05)
    return station


def wait_until_loaded(line, station, version):
    line.wait_until(lambda: station.get_state().replica_version == version)


def stop_nodes(cluster):
    for index in range(cluster.node_count):
        cluster.kill_node(index)


def start_nodes(cluster):
    for index in range(cluster.node_count):
        cluster.start_node(index)
    cluster.wait_until_ready()


def create_station_client(cluster, line, **rights):
    issued = line.client.create_credential("station", "s1", **rights)
    client = Client(cluster.endpoints, issued.token, ca_certificate=cluster.ca_certificate)
    return client, issued.credential


def list_blob_paths(line, name="s1"):
    return sorted((line.directory / name / "replica" / "blobs").iterdir())


def corrupt_in_place(path):
    with path.open("r+b") as file:
        file.write(bytes(path.stat().st_size))


@pytest.fixture
def bank_line(line):
    create_bank(line)
    return line


@pytest.fixture
def downloads(monkeypatch):
    """Records the stations' downloads, which fail while `is_blocked` is set."""
    state, fetch_blobs = SimpleNamespace(is_blocked=False, digests=[]), ClientSource.fetch_blobs

    async def fetch_unless_blocked(source, digests):
        if state.is_blocked:
            raise errors.UnavailableError("the test blocks downloads")
        await fetch_blobs(source, digests)
        state.digests += digests

    monkeypatch.setattr(ClientSource, "fetch_blobs", fetch_unless_blocked)
    return state


def test_replica_gives_the_clusters_results_and_sends_no_patch(bank_line, monkeypatch):
    line, part = bank_line, bank_line.sample_patches(20)
    score_patches = line.client.score_patches
    monkeypatch.setattr(line.client, "score_patches", None)
    with open_calibrated(line, thread_count=2) as station:
        for count in (10, 10, 2000):  # deltas, then evictions and new bases
            version = line.publish_vectors(line.sample_patches(count))
            wait_until_loaded(line, station, version)
            for top_count in (None, 1):
                verdict = station.inspect_part(part, top_count=top_count)
                expected = score_patches(line.part_type, part, version=version, top_count=top_count)
                assert (verdict.version, verdict.scoring) == (version, "local")
                assert verdict.distances.tobytes() == expected.distances.tobytes()
                assert verdict.vector_ids.tolist() == expected.vector_ids.tolist()
                assert verdict.seconds_since_confirmation >= 0
        line.wait_until(lambda: station.get_state().calibration.version == version)
        head = line.get_head()
        needed = {head.digest, head.router, *(d for s in head.shards for d in s.list_blobs())}
        line.wait_until(lambda: {path.name for path in list_blob_paths(line)} == needed)
        station.add_approved_patches(line.sample_patches(200))
        line.sync_station(station)


def test_replica_refuses_what_the_cluster_refuses(line):
    line.client.create_part_type(line.part_type, 8, 100, extractor_id="a")
    part = line.sample_patches(20)
    with line.open_station(scoring="local", extractor_id="b") as station:
        line.wait_until(lambda: "empty bank" in station.inspect_part(part).reason)
        line.client.submit_contribution(
            line.part_type, part, station_id="other", sequence=1, extractor_id="a"
        )
        wait_until_loaded(line, station, 1)
        assert "extractor_id='b' differs" in station.inspect_part(part).reason
    with line.open_station(scoring="local", extractor_id="a") as station:
        station.wait_until_ready()
        assert station.inspect_part(part).score == 0
        for patches in (part[:, :3], part * np.nan, part[:0]):
            assert station.inspect_part(patches).reason.startswith("InvalidInputError")
        assert station.inspect_part(part, top_count=0).reason.startswith("InvalidInputError")
    for options in ({"scoring": "remote"}, {"thread_count": 0}, {"thread_count": 1.5}):
        with pytest.raises(errors.InvalidInputError, match=next(iter(options))):
            line.open_station(**options)


@pytest.mark.parametrize("scoring", ["local", "auto"])
def test_line_inspects_and_restarts_with_every_node_down(private_cluster, private_line, scoring):
    line = private_line
    create_bank(line)
    part = line.export_bank()[:20]
    with open_calibrated(line, scoring=scoring) as station:
        stop_nodes(private_cluster)
        before = station.inspect_part(part)
        assert (before.outcome, before.scoring) == ("pass", "local")
    client = private_cluster.create_client()
    with line.open_station(scoring=scoring, client=client, trust_stored_version=True) as station:
        station.wait_until_ready()
        after = station.inspect_part(part)
        assert (after.outcome, after.version) == ("pass", 1)
        assert after.seconds_since_confirmation > before.seconds_since_confirmation
        assert station.calibrate_threshold(line.sample_parts(19), 0.05).version == 1
        start_nodes(private_cluster)
        wait_until_loaded(line, station, line.publish_vectors(line.sample_patches(10)))
        assert station.inspect_part(part).version == 2


@pytest.mark.parametrize("scoring", ["cluster", "local", "auto"])
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_verdict_does_not_wait_for_unreachable_nodes(
    private_cluster, private_line, downloads, scoring, fault
):
    line, cluster = private_line, private_cluster
    create_bank(line)
    part, downloads.is_blocked = line.export_bank()[:20], True
    open_calibrated(line, scoring="cluster").close()
    with line.open_station(scoring=scoring) as station:
        for index in range(cluster.node_count):
            getattr(cluster, f"{fault}_node")(index)
        for _ in range(3):
            verdict = station.inspect_part(part, timeout_seconds=ENDLESS_SECONDS)
            assert verdict.outcome == "not_inspected"
            assert "no node answered" in verdict.reason or "no usable replica" in verdict.reason
        downloads.is_blocked = False
        for index in range(cluster.node_count):
            (cluster.start_node if fault == "kill" else cluster.resume_node)(index)
        line.wait_until(lambda: station.inspect_part(part).outcome == "pass")


@pytest.mark.parametrize("scoring", ["local", "auto"])
def test_sync_and_client_leave_the_floor_at_the_loaded_version(bank_line, downloads, scoring):
    line = bank_line
    with open_calibrated(line, scoring=scoring) as station:
        downloads.is_blocked = True
        line.publish_vectors(line.sample_patches(10))
        station.add_approved_patches(line.sample_patches(10))
        station.sync_contributions(timeout_seconds=2 if scoring == "local" else 120)
        assert line.client.get_floor(line.part_type)[0] == 2
        # A sync never filters on a version below the head that it has read.
        assert (station.get_state().last_sync_error is None) == (scoring == "auto")
        verdict = station.inspect_part(line.sample_patches(20))
        assert (verdict.version, verdict.scoring) == (1, "local")
        assert station.get_state().floor_version == 1


def test_auto_switches_to_the_replica_only_at_the_floor(bank_line, downloads):
    line, part = bank_line, bank_line.sample_patches(20)
    open_calibrated(line).close()
    downloads.is_blocked = True
    line.publish_vectors(line.sample_patches(10))
    with line.open_station(scoring="auto") as station:
        wait_until_loaded(line, station, 1)
        verdict = station.inspect_part(part)
        assert (verdict.version, verdict.scoring) == (2, "cluster")
        assert verdict.seconds_since_confirmation >= 0
        line.wait_until(lambda: "blocks downloads" in station.get_state().scoring_reason)
        downloads.is_blocked = False
        wait_until_loaded(line, station, 2)
        verdict = station.inspect_part(part)
        assert (verdict.version, verdict.scoring) == (2, "local")


def test_old_disk_serves_nothing_below_the_head_that_it_learns(bank_line, downloads):
    line, part = bank_line, bank_line.sample_patches(20)
    open_calibrated(line).close()
    shutil.copytree(line.directory / "s1", line.directory / "old")
    with line.open_station() as station:
        wait_until_loaded(line, station, line.publish_vectors(line.sample_patches(10)))
        assert station.inspect_part(part).version == 2
    shutil.rmtree(line.directory / "s1")
    downloads.is_blocked = True
    with line.open_station(directory_name="old") as station:
        wait_until_loaded(line, station, 1)
        assert station.inspect_part(part).version is None
    # Without a verdict on version 2, this disk can still bridge an outage after a restart.
    assert floor_module.VersionFloor(line.directory / "old" / "floor").version == 1


def test_first_verdict_on_a_version_needs_one_search_and_no_write(bank_line, monkeypatch):
    line, part = bank_line, bank_line.sample_patches(20)
    monkeypatch.setattr(Calibrator, "request_version", lambda *_: None)
    prepared, released = threading.Event(), threading.Event()
    prepare_version = Inspector.prepare_version

    def prepare_and_wait(*arguments):
        prepare_version(*arguments)
        prepared.set()
        assert released.wait(120)

    with open_calibrated(line) as station:
        station.inspect_part(part)
        monkeypatch.setattr(Inspector, "prepare_version", prepare_and_wait)
        line.publish_vectors(line.sample_patches(10))
        assert prepared.wait(120)
        assert station.inspect_part(part).version == 1
        released.set()
        wait_until_loaded(line, station, 2)
        searches, run_search = [], local_scorer._run_search
        monkeypatch.setattr(floor_module, "write_state_file", None)
        monkeypatch.setattr(
            local_scorer, "_run_search", lambda *args: searches.append(1) or run_search(*args)
        )
        verdict = station.inspect_part(part)
        assert (verdict.version, verdict.calibration_version, len(searches)) == (2, 1, 1)


def test_concurrent_verdicts_are_exact_and_ordered_during_updates(bank_line):
    line, part, stopping = bank_line, bank_line.sample_patches(20), threading.Event()
    with open_calibrated(line) as station, ThreadPoolExecutor() as threads:
        returned = [station.inspect_part(part)]

        def inspect_repeatedly():
            while not stopping.wait(0.005):
                floor = max(verdict.version for verdict in returned[-50:])
                returned.append(verdict := station.inspect_part(part, timeout_seconds=120))
                assert verdict.outcome != "not_inspected"
                assert verdict.version >= floor

        futures = [threads.submit(inspect_repeatedly) for _ in range(3)]
        try:
            for _ in range(3):
                wait_until_loaded(line, station, line.publish_vectors(line.sample_patches(50)))
        finally:
            stopping.set()
        for future in futures:
            future.result()
    expected = {version: line.compute_distances(part, version) for version in range(1, 5)}
    for verdict in returned:
        np.testing.assert_allclose(verdict.distances, expected[verdict.version], rtol=1e-6)


def test_credential_without_the_right_holds_no_replica(cluster, bank_line):
    line = bank_line
    open_calibrated(line).close()
    with create_station_client(cluster, line)[0] as client:
        with pytest.raises(errors.AuthenticationError, match="--may-replicate"):
            line.open_station(client=client)
        with line.open_station(client=client, scoring="auto") as station:
            station.wait_until_ready()
            assert station.inspect_part(line.sample_patches(20)).scoring == "cluster"
            assert "--may-replicate" in station.get_state().scoring_reason
    assert not (line.directory / "s1" / "replica").exists()


def test_revocation_stops_the_verdicts_and_deletes_the_replica(cluster, bank_line):
    line, part = bank_line, bank_line.sample_patches(20)
    client, credential = create_station_client(cluster, line, may_replicate=True)
    with client, open_calibrated(line, client=client) as station:
        line.client.revoke_credential(credential.credential_id)
        line.wait_until(lambda: "AuthenticationError" in (station.inspect_part(part).reason or ""))
        assert list_blob_paths(line) == []


def test_opening_deletes_the_replica_only_for_a_revoked_token(cluster, bank_line):
    line = bank_line
    client, credential = create_station_client(cluster, line, may_replicate=True)
    open_calibrated(line, client=client).close()
    token = cluster.admin_token
    with (
        Client(cluster.endpoints, token[:-1] + "01"[token[-1] == "0"]) as mistyped_client,
        pytest.raises(errors.AuthenticationError),
    ):
        line.open_station(client=mistyped_client)
    assert list_blob_paths(line)

    def is_refused():
        try:
            line.open_station(client=client, scoring="cluster").close()
        except errors.AuthenticationError:
            return True

    with client:
        line.client.revoke_credential(credential.credential_id)
        line.wait_until(is_refused)
    assert not (line.directory / "s1" / "replica").exists()


@pytest.mark.parametrize("resource", ["memory", "disk space", "kernels"])
def test_auto_names_what_this_pc_lacks_and_uses_the_cluster(bank_line, monkeypatch, resource):
    def fail_check():
        raise KernelCheckError("the kernels are wrong")

    if resource == "memory":
        monkeypatch.setattr(subscriber_module, "read_available_memory_bytes", lambda: 1000)
    elif resource == "kernels":
        monkeypatch.setattr(replica_module, "compile_kernels", fail_check)
    else:
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=1, total=2**40))
    line = bank_line
    with open_calibrated(line, scoring="auto") as station:
        assert station.inspect_part(line.sample_patches(20)).scoring == "cluster"
        assert resource in station.get_state().scoring_reason
    with line.open_station() as station, pytest.raises(errors.RefbankError, match=resource):
        station.wait_until_ready(ENDLESS_SECONDS)


@pytest.mark.parametrize("scoring", ["local", "auto"])
def test_full_disk_leaves_the_loaded_version_in_use(bank_line, monkeypatch, scoring):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    line, part = bank_line, bank_line.sample_patches(20)
    monkeypatch.setattr(replica_module, "_BLOCKED_RETRY_SECONDS", 0.2)
    with open_calibrated(line, scoring=scoring) as station:
        with monkeypatch.context() as patch:
            patch.setattr(ClusterVersionSource, "fetch_blobs", fail_write)
            patch.setattr(floor_module, "write_state_file", fail_write)
            line.publish_vectors(line.sample_patches(10))
            line.wait_until(lambda: "No space" in station.get_state().scoring_reason)
            verdict = station.inspect_part(part)
            assert (verdict.version, verdict.scoring, verdict.reason) == (1, "local", None)
        wait_until_loaded(line, station, 2)


def test_restart_on_a_full_disk_serves_the_stored_version(bank_line, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    open_calibrated(bank_line).close()
    monkeypatch.setattr(AtomicFile, "write", fail_write)
    with bank_line.open_station() as station:
        station.wait_until_ready()
        assert station.inspect_part(bank_line.export_bank()[:20]).outcome == "pass"


def test_offline_sync_filters_on_the_replica(private_cluster, private_line):
    line = private_line
    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000))
    covered, novel = line.export_bank(), line.sample_patches(1, offset=0.99)
    with line.open_station(scoring="local") as station:
        line.sync_station(station)
        station.wait_until_ready()
        stop_nodes(private_cluster)
        station.add_approved_patches(np.concatenate([covered, novel]))
        assert station.sync_contributions(timeout_seconds=2) == []
        assert station.get_state().unsent_contribution_count == 1
        start_nodes(private_cluster)
        assert line.sync_station(station)[0].row_count == 1


def test_each_corrupt_file_is_replaced_before_a_verdict(bank_line):
    line, part = bank_line, bank_line.sample_patches(20)
    line.publish_vectors(line.sample_patches(10))
    open_calibrated(line).close()
    directory = line.directory / "s1" / "replica"
    for path in [*list_blob_paths(line), directory / "record", directory / "served-version"]:
        corrupt_in_place(path)
        with line.open_station() as station:
            station.wait_until_ready()
            distances = station.inspect_part(part).distances
            np.testing.assert_allclose(distances, line.compute_distances(part), rtol=1e-6)


def test_stations_of_one_pc_download_and_store_each_blob_once(bank_line, downloads):
    line = bank_line
    with line.open_station("s1") as first, line.open_station("s2") as second:
        version = line.publish_vectors(line.sample_patches(10))
        for station in (first, second):
            wait_until_loaded(line, station, version)
        for digest in line.get_head().shards[0].list_blobs():
            paths = [line.directory / name / "replica" / "blobs" / digest for name in ("s1", "s2")]
            assert os.path.samefile(*paths)
            assert downloads.digests.count(digest) == 1


FOLLOWING_SCRIPT = """
import sys, time
from pathlib import Path
from refbank import Client, Station
part_type, directory, failpoint, token, *endpoints = sys.argv[1:]
station = Station(
    Client(endpoints, token), part_type, station_id="s1", state_directory=directory, scoring="local"
)
station.wait_until_ready()
Path(failpoint).touch()
print(flush=True)
time.sleep(600)
"""


@pytest.mark.parametrize(
    "failpoint",
    [
        "shard-before-fetch",
        "shard-after-load",
        "replica-after-save",
        "station-before-floor-write",
        "replica-before-switch",
        "replica-after-cleanup",
    ],
)
def test_crash_during_an_update_leaves_a_version_for_an_outage(cluster, bank_line, failpoint):
    line, part = bank_line, bank_line.sample_patches(20)
    open_calibrated(line).close()
    token = line.client.create_credential("station", "s1", may_replicate=True).token
    arguments = [line.part_type, line.directory / "s1", line.directory / f"{failpoint}.kill", token]
    with subprocess.Popen(
        [sys.executable, "-c", FOLLOWING_SCRIPT, *arguments, *cluster.endpoints],
        env={**os.environ, FAILPOINT_DIRECTORY_VARIABLE: os.fspath(line.directory)},
        stdout=subprocess.PIPE,
    ) as process:
        try:
            assert process.stdout.readline()
            line.publish_vectors(line.sample_patches(2000))
            assert process.wait(120) == -9
        finally:
            process.kill()
    with (
        socket.create_server(("127.0.0.1", 0)) as silent,
        Client([f"http://127.0.0.1:{silent.getsockname()[1]}"], token) as client,
        line.open_station(client=client, trust_stored_version=True) as station,
    ):
        station.wait_until_ready()
        verdict = station.inspect_part(part)
    assert verdict.version == (1 if failpoint.startswith("shard") else 2)
    expected = line.compute_distances(part, verdict.version)
    np.testing.assert_allclose(verdict.distances, expected, rtol=1e-6)
