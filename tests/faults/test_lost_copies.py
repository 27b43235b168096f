"""A writer that pauses after replicating must not rely on copies that were lost meanwhile."""

import asyncio
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from refbank import Client
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE, FORWARDING_FAILPOINT, hold_failpoint
from refbank.server.cluster import keys
from refbank.storage.sqlite_store import SqliteStore
from refbank.testing import LocalCluster
from refbank.testing.faults import audit
from refbank.testing.faults.targets import wait_until_triggered

pytestmark = pytest.mark.timeout(900)

VECTORS = np.eye(4, dtype=np.float32)
TIMEOUT_SECONDS = audit.LIVENESS_TIMEOUT_SECONDS


def submit_vectors(client):
    return client.submit_contribution(
        "panel", VECTORS, station_id="s1", sequence=1, timeout_seconds=TIMEOUT_SECONDS
    )


def replace_disks(cluster, indices):
    """Empty the disks of a minority, and wait until those nodes are admitted again."""
    for index in indices:
        cluster.kill_node(index)
        shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_node(index)
    for index in indices:
        with Client([cluster.endpoints[index]], cluster.admin_token) as client:
            while not client.get_status(timeout_seconds=TIMEOUT_SECONDS).nodes[index].admitted:
                time.sleep(0.2)


def test_upload_survives_the_loss_of_one_minority_of_disks_at_a_time(tmp_path):
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)}
    replicated_path = tmp_path / "ingest-after-replication.stop"
    committed_path = tmp_path / "ingest-after-ledger-commit.stop"
    with (
        hold_failpoint(tmp_path, FORWARDING_FAILPOINT),
        LocalCluster(tmp_path / "cluster", 5, "etcd", environment=environment) as cluster,
        Client(cluster.endpoints[:1], cluster.admin_token) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        client.create_part_type("panel", 4, 10)
        replicated_path.touch()
        upload = pool.submit(submit_vectors, client)
        assert wait_until_triggered(replicated_path) == cluster.get_process_id(0)
        replace_disks(cluster, [1, 2])
        replace_disks(cluster, [3, 4])
        committed_path.touch()
        cluster.resume_node(0)
        assert wait_until_triggered(committed_path) == cluster.get_process_id(0)
        replace_disks(cluster, [0])
        client.wait_until_published(upload.result(), TIMEOUT_SECONDS)
        np.testing.assert_array_equal(client.export_vectors("panel"), VECTORS)


def test_commit_is_retried_after_the_reset_of_a_counted_disk(tmp_path):
    async def record_disk_reset():
        store = SqliteStore(tmp_path / "cluster" / "metadata.sqlite")
        await store.transact(puts={keys.DISK_RESETS + "node-0": b""})
        await store.close()

    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)}
    staged_path = tmp_path / "publish-after-staging.stop"
    retried_path = tmp_path / "publish-before-retry.stop"
    with LocalCluster(tmp_path / "cluster", 1, environment=environment) as cluster:
        client = cluster.create_client()
        client.create_part_type("panel", 4, 10)
        staged_path.touch()
        with ThreadPoolExecutor(1) as pool:
            upload = pool.submit(submit_vectors, client)
            wait_until_triggered(staged_path)
            asyncio.run(record_disk_reset())
            retried_path.touch()
            cluster.resume_node(0)
            wait_until_triggered(retried_path)
            cluster.resume_node(0)
        assert client.wait_until_published(upload.result(), TIMEOUT_SECONDS) == 1
        np.testing.assert_array_equal(client.export_vectors("panel"), VECTORS)
