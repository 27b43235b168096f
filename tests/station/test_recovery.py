"""Crashes, lost and old disks, outages and a cluster that has lost contributions."""

import os
import shutil
import signal
import subprocess
import sys

import numpy as np
import pytest

from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.testing import LocalCluster

SYNC_SCRIPT = """
import sys
from refbank import Client, Station
config_path, part_type, directory = sys.argv[1:]
client = Client.from_config(config_path)
Station(client, part_type, station_id="s1", state_directory=directory).sync_contributions()
"""


def crash_during_sync(cluster, line, failpoint):
    (line.directory / f"{failpoint}.kill").touch()
    arguments = [cluster.client_config_path, line.part_type, line.directory / "s1"]
    process = subprocess.run(
        [sys.executable, "-c", SYNC_SCRIPT, *arguments],
        env={**os.environ, FAILPOINT_DIRECTORY_VARIABLE: str(line.directory)},
    )
    assert process.returncode == -signal.SIGKILL


@pytest.mark.parametrize(
    "failpoint",
    [
        "station-during-outbox-write",
        "station-after-outbox-write",
        "station-before-send",
        "station-after-renumbering",
        "station-after-send",
        "station-after-receipt-write",
    ],
)
def test_each_patch_is_contributed_exactly_once_after_a_crash(cluster, line, failpoint):
    line.create_part_type(capacity=1000)
    patches = line.sample_patches(200)
    with line.open_station() as station:
        station.add_approved_patches(patches[10:])
    if failpoint == "station-after-renumbering":  # It needs an entry whose sequence is taken.
        crash_during_sync(cluster, line, "station-after-outbox-write")
    with_sequence_1 = failpoint == "station-after-renumbering"
    station_id = "s1" if with_sequence_1 else "x"
    line.client.submit_contribution(line.part_type, patches[:10], station_id=station_id, sequence=1)
    crash_during_sync(cluster, line, failpoint)
    with line.open_station() as station:
        line.settle_stations(station)
    line.publish_vectors(line.sample_patches(1))  # Its version lists all that is acknowledged.
    assert line.get_head().vector_count == 201
    assert line.compute_distances(patches).max() == 0


def test_a_quarantine_is_completed_after_a_crash(cluster, line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000))
    defect = line.sample_patches(1, offset=3)
    with line.open_station() as station:
        for patches in (defect, defect + 0.001):
            station.add_approved_patches(patches)
        (receipt,) = line.sync_station(station)
    line.retract_contribution(receipt)
    crash_during_sync(cluster, line, "station-during-quarantine")
    with line.open_station() as station:
        assert line.sync_station(station) == []


def test_a_lost_or_old_disk_continues_with_unused_sequences(line):
    line.create_part_type(capacity=1000)
    directory, backup = line.directory / "s1", line.directory / "backup"
    batches, receipts = [line.sample_patches(30) for _ in range(4)], []

    def contribute_batch(index):
        with line.open_station() as station:
            station.add_approved_patches(batches[index])
            line.now += 3600
            receipts.extend(station.sync_contributions())

    contribute_batch(0)
    shutil.copytree(directory, backup)
    contribute_batch(1)
    shutil.rmtree(directory)
    contribute_batch(2)
    shutil.rmtree(directory)
    shutil.copytree(backup, directory)
    contribute_batch(3)
    line.client.wait_until_published(receipts[-1])
    assert len({receipt.sequence for receipt in receipts}) == 4
    assert line.get_head().vector_count == 120
    assert line.compute_distances(np.concatenate(batches)).max() == 0


def test_an_old_disk_does_not_bring_back_a_retracted_batch(line):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(10))
    with line.open_station() as station:
        station.add_approved_patches(line.sample_patches(5, offset=3))
    shutil.copytree(line.directory / "s1", line.directory / "backup")
    with line.open_station() as station:
        station.add_approved_patches(line.sample_patches(5))
        (receipt,) = line.sync_station(station)
    line.retract_contribution(receipt)
    with line.open_station(directory_name="backup") as station:
        assert line.sync_station(station) == []
        station.add_approved_patches(line.sample_patches(7))
        assert [receipt.row_count for receipt in line.sync_station(station)] == [7]


