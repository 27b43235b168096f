"""Writes stored data to tests/compatibility/, which later releases must keep reading.

Run it once for each release that changes a format, and keep the earlier archives. RELEASE.tar.xz:

    metadata.sqlite, node/   a one-node cluster that was killed; no keys or secrets
    backup/                  of that cluster's last version
    station/                 calibrated, with a quarantined batch and an unsent summary
    door-station/            of a second part type: a withdrawal, a known defect and a verdict
    expected.json            what this release reported about all of them

RELEASE-etcd.tar.xz:

    node-0/ to node-2/       a cluster that was killed before it published its last contribution,
                             with an upload that is held for review
    expected.json            its ports, and what it reported
"""

import argparse
import asyncio
import contextlib
import dataclasses
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from refbank import Client, Station
from refbank.deployment.topology import NodeSpec
from refbank.errors import HeldForReviewError
from refbank.server.archive.packer import PACK_BLOB_COUNT_VARIABLE
from refbank.storage.sqlite_store import SqliteStore
from refbank.testing import LocalCluster

OUTPUT_DIRECTORY = Path(__file__).parents[1] / "tests" / "compatibility"
# etcd stores its peers' ports. These are above those of other local clusters, and not ephemeral.
ETCD_CLUSTER_PORTS = (32100, 32103, 32106)


def write_door_data(cluster: LocalCluster, directory: Path) -> dict[str, object]:
    """Write a part type with a reused name, packs and a withdrawn approval."""
    rng, client = np.random.default_rng(2), cluster.create_client()
    kept, withdrawn, defect = rng.standard_normal((3, 20, 8), np.float32)
    client.create_part_type("door", 4, 200)
    tombstone = client.delete_part_type("door")
    client.create_part_type("door", 8, 200)
    with Station(client, "door", station_id="s2", state_directory=directory) as station:
        station.add_approved_patches(kept, part_id="kept")
        batch_id = station.add_approved_patches(withdrawn, part_id="withdrawn")
        client.wait_until_published(*station.sync_contributions())
        client.wait_until_retracted("door", *station.withdraw_batch(batch_id))
        station.calibrate_threshold(kept + rng.normal(0, 0.01, (20, 20, 8)), 0.1)
        station.add_known_defect(defect, defect_id="scratch", timeout_seconds=60)
        assert station.inspect_part(defect, part_id="inspected", timeout_seconds=60).score
        verdicts = station.list_verdicts()
    while not any(cluster.get_data_directory(0).glob("part-types/door*/blobs/packs/*.pack")):
        time.sleep(0.1)
    return {
        "tombstone": tombstone,
        "kept": kept.tolist(),
        "withdrawn_batch_id": batch_id,
        "verdicts": verdicts,
    }


def write_data(cluster: LocalCluster, directory: Path) -> dict[str, object]:
    rng, client = np.random.default_rng(0), cluster.create_client()

    def sample_patches(count: int) -> np.ndarray:
        return rng.standard_normal((count, 8), np.float32)

    door = write_door_data(cluster, directory / "door-station")
    client.create_part_type("panel", 8, 200, shard_count=2)
    with Station(
        client, "panel", station_id="s1", state_directory=directory / "station"
    ) as station:
        receipts = []
        # The first batch fills the bank. The others lie outside it, so they give shard deltas.
        for patches in (sample_patches(300), sample_patches(4) + 9, sample_patches(4) - 9):
            station.add_approved_patches(patches)
            receipts += station.sync_contributions()
            client.wait_until_published(receipts[-1])
        client.retract_contribution("panel", receipts[-1].contribution_id, reason="defect")
        client.wait_until_retracted("panel", receipts[-1].contribution_id)
        for receipt in station.sync_contributions():
            client.wait_until_published(receipt)
        station.calibrate_threshold([sample_patches(3) for _ in range(20)], 0.1)
        station.wait_until_ready()  # The state directory then holds a replica.
        verdict = station.inspect_part(patches := sample_patches(10))
        manifest = client.get_manifest("panel")
        arguments = ["backup", directory / "backup", "--config", cluster.client_config_path]
        subprocess.run([sys.executable, "-m", "refbank", *arguments], check=True)

        cluster.kill_node(0)
        station.add_approved_patches(unsent_patches := sample_patches(1) + 30)
        station.sync_contributions(timeout_seconds=1)
        return {
            "door": door,
            "version": manifest.version,
            "digest": manifest.digest,
            "first_receipt": receipts[0],
            "patches": patches.tolist(),
            "distances": verdict.distances.tolist(),
            "threshold": verdict.threshold,
            "unsent_patches": unsent_patches.tolist(),
            "station_state": dataclasses.replace(station.get_state(), last_sync_error=None),
        }


