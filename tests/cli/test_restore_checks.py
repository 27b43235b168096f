"""A restored bank has no removed rows and no wrong index, whatever its backed-up version had."""

import shutil
from pathlib import Path
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from refbank import Client
from refbank.banks.backup import read_backup_index, write_backup_index
from refbank.banks.segments import read_segment, write_segment
from refbank.banks.store import open_blob_store, read_ledger_chunk, read_manifest
from refbank.deployment.old_disks import OldDisks
from refbank.errors import NotFoundError
from refbank.protocol.manifests import encode_manifest
from refbank.protocol.withdrawals import RowSelection
from refbank.server.cluster.catalog import Catalog
from refbank.storage.directories import LocalDirectory
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until

# Keeps a node from merging while the marker exists.
SITE_MODULE = """
import os
from refbank.server.merging import decisions
should_take_lease = decisions.should_take_lease
decisions.should_take_lease = lambda *arguments: (
    not os.path.exists(os.environ["NO_MERGE_MARKER"]) and should_take_lease(*arguments)
)
"""


@pytest.fixture
def client(cli, tmp_path, monkeypatch, create_rows):
    (tmp_path / "sitecustomize.py").write_text(SITE_MODULE)
    environment = {"PYTHONPATH": str(tmp_path), "NO_MERGE_MARKER": str(tmp_path / "no-merge")}
    with LocalCluster(tmp_path / "old", 1, environment=environment) as cluster:
        monkeypatch.setenv("REFBANK_CONFIG", str(cluster.client_config_path))
        client = cluster.create_client()
        client.create_part_type("door", 16, 1000, shard_count=1)
        for seed in 0, 1:
            rows = create_rows(200, seed)
            client.wait_until_published(
                client.submit_contribution("door", rows, station_id="s", sequence=seed)
            )
        yield client


@pytest.mark.parametrize("has_endpoint", [True, False])
def test_a_backup_holds_unpublished_removals(cli, client, create_rows, monkeypatch, has_endpoint):
    if not has_endpoint:  # A node of release 0.4.0 answers.
        monkeypatch.setattr(Client, "get_pending_removals", Mock(side_effect=NotFoundError("404")))
    Path("no-merge").touch()
    first_id, second_id = client.list_contribution_ids("door")
    client.retract_contribution("door", first_id, reason="a lamp failed")
    selection = RowSelection(contribution_id=second_id, row_indices=(0, 1))
    client.withdraw_rows("door", [selection], reason="a scratch")
    cli.read_text("backup", "backup")
    assert client.get_manifest("door").row_count == 400
    with LocalCluster("new", 1) as cluster:
        for _ in range(2):
            cli.read_text("restore", "backup", "-c", cluster.client_config_path)
            rows = cluster.create_client().export_vectors("door")
            np.testing.assert_array_equal(rows, create_rows(200, 1)[2:])


@pytest.mark.parametrize("withdrawal_count", [1, 70])
def test_withdrawals_of_a_lost_contribution_survive_two_restores(
    cli, client, create_rows, withdrawal_count
):
    def publish_rows(target):
        receipt = target.submit_contribution(
            "door", rows, station_id="s", sequence=2, skip_review=True
        )
        target.wait_until_published(receipt)
        return receipt.contribution_id

    cli.read_text("backup", "backup")
    rows = create_rows(200, 2)
    lost_id = publish_rows(client)
    Path("no-merge").touch()
    for index in range(withdrawal_count):
        selection = RowSelection(contribution_id=lost_id, row_indices=(index,))
        client.withdraw_rows("door", [selection], reason="a scratch")
    with LocalCluster("second", 1) as cluster:
        options = ("-c", cluster.client_config_path)
        cli.read_text(
            "restore", "backup", "--old-data-directory", "old/nodes/node-0/data", *options
        )
        cli.read_text("backup", "backup", *options)
    with LocalCluster("third", 1) as cluster:
        cli.read_text("restore", "backup", "-c", cluster.client_config_path)
        publish_rows(restored := cluster.create_client())
        np.testing.assert_array_equal(
            restored.export_vectors("door")[400:], rows[withdrawal_count:]
        )


