"""The runbooks of docs/backup.md and docs/recovery.md, as a running station experiences them."""

import contextlib
import shutil
import subprocess
import sys

import numpy as np
import pytest

from refbank import Station
from refbank.simulation.brute_force import compute_coverage_radius, compute_nearest_distances
from refbank.testing import LocalCluster
from refbank.testing.faults import audit
from refbank.testing.faults.part_types import INSPECTED
from refbank.testing.faults.station_load import sample_batch

pytestmark = pytest.mark.timeout(900)

PART_TYPE = INSPECTED.name
TIMEOUT_SECONDS = audit.LIVENESS_TIMEOUT_SECONDS


def run_command(*arguments):
    command = [sys.executable, "-m", "refbank", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


class Camera:
    """Drives one station, and remembers what it approved and was told."""

    def __init__(self, state_directory):
        self.state_directory, self.rng = state_directory, np.random.default_rng(1)
        self.normal_parts = [sample_batch(self.rng, 12) for _ in range(9)]
        self.batches, self.receipts, self.version = [], [], 0

    @contextlib.contextmanager
    def open_station(self, client):
        self.client = client
        options = {"station_id": "camera", "state_directory": self.state_directory}
        with Station(client, PART_TYPE, scoring="cluster", **options) as self.station:
            yield

    def sync_station(self):
        receipts = self.station.sync_contributions(timeout_seconds=TIMEOUT_SECONDS)
        assert self.station.get_state().last_sync_error is None
        for receipt in receipts:
            self.client.wait_until_published(receipt, TIMEOUT_SECONDS)
        self.receipts += receipts
        return receipts

    def contribute_batches(self):
        for _ in range(2):
            self.batches.append(sample_batch(self.rng, INSPECTED.capacity))
            self.station.add_approved_patches(self.batches[-1])
            self.sync_station()
        if self.station.get_state().calibration is None:
            self.station.calibrate_threshold(self.normal_parts, 0.1)
        self.check_verdict()

    def check_verdict(self):
        patches = np.concatenate([batch[:20] for batch in self.batches])
        for start in range(0, len(patches), 12):
            self.check_part(np.roll(patches, -start, axis=0)[:12])

    def check_part(self, patches):
        verdict = self.station.inspect_part(patches, timeout_seconds=TIMEOUT_SECONDS)
        assert verdict.reason is None
        assert verdict.version >= self.version
        self.version = verdict.version
        rows = self.client.export_vectors(PART_TYPE, verdict.version)
        expected = compute_nearest_distances(patches, rows)
        np.testing.assert_allclose(verdict.distances, expected, rtol=1e-6)

    def check_settled_bank(self):
        while self.sync_station():
            pass
        self.check_verdict()
        expected_ids = sorted({receipt.contribution_id for receipt in self.receipts})
        assert sorted(self.client.list_contribution_ids(PART_TYPE)) == expected_ids
        head, rows = self.client.get_manifest(PART_TYPE), self.client.export_vectors(PART_TYPE)
        radius = compute_coverage_radius(np.concatenate(self.batches), rows)
        assert radius <= max(head.coverage_radius, head.filter_threshold) * (1 + 1e-6)

        def list_stale_calibrations():
            calibration = self.station.get_state().calibration
            return [calibration] if calibration.version < head.version else []

        audit.wait_until_resolved("calibration", list_stale_calibrations)
        expected_threshold = compute_coverage_radius(np.concatenate(self.normal_parts), rows)
        assert self.station.get_state().calibration.threshold == pytest.approx(expected_threshold)


class TestRestore:
    def test_station_completes_the_bank_after_each_of_two_restores(self, tmp_path):
        camera, backup_directory = Camera(tmp_path / "station"), tmp_path / "backup"
        for generation in range(3):
            with LocalCluster(tmp_path / f"cluster-{generation}", node_count=1) as cluster:
                client, options = cluster.create_client(), ["--config", cluster.client_config_path]
                if generation == 0:
                    INSPECTED.create_on_cluster(client, TIMEOUT_SECONDS)
                else:
                    run_command("restore", backup_directory, *options)
                with camera.open_station(client):
                    if generation > 0:
                        camera.check_verdict()
                        camera.check_settled_bank()
                        run_command("verify", PART_TYPE, *options)
                    if generation < 2:
                        camera.contribute_batches()
                        run_command("backup", backup_directory, *options)
                        camera.contribute_batches()


class TestRecovery:
    def test_station_that_saw_lost_versions_inspects_and_completes_the_bank(self, tmp_path):
        camera = Camera(tmp_path / "station")
        with LocalCluster(tmp_path / "cluster", 3, "etcd", scoring_node_count=1) as cluster:
            client = cluster.create_client()
            INSPECTED.create_on_cluster(client, TIMEOUT_SECONDS)
            with camera.open_station(client):
                camera.contribute_batches()
                cluster.stop_node(0)
                camera.contribute_batches()
                for index in (1, 2):
                    cluster.kill_node(index)
                    shutil.rmtree(cluster.get_data_directory(index))
                run_command("cluster", "recover", "--config", cluster.get_config_path(0), "--yes")
                for index in range(3):
                    cluster.start_node(index)

                def list_lost_heads():
                    head = client.get_manifest(PART_TYPE, timeout_seconds=TIMEOUT_SECONDS)
                    return [head.version] if head.version < camera.version else []

                # Without a contribution, the cluster must publish above the station's floor.
                audit.wait_until_resolved("P5", list_lost_heads)
                camera.check_settled_bank()
            run_command("verify", PART_TYPE, "--config", cluster.client_config_path)
