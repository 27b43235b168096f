"""With several storage groups, a part type needs a majority of its own group."""

import shutil

import numpy as np
import pytest

from refbank.deployment.topology import NodeSpec
from refbank.errors import UnavailableError
from refbank.testing import LocalCluster
from refbank.testing.faults.audit import LIVENESS_TIMEOUT_SECONDS, publish_probe
from refbank.testing.faults.part_types import COLOCATED, SPREAD
from refbank.testing.history import HistoryWriter, RecordingClient, check_history, read_history


def test_group_of_non_voting_nodes_loses_its_majority_and_a_disk(tmp_path):
    nodes = [NodeSpec()] * 3 + [NodeSpec(group="second", voting=False)] * 3
    history = HistoryWriter(tmp_path / "history", "test")
    with (
        LocalCluster(tmp_path / "cluster", metadata="etcd", nodes=nodes) as cluster,
        RecordingClient(history, cluster.endpoints, cluster.admin_token) as client,
    ):
        by_group = {}
        for part_type in (COLOCATED, SPREAD):
            part_type.create_on_cluster(client, LIVENESS_TIMEOUT_SECONDS)
            by_group[client.get_part_type(part_type.name).group] = part_type
        affected, unaffected = by_group["second"], by_group["main"]
        cluster.kill_node(3)
        publish_probe(client, affected)  # stored on nodes 4 and 5 only
        cluster.kill_node(4)
        publish_probe(client, unaffected)
        vectors = affected.sample_vectors(np.random.default_rng(7), 5)
        client.score_patches(affected.name, vectors, timeout_seconds=LIVENESS_TIMEOUT_SECONDS)
        with pytest.raises(UnavailableError):
            client.submit_contribution(
                affected.name, vectors, station_id="s", sequence=1, timeout_seconds=5
            )

        shutil.rmtree(cluster.get_data_directory(4))
        cluster.start_node(4)
        publish_probe(client, affected)
        cluster.kill_node(5)  # Node 4 now holds the only copy of both contributions.
        cluster.start_node(3)
        for part_type in by_group.values():
            for version in range(1, publish_probe(client, part_type) + 1):
                client.record_snapshot(part_type.name, version)
    assert check_history(read_history(tmp_path / "history")).violations == []
