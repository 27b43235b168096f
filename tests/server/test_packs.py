"""Packs on storage nodes: the upgrade gate, collection, repair, refills, backups and restores."""

import shutil
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest

from refbank.banks import disk_space
from refbank.server.archive.packer import PACK_BLOB_COUNT_VARIABLE, Packer
from refbank.storage.blobs import BlobStore
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until


@pytest.fixture
def packer(nodes, monkeypatch):
    monkeypatch.setenv(PACK_BLOB_COUNT_VARIABLE, "4")
    archives = SimpleNamespace(list_opened=lambda: [nodes[0].archive], is_stored=bool)
    return Packer(archives, "0")


async def publish_versions(node, seeds):
    for seed in seeds:
        await node.submit_rows(seed)
        await node.publish_version()
    await node.archive.reconcile_copies()


def count_packs(blobs):
    return len(blobs.packs.read_index().names)


async def test_packing_waits_for_disk_space(nodes, packer, monkeypatch):
    node = nodes[0]
    await publish_versions(node, [1, 2, 3])
    with monkeypatch.context() as patches:
        patches.setattr(disk_space, "_compute_reserve_bytes", lambda total_bytes: total_bytes)
        await packer.pack_archives()
    assert count_packs(node.blobs) == 0
    assert [problem.kind for problem in packer.list_problems()] == ["packing_lacks_space"]
    await packer.pack_archives()
    assert (count_packs(node.blobs), list(packer.list_problems())) == (2, [])


async def test_collection_deletes_duplicates_but_not_the_repair_of_a_lost_pack(nodes, packer):
    node = nodes[0]
    await node.archive.collect_garbage()
    await publish_versions(node, [1, 2, 3])
    await packer.pack_archive(node.archive)
    blob = node.write_rows(1)  # as after a crash before the deletion
    await node.archive.collect_garbage()
    assert blob in node.blobs and blob not in node.blobs.list_digests()

    shutil.rmtree(node.blobs.packs.directory)
    assert blob not in node.blobs and node.archive.has_lost_blobs
    await node.archive.maintain_archive()
    for seed in (4, 5):
        await publish_versions(node, [seed])
        await node.archive.collect_garbage()
    assert blob in node.blobs and not node.archive.has_lost_blobs


def run_command(cluster, *arguments):
    command = [sys.executable, "-m", "refbank", *arguments, "--config", cluster.client_config_path]
    subprocess.run(command, check=True)


def open_blobs(directory):
    return BlobStore(find_part_type_directory(directory, "door") / "blobs")


def test_a_refill_a_backup_and_a_restore_copy_whole_packs(tmp_path, create_rows):
    backup, environment = tmp_path / "backup", {PACK_BLOB_COUNT_VARIABLE: "200"}
    with LocalCluster(tmp_path / "old", 3, environment=environment) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 16, 1000)
        for sequence in range(700):
            receipt = client.submit_contribution(
                "door",
                create_rows(1, sequence),
                station_id="s",
                sequence=sequence,
                skip_review=True,
            )
        client.wait_until_published(receipt)
        expected = client.export_vectors("door")
        stores = [open_blobs(cluster.get_data_directory(index)) for index in range(3)]
        wait_until(lambda: min(map(count_packs, stores)) >= 3)
        cluster.kill_node(2)
        shutil.rmtree(cluster.get_data_directory(2))
        cluster.start_node(2)
        cluster.wait_until_ready()
        wait_until(lambda: all(node.admitted for node in client.get_status().nodes))
        names = [set(store.packs.read_index().names) for store in stores]
        assert len(names[2] & (names[0] | names[1])) >= 3

        run_command(cluster, "backup", backup)
        copy = open_blobs(backup)
        first, second, *_ = map(copy.packs.get_path, copy.packs.read_index().names)
        first.write_bytes(first.read_bytes()[:-300])
        run_command(cluster, "backup", backup, "--verify")
        assert copy.packs.read_index().damaged == {} and len(copy.list_digests()) < 300
    with second.open("ab") as file:  # Its blobs are intact, but it no longer has its digest.
        file.write(b"x")
    with LocalCluster(tmp_path / "new", 3) as cluster:
        run_command(cluster, "restore", backup)
        np.testing.assert_array_equal(cluster.create_client().export_vectors("door"), expected)
        assert max(count_packs(open_blobs(cluster.get_data_directory(i))) for i in range(3)) >= 2
