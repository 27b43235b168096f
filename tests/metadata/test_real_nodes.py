"""Rejoining, membership commands and disaster recovery on complete node processes."""

import contextlib
import functools
import json
import os
import resource
import shutil
import signal
import subprocess
import sys

import numpy as np
import psutil
import pytest

from refbank import Client
from refbank.deployment.topology import NodeSpec
from refbank.errors import NotFoundError, UnavailableError
from refbank.failpoints import FAILPOINT_DIRECTORY_VARIABLE
from refbank.protocol.credentials import read_claims
from refbank.testing import LocalCluster, waiting

REJOIN_STEPS = (
    "rejoin-after-verdict",
    "rejoin-after-repair",
    "rejoin-after-removal",
    "rejoin-after-learner",
    "rejoin-after-generation",
    "admission-after-boot-record",
    "rejoin-after-promotion",
)
TIMEOUT_SECONDS = 240
wait_until = functools.partial(waiting.wait_until, timeout_seconds=TIMEOUT_SECONDS)


def wait_until_admitted(client):
    wait_until(lambda: all(node.admitted for node in client.get_status().nodes))


def create_vectors(sequence):
    return np.random.default_rng(sequence).normal(size=(10, 4)).astype("f4")


def submit_vectors(client, sequence, name="a"):
    client.create_part_type(name, dimension=4, capacity=1000, timeout_seconds=TIMEOUT_SECONDS)
    return client.submit_contribution(
        name,
        create_vectors(sequence),
        station_id="s",
        sequence=sequence,
        timeout_seconds=TIMEOUT_SECONDS,
    )


def publish_vectors(client, sequence, name="a"):
    receipt = submit_vectors(client, sequence, name)
    return client.wait_until_published(receipt, timeout_seconds=TIMEOUT_SECONDS)


def check_bank(client, sequences):
    expected = np.concatenate([create_vectors(sequence) for sequence in sequences])
    np.testing.assert_array_equal(client.export_vectors("a"), expected)
    assert not client.score_patches("a", expected, timeout_seconds=TIMEOUT_SECONDS).distances.any()


def wipe_node(cluster, index):
    cluster.kill_node(index)
    shutil.rmtree(cluster.get_data_directory(index))


def run_command(*arguments, expected_error=None):
    command = [sys.executable, "-m", "refbank", "cluster", *map(str, arguments), "--json"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == (1 if expected_error else 0), result.stderr
    assert (expected_error or "") in result.stderr
    return None if expected_error else json.loads(result.stdout)


def find_etcd(cluster, index):
    children = psutil.Process(cluster.get_process_id(index)).children()
    return next(child for child in children if child.name() == "etcd")


def test_rejoin_survives_a_crash_at_each_step(tmp_path):
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)}
    with LocalCluster(tmp_path / "cluster", 3, "etcd", environment=environment) as cluster:
        client = cluster.create_client()
        publish_vectors(client, 1)
        wait_until_admitted(client)
        wipe_node(cluster, 0)
        for step in REJOIN_STEPS:
            (tmp_path / f"{step}.kill").touch()
            cluster.start_node(0)
            wait_until(lambda: not cluster.is_node_running(0))
            assert not (tmp_path / f"{step}.kill").exists()
        cluster.start_node(0)
        cluster.wait_until_ready()
        cluster.kill_node(1)
        publish_vectors(client, 2)
        check_bank(client, [1, 2])


def test_etcd_shares_the_process_group_and_dies_with_the_node(tmp_path):
    with LocalCluster(tmp_path, 1, "etcd") as cluster:
        wait_until_admitted(cluster.create_client())
        etcd = find_etcd(cluster, 0)
        assert os.getpgid(etcd.pid) == cluster.get_process_id(0)
        os.kill(cluster.get_process_id(0), signal.SIGKILL)
        wait_until(lambda: not etcd.is_running() or etcd.status() == psutil.STATUS_ZOMBIE)


def test_etcd_of_a_paused_node_links_to_a_restarted_peer(tmp_path):
    with LocalCluster(tmp_path, 3, "etcd") as cluster:
        wait_until_admitted(cluster.create_client())
        os.kill(cluster.get_process_id(0), signal.SIGSTOP)  # Its etcd keeps running.
        cluster.kill_node(1)
        cluster.start_node(1)
        wait_until(lambda: cluster.get_log_path(1).read_text().count("node is admitted") > 1)
        # node-1 now commits only through the paused node's etcd.
        cluster.kill_node(2)
        with Client(cluster.endpoints[1:2], cluster.admin_token) as client:
            wait_until(lambda: client.get_status(timeout_seconds=120).has_quorum)


