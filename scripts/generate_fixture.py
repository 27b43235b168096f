"""Writes tests/compatibility/VERSION.tar.xz: stored data that later releases must keep reading.

Run it once for each release that changes a format, and keep the earlier archives.

    metadata.sqlite, node/   a one-node cluster that was killed; no keys or secrets
    backup/                  of that cluster's last version
    station/                 calibrated, with a quarantined batch and an unsent summary
    expected.json            what this release reported about all of them
"""

import asyncio
import dataclasses
import shutil
import subprocess
import sys
import tarfile
import tempfile
from importlib.metadata import version
from pathlib import Path

import msgspec
import numpy as np

from refbank import Station
from refbank.storage.sqlite_store import SqliteStore
from refbank.testing import LocalCluster

OUTPUT_PATH = Path(__file__).parents[1] / "tests" / "compatibility" / f"{version('refbank')}.tar.xz"


def write_data(cluster: LocalCluster, directory: Path) -> dict[str, object]:
    rng, client = np.random.default_rng(0), cluster.create_client()

    def sample_patches(count: int) -> np.ndarray:
        return rng.standard_normal((count, 8), np.float32)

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
        verdict = station.inspect_part(patches := sample_patches(10))
        manifest = client.get_manifest("panel")
        arguments = ["backup", directory / "backup", "--config", cluster.client_config_path]
        subprocess.run([sys.executable, "-m", "refbank", *arguments], check=True)

        cluster.kill_node(0)
        station.add_approved_patches(unsent_patches := sample_patches(1) + 30)
        station.sync_contributions(timeout_seconds=1)
        return {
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


def main() -> None:
    with tempfile.TemporaryDirectory() as temporary_name:
        (directory := Path(temporary_name, "fixture")).mkdir()
        with LocalCluster(Path(temporary_name, "cluster"), 1) as cluster:
            expected = write_data(cluster, directory)
        (directory / "expected.json").write_bytes(msgspec.json.encode(expected))
        asyncio.run(
            checkpoint_metadata(metadata_path := cluster.directory.path / "metadata.sqlite")
        )
        shutil.copy(metadata_path, directory)
        shutil.copytree(cluster.get_data_directory(0), directory / "node")
        with tarfile.open(OUTPUT_PATH, "w:xz") as archive:
            archive.add(directory, ".", filter=remove_owner)
    print(f"wrote {OUTPUT_PATH}")


if __name__ == "__main__":
    main()