async def checkpoint_metadata(path: Path) -> None:
    """SQLite moves its log into the main file when the last connection closes."""
    store = SqliteStore(path)
    await store.transact()
    await store.close()


def remove_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def write_sqlite_fixture(cluster_directory: Path, directory: Path) -> dict[str, object]:
    with LocalCluster(cluster_directory, 1, environment={PACK_BLOB_COUNT_VARIABLE: "3"}) as cluster:
        expected = write_data(cluster, directory)
    asyncio.run(checkpoint_metadata(metadata_path := cluster_directory / "metadata.sqlite"))
    shutil.copy(metadata_path, directory)
    shutil.copytree(cluster.get_data_directory(0), directory / "node")
    return expected


def write_held_upload(client: Client) -> dict[str, object]:
    accepted, faulty = np.random.default_rng(1).standard_normal((2, 100, 16), np.float32)
    faulty *= 1000
    client.create_part_type("screened", 16, 1000)
    receipt = client.submit_contribution("screened", accepted, station_id="s1", sequence=1)
    client.wait_until_published(receipt)
    with contextlib.suppress(HeldForReviewError):
        client.submit_contribution("screened", faulty, station_id="s2", sequence=1)
    (held,) = client.list_held_contributions("screened")
    return {"contribution_id": held.contribution_id, "vectors": faulty.tolist()}


def write_etcd_fixture(cluster_directory: Path, directory: Path) -> dict[str, object]:
    vectors = np.random.default_rng(0).standard_normal((2, 20, 8), np.float32)
    nodes = [NodeSpec(port=port) for port in ETCD_CLUSTER_PORTS]
    with LocalCluster(cluster_directory, metadata="etcd", nodes=nodes) as cluster:
        client = cluster.create_client()
        client.create_part_type("panel", 8, 200)
        client.create_credential("station", "s1")
        client.revoke_credential(client.create_credential("reader", "r1").credential.credential_id)
        _, *credentials = client.list_credentials()  # The first is in the keyring, not stored.
        held = write_held_upload(client)
        published = client.submit_contribution("panel", vectors[0], station_id="s1", sequence=1)
        manifest = client.get_manifest("panel", client.wait_until_published(published))
        pending = client.submit_contribution("panel", vectors[1], station_id="s1", sequence=2)
    for index, member in enumerate(cluster.members):
        # A .tmp file is etcd's next write-ahead log: 64 MB of zeros.
        ignored = shutil.ignore_patterns("*.tmp")
        shutil.copytree(
            cluster.get_data_directory(index), directory / member.node_id, ignore=ignored
        )
    return {
        "ports": ETCD_CLUSTER_PORTS,
        "credentials": credentials,
        "held": held,
        "digest": manifest.digest,
        "receipts": [published, pending],
        "vectors": vectors.tolist(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release", help="such as 0.2.0")
    release = parser.parse_args().release
    for suffix, write_fixture in (("", write_sqlite_fixture), ("-etcd", write_etcd_fixture)):
        if (output_path := OUTPUT_DIRECTORY / f"{release}{suffix}.tar.xz").exists():
            print(f"kept {output_path}")
            continue
        with tempfile.TemporaryDirectory() as temporary_name:
            (directory := Path(temporary_name, "fixture")).mkdir()
            expected = write_fixture(Path(temporary_name, "cluster"), directory)
            (directory / "expected.json").write_bytes(msgspec.json.encode(expected))
            with tarfile.open(output_path, "x:xz") as archive:
                archive.add(directory, ".", filter=remove_owner)
        print(f"wrote {output_path}")


if __name__ == "__main__":
    main()