def test_cluster_recovers_once_its_disks_accept_writes_again(tmp_path):
    def limit_file_size(byte_count):
        for index in range(3):
            node = psutil.Process(cluster.get_process_id(index))
            for process in (node, *node.children()):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.rlimit(resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))

    with LocalCluster(tmp_path, 3, "etcd") as cluster:
        client = cluster.create_client()
        publish_vectors(client, 1)
        wait_until_admitted(client)
        limit_file_size(0)
        with pytest.raises(UnavailableError):
            client.create_part_type("refused", dimension=4, timeout_seconds=10)
        assert client.score_patches("a", create_vectors(1)).version == 1
        limit_file_size(resource.RLIM_INFINITY)
        assert publish_vectors(client, 2) == 2
        check_bank(client, [1, 2])


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_commands_move_the_bank_to_entirely_new_nodes(tmp_path, metadata):
    with LocalCluster(tmp_path, 2, metadata) as cluster:
        try:
            publish_vectors(cluster.create_client(), 1)
            assert run_command("add-node", "-d", tmp_path)["member"]["voting"]
            with Client.from_config(cluster.client_config_path) as client:
                wait_until_admitted(client)
                wipe_node(cluster, 0)
                run_command("remove-node", "node-1", "-d", tmp_path, expected_error="1 of 2 are up")
                run_command("remove-node", "node-9", "-d", tmp_path, expected_error="no node_id")
                replacement = run_command("replace-node", "node-0", "-d", tmp_path)["member"]
                assert replacement["url"] == cluster.endpoints[0]
                wait_until_admitted(client)
            run_command("remove-node", "node-1", "-d", tmp_path)
            assert not cluster.is_node_running(1)
            run_command("add-node", "--no-storage", "--node-id", "scorer", "-d", tmp_path)
            with Client.from_config(cluster.client_config_path) as client:
                node_ids = [node.member.node_id for node in client.get_status().nodes]
                assert node_ids == ["node-2", "node-3", "scorer"]
                assert publish_vectors(client, 2) == 2
                check_bank(client, [1, 2])
        finally:
            run_command("down", "-d", tmp_path)


@pytest.mark.parametrize("returns_before_publication", [True, False])
def test_recovery_from_an_old_survivor_reissues_no_version_number(
    tmp_path, returns_before_publication
):
    """Node 2 is down during the recovery, and returns with the versions that it gave up."""
    with LocalCluster(tmp_path, 3, "etcd") as cluster:
        client, config_path = cluster.create_client(), cluster.get_config_path(0)
        publish_vectors(client, 1)
        credential = client.create_credential("reader", "reader").credential
        client.create_part_type("b", dimension=4, capacity=1000)
        wait_until_admitted(client)
        run_command("recover", "-c", config_path, "--yes", expected_error="another node is using")
        cluster.stop_node(0)
        assert publish_vectors(client, 2) == 2
        assert publish_vectors(client, 2, "b") == 1
        lost_ids = {name: submit_vectors(client, 2, name).contribution_id for name in "ab"}
        run_command("recover", "-c", config_path, "--yes", expected_error="has a quorum")
        wipe_node(cluster, 1)
        cluster.kill_node(2)

        report = run_command("recover", "-c", config_path, "--yes")
        assert report["versions"] == {"a": 1} and report["has_old_store"]
        for index in range(3 if returns_before_publication else 2):
            cluster.start_node(index)
        cluster.wait_until_ready()
        client = cluster.create_client()
        endpoint = cluster.endpoints[2 if returns_before_publication else 0]
        with Client([endpoint], cluster.admin_token) as node_client:
            for name, contribution_id in lost_ids.items():
                with pytest.raises(NotFoundError):
                    node_client.get_contribution(name, contribution_id)
        wait_until(lambda: client.get_manifest("a").version == report["epoch"])
        assert publish_vectors(client, 3) == report["epoch"] + 1
        assert publish_vectors(client, 3, "b") == report["epoch"]
        assert client.list_credentials() == [read_claims(cluster.admin_token), credential]
        cluster.start_node(2)
        cluster.wait_until_ready()
        wait_until_admitted(client)
        cluster.kill_node(0)
        assert publish_vectors(client, 2) == report["epoch"] + 2
        check_bank(client, [1, 3, 2])


