"""Takes the secret of release 0.2.0 off a running cluster's scoring-only nodes.

With REFBANK_PREVIOUS_RELEASE set to the src/ of a 0.3.0 checkout, the nodes first run that release.
"""

import contextlib
import itertools
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec

from refbank import AsyncClient, Client, errors
from refbank.deployment.cluster_directory import write_config_file
from refbank.deployment.topology import NodeSpec
from refbank.protocol import credentials
from refbank.protocol.messages import PartTypeSettings
from refbank.protocol.signatures import SigningKey
from refbank.storage.blobs import BlobStore
from refbank.testing import LocalCluster
from refbank.testing.faults.audit import wait_until_resolved

NODES = [NodeSpec(), NodeSpec(), NodeSpec(), *[NodeSpec(storage=False, site="plant")] * 2]
TIMEOUT = {"timeout_seconds": 300}


def share_secret(cluster):
    """Give a new cluster the secret files and first token of release 0.2.0; return the secret."""
    authority_directory = cluster.directory.path / "authority"
    (authority_directory / "keys.json").unlink()
    cluster.directory.rewrite_secret_files()
    secret = (authority_directory / "cluster.secret").read_text().strip()
    cluster.admin_token = credentials.sign_legacy_token(
        secret, credentials.create_credential("admin", "admin")
    )
    config = msgspec.toml.decode(cluster.client_config_path.read_bytes())
    write_config_file(cluster.client_config_path, {**config, "token": cluster.admin_token})
    return secret


def run_cluster_command(cluster, *arguments):
    command = ["-m", "refbank", "cluster", *arguments, "--directory", cluster.directory.path]
    result = subprocess.run([sys.executable, *command], capture_output=True, text=True)
    return result.returncode, result.stdout + result.stderr


def restart_nodes(cluster, reader, indices):
    def list_problems():
        status = reader.get_status(**TIMEOUT)
        return [node.member.node_id for node in status.nodes if not node.admitted]

    for index in indices:
        cluster.stop_node(index)
        cluster.start_node(index)
        cluster.wait_until_ready([index])
        wait_until_resolved("a rolling restart", list_problems)


@contextlib.contextmanager
def run_station(client, create_rows):
    """Contribute and score until the block ends. Any error fails the test."""
    stopped = threading.Event()

    def contribute_and_score():
        for sequence in itertools.count(2):
            rows = create_rows(5, sequence)
            receipt = client.submit_contribution(
                "door", rows, station_id="s1", sequence=sequence, **TIMEOUT
            )
            client.wait_until_published(receipt, **TIMEOUT)
            for _ in range(20):
                result = client.score_patches("door", rows, **TIMEOUT)
                assert result.distances.max() == 0
                if stopped.wait(0.1):
                    return

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(contribute_and_score)
        try:
            yield
        finally:
            stopped.set()
        future.result()


def is_accepted(url, token):
    with Client([url], token) as client:
        try:
            client.list_part_types(**TIMEOUT)
        except errors.AuthenticationError:
            return False
    return True


async def test_rotation_keeps_stations_running_and_ends_the_old_secret(tmp_path, create_rows):
    previous_release, rows = os.environ.get("REFBANK_PREVIOUS_RELEASE"), create_rows(50, 0)
    environment = {"PYTHONPATH": previous_release} if previous_release else {}
    cluster = LocalCluster(
        tmp_path / "cluster",
        metadata="etcd",
        nodes=NODES,
        config_overrides={"deployment_id": None, "scoring_thread_count": 1},
        environment=lambda _: environment,
    )
    old_secret = share_secret(cluster)
    with cluster:
        admin = cluster.create_client()
        admin.create_part_type("door", 16, 10_000)
        admin.configure_part_type("door", PartTypeSettings(sites=("plant",)))
        station, reader, alice, revoked = (
            admin.create_credential(*arguments)
            for arguments in (
                ("station", "s1"),
                ("reader", "r"),
                ("admin", "alice"),
                ("station", "s2"),
            )
        )
        old_token = admin.create_credential("station", "line", may_replicate=True).token
        admin.revoke_credential(revoked.credential.credential_id)
        admin.wait_until_published(
            admin.submit_contribution("door", rows, station_id="s1", sequence=1)
        )
        monitor = cluster.create_client(reader.token)
        with run_station(cluster.create_client(station.token, site="plant"), create_rows):
            if previous_release:
                environment.clear()
                restart_nodes(cluster, monitor, [3, 0, 1, 4, 2])
            cluster_id = admin.fetch_cluster_identity().cluster_id
            assert "rotate-secret" in run_cluster_command(cluster, "add-node", "--no-storage")[1]
            assert (
                "no rotation has begun"
                in run_cluster_command(cluster, "rotate-secret", "--finish")[1]
            )
            exit_code, output = run_cluster_command(cluster, "rotate-secret")
            assert exit_code == 0 and "admin alice" in output and "s1" not in output
            restart_nodes(cluster, monitor, [3, 0, 1, 2])
            exit_code, output = run_cluster_command(cluster, "rotate-secret", "--finish")
            assert exit_code == 1 and "node-4 still runs with the old file" in output
            restart_nodes(cluster, monitor, [4])
            for url in cluster.endpoints:
                async with AsyncClient([url], old_token) as client:
                    source = client.create_version_source("door", BlobStore(tmp_path / "blobs"))
                    assert (await source.wait_for_head(None, 0)).version >= 2
            assert run_cluster_command(cluster, "rotate-secret", "--finish")[0] == 0
            restart_nodes(cluster, monitor, [0, 3, 1, 4, 2])

        new_secret = (cluster.directory.path / "authority" / "cluster.secret").read_text().strip()
        for path in cluster.directory.get_bundle_directory("node-3").glob("*.*"):
            assert old_secret not in path.read_text() and new_secret not in path.read_text()
        refused = [cluster.admin_token, alice.token, revoked.token]
        for role in ("admin", "node", "station"):
            forged = credentials.create_credential(role, "s1")
            refused.append(credentials.sign_legacy_token(old_secret, forged))
            refused.append(credentials.sign_token(SigningKey(old_secret), forged))
        for url in cluster.endpoints:
            assert is_accepted(url, station.token) and is_accepted(url, reader.token)
            assert not any(is_accepted(url, token) for token in refused)
        assert not credentials.may_hold_replica(credentials.read_claims(station.token), "door")

        with Client.from_config(cluster.client_config_path) as new_admin:
            assert new_admin.fetch_cluster_identity().cluster_id == cluster_id
            token = new_admin.create_credential("station", "s1", may_replicate=True).token
        async with AsyncClient(cluster.endpoints[3:4], token) as client:
            source = client.create_version_source("door", BlobStore(tmp_path / "blobs"))
            assert (await source.wait_for_head(None, 0)).version >= 2
        assert "no scoring-only node has" in run_cluster_command(cluster, "rotate-secret")[1]
