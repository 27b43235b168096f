"""After `restore --keep-credentials`, a limited token reaches only its own part type of a name."""

import shutil
from pathlib import Path

import msgspec
import pytest

from refbank.banks.backup import read_backup_index, write_backup_index
from refbank.errors import AuthenticationError, NotFoundError
from refbank.protocol.heads import read_statement
from refbank.storage.directories import LocalDirectory
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

RESTORE = ("restore", "backup", "--keep-credentials", "-c", "new/client.toml")


@pytest.fixture
def old_cluster(cli, tmp_path, monkeypatch):
    """A node with the part types `door` and `hood`. The directory `new` has its original bundle."""
    cluster = LocalCluster(tmp_path / "old", 1)
    shutil.copytree("old", "new")
    monkeypatch.setenv("REFBANK_CONFIG", str(cluster.client_config_path))
    with cluster:
        for name in ("door", "hood"):
            cluster.create_client().create_part_type(name, 16)
        yield cluster


def issue_token(client):
    return client.create_credential("station", "s1", part_types=["door", "hood"]).token


@pytest.mark.parametrize("undeletes", [False, True])
def test_a_token_for_a_later_part_type_does_not_reach_the_restored_one(
    cli, old_cluster, create_rows, undeletes
):
    admin = old_cluster.create_client()
    cli.read_text("backup", "backup")
    first_token = issue_token(admin)
    first_id = admin.delete_part_type("door").part_type_id
    admin.create_part_type("door", 16)
    second_token = issue_token(admin)
    reader_token = admin.create_credential("reader", "r1", part_types=["door", "hood"]).token
    if undeletes:
        cli.read_text("backup", "backup")
    old_cluster.close()
    with LocalCluster("new") as cluster:
        cli.read_text(*RESTORE, *("--undelete", "door", "--skip", "door") * undeletes)
        client, reader = map(cluster.create_client, (second_token, reader_token))
        with pytest.raises(NotFoundError, match="issued for a later"):
            client.submit_contribution("door", create_rows(5, 0), station_id="s1", sequence=1)
        assert client.list_part_types() == [client.get_part_type("hood")]
        assert [item.part_type.name for item in reader.get_status().part_types] == ["hood"]
        for token in (first_token, issue_token(cluster.create_client())):
            assert cluster.create_client(token).get_part_type("door").part_type_id == first_id


@pytest.mark.parametrize("deleting_release", ["0.5.0", "0.4.0"])
def test_a_backup_by_release_0_4_keeps_the_end_of_credentials(cli, old_cluster, deleting_release):
    token = issue_token(admin := old_cluster.create_client())
    tombstone = msgspec.structs.replace(admin.delete_part_type("door"), ends_credentials=False)
    if deleting_release == "0.4.0":
        tombstone = msgspec.structs.replace(tombstone, deleted_at=1799373600.123456)
    successor = admin.create_part_type("door", 16)
    cli.read_text("backup", directory := Path("backup"))
    index = msgspec.structs.replace(
        read_backup_index(LocalDirectory(directory)), tombstones=(tombstone,)
    )
    write_backup_index(LocalDirectory(directory), index)
    old_cluster.close()
    with LocalCluster("new") as cluster:
        cli.read_text(*RESTORE)
        if deleting_release == "0.4.0":
            assert cluster.create_client(token).get_part_type("door") == successor
        else:
            with pytest.raises(AuthenticationError, match="issued for the deleted"):
                cluster.create_client(token).get_part_type("door")


def test_a_token_for_a_later_part_type_proves_a_rollback(tmp_path, create_rows):
    with LocalCluster(tmp_path / "cluster", 1, metadata="etcd") as cluster:
        admin, data_directory = cluster.create_client(), cluster.get_data_directory(0)
        admin.create_part_type("door", 16)
        cluster.stop_node(0)
        snapshot = shutil.copytree(data_directory, tmp_path / "snapshot")
        cluster.start_node(0)
        admin.delete_part_type("door", timeout_seconds=240)
        admin.create_part_type("door", 16)
        station = cluster.create_client(token := issue_token(admin))
        station.wait_until_published(
            station.submit_contribution("door", create_rows(5, 0), station_id="s1", sequence=1)
        )
        wait_until(lambda: read_statement(station.get_signed_head("door")).version == 1)
        head = station.get_signed_head("door")
        (running := cluster.create_client(token)).score_patches(
            "door", create_rows(5, 0), timeout_seconds=240
        )
        cluster.stop_node(0)
        shutil.rmtree(data_directory)
        shutil.move(snapshot, data_directory)
        cluster.start_node(0)
        station = cluster.create_client(token)
        assert station.check_signed_head("door", head, timeout_seconds=240).outcome == "lost"
        for client in (station, running):
            with pytest.raises(NotFoundError, match="issued for a later"):
                client.score_patches("door", create_rows(5, 0), timeout_seconds=240)
