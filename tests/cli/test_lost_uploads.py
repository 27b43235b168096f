"""After a disaster, an acknowledged upload is in the bank, or the status names its station."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from refbank.banks.backup import open_upload_blobs
from refbank.banks.backup_decisions import read_backup
from refbank.client.restore import RestoreClient
from refbank.errors import UnavailableError
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

from .test_backup_follower import (  # noqa: F401
    BACKUP,
    DIRECTORY,
    LIMIT,
    cluster,
    publish_rows,
    repeat_until_backed_up,
    restore_backup,
    start_follower,
)

# ruff: noqa: F811


def list_copied_uploads(name="door"):
    entries = [entry for entry in read_backup(DIRECTORY).entries if entry.part_type.name == name]
    return [upload for entry in entries for upload in entry.uploads]


def get_orphan_message(client):
    problems = client.get_status(**LIMIT).problems
    return "".join(problem.message for problem in problems if problem.kind == "orphaned_data")


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_a_restore_publishes_the_uploads_that_no_pass_has_copied(
    cli, cluster, start_follower, publish_rows, create_rows, monkeypatch, is_interrupted
):
    async def raise_error(*_, **__):
        raise UnavailableError("interrupted")

    client = cluster.create_client()
    publish_rows(client, "door", 1)
    follower = start_follower(cluster)
    Path("block").touch()
    kept_id, retracted_id = (publish_rows(client, "door", seed) for seed in (2, 3))
    publish_rows(client, "new", 4)
    wait_until(lambda: len(list_copied_uploads()) == 2 and list_copied_uploads("new"))
    repeat_until_backed_up(client.retract_contribution, "door", retracted_id, reason="a crack")
    receipt = client.get_contribution("door", kept_id).receipt
    follower.kill()
    cluster.close()

    with LocalCluster(Path("new").absolute()) as restored:
        arguments = "restore", BACKUP, "--keep-credentials", "--config", restored.client_config_path
        if is_interrupted:
            with monkeypatch.context() as patch:
                patch.setattr(RestoreClient, "record_ancestors", raise_error)
                assert "interrupted" in cli.read_error(*arguments)
        cli.read_text(*arguments)
        client = restored.create_client()
        expected = np.concatenate([create_rows(100, 1), create_rows(100, 2)])
        np.testing.assert_array_equal(client.export_vectors("door"), expected)
        np.testing.assert_array_equal(client.export_vectors("new"), create_rows(100, 4))
        assert client.get_contribution("door", kept_id).receipt == receipt
        for name in ("door", "new"):
            cli.read_text("verify", name, "--config", restored.client_config_path)
        cli.read_text("backup", BACKUP, "--config", restored.client_config_path)
        assert list_copied_uploads() == [] and get_orphan_message(client) == ""
        assert open_upload_blobs(DIRECTORY, client.get_part_type("door")).list_digests() == []


def test_a_restored_upload_does_not_reach_a_manual_stable(
    cli, cluster, start_follower, publish_rows, create_rows, monkeypatch
):
    client = cluster.create_client()
    publish_rows(client, "door", 1)
    follower = start_follower(cluster)
    Path("block").touch()
    publish_rows(client, "new", 2)
    for name in ("door", "new"):
        repeat_until_backed_up(client.set_promotion_policy, name, "manual", reason="r")
        publish_rows(client, name, 3)
    wait_until(lambda: list_copied_uploads() and len(list_copied_uploads("new")) == 2)
    follower.kill()
    cluster.close()
    with restore_backup(cli, monkeypatch) as restored:
        client = restored.create_client()
        for name in ("door", "new"):
            assert client.get_manifest(name).row_count == 200
            stable_version = client.get_channel(name).version
            assert client.get_manifest(name, stable_version).row_count <= 100


@pytest.mark.parametrize("source", ["old disk", "corrupt copy", "recovery"])
def test_the_status_names_the_station_of_a_lost_upload(
    cli, cluster, start_follower, publish_rows, create_rows, monkeypatch, source
):
    client = cluster.create_client()
    publish_rows(client, "door", 1)
    cli.read_text("backup", BACKUP)
    cluster.stop_node(0)
    shutil.copytree("old", "snapshot")
    cluster.start_node(0)
    cluster.wait_until_ready()
    follower = start_follower(cluster) if source != "old disk" else None
    Path("block").touch()
    lost_id, retracted_id = (publish_rows(client, "door", seed) for seed in (2, 3))
    client.retract_contribution("door", retracted_id, reason="a crack", **LIMIT)
    if follower:
        wait_until(lambda: len(list_copied_uploads()) == 2 and client.wait_until_backed_up("door"))
        follower.kill()
    cluster.close()
    if source == "corrupt copy":
        (path,) = BACKUP.glob(f"*/*/uploads/blobs/{list_copied_uploads()[0].blob}")
        path.write_bytes(b"corrupt")

    with LocalCluster(Path("snapshot" if source == "recovery" else "new").absolute()) as restored:
        monkeypatch.setenv("REFBANK_CONFIG", str(restored.client_config_path))
        options = {
            "old disk": (
                "--keep-credentials",
                "--old-data-directory",
                cluster.get_data_directory(0),
            ),
            "corrupt copy": ("--keep-credentials",),
            "recovery": ("--decisions-only",),
        }[source]
        result, client = cli.run_command("restore", BACKUP, *options), restored.create_client()
        assert result.exit_code == 0 and "(1 of station s)" in result.error_output
        wait_until(lambda: "(1 of station s)" in get_orphan_message(client))
        assert [orphan.contribution_id for orphan in client.list_orphans()] == [lost_id]
        np.testing.assert_array_equal(client.export_vectors("door"), create_rows(100, 1))
        cli.read_text("backup", BACKUP)
        if source == "corrupt copy":
            assert publish_rows(client, "door", 2) == lost_id
        else:
            (orphan,) = client.restore_orphans("door", [lost_id])
            client.wait_until_published(orphan.receipt)
        assert client.get_manifest("door").row_count == 200
        wait_until(lambda: not client.list_orphans())


def test_a_pass_returns_an_upload_that_the_cluster_has_lost(
    cli, cluster, start_follower, publish_rows
):
    publish_rows(cluster.create_client(), "door", 1)
    cluster.stop_node(0)
    shutil.copytree("old", "snapshot")
    cluster.start_node(0)
    cluster.wait_until_ready()
    follower = start_follower(cluster)
    Path("block").touch()
    client = cluster.create_client()
    rows = client.export_vectors("door")[:3] + 0.01
    receipt = client.submit_contribution("door", rows, station_id="tool", sequence=1, **LIMIT)
    wait_until(list_copied_uploads)
    follower.kill()
    cluster.close()
    with LocalCluster(Path("snapshot").absolute()) as behind:
        cli.read_text("backup", BACKUP, "--config", behind.client_config_path)
        assert [orphan.receipt for orphan in behind.create_client().list_orphans()] == [receipt]
