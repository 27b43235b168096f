import time
import uuid

import numpy as np
import pytest

from refbank import Station
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until


class Line:
    """A new part type on a running cluster, with a source of patches and a manual clock."""

    DIMENSION = 8

    def __init__(self, client, directory):
        self.client, self.directory = client, directory
        self.part_type = f"part-{uuid.uuid4().hex[:8]}"
        self.now = time.time()
        self.scoring = "cluster"  # whose verdicts follow the versions that `client` waits for
        self._rng = np.random.default_rng(0)

    def create_part_type(self, capacity=100):
        self.client.create_part_type(self.part_type, dimension=self.DIMENSION, capacity=capacity)

    def open_station(self, station_id="s1", directory_name=None, client=None, **options):
        return Station(
            client or self.client,
            self.part_type,
            station_id=station_id,
            state_directory=self.directory / (directory_name or station_id),
            clock=lambda: self.now,
            **{"scoring": self.scoring, **options},
        )

    def sample_patches(self, count, offset=0.0):
        """Return patches near a unit square, where a bad merge shows in the radius."""
        patches = self._rng.normal(0, 0.001, (count, self.DIMENSION))
        patches[:, :2] = self._rng.random((count, 2)) + offset
        return patches.astype(np.float32)

    def sample_parts(self, count):
        return [self.sample_patches(20) for _ in range(count)]

    def publish_vectors(self, vectors):
        sequence = int(self._rng.integers(2**40))
        receipt = self.client.submit_contribution(
            self.part_type, vectors, station_id="other", sequence=sequence, skip_review=True
        )
        return self.client.wait_until_published(receipt, 300)

    def sync_station(self, station):
        """Sync an hour later, approve what is held, and wait until all of it is published."""
        self.now += 3600
        receipts = station.sync_contributions()
        while held_uploads := station.get_state().held_uploads:
            for upload in held_uploads:
                if upload.is_stored:
                    self.client.approve_contribution(self.part_type, upload.contribution_id)
            receipts += station.sync_contributions()
        assert station.get_state().last_sync_error is None
        for receipt in receipts:
            self.client.wait_until_published(receipt, 300)
        return receipts

    def settle_stations(self, *stations):
        for _ in range(100):
            if not [receipt for station in stations for receipt in self.sync_station(station)]:
                return
        raise AssertionError("the stations still send after 100 rounds")

    def retract_contribution(self, receipt):
        identifier = receipt.contribution_id
        self.client.retract_contribution(self.part_type, identifier, reason="a defect")
        return self.client.wait_until_retracted(self.part_type, identifier, 300)

    def list_problem_kinds(self, station_id="s1"):
        """Omit station_not_inspecting, which any one refusal among a test's few parts causes."""
        subject = f"{self.part_type}/{station_id}"
        kinds = [p.kind for p in self.client.get_status().problems if p.subject == subject]
        return [kind for kind in kinds if kind != "station_not_inspecting"]

    wait_until = staticmethod(wait_until)

    def get_head(self):
        return self.client.get_manifest(self.part_type)

    def export_bank(self, version=None):
        return self.client.export_vectors(self.part_type, version)

    def compute_distances(self, patches, version=None):
        differences = patches[:, None].astype(np.float64) - self.export_bank(version)
        return np.linalg.norm(differences, axis=2).min(axis=1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 3) as cluster:
        yield cluster


@pytest.fixture
def line(cluster, tmp_path):
    with cluster.create_client() as client:
        yield Line(client, tmp_path)


@pytest.fixture(params=["cluster", "local"])
def line_on_each_path(line, request):
    line.scoring = request.param
    return line


@pytest.fixture
def consecutive_batch_ids(monkeypatch):
    """Each state directory issues the IDs 1, 2, 3, as in releases up to 0.4.0."""
    monkeypatch.setattr(
        ReferenceSet, "_allocate_batch_id", lambda self: self.read_last_batch_id() + 1
    )


@pytest.fixture
def private_cluster(tmp_path):
    """A cluster that the test may stop."""
    with LocalCluster(tmp_path / "cluster", 3) as cluster:
        yield cluster


@pytest.fixture
def private_line(private_cluster, tmp_path):
    return Line(private_cluster.create_client(), tmp_path)


@pytest.fixture
def clientless_line(tmp_path):
    """The test sets `client`."""
    return Line(None, tmp_path)


@pytest.fixture
def without_registration(monkeypatch):
    """The cluster learns of no known defect before a sync, so only the station's check applies."""
    name = "refbank.station.inspection.defect_registration.DefectRegistrar.register_new_defects"
    monkeypatch.setattr(name, lambda *_: None)
