"""Writes stored data to tests/compatibility/, which later releases must keep reading.

Run it once for each release that changes a format, and keep the earlier archives. RELEASE.tar.xz:

    metadata.sqlite, node/   a one-node cluster that was killed; no keys or secrets
    backup/                  of that cluster's last version, and a follower's later decision
    station/                 calibrated, with a quarantined batch and an unsent summary
    door-station/            of a second part type: a withdrawal, a known defect and a verdict
    hood-station/            of a third part type, which has an extractor, a channel that lags, an
                             evaluation set, every kind of removal, and verdict counts
    anchored-index.npz       a search index with the arrays that only large, real banks get
    expected.json            what this release reported about all of them

RELEASE-etcd.tar.xz:

    node-0/ to node-2/       a cluster that was killed before it published its last contribution,
                             with an upload that is held for review, and an evaluation part
    expected.json            its ports, and what it reported
"""

import argparse
import asyncio
import contextlib
import dataclasses
import functools
import runpy
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import numpy as np

from refbank import Client, Station
from refbank.banks.backup import lock_backup
from refbank.deployment.topology import NodeSpec
from refbank.errors import ConflictError, HeldForReviewError
from refbank.images.extractor import Extractor
from refbank.protocol.ledger import Receipt
from refbank.protocol.withdrawals import RowSelection
from refbank.server.archive.packer import PACK_BLOB_COUNT_VARIABLE
from refbank.storage.directories import LocalDirectory
from refbank.storage.sqlite_store import SqliteStore
from refbank.testing import LocalCluster
from refbank.testing.backup_follower import run_backup_follower
from refbank.testing.waiting import wait_until

OUTPUT_DIRECTORY = Path(__file__).parents[1] / "tests" / "compatibility"
STAND_IN_PATH = OUTPUT_DIRECTORY.parent / "plugins" / "stand_in_extractor.py"
LEAF_PLANE_TESTS_PATH = OUTPUT_DIRECTORY.parent / "search" / "test_leaf_planes.py"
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


def write_hood_station(client: Client, directory: Path, images: list[bytes]) -> dict[str, object]:
    """Approve, calibrate on and inspect `images`, the last of which has a defect."""
    with Station(client, "hood", station_id="p1-s3", state_directory=directory) as station:
        for index, image in enumerate(images[:3]):
            url = f"https://images.example/{index}.png"
            station.add_approved_patches(image, part_id=f"H-{index}", operator="ada", image_url=url)
        (receipt,) = station.sync_contributions()
        client.wait_until_published(receipt)
        station.wait_until_ready()
        station.calibrate_threshold(images[3:22], 0.05, allow_young_bank=True, operator="ada")
        station.share_calibration()
        station.add_known_defect(images[-1], defect_id="spot")
        verdicts = [station.inspect_part(image) for image in (images[0], images[-1])]
        assert [verdict.outcome for verdict in verdicts] == ["pass", "fail"]
        station.sync_contributions()
        wait_until(lambda: sum(row.fail_count for row in client.count_verdicts("hood").rows), 300)
    return {
        "first_receipt": receipt,
        "approvals": client.list_approvals(receipt),
        "defective_image": images[-1],
        "score": verdicts[1].score,
        "threshold": verdicts[1].threshold,
        "defect_box": verdicts[1].defect_box,
    }


def write_hood_removals(client: Client, submit_rows: Callable[..., Receipt]) -> None:
    rows = np.random.default_rng(4).normal(40, 1, (3, 4, 8)).astype(np.float32)
    retracted = submit_rows(rows[0], station_id="s4", sequence=1, skip_review=True)
    withdrawn = submit_rows(rows[1], station_id="s4", sequence=2, skip_review=True)
    client.wait_until_published(withdrawn)
    with contextlib.suppress(HeldForReviewError):
        submit_rows(rows[2], station_id="s5", sequence=1, was_held=True)
    (held,) = client.list_held_contributions("hood")
    client.reject_contribution("hood", held.contribution_id, reason="oil")
    selection = RowSelection(contribution_id=withdrawn.contribution_id, row_indices=(1, 2))
    client.withdraw_rows("hood", [selection], reason="dent")
    client.retract_contribution("hood", retracted.contribution_id, reason="wrong camera")
    client.wait_until_retracted("hood", retracted.contribution_id)


