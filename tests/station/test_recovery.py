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


@pytest.mark.parametrize("clock_offset_seconds", [-86_400, 86_400])
def test_an_old_disk_does_not_bring_back_a_retracted_batch(line, clock_offset_seconds):
    line.now += clock_offset_seconds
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
    with line.open_station(directory_name="backup") as station:
        assert [receipt.row_count for receipt in line.sync_station(station)] == [7]


@pytest.mark.parametrize("evicts_batch", [False, True])
def test_a_retraction_after_the_retention_period_quarantines_a_second_image(line, evicts_batch):
    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000))
    defect = line.sample_patches(1, offset=3)
    with line.open_station(retention_seconds=3600, disk_budget_bytes=2**20) as station:
        station.add_approved_patches(np.repeat(defect, 12_000, axis=0))
        (receipt,) = line.sync_station(station)
        for _ in range(3):
            assert line.sync_station(station) == []
        station.add_approved_patches(defect + 0.001)
        if evicts_batch:
            assert line.sync_station(station) == []
            station.add_approved_patches(np.repeat(line.export_bank()[:1], 12_000, axis=0))
            assert station.get_state().patch_count == 12_002  # The eviction keeps one.
        line.retract_contribution(receipt)
        line.settle_stations(station)
    assert line.compute_distances(defect) > 2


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


def run_command(cluster, *arguments):
    command = [sys.executable, "-m", "refbank", *arguments, "--config", cluster.client_config_path]
    subprocess.run(command, check=True)


def test_a_station_refuses_a_cluster_whose_versions_are_below_its_floor(line, private_cluster):
    line.create_part_type()
    for _ in range(2):
        line.publish_vectors(part := line.sample_patches(10))
    with line.open_station() as station:
        assert station.inspect_part(part).version == 2
    line.client = private_cluster.create_client()
    line.create_part_type()
    line.publish_vectors(part)
    with line.open_station() as station:
        verdict = station.inspect_part(part, timeout_seconds=1)
    assert (verdict.outcome, verdict.version) == ("not_inspected", None)


def test_a_restored_cluster_gets_the_retained_contributions_and_a_full_recheck(
    private_cluster, private_line, tmp_path
):
    line, options = private_line, {"retention_seconds": 24 * 3600}
    line.create_part_type()
    line.publish_vectors(line.sample_patches(2000))
    with line.open_station(**options) as station:
        station.add_approved_patches(defect := line.sample_patches(1, offset=-3))
        (backed_up_receipt,) = line.sync_station(station)
    run_command(private_cluster, "backup", tmp_path / "backup")
    line.retract_contribution(backed_up_receipt)
    expired, retracted, retained, withheld = (line.sample_patches(1, x) for x in (3, 6, 9, 12))
    line.publish_vectors(withheld)
    with line.open_station(**options) as station:
        station.calibrate_threshold(line.sample_parts(99))
        station.add_approved_patches(expired)
        (expired_receipt,) = line.sync_station(station)
        line.settle_stations(station)
        line.now += 25 * 3600
        station.add_approved_patches(retracted)
        line.retract_contribution(*line.sync_station(station))
        station.add_approved_patches(retained)
        station.add_approved_patches(withheld)
        (lost_receipt,) = line.sync_station(station)
        line.settle_stations(station)
        lost_version = station.inspect_part(retained).version
    private_cluster.close()

    with LocalCluster(tmp_path / "restored", 3) as cluster:
        run_command(cluster, "restore", tmp_path / "backup")
        line.client = cluster.create_client()
        assert line.compute_distances(defect) == 0
        client = cluster.create_client(line.client.create_credential("station", "s1").token)
        with line.open_station(client=client, **options) as station:
            rebuilt, resent, _ = line.sync_station(station)
            assert rebuilt.contribution_id == expired_receipt.contribution_id
            assert (resent.digest, resent.sequence) == (lost_receipt.digest, lost_receipt.sequence)
            record = client.get_contribution(line.part_type, backed_up_receipt.contribution_id)
            assert record.retraction.retracted_by == "s1"
            assert line.compute_distances(defect) > 2
            assert station.get_state().suspect_contribution_ids == []
            verdict = station.inspect_part(np.concatenate([expired, retracted, retained, withheld]))
    assert verdict.version > lost_version
    assert (verdict.distances == 0).tolist() == [True, False, True, True]
