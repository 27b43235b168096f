"""Foreign disks, rebuilt clusters, and restores that scoring nodes and stations survive."""

import contextlib
import json
import shutil
import subprocess
import sys
from http.client import HTTPSConnection
from urllib.parse import urlsplit

import numpy as np
import pytest

from refbank import Client, Station
from refbank.deployment.topology import NodeSpec
from refbank.errors import AuthenticationError, ForeignClusterError, UnavailableError
from refbank.protocol.messages import PartTypeSettings
from refbank.server.config import read_node_config
from refbank.server.identity.label import Label, derive_upgraded_identity, write_label
from refbank.server.rejoin.stores import create_ssl_context
from refbank.system.files import read_checked_file, write_checked_file
from refbank.testing import LocalCluster
from refbank.testing.faults import audit
from refbank.testing.faults.disk_faults import replace_content
from refbank.testing.faults.identity_faults import hash_directory, reinstall_storage_nodes
from refbank.testing.waiting import wait_until

pytestmark = pytest.mark.timeout(900)

TIMEOUT_SECONDS = audit.LIVENESS_TIMEOUT_SECONDS
DEFECT = np.full((1, 8), 3.0, np.float32)
OVERRIDES = {"scoring_thread_count": 1, "merge_thread_count": 1}


def run_command(*arguments):
    command = [sys.executable, "-m", "refbank", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


def run_on_cluster(cluster, *arguments):
    result = run_command(*arguments, "--config", cluster.client_config_path)
    assert result.returncode == 0, result.stderr


def wait_for_log(cluster, index, text):
    wait_until(lambda: text in cluster.get_log_path(index).read_text())


def sample_vectors(seed):
    return np.random.default_rng(seed).normal(size=(20, 8)).astype(np.float32)


def publish_vectors(client, vectors, sequence):
    client.create_part_type("panel", 8, 1000, timeout_seconds=TIMEOUT_SECONDS)
    receipt = client.submit_contribution(
        "panel", vectors, station_id="loader", sequence=sequence, timeout_seconds=TIMEOUT_SECONDS
    )
    return receipt, client.wait_until_published(receipt, TIMEOUT_SECONDS)


def connect_to_nodes(cluster, indices, token=None, site=None):
    return Client([cluster.endpoints[i] for i in indices], token or cluster.admin_token, site=site)


def is_live(client, index):
    return client.get_status(timeout_seconds=TIMEOUT_SECONDS).nodes[index].live


def list_foreign_nodes(client, advice):
    problems = client.get_status(timeout_seconds=TIMEOUT_SECONDS).problems
    return [p.subject for p in problems if p.kind == "foreign_node" and advice in p.message]


def start_nodes(cluster, indices):
    for index in indices:
        cluster.start_node(index)
    cluster.wait_until_ready(indices)


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_disk_of_a_cluster_on_the_same_bundles_is_refused_and_spoils_no_recovery(
    tmp_path, request, metadata
):
    with LocalCluster(tmp_path / "cluster", 3, metadata, config_overrides=OVERRIDES) as cluster:
        old_client = connect_to_nodes(cluster, [0, 1])
        request.addfinalizer(old_client.close)
        for sequence in range(1, 4):
            publish_vectors(old_client, sample_vectors(sequence), sequence)
        old_id = old_client.get_cluster_identity().cluster_id
        cluster.kill_node(2)
        reinstall_storage_nodes(cluster, [0, 1])
        start_nodes(cluster, [0, 1])
        client = cluster.create_client()
        receipt, version = publish_vectors(client, DEFECT, 1)
        new_id, before = (
            client.get_cluster_identity().cluster_id,
            hash_directory(cluster.get_data_directory(2)),
        )
        assert (version, new_id == old_id) == (1, False)

        cluster.start_node(2)
        wait_until(lambda: list_foreign_nodes(client, "an empty data directory") == ["node-2"])
        assert not is_live(client, 2)
        with connect_to_nodes(cluster, [2]) as direct, pytest.raises(UnavailableError) as refusal:
            direct.get_part_type("panel", timeout_seconds=5)
        assert old_id in str(refusal.value)
        assert new_id in str(refusal.value)
        with pytest.raises(ForeignClusterError, match=f"{new_id}.*{old_id}"):
            old_client.submit_contribution(
                "panel", DEFECT + 1, station_id="old", sequence=1, timeout_seconds=5
            )
        assert publish_vectors(client, sample_vectors(9), 2)[1] == 2
        assert len(client.list_contribution_ids("panel")) == 2

        cluster.stop_node(0)
        cluster.kill_node(1)
        shutil.rmtree(cluster.get_data_directory(1))
        result = run_command("cluster", "recover", "--yes", "--config", cluster.get_config_path(0))
        assert result.returncode == 0, result.stderr
        start_nodes(cluster, [0, 1])
        publish_vectors(client, sample_vectors(10), 3)
        assert receipt.contribution_id in client.list_contribution_ids("panel")
        assert client.get_cluster_identity().cluster_id == new_id
        assert hash_directory(cluster.get_data_directory(2)) == before


def read_etcd_cluster_id(cluster, index):
    config = read_node_config(cluster.get_config_path(index))
    address, context = urlsplit(config.member.etcd_client_url).netloc, create_ssl_context(config)
    connection = HTTPSConnection(address, timeout=TIMEOUT_SECONDS, context=context)
    with contextlib.closing(connection):
        connection.request("POST", "/v3/maintenance/status", b"{}")
        return json.loads(connection.getresponse().read())["header"]["cluster_id"]


def test_old_node_that_runs_through_the_rebuild_cannot_join_the_new_etcd(tmp_path):
    with LocalCluster(tmp_path / "cluster", 3, "etcd", config_overrides=OVERRIDES) as cluster:
        old_client = cluster.create_client()
        for sequence in range(1, 4):
            publish_vectors(old_client, sample_vectors(sequence), sequence)
        old_etcd_id = read_etcd_cluster_id(cluster, 0)
        cluster.pause_node(2)
        reinstall_storage_nodes(cluster, [0, 1])
        start_nodes(cluster, [0, 1])
        with connect_to_nodes(cluster, [0, 1]) as client:
            publish_vectors(client, DEFECT, 1)
            digest = client.get_manifest("panel", 1).digest
            assert read_etcd_cluster_id(cluster, 0) != old_etcd_id
            cluster.resume_node(2)
            wait_for_log(cluster, 2, "belongs to another cluster")
            assert publish_vectors(client, sample_vectors(9), 2)[1] == 2
            assert client.get_manifest("panel", 1).digest == digest
        for index in (0, 1):
            assert "catching up" not in cluster.get_log_path(index).read_text()


@pytest.fixture(scope="module")
def old_cluster(tmp_path_factory):
    """A stopped cluster with one version."""
    with LocalCluster(tmp_path_factory.mktemp("old") / "cluster", 1) as cluster:
        client = cluster.create_client()
        publish_vectors(client, DEFECT, 1)
        cluster.cluster_id = client.get_cluster_identity().cluster_id
        cluster.stop_node(0)
    return cluster


def remove_identity(data_directory):
    """Make the directory look as release 0.2.0 left it."""
    (data_directory / "cluster").unlink()
    catalog = json.loads(read_checked_file(data_directory / "catalog"))
    del catalog["records"]["catalog/cluster-id"], catalog["records"]["catalog/identity"]
    write_checked_file(data_directory / "catalog", json.dumps(catalog).encode())


@pytest.mark.parametrize("has_identity", [True, False])
def test_new_bundle_on_an_old_data_directory_does_not_start(tmp_path, old_cluster, has_identity):
    cluster = LocalCluster(tmp_path / "cluster", 1)
    directory = cluster.get_data_directory(0)
    shutil.copytree(old_cluster.get_data_directory(0), directory, dirs_exist_ok=True)
    if not has_identity:
        remove_identity(directory)
    before = hash_directory(directory)
    result = run_command("node", "--config", cluster.get_config_path(0))
    cluster.close()
    assert result.returncode == 1
    assert f"data_directory={directory} belongs to another cluster" in result.stderr
    assert (old_cluster.cluster_id in result.stderr) == has_identity
    assert hash_directory(directory) == before


@pytest.mark.parametrize("name", ["nodes/node-0/data/catalog", "metadata.sqlite"])
def test_single_file_of_another_cluster_is_refused(tmp_path, old_cluster, name):
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        publish_vectors(cluster.create_client(), DEFECT, 1)
        cluster.stop_node(0)
        path = shutil.copy(old_cluster.directory.path / name, cluster.directory.path / name)
        before = path.read_bytes()
        result = run_command("node", "--config", cluster.get_config_path(0))
    assert result.returncode == 1
    assert f"belongs to cluster_id={old_cluster.cluster_id}" in result.stderr
    assert path.read_bytes() == before


def test_upgraded_cluster_compares_the_history_of_an_unlabeled_disk(tmp_path):
    cluster = LocalCluster(
        tmp_path / "cluster", 3, config_overrides={**OVERRIDES, "deployment_id": None}
    )
    directory, disks = cluster.get_data_directory(2), []
    try:
        for seed in (1, 2):
            reinstall_storage_nodes(cluster, range(3))
            for index in range(3):
                identity = derive_upgraded_identity(
                    read_node_config(cluster.get_config_path(index))
                )
                write_label(cluster.get_data_directory(index), Label(identity=identity))
            start_nodes(cluster, range(3))
            client = cluster.create_client()
            publish_vectors(client, sample_vectors(seed), 1)
            wait_until(
                lambda: b"catalog/heads/" in (read_checked_file(directory / "catalog") or b"")
            )
            cluster.stop_node(2)
            remove_identity(directory)
            disks.append(shutil.copytree(directory, tmp_path / f"disk-{seed}"))
        for sequence in (2, 3):
            publish_vectors(client, sample_vectors(sequence + 1), sequence)
        replace_content(directory, disks[0])
        result = run_command("node", "--config", cluster.get_config_path(2))
        assert "belongs to another cluster of release 0.2.0" in result.stderr
        replace_content(directory, disks[1])
        start_nodes(cluster, [2])
        wait_until((directory / "cluster").exists)
    finally:
        cluster.close()


def test_corrupt_label_is_rewritten_from_the_catalog(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        client, path = cluster.create_client(), cluster.get_data_directory(0) / "cluster"
        publish_vectors(client, DEFECT, 1)
        cluster.stop_node(0)
        before = path.read_bytes()
        path.write_bytes(b"corrupt")
        start_nodes(cluster, [0])
        assert publish_vectors(client, sample_vectors(1), 2)[1] == 2
        wait_until(lambda: path.read_bytes() == before)


KEEP_ADVICE = "keep the data directory"  # A scoring node's may have retractions to repeat.
PLANT_NODES = [NodeSpec(), NodeSpec(storage=False, site="plant")]


def fill_plant_cluster(cluster):
    """Publish a defect, and return its receipt once the plant's node serves it."""
    client = cluster.create_client()
    publish_vectors(client, sample_vectors(1), 1)
    client.configure_part_type("panel", PartTypeSettings(sites=("plant",)))
    receipt, _ = publish_vectors(client, DEFECT, 2)
    wait_until(lambda: "panel" in client.get_status().nodes[1].loaded_shards)
    return receipt


def retract_defect(client, receipt):
    client.retract_contribution("panel", receipt.contribution_id, reason="defect")
    return client.wait_until_retracted("panel", receipt.contribution_id, TIMEOUT_SECONDS)


def check_plant_node(cluster, admin, version):
    """Once the status shows it, the plant's node has the restored bank and its revocations."""
    issued = admin.create_credential("reader", "former-employee")
    admin.revoke_credential(issued.credential.credential_id)
    wait_until(lambda: is_live(admin, 1))
    with connect_to_nodes(cluster, [1], site="plant") as client:
        wait_until(lambda: client.score_patches("panel", DEFECT).version >= version)
        assert client.score_patches("panel", DEFECT).distances[0] > 0
        assert client.get_cluster_identity() == admin.get_cluster_identity()
    with connect_to_nodes(cluster, [1], issued.token) as client:

        def is_refused():
            try:
                client.get_part_type("panel")
            except AuthenticationError:
                return True
            return False

        wait_until(is_refused)


@pytest.mark.parametrize("scoring", ["auto", "cluster", "local"])
def test_running_scoring_node_client_and_station_follow_siblings_and_a_chain(tmp_path, scoring):
    options = {"nodes": PLANT_NODES, "config_overrides": OVERRIDES}
    with LocalCluster(tmp_path / "cluster", **options) as cluster:
        receipt, client = fill_plant_cluster(cluster), cluster.create_client(site="plant")
        options = {"station_id": "s", "state_directory": tmp_path / "s", "scoring": scoring}
        with Station(client, "panel", **options) as station:
            station.calibrate_threshold(list(sample_vectors(1)[:9, None]), 0.1)
            assert station.inspect_part(DEFECT).outcome == "pass"
            run_on_cluster(cluster, "backup", tmp_path / "first")
            cluster_ids, versions = [client.get_cluster_identity().cluster_id], []
            for backup_name in ("first", "first", "second"):
                reinstall_storage_nodes(cluster, [0])
                start_nodes(cluster, [0])
                with connect_to_nodes(cluster, [0]) as admin:
                    wait_until(lambda: list_foreign_nodes(admin, KEEP_ADVICE) == ["node-1"])
                    assert not is_live(admin, 1)
                    wait_until(
                        lambda: station.inspect_part(DEFECT, timeout_seconds=3).version is None
                    )
                    run_on_cluster(cluster, "restore", tmp_path / backup_name, "--keep-credentials")
                    if len(cluster_ids) == 2:
                        run_on_cluster(cluster, "backup", tmp_path / "second")
                    retract_defect(admin, receipt)
                    # The second backup may have the retraction, which the plant's node repeats.
                    version = admin.get_manifest("panel").version
                    assert version > max(versions, default=0)
                    versions.append(version)
                    check_plant_node(cluster, admin, version)
                    identity = admin.get_cluster_identity()
                wait_until(lambda v=version: station.inspect_part(DEFECT).version == v)
                assert station.inspect_part(DEFECT).outcome == "fail"
                assert client.get_cluster_identity() == identity
                cluster_ids.append(identity.cluster_id)
    assert len(set(cluster_ids)) == 4
    assert [a.cluster_id for a in identity.ancestors] == [cluster_ids[2], cluster_ids[0]]


def test_scoring_client_finds_the_restored_cluster_and_then_refuses_an_isolated_scoring_node(
    tmp_path,
):
    """The plant's node cannot reach the restored cluster, which has another address."""
    with LocalCluster(tmp_path / "old", nodes=PLANT_NODES, config_overrides=OVERRIDES) as old:
        receipt = fill_plant_cluster(old)
        run_on_cluster(old, "backup", tmp_path / "backup")
        old.kill_node(0)
        new = LocalCluster(tmp_path / "new", 1)
        shutil.copy(*(c.get_config_path(0).with_name("cluster.secret") for c in (old, new)))
        text = new.client_config_path.read_text().replace(new.admin_token, old.admin_token)
        new.client_config_path.write_text(text)
        endpoints = [old.endpoints[1], new.endpoints[0]]
        with Client(endpoints, old.admin_token, site="plant") as client:
            assert client.score_patches("panel", DEFECT).distances[0] == 0
            with new, Client(new.endpoints, old.admin_token) as admin:
                run_on_cluster(new, "restore", tmp_path / "backup", "--keep-credentials")
                version = retract_defect(admin, receipt)
                wait_until(lambda: client.score_patches("panel", DEFECT).version == version)
                for _ in range(20):
                    assert client.score_patches("panel", DEFECT).version == version
            with pytest.raises(UnavailableError):
                client.score_patches("panel", DEFECT, timeout_seconds=3)


@pytest.mark.parametrize("has_identity", [True, False])
def test_scoring_disk_under_a_new_bundle_waits_and_adopts_the_restored_cluster(
    tmp_path, has_identity
):
    options = {"nodes": PLANT_NODES, "config_overrides": OVERRIDES}
    with LocalCluster(tmp_path / "old", **options) as old:
        receipt = fill_plant_cluster(old)
        run_on_cluster(old, "backup", tmp_path / "backup")
        old.stop_node(1)
    new = LocalCluster(tmp_path / "new", **options)
    try:
        directory = new.get_data_directory(1)
        shutil.copytree(old.get_data_directory(1), directory, dirs_exist_ok=True)
        if not has_identity:
            remove_identity(directory)
        before = hash_directory(directory)
        new.start_node(1)
        wait_for_log(new, 1, "another cluster's bundle")
        start_nodes(new, [0])
        wait_for_log(new, 1, "is refused")
        assert hash_directory(directory) == before
        run_on_cluster(new, "restore", tmp_path / "backup")
        admin = new.create_client()
        check_plant_node(new, admin, retract_defect(admin, receipt))
    finally:
        new.close()


@pytest.mark.parametrize("scoring", ["auto", "cluster"])
def test_station_and_backup_directory_name_a_rebuilt_cluster(tmp_path, scoring):
    options = {"station_id": "s", "state_directory": tmp_path / "station", "scoring": scoring}
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        client = cluster.create_client()
        publish_vectors(client, sample_vectors(1), 1)
        old_id = client.get_cluster_identity().cluster_id
        run_on_cluster(cluster, "backup", tmp_path / "backup")
        with Station(client, "panel", **options) as station:
            station.calibrate_threshold(list(sample_vectors(1)[:9, None]), 0.1)
            station.add_approved_patches(sample_vectors(2))
            reinstall_storage_nodes(cluster, [0])
            start_nodes(cluster, [0])
            admin = cluster.create_client()
            for sequence in (1, 2):
                publish_vectors(admin, DEFECT + sequence - 1, sequence)
            verdicts = [station.inspect_part(DEFECT, timeout_seconds=5)]
        with Station(admin, "panel", **options) as station:
            verdicts.append(station.inspect_part(DEFECT, timeout_seconds=5))
            assert station.sync_contributions(timeout_seconds=5) == []
            assert old_id in station.get_state().last_sync_error
        for verdict in verdicts:
            assert verdict.outcome == "not_inspected"
            assert old_id in verdict.reason
            assert admin.get_cluster_identity().cluster_id in verdict.reason
        assert len(admin.list_contribution_ids("panel")) == 2
        result = run_command("backup", tmp_path / "backup", "--config", cluster.client_config_path)
        assert "holds a backup of another cluster" in result.stderr
