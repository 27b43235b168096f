import json
import shutil

import numpy as np
import pytest

from refbank import errors
from refbank.banks.backup import INDEX_NAME, lock_backup, read_backup_index
from refbank.banks.store import open_blob_store, read_ledger_chunk
from refbank.cli.main import main
from refbank.client import restore
from refbank.protocol.messages import PartTypeSettings
from refbank.storage.directories import LocalDirectory
from refbank.system.files import write_checked_file
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory


def create_vectors(sequence):
    return np.random.default_rng(sequence).standard_normal((150, 16), np.float32)


def publish_vectors(client, sequence, part_type="panel"):
    vectors = create_vectors(sequence)
    receipt = client.submit_contribution(
        part_type, vectors, station_id="s1", sequence=sequence, extractor_id="resnet"
    )
    return receipt, client.wait_until_published(receipt, 120)


@pytest.fixture
def run_command(capsys):
    def run_on_cluster(cluster, *arguments):
        """Return the exit status, and the parsed output or the error text."""
        with pytest.raises(SystemExit) as result:
            main([*map(str, arguments), "--json", "--config", str(cluster.client_config_path)])
        output = capsys.readouterr()
        return result.value.code, output.err if result.value.code else json.loads(output.out)

    return run_on_cluster


@pytest.mark.parametrize("has_shards", [True, False])
def test_a_restored_cluster_continues_above_every_version(
    tmp_path, run_command, monkeypatch, has_shards
):
    backup, patches = tmp_path / "backup", create_vectors(99)
    with LocalCluster(tmp_path / "old", node_count=1) as cluster, cluster.create_client() as client:
        client.create_part_type("panel", 16, 200, extractor_id="resnet")
        client.configure_part_type("panel", PartTypeSettings(replica_count=3))
        client.create_part_type("empty", 16, 200)
        first_receipt, _ = publish_vectors(client, 1)
        assert run_command(cluster, "backup", backup)[0] == 0
        assert "its own backup" in run_command(cluster, "restore", backup)[1]
        blobs = open_blob_store(find_part_type_directory(backup, "panel"))
        first = client.get_manifest("panel")
        path = blobs.get_path(read_ledger_chunk(blobs, first.ledger).entries[0].contribution.blob)
        first_inode = path.stat().st_ino

        publish_vectors(client, 2)
        retracted, _ = publish_vectors(client, 3)
        client.retract_contribution("panel", retracted.contribution_id, reason="defect")
        client.wait_until_retracted("panel", retracted.contribution_id)
        blobs.get_path(first.ledger).write_bytes(b"corrupt")
        assert run_command(cluster, "backup", backup)[0] == 0
        assert path.stat().st_ino == first_inode
        path.write_bytes(b"corrupt")
        assert run_command(cluster, "backup", backup, "--verify")[0] == 0
        saved, expected = (
            client.get_manifest("panel"),
            client.score_patches("panel", patches, extractor_id="resnet"),
        )
        part_types, records = client.list_part_types(), client.list_contributions("panel")
        assert first.shards[0].base not in blobs or first.shards[0].base in saved.list_blobs()

        _, lost_version = publish_vectors(client, 4)
        floor = client.get_floor("panel")
        assert "not empty" in run_command(cluster, "restore", backup)[1]

    if not has_shards:
        blobs.delete(saved.checkpoint[0])
        blobs.get_path(saved.shards[0].base).write_bytes(b"corrupt")
    monkeypatch.setattr(restore, "UPLOAD_PAGE_BYTES", 4096)
    with LocalCluster(tmp_path / "new", node_count=3) as cluster, cluster.create_client() as client:
        assert "use a new directory" in run_command(cluster, "backup", backup)[1]
        damaged = shutil.copytree(backup, tmp_path / "damaged")
        (damaged / path.relative_to(backup)).write_bytes(b"corrupt")
        output = run_command(cluster, "restore", damaged)[1]
        assert f"blob {path.name}" in output and "is missing or corrupt" in output
        with pytest.raises(errors.NotFoundError):
            client.get_manifest("panel")

        status, output = run_command(cluster, "restore", backup)
        assert status == 0, output
        assert run_command(cluster, "restore", backup) == (0, output)
        assert client.list_part_types() == part_types
        assert client.list_contributions("panel") == records
        assert client.get_manifest("panel", saved.version) == saved
        client.raise_floor("panel", *floor)
        result = client.score_patches("panel", patches, extractor_id="resnet")
        assert result.version > lost_version
        np.testing.assert_array_equal(result.distances, expected.distances)
        with pytest.raises(errors.NotFoundError):
            client.get_manifest("panel", lost_version)

        assert publish_vectors(client, 1) == (first_receipt, 1)
        assert publish_vectors(client, 4)[1] == result.version + 1
        assert publish_vectors(client, 1, "empty")[1] > lost_version
        assert run_command(cluster, "backup", backup)[0] == 0


