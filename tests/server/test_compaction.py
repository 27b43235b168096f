"""Background compaction on a running cluster."""

import contextlib
import itertools
import os
import signal

import numpy as np
import pytest

from refbank.banks.compaction import needs_compaction
from refbank.banks.store import PartTypeStore
from refbank.banks.verify import verify_version
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.storage.blobs import MissingBlobError
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until

pytestmark = pytest.mark.timeout(900)


class Bank:
    """Grows by a tenth of its first version at a time, so that no draft writes a base."""

    def __init__(self, cluster, name):
        self.cluster, self.client, self.name = cluster, cluster.create_client(), name
        self.rng, self.sequences = np.random.default_rng(0), itertools.count(1)
        self.rows = np.empty((0, 8), np.float32)
        self.client.create_part_type(name, 8, 100_000, shard_count=2)
        self.first_bases = self.list_bases(self.publish_rows(1000))

    @staticmethod
    def list_bases(manifest):
        return {shard.base for shard in manifest.shards}

    def publish_rows(self, row_count=100):
        rows = self.rng.standard_normal((row_count, 8), np.float32)
        self.rows = np.concatenate([self.rows, rows])
        receipt = self.client.submit_contribution(
            self.name, rows, station_id="s1", sequence=next(self.sequences)
        )
        return self.client.get_manifest(self.name, self.client.wait_until_published(receipt))

    def publish_until_due(self):
        while not needs_compaction(manifest := self.publish_rows()):
            pass
        assert self.list_bases(manifest) == self.first_bases

    def open_store(self, node_index):
        return PartTypeStore(
            find_part_type_directory(self.cluster.get_data_directory(node_index), self.name)
        )

    def list_prepared_bases(self, node_index):
        blobs, digests = self.open_store(node_index).blobs, set()
        for digest in set(blobs.list_digests()) - self.first_bases:
            with contextlib.suppress(MissingBlobError):
                if b"shard-base" in bytes(blobs.read(digest)[:64]):
                    digests.add(digest)
        return digests

    def assert_exact(self, manifest, node_index):
        patches = self.rng.standard_normal((50, 8), np.float32)
        expected = np.linalg.norm(patches[:, None].astype(np.float64) - self.rows, axis=2)
        result = self.client.score_patches(self.name, patches)
        assert result.version == manifest.version
        np.testing.assert_allclose(result.distances, expected.min(axis=1), rtol=1e-6)
        store = self.open_store(node_index)
        wait_until(lambda: set(manifest.list_blobs()) <= set(store.blobs.list_digests()))
        assert verify_version(store, manifest, 1).passed


@pytest.fixture(scope="module")
def failpoint_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("failpoints")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, failpoint_directory):
    with LocalCluster(
        tmp_path_factory.mktemp("cluster"),
        3,
        scoring_node_count=1,
        environment={FAILPOINT_DIRECTORY_VARIABLE: str(failpoint_directory)},
    ) as cluster:
        yield cluster


def run_to_failpoint(bank, directory, name, action):
    """Return the ID of the process that reached the failpoint."""
    (directory / f"{name}.{action}").touch()
    bank.publish_until_due()
    paths = wait_until(lambda: list(directory.glob(f"{name}.*.triggered")))
    return int(paths[0].name.split(".")[1])


def wait_until_prepared(bank):
    def is_logged(index):
        lines = bank.cluster.get_log_path(index).read_text().splitlines()
        return any("prepared a compaction" in line and bank.name in line for line in lines)

    wait_until(lambda: any(map(is_logged, range(3))))


def test_versions_are_published_while_a_compaction_is_written(cluster, failpoint_directory):
    bank = Bank(cluster, "paused")
    worker_id = run_to_failpoint(bank, failpoint_directory, "compaction-after-bases", "stop")
    try:
        for _ in range(3):
            bank.publish_rows(10)
    finally:
        with contextlib.suppress(ProcessLookupError):  # The node kills a frozen worker.
            os.kill(worker_id, signal.SIGCONT)
    wait_until_prepared(bank)
    manifest = bank.publish_rows(10)
    replaced = bank.first_bases - bank.list_bases(manifest)
    assert replaced
    bank.assert_exact(manifest, 0)
    while replaced & set(bank.open_store(0).blobs.list_digests()):
        bank.publish_rows(1)


def test_a_version_is_published_after_all_copies_of_a_compaction_are_lost(cluster):
    bank = Bank(cluster, "deleted")
    bank.publish_until_due()
    wait_until_prepared(bank)
    for index in range(3):
        for digest in bank.list_prepared_bases(index):
            bank.open_store(index).blobs.delete(digest)
    bank.assert_exact(bank.publish_rows(10), 0)
    while bank.list_bases(manifest := bank.publish_rows(1)) == bank.first_bases:
        pass
    bank.assert_exact(manifest, 0)


def test_another_node_adopts_the_compaction_of_a_killed_node(cluster, failpoint_directory):
    bank = Bank(cluster, "killed")
    process_ids = [cluster.get_process_id(index) for index in range(3)]
    killed_id = run_to_failpoint(bank, failpoint_directory, "compaction-after-distribution", "kill")
    killed_index = process_ids.index(killed_id)
    cluster.kill_node(killed_index)
    prepared = bank.list_prepared_bases(killed_index)
    manifest = bank.publish_rows(10)
    assert prepared and prepared <= bank.list_bases(manifest)
    bank.assert_exact(manifest, (killed_index + 1) % 3)
    cluster.start_node(killed_index)
    cluster.wait_until_ready()
