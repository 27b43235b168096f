"""No version number falls or repeats for a station, whatever the clocks of disasters said."""

import shutil
import subprocess
import sys
import time

import msgspec
import pytest
from msgspec.structs import replace

from refbank import errors
from refbank.banks.version_numbers import MAX_CLAIMED_VERSION, compute_unverified_limit
from refbank.client.restore import open_restore_client
from refbank.concurrency import run_coroutine
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.heads import SignedHead, read_statement
from refbank.testing import LocalCluster
from refbank.testing.backup_follower import run_backup_follower
from refbank.testing.faults.identity_faults import reinstall_storage_nodes

from .test_copy_waits import run_command
from .test_restores import clusters, take_snapshot  # noqa: F401

LEAD_SECONDS = 30 * 86_400
RECOVER_WITH_CLOCK = """
import sys, time
from refbank.__main__ import main
time_ns, lead_seconds = time.time_ns, int(sys.argv.pop(1))
time.time_ns = lambda: time_ns() + lead_seconds * 10**9
main()
"""


def present_statement(line, statement):
    head = SignedHead(statement=msgspec.json.encode(statement).decode(), signature="")
    assert line.client.check_signed_head(line.part_type, head).outcome == "obsolete"


def restore_with_fast_clock(clusters):  # noqa: F811
    """The restore's first version and its time are both ahead."""

    async def begin_restore():
        config = read_config_file(clusters._cluster.client_config_path, ClientConfig)
        async with open_restore_client(config) as restore:
            await restore.begin_restore(int(1000 * (time.time() + LEAD_SECONDS)))

    clusters.start_cluster()
    run_coroutine(begin_restore())
    clusters.run_command("restore", "backup")
    line = clusters._line
    statement = read_statement(line.client.get_signed_head(line.part_type))
    restored_at_ms = int(1000 * (time.time() + LEAD_SECONDS))
    sibling = replace(statement.cluster, cluster_id="sibling", restored_at_ms=restored_at_ms)
    present_statement(line, replace(statement, cluster=sibling, version=1))
    assert line.client.fetch_cluster_identity().restored_at_ms > restored_at_ms


def wait_for_pass(line, station):
    """Return the version of the first pass, once the station has stored its head."""
    verdicts = []

    def has_passed():
        verdicts.append(station.inspect_part(line.sample_patches(20)))
        return verdicts[-1].outcome == "pass"

    line.wait_until(has_passed)
    heads = station._components._heads
    line.wait_until(
        lambda: any(read_statement(head).version >= verdicts[-1].version for head in heads._heads)
    )
    return verdicts[-1].version


@pytest.mark.parametrize("scoring", ["local", "cluster"])
def test_a_second_restore_continues_above_the_fast_clock_of_the_first(
    clientless_line,
    clusters,  # noqa: F811
    scoring,
):
    line = clientless_line
    clusters.run_command("backup", "backup")
    shutil.copytree(line.directory / "backup", line.directory / "copy")  # It records no restore.
    restore_with_fast_clock(clusters)
    lost_version = line.publish_vectors(line.sample_patches(1, offset=3))
    lost_vector_id = line.get_head().next_vector_id
    with clusters.open_station(scoring=scoring) as station:
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        assert wait_for_pass(line, station) == lost_version
    clusters.restore_backup("copy")
    assert line.get_head().version < lost_version
    with clusters.open_station(scoring=scoring) as station:
        assert wait_for_pass(line, station) > lost_version
    line.publish_vectors(line.sample_patches(1, offset=3))
    assert line.client.list_contributions(line.part_type)[-1].first_vector_id > lost_vector_id


def test_a_station_does_not_return_to_a_replaced_restore(clientless_line, clusters):  # noqa: F811
    line = clientless_line
    clusters.run_command("backup", "backup")
    clusters.restore_backup("backup")
    clusters.sync_station(patches=line.sample_patches(5))
    replaced = clusters._cluster
    clusters.restore_backup("backup")
    with clusters.open_station() as station:
        line.sync_station(station)
        heads, cluster_id = (
            station._components._heads,
            line.client.get_cluster_identity().cluster_id,
        )
        line.wait_until(
            lambda: (
                heads.check_history(30)
                or [read_statement(h).cluster.cluster_id for h in heads._heads] == [cluster_id]
            )
        )
    with (
        LocalCluster(replaced.client_config_path.parent) as cluster,
        line.open_station(client=cluster.create_client()) as station,
        pytest.raises(errors.ForeignClusterError),
    ):
        station._components._heads.check_history(30)


def test_a_claim_cannot_exhaust_the_vector_ids(clientless_line, clusters):  # noqa: F811
    def present_version(version):
        present_statement(line, replace(statement, version=version))
        return line.publish_vectors(line.sample_patches(1, offset=3))

    line = clientless_line
    statement = read_statement(line.client.get_signed_head(line.part_type))
    clusters.run_command("backup", "backup")
    clusters.restore_backup("backup")
    version = line.get_head().version
    assert present_version(MAX_CLAIMED_VERSION + 1) == version + 1
    assert present_version(MAX_CLAIMED_VERSION) > MAX_CLAIMED_VERSION
    assert line.get_head().next_vector_id < 2**53


@pytest.fixture
def etcd_cluster(clientless_line, tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, "etcd") as cluster:
        clientless_line.client = cluster.create_client()
        clientless_line.create_part_type()
        clientless_line.publish_vectors(clientless_line.sample_patches(2000))
        yield cluster


