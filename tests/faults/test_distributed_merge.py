"""A merge that is large enough to be split into tasks on several nodes survives crashes."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from refbank.banks.tasks import MAX_TASK_VALUE_COUNT
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.storage.blobs import BlobStore
from refbank.testing import LocalCluster
from refbank.testing.faults.targets import wait_until_triggered
from refbank.testing.history import HistoryWriter, RecordingClient, check_history, read_history

DIMENSION, STATION_COUNT = 256, 4
ROW_COUNT = MAX_TASK_VALUE_COUNT // DIMENSION // STATION_COUNT + 1


def test_crashes_before_and_during_a_distributed_merge(tmp_path):
    history = HistoryWriter(tmp_path / "history", "test")
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)}
    blocks = np.random.default_rng(6).random((STATION_COUNT, ROW_COUNT, DIMENSION), np.float32)
    with (
        LocalCluster(tmp_path / "cluster", 5, "etcd", environment=environment) as cluster,
        RecordingClient(history, cluster.endpoints, cluster.admin_token) as client,
        ThreadPoolExecutor() as pool,
    ):

        def submit_block(index):
            return client.submit_contribution(
                "door", blocks[index], station_id=f"s{index}", sequence=1, timeout_seconds=300
            )

        client.create_part_type("door", dimension=DIMENSION, capacity=50)
        # While the first merger's lease expires, the whole input collects in one tail.
        armed_path = tmp_path / "publish-after-lease.kill"
        armed_path.touch()
        receipts = list(pool.map(submit_block, range(STATION_COUNT)))
        wait_until_triggered(armed_path)
        armed_path = tmp_path / "merge-after-task.kill"
        armed_path.touch()
        wait_until_triggered(armed_path)
        last_version = max(client.wait_until_published(receipt) for receipt in receipts)
        assert sum(map(cluster.is_node_running, range(5))) == 3
        client.score_patches("door", blocks[:, 0])
        for version in range(1, last_version + 1):
            client.record_snapshot("door", version)
    assert check_history(read_history(tmp_path / "history")).violations == []


def test_a_group_that_has_assembled_a_version_serves_it_without_its_merger(tmp_path):
    rows = np.random.default_rng(7).random((12_000, DIMENSION), np.float32)
    with LocalCluster(tmp_path, 3, "etcd") as cluster, cluster.create_client() as client:
        part_type = client.create_part_type("door", dimension=DIMENSION, capacity=len(rows))
        receipt = client.submit_contribution(
            "door", rows, station_id="import", sequence=1, timeout_seconds=300
        )
        client.wait_until_published(receipt)
        logs = [cluster.get_log_path(index).read_text() for index in range(3)]
        assert any("assembled a segment" in log for log in logs)
        bases = [shard.base for shard in client.list_manifests("door", 1)[0].shards]
        path = f"part-types/{part_type.part_type_id}/blobs"
        stores = [BlobStore(cluster.get_data_directory(index) / path) for index in range(3)]
        assert sum(all(map(store.verify, bases)) for store in stores) >= 2
        cluster.kill_node(max(range(3), key=lambda index: logs[index].count("built a draft")))
        patches = rows[:8] + np.float32(0.5)
        distances = client.score_patches("door", patches, timeout_seconds=120).distances
    expected = [np.linalg.norm(np.float64(rows) - patch, axis=1).min() for patch in patches]
    np.testing.assert_allclose(distances, expected, rtol=1e-6)
