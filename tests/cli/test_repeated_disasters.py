"""A second restore or recovery keeps what the first one has recorded, and reuses no number."""

import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from refbank.banks.version_numbers import compute_unused_version
from refbank.errors import AuthenticationError
from refbank.protocol.withdrawals import RowSelection
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

OLD_DISK = ("--old-data-directory", "old/nodes/node-0/data")
LEAD_SECONDS = 7200
NOW = 1_800_000_000.0


@pytest.fixture
def publish_rows(create_rows):
    def publish_contribution(client, seed):
        receipt = client.submit_contribution(
            "door", create_rows(20, seed), station_id="s", sequence=seed, skip_review=True
        )
        client.wait_until_published(receipt)
        return receipt.contribution_id

    return publish_contribution


@pytest.fixture
def old_cluster(cli, tmp_path, monkeypatch, publish_rows):
    """A node with one version of `door`. The directory `original` has its original bundle."""
    cluster = LocalCluster(tmp_path / "old", 1)
    shutil.copytree("old", "original")
    monkeypatch.setenv("REFBANK_CONFIG", str(cluster.client_config_path))
    with cluster:
        cluster.create_client().create_part_type("door", 16, 1000)
        publish_rows(cluster.create_client(), 0)
        yield cluster


def recover_without_file(cli, cluster, sqlite_file, index=0):
    for path in sqlite_file.parent.glob(f"{sqlite_file.name}*"):
        path.unlink()
    return cli.read_json("cluster", "recover", "--yes", "--config", cluster.get_config_path(index))


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_a_deferred_withdrawal_outlives_the_metadata_store(
    cli, old_cluster, publish_rows, create_rows, command
):
    cli.read_text("backup", "backup")
    client = old_cluster.create_client()
    selection = RowSelection(contribution_id=publish_rows(client, 1), row_indices=(0, 1))
    client.withdraw_rows("door", [selection], reason="a scratch")
    old_cluster.close()
    with LocalCluster("second", 1) as cluster:
        cli.read_text("restore", "backup", *OLD_DISK, "-c", cluster.client_config_path)
    if command == "recover":
        recover_without_file(cli, cluster, Path("second/metadata.sqlite"))
    with LocalCluster("second" if command == "recover" else "third", 1) as cluster:
        if command == "restore":
            options = ("--old-data-directory", "second/nodes/node-0/data")
            cli.read_text("restore", "backup", *options, "-c", cluster.client_config_path)
        client = cluster.create_client()
        (withdrawal,) = client.get_pending_removals("door").withdrawals
        assert withdrawal.contribution_id == selection.contribution_id
        publish_rows(client, 1)
        np.testing.assert_array_equal(client.export_vectors("door")[20:], create_rows(20, 1)[2:])
        wait_until(lambda: not client.list_orphans())


def test_a_recovery_reads_the_other_disks_with_a_custom_sqlite_file(cli, tmp_path, publish_rows):
    cluster, sqlite_file = LocalCluster(tmp_path / "cluster", 3), tmp_path / "custom.sqlite"
    for path in map(cluster.get_config_path, range(3)):
        path.write_text(path.read_text().replace("../../metadata.sqlite", str(sqlite_file)))
    with cluster:
        client = cluster.create_client()
        client.create_part_type("door", 16, 1000)
        publish_rows(client, 0)
        cluster.stop_node(2)
        publish_rows(client, 1)
    assert sqlite_file.exists()
    report = recover_without_file(cli, cluster, sqlite_file, 2)
    assert (report["versions"], report["incomplete_part_types"]) == ({"door": 2}, [])


def test_an_old_copy_of_a_bundle_does_not_hide_its_disk(cli, tmp_path, publish_rows):
    cluster = LocalCluster(tmp_path / "cluster", 3)
    for bundle in (cluster.get_config_path(index).parent for index in range(3)):
        shutil.copytree(bundle, bundle.with_suffix(".bak"))
    with cluster:
        client = cluster.create_client()
        client.create_part_type("door", 16, 1000)
        publish_rows(client, 0)
        cluster.stop_node(2)
        publish_rows(client, 1)
    report = recover_without_file(cli, cluster, tmp_path / "cluster" / "metadata.sqlite", 2)
    assert (report["versions"], report["incomplete_part_types"]) == ({"door": 2}, [])


@pytest.mark.parametrize("is_repeated", [False, True])
def test_an_old_disk_keeps_its_revocations(cli, old_cluster, is_repeated):
    client = old_cluster.create_client()
    listed, kept = (client.create_credential("admin", name) for name in ("alice", "bob"))
    cli.read_text("backup", "backup")
    revoked = (listed, client.create_credential("admin", "carol"))
    for issued in revoked:
        client.revoke_credential(issued.credential.credential_id)
    old_cluster.close()
    with LocalCluster("original") as cluster:
        command = ("restore", "backup", "--keep-credentials", "-c", cluster.client_config_path)
        if is_repeated:
            cli.read_text(*command)
        cli.read_text(*command, *OLD_DISK)
        assert kept.credential in cluster.create_client(kept.token).list_credentials()
        for issued in revoked:
            with pytest.raises(AuthenticationError, match="revoked"):
                cluster.create_client(issued.token).list_credentials()


@pytest.mark.parametrize("command", ["backup", "restore"])
def test_a_second_restore_numbers_above_the_first_after_a_fast_clock(
    cli, old_cluster, monkeypatch, command
):
    clock = SimpleNamespace(**vars(time) | {"time": lambda: time.time() + LEAD_SECONDS})

    def restore_backup(backup, directory):
        with LocalCluster(directory, 1) as cluster:
            cli.read_text("restore", backup, "-c", cluster.client_config_path)
            cli.read_text("backup", f"{directory}-backup", "-c", cluster.client_config_path)
            return cluster.create_client().get_manifest("door").version

    cli.read_text("backup", "backup")
    with monkeypatch.context() as patch:
        patch.setattr(f"refbank.cli.{command}.time", clock)
        restore_backup("backup", "first")  # Its backup has a number from a clock.
        version = restore_backup("first-backup", "second")
    assert restore_backup("first-backup", "third") > version


@pytest.mark.parametrize("version", [7, int(1000 * (NOW + LEAD_SECONDS))])
def test_numbers_increase_after_a_head_from_a_fast_clock(version):
    first, second = (compute_unused_version(version, NOW + LEAD_SECONDS, NOW + s) for s in (0, 60))
    assert version < first < second
