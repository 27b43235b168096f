"""Disks of other clusters, and restores that scoring nodes survive."""

from __future__ import annotations

import contextlib
import logging
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from blake3 import blake3

from refbank.banks.backup import read_backup_index
from refbank.client.sync_client import Client
from refbank.deployment.topology import NodeSpec
from refbank.errors import AuthenticationError, UnavailableError
from refbank.server.config import BOOTSTRAP_MARKER_NAME, read_node_config
from refbank.storage.directories import LocalDirectory
from refbank.testing.faults import audit
from refbank.testing.faults.copy_waits import waive_discarded_stations
from refbank.testing.faults.disk_faults import replace_content, restart_with_empty_disks
from refbank.testing.faults.membership_faults import add_plant_nodes
from refbank.testing.faults.part_types import PART_TYPES
from refbank.testing.faults.retraction_faults import expect_repeated_retraction
from refbank.testing.faults.sandbox import run_command
from refbank.testing.faults.testbed import FaultTestbed
from refbank.testing.history import events
from refbank.testing.local_cluster import LocalCluster

_TIMEOUT_SECONDS = audit.LIVENESS_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)


def hash_directory(directory: Path) -> dict[Path, str]:
    paths = filter(Path.is_file, directory.rglob("*"))
    return {path: blake3(path.read_bytes()).hexdigest() for path in paths}


def reinstall_storage_nodes(cluster: LocalCluster, indices: Sequence[int]) -> None:
    """Kill the nodes, and leave their disks and the SQLite file as a new bundle has them."""
    for index in indices:
        cluster.kill_node(index)
        replace_content(cluster.get_data_directory(index))
        (cluster.get_data_directory(index) / BOOTSTRAP_MARKER_NAME).touch()
    delete_sqlite_files(cluster)


def delete_sqlite_files(cluster: LocalCluster) -> None:
    for path in cluster.directory.path.glob("metadata*"):
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


# Foreign disks


def _create_foreign_disk(testbed: FaultTestbed, index: int, *, has_same_keys: bool) -> Path:
    """Return the data directory of a later cluster that has the same node ID and part types."""
    directory = testbed.directory / f"foreign-{testbed.rng.getrandbits(32):08x}"
    own = read_node_config(testbed.cluster.get_config_path(index))
    foreign = LocalCluster(directory, metadata=own.metadata, nodes=[NodeSpec(node_id=own.node_id)])
    if has_same_keys:
        keys = {"secret_file": own.secret_file, "deployment_id": own.deployment_id}
        foreign.directory.update_node_config(own.node_id, keys)
    token = testbed.cluster.admin_token if has_same_keys else None
    with foreign:
        client = foreign.create_client(token)
        for part_type in PART_TYPES:
            part_type.create_on_cluster(client, _TIMEOUT_SECONDS)
            vectors = part_type.sample_vectors(np.random.default_rng(), 50)
            receipt = client.submit_contribution(
                part_type.name, vectors, station_id="f", sequence=1
            )
            client.wait_until_published(receipt, _TIMEOUT_SECONDS)
        foreign.stop_node(0)
    disk_directory = foreign.get_data_directory(0).rename(directory.with_suffix(".disk"))
    shutil.rmtree(directory)
    return disk_directory


def _expect_refusal(testbed: FaultTestbed, index: int) -> None:
    """Start the node. It names the cause, never counts as up, and leaves its disk unchanged."""
    cluster, node_id = testbed.cluster, f"node-{index}"
    digests = hash_directory(cluster.get_data_directory(index))
    log_size = cluster.get_log_path(index).stat().st_size

    def list_live_problems() -> list[str]:
        with audit.require_success("identity", "reading the status"):
            nodes = testbed.client.get_status(timeout_seconds=_TIMEOUT_SECONDS).nodes
        return [f"{node_id} is up" for n in nodes if n.live and n.member.node_id == node_id]

    def list_log_problems() -> list[str]:
        is_named = (
            b"belongs to another cluster" in cluster.get_log_path(index).read_bytes()[log_size:]
        )
        return [] if is_named else [f"{node_id} has not refused its foreign disk"]

    audit.wait_until_resolved("identity", list_live_problems)  # its previous process
    cluster.start_node(index)
    audit.wait_until_resolved("identity", list_log_problems)
    testbed.expect_publishing()
    if list_live_problems():
        raise audit.PromiseError("identity", f"the status shows {node_id}, with a foreign disk")
    cluster.kill_node(index)
    if hash_directory(cluster.get_data_directory(index)) != digests:
        raise audit.PromiseError("identity", f"{node_id} has changed its foreign disk")


def insert_foreign_disk(testbed: FaultTestbed) -> None:
    """A node starts on the disk of a cluster with other bundles, or with the same keys."""
    (index,), has_same_keys = testbed.choose_nodes(1), testbed.rng.random() < 0.6
    logger.info("the foreign cluster has the same keys: %s", has_same_keys)
    disk_directory = _create_foreign_disk(testbed, index, has_same_keys=has_same_keys)
    testbed.kill_nodes([index])
    replace_content(testbed.cluster.get_data_directory(index), disk_directory)
    _expect_refusal(testbed, index)
    restart_with_empty_disks(testbed, [index])
    testbed.expect_publishing()


# Restores


def _run_command(testbed: FaultTestbed, *arguments: str | Path) -> None:
    """Run a command of `refbank` against the current members."""
    config_path = testbed.write_client_config()
    command = [sys.executable, "-m", "refbank", *arguments, "--config", config_path]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise audit.PromiseError("restore", f"refbank {arguments[0]} failed: {result.stderr}")


def create_unrecorded_client(testbed: FaultTestbed, indices: Sequence[int], token: str) -> Client:
    endpoints = [testbed.cluster.endpoints[index] for index in indices]
    return Client(endpoints, token, ca_certificate=testbed.cluster.ca_certificate)