def write_hood_data(client: Client, directory: Path, model_path: Path) -> dict[str, object]:
    """Write everything that release control stores, on a part type that takes images."""
    stand_in, rng = runpy.run_path(str(STAND_IN_PATH)), np.random.default_rng(3)
    pixels = [stand_in["create_pixels"](rng, has_defect=index == 25) for index in range(26)]
    images = [stand_in["encode_image"](values[::4, ::4]) for values in pixels]
    model_path.write_bytes(stand_in["create_model"](32))
    extractor = Extractor.from_file(model_path)
    options = {"extractor_id": extractor.extractor_id}
    submit_rows = functools.partial(client.submit_contribution, "hood", **options)
    client.create_part_type("hood", 8, 200, **options)
    client.store_extractor("hood", model_path)
    station = write_hood_station(client, directory, images)
    client.set_promotion_policy("hood", "manual", reason="complaint 311")
    for index, label in enumerate(["good", "good", "good", "defective"], 22):
        patches = extractor.extract_patches(images[index])
        defect_class = "spot" if label == "defective" else None
        client.add_evaluation_part(
            "hood", patches, part_id=f"E-{index}", label=label, defect_class=defect_class, **options
        )
    write_hood_removals(client, submit_rows)
    client.promote_version("hood", client.get_manifest("hood").version, reason="evaluated")
    rows = extractor.extract_patches(images[0]).reshape(-1, 8)[:2] + 1
    client.wait_until_published(submit_rows(rows, station_id="s4", sequence=3, skip_review=True))
    return {"extractor_id": extractor.extractor_id, "station": station}


def write_followed_decision(cluster: LocalCluster, backup_directory: Path) -> None:
    """Holding the backup's lock keeps the follower from moving the decision into the index."""
    client = cluster.create_client()
    with (
        run_backup_follower(backup_directory, cluster.client_config_path),
        contextlib.ExitStack() as stack,
    ):
        while True:
            with contextlib.suppress(ConflictError):  # The follower's first pass has the lock.
                stack.enter_context(lock_backup(LocalDirectory(backup_directory)))
                break
            time.sleep(0.1)
        client.remove_evaluation_part("hood", "E-22", reason="mislabelled")
        wait_until(lambda: any(backup_directory.glob("decisions/**/*.copy")))


def describe_hood(client: Client) -> dict[str, object]:
    return {
        "channel": client.get_channel("hood"),
        "evaluation_parts": client.list_evaluation_parts("hood"),
        "evaluation": client.evaluate_version("hood").parts,
        "defects": client.list_registered_defects("hood"),
        "removals": sorted(client.list_removals("hood"), key=lambda removal: removal.kind),
        "audit_entries": client.list_audit_entries(),
        "verdict_counts": client.count_verdicts("hood", group_by=("site", "version")).rows,
        "vectors": client.export_vectors("hood").tolist(),
    }


def write_data(cluster: LocalCluster, directory: Path) -> dict[str, object]:
    rng, client = np.random.default_rng(0), cluster.create_client()

    def sample_patches(count: int) -> np.ndarray:
        return rng.standard_normal((count, 8), np.float32)

    door = write_door_data(cluster, directory / "door-station")
    model_path = cluster.client_config_path.with_name("model.onnx")
    hood = write_hood_data(client, directory / "hood-station", model_path)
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
        write_followed_decision(cluster, directory / "backup")
        hood |= describe_hood(client)

        cluster.kill_node(0)
        station.add_approved_patches(unsent_patches := sample_patches(1) + 30)
        station.sync_contributions(timeout_seconds=1)
        return {
            "door": door,
            "hood": hood,
            "version": manifest.version,
            "digest": manifest.digest,
            "first_receipt": receipts[0],
            "patches": patches.tolist(),
            "distances": verdict.distances.tolist(),
            "threshold": verdict.threshold,
            "unsent_patches": unsent_patches.tolist(),
            "station_state": dataclasses.replace(station.get_state(), last_sync_error=None),
        }


def write_anchored_index(path: Path) -> None:
    """Training would choose anchors only for an index of several megabytes."""
    rows = np.random.default_rng(5).integers(-3, 4, (200, 128)).astype(np.float32)
    build_with_anchors = runpy.run_path(str(LEAF_PLANE_TESTS_PATH))["build_with_anchors"]
    arrays = build_with_anchors(rows, rank=96, radius=20.0).get_arrays()
    assert "anchors" in arrays
    np.savez(path, **arrays)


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
    write_anchored_index(directory / "anchored-index.npz")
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
        client.add_evaluation_part("panel", vectors[0], part_id="E-1", label="good")
        records = {
            "evaluation_parts": client.list_evaluation_parts("panel"),
            "audit_entries": client.list_audit_entries(),
        }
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
        "records": records,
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
