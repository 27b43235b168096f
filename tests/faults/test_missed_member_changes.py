"""Nodes whose disks or bundles predate a change of the members, on complete node processes."""

import shutil
import subprocess
import sys
import urllib.error
import urllib.request

import numpy as np
import pytest

from refbank import Client
from refbank.server.config import BOOTSTRAP_MARKER_NAME
from refbank.testing import LocalCluster, NodeSpec
from refbank.testing.waiting import wait_until

pytestmark = pytest.mark.timeout(900)

LIMIT = {"timeout_seconds": 180}


def create_vectors(seed):
    return np.random.default_rng(seed).normal(size=(10, 4)).astype("f4")


def publish_vectors(client, seed):
    client.create_part_type("a", dimension=4, capacity=1000, **LIMIT)
    options = {"station_id": "s", "sequence": seed, "skip_review": True, **LIMIT}
    receipt = client.submit_contribution("a", create_vectors(seed), **options)
    client.wait_until_published(receipt, **LIMIT)
    return receipt


def open_client(cluster, *indices):
    return Client([cluster.endpoints[index] for index in indices], cluster.admin_token)


def wait_until_admitted(cluster, observer_index):
    with open_client(cluster, observer_index) as client:
        wait_until(lambda: all(node.admitted for node in client.get_status(**LIMIT).nodes))


def add_voter(cluster):
    index = cluster.add_node_bundle(NodeSpec(voting=True))
    with open_client(cluster, 0) as client:
        client.add_member(cluster.members[index], **LIMIT)
        cluster.start_node(index)
        wait_until(lambda: client.get_status(**LIMIT).nodes[-1].admitted)
    return index


def take_snapshot(cluster, index, snapshot_directory):
    cluster.stop_node(index)
    shutil.copytree(cluster.get_data_directory(index), snapshot_directory)
    cluster.start_node(index)
    wait_until_admitted(cluster, index)


def restore_snapshot(cluster, index, snapshot_directory):
    shutil.rmtree(cluster.get_data_directory(index))
    shutil.copytree(snapshot_directory, cluster.get_data_directory(index))


def count_log_lines(cluster, index, text):
    return cluster.get_log_path(index).read_text().count(text)


def start_removed_node(cluster, index):
    """Start the node, and assert that it serves nothing once it could."""
    messages = ("is no member of the cluster", "kernels are compiled")
    counts = {text: count_log_lines(cluster, index, text) for text in messages}
    cluster.start_node(index)
    wait_until(lambda: all(count_log_lines(cluster, index, t) > n for t, n in counts.items()))
    with pytest.raises(urllib.error.HTTPError, match="503") as refusal:
        urllib.request.urlopen(cluster.endpoints[index] + "/health")
    refusal.value.close()


