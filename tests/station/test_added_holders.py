"""A holder is awaited whichever source names it, and whenever it does."""

import shutil

import pytest
from msgspec.structs import replace

from refbank.banks.backup import read_backup_index, write_backup_index
from refbank.protocol.copy_waits import CopyWait, HolderNode
from refbank.storage.directories import LocalDirectory
from refbank.testing import LocalCluster
from refbank.testing.backup_follower import run_backup_follower
from refbank.testing.waiting import wait_until

from .test_copy_waits import run_command, wait_for_holders
from .test_restores import clusters as clusters
from .test_restores import import_vectors, recover_snapshot, take_snapshot


def update_backup_index(path, **changes):
    directory = LocalDirectory(path)
    write_backup_index(directory, replace(read_backup_index(directory), **changes))


@pytest.mark.parametrize("options", [(), ("--decisions-only",)], ids=["whole", "decisions"])
def test_a_newer_backup_reopens_the_wait_for_its_station(clientless_line, clusters, options):
    line = clientless_line
    clusters.run_command("backup", "older")
    clusters.sync_station("witness")
    clusters.run_command("backup", "newer")
    clusters.restore_backup("older")
    assert line.client.list_copy_waits() == {}

    clusters.run_command("restore", "newer", *options)
    wait_for_holders(line, station_count=1, station_ids=("witness",))
    assert line.client.get_channel(line.part_type).is_suspended
    clusters.sync_station("witness")
    wait_until(lambda: not line.client.list_copy_waits())
    clusters.run_command("restore", "newer", *options)
    assert line.client.list_copy_waits() == {}


@pytest.mark.parametrize("options", [(), ("--decisions-only",)], ids=["whole", "decisions"])
def test_a_newer_backup_reopens_the_wait_for_its_plant_node(clientless_line, clusters, options):
    line = clientless_line
    clusters.run_command("backup", "backup")
    clusters.restore_backup("backup")
    assert line.client.list_copy_waits() == {}

    update_backup_index(line.directory / "backup", holder_nodes=(HolderNode("lost", "plant"),))
    clusters.run_command("restore", "backup", *options)
    wait_for_holders(line, node_count=1, node_ids=("plant",))


def test_a_part_type_that_an_earlier_run_has_skipped_awaits_its_stations(clientless_line, clusters):
    line = clientless_line
    clusters.sync_station("witness")
    line.publish_vectors(line.sample_patches(1, offset=3))  # This version lists the station.
    clusters.run_command("backup", "backup")
    clusters.start_cluster()
    clusters.run_command("restore", "backup", "--skip", line.part_type)
    clusters.run_command("restore", "backup")
    wait_for_holders(line, station_count=1, station_ids=("witness",))


def test_a_part_type_that_is_newer_than_the_backup_awaits_its_plant_node(clientless_line, tmp_path):
    line, defect = clientless_line, clientless_line.sample_patches(1, offset=3)
    with LocalCluster(tmp_path / "old", 1, scoring_node_count=1) as old:
        line.client = old.create_client()
        run_command(old, "backup", tmp_path / "backup")
        line.create_part_type()
        part_type_id = line.client.get_part_type(line.part_type).part_type_id
        line.publish_vectors(line.sample_patches(20))
        receipt = import_vectors(line, defect)
        line.retract_contribution(receipt)
        wait_until(lambda: list(old.get_data_directory(1).glob("signed-*/*/state")))

    with LocalCluster(tmp_path / "new", 1, scoring_node_count=1) as cluster:
        line.client = cluster.create_client()
        cluster.stop_node(1)
        run_command(cluster, "restore", tmp_path / "backup")
        options = "--dimension", str(line.DIMENSION), "--part-type-id", part_type_id
        output = run_command(cluster, "part-type", "create", line.part_type, *options)
        assert "scoring-only node node-1." in output
        assert import_vectors(line, defect).contribution_id == receipt.contribution_id
        assert line.client.score_patches(line.part_type, defect).is_removed.all()
        shutil.rmtree(cluster.get_data_directory(1))
        shutil.copytree(old.get_data_directory(1), cluster.get_data_directory(1))
        cluster.start_node(1)
        wait_until(lambda: not line.client.list_copy_waits())
        assert line.client.get_contribution(line.part_type, receipt.contribution_id).retraction


def test_a_station_from_before_the_upgrade_is_awaited_unless_it_is_listed(
    clientless_line, clusters
):
    line, name = clientless_line, clientless_line.part_type
    line.client.create_part_type("other", line.DIMENSION)
    clusters.sync_station("listed")
    line.client.create_credential("station", "silent", part_types=[name])
    legacy_ids = tuple(item.credential_id for item in line.client.list_credentials())
    line.client.create_credential("station", "newer")
    clusters.run_command("backup", "backup")
    update_backup_index(line.directory / "backup", legacy_credential_ids=legacy_ids)

    clusters.restore_backup("backup")
    expected = CopyWait(station_count=2, station_ids=("listed", "silent"))
    assert line.client.list_copy_waits() == {name: expected}


def test_a_waived_station_that_has_returned_is_awaited_again(clientless_line, clusters):
    line = clientless_line
    clusters.sync_station("witness")
    clusters.run_command("backup", "first")
    clusters.restore_backup("first")
    line.client.waive_copies(line.part_type)
    clusters.run_command("backup", "second")
    clusters.sync_station("witness")
    clusters.sync_station("line")

    clusters.restore_backup("second")
    clusters.sync_station("line")
    wait_for_holders(line, station_count=1, station_ids=("witness",))


def test_a_recovery_awaits_the_backup_of_a_follower(clientless_line, tmp_path):
    line, defect = clientless_line, clientless_line.sample_patches(1, offset=3)
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(20))
        receipt = import_vectors(line, defect)
        with run_backup_follower(tmp_path / "backup", cluster.client_config_path):
            wait_until(lambda: line.client.wait_until_backed_up(line.part_type))
            take_snapshot(cluster, tmp_path / "snapshot")
            line.client = cluster.create_client()
            line.retract_contribution(receipt)
            wait_until(lambda: line.client.wait_until_backed_up(line.part_type))

        recover_snapshot(cluster, tmp_path / "snapshot")
        line.client = cluster.create_client()
        with line.open_station(client=cluster.create_client()) as station:
            line.sync_station(station)
        wait_for_holders(line, awaits_backup=True)
        assert line.client.score_patches(line.part_type, defect).is_removed.all()
        run_command(cluster, "restore", tmp_path / "backup", "--decisions-only")
        assert line.client.list_copy_waits() == {}
        assert line.client.get_contribution(line.part_type, receipt.contribution_id).retraction


def test_a_retraction_of_an_unknown_station_fails_after_a_restore(clientless_line, clusters):
    line = clientless_line
    clusters.sync_station("p07-s03")  # It has no contribution in the backup.
    clusters.run_command("backup", "backup")
    clusters.restore_backup("backup")
    arguments = "contributions", "retract", line.part_type, "--reason", "defects", "--yes"
    run_command(clusters._cluster, *arguments, "--station-id", "p07-*")
    with pytest.raises(AssertionError, match="no contribution, orphan or known station matches"):
        run_command(clusters._cluster, *arguments, "--station-id", "p07-s3")