@pytest.mark.parametrize("has_same_keys", [True, False])
def test_a_revoked_token_stays_invalid_after_a_restore(tmp_path, run_command, has_same_keys):
    options = {"node_count": 1, "metadata": "etcd", "tls": True}
    cluster = LocalCluster(tmp_path / "old", **options)
    if has_same_keys:
        shutil.copytree(tmp_path / "old", tmp_path / "new")
    with cluster:
        client = cluster.create_client()
        client.create_part_type("panel", 16, 200)
        old_receipt, _ = publish_vectors(client, 1)
        valid, revoked, revoked_later = (
            client.create_credential("station", name) for name in ("s1", "s2", "s3")
        )
        client.revoke_credential(revoked.credential.credential_id)
        assert run_command(cluster, "backup", tmp_path / "backup")[0] == 0
        issued_later = client.create_credential("admin", "alice")
    assert valid.token.encode() not in (tmp_path / "backup" / INDEX_NAME).read_bytes()

    with LocalCluster(tmp_path / "new", **options) as cluster:
        client, arguments = cluster.create_client(), ["restore", tmp_path / "backup"]
        if has_same_keys:
            assert "--keep-credentials" in run_command(cluster, *arguments)[1]
            assert client.list_part_types() == []
            arguments += ["--keep-credentials", "--revoke"]
            assert "hexadecimal" in run_command(cluster, *arguments, "s3")[1]
            assert run_command(cluster, *arguments, issued_later.credential.credential_id)[0] == 0
            arguments.append(revoked_later.credential.credential_id)
        assert run_command(cluster, *arguments)[0] == 0
        for issued in (revoked, revoked_later, issued_later):
            with pytest.raises(errors.AuthenticationError):
                cluster.create_client(issued.token).get_manifest("panel")
        listed = {c.subject: c.revoked for c in client.list_credentials()}
        expected = {"s1": False, "s2": True, "s3": True, "unknown": True}
        assert listed == {"admin": False} | (expected if has_same_keys else {"s2": True})

        own = valid if has_same_keys else client.create_credential("station", "s1")
        new_receipt, version = publish_vectors(cluster.create_client(own.token), 2)
        assert version > 2
        other = client.create_credential("station", "s4")
        for issued, receipt in ((own, new_receipt), (other, old_receipt)):
            station = cluster.create_client(issued.token)
            with pytest.raises(errors.AuthenticationError, match="only its own"):
                station.retract_contribution("panel", receipt.contribution_id, reason="defect")


def test_an_absent_or_newer_backup_is_refused(tmp_path):
    with pytest.raises(errors.InvalidInputError, match="missing or corrupt"):
        read_backup_index(LocalDirectory(tmp_path))
    write_checked_file(tmp_path / INDEX_NAME, b'{"format_version": 3}')
    with pytest.raises(errors.InvalidInputError, match="format_version=3"):
        read_backup_index(LocalDirectory(tmp_path))


def test_one_backup_writes_to_a_directory_at_a_time(tmp_path):
    with (
        lock_backup(LocalDirectory(tmp_path)),
        pytest.raises(errors.ConflictError),
        lock_backup(LocalDirectory(tmp_path)),
    ):
        pass