def _write_current_members(testbed: FaultTestbed) -> None:
    """Make the bundles those of a cluster that starts with today's members."""
    with audit.require_success("restore", "reading the status"):
        nodes = testbed.client.get_status(timeout_seconds=_TIMEOUT_SECONDS).nodes
    members = [node.member for node in nodes]
    for member in members:
        testbed.cluster.directory.update_node_config(member.node_id, {"members": members})


def _record_restore(
    testbed: FaultTestbed, backup_directory: Path, versions: dict[str, int], started_at: float
) -> None:
    """`versions` are the heads from before the backup, which began at `started_at`."""
    with (
        create_unrecorded_client(testbed, testbed.voters, testbed.cluster.admin_token) as client,
        audit.require_success("restore", "listing the manifests"),
    ):
        for entry in read_backup_index(LocalDirectory(backup_directory)).entries:
            name = entry.part_type.name
            restore = events.Restore(
                part_type=name,
                version_before_backup=versions[name],
                backup_version=entry.version,
                backup_started_at=started_at,
                first_version=min(
                    m.version for m in client.list_manifests(name) if m.version > entry.version
                ),
            )
            testbed.history.record_event(restore)
            testbed.restores.append(restore)
    for plant in testbed.plants:
        plant.directory.write_first_version(max(r.first_version for r in testbed.restores))


def _expect_adoption(testbed: FaultTestbed, index: int, revoked_token: str) -> None:
    """Once the node counts as up, it refuses a token that only the restored cluster revoked."""
    testbed.expect_recovery([index])
    client = create_unrecorded_client(testbed, [index], revoked_token)
    with client, contextlib.suppress(AuthenticationError):
        client.list_part_types(timeout_seconds=_TIMEOUT_SECONDS)
        raise audit.PromiseError("restore", f"node-{index} accepts a revoked token")
    with testbed.create_client([index]) as recording_client:
        _score_part_types(recording_client, "restore")


def _score_part_types(client: Client, promise: str) -> None:
    for part_type in PART_TYPES:
        with audit.require_success(promise, f"scoring part_type={part_type.name}"):
            patches = part_type.sample_vectors(np.random.default_rng(), 10)
            client.score_patches(part_type.name, patches, timeout_seconds=_TIMEOUT_SECONDS)


def restore_with_surviving_nodes(testbed: FaultTestbed) -> None:
    """All storage nodes are lost, and a backup that lacks the newest versions is restored.

    Each of a plant's scoring nodes runs, is paused or is stopped meanwhile. The stations keep
    their disks, and one client stays open. Afterwards one lost storage disk turns up again.
    """
    cluster, directory = testbed.cluster, testbed.directory / "backup"
    with (
        expect_repeated_retraction(testbed) as retract_defect,
        add_plant_nodes(testbed) as (site, indices),
    ):
        with audit.require_success("restore", "reading the heads"):
            versions = {p.name: testbed.client.get_manifest(p.name).version for p in PART_TYPES}
            issued = testbed.client.create_credential("reader", "former-employee")
        started_at = time.monotonic()
        _run_command(testbed, "backup", directory)
        retract_defect()
        testbed.expect_publishing()
        testbed.sleep_randomly(4.0)

        # The checker needs the versions that are about to be lost.
        testbed.kill_plants()
        audit.complete_history(testbed.client, testbed.history, [], testbed.restores)
        _write_current_members(testbed)
        with testbed.create_client(testbed.nodes, site) as long_lived_client:
            _score_part_types(long_lived_client, "P5")
            fates = {index: testbed.rng.choice(["run", "pause", "stop"]) for index in indices}
            logger.info("the scoring nodes' fates are %s", fates)
            testbed.kill_nodes([*testbed.voters, *(i for i in indices if fates[i] == "stop")])
            for index in (i for i in indices if fates[i] == "pause"):
                cluster.pause_node(index)
            (late_index,), old_disk = testbed.choose_nodes(1), testbed.directory / "old.disk"
            run_command("cp", "-a", cluster.get_data_directory(late_index), old_disk)
            reinstall_storage_nodes(cluster, testbed.voters)
            testbed.start_nodes(testbed.voters)
            cluster.wait_until_ready(testbed.voters)
            revocation = f"--revoke={issued.credential.credential_id}"
            _run_command(testbed, "restore", directory, "--keep-credentials", revocation)
            _record_restore(testbed, directory, versions, started_at)

            with audit.require_success("restore", "reading a head"):
                long_lived_client.get_manifest(PART_TYPES[0].name, timeout_seconds=_TIMEOUT_SECONDS)
            for index in indices:
                cluster.resume_node(index)
            testbed.start_nodes(indices)
            _score_part_types(long_lived_client, "restore")
        audit.wait_until_resolved("restore", lambda: _list_absent_nodes(testbed, indices))
        testbed.start_plants()
        for index in indices:
            _expect_adoption(testbed, index, issued.token)
        waive_discarded_stations(testbed)
        testbed.expect_publishing()

        testbed.kill_nodes([late_index])
        replace_content(cluster.get_data_directory(late_index), old_disk)
        _expect_refusal(testbed, late_index)
        restart_with_empty_disks(testbed, [late_index])
        testbed.expect_recovery()
    shutil.rmtree(directory)


def _list_absent_nodes(testbed: FaultTestbed, indices: Sequence[int]) -> list[str]:
    try:
        nodes = testbed.client.get_status(timeout_seconds=5.0).nodes
    except UnavailableError as error:
        return [str(error)]
    live_ids = {node.member.node_id for node in nodes if node.live}
    return [f"node-{index} is not up" for index in indices if f"node-{index}" not in live_ids]
