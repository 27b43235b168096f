import asyncio
import contextlib
import os
import shutil
import sqlite3
import time
from pathlib import Path

import msgspec
import pytest

from refbank.banks.store import PartTypeStore
from refbank.errors import AuthenticationError, InvalidInputError, NotFoundError
from refbank.protocol.ledger import Contribution, compute_contribution_id
from refbank.server.archive.entry_copies import EntryCopies
from refbank.server.cluster.catalog import Catalog
from refbank.server.ledger.tail import format_entry_keys
from refbank.storage.metadata import Record
from refbank.storage.sqlite_store import SqliteStore
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until
from refbank.vectors import compute_vectors_digest

RECOVER = ("cluster", "recover", "--yes", "-c", "refbank-cluster/nodes/node-0/node.toml")


def recover_without_second_disk(cli, cluster):
    """Node 0 of three is already stopped."""
    for index in (1, 2):
        cluster.stop_node(index)
    shutil.rmtree(cluster.get_data_directory(1))
    cli.read_text(*RECOVER)
    for index in range(3):
        cluster.start_node(index)


def recover_without_sqlite_file(cli, cluster):
    cluster.stop_node(0)
    for path in cluster.directory.path.glob("metadata.sqlite*"):
        path.unlink()
    cli.read_text(*RECOVER)
    cluster.start_node(0)


def publish_rows(client, rows, sequence=1):
    client.create_part_type("door", 16, 1000)
    receipt = client.submit_contribution(
        "door", rows, station_id="s", sequence=sequence, skip_review=True
    )
    return client.wait_until_published(receipt)


def list_revoked_ids(client):
    return [
        item.credential_id for item in client.list_credentials(timeout_seconds=180) if item.revoked
    ]


def test_an_unlisted_credential_is_revoked_after_a_recovery(cli):
    with LocalCluster("refbank-cluster", 1) as cluster:
        client = cluster.create_client()
        earlier, later = (client.create_credential("admin", name) for name in ("alice", "bob"))
        expected = [issued.credential.credential_id for issued in (earlier, later)]
        client.revoke_credential(expected[0])
        with pytest.raises(NotFoundError):
            client.revoke_credential("0" * 16)
        recover_without_sqlite_file(cli, cluster)
        for credential_id in expected:
            mistyped_id = "01"[credential_id[0] == "0"] + credential_id[1:]
            with pytest.raises(NotFoundError, match="not listed"):
                client.revoke_credential(mistyped_id, timeout_seconds=180)
        client.revoke_credential(expected[1], timeout_seconds=180)
        assert list_revoked_ids(client) == expected
        with pytest.raises(AuthenticationError, match="revoked"):
            cluster.create_client(later.token).list_credentials()
        with pytest.raises(InvalidInputError, match="hexadecimal"):
            client.revoke_credential("bob")
        command = "credential", "revoke", "9f3c07d1e25b68a4", "--config", cluster.client_config_path
        result = cli.run_command(*command)
        assert result.exit_code == 1 and "has no checksum" in result.error_output


def test_a_returning_node_repeats_a_revocation_that_the_recovery_lost(cli):
    with LocalCluster("refbank-cluster", 3, "etcd") as cluster:
        client = cluster.create_client()
        issued = client.create_credential("admin", "alice")
        cluster.stop_node(0)
        client.revoke_credential(issued.credential.credential_id)
        recover_without_second_disk(cli, cluster)
        assert wait_until(lambda: list_revoked_ids(client)) == [issued.credential.credential_id]


def test_a_recovery_from_a_snapshot_warns_and_keeps_a_scoring_nodes_revocations(cli, create_rows):
    with LocalCluster("refbank-cluster", 1, "etcd", scoring_node_count=1) as cluster:
        client, directory = cluster.create_client(), cluster.get_data_directory(0)
        publish_rows(client, create_rows(10, 0))
        credential_id = client.create_credential("admin", "alice").credential.credential_id
        cluster.stop_node(0)
        shutil.copytree(directory, "snapshot")
        cluster.start_node(0)
        client.revoke_credential(credential_id, timeout_seconds=180)
        catalog_path = cluster.get_data_directory(1) / "catalog"
        wait_until(lambda: credential_id.encode() in catalog_path.read_bytes())
        cluster.kill_node(0)
        shutil.rmtree(directory)
        shutil.move("snapshot", directory)
        assert cli.read_json(*RECOVER)["incomplete_part_types"] == ["door"]
        cluster.start_node(0)
        assert list_revoked_ids(client) == [credential_id]


