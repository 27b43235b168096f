import pytest

from refbank import Client
from refbank.concurrency import run_coroutine
from refbank.deployment.restored_disks import mark_disk_stale
from refbank.errors import UnavailableError
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, Catalog
from refbank.server.config import read_node_config
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until


def test_a_marked_scoring_node_scores_only_after_it_has_reached_a_voter(tmp_path, create_rows):
    rows = create_rows(50, 0)
    with LocalCluster(tmp_path, 1, scoring_node_count=1) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 16, 100)
        client.wait_until_published(
            client.submit_contribution("door", rows, station_id="s", sequence=1)
        )

        def has_both_replicas():
            # The marked node's own view has no part type until it has reached a voter.
            return [item.live_replica_count for item in client.get_status().part_types] == [2]

        wait_until(has_both_replicas)
        for index in 1, 0:
            cluster.stop_node(index)
        run_coroutine(mark_disk_stale(read_node_config(cluster.get_config_path(1))))
        cluster.start_node(1)
        with pytest.raises(UnavailableError):
            cluster.create_client().score_patches("door", rows, timeout_seconds=15)
        cluster.start_node(0)
        cluster.wait_until_ready()
        wait_until(has_both_replicas)


def test_a_marked_storage_node_gives_no_catalog_to_a_marked_scoring_node(tmp_path, create_rows):
    rows = create_rows(50, 0)
    with LocalCluster(tmp_path, 3, "etcd", scoring_node_count=1) as cluster:
        with Client(cluster.endpoints[:1], cluster.admin_token) as client:
            client.create_part_type("door", 16, 100, timeout_seconds=180)
            receipt = client.submit_contribution(
                "door", rows, station_id="s", sequence=1, timeout_seconds=180
            )
            client.wait_until_published(receipt)
        catalog_path = cluster.get_data_directory(0) / CATALOG_FILE_NAME
        wait_until(lambda: Catalog(catalog_path, ()).heads)
        for index in range(4):
            cluster.kill_node(index)
        for index in 0, 3:
            run_coroutine(mark_disk_stale(read_node_config(cluster.get_config_path(index))))
            cluster.start_node(index)
        with Client(cluster.endpoints[3:], cluster.admin_token) as client:
            with pytest.raises(UnavailableError):
                client.score_patches("door", rows, timeout_seconds=20)
            for index in 1, 2:
                cluster.start_node(index)
            assert client.score_patches("door", rows, timeout_seconds=180).version == 1