def test_recovery_keeps_the_tail_and_a_running_survivor_rejoins(tmp_path):
    environment = {FAILPOINT_DIRECTORY_VARIABLE: str(tmp_path)}
    with LocalCluster(tmp_path / "cluster", 5, "etcd", environment=environment) as cluster:
        client = cluster.create_client()
        publish_vectors(client, 1)
        wait_until_admitted(client)
        (tmp_path / "publish-after-merge.stop").touch()
        receipt = submit_vectors(client, 2)
        wait_until(lambda: list(tmp_path.glob("*.triggered")))
        paused_id = int(next(tmp_path.glob("*.triggered")).name.split(".")[1])
        source, survivor, *_ = (i for i in range(5) if cluster.get_process_id(i) != paused_id)
        lost = [index for index in range(5) if index not in (source, survivor)]
        for index in lost:
            wipe_node(cluster, index)
        cluster.stop_node(source)

        options = [f"--lost=node-{index}" for index in lost[1:]]
        report = run_command("recover", "-c", cluster.get_config_path(source), "--yes", *options)
        assert len(report["node_ids"]) == 3 and not report["dropped_contribution_ids"]
        cluster.start_node(source)
        cluster.start_node(lost[0])
        client.wait_until_published(receipt, timeout_seconds=TIMEOUT_SECONDS)
        cluster.wait_until_ready()
        wait_until_admitted(client)
        cluster.kill_node(source)
        assert publish_vectors(client, 3) >= report["epoch"]
        check_bank(client, [1, 2, 3])


def test_recovery_replaces_a_lost_sqlite_file(tmp_path):
    with LocalCluster(tmp_path, 3, "sqlite") as cluster:
        client, config_path = cluster.create_client(), cluster.get_config_path(0)
        publish_vectors(client, 1)
        cluster.stop_node(0)
        assert publish_vectors(client, 2) == 2
        run_command("recover", "-c", config_path, "--yes", expected_error="stop node-1, node-2")
        for index in (1, 2):
            cluster.stop_node(index)
        for path in tmp_path.glob("metadata.sqlite*"):
            path.unlink()

        report = run_command("recover", "-c", cluster.get_config_path(1), "--yes")
        assert report["versions"] == {"a": 2} and not report["has_old_store"]
        for index in range(3):
            cluster.start_node(index)
        wait_until(lambda: client.get_manifest("a").version == report["epoch"])
        assert publish_vectors(client, 3) == report["epoch"] + 1
        check_bank(client, [1, 2, 3])


def test_spare_replaces_a_lost_voter_and_keeps_its_roles_on_an_empty_disk(tmp_path):
    nodes = [NodeSpec()] * 3 + [NodeSpec(storage=False, scoring=False)]
    overrides = {"replacement_delay_seconds": 10}
    with LocalCluster(
        tmp_path, metadata="etcd", nodes=nodes, config_overrides=overrides
    ) as cluster:
        client = cluster.create_client()

        def list_admitted_voters():
            nodes = client.get_status().nodes
            return [n.member.node_id for n in nodes if n.member.is_voter and n.admitted]

        def has_spare_joined():
            has_etcd_data = (cluster.get_data_directory(3) / "etcd").exists()
            return has_etcd_data and list_admitted_voters() == ["node-1", "node-2", "node-3"]

        publish_vectors(client, 1)
        cluster.kill_node(0)
        wait_until(has_spare_joined)

        cluster.kill_node(3)
        wait_until(lambda: "node-3" not in list_admitted_voters())
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_node(3)
        wait_until(has_spare_joined)

        cluster.kill_node(1)  # Every majority now includes the former spare.
        cluster.start_node(0)  # The replaced node must not count.
        publish_vectors(client, 2)
        exported = client.export_vectors("a")
        assert {*map(bytes, exported)} == {bytes(v) for s in (1, 2) for v in create_vectors(s)}
        assert "node-0" not in [node.member.node_id for node in client.get_status().nodes]
