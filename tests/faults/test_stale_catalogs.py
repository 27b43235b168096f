"""Catalog records that an older release or a rollback of the voters has outdated."""

import shutil

import msgspec
import numpy as np

from refbank.protocol.messages import Member
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Catalog
from refbank.storage.metadata import Record
from refbank.testing import LocalCluster, NodeSpec
from refbank.testing.waiting import wait_until


def test_no_removal_is_announced_to_the_address_of_a_member(tmp_path):
    """Release 0.4.0 adds a member without updating REMOVED_MEMBERS."""
    roles = {"site": "main", "group": None, "voting": False, "scoring": True}
    records = {
        key: Record(msgspec.json.encode([Member(node_id=name, url="https://a:1", **roles)]), 1)
        for key, name in ((keys.REMOVED_MEMBERS, "removed"), (keys.MEMBERS, "successor"))
    }
    catalog = Catalog(tmp_path / "catalog", [])
    catalog.apply_snapshot(records)
    assert (list(catalog.members), catalog.removed_members) == (["successor"], [])


def test_group_that_does_not_vote_exposes_a_rollback_of_the_voters(tmp_path):
    nodes = [NodeSpec(voting=True), NodeSpec(voting=False, group="another")]
    with LocalCluster(tmp_path / "cluster", nodes=nodes, metadata="etcd") as cluster:
        client, directory = cluster.create_client(), cluster.get_data_directory(0)

        def publish_row(sequence):
            row = np.full((1, 4), sequence)
            receipt = client.submit_contribution("a", row, station_id="s", sequence=sequence)
            client.wait_until_published(receipt)

        def list_problem_kinds():
            return {problem.kind for problem in client.get_status().problems}

        assert client.create_part_type("a", 4, 100).group == "another"
        publish_row(1)
        cluster.pause_node(0)
        shutil.copytree(directory, tmp_path / "snapshot")
        cluster.resume_node(0)
        publish_row(2)
        cluster.kill_node(0)
        shutil.rmtree(directory)
        (tmp_path / "snapshot").rename(directory)
        cluster.start_node(0)
        wait_until(lambda: list_problem_kinds() & {"metadata_outdated", "cluster_rolled_back"})
