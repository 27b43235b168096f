"""What was acknowledged once is not screened again, and a recovery keeps every review."""

import asyncio
import contextlib
import shutil
import sqlite3
import subprocess
import sys
from unittest.mock import AsyncMock

import numpy as np
import pytest

from refbank import Station, errors
from refbank.deployment import recovery, surviving_stores
from refbank.deployment.surviving_stores import request_snapshot
from refbank.protocol.withdrawals import RowSelection
from refbank.server.cluster import keys
from refbank.server.config import read_node_config
from refbank.storage.metadata import TransactionResult
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

pytestmark = pytest.mark.timeout(900)


def run_command(*arguments):
    command = [sys.executable, "-m", "refbank", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def create_bank(client, create_rows):
    client.create_part_type("door", 16, 5000)
    receipt = client.submit_contribution("door", create_rows(300, 0), station_id="s0", sequence=1)
    client.wait_until_published(receipt)


def hold_upload(client, rows, station_id, **options):
    with pytest.raises(errors.HeldForReviewError) as caught:
        client.submit_contribution("door", rows, station_id=station_id, sequence=1, **options)
    return caught.value.contribution_id


@pytest.mark.parametrize("backup_names", [("backup-0", "backup-1"), ("backup-0", "backup-0")])
def test_approved_upload_is_not_screened_after_two_restores_with_new_secrets(
    tmp_path, create_rows, backup_names
):
    rows, patches = 1000 * create_rows(100, 1), 10**6 * create_rows(100, 2)
    options = {"station_id": "camera", "state_directory": tmp_path / "station"}
    with LocalCluster(tmp_path / "cluster-0", 1) as cluster:
        client = cluster.create_client()
        create_bank(client, create_rows)
        run_command("backup", tmp_path / "backup-0", "--config", cluster.client_config_path)
        receipt = client.approve_contribution("door", hold_upload(client, rows, "s1"))
        with Station(client, "door", **options) as station:
            station.add_approved_patches(patches)
            assert station.sync_contributions() == []
            (held,) = client.list_held_contributions("door")
            client.wait_until_published(client.approve_contribution("door", held.contribution_id))
            assert len(station.sync_contributions()) == 1
    for index, backup_name in enumerate(backup_names, 1):
        with LocalCluster(tmp_path / f"cluster-{index}", 1) as cluster:
            config = ("--config", cluster.client_config_path)
            run_command("restore", tmp_path / backup_name, *config)
            run_command("backup", tmp_path / f"backup-{index}", *config)
            admin = cluster.create_client()
            clients = {
                name: cluster.create_client(admin.create_credential("station", name).token)
                for name in ("s1", "s2", "camera")
            }
            proof = {"receipt_signature": receipt.signature}
            forged_id = hold_upload(clients["s2"], rows, "s2", **proof)
            resent = clients["s1"].submit_contribution(
                "door", rows, station_id="s1", sequence=1, **proof
            )
            assert resent.contribution_id == receipt.contribution_id
            with Station(clients["camera"], "door", **options) as station:
                (resent,) = station.sync_contributions()
            admin.wait_until_published(resent)
            assert admin.score_patches("door", np.concatenate([rows, patches])).distances.max() == 0
            assert [h.contribution_id for h in admin.list_held_contributions("door")] == [forged_id]


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
def test_recovery_keeps_held_and_rejected_uploads(tmp_path, create_rows, metadata):
    with LocalCluster(tmp_path, 1, metadata) as cluster:
        client, rows = cluster.create_client(), 1000 * create_rows(100, 1)
        create_bank(client, create_rows)
        held_id = hold_upload(client, rows, "s1")
        client.reject_contribution("door", hold_upload(client, rows, "s2"))
        cluster.stop_node(0)
        run_command("cluster", "recover", "--config", cluster.get_config_path(0), "--yes")
        cluster.start_node(0)
        cluster.wait_until_ready()
        with pytest.raises(errors.ContributionRejectedError):
            client.submit_contribution("door", rows, station_id="s2", sequence=1)
        client.wait_until_published(client.approve_contribution("door", held_id))


@pytest.mark.parametrize("survivor_state", ["running", "restarted", "stopped"])
def test_recovery_on_a_lagging_node_keeps_the_metadata_of_a_survivor(
    tmp_path, create_rows, survivor_state
):
    def count_starts():
        return cluster.get_log_path(2).read_text().count("kernels are compiled")

    with LocalCluster(tmp_path, 3, "etcd") as cluster:
        client, limit = cluster.create_client(), {"timeout_seconds": 240}
        rows = [1000 * create_rows(100, seed) for seed in (1, 2, 3)]
        create_bank(client, create_rows)
        rejected_id, held_id = (hold_upload(client, rows[i], f"held-{i}") for i in (0, 1))
        cluster.stop_node(0)
        client.reject_contribution("door", rejected_id, **limit)
        selection = RowSelection(contribution_id=held_id, row_indices=(0,))
        client.withdraw_rows("door", [selection], reason="scratch", **limit)
        later_id = hold_upload(client, rows[2], "held-2", **limit)
        credential = client.create_credential("station", "camera", **limit).credential
        # The next commit tells every etcd member that the previous ones are committed.
        client.create_part_type("hood", 16, 5000, **limit)
        cluster.stop_node(1)
        shutil.rmtree(cluster.get_data_directory(1))
        if survivor_state != "running":
            cluster.stop_node(2)
        if survivor_state == "restarted":
            start_count = count_starts()
            cluster.start_node(2)
            wait_until(lambda: count_starts() > start_count, **limit)
        run_command("cluster", "recover", "--config", cluster.get_config_path(0), "--yes")
        for index in range(3 if survivor_state == "stopped" else 2):
            cluster.start_node(index)
        cluster.wait_until_ready()
        assert credential in client.list_credentials(**limit)

        held = client.list_held_contributions("door", **limit)
        assert [item.contribution_id for item in held] == [held_id, later_id]
        with pytest.raises(errors.ContributionRejectedError):
            client.submit_contribution("door", rows[0], station_id="held-0", sequence=1, **limit)
        receipts = [client.approve_contribution("door", i, **limit) for i in (held_id, later_id)]
        version = client.wait_until_published(receipts[-1], **limit)
        expected = np.concatenate([create_rows(300, 0), rows[1][1:], rows[2]])
        exported = client.export_vectors("door", version, **limit)
        assert set(map(bytes, exported)) == set(map(bytes, expected))


def test_a_survivor_without_a_leader_is_read_through_its_etcd_member(tmp_path):
    """A node of release 0.4.0 has no other endpoint for that."""
    with LocalCluster(tmp_path, 3, "etcd") as cluster:
        client, config = cluster.create_client(), read_node_config(cluster.get_config_path(0))
        cluster.stop_node(0)
        cluster.stop_node(1)
        wait_until(lambda: not client.get_status().has_quorum, timeout_seconds=240)
        transport = AsyncMock()
        transport.request_json.side_effect = errors.NotFoundError("no endpoint matches")
        snapshot = asyncio.run(request_snapshot(config, transport, config.members[2]))
        assert keys.MEMBERS in snapshot.records


def test_recovery_keeps_its_own_withdrawal_that_a_newer_store_lacks(
    tmp_path, create_rows, monkeypatch
):
    def merge_with_diverged_store(snapshots, tombstones):
        (own,), prefixes = snapshots, (keys.REVIEWS, keys.TAILS)
        records = {k: r for k, r in own.records.items() if not k.startswith(prefixes)}
        newer = TransactionResult(True, own.revision + 1, records)
        return surviving_stores.merge_snapshots([own, newer], tombstones)

    monkeypatch.setattr(recovery, "merge_snapshots", merge_with_diverged_store)
    with LocalCluster(tmp_path, 1, "etcd") as cluster:
        client, rows = cluster.create_client(), 1000 * create_rows(100, 1)
        create_bank(client, create_rows)
        held_id = hold_upload(client, rows, "s1")
        selection = RowSelection(contribution_id=held_id, row_indices=(0,))
        client.withdraw_rows("door", [selection], reason="scratch")
        cluster.stop_node(0)
        asyncio.run(recovery.recover_cluster(read_node_config(cluster.get_config_path(0)), []))
        cluster.start_node(0)
        cluster.wait_until_ready()
        (withdrawal,) = client.get_pending_removals("door").withdrawals
        assert withdrawal.contribution_id == held_id
        assert hold_upload(client, rows, "s1") == held_id
        version = client.wait_until_published(client.approve_contribution("door", held_id))
        exported = set(map(bytes, client.export_vectors("door", version)))
        assert exported.intersection(map(bytes, rows)) == set(map(bytes, rows[1:]))


def test_upload_that_an_old_sqlite_file_holds_stays_approved(tmp_path, create_rows):
    path, old_path = tmp_path / "metadata.sqlite", tmp_path / "old.sqlite"
    with LocalCluster(tmp_path, 1) as cluster:
        client, rows = cluster.create_client(), 1000 * create_rows(100, 1)
        create_bank(client, create_rows)
        approved_id, held_id = (hold_upload(client, rows, name) for name in ("s1", "s2"))
        with (
            contextlib.closing(sqlite3.connect(path)) as source,
            contextlib.closing(sqlite3.connect(old_path)) as target,
        ):
            source.backup(target)
        client.wait_until_published(client.approve_contribution("door", approved_id))
        cluster.stop_node(0)
        for file_path in tmp_path.glob("metadata.sqlite*"):
            file_path.unlink()
        old_path.rename(path)
        run_command("cluster", "recover", "--config", cluster.get_config_path(0), "--yes")
        cluster.start_node(0)
        cluster.wait_until_ready()
        assert [h.contribution_id for h in client.list_held_contributions("door")] == [held_id]
        assert client.get_status().part_types[0].held_count == 1