def test_restore_recomputes_shards_with_wrong_codes(cli, client, create_rows):
    cli.read_text("backup", directory := Path("backup"))
    index, blobs = (
        read_backup_index(LocalDirectory(directory)),
        open_blob_store(find_part_type_directory(directory, "door")),
    )
    head, replace = read_manifest(blobs, index.entries[0].digest), msgspec.structs.replace
    arrays = read_segment(blobs, head.shards[0].base, "shard-base")
    arrays["codes"] = np.full_like(arrays["codes"], 0x4F)
    layout = replace(head.shards[0], base=write_segment(blobs, "shard-base", **arrays))
    digest = blobs.write([encode_manifest(replace(head, shards=(layout,)))])
    write_backup_index(
        LocalDirectory(directory),
        replace(index, entries=(replace(index.entries[0], digest=digest),)),
    )
    with LocalCluster("new", 1) as cluster:
        cli.read_text("restore", "backup", "-c", cluster.client_config_path)
        result = cluster.create_client().score_patches("door", create_rows(200, 0))
        assert result.distances.max() == 0
        cli.read_text("verify", "door", "-c", cluster.client_config_path)


def test_a_corrupt_blob_is_refused_before_any_change(cli, client):
    client.create_part_type("hood")
    cli.read_text("backup", directory := Path("backup"))
    blobs, head = (
        open_blob_store(find_part_type_directory(directory, "door")),
        client.get_manifest("door"),
    )
    (entry,) = read_ledger_chunk(blobs, client.get_manifest("door", 1).ledger).entries
    with LocalCluster("new", 1) as cluster:
        arguments = ("restore", directory, "-c", cluster.client_config_path)
        for digest in (entry.contribution.blob, head.digest):
            blobs.get_path(digest).write_bytes(b"corrupt")
            assert digest in cli.read_error(*arguments)
            assert blobs.get_path(digest).read_bytes() == b"corrupt"
            assert cluster.create_client().list_part_types() == []
        cli.read_text(*arguments, "--skip", "door")
        assert [item.name for item in cluster.create_client().list_part_types()] == ["hood"]


@pytest.mark.parametrize("is_skipped", [False, True])
def test_an_old_disk_keeps_the_removals_of_a_part_type_that_reused_a_name(
    cli, client, create_rows, is_skipped
):
    def publish_rows(target, seed):
        receipt = target.submit_contribution(
            "door", create_rows(10, seed), station_id="s", sequence=seed, skip_review=True
        )
        target.wait_until_published(receipt)
        return receipt.contribution_id

    cli.read_text("backup", "backup")
    client.delete_part_type("door")
    cli.read_text("backup", shutil.copytree("backup", "later"))
    part_type_id = client.create_part_type("door", 16, 1000).part_type_id
    publish_rows(client, 1)
    client.retract_contribution("door", publish_rows(client, 2), reason="a scratch")
    with LocalCluster("second", 1) as cluster:
        command = ("restore", "backup", "--old-data-directory", "old/nodes/node-0/data")
        options = ("--undelete", "door", "-c", cluster.client_config_path)
        for target in "backup", "later":
            error = cli.read_error("restore", target, *command[2:], *options)
            assert "omit --undelete;" in error and f"--skip {part_type_id}" in error
        restored = cluster.create_client()
        assert restored.list_part_types(from_quorum=True) == []
        cli.read_text(*command, *["--skip", "door"] * is_skipped, "-c", cluster.client_config_path)
        options = ("--dimension", 16, "--capacity", 1000, "--part-type-id", part_type_id)
        cli.read_text("part-type", "create", "door", *options, "-c", cluster.client_config_path)
        for seed in (1, 2):
            publish_rows(restored, seed)
        np.testing.assert_array_equal(restored.export_vectors("door"), create_rows(10, 1))
    with LocalCluster("third", 1) as cluster:
        cli.read_text(*command, "--skip", part_type_id, "-c", cluster.client_config_path)
        assert cluster.create_client().get_manifest("door").row_count == 400


def test_an_old_directory_that_only_caches_a_bank_is_reported(cli, client, caplog):
    def check_ledgers():
        old_disks = OldDisks([directory], LocalDirectory(Path("backup")), index)
        list(old_disks.read_decision_files())
        assert old_disks.check_ledgers(index.entries) == []

    cli.read_text("backup", "backup")
    index, directory = (
        read_backup_index(LocalDirectory(Path("backup"))),
        Path("old/nodes/node-0/data"),
    )
    wait_until(
        lambda: getattr(Catalog(directory / "catalog", ()).heads.get("door"), "version", 0) == 2
    )
    check_ledgers()
    assert "has the ledger" not in caplog.text
    blobs = open_blob_store(find_part_type_directory(directory, "door"))
    blobs.delete(client.get_manifest("door").ledger)
    check_ledgers()
    assert "no --old-data-directory has the ledger of part_type='door'" in caplog.text