def test_offline_it_summarizes_against_its_own_points_and_never_passes(
    private_cluster, private_line
):
    line = private_line
    line.create_part_type()
    with line.open_station() as station:
        station.add_approved_patches(line.sample_patches(2000))
        line.settle_stations(station)
        station.calibrate_threshold(line.sample_parts(99))
    for index in range(3):
        private_cluster.kill_node(index)
    new_mode = line.sample_patches(1, offset=2)
    with line.open_station() as station:
        verdict = station.inspect_part(line.sample_patches(20), timeout_seconds=0.5)
        assert (verdict.outcome, verdict.score) == ("not_inspected", None)
        assert verdict.reason.startswith("UnavailableError")
        for _ in range(2):
            station.add_approved_patches(np.concatenate([line.sample_patches(500), new_mode]))
            assert station.sync_contributions(timeout_seconds=0.5) == []
        state = station.get_state()
        assert (state.unsent_contribution_count, state.waiting_patch_count) == (1, 0)
        assert state.last_sync_error is not None
    for index in range(3):
        private_cluster.start_node(index)
    private_cluster.wait_until_ready()
    with line.open_station() as station:
        assert line.sync_station(station)[0].row_count == 1
    assert line.compute_distances(new_mode) == 0


def test_without_a_quorum_only_a_station_with_a_floor_inspects(private_cluster, private_line):
    line = private_line
    line.create_part_type()
    line.publish_vectors(line.sample_patches(200))
    part = line.export_bank()[:20]
    with line.open_station() as station:
        station.calibrate_threshold(line.sample_parts(99))
    private_cluster.kill_node(0)
    private_cluster.kill_node(1)
    with line.open_station(client=private_cluster.create_client()) as station:
        assert station.inspect_part(part, timeout_seconds=120).outcome == "pass"
    (line.directory / "s1" / "floor").unlink()
    with line.open_station(client=private_cluster.create_client()) as station:
        verdict = station.inspect_part(part, timeout_seconds=1)
        assert (verdict.outcome, verdict.version) == ("not_inspected", None)


def test_a_cluster_that_lacks_the_history_gets_it_again_but_is_not_scored_on(line, tmp_path):
    line.create_part_type()
    expired, retained = line.sample_patches(10, offset=5), line.sample_patches(10, offset=-5)
    line.publish_vectors(line.sample_patches(2000))
    options = {"retention_seconds": 3 * 3600}
    with line.open_station(**options) as station:
        station.add_approved_patches(expired)
        line.settle_stations(station)
        line.now += 4 * 3600
        station.add_approved_patches(retained)
        line.settle_stations(station)
        last_version = station.inspect_part(retained).version
        withheld = line.export_bank()[:20]
        station.add_approved_patches(withheld)
        assert line.sync_station(station) == []
        sent_digests = [
            record.receipt.digest
            for record in line.client.list_contributions(line.part_type, station_id="s1")
        ]

    with LocalCluster(tmp_path / "other", 3) as other_cluster:
        line.client = other_cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(1))
        with line.open_station(**options) as station:
            verdict = station.inspect_part(retained, timeout_seconds=1)
            assert (verdict.outcome, verdict.version) == ("not_inspected", None)
        # A restored cluster continues above every version that was issued.
        while line.publish_vectors(line.sample_patches(1)) <= last_version:
            pass
        with line.open_station(client=other_cluster.create_client(), **options) as station:
            resent_digests = [receipt.digest for receipt in line.sync_station(station)]
        assert sent_digests[-1] in resent_digests
        assert sent_digests[0] not in resent_digests
        assert line.compute_distances(withheld).max() == 0