def load_snapshot(cluster, snapshot_directory, lead_seconds=None):
    """Start the node on a copy of the snapshot. With `lead_seconds`, recover it first."""
    cluster.stop_node(0)
    shutil.rmtree(cluster.get_data_directory(0))
    subprocess.run(["cp", "-a", snapshot_directory, cluster.get_data_directory(0)], check=True)
    if lead_seconds is not None:
        arguments = ["cluster", "recover", "--config", cluster.get_config_path(0), "--yes"]
        command = [sys.executable, "-c", RECOVER_WITH_CLOCK, str(lead_seconds), *arguments]
        subprocess.run(command, check=True)
    cluster.start_node(0)
    cluster.wait_until_ready()


def test_a_second_recovery_continues_above_the_fast_clock_of_the_first(
    clientless_line, etcd_cluster, tmp_path
):
    line, cluster = clientless_line, etcd_cluster
    take_snapshot(cluster, tmp_path / "snapshot")
    load_snapshot(cluster, tmp_path / "snapshot", LEAD_SECONDS)
    lost_version = line.publish_vectors(line.sample_patches(1, offset=3))
    assert lost_version > 1000 * (time.time() + LEAD_SECONDS / 2)
    with line.open_station(client=cluster.create_client()) as station:
        station.calibrate_threshold(line.sample_parts(19), 0.05)
        assert wait_for_pass(line, station) == lost_version
        load_snapshot(cluster, tmp_path / "snapshot", 0)
        line.wait_until(lambda: wait_for_pass(line, station) > lost_version)
    assert "cluster_rolled_back" not in {p.kind for p in line.client.get_status().problems}


def test_a_snapshot_from_between_two_recoveries_is_a_rollback(
    clientless_line, etcd_cluster, tmp_path
):
    line, cluster = clientless_line, etcd_cluster
    for name in ("first", "second"):
        take_snapshot(cluster, tmp_path / name)
        load_snapshot(cluster, tmp_path / name, 0)
    line.publish_vectors(line.sample_patches(1, offset=3))
    head = line.client.get_signed_head(line.part_type)
    load_snapshot(cluster, tmp_path / "second")
    assert line.client.check_signed_head(line.part_type, head).outcome == "lost"


def test_an_unverified_claim_is_bounded_and_suspends_nothing(clientless_line, clusters):  # noqa: F811
    def present_claim(**changes):
        statement = msgspec.json.encode(replace(read_statement(head), **changes)).decode()
        claim = SignedHead(statement=statement, signature=head.signature)
        assert station_client.check_signed_head(line.part_type, claim).outcome == "obsolete"
        return line.publish_vectors(line.sample_patches(1, offset=3))

    line = clientless_line
    head = line.client.get_signed_head(line.part_type)
    clusters.run_command("backup", "backup")
    clusters.restore_backup("backup")
    token = line.client.create_credential("station", "s9").token
    station_client, version = clusters._cluster.create_client(token), line.get_head().version
    restored_at_ms = line.client.fetch_cluster_identity().restored_at_ms
    sibling = replace(line.client.get_cluster_identity(), cluster_id="sibling")
    sibling = replace(sibling, restored_at_ms=MAX_CLAIMED_VERSION - 1)
    assert present_claim(version=MAX_CLAIMED_VERSION - 1, cluster=sibling) == version + 1
    assert line.client.fetch_cluster_identity().restored_at_ms == restored_at_ms
    assert present_claim(protection_revision=1000) == version + 2
    assert line.client.get_channel(line.part_type).version == version + 2
    assert "'s9' presents version=1" in clusters._cluster.get_log_path(0).read_text()

    # A second restore must accept the true heads that follow the largest accepted claim.
    claimed_version = compute_unverified_limit(time.time()) - 1
    assert claimed_version < present_claim(version=claimed_version)
    assert line.get_head().version <= compute_unverified_limit(time.time())


def test_a_head_that_the_backups_key_has_signed_suspends_stable(clientless_line, clusters):  # noqa: F811
    line = clientless_line
    clusters.run_command("backup", "backup")
    line.client.set_promotion_policy(line.part_type, "manual")
    head = line.client.get_signed_head(line.part_type)
    clusters.restore_backup("backup")
    token = line.client.create_credential("station", "s9").token
    clusters._cluster.create_client(token).check_signed_head(line.part_type, head)
    assert line.client.get_channel(line.part_type).is_suspended


def test_a_running_station_corrects_the_order_of_two_restores(clientless_line, tmp_path):
    def restore_backup():
        reinstall_storage_nodes(cluster, [0])
        cluster.start_node(0)
        cluster.wait_until_ready()
        run_command(cluster, "restore", tmp_path / "backup", "--keep-credentials")
        line.client = cluster.create_client()

    line = clientless_line
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        line.client = cluster.create_client()
        line.create_part_type()
        line.publish_vectors(line.sample_patches(2000))
        run_command(cluster, "backup", tmp_path / "backup")
        restore_backup()
        statement = read_statement(line.client.get_signed_head(line.part_type))
        restored_at_ms = int(1000 * (time.time() + LEAD_SECONDS))
        sibling = replace(statement.cluster, cluster_id="sibling", restored_at_ms=restored_at_ms)
        present_statement(line, replace(statement, cluster=sibling, version=1))
        with line.open_station(client=cluster.create_client()) as station:
            station.calibrate_threshold(line.sample_parts(19), 0.05)
            lost_version = wait_for_pass(line, station)
            restore_backup()
            assert wait_for_pass(line, station) > lost_version


def test_a_backup_follower_proves_a_rollback(clientless_line, etcd_cluster, tmp_path):
    line, cluster = clientless_line, etcd_cluster
    take_snapshot(cluster, tmp_path / "snapshot")
    line.publish_vectors(line.sample_patches(1, offset=3))
    with run_backup_follower(tmp_path / "backup", cluster.client_config_path):
        load_snapshot(cluster, tmp_path / "snapshot")
        line.wait_until(
            lambda: "cluster_rolled_back" in {p.kind for p in line.client.get_status().problems}
        )