def test_a_recovery_keeps_a_revocation_from_a_scoring_nodes_superseded_catalog(cli):
    with LocalCluster("refbank-cluster", 1, "etcd", scoring_node_count=1) as cluster:
        client, directory = cluster.create_client(), cluster.get_data_directory(0)
        credential_id = client.create_credential("admin", "alice").credential.credential_id
        cluster.stop_node(0)
        shutil.copytree(directory, "snapshot")
        cluster.start_node(0)
        client.revoke_credential(credential_id, timeout_seconds=180)
        path = cluster.get_data_directory(1) / "catalog"
        wait_until(lambda: Catalog(path, ()).revoked_ids)
        cluster.kill_node(0)
        lost_revision = Catalog(path, ()).position[1]
        shutil.rmtree(directory)
        shutil.move("snapshot", directory)
        cluster.start_node(0)
        for index in range(lost_revision):
            client.create_part_type(f"part-{index}", timeout_seconds=180)
        wait_until(lambda: Catalog(path, ()).lost_revoked_ids)
        cluster.kill_node(0)
        cli.read_text(*RECOVER)
        cluster.start_node(0)
        assert list_revoked_ids(client) == [credential_id]


def test_a_lost_scoring_node_is_revoked_and_not_started(cli):
    with LocalCluster("refbank-cluster", 2, scoring_node_count=1) as cluster:
        cluster.create_client().create_part_type("door")
    for _ in range(2):
        report = cli.read_json(*RECOVER, "--lost", "node-1", "--lost", "node-2")
        assert report["node_ids"] == ["node-0"]
    assert "not another member" in cli.read_error(*RECOVER, "--lost", "node-9")
    try:
        cli.read_text("cluster", "up")
        (credential,) = (c for c in cli.read_json("credential", "list") if c["role"] != "admin")
        assert (credential["subject"], credential["revoked"]) == ("node-2", True)
        cli.read_text("cluster", "remove-node", "node-2")
        cli.read_text("cluster", "replace-node", "node-1")
    finally:
        stopped = cli.read_json("cluster", "down")
    assert stopped == {"stopped_node_ids": ["node-0", "node-3"]}


def test_another_user_than_the_nodes_is_refused(cli, monkeypatch):
    with LocalCluster("refbank-cluster", 1) as cluster:
        cluster.stop_node(0)

    def read_files():
        paths = Path("refbank-cluster").rglob("*")
        return {path: path.is_file() and path.read_bytes() for path in paths}

    expected_files = read_files()
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    assert "runuser" in cli.read_error(*RECOVER)
    assert read_files() == expected_files


def test_a_clock_behind_the_head_reuses_no_version_number(cli, create_rows, monkeypatch):
    with LocalCluster("refbank-cluster", 1) as cluster:
        client = cluster.create_client()
        head = client.get_manifest("door", publish_rows(client, create_rows(10, 0)))
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: 0.0)
        patch.setattr(time, "time_ns", lambda: 0)
        report = cli.read_json(*RECOVER)
    assert report["epoch"] >= int(1000 * head.created_at)


def test_a_corrupt_sqlite_file_does_not_replace_an_equally_new_catalog(cli, create_rows):
    with LocalCluster("refbank-cluster", 1) as cluster:
        publish_rows(cluster.create_client(), create_rows(10, 0))
    with contextlib.closing(sqlite3.connect("refbank-cluster/metadata.sqlite")) as database:
        rows = database.execute("SELECT key, value, revision FROM records")
        catalog = Catalog(cluster.get_data_directory(0) / "catalog", ())
        catalog.apply_snapshot({key.decode(): Record(*fields) for key, *fields in rows})
        asyncio.run(catalog.save_catalog())  # The node may have stopped before its last save.
        query = "UPDATE records SET key = ? WHERE key = ?"
        assert database.execute(query, (b"catalog/heads/doos", b"catalog/heads/door")).rowcount
        database.commit()
    assert cli.read_json(*RECOVER)["versions"] == {"door": 1}


def test_a_corrupt_tail_entry_in_sqlite_does_not_replace_its_copy(cli, create_rows):
    with LocalCluster("refbank-cluster", 1) as cluster:
        client, rows = cluster.create_client(), create_rows(10, 1)
        publish_rows(client, create_rows(10, 0))
        (record,) = client.list_contributions("door")
        cluster.stop_node(0)
        digest = compute_vectors_digest(rows)
        receipt = msgspec.structs.replace(
            record.receipt,
            contribution_id=compute_contribution_id("door", "s", digest),
            sequence=2,
            digest=digest,
        )
        directory = find_part_type_directory(cluster.get_data_directory(0), "door")
        blob = PartTypeStore(directory).write_contribution(rows)
        entry = Contribution(receipt=receipt, blob=blob, residual_radius=0.0)
        EntryCopies(directory).write_entries([entry])
        path, key = cluster.directory.path / "metadata.sqlite", format_entry_keys("door", entry)[0]
        store = SqliteStore(path)
        asyncio.run(store.transact(puts={key: msgspec.json.encode(entry)}))
        asyncio.run(store.close())
        corrupt = msgspec.json.encode(msgspec.structs.replace(entry, blob="0" * 64))
        with contextlib.closing(sqlite3.connect(path)) as database, database:
            database.execute("UPDATE records SET value = ? WHERE key = ?", (corrupt, key.encode()))
        assert cli.read_json(*RECOVER)["recovered_contribution_ids"] == [receipt.contribution_id]