def test_first_node_of_a_grown_cluster_rejoins_with_any_disk(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        publish_vectors(cluster.create_client(), 1)
        take_snapshot(cluster, 0, tmp_path / "old")
        add_voter(cluster)
        add_voter(cluster)
        publish_vectors(cluster.create_client(), 2)
        for name in ("empty", "original"):
            (tmp_path / name).mkdir()
        (tmp_path / "original" / BOOTSTRAP_MARKER_NAME).touch()
        for disk in ("corrupt catalog", "old", "empty", "original"):
            cluster.kill_node(0)
            if disk == "corrupt catalog":
                (cluster.get_data_directory(0) / "catalog").write_bytes(b"corrupt")
            else:
                restore_snapshot(cluster, 0, tmp_path / disk)
            cluster.start_node(0)
            with open_client(cluster, 0) as client:
                wait_until(lambda: sum(n.admitted for n in client.get_status(**LIMIT).nodes) == 3)
                assert client.get_manifest("a", **LIMIT).row_count == 20, disk


def test_voter_that_missed_replacements_forms_a_quorum_with_the_new_voters(tmp_path):
    with LocalCluster(tmp_path / "cluster", 5, "etcd") as cluster:
        publish_vectors(cluster.create_client(), 1)
        cluster.kill_node(4)
        for old_index in (1, 2):
            with open_client(cluster, 0) as client:
                client.remove_member(f"node-{old_index}", is_replaced=True, **LIMIT)
            cluster.kill_node(old_index)
            add_voter(cluster)
        cluster.kill_node(0)
        cluster.kill_node(3)
        cluster.start_node(4)
        with open_client(cluster, 4, 5, 6) as client:
            publish_vectors(client, 2)
            assert client.get_manifest("a", **LIMIT).row_count == 20


def test_scoring_node_follows_voters_that_it_has_never_known(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, scoring_node_count=1) as cluster:
        defect = publish_vectors(client := cluster.create_client(), 1)
        publish_vectors(client, 2)
        cluster.stop_node(1)
        with open_client(cluster, add_voter(cluster)) as client:
            client.remove_member("node-0", **LIMIT)
            cluster.kill_node(0)
            client.retract_contribution("a", defect.contribution_id, reason="a defect", **LIMIT)
            version = client.wait_until_retracted("a", defect.contribution_id, **LIMIT)
        cluster.start_node(1)
        with open_client(cluster, 1) as client:
            assert client.get_manifest("a", **LIMIT).version == version
            assert client.score_patches("a", create_vectors(1), **LIMIT).distances.all()


@pytest.mark.parametrize("changes_members", [False, True])
def test_snapshot_that_ran_alone_harms_no_other_node(tmp_path, changes_members):
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        publish_vectors(cluster.create_client(), 1)
        take_snapshot(cluster, 0, tmp_path / "old")
        add_voter(cluster)
        add_voter(cluster)
        publish_vectors(client := cluster.create_client(), 2)
        expected = client.get_manifest("a", **LIMIT)
        for index in range(3):
            cluster.stop_node(index)
        restore_snapshot(cluster, 0, tmp_path / "old")
        cluster.start_node(0)
        with open_client(cluster, 0) as client:
            orphan_ids = {publish_vectors(client, seed).contribution_id for seed in range(3, 15)}
            lost_version = client.get_manifest("a", **LIMIT).version
            if changes_members:
                index = cluster.add_node_bundle(NodeSpec(storage=False))
                client.add_member(cluster.members[index], **LIMIT)

        cluster.start_node(1)
        cluster.start_node(2)
        with open_client(cluster, 1, 2) as client:
            wait_until(lambda: count_log_lines(cluster, 0, "catching up before voting"))
            wait_until(lambda: sum(n.admitted for n in client.get_status(**LIMIT).nodes) == 3)
            assert {orphan.contribution_id for orphan in client.list_orphans(**LIMIT)} == orphan_ids
            version = client.wait_until_published(publish_vectors(client, 15))
            assert version > lost_version
        with open_client(cluster, 0) as client:
            assert client.get_manifest("a", expected.version, **LIMIT) == expected
            result = client.score_patches("a", create_vectors(2), **LIMIT)
            assert not result.distances.any()


@pytest.mark.parametrize("removed_index", [1, 2], ids=["storage", "scoring"])
def test_node_that_missed_its_removal_serves_nothing(tmp_path, removed_index):
    nodes = [NodeSpec(), NodeSpec(voting=False, group="other"), NodeSpec(storage=False)]
    with LocalCluster(tmp_path / "cluster", nodes=nodes) as cluster:
        cluster.stop_node(removed_index)
        with open_client(cluster, 0) as client:
            client.remove_member(f"node-{removed_index}", **LIMIT)
        start_removed_node(cluster, removed_index)
        for index in (removed_index, 0, 3 - removed_index):
            cluster.stop_node(index)
        start_removed_node(cluster, removed_index)


@pytest.mark.parametrize(("metadata", "restarts"), [("sqlite", False), ("etcd", True)])
def test_second_voter_that_never_starts_can_be_removed(tmp_path, metadata, restarts):
    with LocalCluster(tmp_path, 1, metadata) as cluster, open_client(cluster, 0) as client:
        publish_vectors(client, 1)
        index = cluster.add_node_bundle(NodeSpec(voting=True))
        client.add_member(cluster.members[index], **LIMIT)
        if restarts:
            cluster.stop_node(0)
            command = [sys.executable, "-m", "refbank", "cluster", "recover", "--yes"]
            command += ["--config", cluster.get_config_path(0), "--lost", "node-1"]
            subprocess.run(command, check=True)
            cluster.start_node(0)
        client.remove_member("node-1", **LIMIT)
        publish_vectors(client, 2)
        assert client.get_manifest("a", **LIMIT).row_count == 20


def test_removed_node_that_knows_no_member_serves_nothing(tmp_path):
    with LocalCluster(tmp_path, 1, scoring_node_count=1) as cluster:
        cluster.stop_node(1)
        with open_client(cluster, add_voter(cluster)) as client:
            client.remove_member("node-1", **LIMIT)
            client.remove_member("node-0", **LIMIT)
        cluster.kill_node(0)
        start_removed_node(cluster, 1)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a snapshot cannot know that its cluster has grown"
)
def test_snapshot_that_no_other_node_reaches_keeps_every_contribution(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        take_snapshot(cluster, 0, tmp_path / "old")
        add_voter(cluster)
        publish_vectors(cluster.create_client(), 1)
        cluster.kill_node(0)
        cluster.kill_node(1)
        restore_snapshot(cluster, 0, tmp_path / "old")
        cluster.start_node(0)
        with open_client(cluster, 0) as client:
            publish_vectors(client, 2)
            assert client.get_manifest("a", **LIMIT).row_count == 20
