import errno
import shutil
from pathlib import Path

import pytest

from refbank.banks.backup import open_backup_blobs, read_backup_index
from refbank.banks.store import read_ledger_chunk
from refbank.cli import backup
from refbank.errors import AuthenticationError
from refbank.protocol.credentials import read_claims
from refbank.testing import LocalCluster


@pytest.fixture
def publish_part_type(create_rows):
    def publish_rows(client, name, sequence=1):
        client.create_part_type(name, 16, 1000)
        rows = create_rows(50, sequence)
        receipt = client.submit_contribution(
            name, rows, station_id="s", sequence=sequence, skip_review=True
        )
        return client.get_manifest(name, client.wait_until_published(receipt))

    return publish_rows


@pytest.fixture
def old_cluster(cli, tmp_path, monkeypatch):
    """A running node. The directory `new` has a copy of its original bundle."""
    cluster = LocalCluster(tmp_path / "old", 1)
    shutil.copytree("old", "new")
    monkeypatch.setenv("REFBANK_CONFIG", str(cluster.client_config_path))
    with cluster:
        yield cluster


def test_restore_keeps_revocations_if_the_certificate_has_crlf(cli, old_cluster, publish_part_type):
    client = old_cluster.create_client()
    publish_part_type(client, "door")
    earlier, later = (client.create_credential("admin", name) for name in ("alice", "bob"))
    client.revoke_credential(earlier.credential.credential_id)
    cli.read_text("backup", "backup")
    old_cluster.close()
    for path in Path("new").rglob("ca.crt"):
        path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n"))
    with LocalCluster("new") as cluster:
        arguments = ["restore", "backup", "-c", cluster.client_config_path]
        assert "--keep-credentials" in cli.read_error(*arguments)
        arguments += ["--keep-credentials", "--revoke"]
        own_id = read_claims(cluster.admin_token).credential_id
        assert "its own credential_id" in cli.read_error(*arguments, own_id)
        assert cluster.create_client().list_credentials() == []
        cli.read_text(*arguments, later.credential.credential_id)
        for issued in (earlier, later):
            with pytest.raises(AuthenticationError, match="revoked"):
                cluster.create_client(issued.token).list_credentials()


def test_verify_reports_a_corrupt_copy_of_a_deleted_part_type(cli, old_cluster, publish_part_type):
    client = old_cluster.create_client()
    manifest = publish_part_type(client, "door")
    cli.read_text("backup", "backup")
    client.delete_part_type("door")
    cli.read_text("backup", "backup", "--verify")
    blobs = open_backup_blobs(Path("backup"), "door")
    (entry,) = read_ledger_chunk(blobs, manifest.ledger).entries
    blobs.get_path(entry.contribution.blob).write_bytes(b"corrupt")
    expected = publish_part_type(client, "hood")
    for _ in range(2):
        assert entry.contribution.blob in cli.read_error("backup", "backup", "--verify")
    assert [item.digest for item in read_backup_index(Path("backup")).entries] == [expected.digest]


@pytest.mark.parametrize("is_deletion_backed_up", [False, True])
def test_pruning_precedes_the_copying(
    cli, old_cluster, publish_part_type, monkeypatch, is_deletion_backed_up
):
    def fail_download(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    client = old_cluster.create_client()
    for name in ("door", "hood"):
        publish_part_type(client, name)
    cli.read_text("backup", "backup")
    tombstone = client.delete_part_type("door")
    if is_deletion_backed_up:
        cli.read_text("backup", "backup")
    monkeypatch.setattr(backup, "download_missing_blob", fail_download)
    assert "No space" in cli.read_error("backup", "backup", "--prune-deleted")
    assert [path.name for path in Path("backup/part-types").iterdir()] == ["hood"]
    index = read_backup_index(Path("backup"))
    assert [entry.part_type.name for entry in index.entries] == ["hood"]
    assert (index.deleted_entries, index.tombstones) == ((), (tombstone,))
