import pytest

from refbank.concurrency import run_coroutine
from refbank.deployment.restored_disks import mark_disk_stale
from refbank.errors import UnavailableError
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
            return client.get_status().part_types[0].live_replica_count == 2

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
